//! Moves clients to another coordinator without failing what they are doing.
//!
//! First the coordinator drains: connections that are open finish their statements and transactions, and are
//! then closed. New connections are held. Once the successor serves, each of those is joined to it byte for byte,
//! so a client only sees a slow answer.
//!
//! The drain may be waiting for a query that someone wants to cancel. So a PostgreSQL or HTTP client that comes
//! during it, a latecomer, is decrypted and listened to. What only watches or cancels queries is served. For anything
//! else the connection is passed on as it then stands, inside TLS whose key comes from the cluster's secret.
//!
//! A client that was passed on knows only the old address, and comes back there to cancel, to send a load's next file or
//! to fetch a result's next part. So a port lingers for as long as such a client may need it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use crossdock_coordinator::ClientAddresses;
use crossdock_protocol::{Result, Secret};
use crossdock_session::Audit;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::sockets::{Socket, accept};

/// Lets a client that has just connected run its first few statements before it is asked to leave.
const GRACE: Duration = Duration::from_secs(2);
/// A client may have been refused by the successor a moment before it served, and be on its way here.
const LAST_CALL: Duration = Duration::from_secs(1);
/// Just longer than the 3 s after which the documents have a client try its next host. Whoever comes to cancel waits it out.
pub(crate) const LOGIN_DELAY: Duration = Duration::from_millis(3500);
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(30);
const AUDIT_PATIENCE: Duration = Duration::from_secs(2);
const CONNECT_PAUSE: Duration = Duration::from_millis(20);
/// For each port. Further clients wait in the kernel's queue.
const MAX_FORWARDED: usize = 4096;
/// The first byte of a connection on which a predecessor passes on a latecomer. No client's protocol begins with it.
const PASSED_ON: u8 = 0xff;

/// A cheap handle; clones share everything.
#[derive(Clone)]
pub struct Handover {
    pub(crate) postgres: Gate,
    pub(crate) flight: Gate,
    pub(crate) http: Gate,
    pub(crate) audit: Arc<Mutex<Option<Audit>>>,
}

/// The state of one port.
#[derive(Clone)]
pub(crate) struct Gate {
    draining: CancellationToken,
    /// Open connections are to end as soon as they are idle.
    pub closing: CancellationToken,
    /// Nothing more is done for latecomers, and new connections are held unread.
    leaving: CancellationToken,
    /// The successor has its ports open, and ours are only for clients that were passed on.
    lingering: CancellationToken,
    closed: CancellationToken,
    /// Loads, and results that are sent in parts. They open new connections as they go, and a successor would
    /// not know them. So the drain waits for them.
    pub under_way: TaskTracker,
    /// Whether a new connection does not show what it is for. All are then served while anything is `under_way`.
    is_opaque: bool,
    served: TaskTracker,
    /// Latecomers' logins and requests.
    served_late: TaskTracker,
    forwarded: TaskTracker,
    /// Those of them for which the port lingers. If that were all, new clients could keep it open for ever.
    lingered_for: TaskTracker,
    successor: Arc<SetOnce<String>>,
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

/// A client that is to be served. The drain waits while this is held, though only briefly if the client is late.
pub(crate) struct Admission {
    pub is_late: bool,
    _token: TaskTrackerToken,
}

impl Handover {
    pub fn new(secret: &Secret) -> Self {
        Self {
            postgres: Gate::new(secret, "postgres"),
            flight: Gate { is_opaque: true, ..Gate::new(secret, "flight") },
            http: Gate::new(secret, "http"),
            audit: Arc::default(),
        }
    }

    /// Returns once every connection that was being served has ended.
    pub async fn drain(&self) {
        let gates = [&self.postgres, &self.http];
        let leave_when_dropped = gates.map(|gate| gate.leaving.clone().drop_guard());
        tokio::join!(self.postgres.drain(), self.flight.drain(), self.http.drain());
        drop(leave_when_dropped);
        for gate in gates {
            gate.served_late.close();
            timeout(GRACE, gate.served_late.wait()).await.ok();
        }
    }

    /// The last thing that a coordinator writes. It gives up soon if the store is away.
    pub async fn save_audit_trail(&self) {
        let Some(audit) = self.audit.lock().take() else { return };
        if !matches!(timeout(AUDIT_PATIENCE, audit.close()).await, Ok(Ok(()))) {
            tracing::warn!("the end of the audit trail could not be written");
        }
    }

