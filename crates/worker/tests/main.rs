//! A real worker against a scripted coordinator: what it says, and when it stops by itself.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread::JoinHandle;

use arrow::datatypes::DataType;
use bytes::Bytes;
use crossdock_link::{Connection, Listener};
use crossdock_plan::{
    Aggregate, AggregatePhase, Expression, ExpressionKind, Partitioning, Portion, Relation, Source,
    StagePlan, Task,
};
use crossdock_protocol::messages::{
    Assignment, Heartbeat, Placement, Registration, Stores, ToCoordinator, ToWorker, Welcome,
};
use crossdock_protocol::{
    AttemptId, Checkpoint, ClusterId, CopyOrder, CopyTarget, Epoch, ErrorKind, Input, Layout, Manifest,
    Producers, QueryId, Relay, Result, Secret, Selection, Weight, Winner, WorkerId,
};
use crossdock_worker::{Ending, WorkerConfig};
use tokio_util::sync::CancellationToken;

const CHECKPOINT: Checkpoint = Checkpoint {
    cluster: ClusterId(uuid::Uuid::from_u128(7)),
    timeline: crossdock_protocol::Timeline::FIRST,
    epoch: Epoch(1),
    revision: 1,
    coordinator: uuid::Uuid::nil(),
};

const HANG_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(50);

struct Rig {
    listener: Listener<ToWorker, ToCoordinator>,
    drain: CancellationToken,
    worker: JoinHandle<Result<Ending>>,
    _folder: tempfile::TempDir,
}

/// The coordinator's end of one registration.
struct Link(Connection<ToWorker, ToCoordinator>);

impl Rig {
    async fn start() -> Self {
        let secret = Secret::new("a secret");
        let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), secret.clone()).await.unwrap();
        let (folder, drain) = (tempfile::tempdir().unwrap(), CancellationToken::new());
        let config = WorkerConfig {
            result_port: None,
            host: "127.0.0.1".into(),
            name: "the only one".into(),
            machine: "here".into(),
            folder: folder.path().into(),
            coordinators: vec![listener.address().to_string()],
            memory_bytes: 1 << 30,
            spill_bytes: None,
            copy_memory_bytes: None,
            drain_limit: std::time::Duration::from_secs(25),
            cache_bytes: None,
            cores: 1,
            secret,
        };
        let signal = drain.clone();
        let worker = std::thread::spawn(move || crossdock_worker::run(config, &signal));
        Self { listener, drain, worker, _folder: folder }
    }

    /// The next connection that is no sentinel, and its first message.
    async fn accept(&mut self) -> (Link, ToCoordinator) {
        loop {
            let mut link = Link(self.listener.accept().await);
            match link.0.receiver.receive().await {
                Ok(ToCoordinator::Sentinel { .. }) | Err(_) => {}
                Ok(message) => return (link, message),
            }
        }
    }

    /// The worker is told of a store that does not exist. Small outputs never need one.
    async fn welcome(&mut self) -> (Link, Registration) {
        // A worker whose lease has lapsed first asks to keep its registration.
        let (mut link, registration) = loop {
            if let (link, ToCoordinator::Register(registration)) = self.accept().await {
                break (link, registration);
            }
        };
        let stores = Stores { urls: vec!["http://127.0.0.1:1".into()], identities: vec![None] };
        link.send(ToWorker::Welcome(Welcome {
            worker: WorkerId(1),
            checkpoint: CHECKPOINT,
            stores,
            encrypts_exchange: false,
        }))
        .await;
        (link, registration)
    }
}

impl Link {
    async fn send(&mut self, message: ToWorker) {
        self.0.sender.send(&message).await.unwrap();
    }

    async fn start(&mut self, number: u32, plan: Bytes) {
        self.start_as(assignment(number), plan).await;
    }

    async fn start_as(&mut self, assignment: Assignment, plan: Bytes) {
        self.send(ToWorker::Plan { stage: assignment.attempt.task.stage, plan }).await;
        self.send(ToWorker::Start(assignment)).await;
    }

    /// The next message. A heartbeat is answered with a lease.
    async fn serve(&mut self) -> Result<ToCoordinator> {
        let message = self.0.receiver.receive().await?;
        if let ToCoordinator::Heartbeat(Heartbeat { number, .. }) = message {
            self.0.sender.send(&lease(number)).await?;
        }
        Ok(message)
    }

