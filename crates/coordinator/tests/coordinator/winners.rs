//! Whatever attempts do, readers see each task's one winner and the client each row once.

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use crossdock_coordinator::{AttemptCause, AttemptState};
use crossdock_exchange::spool;
use crossdock_plan::{Aggregate, AggregatePhase, Query, Relation, Task};
use crossdock_protocol::messages::{Assignment, Registration, ToCoordinator, ToWorker, Usage};
use crossdock_protocol::{ErrorKind, Manifest, UserId};
use crossdock_resources::spawn;
use futures::{StreamExt, TryStreamExt};

use crate::rig::{Puppet, Rig, numbers, registration, series, sorted, until};

/// Well-formed output with the wrong rows, so that the answer shows if anyone reads it.
async fn forge(worker: &Puppet, assignment: &Assignment) -> Manifest {
    let task = Task { fragment: series(7), ..worker.task(assignment) };
    worker.execute_as(assignment, task).await.unwrap()
}

fn counting(count: i64) -> Vec<i64> {
    (0..count).collect()
}

/// Trap 4. A task travels whole in one message, so there is no last batch of input to lose.
#[tokio::test(flavor = "multi_thread")]
async fn every_row_passes_through_three_stages_once() {
    let rig = Rig::start().await;
    let _workers = [rig.worker().await.serve(), rig.worker().await.serve()];
    let (query, client) = rig.run(sorted(50_000));
    assert_eq!(client.await.unwrap().unwrap(), counting(50_000));
    let stages = rig.coordinator.query(query.id()).unwrap().stages;
    assert!(stages.len() == 3 && stages.iter().all(|stage| stage.tasks > 4), "{stages:?}");
    rig.until_the_spool_is_empty().await;
}

/// Traps 1 and 17.
#[tokio::test(flavor = "multi_thread")]
async fn an_original_that_reports_after_its_duplicate_is_never_read() {
    let rig = Rig::start().await;
    let mut sleeper = rig.worker().await;
    let (query, client) = rig.run(sorted(4000));
    let original = sleeper.assignment().await;
    sleeper.mute();
    let mut deputy = rig.worker().await;
    let duplicate = loop {
        let assignment = deputy.assignment().await;
        if assignment.attempt.task == original.attempt.task {
            break assignment;
        }
        deputy.defer(assignment);
    };
    deputy.complete(&duplicate).await;
    while !matches!(sleeper.order().await, Some(ToWorker::Stop { .. }) | None) {}
    sleeper.report(original.attempt, Ok(forge(&sleeper, &original).await)).await;
    let attempt = || rig.coordinator.query(query.id()).unwrap().stages[0].attempts[0].clone();
    until(async || attempt().state != AttemptState::Running).await;
    let _deputy = deputy.serve();
    assert_eq!(client.await.unwrap().unwrap(), counting(4000));
    assert_ne!(attempt().state, AttemptState::Committed);
}

/// Trap 2. There is no acknowledgement to lose: a worker never deletes output, or needs to know who won.
#[tokio::test(flavor = "multi_thread")]
async fn a_winner_outlasts_its_worker_and_an_unreported_output_is_ignored() {
    let rig = Rig::start().await;
    let mut doomed = rig.worker().await;
    let (query, client) = rig.run(sorted(4000));
    let (reported, unreported) = (doomed.assignment().await, doomed.assignment().await);
    doomed.complete(&reported).await;
    forge(&doomed, &unreported).await;
    until(async || rig.coordinator.query(query.id()).unwrap().status.committed_tasks == 1).await;
    drop(doomed);
    let _successor = rig.worker().await.serve();
    assert_eq!(client.await.unwrap().unwrap(), counting(4000));

    let attempts = rig.coordinator.query(query.id()).unwrap().stages.remove(0).attempts;
    let causes = |of: &Assignment| -> Vec<_> {
        attempts
            .iter()
            .filter(|attempt| attempt.id.task == of.attempt.task)
            .map(|attempt| attempt.cause)
            .collect()
    };
    assert_eq!(causes(&reported), [AttemptCause::First]);
    assert_eq!(causes(&unreported).len(), 2);
    rig.until_the_spool_is_empty().await;
}

/// Trap 3. Success cannot come without its sizes, since the manifest is the report of success.
#[tokio::test(flavor = "multi_thread")]
async fn only_an_attempts_first_report_counts() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let (_, client) = rig.run(sorted(4000));
    let (twice, failed) = (worker.assignment().await, worker.assignment().await);
    worker.complete(&twice).await;
    worker.report(twice.attempt, Ok(Manifest::default())).await;
    worker.report(failed.attempt, Err(ErrorKind::Io.with("a hiccup"))).await;
    worker.report(failed.attempt, Ok(forge(&worker, &failed).await)).await;
    let _worker = worker.serve();
    assert_eq!(client.await.unwrap().unwrap(), counting(4000));
}

