//! Someone without the secret listens where a node expects an `http://` store.

use std::time::Duration;

use crossdock_protocol::ErrorKind;
use crossdock_storage::Storage;
use crossdock_storage::wire::{self, Admission, BULK_GREETING, BulkRequest, Challenge, Verdict};
use crossdock_store::TestStore;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

use crate::{leftovers, noise};

/// A node that tries everything once, and the port that it turns to.
async fn victim() -> (Storage, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (Storage::connect_with_patience(&[url], &TestStore::secret(), Duration::ZERO).unwrap(), listener)
}

/// Whatever the other end says before it waits for an answer. Nothing, if it has hung up.
async fn hear(socket: &mut TcpStream) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(64 << 10);
    socket.read_buf(&mut bytes).await.ok();
    bytes
}

/// Passes the proofs along. Returns the node's first request, and a connection that the store has admitted.
async fn intercept(store: &TestStore) -> (Vec<u8>, TcpStream) {
    let (storage, listener) = victim().await;
    let relay = async {
        let mut node = listener.accept().await.unwrap().0;
        let mut store = TcpStream::connect(store.address()).await.unwrap();
        for _ in 0..2 {
            store.write_all(&hear(&mut node).await).await.unwrap();
            node.write_all(&hear(&mut store).await).await.unwrap();
        }
        (hear(&mut node).await, store)
    };
    tokio::join!(storage.get_range("public", 0..9), relay).1
}

#[tokio::test]
async fn a_proof_that_is_passed_on_allows_no_other_request() {
    let store = TestStore::start().await;
    for path in ["public", "secret"] {
        store.storage().put(path, noise(9)).await.unwrap();
    }
    let before = leftovers(&store);
    let read = BulkRequest::Read(vec![("secret".into(), 0..9)]);
    for forged in [read, BulkRequest::Write { path: "planted".into(), bytes: 0 }] {
        let (request, mut admitted) = intercept(&store).await;
        let seal = &request[request.len().saturating_sub(32)..];
        admitted.write_all(&[&wire::encode(&forged).unwrap(), seal].concat()).await.unwrap();
        assert_eq!(hear(&mut admitted).await, b"");
    }
    assert_eq!(leftovers(&store), before);

    // The node's own request passes, but only once, and only on its own connection.
    let ((request, mut admitted), (_, mut another)) = (intercept(&store).await, intercept(&store).await);
    admitted.write_all(&request).await.unwrap();
    assert!(hear(&mut admitted).await.starts_with(&noise(9)));
    for connection in [&mut admitted, &mut another] {
        connection.write_all(&request).await.unwrap();
        assert_eq!(hear(connection).await, b"");
    }
}

#[tokio::test]
async fn whoever_cannot_prove_the_secret_gets_no_data_and_counts_as_an_outage() {
    let (storage, listener) = victim().await;
    let pretend = async {
        let mut node = listener.accept().await.unwrap().0;
        assert_eq!(hear(&mut node).await, BULK_GREETING);
        node.write_all(&wire::encode(&Challenge { identity: 7, nonce: [0; 16] }).unwrap()).await.unwrap();
        let own_seal = *hear(&mut node).await.last_chunk().unwrap();
        node.write_all(&wire::encode(&Admission::Ok(own_seal)).unwrap()).await.unwrap();
        node.write_all(&wire::encode(&Verdict::Ok(())).unwrap()).await.unwrap();
        hear(&mut node).await
    };
    let storage = storage.expecting(&[Some(7)]);
    let (outcome, given) = tokio::join!(storage.put("spool/q/rows", noise(9)), pretend);
    assert_eq!((outcome.unwrap_err().kind, given), (ErrorKind::StoreUnavailable, vec![]));
}

#[tokio::test]
async fn no_signed_request_can_be_collected_and_no_catalog_made_up() {
    let (storage, listener) = victim().await;
    let pretend = async {
        let mut node = listener.accept().await.unwrap().0;
        let heard = hear(&mut node).await;
        node.write_all(b"HTTP/1.1 200 OK\r\netag: \"1\"\r\ncontent-length: 2\r\n\r\n{}").await.unwrap();
        String::from_utf8_lossy(&heard).into_owned()
    };
    let (outcome, heard) = tokio::join!(storage.get("catalog/root.json"), pretend);
    assert!(!heard.contains("Signature"), "{heard}");
    assert_eq!(outcome.unwrap_err().kind, ErrorKind::StoreUnavailable);
}

#[tokio::test]
async fn one_store_cannot_be_passed_off_as_another() {
    let (meant, other) = (TestStore::start().await, TestStore::start().await);
    let coordinator = meant.storage();
    coordinator.probe().await.unwrap();
    let (worker, listener) = victim().await;
    let worker = worker.expecting(&coordinator.identities());
    let forward = async {
        loop {
            let mut node = listener.accept().await.unwrap().0;
            copy_bidirectional(&mut node, &mut TcpStream::connect(other.address()).await.unwrap()).await.ok();
        }
    };
    let write =
        async { [worker.put("a", noise(9)).await, worker.put_if_absent("b", noise(9)).await.map(drop)] };
    tokio::select! {
        outcomes = write => assert!(outcomes.iter().all(Result::is_err)),
        () = forward => {}
    }
    assert_eq!(leftovers(&other), [""; 0]);
}
