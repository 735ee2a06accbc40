//! Finds the coordinator that serves, among all the addresses that the worker's list of names leads to.
//!
//! A standby does not listen. But a coordinator that is paused or cut off takes seconds to fail a
//! connection, so every address is tried side by side.

use std::collections::HashSet;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use crossdock_protocol::messages::{LEASE, Registration};
use crossdock_protocol::{Error, ErrorKind, Result};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::witness::{self, Connection};
use crate::{Worker, WorkerConfig};

/// The mean pause between tries. It is jittered, so that workers do not return all at once. A successor that has been
/// handed the lease serves within a fifth of a second, so the pause grows to this with the time that has passed.
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const MIN_RETRY_PAUSE: Duration = Duration::from_millis(25);
const INQUIRY_INTERVAL: Duration = Duration::from_millis(500);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// Connects to each address again and again, with at most one try under way for each.
pub(crate) struct Dialer<'a> {
    config: &'a WorkerConfig,
    tries: JoinSet<(SocketAddr, Result<Connection>)>,
    being_tried: HashSet<SocketAddr>,
    began: Instant,
    next_round: Instant,
    /// How many addresses the names led to in the latest round.
    pub address_count: usize,
}

impl<'a> Dialer<'a> {
    pub fn new(config: &'a WorkerConfig) -> Self {
        Self {
            config,
            tries: JoinSet::new(),
            being_tried: HashSet::new(),
            began: Instant::now(),
            next_round: Instant::now(),
            address_count: 0,
        }
    }

    /// The outcome of whichever try ends next.
    pub async fn next(&mut self) -> Result<Connection> {
        loop {
            tokio::select! {
                Some(Ok((address, outcome))) = self.tries.join_next() => {
                    self.being_tried.remove(&address);
                    return outcome;
                }
                () = sleep_until(self.next_round) => self.begin_round().await?,
            }
        }
    }

    async fn begin_round(&mut self) -> Result<()> {
        let pause = (self.began.elapsed() / 8).clamp(MIN_RETRY_PAUSE, RETRY_PAUSE);
        self.next_round = Instant::now() + pause.mul_f64(rand::random_range(0.5..1.5));
        let addresses = resolve(self.config).await?;
        self.address_count = addresses.len();
        for address in addresses.into_iter().filter(|&address| self.being_tried.insert(address)) {
            let secret = self.config.secret.clone();
            self.tries.spawn(async move {
                (address, crossdock_link::connect(&address.to_string(), &secret).await)
            });
        }
        Ok(())
    }
}

/// Connects again to the coordinator at `address`, however long that takes. It fails if any coordinator refuses our
/// secret or our build. One that accepts them at another address may be only a standby.
pub(crate) async fn reconnect(config: &WorkerConfig, address: SocketAddr) -> Result<Connection> {
    let mut dialer = Dialer::new(config);
    loop {
        match dialer.next().await {
            Err(error) if error.kind == ErrorKind::Io => {}
            Ok(connection) if connection.peer != address => {}
            answer => return answer,
        }
    }
}

/// Keeps asking at every address but `connected` for a later coordinator. One that has lost only its way to the store
/// cannot learn that it was replaced, and would keep its workers for ever.
pub(crate) async fn look_for_successor(
    worker: &Worker,
    connected: SocketAddr,
    registration: impl Fn() -> Registration,
) -> Infallible {
    loop {
        sleep(INQUIRY_INTERVAL).await;
        let mut addresses = resolve(&worker.config).await.unwrap_or_default();
        addresses.remove(&connected);
        for address in addresses {
            let inquiry = async {
                let connection = crossdock_link::connect(&address.to_string(), &worker.config.secret).await?;
                witness::inquire(worker, connection, registration()).await
            };
            timeout(LEASE, inquiry).await.ok();
        }
    }
}

/// Fails only if no name leads anywhere.
async fn resolve(config: &WorkerConfig) -> Result<HashSet<SocketAddr>> {
    let mut addresses = HashSet::new();
    let mut failure = ErrorKind::Io.with("the coordinator's name was not found in time");
    for name in &config.coordinators {
        match timeout(LOOKUP_TIMEOUT, tokio::net::lookup_host(name)).await {
            Ok(Ok(found)) => addresses.extend(found),
            Ok(Err(error)) => failure = Error::from(error).context(format_args!("cannot connect to {name}")),
            Err(_) => {}
        }
    }
    if addresses.is_empty() { Err(failure) } else { Ok(addresses) }
}
