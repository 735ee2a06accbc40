//! A decoded column chunk, in the form in which the column cache keeps it.
//!
//! A chunk is cut into pieces of one batch each, which keep the encoding that the decoder gave them. Integers and
//! dictionary codes are bit-packed against the piece's least value, so any row can be read without the others.
//! Everything else stays as it is, and is shared with the scan's batches.

use std::sync::Arc;

use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::DataType;
use crossdock_batch::{
    Bounds, Column, Entries, Integers, Step, Template, Values, Width, compress, filter_nulls, map_pairs,
    map_values, take_nulls, update_values,
};
use crossdock_exchange::block::own_strings;
use crossdock_plan::BATCH_ROWS;
use crossdock_protocol::Result;

use crate::bit_packing::{self, GROUP};
use crate::rows::Rows;

/// What a chunk costs apart from its pieces, with its place in the cache's table.
const CHUNK_OVERHEAD_BYTES: usize = 256;
const MAX_ROUNDING_BYTES: usize = 6 << 10;
const CACHE_LINE_BYTES: usize = 64;
/// Values are picked out one by one if fewer than one in this many are wanted.
const SPARSE: usize = 8;
/// Wider values stay as they are, and so need not be copied to be read.
const MAX_PACKED_BITS: u32 = 52;

#[derive(Default)]
pub(crate) struct PackedChunk {
    /// Each but the last has [`BATCH_ROWS`] rows.
    pieces: Vec<Piece>,
    /// The bits of all packed pieces. Allocated apart, they would take a fifth more.
    bits: Vec<u8>,
    rows: usize,
    /// What the pieces take besides.
    bytes: usize,
    /// The id of the latest dictionary. Pieces share it, so it is counted once.
    counted_entries: Option<u64>,
}

enum Piece {
    Shared(Column),
    Packed(Packed),
}

/// Each value is held as its distance from the lower bound, counted in steps.
struct Packed {
    /// The distances' low 32 bits, or as few as they have.
    low: Words,
    /// Their other bits, if they have any.
    high: Option<Words>,
    bounds: Bounds,
    step: u64,
    nulls: Option<NullBuffer>,
    meaning: Meaning,
}

/// Numbers of `width` bits each.
struct Words {
    width: usize,
    /// Where they begin in the chunk's bits.
    first_byte: usize,
}

/// What packed integers stand for.
enum Meaning {
    Values(DataType),
    Digits(Arc<Template>),
    Codes(Arc<Entries>),
}

impl PackedChunk {
    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn bytes(&self) -> usize {
        CHUNK_OVERHEAD_BYTES + self.pieces.capacity() * size_of::<Piece>() + self.bits.capacity() + self.bytes
    }

    /// Adds the next [`BATCH_ROWS`] rows, or the last of `all_rows`.
    pub fn push(&mut self, column: Column, all_rows: usize) -> Result<()> {
        assert!(self.rows.is_multiple_of(BATCH_ROWS) && column.len() <= BATCH_ROWS);
        if let Column::Dictionary(dictionary) = &column {
            let entries = dictionary.entries();
            if self.counted_entries.replace(entries.id()) != Some(entries.id()) {
                self.bytes += entries.column().memory_bytes();
            }
        }
        self.rows += column.len();
        let piece = Piece::of(column, &mut self.bits)?;
        self.bytes += piece.bytes();
        self.pieces.push(piece);
        if self.rows == all_rows {
            self.bits.shrink_to_fit();
        } else if self.pieces.len() == 1 {
            // The other pieces are likely to be about as wide.
            self.bits.reserve_exact(self.bits.len() * (all_rows / BATCH_ROWS) * 9 / 8);
        }
        Ok(())
    }

    pub fn read(&self, rows: &Rows) -> Result<Column> {
        let end = rows.first + rows.count;
        let pieces = rows.first / BATCH_ROWS..end.div_ceil(BATCH_ROWS);
        if pieces.len() == 1 {
            return self.pieces[pieces.start].read(&self.bits, rows);
        }
        let part = |piece: usize| {
            let first = rows.first.max(piece * BATCH_ROWS);
            let count = end.min((piece + 1) * BATCH_ROWS) - first;
            let wanted = rows.wanted().map(|wanted| wanted.slice(first - rows.first, count));
            self.pieces[piece].read(&self.bits, &Rows::new(first, count, wanted))
        };
        Column::concat(&pieces.map(part).collect::<Result<Vec<_>>>()?)
    }
}

