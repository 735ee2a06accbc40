//! Totals and column bounds for each manifest of a snapshot, kept in a small file beside its list.
//!
//! Iceberg's manifest list bounds only partition values. Without more, a cold query on a large table
//! would decode every manifest to learn that it needs one. Other tools never see this file. It is only
//! a cache: if it is missing or damaged, it is made again from the parent's and from the manifests.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use bytes::Bytes;
use crossdock_datafile::prune::Bounds;
use crossdock_plan::TableColumn;
use crossdock_protocol::{ErrorKind, Result};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use iceberg::spec::{ManifestFile, Snapshot, TableMetadata};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::files::{Files, beside, path_of};
use crate::limits::{CONCURRENT_READS, LARGEST_METADATA_BYTES};
use crate::manifest_list::LiveCounts;
use crate::manifest_schema::ManifestSchemas;
use crate::provenance::Provenance;
use crate::types::{decode_values, encode_value};

pub const SUFFIX: &str = "outline";
/// It seeds the checksum, so a file of another format is made again. Those of format 0 hold unchecked bounds.
const FORMAT: u64 = 1;
/// Other writers' commits have no outline until they are first read.
const ANCESTORS_TRIED: usize = 8;
/// Manifests of this size, about 20,000 files, are decoded in a few tenths of a second.
const WHOLLY_READ_BYTES: i64 = 2 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct Outline {
    pub files: u64,
    pub rows: u64,
    pub bytes: u64,
    /// By field id.
    pub(crate) columns: BTreeMap<i32, ColumnOutline>,
    /// Whether the manifest vouches for its bounds. A file has these flags after all its outlines. Those of
    /// earlier releases have none, and are made again.
    #[serde(skip)]
    pub is_checked: Option<bool>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ColumnOutline {
    believed: Span,
    /// See [`crate::manifest::ManifestColumn::doubted`].
    doubted: Option<Span>,
    pub nulls: Option<u64>,
    pub bytes: u64,
}

/// The bounds of one column in a whole manifest, in Iceberg's binary form.
#[derive(Clone, Serialize, Deserialize)]
struct Span {
    min: Option<Vec<u8>>,
    max: Option<Vec<u8>>,
    may_have_nulls: bool,
    may_have_values: bool,
}

/// One for each of `manifests`.
pub(crate) async fn of_snapshot(
    files: &Files,
    metadata: &TableMetadata,
    snapshot: &Snapshot,
    manifests: &[ManifestFile],
    schemas: &ManifestSchemas,
) -> Result<Vec<Outline>> {
    if files.own_path(snapshot.manifest_list()).is_none() {
        return of_sample(files, manifests, schemas).await;
    }
    let parent = |child: &&Snapshot| metadata.snapshot_by_id(child.parent_snapshot_id()?).map(AsRef::as_ref);
    let lineage: Vec<_> = std::iter::successors(Some(snapshot), parent).take(ANCESTORS_TRIED).collect();
    let (mut known, mut is_saved) = (HashMap::new(), false);
    // No query waits for a lost store for the sake of a cache.
    let mut cache = files.clone();
    cache.storage = cache.storage.giving_up_on_lost_stores(Duration::ZERO);
    for ancestor in lineage {
        let Ok(path) = path(files, ancestor) else { break };
        if let Some(found) = read(&cache, &path).await
            && found.values().all(|outline| outline.is_checked.is_some())
        {
            (known, is_saved) = (found, ancestor.snapshot_id() == snapshot.snapshot_id());
            break;
        }
    }
    let known = &known;
    let reads = manifests.iter().map(|manifest| async move {
        let url = manifest.manifest_path.as_str();
        match known.get(url) {
            Some(outline) => Ok((url, outline.clone())),
            None => Outline::read(files, manifest, schemas).await.map(|outline| (url, outline)),
        }
    });
    let outlines: Vec<_> =
        stream::iter(reads.collect::<Vec<_>>()).buffered(CONCURRENT_READS).try_collect().await?;
    let flags: Vec<_> = outlines.iter().map(|(_, outline)| outline.is_checked).collect();
    if !is_saved && let Ok(mut bytes) = postcard::to_stdvec(&(&outlines, flags)) {
        bytes.extend(xxh3_64_with_seed(&bytes, FORMAT).to_le_bytes());
        if let Err(error) = cache.put(&path(files, snapshot)?, bytes.into()).await {
            tracing::warn!(%error, "cannot save a snapshot's outline");
        }
    }
    Ok(outlines.into_iter().map(|(_, outline)| outline).collect())
}

async fn read(files: &Files, path: &str) -> Option<HashMap<String, Outline>> {
    if let Some(bytes) = files.in_memory(path) {
        return decode(&bytes);
    }
    let decode =
        |bytes: Bytes| async move { decode(&bytes).ok_or_else(|| ErrorKind::Corrupt.with("it is damaged")) };
    files.storage.get_decoded(path, LARGEST_METADATA_BYTES, decode).await.ok()
}

/// For a snapshot that lies elsewhere, beside which nothing can be saved. Of a large one only a few manifests are
/// read, for the sake of the statistics. The others' outlines have no columns, and their bytes are a guess.
async fn of_sample(
    files: &Files,
    manifests: &[ManifestFile],
    schemas: &ManifestSchemas,
) -> Result<Vec<Outline>> {
    let stored_bytes: i64 = manifests.iter().map(|manifest| manifest.manifest_length).sum();
    let is_small = manifests.len() <= 2 * CONCURRENT_READS && stored_bytes <= WHOLLY_READ_BYTES;
    let reads = manifests.iter().enumerate().map(|(index, listed)| async move {
        let is_sampled = is_small || index == 0 || index == manifests.len() - 1;
        match LiveCounts::of(listed) {
            LiveCounts { files: Some(files), rows: Some(rows) } if !is_sampled => {
                Ok(Outline { files, rows, bytes: 0, columns: BTreeMap::new(), is_checked: None })
            }
            _ => Outline::read(files, listed, schemas).await,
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

/// What is believed of `column` in each of `outlines`.
pub(crate) fn bounds(outlines: &[Outline], column: &TableColumn) -> Bounds {
    gather(outlines, column, |found| &found.believed)
}

/// The same as it was stated, which may be false.
pub(crate) fn estimated_bounds(outlines: &[Outline], column: &TableColumn) -> Bounds {
    gather(outlines, column, |found| found.doubted.as_ref().unwrap_or(&found.believed))
}

fn gather(outlines: &[Outline], column: &TableColumn, span_of: fn(&ColumnOutline) -> &Span) -> Bounds {
    let each = || outlines.iter().map(|outline| outline.columns.get(&column.field_id).map(span_of));
    Bounds {
        min: decode_values(each().map(|found| found?.min.as_deref()), &column.data_type),
        max: decode_values(each().map(|found| found?.max.as_deref()), &column.data_type),
        may_have_nulls: each().map(|found| found.is_none_or(|found| found.may_have_nulls)).collect(),
        may_have_values: each().map(|found| found.is_none_or(|found| found.may_have_values)).collect(),
        is_checked: outlines.iter().map(|outline| outline.is_checked == Some(true)).collect(),
    }
}

impl Outline {
    async fn read(files: &Files, listed: &ManifestFile, schemas: &ManifestSchemas) -> Result<Self> {
        let manifest =
            files.manifest_at(&listed.manifest_path, listed.added_snapshot_id, schemas.of(listed)?).await?;
        let columns = manifest.columns.iter().map(|(&id, column)| {
            let believed = Span::of(&column.bounds.merged());
            let doubted = column.doubted.as_ref().map(Span::of);
            (id, ColumnOutline { believed, doubted, nulls: column.nulls, bytes: column.bytes })
        });
        Ok(Self {
            files: manifest.files.len() as u64,
            rows: manifest.rows(),
            bytes: manifest.files.iter().map(|file| file.bytes).sum(),
            columns: columns.collect(),
            is_checked: Some(manifest.files.iter().all(|file| file.provenance == Provenance::Checked)),
        })
    }
}

impl Span {
    fn of(merged: &Bounds) -> Self {
        Self {
            min: merged.least().as_ref().and_then(encode_value),
            max: merged.greatest().as_ref().and_then(encode_value),
            may_have_nulls: merged.may_have_nulls.value(0),
            may_have_values: merged.may_have_values.value(0),
        }
    }
}

fn path(files: &Files, snapshot: &Snapshot) -> Result<String> {
    Ok(beside(path_of(&files.storage, snapshot.manifest_list())?, SUFFIX))
}

/// By the manifests' URLs.
pub fn decode(bytes: &[u8]) -> Option<HashMap<String, Outline>> {
    let (body, checksum) = bytes.split_last_chunk()?;
    if xxh3_64_with_seed(body, FORMAT) != u64::from_le_bytes(*checksum) {
        return None;
    }
    let (mut outlines, rest) = postcard::take_from_bytes::<Vec<(String, Outline)>>(body).ok()?;
    let flags: Vec<Option<bool>> = postcard::from_bytes(rest).unwrap_or_default();
    for ((_, outline), is_checked) in outlines.iter_mut().zip(flags) {
        outline.is_checked = is_checked;
    }
    Some(outlines.into_iter().collect())
}
