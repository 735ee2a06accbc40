//! Makes sure that no predecessor can find a quorum again, before a leader commits what clients can see.
//!
//! A predecessor needs half of the worker processes that it listed. So it is fenced once more than half of them have
//! learnt of this leader or have ended, or once it has done either itself. A process has ended if its machine refuses
//! connections to its port. A firewall can fake that, which does harm only if the stores go back too. But a predecessor
//! whose first store was replaced needs no such accident, so for that one only answers count.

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
        self.has_ended(predecessor, &predecessor.address)
            || 2 * self.supporters(predecessor).count() < predecessor.workers.len()
    }

    /// The workers that might still confirm the predecessor's epoch.
    fn supporters<'a>(&self, predecessor: &'a Predecessor) -> impl Iterator<Item = &'a String> {
        let workers = predecessor.workers.iter().filter(move |(name, member)| {
            let has_ended =
                member.address.as_ref().is_some_and(|address| self.has_ended(predecessor, address));
            !has_ended && !self.informed.contains(*name)
        });
        workers.map(|(name, _)| name)
    }

    fn has_ended(&self, predecessor: &Predecessor, address: &str) -> bool {
        // Without workers, a refusal is the only evidence that a predecessor which has ended can leave.
        let trusts_refusals = !predecessor.has_own_store || predecessor.workers.is_empty();
        trusts_refusals && self.refusing.contains(address)
    }
}
