//! The two choices of what lasts of a statement's text.

use crossdock_coordinator::{LastingText, QuotedNames};

pub fn without_literals(text: &str, enough_bytes: usize, names: QuotedNames) -> LastingText {
    let masked = crossdock_sql::with_literals_masked(text, enough_bytes);
    let hides_values = masked.has_literals || may_have_parameters(&masked.text);
    with_names(ahead_of_job(masked.is_submission, names), LastingText { text: masked.text, hides_values })
}

pub fn without_inserted_values(text: &str, enough_bytes: usize, names: QuotedNames) -> LastingText {
    let masked = crossdock_sql::with_literals_masked(text, usize::MAX);
    if masked.is_insert {
        return without_literals(text, enough_bytes, names);
    }
    let hides_values = may_have_parameters(text);
    with_names(ahead_of_job(masked.is_submission, names), LastingText { text: text.to_owned(), hides_values })
}

/// A submission is recorded before anyone knows whether its columns exist. The record of the job's run keeps their names.
fn ahead_of_job(is_submission: bool, names: QuotedNames) -> QuotedNames {
    if is_submission { QuotedNames::MayBeStrings } else { names }
}

pub(crate) fn with_names(names: QuotedNames, lasting: LastingText) -> LastingText {
    if names == QuotedNames::AreNames || !lasting.text.contains('"') {
        return lasting;
    }
    let text = crossdock_sql::with_quoted_names_masked(&lasting.text);
    LastingText { hides_values: lasting.hides_values || text != lasting.text, text }
}

fn may_have_parameters(text: &str) -> bool {
    text.contains('$')
}
