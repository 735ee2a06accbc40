//! Reading, writing, listing and deleting, with nothing going wrong.

use crossdock_protocol::ErrorKind;
use crossdock_storage::Storage;
use crossdock_storage::wire::{MAX_READ_BYTES, MAX_READ_RANGES};
use crossdock_store::TestStore;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{leftovers, noise};

async fn reads_give_what_was_written(storage: Storage) {
    for (path, length) in
        [("a/empty", 0), ("a/b c+%41é", 1), ("spool/q/large", 5_000_001), ("large", 3_000_000)]
    {
        let bytes = noise(length);
        storage.put(path, bytes.clone()).await.unwrap();
        assert_eq!(storage.get(path).await.unwrap(), bytes);
        let range = length as u64 / 3..length as u64;
        assert_eq!(storage.get_range(path, range).await.unwrap(), bytes.slice(length / 3..));
        for past_the_end in [0..length as u64 + 1, length as u64..length as u64 + 1] {
            assert_eq!(storage.get_range(path, past_the_end).await.unwrap_err().kind, ErrorKind::Corrupt);
        }
        assert_eq!(storage.path_of(&storage.url_of(path)), Some(path));
    }
    let ranges = [("large", 5..900_000), ("spool/q/large", 7..7), ("spool/q/large", 1..9), ("large", 0..2)];
    let mut ranges = ranges.map(|(path, range)| (path.to_owned(), range)).to_vec();
    let (first, second) = (noise(3_000_000), noise(5_000_001));
    let expected = [&first[5..900_000], &[], &second[1..9], &first[..2]];
    assert_eq!(storage.get_ranges(&ranges).await.unwrap(), expected);

    ranges.insert(1, ("spool/q/absent".into(), 0..1));
    assert_eq!(storage.get_ranges(&ranges).await.unwrap_err().kind, ErrorKind::Corrupt);
    assert_eq!(storage.get("absent").await.unwrap_err().kind, ErrorKind::Corrupt);
    assert_eq!(storage.get_versioned("a").await.unwrap(), None);
    assert_eq!(storage.list("a").await.unwrap()[0].path, "a/b c+%41é");
    storage.probe().await.unwrap();
}

#[tokio::test]
async fn one_store_gives_back_what_was_written() {
    let store = TestStore::start().await;
    reads_give_what_was_written(store.storage()).await;
}

#[tokio::test]
async fn the_stand_in_for_tests_behaves_as_a_store_does() {
    reads_give_what_was_written(Storage::in_memory()).await;
}

#[tokio::test]
async fn several_stores_share_the_objects_and_act_as_one() {
    let stores = [TestStore::start().await, TestStore::start().await, TestStore::start().await];
    let storage = Storage::connect(&stores.each_ref().map(TestStore::url), &TestStore::secret()).unwrap();
    reads_give_what_was_written(storage.clone()).await;
    for number in 0..90 {
        storage.put(&format!("spool/many/{}/{number}", number % 2), noise(number + 1)).await.unwrap();
    }
    for store in storage.each_store() {
        assert!(store.list("spool/many").await.unwrap().len() > 15);
    }
    let ranges: Vec<_> =
        (0..90).map(|number| (format!("spool/many/{}/{number}", number % 2), 0..number + 1)).collect();
    assert_eq!(storage.get_ranges(&ranges).await.unwrap(), (1..=90).map(noise).collect::<Vec<_>>());
    assert_eq!(storage.list_folders("spool/many").await.unwrap(), ["spool/many/0", "spool/many/1"]);
    storage.delete_prefix("").await.unwrap();
    assert!(stores.iter().all(|store| leftovers(store).is_empty()));
}

