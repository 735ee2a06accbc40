//! Divides one memory share among the operators of a pipeline.
//!
//! An operator cannot make another spill, so the first to grow must not take everything. Half of
//! the share is split evenly into floors, which only their owners may grow into. The other half
//! goes to whoever asks first. So a row that needs much memory for a moment may find none left, however large the share.
//! When such work is tried again, a part of its share is kept for what cannot be done without.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crossdock_protocol::{ErrorKind, Result};
use parking_lot::Mutex;

pub(crate) struct Share {
    limit: usize,
    ledger: Mutex<Ledger>,
    peak: AtomicUsize,
}

#[derive(Default)]
struct Ledger {
    /// Bytes held by each consumer; `None` once it is gone.
    held: Vec<Option<usize>>,
    /// Only [`Reservation::resize`] may take this much of the share.
    headroom: usize,
    /// For the profile: what the consumers of each operator hold together.
    operators: Vec<OperatorMemory>,
}

#[derive(Clone, Copy, Default)]
struct OperatorMemory {
    held: usize,
    peak: usize,
}

impl Share {
    pub(crate) fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, ledger: Mutex::default(), peak: AtomicUsize::new(0) })
    }

    pub(crate) fn limit(&self) -> usize {
        self.limit
    }

    pub(crate) fn keep_headroom(&self) {
        self.ledger.lock().headroom = self.limit / 4;
    }

    pub(crate) fn peak(&self) -> usize {
        self.peak.load(Relaxed)
    }

    pub(crate) fn peaks_by_operator(&self) -> Vec<usize> {
        self.ledger.lock().operators.iter().map(|memory| memory.peak).collect()
    }

    pub(crate) fn register(self: &Arc<Self>, consumer: &'static str, operator: usize) -> Reservation {
        let Ledger { held, operators, .. } = &mut *self.ledger.lock();
        operators.resize(operators.len().max(operator + 1), OperatorMemory::default());
        let slot = held.iter().position(Option::is_none).unwrap_or_else(|| {
            held.push(None);
            held.len() - 1
        });
        held[slot] = Some(0);
        Reservation { share: self.clone(), slot, consumer, operator, bytes: 0 }
    }
}

impl Ledger {
    /// What is left for `slot` if every other consumer takes at least `floor`.
    fn room(&self, slot: usize, limit: usize, floor: usize) -> usize {
        let others = self.held.iter().enumerate().filter(|&(other, _)| other != slot);
        limit.saturating_sub(others.filter_map(|(_, held)| *held).map(|held| held.max(floor)).sum())
    }

    fn floor(&self, limit: usize) -> usize {
        limit / (2 * self.held.iter().flatten().count())
    }
}

/// One consumer's memory, given back when dropped.
pub struct Reservation {
    share: Arc<Share>,
    slot: usize,
    consumer: &'static str,
    operator: usize,
    bytes: usize,
}

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The largest size that `try_resize` would grant now.
    pub fn available(&self) -> usize {
        let ledger = self.share.ledger.lock();
        let limit = self.share.limit - ledger.headroom;
        ledger.room(self.slot, limit, ledger.floor(limit)).max(self.bytes)
    }

    /// The largest size that `resize` would grant now.
    pub fn most(&self) -> usize {
        self.share.ledger.lock().room(self.slot, self.share.limit, 0).max(self.bytes)
    }

    /// For memory that the consumer can do without. On `false`, nothing changed: spill or flush.
    #[must_use]
    pub fn try_resize(&mut self, bytes: usize) -> bool {
        let granted = bytes <= self.available();
        if granted {
            self.record(bytes);
        }
        granted
    }

    /// For memory that the consumer cannot go on without. It may take from the others' floors.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        let room = self.most();
        if bytes > room {
            let (needed, room) = (bytes.div_ceil(1 << 20), room >> 20);
            let message =
                format!("out of memory: {} needs {needed} MiB and can have {room} MiB", self.consumer);
            let hint = "Make single values and groups smaller, or give workers more --memory.";
            return Err(ErrorKind::OutOfMemory.with(message).with_hint(hint));
        }
        self.record(bytes);
        Ok(())
    }

    pub fn release(&mut self) {
        self.record(0);
    }

    fn record(&mut self, bytes: usize) {
        let mut ledger = self.share.ledger.lock();
        let operator = &mut ledger.operators[self.operator];
        operator.held = operator.held - self.bytes + bytes;
        operator.peak = operator.peak.max(operator.held);
        self.bytes = bytes;
        ledger.held[self.slot] = Some(bytes);
        self.share.peak.fetch_max(ledger.held.iter().flatten().sum(), Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut ledger = self.share.ledger.lock();
        ledger.operators[self.operator].held -= self.bytes;
        ledger.held[self.slot] = None;
    }
}
