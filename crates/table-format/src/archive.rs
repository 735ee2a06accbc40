//! Keeps a table's older versions out of its metadata file, which every commit writes anew.
//!
//! Their snapshots and log entries move into immutable *segments*, which the metadata lists in a member that other tools
//! pass over. This is only a way to store the metadata. [`Files::metadata`] puts the segments back, so time travel,
//! garbage collection and the REST catalog see one whole history. Only commits and reads of the current version do
//! without. A segment that the metadata no longer lists is deleted as the files of an expired version are.

use std::collections::HashSet;

use crossdock_protocol::{ErrorKind, Result};
use futures::future::try_join_all;
use iceberg::spec::TableMetadata;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use uuid::Uuid;

use crate::errors::damaged;
use crate::file_changes::BY_MAINTENANCE;
use crate::files::Files;
use crate::{checksum, metadata};

const MEMBER: &str = "crossdock-archive";
const SNAPSHOTS: &str = "snapshots";
const LOG: &str = "snapshot-log";
/// Once the metadata has this many snapshots that could move, all but the newest [`FEWEST_SNAPSHOTS`] do.
const MOST_SNAPSHOTS: usize = 128;
const FEWEST_SNAPSHOTS: usize = 16;
/// So many small segments become one when there are twice as many.
const MERGED_AT_ONCE: usize = 16;
/// Segments of this many snapshots are not merged.
const LARGE_SEGMENT_SNAPSHOTS: usize = 1024;

/// A table's segments, oldest first.
#[derive(Default)]
pub struct Archive(Vec<Segment>);

#[derive(Serialize, Deserialize)]
struct Segment {
    path: String,
    snapshots: usize,
    /// How many of those maintenance has made.
    #[serde(default)]
    by_maintenance: usize,
    /// How many of the others may be older than a snapshot of an earlier segment, because a tag held them back.
    #[serde(default)]
    held_back: usize,
    /// The greatest sequence number of its snapshots. Earlier builds recorded none.
    newest_version: Option<i64>,
    log_entries: usize,
    /// None of its snapshots was current after this.
    until_ms: i64,
}

impl Files {
    /// Returns a table's metadata with all its versions.
    pub async fn metadata(&self, path: &str) -> Result<TableMetadata> {
        Ok(self.metadata_with_json(path).await?.0)
    }

    /// The JSON still lists the segments, whose snapshots and log entries it has first.
    pub async fn metadata_with_json(&self, path: &str) -> Result<(TableMetadata, Value)> {
        let (stored, mut json) = self.stored_metadata(path).await?;
        let archive = Archive::of(&json)?;
        if archive.is_empty() {
            return Ok((stored, json));
        }
        archive.restore_to(&mut json, self).await?;
        Ok((metadata::parse(&json).map_err(|error| damaged(path, error))?, json))
    }
}