#[tokio::test]
async fn listings_span_pages_and_prefixes_are_whole_parts() {
    let store = TestStore::start().await;
    let storage = store.storage();
    // '-' and '.' sort before '/', and '0' after it.
    let folders = ["spool/q1/a", "spool/q1/a-", "spool/q1/a.b/c", "spool/q1/a0", "spool/q10"];
    let mut paths: Vec<_> = (0..2600).map(|number| format!("{}/{number}", folders[number % 5])).collect();
    let puts = stream::iter(&paths).map(|path| storage.put(path, noise(3)));
    puts.buffer_unordered(16).try_collect::<()>().await.unwrap();
    paths.sort();
    let listed = async |prefix| {
        storage.list(prefix).await.unwrap().into_iter().map(|object| object.path).collect::<Vec<_>>()
    };
    assert_eq!(listed("spool").await, paths);
    assert_eq!(storage.list_folders("spool").await.unwrap(), ["spool/q1", "spool/q10"]);

    storage.delete_prefix("spool/q1").await.unwrap();
    paths.retain(|path| path.starts_with("spool/q10/"));
    assert_eq!(listed("").await, paths);
    storage.delete_prefix("spool").await.unwrap();
    storage.delete("never/there").await.unwrap();
    assert_eq!(leftovers(&store), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_may_race_the_removal_of_its_folder() {
    let store = TestStore::start().await;
    let storage = store.storage();
    let churn = async |writer| {
        for _ in 0..150 {
            let path = format!("spool/q/stage/{writer}");
            storage.put(&path, noise(10)).await.unwrap();
            assert_eq!(storage.get(&path).await.unwrap(), noise(10));
            storage.delete(&path).await.unwrap();
        }
    };
    futures::future::join_all((0..4).map(churn)).await;
    assert_eq!(leftovers(&store), [""; 0]);
}

#[tokio::test]
async fn reads_too_many_or_too_large_for_one_bulk_request_are_divided() {
    let store = TestStore::start().await;
    let (storage, large) = (store.storage(), MAX_READ_BYTES + 5);
    let bytes = noise(large as usize + 10);
    storage.put("spool/q/large", bytes.clone()).await.unwrap();
    let small = (0..3 * MAX_READ_RANGES as u64).map(|number| number * 7..number * 9);
    let ranges: Vec<_> =
        small.chain([3..large, 1..2]).map(|range| ("spool/q/large".to_owned(), range)).collect();
    for (found, (_, range)) in storage.get_ranges(&ranges).await.unwrap().iter().zip(&ranges) {
        assert!(found[..] == bytes[range.start as usize..range.end as usize]);
    }
    for absurd in [0..u64::MAX / 2, 2 * large..4 * large] {
        assert_eq!(storage.get_range("spool/q/large", absurd).await.unwrap_err().kind, ErrorKind::Corrupt);
    }
}

#[tokio::test]
async fn numbered_objects_are_dealt_to_the_stores_in_turn() {
    let stores = futures::future::join_all((0..7).map(|_| TestStore::start())).await;
    let urls: Vec<_> = stores.iter().map(TestStore::url).collect();
    let storage = Storage::connect(&urls, &TestStore::secret()).unwrap();
    for number in 0..21 {
        storage.put(&format!("spool/q/file/{number:08}.parquet"), noise(1)).await.unwrap();
        storage.put(&format!("spool/q/stage/{number}.0.1"), noise(1)).await.unwrap();
    }
    for store in storage.each_store() {
        assert_eq!(store.list("spool/q/file").await.unwrap().len(), 3);
        assert_eq!(store.list("spool/q/stage").await.unwrap().len(), 3);
    }
}

#[tokio::test]
async fn a_tables_file_is_read_from_whichever_of_its_two_stores_has_it() {
    let (first, second) = tokio::join!(TestStore::start(), TestStore::start());
    let storage =
        crossdock_storage::Storage::connect(&[first.url(), second.url()], &TestStore::secret()).unwrap();
    let (path, bytes) = ("tables/t/file", noise(100));
    for store in storage.each_store() {
        storage.put(path, bytes.clone()).await.unwrap();
        store.delete(path).await.unwrap();
        assert_eq!(storage.get(path).await.unwrap(), bytes);
        assert_eq!(storage.get_range(path, 0..100).await.unwrap(), bytes);
        assert!(storage.find(path).await.unwrap().is_some());
    }
    storage.delete(path).await.unwrap();
    assert!(storage.list("tables").await.unwrap().is_empty());
}
