//! Writes the Iceberg snapshot of a draft: its manifests, its manifest list and the table's next metadata.
//!
//! Manifests that name a removed file are rewritten. Small ones are merged as they gather, eight of
//! about one size at a time, so that the list stays short and each entry is rewritten only a few times.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use crossdock_plan::TableRef;
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_storage::clock;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{
    FormatVersion, MAIN_BRANCH, ManifestContentType, ManifestFile, ManifestStatus, Operation, Snapshot,
    Summary, TableMetadata, TableMetadataBuilder,
};
use serde_json::Value;
use uuid::Uuid;

use crate::draft::Draft;
use crate::files::{Files, METADATA_SUFFIX, beside};
use crate::history::{LAST_ROLLBACK, STORE_TIME, milliseconds_of};
use crate::layout::{built, changing};
use crate::manifest_schema::{ManifestSchemas, schema_with_sources};
use crate::manifest_writer::{Entry, Header, added_entries};
use crate::names::quoted;
use crate::outline;
use crate::version::CONCURRENT_READS;

/// A query that wants one file decodes its whole manifest.
pub(crate) const FILES_IN_A_MANIFEST: usize = 2000;
const CONCURRENT_WRITES: usize = 4;
const MERGED_AT_ONCE: usize = 8;
/// Manifests with this many files are not merged.
const LARGE_MANIFEST_FILES: u64 = 512;
/// In the summary of a snapshot that was made from an exclusive draft.
const EXCLUSIVE: &str = "crossdock.exclusive";
/// In the summary of any other: what [`last_exclusive`] gave before it, so that this outlasts the expiry of earlier snapshots.
/// Other tools' snapshots lack it. For them it is a property too, followed by `/` and the last sequence number that it covers.
const LAST_EXCLUSIVE: &str = "crossdock.last-exclusive";

pub(crate) struct NewSnapshot<'a> {
    files: &'a Files,
    snapshot: Snapshot,
    list_path: String,
    manifests: Vec<ManifestFile>,
    /// The URLs of those that name the added files.
    pub added_manifests: Vec<String>,
}

/// Writes the manifests of one snapshot.
struct ManifestWriter<'a> {
    files: &'a Files,
    base: &'a TableMetadata,
    schemas: ManifestSchemas,
    folder: &'a str,
    format: FormatVersion,
    snapshot_id: i64,
    removed: &'a HashSet<Arc<str>>,
    /// No entry that the draft has read has a greater sequence number.
    last_read_sequence: i64,
}

/// What a table was when its rows were read in order to change them.
#[derive(Clone, PartialEq)]
pub(crate) struct Reading {
    /// That of the main branch.
    sequence: i64,
    /// That of the table, whose branches share one sequence.
    last_sequence: i64,
    last_rollback: Option<String>,
}

impl<'a> NewSnapshot<'a> {
    /// Writes the manifests with which `draft` follows the current snapshot of `base`.
    pub async fn of_draft(
        files: &'a Files,
        draft: &Draft,
        base: &TableMetadata,
        name: &TableRef,
        folder: &str,
        date_ms: i64,
    ) -> Result<Self> {
        let mut inherited = match base.current_snapshot() {
            Some(parent) => files.counted_manifest_list(parent).await?,
            None => Vec::new(),
        };
        inherited.retain(|manifest| manifest.has_added_files() || manifest.has_existing_files());
        if !draft.readings.iter().all(|reading| reading.still_holds(draft, base, &inherited)) {
            return Err(concurrent_update(name));
        }

        let snapshot_id = new_snapshot_id();
        let writer = ManifestWriter {
            files,
            base,
            schemas: ManifestSchemas::new(base, base.current_schema()),
            folder,
            format: base.format_version(),
            snapshot_id,
            removed: &draft.removed,
            last_read_sequence: draft.readings.last().map_or(0, |reading| reading.last_sequence),
        };
        let (mut manifests, added) = tokio::try_join!(writer.carry_over(inherited, name), writer.add(draft))?;
        let added_manifests = added.iter().map(|manifest| manifest.manifest_path.clone()).collect();
        manifests.extend(added);

        let list_path = format!("{folder}/snapshot-{snapshot_id}.avro");
        let summary = summary_of(draft, base, &manifests, snapshot_id);
        // Iceberg refuses a snapshot that is dated a minute before the last change to the metadata.
        let date_ms = date_ms.max(base.last_updated_ms() - 59_000);
        let snapshot =
            snapshot_after(base, snapshot_id, date_ms, files.storage.url_of(&list_path), summary, &manifests);
        Ok(Self { files, snapshot, list_path, manifests, added_manifests })
    }

