//! Notices one of our stores whose disk hangs. It still answers probes, so [`crate::watch`] does not find it lost.
//!
//! A store is *stuck* if a read has waited for a while, and no byte of any read has come meanwhile. Likewise if a write
//! has waited, and none has ended. The two are told apart, since a disk may hang on only one of them.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::shard::Shard;

const STUCK_AFTER: Duration = Duration::from_secs(10);

/// A store that has not been found stuck for this long gets another chance.
const STUCK_FOR: Duration = Duration::from_secs(60);

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Read,
    Write,
}

/// Of this node's reads from one store, or of its writes.
pub(crate) struct Progress {
    last_made: Mutex<Instant>,
    /// When the store was last found stuck, unless it has made progress since.
    found_stuck: watch::Sender<Option<Instant>>,
    /// Whether it has been found stuck, and has not answered a request promptly since.
    is_slow: AtomicBool,
}

impl Progress {
    pub fn new() -> Self {
        Self {
            last_made: Mutex::new(Instant::now()),
            found_stuck: watch::Sender::new(None),
            is_slow: false.into(),
        }
    }

    pub fn note(&self) {
        *self.last_made.lock() = Instant::now();
        self.found_stuck.send_if_modified(|found| found.take().is_some());
    }

    /// Runs `request`, and finds the store stuck if it makes no progress meanwhile.
    pub async fn watch<T>(&self, request: impl Future<Output = T>) -> T {
        let mut request = std::pin::pin!(request);
        let began = Instant::now();
        let mut quiet_since = began;
        loop {
            tokio::select! {
                biased;
                outcome = &mut request => {
                    self.is_slow.fetch_and(began.elapsed() >= STUCK_AFTER, Relaxed);
                    return outcome;
                }
                () = sleep_until(quiet_since + STUCK_AFTER) => {}
            }
            let last_made = *self.last_made.lock();
            if last_made > quiet_since {
                quiet_since = last_made;
            } else {
                quiet_since = Instant::now();
                self.is_slow.store(true, Relaxed);
                self.found_stuck.send_replace(Some(quiet_since));
            }
        }
    }

    pub async fn until_stuck(&self) {
        // The sender is our own, so the channel cannot close.
        _ = self.found_stuck.subscribe().wait_for(is_recent).await;
    }

    /// Returns once the store has been stuck for `length` of the caller's wait, and the caller has an alternative.
    pub async fn until_stuck_for(&self, length: Duration, has_alternative: impl Fn() -> bool) {
        loop {
            self.until_stuck().await;
            let since = Instant::now();
            sleep(length).await;
            while *self.last_made.lock() < since {
                if has_alternative() {
                    return;
                }
                sleep(LOOK_INTERVAL).await;
            }
        }
    }
}

impl Shard {
    /// Follows the progress of a read that goes over HTTP.
    pub async fn watch_read<T>(&self, read: impl Future<Output = T>) -> T {
        match &self.bulk {
            Some(bulk) => bulk.progress(Direction::Read).watch(read).await,
            None => read.await,
        }
    }

    pub fn reads_slowly(&self) -> bool {
        self.bulk.as_ref().is_some_and(|bulk| bulk.progress(Direction::Read).is_slow.load(Relaxed))
    }

    pub fn is_stuck(&self, direction: Direction) -> bool {
        self.bulk.as_ref().is_some_and(|bulk| is_recent(&bulk.progress(direction).found_stuck.borrow()))
    }

    /// Another party's service is never stuck. If that keeps requests waiting, it is throttling them.
    pub async fn until_lost_or_stuck(&self, direction: Direction) {
        let Some(bulk) = &self.bulk else { return self.contact.until_lost().await };
        tokio::select! {
            () = self.contact.until_lost() => {}
            () = bulk.progress(direction).until_stuck() => {}
        }
    }
}

fn is_recent(found_stuck: &Option<Instant>) -> bool {
    found_stuck.is_some_and(|at| at.elapsed() < STUCK_FOR)
}
