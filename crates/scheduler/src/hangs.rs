//! Keeps tasks from a machine whose workers keep hanging.
//!
//! A worker restarts when an attempt has ignored a stop for long, as on a disk that hangs. It comes back with every
//! slot free, so it would get the very tasks that have waited longest, and they would hang in turn. A wait for a
//! store ends with a stop, so a store that hangs takes no worker out.
//!
//! After the second such hang with no task won in between, the next worker there sits out for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use crossdock_protocol::WorkerId;

use crate::worker::Worker;
use crate::{Scheduler, WorkerSpec, WorkerState};

/// An attempt that ignores a stop for this long hangs. Its worker gives up on it a little later.
const STOP_PATIENCE: Duration = Duration::from_secs(25);

/// It grows with each further hang, up to the second.
const PAUSE: (Duration, Duration) = (Duration::from_secs(120), Duration::from_secs(300));

/// By [`WorkerSpec::home`]: how many workers have hung there since a task was last won there.
#[derive(Default)]
pub(crate) struct Hangs(BTreeMap<u64, u32>);

impl Hangs {
    pub(crate) fn forget(&mut self, worker: &WorkerSpec) {
        self.0.remove(&worker.home);
    }

    /// How long a worker that joins now sits out.
    pub(crate) fn pause_for(&self, worker: &WorkerSpec) -> Duration {
        self.0.get(&worker.home).map_or(Duration::ZERO, |hangs| (PAUSE.0 * (hangs - 1)).min(PAUSE.1))
    }
}

impl Scheduler {
    /// Due every tick. A worker that hangs counts once, and its tasks will prefer other machines.
    pub(crate) fn check_for_hang(&mut self, id: WorkerId) {
        let is_suspect = |worker: &&Worker| {
            let is_heard = worker.is_responsive() || worker.state == WorkerState::Slow;
            worker.has_stalled && !worker.has_hung && is_heard
        };
        let Some(worker) = self.pool.get(id).filter(is_suspect) else { return };
        let mut stops = worker.attempts.iter().filter_map(|attempt| attempt.stopped);
        if stops.any(|stopped| self.now - stopped >= STOP_PATIENCE) {
            *self.hangs.0.entry(worker.spec.home).or_default() += 1;
            let tasks: Vec<_> = worker.attempts.iter().map(|attempt| attempt.id.task).collect();
            self.pool.change(id, |worker| worker.has_hung = true);
            tasks.into_iter().for_each(|task| self.note_setback(task, id));
        }
    }

    pub(crate) fn sits_out(&self, worker: &Worker) -> bool {
        self.now < worker.sits_out_until && self.are_half_active_without(worker)
    }

    pub(crate) fn are_half_active_without(&self, worker: &Worker) -> bool {
        let others = self.active_workers().filter(|other| other.spec.id != worker.spec.id);
        2 * others.count() >= self.pool.capacity().workers as usize
    }

    pub(crate) fn join(&mut self, spec: WorkerSpec) {
        let (id, bytes, until) = (spec.id, spec.grantable_bytes, self.now + self.hangs.pause_for(&spec));
        self.health.add(id, spec.machine);
        self.pool.add(Worker::new(spec, self.making_room, self.now));
        self.pool.change(id, |worker| worker.sits_out_until = until);
        if self.pool.get(id).is_some_and(|worker| self.sits_out(worker)) {
            self.pool.change(id, |worker| worker.state = WorkerState::Hanging);
        } else {
            self.largest_worker = self.largest_worker.max((bytes, self.now));
            self.reconsider_copies(None);
        }
    }
}
