//! Tells earlier coordinators that they have been replaced.
//!
//! One that can read the root finds that out by itself. One that is cut off from the store cannot tell it from an
//! outage, during which it must still let people in to watch and cancel queries. It would let in users whom we have dropped.

use std::time::Duration;

use crossdock_catalog::Catalog;
use crossdock_protocol::messages::{ToCoordinator, ToWorker};
use crossdock_protocol::{Checkpoint, ErrorKind, Result, Secret};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

/// Several tries fit in the time before a successor's first commit. Later ones come ever more seldom.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns once all have heard. Silence does not prove that a process has ended, so that may be never.
pub(crate) async fn tell_predecessors(catalog: Catalog, own_address: String, secret: Secret) {
    let (ours, addresses) = (*catalog.checkpoints().borrow(), catalog.coordinator_addresses());
    drop(catalog);
    let others = addresses.iter().filter(|&address| *address != own_address);
    join_all(others.map(|address| keep_telling(address, &secret, ours))).await;
}

async fn keep_telling(address: &str, secret: &Secret, ours: Checkpoint) {
    let mut pause = FIRST_PAUSE;
    loop {
        match timeout(ANSWER_TIMEOUT, tell(address, secret, ours)).await {
            Ok(Err(error)) if error.kind == ErrorKind::Io => {}
            Err(_) => {}
            // It has heard, or what listens there now would not understand.
            Ok(_) => return,
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

async fn tell(address: &str, secret: &Secret, ours: Checkpoint) -> Result<()> {
    let mut connection = crossdock_link::connect::<ToCoordinator, ToWorker>(address, secret).await?;
    connection.sender.send(&ToCoordinator::Announce(ours)).await?;
    connection.receiver.receive().await.map(drop)
}
