//! A request to a catalog that has failed, and when it may be sent again.

use std::time::Duration;

use chrono::DateTime;
pub(super) use crossdock_metastore::Backoff;
use crossdock_protocol::Error;
use crossdock_table_format::dates::now_ms;
use reqwest::header::{DATE, HeaderMap, RETRY_AFTER};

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

impl Failure {
    /// `None` if it will not pass, or not soon enough.
    pub fn pause(&self, backoff: &mut Backoff) -> Option<Duration> {
        backoff.pause_after(self.error.kind, self.retry_after)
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
