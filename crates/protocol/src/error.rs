//! The one error type. It keeps its kind across the wire, so the scheduler can tell whether a
//! retry may help and a client gets the right SQLSTATE.

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A message may quote a value of any size, and is logged, kept and sent between nodes.
const MAX_TEXT_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
    /// What the user could try.
    pub hint: Option<String>,
    /// Where in the statement the fault lies, in characters, from 1.
    pub position: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ErrorKind {
    // The statement is wrong.
    Syntax,
    UndefinedTable,
    UndefinedColumn,
    UndefinedFunction,
    UndefinedObject,
    AmbiguousColumn,
    AlreadyExists,
    HasDependents,
    WrongObjectType,
    DuplicateColumn,
    Grouping,
    TypeMismatch,
    TooComplex,
    Unsupported,

    // The data does not suit the statement.
    DivisionByZero,
    OutOfRange,
    InvalidText,
    InvalidDatetime,
    DatetimeOverflow,
    InvalidArgument,
    InvalidLogarithm,
    InvalidPower,
    InvalidSubstring,
    InvalidPattern,
    Cardinality,
    BadFile,
    NotNull,

    // The client is not allowed.
    Authentication,
    Forbidden,
    Protocol,
    UndefinedDatabase,
    UndefinedStatement,
    UndefinedCursor,
    FailedTransaction,
    ReadOnlyTransaction,

    // The query was stopped.
    Cancelled,
    OutOfMemory,
    DiskFull,
    Overloaded,
    NotEnoughWorkers,
    CrashesWorkers,

    // The cluster is at fault.
    /// A store did not answer, or answered with a passing error.
    StoreUnavailable,
    /// Stored bytes are missing, or fail their checks.
    Corrupt,
    /// A store has come back empty or old, or is not the cluster's.
    StoreLostData,
    /// A conditional write lost its race.
    Conflict,
    /// This coordinator has been replaced, or is shutting down.
    Superseded,
    /// This coordinator takes no new session, and the client should try another.
    CannotConnectNow,
    Configuration,
    Io,
    /// A broken invariant: our bug.
    Internal,
    /// The statement comes too late in its transaction.
    ActiveTransaction,
    /// Text is longer than its column allows.
    TextTooLong,
    InvalidEscape,
    ArrayDimensions,
    InvalidBuckets,
    NullArgument,
}

impl ErrorKind {
    pub fn with(self, message: impl Into<String>) -> Error {
        Error { kind: self, message: bounded(message.into()), hint: None, position: None }
    }

