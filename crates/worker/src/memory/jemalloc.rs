//! jemalloc's settings, and the few of its controls that we use.

use std::ffi::c_uint;
use std::ptr::null_mut;

use crossdock_protocol::{Error, ErrorKind, Result};
use tikv_jemalloc_ctl::{epoch, raw, stats};

/// A page fault costs more than filling the page, so freed pages are kept for reuse: large blocks
/// too (`oversize_threshold`), and a large free block may be split for a small request
/// (`lg_extent_max_active_fit`). One background thread returns those unused for two minutes.
#[unsafe(export_name = "malloc_conf")]
static SETTINGS: &u8 = &c"background_thread:true,max_background_threads:1,narenas:4,\
    oversize_threshold:0,lg_extent_max_active_fit:63,dirty_decay_ms:120000"
    .to_bytes_with_nul()[0];

/// Everything that jemalloc has handed out or keeps for reuse. Brings all statistics up to date.
pub(super) fn resident_bytes() -> u64 {
    epoch::advance().and_then(|_| stats::resident::read()).unwrap_or(0) as u64
}

/// All that this thread has allocated, less all that it has freed.
pub(super) fn balance_of_this_thread() -> i64 {
    // SAFETY: these controls' values are each a `uint64_t`.
    let count = |name: &[u8]| unsafe { raw::read::<u64>(name) }.unwrap_or(0);
    count(b"thread.allocated\0").wrapping_sub(count(b"thread.deallocated\0")) as i64
}

/// Gives about `bytes` of free pages back to the kernel, or all if there are fewer. Call [`resident_bytes`] first.
/// The shared arena goes last, since the copies of a running query are about to need its pages.
pub(super) fn purge(bytes: u64) {
    // SAFETY: this control's value is an `unsigned`.
    let count: c_uint = unsafe { raw::read(b"arenas.narenas\0") }.unwrap_or(0);
    let mut purged_bytes = 0;
    for arena in (0..count).rev().map(Arena) {
        if purged_bytes >= bytes {
            return;
        }
        purged_bytes += arena.bytes_of("pdirty");
        let name = format!("arena.{}.purge\0", arena.0);
        // SAFETY: the name ends with a zero, and this control takes and gives no value.
        unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr().cast(), null_mut(), null_mut(), null_mut(), 0) };
    }
}

/// One arena cannot use another's free pages. The I/O threads allocate all copies and downloads, in shares that differ
/// from query to query, so they use the same arena.
pub(crate) fn use_shared_arena() {
    // A failure only wastes some memory.
    Arena(0).bind_this_thread().ok();
}

pub(super) struct Arena(c_uint);

impl Arena {
    pub(super) fn create() -> Result<Self> {
        // SAFETY: this control's value is an `unsigned`.
        unsafe { raw::read(b"arenas.create\0") }.map(Self).map_err(failed)
    }

    pub(super) fn bind_this_thread(&self) -> Result<()> {
        // SAFETY: this control's value is an `unsigned`.
        unsafe { raw::write(b"thread.arena\0", self.0) }.map_err(failed)
    }

    /// As of the last call to [`resident_bytes`].
    pub(super) fn active_bytes(&self) -> u64 {
        self.bytes_of("pactive")
    }

    fn bytes_of(&self, page_count: &str) -> u64 {
        let name = format!("stats.arenas.{}.{page_count}\0", self.0);
        // SAFETY: this control's value is a `size_t`.
        let pages: usize = unsafe { raw::read(name.as_bytes()) }.unwrap_or(0);
        (pages * rustix::param::page_size()) as u64
    }
}

fn failed(error: tikv_jemalloc_ctl::Error) -> Error {
    ErrorKind::Internal.with(format!("cannot set up an attempt's memory: {error}"))
}
