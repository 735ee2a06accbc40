//! Broken connections, restarts and full disks.

use std::time::Duration;

use crossdock_protocol::ErrorKind;
use crossdock_store::TestStore;

use crate::proxy::{Fault, Proxy};
use crate::{eventually, leftovers, noise};

#[tokio::test]
async fn a_restart_costs_only_time() {
    let mut store = TestStore::start().await;
    let storage = store.storage();
    storage.put("spool/q/before", noise(100_000)).await.unwrap();
    store.stop().await;
    assert_eq!(storage.probe().await.unwrap_err().kind, ErrorKind::StoreUnavailable);
    let restart = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        store.restart().await;
    };
    let ranges = [("spool/q/before".to_owned(), 0..100_000)];
    let (read, written, listed, ()) = tokio::join!(
        storage.get_ranges(&ranges),
        storage.put("spool/r/during", noise(7)),
        storage.list("spool/q"),
        restart
    );
    assert_eq!((read.unwrap(), written, listed.unwrap().len()), (vec![noise(100_000)], Ok(()), 1));
}

#[tokio::test]
async fn a_store_that_stays_away_is_an_error_that_names_it() {
    let mut store = TestStore::start().await;
    store.stop().await;
    let error = store.storage().get("table").await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::StoreUnavailable);
    assert!(error.message.contains(&store.url()), "{error}");
}

/// Trap 5: a retried upload must not repeat any of its bytes.
#[tokio::test]
async fn a_transfer_that_is_cut_anywhere_is_done_again_whole() {
    let store = TestStore::start().await;
    let proxy = Proxy::to(&store).await;
    let (storage, bytes) = (proxy.storage(), noise(2_000_000));
    for path in ["spool/q/segment", "table"] {
        for fault in [Fault::CutRequest(20), Fault::CutRequest(1_000_000), Fault::CutAnswer(0)] {
            proxy.plan(fault);
            storage.put(path, bytes.clone()).await.unwrap();
            assert_eq!(storage.get(path).await.unwrap(), bytes);
        }
        for passed in [0, 3, 1_000_000] {
            proxy.plan(Fault::CutAnswer(passed));
            let ranges = [(path.to_owned(), 0..500_000), (path.to_owned(), 500_000..2_000_000)];
            assert_eq!(storage.get_ranges(&ranges).await.unwrap().concat(), bytes);
        }
        storage.delete(path).await.unwrap();
    }
    // A conditional write goes over HTTP, where the others do not.
    proxy.plan(Fault::CutRequest(1_000_000));
    storage.put_if_absent("table", bytes.clone()).await.unwrap();
    proxy.plan(Fault::CutAnswer(1_000_000));
    assert_eq!(storage.get("table").await.unwrap(), bytes);
    storage.delete("table").await.unwrap();
    assert_eq!(proxy.strikes(), 14);
    eventually("the cut uploads are gone", || leftovers(&store).is_empty()).await;
}

/// Trap 16: a cancelled attempt leaves no partial upload.
#[tokio::test]
async fn a_write_that_is_abandoned_half_way_leaves_nothing() {
    let store = TestStore::start().await;
    let storage = store.storage();
    for path in ["spool/q/segment", "table/file"] {
        let endless = vec![noise(1 << 20); 1024];
        let begun = eventually("the write has begun", || !leftovers(&store).is_empty());
        tokio::select! {
            biased;
            () = begun => {}
            outcome = storage.put_chunks(path, endless) => panic!("the write ended: {outcome:?}"),
        }
        eventually("the partial write is gone", || leftovers(&store).is_empty()).await;
    }
}

#[tokio::test]
async fn what_a_crash_left_is_removed_at_start() {
    let mut store = TestStore::start().await;
    store.storage().put("spool/live/segment", noise(5)).await.unwrap();
    let before = leftovers(&store);
    store.stop().await;
    let (_, draft) =
        tempfile::NamedTempFile::new_in(store.folder().join("incoming")).unwrap().keep().unwrap();
    std::fs::write(draft, "half").unwrap();
    std::fs::create_dir_all(store.folder().join("objects/spool/dead/3")).unwrap();
    store.restart().await;
    assert_eq!(leftovers(&store), before);
}

