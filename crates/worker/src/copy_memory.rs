//! Lends copies of exchange data the memory that attempts do not need, and takes it back when they do.
//!
//! Copies give way in three steps, each of which is rarer than the one before:
//!
//! 1. Their limit follows what attempts have reserved, so they go to the disk before memory is short.
//! 2. If the process passes its stop line all the same, the watchdog [asks for more](CopyMemory::give_way). No attempt
//!    is stopped meanwhile, though its allocations may wait.
//! 3. If the disk is full, hangs, or is too slow to keep the process under its budget, copies are dropped unwritten.
//!    Each has a twin elsewhere, or can be computed again.
//!
//! The column cache gets what both leave.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use crossdock_datafile::ColumnCache;
use crossdock_exchange::{Logs, RegionStore};
use crossdock_protocol::Result;

use crate::attempts::Attempts;
use crate::{Worker, memory};

const INTERVAL: Duration = Duration::from_millis(50);

/// The attempts' need counts half as much after this long. Otherwise copies would fill every gap between two attempts,
/// only to be written out again.
const NEED_HALF_LIFE: Duration = Duration::from_secs(10);

/// A disk that has freed no memory in this time is taken to be full or to hang.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);

/// The watchdog's handle to the thread that writes copies to the disk. The thread ends when this is dropped.
pub(crate) struct CopyMemory {
    store: Arc<RegionStore>,
    shortages: SyncSender<()>,
    drop_line_bytes: u64,
    /// During a shortage: the least memory that copies have taken, and since when.
    progress: Option<(u64, Instant)>,
}

struct WriteBack {
    store: Arc<RegionStore>,
    attempts: Arc<Attempts>,
    logs: Logs,
    folder: PathBuf,
    /// What attempts and copies may take together.
    shared_bytes: u64,
    most_bytes: u64,
    columns: Arc<ColumnCache>,
    lendable_bytes: u64,
}

impl CopyMemory {
    pub(crate) fn start(worker: &Worker) -> Result<Self> {
        let store = worker.regions.clone();
        let write_back = WriteBack {
            store: store.clone(),
            attempts: worker.attempts.clone(),
            logs: worker.logs.clone(),
            folder: worker.config.spill_folder(),
            shared_bytes: worker.budget.attempts_and_copies_bytes,
            most_bytes: worker.config.copy_memory_bytes.unwrap_or(u64::MAX),
            columns: worker.column_cache.clone(),
            lendable_bytes: worker.budget.lendable_bytes,
        };
        let (shortages, receiver) = sync_channel(1);
        std::thread::Builder::new().name("copies".into()).spawn(move || write_back.run(&receiver))?;
        Ok(Self { store, shortages, drop_line_bytes: worker.budget.drop_line_bytes, progress: None })
    }

    /// Memory is short. Returns whether copies are giving some back. It never waits for the disk.
    pub(crate) fn give_way(&mut self) -> bool {
        if !self.store.has_copies_in_memory() {
            return false;
        }
        let _ = self.shortages.try_send(());
        let bytes = self.store.memory_bytes();
        self.progress.take_if(|(least, _)| bytes < *least);
        let (_, since) = *self.progress.get_or_insert((bytes, Instant::now()));
        let is_stuck = since.elapsed() > WRITE_TIMEOUT;
        if is_stuck || memory::resident_bytes() > self.drop_line_bytes {
            tracing::warn!(
                "dropping copies of exchange data: memory is short, and the disk is full or too slow"
            );
            self.store.drop_from_memory(if is_stuck { bytes / 2 } else { bytes / 8 } + 1);
        }
        true
    }

    pub(crate) fn note_shortage_is_over(&mut self) {
        self.progress = None;
    }
}

impl WriteBack {
    fn run(self, shortages: &Receiver<()>) {
        memory::exempt_this_thread();
        let decay = 0.5_f64.powf(INTERVAL.div_duration_f64(NEED_HALF_LIFE));
        let mut needed_bytes = 0;
        loop {
            needed_bytes = self.reserved_bytes().max(needed_bytes);
            let spare_bytes = self.shared_bytes.saturating_sub(needed_bytes + self.logs.memory_bytes());
            let free_disk_bytes = self.free_disk_bytes();
            self.store.note_free_disk(free_disk_bytes);
            let limit = spare_bytes.min(self.most_bytes).min(free_disk_bytes / 2);
            if let Err(error) = self.store.limit_memory(limit) {
                tracing::debug!(%error, "cannot write copies to the disk");
            }
            self.columns
                .set_room(self.lendable_bytes.saturating_sub(needed_bytes + self.store.memory_bytes()));
            needed_bytes = match shortages.recv_timeout(INTERVAL) {
                Ok(()) => self.shared_bytes.saturating_sub(self.store.memory_bytes() / 4 * 3),
                Err(RecvTimeoutError::Timeout) => (needed_bytes as f64 * decay) as u64,
                Err(RecvTimeoutError::Disconnected) => return,
            };
        }
    }

    /// An attempt that is only sending its output has freed its operators' memory.
    fn reserved_bytes(&self) -> u64 {
        let computing = self.attempts.snapshot().into_iter().filter(|attempt| attempt.account.is_open());
        computing.map(|attempt| attempt.resources.peak_memory_bytes() as u64).sum()
    }

    fn free_disk_bytes(&self) -> u64 {
        crate::free_disk_bytes(&self.folder).unwrap_or(0)
    }
}