    /// Makes this the current snapshot, and forgets the `expired` ones. Returns the metadata and its path.
    pub async fn write(
        &self,
        base: TableMetadataBuilder,
        previous: &Value,
        expired: &[i64],
    ) -> Result<(String, TableMetadata)> {
        let Self { files, snapshot, list_path, manifests, .. } = self;
        let mut metadata = built(base.set_branch_snapshot(snapshot.clone(), MAIN_BRANCH))?;
        // The outline is made from the parent's, which may be among the expired.
        let with_parent = metadata.clone();
        if !expired.is_empty() {
            metadata = built(Ok(changing(metadata, None)?.remove_snapshots(expired)))?;
        }
        let path = beside(list_path, METADATA_SUFFIX);
        let mut live = manifests.clone();
        live.retain(|manifest| manifest.content == ManifestContentType::Data && live_files(manifest) > 0);
        let schemas = ManifestSchemas::new(&metadata, metadata.current_schema());
        tokio::try_join!(
            files.write_manifest_list(snapshot, metadata.format_version(), manifests.clone()),
            files.write_metadata(&path, &metadata, previous),
            outline::of_snapshot(files, &with_parent, snapshot, &live, &schemas),
        )?;
        Ok((path, metadata))
    }
}

pub(crate) fn new_snapshot_id() -> i64 {
    (Uuid::new_v4().as_u64_pair().1 >> 2) as i64 + 1
}

/// A child of the current snapshot of `base`, whose manifest list will be at `list` and name `manifests`.
pub(crate) fn snapshot_after(
    base: &TableMetadata,
    id: i64,
    date_ms: i64,
    list: String,
    summary: Summary,
    manifests: &[ManifestFile],
) -> Snapshot {
    let snapshot = Snapshot::builder()
        .with_snapshot_id(id)
        .with_parent_snapshot_id(base.current_snapshot_id())
        .with_sequence_number(base.next_sequence_number())
        .with_timestamp_ms(date_ms)
        .with_manifest_list(list)
        .with_summary(summary)
        .with_schema_id(base.current_schema_id());
    if base.format_version() < FormatVersion::V3 {
        return snapshot.build();
    }
    // Writing the list gives ids to the rows of each manifest that has none yet.
    let unnumbered = manifests
        .iter()
        .filter(|manifest| manifest.content == ManifestContentType::Data && manifest.first_row_id.is_none());
    let rows = unnumbered
        .flat_map(|manifest| [manifest.added_rows_count, manifest.existing_rows_count])
        .flatten()
        .sum();
    snapshot.with_row_range(base.next_row_id(), rows).build()
}

impl Reading {
    pub fn of(metadata: &TableMetadata) -> Self {
        Self {
            sequence: metadata.current_snapshot().map_or(0, |snapshot| snapshot.sequence_number()),
            last_rollback: metadata.properties().get(LAST_ROLLBACK).cloned(),
            last_sequence: metadata.last_sequence_number(),
        }
    }

    /// False if a commit that the draft did not see would be undone by it, or has made its reasoning false.
    /// `manifests` are those of the current snapshot of `base`.
    fn still_holds(&self, draft: &Draft, base: &TableMetadata, manifests: &[ManifestFile]) -> bool {
        if base.properties().get(LAST_ROLLBACK) != self.last_rollback.as_ref() {
            return false;
        }
        // Rewriting a file would bring back the rows that a later delete file took from it.
        let has_later_deletes = manifests.iter().any(|manifest| {
            manifest.content == ManifestContentType::Deletes && manifest.sequence_number > self.sequence
        });
        if has_later_deletes && !draft.removed.is_empty() {
            return false;
        }
        !draft.is_exclusive || last_exclusive(base) <= self.last_sequence
    }
}

/// The latest sequence number that an exclusive commit had, or may have had if its snapshot has expired unrecorded.
fn last_exclusive(metadata: &TableMetadata) -> i64 {
    let summaries: HashMap<_, _> = metadata
        .snapshots()
        .map(|snapshot| (snapshot.sequence_number(), &snapshot.summary().additional_properties))
        .collect();
    let recorded = metadata.properties().get(LAST_EXCLUSIVE).and_then(|record| record.split_once('/'));
    let known_at = |sequence| match summaries.get(&sequence) {
        _ if let Some((last, covered)) = recorded
            && covered.parse() == Ok(sequence) =>
        {
            last.parse().ok()
        }
        Some(summary) if !summary.contains_key(EXCLUSIVE) => summary.get(LAST_EXCLUSIVE)?.parse().ok(),
        _ => Some(sequence),
    };
    (1..=metadata.last_sequence_number()).rev().find_map(known_at).unwrap_or(0)
}

