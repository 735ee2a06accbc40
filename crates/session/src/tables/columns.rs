//! Matches what a write is given to its table's columns, and reads its result.

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::DataType;
use crossdock_datafile::WrittenFile;
use crossdock_plan::{Expression, ExpressionKind, TableColumn};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::{Dialect, ast};

use super::errors::no_column;
use crate::statement::text::simple_name;

pub(super) fn written_files(result: &RecordBatch) -> Result<Vec<WrittenFile>> {
    result.column(0).as_binary_view().iter().flatten().map(WrittenFile::decode).collect()
}

/// Where the columns with these names are in the table. No names stand for all the columns.
pub(super) fn positions_of(names: &[String], columns: &[TableColumn]) -> Result<Vec<usize>> {
    let mut positions = Vec::new();
    for name in names {
        let position =
            columns.iter().position(|column| column.name == *name).ok_or_else(|| no_column(name))?;
        if positions.contains(&position) {
            return Err(ErrorKind::DuplicateColumn.with(format!("column \"{name}\" is named twice")));
        }
        positions.push(position);
    }
    Ok(if positions.is_empty() { (0..columns.len()).collect() } else { positions })
}

/// The names of the columns that a statement lists. In Trino's dialect, names are the same in any case.
pub(super) fn named_in(
    dialect: Dialect,
    names: &[ast::ObjectName],
    columns: &[TableColumn],
) -> Result<Vec<String>> {
    let own_name = |written| {
        let name = simple_name(written)?;
        let is_meant =
            |column: &&TableColumn| dialect == Dialect::Trino && column.name.to_lowercase() == name;
        let mut meant = columns.iter().filter(is_meant);
        match (meant.next(), meant.next()) {
            (column, None) => Ok(column.map_or(name, |column| column.name.clone())),
            _ => Err(ErrorKind::AmbiguousColumn.with(format!("column reference \"{name}\" is ambiguous"))),
        }
    };
    names.iter().map(own_name).collect()
}

pub(super) fn converted(value: Expression, data_type: &DataType) -> Expression {
    if value.data_type == *data_type {
        return value;
    }
    Expression {
        kind: ExpressionKind::Cast { null_on_failure: false },
        operands: vec![value],
        data_type: data_type.clone(),
    }
}
