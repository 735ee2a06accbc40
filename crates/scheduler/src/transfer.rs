//! A copy that is to be made of some cells, and the orders that a worker has for such copies.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crossdock_protocol::{CopyTarget, StageId, WinnerSet, WorkerId};

use crate::ledger::{Ledger, Span};

/// A worker has at most this many orders to save, and as many to gather. The rest wait here, where they cost nothing if they prove unnecessary.
const ORDERS_PER_WORKER: usize = 4;

/// A checkpoint begins only on a worker with fewer saves than this, which leaves room for repairs.
const CHECKPOINTS_PER_WORKER: usize = 2;

/// A worker that has orders and completes none for this long is stuck, unless their size explains it.
pub(crate) const WORKER_PATIENCE: Duration = Duration::from_secs(5);
const SLOWEST_BYTES_PER_SECOND: u64 = 1 << 20;

#[derive(Clone)]
pub(crate) struct Transfer {
    pub(crate) span: Span,
    pub(crate) winners: WinnerSet,
    /// An estimate.
    pub(crate) bytes: u64,
    pub(crate) target: CopyTarget,
    pub(crate) urgency: Urgency,
    /// The worker that is best placed to make the copy.
    pub(crate) first_choice: Option<WorkerId>,
}

/// Why a copy is made. The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Every worker that has these cells is leaving or failing.
    LastCopy,
    /// A reader or a client waits for them.
    Awaited,
    /// They have one copy left.
    Repair,
    /// A checkpoint of output that might come out differently if it were computed again.
    UnrepeatableCheckpoint,
    Checkpoint,
}

/// A transfer that a worker has been told to make.
pub(crate) struct Order {
    pub(crate) id: u64,
    pub(crate) job: JobId,
    pub(crate) given: Instant,
    pub(crate) transfer: Transfer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct JobId {
    /// No other job has the same, and later jobs have higher ones.
    pub(crate) number: u64,
    pub(crate) stage: StageId,
}

/// Among checkpoints, a later stage's go first, since its bytes stand for more work.
type Queue = BTreeSet<(Urgency, Option<Reverse<u32>>, JobId)>;

/// One worker's orders, and the jobs that it is to do next.
pub(crate) struct Orders {
    pub(crate) running: Vec<Order>,
    /// Gathers and saves use opposite directions of the link, so neither waits for the other.
    gathers: Queue,
    saves: Queue,
    /// When it last completed an order, or was given one while it had none.
    progress: Instant,
}

impl Transfer {
    /// Notes in its bands whether it is under way, so that no survey plans it twice.
    pub(crate) fn mark(&self, ledger: &mut Ledger, is_under_way: bool) {
        for band in ledger.bands_mut(&self.span) {
            match self.target {
                CopyTarget::Keep => band.is_gathering = is_under_way,
                CopyTarget::Store if is_under_way => band.saving |= &*self.winners,
                CopyTarget::Store => band.saving -= &*self.winners,
            }
        }
    }
}

impl Orders {
    pub(crate) fn new(now: Instant) -> Self {
        Self { running: Vec::new(), gathers: Queue::new(), saves: Queue::new(), progress: now }
    }

    pub(crate) fn load(&self) -> usize {
        self.running.len() + self.gathers.len() + self.saves.len()
    }

    /// The time that its orders may take because of their size.
    pub(crate) fn allowance(&self) -> Duration {
        let bytes: u64 = self.running.iter().map(|order| order.transfer.bytes).sum();
        Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND)
    }

    pub(crate) fn is_stuck(&self, now: Instant) -> bool {
        !self.running.is_empty() && now - self.progress > WORKER_PATIENCE + self.allowance()
    }

    pub(crate) fn can_begin(&self, now: Instant) -> bool {
        !self.is_stuck(now) && self.load() < CHECKPOINTS_PER_WORKER
    }

    pub(crate) fn enqueue(&mut self, job: JobId, target: CopyTarget, urgency: Urgency) {
        let stage = (urgency > Urgency::Repair).then_some(Reverse(job.stage.number));
        self.queue(target).insert((urgency, stage, job));
    }

    fn queue(&mut self, target: CopyTarget) -> &mut Queue {
        match target {
            CopyTarget::Keep => &mut self.gathers,
            CopyTarget::Store => &mut self.saves,
        }
    }

    /// Takes the most urgent job for which there is room.
    pub(crate) fn next_job(&mut self) -> Option<JobId> {
        let fitting = [CopyTarget::Keep, CopyTarget::Store].into_iter().filter_map(|target| {
            let running = self.running.iter().filter(|order| order.transfer.target == target).count();
            let &(urgency, _, job) = self.queue(target).first()?;
            let room = if urgency <= Urgency::Repair { ORDERS_PER_WORKER } else { CHECKPOINTS_PER_WORKER };
            (running < room).then_some((target, (urgency, job)))
        });
        let (target, _) = fitting.min_by_key(|&(_, rank)| rank)?;
        self.queue(target).pop_first().map(|(.., job)| job)
    }

    pub(crate) fn begin(&mut self, order: Order, now: Instant) {
        if self.running.is_empty() {
            self.progress = now;
        }
        self.running.push(order);
    }

    pub(crate) fn end(&mut self, id: u64, has_succeeded: bool, now: Instant) -> Option<Order> {
        let index = self.running.iter().position(|order| order.id == id)?;
        if has_succeeded {
            self.progress = now;
        }
        Some(self.running.swap_remove(index))
    }
}