/// Traps 19 and 20.
#[tokio::test(flavor = "multi_thread")]
async fn a_result_task_that_is_retried_after_rows_were_sent_finds_its_input_and_repeats_nothing() {
    let rig = Rig::start().await;
    let mut doomed = rig.worker().await;
    let (query, client) = rig.run(sorted(4000));
    loop {
        let assignment = doomed.assignment().await;
        doomed.complete(&assignment).await;
        if assignment.attempt.task == query.id().stage(3).task(0) {
            break;
        }
    }
    let unreported = doomed.assignment().await;
    doomed.execute(&unreported).await;
    until(async || rig.coordinator.query(query.id()).unwrap().status.result_rows > 0).await;
    drop(doomed);
    let _successor = rig.worker().await.serve();
    assert_eq!(client.await.unwrap().unwrap(), counting(4000));
}

/// Trap 20.
#[tokio::test(flavor = "multi_thread")]
async fn a_failure_after_the_first_rows_ends_the_stream_with_an_error() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let mut results = rig.results("analyst", series(4000));
    let first_task = async {
        let assignment = worker.assignment().await;
        worker.complete(&assignment).await;
    };
    assert!(tokio::join!(results.try_next(), first_task).0.unwrap().is_some());
    let second = worker.assignment().await;
    worker.report(second.attempt, Err(ErrorKind::DivisionByZero.with("division by zero"))).await;
    assert_eq!(numbers(results).await.unwrap_err().kind, ErrorKind::DivisionByZero);
}

/// Trap 20.
#[tokio::test(flavor = "multi_thread")]
async fn a_query_is_not_finished_until_its_last_row_has_been_taken() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await.serve();
    let mut results = rig.results("analyst", series(4000));
    let query = results.control();
    results.next().await.unwrap().unwrap();
    let status = || rig.coordinator.query(query.id()).unwrap().status;
    until(async || status().committed_tasks == status().tasks).await;
    assert_eq!(status().state.name(), "running");
    query.cancel(ErrorKind::Cancelled.with("cancelled"));
    assert_eq!(numbers(results).await.unwrap_err().kind, ErrorKind::Cancelled);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_that_has_gone_from_the_spool_is_computed_again_and_is_an_error_the_fourth_time() {
    for losses in [3, 4] {
        let rig = Rig::start().await;
        let mut worker = rig.worker().await;
        let (_, client) = rig.run(series(10));
        for _ in 0..losses {
            let assignment = worker.assignment().await;
            let manifest = worker.execute(&assignment).await;
            rig.store.storage().delete_prefix("spool").await.unwrap();
            worker.report(assignment.attempt, Ok(manifest)).await;
        }
        let _serving = worker.serve();
        let expected = if losses < 4 { Ok(counting(10)) } else { Err(ErrorKind::Corrupt) };
        assert_eq!(client.await.unwrap().map_err(|error| error.kind), expected);
    }
}

/// Memory decides where output is cut, and a client that has a part of it can go on only with the same bytes.
#[tokio::test(flavor = "multi_thread")]
async fn every_attempt_at_a_lost_result_has_the_memory_that_it_won_with_until_one_runs_out() {
    let rig = Rig::start().await;
    let small = Registration { grantable_bytes: 256 << 20, ..registration(None) };
    let mut first = Puppet::join(&rig.coordinator, small).await.unwrap();
    let (_, client) = rig.run(series(10));
    let original = first.assignment().await;
    let manifest = first.execute(&original).await;
    rig.store.storage().delete_prefix("spool").await.unwrap();
    first.report(original.attempt, Ok(manifest)).await;
    assert_eq!(first.assignment().await.memory_bytes, original.memory_bytes);

    let mut larger = rig.worker().await;
    drop(first);
    let retry = larger.assignment().await;
    assert_eq!(retry.memory_bytes, original.memory_bytes);

    larger.report(retry.attempt, Err(ErrorKind::OutOfMemory.with("too little"))).await;
    let last = larger.assignment().await;
    assert!(last.memory_bytes > original.memory_bytes);
    larger.complete(&last).await;
    assert_eq!(client.await.unwrap().unwrap(), counting(10));
}

/// Trap 22.
#[tokio::test(flavor = "multi_thread")]
async fn losing_half_of_many_workers_at_once_redoes_only_their_attempts() {
    let rig = Rig::start().await;
    let mut workers = Vec::new();
    for _ in 0..40 {
        workers.push(rig.worker().await);
    }
    let (query, client) = rig.run(sorted(100_000));
    until(async || rig.coordinator.workers().iter().all(|worker| worker.running_attempts > 0)).await;
    workers.truncate(20);
    until(async || rig.coordinator.workers().len() == 20).await;
    let _survivors: Vec<_> = workers.into_iter().map(Puppet::serve).collect();
    assert_eq!(client.await.unwrap().unwrap(), counting(100_000));
    let attempts = rig.coordinator.query(query.id()).unwrap().stages.remove(0).attempts;
    let lost = attempts.iter().filter(|attempt| attempt.state == AttemptState::Lost).count();
    let redone = attempts.iter().filter(|attempt| attempt.cause == AttemptCause::WorkerLost).count();
    assert!(lost >= 20 && redone <= lost, "{lost} lost, {redone} redone");
}

