//! Moves clients to another coordinator without failing what they are doing.
//!
//! First the coordinator drains: connections that are open finish their statements and transactions, and are
//! then closed. New connections are accepted but left unanswered. Once the successor serves, each of those is
//! joined to it byte for byte, so a client only sees a slow login, whatever its protocol and encryption.
//! Only a connection that has come to watch or cancel a query is still served, since the drain may be waiting for that query.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crossdock_coordinator::ClientAddresses;
use crossdock_protocol::Result;
use crossdock_session::Audit;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, SetOnce};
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
    pub(crate) audit: Arc<Mutex<Option<Audit>>>,
}

/// The state of one port.
#[derive(Clone, Default)]
pub(crate) struct Gate {
    draining: CancellationToken,
    /// Open connections are to end as soon as they are idle.
    pub closing: CancellationToken,
    closed: CancellationToken,
    /// Loads, and results that are sent in parts. They open new connections as they go, and a successor would
    /// not know them. So new clients are served for as long as there is one.
    pub under_way: TaskTracker,
    served: TaskTracker,
    forwarded: TaskTracker,
    successor: Arc<SetOnce<String>>,
    urgent: Arc<OnceLock<Urgent>>,
    /// Clients that came during the drain, and have turned out to be urgent.
    recalled: Arc<Mutex<Vec<(TcpStream, SocketAddr)>>>,
    has_recalled: Arc<Notify>,
}

/// Which of a port's new connections are served during a drain. They are known by their first bytes, so none is encrypted.
#[derive(Clone, Copy)]
pub(crate) enum Urgent {
    CancelRequests { has_tls: bool },
    WatchingAndCancelling,
}

impl Urgent {
    /// It leaves `client` fit to be passed on, also if it is dropped.
    async fn is_met_by(self, client: &TcpStream) -> std::io::Result<bool> {
        // PostgreSQL's first packets have a length and a code.
        const CANCEL_CODE: &[u8] = &80_877_102_u32.to_be_bytes();
        const TLS_CODE: &[u8] = &80_877_103_u32.to_be_bytes();
        const ROUTES: [&str; 5] = [
            "GET /api/queries",
            "POST /api/queries/",
            "POST /api/login",
            "GET /api/workers",
            "GET /api/load ",
        ];
        match self {
            Self::WatchingAndCancelling => {
                let start: [u8; 18] = peek(client).await?;
                Ok(ROUTES.iter().any(|route| start.starts_with(route.as_bytes())))
            }
            Self::CancelRequests { has_tls } => {
                let mut start: [u8; 8] = peek(client).await?;
                // The client says what it wants only once it has heard that there is no TLS.
                if start.ends_with(TLS_CODE) && !has_tls {
                    client.writable().await?;
                    client.try_read(&mut start)?;
                    client.try_write(b"N")?;
                    start = peek(client).await?;
                }
                Ok(start.ends_with(CANCEL_CODE))
            }
        }
    }
}

async fn peek<const BYTES: usize>(client: &TcpStream) -> std::io::Result<[u8; BYTES]> {
    let mut start = [0; BYTES];
    loop {
        match client.peek(&mut start).await? {
            0 => return Err(std::io::ErrorKind::UnexpectedEof.into()),
            found if found == BYTES => return Ok(start),
            _ => sleep(CONNECT_PAUSE).await,
        }
    }
}

impl Handover {
    /// Returns once every connection that was being served has ended.
    pub async fn drain(&self) {
        tokio::join!(self.postgres.drain(), self.flight.drain(), self.http.drain());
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
    pub fn let_through(&self, urgent: Urgent) {
        self.urgent.get_or_init(|| urgent);
    }

    /// The next client to serve, with a token to hold while doing so. `None` once the port is to close.
    pub async fn admit(&self, listener: &TcpListener) -> Option<(TcpStream, SocketAddr, TaskTrackerToken)> {
        loop {
            if let Some((client, peer)) = self.recalled.lock().pop() {
                return Some((client, peer, self.served.token()));
            }
            let (client, peer) = tokio::select! {
                accepted = accept(listener) => accepted,
                () = self.has_recalled.notified() => continue,
                () = self.closed.cancelled() => return None,
            };
            let token = self.served.token();
            // A load may have begun since the drain did, on a connection that was open.
            let is_awaited = !self.under_way.is_empty() && !self.successor.initialized();
            if !self.draining.is_cancelled() || is_awaited {
                return Some((client, peer, token));
            }
            drop(token);
            let gate = self.clone();
            self.forwarded.spawn(async move { gate.park(client, peer).await.ok() });
            while self.forwarded.len() >= MAX_FORWARDED {
                self.closed.run_until_cancelled(sleep(CONNECT_PAUSE)).await?;
            }
        }
    }

    async fn drain(&self) {
        self.under_way.close();
        self.under_way.wait().await;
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

    /// Holds a client until there is a successor to pass it on to, unless it is urgent.
    async fn park(&self, mut client: TcpStream, peer: SocketAddr) -> Result<()> {
        let is_urgent = match self.urgent.get() {
            Some(urgent) => tokio::select! {
                biased;
                _ = self.successor.wait() => false,
                is_urgent = urgent.is_met_by(&client) => is_urgent?,
            },
            None => false,
        };
        if is_urgent {
            self.recalled.lock().push((client, peer));
            self.has_recalled.notify_one();
            return Ok(());
        }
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
