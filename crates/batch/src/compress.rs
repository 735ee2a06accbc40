//! Drops the values whose flag is not set, puts values back at the rows whose flag is, and repeats them for runs.
//!
//! All move 32 bytes at a time by a permutation that the flags pick from a table, so no branch depends on a flag.

use arrow::array::{AsArray, BooleanArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::util::bit_chunk_iterator::BitChunks;
use bytemuck::Pod;

use crate::flags::only_if_any;

const LANES: usize = 8;
/// Values are picked one by one if fewer than one in this many are flagged.
const SPARSE: usize = 16;

type Vector = [u32; LANES];
type Permutations = [[u8; LANES]; 256];

#[derive(Clone, Copy)]
enum Movement {
    Compress,
    Expand,
    Repeat,
}

static COMPRESSING: [Permutations; 3] = tables(Movement::Compress);
static EXPANDING: [Permutations; 3] = tables(Movement::Expand);
static REPEATING: [Permutations; 3] = tables(Movement::Repeat);

/// The tables for values of one, two and four lanes.
const fn tables(movement: Movement) -> [Permutations; 3] {
    [permutations(1, movement), permutations(2, movement), permutations(4, movement)]
}

/// A lane with this source is filled with zero.
const NO_SOURCE: u8 = u8::MAX;

/// For each set of flags, the lane that each lane of the result comes from.
const fn permutations(value_lanes: usize, movement: Movement) -> Permutations {
    let mut table = [[NO_SOURCE; LANES]; 256];
    let mut flags = 0;
    while flags < table.len() {
        let mut packed_lane = 0;
        let mut lane = 0;
        while lane < LANES {
            let is_set = flags >> (lane / value_lanes) & 1 == 1;
            match (movement, is_set) {
                (Movement::Compress, true) => table[flags][packed_lane] = lane as u8,
                (Movement::Expand | Movement::Repeat, true) => table[flags][lane] = packed_lane as u8,
                (Movement::Repeat, false) => table[flags][lane] = (packed_lane + lane % value_lanes) as u8,
                (Movement::Compress | Movement::Expand, false) => {}
            }
            packed_lane += is_set as usize;
            lane += 1;
        }
        flags += 1;
    }
    table
}

/// The values whose flag is set. A value takes 4, 8 or 16 bytes.
pub fn compress<T: Pod>(values: &[T], flags: &BooleanBuffer) -> Vec<T> {
    assert_eq!(values.len(), flags.len());
    let count = flags.count_set_bits();
    let mut kept = Vec::with_capacity(count + LANES);
    // SAFETY: there is a value for each flag, and room for the flagged ones and a vector more. That many are written.
    unsafe {
        move_flagged(values.as_ptr(), flags, count, kept.as_mut_ptr());
        kept.set_len(count);
    }
    kept
}

/// Like [`compress`], without a second buffer.
pub fn compress_in_place<T: Pod>(values: &mut Vec<T>, flags: &BooleanBuffer) {
    assert_eq!(values.len(), flags.len());
    let count = flags.count_set_bits();
    let start = values.as_mut_ptr();
    // SAFETY: there is a value for each flag, and the target is the source.
    unsafe { move_flagged(start, flags, count, start) };
    values.truncate(count);
}

/// # Safety
/// `source` must have a value for each flag. `target` must equal it, or have room for the `count` flagged values and a
/// vector more. No write reaches beyond the values that have been read by then.
unsafe fn move_flagged<T: Pod>(
    mut source: *const T,
    flags: &BooleanBuffer,
    count: usize,
    mut target: *mut T,
) {
    let table = &COMPRESSING[table_of::<T>()];
    let step = size_of::<Vector>() / size_of::<T>();
    let whole_words = if count * SPARSE < flags.len() { 0 } else { flags.len() / 64 };
    for word in flags.bit_chunks().iter().take(whole_words) {
        for index in 0..64 / step {
            let flags = (word >> (index * step)) as usize % (1 << step);
            // SAFETY: the source advances by a value for each flag, and the target for each that is set.
            unsafe {
                let moved = permuted(source.cast::<Vector>().read_unaligned(), &table[flags]);
                target.cast::<Vector>().write_unaligned(moved);
                source = source.add(step);
                target = target.add(flags.count_ones() as usize);
            }
        }
    }
    let rest = flags.slice(64 * whole_words, flags.len() - 64 * whole_words);
    for (position, row) in rest.set_indices().enumerate() {
        // SAFETY: the pointers have advanced past exactly the rows before `rest`.
        unsafe { target.add(position).write(source.add(row).read()) };
    }
}

/// Puts `values` at the rows whose flag is set, and zero at the others. A value takes 4, 8 or 16 bytes.
pub fn expand<T: Pod>(values: Vec<T>, flags: &BooleanBuffer) -> Vec<T> {
    let mut rows = Vec::with_capacity(flags.len());
    distribute(&mut rows, &values, &flags.bit_chunks(), &EXPANDING[table_of::<T>()]);
    rows
}

/// Appends `count` rows. Each gets the current one of `values`, and a row whose bit is set moves on to the next.
/// Rows beyond the last value get that again, or zero if there is none. A value takes 4, 8 or 16 bytes.
pub fn extend_repeated<T: Pod>(rows: &mut Vec<T>, values: &[T], bitmap: &[u8], count: usize) {
    distribute(rows, values, &BitChunks::new(bitmap, 0, count), &REPEATING[table_of::<T>()]);
}

/// Appends a row for each flag. Each flag that is set uses up a value.
fn distribute<T: Pod>(rows: &mut Vec<T>, mut values: &[T], flags: &BitChunks, table: &Permutations) {
    rows.reserve(64 * flags.chunk_len() + flags.remainder_len());
    // The last values are read from a padded copy.
    let mut padded = [values.last().copied().unwrap_or_else(T::zeroed); 128];
    let mut words = flags.iter();
    while let Some(window) = values.first_chunk()
        && let Some(word) = words.next()
    {
        append_word(rows, window, word, table);
        values = &values[word.count_ones() as usize..];
    }
    let rest = &values[..values.len().min(64)];
    padded[..rest.len()].copy_from_slice(rest);
    let window_at = |used: usize| padded[used.min(64)..].first_chunk().expect("the padding is a window long");
    let mut used = 0;
    for word in words {
        append_word(rows, window_at(used), word, table);
        used += word.count_ones() as usize;
    }
    let mut last = Vec::with_capacity(64);
    append_word(&mut last, window_at(used), flags.remainder_bits(), table);
    rows.extend_from_slice(&last[..flags.remainder_len()]);
}

/// Appends 64 rows, for which there must be capacity.
#[inline(always)]
fn append_word<T: Pod>(rows: &mut Vec<T>, window: &[T; 64], word: u64, table: &Permutations) {
    let step = size_of::<Vector>() / size_of::<T>();
    let target = rows.spare_capacity_mut()[..64].as_mut_ptr().cast::<Vector>();
    let mut source = window.as_ptr();
    // SAFETY: the vectors that are written cover the 64 rows exactly. The source never advances further than the target.
    unsafe {
        for index in 0..64 / step {
            let flags = (word >> (index * step)) as usize % (1 << step);
            target
                .add(index)
                .write_unaligned(permuted(source.cast::<Vector>().read_unaligned(), &table[flags]));
            source = source.add(flags.count_ones() as usize);
        }
        rows.set_len(rows.len() + 64);
    }
}

/// The nulls among the rows whose flag is set, if there are any.
pub fn filter_nulls(nulls: Option<&NullBuffer>, flags: &BooleanBuffer) -> Option<NullBuffer> {
    let valid = BooleanArray::from(nulls?.inner().clone());
    let kept = arrow::compute::filter(&valid, &flags.clone().into()).expect("there is a flag for each row");
    only_if_any(Some(NullBuffer::new(kept.as_boolean().values().clone())))
}

fn table_of<T>() -> usize {
    const { assert!(matches!(size_of::<T>(), 4 | 8 | 16)) };
    (size_of::<T>() / size_of::<u32>()).ilog2() as usize
}

#[cfg(all(target_arch = "x86_64", target_feature = "avx2"))]
#[inline(always)]
fn permuted(input: Vector, sources: &[u8; LANES]) -> Vector {
    use std::arch::x86_64::*;
    // SAFETY: this is compiled only for processors that have these instructions, and they touch no memory.
    unsafe {
        let sources = _mm256_cvtepi8_epi32(_mm_cvtsi64_si128(i64::from_le_bytes(*sources)));
        let moved = _mm256_permutevar8x32_epi32(bytemuck::cast(input), sources);
        bytemuck::cast(_mm256_andnot_si256(_mm256_srai_epi32::<31>(sources), moved))
    }
}

#[cfg(not(all(target_arch = "x86_64", target_feature = "avx2")))]
#[inline(always)]
fn permuted(input: Vector, sources: &[u8; LANES]) -> Vector {
    sources.map(|source| input.get(usize::from(source)).copied().unwrap_or(0))
}
