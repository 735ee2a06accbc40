//! Drops the values whose flag is not set, and puts values back at the rows whose flag is.
//!
//! Both move 32 bytes at a time by a permutation that the flags pick from a table, so no branch depends on a flag.

use arrow::array::{AsArray, BooleanArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use bytemuck::{Pod, cast_slice, cast_slice_mut};

use crate::flags::only_if_any;

const LANES: usize = 8;
/// Values are picked one by one if fewer than one in this many are flagged.
const SPARSE: usize = 16;

type Vector = [u32; LANES];
type Permutations = [[u8; LANES]; 256];

/// For values of one, two and four lanes.
static COMPRESSING: [Permutations; 3] = [permutations(1, true), permutations(2, true), permutations(4, true)];
static EXPANDING: [Permutations; 3] =
    [permutations(1, false), permutations(2, false), permutations(4, false)];

/// A lane with this source is filled with zero.
const NO_SOURCE: u8 = u8::MAX;

/// For each set of flags, the lane that each lane of the result comes from.
const fn permutations(value_lanes: usize, compresses: bool) -> Permutations {
    let mut table = [[NO_SOURCE; LANES]; 256];
    let mut flags = 0;
    while flags < table.len() {
        let mut packed_lane = 0;
        let mut lane = 0;
        while lane < LANES {
            if flags >> (lane / value_lanes) & 1 == 1 {
                let (target, source) = if compresses { (packed_lane, lane) } else { (lane, packed_lane) };
                table[flags][target] = source as u8;
                packed_lane += 1;
            }
            lane += 1;
        }
        flags += 1;
    }
    table
}

/// The values whose flag is set. A value takes 4, 8 or 16 bytes.
pub fn compress<T: Pod>(values: &[T], flags: &BooleanBuffer) -> Vec<T> {
    let count = flags.count_set_bits();
    let mut kept = Vec::with_capacity(count + LANES);
    if count * SPARSE < values.len() {
        kept.extend(flags.set_indices().map(|row| values[row]));
        return kept;
    }
    kept.resize(count + LANES, T::zeroed());
    let table = &COMPRESSING[table_of::<T>()];
    let step = size_of::<Vector>() / size_of::<T>();
    let (blocks, rest) = values.as_chunks::<64>();
    let mut end = 0;
    for (block, word) in blocks.iter().zip(flags.bit_chunks()) {
        for (index, values) in block.chunks_exact(step).enumerate() {
            let flags = (word >> (index * step)) as usize % (1 << step);
            permute(values, &table[flags], &mut kept[end..end + step]);
            end += flags.count_ones() as usize;
        }
    }
    kept.truncate(end);
    kept.extend(
        (values.len() - rest.len()..values.len()).filter(|&row| flags.value(row)).map(|row| values[row]),
    );
    kept
}

/// Puts `values` at the rows whose flag is set, and zero at the others. A value takes 4, 8 or 16 bytes.
pub fn expand<T: Pod>(mut values: Vec<T>, flags: &BooleanBuffer) -> Vec<T> {
    let table = &EXPANDING[table_of::<T>()];
    let step = size_of::<Vector>() / size_of::<T>();
    values.reserve_exact(step);
    values.resize(values.len() + step, T::zeroed());
    let mut rows = vec![T::zeroed(); flags.len().next_multiple_of(64)];
    let mut next = 0;
    for (block, word) in rows.as_chunks_mut::<64>().0.iter_mut().zip(flags.bit_chunks().iter_padded()) {
        for (index, rows) in block.chunks_exact_mut(step).enumerate() {
            let flags = (word >> (index * step)) as usize % (1 << step);
            permute(&values[next..next + step], &table[flags], rows);
            next += flags.count_ones() as usize;
        }
    }
    rows.truncate(flags.len());
    rows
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

/// Both slices are as long as a vector.
#[inline(always)]
fn permute<T: Pod>(input: &[T], sources: &[u8; LANES], output: &mut [T]) {
    let input: Vector = bytemuck::pod_read_unaligned(cast_slice(input));
    cast_slice_mut::<T, u8>(output).copy_from_slice(cast_slice(&permuted(input, sources)));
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
