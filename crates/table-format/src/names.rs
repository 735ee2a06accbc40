//! Which names are allowed, and the errors that name a table or a view.

use crossdock_plan::TableRef;
use crossdock_protocol::{Error, ErrorKind, Result};

const LONGEST_NAME_BYTES: usize = 255;

pub fn check_name(name: &str) -> Result<()> {
    if name.is_empty() || name.len() > LONGEST_NAME_BYTES || name.contains(char::is_control) {
        let message = format!("a name must have 1 to {LONGEST_NAME_BYTES} bytes, and no control characters");
        return Err(ErrorKind::InvalidArgument.with(message));
    }
    Ok(())
}

pub fn missing(name: &TableRef) -> Error {
    ErrorKind::UndefinedTable.with(format!("relation {} does not exist", quoted(name)))
}

pub fn not_a_table(name: &TableRef) -> Error {
    ErrorKind::WrongObjectType.with(format!("{} is a view, not a table", quoted(name)))
}

pub fn quoted(name: &TableRef) -> String {
    format!("\"{name}\"")
}

pub fn already_exists(name: &TableRef) -> Error {
    ErrorKind::AlreadyExists.with(format!("{} already exists", quoted(name)))
}

pub fn missing_schema(schema: &str) -> Error {
    ErrorKind::UndefinedObject.with(format!("schema \"{schema}\" does not exist"))
}

pub fn changed_meanwhile(name: &TableRef) -> Error {
    ErrorKind::Conflict.with(format!("{} was changed, dropped or renamed meanwhile", quoted(name)))
}
