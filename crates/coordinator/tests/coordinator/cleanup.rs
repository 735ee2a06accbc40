//! However a query ends, its attempts stop and its spooled data goes.

use crossdock_coordinator::QueryState;
use crossdock_exchange::spool;
use crossdock_plan::Relation;
use crossdock_protocol::messages::ToWorker;
use crossdock_protocol::{Error, ErrorKind, QueryId, UserId};
use futures::StreamExt;

use crate::rig::{Rig, numbers, series, sorted, until};

fn cancelled() -> Error {
    ErrorKind::Cancelled.with("cancelled by the test")
}

/// Trap 16.
#[tokio::test(flavor = "multi_thread")]
async fn a_cancel_that_overtakes_planning_starts_nothing() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await;
    let results = rig.results("analyst", sorted(4000));
    let id = results.control().id();
    assert!(rig.coordinator.cancel(id, cancelled()));
    assert_eq!(numbers(results).await.unwrap_err(), cancelled());
    let status = rig.coordinator.query(id).unwrap().status;
    assert_eq!((status.state, status.attempts), (QueryState::Cancelled, 0));
    assert!(!rig.coordinator.cancel(id, cancelled()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancel_reaches_a_step_that_never_ends() {
    let rig = Rig::start().await;
    let handle = rig.coordinator.begin("analyst", UserId(1), "a test").unwrap();
    let cancel = async { handle.control().cancel(cancelled()) };
    let (outcome, ()) = tokio::join!(handle.attend::<()>(std::future::pending()), cancel);
    assert_eq!(outcome, Err(cancelled()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_waits_for_workers_is_visible_and_can_be_cancelled() {
    let rig = Rig::start().await;
    let (query, client) = rig.run(sorted(4000));
    until(async || rig.coordinator.queries()[0].state == QueryState::Queued).await;
    query.cancel(cancelled());
    assert_eq!(client.await.unwrap().unwrap_err(), cancelled());
}

/// Trap 16.
#[tokio::test(flavor = "multi_thread")]
async fn what_a_zombie_writes_after_the_cleanup_is_swept() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let (query, _client) = rig.run(series(10));
    let assignment = worker.assignment().await;
    worker.execute(&assignment).await;
    query.cancel(cancelled());
    assert!(
        matches!(worker.order().await, Some(ToWorker::Stop { attempt }) if attempt == assignment.attempt)
    );
    worker.report(assignment.attempt, Err(cancelled())).await;
    rig.until_the_spool_is_empty().await;
    assert_eq!(worker.execute(&assignment).await.rows, 10);
    rig.until_the_spool_is_empty().await;
}

/// Trap 19.
#[tokio::test(flavor = "multi_thread")]
async fn a_sweep_spares_a_live_query() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let (query, client) = rig.run(series(10));
    let assignment = worker.assignment().await;
    let manifest = worker.execute(&assignment).await;
    let litter =
        spool::segment_path(QueryId { number: 0, ..query.id() }.stage(1).task(0).attempt(0).segment(0));
    // The sweep that takes the first piece has ended by the time that the second is gone.
    for _ in 0..2 {
        rig.store.storage().put(&litter, "rows".into()).await.unwrap();
        until(async || !rig.spool().await.contains(&litter)).await;
    }
    worker.report(assignment.attempt, Ok(manifest)).await;
    assert_eq!(client.await.unwrap().unwrap().len(), 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_has_stopped_reading_does_not_delay_a_cancel() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await.serve();
    let mut results = rig.results("analyst", sorted(50_000));
    results.next().await.unwrap().unwrap();
    assert!(!rig.spool().await.is_empty());
    results.control().cancel(cancelled());
    rig.until_the_spool_is_empty().await;
    assert_eq!(numbers(results).await.unwrap_err(), cancelled());
}

#[tokio::test(flavor = "multi_thread")]
async fn dropping_the_results_cancels() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let (query, client) = rig.run(series(10));
    worker.assignment().await;
    drop(client);
    assert!(matches!(worker.order().await, Some(ToWorker::Stop { .. })));
    assert_eq!(query.failed().await.kind, ErrorKind::Cancelled);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_outlasts_a_store_that_is_down() {
    let mut rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let (query, _client) = rig.run(series(10));
    let assignment = worker.assignment().await;
    worker.execute(&assignment).await;
    rig.store.stop().await;
    query.cancel(cancelled());
    drop(worker);
    until(async || rig.coordinator.workers().is_empty()).await;
    rig.store.restart().await;
    rig.until_the_spool_is_empty().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exchange_is_deleted_before_its_query_ends() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await.serve();
    let mut results = rig.results("analyst", sorted(4000));
    results.next().await.unwrap().unwrap();
    let first_stage = results.control().id().stage(1);
    let is_its_output = |path: &String| spool::parse(path).unwrap().stage() == first_stage;
    until(async || !rig.spool().await.iter().any(is_its_output)).await;
    assert_eq!(numbers(results).await.unwrap().last(), Some(&3999));
}

/// Trap 19.
#[tokio::test(flavor = "multi_thread")]
async fn a_limit_leaves_no_producer_running() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await.serve();
    let (query, client) =
        rig.run(Relation::Limit { input: Box::new(series(1_000_000)), skip: 0, fetch: Some(5) });
    assert_eq!(client.await.unwrap().unwrap().len(), 5);
    let stage = rig.coordinator.query(query.id()).unwrap().stages.remove(0);
    assert!(stage.tasks > 100 && stage.started_attempts < 20, "{stage:?}");
    until(async || rig.coordinator.workers()[0].running_attempts == 0).await;
    rig.until_the_spool_is_empty().await;
}
