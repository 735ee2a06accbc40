//! Finds the attempts that have stopped computing, as on a disk or a connection that hangs.
//!
//! The worker cannot tell whether the wait will end. The coordinator, which knows how long the stage's
//! other tasks took, decides whether to run the task elsewhere too.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use crossdock_protocol::AttemptId;

use crate::attempts::Attempts;

/// An attempt is stalled if it uses less than `LEAST_CPU` in one period.
const PERIOD: Duration = Duration::from_secs(3);
const LEAST_CPU: Duration = Duration::from_millis(15);

/// When each attempt's current period began, and its CPU time then.
#[derive(Default)]
pub(crate) struct Stalls(HashMap<AttemptId, (Instant, Duration)>);

impl Stalls {
    /// The attempts that have been stalled for a period which ends now.
    pub(crate) fn find(&mut self, attempts: &Attempts) -> Vec<AttemptId> {
        let before = std::mem::take(&mut self.0);
        let mut stalled = Vec::new();
        for attempt in attempts.snapshot() {
            let mut period = before.get(&attempt.id).copied().unwrap_or((Instant::now(), Duration::ZERO));
            if let Some(thread) = attempt.thread.get().filter(|_| period.0.elapsed() >= PERIOD) {
                let cpu = thread.cpu_time();
                // A kernel that keeps no such statistics says zero.
                if !cpu.is_zero() && cpu < period.1 + LEAST_CPU {
                    stalled.push(attempt.id);
                }
                period = (Instant::now(), cpu);
            }
            self.0.insert(attempt.id, period);
        }
        stalled
    }
}
