//! Keeps files from before a change of a column's scale out of other clients' commits.

use crossdock_protocol::{ErrorKind, Result};
use crossdock_table_format::layout::{key_columns, name_mapping};
use crossdock_table_format::limits::CONCURRENT_READS;
use crossdock_table_format::replaced_columns::{Replacement, replacements};
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::TableMetadata;

use crate::Catalog;
use crate::other_clients::foreign_snapshots::moved_branches;

impl Catalog {
    /// Fails if another client's commit gives a branch a file that has a replaced field and lacks its copy. The files
    /// are asked, since a client that tries again names the newest schema in a snapshot of files that it wrote earlier.
    pub(crate) async fn check_no_replaced_column_returns(
        &self,
        before: &TableMetadata,
        after: &TableMetadata,
    ) -> Result<()> {
        let replacements = replacements(after);
        if replacements.is_empty() {
            return Ok(());
        }
        let files = &self.shared.files;
        let mut gained = Vec::new();
        for moved in moved_branches(before, after)? {
            gained.extend(self.files_gained(after, &moved).await?);
        }
        let columns = key_columns(after, after.current_schema(), name_mapping(after)?)?;
        let reads: Vec<_> = gained.iter().map(|(file, _)| files.reader.footer(file)).collect();
        let mut footers = stream::iter(reads).buffer_unordered(CONCURRENT_READS);
        while let Some(footer) = footers.try_next().await? {
            for Replacement { old_id, new_id, .. } in &replacements {
                if let Some((old, new)) = columns.get(old_id).zip(columns.get(new_id))
                    && footer.locate(old).is_some()
                    && footer.locate(new).is_none()
                {
                    let message = format!(
                        "{} is from before column \"{}\" changed its type, and would show null there",
                        footer.file.url, new.name
                    );
                    return Err(ErrorKind::InvalidArgument
                        .with(message)
                        .with_hint("Load the table again, and write the rows anew."));
                }
            }
        }
        Ok(())
    }
}