    async fn outcome_of(&mut self, number: u32) -> Result<Manifest> {
        loop {
            if let ToCoordinator::Finished { attempt: finished, outcome, .. } = self.serve().await.unwrap() {
                assert_eq!(finished, attempt(number));
                return outcome;
            }
        }
    }

    async fn heartbeat_where(&mut self, condition: impl Fn(&Heartbeat) -> bool) {
        while !matches!(self.serve().await.unwrap(), ToCoordinator::Heartbeat(beat) if condition(&beat)) {}
    }
}

fn lease(heartbeat: u64) -> ToWorker {
    ToWorker::Lease { heartbeat, received: 0, must_stay: false, unclaimed: Vec::new() }
}

fn attempt(number: u32) -> AttemptId {
    QueryId { epoch: Epoch(1), number: 1 }.stage(number).task(0).attempt(0)
}

fn assignment(number: u32) -> Assignment {
    Assignment {
        attempt: attempt(number),
        query: attempt(number).query(),
        portion: Portion::default().encode().unwrap(),
        inputs: Vec::new(),
        memory_bytes: 64 << 20,
        keeps_headroom: false,
        is_duplicate: false,
        seed: 0,
        inline_bytes: 1 << 20,
        placement: Placement::Store,
        layout: Layout::WHOLE,
        reports_sizes: false,
        weight: Weight::GREATEST,
    }
}

fn encode(fragment: Relation) -> Bytes {
    StagePlan(Task { fragment, sources: BTreeMap::new(), output: Partitioning::Whole }).encode().unwrap()
}

fn series(count: u64) -> Relation {
    Relation::Series { start: 0, step: 1, count }
}

fn grouped(input: Relation, keys: Vec<usize>) -> Relation {
    Relation::Aggregate(Box::new(Aggregate {
        input,
        keys,
        calls: Vec::new(),
        phase: AggregatePhase::Complete,
    }))
}

fn endless() -> Bytes {
    encode(grouped(series(1 << 62), Vec::new()))
}

#[tokio::test]
async fn a_bad_task_or_a_panic_fails_only_its_attempt() {
    let mut rig = Rig::start().await;
    let (mut link, _) = rig.welcome().await;
    link.start(1, Bytes::from_static(&[0xff; 9])).await;
    assert_eq!(link.outcome_of(1).await.unwrap_err().kind, ErrorKind::Protocol);
    link.start(2, encode(grouped(series(1), vec![99]))).await;
    assert!(link.outcome_of(2).await.unwrap_err().message.contains("panicked"));
    link.start(3, encode(series(10))).await;
    assert_eq!(link.outcome_of(3).await.unwrap().rows, 10);
}

/// The output takes over 50 MiB, and is allowed to ride in its manifest.
#[tokio::test]
async fn a_manifest_that_is_too_large_to_send_fails_only_its_attempt() {
    let mut rig = Rig::start().await;
    let (mut link, _) = rig.welcome().await;
    let kind = ExpressionKind::Call { function: "random".into(), volatile: true };
    let draw = Expression { kind, operands: Vec::new(), data_type: DataType::Float64 };
    let fragment = Relation::Project { input: Box::new(series(8_500_000)), columns: vec![draw] };
    let output = Partitioning::Hash { columns: vec![0], count: 2048 };
    let task = StagePlan(Task { fragment, sources: BTreeMap::new(), output }).encode().unwrap();
    let layout = Layout { partitions: 2048, shards: 1 };
    link.start_as(
        Assignment { memory_bytes: 900 << 20, inline_bytes: u32::MAX, layout, ..assignment(1) },
        task,
    )
    .await;
    assert_eq!(link.outcome_of(1).await.unwrap_err().kind, ErrorKind::TooComplex);
    link.start(2, encode(series(10))).await;
    assert_eq!(link.outcome_of(2).await.unwrap().rows, 10);
}

