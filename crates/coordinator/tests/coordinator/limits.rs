//! Everything that clients and workers can make the coordinator hold is bounded.

use crossdock_coordinator::{Limits, Pinned, QueryState, Team, Tuning};
use crossdock_plan::{Expression, Query, Relation, Rows, batch_of, schema_of};
use crossdock_protocol::messages::{ToCoordinator, ToWorker};
use crossdock_protocol::{ErrorKind, UserId};
use crossdock_resources::spawn;
use futures::StreamExt;

use crate::rig::{Rig, heartbeat, numbers, series, until};

fn constant() -> Relation {
    let column = std::sync::Arc::new(arrow::array::Int64Array::from(vec![42]));
    let schema = schema_of([arrow::datatypes::DataType::Int64]);
    Relation::Values(Rows(batch_of(&schema, vec![column], 1).unwrap()))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_queue_refuses_at_once_but_not_everything() {
    let rig = Rig::start().await;
    let queued =
        || rig.coordinator.queries().iter().filter(|query| query.state == QueryState::Queued).count();
    let flood: Vec<_> = (0..1000).map(|_| rig.run(series(10)).1).collect();
    until(async || queued() == 1000).await;
    assert_eq!(rig.run(series(10)).1.await.unwrap().unwrap_err().kind, ErrorKind::Overloaded);

    // An operator can still look, and another user still gets in.
    assert_eq!(rig.run(constant()).1.await.unwrap().unwrap(), [42]);
    let other = spawn(numbers(rig.results("another", series(10))));
    until(async || queued() == 1001).await;

    let _worker = rig.worker().await.serve();
    for client in flood.into_iter().chain([other]) {
        assert_eq!(client.await.unwrap().unwrap().len(), 10);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_client_holds_up_only_itself() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await.serve();
    let mut slow = rig.results("analyst", series(400_000));
    let first = slow.next().await.unwrap().unwrap();
    assert_eq!(rig.run(series(50_000)).1.await.unwrap().unwrap().len(), 50_000);
    let status = rig.coordinator.query(slow.control().id()).unwrap().status;
    assert!(status.tasks > 200 && status.committed_tasks < 40, "{status:?}");
    assert_eq!(first.num_rows() + numbers(slow).await.unwrap().len(), 400_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_vast_result_is_not_begun_on_every_core() {
    let rig = Rig::start().await;
    let _workers = [rig.worker().await, rig.worker().await];
    let (query, _client) = rig.run(series(1 << 42));
    let attempts = || rig.coordinator.query(query.id()).unwrap().status.attempts;
    until(async || attempts() > 0).await;
    assert!(rig.coordinator.workers().iter().map(|worker| worker.running_attempts).sum::<u32>() <= 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_spool_limit_holds_before_any_attempt_ends() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let (_, client) = rig.run(series(4000));
    let attempts = [worker.assignment().await.attempt, worker.assignment().await.attempt];
    worker.send(heartbeat(attempts.map(|attempt| (attempt, 600 << 20)).into())).await;
    let error = client.await.unwrap().unwrap_err();
    assert!(error.kind == ErrorKind::DiskFull && error.message.contains("1024 MiB"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn history_keeps_the_latest_and_whatever_is_in_flight() {
    let rig = Rig::start().await;
    let in_flight = rig.coordinator.begin("analyst", UserId(1), "the first").unwrap();
    (0..3000)
        .for_each(|_| rig.coordinator.begin("analyst", UserId(1), "another").unwrap().succeed().unwrap());
    let queries = rig.coordinator.queries();
    assert_eq!((queries.len(), queries[0].id, queries[1].id.number), (1001, in_flight.id(), 2002));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_users_floor_goes_with_their_first_query_that_has_none() {
    for is_reset in [false, true] {
        let rig = Rig::start().await;
        let floor = Some(Team { id: UserId(1), weight: 1, floor_percent: 100 });
        let mut clients = Vec::new();
        for (user, floor) in [(1, floor), (1, floor.filter(|_| !is_reset)), (2, None)] {
            let mut handle = rig.coordinator.begin("analyst", UserId(user), "a test").unwrap();
            handle.tune(Tuning { task_bytes: Some(8000), ..Tuning::default() });
            handle.limit(Limits { team: floor, ..Limits::default() });
            let id = handle.id();
            clients.push((id, spawn(numbers(handle.run(Query::of(series(10_000)), Pinned::new())))));
            until(async || !rig.coordinator.query(id).unwrap().stages.is_empty()).await;
        }
        let mut worker = rig.worker().await;
        let mut served = Vec::new();
        for _ in 0..4 {
            served.push(worker.assignment().await.attempt.query());
        }
        assert_eq!(served.contains(&clients[2].0), is_reset);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_keeps_a_large_plan_only_while_it_uses_it() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let number = Expression::column(0, arrow::datatypes::DataType::Int64);
    let columns =
        vec![number, Expression::literal(datafusion_common::ScalarValue::Utf8View(Some("x".repeat(20_000))))];
    let (query, client) = rig.run(Relation::Project { input: Box::new(series(3)), columns });
    let ToCoordinator::Heartbeat(mut knowing) = heartbeat(Vec::new()) else { unreachable!() };
    knowing.known_stages = vec![query.id().stage(1)];

    // Only the heartbeat that follows a failure finds the plan unused, and the retry may come before it.
    let mut assignment = worker.assignment().await;
    worker.send(ToCoordinator::Heartbeat(knowing.clone())).await;
    loop {
        worker.report(assignment.attempt, Err(ErrorKind::StoreUnavailable.with("a hiccup"))).await;
        worker.send(ToCoordinator::Heartbeat(knowing.clone())).await;
        match worker.order().await {
            Some(ToWorker::Start(retry)) => assignment = retry,
            Some(ToWorker::Forget { .. }) => break,
            other => panic!("unexpected {other:?}"),
        }
    }
    let _serving = worker.serve();
    assert_eq!(client.await.unwrap().unwrap(), [0, 1, 2]);
}
