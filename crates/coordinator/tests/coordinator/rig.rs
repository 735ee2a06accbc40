//! A coordinator and a store for each test, and workers for it to steer.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Int64Type};
use bytes::Bytes;
use crossdock_batch::{BatchStream, from_flat};
use crossdock_coordinator::{Coordinator, CoordinatorConfig, Pinned, QueryControl, Results, Tuning};
use crossdock_exchange::{Destination, Exchange, Log, Writer, spool};
use crossdock_operators::{KeyFilters, Leaves};
use crossdock_plan::{
    Batches, Query, Relation, Scan, SortKey, Source, SourceId, TableRef, Task, WriteTarget,
};
use crossdock_protocol::messages::{
    Assignment, HEARTBEAT_INTERVAL, Heartbeat, Registration, ToCoordinator, ToWorker, Usage,
};
use crossdock_protocol::{AttemptId, Checkpoint, Manifest, Result, StageId, UserId};
use crossdock_resources::{AbortOnDropHandle, Resources, spawn};
use crossdock_storage::Storage;
use crossdock_store::TestStore;
use futures::TryStreamExt;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::mpsc;

const PATIENCE: Duration = Duration::from_secs(60);

pub struct Rig {
    pub coordinator: Coordinator,
    pub store: TestStore,
    pub folder: TempDir,
}

/// A store that holds a new cluster.
pub async fn new_store() -> TestStore {
    let store = TestStore::start().await;
    crossdock_coordinator::init(&[store.url()], &TestStore::secret()).await.unwrap();
    store
}

pub fn config(store: &TestStore, folder: &TempDir) -> CoordinatorConfig {
    CoordinatorConfig {
        restore_revision: None,
        host_name: "127.0.0.1".into(),
        address: (store.address().ip(), 0).into(),
        folder: folder.path().into(),
        checkpoint_file: crossdock_resources::CheckpointFile::open(folder.path()).unwrap(),
        volume: None,
        worker_wait: std::time::Duration::from_secs(30),
        scaling_horizon: std::time::Duration::from_secs(60),
        stores: vec![store.url()],
        client_memory_bytes: 8 << 30,
        max_queries: 1000,
        making_room: Default::default(),
        reuses_results: false,
        allows_plain_rows: false,
        redactor: |_, _, _| Default::default(),
        secret: TestStore::secret(),
        spool_limit_bytes: Some(1 << 30),
    }
}

impl Rig {
    pub async fn start() -> Self {
        let (store, folder) = (new_store().await, tempfile::tempdir().unwrap());
        Self { coordinator: Coordinator::start(config(&store, &folder)).await.unwrap(), store, folder }
    }

    pub async fn worker(&self) -> Puppet {
        Puppet::join(&self.coordinator, Registration { incarnation: fresh_number(), ..registration(None) })
            .await
            .unwrap()
    }

    /// Cuts the query into tasks of about 1000 rows.
    pub fn results(&self, user: &str, root: Relation) -> Results {
        let id = UserId(if user == "analyst" { 1 } else { 2 });
        let mut handle = self.coordinator.begin(user, id, "a test").unwrap();
        handle.tune(Tuning { task_bytes: Some(8000), ..Tuning::default() });
        handle.run(Query::of(root), Pinned::new())
    }

    pub fn results_of_one_task(&self, root: Relation) -> Results {
        let mut handle = self.coordinator.begin("analyst", UserId(1), "a test").unwrap();
        handle.tune(Tuning { task_bytes: Some(1 << 40), ..Tuning::default() });
        handle.run(Query::of(root), Pinned::new())
    }

    /// With a client that reads all of it.
    pub fn run(&self, root: Relation) -> (QueryControl, AbortOnDropHandle<Result<Vec<i64>>>) {
        let results = self.results("analyst", root);
        (results.control(), spawn(numbers(results)))
    }

    /// Loads a table of that many files. Returns a scan of it, and the table to pin.
    pub async fn table(&self, files: usize) -> (Relation, Pinned) {
        let (catalog, name) = (self.coordinator.catalog(), TableRef::current("public", "sevens"));
        let mut writer = crossdock_datafile::parquet_writer(Vec::new(), seven().schema()).unwrap();
        writer.write(&seven()).unwrap();
        writer.finish().unwrap();
        let bytes = std::mem::take(writer.output());
        let mut append = catalog.begin_load(&name).await.unwrap();
        for number in 0..files {
            let path = format!("{}/{number}.parquet", append.folder());
            self.store.storage().put(&path, bytes.clone().into()).await.unwrap();
            append.add_loaded_file(&path, bytes.len() as u64).await.unwrap();
        }
        append.commit().await.unwrap();
        let table = catalog.pin(&name).await.unwrap().unwrap();
        let scan = Scan {
            source: SourceId(0),
            table: name.clone(),
            files: table.files(),
            columns: table.columns().to_vec(),
            filter: None,
            output: vec![0],
        };
        (Relation::Scan(scan), Pinned::from([(name, table)]))
    }

    pub async fn spool(&self) -> Vec<String> {
        self.store.storage().list(spool::ROOT).await.unwrap().into_iter().map(|object| object.path).collect()
    }

