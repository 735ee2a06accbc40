//! A table's earlier versions: listing them, and forgetting them. [`crate::expiry`] deletes their files.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::clock;
use iceberg::spec::{Snapshot, TableMetadata, TableMetadataBuilder};
use serde_json::Value;

use crate::archive::Archive;
use crate::file_changes::BY_MAINTENANCE;
use crate::files::{Files, loose_metadata_path};
use crate::interruption::note_sent;
use crate::layout::{built, changing, name_mapping, with_name_mapping};
use crate::ledger::TableTurn;
use crate::metadata::{self, references};
use crate::names::{changed_meanwhile, missing, not_a_table, quoted};
use crate::past_types::DatedColumns;
use crate::root::{Pointer, Root};
use crate::snapshot::TOTAL_POSITION_DELETES;
use crate::{Catalog, TableChange, Transaction};

/// A table with this property forgets its older versions as it is written to, down to about this many.
pub const KEEP_VERSIONS: &str = "crossdock.keep-versions";
/// Versions that were current within this many seconds are kept, however many there are.
pub const KEEP_SECONDS: &str = "crossdock.keep-seconds";
/// Gets a new value whenever the main branch is moved to a snapshot that does not descend from the one before.
/// The snapshots' parents cannot tell that later, since those in between may have expired.
pub(crate) const LAST_ROLLBACK: &str = "crossdock.last-rollback";
/// In the summary of a snapshot that was made while the coordinator's clock may have been well behind: the latest
/// that the time may have been, in milliseconds after 1970.
pub(crate) const STORE_TIME: &str = "crossdock.store-time";

pub(crate) const USUAL_VERSIONS_KEPT: usize = 100;
const USUAL_SECONDS_KEPT: u32 = 3600;

/// Which versions of a table are kept, besides the current one and those that a branch or a tag names.
pub(crate) struct Retention {
    versions: usize,
    milliseconds: i64,
}

impl Retention {
    pub fn of(metadata: &TableMetadata) -> Option<Self> {
        let number = |key| metadata.properties().get(key)?.parse::<u32>().ok();
        let versions = number(KEEP_VERSIONS)? as usize;
        // Whoever asks for fewer versions than usual wants the others gone.
        let seconds = number(KEEP_SECONDS).unwrap_or(if versions < USUAL_VERSIONS_KEPT {
            0
        } else {
            USUAL_SECONDS_KEPT
        });
        Some(Self { versions, milliseconds: i64::from(seconds) * 1000 })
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
        let mut archive = Archive::of(previous)?;
        let mut has_waste = false;
        if may_expire && archive.is_empty() {
            // Finding their files means reading the lists of all that stay, so they go in batches of a quarter as many.
            let expired = self.expired(&metadata)?;
            has_waste = expired.len() * 4 >= (metadata.snapshots().len() - expired.len() - 1).max(1);
            if has_waste {
                metadata = built(Ok(changing(metadata, None)?.remove_snapshots(&expired)))?;
            }
        } else if may_expire {
            let recent = metadata.snapshots().filter(|snapshot| self.counts(snapshot)).count();
            has_waste = archive.expire(self.versions.saturating_sub(recent), self.cutoff_ms());
            has_waste |= archive.merge(files, folder).await?;
        }
        let mut json = metadata::encode(&metadata, previous)?;
        let latest_ms = metadata.last_updated_ms().max(milliseconds_of(clock::latest()));
        archive.take_from(&mut json, files, folder, latest_ms).await?;
        archive.list_in(&mut json);
        Ok((json, has_waste))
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
        let mut snapshots: Vec<_> = metadata.snapshots().collect();
        if snapshots.len() <= self.versions {
            return Ok(Vec::new());
        }
        snapshots
            .sort_by_key(|snapshot| std::cmp::Reverse((snapshot.sequence_number(), snapshot.timestamp_ms())));
        if self.versions <= 1 {
            // After a rollback the newest snapshot is not the current one, and must be erased too.
            snapshots.sort_by_key(|snapshot| metadata.current_snapshot_id() != Some(snapshot.snapshot_id()));
        }
        let named: Vec<_> = references(metadata)?.into_values().map(|found| found.snapshot_id).collect();
        let recent = self.recently_current(metadata);
        let mut counted = snapshots.iter().enumerate().filter(|(_, snapshot)| self.counts(snapshot));
        let Some((oldest_kept, _)) = counted.nth(self.versions.saturating_sub(1)) else {
            return Ok(Vec::new());
        };
        let older = snapshots.iter().skip(oldest_kept + 1).map(|snapshot| snapshot.snapshot_id());
        let is_wanted = |id: &i64| {
            named.contains(id) || recent.contains(id) || metadata.current_snapshot_id() == Some(*id)
        };
        Ok(older.filter(|id| !is_wanted(id)).collect())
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

/// See [`clock::now`].
pub(crate) fn now_ms() -> i64 {
    milliseconds_of(clock::now())
}

pub(crate) fn milliseconds_of(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as i64)
}

/// One entry of a table's history.
#[derive(Clone, Debug)]
pub struct PastVersion {
    pub number: i64,
    pub snapshot_id: i64,
    pub committed: SystemTime,
    pub operation: String,
    pub added_rows: Option<u64>,
    pub total_rows: Option<u64>,
    pub total_files: Option<u64>,
}

impl Transaction {
    /// Forgets all but the newest `keep` versions, and those that a branch or tag names. Returns how
    /// many went. Files that only they had are deleted once no query can be reading them.
    ///
    /// It commits by itself, and acts on the table that `name` means in this transaction.
    pub async fn expire_versions(&self, name: &TableRef, keep: usize) -> Result<usize> {
        let (folder, Some(_)) = self.locate(name)? else {
            let message = format!("table {} has no versions, since it has not been committed", quoted(name));
            return Err(ErrorKind::UndefinedObject.with(message));
        };
        let catalog = &self.catalog;
        let turn = catalog.shared.ledger.table_turn([folder.clone()].into()).await?;
        let committed_name =
            catalog.shared.ledger.root().name_of(&folder).ok_or_else(|| changed_meanwhile(name))?;
        let pointer = catalog.pointer(&committed_name)?;
        if pointer.folder != folder {
            return Err(changed_meanwhile(name));
        }
        let mut update = catalog.begin_update(&committed_name, &pointer).await?;
        let expired = Retention { versions: keep, milliseconds: 0 }.expired(&update.before)?;
        update.expire(catalog, &turn, &expired).await?;
        Ok(expired.len())
    }
}

impl Catalog {
    /// See [`Transaction::expire_versions`].
    pub async fn expire_versions(&self, name: &TableRef, keep: usize) -> Result<usize> {
        self.transaction().expire_versions(name, keep).await
    }

