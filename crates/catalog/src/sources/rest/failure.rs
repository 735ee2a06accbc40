//! A request to a catalog that has failed, and when it may be sent again.

use std::time::Duration;

use chrono::DateTime;
use crossdock_protocol::{Error, ErrorKind};
use crossdock_table_format::dates::now_ms;
use reqwest::header::{DATE, HeaderMap, RETRY_AFTER};
use tokio::time::Instant;

/// A catalog that throttles is alive, and its limits are mostly by the second or the minute.
const THROTTLED_PATIENCE: Duration = Duration::from_secs(70);
/// A read that fails quickly is tried again for this long.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

pub(super) struct Failure {
    pub error: Error,
    /// How long the answer asks us to wait. It is zero if the answer does not say.
    pub retry_after: Duration,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { error, retry_after: Duration::ZERO }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        failure.error
    }
}

/// Spaces the tries of one request.
pub(super) struct Backoff {
    began: Instant,
    pause: Duration,
}

impl Backoff {
    pub fn new() -> Self {
        Self { began: Instant::now(), pause: FIRST_PAUSE }
    }

    /// `None` if the `failure` will not pass, or not soon enough.
    pub fn pause_after(&mut self, failure: &Failure) -> Option<Duration> {
        let patience = match failure.error.kind {
            ErrorKind::Overloaded => THROTTLED_PATIENCE,
            ErrorKind::StoreUnavailable => OUTAGE_PATIENCE,
            _ => return None,
        };
        let pause = self.pause.max(failure.retry_after);
        self.pause = LONGEST_PAUSE.min(self.pause * 2);
        (pause < patience.saturating_sub(self.began.elapsed())).then_some(pause)
    }
}

/// `Retry-After` holds a number of seconds, or a date by the clock of whoever answered.
pub(super) fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = |name| headers.get(name)?.to_str().ok();
    let date_ms = |name| Some(DateTime::parse_from_rfc2822(text(name)?).ok()?.timestamp_millis());
    if let Ok(seconds) = text(RETRY_AFTER)?.parse() {
        return Some(Duration::from_secs(seconds));
    }
    let wait_ms = date_ms(RETRY_AFTER)? - date_ms(DATE).unwrap_or_else(now_ms);
    u64::try_from(wait_ms).ok().map(Duration::from_millis)
}