impl Archive {
    pub fn of(json: &Value) -> Result<Self> {
        let segments =
            Option::deserialize(&json[MEMBER]).map_err(|error| damaged("a table's archive", error))?;
        Ok(Self(segments.unwrap_or_default()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|segment| segment.path.as_str())
    }

    /// A snapshot with a lower sequence number than this may be older than an archived one.
    pub fn newest_version(&self) -> i64 {
        let unknown = if self.is_empty() { 0 } else { i64::MAX };
        self.0.iter().filter_map(|segment| segment.newest_version).max().unwrap_or(unknown)
    }

    /// Whether a segment dates from Iceberg's format version 1, whose snapshots have no sequence numbers.
    pub fn lacks_versions(&self) -> bool {
        self.0.iter().any(|segment| segment.newest_version == Some(0))
    }

    /// Whether it has segments, and each is another file in `table_folder`.
    pub fn lies_in(&self, table_folder: &str) -> bool {
        let is_inside =
            |path: &str| path.strip_prefix(table_folder).is_some_and(|rest| rest.starts_with('/'));
        !self.is_empty() && self.paths().all(is_inside) && self.paths().all_unique()
    }

    pub fn list_in(&self, json: &mut Value) {
        match json.as_object_mut() {
            Some(members) if self.is_empty() => _ = members.remove(MEMBER),
            _ => json[MEMBER] = json!(self.0),
        }
    }

    /// Puts the segments' snapshots and log entries back into the stored metadata `json`.
    pub async fn restore_to(&self, json: &mut Value, files: &Files) -> Result<()> {
        let mut archived = read_all(files, &self.0).await?;
        for name in [SNAPSHOTS, LOG] {
            items(json, name)?.splice(..0, items(&mut archived, name)?.drain(..));
        }
        Ok(())
    }

    /// Whether [`Self::take_from`] would move any snapshots.
    pub fn is_due(json: &Value) -> bool {
        movable_snapshots(json).len() >= MOST_SNAPSHOTS
    }

    /// Moves the older snapshots of the stored metadata `json` into new segments in `folder`, if it has many.
    pub async fn take_from(
        &mut self,
        json: &mut Value,
        files: &Files,
        folder: &str,
        now_ms: i64,
    ) -> Result<()> {
        let movable = movable_snapshots(json);
        if movable.len() < MOST_SNAPSHOTS {
            return Ok(());
        }
        for ids in movable[..movable.len() - FEWEST_SNAPSHOTS].chunks(LARGE_SEGMENT_SNAPSHOTS) {
            let ids: HashSet<_> = ids.iter().copied().collect();
            let is_moved = |item: &Value| id_of(item).is_some_and(|id| ids.contains(&id));
            let snapshots: Vec<_> = items(json, SNAPSHOTS)?.extract_if(.., |item| is_moved(item)).collect();
            let newest = self.newest_version();
            let held_back =
                snapshots.iter().filter(|item| !is_by_maintenance(item) && version_of(item) < newest).count();
            // What is left of the log must name no snapshot that has moved.
            let log = items(json, LOG)?;
            let end = log.iter().rposition(is_moved).map_or(0, |last| last + 1);
            let contents = json!({SNAPSHOTS: snapshots, LOG: log.drain(..end).collect::<Vec<_>>()});
            self.0.push(Segment::write(contents, held_back, files, folder, now_ms).await?);
        }
        Ok(())
    }

    /// Forgets the oldest segments that ended by `cutoff_ms`, as long as `wanted_snapshots` newer ones of users stay. Returns whether any went.
    pub fn expire(&mut self, wanted_snapshots: usize, cutoff_ms: i64) -> bool {
        let by_users = |segment: &Segment| {
            segment.snapshots.saturating_sub(segment.by_maintenance).saturating_sub(segment.held_back)
        };
        let mut left: usize = self.0.iter().map(by_users).sum();
        let expired = self.0.iter().take_while(|segment| {
            left -= by_users(segment);
            left >= wanted_snapshots && segment.until_ms <= cutoff_ms
        });
        let count = expired.count();
        self.0.drain(..count);
        count > 0
    }

    /// Keeps the list short. Returns whether any segments were replaced.
    pub async fn merge(&mut self, files: &Files, folder: &str) -> Result<bool> {
        let is_large = |segment: &Segment| segment.snapshots >= LARGE_SEGMENT_SNAPSHOTS;
        let first = self.0.iter().rposition(is_large).map_or(0, |last| last + 1);
        if self.0.len() - first < 2 * MERGED_AT_ONCE {
            return Ok(false);
        }
        let places = first..first + MERGED_AT_ONCE;
        let small = &self.0[places.clone()];
        let until_ms = small.iter().map(|segment| segment.until_ms).fold(0, i64::max);
        let held_back = small.iter().map(|segment| segment.held_back).sum();
        let merged =
            Segment::write(read_all(files, small).await?, held_back, files, folder, until_ms).await?;
        self.0.splice(places, [merged]);
        Ok(true)
    }

    /// `before` is the whole metadata of a table with this archive, and `after` was derived from it. Returns the stored
    /// form of `after`, if the segments still fit it.
    pub fn subtract_from(&self, after: &Value, before: &Value) -> Option<Value> {
        let named = named_snapshots(after);
        let snapshots = self.0.iter().map(|segment| segment.snapshots).sum();
        let log_entries = self.0.iter().map(|segment| segment.log_entries).sum();
        let mut stored = after.clone();
        for (name, count) in [(SNAPSHOTS, snapshots), (LOG, log_entries)] {
            let archived = before[name].as_array()?.get(..count)?;
            let is_named =
                name == SNAPSHOTS && archived.iter().filter_map(id_of).any(|id| named.contains(&id));
            let all = stored[name].as_array_mut().filter(|all| all.starts_with(archived) && !is_named)?;
            all.drain(..count);
        }
        self.list_in(&mut stored);
        Some(stored)
    }
}

impl Segment {
    async fn write(
        mut contents: Value,
        held_back: usize,
        files: &Files,
        folder: &str,
        until_ms: i64,
    ) -> Result<Self> {
        // Iceberg's removal of orphan files passes over names that begin with an underscore.
        let path = format!("{folder}/_versions-{}.json", Uuid::new_v4().simple());
        files.write_json(&path, &contents).await?;
        let snapshots = items(&mut contents, SNAPSHOTS)?.len();
        let by_maintenance =
            items(&mut contents, SNAPSHOTS)?.iter().filter(|item| is_by_maintenance(item)).count();
        let newest_version = items(&mut contents, SNAPSHOTS)?.iter().map(version_of).max();
        Ok(Self {
            path,
            snapshots,
            by_maintenance,
            held_back,
            newest_version,
            log_entries: items(&mut contents, LOG)?.len(),
            until_ms,
        })
    }

