//! Runs a task on the worker that holds its input.
//!
//! A home is only a preference, since a task can fetch its input from anywhere. It waits for a slot
//! at home while that is likely to be quicker than moving the input again (delay scheduling).
//!
//! While workers' downloads queue, a cold scan leaves some slots empty. Its tasks would only wait there, and the workers
//! that had taken the largest would finish long after the others (`journal/keeping-the-links-full.md`).
//!
//! A large cluster always has some slow machines. So there a scan's last tasks go out one to a core, and no task stays in
//! the line of a home that has fallen behind (`journal/slow-machines.md`).

use std::time::{Duration, Instant};

use crossdock_protocol::{QueryId, Weight};

use crate::pool::Pool;
use crate::stage::Stage;
use crate::worker::{Attempt, Worker};

/// A task that would wait longer than this for its home runs on an idle core elsewhere.
const LOCALITY_WAIT: Duration = Duration::from_millis(300);

/// A scan task waits at least this long for a worker that has read its data before.
const MIN_CACHE_WAIT: Duration = Duration::from_millis(100);

/// A home that has had no slot come free for this long may have none for hours. Its tasks take any slot.
const HOME_STANDSTILL: Duration = Duration::from_secs(3);

/// While downloads queue, a query runs a scan for every two cores of a worker, and at least this many.
const MIN_DOWNLOADS_PER_WORKER: usize = 2;

/// This many of the least crowded workers are considered for such a scan.
const DOWNLOAD_CANDIDATES: usize = 32;

/// A scan's last tasks are this many for each of the cluster's cores.
const LAST_TASKS_PER_CORE: u32 = 3;

/// How many tasks a query may run on a worker before its scan leaves the other slots empty.
#[derive(Clone, Copy)]
pub(crate) enum ScanLimit {
    /// Downloads queue, and the scan is cold.
    Downloads,
    /// The scan is near its end on a large cluster.
    Cores,
}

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

impl Stage {
    /// `None` if its tasks take any slot.
    pub(crate) fn scan_limit(
        &self,
        weight: Weight,
        pool: &Pool,
        is_download_bound: bool,
    ) -> Option<ScanLimit> {
        let is_near_end =
            || pool.is_large() && self.waiting_tasks() <= LAST_TASKS_PER_CORE * pool.capacity().cores;
        match self.locality {
            _ if weight.is_short() || self.affinity(0).is_none() => None,
            Locality::ColdCaches if is_download_bound => Some(ScanLimit::Downloads),
            Locality::ColdCaches | Locality::WarmCaches => is_near_end().then_some(ScanLimit::Cores),
            Locality::Exchange => None,
        }
    }
}

impl ScanLimit {
    fn admits(self, query: QueryId, worker: &Worker) -> bool {
        let cores = worker.spec.cores as usize;
        let most = match self {
            Self::Downloads => cores / 2,
            Self::Cores => cores,
        };
        let scans =
            worker.attempts.iter().filter(|attempt| attempt.id.query() == query && !attempt.is_flushing());
        scans.count() < MIN_DOWNLOADS_PER_WORKER.max(most)
    }

    /// Returns a worker on which the query is below the limit. It is `home` if that is one.
    pub(crate) fn taker<'a>(
        self,
        query: QueryId,
        home: Option<&'a Worker>,
        pool: &'a Pool,
    ) -> Option<&'a Worker> {
        let mut candidates = home.into_iter().chain(pool.open(Weight::LEAST).take(DOWNLOAD_CANDIDATES));
        candidates.find(|worker| self.admits(query, worker))
    }

    /// Does the work of [`next_task`] for a scan that has this limit.
    pub(crate) fn next_task(self, stage: &Stage, pool: &Pool, now: Instant) -> Option<u32> {
        let query = stage.spec.id.query;
        let taker = self.taker(query, None, pool)?;
        let own_task = |worker: &Worker| stage.first_in_line(Some(worker.spec.id));
        if stage.locality == Locality::ColdCaches {
            let of_longest_line =
                || stage.lines().max_by_key(|&(_, _, waiting)| waiting).map(|(_, task, _)| task);
            return own_task(taker).or_else(of_longest_line);
        }
        let mut takers = pool.open(Weight::LEAST).filter(|worker| self.admits(query, worker));
        let task = stage.first_in_line(None).or_else(|| takers.find_map(own_task));
        task.or_else(|| first_of_stalled_line(stage, pool, LOCALITY_WAIT, now))
    }
}

