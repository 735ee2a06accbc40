//! Tells the coordinator of a restore drill from a successor.
//!
//! A takeover that rests on an operator's word, with no worker as its witness, begins a *branch*. If the stores are a
//! copy, the original may go on beside it, and rightly lacks the branch's commits. Every memory names its coordinator,
//! so the ids of a branch's coordinators say when it began: they are UUIDs of version 8.

use crossdock_protocol::Checkpoint;
use uuid::{Builder, Uuid, Version};

/// The default stands for the history that began with the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Branch {
    /// In seconds since 1970, and later than that of the branch that it came from.
    began: u32,
    is_on_a_copy: bool,
}

impl Branch {
    pub fn of(coordinator: Uuid) -> Self {
        let (began, flags, ..) = coordinator.as_fields();
        match coordinator.get_version() {
            Some(Version::Custom) => Self { began, is_on_a_copy: flags == 1 },
            _ => Self::default(),
        }
    }

    pub fn fork(self, now_seconds: u32, is_on_a_copy: bool) -> Self {
        Self { began: now_seconds.max(self.began.saturating_add(1)), is_on_a_copy }
    }

    /// The id of a coordinator of this branch, made from a `random` one.
    pub fn coordinator_id(self, random: Uuid) -> Uuid {
        if self == Self::default() {
            return random;
        }
        let (.., middle, end) = random.as_fields();
        Builder::from_fields(self.began, self.is_on_a_copy.into(), middle, end)
            .with_version(Version::Custom)
            .into_uuid()
    }
}

/// Whether `commit` was made on a copy of the stores that was started after the branch of `ours` began. The other way
/// round, a commit of the original does count against a copy, since that may have been started by mistake.
pub fn is_of_a_later_copy(commit: Checkpoint, ours: Checkpoint) -> bool {
    let theirs = Branch::of(commit.coordinator);
    theirs.is_on_a_copy && theirs.began > Branch::of(ours.coordinator).began
}
