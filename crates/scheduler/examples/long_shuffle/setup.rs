//! What goes into the model, and what comes out.

use std::time::Duration;

/// A request takes this long besides its bytes.
const LATENCY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub struct Setup {
    pub workers: usize,
    pub cores: u32,
    pub worker_bytes_per_second: f64,
    pub store_bytes_per_second: f64,
    /// Each worker's limit on spills and copies.
    pub disk_bytes: f64,
    pub replaced_after: Duration,
    /// What each task of the first stage reads of a table.
    pub scanned_bytes: u64,
    /// Whether the first stage's output comes out the same if it is computed again.
    pub is_reproducible: bool,
    /// Each stage has a task for each partition of the one before.
    pub stages: [Stage; 3],
}

#[derive(Clone, Copy)]
pub struct Stage {
    pub tasks: u32,
    pub task_time: Duration,
    /// What each task writes.
    pub output_bytes: u64,
}

/// Some machines go away together, and are replaced.
#[derive(Clone, Copy)]
pub struct Fault {
    pub machines: usize,
    pub first: Duration,
    pub every: Option<Duration>,
    pub notice: Duration,
}

#[derive(Debug, Default)]
pub struct Figures {
    pub seconds: f64,
    pub lost_machines: u32,
    /// It counts a task once for each time that it was computed.
    pub winners: u32,
    pub saved_bytes: u64,
    pub gathered_bytes: u64,
    /// What readers fetched of the saved bytes.
    pub read_back_bytes: u64,
    pub orders: u64,
    pub gets: u64,
    /// By stage: the most homes that any attempt pushed to.
    pub most_homes: [usize; 3],
    /// What the coordinator sends to all workers, by kind.
    pub order_bytes: u64,
    pub holdings_bytes: u64,
    pub homes_bytes: u64,
    pub log_bytes: u64,
    /// The entries of logs that tasks have to wait for as they start, whoever sends them.
    pub awaited_log_bytes: u64,
    /// These two are real CPU time.
    pub scheduler_time: Duration,
    pub longest_step: Duration,
}

/// Carries tasks' bytes one transfer after another. Copies have their own line, which gets half of the link.
#[derive(Clone, Copy)]
pub struct Link {
    bytes_per_second: f64,
    busy_until: Duration,
    copies_until: Duration,
}

impl Setup {
    /// Each worker has four cores and shuffles 5 GB, so 2,000 of them shuffle 10 TB.
    pub fn new(workers: usize) -> Self {
        let stage = Stage::on(workers);
        Self {
            workers,
            cores: 4,
            worker_bytes_per_second: 240e6,
            store_bytes_per_second: 140e6 * workers as f64,
            disk_bytes: f64::INFINITY,
            replaced_after: Duration::from_secs(1),
            scanned_bytes: 175_000_000,
            is_reproducible: true,
            stages: [stage(40, 4000, 125_000_000), stage(16, 6000, 2_000_000), stage(4, 500, 100_000)],
        }
    }

    /// Each worker has two cores and shuffles 17 GB, as 600 of them do for 600 billion events.
    pub fn deep(workers: usize, disk_bytes: f64) -> Self {
        let stage = Stage::on(workers);
        Self {
            cores: 2,
            worker_bytes_per_second: 72e6,
            store_bytes_per_second: 36e6 * workers as f64,
            disk_bytes,
            stages: [stage(138, 1400, 120_000_000), stage(56, 2000, 12_000_000), stage(4, 500, 25_000_000)],
            ..Self::new(workers)
        }
    }
}

impl Stage {
    fn on(workers: usize) -> impl Fn(u32, u64, u64) -> Self {
        move |tasks_per_worker, milliseconds, output_bytes| Self {
            tasks: tasks_per_worker * workers as u32,
            task_time: Duration::from_millis(milliseconds),
            output_bytes,
        }
    }
}

impl Fault {
    pub fn crash(machines: usize, first_second: f64) -> Self {
        Self { machines, first: Duration::from_secs_f64(first_second), every: None, notice: Duration::ZERO }
    }

    pub fn reclaim(machines: usize, first_second: f64) -> Self {
        Self { notice: Duration::from_secs(30), ..Self::crash(machines, first_second) }
    }

    pub fn every(self, seconds: u64) -> Self {
        Self { every: Some(Duration::from_secs(seconds)), ..self }
    }
}

impl Link {
    pub fn new(bytes_per_second: f64) -> Self {
        Self { bytes_per_second, busy_until: Duration::ZERO, copies_until: Duration::ZERO }
    }

    pub fn carry_copy(&mut self, bytes: u64, now: Duration) -> Duration {
        let at_half_speed = Duration::from_secs_f64(2.0 * bytes as f64 / self.bytes_per_second);
        self.copies_until = (self.copies_until.max(now) + at_half_speed).min(self.carry(bytes, now));
        self.copies_until + LATENCY
    }

    /// Returns when the bytes have arrived.
    pub fn carry(&mut self, bytes: u64, now: Duration) -> Duration {
        if bytes == 0 {
            return now;
        }
        self.busy_until =
            self.busy_until.max(now) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
        self.busy_until + LATENCY
    }
}