/// The task of `stage` that should begin now. `None` if they all do better to wait for their homes.
pub(crate) fn next_task(stage: &Stage, pool: &Pool, weight: Weight, now: Instant) -> Option<u32> {
    // A task without a home goes first, since it must fetch its input and so takes longest.
    if let Some(task) = stage.first_in_line(None) {
        return Some(task);
    }
    if let Some(task) = first_with_room_at_home(stage, pool, weight) {
        return Some(task);
    }
    let has_idle_core = pool.open(weight).next().is_some_and(|worker| worker.has_idle_core(weight));
    // Some task of a wide stage is always beginning, so each line is timed by itself.
    if let Some(usual) = stage.mean_elapsed().filter(|_| has_idle_core && pool.is_large())
        && let Some(task) = first_of_stalled_line(stage, pool, (usual * 3 / 2).max(LOCALITY_WAIT), now)
    {
        return Some(task);
    }
    let (home, task, waiting) = stage.lines().max_by_key(|&(_, _, waiting)| waiting)?;
    if weight.is_short() || stage.locality == Locality::ColdCaches {
        return Some(task);
    }
    let home = home.and_then(|home| pool.get(home));
    if home.is_none_or(|home| now - home.last_bulk_start > HOME_STANDSTILL) {
        return Some(task);
    }
    // A larger query's slots come free at its own pace, which is far too slow for a smaller one.
    let is_larger =
        |attempt: &Attempt| attempt.grant.weight < weight && attempt.id.query() != stage.spec.id.query;
    let is_slow =
        |home: &Worker| home.attempts.iter().any(is_larger) || is_slow_cache(stage, home, waiting, now);
    if has_idle_core && home.is_some_and(is_slow) {
        return Some(task);
    }
    let cores = home.map_or(1, |worker| worker.spec.cores.max(1));
    // The last task in the line waits for about this many rounds of the tasks ahead of it.
    let rounds = (waiting as u32 - 1) / (2 * cores);
    let expected_wait = stage.mean_elapsed().unwrap_or_default() * rounds;
    let is_overdue = expected_wait.max(now - stage.last_begun) > LOCALITY_WAIT;
    // A scan that misses the cache waits for the store, for which it needs no core.
    (is_overdue && (has_idle_core || stage.locality == Locality::WarmCaches)).then_some(task)
}

/// The first task of the home that has started none for longest, if that is longer than `wait`.
fn first_of_stalled_line(stage: &Stage, pool: &Pool, wait: Duration, now: Instant) -> Option<u32> {
    let lines = stage.lines().map(|(home, task, _)| (home.and_then(|home| pool.get(home)), task));
    let (last_start, task) = lines.map(|(home, task)| (home.map(|home| home.last_bulk_start), task)).min()?;
    last_start.is_none_or(|last_start| now - last_start > wait).then_some(task)
}

/// A home that has yet to cache its share of a table is several times slower than the others, and the stage's mean time
/// hides that. So its line is also judged by its own pace (`journal/slow-homes.md`).
fn is_slow_cache(stage: &Stage, home: &Worker, waiting: usize, now: Instant) -> bool {
    let patience = MIN_CACHE_WAIT.max(3 * stage.mean_elapsed().unwrap_or(LOCALITY_WAIT));
    stage.locality == Locality::WarmCaches && home.bulk_start_interval(now) * waiting as u32 > patience
}

/// The first task of the least crowded home. It goes through no more open workers than there are homes.
fn first_with_room_at_home(stage: &Stage, pool: &Pool, weight: Weight) -> Option<u32> {
    let first = pool
        .open(weight)
        .take(stage.line_count())
        .find_map(|worker| stage.first_in_line(Some(worker.spec.id)));
    if first.is_some() || pool.open_count(weight) <= stage.line_count() {
        return first;
    }
    let ranked = stage.lines().filter_map(|(home, task, _)| Some((pool.crowding(home?, weight)?, task)));
    ranked.min().map(|(_, task)| task)
}
