//! Lists a table's files in the order of their commits, so that a reader can tell what has been appended.

use std::sync::Arc;

use crossdock_plan::DeleteFile;
use crossdock_protocol::{FileId, Result};
use serde::Serialize;

use crate::deletes::DeleteIndex;
use crate::table::{Entry, Table};

/// Two equal ones give the same rows.
#[derive(Serialize)]
pub struct CommittedFile {
    /// Iceberg's data sequence number.
    pub sequence: i64,
    pub file: FileId,
    deletes: Arc<[DeleteFile]>,
}

impl Table {
    pub async fn files_in_commit_order(&self) -> Result<Vec<CommittedFile>> {
        let everything = self.scan_of_no_columns();
        let (manifests, delete_manifests) = self.stated_manifests_for(&everything).await?;
        let deletes = DeleteIndex::new(self, &delete_manifests)?;
        let mut files = Vec::new();
        for (listed, manifest) in &manifests {
            for position in 0..manifest.files.len() {
                let entry = Entry { listed, manifest, position };
                let file = self.file_id(entry)?;
                files.push(CommittedFile {
                    sequence: entry.sequence(),
                    file,
                    deletes: deletes.files_for(entry),
                });
            }
        }
        files.sort_by(|left, right| (left.sequence, &left.file.url).cmp(&(right.sequence, &right.file.url)));
        Ok(files)
    }
}