    pub fn sqlstate(self) -> &'static str {
        match self {
            Self::Syntax => "42601",
            Self::UndefinedTable => "42P01",
            Self::UndefinedColumn => "42703",
            Self::UndefinedFunction => "42883",
            Self::UndefinedObject => "42704",
            Self::AmbiguousColumn => "42702",
            Self::AlreadyExists => "42P07",
            Self::Grouping => "42803",
            Self::TypeMismatch => "42804",
            Self::TooComplex => "54001",
            Self::Unsupported => "0A000",
            Self::DivisionByZero => "22012",
            Self::TextTooLong => "22001",
            Self::OutOfRange => "22003",
            Self::InvalidText => "22P02",
            Self::InvalidDatetime => "22007",
            Self::DatetimeOverflow => "22008",
            Self::InvalidLogarithm => "2201E",
            Self::InvalidPower => "2201F",
            Self::InvalidEscape => "22025",
            Self::ArrayDimensions => "2202E",
            Self::InvalidBuckets => "2201G",
            Self::NullArgument => "22004",
            Self::InvalidSubstring => "22011",
            Self::InvalidPattern => "2201B",
            Self::InvalidArgument => "22023",
            Self::Cardinality => "21000",
            Self::DuplicateColumn => "42701",
            Self::WrongObjectType => "42809",
            Self::HasDependents => "2BP01",
            Self::NotNull => "23502",
            Self::BadFile => "22P04",
            Self::Authentication => "28P01",
            Self::Forbidden => "42501",
            Self::Protocol => "08P01",
            Self::UndefinedDatabase => "3D000",
            Self::UndefinedStatement => "26000",
            Self::UndefinedCursor => "34000",
            Self::ActiveTransaction => "25001",
            Self::FailedTransaction => "25P02",
            Self::ReadOnlyTransaction => "25006",
            Self::Cancelled => "57014",
            Self::OutOfMemory => "53200",
            Self::DiskFull => "53100",
            Self::Overloaded => "53300",
            Self::NotEnoughWorkers => "53000",
            Self::CrashesWorkers => "58000",
            Self::StoreUnavailable | Self::Io => "58030",
            Self::Corrupt => "XX001",
            Self::Conflict => "40001",
            Self::Superseded => "57P01",
            Self::CannotConnectNow => "57P03",
            Self::Configuration | Self::StoreLostData => "F0000",
            Self::Internal => "XX000",
        }
    }

    /// Whether the message of such an error, met while a query runs, may hold a value from one of its rows.
    pub fn may_quote_a_row(self) -> bool {
        use ErrorKind::*;
        matches!(
            self,
            OutOfRange
                | InvalidText
                | InvalidDatetime
                | DatetimeOverflow
                | InvalidArgument
                | InvalidPattern
                | BadFile
                | Syntax
                | UndefinedTable
                | UndefinedColumn
                | UndefinedFunction
                | UndefinedObject
                | TypeMismatch
                | Unsupported
                | Internal
        )
    }

    /// Whether the same work may succeed later, elsewhere or with more room.
    pub fn retry_may_help(self) -> bool {
        use ErrorKind::*;
        match self {
            OutOfMemory | DiskFull | StoreUnavailable | Corrupt | Conflict | Io | Overloaded => true,
            Syntax | UndefinedTable | UndefinedColumn | UndefinedFunction | UndefinedObject
            | AmbiguousColumn | AlreadyExists | Grouping | TypeMismatch | TooComplex | Unsupported
            | DivisionByZero | OutOfRange | InvalidText | InvalidDatetime | DatetimeOverflow
            | InvalidLogarithm | InvalidPower | InvalidEscape | ArrayDimensions | InvalidBuckets
            | NullArgument | InvalidSubstring | InvalidPattern | InvalidArgument | Cardinality | BadFile
            | Authentication | Forbidden | Protocol | Cancelled | NotEnoughWorkers | CrashesWorkers
            | UndefinedDatabase | UndefinedStatement | UndefinedCursor | ActiveTransaction
            | FailedTransaction | ReadOnlyTransaction | DuplicateColumn | WrongObjectType | HasDependents
            | NotNull | Superseded | StoreLostData | Configuration | CannotConnectNow | TextTooLong
            | Internal => false,
        }
    }
}

impl Error {
    pub fn with_hint(mut self, hint: impl Into<String>) -> Self {
        self.hint = Some(bounded(hint.into()));
        self
    }

    /// Only its kind, for those who may not see what its message quotes.
    pub fn withheld(&self) -> Self {
        self.kind.with("the message is left out, since it may quote a secret")
    }

    /// Drops the message if it may quote the value that was wrong. This is for records that outlast the erasure of rows.
    pub fn without_value(&self) -> Self {
        let is_data_exception = self.kind.sqlstate().starts_with("22");
        match is_data_exception && self.kind != ErrorKind::DivisionByZero {
            true => self.kind.with("a value was refused"),
            false => self.clone(),
        }
    }

    /// Only its kind, for the reader of a view that hides values.
    pub fn without_hidden_value(&self) -> Self {
        let withheld = self.kind.with("a value does not suit this query, and may be one that a view hides");
        withheld
            .with_hint("Someone who may read all that the views read is told more, if they run the query.")
    }

    /// Says where the error happened, keeping its kind.
    pub fn context(mut self, context: impl std::fmt::Display) -> Self {
        self.message = bounded(format!("{context}: {}", self.message));
        self
    }
}

/// Leaves out the middle of a long text, since both of its ends may say what is wrong.
fn bounded(text: String) -> String {
    if text.len() <= MAX_TEXT_BYTES {
        return text;
    }
    let head = text.floor_char_boundary(MAX_TEXT_BYTES / 4);
    let tail = text.ceil_char_boundary(text.len() - MAX_TEXT_BYTES / 4);
    format!("{}[{} bytes left out]{}", &text[..head], tail - head, &text[tail..])
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        use std::io::ErrorKind::{QuotaExceeded, StorageFull};
        match error.downcast::<Error>() {
            Ok(ours) => ours,
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                ErrorKind::DiskFull.with(error.to_string())
            }
            Err(error) => ErrorKind::Io.with(error.to_string()),
        }
    }
}
