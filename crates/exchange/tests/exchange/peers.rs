//! Workers that push to each other over real sockets, and lose, fill or damage their copies.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use crossdock_exchange::{Copies, Destination, Exchange, Peers, RegionStore, serve, spool};
use crossdock_link::bulk::BulkLinks;
use crossdock_plan::Partitioning;
use crossdock_protocol::messages::{Peer, PeerChange, PeerStatus, Placement, UploadScope};
use crossdock_protocol::{Epoch, ErrorKind, Manifest, Piece, Result, Secret, WorkerId};
use crossdock_resources::{AbortOnDropHandle, Resources, Scratch};
use crossdock_storage::Storage;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tempfile::TempDir;
use tokio::net::TcpListener;

use crate::{ROOMY, attempt, batch, read_from, write_to};

const PARTITIONS: usize = 8;
const ROWS: usize = 100_000;
/// Far less than a worker waits for another that is restoring a segment.
const SOON: Duration = Duration::from_secs(10);

/// How one worker differs from the usual.
#[derive(Clone, Copy)]
struct Setup {
    machine: Option<u64>,
    disk_bytes: u64,
    secret: &'static str,
    reaches_the_store: bool,
}

const USUAL: Setup = Setup { machine: None, disk_bytes: 1 << 30, secret: "shared", reaches_the_store: true };

struct Node {
    exchange: Exchange,
    peers: Arc<Peers>,
    copies: Arc<Copies>,
    listener: Arc<TcpListener>,
    server: Option<AbortOnDropHandle<()>>,
    folder: TempDir,
}

/// Worker 0 produces. Workers 0 to 3 are each home to two partitions.
struct Cluster {
    nodes: Vec<Node>,
    storage: Storage,
    io: Resources,
    rows: RecordBatch,
}

impl Cluster {
    fn new(setups: &[Setup], encrypted: bool) -> Self {
        let storage = Storage::in_memory();
        let io = Resources::standalone(ROOMY);
        let mut listed = Vec::new();
        let mut nodes = Vec::new();
        for (setup, number) in setups.iter().zip(0..) {
            let id = WorkerId(number);
            let listener = io.wait(crossdock_link::listen(SocketAddr::from(([127, 0, 0, 1], 0)))).unwrap();
            let address = listener.local_addr().unwrap();
            let machine = setup.machine.unwrap_or(number);
            listed.push(PeerChange::Updated(Peer { id, address, machine, status: PeerStatus::Well }));
            let folder = tempfile::tempdir().unwrap();
            let peers = Peers::new(BulkLinks::new(&Secret::new(setup.secret), encrypted), Epoch(3), Some(id));
            let copies =
                Copies::new(RegionStore::new(Scratch::new(folder.path().into(), setup.disk_bytes)), 1 << 20);
            let storage = if setup.reaches_the_store { storage.clone() } else { unreachable_store(&io) };
            let exchange = Exchange::new(storage).with_peers(peers.clone()).with_copies(copies.clone());
            let listener = Arc::new(listener);
            let server = Some(io.spawn(serve(listener.clone(), exchange.clone())));
            nodes.push(Node { exchange, peers, copies, listener, server, folder });
        }
        nodes.iter().for_each(|node| node.peers.update(&listed));
        let mut random = SmallRng::seed_from_u64(1);
        let keys = Int64Array::from_iter_values((0..ROWS).map(|_| random.random()));
        Self { nodes, storage, io, rows: batch(vec![Arc::new(keys)]) }
    }

    fn write(&self) -> Manifest {
        let homes = (0..PARTITIONS as u64).map(|partition| WorkerId(partition / 2)).collect();
        let destination = Destination { inline_bytes: 0, placement: Placement::Workers { homes } };
        let partitioning = Partitioning::Hash { columns: vec![0], count: PARTITIONS as u32 };
        write_to(attempt(0), &self.rows, &partitioning, destination, &self.nodes[0].exchange, &self.io)
    }

    /// Its copies go, and so does its entry in every directory.
    fn kill(&mut self, worker: usize) {
        self.nodes[worker].server = None;
        self.nodes[worker].copies.discard(&[attempt(0).task.stage]);
        self.nodes.iter().for_each(|node| node.peers.update(&[PeerChange::Left(WorkerId(worker as u64))]));
    }

    /// Reads the whole output on `worker`, a partition at a time, and checks it.
    fn read(&self, manifest: &Manifest, worker: usize) -> Result<()> {
        self.read_with(manifest, worker, Resources::standalone(6 << 20))
    }

