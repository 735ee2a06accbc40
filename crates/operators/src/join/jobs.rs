//! Parts of building a hash table, which the tasks that wait for it can do meanwhile.
//!
//! A job can be run any number of times, and runs under the stop of whoever runs it. So a task that is stopped just
//! drops the job, and the builder does whatever nobody else has finished.

use std::sync::{Arc, Weak};
use std::time::Duration;

use crossdock_protocol::Result;
use crossdock_resources::Resources;
use parking_lot::{Mutex, MutexGuard};

/// How often a waiting task looks for a stop, and for jobs.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

type Work<T> = dyn Fn(&Resources) -> Result<T> + Send + Sync;

pub(super) struct Job<T> {
    /// `None` once the builder has taken the outcome. It is locked while the job runs.
    state: Mutex<Option<Progress<T>>>,
}

enum Progress<T> {
    Pending(Box<Work<T>>),
    Done(T),
}

trait Runnable: Send + Sync {
    fn run_if_pending(&self, resources: &Resources) -> Result<()>;
}

impl<T: Send> Job<T> {
    pub fn new(work: impl Fn(&Resources) -> Result<T> + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { state: Mutex::new(Some(Progress::Pending(Box::new(work)))) })
    }

    /// Waits for whoever is running the job, and runs it here unless it is then done.
    pub fn finish(self: Arc<Self>, resources: &Resources) -> Result<T> {
        let progress = lock_polling(&self.state, || resources.check())?.take();
        match progress.expect("a job is finished once") {
            Progress::Pending(work) => work(resources),
            Progress::Done(outcome) => Ok(outcome),
        }
    }
}

impl<T: Send> Runnable for Job<T> {
    fn run_if_pending(&self, resources: &Resources) -> Result<()> {
        if let Some(mut state) = self.state.try_lock()
            && let Some(Progress::Pending(work)) = &*state
        {
            *state = Some(Progress::Done(work(resources)?));
        }
        Ok(())
    }
}

/// A job leaves the queue with its builder, whose reservation covers it.
#[derive(Default)]
pub(super) struct JobQueue(Mutex<Vec<Weak<dyn Runnable>>>);

impl JobQueue {
    /// The latest job is taken first.
    pub fn offer<T: Send + 'static>(&self, job: &Arc<Job<T>>) {
        self.0.lock().push(Arc::<Job<T>>::downgrade(job));
    }

    pub fn run_one(&self, resources: &Resources) -> Result<()> {
        let job = self.0.lock().pop();
        job.and_then(|job| job.upgrade()).map_or(Ok(()), |job| job.run_if_pending(resources))
    }
}

/// Calls `poll` at first and then regularly, until it fails or the lock is free.
pub(super) fn lock_polling<T>(mutex: &Mutex<T>, poll: impl Fn() -> Result<()>) -> Result<MutexGuard<'_, T>> {
    loop {
        poll()?;
        if let Some(guard) = mutex.try_lock_for(POLL_INTERVAL) {
            return Ok(guard);
        }
    }
}

#[cfg(test)]
mod tests {
    use crossdock_protocol::ErrorKind;

    use super::*;

    #[test]
    fn the_builder_takes_what_another_task_finished_and_redoes_what_a_stopped_one_left() {
        for (is_stopped, expected_share) in [(false, 1), (true, 2)] {
            let job = Job::new(|resources| resources.check().map(|()| resources.memory_bytes()));
            let queue = JobQueue::default();
            queue.offer(&job);
            let other = Resources::standalone(1);
            if is_stopped {
                other.stop(ErrorKind::Cancelled.with("stopped"));
            }
            assert_eq!(queue.run_one(&other).is_err(), is_stopped);
            assert_eq!(job.finish(&Resources::standalone(2)).unwrap(), expected_share);
        }
    }
}
