//! A store must let go of its thread when its runtime shuts down.

use std::fs::File;
use std::sync::mpsc::sync_channel;
use std::time::Duration;

use crossdock_store::{StoreConfig, TestStore, serve};
use futures::FutureExt;
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;

/// A runtime that shuts down cancels its tasks one by one, so the store's loop may be polled after its own tasks have
/// gone. Here they are put on another runtime than its socket, which makes that order certain.
#[test]
fn a_store_still_yields_after_its_background_tasks_were_cancelled() {
    let of_socket = Runtime::new().unwrap();
    let of_tasks = Runtime::new().unwrap();
    let folder = tempfile::tempdir().unwrap();
    let config = StoreConfig {
        host_name: "localhost".into(),
        address: ([127, 0, 0, 1], 0).into(),
        folder: folder.path().to_owned(),
        secret: TestStore::secret(),
        require_tls: false,
    };
    let mut serving = Box::pin(serve(config, CancellationToken::new()));

    // The folder's lock holds the store up between binding its socket and starting its tasks.
    let lock = File::open(folder.path()).unwrap();
    lock.lock().unwrap();
    assert!(of_socket.block_on(async { serving.as_mut().now_or_never() }).is_none());
    drop(lock);
    while of_tasks.metrics().num_alive_tasks() == 0 {
        assert!(of_tasks.block_on(async { serving.as_mut().now_or_never() }).is_none());
    }
    drop(of_tasks);

    let (yielded, has_yielded) = sync_channel(1);
    std::thread::spawn(move || yielded.send(of_socket.block_on(async { serving.now_or_never().is_none() })));
    assert_eq!(has_yielded.recv_timeout(Duration::from_secs(60)), Ok(true));
}
