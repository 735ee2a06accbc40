//! Moves clients to another coordinator without failing what they are doing.
//!
//! First the coordinator drains: connections that are open finish their statements and transactions, and are
//! then closed. New connections are accepted but left unanswered. Once the successor serves, each of those is
//! joined to it byte for byte, so a client only sees a slow login, whatever its protocol and encryption.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use crossdock_coordinator::ClientAddresses;
use crossdock_protocol::Result;
use crossdock_session::Audit;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::sockets::accept;

/// Lets a client that has just connected run its first few statements before it is asked to leave.
const GRACE: Duration = Duration::from_secs(2);
/// A client may have been refused by the successor a moment before it served, and be on its way here.
const LAST_CALL: Duration = Duration::from_secs(1);
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(30);
const AUDIT_PATIENCE: Duration = Duration::from_secs(2);
const CONNECT_PAUSE: Duration = Duration::from_millis(20);
/// For each port. Further clients wait in the kernel's queue.
const MAX_FORWARDED: usize = 4096;

/// A cheap handle; clones share everything.
#[derive(Clone, Default)]
pub struct Handover {
    pub(crate) postgres: Gate,
    pub(crate) flight: Gate,
    pub(crate) http: Gate,
    /// A load opens new connections as it goes, so the HTTP port stays open until the last one has ended.
    pub(crate) loads: TaskTracker,
    pub(crate) audit: Arc<Mutex<Option<Audit>>>,
}

/// The state of one port.
#[derive(Clone, Default)]
pub(crate) struct Gate {
    draining: CancellationToken,
    /// Open connections are to end as soon as they are idle.
    pub closing: CancellationToken,
    closed: CancellationToken,
    served: TaskTracker,
    forwarded: TaskTracker,
    successor: Arc<SetOnce<String>>,
}

impl Handover {
    /// Returns once every connection that was being served has ended.
    pub async fn drain(&self) {
        let http = async {
            self.loads.close();
            self.loads.wait().await;
            self.http.drain().await;
        };
        tokio::join!(self.postgres.drain(), self.flight.drain(), http);
    }

    /// The last thing that a coordinator writes. It gives up soon if the store is away.
    pub async fn save_audit_trail(&self) {
        let Some(audit) = self.audit.lock().take() else { return };
        if !matches!(timeout(AUDIT_PATIENCE, audit.flush()).await, Ok(Ok(()))) {
            tracing::warn!("the end of the audit trail could not be written");
        }
    }

    /// Passes waiting clients on, and closes the ports once the successor's are open.
    pub async fn forward_to(&self, successor: ClientAddresses) {
        let ClientAddresses { postgres, flight, http } = successor;
        tokio::join!(
            self.postgres.forward_to(postgres),
            self.flight.forward_to(flight),
            self.http.forward_to(http)
        );
    }

    /// Returns once the clients that were passed on have all left.
    pub async fn finish(&self) {
        for gate in [&self.postgres, &self.flight, &self.http] {
            gate.forwarded.close();
            gate.forwarded.wait().await;
        }
    }
}

impl Gate {
    /// The next client to serve, with a token to hold while doing so. `None` once the port is to close.
    pub async fn admit(&self, listener: &TcpListener) -> Option<(TcpStream, SocketAddr, TaskTrackerToken)> {
        loop {
            let (client, peer) = self.closed.run_until_cancelled(accept(listener)).await?;
            let token = self.served.token();
            if !self.draining.is_cancelled() {
                return Some((client, peer, token));
            }
            drop(token);
            let gate = self.clone();
            self.forwarded.spawn(async move { gate.forward(client).await.ok() });
            while self.forwarded.len() >= MAX_FORWARDED {
                self.closed.run_until_cancelled(sleep(CONNECT_PAUSE)).await?;
            }
        }
    }

    async fn drain(&self) {
        self.draining.cancel();
        self.served.close();
        timeout(GRACE, self.served.wait()).await.ok();
        self.closing.cancel();
        self.served.wait().await;
    }

    async fn forward_to(&self, successor: String) {
        self.draining.cancel();
        self.successor.set(successor).ok();
        self.connect().await.ok();
        sleep(LAST_CALL).await;
        self.closed.cancel();
    }

    async fn forward(&self, mut client: TcpStream) -> Result<()> {
        let mut successor = self.connect().await?;
        successor.set_nodelay(true)?;
        tokio::io::copy_bidirectional(&mut client, &mut successor).await?;
        Ok(())
    }

    /// The successor is named a moment before it listens.
    async fn connect(&self) -> std::io::Result<TcpStream> {
        let address = self.successor.wait().await;
        let connect = async {
            loop {
                match TcpStream::connect(address).await {
                    Ok(socket) => return socket,
                    Err(_) => sleep(CONNECT_PAUSE).await,
                }
            }
        };
        Ok(timeout(SUCCESSOR_TIMEOUT, connect).await?)
    }
}
