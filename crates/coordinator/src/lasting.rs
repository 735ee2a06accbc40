//! What may be kept of a statement and its error in a record that outlasts the erasure of rows.

use crossdock_protocol::{Error, ErrorKind};

/// Takes a statement's text, and the length beyond which it will be cut.
pub type Redactor = fn(&str, usize) -> LastingText;

#[derive(Clone, Default)]
pub struct LastingText {
    pub text: String,
    /// Whether the statement has read rows, or has literals or parameters that `text` lacks.
    pub hides_values: bool,
}

impl LastingText {
    /// Other dialects write strings in double quotes. Here those fail as unknown columns, so then no such name is kept.
    pub fn after(self, error: Option<&Error>) -> Self {
        if error.is_none_or(|error| error.kind != ErrorKind::UndefinedColumn) || !self.text.contains('"') {
            return self;
        }
        let outside_quotes: Vec<_> = self.text.split('"').step_by(2).collect();
        Self { text: outside_quotes.join("\"...\""), hides_values: true }
    }

    /// The error without its message, if that may quote a value which the text does not show.
    pub fn error(&self, error: &Error) -> Error {
        // A constant can be quoted by errors of more kinds than a row can, since it is bound and folded too.
        match self.hides_values && error.kind.may_quote_a_row() && !self.shows_missing_name(error) {
            true => error.withheld().without_value(),
            false => error.without_value(),
        }
    }

    fn shows_missing_name(&self, error: &Error) -> bool {
        let text = self.text.to_lowercase();
        let mut names = error.message.split('"').skip(1).step_by(2).peekable();
        matches!(error.kind, ErrorKind::UndefinedTable | ErrorKind::UndefinedColumn)
            && names.peek().is_some()
            && names.all(|name| text.contains(&name.to_lowercase()))
    }
}
