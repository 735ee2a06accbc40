//! How busy the cluster has been for the last hour, and which workers have left it.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use crossdock_protocol::WorkerId;
use crossdock_storage::clock;
use parking_lot::Mutex;
use serde::Serialize;

use crate::WorkerStatus;
use crate::control::Control;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_SAMPLES: usize = 1800;
const MAX_DEPARTURES: usize = 100;

/// Both lists have the oldest first. Times are in seconds since 1970.
#[derive(Clone, Default, Serialize)]
pub struct Load {
    samples: VecDeque<Sample>,
    departures: VecDeque<Departure>,
    /// Those that are no longer listed count too.
    pub departed_workers: u64,
}

#[derive(Clone, Serialize)]
struct Sample {
    at: f64,
    cores: u32,
    busy_cores: f32,
}

#[derive(Clone, Serialize)]
struct Departure {
    at: f64,
    id: String,
    host: String,
    /// When it was last seen.
    state: &'static str,
    attempts: u32,
}

pub(crate) async fn keep_sampling(control: Arc<Control>, load: Arc<Mutex<Load>>) {
    let mut before = HashMap::new();
    loop {
        let started = Instant::now();
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let now = control.workers().into_iter().map(|worker| (worker.id, worker)).collect();
        load.lock().add(&before, &now, started.elapsed());
        before = now;
    }
}

impl Load {
    fn add(
        &mut self,
        before: &HashMap<WorkerId, WorkerStatus>,
        now: &HashMap<WorkerId, WorkerStatus>,
        elapsed: Duration,
    ) {
        let at = clock::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        let mut cpu = Duration::ZERO;
        for earlier in before.values() {
            match now.get(&earlier.id) {
                // Its first heartbeat had not come.
                Some(_) if earlier.cpu.is_zero() => {}
                Some(later) => cpu += later.cpu.saturating_sub(earlier.cpu),
                None => {
                    self.departed_workers += 1;
                    self.departures.push_back(Departure {
                        at,
                        id: earlier.id.to_string(),
                        host: earlier.host.clone(),
                        state: earlier.state.name(),
                        attempts: earlier.running_attempts,
                    });
                }
            }
        }
        let cores = now.values().map(|worker| worker.cores).sum();
        self.samples.push_back(Sample { at, cores, busy_cores: cpu.div_duration_f32(elapsed) });
        self.samples.drain(..self.samples.len().saturating_sub(MAX_SAMPLES));
        self.departures.drain(..self.departures.len().saturating_sub(MAX_DEPARTURES));
    }
}
