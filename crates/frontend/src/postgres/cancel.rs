//! Carries a cancel request from the connection that it arrives on to the one that it names.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Both halves are random, so a stranger must guess 63 bits. The first is the session's `pg_backend_pid()`.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CancelKey {
    pub process: i32,
    pub secret: i32,
}

/// Dropped by the target once it has acted on the request.
type Receipt = oneshot::Sender<()>;

#[derive(Default)]
pub struct CancelKeys(Mutex<HashMap<CancelKey, mpsc::Sender<Receipt>>>);

impl CancelKeys {
    pub fn register(&self, key: CancelKey) -> Cancels<'_> {
        let (sender, requests) = mpsc::channel(1);
        self.0.lock().insert(key, sender);
        Cancels { key, requests, keys: self }
    }

    /// Returns once the target has seen the request. A client waits for that before it sends its
    /// next statement, so a late cancel can never hit the wrong one.
    pub async fn cancel(&self, key: CancelKey) {
        let Some(target) = self.0.lock().get(&key).cloned() else { return };
        let (receipt, delivered) = oneshot::channel();
        let delivery = async {
            if target.send(receipt).await.is_ok() {
                let _ = delivered.await;
            }
        };
        let _ = tokio::time::timeout(DELIVERY_TIMEOUT, delivery).await;
    }
}

/// The requests that name one connection.
pub struct Cancels<'a> {
    pub key: CancelKey,
    requests: mpsc::Receiver<Receipt>,
    keys: &'a CancelKeys,
}

impl Cancels<'_> {
    pub async fn next(&mut self) {
        self.requests.recv().await;
    }

    /// Awaits something that a cancel request has no bearing on, discarding those that come.
    pub async fn ignored_during<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                // A statement that has already arrived was sent before the cancel, which is meant for it.
                biased;
                output = &mut work => return output,
                () = self.next() => {}
            }
        }
    }
}

impl Drop for Cancels<'_> {
    fn drop(&mut self) {
        self.keys.0.lock().remove(&self.key);
    }
}
