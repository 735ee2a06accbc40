//! Talks to other workers: pushes parts of segments to them, and fetches parts from them.
//!
//! No request is ever repeated here. When one fails, its caller has another worker or the store to
//! turn to, and the worker that failed is avoided for a while. A request also ends as soon as the
//! coordinator says that its worker is silent or gone, which is sooner than any timeout could.

mod client;
mod directory;
mod server;
mod wire;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossdock_link::bulk::{BulkLinks, BulkStream};
use crossdock_protocol::messages::{PeerChange, PeerStatus};
use crossdock_protocol::{Epoch, SegmentId, WorkerId};
use crossdock_storage::Priority;
use crossdock_storage::window::Window;
use directory::{Contact, Directory};
use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
pub use server::serve;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{sleep, timeout};
pub(crate) use wire::Part;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::block::frame::Place;

/// How many requests of each kind may be under way. More would only share the same link, and each
/// would take longer. A short query's requests have places of their own, and so never wait for these.
const BULK_PUSHES: usize = 32;
const BULK_FETCHES: usize = 32;
const INTERACTIVE_REQUESTS: usize = 64;
const BACKGROUND_FETCHES: usize = 4;

/// Every worker pushes to every other, so what each has in flight is about what queues in front of each.
const PUSH_LATENCY: Duration = Duration::from_millis(80);
const MIN_PUSH_WINDOW_BYTES: u64 = 768 << 10;

/// A worker that moves bytes more slowly than this is treated as one that has failed.
const MIN_BYTES_PER_SECOND: f64 = 64e3;
const MIN_TRANSFER_PATIENCE: Duration = Duration::from_secs(5);

/// A request that takes this long makes us ask whether the fault is our own.
const DOUBT_AFTER: Duration = Duration::from_millis(700);
const PROBED_WORKERS: usize = 8;
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
const PROBE_PAUSE: Duration = Duration::from_millis(500);

const CONNECTIONS_OPENED_AT_ONCE: usize = 8;

pub struct Peers {
    links: BulkLinks,
    epoch: Epoch,
    /// `None` on the coordinator.
    own_id: Option<WorkerId>,
    directory: watch::Sender<Arc<Directory>>,
    push_window: Window,
    bulk_pushes: Semaphore,
    bulk_fetches: Semaphore,
    interactive_requests: Semaphore,
    background_fetches: Semaphore,
    /// The id of the worker that was last chosen as a spare. They take turns.
    last_spare: AtomicU64,
    last_success: Mutex<Instant>,
    doubt: Notify,
    is_isolated: AtomicBool,
}

/// What a worker says to one [`Part`].
pub(crate) enum Answer {
    Found(Bytes),
    NotHere,
    NotInStore,
}

impl Peers {
    /// It knows no worker until it is told of some.
    pub fn new(links: BulkLinks, epoch: Epoch, own_id: Option<WorkerId>) -> Arc<Self> {
        Arc::new(Self {
            links,
            epoch,
            own_id,
            directory: watch::Sender::default(),
            push_window: Window::new(PUSH_LATENCY, MIN_PUSH_WINDOW_BYTES),
            bulk_pushes: Semaphore::new(BULK_PUSHES),
            bulk_fetches: Semaphore::new(BULK_FETCHES),
            interactive_requests: Semaphore::new(INTERACTIVE_REQUESTS),
            background_fetches: Semaphore::new(BACKGROUND_FETCHES),
            last_spare: AtomicU64::new(own_id.map_or(0, |id| id.0)),
            last_success: Mutex::new(Instant::now()),
            doubt: Notify::new(),
            is_isolated: AtomicBool::new(false),
        })
    }

    pub fn update(&self, changes: &[PeerChange]) {
        let mut directory = Directory::clone(&self.directory());
        changes.iter().for_each(|&change| directory.apply(change));
        self.directory.send_replace(Arc::new(directory));
    }

    /// False while this node reaches none of the other workers, as [`Self::watch`] finds.
    pub fn are_reachable(&self) -> bool {
        !self.is_isolated.load(Relaxed)
    }

    /// After a slow or failed request, finds out whether any worker still answers. It never returns.
    pub async fn watch(self: Arc<Self>) {
        loop {
            if self.are_reachable() {
                self.doubt.notified().await;
            }
            let has_succeeded_lately = self.last_success.lock().elapsed() < PROBE_PAUSE;
            let is_isolated = !has_succeeded_lately && !self.any_answers().await;
            let was_isolated = self.is_isolated.swap(is_isolated, Relaxed);
            if is_isolated && !was_isolated {
                tracing::warn!("no other worker can be reached, so output goes to the store");
            }
            sleep(PROBE_PAUSE).await;
        }
    }

