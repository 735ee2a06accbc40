//! Tells earlier coordinators, and the workers that they listed, that this one has taken over.
//!
//! The commit protocol says how many of them must have heard before a client's write may be committed. Coordinators are
//! told even after that, since one that is cut off from the store would otherwise keep its clients waiting.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crossdock_commit::PeerEvent;
use crossdock_protocol::messages::{ToCoordinator, ToWorker};
use crossdock_protocol::{ErrorKind, Result, Secret};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::connections::Host;

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A predecessor's workers that have not joined within this time are taken off the root's list.
const REJOIN_TIME: Duration = Duration::from_secs(5);

/// Silence does not prove that a process has ended, so this may never return.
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
    tokio::join!(join_all(calls), unlist);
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
        let mut connection = crossdock_link::connect(address, secret).await?;
        let ToCoordinator::Inquire(worker) = connection.receiver.receive().await? else {
            return Err(ErrorKind::Protocol.with("a worker did not say what it remembers"));
        };
        return host.inform(connection, worker).await;
    }
    let mut connection = crossdock_link::connect::<ToCoordinator, ToWorker>(address, secret).await?;
    connection.sender.send(&ToCoordinator::Announce(host.catalog.checkpoint())).await?;
    connection.receiver.receive().await?;
    host.catalog.leadership().note(PeerEvent::CoordinatorInformed { address: address.into() });
    Ok(())
}
