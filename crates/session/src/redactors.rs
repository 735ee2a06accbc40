//! The two choices of what lasts of a statement's text.

use crossdock_coordinator::LastingText;
use crossdock_protocol::{Error, ErrorKind};

pub fn without_literals(text: &str, enough_bytes: usize, error: Option<&Error>) -> LastingText {
    let masked = crossdock_sql::with_literals_masked(text, enough_bytes);
    let hides_values = masked.has_literals || may_have_parameters(&masked.text);
    let text = ahead_of_job(masked.is_submission, masked.text);
    after(error, LastingText { text, hides_values })
}

pub fn without_inserted_values(text: &str, enough_bytes: usize, error: Option<&Error>) -> LastingText {
    let masked = crossdock_sql::with_literals_masked(text, usize::MAX);
    if masked.is_insert {
        return without_literals(text, enough_bytes, error);
    }
    let hides_values = may_have_parameters(text);
    after(error, LastingText { text: ahead_of_job(masked.is_submission, text.to_owned()), hides_values })
}

/// A submission is recorded before anyone knows whether its columns exist. The record of the job's run keeps their names.
fn ahead_of_job(is_submission: bool, text: String) -> String {
    if is_submission { crossdock_sql::with_quoted_names_masked(&text) } else { text }
}

/// Other dialects write strings in double quotes. Here those fail as unknown columns, so then no such name is kept.
pub(crate) fn after(error: Option<&Error>, lasting: LastingText) -> LastingText {
    if error.is_none_or(|error| error.kind != ErrorKind::UndefinedColumn) || !lasting.text.contains('"') {
        return lasting;
    }
    LastingText { text: crossdock_sql::with_quoted_names_masked(&lasting.text), hides_values: true }
}

fn may_have_parameters(text: &str) -> bool {
    text.contains('$')
}
