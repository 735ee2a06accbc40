//! How many cores the cluster wants, for an autoscaler. See journal/wanted-cores.md.
//!
//! It wants enough to do the work that is left within the *horizon*, and at least the cores that have tasks now.

use std::time::{Duration, Instant};

use crate::status::StageStatus;

/// What a byte is taken to cost until a task of its query has ended.
const GUESSED_BYTES_PER_CPU_SECOND: f64 = 50e6;

/// What one query could do with more cores.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct WorkLeft {
    cpu_seconds: f64,
    /// Of the stages that have started. No more cores than this could be used yet.
    tasks: u32,
}

impl WorkLeft {
    pub fn of<'a>(stages: impl Iterator<Item = &'a StageStatus>, unplanned_bytes: u64) -> Self {
        let (mut done_seconds, mut done_bytes, mut bytes, mut tasks) = (0.0, 0.0, unplanned_bytes as f64, 0);
        for stage in stages {
            let share_done = f64::from(stage.committed_tasks) / f64::from(stage.tasks.max(1));
            done_seconds += stage.committed_cpu.as_secs_f64();
            done_bytes += stage.work_bytes as f64 * share_done;
            if stage.ended.is_none() {
                bytes += stage.work_bytes as f64 * (1.0 - share_done);
                tasks += stage.tasks.saturating_sub(stage.committed_tasks);
            }
        }
        let is_measured = done_seconds > 0.0 && done_bytes > 0.0;
        let rate = if is_measured { done_bytes / done_seconds } else { GUESSED_BYTES_PER_CPU_SECOND };
        Self { cpu_seconds: bytes / rate, tasks }
    }

    /// A crowd of short queries has little work left at any moment, so each counts as a core at least.
    fn cores(self, horizon: Duration) -> f64 {
        (self.cpu_seconds / horizon.as_secs_f64()).max(1.0).min(self.tasks.into())
    }
}

/// What the cluster is doing at one moment.
#[derive(Default)]
pub(crate) struct Activity {
    /// Of the queries that wait for nothing but cores.
    pub queries: Vec<WorkLeft>,
    /// The workers' cores that have an attempt.
    pub busy_cores: u32,
    /// How many attempts all ended queries have made.
    pub ended_attempts: u64,
    /// Whether a commit waits for a worker to witness it.
    pub awaits_witness: bool,
}

pub(crate) struct Demand {
    horizon: Duration,
    ended_attempts: u64,
    last_used: Option<Instant>,
}

impl Demand {
    pub fn new(horizon: Duration) -> Self {
        Self { horizon, ended_attempts: 0, last_used: None }
    }

    pub fn wanted_cores(&mut self, activity: &Activity, now: Instant) -> u32 {
        // A short query may begin and end between two looks, and the next must still find a worker.
        if std::mem::replace(&mut self.ended_attempts, activity.ended_attempts) != activity.ended_attempts {
            self.last_used = Some(now);
        }
        let is_in_use =
            activity.awaits_witness || self.last_used.is_some_and(|used| now - used < self.horizon);
        let for_work: f64 = activity.queries.iter().map(|query| query.cores(self.horizon)).sum();
        (for_work.ceil() as u32).max(activity.busy_cores).max(is_in_use.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    /// Each task has 50 MB, and each that has ended took 6 s.
    fn query(tasks: u32, committed_tasks: u32) -> WorkLeft {
        let (work_bytes, committed_cpu) = (u64::from(tasks) * 50_000_000, committed_tasks * MINUTE / 10);
        let stage =
            StageStatus { tasks, committed_tasks, work_bytes, committed_cpu, ..StageStatus::default() };
        WorkLeft::of([&stage].into_iter(), 0)
    }

    fn wanted(queries: Vec<WorkLeft>, busy_cores: u32) -> u32 {
        Demand::new(MINUTE)
            .wanted_cores(&Activity { queries, busy_cores, ..Activity::default() }, Instant::now())
    }

    #[test]
    fn it_wants_the_cores_that_finish_the_work_within_the_horizon() {
        assert_eq!(wanted(vec![], 0), 0);
        assert_eq!(wanted(vec![query(1024, 0)], 0), 18, "the cost is guessed");
        assert_eq!(wanted(vec![query(1024, 512)], 18), 52, "the cost is known");
        assert_eq!(wanted(vec![query(1024, 960)], 52), 52, "cores that have tasks are kept");
        assert_eq!(wanted(vec![query(2, 0); 300], 8), 300, "each of a crowd counts");
        assert_eq!(wanted(vec![WorkLeft { cpu_seconds: 1e6, tasks: 3 }], 0), 3, "a task uses one core");
    }

    #[test]
    fn a_query_between_two_looks_keeps_a_worker_for_the_horizon() {
        let (mut demand, now) = (Demand::new(MINUTE), Instant::now());
        let idle = Activity { ended_attempts: 1, ..Activity::default() };
        let wanted =
            [0, 59, 60].map(|seconds| demand.wanted_cores(&idle, now + Duration::from_secs(seconds)));
        assert_eq!(wanted, [1, 1, 0]);
    }
}