    /// Oldest first.
    pub async fn history(&self, name: &TableRef) -> Result<Vec<PastVersion>> {
        let pointer = self.pointer(name)?;
        let metadata = self.shared.files.metadata(&pointer.metadata).await?;
        let versions = metadata.snapshots().map(|snapshot| {
            let count = |name: &str| snapshot.summary().additional_properties.get(name)?.parse().ok();
            PastVersion {
                number: snapshot.sequence_number(),
                snapshot_id: snapshot.snapshot_id(),
                committed: UNIX_EPOCH + Duration::from_millis(snapshot.timestamp_ms().max(0) as u64),
                operation: snapshot.summary().operation.as_str().to_owned(),
                added_rows: count("added-records"),
                total_rows: count("total-records")
                    .map(|rows: u64| rows.saturating_sub(count(TOTAL_POSITION_DELETES).unwrap_or(0))),
                total_files: count("total-data-files"),
            }
        });
        let mut versions: Vec<_> = versions.collect();
        versions.sort_by_key(|version| (version.number, version.committed));
        Ok(versions)
    }

    pub(crate) fn pointer(&self, name: &TableRef) -> Result<Arc<Pointer>> {
        let root = self.shared.ledger.root();
        root.entry(name).ok_or_else(|| missing(name))?.pointer().cloned().ok_or_else(|| not_a_table(name))
    }

    /// Waits for the turn of some tables, to change them outside any transaction. Returns their pointers too.
    pub(crate) async fn turn_at(&self, names: &[&TableRef]) -> Result<(TableTurn<'_>, Vec<Arc<Pointer>>)> {
        let folders = names.iter().map(|name| Ok(self.pointer(name)?.folder.clone()));
        let folders: Vec<_> = folders.collect::<Result<_>>()?;
        let turn = self.shared.ledger.table_turn(folders.iter().cloned().collect()).await?;
        let pointers = names.iter().zip(folders).map(|(name, folder)| match self.pointer(name)? {
            pointer if pointer.folder == folder => Ok(pointer),
            _ => Err(changed_meanwhile(name)),
        });
        Ok((turn, pointers.collect::<Result<_>>()?))
    }