impl Piece {
    fn of(column: Column, bits: &mut Vec<u8>) -> Result<Self> {
        let column = match column {
            Column::Flat(array) => Column::narrow_if_possible(array),
            encoded => encoded,
        };
        let packed = match &column {
            Column::Narrow(narrow) => {
                Packed::of_integers(narrow.integers(), Meaning::Values(column.data_type().clone()), bits)
            }
            Column::Templated(templated) => {
                Packed::of_integers(templated.numbers(), Meaning::Digits(templated.template().clone()), bits)
            }
            Column::Dictionary(dictionary) => {
                // A Parquet dictionary has fewer than 2^31 entries.
                let codes: &[i32] = bytemuck::cast_slice(dictionary.codes());
                let meaning = Meaning::Codes(dictionary.entries().clone());
                Packed::of(codes, Bounds::of(codes), Step::ONE, dictionary.nulls(), meaning, bits)
            }
            // Strings may keep a whole page or dictionary alive.
            Column::Flat(array) if column.flat_bytes() < column.memory_bytes() / 4 * 3 => {
                return Ok(Self::Shared(own_strings(array.clone())?.into()));
            }
            Column::Flat(_) | Column::Constant(_) | Column::Uuids(_) => None,
        };
        Ok(packed.map_or(Self::Shared(column), Self::Packed))
    }

    /// This allows for the allocator's rounding.
    fn bytes(&self) -> usize {
        let bytes = match self {
            Self::Shared(column) => column.memory_bytes(),
            Self::Packed(packed) => packed.nulls.as_ref().map_or(0, |nulls| nulls.buffer().capacity()),
        };
        bytes + (bytes / 8).min(MAX_ROUNDING_BYTES)
    }

    /// The rows lie within this piece.
    fn read(&self, bits: &[u8], rows: &Rows) -> Result<Column> {
        let start = rows.first % BATCH_ROWS;
        match (self, rows.wanted()) {
            (Self::Shared(column), None) => Ok(column.slice(start, rows.count)),
            (Self::Shared(column), _) if is_sparse(rows) => {
                column.slice(start, rows.count).take(rows.wanted_rows())
            }
            (Self::Shared(column), Some(wanted)) => column.slice(start, rows.count).filter(wanted),
            (Self::Packed(packed), _) => Ok(packed.read(bits, start, rows)),
        }
    }
}

fn is_sparse(rows: &Rows) -> bool {
    rows.wanted_count() < rows.count / SPARSE
}

impl Packed {
    fn of_integers(integers: &Integers, meaning: Meaning, bits: &mut Vec<u8>) -> Option<Self> {
        match integers.values() {
            Values::I32(values) => {
                Self::of(values, Bounds::of(values), Step::ONE, integers.nulls(), meaning, bits)
            }
            Values::I64(values) => {
                let bounds = Bounds::of(values);
                Self::of(values, bounds, Step::of(values, bounds), integers.nulls(), meaning, bits)
            }
        }
    }

    /// `None` if the values lie too far apart.
    fn of<T: Width>(
        values: &[T],
        bounds: Bounds,
        step: Step,
        nulls: Option<&NullBuffer>,
        meaning: Meaning,
        bits: &mut Vec<u8>,
    ) -> Option<Self> {
        let full_width = u64::BITS - step.divide(bounds.max.abs_diff(bounds.min)).leading_zeros();
        let mut words_from = |first_bit: u32| {
            let offset = move |value: T| Width::widen(value).wrapping_sub(bounds.min) as u64;
            let words = match step.value {
                1 => map_values(values, move |value| (offset(value) >> first_bit) as u32),
                _ => map_values(values, move |value| (step.divide(offset(value)) >> first_bit) as u32),
            };
            let width = (full_width - first_bit).min(u32::BITS) as usize;
            let first_byte = bits.len();
            bit_packing::pack(width, words, bits);
            Words { width, first_byte }
        };
        (full_width <= MAX_PACKED_BITS).then(|| Self {
            low: words_from(0),
            high: (full_width > u32::BITS).then(|| words_from(u32::BITS)),
            bounds,
            step: step.value,
            nulls: nulls.cloned(),
            meaning,
        })
    }

    fn read(&self, bits: &[u8], start: usize, rows: &Rows) -> Column {
        let nulls = self.read_nulls(start, rows);
        let integers = |nulls| Integers::new(self.read_values(bits, start, rows), nulls, self.bounds);
        match &self.meaning {
            Meaning::Values(data_type) => Column::narrow(data_type.clone(), integers(nulls)),
            Meaning::Digits(template) => Column::templated(template.clone(), integers(nulls)),
            Meaning::Codes(entries) => {
                Column::dictionary(entries.clone(), self.read_truncated(bits, start, rows), nulls)
            }
        }
    }

    fn read_nulls(&self, start: usize, rows: &Rows) -> Option<NullBuffer> {
        let all = self.nulls.as_ref()?;
        // A slice counts its nulls anew.
        let nulls = if rows.count == all.len() { all.clone() } else { all.slice(start, rows.count) };
        match rows.wanted() {
            None => Some(nulls),
            Some(_) if is_sparse(rows) => take_nulls(Some(&nulls), rows.wanted_rows()),
            Some(wanted) => filter_nulls(Some(&nulls), wanted),
        }
    }

    fn read_values(&self, bits: &[u8], start: usize, rows: &Rows) -> Values {
        if self.bounds.fits_i32() {
            return ScalarBuffer::<i32>::from(self.read_truncated(bits, start, rows).into_inner()).into();
        }
        let least = self.bounds.min;
        match self.step {
            1 => self.read_wide(bits, start, rows, move |distance| least.wrapping_add_unsigned(distance)),
            step => self
                .read_wide(bits, start, rows, move |distance| least.wrapping_add_unsigned(distance * step)),
        }
    }

