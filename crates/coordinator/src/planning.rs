//! Runs the steps of planning off the I/O threads, so that they can be stopped and their memory counted.

use std::sync::{Arc, OnceLock};

use crossdock_expression::{StopCheck, stoppable};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::blocking;
use parking_lot::Mutex;

use crate::{Allowance, Charge, Meter};

/// The stack of a thread that handles statements. Syntax trees and plans are copied, printed and dropped by
/// recursion, and unused stack costs no memory.
pub const STATEMENT_STACK_BYTES: usize = 32 << 20;

/// A plan is copied as it is optimised, cut into stages and sent.
const COPIES_OF_A_PLAN: usize = 4;
/// Its charge grows by this much at a time.
const STEP_BYTES: usize = 64 << 10;

/// For binding a statement, or cutting its plan into stages. It stops, even in the middle of a constant, if the future is dropped or the
/// plan outgrows the allowance. The charge is for what it returns.
pub async fn planning<T: Send + 'static>(
    allowance: &Allowance,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<(T, Charge)> {
    let charge = Arc::new(Mutex::new(allowance.nothing()));
    let awaited = Arc::downgrade(&charge);
    let plan = blocking(move || {
        let (meter, refusal) = (Meter::start(), OnceLock::new());
        let check: StopCheck = Arc::new(move || {
            let charge =
                awaited.upgrade().ok_or_else(|| ErrorKind::Cancelled.with("the statement has ended"))?;
            let bytes = (meter.held_bytes() * COPIES_OF_A_PLAN).next_multiple_of(STEP_BYTES);
            if let Err(error) = charge.lock().resize(bytes) {
                refusal.get_or_init(|| error);
            }
            // It must stand even if room comes free, since steps may have been cut short meanwhile.
            refusal.get().cloned().map_or(Ok(()), Err)
        });
        let plan = stoppable(&check, work);
        check().and(plan)
    });
    let plan = plan.await?;
    Ok((plan, std::mem::replace(&mut charge.lock(), allowance.nothing())))
}
