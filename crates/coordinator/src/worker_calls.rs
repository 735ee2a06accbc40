//! How a standby learns that workers could reach it.
//!
//! A worker without a coordinator keeps calling every address that it knows. So the standby opens its port, lets each
//! caller prove its secret and its build, and hangs up.

use std::net::SocketAddr;
use std::time::Duration;

use crossdock_link::Listener;
use crossdock_protocol::Secret;
use crossdock_protocol::messages::{ToCoordinator, ToWorker};
use tokio::time::{Instant, sleep, timeout_at};

/// A worker that looks for a coordinator calls several times in this time.
const RECENT: Duration = Duration::from_secs(2);

pub(crate) struct WorkerCalls {
    address: SocketAddr,
    secret: Secret,
    listener: Option<Listener<ToWorker, ToCoordinator>>,
    last_call: Option<Instant>,
}

impl WorkerCalls {
    pub fn new(address: SocketAddr, secret: Secret) -> Self {
        Self { address, secret, listener: None, last_call: None }
    }

    /// Opens or closes the port. A standby that cannot open it could not serve workers either.
    pub async fn listen_if(&mut self, should_listen: bool) {
        if !should_listen {
            (self.listener, self.last_call) = (None, None);
        } else if self.listener.is_none() {
            self.listener = Listener::bind(self.address, self.secret.clone()).await.ok();
        }
    }

    pub async fn take_for(&mut self, span: Duration) {
        let Some(listener) = &mut self.listener else { return sleep(span).await };
        let deadline = Instant::now() + span;
        while Instant::now() < deadline && timeout_at(deadline, listener.accept()).await.is_ok() {
            self.last_call = Some(Instant::now());
        }
    }

    pub fn has_recent_call(&self) -> bool {
        self.last_call.is_some_and(|call| call.elapsed() < RECENT)
    }
}
