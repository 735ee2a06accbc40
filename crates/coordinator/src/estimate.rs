//! Estimates a running query's time left, from what its tasks have really cost and the CPU that it has lately had.
//!
//! It gives none where that would mostly be a guess. See journal/time-left.md for its error.

use std::time::Duration;

use crate::status::StageStatus;

/// The pace is taken over at least this long, and over this part of the query's life.
const MIN_WINDOW: Duration = Duration::from_secs(1);
const WINDOWS_PER_LIFE: u32 = 4;

/// A stage's cost is known once this many of its tasks have ended, or a quarter of them.
const MIN_SAMPLES: u32 = 8;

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

pub(crate) fn time_left<'a>(
    stages: impl Iterator<Item = &'a StageStatus>,
    unplanned_bytes: u64,
    pace: &Pace,
    now: Duration,
) -> Option<Duration> {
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
            let to_come = stage.committed_cpu.as_secs_f64() * (1.0 / share_done - 1.0);
            // Tasks that have outlasted the others' cost may take any time.
            known += Some(to_come - stage.running_cpu.as_secs_f64())
                .filter(|&left| left > -to_come / 2.0)?
                .max(0.0);
        } else {
            guessed_bytes += stage.work_bytes as f64 * (1.0 - share_done);
        }
    }
    let guessed = guessed_bytes * done_cpu / done_bytes;
    let cpu = Some(known + guessed).filter(|&cpu| cpu > 0.0 && guessed <= MAX_GUESSED * cpu)?;
    Duration::try_from_secs_f64(cpu / pace.cores(now, used)?).ok()
}
