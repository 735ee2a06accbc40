//! Estimates a running query's time left, from what its tasks have really cost and the CPU that it has lately had.
//!
//! It gives none where that would mostly be a guess. See journal/time-left.md for its error.

use std::time::Duration;

use itertools::Itertools;

use crate::status::StageStatus;

/// The pace is taken over at least this long, and over this part of the query's life.
const MIN_WINDOW: Duration = Duration::from_secs(1);
const WINDOWS_PER_LIFE: u32 = 4;

/// A stage's cost is known once this many of its tasks have ended, or a quarter of them.
const MIN_SAMPLES: u32 = 8;

/// A task is far larger than the others once it has used this many times their mean, and this much besides.
const SKEW: (u32, Duration) = (3, Duration::from_millis(100));

/// At most this part of the CPU to come may be guessed, for stages whose cost is not known.
const MAX_GUESSED: f64 = 0.5;

/// The CPU that a query had used at two earlier moments, which count from its submission.
#[derive(Default)]
pub(crate) struct Pace {
    marks: Option<[(Duration, Duration); 2]>,
}

impl Pace {
    pub(crate) fn note(&mut self, now: Duration, cpu: Duration) {
        let [older, newer] = self.marks.get_or_insert([(now, cpu); 2]);
        if now - newer.0 >= MIN_WINDOW.max(now / WINDOWS_PER_LIFE) {
            *older = std::mem::replace(newer, (now, cpu));
        }
    }

    fn cores(&self, now: Duration, cpu: Duration) -> Option<f64> {
        let [(then, cpu_then), _] = self.marks?;
        (now - then >= MIN_WINDOW && cpu > cpu_then).then(|| (cpu - cpu_then).div_duration_f64(now - then))
    }
}

/// `running` has each running attempt's stage, and its CPU so far.
pub(crate) fn time_left<'a>(
    stages: impl Iterator<Item = &'a StageStatus>,
    running: impl Iterator<Item = (u32, Duration)>,
    unplanned_bytes: u64,
    pace: &Pace,
    now: Duration,
) -> Option<Duration> {
    let running = running.into_group_map();
    let (mut used, mut known) = (Duration::ZERO, 0.0);
    let (mut done_cpu, mut done_bytes, mut guessed_bytes) = (0.0, 0.0, unplanned_bytes as f64);
    for stage in stages {
        used += stage.usage.cpu;
        let share_done = f64::from(stage.committed_tasks) / f64::from(stage.tasks.max(1));
        done_cpu += stage.committed_cpu.as_secs_f64();
        done_bytes += stage.work_bytes as f64 * share_done;
        if stage.ended.is_some() {
            continue;
        }
        if stage.may_end_early {
            return None;
        }
        if stage.committed_tasks >= MIN_SAMPLES || share_done >= 0.25 {
            known += cpu_to_come(stage, running.get(&stage.number).map_or(&[], Vec::as_slice))?.as_secs_f64();
        } else {
            guessed_bytes += stage.work_bytes as f64 * (1.0 - share_done);
        }
    }
    let guessed = guessed_bytes * done_cpu / done_bytes;
    let cpu = Some(known + guessed).filter(|&cpu| cpu > 0.0 && guessed <= MAX_GUESSED * cpu)?;
    Duration::try_from_secs_f64(cpu / pace.cores(now, used)?).ok()
}

/// `None` if the stage has a task that is far larger than those that have ended, since that may take any time.
fn cpu_to_come(stage: &StageStatus, running: &[Duration]) -> Option<Duration> {
    let mean = stage.committed_cpu / stage.committed_tasks;
    if running.iter().any(|&cpu| cpu > mean * SKEW.0 + SKEW.1) {
        return None;
    }
    let begun: Duration = running.iter().map(|&cpu| cpu.min(mean)).sum();
    Some((mean * stage.tasks.saturating_sub(stage.committed_tasks)).saturating_sub(begun))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The query has had four cores for ten seconds, and has done 40 of a stage's 100 tasks of one byte.
    fn estimate(change: impl FnOnce(&mut StageStatus), running: &[u32], unplanned_bytes: u64) -> Option<u64> {
        let mut stage =
            StageStatus { tasks: 100, committed_tasks: 40, work_bytes: 100, ..StageStatus::default() };
        (stage.committed_cpu, stage.usage.cpu) = (40 * SECOND, 40 * SECOND);
        change(&mut stage);
        let mut pace = Pace::default();
        (0..=10).for_each(|second| pace.note(second * SECOND, 4 * second * SECOND));
        let running = running.iter().map(|&seconds| (0, seconds * SECOND));
        time_left([&stage].into_iter(), running, unplanned_bytes, &pace, 10 * SECOND)
            .map(|left| left.as_secs())
    }

    #[test]
    fn the_work_to_come_is_priced_as_that_which_is_done() {
        assert_eq!(estimate(|_| (), &[], 0), Some(15));
        assert_eq!(estimate(|_| (), &[1, 1, 2, 2], 40), Some(24));
    }

    #[test]
    fn there_is_none_where_it_would_be_a_guess() {
        assert_eq!(estimate(|_| (), &[], 61), None);
        assert_eq!(estimate(|_| (), &[5], 0), None);
        assert_eq!(estimate(|stage| stage.may_end_early = true, &[], 0), None);
        assert_eq!(estimate(|stage| stage.committed_tasks = 7, &[], 0), None);
        assert_eq!(estimate(|stage| stage.committed_tasks = 0, &[], 0), None);
    }
}
