//! Decides which of a table's versions expire, by our properties and by Iceberg's.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::clock;
use iceberg::spec::{
    MAIN_BRANCH, Operation, Snapshot, SnapshotRef, SnapshotReference, SnapshotRetention, TableMetadata,
};
use itertools::Itertools;
use serde_json::Value;

use crate::archive::Archive;
use crate::builder::{built, changing};
use crate::dates::milliseconds_of;
use crate::file_changes::BY_MAINTENANCE;
use crate::files::Files;
use crate::metadata::{self, ancestors, references, references_in};
use crate::properties::{KEEP_VERSIONS, STORE_TIME, USUAL_VERSIONS_KEPT};

/// Versions that were current within this many seconds are kept, however many there are.
pub const KEEP_SECONDS: &str = "crossdock.keep-seconds";
/// If this is false, the table may share its files with others, so no version expires.
const GC_ENABLED: &str = "gc.enabled";
const MIN_SNAPSHOTS_TO_KEEP: &str = "history.expire.min-snapshots-to-keep";
const MAX_SNAPSHOT_AGE_MS: &str = "history.expire.max-snapshot-age-ms";

const USUAL_SECONDS_KEPT: u32 = 3600;

/// What an expiry has done, and what it has left.
#[derive(Debug)]
pub struct Expired {
    pub versions: usize,
    /// Whether the versions that were asked for may show rows that the current one does not.
    pub keeps_deleted_rows: bool,
    /// The tags and branches that keep further versions, sorted by name.
    pub kept_by: Vec<String>,
    /// Whether the files of another tool's expiry are still being kept for it.
    pub follows_another_tool: bool,
}

/// How much of its history a branch asks for. It keeps a snapshot that meets either condition.
#[derive(Clone, Copy, Default, PartialEq)]
struct BranchRetention {
    min_snapshots: Option<i32>,
    max_age_ms: Option<i64>,
}

/// Which versions of a table are kept, besides the current one and those that its branches and tags keep.
pub struct Retention {
    versions: usize,
    milliseconds: i64,
    /// Applies where a branch has no setting of its own.
    branch_default: BranchRetention,
}

impl Retention {
    /// As in Iceberg's Java library, a number that the user gives overrides the table's properties, but not a branch's own.
    pub fn of_newest(versions: usize) -> Self {
        Self { versions, milliseconds: 0, branch_default: BranchRetention::default() }
    }

    pub fn of(metadata: &TableMetadata) -> Option<Self> {
        let number = |key| metadata.properties().get(key)?.parse::<u32>().ok();
        let versions = number(KEEP_VERSIONS)? as usize;
        // Whoever asks for fewer versions than usual wants the others gone.
        let seconds = number(KEEP_SECONDS).unwrap_or(if versions < USUAL_VERSIONS_KEPT {
            0
        } else {
            USUAL_SECONDS_KEPT
        });
        let branch_default = BranchRetention {
            min_snapshots: metadata
                .properties()
                .get(MIN_SNAPSHOTS_TO_KEEP)
                .and_then(|text| text.parse().ok()),
            max_age_ms: metadata.properties().get(MAX_SNAPSHOT_AGE_MS).and_then(|text| text.parse().ok()),
        };
        Some(Self { versions, milliseconds: i64::from(seconds) * 1000, branch_default })
    }

    /// Returns the stored form of `metadata`, which follows the stored JSON `previous` and has a new snapshot. Its older
    /// versions have expired or moved to the archive in `folder`. Also returns whether that has made any file waste.
    pub async fn apply(
        &self,
        mut metadata: TableMetadata,
        previous: &Value,
        files: &Files,
        folder: &str,
        may_expire: bool,
    ) -> Result<(Value, bool)> {
        let scales = crate::column_types::unrecorded_scales(&metadata)?;
        if !scales.is_empty() {
            metadata = built(changing(metadata, None)?.set_properties(scales))?;
        }
        let mut archive = Archive::of(previous)?;
        let mut has_waste = false;
        let may_expire = may_expire && is_gc_enabled(&metadata);
        // A segment does not tell which branches its snapshots are on. Nor can it be ordered without sequence numbers.
        let is_unordered = metadata.last_sequence_number() == 0 || archive.lacks_versions();
        let needs_whole_history =
            may_expire && !archive.is_empty() && (is_unordered || self.depends_on_branches(previous)?);
        if may_expire && archive.is_empty() {
            // Finding their files means reading the lists of all that stay, so they go in batches of a quarter as many.
            let expired = self.expired(&metadata)?;
            has_waste = expired.len() * 4 >= (metadata.snapshots().len() - expired.len() - 1).max(1);
            if has_waste {
                metadata = built(Ok(changing(metadata, None)?.remove_snapshots(&expired)))?;
            }
        } else if may_expire && !needs_whole_history {
            // A tagged snapshot stays out of the archive however old it is, and must not push out a newer one.
            let archived = archive.newest_version().min(metadata.last_sequence_number());
            let recent = metadata
                .snapshots()
                .filter(|snapshot| snapshot.sequence_number() >= archived && self.counts(snapshot))
                .count();
            has_waste = archive.expire(self.versions.saturating_sub(recent), self.cutoff_ms());
            has_waste |= archive.merge(files, folder).await?;
        }
        let mut json = metadata::encode(&metadata, previous)?;
        if needs_whole_history
            && Archive::is_due(&json)
            && let Some(whole) = self.expire_in_whole_history(&json, &archive, files).await?
        {
            json = whole;
            archive = Archive::default();
            has_waste = true;
        }
        let latest_ms = metadata.last_updated_ms().max(milliseconds_of(clock::now()));
        archive.take_from(&mut json, files, folder, latest_ms).await?;
        archive.list_in(&mut json);
        Ok((json, has_waste))
    }

