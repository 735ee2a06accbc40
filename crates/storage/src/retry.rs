//! Sends a request when its turn comes, tries it again while that may help, and gives failures a kind.

use std::error::Error as _;
use std::time::Duration;

use crossdock_protocol::{Error, ErrorKind, Result, Weight};
use futures::TryFutureExt;
use futures::future::OptionFuture;
use tokio::time::{Instant, sleep};

use crate::progress::Direction;
use crate::shard::Shard;
use crate::stopwatch::Stopwatch;
use crate::window::{self, Place, Window};
use crate::{Priority, Storage};

/// Enough for a restart. After that a worker had better give its task back.
pub(crate) const USUAL_PATIENCE: Duration = Duration::from_secs(15);
/// A store that throttles is alive, and another worker would fare no better. So throttling has a limit of its own.
const THROTTLED_PATIENCE: Duration = Duration::from_secs(10 * 60);
/// S3 refuses a token that has just expired, and the next request has a new one. These tries take about a second.
const TRIES_AFTER_A_REFUSAL: u32 = 8;
const WARNING_INTERVAL: Duration = Duration::from_secs(20);
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(400);
const LONGEST_THROTTLED_PAUSE: Duration = Duration::from_secs(2);

pub(crate) const SMALL_REQUEST_BYTES: u64 = 256 << 10;

/// What a request asks of the store and the link.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    pub priority: Priority,
    pub weight: Weight,
    /// S3 limits reads and writes separately, and they use opposite directions of the link.
    pub is_write: bool,
    /// Zero if it is small or not known.
    pub bytes: u64,
    /// See [`Storage::giving_up_on_lost_stores`].
    pub lost_store_patience: Option<Duration>,
    /// Whether an object that one of our stores cannot read fails at once, with `Io`. Otherwise it is waited for.
    pub has_other_copies: bool,
}

impl Storage {
    /// A handle whose requests fail at once if [`Self::watch`] has missed their store for `patience`, and there
    /// are others. Its user can then get on with work that needs only those. Reads also fail if their store
    /// stays [stuck](crate::progress) for that long.
    pub fn giving_up_on_lost_stores(self, patience: Duration) -> Self {
        Self { lost_store_patience: (self.shards.len() > 1).then_some(patience), ..self }
    }

    /// Whether some of this handle's requests now fail at once, or will when its patience ends.
    pub fn gives_up_on_some_store(&self) -> bool {
        self.lost_store_patience.is_some() && self.unreadable_store_count() > 0
    }

    /// How many stores are lost, or stuck on this node's reads.
    pub fn unreadable_store_count(&self) -> usize {
        self.shards.iter().filter(|shard| shard.contact.is_lost() || shard.is_stuck(Direction::Read)).count()
    }

    /// A timeout for a wait that depends on requests which others send. As for a single request, `patience` begins anew
    /// whenever a store throttles, up to the limit for throttling. A pause of this process counts as one second.
    pub async fn timeout_unless_throttled<T>(
        &self,
        patience: Duration,
        wait: impl Future<Output = T>,
    ) -> Option<T> {
        let expiry = async {
            let mut silent_seconds = 0;
            for _ in 0..THROTTLED_PATIENCE.max(patience).as_secs() {
                let began = Instant::now();
                sleep(Duration::from_secs(1)).await;
                let is_throttled = self.shards.iter().any(|shard| shard.contact.has_throttled_since(began));
                silent_seconds = if is_throttled { 0 } else { silent_seconds + 1 };
                if silent_seconds >= patience.as_secs() {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            output = wait => Some(output),
            () = expiry => None,
        }
    }

    pub(crate) fn read(&self, bytes: u64) -> Demand {
        Demand {
            priority: self.priority,
            weight: self.weight,
            is_write: false,
            bytes,
            lost_store_patience: self.lost_store_patience,
            has_other_copies: self.is_replicated,
        }
    }

    pub(crate) fn write(&self, bytes: u64) -> Demand {
        Demand { is_write: true, ..self.read(bytes) }
    }
}

/// Exponential back-off with jitter, for one request.
struct Backoff<'a> {
    age: &'a Stopwatch,
    /// Its age at the first failure since the store last showed that it was alive.
    failing_since: Option<Duration>,
    pause: Duration,
    next_warning: Duration,
}

impl<'a> Backoff<'a> {
    fn new(age: &'a Stopwatch) -> Self {
        Self { age, failing_since: None, pause: FIRST_PAUSE, next_warning: WARNING_INTERVAL }
    }

