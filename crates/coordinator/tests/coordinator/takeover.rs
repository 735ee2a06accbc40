//! Restarts of coordinators, workers and stores.

use crossdock_coordinator::Coordinator;
use crossdock_exchange::spool;
use crossdock_protocol::{Epoch, ErrorKind, QueryId, UserId};
use crossdock_store::TestStore;

use crate::rig::{Puppet, Rig, config, registration, series};

/// Trap 18.
#[tokio::test(flavor = "multi_thread")]
async fn a_successor_reuses_no_name_and_sweeps_what_was_left() {
    let mut rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let (earlier, client) = rig.run(series(10));
    let assignment = worker.assignment().await;
    worker.execute(&assignment).await;

    let empty_disk = tempfile::tempdir().unwrap();
    let successor = Coordinator::start(config(&rig.store, &empty_disk)).await.unwrap();
    let stale = std::mem::replace(&mut rig.coordinator, successor);
    let later = rig.coordinator.begin("analyst", UserId(1), "a test").unwrap().id();
    assert!(later.number == earlier.id().number && later.epoch > earlier.id().epoch);
    rig.until_the_spool_is_empty().await;

    assert_eq!(stale.deposed().await.kind, ErrorKind::Superseded);
    assert_eq!(client.await.unwrap().unwrap_err().kind, ErrorKind::Superseded);
    assert!(stale.begin("analyst", UserId(1), "a test").is_err());
    while worker.order().await.is_some() {}
}

/// The stale coordinator's worst case: it has no sign yet that it was replaced.
#[tokio::test(flavor = "multi_thread")]
async fn a_sweep_never_touches_a_later_epoch() {
    let rig = Rig::start().await;
    let path = |epoch| {
        spool::segment_path(QueryId { epoch: Epoch(epoch), number: 1 }.stage(1).task(0).attempt(0).segment(0))
    };
    for epoch in [2, 1] {
        rig.store.storage().put(&path(epoch), "rows".into()).await.unwrap();
    }
    crate::rig::until(async || !rig.spool().await.contains(&path(1))).await;
    rig.coordinator.shut_down().await;
    assert_eq!(rig.spool().await, [path(2)]);
}

/// Trap 18.
#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_reconnects_replaces_its_earlier_registration() {
    let rig = Rig::start().await;
    let mut before = Puppet::join(&rig.coordinator, registration(None)).await.unwrap();
    let (_, client) = rig.run(series(10));
    let original = before.assignment().await;
    let mut after = Puppet::join(&rig.coordinator, registration(None)).await.unwrap();
    let retry = after.assignment().await;
    assert!(retry.attempt.task == original.attempt.task && retry.attempt != original.attempt);
    assert!(before.order().await.is_none());
    assert_eq!(rig.coordinator.workers().len(), 1);

    after.report(original.attempt, Ok(Default::default())).await;
    after.complete(&retry).await;
    assert_eq!(client.await.unwrap().unwrap().len(), 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_that_remembers_refuses_an_empty_store() {
    let rig = Rig::start().await;
    let refusal = Coordinator::start(config(&TestStore::start().await, &rig.folder)).await.err().unwrap();
    assert_eq!(refusal.kind, ErrorKind::StoreLostData);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_of_another_cluster_is_refused_and_stops_nothing() {
    let other = Rig::start().await.coordinator.catalog().checkpoint();
    let rig = Rig::start().await;
    let refusal = Puppet::join(&rig.coordinator, registration(Some(other))).await.err().unwrap();
    assert!(refusal.message.contains(&other.cluster.to_string()), "{refusal}");
    rig.coordinator.confirm_epoch().await.unwrap();
    rig.worker().await;
}
