//! The format of rows at rest, in the spool and in spill files.
//!
//! A block is a checksummed frame around its columns, one after another. It does not hold their
//! types: the reader knows them from the plan. Every bit of every value is kept. The encodings are
//! those that cost a few instructions a value, since anything heavier takes longer than sending
//! the bytes that it saves (`journal/the-block-format.md`):
//!
//! - whatever has a fixed width is bit-packed as offsets from the least value (`numbers`, `lane`),
//!   or from the row before (`differences`);
//! - strings are codes into a dictionary if few are distinct, or integers if they are serial numbers.
//!   Others lose their common prefix and, if they are hexadecimal, half of each byte (`strings`);
//! - in both, a run of equal values is stored once (`runs`);
//! - any other type is Arrow IPC (`ipc`).
//!
//! Neither side makes an Arrow array for a block. The encoder picks rows straight from a chunk into
//! packed form, and the decoder unpacks many blocks into one batch, so small blocks stay cheap.

mod column;
mod differences;
pub(crate) mod frame;
mod ipc;
mod lane;
mod numbers;
mod runs;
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
use wire::{Input, Parts};

/// How many rows a block needs before its fixed costs stop mattering.
pub(crate) const EFFICIENT_ROWS: usize = 512;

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
    pub fn new(schema: &SchemaRef) -> Self {
        let columns = schema.fields().iter().map(|field| ColumnEncoder::new(field.data_type()));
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

    /// Appends one block for each list of row numbers, says where each lies, and forgets the rows.
    pub fn encode(&mut self, blocks: &[&[u32]], output: &mut Vec<u8>) -> Result<Vec<Range<usize>>> {
        // Rows are picked at random, so one column at a time, while it is in cache.
        self.parts.clear();
        self.columns.iter_mut().try_for_each(|column| column.encode(blocks, &mut self.parts))?;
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