    /// Pauses before the next try, or gives back the error if there is to be none.
    async fn pause_after(&mut self, mut error: Error, patience: Duration) -> Result<()> {
        let age = self.age.read();
        let (waited, patience, longest_pause) = if error.kind == ErrorKind::Overloaded {
            self.failing_since = None;
            (age, THROTTLED_PATIENCE, LONGEST_THROTTLED_PAUSE)
        } else {
            (age.saturating_sub(*self.failing_since.get_or_insert(age)), patience, LONGEST_PAUSE)
        };
        if waited >= patience {
            error.kind = ErrorKind::StoreUnavailable;
            return Err(error);
        }
        if waited >= self.next_warning {
            tracing::warn!(%error, "still waiting for a store");
            self.next_warning += WARNING_INTERVAL;
        }
        // Hundreds of workers saw the same outage, and should not all come back at once.
        sleep(self.pause.mul_f64(rand::random_range(0.5..1.0))).await;
        self.pause = (self.pause * 2).min(longest_pause);
        Ok(())
    }
}

impl Shard {
    /// `request` must be safe to send twice.
    pub async fn retry<T, F>(&self, demand: Demand, path: &str, mut request: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let explain = |error| self.explain(path, &error);
        self.persist(demand, || request().map_err(explain)).await
    }

    /// Like [`Self::retry`], for a request whose errors have their kinds already. `Overloaded` means throttled.
    pub async fn persist<T, F: Future<Output = Result<T>>>(
        &self,
        demand: Demand,
        request: impl FnMut() -> F,
    ) -> Result<T> {
        let age = Stopwatch::start();
        let lost = demand.lost_store_patience.map(|patience| self.contact.until_lost_for(patience));
        tokio::select! {
            biased;
            Some(()) = OptionFuture::from(lost) => {
                Err(ErrorKind::StoreUnavailable.with(format!("store {} cannot be reached", self.url)))
            }
            outcome = self.keep_trying(demand, &age, request) => outcome,
            never = age.run() => match never {},
        }
    }

