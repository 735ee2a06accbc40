//! A stage's log and its winners' manifests, as a checkpoint holds them.

use std::collections::BTreeMap;
use std::sync::Arc;

use crossdock_protocol::{Location, Manifest, Winner, WorkerId};
use serde::{Deserialize, Serialize};

use super::{Committed, StageRun};

#[derive(Serialize, Deserialize)]
pub(crate) struct LogImage {
    /// Entries that are no longer winners keep their places, since the scheduler names winners by position.
    entries: Vec<Entry>,
    /// By task, the memory and the seed of its latest winner.
    conditions: BTreeMap<u32, (Option<u64>, u128)>,
    homes: Vec<WorkerId>,
    tasks: Option<u32>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    task: u32,
    attempt: u32,
    segments: u32,
    manifest: Option<Arc<Manifest>>,
}

impl LogImage {
    /// Returns each task that has a winner, with its manifest.
    pub(crate) fn winners(&self) -> impl Iterator<Item = (u32, &Manifest)> {
        self.entries.iter().filter_map(|entry| Some((entry.task, entry.manifest.as_deref()?)))
    }

    pub(crate) fn rename_workers(&mut self, rename: &impl Fn(WorkerId) -> WorkerId) {
        self.homes.iter_mut().for_each(|home| *home = rename(*home));
        for manifest in self.entries.iter_mut().flat_map(|entry| &mut entry.manifest) {
            let location = &mut Arc::make_mut(manifest).location;
            let holders = location.strays.iter_mut().flat_map(|stray| &mut stray.holder);
            holders.chain(&mut location.producer).for_each(|worker| *worker = rename(*worker));
        }
    }
}

impl StageRun {
    pub(crate) fn image(&self) -> LogImage {
        let entry = |(position, winner): (usize, &Winner)| {
            let current = self.winners.get(&winner.task).filter(|(latest, _)| *latest == position);
            let manifest = current.map(|(_, committed)| committed.manifest.clone());
            Entry { task: winner.task, attempt: winner.attempt, segments: winner.location.segments, manifest }
        };
        let conditions =
            |(&task, &seed): (&u32, &u128)| (task, (self.winning_bytes.get(&task).copied(), seed));
        LogImage {
            entries: self.log.iter().enumerate().map(entry).collect(),
            conditions: self.winning_seeds.iter().map(conditions).collect(),
            homes: self.homes.to_vec(),
            tasks: self.tasks,
        }
    }

    /// Unless the planner `has_seen_it_complete`, it hears when the stage is.
    pub(crate) fn restore(&mut self, image: LogImage, has_seen_it_complete: bool) {
        for Entry { task, attempt, segments, manifest } in image.entries {
            let attempt = self.encoded.stage.id.task(task).attempt(attempt);
            match manifest {
                Some(manifest) => self.add_winner(Committed { attempt, manifest }),
                None => self.append(Winner::new(attempt, Location { segments, ..Location::default() })),
            }
        }
        for (task, (bytes, seed)) in image.conditions {
            self.winning_bytes.extend(bytes.map(|bytes| (task, bytes)));
            self.winning_seeds.insert(task, seed);
        }
        self.homes = image.homes.into();
        self.tasks = image.tasks.filter(|_| has_seen_it_complete);
    }
}
