//! The PostgreSQL wire protocol.
//!
//! `pgwire` frames the messages and checks SCRAM proofs. The conversation itself is ours, because
//! it must keep listening for a cancel or a hang-up while it is blocked on a write, and must write
//! rows a batch at a time.
//!
//! A connection passes through [`login`] into [`connection`], which answers simple queries itself and
//! leaves prepared ones to [`extended`]. Their rows go back through [`results`], which has [`rows`]
//! encode each batch, and out through [`wire`].

mod binary;
mod cancel;
mod connection;
mod copy_in;
mod extended;
mod login;
mod parameters;
mod results;
mod rows;
mod text;
mod wire;

use std::sync::Arc;

use crossdock_protocol::{ErrorKind, Result};
use crossdock_session::Database;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::cancel::CancelKeys;
use self::connection::Connection;
use self::login::Greeting;
use crate::handover::{Gate, Urgent};
use crate::presence::while_present;
use crate::sockets::{Tls, too_late_to_log_in};

const MAX_SESSIONS: usize = 4096;

/// Counted apart from sessions, so that a cancel request gets in when the server is full.
const MAX_LOGINS: usize = 1024;

struct Server {
    database: Database,
    tls: Option<Tls>,
    cancel_keys: CancelKeys,
    sessions: Semaphore,
    closing: CancellationToken,
}

/// Serves until dropped, which closes every connection.
pub async fn serve(listener: TcpListener, database: Database, tls: Option<Tls>, gate: &Gate) {
    gate.let_through(Urgent::CancelRequests { has_tls: tls.is_some() });
    let sessions = Semaphore::new(MAX_SESSIONS);
    let server = Arc::new(Server {
        database,
        tls,
        cancel_keys: CancelKeys::default(),
        sessions,
        closing: gate.closing.clone(),
    });
    let logins = Arc::new(Semaphore::new(MAX_LOGINS));
    let mut connections = JoinSet::new();
    while let Ok(login) = logins.clone().acquire_owned().await {
        let Some((socket, peer, serving)) = gate.admit(&listener).await else { return };
        while connections.try_join_next().is_some() {}
        let server = server.clone();
        connections.spawn(async move {
            let _serving = serving;
            match while_present(socket, |socket| server.attend(socket, login)).await {
                Err(error) if error.kind == ErrorKind::Authentication => {
                    tracing::warn!(%peer, error = ?error.message, "refused a login")
                }
                Err(error) => tracing::debug!(%peer, %error, "a PostgreSQL connection ended"),
                Ok(()) => {}
            }
        });
    }
}

impl Server {
    async fn attend(&self, socket: TcpStream, login: OwnedSemaphorePermit) -> Result<()> {
        let peer = socket.peer_addr()?;
        let greeting = tokio::select! {
            greeting = login::greet(self, socket) => greeting?,
            error = too_late_to_log_in() => return Err(error),
        };
        let (mut wire, session) = match greeting {
            Greeting::Session(wire, session) => (wire, session),
            Greeting::Cancel(key, mut wire) => {
                self.cancel_keys.cancel(key).await;
                return wire.output.close().await;
            }
        };
        let Ok(_place) = self.sessions.try_acquire() else {
            return wire.output.refuse(ErrorKind::Overloaded.with("too many clients already")).await;
        };
        drop(login);
        let backend = session.backend().clone();
        backend.set_client(peer);
        tokio::select! {
            ended = Connection::run(wire, *session, self.cancel_keys.register(backend.pid()), &self.closing) => ended,
            () = backend.terminated() => Err(ErrorKind::Cancelled.with("another session terminated it")),
        }
    }
}
