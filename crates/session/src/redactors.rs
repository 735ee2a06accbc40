//! The two choices of what lasts of a statement's text.

use crossdock_coordinator::LastingText;

pub fn without_literals(text: &str, enough_bytes: usize) -> LastingText {
    let masked = crossdock_sql::with_literals_masked(text, enough_bytes);
    LastingText { hides_values: masked.has_literals || may_have_parameters(&masked.text), text: masked.text }
}

pub fn without_inserted_values(text: &str, enough_bytes: usize) -> LastingText {
    match crossdock_sql::with_literals_masked(text, usize::MAX).is_insert {
        true => without_literals(text, enough_bytes),
        false => LastingText { text: text.to_owned(), hides_values: may_have_parameters(text) },
    }
}

fn may_have_parameters(text: &str) -> bool {
    text.contains('$')
}