    async fn read(&self, files: &Files) -> Result<Value> {
        let bytes = files.read(&files.storage.url_of(&self.path)).await?;
        checksum::parse_json(&bytes).map_err(|error| damaged(&self.path, error))
    }
}

fn is_by_maintenance(snapshot: &Value) -> bool {
    snapshot["summary"].get(BY_MAINTENANCE).is_some()
}

/// Iceberg's format version 1 has no sequence numbers, and reads them as 0.
fn version_of(snapshot: &Value) -> i64 {
    snapshot["sequence-number"].as_i64().unwrap_or(0)
}

/// Returns the contents of the `segments`, as if they were one.
async fn read_all(files: &Files, segments: &[Segment]) -> Result<Value> {
    let mut all = json!({SNAPSHOTS: [], LOG: []});
    for mut contents in try_join_all(segments.iter().map(|segment| segment.read(files))).await? {
        for name in [SNAPSHOTS, LOG] {
            items(&mut all, name)?.append(items(&mut contents, name)?);
        }
    }
    Ok(all)
}

fn items<'a>(json: &'a mut Value, name: &str) -> Result<&'a mut Vec<Value>> {
    let array = json.get_mut(name).and_then(Value::as_array_mut);
    array.ok_or_else(|| ErrorKind::Corrupt.with(format!("a table's metadata has no {name}")))
}

fn id_of(item: &Value) -> Option<i64> {
    item["snapshot-id"].as_i64()
}

fn movable_snapshots(json: &Value) -> Vec<i64> {
    let named = named_snapshots(json);
    let ids = json[SNAPSHOTS].as_array().into_iter().flatten().filter_map(id_of);
    ids.filter(|id| !named.contains(id)).collect()
}

/// The current snapshot and those of branches and tags must be in the metadata file itself.
fn named_snapshots(json: &Value) -> HashSet<i64> {
    let references = json["refs"].as_object().into_iter().flat_map(|references| references.values());
    references.filter_map(id_of).chain(json["current-snapshot-id"].as_i64()).collect()
}

#[cfg(test)]
mod tests {
    use crossdock_datafile::Reader;
    use crossdock_storage::Storage;

    use super::*;

    #[tokio::test]
    async fn segments_merge_and_expire_in_order_and_a_tagged_snapshot_stays_behind() {
        let storage = Storage::in_memory();
        let files =
            Files::new(storage.clone(), Reader::new(storage, 0), crate::cache_sizes::CacheSizes::default());
        let mut json = json!({SNAPSHOTS: [], LOG: [], "refs": {"tag": {"snapshot-id": 0}}});
        let mut archive = Archive::default();
        for id in 0..10_000 {
            for name in [SNAPSHOTS, LOG] {
                items(&mut json, name).unwrap().push(json!({"snapshot-id": id}));
            }
            archive.expire(100, id - 6000);
            archive.merge(&files, "tables/t/w").await.unwrap();
            archive.take_from(&mut json, &files, "tables/t/w", id).await.unwrap();
            assert!(archive.0.len() < 36);
        }
        let archived = read_all(&files, &archive.0).await.unwrap();
        let ids =
            |json: &Value| json[SNAPSHOTS].as_array().unwrap().iter().filter_map(id_of).collect::<Vec<_>>();
        let kept = [&ids(&archived)[..], &ids(&json)[1..]].concat();
        assert!(ids(&json)[0] == 0 && (2000..=4000).contains(&kept[0]));
        assert_eq!(kept, Vec::from_iter(kept[0]..10_000));
    }
}
