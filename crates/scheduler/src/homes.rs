//! Gives each partition of an exchange a home worker, and runs its consumer there.
//!
//! Producers push each partition to its home, so a consumer that runs at home reads from the local
//! disk. A home is only a preference: a task can fetch its input from anywhere. It waits for a slot
//! at home while that is likely to be quicker than moving the input again (delay scheduling).

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossdock_protocol::{QueryId, WorkerId};

use crate::fairness::Lane;
use crate::pool::Pool;
use crate::stage::Stage;
use crate::worker::Worker;

/// A task that would wait longer than this for its home runs on an idle core elsewhere.
const LOCALITY_WAIT: Duration = Duration::from_millis(300);

/// A home that has had no slot come free for this long may have none for hours. Its tasks take any slot.
const HOME_STANDSTILL: Duration = Duration::from_secs(3);

/// What a stage's tasks find at their homes, if they have any.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Locality {
    /// Their partitions of an exchange.
    Exchange,
    /// Their table data.
    WarmCaches,
    /// Nothing yet, so no slot should stay empty for the sake of a home.
    ColdCaches,
}

/// The home of each partition.
pub(crate) struct Homes {
    /// Empty if no worker could be a home.
    pub(crate) by_partition: Arc<[WorkerId]>,
}

impl Homes {
    /// Each worker gets a run of neighbouring partitions, in proportion to its cores. Queries begin at
    /// different workers, so that small exchanges do not all use the same few.
    pub(crate) fn choose(pool: &Pool, query: QueryId, partitions: u32) -> Self {
        let mut cores = cores_of_candidates(pool);
        if cores.is_empty() {
            return Self { by_partition: Arc::new([]) };
        }
        let first_worker = cores[query.number as usize % cores.len()];
        let first_core = cores.partition_point(|&worker| worker < first_worker);
        cores.rotate_left(first_core);
        let home_of = |partition: usize| cores[partition * cores.len() / partitions as usize];
        Self { by_partition: (0..partitions as usize).map(home_of).collect() }
    }

    /// Deals the partitions of a lost home out to the other workers, so that none gets them all.
    pub(crate) fn replace(&mut self, pool: &Pool, lost: WorkerId) {
        if !self.by_partition.contains(&lost) {
            return;
        }
        let mut others: Vec<_> = candidates(pool).map(|worker| worker.spec.id).collect();
        let first = others.partition_point(|&worker| worker < lost);
        others.rotate_left(first);
        let mut successors = others.into_iter().cycle();
        let new_home = |&home: &WorkerId| if home == lost { successors.next() } else { Some(home) };
        let replaced: Option<Arc<[_]>> = self.by_partition.iter().map(new_home).collect();
        self.by_partition = replaced.unwrap_or_else(|| Arc::new([]));
    }
}

fn candidates(pool: &Pool) -> impl Iterator<Item = &Worker> {
    pool.iter().filter(|worker| worker.can_be_home())
}

/// Each worker that can be a home, once for each of its cores, in the order of their ids.
fn cores_of_candidates(pool: &Pool) -> Vec<WorkerId> {
    let cores = |worker: &Worker| std::iter::repeat_n(worker.spec.id, worker.spec.cores.max(1) as usize);
    candidates(pool).flat_map(cores).collect()
}

/// The task of `stage` that should begin now. `None` if they all do better to wait for their homes.
pub(crate) fn next_task(stage: &Stage, pool: &Pool, lane: Lane, now: Instant) -> Option<u32> {
    // A task without a home goes first, since it must fetch its input and so takes longest.
    if let Some(task) = stage.first_in_line(None) {
        return Some(task);
    }
    if let Some(task) = pool.open(lane).find_map(|worker| stage.first_in_line(Some(worker.spec.id))) {
        return Some(task);
    }
    let (home, task, waiting) = stage.lines().max_by_key(|&(_, _, waiting)| waiting)?;
    if lane == Lane::Express || stage.locality == Locality::ColdCaches {
        return Some(task);
    }
    let home = home.and_then(|home| pool.get(home));
    if home.is_none_or(|home| now - home.last_bulk_start > HOME_STANDSTILL) {
        return Some(task);
    }
    let cores = home.map_or(1, |worker| worker.spec.cores.max(1));
    // The last task in the line waits for about this many rounds of the tasks ahead of it.
    let rounds = (waiting as u32 - 1) / (2 * cores);
    let expected_wait = stage.mean_elapsed().unwrap_or_default() * rounds;
    let is_overdue = expected_wait.max(now - stage.last_begun) > LOCALITY_WAIT;
    let has_idle_core = pool.open(lane).next().is_some_and(|worker| worker.has_idle_core(lane));
    // A scan that misses the cache waits for the store, for which it needs no core.
    (is_overdue && (has_idle_core || stage.locality == Locality::WarmCaches)).then_some(task)
}
