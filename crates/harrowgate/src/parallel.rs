//! Spreads independent jobs over the machine's cores.

use anyhow::Result;
use parking_lot::Mutex;

/// Each thread stops at its first error.
pub(crate) fn for_each<T>(
    jobs: impl Iterator<Item = T> + Send,
    run: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    let jobs = Mutex::new(jobs);
    let work = || std::iter::from_fn(|| jobs.lock().next()).try_for_each(&run);
    let cores = std::thread::available_parallelism()?.get();
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..cores).map(|_| scope.spawn(work)).collect();
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

/// Cuts `rows` into ranges of `step`.
pub(crate) fn ranges(rows: std::ops::Range<i64>, step: i64) -> impl Iterator<Item = std::ops::Range<i64>> {
    let end = rows.end;
    rows.step_by(step as usize).map(move |start| start..end.min(start + step))
}
