//! Decides for how long to wait for workers after the stores that hold the root have restarted.
//!
//! Such stores may have been given older disks, and a snapshot of a volume leaves no trace. Any worker that the root
//! lists may be the only node that remembers a later commit. But it may also be gone for good, as after a scale-down. So
//! the wait has a limit, which is longer until half as many workers have come. A worker counts whatever its name, since it
//! may have come in the place of one that is gone. Only folders that are known to be copies are never believed alone.

use std::collections::BTreeSet;
use std::time::Duration;

use crossdock_protocol::Checkpoint;
use crossdock_protocol::messages::Registration;
use crossdock_storage::wire::Restart;
use tokio::time::Instant;

use crate::root::Root;

/// Long enough for a machine to boot, and well within the time for which a query waits for a store.
const QUORUM_PATIENCE: Duration = Duration::from_secs(45);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RollCall {
    listed: BTreeSet<String>,
    heard: BTreeSet<String>,
    /// Those that were seen to leave. They are waited for, since they may have joined a successor later, but not counted on.
    departed: BTreeSet<String>,
    /// When the call began, or a worker was last heard for the first time.
    last_arrival: Instant,
    /// The commit that the stores hold.
    held: Checkpoint,
    /// That of the first store, whose disk is in question.
    incarnation: Option<u64>,
    /// Whether the stores have copies of their folders, and so have all the workers that were heard.
    has_only_copies: bool,
    /// An operator has moved the stores, or they are known to be old and will be refused whatever the others say.
    is_decided: bool,
}

impl RollCall {
    pub(crate) fn new(root: &Root, incarnation: Option<u64>, restart: Restart) -> Self {
        Self {
            listed: root.workers.clone(),
            heard: BTreeSet::new(),
            departed: BTreeSet::new(),
            last_arrival: Instant::now(),
            held: root.checkpoint(),
            incarnation,
            has_only_copies: restart == Restart::OnACopy,
            is_decided: restart == Restart::Elsewhere,
        }
    }

    pub(crate) fn with_departed(self, departed: &BTreeSet<String>) -> Self {
        Self { departed: departed.clone(), ..self }
    }

    pub fn incarnation(&self) -> Option<u64> {
        self.incarnation
    }

    /// Some node remembers this commit.
    pub fn note(&mut self, remembered: Checkpoint) {
        self.is_decided |=
            remembered.cluster == self.held.cluster && remembered.revision > self.held.revision;
    }

    pub fn hear(&mut self, worker: &Registration) {
        worker.checkpoint.into_iter().for_each(|remembered| self.note(remembered));
        // Earlier versions listed workers by their hosts.
        if self.listed.remove(&worker.host) {
            self.listed.insert(worker.name.clone());
        }
        self.mark_present(&worker.name, worker.has_copied_folder);
    }

    pub(crate) fn mark_present(&mut self, name: &str, has_copied_folder: bool) {
        if self.heard.insert(name.to_owned()) {
            self.last_arrival = Instant::now();
        }
        self.has_only_copies &= has_copied_folder;
    }

    pub fn absent(&self) -> Vec<&str> {
        self.listed.difference(&self.heard).map(String::as_str).collect()
    }

    /// Whether the absent workers may be given up once `patience` has passed. Zero is an operator's word that they may.
    pub fn has_quorum(&self, patience: Duration) -> bool {
        let expected = self.listed.difference(&self.departed).count();
        let has_enough = 2 * self.heard.len() >= expected && !self.has_only_copies;
        has_enough || self.is_decided || patience.is_zero() || self.absent().is_empty()
    }

    /// When to give up the absent workers, unless another comes first. `None` while every folder is a copy.
    pub fn deadline(&self, patience: Duration) -> Option<Instant> {
        if self.has_quorum(patience) {
            return Some(self.last_arrival + patience);
        }
        (!self.has_only_copies).then(|| self.last_arrival + patience.max(QUORUM_PATIENCE))
    }

    /// Whether every disk so far is from a backup, which says nothing of the workers that joined after it.
    pub fn may_miss_unlisted_workers(&self) -> bool {
        self.has_only_copies && !self.is_decided
    }

    pub fn log_wait(&self, patience: Duration) {
        let absent = self.absent();
        match self.deadline(patience) {
            Some(deadline) => tracing::warn!(
                ?absent,
                seconds_left = deadline.duration_since(Instant::now()).as_secs(),
                "waiting for workers, since the stores have restarted and their disks may be old"
            ),
            None => tracing::warn!(
                ?absent,
                "waiting for workers without a limit, since the stores' folders are copies and may be old. If these \
                 are gone for good, start one in a folder that is no copy, or start the coordinator once with \
                 --witness-seconds 0"
            ),
        }
    }

    pub fn log_giving_up(&self) {
        tracing::warn!(absent = ?self.absent(), "taking the stores as they are, without hearing from these workers");
    }
}
