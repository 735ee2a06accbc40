//! Tables, their versions and their files.

use std::sync::Arc;

use crossdock_plan::{FileSplit, Scan, TableColumn, TableRef};
use crossdock_protocol::{ClusterId, Epoch, ErrorKind, Result};
use crossdock_storage::Storage;
use datafusion_common::ScalarValue;

pub const DEFAULT_SCHEMA: &str = "public";

/// A cheap handle; clones share everything.
#[derive(Clone)]
pub struct Catalog {}

impl Catalog {
    /// Takes the next epoch, after which no earlier coordinator can commit. Stores that are not
    /// those of the `remembered` cluster are refused with `Configuration`.
    pub async fn open(_storage: Storage, _remembered: Option<ClusterId>) -> Result<Self> {
        Ok(Self {})
    }

    pub fn epoch(&self) -> Epoch {
        Epoch(1)
    }

    pub fn cluster(&self) -> ClusterId {
        ClusterId(uuid::Uuid::nil())
    }

    /// Fails with `Superseded` if another coordinator has opened the catalog, and with
    /// `Configuration` if a store has lost its data.
    pub async fn confirm_current(&self) -> Result<()> {
        Ok(())
    }

    /// A small value that is kept with the catalog, from memory.
    pub fn value(&self, _key: &str) -> Option<String> {
        None
    }

    /// Durably replaces a value by what `change` makes of it. `change` may run more than once.
    pub async fn update_value(
        &self,
        _key: &str,
        _change: impl Fn(Option<&str>) -> Result<String> + Send + Sync,
    ) -> Result<()> {
        Err(ErrorKind::Unsupported.with("the catalog is not built yet"))
    }

    pub fn schemas(&self) -> Vec<String> {
        vec![DEFAULT_SCHEMA.into()]
    }

    pub fn tables(&self) -> Vec<TableRef> {
        Vec::new()
    }

    pub fn views(&self) -> Vec<TableRef> {
        Vec::new()
    }

    /// A view's query.
    pub fn view(&self, _name: &TableRef) -> Option<String> {
        None
    }

    /// One version of a table, whose files last for as long as the result is held.
    pub async fn pin(&self, _name: &TableRef) -> Result<Option<Arc<Table>>> {
        Ok(None)
    }
}

pub struct Table {
    columns: Vec<TableColumn>,
    statistics: TableStatistics,
}

/// Estimates for planning. No answer may depend on them.
#[derive(Clone, Debug)]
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

impl Table {
    pub fn columns(&self) -> &[TableColumn] {
        &self.columns
    }

    pub fn statistics(&self) -> &TableStatistics {
        &self.statistics
    }

    /// The parts of files that may hold rows for `scan`.
    pub async fn splits(&self, _scan: &Scan) -> Result<Vec<FileSplit>> {
        Ok(Vec::new())
    }
}
