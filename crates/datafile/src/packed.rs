//! A decoded column chunk, in the form in which the column cache keeps it.
//!
//! A chunk is cut into pieces of one batch each, which keep the encoding that the decoder gave them. Integers and
//! dictionary codes are bit-packed against the piece's least value, so any row can be read without the others.
//! Everything else stays as it is, and is shared with the scan's batches.

use std::sync::Arc;

use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::DataType;
use crossdock_batch::{
    Bounds, Column, Entries, Integers, Template, Width, filter_nulls, take_nulls, with_values,
};
use crossdock_exchange::block::own_strings;
use crossdock_plan::BATCH_ROWS;
use crossdock_protocol::Result;

use crate::bit_packing::{self, GROUP};
use crate::rows::Rows;

/// What a chunk costs apart from its pieces, with its place in the cache's table.
const CHUNK_OVERHEAD_BYTES: usize = 256;
const CACHE_LINE_BYTES: usize = 64;
/// Values are picked out one by one if fewer than one in this many are wanted.
const SPARSE: usize = 8;

#[derive(Default)]
pub(crate) struct PackedChunk {
    /// Each but the last has [`BATCH_ROWS`] rows.
    pieces: Vec<Piece>,
    rows: usize,
    bytes: usize,
    /// The id of the latest dictionary. Pieces share it, so it is counted once.
    counted_entries: Option<u64>,
}

enum Piece {
    Shared(Column),
    Packed(Packed),
}

struct Packed {
    /// Each value's distance from the lower bound, in as many bits as the bounds call for.
    distances: Box<[u8]>,
    bounds: Bounds,
    nulls: Option<NullBuffer>,
    meaning: Meaning,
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
        CHUNK_OVERHEAD_BYTES + self.pieces.capacity() * size_of::<Piece>() + self.bytes
    }

    /// Adds the next [`BATCH_ROWS`] rows, or the last ones.
    pub fn push(&mut self, column: Column) -> Result<()> {
        assert!(self.rows.is_multiple_of(BATCH_ROWS) && column.len() <= BATCH_ROWS);
        if let Column::Dictionary(dictionary) = &column {
            let entries = dictionary.entries();
            if self.counted_entries.replace(entries.id()) != Some(entries.id()) {
                self.bytes += entries.column().memory_bytes();
            }
        }
        self.rows += column.len();
        let piece = Piece::of(column)?;
        self.bytes += piece.bytes();
        self.pieces.push(piece);
        Ok(())
    }

    pub fn read(&self, rows: &Rows) -> Result<Column> {
        let end = rows.first + rows.count;
        let pieces = rows.first / BATCH_ROWS..end.div_ceil(BATCH_ROWS);
        if pieces.len() == 1 {
            return self.pieces[pieces.start].read(rows);
        }
        let part = |piece: usize| {
            let first = rows.first.max(piece * BATCH_ROWS);
            let count = end.min((piece + 1) * BATCH_ROWS) - first;
            let wanted = rows.wanted().map(|wanted| wanted.slice(first - rows.first, count));
            self.pieces[piece].read(&Rows::new(first, count, wanted))
        };
        Column::concat(&pieces.map(part).collect::<Result<Vec<_>>>()?)
    }
}

impl Piece {
    fn of(column: Column) -> Result<Self> {
        let column = match column {
            Column::Flat(array) => Column::narrow_if_possible(array),
            encoded => encoded,
        };
        let packed = match &column {
            Column::Narrow(narrow) => {
                Packed::of_integers(narrow.integers(), Meaning::Values(column.data_type().clone()))
            }
            Column::Templated(templated) => {
                Packed::of_integers(templated.numbers(), Meaning::Digits(templated.template().clone()))
            }
            Column::Dictionary(dictionary) => {
                // A Parquet dictionary has fewer than 2^31 entries.
                let codes: &[i32] = bytemuck::cast_slice(dictionary.codes());
                Packed::of(codes, dictionary.nulls(), Meaning::Codes(dictionary.entries().clone()))
            }
            // Strings may keep a whole page or dictionary alive.
            Column::Flat(array) if column.flat_bytes() < column.memory_bytes() / 4 * 3 => {
                return Ok(Self::Shared(own_strings(array.clone())?.into()));
            }
            Column::Flat(_) | Column::Constant(_) => None,
        };
        Ok(packed.map_or(Self::Shared(column), Self::Packed))
    }

    /// This allows for the allocator's rounding.
    fn bytes(&self) -> usize {
        let bytes = match self {
            Self::Shared(column) => column.memory_bytes(),
            Self::Packed(Packed { distances, nulls, .. }) => {
                distances.len() + nulls.as_ref().map_or(0, |nulls| nulls.buffer().capacity())
            }
        };
        bytes + bytes / 8
    }

