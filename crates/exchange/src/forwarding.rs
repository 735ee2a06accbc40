//! Lets a worker answer many readers with one request of its own.
//!
//! Every part of a hot partition reads the same partition of the join's other side. Its home's link could not serve
//! them all, and on a wide cluster its producers are too many to ask. So it is cut into stripes, and all readers ask
//! the same worker for each stripe, which fetches that from the home once. A forwarder is trusted no more than any
//! holder, and a reader that it fails turns to the producers (`journal/narrow-shuffles.md`).

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

/// No grant covers the answers, so they take little and go soon. A reader that comes later has them fetched again.
const MAX_KEPT_BYTES: usize = 4 << 20;
const KEPT_FOR: Duration = Duration::from_secs(2);

type SharedAnswer<A> = Shared<BoxFuture<'static, Option<A>>>;

/// The answers that this worker has lately fetched for others, by a hash of the request.
pub(crate) struct ForwardedAnswers<A> {
    answers: Arc<Mutex<HashMap<u128, SharedAnswer<A>>>>,
    room: Arc<Semaphore>,
    expiries: Mutex<JoinSet<()>>,
}

impl<A: Clone + Send + Sync + 'static> ForwardedAnswers<A> {
    pub(crate) fn new() -> Self {
        let room = Arc::new(Semaphore::new(MAX_KEPT_BYTES));
        Self { answers: Arc::default(), room, expiries: Mutex::default() }
    }

    /// Runs `fetch`, unless the same request has just been made. Returns `None` if there is no room for `most_bytes`.
    pub(crate) fn get(
        &self,
        request: u128,
        most_bytes: usize,
        fetch: impl Future<Output = Option<A>> + Send + 'static,
    ) -> Option<SharedAnswer<A>> {
        let mut answers = self.answers.lock();
        if let Some(known) = answers.get(&request) {
            return Some(known.clone());
        }
        let room = self.room.clone().try_acquire_many_owned(most_bytes.try_into().ok()?).ok()?;
        let answer = fetch.boxed().shared();
        answers.insert(request, answer.clone());
        let (all, fetching) = (self.answers.clone(), answer.clone());
        let mut expiries = self.expiries.lock();
        while expiries.try_join_next().is_some() {}
        expiries.spawn(async move {
            fetching.await;
            tokio::time::sleep(KEPT_FOR).await;
            all.lock().remove(&request);
            drop(room);
        });
        Some(answer)
    }
}
