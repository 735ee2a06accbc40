//! Measures how quickly this worker gets on, so that the scheduler can compare it with its peers.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossdock_exchange::Peers;
use crossdock_link::pacing::Traffic;
use crossdock_protocol::Result;
use crossdock_protocol::messages::{Pace, ProbeTimes};
use crossdock_resources::Scratch;

use crate::threads::process_cpu_time;

/// About 20 ms of work, which is more than a kernel lets a thread run ahead of its busy neighbours.
const PROBE_STEPS: u64 = 10_000_000;
const PROBE_DISK_BYTES: usize = 1 << 20;

/// The totals at the last heartbeat.
pub(crate) struct PaceMeter {
    taken: Instant,
    cpu: Duration,
    traffic: Traffic,
}

impl PaceMeter {
    pub(crate) fn new() -> Self {
        Self { taken: Instant::now(), cpu: process_cpu_time(), traffic: Traffic::so_far() }
    }

    pub(crate) fn take(&mut self, peers: &Peers, slowdown: Option<f32>) -> Pace {
        let before = std::mem::replace(self, Self::new());
        let received_bytes = self.traffic.received_bytes - before.traffic.received_bytes;
        let sent_bytes = self.traffic.sent_bytes - before.traffic.sent_bytes;
        Pace {
            interval: self.taken - before.taken,
            cpu: self.cpu.saturating_sub(before.cpu),
            slowdown,
            link_bytes: received_bytes.max(sent_bytes),
            calls: peers.take_calls(),
        }
    }
}

/// Times a fixed piece of work of each kind. It does not end while the disk hangs.
pub(crate) async fn probe(peers: Arc<Peers>, scratch: Arc<Scratch>) -> ProbeTimes {
    // A disk that is full or broken fails attempts, which the scheduler deals with otherwise.
    let local = move || (time(compute), time(|| drop(write_and_read(&scratch))));
    let (processor, disk) = tokio::task::spawn_blocking(local).await.unwrap_or_default();
    let began = Instant::now();
    peers.exchange_echoes().await;
    ProbeTimes { processor, disk, network: began.elapsed() }
}

fn time(work: impl FnOnce()) -> Duration {
    let began = Instant::now();
    work();
    began.elapsed()
}

fn compute() {
    let step = |state: u64, number: u64| (state ^ number).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(23);
    black_box((0..black_box(PROBE_STEPS)).fold(1, step));
}

fn write_and_read(scratch: &Arc<Scratch>) -> Result<()> {
    let mut bytes = vec![1; PROBE_DISK_BYTES];
    let mut file = scratch.file()?;
    let offset = file.append(&bytes)?;
    file.read_at(offset, &mut bytes)
}
