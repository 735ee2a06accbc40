//! Delta Lake tables, whether a query names their folder or a metastore does.

use std::sync::Arc;

use async_trait::async_trait;
use crossdock_delta::Logs;
use crossdock_plan::{AsOf, TableRef};
use crossdock_protocol::Result;
use crossdock_table_format::files::Files;
use crossdock_table_format::table::Table;

use super::source::{Reading, TableSource};

pub(super) struct DeltaTable {
    pub files: Files,
    pub logs: Arc<Logs>,
    /// The URL of its folder.
    pub root: String,
    /// The URL of the location or the catalog with which its measurements end.
    pub owner: Option<String>,
    pub as_of: Option<AsOf>,
}

#[async_trait]
impl TableSource for DeltaTable {
    async fn pin(&self, _: &TableRef, Reading { earlier, seen }: Reading<'_>) -> Result<Option<Arc<Table>>> {
        let Self { files, logs, root, .. } = self;
        let as_of = earlier.and_then(|earlier| earlier.snapshot_id).map(AsOf::Number).or(self.as_of.clone());
        let mut version = logs.pin(files, root, as_of.as_ref()).await?;
        if as_of.is_none() {
            version = seen.first_delta_version((files.storage.service_of(root), root.clone()), version);
        }
        let mut files = files.clone();
        let identity = format!("{root} {}", version.uuid);
        files.measured_in =
            self.owner.as_ref().map(|owner| crossdock_measurements::table_folder(owner, &identity));
        Ok(Some(Arc::new(Table::new(version, files, Arc::new(())))))
    }
}
