//! Multipart uploads.

use std::fs::File;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use crossdock_protocol::ErrorKind;
use crossdock_storage::{Storage, Upload};
use crossdock_store::TestStore;

use crate::{eventually, leftovers, noise};

const THREE_PARTS: usize = 12_000_000;

/// Returns once the store has the first two parts, with the folder that holds them.
async fn begin(store: &TestStore) -> (Upload, PathBuf) {
    let mut upload = store.storage().upload("table/file").unwrap();
    upload.write(noise(THREE_PARTS)).await.unwrap();
    let folder = std::fs::read_dir(store.folder().join("uploads")).unwrap().next().unwrap().unwrap().path();
    eventually("the second part has arrived", || folder.join("2").exists()).await;
    (upload, folder)
}

#[tokio::test]
async fn an_upload_of_any_size_appears_only_when_finished() {
    let store = TestStore::start().await;
    for storage in [store.storage(), Storage::in_memory()] {
        for length in [0, 1, 5 << 20, (5 << 20) + 1, THREE_PARTS] {
            let (bytes, mut upload) = (noise(length), storage.upload("table/file").unwrap());
            for chunk in bytes.chunks(999_999) {
                upload.write(bytes.slice_ref(chunk)).await.unwrap();
            }
            assert_eq!(storage.list("").await.unwrap(), []);
            assert_eq!(upload.finish().await.unwrap(), length as u64);
            assert_eq!(storage.get("table/file").await.unwrap(), bytes);
            storage.delete("table/file").await.unwrap();
        }
    }
    assert_eq!(leftovers(&store), [""; 0]);
}

#[tokio::test]
async fn an_upload_outlasts_a_restart() {
    let mut store = TestStore::start().await;
    let (upload, _) = begin(&store).await;
    store.restart().await;
    upload.finish().await.unwrap();
    assert_eq!(store.storage().get("table/file").await.unwrap(), noise(THREE_PARTS));
}

#[tokio::test]
async fn a_part_that_was_damaged_never_gets_into_an_object() {
    let store = TestStore::start().await;
    let (upload, folder) = begin(&store).await;
    std::fs::write(folder.join("1"), vec![0; 5 << 20]).unwrap();
    assert_eq!(upload.finish().await.unwrap_err().kind, ErrorKind::Corrupt);
    eventually("the parts are gone", || leftovers(&store).is_empty()).await;
}

/// Trap 16: partial uploads remain.
#[tokio::test]
async fn the_parts_go_when_an_upload_is_dropped_or_its_writer_dies() {
    let store = TestStore::start().await;
    drop(begin(&store).await);
    eventually("the dropped upload is gone", || leftovers(&store).is_empty()).await;

    // Its writer no longer reaches an upload that has been given another id.
    let (upload, folder) = begin(&store).await;
    let orphan = folder.with_file_name(format!("{:032}-{:016}", 0, 0));
    std::fs::rename(folder, &orphan).unwrap();
    let started = Instant::now();
    while orphan.exists() {
        assert!(started.elapsed() < Duration::from_secs(60), "the idle upload is still there");
        store.storage().find("as a coordinator would").await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(leftovers(&store), [] as [String; 0]);
    assert_eq!(upload.finish().await.unwrap_err().kind, ErrorKind::Corrupt);
}

/// So it looks to a store that was down or paused for an hour, or whose clock has jumped.
#[tokio::test]
async fn an_upload_is_not_taken_for_abandoned_by_the_time_of_day() {
    let mut store = TestStore::start().await;
    let (upload, folder) = begin(&store).await;
    store.stop().await;
    File::open(folder)
        .unwrap()
        .set_modified(crossdock_storage::clock::now() - Duration::from_hours(1))
        .unwrap();
    store.restart().await;
    // More than one round of tidying.
    tokio::time::sleep(Duration::from_secs(6)).await;
    upload.finish().await.unwrap();
    assert_eq!(store.storage().get("table/file").await.unwrap(), noise(THREE_PARTS));
}

#[tokio::test]
async fn a_replacement_takes_the_place_of_only_the_object_that_it_saw() {
    const PATH: &str = "table/file";
    let store = TestStore::start().await;
    let storage = store.storage();
    let set = async |content: Option<&'static str>| match content {
        Some(content) => storage.put(PATH, content.into()).await.unwrap(),
        None => storage.delete(PATH).await.unwrap(),
    };
    for length in [100, THREE_PARTS] {
        for seen in [None, Some("seen")] {
            for meanwhile in [seen, None, Some("later")] {
                set(seen).await;
                let mut upload = storage.replacement(PATH).await.unwrap();
                upload.write(noise(length)).await.unwrap();
                if meanwhile != seen {
                    set(meanwhile).await;
                }
                upload.finish().await.unwrap();
                let expected =
                    if meanwhile == seen { Some(noise(length)) } else { meanwhile.map(Into::into) };
                assert!(
                    storage.get(PATH).await.ok() == expected,
                    "{length} bytes, {seen:?}, then {meanwhile:?}"
                );
            }
        }
    }
    set(None).await;
    eventually("the refused uploads are gone", || leftovers(&store).is_empty()).await;
}
