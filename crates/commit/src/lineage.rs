//! The coordinators that have written a root, and how far each of them got.
//!
//! Revisions alone cannot tell an old disk: once a coordinator has carried on from one, it counts past the
//! revisions that were lost. So a remembered commit is looked up by the coordinator that made it.

use std::collections::VecDeque;

use crossdock_protocol::Checkpoint;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// Bounds the root's size. A node that has been away for more takeovers than this is no witness.
const MAX_TERMS: usize = 128;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// Nothing is known of the commits up to this revision, and no memory of one counts against the root.
    since: u64,
    /// The earlier coordinators, oldest first, each with its last revision.
    terms: VecDeque<(Uuid, u64)>,
}

impl Lineage {
    pub fn starting_at(revision: u64) -> Self {
        Self { since: revision, terms: VecDeque::new() }
    }

    /// No memory of a commit up to `revision` counts against the root from now on. That of a later one still does.
    pub fn give_up(&mut self, revision: u64) {
        self.since = self.since.max(revision);
    }

    /// `last` is the last commit of the coordinator that is being replaced.
    pub fn end_term(&mut self, last: Checkpoint) {
        self.terms.push_back((last.coordinator, last.revision));
        if self.terms.len() > MAX_TERMS
            && let Some((_, revision)) = self.terms.pop_front()
        {
            self.since = self.since.max(revision);
        }
    }

    pub fn includes(&self, commit: Checkpoint) -> bool {
        let is_in_term = |&(coordinator, last)| coordinator == commit.coordinator && commit.revision <= last;
        commit.revision <= self.since || self.terms.iter().any(is_in_term)
    }
}
