//! Lets an attempt return its grant while the last of its output is still being sent.
//!
//! On a full link that takes as long as computing the output did. If the attempt kept its slot meanwhile, the next
//! task could neither download nor compute. So the unsent bytes move to a small budget that all attempts share, and
//! the coordinator starts the next task at once (`journal/keeping-the-links-full.md`). When that budget is used up,
//! attempts keep their slots, which is the backpressure.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Each attempt has a thread, so only this many for each core may be flushing, however little they hold.
const ATTEMPTS_PER_CORE: u32 = 3;

/// This much keeps a link busy, however large the worker is. More would only wait in line, and a slow machine would
/// still be sending long after its stage's other tasks had ended (`journal/the-third-exchange-on-real-machines.md`).
const MAX_BYTES: u64 = 160 << 20;

#[derive(Clone)]
pub(crate) struct FlushBudget {
    free_kib: Arc<Semaphore>,
    total_kib: u32,
    least_kib: u32,
}

impl FlushBudget {
    pub(crate) fn new(bytes: u64, cores: u32) -> Self {
        let total_kib = (bytes.min(MAX_BYTES) >> 10) as u32;
        let free_kib = Arc::new(Semaphore::new(total_kib as usize));
        Self { free_kib, total_kib, least_kib: total_kib / (ATTEMPTS_PER_CORE * cores.max(1)) }
    }

    /// Waits until the budget covers `bytes`. Returns `None` if it never could.
    pub(crate) async fn cover(self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let kib = u32::try_from(bytes.div_ceil(1 << 10)).ok().filter(|&kib| kib <= self.total_kib)?;
        self.free_kib.acquire_many_owned(kib.max(self.least_kib)).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use super::*;

    #[test]
    fn the_budget_bounds_both_bytes_and_attempts() {
        let budget = FlushBudget::new(12 << 20, 2);
        let poll = |bytes| pin!(budget.clone().cover(bytes)).poll(&mut Context::from_waker(Waker::noop()));
        let take = |bytes| if let Poll::Ready(permit) = poll(bytes) { permit } else { None };
        let fill = |bytes| Vec::from_iter(std::iter::from_fn(|| take(bytes)));
        assert_eq!(fill(5 << 20).len(), 2);
        assert_eq!(fill(1).len(), 6);
        assert!(matches!(poll(13 << 20), Poll::Ready(None)));
    }

    #[test]
    fn a_large_worker_queues_no_more_than_its_link_needs() {
        let budget = FlushBudget::new(8 << 30, 64);
        assert_eq!(budget.free_kib.available_permits() as u64, MAX_BYTES >> 10);
    }
}
