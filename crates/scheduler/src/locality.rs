//! Runs a task on the worker that holds its input.
//!
//! A home is only a preference, since a task can fetch its input from anywhere. It waits for a slot
//! at home while that is likely to be quicker than moving the input again (delay scheduling).
//!
//! While workers' downloads queue, a cold scan leaves some slots empty. Its tasks would only wait there, and the workers
//! that had taken the largest would finish long after the others (`journal/keeping-the-links-full.md`).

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
    pub(crate) fn is_cold_scan(&self, weight: Weight) -> bool {
        !weight.is_short() && self.locality == Locality::ColdCaches && self.affinity(0).is_some()
    }
}

/// Returns a worker that is about to run out of downloads for the query. It is `home` if that is one.
pub(crate) fn downloader<'a>(query: QueryId, home: Option<&'a Worker>, pool: &'a Pool) -> Option<&'a Worker> {
    let mut candidates = home.into_iter().chain(pool.open(Weight::LEAST).take(DOWNLOAD_CANDIDATES));
    candidates.find(|worker| {
        let scans =
            worker.attempts.iter().filter(|attempt| attempt.id.query() == query && !attempt.is_flushing);
        scans.count() < MIN_DOWNLOADS_PER_WORKER.max(worker.spec.cores as usize / 2)
    })
}

/// Does the work of [`next_task`] for a cold scan, while downloads queue.
pub(crate) fn next_download(stage: &Stage, pool: &Pool) -> Option<u32> {
    let worker = downloader(stage.spec.id.query, None, pool)?;
    let of_longest_line = || stage.lines().max_by_key(|&(_, _, waiting)| waiting).map(|(_, task, _)| task);
    stage.first_in_line(Some(worker.spec.id)).or_else(of_longest_line)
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
    let (home, task, waiting) = stage.lines().max_by_key(|&(_, _, waiting)| waiting)?;
    if weight.is_short() || stage.locality == Locality::ColdCaches {
        return Some(task);
    }
    let home = home.and_then(|home| pool.get(home));
    if home.is_none_or(|home| now - home.last_bulk_start > HOME_STANDSTILL) {
        return Some(task);
    }
    let has_idle_core = pool.open(weight).next().is_some_and(|worker| worker.has_idle_core(weight));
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
