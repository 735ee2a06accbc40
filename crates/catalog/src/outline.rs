//! Totals and column bounds for each manifest of a snapshot, kept in a small file beside its list.
//!
//! Iceberg's manifest list bounds only partition values. Without more, a cold query on a large table
//! would decode every manifest to learn that it needs one. Other tools never see this file. It is only
//! a cache: if it is missing or damaged, it is made again from the parent's and from the manifests.

use std::collections::{BTreeMap, HashMap};

use crossdock_datafile::prune::Bounds;
use crossdock_plan::TableColumn;
use crossdock_protocol::Result;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use iceberg::spec::{ManifestFile, Snapshot, TableMetadata};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::files::{Files, beside, path_of};
use crate::manifest::Manifest;
use crate::types::{decode_values, encode_value};
use crate::version::CONCURRENT_READS;

pub const SUFFIX: &str = "outline";
/// Other writers' commits have no outline until they are first read.
const ANCESTORS_TRIED: usize = 8;
/// Manifests of this size, about 20,000 files, are decoded in a few tenths of a second.
const WHOLLY_READ_BYTES: i64 = 2 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub files: u64,
    pub rows: u64,
    pub bytes: u64,
    /// By field id.
    pub columns: BTreeMap<i32, ColumnOutline>,
}

/// The bounds are in Iceberg's binary form.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ColumnOutline {
    min: Option<Vec<u8>>,
    max: Option<Vec<u8>>,
    may_have_values: bool,
    pub nulls: Option<u64>,
    pub bytes: u64,
}

/// One for each of `manifests`.
pub(crate) async fn of_snapshot(
    files: &Files,
    metadata: &TableMetadata,
    snapshot: &Snapshot,
    manifests: &[ManifestFile],
) -> Result<Vec<Outline>> {
    if files.own_path(snapshot.manifest_list()).is_none() {
        return of_sample(files, manifests).await;
    }
    let parent = |child: &&Snapshot| metadata.snapshot_by_id(child.parent_snapshot_id()?).map(AsRef::as_ref);
    let lineage: Vec<_> = std::iter::successors(Some(snapshot), parent).take(ANCESTORS_TRIED).collect();
    let (mut known, mut is_saved) = (HashMap::new(), false);
    for ancestor in lineage {
        let Ok(path) = path(files, ancestor) else { break };
        let bytes = match files.in_memory(&path) {
            Some(bytes) => Some(bytes),
            None => files.storage.get_versioned(&path).await?.map(|(bytes, _)| bytes),
        };
        if let Some(found) = bytes.and_then(|bytes| decode(&bytes)) {
            (known, is_saved) = (found, ancestor.snapshot_id() == snapshot.snapshot_id());
            break;
        }
    }
    let known = &known;
    let reads = manifests.iter().map(|manifest| async move {
        let url = manifest.manifest_path.as_str();
        match known.get(url) {
            Some(outline) => Ok((url, outline.clone())),
            None => files.manifest(manifest).await.map(|manifest| (url, Outline::of(&manifest))),
        }
    });
    let outlines: Vec<_> =
        stream::iter(reads.collect::<Vec<_>>()).buffered(CONCURRENT_READS).try_collect().await?;
    if !is_saved && let Ok(mut bytes) = postcard::to_stdvec(&outlines) {
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        if let Err(error) = files.put(&path(files, snapshot)?, bytes.into()).await {
            tracing::warn!(%error, "cannot save a snapshot's outline");
        }
    }
    Ok(outlines.into_iter().map(|(_, outline)| outline).collect())
}

/// For a snapshot that lies elsewhere, beside which nothing can be saved. Of a large one only a few manifests are
/// read, for the sake of the statistics. The others' outlines have no columns, and their bytes are a guess.
async fn of_sample(files: &Files, manifests: &[ManifestFile]) -> Result<Vec<Outline>> {
    let stored_bytes: i64 = manifests.iter().map(|manifest| manifest.manifest_length).sum();
    let is_small = manifests.len() <= 2 * CONCURRENT_READS && stored_bytes <= WHOLLY_READ_BYTES;
    let reads = manifests.iter().enumerate().map(|(index, listed)| async move {
        let is_sampled = is_small || index == 0 || index == manifests.len() - 1;
        let counts = listed.added_files_count.zip(listed.existing_files_count);
        match counts.zip(listed.added_rows_count.zip(listed.existing_rows_count)) {
            Some(((added, existing), (added_rows, existing_rows))) if !is_sampled => {
                let files = u64::from(added) + u64::from(existing);
                Ok(Outline { files, rows: added_rows + existing_rows, bytes: 0, columns: BTreeMap::new() })
            }
            _ => files.manifest(listed).await.map(|manifest| Outline::of(&manifest)),
        }
    });
    // The first and the last must not wait for each other.
    let reads = reads.enumerate().map(|(index, read)| read.map_ok(move |outline| (index, outline)));
    let outlines: BTreeMap<_, _> =
        stream::iter(reads.collect::<Vec<_>>()).buffer_unordered(CONCURRENT_READS).try_collect().await?;
    let mut outlines: Vec<_> = outlines.into_values().collect();
    let bytes_per_row = outlines.first().map_or(0, |first| first.bytes / first.rows.max(1));
    for outline in outlines.iter_mut().filter(|outline| outline.bytes == 0) {
        outline.bytes = outline.rows.saturating_mul(bytes_per_row);
    }
    Ok(outlines)
}

/// For each of `outlines`.
pub(crate) fn bounds(outlines: &[Outline], column: &TableColumn) -> Bounds {
    let each = || outlines.iter().map(|outline| outline.columns.get(&column.field_id));
    Bounds {
        min: decode_values(each().map(|found| found?.min.as_deref()), &column.data_type),
        max: decode_values(each().map(|found| found?.max.as_deref()), &column.data_type),
        may_have_nulls: each().map(|found| found.is_none_or(|found| found.nulls != Some(0))).collect(),
        may_have_values: each().map(|found| found.is_none_or(|found| found.may_have_values)).collect(),
    }
}

impl Outline {
    fn of(manifest: &Manifest) -> Self {
        let columns = manifest.columns.iter().map(|(&id, column)| {
            let bounds = column.bounds.merged();
            let (min, max) = (
                bounds.least().as_ref().and_then(encode_value),
                bounds.greatest().as_ref().and_then(encode_value),
            );
            (
                id,
                ColumnOutline {
                    min,
                    max,
                    may_have_values: bounds.may_have_values.value(0),
                    nulls: column.nulls,
                    bytes: column.bytes,
                },
            )
        });
        Self {
            files: manifest.files.len() as u64,
            rows: manifest.files.iter().map(|file| file.rows).sum(),
            bytes: manifest.files.iter().map(|file| file.bytes).sum(),
            columns: columns.collect(),
        }
    }
}

fn path(files: &Files, snapshot: &Snapshot) -> Result<String> {
    Ok(beside(path_of(&files.storage, snapshot.manifest_list())?, SUFFIX))
}

/// By the manifests' URLs.
fn decode(bytes: &[u8]) -> Option<HashMap<String, Outline>> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (xxh3_64(body) == u64::from_le_bytes(*checksum)).then(|| postcard::from_bytes(body).ok())?
}
