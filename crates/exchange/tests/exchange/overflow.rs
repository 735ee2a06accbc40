//! What workers keep, and where readers turn, once an output is in the store.

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use crossdock_exchange::{read, spool};
use crossdock_protocol::CopyTarget::Store;
use crossdock_protocol::messages::{Peer, PeerChange, PeerStatus};
use crossdock_protocol::{Holder, StageId, WorkerId};
use crossdock_resources::Resources;
use crossdock_storage::Priority;

use crate::cluster::{Cluster, Setup, USUAL, random_rows};
use crate::{ROOMY, STAGE, log_of, read_from, source, types};

const TASKS: usize = 20;

/// Each home saves its shard, and every worker hears of that. Workers 0 to 3 then hold about 1.4 MB each.
fn cluster_with_saved_output(setup: Setup) -> Cluster {
    let mut cluster = Cluster::new(&[setup; 5], false);
    cluster.rows = random_rows(400_000);
    cluster.write_in(TASKS);
    for home in 0..4 {
        assert_eq!(cluster.copy(home as usize, home..home + 1, 0, Store), Ok(vec![]));
    }
    for node in &cluster.nodes {
        node.copies.mark_saved(STAGE, &log_of(&cluster.log), &(0..TASKS as u32).collect(), 0..u32::MAX);
    }
    cluster
}

/// Worker 0 writes one task's output for another stage, which is said to be saved at once.
fn write_evictable(cluster: &Cluster, stage: StageId, task: u32) {
    let written = cluster.attempt(stage.task(task).attempt(0), 0, &random_rows(20_000));
    assert!(written.location.is_unstored());
    for node in &cluster.nodes {
        let log = log_of(std::slice::from_ref(&written.winner));
        node.copies.mark_saved(stage, &log, &(0..1).collect(), 0..u32::MAX);
    }
}

#[test]
fn an_earlier_stage_is_evicted_first() {
    let cluster = cluster_with_saved_output(Setup { disk_bytes: 4 << 20, ..USUAL });
    cluster.io.wait(cluster.storage.delete_prefix(spool::ROOT)).unwrap();
    let is_kept_beside = |stage: u32| {
        (0..80).for_each(|task| write_evictable(&cluster, STAGE.query.stage(stage), task));
        // The first winner's cell at a home that has produced nothing since.
        let cell = source(&cluster.log[..1], cluster.layout, 2..3, cluster.holdings.clone());
        read_from(&cluster.rows, cell, &cluster.nodes[1].exchange, Resources::standalone(ROOMY)).is_ok()
    };
    assert!(is_kept_beside(STAGE.number - 1));
    assert!(!is_kept_beside(STAGE.number + 1));
}

#[test]
fn making_room_beside_a_running_reader_does_not_evict_all_that_it_reads() {
    let cluster = cluster_with_saved_output(Setup { disk_bytes: 4 << 20, ..USUAL });
    let home = &cluster.nodes[0];
    let source = cluster.source(0..1);
    let mut reader = read(source, &types(&cluster.rows), home.exchange.clone(), Resources::standalone(ROOMY));
    reader.next().unwrap().unwrap();
    let room_bytes = home.scratch.limit_bytes() / 2;
    let tasks_that_fit = (room_bytes - home.scratch.used_bytes()) / 120_000;
    for task in 0..=tasks_that_fit as u32 {
        let attempt = STAGE.query.stage(STAGE.number + 1).task(task).attempt(0);
        let written = cluster.attempt(attempt, 0, &random_rows(20_000));
        assert!(written.bytes > 120_000 && written.location.is_unstored());
    }
    assert!(home.scratch.used_bytes() > room_bytes, "the reader held nothing that was evicted");
    drop(reader);
    assert!((room_bytes * 3 / 4..=room_bytes).contains(&home.scratch.used_bytes()));
}

