//! Lets a column of an attached table take an earlier column's name only if no file needs that name.
//!
//! Other engines read every version's files without field ids by the one current name mapping. They would show the
//! earlier column's values under the new one, and their next rewrite would make that last.

use std::collections::{BTreeSet, HashSet};

use crossdock_protocol::{FileId, Result};
use crossdock_table_format::files::Files;
use crossdock_table_format::layout::{name_is_taken, name_mapping};
use crossdock_table_format::limits::CONCURRENT_READS;
use crossdock_table_format::manifest::{Content, File};
use crossdock_table_format::metadata::references;
use crossdock_table_format::provenance::Provenance;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::TableRequirement;
use iceberg::spec::{MAIN_BRANCH, TableMetadata};

/// Returns what the commit from `before` to `after` must require, so that no branch gains a file unseen.
pub(super) async fn check(
    files: &Files,
    before: &TableMetadata,
    after: &TableMetadata,
) -> Result<Vec<TableRequirement>> {
    let names = &passed_names(before, after)?;
    if names.is_empty() {
        return Ok(Vec::new());
    }
    let (mut seen_manifests, mut seen_files) = (HashSet::new(), HashSet::new());
    for snapshot in before.snapshots() {
        for listed in files.manifest_list(snapshot).await? {
            if !seen_manifests.insert(listed.manifest_path.clone()) {
                continue;
            }
            let manifest = files.manifest(&listed).await?;
            let mut checks = Vec::new();
            for file in &manifest.files {
                // The files that we wrote have field ids, and only data files are imported.
                if file.provenance != Provenance::Checked
                    && matches!(file.content, Content::Data)
                    && seen_files.insert(file.url.clone())
                {
                    let added_by = file.added_by.unwrap_or(listed.added_snapshot_id);
                    let version = files.version_of(&file.url, before.uuid(), added_by);
                    let id = FileId { url: file.url.clone(), bytes: file.bytes, version };
                    checks.push(check_file(files, file, id, names));
                }
            }
            stream::iter(checks).buffer_unordered(CONCURRENT_READS).try_collect::<()>().await?;
        }
    }
    let mut branches = BTreeSet::from([MAIN_BRANCH.to_owned()]);
    branches
        .extend(references(before)?.into_iter().filter(|(_, found)| found.is_branch()).map(|(name, _)| name));
    let unmoved = |branch: String| TableRequirement::RefSnapshotIdMatch {
        snapshot_id: before.snapshot_for_ref(&branch).map(|head| head.snapshot_id()),
        r#ref: branch,
    };
    Ok(branches.into_iter().map(unmoved).collect())
}

/// The names that the mapping gains for a column, and that another has had. Some catalogs prune the mapping, so the
/// schemas are asked too.
fn passed_names(before: &TableMetadata, after: &TableMetadata) -> Result<Vec<String>> {
    let (old, new) = (mapped_names(before)?, mapped_names(after)?);
    let had_other_holder = |(name, id): &&(String, i32)| {
        let mut holders = after.schemas_iter().filter_map(|schema| schema.as_struct().field_by_name(name));
        holders.any(|holder| holder.id != *id)
            || old.iter().any(|(same, holder)| same == name && holder != id)
    };
    Ok(new.difference(&old).filter(had_other_holder).map(|(name, _)| name.clone()).collect())
}

fn mapped_names(table: &TableMetadata) -> Result<BTreeSet<(String, i32)>> {
    let mapping = name_mapping(table)?;
    let fields = mapping.iter().flat_map(|mapping| mapping.fields());
    let names = fields
        .flat_map(|field| field.names().iter().filter_map(|name| Some((name.clone(), field.field_id()?))));
    Ok(names.collect())
}

async fn check_file(files: &Files, file: &File, id: FileId, names: &[String]) -> Result<()> {
    if file.foreign_format.is_some() {
        return Err(name_is_taken(&names[0]));
    }
    files.admit(&id.url)?;
    let footer = files.reader.footer(&id).await?;
    for (place, field) in footer.fields().iter().enumerate() {
        if footer.field_id(place).is_none()
            && let Some(name) = names.iter().find(|name| name.eq_ignore_ascii_case(field.name()))
        {
            return Err(name_is_taken(name));
        }
    }
    Ok(())
}
