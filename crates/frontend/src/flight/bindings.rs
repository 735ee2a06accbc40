//! Lets the parameters that a client has bound serve one run.
//!
//! They travel in the prepared statement's handle, which the client keeps. ADBC sends nothing at all for an empty batch
//! of parameters, so a second run with the same handle would repeat a write that nobody asked for. Every driver that has
//! parameters binds them again before each run.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use crossdock_protocol::{Epoch, ErrorKind, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A run follows its binding within one round trip. Forgetting an older binding only makes its run fail.
const MAX_REMEMBERED: usize = 1 << 14;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BindingId(Epoch, u64);

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unused,
    Used,
}

#[derive(Default)]
pub struct Bindings {
    issued: AtomicU64,
    states: Mutex<BTreeMap<BindingId, State>>,
}

impl Bindings {
    pub fn issue(&self, epoch: Epoch) -> BindingId {
        let id = BindingId(epoch, self.issued.fetch_add(1, Ordering::Relaxed));
        self.adopt([id]);
        id
    }

    pub fn use_up(&self, id: BindingId) -> Result<()> {
        if let Some(state @ State::Unused) = self.states.lock().get_mut(&id) {
            *state = State::Used;
            return Ok(());
        }
        let error = ErrorKind::Protocol.with("no parameters were bound for this run of the statement");
        Err(error.with_hint("Nothing was run. Parameters serve one run, and an empty batch binds none."))
    }

    /// A handover may come between a binding and its run, so the successor is told of these.
    pub fn unused(&self) -> Vec<BindingId> {
        self.states.lock().iter().filter(|(_, state)| **state == State::Unused).map(|(id, _)| *id).collect()
    }

    /// A binding that has been used here stays so, however often a predecessor names it.
    pub fn adopt(&self, ids: impl IntoIterator<Item = BindingId>) {
        let mut states = self.states.lock();
        for id in ids {
            states.entry(id).or_insert(State::Unused);
        }
        while states.len() > MAX_REMEMBERED {
            states.pop_first();
        }
    }
}
