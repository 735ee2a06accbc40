//! Makes sure that no predecessor can find a quorum again, before a leader commits what clients can see.
//!
//! A predecessor needs half of the workers that it listed. So it is fenced once more than half of them have learnt of
//! this leader, or once it has itself.
//!
//! Only answers count. A refused connection does not show that a process has ended, since it may be a firewall's.

use std::collections::BTreeSet;

use uuid::Uuid;

use crate::errors::Obstacle;
use crate::head::Predecessor;

pub(crate) struct Fence {
    /// The predecessors that are not fenced yet.
    pub open: Vec<Predecessor>,
    /// The names of the workers that remember this leader.
    informed: BTreeSet<String>,
}

impl Fence {
    pub fn new(open: Vec<Predecessor>) -> Self {
        Self { open, informed: BTreeSet::new() }
    }

    pub fn note_informed_worker(&mut self, name: &str) {
        if !self.open.is_empty() && self.informed.insert(name.to_owned()) {
            self.drop_fenced();
        }
    }

    pub fn note_informed_coordinator(&mut self, address: &str) {
        self.open.retain(|predecessor| predecessor.address != address);
    }

    pub fn note_stopped(&mut self, coordinators: &[Uuid]) {
        self.open.retain(|predecessor| !coordinators.contains(&predecessor.coordinator));
    }

    pub fn obstacle(&self) -> Option<Obstacle> {
        let predecessor = self.open.first()?;
        Some(Obstacle::Predecessor(
            predecessor.address.clone(),
            self.supporters(predecessor).cloned().collect(),
        ))
    }

    fn drop_fenced(&mut self) {
        let open = std::mem::take(&mut self.open);
        self.open = open.into_iter().filter(|predecessor| !self.is_fenced(predecessor)).collect();
    }

    fn is_fenced(&self, predecessor: &Predecessor) -> bool {
        2 * self.supporters(predecessor).count() < predecessor.workers.len()
    }

    /// The workers that might still confirm the predecessor's epoch.
    fn supporters<'a>(&self, predecessor: &'a Predecessor) -> impl Iterator<Item = &'a String> {
        predecessor.workers.keys().filter(|name| !self.informed.contains(*name))
    }
}
