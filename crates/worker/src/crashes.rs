//! Records which attempt has crashed the process, so that the coordinator can blame its task on evidence.
//!
//! A fatal signal on an attempt's thread, such as a stack overflow's or an abort's, would end the
//! process without a word. The task would then be tried on one worker after another. Instead the
//! handler notes the thread and puts it to sleep. The watchdog reports the attempt, and the worker restarts.

use std::cell::Cell;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::time::Duration;

use crossdock_protocol::{Error, ErrorKind, Result};

use crate::threads::KernelThread;

const FATAL_SIGNALS: [(i32, &str); 5] = [
    (libc::SIGSEGV, "SIGSEGV"),
    (libc::SIGBUS, "SIGBUS"),
    (libc::SIGILL, "SIGILL"),
    (libc::SIGFPE, "SIGFPE"),
    (libc::SIGABRT, "SIGABRT"),
];

/// An orderly restart takes less than this, unless it needs a lock that the crashed thread holds.
const ORDERLY_RESTART: Duration = Duration::from_secs(3);
/// If not even a forced restart works, the process dies after this long.
const RESTART_PATIENCE: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The first thread that crashed and its signal, or zero.
static THREAD: AtomicI32 = AtomicI32::new(0);
static SIGNAL: AtomicI32 = AtomicI32::new(0);

thread_local! {
    static RUNS_AN_ATTEMPT: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn intercept() -> Result<()> {
    for (signal, _) in FATAL_SIGNALS {
        // SAFETY: all zeros is a valid `sigaction`, and the handler makes only calls that are safe in one.
        let failed = unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = handle as extern "C" fn(i32) as usize;
            // The standard library gives each thread a second stack, which is needed after an overflow.
            action.sa_flags = libc::SA_ONSTACK;
            libc::sigaction(signal, &raw const action, std::ptr::null_mut()) != 0
        };
        if failed {
            return Err(std::io::Error::last_os_error().into());
        }
    }
    Ok(())
}

pub(crate) fn expect_on_this_thread() {
    RUNS_AN_ATTEMPT.set(true);
}

/// Whether any attempt has crashed.
pub(crate) fn has_happened() -> bool {
    THREAD.load(SeqCst) != 0
}

/// Returns only if an attempt has crashed and the process is still there when it should have restarted.
pub fn wait_until_stuck_after_a_crash() {
    while !has_happened() {
        std::thread::sleep(POLL_INTERVAL);
    }
    std::thread::sleep(ORDERLY_RESTART);
}

/// Notes that this thread has crashed, unless another did first.
pub(crate) fn record(signal: i32) {
    if THREAD.compare_exchange(0, KernelThread::current().id(), SeqCst, SeqCst).is_ok() {
        SIGNAL.store(signal, SeqCst);
    }
}

/// What to report of the attempt on `thread`, if it has crashed.
pub(crate) fn of_thread(thread: KernelThread) -> Option<Error> {
    let received = SIGNAL.load(SeqCst);
    let (_, name) = FATAL_SIGNALS.into_iter().find(|&(signal, _)| signal == received)?;
    let error = || {
        let error = ErrorKind::CrashesWorkers.with(format!("the task crashes its workers, with {name}"));
        error.with_hint("This is a bug in Crossdock. The workers' logs may say more.")
    };
    (THREAD.load(SeqCst) == thread.id()).then(error)
}

extern "C" fn handle(signal: i32) {
    if RUNS_AN_ATTEMPT.get() {
        record(signal);
        std::thread::sleep(RESTART_PATIENCE);
    }
    let last_words = b"the worker is ending for a fatal signal, which its exit status names\n";
    // SAFETY: these calls are safe in a handler. The signal is delivered again when this one returns.
    unsafe {
        libc::write(libc::STDERR_FILENO, last_words.as_ptr().cast(), last_words.len());
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}
