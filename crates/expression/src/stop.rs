//! Lets a stop reach the inside of a function, where one call on one batch can take minutes.
//!
//! The signal belongs to the thread, because constants are evaluated from all over the binder, and
//! kernels are called through a library's interface that has no place for it.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use crossdock_protocol::Result;
use itertools::Itertools;

use crate::value::Value;

/// The most work that is handed to a library at once. A step takes from under 1 ns to about 20.
pub(crate) const MAX_UNCHECKED_STEPS: usize = 1 << 25;
const ITEMS_BETWEEN_CHECKS: usize = 1 << 16;

/// Fails from the moment that the work is stopped.
pub type StopCheck = Arc<dyn Fn() -> Result<()> + Send + Sync>;

thread_local!(static CURRENT: RefCell<Option<StopCheck>> = const { RefCell::new(None) });

/// Whatever `work` evaluates or aggregates on this thread fails soon after `check` does. Inside another
/// such call, that one's check stands.
pub fn stoppable<T>(check: &StopCheck, work: impl FnOnce() -> T) -> T {
    struct Clear;

    impl Drop for Clear {
        fn drop(&mut self) {
            CURRENT.set(None);
        }
    }

    if CURRENT.with_borrow(Option::is_some) {
        return work();
    }
    CURRENT.set(Some(check.clone()));
    let _clear = Clear;
    work()
}

/// It takes a few nanoseconds.
pub fn check() -> Result<()> {
    CURRENT.with_borrow(|check| check.as_ref().map_or(Ok(()), |check| check()))
}

/// Runs `kernel` on so few rows at a time that each run takes few `steps`, or has only one row.
pub(crate) fn in_slices(
    operands: &[Value],
    rows: usize,
    steps: &impl Fn(&[Value], usize) -> usize,
    kernel: &impl Fn(&[Value], usize) -> Result<Value>,
) -> Result<Value> {
    check()?;
    if rows == 1 || steps(operands, rows) <= MAX_UNCHECKED_STEPS {
        return kernel(operands, rows);
    }
    let part = |first: usize, rows: usize| -> Result<ArrayRef> {
        let slice = |operand: &Value| match operand.constant {
            true => operand.clone(),
            false => Value::column(operand.array.slice(first, rows)),
        };
        in_slices(&operands.iter().map(slice).collect::<Vec<_>>(), rows, steps, kernel)?.into_array(rows)
    };
    Ok(Value::column(arrow::compute::concat(&[&part(0, rows / 2)?, &part(rows / 2, rows - rows / 2)?])?))
}

/// Adds `items` to `target`, and fails soon if the work is stopped meanwhile.
pub(crate) fn extend<T>(target: &mut impl Extend<T>, items: impl IntoIterator<Item = T>) -> Result<()> {
    let mut items = items.into_iter().peekable();
    loop {
        target.extend(items.by_ref().take(ITEMS_BETWEEN_CHECKS));
        if items.peek().is_none() {
            return Ok(());
        }
        check()?;
    }
}

/// A stable sort. It gives up if the work is stopped, so the caller must check that again.
pub(crate) fn sort_by<T: Copy>(items: &mut Vec<T>, order: impl Fn(&T, &T) -> Ordering) {
    if items.len() <= ITEMS_BETWEEN_CHECKS {
        return items.sort_by(order);
    }
    let chunks = items.chunks_mut(ITEMS_BETWEEN_CHECKS).take_while(|_| check().is_ok());
    chunks.for_each(|chunk| chunk.sort_by(&order));
    let runs = items.chunks(ITEMS_BETWEEN_CHECKS).enumerate();
    let runs = runs.map(|(run, chunk)| chunk.iter().map(move |item| (item, run)));
    let merged = runs.kmerge_by(|left, right| order(left.0, right.0).then(left.1.cmp(&right.1)).is_lt());
    let merged = merged
        .enumerate()
        .take_while(|(position, _)| position % ITEMS_BETWEEN_CHECKS != 0 || check().is_ok());
    let mut sorted = Vec::with_capacity(items.len());
    sorted.extend(merged.map(|(_, (item, _))| *item));
    *items = sorted;
}