/// Keeps [`last_exclusive`] known through a change that may have expired other tools' snapshots.
pub(crate) fn keeping_last_exclusive(before: &TableMetadata, after: TableMetadata) -> Result<TableMetadata> {
    let last = last_exclusive(before);
    if last_exclusive(&after) <= last {
        return Ok(after);
    }
    let value = Some(format!("{last}/{}", after.last_sequence_number()));
    crate::TableChange::Property { key: LAST_EXCLUSIVE.into(), value }.apply(after)
}

impl ManifestWriter<'_> {
    fn new_url(&self) -> String {
        self.files.storage.url_of(&format!("{}/manifest-{}.avro", self.folder, Uuid::new_v4()))
    }

    /// Manifests for the draft's new files, which take their sequence number from the snapshot.
    async fn add(&self, draft: &Draft) -> Result<Vec<ManifestFile>> {
        let base = self.base;
        let mut writes = Vec::new();
        for is_partitioned in [true, false] {
            let batches = draft.batches.iter().filter(|batch| batch.is_partitioned == is_partitioned);
            let mut added: Vec<_> = batches.flat_map(|batch| &batch.files).collect();
            added.sort_by_key(|file| file.file_path());
            let spec = match is_partitioned {
                true => Some(base.default_partition_spec()),
                false => base.partition_specs_iter().find(|spec| spec.fields().is_empty()),
            };
            for files in added.chunks(FILES_IN_A_MANIFEST).map(<[_]>::to_vec) {
                let spec = spec.ok_or_else(|| ErrorKind::Internal.with("a partition spec was not added"))?;
                writes.push(async move {
                    let entries = added_entries(files, self.format, base.current_schema(), spec)?;
                    self.files.write_manifest(self.new_url(), self.format, self.snapshot_id, entries).await
                });
            }
        }
        stream::iter(writes).buffered(CONCURRENT_WRITES).try_collect().await
    }

    /// The parent's manifests, without the removed files.
    async fn carry_over(&self, inherited: Vec<ManifestFile>, name: &TableRef) -> Result<Vec<ManifestFile>> {
        let (data, deletes): (Vec<_>, Vec<_>) =
            inherited.into_iter().partition(|manifest| manifest.content == ManifestContentType::Data);
        let searches = data.iter().map(|manifest| self.find_removed(manifest, name));
        let found: Vec<_> =
            stream::iter(searches.collect::<Vec<_>>()).buffered(CONCURRENT_READS).try_collect().await?;
        if found.iter().flatten().collect::<HashSet<_>>().len() < self.removed.len() {
            return Err(concurrent_update(name));
        }
        let mut kept = Vec::new();
        let mut rewrites = Vec::new();
        let mut small_by_size: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (manifest, removed) in data.into_iter().zip(found) {
            match live_files(&manifest) {
                _ if !removed.is_empty() => rewrites.push(vec![manifest]),
                // In version 3, moving an entry would have to keep the ids of its rows.
                count @ 1..LARGE_MANIFEST_FILES if self.format == FormatVersion::V2 => {
                    let size_class = count.ilog(MERGED_AT_ONCE as u64);
                    small_by_size.entry((manifest.partition_spec_id, size_class)).or_default().push(manifest);
                }
                _ => kept.push(manifest),
            }
        }
        for alike in small_by_size.into_values() {
            if alike.len() >= MERGED_AT_ONCE { rewrites.push(alike) } else { kept.extend(alike) }
        }
        let rewrites = stream::iter(rewrites.iter().map(|group| self.rewrite(group)).collect::<Vec<_>>());
        kept.extend(rewrites.buffered(CONCURRENT_WRITES).try_concat().await?);
        // Delete files apply only to data files older than themselves, so they go with the last of those.
        if kept.iter().any(|manifest| manifest.has_added_files() || manifest.has_existing_files()) {
            kept.extend(deletes);
        }
        kept.sort_by_key(|manifest| manifest.min_sequence_number);
        Ok(kept)
    }

    /// The URLs of the removed files that a manifest names.
    async fn find_removed(&self, listed: &ManifestFile, name: &TableRef) -> Result<Vec<Arc<str>>> {
        if self.removed.is_empty() {
            return Ok(Vec::new());
        }
        let schema = self.schemas.of(listed)?;
        let manifest =
            self.files.manifest_at(&listed.manifest_path, listed.added_snapshot_id, schema).await?;
        let found = manifest.files.iter().filter(|file| self.removed.contains(&file.url));
        // Someone has added a file of that name since, and the draft has not read those rows.
        if found.clone().any(|file| file.sequence.unwrap_or(listed.sequence_number) > self.last_read_sequence)
        {
            return Err(concurrent_update(name));
        }
        Ok(found.map(|file| file.url.clone()).collect())
    }

    /// Merges manifests of one partition spec, and marks the removed files as deleted. Each entry keeps
    /// its sequence number, which decides the delete files that apply to it.
    async fn rewrite(&self, group: &[ManifestFile]) -> Result<Vec<ManifestFile>> {
        let reads = group.iter().map(|manifest| async move {
            let spec = self.schemas.of(manifest)?.spec.clone();
            let schema = schema_with_sources(self.base, self.base.current_schema(), &spec).clone();
            self.files.live_entries(manifest, schema, spec).await
        });
        let mut reads = stream::iter(reads.collect::<Vec<_>>()).buffered(CONCURRENT_READS);
        let mut merged: Vec<(Header, Vec<Entry>)> = Vec::new();
        while let Some((header, mut entries)) = reads.try_next().await? {
            for entry in entries.iter_mut().filter(|entry| self.removed.contains(entry.url.as_str())) {
                entry.status = ManifestStatus::Deleted;
            }
            match merged.iter_mut().find(|(other, _)| other.agrees_with(&header)) {
                Some((_, others)) => others.extend(entries),
                None => merged.push((header, entries)),
            }
        }
        let mut written = Vec::new();
        for (header, entries) in merged {
            for entries in entries.chunks(FILES_IN_A_MANIFEST) {
                let entries = (header.clone(), entries.to_vec());
                written.push(
                    self.files.write_manifest(self.new_url(), self.format, self.snapshot_id, entries).await?,
                );
            }
        }
        Ok(written)
    }
}