    pub async fn until_the_spool_is_empty(&self) {
        until(async || self.spool().await.is_empty()).await;
    }
}

pub async fn numbers(results: Results) -> Result<Vec<i64>> {
    results.map_ok(|batch| batch.column(0).as_primitive::<Int64Type>().values().to_vec()).try_concat().await
}

/// The numbers from 0, in one stage.
pub fn series(count: u64) -> Relation {
    Relation::Series { start: 0, step: 1, count }
}

/// The numbers from 0 in order, in three stages.
pub fn sorted(count: u64) -> Relation {
    let input = Box::new(Relation::Series { start: count as i64 - 1, step: -1, count });
    Relation::Sort {
        input,
        keys: vec![SortKey { column: 0, descending: false, nulls_first: false }],
        limit: None,
    }
}

pub async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let deadline = tokio::time::Instant::now() + PATIENCE;
    while !condition().await {
        assert!(tokio::time::Instant::now() < deadline, "the condition never came about");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

fn fresh_number() -> u64 {
    static LAST: AtomicU64 = AtomicU64::new(0);
    LAST.fetch_add(1, Relaxed) + 1
}

pub fn registration(checkpoint: Option<Checkpoint>) -> Registration {
    let bytes = 1 << 30;
    Registration {
        host: "puppet".into(),
        name: "puppet".into(),
        machine: "puppet".into(),
        exchange_address: None,
        witness_address: None,
        result_location: None,
        incarnation: 0,
        cores: 2,
        budget_bytes: bytes,
        grantable_bytes: bytes,
        checkpoint,
        has_copied_folder: false,
        cancelled_writes: Vec::new(),
        oom_killed_incarnation: None,
    }
}

/// What a worker has been told of stages.
#[derive(Default)]
pub struct Known {
    plans: HashMap<StageId, Bytes>,
    /// Each log, and its length.
    logs: HashMap<StageId, (Log, u32)>,
}

impl Known {
    /// Keeps a plan or a part of a log, which must not have come before. Returns any order.
    pub fn absorb(&mut self, message: ToWorker) -> Option<ToWorker> {
        match message {
            ToWorker::Plan { stage, plan } => assert!(self.plans.insert(stage, plan).is_none()),
            ToWorker::Winners { stage, first, winners } => {
                let (log, version) = self.logs.entry(stage).or_default();
                assert_eq!(first, *version);
                *version += winners.len() as u32;
                log.extend(winners);
            }
            ToWorker::Homes { .. } | ToWorker::FileTail { .. } => {}
            ToWorker::Forget { ref stages } => {
                self.plans.retain(|stage, _| !stages.contains(stage));
                self.logs.retain(|stage, _| !stages.contains(stage));
                return Some(message);
            }
            order => return Some(order),
        }
        None
    }

    pub fn stages(&self) -> Vec<StageId> {
        self.plans.keys().copied().collect()
    }

    pub fn task(&self, assignment: &Assignment) -> Task {
        Task::decode(&self.plans[&assignment.attempt.task.stage], &assignment.portion).unwrap()
    }
}

/// A worker on strings. Dropping it closes its connection.
pub struct Puppet {
    outbox: mpsc::Sender<ToCoordinator>,
    orders: mpsc::Receiver<ToWorker>,
    deferred: Vec<Assignment>,
    muted: Arc<AtomicBool>,
    known: Arc<Mutex<Known>>,
    storage: Storage,
    _connection: AbortOnDropHandle<()>,
}

impl Puppet {
    pub async fn join(coordinator: &Coordinator, registration: Registration) -> Result<Self> {
        let (address, secret) = (coordinator.address().to_string(), TestStore::secret());
        let mut link = crossdock_link::connect::<ToCoordinator, ToWorker>(&address, &secret).await?;
        link.sender.send(&ToCoordinator::Register(registration)).await?;
        if let ToWorker::Refused(error) = link.receiver.receive().await? {
            return Err(error);
        }
        let ((outbox, mut outgoing), (inbox, orders)) = (mpsc::channel(1000), mpsc::channel(1000));
        let muted = Arc::new(AtomicBool::new(false));
        let (is_muted, mut beats) = (muted.clone(), tokio::time::interval(HEARTBEAT_INTERVAL));
        let known = Arc::new(Mutex::new(Known::default()));
        let learning = known.clone();
        let connection = spawn(async move {
            loop {
                let is_open = tokio::select! {
                    _ = beats.tick() => is_muted.load(Relaxed) || link.sender.send(&heartbeat(Vec::new())).await.is_ok(),
                    Some(message) = outgoing.recv() => link.sender.send(&message).await.is_ok(),
                    order = link.receiver.receive() => match order {
                        Ok(ToWorker::Lease { .. }) => true,
                        Ok(ToWorker::Remember { round, .. }) => link.sender.send(&ToCoordinator::Remembered { round }).await.is_ok(),
                        Ok(message) => {
                            let Some(order) = learning.lock().absorb(message) else { continue };
                            inbox.send(order).await.is_ok()
                        }
                        Err(_) => false,
                    },
                };
                if !is_open {
                    return;
                }
            }
        });
        Ok(Self {
            outbox,
            orders,
            deferred: Vec::new(),
            muted,
            known,
            storage: coordinator.storage().clone(),
            _connection: connection,
        })
    }

    pub fn mute(&self) {
        self.muted.store(true, Relaxed);
    }

    /// The next start or stop. `None` once the coordinator has closed the connection.
    pub async fn order(&mut self) -> Option<ToWorker> {
        tokio::time::timeout(PATIENCE, self.orders.recv()).await.expect("an order comes")
    }

    pub async fn assignment(&mut self) -> Assignment {
        match self.order().await {
            Some(ToWorker::Start(assignment)) => assignment,
            other => panic!("expected a start, not {other:?}"),
        }
    }

    /// Does the work, and puts its output in the spool however small it is.
    pub async fn execute(&self, assignment: &Assignment) -> Manifest {
        self.execute_as(assignment, self.task(assignment)).await.unwrap()
    }

    pub fn task(&self, assignment: &Assignment) -> Task {
        self.known.lock().task(assignment)
    }

    pub async fn execute_as(&self, assignment: &Assignment, task: Task) -> Result<Manifest> {
        let (storage, resources) = (self.storage.clone(), Resources::standalone(64 << 20));
        let Assignment { attempt, layout, .. } = *assignment;
        let Task { fragment, output, .. } = task.clone();
        let leaves = Arc::new(Exchanges {
            task,
            assignment: assignment.clone(),
            known: self.known.clone(),
            storage: storage.clone(),
            resources: resources.clone(),
        });
        let work = move || {
            let destination = Destination { layout, ..Destination::store(0, layout.partitions) };
            let mut writer = Writer::new(
                attempt,
                &fragment.types(),
                &output,
                destination,
                Exchange::new(storage.clone()),
                resources.clone(),
            )?;
            crossdock_operators::execute(&fragment, leaves, &resources)?
                .try_for_each(|batch| writer.write(&batch?.flatten()?))?;
            writer.finish()
        };
        tokio::task::spawn_blocking(work).await.unwrap()
    }

    pub async fn send(&self, message: ToCoordinator) {
        self.outbox.send(message).await.ok();
    }

    pub async fn report(&self, attempt: AttemptId, outcome: Result<Manifest>) {
        self.send(ToCoordinator::Finished {
            attempt,
            outcome,
            usage: Usage::default(),
            profile: Vec::new(),
            unreadable_input: None,
        })
        .await;
    }

    pub async fn complete(&self, assignment: &Assignment) {
        self.report(assignment.attempt, self.execute_as(assignment, self.task(assignment)).await).await;
    }

    /// Keeps an assignment for when it serves.
    pub fn defer(&mut self, assignment: Assignment) {
        self.deferred.push(assignment);
    }

    /// Behaves as a worker should, until the handle is dropped.
    pub fn serve(mut self) -> AbortOnDropHandle<()> {
        spawn(async move {
            for assignment in &self.deferred {
                self.complete(assignment).await;
            }
            while let Some(order) = self.orders.recv().await {
                if let ToWorker::Start(assignment) = order {
                    self.complete(&assignment).await;
                }
            }
        })
    }
}

pub fn heartbeat(spooled_bytes: Vec<(AttemptId, u64)>) -> ToCoordinator {
    let heartbeat = Heartbeat {
        number: 0,
        received: u64::MAX,
        vitals: Default::default(),
        pace: Default::default(),
        unreachable_stores: Vec::new(),
        suspect_files: Vec::new(),
        reaches_peers: true,
        draining: false,
        spooled_bytes,
        cpu_times: Vec::new(),
        stalled: Vec::new(),
        kept_stages: Vec::new(),
        known_stages: Vec::new(),
        is_short_of_room: false,
        room_bytes: 0,
        is_download_bound: false,
    };
    ToCoordinator::Heartbeat(heartbeat)
}

fn seven() -> RecordBatch {
    RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from(vec![7])) as ArrayRef)]).unwrap()
}

struct Exchanges {
    task: Task,
    assignment: Assignment,
    known: Arc<Mutex<Known>>,
    storage: Storage,
    resources: Resources,
}

impl Leaves for Exchanges {
    fn exchange(&self, source: SourceId, types: &[DataType]) -> Result<BatchStream> {
        let Source::Output { selection, subdivision: None } = &self.task.sources[&source] else {
            unreachable!()
        };
        let input = self.assignment.inputs.iter().find(|input| input.stage == selection.stage).unwrap();
        let source = crossdock_exchange::Source::new(
            &self.known.lock().logs[&input.stage].0,
            input.clone(),
            selection,
        )?;
        Ok(from_flat(crossdock_exchange::read(
            source,
            types,
            Exchange::new(self.storage.clone()),
            self.resources.clone(),
        )))
    }

    /// Every scan finds one row, which holds 7.
    fn scan(&self, _: &Scan, _: KeyFilters) -> Result<BatchStream> {
        Ok(Box::new(std::iter::once(Ok(seven().into()))))
    }

    fn write(&self, _: Batches, _: &WriteTarget) -> Result<Batches> {
        unreachable!("these tests write no tables")
    }
}
