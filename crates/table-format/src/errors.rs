//! The errors for metadata that is refused, damaged or gone.

use crossdock_protocol::{Error, ErrorKind, Result};

/// For a change that Iceberg's rules do not allow.
pub fn refused(error: iceberg::Error) -> Error {
    ErrorKind::InvalidArgument.with(error.message())
}

pub(crate) fn damaged(path: &str, error: impl std::fmt::Display) -> Error {
    ErrorKind::Corrupt.with(format!("{path} is damaged: {error}"))
}

/// The store reports a missing file as `Corrupt`. Here that means that it has been deleted already.
pub fn unless_gone<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.kind == ErrorKind::Corrupt => Ok(None),
        read => read.map(Some),
    }
}
