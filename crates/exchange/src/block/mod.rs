//! The format of rows at rest, in the spool and in spill files.
//!
//! A block is a checksummed frame around its columns, one after another. It does not hold their
//! types: the reader knows them from the plan. Every bit of every value is kept. The encodings are
//! those that cost a few instructions a value, since anything heavier takes longer than sending
//! the bytes that it saves (`journal/the-block-format.md`):
//!
//! - nulls are a bitmap, and take no room among the values (`column`);
//! - whatever has a fixed width (`numbers`) becomes `integers`: runs, deltas, and bit-packed offsets from the least
//!   value (`lane`), which are of varying width if most are small (`skewed`). Partition keys first lose what their
//!   partition implies (`quotients`), and `doubles` become the decimals that they were written as;
//! - `strings` are codes into a dictionary if few are distinct, or integers if they are serial numbers or UUIDs.
//!   Others lose their common prefix, and are then packed as hexadecimal digits or compressed with FSST;
//! - any other type is Arrow IPC (`ipc`).
//!
//! Neither side makes an Arrow array for a block. The encoder picks rows straight from a chunk into
//! packed form, and the decoder unpacks many blocks into one batch, so small blocks stay cheap.
//! The same rows, in the same batches and chunks, always give the same bytes.

mod column;
mod doubles;
pub(crate) mod frame;
mod integers;
mod ipc;
mod lane;
mod numbers;
mod quotients;
mod runs;
mod skewed;
mod strings;
mod wire;

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use column::{ColumnDecoder, ColumnEncoder};
use crossdock_plan::batch_of;
use crossdock_protocol::{Error, ErrorKind, Result};
use frame::{Frame, Place};
pub use ipc::own_strings;
pub(crate) use quotients::Partitioner;
use wire::{Input, Parts};

/// A block gains little from more rows than this. Each doubling saves a bit of a sorted key, and finds more equal keys.
pub(crate) const EFFICIENT_ROWS: usize = 8192;

/// What a column's encoder is told about its blocks.
#[derive(Clone, Copy, Default)]
struct Hints {
    /// The blocks will cross the network, which makes it worth compressing text.
    is_sent: bool,
    /// The column is the key, and all rows of a block are in one of this partitioner's partitions.
    partitioner: Option<Partitioner>,
}

/// Appends `batch` to `output`. Only its own rows are written, whatever buffers it shares.
pub fn encode(batch: &RecordBatch, output: &mut Vec<u8>) -> Result<()> {
    let mut encoder = Encoder::new(batch.schema_ref());
    encoder.push(batch)?;
    let rows: Vec<u32> = (0..batch.num_rows() as u32).collect();
    encoder.encode(&[&rows], output).map(drop)
}

/// The inverse of one call of [`encode`]. Bytes that were changed or cut short are an error.
pub fn decode(bytes: Bytes, schema: &SchemaRef) -> Result<RecordBatch> {
    decode_together([Ok(bytes)], schema)
}

/// One batch with the rows of several blocks.
pub fn decode_together(
    blocks: impl IntoIterator<Item = Result<Bytes>>,
    schema: &SchemaRef,
) -> Result<RecordBatch> {
    let mut decoder = Decoder::new(schema);
    for bytes in blocks {
        let bytes = bytes?;
        if frame::length(&bytes) != Some(bytes.len()) {
            return Err(damaged("its length is wrong"));
        }
        decoder.push(&Frame::open(&bytes, Place::NOWHERE)?)?;
    }
    decoder.finish()
}

/// What the rows take as Arrow arrays that share nothing, with each other or with other rows.
pub(crate) fn decoded_bytes(batch: &RecordBatch) -> usize {
    let bytes_of = |array: &ArrayRef| match array.data_type() {
        DataType::Utf8View => strings::decoded_bytes(array.as_string_view().views()),
        DataType::BinaryView => strings::decoded_bytes(array.as_binary_view().views()),
        DataType::Boolean => array.len(),
        other => {
            other.primitive_width().map_or_else(|| ipc::decoded_bytes(array), |width| width * array.len())
        }
    };
    batch.columns().iter().map(bytes_of).sum()
}

/// Gathers a chunk of rows, copying them, and then writes them as blocks in any order.
pub struct Encoder {
    columns: Vec<ColumnEncoder>,
    parts: Parts,
}

