//! Only the newest coordinator commits, and only the cluster's own stores are accepted.

use std::iter::once;

use crossdock_catalog::{Catalog, Kind};
use crossdock_protocol::{Epoch, ErrorKind};
use crossdock_storage::Storage;
use crossdock_store::TestStore;
use futures::FutureExt;
use futures::future::join_all;

use crate::fixture::*;

fn storage_of(stores: &[&TestStore]) -> Storage {
    Storage::connect(&stores.iter().map(|store| store.url()).collect::<Vec<_>>(), &TestStore::secret())
        .unwrap()
}

#[tokio::test]
async fn a_successor_has_every_table_and_value_and_its_predecessor_commits_nothing() {
    let store = TestStore::start().await;
    let storage = store.storage();
    let old = open(&storage).await;
    load(&old, &storage, "t", 0..10).await;
    old.update_value("users", |_| Ok("ada".into())).await.unwrap();
    let pending = stage(&old, &storage, "t", once(10..20)).await;

    let new = Catalog::open(storage.clone(), Some(checkpoint(&old))).await.unwrap();
    assert_eq!((old.epoch(), new.epoch()), (Epoch(1), Epoch(2)));
    let refusals = [
        pending.commit().await.unwrap_err(),
        old.drop(Kind::Table, &[name("t")], false).await.unwrap_err(),
        old.expire_versions(&name("t"), 1).await.unwrap_err(),
        old.update_value("users", |_| Ok("eve".into())).await.unwrap_err(),
        old.confirm_current().await.unwrap_err(),
    ];
    assert!(refusals.iter().all(|error| error.kind == ErrorKind::Superseded), "{refusals:?}");
    new.confirm_current().await.unwrap();
    let newest = open(&storage).await;
    assert_eq!((rows(&newest, "t").await, newest.value("users")), (Some(10), Some("ada".into())));
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinators_that_start_together_agree_on_the_cluster_and_differ_in_epoch() {
    let (first, second) = (TestStore::start().await, TestStore::start().await);
    crossdock_catalog::bootstrap(&storage_of(&[&first, &second])).await.unwrap();
    let opened = join_all((0..5).map(|_| Catalog::open(storage_of(&[&first, &second]), None))).await;
    let catalogs: Vec<_> = opened.into_iter().map(Result::unwrap).collect();
    let mut epochs: Vec<_> = catalogs.iter().map(|catalog| catalog.epoch().0).collect();
    epochs.sort();
    assert_eq!(epochs, [1, 2, 3, 4, 5]);
    assert!(catalogs.iter().all(|catalog| catalog.cluster() == catalogs[0].cluster()));
    assert_eq!(join_all(catalogs.iter().map(Catalog::confirm_current)).await.iter().flatten().count(), 1);
}

#[tokio::test]
async fn a_foreign_added_removed_or_moved_store_is_refused() {
    let [first, second, empty, foreign] = [(); 4].map(|()| TestStore::start());
    let (first, second, empty, foreign) = tokio::join!(first, second, empty, foreign);
    let catalog = open(&storage_of(&[&first, &second])).await;
    open(&foreign.storage()).await;
    let lists: [&[&TestStore]; 6] = [
        &[&first],
        &[&second],
        &[&second, &first],
        &[&empty, &first],
        &[&first, &second, &empty],
        &[&first, &foreign],
    ];
    for list in lists {
        let error = Catalog::open(storage_of(list), None).await.err().unwrap();
        assert_eq!(error.kind, ErrorKind::StoreLostData, "{error}");
    }
    for store in [&empty, &foreign] {
        let error = Catalog::open(store.storage(), Some(checkpoint(&catalog))).await.err().unwrap();
        assert_eq!(error.kind, ErrorKind::StoreLostData, "{error}");
    }
    assert!(empty.storage().list("catalog").await.unwrap().is_empty());
    catalog.confirm_current().await.unwrap();
}

#[tokio::test]
async fn a_running_coordinator_notices_a_store_that_is_emptied_or_rolled_back() {
    let storage = Storage::in_memory();
    let catalog = open(&storage).await;
    let backup = storage.get("catalog/root.json").await.unwrap();
    load(&catalog, &storage, "t", 0..1).await;
    storage.put("catalog/root.json", backup).await.unwrap();
    assert_eq!(catalog.confirm_current().await.unwrap_err().kind, ErrorKind::StoreLostData);
    storage.delete_prefix("catalog").await.unwrap();
    assert_eq!(catalog.create_schema("s").await.unwrap_err().kind, ErrorKind::StoreLostData);
    assert!(storage.list("catalog").await.unwrap().is_empty());
}

#[tokio::test]
async fn a_commit_that_an_abandoned_one_overtook_during_an_outage_is_made_again() {
    let mut store = TestStore::start().await;
    let storage = store.storage();
    let catalog = open(&storage).await;
    // As if a commit whose client had left had landed after all.
    let root = storage.get("catalog/root.json").await.unwrap();
    storage.put("catalog/root.json", root).await.unwrap();
    store.stop().await;
    let restart = async {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        store.restart().await;
    };
    tokio::join!(catalog.create_schema("s"), restart).0.unwrap();
    assert_eq!(open(&storage).await.schemas(), ["public", "s"]);
}

/// A commit's future is dropped when its client hangs up, which may be after its write has left.
#[tokio::test]
async fn commits_that_are_dropped_at_any_point_land_whole_or_not_at_all() {
    let store = TestStore::start().await;
    let storage = store.storage();
    let catalog = open(&storage).await;
    let (mut dropped, mut acknowledged) = (0, 0);
    for polls in 1.. {
        let mut commit = Box::pin(stage(&catalog, &storage, "t", once(0..1)).await.commit());
        let mut polls_left = polls;
        let cut_short = std::future::poll_fn(|context| match commit.as_mut().poll(context) {
            std::task::Poll::Pending if polls_left > 0 => {
                polls_left -= 1;
                std::task::Poll::Pending
            }
            outcome => std::task::Poll::Ready(outcome.map(Result::unwrap).is_pending()),
        });
        *if cut_short.await { &mut dropped } else { &mut acknowledged } += 1;
        if acknowledged == 5 {
            break;
        }
    }
    let successor = open(&storage).await;
    let landed = rows(&successor, "t").await.unwrap();
    assert!(dropped > 0 && (5..=5 + dropped).contains(&landed));
    successor.sweep().await.unwrap();
    assert_eq!(crate::planning::splits(&successor, "t", None).await.len() as u64, landed);
    assert_eq!(files(&storage, ".parquet").await.len() as u64, landed);
}

/// Drops an append to `t` once its commit is in the store, and before it has heard so.
async fn land_unseen(catalog: &Catalog, storage: &Storage) {
    let stored_pointer = || async {
        let root = storage.get("catalog/root.json").await.unwrap();
        serde_json::from_slice::<serde_json::Value>(&root).unwrap()["schemas"]["public"]["t"].take()
    };
    for patience_ms in 1..100 {
        let mut commit = Box::pin(stage(catalog, storage, "t", once(0..0)).await.commit());
        let before = stored_pointer().await;
        while commit.as_mut().now_or_never().is_none() {
            tokio::time::sleep(std::time::Duration::from_millis(patience_ms)).await;
            if stored_pointer().await != before {
                return;
            }
        }
    }
    panic!("every commit heard that it had landed");
}

#[tokio::test]
async fn a_dropped_commit_that_lands_unseen_does_not_fail_the_next() {
    let store = TestStore::start().await;
    let storage = store.storage();
    let catalog = open(&storage).await;
    load(&catalog, &storage, "t", 0..1).await;
    let next = stage(&catalog, &storage, "t", once(0..10)).await;
    land_unseen(&catalog, &storage).await;
    next.commit().await.unwrap();
    land_unseen(&catalog, &storage).await;
    catalog.expire_versions(&name("t"), 1).await.unwrap();
    assert_eq!(rows(&open(&storage).await, "t").await, Some(11));
}

#[tokio::test]
async fn no_version_rewrites_a_root_that_it_does_not_wholly_understand() {
    const PATH: &str = "catalog/root.json";
    let storage = Storage::in_memory();
    open(&storage).await.create_schema("s").await.unwrap();
    let stored =
        async || serde_json::from_slice::<serde_json::Value>(&storage.get(PATH).await.unwrap()).unwrap();
    let mut root = stored().await;
    root.as_object_mut().unwrap().remove("crossdock-crc32");

    root["format"] = 1.into();
    storage.put(PATH, root.to_string().into()).await.unwrap();
    assert_eq!(open(&storage).await.schemas(), ["public", "s"]);
    assert_eq!(stored().await["format"], 3);

    root["policies"] = "of a later version".into();
    storage.put(PATH, root.to_string().into()).await.unwrap();
    assert!(Catalog::open(storage.clone(), None).await.is_err());
    assert_eq!(stored().await, root);
}
