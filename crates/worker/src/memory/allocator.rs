//! jemalloc, behind a gate.
//!
//! Each thread spends a small allowance, and asks the ceiling for another when it runs out. Frees
//! are not counted, and need not be: resident memory cannot have grown by more than was allocated
//! since it was last measured. So the usual cost is one thread-local subtraction.
//!
//! A coordinator has no ceiling. There it is the work of statements that is held up: see [`crossdock_resources::blocking`].

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use tikv_jemallocator::Jemalloc;

use super::recycling::{self, rounded};
use super::{ceiling, jemalloc};

const ALLOWANCE_BYTES: usize = 256 << 10;

thread_local! {
    static ALLOWANCE: Cell<usize> = const { Cell::new(ALLOWANCE_BYTES) };
}

/// For threads that allocate little and must never wait.
pub(crate) fn exempt_this_thread() {
    ALLOWANCE.set(usize::MAX);
}

/// The global allocator of a process that may become a worker or a coordinator. In any other, the gate stays open.
pub struct Allocator;

#[inline]
fn gated(bytes: usize, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
    if let Some(left) = ALLOWANCE.get().checked_sub(bytes) {
        ALLOWANCE.set(left);
        return allocate();
    }
    // Renewed first, so that anything which the ceiling itself allocates cannot come back to it.
    ALLOWANCE.set(ALLOWANCE_BYTES);
    crossdock_resources::admit_allocation(bytes, jemalloc::balance_of_this_thread);
    let _admission = ceiling::admit(bytes as u64 + ALLOWANCE_BYTES as u64);
    allocate()
}

// SAFETY: every block is jemalloc's, and its layout is rounded up in the same way in every call. A recycled block has
// exactly that layout. The gate only delays a call, and does not unwind.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let layout = rounded(layout);
        if let Some(block) = recycling::take(layout) {
            return block;
        }
        // SAFETY: the caller keeps the contract, which is the same.
        gated(layout.size(), || unsafe { Jemalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let layout = rounded(layout);
        if let Some(block) = recycling::take(layout) {
            // SAFETY: the block has this size.
            unsafe { block.write_bytes(0, layout.size()) };
            return block;
        }
        // SAFETY: as for `alloc`.
        gated(layout.size(), || unsafe { Jemalloc.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller vouches that this is a valid layout.
        let new_size = rounded(unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) }).size();
        // SAFETY: as for `alloc`. The whole new size is counted, since the block may be copied.
        gated(new_size, || unsafe { Jemalloc.realloc(pointer, rounded(layout), new_size) })
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as for `alloc`.
        unsafe { recycling::free(pointer, rounded(layout)) }
    }
}
