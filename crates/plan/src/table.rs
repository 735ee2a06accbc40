//! Where plans meet stored tables.

use std::{fmt::Debug, ops::Range, sync::Arc};

use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::DataType;
use crossdock_protocol::Result;
use datafusion_common::ScalarValue;
use serde::{Deserialize, Serialize};

use crate::{Expression, SourceId};

/// A table, by the name under which the query pinned it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableRef {
    pub schema: String,
    pub name: String,
    /// Set only when the query asks for an earlier version.
    pub version: Option<i64>,
}

impl TableRef {
    /// Names the table's current version.
    pub fn current(schema: impl Into<String>, name: impl Into<String>) -> Self {
        Self { schema: schema.into(), name: name.into(), version: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableColumn {
    /// Iceberg's id, which outlasts a rename.
    pub field_id: i32,
    pub name: String,
    pub data_type: DataType,
    /// The names to look for in a file that carries no ids. A rename adds one.
    pub stored_names: Vec<String>,
}

impl TableColumn {
    pub fn new(field_id: i32, name: impl Into<String>, data_type: DataType) -> Self {
        let name = name.into();
        Self { field_id, stored_names: vec![name.clone()], name, data_type }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    /// Which files to read. Each scan in a query has a source of its own.
    pub source: SourceId,
    pub table: TableRef,
    pub columns: Vec<TableColumn>,
    /// Over `columns`. It is applied exactly, not only used to skip data.
    pub filter: Option<Expression>,
    /// Which of `columns` to emit.
    pub output: Vec<usize>,
}

/// The row groups of one file that begin within `range`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSplit {
    pub path: Arc<str>,
    pub file_bytes: u64,
    pub range: Range<u64>,
    /// An estimate, for sizing tasks.
    pub rows: u64,
}

/// What a join has learned from its whole build side about one key column of its other side.
/// A scan may use it to drop rows early, or ignore it.
pub trait KeyFilter: Debug + Send + Sync {
    /// No value outside these inclusive bounds can match.
    fn bounds(&self) -> Option<(ScalarValue, ScalarValue)>;

    /// False only for rows that cannot match. Never null.
    fn may_match(&self, keys: &ArrayRef) -> Result<BooleanArray>;
}

/// Where and how new data files are written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteTarget {
    pub folder: String,
    pub columns: Vec<TableColumn>,
    /// All the rows of a file have the same value for each of these.
    pub partitioning: Vec<PartitionKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionKey {
    pub column: usize,
    pub transform: Transform,
}

/// Iceberg's functions from a column's value to its partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transform {
    Identity,
    Year,
    Month,
    Day,
    Hour,
    Bucket(u32),
    Truncate(u32),
}
