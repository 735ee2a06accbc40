//! Tasks that a node cannot do without.
//!
//! Tokio catches a task's panic and carries on. That suits one client's connection. But a node that has
//! lost its clock, its lease renewal or its listener looks alive and does nothing, so it must stop instead.

use std::future::poll_fn;
use std::ops::{Deref, DerefMut};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;

use parking_lot::{Mutex, MutexGuard};

/// Runs `task`, and ends the process if it panics.
pub async fn essential<T>(task: impl Future<Output = T>) -> T {
    let mut task = pin!(task);
    poll_fn(|context| abort_on_panic(|| task.as_mut().poll(context))).await
}

/// For work on shared state, which a panic would leave half changed.
pub fn abort_on_panic<T>(work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| abort())
}

fn abort() -> ! {
    tracing::error!("stopping, because a part that this node needs has panicked");
    std::process::abort()
}

/// A lock that ends the process if whoever holds it panics.
pub struct EssentialMutex<T>(Mutex<T>);

pub struct EssentialGuard<'a, T> {
    guard: MutexGuard<'a, T>,
    /// A destructor may take the lock on its way out of a panic that had nothing to do with it.
    was_panicking: bool,
}

impl<T> EssentialMutex<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    pub fn lock(&self) -> EssentialGuard<'_, T> {
        EssentialGuard { guard: self.0.lock(), was_panicking: std::thread::panicking() }
    }
}

impl<T> Deref for EssentialGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.guard
    }
}

impl<T> DerefMut for EssentialGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.guard
    }
}

impl<T> Drop for EssentialGuard<'_, T> {
    fn drop(&mut self) {
        if std::thread::panicking() && !self.was_panicking {
            abort();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    /// The test called `name` runs itself again, as the process that is to be stopped by `task`.
    async fn assert_ends_the_process(name: &str, task: impl Future<Output = ()> + Send + 'static) {
        const SIGABRT: i32 = 6;
        if std::env::var_os("IS_THE_CHILD").is_some() {
            crate::spawn(task).await.ok();
            return;
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        let child = child.arg(name).env("IS_THE_CHILD", "yes").current_dir(std::env::temp_dir());
        assert_eq!(child.output().unwrap().status.signal(), Some(SIGABRT));
    }

    #[tokio::test]
    async fn a_panic_in_an_essential_task_ends_the_process() {
        assert_ends_the_process("essential_task", super::essential(async { panic!("on purpose") })).await;
    }

    #[tokio::test]
    async fn a_panic_under_an_essential_lock_ends_the_process() {
        let task = async {
            let state = super::EssentialMutex::new(0);
            assert_eq!(*state.lock(), 1, "on purpose");
        };
        assert_ends_the_process("essential_lock", task).await;
    }
}