#[test]
fn a_heavy_reader_whose_home_is_lost_asks_the_store_and_else_the_producers() {
    let mut cluster = cluster_with_saved_output(USUAL);
    let read = |cluster: &Cluster, worker: usize| {
        let exchange = cluster.nodes[worker].exchange.with_priority(Priority::Bulk);
        read_from(&cluster.rows, cluster.source(2..3), &exchange, Resources::standalone(ROOMY)).unwrap()
    };
    let expected = read(&cluster, 1);
    cluster.kill(1);
    cluster.holdings.retain(|holding| holding.holder != Holder::Worker(WorkerId(1)));
    let decoy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    decoy.set_nonblocking(true).unwrap();
    let producer =
        Peer { id: WorkerId(0), address: decoy.local_addr().unwrap(), machine: 0, status: PeerStatus::Well };
    cluster.nodes[4].peers.update(&[PeerChange::Left(producer.id), PeerChange::Updated(producer)]);
    assert!(expected.num_rows() > 0 && read(&cluster, 4) == expected);
    assert!(decoy.accept().is_err(), "a producer was asked");

    cluster.io.wait(cluster.storage.delete_prefix(spool::ROOT)).unwrap();
    assert!(read(&cluster, 3) == expected);
}

#[test]
fn a_reader_fetches_its_partition_of_an_object_at_once_if_a_third_of_its_memory_holds_it() {
    let mut cluster = Cluster::new(&[USUAL; 5], false);
    cluster.rows = random_rows(1_600_000);
    cluster.write_in(4);
    assert_eq!(cluster.copy(0, 0..1, 0, Store), Ok(vec![]));
    (0..4).for_each(|worker| cluster.kill(worker));
    let exchange = cluster.nodes[4].exchange.clone();
    let mut reader =
        read(cluster.source(0..1), &types(&cluster.rows), exchange, Resources::standalone(6 << 20));
    reader.next().unwrap().unwrap();
    cluster.io.wait(cluster.storage.delete_prefix(spool::ROOT)).unwrap();
    assert!(reader.map(|batch| batch.unwrap().num_rows()).sum::<usize>() > 150_000);
}

#[test]
fn a_worker_without_room_downloads_each_index_once() {
    let mut cluster = Cluster::new(&[USUAL, USUAL, USUAL, USUAL, Setup { disk_bytes: 0, ..USUAL }], false);
    cluster.write_in(4);
    for home in 0..4 {
        assert_eq!(cluster.copy(home as usize, home..home + 1, 0, Store), Ok(vec![]));
    }
    (0..4).for_each(|worker| cluster.kill(worker));
    cluster.read(4);
    for path in cluster.stored_paths() {
        let mut object = cluster.io.wait(cluster.storage.get(&path)).unwrap().to_vec();
        object[0] ^= 1;
        cluster.io.wait(cluster.storage.put(&path, object.into())).unwrap();
    }
    cluster.read(4);
}

#[test]
fn a_reader_whose_partitions_outgrow_its_buffer_asks_each_object_once() {
    let mut cluster = Cluster::new(&[USUAL; 5], false);
    cluster.rows = random_rows(1_600_000);
    for first in [0, 2] {
        (0..2).for_each(|_| drop(cluster.write_next_of(4)));
        assert_eq!(cluster.copy(0, 0..1, first, Store), Ok(vec![]));
    }
    let exchange = cluster.nodes[4].exchange.clone();
    let expected =
        read_from(&cluster.rows, cluster.source(0..2), &exchange, Resources::standalone(ROOMY)).unwrap();
    (0..4).for_each(|worker| cluster.kill(worker));
    let mut batches = Vec::<RecordBatch>::new();
    // Each object has 1.4 MB, and the buffer has 2 MiB.
    for batch in read(cluster.source(0..2), &types(&cluster.rows), exchange, Resources::standalone(6 << 20)) {
        batches.push(batch.unwrap());
        let rows: usize = batches.iter().map(RecordBatch::num_rows).sum();
        let begun = if 2 * rows > expected.num_rows() * 101 / 100 { 2 } else { 1 };
        cluster.io.wait(cluster.storage.put(&spool::copy_path(STAGE, begun), Vec::new().into())).unwrap();
    }
    assert!(concat_batches(expected.schema_ref(), &batches).unwrap() == expected);
}
