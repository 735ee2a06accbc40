//! A store, a coordinator and a worker inside the test's own process.

use std::thread::JoinHandle;
use std::time::Duration;

use crossdock_coordinator::{Coordinator, CoordinatorConfig, STATEMENT_STACK_BYTES};
use crossdock_protocol::Secret;
use crossdock_resources::CheckpointFile;
use crossdock_session::{Database, Session};
use crossdock_store::TestStore;
use crossdock_worker::WorkerConfig;
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;

pub struct Cluster {
    pub node: Node,
    _store: TestStore,
}

/// A coordinator, with the worker that it may have been given.
pub struct Node {
    database: Database,
    drain: CancellationToken,
    worker: Option<JoinHandle<()>>,
    folders: [TempDir; 2],
}

pub fn runtime(threads: usize) -> Runtime {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).thread_stack_size(STATEMENT_STACK_BYTES).enable_all().build().unwrap()
}

pub async fn start_store() -> TestStore {
    let store = TestStore::in_memory().await;
    crossdock_coordinator::init(&[store.url()], &TestStore::secret()).await.unwrap();
    store
}

impl Cluster {
    pub async fn start() -> Self {
        let store = start_store().await;
        let mut node = Node::start(&store).await;
        node.start_worker().await;
        Self { node, _store: store }
    }
}

impl Node {
    /// It replaces any other coordinator of `store`.
    pub async fn start(store: &TestStore) -> Self {
        let folders = [tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap()];
        let coordinator = Coordinator::start(coordinator_config(store, &folders[0])).await.unwrap();
        let password = Secret::new("the password of a test");
        let history_retention = Duration::from_secs(3600);
        let database =
            Database::open(coordinator, Some(&password), None, history_retention, Default::default())
                .await
                .unwrap();
        Self { database, drain: CancellationToken::new(), worker: None, folders }
    }

    pub fn has_worker(&self) -> bool {
        self.worker.is_some()
    }

    pub async fn start_worker(&mut self) {
        let coordinator = self.database.coordinator();
        let config = worker_config(coordinator, &self.folders[1]);
        let drain = self.drain.clone();
        let run = move || _ = crossdock_worker::run(config, &drain).unwrap();
        let worker = self.worker.get_or_insert_with(|| std::thread::spawn(run));
        while coordinator.workers().is_empty() {
            assert!(!worker.is_finished(), "the worker did not start");
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    pub fn session(&self, name: &str) -> Session {
        let (user, _) = self.database.users().challenge(name);
        self.database.session(user.unwrap_or_else(|| panic!("there is no user {name}")))
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.drain.cancel();
        if let Some(worker) = self.worker.take() {
            worker.join().unwrap();
        }
    }
}

fn coordinator_config(store: &TestStore, folder: &TempDir) -> CoordinatorConfig {
    CoordinatorConfig {
        restore_revision: None,
        host_name: store.address().ip().to_string(),
        address: (store.address().ip(), 0).into(),
        folder: folder.path().into(),
        checkpoint_file: CheckpointFile::open(folder.path()).unwrap(),
        volume: None,
        worker_wait: std::time::Duration::from_secs(30),
        scaling_horizon: std::time::Duration::from_secs(60),
        stores: vec![store.url()],
        client_memory_bytes: 1 << 30,
        max_queries: 1000,
        making_room: Default::default(),
        reuses_results: true,
        allows_plain_rows: false,
        redactor: crossdock_session::without_literals,
        secret: TestStore::secret(),
        spool_limit_bytes: None,
    }
}

/// The memory ceiling is not enforced here, since this process lacks the worker's allocator.
fn worker_config(coordinator: &Coordinator, folder: &TempDir) -> WorkerConfig {
    WorkerConfig {
        result_port: None,
        host: coordinator.address().ip().to_string(),
        name: "worker".into(),
        machine: "machine".into(),
        folder: folder.path().into(),
        coordinators: vec![coordinator.address().to_string()],
        memory_bytes: 2 << 30,
        spill_bytes: None,
        copy_memory_bytes: None,
        drain_limit: Duration::from_secs(25),
        cache_bytes: None,
        cores: 2,
        secret: TestStore::secret(),
    }
}
