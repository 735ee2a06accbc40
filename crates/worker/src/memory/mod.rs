//! Keeps the process's resident memory under its budget, as the kernel measures it.
//!
//! Operators reserve memory and spill, but that is voluntary and leaves out libraries, the network
//! and the allocator's own waste. So underneath it every allocation passes a gate (`allocator`),
//! which compares what the process could have resident with two lines (`ceiling`):
//!
//! ```text
//! budget     ─────  never reached
//! drop line  ─────  copies of exchange data that are still in memory are dropped
//! wait line  ─────  an attempt's allocation waits until it fits
//! stop line  ─────  free pages go back to the kernel, then cached columns, copies and code; failing that, an attempt is stopped
//! grantable  ─────  what the coordinator may share among attempts
//! ```
//!
//! To tell which attempt to stop, each allocates from an arena of its own (`account`).

mod account;
mod allocator;
mod ceiling;
mod code;
mod jemalloc;
mod recycling;

pub(crate) use account::Account;
pub use allocator::Allocator;
pub(crate) use allocator::exempt_this_thread;
pub(crate) use ceiling::{enforce, is_short, resident_bytes};
pub(crate) use code::release_code;
use crossdock_protocol::{ErrorKind, Result};
pub(crate) use jemalloc::use_shared_arena;

const MIB: u64 = 1 << 20;

pub const MINIMUM_MEMORY_BYTES: u64 = 192 * MIB;

/// About as much of the program's own code as queries make resident.
const CODE_BYTES: u64 = 44 * MIB;

/// How a worker's `--memory` is divided.
pub(crate) struct Budget {
    pub(crate) grantable_bytes: u64,
    /// For Parquet footers, and bytes as they are stored.
    pub(crate) cache_bytes: u64,
    /// For decoded columns. It is only lent: the watchdog takes it back before it stops any attempt.
    pub(crate) column_cache_bytes: u64,
    /// Cached columns stay while they, the copies and the attempts' reservations fit in this.
    pub(crate) lendable_bytes: u64,
    /// For segments on their way between this worker's disk and the store.
    pub(crate) transfer_bytes: u64,
    /// For the last segments of attempts that have returned their grants.
    pub(crate) flush_bytes: u64,
    /// For the index of the copies.
    pub(crate) index_bytes: u64,
    /// Copies of exchange data stay in memory while they and the attempts' reservations fit in this.
    pub(crate) attempts_and_copies_bytes: u64,
    pub(crate) drop_line_bytes: u64,
    stop_line_bytes: u64,
    wait_line_bytes: u64,
}

impl Budget {
    pub(crate) fn divide(bytes: u64, set_aside_bytes: u64) -> Result<Self> {
        let least_bytes = MINIMUM_MEMORY_BYTES + 2 * set_aside_bytes;
        if bytes < least_bytes {
            let message = format!("a worker needs at least {} MiB of memory", least_bytes / MIB);
            return Err(ErrorKind::Configuration.with(message));
        }
        // Above the wait line is room for what never waits: the I/O threads, stacks and code.
        let wait_line_bytes = bytes - 8 * MIB - bytes / 64;
        let stop_line_bytes = wait_line_bytes - bytes / 32;
        let usable = stop_line_bytes - CODE_BYTES - set_aside_bytes;
        Ok(Self {
            // The rest is for what attempts hold without reserving it, and for free pages kept for reuse.
            grantable_bytes: usable * 3 / 4,
            cache_bytes: usable / 12,
            column_cache_bytes: usable / 2,
            lendable_bytes: usable * 7 / 8,
            transfer_bytes: usable / 24,
            flush_bytes: usable / 12,
            index_bytes: bytes / 64,
            attempts_and_copies_bytes: usable * 5 / 8,
            drop_line_bytes: wait_line_bytes.midpoint(bytes),
            stop_line_bytes,
            wait_line_bytes,
        })
    }
}
