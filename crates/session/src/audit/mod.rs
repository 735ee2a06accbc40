//! The audit trail: who did what, from where, to which objects, and how it ended.
//!
//! Recording an [`Event`] only puts it in a queue. `files` writes the queue to the store every few seconds,
//! and `system.audit` reads those files as any table is read, on the workers.

mod files;
mod requests;

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, SystemTime};

use crossdock_catalog::{Object, Table, Transaction};
use crossdock_coordinator::Coordinator;
use crossdock_protocol::{Error, QueryId, Result, UserId};
use crossdock_resources::{AbortOnDropHandle, essential, spawn};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use self::files::Files;
use crate::{Outcome, Statement, User};

/// In the schema `system`. Only administrators may read them, or views that they own.
pub(crate) const TABLES: [&str; 2] = ["audit", "history"];

/// The query of `system.history`.
pub(crate) const HISTORY: &str = "SELECT query_id, started_at, user_name, address, sql, objects, sqlstate, error, \
    elapsed_seconds, cpu_seconds, input_bytes, result_rows FROM system.audit WHERE query_id IS NOT NULL";

const MAX_TEXT_BYTES: usize = 8 << 10;

#[derive(Clone)]
pub(crate) struct Event {
    started: SystemTime,
    elapsed: Duration,
    action: &'static str,
    user: String,
    /// `None` unless they have proved who they are.
    sender: Option<UserId>,
    address: Option<IpAddr>,
    objects: Vec<String>,
    sql: Option<String>,
    error: Option<Error>,
    query: Option<QueryId>,
    cpu: Option<Duration>,
    input_bytes: u64,
    result_rows: u64,
}

/// A cheap handle; clones share everything.
#[derive(Clone)]
pub struct Audit {
    coordinator: Coordinator,
    files: Arc<Files>,
    _writer: Arc<AbortOnDropHandle<()>>,
}

/// Something that is under way. It enters the trail when this is dropped, however it ended.
pub struct Entry {
    audit: Audit,
    event: Event,
    /// Shared with whatever finds out which queries are involved.
    pub(crate) details: Details,
    /// Those on which a right has been required.
    touched: Arc<Mutex<BTreeSet<Object>>>,
}

#[derive(Clone, Default)]
pub(crate) struct Details {
    pub queries: Arc<Mutex<Vec<QueryId>>>,
}

impl Audit {
    pub(crate) fn start(coordinator: Coordinator, retention: Duration) -> Self {
        let files = Arc::new(Files::new(&coordinator, retention));
        let writer = spawn(essential(files.clone().keep_writing()));
        Self { coordinator, files, _writer: Arc::new(writer) }
    }

    /// For a login that failed, whose name may be nobody's.
    pub(crate) fn begin_as(&self, action: &'static str, name: &str, address: Option<IpAddr>) -> Entry {
        let event = Event {
            started: SystemTime::now(),
            elapsed: Duration::ZERO,
            action,
            user: name.to_owned(),
            sender: None,
            address,
            objects: Vec::new(),
            sql: None,
            error: None,
            query: None,
            cpu: None,
            input_bytes: 0,
            result_rows: 0,
        };
        Entry { audit: self.clone(), event, details: Details::default(), touched: Arc::default() }
    }

    pub fn begin(&self, action: &'static str, user: &User) -> Entry {
        let mut entry = self.begin_as(action, &user.name, user.address);
        entry.event.sender = Some(user.id);
        entry
    }

    /// Call this before each request of a user's. It returns at once unless they are flooding the trail.
    pub async fn wait_for_room(&self, user: &User) {
        self.files.wait_for_room(user.id).await;
    }

    /// Returns once all that has been recorded is in the store.
    pub async fn flush(&self) -> Result<()> {
        self.files.flush().await
    }

    /// With everything that has ended so far.
    pub(crate) async fn table(&self) -> Result<Option<Arc<Table>>> {
        self.flush().await?;
        self.files.table().await
    }
}

pub(crate) fn empty_table() -> Result<arrow::array::RecordBatch> {
    files::batch_of(&[])
}

impl Entry {
    pub(crate) fn of_statement(mut self, statement: &Statement) -> Self {
        self.event.sql = Some(shortened(&statement.text_without_secrets()));
        self
    }

    /// The entry names every object on which the transaction's actor is asked for a right.
    pub fn watching(mut self, transaction: &Transaction) -> Self {
        self.touched = transaction.actor().map(|actor| actor.touched.clone()).unwrap_or_default();
        self
    }

    /// A statement lasts until its rows have been sent, or have come.
    pub(crate) fn until_end_of(self, mut outcome: Outcome) -> Outcome {
        match &mut outcome {
            Outcome::Rows(rows) | Outcome::Copy(rows, _) if rows.query.is_some() => {
                let batches = std::mem::replace(&mut rows.batches, stream::empty().boxed());
                let mut entry = Some(self);
                let end = stream::poll_fn(move |_| {
                    entry.take();
                    Poll::Ready(None)
                });
                rows.batches = batches.chain(end).boxed();
            }
            Outcome::CopyIn(load, _) => load.entry = Some(self),
            _ => {}
        }
        outcome
    }

    pub fn of_object(mut self, object: impl ToString) -> Self {
        self.event.objects.push(recorded(&object.to_string()));
        self
    }

    /// Notes the error, if there is one, and hands the outcome back.
    pub fn note<T>(&mut self, outcome: Result<T>) -> Result<T> {
        outcome.inspect_err(|error| self.note_error(error))
    }

    pub fn note_error(&mut self, error: &Error) {
        self.event.error = Some(error.kind.with(recorded(&error.message)));
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let mut event = self.event.clone();
        event.elapsed = event.started.elapsed().unwrap_or_default();
        event.objects.extend(self.touched.lock().iter().map(|object| recorded(&object.to_string())));
        // A statement that changes a table may run several queries. The last one stands for it.
        for status in
            self.details.queries.lock().iter().filter_map(|&id| self.audit.coordinator.query_status(id))
        {
            event.query = Some(status.id);
            event.cpu = Some(event.cpu.unwrap_or_default() + status.usage.cpu);
            event.input_bytes += status.usage.input_bytes;
            event.result_rows = status.result_rows;
            if self.event.error.is_none() {
                event.error = status.error.map(|error| error.kind.with(recorded(&error.message)));
            }
        }
        self.audit.files.push(event);
    }
}

impl Event {
    fn bytes(&self) -> usize {
        let texts =
            self.objects.iter().chain(&self.sql).chain(self.error.as_ref().map(|error| &error.message));
        size_of::<Self>() + self.user.len() + texts.map(String::len).sum::<usize>()
    }
}

/// An object's name or an error's message, either of which may repeat a URL that a client gave.
fn recorded(text: &str) -> String {
    shortened(&crossdock_sql::with_urls_masked(text))
}

fn shortened(text: &str) -> String {
    text[..text.floor_char_boundary(MAX_TEXT_BYTES)].to_owned()
}
