//! Tasks that a node cannot do without.
//!
//! Tokio catches a task's panic and carries on. That suits one client's connection. But a node that has
//! lost its clock, its lease renewal or its listener looks alive and does nothing, so it must stop instead.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;

/// Runs `task`, and ends the process if it panics.
pub async fn essential<T>(task: impl Future<Output = T>) -> T {
    let mut task = pin!(task);
    poll_fn(|context| abort_on_panic(|| task.as_mut().poll(context))).await
}

/// For work on shared state, which a panic would leave half changed.
pub fn abort_on_panic<T>(work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| {
        tracing::error!("stopping, because a part that this node needs has panicked");
        std::process::abort()
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    /// The test runs itself again, as the process that is to be stopped.
    #[tokio::test]
    async fn a_panic_in_an_essential_task_ends_the_process() {
        const SIGABRT: i32 = 6;
        if std::env::var_os("IS_THE_CHILD").is_some() {
            crate::spawn(super::essential(async { panic!("on purpose") })).await.ok();
            return;
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        let child = child.arg("essential_task").env("IS_THE_CHILD", "yes").current_dir(std::env::temp_dir());
        assert_eq!(child.output().unwrap().status.signal(), Some(SIGABRT));
    }
}
