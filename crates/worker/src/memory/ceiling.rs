//! Decides whether an allocation fits under the budget.
//!
//! This runs inside the allocator, under whatever locks its caller holds. So it takes no lock but
//! its own, does not log, and leaves stopping an attempt to the watchdog.
//!
//! Giving free pages back can take a tenth of a second. So the watchdog does it while allocations go on, and they
//! do it themselves only at the wait line.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{LazyLock, Mutex, MutexGuard, OnceLock, PoisonError, TryLockError};
use std::thread::Thread;
use std::time::Duration;

use super::{Budget, CODE_BYTES, account, jemalloc};
use crate::crashes;

/// Close to a line, memory is measured again after no less than this has been allocated.
const MIN_HEADROOM_BYTES: u64 = 2 << 20;

/// A purge aims to leave one part in this many free below the stop line.
const PURGE_DIVISOR: u64 = 24;

/// A waiting allocation looks less and less often, since each look empties the cache of free pages.
const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// About as long as a measurement takes.
const LOCK_PAUSE: Duration = Duration::from_micros(50);

static CEILING: OnceLock<Ceiling> = OnceLock::new();

struct Ceiling {
    stop_line_bytes: u64,
    wait_line_bytes: u64,
    /// Admitted, but perhaps not yet seen by the allocator.
    pending_bytes: AtomicU64,
    state: Mutex<State>,
    /// Held during a purge, since jemalloc skips an arena that is being purged. It is taken after `state`.
    purging: Mutex<()>,
    watchdog: Thread,
}

#[derive(Default)]
struct State {
    /// What may still be allocated before memory is measured again.
    headroom_bytes: u64,
    /// The last measurement was over the stop line.
    is_short: bool,
}

/// Closes the gate. A process has one ceiling, so only the first call counts.
pub(crate) fn enforce(budget: &Budget, watchdog: Thread) {
    LazyLock::force(&STATM);
    CEILING.get_or_init(|| Ceiling {
        stop_line_bytes: budget.stop_line_bytes,
        wait_line_bytes: budget.wait_line_bytes,
        pending_bytes: AtomicU64::new(0),
        state: Mutex::default(),
        purging: Mutex::default(),
        watchdog,
    });
}