    fn read_with(&self, manifest: &Manifest, worker: usize, resources: Resources) -> Result<()> {
        let pieces = (0..PARTITIONS).flat_map(|partition| pieces_of(manifest, partition));
        let read = read_from(&self.rows, pieces, None, &self.nodes[worker].exchange, resources)?;
        assert_eq!(sorted_keys(&read), sorted_keys(&self.rows));
        Ok(())
    }

    fn stored_objects(&self) -> usize {
        self.io.wait(self.storage.list(spool::ROOT)).unwrap().len()
    }

    /// Flips a bit in every kilobyte of the worker's files, which have no names.
    fn damage(&self, worker: usize) {
        let mut damaged = 0;
        for entry in std::fs::read_dir("/proc/self/fd").unwrap().flatten() {
            if entry
                .path()
                .read_link()
                .is_ok_and(|target| target.starts_with(self.nodes[worker].folder.path()))
            {
                let mut bytes = std::fs::read(entry.path()).unwrap();
                bytes.iter_mut().step_by(1024).for_each(|byte| *byte ^= 4);
                std::fs::write(entry.path(), bytes).unwrap();
                damaged += 1;
            }
        }
        assert!(damaged > 0, "the worker has no copies");
    }
}

fn unreachable_store(io: &Resources) -> Storage {
    io.wait(async { Storage::connect(&["http://127.0.0.1:1".into()], &Secret::new("shared")) }).unwrap()
}

fn pieces_of(manifest: &Manifest, partition: usize) -> Vec<Piece> {
    manifest.segments.iter().flat_map(|segment| segment.pieces_by_replica(partition..partition + 1)).collect()
}

fn replica_of(manifest: &Manifest, partition: usize) -> u64 {
    pieces_of(manifest, partition)[0].holders[1].unwrap().0
}

fn sorted_keys(rows: &RecordBatch) -> Vec<i64> {
    let mut keys = rows.column(0).as_primitive::<Int64Type>().values().to_vec();
    keys.sort_unstable();
    keys
}

#[test]
fn an_output_outlasts_any_one_worker_without_the_store() {
    for (victim, encrypted) in (0..4).zip([false, true, false, true]) {
        let mut cluster = Cluster::new(&[USUAL; 5], encrypted);
        let manifest = cluster.write();
        assert_ne!(replica_of(&manifest, 0), 0, "the producer's own part needs a second copy too");
        assert_eq!([2, 4, 6].map(|partition| replica_of(&manifest, partition)), [1, 2, 3]);
        cluster.kill(victim);
        cluster.read(&manifest, 4).unwrap();
        assert_eq!(cluster.stored_objects(), 0);
    }
}

#[test]
fn two_copies_are_never_on_one_machine() {
    let neighbour = Setup { machine: Some(0), ..USUAL };
    let mut cluster = Cluster::new(&[USUAL, neighbour, USUAL, neighbour], false);
    let manifest = cluster.write();
    [0, 1, 3].into_iter().for_each(|worker| cluster.kill(worker));
    cluster.read(&manifest, 2).unwrap();
    assert_eq!(cluster.stored_objects(), 0);
}

#[test]
fn with_no_second_machine_or_no_room_the_output_goes_to_the_store() {
    let neighbour = Setup { machine: Some(0), ..USUAL };
    let full = Setup { disk_bytes: 1000, ..USUAL };
    for setups in [[neighbour; 5], [USUAL, full, full, full, full], [full, USUAL, USUAL, USUAL, USUAL]] {
        let mut cluster = Cluster::new(&setups, false);
        let manifest = cluster.write();
        assert!(manifest.segments.iter().all(|segment| segment.is_stored));
        (0..4).for_each(|worker| cluster.kill(worker));
        cluster.read(&manifest, 4).unwrap();
    }
}

#[test]
fn a_home_that_is_full_silent_or_a_stranger_is_passed_over() {
    let setups =
        [USUAL, Setup { disk_bytes: 1000, ..USUAL }, USUAL, Setup { secret: "another", ..USUAL }, USUAL];
    let mut cluster = Cluster::new(&setups, false);
    // Its port still accepts connections, and nothing answers them.
    cluster.nodes[2].server = None;
    let manifest = cluster.write();
    assert!(cluster.nodes[3].copies.stages().is_empty(), "the stranger was given rows");
    cluster.kill(0);
    cluster.read(&manifest, 4).unwrap();
}

