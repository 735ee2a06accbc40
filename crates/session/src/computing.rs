//! Runs computations off the I/O threads, so that they can be stopped and their memory counted.

use std::sync::Arc;

use crossdock_coordinator::{Allowance, Charge};
use crossdock_expression::{StopCheck, stoppable};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::AbortOnDropHandle;
use parking_lot::Mutex;
use tikv_jemalloc_ctl::thread::{ThreadLocal, allocatedp, deallocatedp};

/// A plan is copied as it is optimised, cut into stages and sent.
const COPIES_OF_A_PLAN: usize = 4;
/// Its charge grows by this much at a time.
const STEP_BYTES: usize = 64 << 10;

/// If it panics, only its statement fails.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let work = AbortOnDropHandle::new(tokio::task::spawn_blocking(work));
    work.await.map_err(|error| ErrorKind::Internal.with(error.to_string()))?
}

/// For binding a statement. It stops, even in the middle of a constant, if the future is dropped or the
/// plan outgrows the allowance. The charge is for what it returns.
pub(crate) async fn planning<T: Send + 'static>(
    allowance: &Allowance,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<(T, Charge)> {
    let charge = Arc::new(Mutex::new(allowance.nothing()));
    let awaited = Arc::downgrade(&charge);
    let plan = blocking(move || {
        let meter = Meter::start();
        let check: StopCheck = Arc::new(move || {
            let charge =
                awaited.upgrade().ok_or_else(|| ErrorKind::Cancelled.with("the statement has ended"))?;
            charge.lock().resize((meter.held_bytes() * COPIES_OF_A_PLAN).next_multiple_of(STEP_BYTES))
        });
        let plan = stoppable(&check, work)?;
        check().map(|()| plan)
    });
    let plan = plan.await?;
    Ok((plan, std::mem::replace(&mut charge.lock(), allowance.nothing())))
}

/// What one thread has allocated and not freed since some moment, by the allocator's own count.
pub(crate) struct Meter(i64);

impl Meter {
    pub fn start() -> Self {
        Self(balance())
    }

    pub fn held_bytes(&self) -> usize {
        usize::try_from(balance() - self.0).unwrap_or(0)
    }
}

fn balance() -> i64 {
    thread_local! {
        static COUNTS: [ThreadLocal<u64>; 2] =
            [allocatedp::read(), deallocatedp::read()].map(|count| count.expect("jemalloc keeps statistics"));
    }
    // SAFETY: the counters are this thread's own, and it is still running.
    COUNTS.with(|[allocated, freed]| unsafe { allocated.get().wrapping_sub(freed.get()) } as i64)
}
