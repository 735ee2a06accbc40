//! What every session is doing, for `pg_stat_activity`, and the means for one session to stop another.

pub(crate) mod canceller;
mod kill_query;
pub(crate) mod revocation;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use crossdock_coordinator::QueryControl;
use crossdock_pg_catalog::Signal;
use crossdock_protocol::{Error, ErrorKind, Result, Secret};
use crossdock_storage::clock;
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};

use crate::{Canceller, Role, TransactionState, User};

/// As in PostgreSQL, no more of a statement is shown.
const SHOWN_SQL_BYTES: usize = 1024;
/// How long a session whose login is void has to tell its client how its last statement ended.
const REVOCATION_GRACE: Duration = Duration::from_secs(5);

/// All the sessions of a coordinator.
#[derive(Default)]
pub(crate) struct Backends(Mutex<BTreeMap<i32, Weak<Backend>>>);

/// A session as others see it. PostgreSQL calls that a backend, and numbers it like a process.
pub struct Backend {
    pub(crate) pid: i32,
    pub(crate) user: User,
    /// The verifier of the password that the session has last asked to have, if any. That change does not end it.
    pub(crate) new_verifier: Mutex<Option<Secret>>,
    pub(crate) started: SystemTime,
    pub(crate) status: Mutex<Status>,
    canceller: Canceller,
    termination: Notify,
    /// Why its login is void.
    revocation: SetOnce<Error>,
    backends: Arc<Backends>,
}

#[derive(Clone, Default)]
pub(crate) struct Status {
    pub client: Option<SocketAddr>,
    pub application_name: String,
    pub attached_database: Option<String>,
    /// The latest statement, which may have ended.
    pub sql: String,
    /// What its protocol calls that statement, if anything.
    pub statement_id: Option<String>,
    pub statement_started: Option<SystemTime>,
    pub query: Option<QueryControl>,
    pub transaction_started: Option<SystemTime>,
    pub transaction: TransactionState,
}

impl Backends {
    pub fn register(
        self: &Arc<Self>,
        user: User,
        canceller: Canceller,
        wanted_pid: Option<i32>,
    ) -> Arc<Backend> {
        let mut register = self.0.lock();
        // The number is half of the key that cancels the session's statements, so it must be hard to guess.
        let mut pid = wanted_pid.unwrap_or(0);
        while pid == 0 || register.contains_key(&pid) {
            pid = rand::random_range(1..=i32::MAX);
        }
        let backend = Arc::new(Backend {
            pid,
            user,
            new_verifier: Mutex::default(),
            started: clock::now(),
            status: Mutex::default(),
            canceller,
            termination: Notify::new(),
            revocation: SetOnce::new(),
            backends: self.clone(),
        });
        register.insert(backend.pid, Arc::downgrade(&backend));
        backend
    }

    /// People see only their own sessions, as they do queries. An administrator sees all.
    pub fn visible_to(&self, user: &User) -> Vec<Arc<Backend>> {
        let mut backends: Vec<_> = self.0.lock().values().filter_map(Weak::upgrade).collect();
        backends.retain(|backend| backend.is_visible_to(user));
        backends
    }

    /// The session with that number, if any. It fails if `user` may not stop it.
    pub fn stoppable_by(&self, user: &User, pid: i64) -> Result<Option<Arc<Backend>>> {
        let backend = i32::try_from(pid).ok().and_then(|pid| self.0.lock().get(&pid)?.upgrade());
        let Some(backend) = backend else { return Ok(None) };
        if !backend.is_visible_to(user) {
            return Err(ErrorKind::Forbidden.with("only an administrator may stop another user's session"));
        }
        Ok(Some(backend))
    }
}

impl Backend {
    pub fn pid(&self) -> i32 {
        self.pid
    }

    /// It may have ended.
    pub fn latest_query(&self) -> Option<crossdock_protocol::QueryId> {
        self.status.lock().query.as_ref().map(QueryControl::id)
    }

    pub fn set_client(&self, address: SocketAddr) {
        self.status.lock().client = Some(address);
    }

    pub fn set_statement_id(&self, id: &str) {
        self.status.lock().statement_id = Some(id.to_owned());
    }

    /// Resolves when the session's connection is to be closed.
    pub async fn terminated(&self) {
        let overdue = async {
            self.revoked().await;
            tokio::time::sleep(REVOCATION_GRACE).await;
        };
        tokio::select! {
            () = self.termination.notified() => {}
            () = overdue => {}
        }
    }

    /// Resolves when the session is to take no more requests.
    pub async fn revoked(&self) -> Error {
        self.revocation.wait().await.clone()
    }

    /// Returns the session's latest query.
    pub(crate) fn signal(&self, sender: &User, signal: Signal) -> Option<crossdock_protocol::QueryId> {
        let reason =
            ErrorKind::Cancelled.with(format!("canceling statement at the request of {}", sender.name));
        self.canceller.cancel_request(reason.clone());
        // Its rows may still be on their way, when the statement has done executing.
        let query = self.status.lock().query.clone();
        query.as_ref().inspect(|query| query.cancel(reason));
        if signal == Signal::Terminate {
            self.termination.notify_one();
        }
        query.map(|query| query.id())
    }

    pub(crate) fn latest_login(&self) -> User {
        let mut user = self.user.clone();
        user.verifier = self.new_verifier.lock().clone().or(user.verifier);
        user
    }

    pub(crate) fn cancel_query(&self, cancellation: Error) {
        let query = self.status.lock().query.clone();
        query.inspect(|query| query.cancel(cancellation));
    }

    pub(crate) fn revoke(&self, reason: Error, cancellation: Error) {
        self.canceller.interrupt(cancellation);
        // The first reason stands.
        self.revocation.set(reason).ok();
    }

    pub(crate) fn begin_statement(&self, sql: &str) {
        let mut status = self.status.lock();
        status.sql = sql[..sql.floor_char_boundary(SHOWN_SQL_BYTES)].to_owned();
        status.statement_started = Some(clock::now());
    }

    pub(crate) fn set_transaction(&self, transaction: TransactionState) {
        let mut status = self.status.lock();
        let started = status.transaction_started.or(status.statement_started);
        status.transaction_started = started.filter(|_| transaction != TransactionState::Idle);
        status.transaction = transaction;
    }

    /// In the words of `pg_stat_activity`.
    pub(crate) fn state(&self) -> &'static str {
        let is_answering = self.canceller.is_answering();
        let status = self.status.lock();
        match status.transaction {
            _ if is_answering || status.query.as_ref().is_some_and(QueryControl::is_in_flight) => "active",
            TransactionState::Idle => "idle",
            TransactionState::Open => "idle in transaction",
            TransactionState::Failed => "idle in transaction (aborted)",
        }
    }

    fn is_visible_to(&self, user: &User) -> bool {
        user.role == Role::Administer || self.user.id == user.id
    }
}

impl Drop for Backend {
    fn drop(&mut self) {
        self.backends.0.lock().remove(&self.pid);
    }
}
