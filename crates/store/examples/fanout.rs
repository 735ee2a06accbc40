//! Compares four ways to get every producer's pieces to every consumer, through real stores.
//!
//! ```text
//! cargo run --release -p crossdock-store --example fanout -- DESIGN PARTITIONS PIECE_BYTES
//! ```
//!
//! There are 3,000 producers, five to a worker, and 100 stores. `single` reads each piece with a
//! request of its own. `ranges` asks each store for many. `worker` first merges a worker's outputs
//! into one object. `level` has merging tasks, each of 60 producers and up to 48 partitions, read
//! and write everything once more.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use crossdock_storage::Storage;
use crossdock_store::TestStore;
use futures::{StreamExt, stream};
use rustix::time::{ClockId, clock_gettime};

const PRODUCERS: usize = 3000;
const STORES: usize = 100;
const PRODUCERS_ON_A_WORKER: usize = 5;
const MERGED_PRODUCERS: usize = 60;
const MERGED_PARTITIONS: usize = 48;
const FETCH_BYTES: usize = 16 << 20;
const TASKS_AT_ONCE: usize = 16;

static RANGES: AtomicU64 = AtomicU64::new(0);

#[tokio::main]
async fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [design, partitions, piece] = &arguments[..] else { panic!("three arguments are needed") };
    let (partitions, piece): (usize, usize) = (partitions.parse().unwrap(), piece.parse().unwrap());
    let stores = futures::future::join_all((0..STORES).map(|_| TestStore::start())).await;
    let urls: Vec<_> = stores.iter().map(TestStore::url).collect();
    let connect = |_| Storage::connect(&urls, &TestStore::secret()).unwrap();
    let clients: Vec<_> = (0..TASKS_AT_ONCE / 4).map(connect).collect();
    let output = Bytes::from(vec![7; partitions * piece]);
    print!("{design} {partitions}x{piece}:");

    let joined = if design == "worker" { PRODUCERS_ON_A_WORKER } else { 1 };
    phase("write", &clients, PRODUCERS / joined, |storage, number| {
        let slices = interleave(&vec![output.clone(); joined], piece);
        async move { storage.put_chunks(&format!("spool/q/0/{number}"), slices).await.unwrap() }
    })
    .await;
    let groups = PRODUCERS / MERGED_PRODUCERS;
    if design == "level" {
        phase("merge", &clients, groups * (partitions / MERGED_PARTITIONS), |storage, number| async move {
            let (first, band) = (number % groups * MERGED_PRODUCERS, number / groups);
            let ranges = pieces(0, first..first + MERGED_PRODUCERS, band, MERGED_PARTITIONS * piece);
            let slices = interleave(&fetch(&storage, &ranges, usize::MAX).await, piece);
            storage.put_chunks(&format!("spool/q/1/{number}"), slices).await.unwrap();
        })
        .await;
    }
    phase("read", &clients, partitions, |storage, number| {
        let first = number / MERGED_PARTITIONS * groups;
        let ranges = match design.as_str() {
            "level" => pieces(1, first..first + groups, number % MERGED_PARTITIONS, MERGED_PRODUCERS * piece),
            _ => pieces(0, 0..PRODUCERS / joined, number, joined * piece),
        };
        let most = if design == "single" { 1 } else { usize::MAX };
        async move {
            let found = fetch(&storage, &ranges, most).await;
            assert_eq!(found.iter().map(Bytes::len).sum::<usize>(), PRODUCERS * piece);
        }
    })
    .await;
    println!(" {} ranges", RANGES.load(Relaxed));
}

/// The first piece of each output, then the second of each, and so on.
fn interleave(outputs: &[Bytes], piece: usize) -> Vec<Bytes> {
    let starts = (0..outputs[0].len()).step_by(piece);
    match outputs {
        [_] => outputs.to_vec(),
        _ => starts
            .flat_map(|start| outputs.iter().map(move |output| output.slice(start..start + piece)))
            .collect(),
    }
}

fn pieces(stage: usize, objects: Range<usize>, number: usize, bytes: usize) -> Vec<(String, Range<u64>)> {
    let range = (number * bytes) as u64..((number + 1) * bytes) as u64;
    objects.map(|object| (format!("spool/q/{stage}/{object}"), range.clone())).collect()
}

async fn fetch(storage: &Storage, ranges: &[(String, Range<u64>)], most_ranges: usize) -> Vec<Bytes> {
    RANGES.fetch_add(ranges.len() as u64, Relaxed);
    let together = (FETCH_BYTES / (ranges[0].1.end - ranges[0].1.start) as usize).min(most_ranges);
    let fetches: Vec<_> = ranges.chunks(together).map(|some| storage.get_ranges(some)).collect();
    let found: Vec<_> = stream::iter(fetches).buffered(if together == 1 { 32 } else { 4 }).collect().await;
    found.into_iter().flat_map(Result::unwrap).collect()
}

async fn phase<F: Future<Output = ()> + Send + 'static>(
    name: &str,
    clients: &[Storage],
    tasks: usize,
    task: impl Fn(Storage, usize) -> F,
) {
    let cpu = || std::time::Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let (start, start_cpu, runtime) = (Instant::now(), cpu(), tokio::runtime::Handle::current());
    let run = |number: usize| runtime.spawn(task(clients[number % clients.len()].clone(), number));
    stream::iter(0..tasks)
        .map(run)
        .buffer_unordered(TASKS_AT_ONCE)
        .for_each(async |ended| ended.unwrap())
        .await;
    print!(" {name} {:.2} s {:.1} CPU s,", start.elapsed().as_secs_f64(), (cpu() - start_cpu).as_secs_f64());
}