    fn read_wide(&self, bits: &[u8], start: usize, rows: &Rows, value_at: impl Fn(u64) -> i64) -> Values {
        let low = self.low.read(bits, start, rows);
        let Some(high) = &self.high else { return map_values(&low, move |low| value_at(low.into())).into() };
        let join = move |low: u32, high: u32| value_at(u64::from(high) << u32::BITS | u64::from(low));
        map_pairs(&low, &high.read(bits, start, rows), join).into()
    }

    /// The low 32 bits of each value.
    fn read_truncated(&self, bits: &[u8], start: usize, rows: &Rows) -> ScalarBuffer<u32> {
        let mut words = self.low.read(bits, start, rows);
        let least = self.bounds.min as u32;
        let step = self.step as u32;
        if least != 0 || step != 1 {
            update_values(&mut words, move |distance| distance.wrapping_mul(step).wrapping_add(least));
        }
        words.into()
    }
}

impl Words {
    /// The wanted `rows`, the first of which would be number `start`.
    fn read(&self, bits: &[u8], start: usize, rows: &Rows) -> Vec<u32> {
        let bytes = &bits[self.first_byte..];
        self.prefetch(bytes, start, rows);
        if is_sparse(rows) {
            return bit_packing::pick(self.width, bytes, start, rows.wanted_rows());
        }
        let skipped = start % GROUP;
        let mut words = vec![0; (skipped + rows.count).next_multiple_of(GROUP)];
        bit_packing::unpack(self.width, &bytes[start / GROUP * self.width..], words.as_chunks_mut().0);
        words.drain(..skipped);
        words.truncate(rows.count);
        match rows.wanted() {
            Some(wanted) => compress(&words, wanted),
            None => words,
        }
    }

    /// A piece is too short for the processor to fetch ahead by itself.
    fn prefetch(&self, bytes: &[u8], start: usize, rows: &Rows) {
        let lines = (start * self.width / 8..(start + rows.count) * self.width / 8).step_by(CACHE_LINE_BYTES);
        if rows.wanted_count() >= lines.len() {
            lines.for_each(|line| crossdock_keys::prefetch(bytes, line));
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array};
    use arrow::buffer::BooleanBuffer;
    use arrow::compute::filter;
    use crossdock_batch::testing::Scrambler;
    use rand::prelude::*;

    use super::*;

    #[test]
    fn wide_values_and_clocks_take_only_the_bits_that_tell_them_apart() {
        for (least, step, bits) in
            [(7, 1, 33), (-1 << 50, 1, 52), (1 << 50, 1_000_000, 12), (i64::MIN, 1 << 23, 40), (-900, 100, 5)]
        {
            let mut random = StdRng::seed_from_u64(bits);
            let value = |_| least + step * random.random_range(0..1_i64 << bits);
            let values: ArrayRef = Arc::new(Int64Array::from_iter_values((0..BATCH_ROWS).map(value)));
            let mut chunk = PackedChunk::default();
            chunk.push(values.clone().into(), BATCH_ROWS).unwrap();
            assert!(chunk.bytes() < BATCH_ROWS * bits as usize / 8 + 2000, "{bits} bits");
            for stride in [1, 2, 100] {
                let wanted = BooleanBuffer::collect_bool(5000, |row| row % stride == 0);
                let found = chunk.read(&Rows::new(3, 5000, Some(wanted.clone()))).unwrap();
                assert!(found.flatten().unwrap() == filter(&values.slice(3, 5000), &wanted.into()).unwrap());
            }
        }
    }

    #[test]
    fn any_rows_of_any_encoding_come_back() {
        let types = [DataType::Int32, DataType::Int64, DataType::Decimal128(30, 2), DataType::Utf8View];
        for (seed, data_type) in (0..60).zip(types.iter().cycle()) {
            let mut scrambler = Scrambler::new(seed);
            let mut random = StdRng::seed_from_u64(seed);
            let values = scrambler.values(data_type, random.random_range(1..3 * BATCH_ROWS));
            let mut chunk = PackedChunk::default();
            for first in (0..values.len()).step_by(BATCH_ROWS) {
                chunk
                    .push(
                        scrambler.column(&values.slice(first, BATCH_ROWS.min(values.len() - first))),
                        values.len(),
                    )
                    .unwrap();
            }
            for share in [0.0, 0.01, 0.5, 1.0] {
                let first = random.random_range(0..values.len());
                let count = random.random_range(1..=values.len() - first);
                let wanted = BooleanBuffer::collect_bool(count, |_| random.random_bool(share));
                let found = chunk.read(&Rows::new(first, count, Some(wanted.clone()))).unwrap();
                let expected = filter(&values.slice(first, count), &wanted.into()).unwrap();
                assert!(found.flatten().unwrap() == expected, "seed {seed}");
            }
        }
    }
}