fn live_files(manifest: &ManifestFile) -> u64 {
    [manifest.added_files_count, manifest.existing_files_count].into_iter().flatten().map(u64::from).sum()
}

fn summary_of(draft: &Draft, base: &TableMetadata, manifests: &[ManifestFile], snapshot_id: i64) -> Summary {
    let data = || manifests.iter().filter(|manifest| manifest.content == ManifestContentType::Data);
    let deletes = manifests.iter().filter(|manifest| manifest.content == ManifestContentType::Deletes);
    let ours = || data().filter(|manifest| manifest.added_snapshot_id == snapshot_id);
    let added_files: u64 = ours().filter_map(|manifest| manifest.added_files_count).map(u64::from).sum();
    let counts = [
        ("added-data-files", added_files),
        ("added-records", ours().filter_map(|manifest| manifest.added_rows_count).sum()),
        ("deleted-data-files", draft.removed.len() as u64),
        ("deleted-records", ours().filter_map(|manifest| manifest.deleted_rows_count).sum()),
        ("total-data-files", data().map(live_files).sum()),
        ("total-delete-files", deletes.map(live_files).sum()),
        (
            "total-records",
            data()
                .flat_map(|manifest| [manifest.added_rows_count, manifest.existing_rows_count])
                .flatten()
                .sum(),
        ),
    ];
    let mut additional_properties: HashMap<_, _> =
        counts.into_iter().map(|(name, count)| (name.to_owned(), count.to_string())).collect();
    if draft.is_exclusive {
        additional_properties.insert(EXCLUSIVE.to_owned(), "true".to_owned());
    } else {
        additional_properties.insert(LAST_EXCLUSIVE.to_owned(), last_exclusive(base).to_string());
    }
    if clock::latest() > clock::now() + clock::TOLERANCE {
        additional_properties.insert(STORE_TIME.to_owned(), milliseconds_of(clock::latest()).to_string());
    }
    let operation = match (draft.removed.is_empty(), draft.changes_rows, added_files) {
        (true, ..) => Operation::Append,
        (false, false, _) => Operation::Replace,
        (false, true, 0) => Operation::Delete,
        (false, true, _) => Operation::Overwrite,
    };
    Summary { operation, additional_properties }
}

fn concurrent_update(name: &TableRef) -> Error {
    let message = format!("could not serialize access due to a concurrent update of table {}", quoted(name));
    ErrorKind::Conflict.with(message).with_hint("Nothing was changed. Run the transaction again.")
}
