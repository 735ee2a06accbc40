//! Where the root is kept: on the first store, and with several stores, in a copy on the second.
//!
//! The first store alone decides races. The copy is written after it, and before the commit is acknowledged or shown to
//! anyone. So the copy is never ahead of a first store that is well, and never lacks a commit that a client knows of.

use std::sync::Arc;

use crossdock_protocol::Result;

use crate::head::Head;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// One bucket of a service that replicates by itself. Its compare-and-swap is all the fencing that is needed.
    Bucket,
    OneStore,
    /// The root is on the first two of several stores.
    Mirrored,
}

/// One of the two places of the root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slot {
    First,
    Second,
}

/// What a read found in a slot. `R` is a root, and `V` is the store's name for one write of it.
pub struct Stored<R, V> {
    /// It is `None` if the root is missing or damaged.
    pub root: Option<Arc<R>>,
    pub version: Option<V>,
    /// The life of the store that answered. It is known only if there is a `version`.
    pub incarnation: Option<u64>,
    /// Whether the store is known to have another folder than that in which the root was written.
    pub is_moved: bool,
}

impl<R, V> Default for Stored<R, V> {
    fn default() -> Self {
        Self { root: None, version: None, incarnation: None, is_moved: false }
    }
}

impl<R: AsRef<Head>, V> Stored<R, V> {
    pub fn head(&self) -> Option<&Head> {
        self.root.as_deref().map(R::as_ref)
    }

    /// Whether the store has run without a restart since this root was written to it. It has then lost no later one.
    pub fn is_continuous(&self) -> bool {
        self.head().is_some_and(|head| head.incarnation == self.incarnation)
    }
}

/// The next step in bringing the copy up to a root that the first store has taken.
#[derive(Debug, PartialEq, Eq)]
pub enum CopyStep {
    Done,
    /// Write the root over the version that was read, with this as its head's `incarnation`.
    Write(Option<u64>),
}

/// The copy never goes back. It names the second store's incarnation only if that is the `trusted` one, since a writer
/// that was paused would otherwise vouch for a disk that has been put back meanwhile.
pub fn copy_step<R: AsRef<Head>, V>(
    head: &Head,
    copy: &Stored<R, V>,
    trusted: Option<u64>,
) -> Result<CopyStep> {
    match copy.head().filter(|copy| !head.includes(copy.checkpoint())) {
        None => Ok(CopyStep::Write(trusted.filter(|_| copy.incarnation == trusted))),
        Some(later) if later.includes(head.checkpoint()) => Ok(CopyStep::Done),
        Some(other) => Err(head.divergence(1, other)),
    }
}