    async fn keep_trying<T, F: Future<Output = Result<T>>>(
        &self,
        demand: Demand,
        age: &Stopwatch,
        mut request: impl FnMut() -> F,
    ) -> Result<T> {
        let limiter = if demand.is_write { &self.writes } else { &self.reads };
        let mut backoff = Backoff::new(age);
        let mut refusals = 0;
        loop {
            let place = OptionFuture::from(
                self.window_for(demand).map(|window| window.admit(demand.weight, demand.bytes)),
            )
            .await;
            place.iter().for_each(Place::note_waiting);
            let permit = limiter.admit(demand.priority, demand.bytes).await;
            // A store is rightly silent during a long upload, and nobody is waiting for one in the background.
            let expects_answer = demand.priority != Priority::Background || self.bulk.is_some();
            let waiting = expects_answer.then(|| self.contact.wait());
            let mut outcome = window::follow(place.as_ref(), request()).await;
            drop(waiting);
            if let Err(error) = &mut outcome
                && error.kind == ErrorKind::Io
                && self.bulk.is_some()
                && !demand.has_other_copies
            {
                error.kind = ErrorKind::StoreUnavailable;
            }
            match outcome {
                Ok(answer) => {
                    self.contact.trust_address();
                    permit.succeeded();
                    place.into_iter().for_each(Place::delivered);
                    return Ok(answer);
                }
                Err(error) if error.kind == ErrorKind::Overloaded && self.patience.is_zero() => {
                    return Err(Error { kind: ErrorKind::StoreUnavailable, ..error });
                }
                Err(error) if error.kind == ErrorKind::Overloaded => {
                    self.contact.note_throttled();
                    permit.throttled();
                    backoff.pause_after(error, self.patience).await?;
                }
                Err(error) if error.kind == ErrorKind::StoreUnavailable => {
                    drop((place, permit));
                    self.contact.note_failure();
                    let _waiting = self.contact.wait();
                    backoff.pause_after(error, self.outage_patience()).await?;
                }
                Err(error)
                    if error.kind == ErrorKind::Configuration
                        && let Some(keys) = &self.vended_keys =>
                {
                    drop((place, permit));
                    refusals += 1;
                    let has_new_keys = match refusals {
                        // They may have been renewed while the request was on its way.
                        1 => true,
                        2 => tokio::time::timeout(self.outage_patience(), keys.renew()).await.is_ok(),
                        _ => false,
                    };
                    if !has_new_keys {
                        return Err(Error { kind: ErrorKind::StoreUnavailable, ..error });
                    }
                }
                Err(error) if error.kind == ErrorKind::Configuration && self.is_own_bucket() => {
                    drop((place, permit));
                    refusals += 1;
                    if refusals > TRIES_AFTER_A_REFUSAL || self.patience.is_zero() {
                        return Err(error);
                    }
                    backoff.pause_after(error, Duration::MAX).await?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// A short query's requests never wait for the link, and nor do those too small to fill it.
    fn window_for(&self, demand: Demand) -> Option<&Window> {
        match demand.priority {
            _ if demand.bytes < SMALL_REQUEST_BYTES => None,
            Priority::Bulk if !demand.is_write => Some(&self.downloads),
            Priority::Background if demand.is_write => Some(&self.background_uploads),
            Priority::Interactive | Priority::Bulk | Priority::Background => None,
        }
    }

    pub fn explain(&self, path: &str, error: &object_store::Error) -> Error {
        use object_store::Error::*;
        let causes = || std::iter::successors(error.source(), |&cause| cause.source());
        let root_cause = || causes().last().map_or_else(|| error.to_string(), ToString::to_string);
        let explained = match (error, causes().find_map(|cause| cause.downcast_ref::<Error>())) {
            (_, Some(refusal)) => refusal.clone(),
            (NotFound { .. }, _) => return crate::missing(path),
            (AlreadyExists { .. } | Precondition { .. }, _) => {
                return ErrorKind::Conflict.with(format!("{path} was written by someone else"));
            }
            // What `object_store` finds wrong with a range, it says in words only.
            (Generic { store: "InMemory", .. }, _) => ErrorKind::Corrupt.with(root_cause()),
            (Generic { store: crate::local::STORE_NAME, .. }, _) => {
                local_error_kind(causes().find_map(|cause| cause.downcast_ref())).with(root_cause())
            }
            (Generic { .. }, _) => ErrorKind::StoreUnavailable.with(root_cause()),
            _ => ErrorKind::Configuration.with(root_cause()),
        };
        explained.context(format_args!("store {} failed on {path}", self.url))
    }
}

/// `cause` is what the system said of a local file, if it was asked.
fn local_error_kind(cause: Option<&std::io::Error>) -> ErrorKind {
    use std::io::ErrorKind::*;
    match cause.map(std::io::Error::kind) {
        Some(StorageFull | QuotaExceeded) => ErrorKind::DiskFull,
        // The path is at fault, or the way in which the folder is shared.
        None
        | Some(
            PermissionDenied | ReadOnlyFilesystem | NotADirectory | IsADirectory | AlreadyExists
            | InvalidFilename | InvalidInput,
        ) => ErrorKind::Configuration,
        Some(_) => ErrorKind::Io,
    }
}
