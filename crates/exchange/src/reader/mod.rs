//! Turns a source's blocks back into batches.

mod blocks;
mod objects;
mod prefetch;

use arrow::datatypes::DataType;
use blocks::Blocks;
use crossdock_batch::{Batch, BatchStream, flattened};
use crossdock_plan::{BATCH_ROWS, Batches, schema_of};
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use crate::Exchange;
use crate::block::Decoder;
use crate::source::Source;

/// A batch ends at the first block that takes it past this, or when a block like the last would take it past `MAX_BATCH_ROWS`.
const BATCH_BYTES: usize = 1 << 20;
const MAX_BATCH_ROWS: usize = BATCH_ROWS * 9 / 8;

/// Like [`read_encoded`], as flat arrays.
pub fn read(source: Source, types: &[DataType], exchange: Exchange, resources: Resources) -> Batches {
    flattened(read_encoded(source, types, exchange, resources))
}

/// The rows of `source`, in order. Nothing is fetched before the first pull. Small blocks are joined into full
/// batches, which share only small dictionaries with each other.
pub fn read_encoded(
    source: Source,
    types: &[DataType],
    exchange: Exchange,
    resources: Resources,
) -> BatchStream {
    let mut reader = Some(Reader {
        blocks: Blocks::new(source, exchange, resources.clone()),
        decoder: Decoder::new(&schema_of(types.iter().cloned())),
        resources,
    });
    Box::new(std::iter::from_fn(move || {
        let next = reader.as_mut()?.next_batch().transpose();
        if !matches!(next, Some(Ok(_))) {
            reader = None;
        }
        next
    }))
}

struct Reader {
    blocks: Blocks,
    decoder: Decoder,
    resources: Resources,
}

impl Reader {
    fn next_batch(&mut self) -> Result<Option<Batch>> {
        self.resources.check()?;
        let mut bytes = 0;
        while self.decoder.rows() < BATCH_ROWS * 7 / 8 && self.decoder.decoded_bytes() < BATCH_BYTES {
            let Some(block) = self.blocks.next()? else { break };
            self.decoder.push(&block.frame())?;
            bytes += block.len();
            if self.decoder.rows() + block.frame().rows > MAX_BATCH_ROWS {
                break;
            }
        }
        if bytes == 0 {
            return Ok(None);
        }
        let batch = self.decoder.finish()?;
        self.resources.record_input(batch.rows() as u64, bytes as u64);
        Ok(Some(batch))
    }
}
