//! Waste goes, however late it is written, and nothing that is pinned or still open goes with it.

use std::iter::once;
use std::time::Duration;

use crossdock_catalog::{Catalog, Kind};
use crossdock_protocol::ErrorKind;
use crossdock_storage::Storage;
use tokio::time::{sleep, timeout};

use crate::fixture::*;

#[tokio::test]
async fn an_open_append_is_left_alone_and_a_dropped_one_is_deleted() {
    let storage = Storage::in_memory();
    let catalog = open(&storage).await;
    let append = stage(&catalog, &storage, "t", once(0..5)).await;
    catalog.sweep().await.unwrap();
    assert_eq!(files(&storage, "").await.len(), 1);
    drop(append);
    catalog.sweep().await.unwrap();
    assert!(files(&storage, "").await.is_empty());
}

#[tokio::test]
async fn what_a_stalled_attempt_writes_late_is_deleted_even_by_a_successor() {
    let storage = Storage::in_memory();
    let catalog = open(&storage).await;
    let (committed, abandoned) =
        (stage(&catalog, &storage, "t", once(0..5)).await, stage(&catalog, &storage, "t", once(5..9)).await);
    let folders = [committed.folder(), abandoned.folder()];
    committed.commit().await.unwrap();
    drop((abandoned, catalog));
    let catalog = open(&storage).await;
    catalog.sweep().await.unwrap();
    let kept = files(&storage, "").await;
    for folder in folders {
        storage.put(&format!("{folder}/late.parquet"), "late".into()).await.unwrap();
    }
    catalog.sweep().await.unwrap();
    assert_eq!((files(&storage, "").await, files(&storage, ".parquet").await.len()), (kept, 1));
}

#[tokio::test]
async fn a_pinned_table_outlasts_its_drop_and_a_namesake_is_another_table() {
    let storage = Storage::in_memory();
    let catalog = open(&storage).await;
    load(&catalog, &storage, "t", 0..5).await;
    let pinned = catalog.pin(&name("t")).await.unwrap();
    load(&catalog, &storage, "t", 5..9).await;
    let overtaken = stage(&catalog, &storage, "t", once(9..10)).await;
    catalog.drop(Kind::Table, &[name("t")], false).await.unwrap();
    load(&catalog, &storage, "t", 0..1).await;
    assert_eq!(overtaken.commit().await.unwrap_err().kind, ErrorKind::Conflict);
    catalog.sweep().await.unwrap();
    assert_eq!(files(&storage, ".parquet").await.len(), 3);
    drop(pinned);
    catalog.sweep().await.unwrap();
    assert_eq!((files(&storage, ".parquet").await.len(), rows(&catalog, "t").await), (1, Some(1)));
}

#[tokio::test]
async fn expiry_waits_for_the_queries_that_began_before_it() {
    let storage = Storage::in_memory();
    let catalog = open(&storage).await;
    for version in 0..4 {
        load(&catalog, &storage, "t", version..version + 1).await;
    }
    let first = crossdock_plan::TableRef { version: Some(crossdock_plan::AsOf::Number(1)), ..name("t") };
    let (pinned, before) = (catalog.pin(&first).await.unwrap(), files(&storage, ".avro").await);
    assert_eq!(catalog.expire_versions(&name("t"), 2).await.unwrap(), 2);
    assert_eq!(catalog.expire_versions(&name("t"), 1).await.unwrap(), 1);
    assert_eq!(catalog.pin(&first).await.err().unwrap().kind, ErrorKind::UndefinedObject);
    let _later_query = catalog.pin(&name("t")).await.unwrap();
    catalog.sweep().await.unwrap();
    assert_eq!(files(&storage, ".avro").await, before);
    drop(pinned);
    // One for each expiry, since they are dealt with in order.
    catalog.sweep().await.unwrap();
    catalog.sweep().await.unwrap();
    assert_eq!(
        (files(&storage, ".avro").await.len(), files(&storage, ".parquet").await.len()),
        (before.len() - 3, 4)
    );
    assert_eq!(crate::planning::splits(&open(&storage).await, "t", None).await.len(), 4);
}

#[tokio::test]
async fn the_root_stays_small_under_many_writes() {
    let storage = Storage::in_memory();
    let catalog = open(&storage).await;
    for _ in 0..1000 {
        drop(stage(&catalog, &storage, "t", []).await);
    }
    catalog.sweep().await.unwrap();
    assert!(storage.get("catalog/root.json").await.unwrap().len() < 40_000);
}

/// Writes a file into the folder of a write that has ended, and waits for the catalog's own sweeper to delete it.
async fn assert_late_file_is_deleted(storage: &Storage, folder: &str, meanwhile: impl Future<Output = ()>) {
    let late = format!("{folder}/late.parquet");
    storage.put(&late, "late".into()).await.unwrap();
    meanwhile.await;
    let deletion = async {
        while storage.find(&late).await.unwrap().is_some() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(120), deletion).await.expect("the late file stayed");
}

/// Gives up a write, and returns its folder once the sweeper has been watching it for `age`.
async fn abandon_a_write(catalog: &Catalog, storage: &Storage, age: Duration) -> String {
    let folder = stage(catalog, storage, "t", []).await.folder();
    assert_late_file_is_deleted(storage, &folder, async {}).await;
    sleep(age).await;
    assert_late_file_is_deleted(storage, &folder, async {}).await;
    folder
}

#[tokio::test]
async fn many_commits_do_not_end_the_watch_over_an_abandoned_write() {
    let storage = Storage::in_memory();
    let catalog = open(&storage).await;
    let folder = abandon_a_write(&catalog, &storage, Duration::ZERO).await;
    for table in 0..300 {
        load(&catalog, &storage, &format!("t{table}"), 0..1).await;
    }
    catalog.sweep().await.unwrap();
    assert_late_file_is_deleted(&storage, &folder, async {}).await;
    assert_eq!(files(&storage, ".parquet").await.len(), 300);
}

#[tokio::test]
async fn a_folder_is_swept_once_more_when_newer_ones_crowd_it_out() {
    let storage = Storage::in_memory();
    let catalog = open(&storage).await;
    // The next regular sweep of the folder is then several seconds away.
    let folder = abandon_a_write(&catalog, &storage, Duration::from_secs(3)).await;
    let crowd = async {
        for _ in 0..300 {
            drop(stage(&catalog, &storage, "t", []).await);
        }
    };
    assert_late_file_is_deleted(&storage, &folder, crowd).await;
}
