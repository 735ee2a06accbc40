//! Tells which stores this node cannot reach, at almost no cost while all is well.
//!
//! A store is probed only when there is a reason to doubt it, chiefly that a request waits for it in silence.
//! Any bytes from it count as an answer, and so does `SlowDown`. It is lost once every probe of two seconds has failed.
//! A probe takes several round trips, so it gets longer while this node's own link is full and each of those is slow.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use crossdock_protocol::{ErrorKind, Result};
use futures::future::{join_all, select_ok, try_join_all};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::Storage;
use crate::shard::Shard;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A check has up to this many probes under way, begun `PROBE_INTERVAL` apart, and ends with the first answer.
const PROBES: u32 = 3;
const PROBE_INTERVAL: Duration = Duration::from_millis(700);
/// A probe that fails is sent again after this. A service that fails some of its requests will fail any few in a row.
const PROBE_RETRY_PAUSE: Duration = Duration::from_millis(100);
const TRIES_OF_A_PROBE: u32 = 6;
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// A check also gets this many of the round trips that connecting has just taken, which is what logging in needs.
const CHECK_ROUND_TRIPS: u32 = 4;
/// A store in doubt that answers is heard from more often than this.
const ANSWERING_WITHIN: Duration = Duration::from_millis(1300);
/// A request that keeps failing is tried more often than this.
const LONGEST_GAP_IN_FAILURES: Duration = Duration::from_secs(2);

/// What this node's own requests have shown of one store.
#[derive(Debug)]
pub(crate) struct Contact {
    last_heard: Mutex<Instant>,
    last_throttled: Mutex<Option<Instant>>,
    /// When the latest connection was begun, and how long the store's machine took to accept it.
    last_connect: Mutex<Option<(Instant, Duration)>>,
    /// Whether silence means an outage, and not a mistyped address.
    is_address_trusted: AtomicBool,
    waiting: AtomicUsize,
    /// Asks for one check, though no request is waiting.
    is_doubted: AtomicBool,
    is_lost: watch::Sender<bool>,
    has_failed: Notify,
    /// When a check last found it lost, after one that had not.
    lost_since: Mutex<Instant>,
    /// See [`Storage::tell_time`].
    pub tells_time: AtomicBool,
}

/// A request that expects to hear from the store soon.
pub(crate) struct Waiting<'a>(&'a Contact);

impl Contact {
    pub fn new() -> Self {
        Self {
            tells_time: AtomicBool::new(false),
            last_heard: Mutex::new(Instant::now()),
            last_throttled: Mutex::default(),
            last_connect: Mutex::default(),
            is_address_trusted: false.into(),
            waiting: 0.into(),
            // A node that has no way to a store should learn so before it is given work.
            is_doubted: true.into(),
            is_lost: watch::Sender::new(false),
            has_failed: Notify::new(),
            lost_since: Mutex::new(Instant::now()),
        }
    }

    pub fn hear(&self) {
        *self.last_heard.lock() = Instant::now();
    }

    /// That proves nothing of the store's process, but it measures the network.
    pub fn note_connected(&self, began: Instant) {
        *self.last_connect.lock() = Some((began, began.elapsed()));
    }

    async fn until_check_expires(&self, asked: Instant) {
        sleep(CHECK_TIMEOUT).await;
        let last_connect = *self.last_connect.lock();
        if let Some((_, round_trip)) = last_connect.filter(|&(began, _)| began >= asked) {
            sleep(round_trip * CHECK_ROUND_TRIPS).await;
        }
    }

    pub fn note_throttled(&self) {
        *self.last_throttled.lock() = Some(Instant::now());
    }

    pub fn has_throttled_since(&self, moment: Instant) -> bool {
        *self.last_throttled.lock() >= Some(moment)
    }

    pub fn trust_address(&self) {
        self.is_address_trusted.store(true, Relaxed);
    }

    pub fn is_address_trusted(&self) -> bool {
        self.is_address_trusted.load(Relaxed)
    }

    /// The request may be served by another store, and then waits no longer. So the store is checked all the same.
    pub fn note_failure(&self) {
        self.is_doubted.store(true, Relaxed);
        self.has_failed.notify_waiters();
    }

    /// A request has gone elsewhere after `waited`. If the store said nothing meanwhile, it is checked.
    pub fn note_abandoned(&self, waited: Duration) {
        self.is_doubted.fetch_or(self.silence() >= waited, Relaxed);
    }

    /// Returns when the next request finds the store unavailable.
    pub async fn until_failure(&self) {
        self.has_failed.notified().await;
    }

    /// Returns once requests have kept finding it unavailable for as long as it takes to find a store lost.
    pub async fn until_failures_persist(&self) {
        loop {
            self.until_failure().await;
            let began = Instant::now();
            while timeout(LONGEST_GAP_IN_FAILURES, self.until_failure()).await.is_ok() {
                if began.elapsed() >= CHECK_INTERVAL + CHECK_TIMEOUT {
                    return;
                }
            }
        }
    }

