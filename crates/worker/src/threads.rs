//! What the kernel knows about one of our threads, and its priority.

use std::time::Duration;

use rustix::process::Pid;
use rustix::time::{ClockId, clock_gettime};

/// Against a thread of ordinary priority, one this nice gets a tenth of a core.
const BACKGROUND_NICENESS: i32 = 10;

#[derive(Clone, Copy)]
pub(crate) struct KernelThread(Pid);

impl KernelThread {
    pub(crate) fn current() -> Self {
        Self(rustix::thread::gettid())
    }

    /// Without privileges this cannot be undone, which is one reason why threads are not reused.
    pub(crate) fn yield_to_others(self) {
        // It fails only if the thread has ended, or is already nicer.
        let _ = rustix::process::setpriority_process(Some(self.0), BACKGROUND_NICENESS);
    }

    /// As of the scheduler's last tick, and zero if the thread has ended.
    pub(crate) fn cpu_time(self) -> Duration {
        let path = format!("/proc/self/task/{}/schedstat", self.0.as_raw_pid());
        let text = std::fs::read_to_string(path).unwrap_or_default();
        Duration::from_nanos(text.split(' ').next().and_then(|field| field.parse().ok()).unwrap_or(0))
    }
}

/// The calling thread's, exactly.
pub(crate) fn own_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
