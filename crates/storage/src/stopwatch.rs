//! Time that leaves out the pauses of this process, which are no store's fault.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_secs(1);

/// Holds the latest reading, and when it was taken.
pub(crate) struct Stopwatch(Mutex<(Duration, Instant)>);

impl Stopwatch {
    pub fn start() -> Self {
        Self(Mutex::new((Duration::ZERO, Instant::now())))
    }

    /// It keeps time only while this is polled.
    pub async fn run(&self) -> Infallible {
        loop {
            sleep(TICK).await;
            self.read();
        }
    }

    /// A pause counts as two ticks at most.
    pub fn read(&self) -> Duration {
        let (reading, taken) = &mut *self.0.lock();
        let previous = std::mem::replace(taken, Instant::now());
        *reading += (*taken - previous).min(2 * TICK);
        *reading
    }
}
