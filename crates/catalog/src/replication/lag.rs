//! Finds a store whose disk is slow, by comparing it with the stores that hold the root.
//!
//! Every commit waits for those, and for every other store's mark. A store *lags* for as long as its mark takes several
//! times what theirs did. That time adds up until it is prompt again, so a cluster that is slow as a whole, and a
//! store that stalls for a moment, exclude nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use crossdock_resources::timeout_unpaused;
use crossdock_storage::ROOT_STORES;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// A request is prompt if it ends within this time, or within [`SLOWDOWN`] times that of the root's stores.
const PROMPT: Duration = Duration::from_millis(200);
const SLOWDOWN: u32 = 5;
/// A store that is silent is given as long.
const MAX_LAG: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Request {
    /// It may come from the store's memory, so a prompt one says nothing of writes.
    Read,
    Write,
}

/// Requests of one kind, which go to the stores at one moment.
pub(crate) struct Round {
    request: Request,
    began: Instant,
    /// How long each of the root's stores took.
    references: watch::Sender<Vec<Duration>>,
}

impl Round {
    pub fn begin(request: Request) -> Self {
        Self { request, began: Instant::now(), references: watch::Sender::default() }
    }

    /// Runs the request to one of the root's stores.
    pub async fn measure<T>(&self, request: impl Future<Output = T>) -> T {
        let answer = request.await;
        self.references.send_modify(|references| references.push(self.began.elapsed()));
        answer
    }

    async fn until_late(&self) {
        let mut references = self.references.subscribe();
        let slowest =
            references.wait_for(|taken| taken.len() >= ROOT_STORES).await.map(|taken| taken[taken.len() - 1]);
        sleep_until(self.began + PROMPT.max(SLOWDOWN * slowest.expect("we hold the sender"))).await;
    }
}

/// For how long each store has lagged in each kind of request, by position.
#[derive(Default)]
pub(crate) struct Lags(Mutex<BTreeMap<(usize, Request), Duration>>);

impl Lags {
    /// Runs the `round`'s request to the store at `position`. Gives it up once that store has lagged for too long.
    pub async fn unless_slow<T>(
        &self,
        position: usize,
        round: &Round,
        request: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut request, key) = (std::pin::pin!(request), (position, round.request));
        tokio::select! {
            biased;
            answer = &mut request => {
                self.0.lock().retain(|&(store, kind), _| store != position || kind > round.request);
                return Some(answer);
            }
            () = round.until_late() => {}
        }
        let (earlier, late_since) = (self.0.lock().get(&key).copied().unwrap_or_default(), Instant::now());
        // The timeout counts whole seconds.
        let left = Duration::from_secs_f64(MAX_LAG.saturating_sub(earlier).as_secs_f64().ceil());
        let answer = timeout_unpaused(left, request).await;
        // Rounds may overlap, and then lag at the same time.
        let lags = &mut *self.0.lock();
        let lag = lags.entry(key).or_default();
        *lag = (earlier + late_since.elapsed()).max(*lag);
        answer
    }

    /// Whether the store has been given up on, and has not been prompt since.
    pub fn is_slow(&self, position: usize) -> bool {
        self.0.lock().iter().any(|(&(store, _), &lag)| store == position && lag >= MAX_LAG)
    }
}
