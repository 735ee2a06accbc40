//! What the kernel knows about one of our threads, and its priority.

use std::time::Duration;

use crossdock_protocol::Weight;
use rustix::process::{Pid, getpid, getpriority_process, setpriority_process};
use rustix::time::{ClockId, clock_gettime};

/// By [`Weight::index`], up to the short queries'. Three steps halve what the kernel gives a thread, and ten leave it a
/// tenth of a core against the worker's other threads.
const NICENESS: [i32; 5] = [10, 10, 10, 7, 4];
const MAX_NICENESS: i32 = 19;

/// Longer than the usual 3 ms. Since Linux 6.12, a thread that wakes need not wait for the end of a
/// slice that is longer than its own. Older kernels ignore it.
const BACKGROUND_SLICE: Duration = Duration::from_millis(8);

#[derive(Clone, Copy)]
pub(crate) struct KernelThread(Pid);

impl KernelThread {
    pub(crate) fn current() -> Self {
        Self(rustix::thread::gettid())
    }

    pub(crate) fn id(self) -> i32 {
        self.0.as_raw_pid()
    }

    /// Without privileges this cannot be undone, which is one reason why threads are not reused.
    pub(crate) fn yield_to_others(self, weight: Weight) {
        let Some(steps) = NICENESS.get(weight.index()) else { return };
        let niceness = process_niceness() + steps;
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_BATCH as u32,
            sched_flags: 0,
            sched_nice: niceness.min(MAX_NICENESS),
            sched_priority: 0,
            sched_runtime: BACKGROUND_SLICE.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel only reads the attributes, which are as long as they say.
        if unsafe { libc::syscall(libc::SYS_sched_setattr, self.0.as_raw_pid(), &raw const attributes, 0) }
            != 0
        {
            // Some sandboxes forbid that call. This one fails only if the thread has ended, or is already nicer.
            let _ = setpriority_process(Some(self.0), attributes.sched_nice);
        }
    }

    /// The kernel allows this only with `CAP_SYS_NICE` or a high enough `RLIMIT_NICE`. Otherwise nothing changes.
    pub(crate) fn try_to_stop_yielding(self) {
        let _ = setpriority_process(Some(self.0), process_niceness());
    }

    pub(crate) fn cpu_time(self) -> Duration {
        self.schedstat(0)
    }

    /// How long the thread has been runnable without a core.
    pub(crate) fn run_queue_time(self) -> Duration {
        self.schedstat(1)
    }

    /// As of the scheduler's last tick, and zero if the thread has ended.
    fn schedstat(self, index: usize) -> Duration {
        let path = format!("/proc/self/task/{}/schedstat", self.0.as_raw_pid());
        let text = std::fs::read_to_string(path).unwrap_or_default();
        Duration::from_nanos(text.split(' ').nth(index).and_then(|field| field.parse().ok()).unwrap_or(0))
    }
}

fn process_niceness() -> i32 {
    getpriority_process(Some(getpid())).unwrap_or(0)
}

pub(crate) fn process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// The calling thread's, exactly.
pub(crate) fn own_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