    pub fn wait(&self) -> Waiting<'_> {
        self.waiting.fetch_add(1, Relaxed);
        Waiting(self)
    }

    pub fn silence(&self) -> Duration {
        self.last_heard.lock().elapsed()
    }

    /// Returns once the store counts as lost, which needs [`Storage::watch`] to be running.
    pub async fn until_lost(&self) {
        // The sender is our own, so the channel cannot close.
        _ = self.is_lost.subscribe().wait_for(|&is_lost| is_lost).await;
    }

    /// Returns once it has counted as lost for `length` without a break.
    pub async fn until_lost_for(&self, length: Duration) {
        loop {
            self.until_lost().await;
            let Some(rest) = length.checked_sub(self.lost_since.lock().elapsed()) else { return };
            sleep(rest).await;
        }
    }

    pub fn is_lost(&self) -> bool {
        *self.is_lost.borrow()
    }

    fn needs_check(&self) -> bool {
        let is_doubted = self.is_doubted.swap(false, Relaxed);
        let is_awaited_in_silence = self.waiting.load(Relaxed) > 0 && self.silence() >= CHECK_INTERVAL;
        is_doubted || is_awaited_in_silence || self.is_lost()
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting.fetch_sub(1, Relaxed);
    }
}

impl Storage {
    /// Makes the first store's answers the check on this machine's [clock](crate::clock).
    pub fn tell_time(&self) {
        self.shards[0].contact.tells_time.store(true, Relaxed);
    }

    /// Whether every store answers, and accepts our credentials, within two seconds. No retries.
    pub async fn probe(&self) -> Result<()> {
        try_join_all(self.shards.iter().map(|shard| shard.in_time(shard.ask_for_nothing()))).await.map(drop)
    }

    /// Keeps [`Self::unreachable_stores`] true to the facts. It never returns.
    pub async fn watch(self) {
        join_all(self.shards.iter().map(|shard| self.watch_store(shard))).await;
    }

    /// The positions of the stores that [`Self::watch`] cannot reach.
    pub fn unreachable_stores(&self) -> Vec<usize> {
        (0..self.shards.len()).filter(|&position| self.shards[position].contact.is_lost()).collect()
    }

    /// Returns once the store at `position` is among those.
    pub async fn until_unreachable(&self, position: usize) {
        self.shards[position].contact.until_lost().await;
    }

    /// Whether another node, which cannot reach the stores at these positions, is of no use for work. It is not if
    /// those stores seem to be down for everyone, and others remain. Ask again as long as it reports them.
    pub fn is_cut_off(&self, unreachable_stores: &[usize]) -> bool {
        let missed = || unreachable_stores.iter().filter_map(|&position| self.shards.get(position));
        let is_needed = |&&position: &&usize| position < self.shards.len() && !self.is_excluded(position);
        let mut needed = unreachable_stores.iter().filter(is_needed).map(|&position| &self.shards[position]);
        missed().for_each(|shard| shard.contact.is_doubted.store(true, Relaxed));
        missed().count() == self.shards.len()
            || needed.any(|shard| shard.contact.silence() < ANSWERING_WITHIN)
    }

    async fn watch_store(&self, shard: &Shard) {
        loop {
            sleep(CHECK_INTERVAL).await;
            if !shard.contact.needs_check() {
                continue;
            }
            let outcome = shard.check_alive().await;
            let was_lost = shard.contact.is_lost();
            if !was_lost {
                *shard.contact.lost_since.lock() = Instant::now();
            }
            shard.contact.is_lost.send_replace(outcome.is_err());
            match outcome {
                Err(error) if !was_lost => {
                    tracing::warn!(%error, "cannot reach a store");
                    // The fault may be this node's own link.
                    self.shards.iter().for_each(|other| other.contact.is_doubted.store(true, Relaxed));
                }
                Ok(()) if was_lost => tracing::info!(store = shard.url, "a store answers again"),
                _ => {}
            }
        }
    }
}

impl Shard {
    async fn check_alive(&self) -> Result<()> {
        let asked = Instant::now();
        let has_answered = || self.contact.silence() < asked.elapsed();
        let last_refusal = &Mutex::new(None);
        let probes = (0..PROBES).map(|number| {
            Box::pin(async move {
                sleep(PROBE_INTERVAL * number).await;
                for _ in 1..TRIES_OF_A_PROBE {
                    if has_answered()
                        || self.ping().await.map_err(|error| last_refusal.lock().replace(error)).is_ok()
                    {
                        return Ok(());
                    }
                    sleep(PROBE_RETRY_PAUSE).await;
                }
                self.ping().await
            })
        });
        let outcome = self.in_time(async { select_ok(probes).await.map(drop) }).await;
        // A refusal names its cause, which the end of the time does not.
        if has_answered() {
            Ok(())
        } else {
            outcome.map_err(|error| last_refusal.lock().take().unwrap_or(error))
        }
    }

    /// The cheapest request that the store has.
    async fn ping(&self) -> Result<()> {
        match &self.bulk {
            Some(bulk) => bulk.read(&[]).await.map(drop).map_err(|error| error.context(&self.url)),
            None => self.ask_for_nothing().await,
        }
    }

    async fn ask_for_nothing(&self) -> Result<()> {
        let error = match self.objects.get(&Path::from("probe")).await {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => return Ok(()),
            Err(error) => self.explain("probe", &error),
        };
        if error.kind == ErrorKind::Overloaded { Ok(()) } else { Err(error) }
    }

    async fn in_time(&self, request: impl Future<Output = Result<()>>) -> Result<()> {
        let expiry = self.contact.until_check_expires(Instant::now());
        tokio::select! {
            biased;
            outcome = request => outcome,
            () = expiry => Err(ErrorKind::StoreUnavailable.with(format!("store {} is silent", self.url))),
        }
    }
}
