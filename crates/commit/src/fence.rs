//! Makes sure that no predecessor can find a quorum again, before a leader commits what clients can see.
//!
//! A predecessor needs half of the workers that it listed. So it is fenced once more than half of them have learnt of
//! this leader, or once it has itself.
//!
//! A refused connection may be a firewall's, so it only breaks a tie, which lets a failover go on with half of the
//! workers. A false one does harm only if the stores go back too. A predecessor whose first store was replaced needs no
//! such accident, so for that one only answers count.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use uuid::Uuid;

use crate::errors::Obstacle;
use crate::head::Predecessor;

pub(crate) struct Fence {
    /// The predecessors that are not fenced yet.
    pub open: Vec<Predecessor>,
    /// The names of the workers that remember this leader.
    informed: BTreeSet<String>,
    /// The addresses at which nothing was listening.
    refusing: BTreeSet<String>,
}

impl Fence {
    pub fn new(open: Vec<Predecessor>) -> Self {
        Self { open, informed: BTreeSet::new(), refusing: BTreeSet::new() }
    }

    pub fn note_informed_worker(&mut self, name: &str) {
        if !self.open.is_empty() && self.informed.insert(name.to_owned()) {
            self.drop_fenced();
        }
    }

    pub fn note_informed_coordinator(&mut self, address: &str) {
        self.open.retain(|predecessor| predecessor.address != address);
    }

    pub fn note_refusal(&mut self, address: String) {
        self.refusing.insert(address);
        self.drop_fenced();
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
        match (2 * self.supporters(predecessor).count()).cmp(&predecessor.workers.len()) {
            Ordering::Less => true,
            Ordering::Equal => !predecessor.has_own_store && self.has_refusal(predecessor),
            Ordering::Greater => false,
        }
    }

    /// The workers that might still confirm the predecessor's epoch.
    fn supporters<'a>(&self, predecessor: &'a Predecessor) -> impl Iterator<Item = &'a String> {
        predecessor.workers.keys().filter(|name| !self.informed.contains(*name))
    }

    /// Whether the predecessor, or one of its supporters, seems to have ended.
    fn has_refusal(&self, predecessor: &Predecessor) -> bool {
        let workers =
            self.supporters(predecessor).filter_map(|name| predecessor.workers[name].address.as_ref());
        workers.chain([&predecessor.address]).any(|address| self.refusing.contains(address))
    }
}
