//! The coordinator's backstop: a bound on what the work given to [`blocking`] may allocate, counted or not.
//!
//! Such work is meant to charge its memory first, and to fail if there is no room. In case it does not, the
//! allocator asks here before it allocates:
//!
//! - All the work that is running shares one limit. Whatever would pass it waits for its turn, and only
//!   one piece at a time has that turn. So together they stay under twice the limit. But the one that has it
//!   may be waiting for a lock that another holds here, so if it stops allocating, another gets a turn too.
//! - One piece that would pass the limit by itself is abandoned. An allocation cannot be refused without
//!   aborting the process, so its thread sleeps for good, and its caller gets an error. What it held is
//!   lost until the process ends, and lowers the limit, so that the losses too stay under twice the limit.
//!   Before the losses starve ordinary work, [`too_much_abandoned`] tells the process to start again.

use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use crossdock_protocol::{Error, ErrorKind, Result};
use tokio::sync::{SetOnce, oneshot};

use crate::AbortOnDropHandle;

/// Work that holds less is never held up.
const SMALL_WORK_BYTES: usize = 16 << 20;
/// A smaller allocation may be made under a lock that others need. It never waits for a turn.
const SMALL_ALLOCATION_BYTES: usize = 1 << 20;
const LOOK_INTERVAL: Duration = Duration::from_millis(5);
/// For how long work that has the turn may allocate nothing, before it is taken to be waiting for something.
const IDLE_TURN_PATIENCE: Duration = Duration::from_secs(3);
/// Each keeps one of the runtime's 512 threads for blocking work.
const MAX_ABANDONED: usize = 32;

static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
/// By all running work, as of when each last asked.
static HELD_BYTES: AtomicUsize = AtomicUsize::new(0);
static LOST_BYTES: AtomicUsize = AtomicUsize::new(0);
static ABANDONED: AtomicUsize = AtomicUsize::new(0);
static TOO_MUCH_ABANDONED: SetOnce<()> = SetOnce::const_new();
static TURNS_TAKEN: AtomicUsize = AtomicUsize::new(0);
/// Counts each time that work with a turn asks for memory.
static TURN_PROGRESS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// The allocator may be called while a thread's locals are destroyed, so it looks at this first, which has no destructor.
    static IS_GATED: Cell<bool> = const { Cell::new(false) };
    static WORK: RefCell<Option<Work>> = const { RefCell::new(None) };
}

struct Work {
    /// The thread's balance when the work first asked.
    first_balance: Option<i64>,
    held_bytes: usize,
    has_turn: bool,
    /// Is sent how many bytes the work wanted in all.
    abandoned: Option<oneshot::Sender<usize>>,
    permit: Option<Box<dyn Send>>,
}

/// Closes the gate, which is open until then.
pub fn limit_blocking_work(bytes: usize) {
    LIMIT_BYTES.store(bytes, SeqCst);
}

/// Refuses work that would be abandoned for needing so much, while that still costs nothing.
pub fn check_blocking_room(needed_bytes: usize) -> Result<()> {
    if needed_bytes > limit_bytes() { Err(out_of_memory(needed_bytes)) } else { Ok(()) }
}

fn limit_bytes() -> usize {
    LIMIT_BYTES.load(SeqCst).saturating_sub(LOST_BYTES.load(SeqCst) / 2)
}

/// Resolves once abandoned work holds more memory than the limit, or many threads.
pub async fn too_much_abandoned() {
    TOO_MUCH_ABANDONED.wait().await;
}

/// Starts `work` off the I/O threads. If it panics or takes too much memory, only its caller fails.
pub fn blocking<T: Send + 'static, Task: FnOnce() -> Result<T> + Send + 'static>(
    work: Task,
) -> impl Future<Output = Result<T>> + Send + use<T, Task> {
    blocking_with_permit(Box::new(()), work)
}

/// As [`blocking`]. The `permit` is dropped when the work ends or is abandoned, even if the caller has gone before.
pub fn blocking_with_permit<T: Send + 'static, Task: FnOnce() -> Result<T> + Send + 'static>(
    permit: Box<dyn Send>,
    work: Task,
) -> impl Future<Output = Result<T>> + Send + use<T, Task> {
    struct Leave;
    impl Drop for Leave {
        fn drop(&mut self) {
            IS_GATED.set(false);
            WORK.set(None);
        }
    }
    let (sender, abandoned) = oneshot::channel();
    let running = AbortOnDropHandle::new(tokio::task::spawn_blocking(move || {
        WORK.set(Some(Work {
            first_balance: None,
            held_bytes: 0,
            has_turn: false,
            abandoned: Some(sender),
            permit: Some(permit),
        }));
        IS_GATED.set(true);
        let _leave = Leave;
        work()
    }));
    async move {
        tokio::select! {
            outcome = running => outcome.map_err(|error| ErrorKind::Internal.with(error.to_string()))?,
            Ok(needed_bytes) = abandoned => Err(report_abandoned(needed_bytes)),
        }
    }
}

