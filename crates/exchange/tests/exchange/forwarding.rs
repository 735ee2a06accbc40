//! A partition with many readers and many producers is fetched from its home once, by forwarders.

use arrow::array::RecordBatch;
use crossdock_resources::Resources;

use crate::cluster::{Cluster, USUAL};
use crate::{ROOMY, STAGE, read_from};

const WORKERS: usize = 60;
/// The home of the partition that is read.
const HOME: usize = 1;
const PRODUCERS: std::ops::Range<usize> = 4..WORKERS;

/// Returns it with the rows of the partition.
fn cluster_of_many_producers() -> (Cluster, RecordBatch) {
    let mut cluster = Cluster::new(&[USUAL; WORKERS], false);
    let rows_each = 50_000;
    cluster.rows = crate::cluster::random_rows(PRODUCERS.len() * rows_each);
    for (task, worker) in PRODUCERS.enumerate() {
        let rows = cluster.rows.slice(task * rows_each, rows_each);
        let written = cluster.attempt(STAGE.task(task as u32).attempt(0), worker, &rows);
        assert_eq!(written.winner.location.strays, []);
        cluster.log.push(written.winner);
    }
    let rows = read(&cluster, HOME).unwrap();
    (cluster, rows)
}

fn read(cluster: &Cluster, worker: usize) -> crossdock_protocol::Result<RecordBatch> {
    let source = cluster.source(2..3).with_many_readers(true);
    read_from(&cluster.rows, source, &cluster.nodes[worker].exchange, Resources::standalone(ROOMY))
}

#[test]
fn readers_ask_no_producer_and_the_home_only_once() {
    let (cluster, expected) = cluster_of_many_producers();
    // Only the forwarders have the rows by the time of the second read, unless the machine stood still in between.
    let is_served_by_forwarders = |cluster: Cluster| {
        PRODUCERS.for_each(|worker| drop(cluster.nodes[worker].copies.discard(&[STAGE])));
        assert!(read(&cluster, 10).unwrap() == expected);
        cluster.nodes[HOME].copies.discard(&[STAGE]);
        read(&cluster, 11).is_ok_and(|rows| rows == expected)
    };
    let clusters = [cluster].into_iter().chain(std::iter::repeat_with(|| cluster_of_many_producers().0));
    assert!(clusters.take(3).any(is_served_by_forwarders));
}

#[test]
fn readers_turn_to_the_producers_if_the_home_is_damaged_or_lost() {
    let (cluster, expected) = cluster_of_many_producers();
    cluster.damage(HOME);
    assert!(read(&cluster, 10).unwrap() == expected);

    let (mut cluster, expected) = cluster_of_many_producers();
    cluster.kill(HOME);
    assert!(read(&cluster, 10).unwrap() == expected);
}

#[test]
fn readers_turn_to_the_home_if_forwarders_and_producers_have_died_unnoticed() {
    let (mut cluster, expected) = cluster_of_many_producers();
    for worker in PRODUCERS.skip(10) {
        cluster.nodes[worker].server = None;
    }
    assert!(read(&cluster, 10).unwrap() == expected);
}