#[tokio::test]
async fn a_store_that_comes_back_empty_is_neither_read_nor_written() {
    let mut store = TestStore::start().await;
    let storage = store.storage();
    storage.put("catalog", noise(5)).await.unwrap();
    store.stop().await;
    std::fs::remove_dir_all(store.folder()).unwrap();
    store.restart().await;
    let errors = [
        storage.get_versioned("catalog").await.unwrap_err(),
        storage.put_if_absent("catalog", noise(6)).await.unwrap_err(),
        storage.put("spool/q/segment", noise(6)).await.unwrap_err(),
        storage.list("").await.unwrap_err(),
        storage.probe().await.unwrap_err(),
    ];
    for error in errors {
        assert_eq!(error.kind, ErrorKind::StoreLostData);
        assert!(error.message.contains("come back empty"), "{error}");
    }
    assert_eq!(leftovers(&store), [""; 0]);
}

#[tokio::test]
async fn a_runaway_query_is_refused_while_others_go_on() {
    let mut store = TestStore::with_spool_limit(64 << 20).await;
    let storage = store.storage();
    let fill = async |query: &str| {
        for number in 0..16 {
            if let Err(error) = storage.put(&format!("spool/{query}/{number}"), noise(4 << 20)).await {
                assert_eq!(error.kind, ErrorKind::DiskFull, "{error}");
                return number;
            }
        }
        panic!("one query took the whole spool");
    };
    assert_eq!(fill("runaway").await, 14);
    store.restart().await;
    let error = storage.put("spool/runaway/more", noise(4 << 20)).await.unwrap_err();
    assert!(error.message.contains("this query has spooled 56 MiB"), "{error}");
    storage.put("spool/modest/0", noise(1 << 20)).await.unwrap();
    storage.put("table", noise(9 << 20)).await.unwrap();
    storage.delete_prefix("spool").await.unwrap();
    assert_eq!(fill("next").await, 14);
}

/// Without TCP's own time limits, each of these would wait a minute.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_path_that_silently_drops_packets_is_given_up() {
    let store = TestStore::start().await;
    store.storage().put("table", noise(1000)).await.unwrap();
    let through_black_hole = async |case: u8| {
        let proxy = Proxy::to(&store).await;
        let (storage, path) = (proxy.storage(), format!("spool/q/{case}"));
        // Waiting for an answer, and then in the middle of sending, over each kind of connection.
        proxy.plan(Fault::BlackHole([0, 0, 100_000, 100_000][usize::from(case)]));
        match case {
            0 => assert_eq!(storage.get_range("table", 0..1000).await.unwrap(), noise(1000)),
            1 => assert_eq!(storage.get("table").await.unwrap(), noise(1000)),
            2 => storage.put(&path, noise(30 << 20)).await.unwrap(),
            _ => drop(storage.put_if_absent(&path, noise(30 << 20)).await.unwrap()),
        }
        assert_eq!(proxy.strikes(), 1);
    };
    let all = futures::future::join_all((0..4).map(through_black_hole));
    tokio::time::timeout(Duration::from_secs(40), all).await.expect("the dead path was noticed");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_handshake_that_is_cut_or_goes_unanswered_is_begun_again() {
    use Fault::{BlackHole, CutAnswer, CutRequest};
    let store = TestStore::start().await;
    let through = async |(number, fault)| {
        let proxy = Proxy::to(&store).await;
        proxy.spare_nothing();
        proxy.plan(fault);
        proxy.storage().put_if_absent(&format!("head{number}"), noise(9)).await.unwrap();
        assert_eq!(proxy.strikes(), 1);
    };
    let faults = [CutRequest(0), CutRequest(20), CutAnswer(0), CutAnswer(20), BlackHole(0)];
    let all = futures::future::join_all(faults.into_iter().enumerate().map(through));
    tokio::time::timeout(Duration::from_secs(40), all).await.expect("the dead path was noticed");
}

