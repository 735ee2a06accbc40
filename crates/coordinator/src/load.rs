//! How busy the cluster has been for the last hour, and which workers have left it.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use crossdock_catalog::Catalog;
use crossdock_commit::Obstacle;
use crossdock_protocol::WorkerId;
use crossdock_storage::clock;
use parking_lot::Mutex;
use serde::Serialize;

use crate::control::Control;
use crate::demand::{Activity, Demand};
use crate::departures::Departures;
use crate::{WorkerState, WorkerStatus};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_SAMPLES: usize = 1800;

#[derive(Clone, Default, Serialize)]
pub struct Load {
    /// The oldest first.
    samples: VecDeque<Sample>,
    /// In the latest sample.
    busy_cores_by_worker: HashMap<String, f32>,
    /// See [`crate::demand`].
    pub wanted_cores: u32,
    #[serde(flatten)]
    pub departures: Departures,
}

#[derive(Clone, Serialize)]
struct Sample {
    /// In seconds since 1970.
    at: f64,
    cores: u32,
    busy_cores: f32,
}

pub(crate) async fn keep_sampling(
    control: Arc<Control>,
    catalog: Catalog,
    horizon: Duration,
    load: Arc<Mutex<Load>>,
) {
    let mut demand = Demand::new(horizon);
    let mut before = HashMap::new();
    loop {
        let started = Instant::now();
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let now: HashMap<_, _> = control.workers().into_iter().map(|worker| (worker.id, worker)).collect();
        let activity = Activity {
            queries: control.work_left(),
            busy_cores: now
                .values()
                .filter(|worker| worker.state == WorkerState::Active)
                .map(|worker| worker.cores.min(worker.running_attempts))
                .sum(),
            ended_attempts: control.registry.totals().attempts,
            awaits_witness: matches!(catalog.leadership().obstacle(), Some(Obstacle::NoWorker(_))),
        };
        let departures = control.departures();
        let load = &mut *load.lock();
        load.add(&before, &now, started.elapsed());
        load.departures = departures;
        load.wanted_cores = demand.wanted_cores(&activity, Instant::now());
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
        // Without any CPU time, a worker's first heartbeat had not come.
        let busy_cores = before.values().filter(|earlier| !earlier.cpu.is_zero()).filter_map(|earlier| {
            let cpu = now.get(&earlier.id)?.cpu.saturating_sub(earlier.cpu);
            Some((earlier.id.to_string(), cpu.div_duration_f32(elapsed)))
        });
        self.busy_cores_by_worker = busy_cores.collect();
        let cores = now.values().map(|worker| worker.cores).sum();
        let busy_cores = self.busy_cores_by_worker.values().fold(0.0, |sum, busy| sum + busy);
        self.samples.push_back(Sample { at, cores, busy_cores });
        self.samples.drain(..self.samples.len().saturating_sub(MAX_SAMPLES));
    }
}
