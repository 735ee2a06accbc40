//! When a failed request to another party's catalog is sent again.

use std::time::Duration;

use crossdock_protocol::{ErrorKind, Result};
use tokio::time::Instant;

/// A catalog that throttles is alive, and its limits are mostly by the second or the minute.
const THROTTLED_PATIENCE: Duration = Duration::from_secs(70);
/// A read that fails quickly is tried again for this long.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// Spaces the tries of one request.
pub struct Backoff {
    began: Instant,
    pause: Duration,
}

impl Backoff {
    pub fn begin() -> Self {
        Self { began: Instant::now(), pause: FIRST_PAUSE }
    }

    /// `None` if a failure of this `kind` will not pass, or not soon enough. The answer has asked us to wait `at_least`.
    pub fn pause_after(&mut self, kind: ErrorKind, at_least: Duration) -> Option<Duration> {
        let patience = match kind {
            ErrorKind::Overloaded => THROTTLED_PATIENCE,
            ErrorKind::StoreUnavailable => OUTAGE_PATIENCE,
            _ => return None,
        };
        let pause = self.pause.max(at_least);
        self.pause = LONGEST_PAUSE.min(self.pause * 2);
        (pause < patience.saturating_sub(self.began.elapsed())).then_some(pause)
    }
}

/// The pauses are of random length, so that requests which were throttled together do not come back together.
pub(crate) async fn retry<T, F: Future<Output = Result<T>>>(read: impl Fn() -> F) -> Result<T> {
    let mut backoff = Backoff::begin();
    loop {
        let error = match read().await {
            Ok(answer) => return Ok(answer),
            Err(error) => error,
        };
        let pause = backoff.pause_after(error.kind, Duration::ZERO).ok_or(error)?;
        tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
    }
}
