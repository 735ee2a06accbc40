//! Times as Iceberg's metadata states them, in milliseconds after 1970.

use std::time::{SystemTime, UNIX_EPOCH};

use crossdock_storage::clock;

/// See [`clock::now`].
pub fn now_ms() -> i64 {
    milliseconds_of(clock::now())
}

pub fn milliseconds_of(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as i64)
}