impl Encoder {
    /// For blocks that stay on this machine.
    pub fn new(schema: &SchemaRef) -> Self {
        Self::with_hints(schema, |_| Hints::default())
    }

    /// If a `key` column is given, the rows of each block must all be in one of its partitioner's partitions.
    pub(crate) fn for_exchange(schema: &SchemaRef, key: Option<(usize, Partitioner)>) -> Self {
        Self::with_hints(schema, |column| {
            let partitioner = key.filter(|&(key, _)| key == column).map(|(_, partitioner)| partitioner);
            Hints { is_sent: true, partitioner }
        })
    }

    fn with_hints(schema: &SchemaRef, hints_for: impl Fn(usize) -> Hints) -> Self {
        let fields = schema.fields().iter().enumerate();
        let columns = fields.map(|(column, field)| ColumnEncoder::new(field.data_type(), hints_for(column)));
        Self { columns: columns.collect(), parts: Parts::default() }
    }

    /// `batch` must have the types that the encoder was made for.
    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        self.columns.iter_mut().zip(batch.columns()).try_for_each(|(column, array)| column.push(array))
    }

    /// Buffers are kept from one chunk to the next.
    pub fn memory_bytes(&self) -> usize {
        self.columns.iter().map(ColumnEncoder::memory_bytes).sum::<usize>() + self.parts.memory_bytes()
    }

    /// What the rows take here. They take about as much again at most once encoded.
    pub(crate) fn staged_bytes(&self) -> usize {
        self.columns.iter().map(ColumnEncoder::staged_bytes).sum()
    }

    /// The size of a block of these rows. Call it only after the last push.
    pub(crate) fn measure(&mut self, rows: &[u32]) -> Result<usize> {
        self.write_parts(&[rows])?;
        Ok(self.parts.bytes())
    }

    /// Rows are picked at random, so one column at a time, while it is in cache.
    fn write_parts(&mut self, blocks: &[&[u32]]) -> Result<()> {
        self.parts.clear();
        for column in &mut self.columns {
            column.prepare(blocks.len())?;
            self.parts.add_column(blocks, |rows, output| column.write(rows, output))?;
        }
        Ok(())
    }

    /// Appends one block for each list of row numbers, says where each lies, and forgets the rows.
    pub fn encode(&mut self, blocks: &[&[u32]], output: &mut Vec<u8>) -> Result<Vec<Range<usize>>> {
        self.write_parts(blocks)?;
        self.columns.iter_mut().for_each(ColumnEncoder::clear);
        output.reserve(self.parts.bytes() + blocks.len() * (frame::HEADER_BYTES + lane::SLACK_BYTES));
        let assemble = |(number, rows): (usize, &&[u32])| {
            let start = frame::begin(output);
            self.parts.of_block(number, blocks.len()).for_each(|part| output.extend_from_slice(part));
            output.extend_from_slice(&[0; lane::SLACK_BYTES]);
            frame::end(output, start, rows.len())
        };
        blocks.iter().enumerate().map(assemble).collect()
    }
}

/// Gathers blocks into one batch. It is of no use after an error.
pub(crate) struct Decoder {
    schema: SchemaRef,
    columns: Vec<ColumnDecoder>,
    rows: usize,
    bytes: usize,
}

impl Decoder {
    pub fn new(schema: &SchemaRef) -> Self {
        let columns = schema.fields().iter().map(|field| ColumnDecoder::new(field.data_type()));
        Self { schema: schema.clone(), columns: columns.collect(), rows: 0, bytes: 0 }
    }

    pub fn push(&mut self, frame: &Frame) -> Result<()> {
        let mut input = Input(frame.body);
        for column in &mut self.columns {
            self.bytes += column.push(&mut input, frame.rows)?;
        }
        self.rows += frame.rows;
        if input.0.len() == lane::SLACK_BYTES { Ok(()) } else { Err(damaged("it has other columns")) }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn decoded_bytes(&self) -> usize {
        self.bytes
    }

    pub fn finish(&mut self) -> Result<RecordBatch> {
        let columns = self.columns.iter_mut().map(ColumnDecoder::finish).collect::<Result<_>>()?;
        self.bytes = 0;
        batch_of(&self.schema, columns, std::mem::take(&mut self.rows)).map_err(damaged)
    }
}

pub(crate) fn damaged(reason: impl std::fmt::Display) -> Error {
    ErrorKind::Corrupt.with(format!("a block is damaged: {reason}"))
}