    /// The rows lie within this piece.
    fn read(&self, rows: &Rows) -> Result<Column> {
        let start = rows.first % BATCH_ROWS;
        let is_sparse = rows.wanted_count() < rows.count / SPARSE;
        if let Self::Packed(packed) = self {
            packed.prefetch(start, rows);
        }
        match (self, rows.wanted()) {
            (Self::Shared(column), None) => Ok(column.slice(start, rows.count)),
            (Self::Shared(column), _) if is_sparse => {
                column.slice(start, rows.count).take(rows.wanted_rows())
            }
            (Self::Shared(column), Some(wanted)) => column.slice(start, rows.count).filter(wanted),
            (Self::Packed(packed), _) if is_sparse => Ok(packed.pick(start, rows)),
            (Self::Packed(packed), _) => Ok(packed.unpack(start, rows)),
        }
    }
}

impl Packed {
    fn of_integers(integers: &Integers, meaning: Meaning) -> Option<Self> {
        with_values!(integers, |values| Self::of(values, integers.nulls(), meaning))
    }

    /// `None` if the values lie too far apart.
    fn of<T: Width>(values: &[T], nulls: Option<&NullBuffer>, meaning: Meaning) -> Option<Self> {
        let bounds = Some(Bounds::of(values)).filter(|bounds| bounds.bits() <= u32::BITS)?;
        let distances = values.iter().map(|&value| (Width::widen(value) - bounds.min) as u32);
        let distances = bit_packing::pack(bounds.bits() as usize, distances);
        Some(Self { distances, bounds, nulls: nulls.cloned(), meaning })
    }

    /// A piece is too short for the processor to fetch ahead by itself.
    fn prefetch(&self, start: usize, rows: &Rows) {
        let width = self.bounds.bits() as usize;
        let lines = (start * width / 8..(start + rows.count) * width / 8).step_by(CACHE_LINE_BYTES);
        if rows.wanted_count() >= lines.len() {
            lines.for_each(|line| crossdock_keys::prefetch(&self.distances, line));
        }
    }

    fn nulls_within(&self, start: usize, count: usize) -> Option<NullBuffer> {
        // A slice counts its nulls anew.
        self.nulls
            .as_ref()
            .map(|nulls| if count == nulls.len() { nulls.clone() } else { nulls.slice(start, count) })
    }

    fn pick(&self, start: usize, rows: &Rows) -> Column {
        let wanted = rows.wanted_rows();
        let distances = bit_packing::pick(self.bounds.bits() as usize, &self.distances, start, wanted);
        self.column_of(distances, take_nulls(self.nulls_within(start, rows.count).as_ref(), wanted))
    }

    fn unpack(&self, start: usize, rows: &Rows) -> Column {
        let width = self.bounds.bits() as usize;
        let skipped = start % GROUP;
        let mut distances = vec![0; (skipped + rows.count).next_multiple_of(GROUP)];
        bit_packing::unpack(width, &self.distances[start / GROUP * width..], distances.as_chunks_mut().0);
        distances.drain(..skipped);
        distances.truncate(rows.count);
        let nulls = self.nulls_within(start, rows.count);
        match rows.wanted() {
            Some(wanted) => self.column_of(
                crossdock_batch::compress(&distances, wanted),
                filter_nulls(nulls.as_ref(), wanted),
            ),
            None => self.column_of(distances, nulls),
        }
    }

    fn column_of(&self, distances: Vec<u32>, nulls: Option<NullBuffer>) -> Column {
        match &self.meaning {
            Meaning::Values(data_type) => Column::narrow(data_type.clone(), self.integers(distances, nulls)),
            Meaning::Digits(template) => Column::templated(template.clone(), self.integers(distances, nulls)),
            Meaning::Codes(entries) => Column::dictionary(entries.clone(), self.low_words(distances), nulls),
        }
    }

    fn integers(&self, distances: Vec<u32>, nulls: Option<NullBuffer>) -> Integers {
        if self.bounds.fits_i32() {
            let values = ScalarBuffer::<i32>::from(self.low_words(distances).into_inner());
            return Integers::new(values, nulls, self.bounds);
        }
        let least = self.bounds.min;
        let values: Vec<_> = distances.iter().map(|&distance| least.wrapping_add(distance.into())).collect();
        Integers::new(values, nulls, self.bounds)
    }

    /// The low 32 bits of each value.
    fn low_words(&self, mut distances: Vec<u32>) -> ScalarBuffer<u32> {
        let least = self.bounds.min as u32;
        if least != 0 {
            distances.iter_mut().for_each(|distance| *distance = distance.wrapping_add(least));
        }
        distances.into()
    }
}

#[cfg(test)]
mod tests {
    use arrow::buffer::BooleanBuffer;
    use arrow::compute::filter;
    use crossdock_batch::testing::Scrambler;
    use rand::prelude::*;

    use super::*;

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
                    .push(scrambler.column(&values.slice(first, BATCH_ROWS.min(values.len() - first))))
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