#[tokio::test]
async fn a_reader_waits_for_a_log_that_the_coordinator_sends_after_its_relay_has_failed() {
    let mut rig = Rig::start().await;
    let (mut link, _) = rig.welcome().await;
    link.start(1, encode(series(10))).await;
    let winners = vec![Winner::new(attempt(1), link.outcome_of(1).await.unwrap().location)];

    let stage = attempt(1).task.stage;
    link.send(ToWorker::Relay(Relay { stage, positions: 0..1, from: WorkerId(2), checksum: 0 })).await;
    let source = crossdock_plan::SourceId(0);
    let selection = Selection { stage, partitions: 0..1, producers: vec![Producers::EVERY] };
    let reader = Task {
        fragment: Relation::Exchange { source, types: vec![DataType::Int64] },
        sources: [(source, Source::Output { selection, subdivision: None })].into(),
        output: Partitioning::Whole,
    };
    let inputs = vec![Input { stage, version: 1, tasks: 1, layout: Layout::WHOLE, holdings: Vec::new() }];
    link.start_as(Assignment { inputs, ..assignment(2) }, StagePlan(reader).encode().unwrap()).await;
    while !matches!(link.serve().await.unwrap(), ToCoordinator::AskWinners { .. }) {}
    link.send(ToWorker::Winners { stage, first: 0, winners }).await;
    assert_eq!(link.outcome_of(2).await.unwrap().rows, 10);
}

