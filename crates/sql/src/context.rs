//! Everything outside a statement's text that its meaning depends on.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use chrono::{DateTime, Utc};
use crossdock_plan::{TableColumn, TableFiles, TableRef};
use datafusion_common::ScalarValue;

#[derive(Clone, Debug, Default)]
pub struct Context {
    /// A table that is missing here does not exist.
    pub tables: HashMap<TableRef, Table>,
    /// The values of `$1`, `$2` and so on.
    pub parameters: Vec<ScalarValue>,
    pub now: DateTime<Utc>,
    pub user: String,
    /// For `current_schema`. The caller has already written a schema before each name that is not in `public`.
    pub search_path: Vec<String>,
    /// As `crossdock_expression::zone_label` spells it. `None` stands for UTC.
    pub time_zone: Option<String>,
    /// For `INSERT`: the types that the result's columns are converted to.
    pub result_types: Option<Vec<DataType>>,
}

#[derive(Clone, Debug)]
pub enum Table {
    Stored {
        columns: Vec<TableColumn>,
        statistics: Arc<TableStatistics>,
        files: TableFiles,
    },
    /// Rows that are already in memory, with named columns.
    Rows(RecordBatch),
    /// The text of a query. The tables that it reads must be in the context too.
    View(String),
}

/// Statistics only ever choose among equivalent plans, so wrong ones cannot change an answer.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TableStatistics {
    pub rows: u64,
    /// In the order of the table's columns.
    pub columns: Vec<ColumnStatistics>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ColumnStatistics {
    pub min: Option<ScalarValue>,
    pub max: Option<ScalarValue>,
    pub nulls: Option<u64>,
    /// As stored, so compressed. It hints at how many distinct values there are.
    pub stored_bytes: Option<u64>,
}
