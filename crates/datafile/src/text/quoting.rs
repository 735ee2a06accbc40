//! Which values of CSV need quotes. An export quotes just these, so a reader learns something from any others.

use crossdock_plan::CsvDialect;

pub(super) const USUAL_DELIMITERS: &[u8] = b",;\t|";

pub(super) fn needs_quotes(value: &str, dialect: &CsvDialect) -> bool {
    let is_special = |byte: u8| {
        matches!(byte, b'\n' | b'\r')
            || byte == dialect.delimiter
            || dialect.quote.is_some_and(|quote| byte == quote || Some(byte) == dialect.escape)
    };
    value == dialect.null
        || value.is_empty()
        || value.starts_with('\u{feff}')
        || named_delimiter(value.as_bytes()).is_some()
        || value.bytes().any(is_special)
        || dialect.quote.is_some() && may_be_taken_for_syntax(value)
}

/// A reader that detects the delimiter tries all the usual ones, each with and without spaces after it.
fn may_be_taken_for_syntax(value: &str) -> bool {
    value == "\\." || value.starts_with(' ') || value.bytes().any(|byte| USUAL_DELIMITERS.contains(&byte))
}

/// That of a line such as `sep=;`.
pub(super) fn named_delimiter(line: &[u8]) -> Option<u8> {
    line.split_last().filter(|(_, word)| word.eq_ignore_ascii_case(b"sep=")).map(|(&named, _)| named)
}
