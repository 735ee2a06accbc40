//! Sends one result over several connections at once, in order.
//!
//! The result is cut into consecutive *parts*, each of which is one Flight endpoint. ADBC opens all endpoints at once,
//! takes five messages from each, and hands them on in order. So a part is five messages, and neighbouring parts travel
//! on different connections. The size of the result is not known when its endpoints must be named. There is therefore
//! a fixed number: those past its end are empty, and the last takes whatever is left.
//!
//! The last endpoint is the end-of-result record. It ends well only once the query has succeeded and every other part
//! has been taken whole. A part that is dropped or never asked for fails the rest, and cancels the query.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, SystemTime};

use arrow::datatypes::SchemaRef;
use arrow_flight::sql::Any;
use arrow_flight::{FlightData, FlightEndpoint, Ticket};
use crossdock_coordinator::Allowance;
use crossdock_protocol::{Error, ErrorKind, Result, UserId};
use crossdock_resources::{AbortOnDropHandle, spawn};
use crossdock_session::Rows;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use prost::Message;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;
use uuid::Uuid;

use super::options::Options;
use super::results::{self, Batches, Messages};
use crate::portable::schema_of;

const TICKET_TYPE: &str = "crossdock.ResultPart";
const MESSAGES_IN_A_PART: usize = 5;
/// All are open at once, so this must be less than the calls that one connection may have.
const PARTS_FOR_EACH_CONNECTION: usize = 48;
/// How much may be encoded and waiting for its connection.
const QUEUED_BYTES: usize = 64 << 20;
/// How long the part whose turn has come may go without being asked for.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(30);

/// The results that are being sent in parts. All connections share it.
pub struct PartedResults {
    results: Mutex<HashMap<Uuid, PartedResult>>,
    /// A successor would not know their tickets, so a handover waits for them.
    under_way: TaskTracker,
}

/// The further connections that one client opens for parts. They carry one result at a time. The later parts of several
/// would take all the calls that a connection may have, and then wait for earlier parts that cannot be asked for.
pub struct PartConnections(Arc<Semaphore>);

impl PartConnections {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(1)))
    }

    /// `None` while another result has them.
    fn reserve(&self) -> Option<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_owned().ok()
    }
}

struct PartedResult {
    owner: UserId,
    began: SystemTime,
    schema: SchemaRef,
    /// `None` for a part that has been asked for.
    unclaimed: Vec<Option<Part>>,
    _sending: AbortOnDropHandle<()>,
    _place: TaskTrackerToken,
}

enum Item {
    /// With its share of `QUEUED_BYTES`.
    Message(Box<FlightData>, OwnedSemaphorePermit),
    End,
}

/// The receiving end of a part.
struct Part {
    items: mpsc::Receiver<Item>,
    claimed: oneshot::Sender<()>,
    /// Is dropped unused if the part is not read to its end.
    taken: oneshot::Sender<()>,
    failure: Arc<OnceLock<Error>>,
}

/// What the sending side hears of a part.
struct Receipts {
    claimed: oneshot::Receiver<()>,
    taken: oneshot::Receiver<()>,
}

impl PartedResults {
    pub fn new(under_way: TaskTracker) -> Self {
        Self { results: Mutex::default(), under_way }
    }

    /// `None` once a handover has begun. The result is then sent whole, which any coordinator can do.
    pub fn reserve(&self) -> Option<TaskTrackerToken> {
        let is_open = || !self.under_way.is_closed();
        is_open().then(|| self.under_way.token()).filter(|_| is_open())
    }

