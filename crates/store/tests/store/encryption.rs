//! Stores that are named `https://`.

use std::sync::Arc;

use crossdock_protocol::{ErrorKind, Secret};
use crossdock_storage::Storage;
use crossdock_store::TestStore;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::noise;

type Overheard = Arc<Mutex<Vec<u8>>>;

async fn relay(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, overheard: Overheard) {
    let mut buffer = vec![0; 64 << 10];
    while let Ok(length @ 1..) = from.read(&mut buffer).await {
        overheard.lock().extend_from_slice(&buffer[..length]);
        if to.write_all(&buffer[..length]).await.is_err() {
            return;
        }
    }
}

/// Uses both protocols in both directions, and returns whether someone in between could read along.
async fn is_overheard(scheme: &str) -> bool {
    let (store, listener) = (TestStore::start().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let url = format!("{scheme}://{}", listener.local_addr().unwrap());
    let (address, overheard, mut tasks) = (store.address(), Overheard::default(), JoinSet::new());
    let record = overheard.clone();
    tasks.spawn(async move {
        let mut relays = JoinSet::new();
        while let Ok((client, _)) = listener.accept().await {
            let (client, server) =
                (client.into_split(), TcpStream::connect(address).await.unwrap().into_split());
            relays.spawn(relay(client.0, server.1, record.clone()));
            relays.spawn(relay(server.0, client.1, record.clone()));
        }
    });

    let (storage, bytes) = (Storage::connect(&[url], &TestStore::secret()).unwrap(), noise(3 << 20));
    storage.put("spool/a", bytes.clone()).await.unwrap();
    storage.put_if_absent("tables/b", bytes.clone()).await.unwrap();
    assert_eq!(storage.get("tables/b").await.unwrap(), bytes);
    let found = storage.get_ranges(&[("spool/a".into(), 0..100), ("tables/b".into(), 500..3 << 20)]).await;
    assert_eq!(found.unwrap(), [bytes.slice(..100), bytes.slice(500..)]);
    assert_eq!(storage.get_range("spool/missing", 0..1 << 20).await.unwrap_err().kind, ErrorKind::Corrupt);

    let overheard = overheard.lock();
    overheard.windows(7).any(|window| window == &bytes[600..607] || window == b"spool/a")
}

#[tokio::test]
async fn neither_data_nor_names_can_be_overheard() {
    assert!(is_overheard("http").await);
    assert!(!is_overheard("https").await);
}

#[tokio::test]
async fn the_handshake_fails_without_the_secret() {
    let store = TestStore::start().await;
    let stranger =
        Storage::connect(&[format!("https://{}", store.address())], &Secret::new("a guess")).unwrap();
    assert!(stranger.probe().await.is_err());
}