    /// True also if there is nobody to ask.
    async fn any_answers(&self) -> bool {
        let directory = self.directory();
        let is_alive = |contact: &&Contact| contact.peer.status != PeerStatus::Silent;
        let mut others: Vec<_> = directory
            .iter()
            .filter(is_alive)
            .filter(|contact| Some(contact.peer.id) != self.own_id)
            .collect();
        if others.is_empty() {
            return true;
        }
        rand::seq::SliceRandom::shuffle(&mut others[..], &mut rand::rng());
        let pings = others.into_iter().take(PROBED_WORKERS).map(|contact| Box::pin(self.ping(contact)));
        matches!(timeout(PROBE_TIMEOUT, futures::future::select_ok(pings)).await, Ok(Ok(_)))
    }

    pub(crate) fn own_id(&self) -> Option<WorkerId> {
        self.own_id
    }

    fn directory(&self) -> Arc<Directory> {
        self.directory.borrow().clone()
    }

    /// What a caller must ask for to be let in by `worker`.
    fn name_of(&self, worker: WorkerId) -> u128 {
        u128::from(self.epoch.0) << 64 | u128::from(worker.0)
    }

    /// Tells whether a copy on a given worker would outlast this worker's machine.
    pub(crate) fn second_copy_test(&self) -> impl Fn(WorkerId) -> bool + use<> {
        let directory = self.directory();
        let own = self.own_id.and_then(|id| directory.get(id)).filter(|_| self.are_reachable());
        let own_machine = own.map(|own| own.peer.machine);
        move |worker| match (own_machine, directory.get(worker)) {
            (Some(machine), Some(contact)) => contact.peer.machine != machine && contact.takes_copies(),
            _ => false,
        }
    }

    /// A worker for a second copy that has no home, or cannot go there.
    pub(crate) fn next_spare(&self) -> Option<WorkerId> {
        let is_suitable = self.second_copy_test();
        let directory = self.directory();
        let mut in_turn =
            directory.after(WorkerId(self.last_spare.load(Relaxed))).map(|contact| contact.peer.id);
        let spare = in_turn.find(|&worker| is_suitable(worker))?;
        self.last_spare.store(spare.0, Relaxed);
        Some(spare)
    }

    /// The worker that every reader asks to restore this segment, chosen by rendezvous hashing.
    pub(crate) fn restorer_of(&self, segment: SegmentId) -> Option<WorkerId> {
        let directory = self.directory();
        let seed = Place::start_of(segment).as_number();
        let well = directory.iter().filter(|contact| contact.peer.status == PeerStatus::Well);
        well.map(|contact| contact.peer.id).max_by_key(|id| xxh3_64_with_seed(&id.0.to_le_bytes(), seed))
    }

    /// Each worker begins with the one after itself. Otherwise they would all call the same one at once.
    pub(crate) fn in_own_order<T>(
        &self,
        mut by_worker: BTreeMap<WorkerId, T>,
    ) -> impl Iterator<Item = (WorkerId, T)> + use<T> {
        let later = by_worker.split_off(&self.own_id.unwrap_or(WorkerId(0)));
        later.into_iter().chain(by_worker)
    }

    /// Opens a connection to each of these workers that has never been called, ahead of the first push.
    pub(crate) async fn connect_to(&self, workers: &[WorkerId]) {
        let is_suitable = self.second_copy_test();
        let directory = self.directory();
        let contacts =
            workers.iter().filter(|&&id| is_suitable(id)).filter_map(|&id| Some((id, directory.get(id)?)));
        let contacts: Vec<_> =
            self.in_own_order(contacts.collect()).map(|(_, contact)| contact.clone()).collect();
        let call = |contact: Contact| async move {
            if contact.claim_first_call() {
                // If it fails, so will the push, which deals with that.
                let _ = self.ping(&contact).await;
            }
        };
        stream::iter(contacts).for_each_concurrent(CONNECTIONS_OPENED_AT_ONCE, call).await;
    }