#[tokio::test]
async fn a_large_read_leaves_a_store_that_lags_before_it_is_found_lost_or_stuck() {
    let mut stores = [TestStore::start().await, TestStore::start().await];
    let proxy = Proxy::to(&stores[0]).await;
    let connect =
        || crossdock_storage::Storage::connect(&[proxy.url(), stores[1].url()], &TestStore::secret());
    let (storage, reader, later_reader) = (connect().unwrap(), connect().unwrap(), connect().unwrap());
    let mut paths = (0..).map(|number| format!("tables/t/{}/{number}.parquet", uuid::Uuid::nil()));
    let (path, length) = (paths.find(|path| storage.places_of(path)[0] == 0).unwrap(), 4 << 20);
    storage.put(&path, noise(length)).await.unwrap();

    let (_never, signal) = tokio::sync::oneshot::channel();
    proxy.plan(Fault::LoseAnswerAfter(signal));
    assert_eq!(reader.get_range(&path, 0..length as u64).await.unwrap(), noise(length));
    eventually("the home has held back its answer", || proxy.strikes() == 1).await;
    assert_eq!(reader.unreadable_store_count(), 0);

    // The store that lags may turn out to be the only one.
    stores[1].stop().await;
    let (_never, signal) = tokio::sync::oneshot::channel();
    proxy.plan(Fault::LoseAnswerAfter(signal));
    assert_eq!(later_reader.get_range(&path, 0..length as u64).await.unwrap(), noise(length));
    assert_eq!(proxy.strikes(), 2);
}

#[tokio::test]
async fn one_lost_store_among_many_is_noticed_and_the_spool_does_without_it() {
    let mut stores = futures::future::join_all((0..12).map(|_| TestStore::start())).await;
    let urls: Vec<_> = stores.iter().map(TestStore::url).collect();
    let storage = crossdock_storage::Storage::connect(&urls, &TestStore::secret()).unwrap();
    let trial = async {
        assert!(storage.unreachable_stores().is_empty());
        stores[9].stop().await;
        // Only a request that goes unanswered is a reason to probe.
        tokio::select! {
            () = eventually("the store is missed", || storage.unreachable_stores() == [9]) => {}
            outcome = storage.list("tables") => panic!("the listing ended: {outcome:?}"),
        }
        assert!(!storage.is_cut_off(&[9]), "nobody reaches that store");
        storage.is_cut_off(&[3]);
        eventually("a node that misses a working store is cut off", || storage.is_cut_off(&[3])).await;

        let paths: Vec<_> = (0..24).map(|number| format!("spool/q/{number}")).collect();
        for path in &paths {
            storage.put(path, noise(100)).await.unwrap();
        }
        let ranges: Vec<_> = paths.into_iter().map(|path| (path, 0..100)).collect();
        assert_eq!(storage.get_ranges(&ranges).await.unwrap(), vec![noise(100); 24]);

        stores[9].restart().await;
        eventually("the store is found again", || storage.unreachable_stores().is_empty()).await;
        assert_eq!(storage.get_ranges(&ranges).await.unwrap(), vec![noise(100); 24]);
    };
    tokio::select! {
        () = trial => {}
        () = storage.clone().watch() => unreachable!("a watch does not end"),
    }
}

#[tokio::test]
async fn a_store_that_fails_a_few_probes_in_a_row_is_not_lost() {
    let store = TestStore::start().await;
    let proxy = Proxy::to(&store).await;
    let storage = proxy.storage();
    proxy.drop_next_connections(4);
    tokio::select! {
        biased;
        () = storage.until_unreachable(0) => panic!("it was lost after {} probes", proxy.strikes()),
        () = eventually("four probes have failed", || proxy.strikes() == 4) => {}
        () = storage.clone().watch() => unreachable!("a watch does not end"),
    }
}

#[tokio::test]
async fn a_store_that_is_delivering_a_range_is_not_lost_though_no_probe_gets_through() {
    let store = TestStore::start().await;
    store.storage().put("tables/a", noise(1 << 20)).await.unwrap();
    let proxy = Proxy::to(&store).await;
    let storage = proxy.storage();
    proxy.plan(Fault::Trickle(1000));
    let trial = async {
        eventually("the answer trickles", || proxy.strikes() > 1).await;
        proxy.drop_next_connections(usize::MAX);
        tokio::select! {
            biased;
            () = storage.until_unreachable(0) => panic!("it was lost"),
            () = eventually("a whole check has passed", || proxy.strikes() > 90) => {}
            () = storage.clone().watch() => unreachable!("a watch does not end"),
        }
    };
    tokio::select! {
        () = trial => {}
        _ = storage.get_range("tables/a", 0..1 << 20) => panic!("the read ended"),
    }
}
