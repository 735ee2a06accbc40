//! Whom a query runs for, and what the roles of that user allow it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use crossdock_protocol::messages::Usage;
use crossdock_protocol::{ErrorKind, Result, UserId};
use crossdock_scheduler::Team;
use tokio::sync::Mutex;

use crate::budgets::Budget;
use crate::gate::{Gate, Place};

#[derive(Clone, Default)]
pub struct Limits {
    pub max_scanned_bytes: Option<u64>,
    /// How long the query may take. Its session enforces that.
    pub time_left: Option<Duration>,
    /// Without one, its user shares the cluster as a team of one.
    pub team: Option<Team>,
    pub payer: Payer,
    /// Who has logged in, if they act as the query's user.
    pub acted_by: Option<UserId>,
    /// Whose share of the cluster and of its queues the query uses, if not its user's.
    pub member: Option<UserId>,
    /// By role, for the attempts of all its members together.
    pub memory_bytes: Vec<(UserId, u64)>,
    pub budgets: Vec<Budget>,
    /// One for each role that limits its queries at once. Everyone lists them in the same order.
    pub gates: Vec<Arc<Gate>>,
    pub seat: Seat,
    pub refusable: Refusable,
}

/// What a query's use of the cluster is booked under.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct Payer {
    pub role: Option<Arc<str>>,
    /// As the client names itself.
    pub application: Option<Arc<str>>,
}

/// When a query that has not begun may be refused for want of room. Otherwise it waits.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Refusable {
    #[default]
    IfFullOrLate,
    /// Its statement has begun, with an earlier query.
    IfFull,
    /// A job has no client that could try again.
    Never,
}

/// A session's queries pass the gates together. Otherwise one could wait for ever behind its own open cursor.
#[derive(Clone, Default)]
pub struct Seat(Arc<Mutex<Weak<Vec<Place>>>>);

pub type Permits = Arc<Vec<Place>>;

impl Limits {
    /// The session's queries pass at once for as long as the result is held.
    pub async fn pass_gates(&self, user: UserId) -> Permits {
        let mut seat = self.seat.0.lock().await;
        if let Some(permits) = seat.upgrade() {
            return permits;
        }
        let mut permits = Vec::new();
        for gate in &self.gates {
            permits.push(gate.clone().enter(user).await);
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
