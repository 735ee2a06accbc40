//! Keeps files from before a change of a column's scale out of a table's branches.
//!
//! Iceberg cannot change a scale, so the values are copied to a new field, which takes the old one's place. A file that
//! has only the old field would show null in that column. The table's schemas record each such change: one ends with
//! the copy, and the next lacks the original.

use std::collections::HashSet;

use crossdock_protocol::{ErrorKind, Result};
use iceberg::TableUpdate;
use iceberg::spec::{MAIN_BRANCH, TableMetadata};
use itertools::Itertools;

use crate::metadata::references;

/// The name that a column's rescaled copy has until it takes the column's place.
pub const RESCALED_COPY: &str = "crossdock rescaled";

pub struct Replacement {
    pub old_id: i32,
    pub new_id: i32,
    /// The ids of the two schemas that record it.
    schemas: [i32; 2],
}

/// Returns the replacements whose new column the table still has.
pub fn replacements(metadata: &TableMetadata) -> Vec<Replacement> {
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
pub fn keep_records(metadata: &TableMetadata, updates: &mut [TableUpdate]) {
    for update in updates {
        if let TableUpdate::RemoveSchemas { schema_ids } = update {
            let kept: HashSet<_> = replacements(metadata).iter().flat_map(|found| found.schemas).collect();
            schema_ids.retain(|id| !kept.contains(id));
        }
    }
}
