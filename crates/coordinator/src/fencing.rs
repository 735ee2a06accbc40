//! Tells earlier coordinators, and the workers that they listed, that this one has taken over.
//!
//! The commit protocol says how many of them must have heard before a client's write may be committed. Coordinators are
//! told even after that, since one that is cut off from the store would otherwise keep its clients waiting.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crossdock_catalog::EarlierRoot;
use crossdock_commit::PeerEvent;
use crossdock_protocol::messages::{Registration, ToCoordinator, ToWorker};
use crossdock_protocol::{ErrorKind, Result, Secret};
use crossdock_storage::Storage;
use futures::future::{join_all, select_ok};
use futures::{Stream, stream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::connections::{Connection, Host};

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A predecessor's workers that have not joined within this time are taken off the root's list.
const REJOIN_TIME: Duration = Duration::from_secs(5);

/// A coordinator of format 2 that is idle reads the root every 30 s.
const EARLIER_BUILD_PATIENCE: Duration = Duration::from_secs(40);

/// Has a running coordinator of format 2 exit, so that its workers come to us. No guarantee rests on that, since it
/// commits nothing after the takeover in any case.
pub(crate) async fn stop_earlier_build(storage: &Storage, own_address: &str, secret: &Secret) -> Result<()> {
    let runs_another_build = |address: String| async move {
        let call = crossdock_link::connect::<ToCoordinator, ToWorker>(&address, secret).await;
        call.is_err_and(|error| error.kind == ErrorKind::Configuration)
    };
    let address = loop {
        let Some(root) = EarlierRoot::read(storage).await? else { return Ok(()) };
        let address = root.address().unwrap_or(own_address).to_owned();
        if address == own_address || !runs_another_build(address.clone()).await {
            return Ok(());
        }
        match root.end_term(storage).await {
            Err(error) if error.kind == ErrorKind::Conflict => {}
            outcome => break outcome.map(|()| address)?,
        }
    };
    tracing::info!(address, "waiting for a coordinator of an earlier version to notice that it is replaced");
    let exit = async {
        while runs_another_build(address.clone()).await {
            sleep(FIRST_PAUSE).await;
        }
    };
    timeout(EARLIER_BUILD_PATIENCE, exit).await.ok();
    Ok(())
}

/// Silence does not prove that a process has ended, so the calls may never end.
pub(crate) async fn fence_predecessors(host: Arc<Host>, own_address: String, secret: Secret) {
    let leadership = host.catalog.leadership();
    let coordinators = host.catalog.coordinator_addresses();
    let coordinators = coordinators.iter().filter(|&address| *address != own_address);
    let predecessors = leadership.unfenced_predecessors();
    let members = predecessors.iter().flat_map(|predecessor| predecessor.workers.values());
    let workers: BTreeSet<_> = members.filter_map(|member| member.address.as_ref()).collect();
    let peers = coordinators.map(|address| (address, Peer::Coordinator));
    let peers = peers.chain(workers.into_iter().map(|address| (address, Peer::Worker)));
    let calls: Vec<_> = peers.map(|(address, peer)| keep_calling(&host, address, peer, &secret)).collect();
    let unlist = async {
        sleep(REJOIN_TIME).await;
        leadership.note(PeerEvent::UnlistAbsentWorkers);
    };
    tokio::join!(join_all(calls), unlist, keep_calling_witnesses(&host, &secret));
}

/// A listed worker can remember a commit although it has not joined, as when it knows only a predecessor's address.
async fn keep_calling_witnesses(host: &Host, secret: &Secret) {
    loop {
        sleep(FIRST_PAUSE).await;
        let addresses = host.catalog.leadership().witnesses_to_call();
        let calls: Vec<_> =
            addresses.iter().map(|address| Box::pin(call(host, address, Peer::Worker, secret))).collect();
        if !calls.is_empty() {
            timeout(ANSWER_TIMEOUT, select_ok(calls)).await.ok();
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Peer {
    Coordinator,
    Worker,
}

async fn keep_calling(host: &Host, address: &str, peer: Peer, secret: &Secret) {
    let leadership = host.catalog.leadership();
    let mut pause = FIRST_PAUSE;
    loop {
        let may_yet_understand = match timeout(ANSWER_TIMEOUT, call(host, address, peer, secret)).await {
            Ok(Ok(())) => return,
            Ok(Err(error)) => error.kind == ErrorKind::Io,
            Err(_) => true,
        };
        if leadership.unfenced_predecessors().is_empty() && (peer == Peer::Worker || !may_yet_understand) {
            return;
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

async fn call(host: &Host, address: &str, peer: Peer, secret: &Secret) -> Result<()> {
    if peer == Peer::Worker {
        let (connection, worker) = call_worker(address, secret).await?;
        return host.inform(connection, worker).await;
    }
    let mut connection = crossdock_link::connect::<ToCoordinator, ToWorker>(address, secret).await?;
    connection.sender.send(&ToCoordinator::Announce(host.catalog.checkpoint())).await?;
    connection.receiver.receive().await?;
    host.catalog.leadership().note(PeerEvent::CoordinatorInformed { address: address.into() });
    Ok(())
}

async fn call_worker(address: &str, secret: &Secret) -> Result<(Connection, Registration)> {
    let mut connection: Connection = crossdock_link::connect(address, secret).await?;
    match connection.receiver.receive().await? {
        ToCoordinator::Inquire(worker) => Ok((connection, worker)),
        _ => Err(ErrorKind::Protocol.with("a worker did not say what it remembers")),
    }
}

/// Keeps asking the workers at `addresses` what they remember, before a takeover. They are told nothing.
pub(crate) fn ask_workers(
    addresses: watch::Receiver<Vec<String>>,
    secret: Secret,
) -> impl Stream<Item = Vec<Registration>> {
    stream::unfold((addresses, secret), |(addresses, secret)| async move {
        sleep(FIRST_PAUSE).await;
        let called = addresses.borrow().clone();
        let calls = called.iter().map(|address| timeout(ANSWER_TIMEOUT, call_worker(address, &secret)));
        let answers = join_all(calls.collect::<Vec<_>>()).await;
        let workers = answers.into_iter().flatten().flatten().map(|(_, worker)| worker).collect();
        Some((workers, (addresses, secret)))
    })
}