    pub(crate) async fn begin_update(&self, name: &TableRef, pointer: &Arc<Pointer>) -> Result<Update> {
        let (before, json) = self.shared.files.metadata_with_json(&pointer.metadata).await?;
        let path = loose_metadata_path(&pointer.folder);
        Ok(Update {
            name: name.clone(),
            pointer: pointer.clone(),
            before,
            json,
            path,
            has_expired: false,
            is_maintenance: false,
        })
    }
}

/// A change to a table's metadata that needs no manifests of ours.
pub(crate) struct Update {
    name: TableRef,
    pointer: Arc<Pointer>,
    pub before: TableMetadata,
    /// That of `before`, until the next metadata is written.
    pub json: Value,
    /// Where the next metadata goes.
    pub path: String,
    has_expired: bool,
    pub is_maintenance: bool,
}

impl Update {
    pub fn builder(&self, catalog: &Catalog) -> Result<TableMetadataBuilder> {
        changing(self.before.clone(), Some(catalog.shared.files.storage.url_of(&self.pointer.metadata)))
    }

    pub async fn write(&mut self, catalog: &Catalog, mut after: TableMetadata) -> Result<()> {
        if let Some(known) = name_mapping(&self.before)? {
            after = with_name_mapping(after, Some(known))?;
        }
        let date_ms = after.last_updated_ms();
        after = DatedColumns::of(&self.before).note_change(after, date_ms)?;
        after = crate::snapshot::keeping_last_exclusive(&self.before, after)?;
        let last_rollback = match descends_from(&after, self.before.current_snapshot_id()) {
            true => self.before.properties().get(LAST_ROLLBACK).cloned(),
            false => Some(uuid::Uuid::new_v4().to_string()),
        };
        // Whatever the client did with the property.
        if after.properties().get(LAST_ROLLBACK) != last_rollback.as_ref() {
            after = TableChange::Property { key: LAST_ROLLBACK.into(), value: last_rollback }.apply(after)?;
        }
        // A client may give the id of a snapshot that it removes to a new one.
        self.has_expired = self.before.snapshots().any(|old| {
            after
                .snapshot_by_id(old.snapshot_id())
                .is_none_or(|new| new.manifest_list() != old.manifest_list())
        });
        let mut whole = metadata::encode(&after, &self.json)?;
        Archive::default().list_in(&mut whole);
        // A client that has expired versions reads the metadata file itself, to learn which files it may delete.
        let stored = Archive::of(&self.json)?.subtract_from(&whole, &self.json).filter(|_| !self.has_expired);
        // Segments that are no longer listed are waste too.
        self.has_expired |= stored.is_none() && !Archive::of(&self.json)?.is_empty();
        catalog.shared.files.write_json(&self.path, stored.as_ref().unwrap_or(&whole)).await?;
        self.json = whole;
        Ok(())
    }

    pub async fn expire(&mut self, catalog: &Catalog, turn: &TableTurn<'_>, snapshots: &[i64]) -> Result<()> {
        let after = built(Ok(self.builder(catalog)?.remove_snapshots(snapshots)))?;
        self.write(catalog, after).await?;
        turn.commit(std::slice::from_ref(&self.path), |root| self.apply(catalog, root, Duration::ZERO)).await
    }

    pub fn apply(&self, catalog: &Catalog, root: &mut Root, expiry_grace: Duration) -> Result<()> {
        note_sent();
        catalog.check_requester(root)?;
        root.swap_table(&self.name, Some(&self.pointer), &self.pointer.folder, &self.path)?;
        if self.is_maintenance {
            root.point_after(Some(self.pointer.last_write()), &self.name, &self.pointer.folder, &self.path)?;
        }
        if self.has_expired {
            root.note_expiry(&self.pointer, &self.path, expiry_grace);
        }
        Ok(())
    }
}

/// Whether the current snapshot is `ancestor`, or has it among its parents.
fn descends_from(metadata: &TableMetadata, ancestor: Option<i64>) -> bool {
    let parent = |&id: &i64| metadata.snapshot_by_id(id)?.parent_snapshot_id();
    // Another writer's snapshots could name each other as parents.
    let mut line =
        std::iter::successors(metadata.current_snapshot_id(), parent).take(metadata.snapshots().len() + 1);
    ancestor.is_none_or(|ancestor| line.any(|id| id == ancestor))
}
