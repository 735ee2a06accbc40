//! The latest workers to leave, and why each did.

use std::collections::VecDeque;
use std::time::UNIX_EPOCH;

use crossdock_protocol::WorkerId;
use crossdock_storage::clock;
use serde::Serialize;

const MAX_LISTED: usize = 100;

#[derive(Clone, Default, Serialize)]
pub struct Departures {
    /// The oldest first.
    departures: VecDeque<Departure>,
    /// Those that are no longer listed count too.
    pub departed_workers: u64,
}

#[derive(Clone, Serialize)]
struct Departure {
    /// In seconds since 1970.
    at: f64,
    id: String,
    host: String,
    cause: Cause,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Cause {
    /// It had been told to stop.
    Drained,
    /// Its process ended, or its connection did.
    Disconnected,
    Silent,
    /// The same process has registered under a new id.
    Rejoined,
    /// Only the process that takes its place can say so.
    OutOfMemory,
}

impl Departures {
    pub(crate) fn add(&mut self, worker: WorkerId, host: String, cause: Cause) {
        let at = clock::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        self.departed_workers += 1;
        self.departures.push_back(Departure { at, id: worker.to_string(), host, cause });
        self.departures.drain(..self.departures.len().saturating_sub(MAX_LISTED));
    }

    pub(crate) fn correct(&mut self, worker: WorkerId, cause: Cause) {
        let id = worker.to_string();
        if let Some(departure) = self.departures.iter_mut().find(|departure| departure.id == id) {
            departure.cause = cause;
        }
    }
}