    /// Returns whether `worker` now holds those ranges of the segment. `chunks` are their bytes.
    pub(crate) async fn push(
        &self,
        worker: WorkerId,
        segment: SegmentId,
        ranges: Vec<Range<u32>>,
        chunks: &[Bytes],
        priority: Priority,
    ) -> bool {
        let places =
            if priority == Priority::Interactive { &self.interactive_requests } else { &self.bulk_pushes };
        let _place = places.acquire().await;
        let bytes: usize = chunks.iter().map(Bytes::len).sum();
        let admission = (priority != Priority::Interactive).then(|| self.push_window.admit(bytes as u64));
        let in_window = OptionFuture::from(admission).await;
        let Some(contact) = self.directory().get(worker).filter(|contact| contact.takes_copies()).cloned()
        else {
            return false;
        };
        let patience = patience_for(bytes);
        let push = self.call(&contact, |stream| client::push(stream, segment, ranges, chunks));
        let outcome = self.supervise(&contact, patience, push).await;
        if let Some(place) = in_window.filter(|_| outcome.is_some()) {
            place.delivered();
        }
        if outcome == Some(false) {
            contact.record_refusal();
        }
        outcome == Some(true)
    }

    /// `None` if the worker has failed. Otherwise an answer for each part.
    pub(crate) async fn fetch(
        &self,
        worker: WorkerId,
        parts: Vec<Part>,
        priority: Priority,
    ) -> Option<Vec<Answer>> {
        let places = match priority {
            Priority::Interactive => &self.interactive_requests,
            Priority::Bulk => &self.bulk_fetches,
            Priority::Background => &self.background_fetches,
        };
        let _place = places.acquire().await;
        let is_possible = self.are_reachable() || Some(worker) == self.own_id;
        let contact =
            self.directory().get(worker).filter(|contact| is_possible && contact.is_worth_asking())?.clone();
        let bytes = |part: &Part| part.restore_bytes.map_or(part.range.len(), |bytes| bytes as usize);
        let patience = patience_for(parts.iter().map(bytes).sum());
        let needs_the_store = parts.iter().any(|part| part.restore_bytes.is_some());
        let fetch = self.call(&contact, |stream| client::fetch(stream, parts));
        tokio::select! {
            answers = self.supervise(&contact, patience, fetch) => answers,
            // A worker that has lost the store would keep trying it for minutes.
            () = self.until_unwell(worker), if needs_the_store => None,
        }
    }

    async fn until_unwell(&self, worker: WorkerId) {
        let is_well = |contact: &Contact| contact.peer.status == PeerStatus::Well;
        let mut directory = self.directory.subscribe();
        let _ = directory.wait_for(|directory| !directory.get(worker).is_some_and(is_well)).await;
    }

    async fn ping(&self, contact: &Contact) -> io::Result<()> {
        self.call(contact, client::ping).await
    }

    /// Carries out one request on an idle or new connection. If this is dropped, so is the connection.
    async fn call<T, Work>(
        &self,
        contact: &Contact,
        request: impl FnOnce(BulkStream) -> Work,
    ) -> io::Result<T>
    where
        Work: Future<Output = io::Result<(BulkStream, T)>>,
    {
        let stream = match contact.take_stream() {
            Some(stream) => stream,
            None => {
                let opening = self.links.open(contact.peer.address, self.name_of(contact.peer.id));
                Box::pin(opening).await.map_err(io::Error::other)?
            }
        };
        let (stream, answer) = request(stream).await?;
        contact.return_stream(stream);
        if Some(contact.peer.id) != self.own_id {
            *self.last_success.lock() = Instant::now();
        }
        Ok(answer)
    }

    /// Gives up on a request that outlasts `patience`, or whose worker the coordinator has lost.
    async fn supervise<T>(
        &self,
        contact: &Contact,
        patience: Duration,
        request: impl Future<Output = io::Result<T>>,
    ) -> Option<T> {
        let id = contact.peer.id;
        let mut directory = self.directory.subscribe();
        let is_lost = |directory: &Arc<Directory>| !directory.get(id).is_some_and(Contact::is_serving);
        let too_long = async {
            sleep(DOUBT_AFTER).await;
            self.doubt.notify_one();
            sleep(patience).await;
        };
        let error = tokio::select! {
            biased;
            outcome = request => match outcome {
                Ok(answer) => return Some(answer),
                Err(error) => error,
            },
            _ = directory.wait_for(is_lost) => return None,
            () = too_long => io::Error::other("it is too slow"),
        };
        tracing::info!(worker = %id, %error, "avoiding a worker for a while");
        contact.record_failure();
        self.doubt.notify_one();
        None
    }
}

fn patience_for(bytes: usize) -> Duration {
    MIN_TRANSFER_PATIENCE + Duration::from_secs_f64(bytes as f64 / MIN_BYTES_PER_SECOND)
}
