//! A query's life, from admission to its last row.

mod status;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use arrow::array::RecordBatch;
use crossdock_catalog::{Catalog, Table};
use crossdock_plan::{Query, TableRef};
use crossdock_protocol::{ClusterId, Epoch, Error, ErrorKind, QueryId, Result, Secret};
pub use crossdock_scheduler::{AttemptCause, AttemptState, WorkerState};
use crossdock_storage::Storage;
use futures::Stream;
pub use status::{AttemptStatus, QueryDetail, QueryState, QueryStatus, StageStatus, WorkerStatus};

pub struct CoordinatorConfig {
    /// Where workers connect.
    pub address: SocketAddr,
    pub folder: PathBuf,
    pub stores: Vec<String>,
    pub secret: Secret,
}

/// The version of each table that a query reads.
pub type Pinned = HashMap<TableRef, Arc<Table>>;

/// Overrides of the planner's sizes, for one query.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tuning {
    pub task_bytes: Option<u64>,
    pub broadcast_bytes: Option<u64>,
}

/// A cheap handle. The coordinator stops when the last one is dropped.
#[derive(Clone)]
pub struct Coordinator {
    catalog: Catalog,
    storage: Storage,
    cluster: ClusterId,
    epoch: Epoch,
    address: SocketAddr,
}

fn not_built<T>() -> Result<T> {
    Err(ErrorKind::Unsupported.with("the coordinator cannot run queries yet"))
}

impl Coordinator {
    /// Waits for the stores, takes the next epoch, and starts listening for workers.
    pub async fn start(_config: CoordinatorConfig) -> Result<Self> {
        not_built()
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Where workers connect, with the port filled in if it was 0.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Makes a statement visible and cancellable. Fails at once if the queue is full.
    pub fn begin(&self, _user: &str, _sql: &str) -> Result<QueryHandle> {
        not_built()
    }

    /// Ends a query with `reason`. Returns whether it was still in flight.
    pub fn cancel(&self, _query: QueryId, _reason: Error) -> bool {
        false
    }

    pub fn workers(&self) -> Vec<WorkerStatus> {
        Vec::new()
    }

    /// Those in flight and the most recent of those that have ended, oldest first.
    pub fn queries(&self) -> Vec<QueryStatus> {
        Vec::new()
    }

    pub fn query(&self, _query: QueryId) -> Option<QueryDetail> {
        None
    }

    /// Resolves if this coordinator must stop serving: it was replaced, or the stores lost their data.
    pub async fn deposed(&self) -> Error {
        std::future::pending().await
    }

    /// Fails the queries in flight, and deletes what they spooled.
    pub async fn shut_down(&self) {}
}

/// One statement. Dropping it before it has ended cancels it.
pub struct QueryHandle {
    control: QueryControl,
}

impl QueryHandle {
    pub fn id(&self) -> QueryId {
        self.control.id
    }

    pub fn control(&self) -> QueryControl {
        self.control.clone()
    }

    /// Awaits a step of the statement, such as pinning or binding, unless it is cancelled first.
    /// An error ends the statement.
    pub async fn attend<T>(&self, step: impl Future<Output = Result<T>>) -> Result<T> {
        step.await
    }

    pub fn tune(&mut self, _tuning: Tuning) {}

    /// Ends a statement that had no plan to run.
    pub fn succeed(self) {}

    /// Starts the query. It ends when its results do.
    pub fn run(self, _query: Query, _tables: Pinned) -> Results {
        Results { control: self.control }
    }

    /// The lines of `EXPLAIN`.
    pub async fn explain(self, _query: Query, _tables: Pinned) -> Result<Vec<String>> {
        not_built()
    }

    /// Runs the query, drops its rows, and returns the lines of `EXPLAIN ANALYZE`.
    pub async fn explain_analyze(self, _query: Query, _tables: Pinned) -> Result<Vec<String>> {
        not_built()
    }
}

/// Watches or cancels a query without owning it.
#[derive(Clone)]
pub struct QueryControl {
    id: QueryId,
}

impl QueryControl {
    pub fn id(&self) -> QueryId {
        self.id
    }

    /// Does nothing if the query has already ended.
    pub fn cancel(&self, _reason: Error) {}

    /// Resolves once the query has failed or been cancelled, and never if it succeeds.
    pub async fn failed(&self) -> Error {
        std::future::pending().await
    }
}

/// A query's rows, in order. The stream ends without an error only if the whole query succeeded.
/// Dropping it early cancels the query.
pub struct Results {
    control: QueryControl,
}

impl Results {
    pub fn control(&self) -> QueryControl {
        self.control.clone()
    }
}

impl Stream for Results {
    type Item = Result<RecordBatch>;

    fn poll_next(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        Poll::Ready(Some(not_built()))
    }
}
