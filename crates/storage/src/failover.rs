//! Keeps the spool usable while one of several stores is lost.
//!
//! An object's home is the store that its path hashes to. If that is lost, stuck or full, a spooled object goes to one
//! of the next stores in the list instead, and readers look there too. This is safe only because each of the spool's
//! names is written once. Tables and the catalog never move.

use crossdock_protocol::ErrorKind::{Corrupt, DiskFull, StoreUnavailable};
use crossdock_protocol::Result;
use futures::future::BoxFuture;

use crate::Storage;
use crate::progress::Direction;
use crate::shard::Shard;
use crate::wire::SPOOL;

/// The home, and two more.
const MAX_PLACES: usize = 3;

impl Storage {
    /// The same stores as [`Self::places_of`]. Those that are stuck come last, so that writes do not pile up there.
    pub(crate) fn places_to_write(&self, path: &str) -> Vec<&Shard> {
        let mut places = self.places_of(path);
        places.sort_by_key(|shard| shard.is_stuck(Direction::Write));
        places
    }

    /// The stores that may hold `path`, its home first.
    pub(crate) fn places_of(&self, path: &str) -> Vec<&Shard> {
        let is_spooled = path.split('/').next() == Some(SPOOL);
        let count = if is_spooled { MAX_PLACES.min(self.shards.len()) } else { 1 };
        self.shards.iter().cycle().skip(self.shard_number(path)).take(count).map(|shard| &**shard).collect()
    }
}

/// Sends `request` to the first of `places`, and to the later ones if that is lost, stuck or full, or lacks the object.
pub(crate) fn in_any<'a, T: Send + 'a, F: Future<Output = Result<T>> + Send + 'a>(
    places: &'a [&'a Shard],
    direction: Direction,
    request: &'a (impl Fn(&'a Shard) -> F + Sync),
) -> BoxFuture<'a, Result<T>> {
    match places {
        [] => unreachable!("every path has a home"),
        [only] => Box::pin(request(only)),
        [first, later @ ..] => {
            let fallback = move || in_any(later, direction, request);
            Box::pin(with_fallback(first, direction, request(first), fallback))
        }
    }
}

/// Runs `request`, which goes to `shard`. If `fallback` does not succeed either, the error is that of `request`.
/// But an object is not called missing while a store that may have it is away.
pub(crate) async fn with_fallback<T, F: Future<Output = Result<T>>>(
    shard: &Shard,
    direction: Direction,
    request: impl Future<Output = Result<T>>,
    fallback: impl Fn() -> F,
) -> Result<T> {
    let once_lost = async {
        shard.until_lost_or_stuck(direction).await;
        fallback().await
    };
    let outcome = tokio::select! {
        biased;
        Ok(answer) = once_lost => return Ok(answer),
        outcome = request => outcome,
    };
    let error = match outcome {
        Err(error) if matches!(error.kind, Corrupt | DiskFull | StoreUnavailable) => error,
        outcome => return outcome,
    };
    let is_missing = error.kind == Corrupt;
    fallback().await.map_err(|other| if is_missing && other.kind == StoreUnavailable { other } else { error })
}