fn report_abandoned(needed_bytes: usize) -> Error {
    let (needed_mib, lost_mib) = (needed_bytes >> 20, LOST_BYTES.load(SeqCst) >> 20);
    tracing::error!(
        needed_mib,
        lost_mib,
        "abandoned a statement's work, whose memory is lost until a restart"
    );
    out_of_memory(needed_bytes)
}

fn out_of_memory(needed_bytes: usize) -> Error {
    let needed_mib = needed_bytes >> 20;
    let message = format!("out of memory: the statement needs {needed_mib} MiB or more on the coordinator");
    ErrorKind::OutOfMemory
        .with(message)
        .with_hint("Make single values smaller, or raise the coordinator's --client-memory.")
}

/// For the allocator. Returns once this thread may have `bytes` more, which may be never.
/// `balance` gives all that the thread has allocated, less all that it has freed.
pub fn admit_allocation(bytes: usize, balance: impl FnOnce() -> i64) {
    if LIMIT_BYTES.load(SeqCst) == usize::MAX || !IS_GATED.replace(false) {
        return;
    }
    WORK.with_borrow_mut(|work| work.as_mut().map(|work| work.admit(bytes, balance())));
    IS_GATED.set(true);
}

impl Work {
    fn admit(&mut self, bytes: usize, balance: i64) {
        let held_bytes = usize::try_from(balance - *self.first_balance.get_or_insert(balance)).unwrap_or(0);
        let needed_bytes = held_bytes.saturating_add(bytes);
        let limit_bytes = limit_bytes();
        if needed_bytes > limit_bytes.max(SMALL_WORK_BYTES) {
            self.abandon(held_bytes, needed_bytes);
        }
        let may_wait = needed_bytes > SMALL_WORK_BYTES && bytes >= SMALL_ALLOCATION_BYTES;
        let mut watch = TurnWatch::default();
        while self.hold(needed_bytes) > limit_bytes && may_wait && !self.take_turn(&mut watch) {
            self.hold(held_bytes);
            std::thread::sleep(LOOK_INTERVAL);
        }
        if self.has_turn {
            TURN_PROGRESS.fetch_add(1, SeqCst);
        }
    }

    /// Returns what all work then holds.
    fn hold(&mut self, bytes: usize) -> usize {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.held_bytes, bytes));
        HELD_BYTES.fetch_add(change, SeqCst).wrapping_add(change)
    }

    fn take_turn(&mut self, watch: &mut TurnWatch) -> bool {
        self.has_turn = self.has_turn || TURNS_TAKEN.compare_exchange(0, 1, SeqCst, SeqCst).is_ok();
        if !self.has_turn && watch.is_first_to_see_no_progress() {
            TURNS_TAKEN.fetch_add(1, SeqCst);
            self.has_turn = true;
        }
        self.has_turn
    }

    fn release(&mut self) {
        self.hold(0);
        if std::mem::take(&mut self.has_turn) {
            TURNS_TAKEN.fetch_sub(1, SeqCst);
        }
    }

    fn abandon(&mut self, held_bytes: usize, needed_bytes: usize) -> ! {
        let lost_bytes = LOST_BYTES.fetch_add(held_bytes, SeqCst) + held_bytes;
        let abandoned_count = ABANDONED.fetch_add(1, SeqCst) + 1;
        // More than one piece can lose, so that one statement alone never causes a restart.
        let bearable_bytes = LIMIT_BYTES.load(SeqCst) / 4 * 5;
        if lost_bytes > bearable_bytes || abandoned_count >= MAX_ABANDONED {
            TOO_MUCH_ABANDONED.set(()).ok();
        }
        self.release();
        self.permit = None;
        if let Some(abandoned) = self.abandoned.take() {
            abandoned.send(needed_bytes).ok();
        }
        loop {
            std::thread::park();
        }
    }
}

/// What [`TURN_PROGRESS`] was when waiting work last saw it change, and when that was.
#[derive(Default)]
struct TurnWatch(Option<(usize, Instant)>);

impl TurnWatch {
    /// The first counts as progress, so the others start waiting anew.
    fn is_first_to_see_no_progress(&mut self) -> bool {
        let progress = TURN_PROGRESS.load(SeqCst);
        self.0.take_if(|(seen, _)| *seen != progress);
        let (_, since) = self.0.get_or_insert((progress, Instant::now()));
        since.elapsed() >= IDLE_TURN_PATIENCE
            && TURN_PROGRESS.compare_exchange(progress, progress + 1, SeqCst, SeqCst).is_ok()
    }
}

impl Drop for Work {
    fn drop(&mut self) {
        self.release();
    }
}
