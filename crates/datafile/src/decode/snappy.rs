//! Decompresses a page of Snappy, which is most other programs' default codec.
//!
//! A page is a series of short elements, each a literal or a copy of earlier output. Which comes next cannot be
//! predicted, and the `snap` crate branches on it. As in Google's C++ library, the usual elements here all take the same
//! instructions. `journal/snappy.md` has the measurements, and the tests compare this with the crate.

use std::hint::select_unpredictable;
use std::mem::MaybeUninit;

const LITERAL: usize = 0;
/// A literal whose tag says more than this has its length in the bytes that follow.
const LONGEST_SHORT_LITERAL: usize = 60;
/// No copy is longer, and nor is a short literal.
const STEP_BYTES: usize = 64;

type HalfStep = MaybeUninit<[u8; STEP_BYTES / 2]>;

/// What an element's first byte says.
#[derive(Clone, Copy)]
struct Tag {
    length: u8,
    /// A copy's offset is these bits, and the masked ones of the bytes that follow.
    high_offset: u16,
    offset_mask: u32,
}

static TAGS: [Tag; 256] = {
    let mut tags = [Tag { length: 0, high_offset: 0, offset_mask: 0 }; 256];
    let mut byte = 0;
    while byte < tags.len() {
        let upper = (byte >> 2) as u8;
        tags[byte] = match byte & 3 {
            LITERAL => Tag { length: upper + 1, high_offset: 0, offset_mask: 0 },
            1 => Tag { length: 4 + (upper & 7), high_offset: (upper as u16 >> 3) << 8, offset_mask: 0xff },
            2 => Tag { length: upper + 1, high_offset: 0, offset_mask: 0xffff },
            _ => Tag { length: upper + 1, high_offset: 0, offset_mask: u32::MAX },
        };
        byte += 1;
    }
    tags
};

/// Replaces the bytes of `page`, and returns how many it has. `None` if `stored` is damaged, or needs more capacity.
pub(super) fn decompress(stored: &[u8], page: &mut Vec<u8>) -> Option<usize> {
    let length = snap::raw::decompress_len(stored).ok().filter(|&length| length <= page.capacity())?;
    let mut rest = &stored[stored.iter().position(|&byte| byte < 0x80)? + 1..];
    page.clear();
    while !rest.is_empty() {
        rest = add_usual_elements(rest, page, length);
        if !rest.is_empty() {
            rest = add_element(rest, page, length)?;
        }
    }
    (page.len() == length).then_some(length)
}

/// Stops near the end of either side, or before an element that is long, damaged or overlaps itself. Returns the rest.
#[inline(always)]
fn add_usual_elements<'a>(stored: &'a [u8], page: &mut Vec<u8>, page_bytes: usize) -> &'a [u8] {
    assert!(page_bytes <= page.capacity());
    let (output, mut written, mut read) = (page.as_mut_ptr(), page.len(), 0);
    while read + STEP_BYTES < stored.len() && written + STEP_BYTES <= page_bytes {
        // SAFETY: a tag and a whole step are left to read.
        let (byte, following) = unsafe {
            let element = stored.as_ptr().add(read);
            (usize::from(*element), element.add(1))
        };
        // SAFETY: a step has more than four bytes.
        let word = u32::from_le_bytes(unsafe { following.cast::<[u8; 4]>().read() });
        let (kind, tag) = (byte & 3, TAGS[byte]);
        let (length, offset) =
            (usize::from(tag.length), (word & tag.offset_mask) as usize + usize::from(tag.high_offset));
        let is_literal = kind == LITERAL;
        let longest = select_unpredictable(is_literal, LONGEST_SHORT_LITERAL, offset);
        if (length > longest) | (offset > written) | (kind == 3) {
            break;
        }
        // SAFETY: a step fits after `following` and after `written`, and so after any earlier place in the output.
        // The first `length` bytes of the source have been written. Others are moved without being looked at.
        unsafe {
            let target = output.add(written);
            let source = select_unpredictable(is_literal, following, target.sub(offset)).cast::<HalfStep>();
            target.cast::<HalfStep>().write(source.read());
            if length > size_of::<HalfStep>() {
                target.cast::<HalfStep>().add(1).write(source.add(1).read());
            }
        }
        written += length;
        read += select_unpredictable(is_literal, (byte >> 2) + 2, kind + 1);
    }
    // SAFETY: each element has written the bytes that it added to the count.
    unsafe { page.set_len(written) };
    &stored[read..]
}

/// Adds one element of any kind, and returns what follows it.
#[inline(always)]
fn add_element<'a>(mut stored: &'a [u8], page: &mut Vec<u8>, page_bytes: usize) -> Option<&'a [u8]> {
    let byte = usize::from(*stored.split_off_first()?);
    let (kind, tag, room) = (byte & 3, TAGS[byte], page_bytes - page.len());
    let mut number = |bytes: usize| {
        Some(stored.split_off(..bytes)?.iter().rev().fold(0, |number, &byte| number << 8 | usize::from(byte)))
    };
    let length = usize::from(tag.length);
    if kind == LITERAL {
        let length =
            if length > LONGEST_SHORT_LITERAL { number(length - LONGEST_SHORT_LITERAL)? + 1 } else { length };
        page.extend_from_slice(stored.split_off(..length).filter(|_| length <= room)?);
        return Some(stored);
    }
    let offset = number(1 << (kind - 1))? + usize::from(tag.high_offset);
    let start = page.len().checked_sub(offset).filter(|_| offset > 0 && length <= room)?;
    let end = page.len() + length;
    // A copy that overlaps itself repeats a pattern, which doubles with each step.
    while page.len() < end {
        let count = (page.len() - start).min(end - page.len());
        match page[start..].len() <= size_of::<HalfStep>() && page.len() + size_of::<HalfStep>() <= page_bytes
        {
            // SAFETY: half a step fits after the page's end, and so after `start`. Its first `count` bytes have been written.
            true => unsafe {
                let output = page.as_mut_ptr();
                output.add(page.len()).cast::<HalfStep>().write(output.add(start).cast::<HalfStep>().read());
                page.set_len(page.len() + count);
            },
            false => page.extend_from_within(start..start + count),
        }
    }
    Some(stored)
}