#[test]
fn a_silent_holder_is_waited_for_only_once() {
    let cluster = Cluster::new(&[USUAL; 5], false);
    let manifest = cluster.write();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent.local_addr().unwrap();
    let producer = Peer { id: WorkerId(0), address, machine: 0, status: PeerStatus::Well };
    cluster.nodes[4].peers.update(&[PeerChange::Updated(producer)]);
    for _ in 0..5 {
        let pieces = pieces_of(&manifest, 2);
        read_from(&cluster.rows, pieces, None, &cluster.nodes[4].exchange, Resources::standalone(ROOMY))
            .unwrap();
    }
    silent.set_nonblocking(true).unwrap();
    assert_eq!(silent.incoming().map_while(std::io::Result::ok).count(), 1);
}

#[test]
fn a_worker_at_anothers_address_is_not_taken_for_it() {
    let cluster = Cluster::new(&[USUAL; 5], false);
    let address = cluster.nodes[4].listener.local_addr().unwrap();
    let misplaced = Peer { id: WorkerId(3), address, machine: 3, status: PeerStatus::Well };
    cluster.nodes[0].peers.update(&[PeerChange::Updated(misplaced)]);
    assert_ne!(replica_of(&cluster.write(), 6), 3);
}

#[test]
fn a_hot_partition_is_not_sent_home() {
    let mut cluster = Cluster::new(&[USUAL; 4], false);
    let mut random = SmallRng::seed_from_u64(2);
    let mut column = |value: &dyn Fn(i64) -> i64| {
        Arc::new(Int64Array::from_iter_values((0..ROWS).map(|_| value(random.random())))) as _
    };
    cluster.rows = batch(vec![column(&|key| if key % 2 == 0 { 7 } else { key }), column(&|other| other)]);
    // Each segment has one spare, and the spares take turns.
    let mut holders: Vec<_> = (0..3)
        .map(|_| {
            let manifest = cluster.write();
            let hot = (0..PARTITIONS).max_by_key(|&partition| pieces_of(&manifest, partition)[0].size.rows);
            replica_of(&manifest, hot.unwrap())
        })
        .collect();
    holders.sort_unstable();
    assert_eq!(holders, [1, 2, 3]);
}

#[test]
fn a_damaged_copy_is_passed_over_and_two_are_an_error_that_names_the_attempt() {
    for (damaged, reader) in [(0, 0), (0, 4), (2, 2)] {
        let cluster = Cluster::new(&[USUAL; 5], false);
        let manifest = cluster.write();
        cluster.damage(damaged);
        cluster.read(&manifest, reader).unwrap();

        cluster.damage(2 - damaged);
        let resources = Resources::standalone(6 << 20);
        assert_eq!(
            cluster.read_with(&manifest, reader, resources.clone()).unwrap_err().kind,
            ErrorKind::Corrupt
        );
        assert_eq!(resources.unreadable_input(), Some(attempt(0)));
    }
}

#[test]
fn a_part_with_no_copy_left_is_an_error_for_readers_and_for_an_upload() {
    let mut cluster = Cluster::new(&[USUAL; 5], false);
    let manifest = cluster.write();
    [0, 2].into_iter().for_each(|worker| cluster.kill(worker));
    let resources = Resources::standalone(6 << 20);
    assert_eq!(cluster.read_with(&manifest, 4, resources.clone()).unwrap_err().kind, ErrorKind::Corrupt);
    assert_eq!(resources.unreadable_input(), Some(attempt(0)));
    let upload = cluster.io.wait(cluster.nodes[4].exchange.upload(&manifest.segments));
    assert_eq!(upload.unwrap_err().kind, ErrorKind::Corrupt);
}

#[test]
fn an_upload_that_lacks_a_part_does_not_wait_for_the_buffer_that_it_holds_itself() {
    let mut cluster = Cluster::new(&[USUAL; 4], false);
    let manifest = cluster.write();
    // The one worker that is left would be asked to restore the segment, and has room for it only once.
    [0, 2, 3].into_iter().for_each(|worker| cluster.kill(worker));
    let began = Instant::now();
    let upload = cluster.io.wait(cluster.nodes[1].exchange.upload(&manifest.segments));
    assert_eq!(upload.unwrap_err().kind, ErrorKind::Corrupt);
    assert!(began.elapsed() < SOON);
}

