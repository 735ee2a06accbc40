//! Keeps the column buffers that an attempt has just freed, for its next batch.
//!
//! jemalloc's own thread cache ends at 32 KiB, and a batch's columns are larger. Each would take several locks and a
//! search among free extents, both to allocate and to free. The blocks that are kept here still count as allocated,
//! so the ceiling sees them. `journal/encoded-batches.md` has the measurements.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::ptr::null_mut;

use tikv_jemallocator::Jemalloc;

const KEPT_SIZES: RangeInclusive<usize> = (16 << 10) + 1..=256 << 10;
/// jemalloc rounds such sizes up to a multiple of this anyway.
const SIZE_STEP_BYTES: usize = 4 << 10;
const MAX_BLOCKS: usize = 32;
const MAX_BYTES: usize = 1 << 20;

thread_local! {
    /// This has no destructor, since the allocator is also called while a thread's locals are destroyed.
    static FREED: RefCell<FreedBlocks> = const {
        RefCell::new(FreedBlocks { is_open: false, blocks: [(null_mut(), Layout::new::<()>()); MAX_BLOCKS], count: 0, bytes: 0 })
    };
}

struct FreedBlocks {
    is_open: bool,
    /// The first `count` are blocks of jemalloc's that nobody else owns, oldest first.
    blocks: [(*mut u8, Layout); MAX_BLOCKS],
    count: usize,
    bytes: usize,
}

impl FreedBlocks {
    fn remove(&mut self, index: usize) -> (*mut u8, Layout) {
        let (pointer, layout) = self.blocks[index];
        self.blocks.copy_within(index + 1..self.count, index);
        self.count -= 1;
        self.bytes -= layout.size();
        (pointer, layout)
    }

    fn free_oldest(&mut self) {
        let (pointer, layout) = self.remove(0);
        // SAFETY: `free` was given this block with this layout, and it has not been handed out since.
        unsafe { Jemalloc.dealloc(pointer, layout) }
    }
}

/// Recycles this thread's buffers while `work` runs, and frees them afterwards.
pub(super) fn during<T>(work: impl FnOnce() -> T) -> T {
    struct Close;
    impl Drop for Close {
        fn drop(&mut self) {
            FREED.with_borrow_mut(|freed| {
                freed.is_open = false;
                while freed.count > 0 {
                    freed.free_oldest();
                }
            });
        }
    }
    FREED.with_borrow_mut(|freed| freed.is_open = true);
    let _close = Close;
    work()
}

/// The layout that jemalloc is given for a request, on any thread. Similar requests then can use each other's blocks.
#[inline]
pub(super) fn rounded(layout: Layout) -> Layout {
    if !KEPT_SIZES.contains(&layout.size()) {
        return layout;
    }
    Layout::from_size_align(layout.size().next_multiple_of(SIZE_STEP_BYTES), layout.align()).unwrap_or(layout)
}

/// The block of exactly this layout that was freed last, which is the likeliest to be in the processor's cache.
#[inline]
pub(super) fn take(layout: Layout) -> Option<*mut u8> {
    if !KEPT_SIZES.contains(&layout.size()) {
        return None;
    }
    FREED.with_borrow_mut(|freed| {
        let index = freed.blocks[..freed.count].iter().rposition(|&(_, kept)| kept == layout)?;
        Some(freed.remove(index).0)
    })
}

/// # Safety
/// The caller must own a block that jemalloc allocated with this layout.
#[inline]
pub(super) unsafe fn free(pointer: *mut u8, layout: Layout) {
    if !KEPT_SIZES.contains(&layout.size()) || !FREED.with_borrow(|freed| freed.is_open) {
        // SAFETY: the caller vouches for the block.
        return unsafe { Jemalloc.dealloc(pointer, layout) };
    }
    FREED.with_borrow_mut(|freed| {
        while freed.count == MAX_BLOCKS || freed.bytes + layout.size() > MAX_BYTES {
            freed.free_oldest();
        }
        freed.blocks[freed.count] = (pointer, layout);
        freed.count += 1;
        freed.bytes += layout.size();
    });
}

#[cfg(test)]
mod tests {
    use super::super::{allocator::Allocator, jemalloc::balance_of_this_thread};
    use super::*;

    #[test]
    fn freed_blocks_come_back_zeroed_on_request_and_are_bounded() {
        let layout = |bytes| Layout::from_size_align(bytes, 8).unwrap();
        let before = balance_of_this_thread();
        // SAFETY: each block is used within its size, and freed once with its latest layout.
        during(|| unsafe {
            let first = Allocator.alloc(layout(65_000));
            first.write_bytes(7, 65_000);
            Allocator.dealloc(first, layout(65_000));
            let second = Allocator.alloc_zeroed(layout(65_536));
            assert_eq!(first, second);
            assert!(std::slice::from_raw_parts(second, 65_536).iter().all(|&byte| byte == 0));
            Allocator.dealloc(Allocator.realloc(second, layout(65_536), 99_999), layout(99_999));

            for bytes in (1..300_000).step_by(1000) {
                Allocator.dealloc(Allocator.alloc(layout(bytes)), layout(bytes));
            }
            let kept_bytes = (balance_of_this_thread() - before) as usize;
            assert!((MAX_BYTES / 2..=MAX_BYTES * 5 / 4).contains(&kept_bytes));
        });
        assert_eq!(balance_of_this_thread(), before);
    }
}