/// Held until the allocation has been made.
pub(super) struct Admission(&'static Ceiling, u64);

impl Drop for Admission {
    fn drop(&mut self) {
        self.0.pending_bytes.fetch_sub(self.1, SeqCst);
    }
}

/// Returns once `bytes` fit. Only attempts are made to wait: the I/O threads work within their
/// reservations, and are needed for stopped attempts to let go of theirs.
#[cold]
pub(super) fn admit(bytes: u64) -> Option<Admission> {
    let ceiling = CEILING.get()?;
    let can_wait = account::is_charged();
    let mut pause = FIRST_PAUSE;
    loop {
        let mut state = if can_wait { ceiling.lock() } else { ceiling.lock_unless_crashed()? };
        let fits = if bytes <= state.headroom_bytes {
            state.headroom_bytes -= bytes;
            true
        } else {
            ceiling.measure(&mut state, bytes, ceiling.wait_line_bytes) <= ceiling.wait_line_bytes
        };
        account::declare_wanted(if fits { 0 } else { bytes });
        if state.is_short || !fits {
            ceiling.watchdog.unpark();
        }
        if fits || !can_wait {
            ceiling.pending_bytes.fetch_add(bytes, SeqCst);
            return Some(Admission(ceiling, bytes));
        }
        drop(state);
        std::thread::sleep(pause);
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

/// Whether an attempt has to go, given that waiting ones want `wanted_bytes` more. If so, the
/// accounts have just been brought up to date.
pub(crate) fn is_short(wanted_bytes: u64) -> bool {
    let Some(ceiling) = CEILING.get() else { return false };
    if !ceiling.lock_unless_crashed().is_some_and(|state| state.is_short || wanted_bytes > 0) {
        return false;
    }
    if let Ok(_purging) = ceiling.purging.try_lock() {
        ceiling.purge_excess(ceiling.total_with(wanted_bytes));
    }
    let Some(mut state) = ceiling.lock_unless_crashed() else { return false };
    ceiling.measure(&mut state, wanted_bytes, ceiling.stop_line_bytes) > ceiling.stop_line_bytes
}

impl Ceiling {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// For the threads that report a crash and restart the worker. The attempt that crashed may hold
    /// this lock for good, or one of jemalloc's that a measurement needs.
    fn lock_unless_crashed(&self) -> Option<MutexGuard<'_, State>> {
        while !crashes::has_happened() {
            match self.state.try_lock() {
                Ok(state) => return Some(state),
                Err(TryLockError::Poisoned(poisoned)) => return Some(poisoned.into_inner()),
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_PAUSE),
            }
        }
        None
    }

    fn total_with(&self, bytes: u64) -> u64 {
        self.pending_bytes.load(SeqCst).saturating_add(bytes).saturating_add(footprint_bytes())
    }

    /// Each page that goes back costs a fault when it is needed again, so only a few more go than must.
    fn purge_excess(&self, total_bytes: u64) {
        if total_bytes > self.stop_line_bytes {
            jemalloc::purge(total_bytes - self.stop_line_bytes + self.stop_line_bytes / PURGE_DIVISOR);
        }
    }

    /// The footprint with `bytes` more, after giving free pages back if it is over `line_bytes`.
    fn measure(&self, state: &mut State, bytes: u64, line_bytes: u64) -> u64 {
        let mut total_bytes = self.total_with(bytes);
        if total_bytes > line_bytes {
            let _purging = self.purging.lock().unwrap_or_else(PoisonError::into_inner);
            self.purge_excess(self.total_with(bytes));
            total_bytes = self.total_with(bytes);
            if total_bytes > self.stop_line_bytes {
                jemalloc::purge(u64::MAX);
                total_bytes = self.total_with(bytes);
            }
        }
        state.is_short = total_bytes > self.stop_line_bytes;
        // Only half, since stacks and code become resident without passing the gate.
        let headroom_bytes = self.stop_line_bytes.saturating_sub(total_bytes) / 2;
        state.headroom_bytes =
            headroom_bytes.max(MIN_HEADROOM_BYTES).min(self.wait_line_bytes.saturating_sub(total_bytes));
        total_bytes
    }
}

/// What would be resident if every page already allocated were touched.
///
/// Code that was given up comes back without passing the gate, so its room is never lent to allocations.
fn footprint_bytes() -> u64 {
    let (resident, code) = kernel_bytes();
    resident.max(code.max(CODE_BYTES) + jemalloc::resident_bytes())
}

pub(crate) fn resident_bytes() -> u64 {
    kernel_bytes().0
}

static STATM: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());

/// All resident bytes, and those of them that are backed by files.
fn kernel_bytes() -> (u64, u64) {
    let mut buffer = [0; 128];
    let length = STATM.as_ref().and_then(|file| file.read_at(&mut buffer, 0).ok()).unwrap_or(0);
    let mut fields = str::from_utf8(&buffer[..length]).unwrap_or_default().split(' ').skip(1);
    let mut next = || fields.next().and_then(|field| field.parse::<u64>().ok()).unwrap_or(0);
    let page_bytes = rustix::param::page_size() as u64;
    (next() * page_bytes, next() * page_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crash_while_memory_is_measured_holds_up_neither_the_watchdog_nor_the_report() {
        enforce(&Budget::divide(1 << 40, 0).unwrap(), std::thread::current());
        let _held_for_good = CEILING.get().unwrap().lock();
        let watchdog = std::thread::spawn(|| is_short(0));
        let reporter = std::thread::spawn(|| admit(1).is_some());
        crashes::record(libc::SIGABRT);
        assert!(!watchdog.join().unwrap());
        assert!(!reporter.join().unwrap());
    }
}
