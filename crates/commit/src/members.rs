//! A leader's workers: which are connected, which the next root lists, and what each has answered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crossdock_protocol::WorkerId;

use crate::head::{Member, Roster};

pub(crate) struct Members {
    /// What the next root lists.
    pub roster: Arc<Roster>,
    connected: BTreeMap<WorkerId, Connection>,
    /// Listed workers that are gone, but stay listed until there is another.
    gone: BTreeSet<String>,
}

struct Connection {
    name: String,
    process: u64,
    /// The latest round that it has answered.
    round: Option<u64>,
}

impl Members {
    pub fn new(roster: Arc<Roster>) -> Self {
        Self { roster, connected: BTreeMap::new(), gone: BTreeSet::new() }
    }

    pub fn join(&mut self, worker: WorkerId, name: String, member: Member) {
        self.connected
            .insert(worker, Connection { name: name.clone(), process: member.process, round: None });
        self.gone.remove(&name);
        Arc::make_mut(&mut self.roster).insert(name, member);
        self.unlist_gone();
    }

    /// A worker that retires is taken off the list even if it is the last, so that a scale-down locks nobody out.
    pub fn leave(&mut self, worker: WorkerId, is_retiring: bool) {
        let Some(Connection { name, .. }) = self.connected.remove(&worker) else { return };
        if self.is_connected(&name) {
            return;
        }
        if is_retiring {
            Arc::make_mut(&mut self.roster).remove(&name);
        } else {
            self.gone.insert(name);
            self.unlist_gone();
        }
    }

    /// Counts as gone the predecessor's workers that have not joined.
    pub fn unlist_absent(&mut self) {
        self.gone = self.roster.keys().filter(|name| !self.is_connected(name)).cloned().collect();
        self.unlist_gone();
    }

    /// Takes every worker that is not connected off the list, even the last.
    pub fn give_up_absent(&mut self) {
        self.unlist_absent();
        let gone = std::mem::take(&mut self.gone);
        Arc::make_mut(&mut self.roster).retain(|name, _| !gone.contains(name));
    }

    /// Returns the worker's name.
    pub fn note_answer(&mut self, worker: WorkerId, round: u64) -> Option<&str> {
        let connection = self.connected.get_mut(&worker)?;
        connection.round = connection.round.max(Some(round));
        Some(&connection.name)
    }

    /// Whether a worker has answered `round`, or none is left that could.
    pub fn is_witnessed(&self, round: u64) -> bool {
        self.connected.is_empty() || self.answering(round).next().is_some()
    }

    /// Whether those that have answered `round` are half of the processes in `roster`, or have every name in it.
    pub fn is_quorum(&self, roster: &Roster, round: u64) -> bool {
        let is_listed = |worker: &&Connection| {
            roster.get(&worker.name).is_some_and(|member| member.process == worker.process)
        };
        let processes: BTreeSet<_> =
            self.answering(round).filter(is_listed).map(|worker| &worker.name).collect();
        2 * processes.len() >= roster.len() || self.absent(roster, round).is_empty()
    }

    /// The names in `roster` under which nobody has answered `round`.
    pub fn absent(&self, roster: &Roster, round: u64) -> Vec<String> {
        let present: BTreeSet<_> = self.answering(round).map(|worker| &worker.name).collect();
        roster.keys().filter(|name| !present.contains(name)).cloned().collect()
    }

    fn answering(&self, round: u64) -> impl Iterator<Item = &Connection> {
        self.connected.values().filter(move |worker| worker.round >= Some(round))
    }

    fn is_connected(&self, name: &str) -> bool {
        self.connected.values().any(|worker| worker.name == name)
    }

    fn unlist_gone(&mut self) {
        if self.roster.len() > self.gone.len() {
            for name in std::mem::take(&mut self.gone) {
                Arc::make_mut(&mut self.roster).remove(&name);
            }
        }
    }
}
