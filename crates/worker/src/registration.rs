//! Finds the coordinator, and finds it again whenever it is lost.

use std::cell::Cell;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use crossdock_protocol::messages::{LEASE, Registration, ToCoordinator, ToWorker, Welcome};
use crossdock_protocol::{Error, ErrorKind, Result, WorkerId};
use crossdock_resources::is_copied_folder;
use tokio::time::{Instant, timeout};

use crate::coordinators::{self, Dialer};
use crate::results::ResultReader;
use crate::witness::{self, Connection};
use crate::{Ending, Worker, lease, retention, stores::Stores};

/// Each failure is logged once, unless there are more kinds than this.
const MAX_REMEMBERED_FAILURES: usize = 16;
/// A part of a result is not computed again, so its store is waited for as long as any request would.
const RESULT_STORE_PATIENCE: Duration = Duration::from_secs(120);

/// An accepted registration.
pub(crate) struct Registered {
    pub(crate) connection: Connection,
    pub(crate) welcome: Welcome,
    pub(crate) incarnation: u64,
    /// The welcome is the first lease, and counts from when it was asked for.
    pub(crate) asked_at: Instant,
}

/// Returns once drained or outdated, or with an error that only an operator can put right.
pub(crate) async fn serve(worker: &Worker) -> Result<Ending> {
    let _recording = witness::keep_checkpoint_on_disk(worker)?;
    let port = witness::Port::open(worker).await;
    let registrar = Registrar::new(worker, port.address());
    tokio::select! {
        ending = serve_coordinators(worker, &registrar) => ending,
        never = retention::keep_deleting_expired_copies(worker) => match never {},
        never = port.serve(worker, || registrar.registration()) => match never {},
    }
}

async fn serve_coordinators(worker: &Worker, registrar: &Registrar<'_>) -> Result<Ending> {
    loop {
        let Some(registered) = worker.drain.run_until_cancelled(registrar.register()).await else {
            return Ok(Ending::Drained);
        };
        let Some(registered) = registered? else { return Ok(Ending::MustUpgrade) };
        let stores = Stores::connect(worker, &registered.welcome)?;
        let Welcome { worker: id, checkpoint, .. } = registered.welcome;
        tracing::info!(worker = %id, epoch = %checkpoint.epoch, "registered");
        let connected = registered.connection.peer;
        let set_reader = |reader| worker.config.result_port.as_ref().map(|port| port.set_reader(reader));
        set_reader(Some(ResultReader {
            coordinator: connected.ip(),
            exchange: stores.clients().exchange.clone().giving_up_on_lost_stores(RESULT_STORE_PATIENCE),
            scratch: worker.scratch.clone(),
            io: worker.io.clone(),
        }));
        let outcome = tokio::select! {
            outcome = lease::hold(worker, registered, &stores) => outcome,
            never = post_sentinel(worker, connected, id, worker.incarnation) => match never {},
            error = witness::until_replaced(worker, checkpoint) => Err(error),
            never = coordinators::look_for_successor(worker, connected, || registrar.registration()) => match never {},
        };
        set_reader(None);
        match outcome {
            Ok(()) => tracing::info!(worker = %id, "drained"),
            Err(error) => {
                tracing::warn!(worker = %id, %error, "no longer registered: stopping every attempt")
            }
        }
        worker.attempts.stop_all("the worker lost its lease");
    }
}

async fn post_sentinel(
    worker: &Worker,
    coordinator: SocketAddr,
    id: WorkerId,
    incarnation: u64,
) -> Infallible {
    let greeting = ToCoordinator::Sentinel { worker: id, incarnation };
    if let Err(error) = crossdock_link::sentinel::post(coordinator, &worker.config.secret, &greeting).await {
        tracing::info!(%error, "the coordinator may take half a second to notice if this worker dies");
    }
    std::future::pending().await
}

struct Registrar<'a> {
    worker: &'a Worker,
    began_in_a_copy: bool,
    has_served: Cell<bool>,
    witness_address: Option<SocketAddr>,
}

impl<'a> Registrar<'a> {
    fn new(worker: &'a Worker, witness_address: Option<SocketAddr>) -> Self {
        let began_in_a_copy = is_copied_folder(&worker.config.folder);
        Self { worker, began_in_a_copy, has_served: false.into(), witness_address }
    }

    /// `None` if the coordinator runs another build, and a new one has been installed here too.
    async fn register(&self) -> Result<Option<Registered>> {
        // The next coordinator will grant all of our memory again, so it must be free.
        self.worker.attempts.all_ended().await;
        let mut dialer = Dialer::new(&self.worker.config);
        let mut logged = Vec::new();
        loop {
            let error = match dialer.next().await {
                Err(error) if error.kind == ErrorKind::Configuration && crossdock_link::is_outdated() => {
                    return Ok(None);
                }
                Err(error) if self.is_own_mistake(&error, dialer.address_count) => return Err(error),
                Err(error) => error,
                Ok(connection) => match self.introduce(connection).await {
                    Ok(registered) => {
                        self.has_served.set(true);
                        return Ok(Some(registered));
                    }
                    Err(error) => error,
                },
            };
            if !logged.contains(&error) {
                tracing::warn!(%error, hint = error.hint, "waiting for the coordinator");
                logged.truncate(MAX_REMEMBERED_FAILURES - 1);
                logged.push(error);
            }
        }
    }

    /// At the start, a wrong secret or build is this worker's mistake. Later it is the coordinator's, and the worker
    /// must still be there when that is put right. With several coordinators, a worker of a new build waits for its own.
    fn is_own_mistake(&self, error: &Error, coordinator_count: usize) -> bool {
        let is_other_build = error.kind == ErrorKind::Configuration && coordinator_count == 1;
        !self.has_served.get() && (error.kind == ErrorKind::Authentication || is_other_build)
    }

    fn registration(&self) -> Registration {
        let Worker { config, budget, port, .. } = self.worker;
        Registration {
            host: config.host.clone(),
            name: config.name.clone(),
            machine: config.machine.clone(),
            exchange_address: port.as_ref().map(|port| port.address),
            witness_address: self.witness_address,
            result_location: config.result_port.as_ref().map(|port| port.location.clone()),
            incarnation: self.worker.incarnation,
            cores: config.cores,
            budget_bytes: config.memory_bytes,
            grantable_bytes: budget.grantable_bytes,
            checkpoint: *self.worker.checkpoint.borrow(),
            has_copied_folder: self.began_in_a_copy && !self.has_served.get(),
            cancelled_writes: self.worker.cancelled_writes.all(),
            oom_killed_incarnation: self.worker.oom_kills.victim,
        }
    }

    async fn introduce(&self, mut connection: Connection) -> Result<Registered> {
        let asked_at = Instant::now();
        let registration = self.registration();
        let shown = registration.checkpoint;
        connection.sender.send(&ToCoordinator::Register(registration)).await?;
        match timeout(LEASE, connection.receiver.receive()).await {
            Ok(Ok(ToWorker::Welcome(welcome))) => {
                witness::adopt(self.worker, shown, welcome.checkpoint)?;
                Ok(Registered { connection, welcome, incarnation: self.worker.incarnation, asked_at })
            }
            Ok(Ok(ToWorker::Refused(error)) | Err(error)) => Err(error),
            Ok(Ok(_)) => Err(ErrorKind::Protocol.with("the coordinator sent work before a welcome")),
            Err(_) => Err(ErrorKind::Io.with("the coordinator did not answer the registration")),
        }
    }
}
