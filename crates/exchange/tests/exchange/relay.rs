//! Workers pass logs of winners on to each other.

use crossdock_exchange::checksum_of_entry;
use crossdock_protocol::{Location, Relay, Winner, WorkerId};
use futures::FutureExt;

use crate::STAGE;
use crate::cluster::{Cluster, USUAL};

fn winners() -> Vec<Winner> {
    let location = Location { segments: 2, is_stored: true, ..Location::default() };
    (0..10).map(|task| Winner::new(STAGE.task(task).attempt(0), location.clone())).collect()
}

fn relay_from(worker: u64) -> Relay {
    let checksums = (3..10).map(|position| checksum_of_entry(STAGE, position, &winners()[position as usize]));
    Relay {
        stage: STAGE,
        positions: 3..10,
        from: WorkerId(worker),
        checksum: checksums.fold(0, u64::wrapping_add),
    }
}

#[test]
fn entries_that_arrive_out_of_order_and_twice_are_relayed_in_order() {
    let cluster = Cluster::new(&[USUAL; 2], false);
    let winners = winners();
    let feed = cluster.nodes[0].logs.feed(STAGE);
    feed.insert(6, winners[6..].to_vec());
    feed.insert(0, winners[..4].to_vec());
    assert!(feed.subscribe().at(5).now_or_never().is_none());
    feed.insert(2, winners[2..8].to_vec());
    let fetched =
        cluster.io.wait(async { Ok(cluster.nodes[1].exchange.fetch_winners(&relay_from(0)).await) });
    assert_eq!(fetched.unwrap().unwrap(), winners[3..]);

    assert!(cluster.nodes[0].logs.memory_bytes() > 0);
    let waiting = feed.subscribe().at(11);
    drop(feed);
    assert!(waiting.now_or_never().unwrap().is_err());
    assert_eq!(cluster.nodes[0].logs.memory_bytes(), 0);
}

#[test]
fn a_relay_fails_if_an_entry_differs_or_is_out_of_place_or_its_worker_is_gone() {
    let mut cluster = Cluster::new(&[USUAL; 4], false);
    let mut logs = [winners(), winners(), winners()];
    logs[0][5].location.segments = 1;
    logs[1].swap(4, 5);
    let feeds = Vec::from_iter(cluster.nodes.iter().map(|node| node.logs.feed(STAGE)));
    feeds.iter().zip(logs).for_each(|(feed, log)| feed.insert(0, log));
    cluster.kill(2);
    for relay in (0..3).map(relay_from) {
        assert_eq!(
            cluster.io.wait(async { Ok(cluster.nodes[3].exchange.fetch_winners(&relay).await) }),
            Ok(None)
        );
    }
}
