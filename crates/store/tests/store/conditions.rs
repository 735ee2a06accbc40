//! Conditional writes, on which the coordinator's epoch and every table commit rest.

use bytes::Bytes;
use crossdock_protocol::ErrorKind;
use crossdock_store::TestStore;
use futures::future::join_all;

use crate::eventually;
use crate::proxy::{Fault, Proxy};

#[tokio::test(flavor = "multi_thread")]
async fn of_many_creators_exactly_one_wins() {
    let store = TestStore::start().await;
    let storage = store.storage();
    for path in (0..40).map(|round| format!("spool/race/{round}")).chain(["race".into()]) {
        let outcomes =
            join_all((0..16u8).map(|rival| storage.put_if_absent(&path, vec![rival].into()))).await;
        let winners: Vec<u8> = (0..16).filter(|&rival| outcomes[usize::from(rival)].is_ok()).collect();
        assert_eq!(storage.get(&path).await.unwrap(), winners);
        assert!(outcomes.into_iter().filter_map(Result::err).all(|error| error.kind == ErrorKind::Conflict));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_update_is_lost() {
    let store = TestStore::start().await;
    let (storage, path) = (store.storage(), "spool/race/counter");
    storage.put(path, vec![0; 9].into()).await.unwrap();
    let add = async |rival: u8| {
        let (mut added, mut conflicts) = (0, 0);
        while added < 40 {
            let (bytes, version) = storage.get_versioned(path).await.unwrap().unwrap();
            let next = u64::from_le_bytes(bytes[..8].try_into().unwrap()) + 1;
            match storage
                .put_if_unchanged(path, [&next.to_le_bytes()[..], &[rival]].concat().into(), &version)
                .await
            {
                Ok(_) => added += 1,
                Err(error) if error.kind == ErrorKind::Conflict => conflicts += 1,
                Err(error) => panic!("{error}"),
            }
        }
        conflicts
    };
    assert!(join_all((0..8).map(add)).await.iter().sum::<u32>() > 0);
    assert_eq!(storage.get(path).await.unwrap()[..8], 320u64.to_le_bytes());
}

#[tokio::test]
async fn a_late_delete_spares_a_new_file_of_the_same_name() {
    let store = TestStore::start().await;
    let storage = store.storage();
    for path in ["tables/t/data/today.parquet", "tables/t/data/day=1 2+3%2F&é/today.parquet"] {
        let of_nothing = storage.sight(path).await.unwrap();
        storage.put(path, "the same bytes".into()).await.unwrap();
        let of_the_first = storage.sight(path).await.unwrap();
        for _ in 0..2 {
            of_the_first.delete().await.unwrap();
            assert!(storage.find(path).await.unwrap().is_none());
        }
        storage.put(path, "the same bytes".into()).await.unwrap();
        of_nothing.delete().await.unwrap();
        of_the_first.delete().await.unwrap();
        assert!(storage.find(path).await.unwrap().is_some());
    }
}

#[tokio::test]
async fn a_version_outlasts_a_restart_but_not_a_delete() {
    let mut store = TestStore::start().await;
    let storage = store.storage();
    let first = storage.put_if_absent("head", Bytes::from("1")).await.unwrap();
    store.restart().await;
    let second = storage.put_if_unchanged("head", Bytes::from("2"), &first).await.unwrap();
    storage.delete("head").await.unwrap();
    let late = || storage.put_if_unchanged("head", Bytes::from("3"), &second);
    assert_eq!(late().await.unwrap_err().kind, ErrorKind::Conflict);
    storage.put("head", Bytes::from("2")).await.unwrap();
    assert_eq!(late().await.unwrap_err().kind, ErrorKind::Conflict);
}

#[tokio::test]
async fn a_write_whose_answer_was_lost_has_still_won() {
    let store = TestStore::start().await;
    let proxy = Proxy::to(&store).await;
    let storage = proxy.storage();
    proxy.plan(Fault::CutAnswer(0));
    let version = storage.put_if_absent("head", Bytes::from("1")).await.unwrap();
    proxy.plan(Fault::CutAnswer(0));
    let version = storage.put_if_unchanged("head", Bytes::from("2"), &version).await.unwrap();
    assert_eq!(proxy.strikes(), 2);
    assert_eq!(storage.get_versioned("head").await.unwrap(), Some((Bytes::from("2"), version)));
}

#[tokio::test]
async fn a_write_that_landed_and_was_replaced_is_not_called_a_conflict() {
    let store = TestStore::start().await;
    let proxy = Proxy::to(&store).await;
    let (ours, theirs) = (proxy.storage(), store.storage());
    let version = theirs.put_if_absent("head", Bytes::from("first")).await.unwrap();
    let (go_on, signal) = tokio::sync::oneshot::channel();
    proxy.plan(Fault::LoseAnswerAfter(signal));
    let replace = async {
        eventually("our write has landed", || proxy.strikes() == 1).await;
        assert_eq!(theirs.get("head").await.unwrap(), "ours");
        theirs.put("head", Bytes::from("built on ours")).await.unwrap();
        go_on.send(()).unwrap();
    };
    let (outcome, ()) = tokio::join!(ours.put_if_unchanged("head", Bytes::from("ours"), &version), replace);
    assert_eq!(outcome.unwrap_err().kind, ErrorKind::StoreUnavailable);
}