    /// Returns the stored metadata `json` with its archive put back and the old versions gone, or `None` if none is old.
    async fn expire_in_whole_history(
        &self,
        json: &Value,
        archive: &Archive,
        files: &Files,
    ) -> Result<Option<Value>> {
        let mut whole = json.clone();
        archive.restore_to(&mut whole, files).await?;
        let metadata = metadata::parse(&whole)?;
        let expired = self.expired(&metadata)?;
        if expired.is_empty() {
            return Ok(None);
        }
        let metadata = built(Ok(changing(metadata, None)?.remove_snapshots(&expired)))?;
        metadata::encode(&metadata, &whole).map(Some)
    }

    fn depends_on_branches(&self, json: &Value) -> Result<bool> {
        Ok(references_in(json)?.iter().any(|(name, reference)| {
            self.of_branch(reference)
                .is_some_and(|wanted| name != MAIN_BRANCH || wanted != BranchRetention::default())
        }))
    }

    /// Returns `None` for a tag.
    fn of_branch(&self, reference: &SnapshotReference) -> Option<BranchRetention> {
        let SnapshotRetention::Branch { min_snapshots_to_keep, max_snapshot_age_ms, .. } =
            reference.retention
        else {
            return None;
        };
        Some(BranchRetention {
            min_snapshots: min_snapshots_to_keep.or(self.branch_default.min_snapshots),
            max_age_ms: max_snapshot_age_ms.or(self.branch_default.max_age_ms),
        })
    }

    /// Returns the snapshots that a tag or a branch keeps. `off_main` is what [`off_main`] gives.
    fn kept_by(
        &self,
        reference: &SnapshotReference,
        metadata: &TableMetadata,
        off_main: &HashSet<i64>,
    ) -> Vec<i64> {
        let Some(wanted) = self.of_branch(reference) else { return vec![reference.snapshot_id] };
        let min_snapshots = wanted.min_snapshots.unwrap_or(1).max(1) as usize;
        let cutoff_ms =
            wanted.max_age_ms.map_or(i64::MAX, |age| milliseconds_of(clock::earliest()).saturating_sub(age));
        let kept =
            lineage(metadata, Some(reference.snapshot_id)).enumerate().take_while(|&(newer, snapshot)| {
                let is_among_newest = newer < self.versions && off_main.contains(&snapshot.snapshot_id());
                is_among_newest || newer < min_snapshots || latest_date_of(snapshot) >= cutoff_ms
            });
        kept.map(|(_, snapshot)| snapshot.snapshot_id()).collect()
    }

    /// Versions that were current after this are kept.
    fn cutoff_ms(&self) -> i64 {
        if self.milliseconds == 0 { i64::MAX } else { milliseconds_of(clock::earliest()) - self.milliseconds }
    }

    /// Returns how long it takes until some of `count` versions have grown too old, if only their age keeps them.
    pub fn time_for(&self, count: usize) -> Option<Duration> {
        (count > self.versions && self.milliseconds > 0)
            .then(|| Duration::from_millis(self.milliseconds as u64))
    }

    /// Whether `snapshot` counts among the versions to keep. One that maintenance has made must not push out a user's.
    /// If only the current rows are to be kept it does, so that the files which it has replaced are erased.
    pub fn counts(&self, snapshot: &Snapshot) -> bool {
        self.versions <= 1 || !snapshot.summary().additional_properties.contains_key(BY_MAINTENANCE)
    }

    pub fn expired(&self, metadata: &TableMetadata) -> Result<Vec<i64>> {
        if metadata.snapshots().len() <= self.versions || !is_gc_enabled(metadata) {
            return Ok(Vec::new());
        }
        let references = references(metadata)?;
        let off_main = off_main(metadata, &references);
        let mut kept = self.newest(metadata, &off_main);
        kept.extend(self.recently_current(metadata));
        kept.extend(references.values().flat_map(|reference| self.kept_by(reference, metadata, &off_main)));
        Ok(metadata
            .snapshots()
            .map(|snapshot| snapshot.snapshot_id())
            .filter(|id| !kept.contains(id))
            .collect())
    }

