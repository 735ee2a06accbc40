//! Blocks as Arrow IPC, at its best: no schema in a block, strings with offsets instead of views,
//! one `take` for a whole chunk, and no validation on reading. See `crate::trial`.

use std::ops::Range;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::buffer::Buffer;
use arrow::compute::{cast, concat_batches, take_record_batch};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::ipc::reader::FileDecoder;
use arrow::ipc::writer::{DictionaryTracker, IpcDataGenerator, IpcWriteOptions, write_message};
use arrow::ipc::{Block, CompressionType, MetadataVersion};
use crossdock_plan::{batch_of, schema_of};
use crossdock_protocol::Result;

use super::frame::{self, Frame};
use crate::trial::is;

pub struct Batches {
    schema: SchemaRef,
    stored: SchemaRef,
    batches: Vec<RecordBatch>,
}

fn convert(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| cast(column, field.data_type()));
    batch_of(schema, columns.collect::<Result<_, _>>()?, batch.num_rows())
}

impl Batches {
    pub fn if_on_trial(schema: &SchemaRef) -> Option<Self> {
        let stored = schema.fields().iter().map(|field| match field.data_type() {
            DataType::Utf8View => DataType::Utf8,
            other => other.clone(),
        });
        (is("ipc") || is("lz4")).then(|| Self {
            schema: schema.clone(),
            stored: schema_of(stored),
            batches: Vec::new(),
        })
    }

    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        convert(batch, &self.stored).map(|batch| self.batches.push(batch))
    }

    pub fn encode(&mut self, blocks: &[&[u32]], output: &mut Vec<u8>) -> Result<Vec<Range<usize>>> {
        let all = concat_batches(&self.stored, &std::mem::take(&mut self.batches))?;
        let ordered = take_record_batch(&all, &UInt32Array::from(blocks.concat()))?;
        output.reserve(ordered.get_array_memory_size() + 1024 * blocks.len());
        let options = IpcWriteOptions::try_new(16, false, MetadataVersion::V5)?
            .try_with_compression(is("lz4").then_some(CompressionType::LZ4_FRAME))?;
        let (mut tracker, mut context, mut done) = (DictionaryTracker::new(false), Default::default(), 0);
        let write = |rows: &&[u32]| {
            let batch = ordered.slice(done, rows.len());
            done += rows.len();
            let (_, message) =
                IpcDataGenerator::default().encode(&batch, &mut tracker, &options, &mut context)?;
            let start = frame::begin(output);
            write_message(&mut *output, message, &options)?;
            frame::end(output, start, rows.len())
        };
        blocks.iter().map(write).collect()
    }

    pub fn decode(&mut self, frame: &Frame) -> Result<usize> {
        let head = 8 + i32::from_le_bytes(frame.body[4..8].try_into().expect("four bytes"));
        let block = Block::new(0, head, frame.body.len() as i64 - i64::from(head));
        // SAFETY: the block has passed its checksum, and was written by `encode`.
        let decoder =
            unsafe { FileDecoder::new(self.stored.clone(), MetadataVersion::V5).with_skip_validation(true) };
        self.batches.extend(decoder.read_record_batch(&block, &Buffer::from(frame.body))?);
        Ok(frame.body.len())
    }

    pub fn finish(&mut self) -> Result<RecordBatch> {
        convert(&concat_batches(&self.stored, &std::mem::take(&mut self.batches))?, &self.schema)
    }
}
