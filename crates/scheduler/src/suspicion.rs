//! Tells a task that kills its workers from one that is merely unlucky.
//!
//! A task that has seen two workers die is run alone. If that worker dies too, the question is how
//! likely that was anyway, given how long the attempt ran and how fast other workers have been dying.
//! On a calm cluster three such deaths convict it. While workers die all around, it takes more.
//!
//! Whoever keeps killing the busiest worker looks exactly like such a task. So while the dead are
//! being replaced, and another try costs the cluster nothing, a death proves as little as it can.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A task that has seen this many deaths is a suspect.
const SUSPECT_LOSSES: u32 = 2;

/// Convict once bad luck would explain the deaths less often than this.
const BEYOND_DOUBT: f64 = 1e-7;

/// With over half of the cluster gone, the rest is not risked on being sure. One death proves this
/// much only if no other worker is dying, and so the cluster has shrunk because of the task.
const LIKELY_ENOUGH: f64 = CHANCE.0;

/// Bounds on what one death proves. So a verdict takes from three to twelve deaths alone.
const CHANCE: (f64, f64) = (1e-3, 0.25);

const MEMORY: Duration = Duration::from_secs(60);
const MAX_REMEMBERED: usize = 4096;

/// When workers died lately with no suspect on them.
#[derive(Default)]
pub(crate) struct Deaths(VecDeque<Instant>);

impl Deaths {
    pub(crate) fn record(&mut self, now: Instant) {
        if self.0.len() == MAX_REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back(now);
    }

    /// The chance that a worker, one of `workers`, dies of other causes within `exposure`.
    pub(crate) fn chance(&self, now: Instant, exposure: Duration, workers: u32) -> f64 {
        let first = self.0.partition_point(|&death| now - death > MEMORY);
        let span = self.0.get(first).map_or(MEMORY, |&oldest| now - oldest).max(Duration::from_secs(1));
        // The deaths that made the task a suspect are among those recorded.
        let others = (self.0.len() - first).saturating_sub(SUSPECT_LOSSES as usize);
        let chance = others as f64 / f64::from(workers.max(1)) * exposure.div_duration_f64(span);
        chance.clamp(CHANCE.0, CHANCE.1)
    }
}

/// The case against one task.
pub(crate) struct Suspicion {
    pub(crate) losses: u32,
    workers_at_first: u32,
    chance_of_bad_luck: f64,
}

pub(crate) enum Verdict {
    Retry,
    RunAlone,
    Guilty,
}

impl Suspicion {
    /// `workers` includes the one that has just died.
    pub(crate) fn new(workers: u32) -> Self {
        Self { losses: 0, workers_at_first: workers, chance_of_bad_luck: 1.0 }
    }

    pub(crate) fn is_suspect(&self) -> bool {
        self.losses >= SUSPECT_LOSSES
    }

    /// A worker died under the task. `chance` is that of such a death, if the task ran alone.
    pub(crate) fn add_loss(&mut self, chance: Option<f64>, survivors: u32) -> Verdict {
        let chance = chance.filter(|_| self.is_suspect());
        self.losses += 1;
        let can_afford = self.workers_at_first <= survivors + SUSPECT_LOSSES;
        self.chance_of_bad_luck *= chance.map_or(1.0, |chance| if can_afford { CHANCE.1 } else { chance });
        let cannot_spare = chance.is_some() && 2 * survivors < self.workers_at_first;
        if self.chance_of_bad_luck <= if cannot_spare { LIKELY_ENOUGH } else { BEYOND_DOUBT } {
            Verdict::Guilty
        } else if self.is_suspect() {
            Verdict::RunAlone
        } else {
            Verdict::Retry
        }
    }
}
