//! Row lineage, which Iceberg's format version 3 requires: a row that moves to another file keeps its id.
//!
//! A row that has no `_row_id` of its own has its file's first id plus its position. One that has no
//! `_last_updated_sequence_number` has its file's sequence number. A rewrite therefore stores both.

use arrow::datatypes::DataType;
use crossdock_plan::{Literal, TableColumn};

/// Iceberg reserves these ids, and has assigned only the first two.
const ROW_ID: i32 = i32::MAX - 107;
const LAST_UPDATED: i32 = i32::MAX - 108;
const FILE_FIRST_ROW_ID: i32 = i32::MAX - 191;
const FILE_SEQUENCE: i32 = i32::MAX - 192;

/// The id of a data file's first row.
#[derive(Clone, Copy)]
pub enum FirstRowId {
    Stated(i64),
    /// It is this much above the first id of the file's manifest.
    Inherited(u64),
}

/// The columns by which a scan gives its rows' lineage.
pub struct Lineage {
    /// As a file stores it, so null for a row that has never moved. So with `last_updated`.
    pub row_id: TableColumn,
    pub last_updated: TableColumn,
    pub file_first_row_id: TableColumn,
    pub file_sequence: TableColumn,
}

impl Lineage {
    pub fn columns() -> Self {
        let column = |id, name| TableColumn {
            stored_names: Vec::new(),
            has_lasting_name: false,
            ..TableColumn::new(id, name, DataType::Int64)
        };
        Self {
            row_id: column(ROW_ID, "_row_id"),
            last_updated: column(LAST_UPDATED, "_last_updated_sequence_number"),
            file_first_row_id: column(FILE_FIRST_ROW_ID, "crossdock first row id"),
            file_sequence: column(FILE_SEQUENCE, "crossdock sequence number"),
        }
    }
}

impl FirstRowId {
    /// Returns `None` for a file that has had no ids since its table was upgraded to version 3.
    pub fn resolve(self, of_manifest: Option<u64>) -> Option<i64> {
        match self {
            Self::Stated(id) => Some(id),
            Self::Inherited(offset) => of_manifest?.checked_add(offset)?.try_into().ok(),
        }
    }
}

/// Whether a file stores lineage in the column with this id.
pub(crate) fn is_stored_in(field_id: i32) -> bool {
    matches!(field_id, ROW_ID | LAST_UPDATED)
}

/// The value of `column` in a whole file, if it is one of the two that describe the file.
pub(crate) fn constant(
    column: &TableColumn,
    first_row_id: Option<i64>,
    sequence: i64,
) -> Option<(i32, Literal)> {
    let value = match column.field_id {
        FILE_FIRST_ROW_ID => first_row_id,
        FILE_SEQUENCE => Some(sequence),
        _ => return None,
    };
    Some((column.field_id, Literal(value.into())))
}
