//! Appends share commits, and a long history makes no commit larger.

use std::iter::once;

use crossdock_plan::{AsOf, TableRef};
use crossdock_storage::Storage;
use futures::future::{join_all, try_join_all};

use crate::fixture::*;

#[tokio::test]
async fn appends_that_wait_together_make_one_version() {
    let storage = Storage::in_memory();
    let catalog = open(&storage).await;
    load(&catalog, &storage, "t", 0..1).await;
    let appends = join_all((0..20).map(|_| stage(&catalog, &storage, "t", once(0..5)))).await;
    for outcome in join_all(appends.into_iter().map(|append| append.commit())).await {
        assert_eq!(outcome.unwrap(), 5);
    }
    catalog.sweep().await.unwrap();
    let history = catalog.history(&name("t")).await.unwrap();
    assert_eq!(history.iter().map(|version| version.added_rows.unwrap()).collect::<Vec<_>>(), [1, 5, 95]);
    assert_eq!(
        (rows(&open(&storage).await, "t").await, files(&storage, ".parquet").await.len()),
        (Some(101), 21)
    );
}

#[tokio::test]
async fn after_a_shared_commit_appends_begin_without_writing_the_root_and_still_leave_no_waste() {
    let storage = Storage::in_memory();
    let catalog = open(&storage).await;
    load(&catalog, &storage, "t", 0..1).await;
    let appends = join_all((0..20).map(|_| stage(&catalog, &storage, "t", once(0..5)))).await;
    try_join_all(appends.into_iter().map(|append| append.commit())).await.unwrap();
    let stored_root =
        async || String::from_utf8(storage.get("catalog/root.json").await.unwrap().into()).unwrap();
    let root = stored_root().await;

    let mut appends = join_all((0..3).map(|_| stage(&catalog, &storage, "t", once(0..5)))).await;
    assert!(appends.iter().all(|append| root.contains(&append.folder())));
    appends.remove(0).commit().await.unwrap();
    drop(appends.remove(0));
    while stored_root().await.matches(r#""open""#).count() > 1 {
        catalog.sweep().await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    assert_eq!(files(&storage, ".parquet").await.len(), 23);

    let successor = open(&storage).await;
    successor.sweep().await.unwrap();
    assert_eq!((rows(&successor, "t").await, files(&storage, ".parquet").await.len()), (Some(106), 22));
}

/// The append that leaves has 1,000 rows. It would lead the shared commit, or else follow.
#[tokio::test]
async fn an_append_whose_author_leaves_at_any_moment_is_settled_and_fails_no_other() {
    let storage = Storage::in_memory();
    let catalog = open(&storage).await;
    for place in [1, 2] {
        let mut fates = Vec::new();
        for polls in (0..).map(|step| step * step * step) {
            let table = format!("t_{place}_{polls}");
            load(&catalog, &storage, &table, 0..1).await;
            let sizes = (0..4).map(|number| if number == place { 1000 } else { 1 });
            let appends = join_all(sizes.map(|size| stage(&catalog, &storage, &table, once(0..size)))).await;
            let mut commits: Vec<_> =
                appends.into_iter().map(|append| crossdock_resources::spawn(append.commit())).collect();
            let leaver = commits.remove(place);
            for _ in 0..polls {
                tokio::task::yield_now().await;
            }
            leaver.abort();
            let was_acknowledged = leaver.await.is_ok();
            catalog.settle().await.unwrap();
            let has_landed = rows(&catalog, &table).await.unwrap() > 1000;
            assert!(join_all(commits).await.into_iter().all(|outcome| outcome.unwrap().is_ok()));
            assert_eq!(rows(&catalog, &table).await, Some(if has_landed { 1004 } else { 4 }));
            fates.push(has_landed);
            if was_acknowledged {
                break;
            }
        }
        assert_eq!((fates.first(), fates.last()), (Some(&false), Some(&true)));
    }
}

#[tokio::test]
async fn old_versions_leave_the_metadata_but_not_the_history() {
    let storage = Storage::in_memory();
    let catalog = open(&storage).await;
    for number in 0..260 {
        load(&catalog, &storage, "t", number..number + 1).await;
    }
    let catalog = open(&storage).await;
    catalog.sweep().await.unwrap();
    for path in files(&storage, "metadata.json").await {
        let json: serde_json::Value = serde_json::from_slice(&storage.get(&path).await.unwrap()).unwrap();
        assert!(json["snapshots"].as_array().unwrap().len() <= 128);
    }
    let history = catalog.history(&name("t")).await.unwrap();
    assert_eq!(history.len(), 260);
    for version in history.iter().step_by(14) {
        let moment = version.committed.duration_since(std::time::UNIX_EPOCH).unwrap().as_millis();
        for as_of in [AsOf::Number(version.number), AsOf::Time(moment as i64)] {
            let table = catalog.pin(&TableRef { version: Some(as_of), ..name("t") }).await.unwrap().unwrap();
            assert_eq!(table.data_files(None).await.unwrap().len() as i64, version.number);
        }
    }
    let segments =
        async || files(&storage, ".json").await.iter().filter(|path| path.contains("_versions")).count();
    assert_eq!(segments().await, 2);
    assert_eq!(catalog.expire_versions(&name("t"), 1000).await.unwrap(), 0);
    catalog.sweep().await.unwrap();
    assert_eq!((catalog.history(&name("t")).await.unwrap().len(), segments().await), (260, 2));
    assert_eq!(catalog.expire_versions(&name("t"), 1).await.unwrap(), 259);
    catalog.sweep().await.unwrap();
    assert_eq!((segments().await, files(&storage, ".outline").await.len()), (0, 1));
    assert_eq!(files(&storage, ".parquet").await.len(), 260);
}