/// The store does not exist, so the output cannot have been sent.
#[tokio::test]
async fn a_heavy_attempt_returns_its_grant_before_its_output_has_been_sent() {
    let mut rig = Rig::start().await;
    let (mut link, _) = rig.welcome().await;
    let heavy = Assignment { weight: Weight::LEAST, inline_bytes: 0, ..assignment(1) };
    link.start_as(heavy, encode(series(10))).await;
    loop {
        match link.serve().await.unwrap() {
            ToCoordinator::Flushing(flushing) => return assert_eq!(flushing, attempt(1)),
            ToCoordinator::Finished { .. } => panic!("the attempt kept its grant to the end"),
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_stopped_attempt_is_reported_once() {
    let mut rig = Rig::start().await;
    let (mut link, _) = rig.welcome().await;
    link.start(1, endless()).await;
    link.send(ToWorker::Stop { attempt: attempt(1) }).await;
    assert_eq!(link.outcome_of(1).await.unwrap_err().kind, ErrorKind::Cancelled);
    link.send(ToWorker::Stop { attempt: attempt(1) }).await;
    link.start(2, encode(series(1))).await;
    link.outcome_of(2).await.unwrap();
}

#[tokio::test]
async fn old_leases_renew_nothing() {
    let mut rig = Rig::start().await;
    let (mut link, first) = rig.welcome().await;
    link.start(1, endless()).await;
    let lapse = async {
        loop {
            match link.0.receiver.receive().await.unwrap() {
                ToCoordinator::Heartbeat(_) => link.send(lease(0)).await,
                ToCoordinator::Finished { attempt, outcome, .. } => {
                    break (attempt, outcome.unwrap_err().kind);
                }
                other => panic!("{other:?}"),
            }
        }
    };
    let report = tokio::time::timeout(HANG_TIMEOUT, lapse).await.expect("the worker stops its attempt");
    assert_eq!(report, (attempt(1), ErrorKind::Cancelled));
    let (_link, second) = rig.welcome().await;
    assert_eq!((first.checkpoint, second.checkpoint), (None, Some(CHECKPOINT)));
    assert_eq!(first.incarnation, second.incarnation);
}

#[tokio::test]
async fn a_lost_connection_stops_a_live_attempt_and_the_next_registration_does_not_hear_of_it() {
    let mut rig = Rig::start().await;
    let (mut link, _) = rig.welcome().await;
    link.start(1, endless()).await;
    // Orders are obeyed in turn, so the first attempt is running once the second has ended.
    link.start(2, encode(series(1))).await;
    link.outcome_of(2).await.unwrap();
    drop(link);
    let returned = tokio::time::timeout(HANG_TIMEOUT, rig.welcome()).await;
    let (mut link, _) = returned.expect("the worker registers again, once its attempt has ended");
    link.start(3, encode(series(1))).await;
    link.outcome_of(3).await.unwrap();
}

#[tokio::test]
async fn a_reconnection_replays_just_the_messages_that_were_not_received() {
    let mut rig = Rig::start().await;
    let (mut cut_link, _) = rig.welcome().await;
    cut_link.0.receiver.receive().await.unwrap();
    cut_link.start(1, endless()).await;

    let (mut link, request) = rig.accept().await;
    assert!(
        matches!(request, ToCoordinator::Reconnect { worker: WorkerId(1), received: 3, .. }),
        "{request:?}"
    );
    link.send(ToWorker::Reconnected { received: 1 }).await;
    let mut heartbeats = Vec::new();
    while let ToCoordinator::Heartbeat(heartbeat) = link.serve().await.unwrap() {
        heartbeats.push(heartbeat.number);
    }
    assert_eq!(heartbeats, Vec::from_iter(1..=heartbeats.len().max(1) as u64));
    link.start(2, encode(series(10))).await;
    assert_eq!(link.outcome_of(2).await.unwrap().rows, 10);
}

#[tokio::test]
async fn a_worker_says_that_it_cannot_reach_the_stores() {
    let mut rig = Rig::start().await;
    rig.welcome().await.0.heartbeat_where(|heartbeat| heartbeat.unreachable_stores == [0]).await;
}

#[tokio::test]
async fn a_draining_worker_leaves_only_after_its_last_report() {
    let mut rig = Rig::start().await;
    let (mut link, _) = rig.welcome().await;
    link.start(1, endless()).await;
    link.heartbeat_where(|heartbeat| heartbeat.number >= 2).await;
    rig.drain.cancel();
    for _ in 0..3 {
        link.heartbeat_where(|heartbeat| heartbeat.draining).await;
    }
    link.send(ToWorker::Stop { attempt: attempt(1) }).await;
    assert_eq!(link.outcome_of(1).await.unwrap_err().kind, ErrorKind::Cancelled);
    while link.serve().await.is_ok() {}
    assert_eq!(rig.worker.join().unwrap(), Ok(Ending::Drained));
}

#[tokio::test]
async fn a_lapse_stops_attempts_and_a_renewal_on_the_same_connection_starts_the_next() {
    let mut rig = Rig::start().await;
    let (mut link, _) = rig.welcome().await;
    link.start(1, endless()).await;
    let mut latest = 0;
    let stopped = loop {
        match link.0.receiver.receive().await.unwrap() {
            ToCoordinator::Heartbeat(heartbeat) => latest = heartbeat.number,
            ToCoordinator::Finished { outcome, .. } => break outcome,
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(stopped.unwrap_err().kind, ErrorKind::Cancelled);

    // This task would fail with another error if it were started.
    link.start(2, Bytes::from_static(&[0xff; 9])).await;
    link.start(3, encode(series(10))).await;
    link.send(ToWorker::Stop { attempt: attempt(2) }).await;
    assert_eq!(link.outcome_of(2).await.unwrap_err().kind, ErrorKind::Cancelled);
    link.send(lease(latest)).await;
    assert_eq!(link.outcome_of(3).await.unwrap().rows, 10);
}

/// The store does not exist, so each copy's thread is sleeping between two tries when its worker leaves.
#[tokio::test]
async fn a_worker_that_leaves_in_the_middle_of_copies_does_not_panic() {
    static SHUTDOWN_PANICS: AtomicUsize = AtomicUsize::new(0);
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        SHUTDOWN_PANICS.fetch_add(usize::from(std::thread::current().name() == Some("io")), SeqCst);
        print(panic);
    }));
    for _ in 0..10 {
        let mut rig = Rig::start().await;
        let (mut link, _) = rig.welcome().await;
        let stage = attempt(1).task.stage;
        for id in 0..4 {
            let input = Input { stage, version: 0, tasks: 0, layout: Layout::WHOLE, holdings: Vec::new() };
            let order =
                CopyOrder { id, input, shards: 0..1, winners: Default::default(), target: CopyTarget::Store };
            link.send(ToWorker::Copy(order)).await;
        }
        for _ in 0..3 {
            let message = link.serve().await.unwrap();
            assert!(matches!(message, ToCoordinator::Heartbeat(_)), "a copy has ended: {message:?}");
        }
        rig.drain.cancel();
        drop(link);
        assert_eq!(rig.worker.join().unwrap(), Ok(Ending::Drained));
    }
    assert_eq!(SHUTDOWN_PANICS.load(SeqCst), 0);
}
