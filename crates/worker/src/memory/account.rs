//! What one attempt has really allocated, whether or not it reserved it.
//!
//! Counting a thread's allocations and frees would drift, because buffers pass between attempts and
//! the I/O threads. An arena does not: a block goes back to the arena that it came from.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crossdock_protocol::Result;
use parking_lot::Mutex;

use super::jemalloc::Arena;
use super::recycling;

/// Last in, first out, so that an attempt finds pages that are already resident. There are never
/// more than the most attempts that computed at once.
static SPARE: Mutex<Vec<&'static Ledger>> = Mutex::new(Vec::new());

thread_local! {
    static CHARGED: Cell<Option<&'static Ledger>> = const { Cell::new(None) };
}

struct Ledger {
    arena: Arena,
    /// The allocation that the attempt's thread is waiting for, or zero.
    wanted_bytes: AtomicU64,
}

/// It has its ledger until the attempt has computed its output.
pub(crate) struct Account(Mutex<Option<&'static Ledger>>);

impl Account {
    pub(crate) fn open() -> Result<Self> {
        let ledger = match SPARE.lock().pop() {
            Some(ledger) => ledger,
            None => Box::leak(Box::new(Ledger { arena: Arena::create()?, wanted_bytes: AtomicU64::new(0) })),
        };
        Ok(Self(Mutex::new(Some(ledger))))
    }

    /// Runs `work`, charging what it allocates to this account, and then closes the account. The next attempt so gets
    /// the arena's resident pages even while this one is still sending its output.
    pub(crate) fn charge<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        struct Discharge<'a>(&'a Account);
        impl Drop for Discharge<'_> {
            fn drop(&mut self) {
                CHARGED.set(None);
                self.0.close();
            }
        }
        let ledger = self.ledger().expect("an account is charged once");
        ledger.arena.bind_this_thread()?;
        CHARGED.set(Some(ledger));
        let _discharge = Discharge(self);
        recycling::during(work)
    }

    pub(crate) fn is_open(&self) -> bool {
        self.ledger().is_some()
    }

    pub(crate) fn wanted_bytes(&self) -> u64 {
        self.ledger().map_or(0, |ledger| ledger.wanted_bytes.load(SeqCst))
    }

    /// What the attempt held at the last measurement, and what it is waiting for.
    pub(crate) fn needed_bytes(&self) -> u64 {
        self.ledger().map_or(0, |ledger| ledger.arena.active_bytes()).saturating_add(self.wanted_bytes())
    }

    fn ledger(&self) -> Option<&'static Ledger> {
        *self.0.lock()
    }

    fn close(&self) {
        let ledger = self.0.lock().take();
        SPARE.lock().extend(ledger);
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.close();
    }
}

/// Whether this thread is running an attempt.
pub(super) fn is_charged() -> bool {
    CHARGED.get().is_some()
}

/// Records what this thread is waiting for, if it is an attempt's.
pub(super) fn declare_wanted(bytes: u64) {
    if let Some(ledger) = CHARGED.get() {
        ledger.wanted_bytes.store(bytes, SeqCst);
    }
}