    /// Describes what is left of `metadata` without the snapshots that have `expired`.
    pub fn outcome(&self, metadata: &TableMetadata, expired: &[i64]) -> Result<Expired> {
        let references = references(metadata)?;
        let off_main = off_main(metadata, &references);
        let newest = self.newest(metadata, &off_main);
        let keeps_more =
            |reference| self.kept_by(reference, metadata, &off_main).iter().any(|id| !newest.contains(id));
        let kept_by =
            references.iter().filter(|(_, reference)| keeps_more(reference)).map(|(name, _)| name.clone());

        // The current version has all rows of its ancestors, back to the last change that removed any.
        let current = metadata.current_snapshot_id();
        let additions = lineage(metadata, current).take_while(|snapshot| {
            matches!(snapshot.summary().operation, Operation::Append | Operation::Replace)
        });
        let subsets = additions.filter_map(|snapshot| snapshot.parent_snapshot_id()).chain(current).collect();
        Ok(Expired {
            versions: expired.len(),
            keeps_deleted_rows: !newest.is_subset(&subsets),
            kept_by: kept_by.sorted().collect(),
            follows_another_tool: false,
        })
    }

    /// Returns the current snapshot, and the newest versions that are not `off_main`.
    fn newest(&self, metadata: &TableMetadata, off_main: &HashSet<i64>) -> HashSet<i64> {
        let mut snapshots: Vec<_> =
            metadata.snapshots().filter(|snapshot| !off_main.contains(&snapshot.snapshot_id())).collect();
        snapshots
            .sort_by_key(|snapshot| std::cmp::Reverse((snapshot.sequence_number(), snapshot.timestamp_ms())));
        if self.versions <= 1 {
            // After a rollback the newest snapshot is not the current one, and must be erased too.
            snapshots.sort_by_key(|snapshot| metadata.current_snapshot_id() != Some(snapshot.snapshot_id()));
        }
        let mut counted = snapshots.iter().positions(|snapshot| self.counts(snapshot));
        if let Some(oldest_kept) = counted.nth(self.versions.saturating_sub(1)) {
            snapshots.truncate(oldest_kept + 1);
        }
        snapshots
            .iter()
            .map(|snapshot| snapshot.snapshot_id())
            .chain(metadata.current_snapshot_id())
            .collect()
    }

    /// The snapshots that may have been current within the time that is kept, on the main branch or on another.
    fn recently_current(&self, metadata: &TableMetadata) -> HashSet<i64> {
        let cutoff = self.cutoff_ms();
        let made = || metadata.snapshots().filter(|snapshot| latest_date_of(snapshot) > cutoff);
        let mut recent: HashSet<_> = made().map(|snapshot| snapshot.snapshot_id()).collect();
        // The log also has the older snapshots that the table was rolled back to.
        let log = metadata.history();
        let first =
            log.iter().position(|entry| entry.timestamp_ms > cutoff || recent.contains(&entry.snapshot_id));
        // Each was current until the next one came.
        recent.extend(
            first
                .into_iter()
                .flat_map(|first| &log[first.saturating_sub(1)..])
                .map(|entry| entry.snapshot_id),
        );
        recent.extend(made().filter_map(|snapshot| snapshot.parent_snapshot_id()));
        recent
    }
}

fn latest_date_of(snapshot: &Snapshot) -> i64 {
    let of_store =
        snapshot.summary().additional_properties.get(STORE_TIME).and_then(|time| time.parse().ok());
    snapshot.timestamp_ms().max(of_store.unwrap_or(0))
}

fn is_gc_enabled(metadata: &TableMetadata) -> bool {
    metadata.properties().get(GC_ENABLED).is_none_or(|value| value.eq_ignore_ascii_case("true"))
}

pub fn check_gc_enabled(metadata: &TableMetadata) -> Result<()> {
    if is_gc_enabled(metadata) {
        return Ok(());
    }
    let error = ErrorKind::Unsupported
        .with(format!("cannot expire versions: the table's property {GC_ENABLED} is false"));
    Err(error.with_hint("If no other table shares its files, remove the property with the tool that set it."))
}

/// Yields the snapshot `head` and those of its ancestors that have not expired, newest first.
fn lineage(metadata: &TableMetadata, head: Option<i64>) -> impl Iterator<Item = &SnapshotRef> {
    ancestors(metadata, head).filter_map(|id| metadata.snapshot_by_id(id))
}

/// Returns the snapshots that were committed to other branches, and have never been on the main one.
fn off_main(metadata: &TableMetadata, references: &HashMap<String, SnapshotReference>) -> HashSet<i64> {
    let others = references.iter().filter(|(name, reference)| reference.is_branch() && *name != MAIN_BRANCH);
    let mut found: HashSet<_> =
        others.flat_map(|(_, branch)| ancestors(metadata, Some(branch.snapshot_id))).collect();
    if !found.is_empty() {
        let logged = metadata.history().iter().map(|entry| entry.snapshot_id);
        for id in logged.chain(ancestors(metadata, metadata.current_snapshot_id())) {
            found.remove(&id);
        }
    }
    found
}
