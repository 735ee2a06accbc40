//! Finds the coordinator, and finds it again whenever it is lost.

use std::time::Duration;

use crossdock_link::Connection;
use crossdock_protocol::messages::{LEASE, Registration, ToCoordinator, ToWorker, Welcome};
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_resources::{AbortOnDropHandle, CheckpointFile};
use tokio::time::{Instant, sleep, timeout};

use crate::{Worker, lease, stores::Stores};

/// The mean pause between tries. It is jittered, so that workers do not return all at once.
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// An accepted registration.
pub(crate) struct Registered {
    pub(crate) connection: Connection<ToCoordinator, ToWorker>,
    pub(crate) welcome: Welcome,
    /// The welcome is the first lease, and counts from when it was asked for.
    pub(crate) asked_at: Instant,
}

/// Returns once drained, or with an error that only an operator can put right.
pub(crate) async fn serve(worker: &Worker) -> Result<()> {
    let mut registrar = Registrar::new(worker);
    let _recording = keep_checkpoint_on_disk(worker)?;
    loop {
        let Some(registered) = worker.drain.run_until_cancelled(registrar.register()).await else {
            return Ok(());
        };
        let registered = registered?;
        let stores = Stores::connect(worker, &registered.welcome.stores)?;
        let Welcome { worker: id, checkpoint, .. } = registered.welcome;
        worker.checkpoint.send_replace(Some(checkpoint));
        tracing::info!(worker = %id, epoch = %checkpoint.epoch, "registered");
        match lease::hold(worker, registered, &stores).await {
            Ok(()) => tracing::info!(worker = %id, "drained"),
            Err(error) => {
                tracing::warn!(worker = %id, %error, "no longer registered: stopping every attempt")
            }
        }
        worker.attempts.stop_all("the worker lost its lease");
    }
}

struct Registrar<'a> {
    worker: &'a Worker,
    incarnation: u64,
    has_served: bool,
}

impl<'a> Registrar<'a> {
    fn new(worker: &'a Worker) -> Self {
        Self { worker, incarnation: rand::random(), has_served: false }
    }

    async fn register(&mut self) -> Result<Registered> {
        let config = &self.worker.config;
        // The next coordinator will grant all of our memory again, so it must be free.
        self.worker.attempts.all_ended().await;
        let mut last_error = None;
        loop {
            let error = match crossdock_link::connect(&config.coordinator, &config.secret).await {
                // At the start, a wrong secret or build is this worker's mistake. Later it is the
                // coordinator's, and the worker must still be there when that is put right.
                Err(error) if !self.has_served && is_mismatch(&error) => return Err(error),
                Err(error) => error,
                Ok(connection) => match self.introduce(connection).await {
                    Ok(registered) => {
                        self.has_served = true;
                        return Ok(registered);
                    }
                    Err(error) => error,
                },
            };
            if last_error.as_ref() != Some(&error) {
                tracing::warn!(%error, hint = error.hint, "waiting for the coordinator");
                last_error = Some(error);
            }
            sleep(RETRY_PAUSE.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    async fn introduce(&self, mut connection: Connection<ToCoordinator, ToWorker>) -> Result<Registered> {
        let Worker { config, budget, .. } = self.worker;
        let registration = Registration {
            host: config.host.clone(),
            incarnation: self.incarnation,
            cores: config.cores,
            budget_bytes: config.memory_bytes,
            grantable_bytes: budget.grantable_bytes,
            checkpoint: *self.worker.checkpoint.borrow(),
        };
        let asked_at = Instant::now();
        connection.sender.send(&ToCoordinator::Register(registration)).await?;
        match timeout(LEASE, connection.receiver.receive()).await {
            Ok(Ok(ToWorker::Welcome(welcome))) => Ok(Registered { connection, welcome, asked_at }),
            Ok(Ok(ToWorker::Refused(error)) | Err(error)) => Err(error),
            Ok(Ok(_)) => Err(ErrorKind::Protocol.with("the coordinator sent work before a welcome")),
            Err(_) => Err(ErrorKind::Io.with("the coordinator did not answer the registration")),
        }
    }
}

fn is_mismatch(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Authentication | ErrorKind::Configuration)
}

/// So stores that come back empty or older are noticed even after a restart. The file is written
/// on another thread, because a slow disk must not delay a heartbeat.
fn keep_checkpoint_on_disk(worker: &Worker) -> Result<AbortOnDropHandle<()>> {
    let file = CheckpointFile::in_folder(&worker.config.folder);
    worker.checkpoint.send_replace(file.read()?);
    let mut checkpoints = worker.checkpoint.subscribe();
    Ok(crossdock_resources::spawn(async move {
        while checkpoints.changed().await.is_ok() {
            let Some(latest) = *checkpoints.borrow_and_update() else { continue };
            let file = file.clone();
            tokio::task::spawn_blocking(move || file.write(latest)).await.ok();
        }
    }))
}