#[test]
fn a_damaged_copy_never_reaches_the_store() {
    let mut cluster = Cluster::new(&[USUAL; 5], false);
    let manifest = cluster.write();
    cluster.damage(0);
    cluster.io.wait(cluster.nodes[0].exchange.upload(&manifest.segments)).unwrap();
    (0..4).for_each(|worker| cluster.kill(worker));
    cluster.read(&manifest, 4).unwrap();

    let cluster = Cluster::new(&[USUAL; 5], false);
    let manifest = cluster.write();
    [0, 2].into_iter().for_each(|worker| cluster.damage(worker));
    let upload = cluster.io.wait(cluster.nodes[0].exchange.upload(&manifest.segments));
    assert_eq!(upload.unwrap_err().kind, ErrorKind::Corrupt);
    assert_eq!(cluster.stored_objects(), 0);
}

#[test]
fn a_reader_does_not_wait_for_a_restorer_that_has_lost_the_store() {
    let mut cluster = Cluster::new(
        &[USUAL, USUAL, USUAL, USUAL, USUAL, Setup { reaches_the_store: false, ..USUAL }],
        false,
    );
    let manifest = cluster.write();
    cluster.io.wait(cluster.nodes[0].exchange.upload(&manifest.segments)).unwrap();
    (0..4).for_each(|worker| cluster.kill(worker));
    let reader = &cluster.nodes[4];
    // It does not list itself, so the other worker is the restorer of every segment.
    reader.peers.update(&[PeerChange::Left(WorkerId(4))]);
    let address = cluster.nodes[5].listener.local_addr().unwrap();
    let cut_off = Peer { id: WorkerId(5), address, machine: 5, status: PeerStatus::Retiring };
    let began = Instant::now();
    std::thread::scope(|scope| {
        let reading = scope.spawn(|| cluster.read_with(&manifest, 4, Resources::standalone(ROOMY)));
        std::thread::sleep(Duration::from_millis(500));
        assert!(!reading.is_finished(), "the restorer was not asked");
        reader.peers.update(&[PeerChange::Updated(cut_off)]);
        reading.join().unwrap().unwrap();
    });
    assert!(began.elapsed() < SOON);
}

#[test]
fn a_lost_producers_output_is_gathered_and_uploaded_and_later_restored_whole() {
    let mut cluster = Cluster::new(&[USUAL; 6], false);
    let manifest = cluster.write();
    cluster.kill(0);
    cluster.io.wait(cluster.nodes[1].exchange.upload(&manifest.segments)).unwrap();
    (1..4).for_each(|worker| cluster.kill(worker));
    cluster.read(&manifest, 4).unwrap();

    // Whichever worker restored it now serves it, so the store is not asked again.
    cluster.io.wait(cluster.storage.delete_prefix(spool::ROOT)).unwrap();
    cluster.read(&manifest, 5).unwrap();
}

#[test]
fn a_lost_replicas_part_is_uploaded_alone_and_saves_the_output_when_the_producer_goes_too() {
    let mut cluster = Cluster::new(&[USUAL; 5], false);
    let manifest = cluster.write();
    let upload = |cluster: &Cluster, worker: usize, scope| {
        cluster.io.wait(cluster.nodes[worker].exchange.upload_scope(&manifest.segments, &scope))
    };
    cluster.kill(2);
    upload(&cluster, 0, UploadScope::PartsOn(vec![WorkerId(2)])).unwrap();
    let stored = cluster.io.wait(cluster.storage.list(spool::ROOT)).unwrap();
    assert!(stored.iter().map(|object| object.bytes).sum::<u64>() < manifest.bytes() * 2 / 3);
    assert_eq!(
        spool::parse(&stored[0].path),
        Some(attempt(0).segment(0)),
        "the sweeper must know whose it is"
    );

    cluster.kill(0);
    upload(&cluster, 1, UploadScope::Whole { stored_parts: vec![WorkerId(2)] }).unwrap();
    [1, 3].into_iter().for_each(|worker| cluster.kill(worker));
    cluster.read(&manifest, 4).unwrap();
}

#[test]
fn two_attempts_have_the_same_fingerprint_only_if_they_wrote_the_same() {
    let mut cluster = Cluster::new(&[USUAL; 4], false);
    let first = cluster.write().fingerprint;
    assert_eq!(cluster.write().fingerprint, first);

    cluster.rows = batch(vec![Arc::new(Int64Array::from(sorted_keys(&cluster.rows)))]);
    let reordered = cluster.write().fingerprint;
    assert!(reordered.bytes != first.bytes && reordered.partition_rows == first.partition_rows);

    cluster.rows = cluster.rows.slice(1, ROWS - 1);
    assert_ne!(cluster.write().fingerprint.partition_rows, first.partition_rows);
}
