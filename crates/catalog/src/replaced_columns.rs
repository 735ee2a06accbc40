//! Keeps files from before a change of a column's scale out of a table's branches.
//!
//! Iceberg cannot change a scale, so the values are copied to a new field, which takes the old one's place. A file that
//! has only the old field would show null in that column. The table's schemas record each such change: one ends with
//! the copy, and the next lacks the original.

use std::collections::HashSet;

use crossdock_protocol::{ErrorKind, Result};
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::TableUpdate;
use iceberg::spec::{MAIN_BRANCH, TableMetadata};
use itertools::Itertools;

use crate::Catalog;
use crate::foreign_snapshots::moved_branches;
use crate::layout::{key_columns, name_mapping};
use crate::metadata::references;
use crate::version::CONCURRENT_READS;

/// The name that a column's rescaled copy has until it takes the column's place.
pub const RESCALED_COPY: &str = "crossdock rescaled";

pub(crate) struct Replacement {
    pub old_id: i32,
    new_id: i32,
    /// The ids of the two schemas that record it.
    schemas: [i32; 2],
}

/// Returns the replacements whose new column the table still has.
pub(crate) fn replacements(metadata: &TableMetadata) -> Vec<Replacement> {
    let schemas = metadata.schemas_iter().sorted_by_key(|schema| schema.schema_id());
    let found = schemas.tuple_windows().filter_map(|(before, after)| {
        let (copy, others) = before.as_struct().fields().split_last()?;
        metadata.current_schema().field_by_id(copy.id).filter(|_| copy.name == RESCALED_COPY)?;
        let old = others.iter().find(|field| after.field_by_id(field.id).is_none())?;
        Some(Replacement {
            old_id: old.id,
            new_id: copy.id,
            schemas: [before.schema_id(), after.schema_id()],
        })
    });
    found.collect()
}

/// All branches share the table's columns, and only the main one's values are copied.
pub(crate) fn refuse_branches(column: &str, metadata: &TableMetadata) -> Result<()> {
    let others =
        references(metadata)?.into_iter().filter(|(name, found)| found.is_branch() && name != MAIN_BRANCH);
    let Some(branch) = others.map(|(name, _)| name).min() else { return Ok(()) };
    Err(ErrorKind::HasDependents
        .with(format!("the branch \"{branch}\" would lose the values of column \"{column}\""))
        .with_hint("Remove the branch first, or keep its version by a tag."))
}

/// Spares the schemas that record a replacement from a client's removal of unused ones.
pub(crate) fn keep_records(metadata: &TableMetadata, updates: &mut [TableUpdate]) {
    for update in updates {
        if let TableUpdate::RemoveSchemas { schema_ids } = update {
            let kept: HashSet<_> = replacements(metadata).iter().flat_map(|found| found.schemas).collect();
            schema_ids.retain(|id| !kept.contains(id));
        }
    }
}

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
