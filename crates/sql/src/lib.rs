//! Turns SQL text, in PostgreSQL's dialect, into an optimised [`Query`].
//!
//! Nothing here does I/O or waits. The caller looks up the [`table_references`] of a parsed
//! statement, puts what it found in a [`Context`], and calls [`bind`].

mod context;
mod parse;
mod references;
mod users;

use arrow::datatypes::DataType;
use crossdock_plan::Query;
use crossdock_protocol::{ErrorKind, Result};
pub use sqlparser::ast;

pub use context::{ColumnStatistics, Context, Table, TableStatistics};
pub use parse::{Statement, StatementKind, parse};
pub use references::{identifier, table_name, table_references};
pub use users::UserChange;

#[derive(Clone, Debug)]
pub struct Bound {
    pub query: Query,
    /// Names may repeat.
    pub column_names: Vec<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Description {
    pub parameter_types: Vec<DataType>,
    pub column_names: Vec<String>,
    pub column_types: Vec<DataType>,
}

/// Plans [`Statement::query`].
pub fn bind(_statement: &Statement, _context: &Context) -> Result<Bound> {
    Err(ErrorKind::Unsupported.with("queries are not supported"))
}

/// Finds the types of the parameters and columns of [`Statement::query`]. A parameter whose type
/// the client has declared is given in the context as a null of that type; any other is left out,
/// or given as `ScalarValue::Null`.
pub fn describe(_statement: &Statement, _context: &Context) -> Result<Description> {
    Err(ErrorKind::Unsupported.with("queries are not supported"))
}

/// The type that stands for a SQL type name, as in `CREATE TABLE`.
pub fn data_type(name: &ast::DataType) -> Result<DataType> {
    Err(ErrorKind::Unsupported.with(format!("type {name} is not supported")))
}
