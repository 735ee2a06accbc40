//! Where plans meet stored tables.

use std::{collections::BTreeMap, fmt::Debug, ops::Range, sync::Arc};

use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::DataType;
use crossdock_protocol::{Access, FileId, Result};
use datafusion_common::ScalarValue;
use serde::{Deserialize, Serialize};

use crate::{Expression, Literal, SourceId};

/// A table, by the name under which the query pinned it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableRef {
    #[serde(default)]
    pub origin: Origin,
    pub schema: String,
    pub name: String,
    /// Set only when the query asks for a version other than the current one.
    pub version: Option<AsOf>,
}

impl TableRef {
    /// Names the current version of a table in the cluster's own catalog.
    pub fn current(schema: impl Into<String>, name: impl Into<String>) -> Self {
        Self { origin: Origin::Cluster, schema: schema.into(), name: name.into(), version: None }
    }
}

/// Where a table is defined.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Origin {
    #[default]
    Cluster,
    /// Another party's catalog, by the name under which it was attached.
    Catalog(String),
    /// The query itself names the files, as in `read_parquet(...)`.
    Files(Arc<FileSet>),
}

/// Files that are read as one table.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileSet {
    /// URLs of files or folders, which may have wildcards.
    pub patterns: Vec<String>,
    /// As the user gave them, with `format` among them.
    pub options: BTreeMap<String, String>,
}

/// Picks one version of a table.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AsOf {
    /// A version's number, or the id of its snapshot.
    Number(i64),
    /// A branch or a tag.
    Reference(String),
    /// Whichever version was current at this many milliseconds after 1970.
    Time(i64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableColumn {
    /// Iceberg's id, which outlasts a rename.
    pub field_id: i32,
    pub name: String,
    pub data_type: DataType,
    /// The names to look for in a file that carries no ids. A rename adds one.
    pub stored_names: Vec<String>,
    /// The members of a struct, the element of a list, or the key and the value of a map.
    pub children: Vec<TableColumn>,
    /// The value in files that are older than the column. `None` stands for null.
    pub initial_default: Option<Literal>,
}

impl TableColumn {
    pub fn new(field_id: i32, name: impl Into<String>, data_type: DataType) -> Self {
        let name = name.into();
        let stored_names = vec![name.clone()];
        Self { field_id, name, data_type, stored_names, children: Vec::new(), initial_default: None }
    }
}

/// What a scan needs to know of all the files of its table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableFiles {
    pub access: Access,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    /// Which files to read. Each scan in a query has a source of its own.
    pub source: SourceId,
    pub table: TableRef,
    pub files: TableFiles,
    pub columns: Vec<TableColumn>,
    /// Over `columns`. It is applied exactly, not only used to skip data.
    pub filter: Option<Expression>,
    /// Which of `columns` to emit.
    pub output: Vec<usize>,
}

/// The row groups of one file that begin within `range`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSplit {
    pub file: FileId,
    pub range: Range<u64>,
    /// An estimate, for sizing tasks.
    pub rows: u64,
}

impl FileSplit {
    pub fn whole(file: FileId, rows: u64) -> Self {
        Self { range: 0..file.bytes, file, rows }
    }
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
