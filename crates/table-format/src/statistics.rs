//! What a version's metadata says of its rows and columns, for the planner.

use datafusion_common::ScalarValue;

/// Estimates for planning. No answer may depend on them.
#[derive(Clone, Debug, Default)]
pub struct TableStatistics {
    pub rows: u64,
    pub files: u64,
    pub bytes: u64,
    pub columns: Vec<ColumnStatistics>,
}

#[derive(Clone, Debug)]
pub struct ColumnStatistics {
    pub min: Option<ScalarValue>,
    pub max: Option<ScalarValue>,
    pub nulls: Option<u64>,
    /// As stored, so compressed.
    pub bytes: u64,
}
