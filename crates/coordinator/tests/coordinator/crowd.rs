//! A wide exchange on many workers that only pretend to work, so that the coordinator is all that is
//! tried. `WORKERS=600` with `--nocapture` shows how it keeps up; that needs 1,300 open files.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossdock_coordinator::{AttemptCause, Coordinator, CoordinatorConfig, Pinned, Tuning};
use crossdock_plan::{Aggregate, AggregatePhase, Query, Relation, Source};
use crossdock_protocol::messages::{
    Assignment, HEARTBEAT_INTERVAL, Registration, ToCoordinator, ToWorker, Usage,
};
use crossdock_protocol::{Location, Manifest, Producers, Selection, UserId};
use crossdock_resources::spawn;
use crossdock_store::TestStore;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::rig::{Known, config, heartbeat, numbers, registration, series, until};

const ROWS_IN_A_PARTITION: u64 = 2000;

#[derive(Default)]
struct Seen {
    longest_wait_for_a_lease: Duration,
    /// Of the second stage, by task.
    readers: std::collections::BTreeMap<u32, Selection>,
    /// The rows of the producers and partitions that each of those tasks was given.
    rows_by_reader: std::collections::BTreeMap<u32, u64>,
    /// Of all messages but leases.
    sent_bytes: usize,
}

impl Seen {
    fn add_reader(&mut self, assignment: &Assignment, selection: Selection) {
        let input = &assignment.inputs[0];
        assert!(input.version >= input.tasks, "the task's version of the log lacks winners");
        let producers: usize = selection.producers.iter().map(|run| run.tasks_among(input.tasks).len()).sum();
        let task = assignment.attempt.task.number;
        self.rows_by_reader
            .insert(task, (producers * selection.partitions.len()) as u64 * ROWS_IN_A_PARTITION);
        self.readers.insert(task, selection);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_partition_of_a_wide_exchange_is_given_to_one_task_in_few_bytes() {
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
    let producers = query.stages[0].tasks;
    assert!(seen.readers.values().all(|selection| selection.producers == [Producers::EVERY]));
    assert_eq!(seen.rows_by_reader.values().sum::<u64>(), query.stages[0].output_rows);
    let partitions = query.stages[0].output_rows / u64::from(producers) / ROWS_IN_A_PARTITION;
    let read = seen.readers.values().flat_map(|selection| selection.partitions.clone());
    assert!(read.sorted().eq(0..partitions as u32));
    let for_tasks = 300 * (producers as usize + seen.readers.len());
    let for_logs = 16 * workers as usize * producers as usize;
    assert!(seen.sent_bytes < for_tasks + for_logs, "{} bytes", seen.sent_bytes);
    assert!(seen.readers.len() >= 128, "the stage was not wide");
    let attempts = query.stages.iter().flat_map(|stage| &stage.attempts);
    println!(
        "{} tasks read {} in {:.2?}, and were described in {} kB. A lease took up to {:.0?}, and {} attempts were needless",
        seen.readers.len(),
        query.stages[0].tasks,
        query.status.elapsed,
        seen.sent_bytes / 1000,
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
    let mut known = Known::default();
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
                    message => {
                        seen.lock().sent_bytes += crossdock_link::encoded_bytes(&message);
                        if let Some(ToWorker::Start(assignment)) = known.absorb(message) {
                            if let Some(Source::Output { selection, .. }) = known.task(&assignment).sources.into_values().next() {
                                seen.lock().add_reader(&assignment, selection);
                            }
                            running.spawn(report(assignment));
                        }
                    }
                }
                continue;
            }
        };
        link.sender.send(&message).await.unwrap();
    }
}

/// The first stage claims to have filled every partition, and the second to have found nothing.
async fn report(assignment: Assignment) -> ToCoordinator {
    let Assignment { attempt, layout, .. } = assignment;
    let mut manifest = Manifest::default();
    if attempt.task.stage.number == 1 {
        manifest.rows = ROWS_IN_A_PARTITION * u64::from(layout.partitions);
        manifest.bytes = 8 * manifest.rows;
        manifest.decoded_bytes = manifest.bytes;
        manifest.location = Location { segments: 2, is_stored: true, ..Location::default() };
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
