//! A wide exchange on many workers that only pretend to work, so that the coordinator is all that is
//! tried. `WORKERS=600` with `--nocapture` shows how it keeps up; that needs 1,300 open files.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossdock_coordinator::{AttemptCause, Coordinator, CoordinatorConfig, Pinned, Tuning};
use crossdock_plan::{Aggregate, AggregatePhase, Partitioning, Query, Relation, Source, Task};
use crossdock_protocol::messages::{
    Assignment, HEARTBEAT_INTERVAL, Registration, ToCoordinator, ToWorker, Usage,
};
use crossdock_protocol::{Extent, Manifest, Segment, UserId};
use crossdock_resources::spawn;
use crossdock_store::TestStore;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::rig::{config, heartbeat, numbers, registration, series, until};

const ROWS_IN_AN_EXTENT: u32 = 1000;
const SEGMENTS_IN_AN_OUTPUT: u32 = 2;

#[derive(Default)]
struct Seen {
    longest_wait_for_a_lease: Duration,
    /// Of the second stage, by task.
    readers: std::collections::BTreeMap<u32, Assignment>,
}

#[tokio::test(flavor = "multi_thread")]
async fn every_extent_of_a_wide_exchange_is_given_to_one_task() {
    let workers: u64 = std::env::var("WORKERS").map_or(50, |text| text.parse().unwrap());
    let (store, folder) = (crate::rig::new_store().await, tempfile::tempdir().unwrap());
    let config = CoordinatorConfig { spool_limit_bytes: Some(u64::MAX), ..config(&store, &folder) };
    let (coordinator, seen) =
        (Coordinator::start(config).await.unwrap(), Arc::new(Mutex::new(Seen::default())));
    let _workers: Vec<_> =
        (0..workers).map(|n| spawn(pretend(coordinator.clone(), n, seen.clone()))).collect();
    until(async || coordinator.workers().len() as u64 == workers).await;

    seen.lock().longest_wait_for_a_lease = Duration::ZERO;
    let (input, phase) = (series(workers * 7_000_000), AggregatePhase::Complete);
    let root = Relation::Aggregate(Box::new(Aggregate { input, keys: vec![0], calls: Vec::new(), phase }));
    let mut handle = coordinator.begin("analyst", UserId(1), "a test").unwrap();
    handle.tune(Tuning { task_bytes: Some(8 << 20), ..Tuning::default() });
    let id = handle.id();
    numbers(handle.run(Query::of(root), Pinned::new())).await.unwrap();

    let (query, seen) = (coordinator.query(id).unwrap(), seen.lock());
    let (mut rows, mut bytes) = (0, 0);
    for assignment in seen.readers.values() {
        let source = Task::decode(&assignment.task).unwrap().sources.into_values().next();
        let Some(Source::Pieces { pieces, .. }) = source else { panic!("it reads the exchange") };
        rows += pieces.iter().map(|piece| u64::from(piece.size.rows)).sum::<u64>();
        bytes += assignment.task.len();
    }
    assert_eq!(rows, query.stages[0].output_rows);
    assert!(seen.readers.len() >= 128, "the stage was not wide");
    let attempts = query.stages.iter().flat_map(|stage| &stage.attempts);
    println!(
        "{} tasks read {} in {:.2?}, and were described in {} MB. A lease took up to {:.0?}, and {} attempts were needless",
        seen.readers.len(),
        query.stages[0].tasks,
        query.status.elapsed,
        bytes / 1_000_000,
        seen.longest_wait_for_a_lease,
        attempts.filter(|attempt| attempt.cause != AttemptCause::First).count(),
    );
}

async fn pretend(coordinator: Coordinator, incarnation: u64, seen: Arc<Mutex<Seen>>) {
    let (address, secret) = (coordinator.address().to_string(), TestStore::secret());
    let mut link = crossdock_link::connect::<ToCoordinator, ToWorker>(&address, &secret).await.unwrap();
    let registration = Registration { incarnation, grantable_bytes: 6 << 30, ..registration(None) };
    link.sender.send(&ToCoordinator::Register(registration)).await.unwrap();
    let (mut beats, mut running) = (tokio::time::interval(HEARTBEAT_INTERVAL), JoinSet::new());
    let mut unanswered = std::collections::VecDeque::new();
    loop {
        let message = tokio::select! {
            _ = beats.tick() => {
                unanswered.push_back(Instant::now());
                heartbeat(Vec::new())
            }
            Some(report) = running.join_next() => report.unwrap(),
            order = link.receiver.receive() => {
                match order.unwrap() {
                    ToWorker::Lease { .. } => {
                        let longest = &mut seen.lock().longest_wait_for_a_lease;
                        *longest = unanswered.pop_front().unwrap().elapsed().max(*longest);
                    }
                    ToWorker::Start(assignment) => _ = running.spawn(report(assignment, seen.clone())),
                    _ => {}
                }
                continue;
            }
        };
        link.sender.send(&message).await.unwrap();
    }
}

/// The first stage claims to have filled every partition, and the second to have found nothing.
async fn report(assignment: Assignment, seen: Arc<Mutex<Seen>>) -> ToCoordinator {
    let (attempt, mut manifest) = (assignment.attempt, Manifest::default());
    if attempt.task.stage.number == 1 {
        let Partitioning::Hash { count, .. } = Task::decode(&assignment.task).unwrap().output else {
            panic!("the first stage is hashed")
        };
        let end = |n| Extent { bytes: n * ROWS_IN_AN_EXTENT * 8, rows: n * ROWS_IN_AN_EXTENT };
        for number in 0..SEGMENTS_IN_AN_OUTPUT {
            let (id, ends) = (attempt.segment(number), (1..=count).map(end).collect());
            manifest.segments.push(Segment {
                id,
                ends,
                inline: None,
                is_stored: true,
                producer: None,
                replicas: Vec::new(),
            });
        }
        manifest.decoded_bytes = manifest.bytes();
    } else {
        seen.lock().readers.insert(attempt.task.number, assignment);
    }
    tokio::time::sleep(Duration::from_millis(300)).await;
    ToCoordinator::Finished {
        attempt,
        outcome: Ok(manifest),
        usage: Usage::default(),
        profile: Vec::new(),
        unreadable_input: None,
    }
}