    /// Runs the query until it is known whether the result has more than one part, and returns its endpoints.
    pub async fn start(
        self: &Arc<Self>,
        place: TaskTrackerToken,
        rows: Rows,
        options: &Options,
        owner: UserId,
        allowance: &Allowance,
        connections: &PartConnections,
    ) -> Result<Vec<FlightEndpoint>> {
        let began = crossdock_storage::clock::now();
        let schema = schema_of(rows.columns());
        let charge = allowance.charge(QUEUED_BYTES)?;
        let mut later = results::encode(rows, options, allowance)?.fuse();
        let first: Vec<_> = later.by_ref().take(MESSAGES_IN_A_PART + 1).try_collect().await?;
        let reservation = if later.is_done() { None } else { connections.reserve() };
        let count =
            if reservation.is_none() { 1 } else { options.locations.len() * PARTS_FOR_EACH_CONNECTION };
        let messages = stream::iter(first).map(Ok).chain(later).boxed();

        let failure = Arc::new(OnceLock::new());
        let (mut senders, mut receipts, mut unclaimed) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..count {
            let (sender, items) = mpsc::channel(MESSAGES_IN_A_PART + 1);
            let (claimed, heard_claimed) = oneshot::channel();
            let (taken, heard_taken) = oneshot::channel();
            senders.push(sender);
            receipts.push(Receipts { claimed: heard_claimed, taken: heard_taken });
            unclaimed.push(Some(Part { items, claimed, taken, failure: failure.clone() }));
        }
        let id = Uuid::new_v4();
        let registry = Arc::downgrade(self);
        // The lock is taken first, so that the task cannot remove its entry before that is there.
        let mut results = self.results.lock();
        let sending = spawn(async move {
            let others_are_taken = Notify::new();
            let sent = tokio::try_join!(
                deal(messages, &senders, &others_are_taken),
                follow(receipts, &others_are_taken)
            );
            if let Err(error) = sent {
                failure.get_or_init(|| error);
            }
            drop((charge, reservation));
            forget(&registry, id);
        });
        results
            .insert(id, PartedResult { owner, began, schema, unclaimed, _sending: sending, _place: place });

        let locations = options.locations.iter().cycle().take(count);
        let endpoints = locations.zip(0u32..).map(|(location, number)| {
            let value = [&id.as_bytes()[..], &number.to_le_bytes()].concat();
            let ticket = Any { type_url: TICKET_TYPE.to_owned(), value: value.into() };
            let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(ticket.encode_to_vec()));
            // Without a location, the client uses the connection that it has.
            if count == 1 { endpoint } else { endpoint.with_location(location) }
        });
        Ok(endpoints.collect())
    }

    /// Whether a result is being sent that `user` asked for before `moment`.
    pub fn has_one_from_before(&self, user: UserId, moment: SystemTime) -> bool {
        self.results.lock().values().any(|result| result.owner == user && result.began <= moment)
    }

    /// Each part can be claimed once, and only by the user whose query it is.
    pub fn claim(&self, ticket: &Any, user: UserId) -> Result<Messages> {
        let claim = || {
            let (id, number) = ticket.value.split_first_chunk().filter(|_| ticket.type_url == TICKET_TYPE)?;
            let number = u32::from_le_bytes(number.try_into().ok()?) as usize;
            let mut results = self.results.lock();
            let result = results.get_mut(&Uuid::from_bytes(*id)).filter(|result| result.owner == user)?;
            Some((result.schema.clone(), result.unclaimed.get_mut(number)?.take()?))
        };
        let (schema, part) = claim().ok_or_else(|| {
            let error = ErrorKind::UndefinedObject
                .with("that ticket is unknown, has been used, or its query has failed");
            error.with_hint("See system.queries, and send the query again.")
        })?;
        Ok(results::send(&schema, part.read()))
    }
}

fn forget(registry: &Weak<PartedResults>, id: Uuid) {
    if let Some(registry) = registry.upgrade() {
        registry.results.lock().remove(&id);
    }
}

/// Fills one part after another.
async fn deal(messages: Batches, parts: &[mpsc::Sender<Item>], others_are_taken: &Notify) -> Result<()> {
    let room = Arc::new(Semaphore::new(QUEUED_BYTES));
    let mut messages = messages.fuse();
    for (number, part) in parts.iter().enumerate() {
        let is_last = number + 1 == parts.len();
        let mut own = messages.by_ref().take(if is_last { usize::MAX } else { MESSAGES_IN_A_PART });
        while let Some(message) = own.try_next().await? {
            let bytes = message.data_body.len().min(QUEUED_BYTES) as u32;
            let share = room.clone().acquire_many_owned(bytes).await.map_err(|_| abandoned())?;
            part.send(Item::Message(Box::new(message), share)).await.map_err(|_| abandoned())?;
        }
        if is_last {
            others_are_taken.notified().await;
        }
        part.send(Item::End).await.map_err(|_| abandoned())?;
    }
    Ok(())
}

/// Waits for the client to take one part after another.
async fn follow(receipts: Vec<Receipts>, others_are_taken: &Notify) -> Result<()> {
    let count = receipts.len();
    for (number, Receipts { claimed, taken }) in receipts.into_iter().enumerate() {
        if number + 1 == count {
            others_are_taken.notify_one();
        }
        if crossdock_resources::timeout_unpaused(CLAIM_TIMEOUT, claimed).await.is_none() {
            let message = format!("the client did not ask for part {} of the result", number + 1);
            return Err(ErrorKind::Cancelled.with(message));
        }
        taken.await.map_err(|_| abandoned())?;
    }
    Ok(())
}

impl Part {
    fn read(self) -> Batches {
        let Self { items, claimed, taken, failure } = self;
        _ = claimed.send(());
        let messages =
            stream::try_unfold((items, taken, failure), |(mut items, taken, failure)| async move {
                match items.recv().await {
                    Some(Item::Message(message, _share)) => Ok(Some((*message, (items, taken, failure)))),
                    Some(Item::End) => {
                        _ = taken.send(());
                        Ok(None)
                    }
                    None => Err(failure.get().cloned().unwrap_or_else(abandoned)),
                }
            });
        messages.boxed()
    }
}

fn abandoned() -> Error {
    ErrorKind::Cancelled.with("a part of the result was abandoned")
}
