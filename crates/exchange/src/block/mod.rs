//! The format of rows at rest, in the spool and in spill files.
//!
//! A block is a [frame](frame) around some rows. It does not hold their types: the reader knows
//! them from the plan. Any Arrow type can be stored, and every bit of every value is kept.

pub(crate) mod frame;
mod ipc;

use std::ops::Range;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take};
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use crossdock_plan::batch_of;
use crossdock_protocol::{Error, ErrorKind, Result};
use frame::{Frame, Place};

/// How many rows a block needs before its fixed costs stop mattering.
pub(crate) const EFFICIENT_ROWS: usize = 4096;

/// Appends `batch` to `output`. Only its own rows are written, whatever buffers it shares.
pub fn encode(batch: &RecordBatch, output: &mut Vec<u8>) -> Result<()> {
    let mut encoder = Encoder::new(batch.schema_ref());
    encoder.push(batch)?;
    let rows: Vec<u32> = (0..batch.num_rows() as u32).collect();
    encoder.encode(&[&rows], output).map(drop)
}

/// The inverse of one call of [`encode`]. Bytes that were changed or cut short are an error.
pub fn decode(bytes: Bytes, schema: &SchemaRef) -> Result<RecordBatch> {
    if frame::length(&bytes) != Some(bytes.len()) {
        return Err(damaged("its length is wrong"));
    }
    let mut decoder = Decoder::new(schema);
    decoder.push(&Frame::open(&bytes, Place::NOWHERE)?)?;
    decoder.finish()
}

/// Gathers batches, and then writes their rows as blocks in any order.
pub(crate) struct Encoder {
    schema: SchemaRef,
    batches: Vec<RecordBatch>,
    rows: usize,
    bytes: usize,
}

impl Encoder {
    pub fn new(schema: &SchemaRef) -> Self {
        Self { schema: schema.clone(), batches: Vec::new(), rows: 0, bytes: 0 }
    }

    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        let columns = batch.columns().iter().map(ipc::compact).collect::<Result<_>>()?;
        let batch = batch_of(&self.schema, columns, batch.num_rows())?;
        self.rows += batch.num_rows();
        self.bytes += batch.get_array_memory_size();
        self.batches.push(batch);
        Ok(())
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// What the gathered rows take as Arrow arrays.
    pub fn decoded_bytes(&self) -> usize {
        self.bytes
    }

    /// What is held now, and what `encode` will need beside its output.
    pub fn memory_bytes(&self) -> usize {
        2 * self.bytes
    }

    /// Appends one block for each list of row numbers, says where each lies, and forgets the rows.
    pub fn encode(&mut self, blocks: &[&[u32]], output: &mut Vec<u8>) -> Result<Vec<Range<usize>>> {
        let all = concat_batches(&self.schema, &std::mem::take(&mut self.batches))?;
        (self.rows, self.bytes) = (0, 0);
        let encode_block = |rows: &&[u32]| {
            let indices = UInt32Array::from(rows.to_vec());
            let columns =
                all.columns().iter().map(|column| ipc::drop_unused_strings(take(column, &indices, None)?));
            let batch = batch_of(&self.schema, columns.collect::<Result<_>>()?, rows.len())?;
            let start = frame::begin(output);
            output.extend(lz4_flex::compress_prepend_size(&ipc::encode(&batch)?));
            frame::end(output, start, rows.len())
        };
        blocks.iter().map(encode_block).collect()
    }
}

/// Gathers blocks into one batch.
pub(crate) struct Decoder {
    schema: SchemaRef,
    batches: Vec<RecordBatch>,
    rows: usize,
    bytes: usize,
}

impl Decoder {
    pub fn new(schema: &SchemaRef) -> Self {
        Self { schema: schema.clone(), batches: Vec::new(), rows: 0, bytes: 0 }
    }

    pub fn push(&mut self, frame: &Frame) -> Result<()> {
        let bytes = lz4_flex::decompress_size_prepended(frame.body).map_err(damaged)?;
        self.rows += frame.rows;
        self.bytes += bytes.len();
        self.batches.push(ipc::decode(bytes, &self.schema, frame.rows)?);
        Ok(())
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn decoded_bytes(&self) -> usize {
        self.bytes
    }

    pub fn finish(&mut self) -> Result<RecordBatch> {
        (self.rows, self.bytes) = (0, 0);
        Ok(concat_batches(&self.schema, &std::mem::take(&mut self.batches))?)
    }
}

pub(crate) fn damaged(reason: impl std::fmt::Display) -> Error {
    ErrorKind::Corrupt.with(format!("a block is damaged: {reason}"))
}
