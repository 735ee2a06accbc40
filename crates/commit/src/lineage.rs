//! The coordinators that have written a root, and how far each of them got.
//!
//! Revisions alone cannot tell an old disk: once a coordinator has carried on from one, it counts past the
//! revisions that were lost. So a remembered commit is looked up by the coordinator that made it.

use std::collections::{BTreeMap, VecDeque};

use crossdock_protocol::{Checkpoint, Timeline};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// Bounds the root's size. A node that has been away for more takeovers than this is no witness.
const MAX_TERMS: usize = 128;
/// A coordinator that is stopped may alone remember commits past the revision that a restore names, since resignations
/// and takeovers need no witness. It is excused for so many.
pub const UNWITNESSED_REVISIONS: u64 = 1000;

/// A coordinator's folder, for as long as it keeps its memory. One that was emptied or copied has a new `id`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    pub id: Uuid,
    /// Tells an operator where it was last seen.
    pub name: String,
}

/// Each [`Volume`]'s name, by its id.
pub type Volumes = BTreeMap<Uuid, String>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// Nothing is known of the commits up to this revision, and no memory of one counts against the root.
    since: u64,
    /// The latest revision that a restore has given up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    given_up: Option<u64>,
    /// The earlier coordinators, oldest first, each with its last revision.
    terms: VecDeque<(Uuid, u64)>,
    /// The latest epoch that began after the stores, the coordinators and the listed workers may all have been down.
    #[serde(default)]
    pub last_cold_start: u64,
    /// The timelines from which this one was forked, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ancestors: Vec<Timeline>,
    /// What takes the place of `since` for each of them. Their revisions go on by themselves, so a restore of this
    /// timeline says nothing of theirs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    since_of_ancestors: Vec<(Timeline, u64)>,
    /// On a bucket, the volumes of the root's writer and its standbys. An earlier build that takes over drops this
    /// member, which is right, since that build syncs no commit to a volume.
    #[serde(default, skip_serializing_if = "Volumes::is_empty")]
    pub volumes: Volumes,
}

impl Lineage {
    pub fn starting_at(revision: u64) -> Self {
        Self { since: revision, ..Self::default() }
    }

    /// No memory of a commit up to `revision` counts against the root from now on. That of a later one still does.
    /// For an ancestor that holds only if one of the `lost` memories, which the operator was told of, is of its timeline.
    pub fn give_up(&mut self, revision: u64, lost: &[Checkpoint]) {
        self.forget_up_to(revision, |ancestor| lost.iter().any(|memory| memory.timeline == ancestor));
        self.given_up = self.given_up.max(Some(revision));
    }

    fn forget_up_to(&mut self, revision: u64, includes_ancestor: impl Fn(Timeline) -> bool) {
        self.since = self.since.max(revision);
        for (_, since) in self.since_of_ancestors.iter_mut().filter(|(it, _)| includes_ancestor(*it)) {
            *since = revision.max(*since);
        }
    }

    pub fn fork_from(&mut self, parent: Timeline) {
        self.ancestors.push(parent);
        self.since_of_ancestors.push((parent, self.since));
    }

    /// Whether `commit` may be one that no worker saw, at the end of a history that was given up.
    pub fn may_end_given_up_history(&self, commit: Checkpoint) -> bool {
        self.given_up.is_some_and(|given_up| commit.revision <= given_up + UNWITNESSED_REVISIONS)
    }

    /// `last` is the last commit of the coordinator that is being replaced.
    pub fn end_term(&mut self, last: Checkpoint) {
        self.terms.push_back((last.coordinator, last.revision));
        if self.terms.len() > MAX_TERMS
            && let Some((_, revision)) = self.terms.pop_front()
        {
            self.forget_up_to(revision, |_| true);
        }
    }

    pub fn includes(&self, commit: Checkpoint) -> bool {
        let is_in_term = |&(coordinator, last)| coordinator == commit.coordinator && commit.revision <= last;
        let of_ancestor = self.since_of_ancestors.iter().find(|(ancestor, _)| *ancestor == commit.timeline);
        commit.revision <= of_ancestor.map_or(self.since, |(_, since)| *since)
            || self.terms.iter().any(is_in_term)
    }
}