    /// Passes waiting clients on, and closes each port once none of them needs it.
    pub async fn forward_to(&self, successor: ClientAddresses) {
        let ClientAddresses { postgres, flight, http } = successor;
        tokio::join!(
            self.postgres.forward_to(postgres),
            self.flight.forward_to(flight),
            self.http.forward_to(http)
        );
        let close_http = async {
            // The console cancels any protocol's queries.
            self.postgres.closed.cancelled().await;
            self.flight.closed.cancelled().await;
            self.http.close_when_unneeded().await;
        };
        let close_postgres = async {
            self.postgres.wait_for_last_logins().await;
            self.postgres.close_when_unneeded().await;
        };
        tokio::join!(close_postgres, self.flight.close_when_unneeded(), close_http);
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
    fn new(secret: &Secret, protocol: &str) -> Self {
        // A stranger chooses the bytes that are passed on. So they travel under a key that only the same port of another
        // coordinator accepts, or someone on the path could lead them to a port that takes them for a node's own.
        let secret = &Secret::new(&format!("{protocol} clients that are passed on:{}", secret.reveal()));
        Self {
            draining: CancellationToken::new(),
            closing: CancellationToken::new(),
            leaving: CancellationToken::new(),
            lingering: CancellationToken::new(),
            closed: CancellationToken::new(),
            under_way: TaskTracker::new(),
            is_opaque: false,
            served: TaskTracker::new(),
            served_late: TaskTracker::new(),
            forwarded: TaskTracker::new(),
            lingered_for: TaskTracker::new(),
            successor: Arc::default(),
            acceptor: crossdock_link::tls::server_config(secret).into(),
            connector: crossdock_link::tls::client_config(secret).into(),
        }
    }

    /// The next client to serve. `None` once the port is to close.
    pub async fn admit(&self, listener: &TcpListener) -> Option<(TcpStream, SocketAddr, Admission)> {
        loop {
            while self.forwarded.len() >= MAX_FORWARDED {
                self.closed.run_until_cancelled(sleep(CONNECT_PAUSE)).await?;
            }
            let (client, peer) = self.closed.run_until_cancelled(accept(listener)).await?;
            let usual = Admission { is_late: false, _token: self.served.token() };
            let is_awaited = self.is_opaque && !self.under_way.is_empty() && !self.successor.initialized();
            if !self.is_draining() || is_awaited {
                return Some((client, peer, usual));
            }
            match self.admit_late() {
                Some(late) => return Some((client, peer, late)),
                None if self.is_lingering() => {
                    return Some((client, peer, Admission { is_late: true, ..usual }));
                }
                None => self.pass_on(Box::new(client), false),
            }
        }
    }

    /// For a latecomer's login, or one of its requests. `None` once the drain is over.
    pub fn admit_late(&self) -> Option<Admission> {
        let admission = Admission { is_late: true, _token: self.served_late.token() };
        (!self.leaving.is_cancelled()).then_some(admission)
    }

    pub fn is_draining(&self) -> bool {
        self.draining.is_cancelled()
    }

    pub fn is_lingering(&self) -> bool {
        self.lingering.is_cancelled()
    }

    /// Keeps the port open for as long as the result is held.
    pub fn linger(&self) -> TaskTrackerToken {
        self.lingered_for.token()
    }

    pub async fn until_drained(&self) {
        self.leaving.cancelled().await;
    }

    pub async fn until_there_is_a_successor(&self) {
        self.successor.wait().await;
    }

    /// Joins `client` to the successor, once there is one. `is_decrypted` says that its own TLS ends here.
    pub fn pass_on(&self, client: Socket, is_decrypted: bool) {
        self.forward(move |gate| async move { gate.join(client, is_decrypted).await });
    }

    /// The same as a part of some [`Self::forward`].
    pub async fn join(&self, mut client: Socket, is_decrypted: bool) -> Result<()> {
        let mut successor = self.connect_for(is_decrypted).await?;
        Ok(copy_bidirectional(&mut client, &mut successor).await.map(drop)?)
    }

    pub async fn connect_for(&self, is_decrypted: bool) -> Result<Socket> {
        if is_decrypted { self.connect_as_predecessor().await } else { Ok(Box::new(self.connect().await?)) }
    }

    /// Runs `work` even after the ports have closed. The process stays until it has ended.
    pub fn forward<Work: Future<Output = Result<()>> + Send + 'static>(
        &self,
        work: impl FnOnce(Self) -> Work,
    ) {
        let lingering = (!self.is_lingering()).then(|| self.linger());
        let work = work(self.clone());
        self.forwarded.spawn(async move {
            let _until_the_end = lingering;
            work.await
        });
    }

    pub async fn connect_as_predecessor(&self) -> Result<Socket> {
        let mut socket = self.connect().await?;
        socket.write_u8(PASSED_ON).await?;
        let name = ServerName::from(socket.peer_addr()?.ip());
        let handshake = timeout(SUCCESSOR_TIMEOUT, self.connector.connect(name, socket));
        Ok(Box::new(handshake.await.map_err(std::io::Error::from)??))
    }

    /// Waits for the first byte. Also returns whether the caller is a predecessor, and has proved the cluster's secret.
    pub async fn recognize(&self, mut socket: TcpStream) -> Result<(Socket, bool)> {
        let mut first = [0];
        socket.peek(&mut first).await?;
        if first != [PASSED_ON] {
            return Ok((Box::new(socket), false));
        }
        socket.read_u8().await?;
        Ok((Box::new(self.acceptor.accept(socket).await?), true))
    }

    async fn drain(&self) {
        self.under_way.close();
        self.draining.cancel();
        self.under_way.wait().await;
        self.served.close();
        timeout(GRACE, self.served.wait()).await.ok();
        self.closing.cancel();
        self.served.wait().await;
    }

    async fn forward_to(&self, successor: String) {
        // The drain may have run out of time before it got this far.
        self.draining.cancel();
        self.closing.cancel();
        self.successor.set(successor).ok();
        self.connect().await.ok();
        sleep(LAST_CALL).await;
        self.lingering.cancel();
    }

    /// A login that is waiting when the last session ends may become one, and need the port for its cancels. This is
    /// granted only once, since on a busy cluster some login is always waiting.
    async fn wait_for_last_logins(&self) {
        self.lingered_for.close();
        self.lingered_for.wait().await;
        self.forwarded.close();
        timeout(LOGIN_DELAY + LAST_CALL, self.forwarded.wait()).await.ok();
    }

    async fn close_when_unneeded(&self) {
        self.lingered_for.close();
        self.lingered_for.wait().await;
        self.closed.cancel();
    }

    /// The successor is named a moment before it listens.
    async fn connect(&self) -> std::io::Result<TcpStream> {
        let address = self.successor.wait().await;
        let connect = async {
            loop {
                match TcpStream::connect(address).await {
                    Ok(socket) => return socket.set_nodelay(true).map(|()| socket),
                    Err(_) => sleep(CONNECT_PAUSE).await,
                }
            }
        };
        timeout(SUCCESSOR_TIMEOUT, connect).await?
    }
}
