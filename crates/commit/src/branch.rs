//! Tells the commits of a restore drill from those of a successor.
//!
//! A restore begins a *branch*, as does a takeover that rests on an operator's word with no worker as its witness. If
//! the stores are a copy, the original may go on beside it, and rightly lacks the branch's commits. Every memory names
//! its coordinator, so the ids of a branch's coordinators say when it began, and from whose root: they are UUIDs of
//! version 8.

use crossdock_protocol::Checkpoint;
use serde::{Deserialize, Serialize};
use uuid::{Builder, Uuid, Version};

/// A [`digest`] fills the 15 bits above the flag in an id's second field, and these bits of its third.
const LOW_BITS: u32 = 12;
const LOW_MASK: u16 = (1 << LOW_BITS) - 1;
/// The second to fourth bytes of an id's last field, if its branch began apart. Otherwise they are random.
const APART: [u8; 3] = *b"own";

/// The default stands for the history that began with the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// In seconds since 1970, and later than that of the branch that it came from.
    began: u32,
    is_on_a_copy: bool,
    /// Whether it began on a copy that no node with a memory of the cluster came to, as a drill does.
    #[serde(default)]
    pub(crate) began_apart: bool,
    /// The [`digest`] of the coordinator from whose root it began.
    parent: u32,
}

impl Branch {
    pub fn of(coordinator: Uuid) -> Self {
        let (began, high, low, rest) = coordinator.as_fields();
        let parent = u32::from(high >> 1) << LOW_BITS | u32::from(low & LOW_MASK);
        match coordinator.get_version() {
            Some(Version::Custom) => {
                Self { began, is_on_a_copy: high & 1 == 1, began_apart: rest[1..4] == APART, parent }
            }
            _ => Self::default(),
        }
    }

    /// Begins a branch from a root that the coordinator `parent` wrote.
    pub fn fork(parent: Uuid, now_seconds: u32, is_on_a_copy: bool, has_only_new_nodes: bool) -> Self {
        let began = now_seconds.max(Self::of(parent).began.saturating_add(1));
        Self { began, is_on_a_copy, began_apart: is_on_a_copy && has_only_new_nodes, parent: digest(parent) }
    }

    pub(crate) fn began_from(self, coordinator: Uuid) -> bool {
        self != Self::default() && self.parent == digest(coordinator)
    }

    /// The id of a coordinator of this branch, made from a `random` one.
    pub fn coordinator_id(self, random: Uuid) -> Uuid {
        if self == Self::default() {
            return random;
        }
        let high = ((self.parent >> LOW_BITS) as u16) << 1 | u16::from(self.is_on_a_copy);
        let mut rest = *random.as_fields().3;
        if self.began_apart {
            rest[1..4].copy_from_slice(&APART);
        }
        Builder::from_fields(self.began, high, self.parent as u16 & LOW_MASK, &rest)
            .with_version(Version::Custom)
            .into_uuid()
    }
}

/// The last bits of an id, which are random on any branch.
fn digest(coordinator: Uuid) -> u32 {
    coordinator.as_u128() as u32 & ((1 << (15 + LOW_BITS)) - 1)
}

/// Whether `commit` was made on a copy of the stores that was started after the branch of `ours` began. The other way
/// round, a commit of the original does count against a copy, since that may have been started by mistake.
pub fn is_of_a_later_copy(commit: Checkpoint, ours: Checkpoint) -> bool {
    let theirs = Branch::of(commit.coordinator);
    theirs.is_on_a_copy && theirs.began > Branch::of(ours.coordinator).began
}