/// Returns what the client gets if a task's output breaks off after many rows, and `rerun` is what it yields next time.
async fn partly_sent_and_then(rerun: Relation) -> (Vec<i64>, Option<ErrorKind>) {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let mut results = rig.results_of_one_task(series(1_000_000));
    let client = spawn(async move {
        let mut numbers = Vec::new();
        loop {
            match results.next().await.transpose() {
                Ok(Some(batch)) => numbers.extend(batch.column(0).as_primitive::<Int64Type>().values()),
                ending => return (numbers, ending.err().map(|error| error.kind)),
            }
        }
    });
    let first = worker.assignment().await;
    let original = worker.task(&first);
    let task = |fragment| Task { fragment, ..original.clone() };
    let manifest = worker.execute_as(&first, task(series(1_000_000))).await.unwrap();
    let path = spool::segment_path(first.attempt.segment(0));
    let mut bytes = rig.store.storage().get(&path).await.unwrap().to_vec();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    rig.store.storage().put(&path, bytes.into()).await.unwrap();
    worker.report(first.attempt, Ok(manifest)).await;

    let second = worker.assignment().await;
    assert_eq!(second.seed, first.seed, "the client had no rows");
    worker.report(second.attempt, worker.execute_as(&second, task(rerun)).await).await;
    client.await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partly_sent_task_goes_on_only_if_all_the_rows_that_were_sent_come_again() {
    assert!(partly_sent_and_then(series(1_000_000)).await == (counting(1_000_000), None));

    let backwards = Relation::Series { start: 999_999, step: -1, count: 1_000_000 };
    let (mut numbers, error) = partly_sent_and_then(backwards).await;
    assert!(error.is_none() && !numbers.is_sorted());
    numbers.sort_unstable();
    assert!(numbers == counting(1_000_000));

    let shifted = Relation::Series { start: 1, step: 1, count: 1_000_000 };
    let one_for_another = Relation::Union(vec![
        Relation::Series { start: 1, step: 1, count: 1 },
        Relation::Series { start: 1, step: 1, count: 999_999 },
    ]);
    for rerun in [shifted, one_for_another, series(7)] {
        let (numbers, error) = partly_sent_and_then(rerun).await;
        assert_eq!(error, Some(ErrorKind::Corrupt));
        assert!(!numbers.is_empty() && numbers == counting(numbers.len() as i64));
    }
}

/// A scout tries whether one file is enough for `SELECT DISTINCT n FROM sevens LIMIT 1`.
#[tokio::test(flavor = "multi_thread")]
async fn a_scouts_answer_that_has_gone_from_the_spool_is_computed_again() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let (input, tables) = rig.table(8).await;
    let distinct = Aggregate { input, keys: vec![0], calls: Vec::new(), phase: AggregatePhase::Complete };
    let root =
        Relation::Limit { input: Box::new(Relation::Aggregate(Box::new(distinct))), skip: 0, fetch: Some(1) };
    let handle = rig.coordinator.begin("analyst", UserId(1), "a test").unwrap();
    let client = spawn(numbers(handle.run(Query::of(root), tables)));

    let scout = worker.assignment().await;
    assert!(worker.task(&scout).fragment.types().is_empty(), "a scout counts blank rows");
    let manifest = worker.execute(&scout).await;
    rig.store.storage().delete_prefix("spool").await.unwrap();
    worker.report(scout.attempt, Ok(manifest)).await;
    let _serving = worker.serve();
    assert_eq!(client.await.unwrap().unwrap(), [7]);
}

/// A task that filters by chance may have enough rows for the `LIMIT` at first, and too few when it runs again.
#[tokio::test(flavor = "multi_thread")]
async fn the_reader_of_a_limit_gets_as_many_tasks_as_the_recomputed_output_needs() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let (_, client) = rig.run(Relation::Limit { input: Box::new(series(8000)), skip: 0, fetch: Some(2500) });
    let lucky = worker.assignment().await;
    let task = Task { fragment: series(2500), ..worker.task(&lucky) };
    worker.report(lucky.attempt, worker.execute_as(&lucky, task).await).await;
    loop {
        let Some(ToWorker::Start(assignment)) = worker.order().await else { continue };
        if assignment.attempt.task == lucky.attempt.task {
            worker.defer(assignment);
            break;
        }
        if assignment.inputs.is_empty() {
            worker.complete(&assignment).await;
            continue;
        }
        assert_eq!(assignment.inputs[0].tasks, 1);
        let report = ToCoordinator::Finished {
            attempt: assignment.attempt,
            outcome: Err(ErrorKind::Corrupt.with("its checksum is wrong")),
            usage: Usage::default(),
            profile: Vec::new(),
            unreadable_input: Some(lucky.attempt),
        };
        worker.send(report).await;
    }
    let _worker = worker.serve();
    assert_eq!(client.await.unwrap().unwrap(), counting(2500));
}
