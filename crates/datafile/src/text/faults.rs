//! What can be wrong with a text file, and where.

use std::fmt;

use crossdock_protocol::{Error, ErrorKind};

use super::input::explain;

pub(super) const MULTILINE_HINT: &str = "Give multiline => true, so that one task reads each file.";
pub(super) const ENCODING_HINT: &str =
    "Name its encoding, as in encoding => 'windows-1252', or --encoding windows-1252 for a load.";

/// How much of a file comes before some place in it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Position {
    pub bytes: u64,
    /// A scan that begins in the middle of a file does not know this.
    pub lines: Option<u64>,
}

impl Position {
    pub const START: Self = Self { bytes: 0, lines: Some(0) };

    pub fn plus(self, more: Self) -> Self {
        let lines = self.lines.zip(more.lines).map(|(before, added)| before + added);
        Self { bytes: self.bytes + more.bytes, lines }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.lines {
            Some(lines) => write!(formatter, "line {}", lines + 1),
            None => write!(formatter, "the line near byte {}", self.bytes),
        }
    }
}

#[derive(Debug)]
pub enum Fault {
    Io(std::io::Error),
    NotUtf8,
    OpenQuote,
    /// More than blanks follow a closing quote. The file has another dialect, so its values would be misread.
    TextAfterQuote,
    UntidyForHive,
    TooManyFields,
    FieldCount {
        found: usize,
        expected: usize,
    },
    OpenBracket,
    /// JSON has this text where a valid object should be.
    NoObject(String),
}

impl From<std::io::Error> for Fault {
    fn from(error: std::io::Error) -> Self {
        Self::Io(error)
    }
}

impl Fault {
    pub fn at(self, position: Position) -> Error {
        let error = |what: &str| ErrorKind::BadFile.with(format!("{position} {what}"));
        let multiline = "If rows have several lines, a query needs multiline => true.";
        match self {
            Self::Io(error) => explain(error),
            Self::NotUtf8 => error("is not UTF-8").with_hint(ENCODING_HINT),
            Self::OpenQuote => error("opens a quoted field that does not end").with_hint(multiline),
            Self::TextAfterQuote => error("has text after a closing quote").with_hint(format!(
                "If a backslash comes before quotes inside a field, use read_csv with escape => '\\'. If quotes are \
                 ordinary characters, give it quote => ''. {multiline}"
            )),
            Self::UntidyForHive => error("has a stray quote or escape, or a line break in quotes, which Hive would spoil")
                .with_hint("To get the values as they were written, read the files with read_csv."),
            Self::TooManyFields => error("has too many fields"),
            Self::FieldCount { found, expected } => {
                let title = "To pass over lines above the header, give skip => 1, or --skip 1 for a load.";
                let hint = if expected == 1 { title } else { multiline };
                error(&format!("has {found} fields, not {expected}")).with_hint(hint)
            }
            Self::OpenBracket => error("has a JSON object or array that does not end").with_hint(multiline),
            Self::NoObject(text) => error(&format!("is not JSON with an object for each row: {text}")),
        }
    }
}
