//! What the groups that a user is in allow one of that user's queries.

use std::sync::{Arc, Weak};
use std::time::Duration;

use crossdock_protocol::messages::Usage;
use crossdock_protocol::{ErrorKind, Result, UserId};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

#[derive(Clone, Default)]
pub struct Limits {
    pub max_scanned_bytes: Option<u64>,
    /// How long the query may take. Its session enforces that.
    pub time_left: Option<Duration>,
    pub floor: Option<Floor>,
    /// One for each group that limits its queries at once. Everyone lists them in the same order.
    pub gates: Vec<Arc<Semaphore>>,
    pub seat: Seat,
    /// A full queue makes it wait, and does not refuse it. A job has no client that could try again.
    pub waits_for_queue: bool,
}

/// A group that takes its turns as if it were one user, and is owed a part of the cluster whenever it has work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Floor {
    pub group: UserId,
    pub percent: u32,
}

/// A session's queries pass the gates together. Otherwise one could wait for ever behind its own open cursor.
#[derive(Clone, Default)]
pub struct Seat(Arc<Mutex<Weak<Vec<OwnedSemaphorePermit>>>>);

pub type Permits = Arc<Vec<OwnedSemaphorePermit>>;

impl Limits {
    /// The session's queries pass at once for as long as the result is held.
    pub async fn pass_gates(&self) -> Permits {
        let mut seat = self.seat.0.lock().await;
        if let Some(permits) = seat.upgrade() {
            return permits;
        }
        let mut permits = Vec::new();
        for gate in &self.gates {
            // Gates are never closed.
            permits.extend(gate.clone().acquire_owned().await);
        }
        let permits = Arc::new(permits);
        *seat = Arc::downgrade(&permits);
        permits
    }

    pub(crate) fn check_scanned(&self, usage: impl FnOnce() -> Usage) -> Result<()> {
        let Some(limit) = self.max_scanned_bytes else { return Ok(()) };
        if usage().scanned_bytes <= limit {
            return Ok(());
        }
        let message = format!("the query has scanned more than its limit of {} MiB", limit >> 20);
        Err(ErrorKind::TooComplex
            .with(message)
            .with_hint("Read fewer columns or rows. system.roles has the limits."))
    }
}
