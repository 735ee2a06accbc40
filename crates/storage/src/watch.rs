//! Tells whether this node can reach the stores, at a cost that does not grow with their number.
//!
//! Asking every store twice a second would be 120,000 requests a second from 600 workers to 100
//! stores, and the slowest answer would decide. So a store is asked promptly only while a request
//! waits for it in silence, any bytes from it count as an answer, and idle stores take turns.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use crossdock_protocol::{ErrorKind, Result};
use futures::future::{join_all, try_join_all};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::Storage;
use crate::shard::Shard;
use crate::transport::IDLE_LIMIT;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const IDLE_STORES_EACH_CHECK: usize = 4;
/// Keeps one connection to each store open, so that a query does not begin by making them all.
const LONGEST_QUIET: Duration = IDLE_LIMIT.saturating_sub(Duration::from_secs(2));

/// What this node's own requests have shown of one store.
pub(crate) struct Contact {
    last_heard: Mutex<Instant>,
    waiting: AtomicUsize,
    is_lost: AtomicBool,
}

/// A request, from its first try to its last.
pub(crate) struct Waiting<'a>(&'a Contact);

impl Contact {
    pub fn new() -> Self {
        Self { last_heard: Mutex::new(Instant::now()), waiting: 0.into(), is_lost: false.into() }
    }

    pub fn hear(&self) {
        *self.last_heard.lock() = Instant::now();
    }

    pub fn wait(&self) -> Waiting<'_> {
        self.waiting.fetch_add(1, Relaxed);
        Waiting(self)
    }

    fn is_awaited(&self) -> bool {
        self.waiting.load(Relaxed) > 0
    }

    pub fn silence(&self) -> Duration {
        self.last_heard.lock().elapsed()
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting.fetch_sub(1, Relaxed);
    }
}

impl Storage {
    /// Whether every store answers, and accepts our credentials, within two seconds. No retries.
    pub async fn probe(&self) -> Result<()> {
        try_join_all(self.shards.iter().map(|shard| shard.in_time(shard.ask_for_nothing()))).await.map(drop)
    }

    /// Keeps [`Self::is_reachable`] true to the facts. It never returns.
    pub async fn watch(self) {
        let turns = self.shards.len().div_ceil(IDLE_STORES_EACH_CHECK) as u32;
        let quiet = (CHECK_INTERVAL * turns).min(LONGEST_QUIET);
        join_all(self.shards.iter().map(|shard| shard.watch(quiet))).await;
    }

    /// False while [`Self::watch`] cannot reach some store.
    pub fn is_reachable(&self) -> bool {
        !self.shards.iter().any(|shard| shard.contact.is_lost.load(Relaxed))
    }
}

impl Shard {
    /// `quiet` is how long the store may go unasked while nobody waits for it.
    async fn watch(&self, quiet: Duration) {
        let (contact, mut missed_last) = (&self.contact, false);
        // Workers start together, and should not ask together.
        let mut idle_limit = quiet.mul_f64(rand::random());
        loop {
            sleep(CHECK_INTERVAL).await;
            let is_urgent = missed_last || contact.is_awaited();
            let allowed_silence = if is_urgent { CHECK_INTERVAL } else { idle_limit };
            let mut miss = None;
            if contact.silence() >= allowed_silence {
                idle_limit = quiet;
                miss = self.check_alive().await.err();
            }
            // One miss that holds nobody up is no reason to turn work away.
            let is_lost = miss.is_some() && (missed_last || contact.is_awaited());
            missed_last = miss.is_some();
            match (contact.is_lost.swap(is_lost, Relaxed), miss) {
                (false, Some(error)) if is_lost => tracing::warn!(%error, "cannot reach a store"),
                (true, None) => tracing::info!(store = self.url, "a store answers again"),
                _ => {}
            }
        }
    }

    /// Any bytes that come from the store meanwhile count as its answer.
    async fn check_alive(&self) -> Result<()> {
        let asked = Instant::now();
        let outcome = self.in_time(self.ping()).await;
        if self.contact.silence() < asked.elapsed() { Ok(()) } else { outcome }
    }

    /// The cheapest request that the store has.
    async fn ping(&self) -> Result<()> {
        match &self.bulk {
            Some(bulk) => bulk.read(&[]).await.map(drop).map_err(|error| error.context(&self.url)),
            None => self.ask_for_nothing().await.inspect(|()| self.contact.hear()),
        }
    }

    async fn ask_for_nothing(&self) -> Result<()> {
        match self.objects.get(&Path::from("probe")).await {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(self.explain("probe", &error)),
        }
    }

    async fn in_time(&self, request: impl Future<Output = Result<()>>) -> Result<()> {
        let silent = |_| ErrorKind::StoreUnavailable.with(format!("store {} is silent", self.url));
        timeout(PROBE_TIMEOUT, request).await.map_err(silent)?
    }
}
