//! Reads and writes the root, its copy, a resignation and an operator's recovery. `crossdock_commit` decides what they mean.

use std::sync::Arc;

use crossdock_commit::{Layout, Recovery, Slot};
use crossdock_protocol::{Checkpoint, Error, Result};
use crossdock_storage::wire::Restart;
use crossdock_storage::{Storage, Version};
use uuid::Uuid;

use crate::root::Root;
use crate::root_driver::root_slot::{Damage, RootSlot};

/// The root's path in each slot.
pub(crate) const PATHS: [&str; 2] = ["catalog/root.json", "catalog/root-copy.json"];
/// Written only to learn whether the copy could be. It is not empty, since a disk that takes no data may still take that.
const PROBE_PATH: &str = "catalog/root-probe.json";
const RECOVERY_PATH: &str = "catalog/recovery.json";
/// Names the latest coordinator that has resigned after it was replaced, and so could not say so in the root.
const RESIGNATION_PATH: &str = "catalog/resignation.json";

pub(crate) type Stored = crossdock_commit::Stored<Root, Version>;
pub(crate) type Survey = crossdock_commit::Survey<Root, Version>;

pub(crate) struct RootStore {
    pub layout: Layout,
    slots: Vec<RootSlot>,
}

impl RootStore {
    pub fn new(storage: &Storage) -> Self {
        let layout = match storage.store_count() {
            1 if storage.is_service() => Layout::Bucket,
            1 => Layout::OneStore,
            _ => Layout::Mirrored,
        };
        Self {
            layout,
            slots: storage.each_store().zip(PATHS).map(|(store, path)| RootSlot::new(store, path)).collect(),
        }
    }

    /// `marks` are the commits that the stores' marks remembered just now.
    pub async fn survey(&self, marks: Vec<Checkpoint>) -> Result<Survey> {
        let (second, second_damage) = self.read_with_damage(Slot::Second).await?;
        let (first, first_damage) = self.read_with_damage(Slot::First).await?;
        let mut survey = Survey { marks, second, first, recovery: None };
        if survey.latest().is_none() {
            return first_damage.or(second_damage).map_or(Ok(survey), Err);
        }
        if !survey.is_certain() || survey.is_on_a_service() {
            survey.recovery = self.read_recovery().await?;
        }
        Ok(survey)
    }

    /// A damaged root counts as missing, since the other can replace it. It is an error if there is no other.
    pub async fn read(&self, slot: Slot) -> Result<Stored> {
        let (stored, damage) = self.read_with_damage(slot).await?;
        match damage.filter(|_| slot == Slot::First) {
            Some(damage) if self.read_with_damage(Slot::Second).await?.0.root.is_none() => Err(damage),
            _ => Ok(stored),
        }
    }

    pub async fn read_first(&self) -> Result<Option<Arc<Root>>> {
        Ok(self.read(Slot::First).await?.root)
    }

    /// Fails unless the first store holds `known`, or a later commit of the same coordinator.
    pub async fn check_still_stored(&self, known: &Root) -> Result<()> {
        known.check_still_stored(self.read(Slot::First).await?.head())
    }

    /// Compare-and-swap. The root is stored as having been written in `incarnation`.
    pub async fn write(
        &self,
        slot: Slot,
        root: &Root,
        incarnation: Option<u64>,
        expected: Option<&Version>,
    ) -> Result<Version> {
        self.slots[slot as usize].write(root, incarnation, expected).await
    }

    pub async fn keep_scrubbing(&self) {
        futures::future::join_all(self.slots.iter().map(RootSlot::keep_scrubbing)).await;
    }

    /// Returns once the second store answers. A commit that found it away only after writing to the first
    /// would be left in doubt, and would hold up every read.
    pub async fn wait_for_second_store(&self) -> Result<()> {
        let Some(second) = self.slots.get(1) else { return Ok(()) };
        second.store.find(PATHS[1]).await.map(drop)
    }

    /// Returns once the second store takes a write. One whose disk has gone read-only still answers.
    pub async fn wait_until_second_store_writes(&self) -> Result<()> {
        let Some(second) = self.slots.get(1) else { return Ok(()) };
        second.store.put(PROBE_PATH, "{}".into()).await
    }

    /// A damaged recovery counts as none, and the operator's next one replaces it.
    pub async fn read_recovery(&self) -> Result<Option<Recovery>> {
        let found = self.slots[0].store.get_versioned(RECOVERY_PATH).await?;
        Ok(found.and_then(|(bytes, _)| serde_json::from_slice(&bytes).ok()))
    }

    pub async fn write_recovery(&self, recovery: &Recovery) -> Result<()> {
        self.slots[0].store.put(RECOVERY_PATH, serde_json::json!(recovery).to_string().into()).await
    }

    pub async fn delete_recovery(&self) -> Result<()> {
        self.slots[0].store.delete(RECOVERY_PATH).await
    }

    /// A damaged resignation counts as none.
    pub async fn read_resignation(&self) -> Result<Option<Uuid>> {
        let found = self.slots[0].store.get_versioned(RESIGNATION_PATH).await?;
        Ok(found.and_then(|(bytes, _)| serde_json::from_slice(&bytes).ok()))
    }

    pub async fn write_resignation(&self, coordinator: Uuid) -> Result<()> {
        self.slots[0].store.put(RESIGNATION_PATH, serde_json::json!(coordinator).to_string().into()).await
    }

    async fn read_with_damage(&self, slot: Slot) -> Result<(Stored, Option<Error>)> {
        let Some(slot) = self.slots.get(slot as usize) else { return Ok(Default::default()) };
        let Some((root, version)) = slot.read().await? else { return Ok(Default::default()) };
        let stored =
            Stored { incarnation: version.incarnation(), version: Some(version), ..Stored::default() };
        match root {
            Ok(root) => {
                let is_moved = Restart::between(root.incarnation, stored.incarnation) != Restart::InPlace;
                Ok((Stored { root: Some(root), is_moved, ..stored }, None))
            }
            Err(Damage(error)) => {
                tracing::warn!(%error, "a store holds a damaged root");
                Ok((stored, Some(error)))
            }
        }
    }
}
