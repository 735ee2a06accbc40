//! The errors that many statements on tables share.

use crossdock_plan::TableRef;
use crossdock_protocol::{Error, ErrorKind};

pub(super) fn unsupported(what: impl std::fmt::Display) -> Error {
    ErrorKind::Unsupported.with(format!("{what} is not supported"))
}

pub(super) fn missing(name: &TableRef) -> Error {
    ErrorKind::UndefinedTable.with(format!("relation \"{name}\" does not exist"))
}

pub(super) fn no_column(name: &str) -> Error {
    ErrorKind::UndefinedColumn.with(format!("column \"{name}\" does not exist"))
}
