//! Turns one attempt's rows into segments, within a bounded amount of memory.
//!
//! Rows pass three buffers. They are gathered until a *chunk* has enough for every extent to get a
//! block of useful size. The chunk is then encoded into the open *segment*. A full segment is sent on
//! its way (see `output`) while the next one fills. When memory is short, each step happens sooner,
//! so segments get smaller and nothing spills.

mod clustering;
mod output;
mod placement;
mod ranges;
mod routing;
mod sample;
mod segment;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use crossdock_plan::{BATCH_ROWS, Partitioning, batch_of, schema_of};
use crossdock_protocol::{AttemptId, Manifest, Result};
use crossdock_resources::{Reservation, Resources};
use output::Output;
pub use placement::Destination;
use routing::Router;

use crate::Exchange;
use crate::block::{self, Encoder};

const MAX_CHUNK_BYTES: usize = 64 << 20;

pub struct Writer {
    schema: SchemaRef,
    resources: Resources,
    reservation: Reservation,
    router: Router,
    chunk: Encoder,
    /// What the chunk's rows take once decoded.
    chunk_bytes: usize,
    /// The same for the rows of all earlier chunks.
    decoded_bytes: u64,
    output: Output,
}

impl Writer {
    pub fn new(
        attempt: AttemptId,
        types: &[DataType],
        partitioning: &Partitioning,
        destination: Destination,
        exchange: Exchange,
        resources: Resources,
    ) -> Result<Self> {
        let schema = schema_of(types.iter().cloned());
        let router = Router::new(partitioning, types, attempt.task.number.into())?;
        Ok(Self {
            output: Output::new(attempt, router.extents(), destination, exchange, resources.clone())?,
            reservation: resources.reservation("the exchange's writer"),
            resources,
            chunk: Encoder::for_exchange(&schema, router.invertible_key()),
            router,
            chunk_bytes: 0,
            schema,
            decoded_bytes: 0,
        })
    }

    pub fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        // Encoding trusts the types, so a batch of others must stop here.
        let batch = batch_of(&self.schema, batch.columns().to_vec(), batch.num_rows())?;
        self.add(&batch)
    }

    /// Returns once every segment would outlast this machine.
    pub fn finish(mut self) -> Result<Manifest> {
        self.encode_chunk()?;
        let manifest = self.output.finish()?;
        Ok(Manifest { decoded_bytes: self.decoded_bytes, sample: self.router.into_sample(), ..manifest })
    }

    /// A large batch is taken in halves, so that memory is accounted for in small steps.
    fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        self.resources.check()?;
        let (rows, bytes) = (batch.num_rows(), block::decoded_bytes(batch));
        if rows > 2 * BATCH_ROWS || (rows > 1 && bytes > self.chunk_limit_bytes() / 2) {
            self.add(&batch.slice(0, rows / 2))?;
            return self.add(&batch.slice(rows / 2, rows - rows / 2));
        }
        if rows > 0 {
            self.router.route(batch)?;
            self.chunk.push(batch)?;
            self.chunk_bytes += bytes;
        }
        self.make_room()
    }

    /// Gathering and encoding a chunk can take about three times this.
    fn chunk_limit_bytes(&self) -> usize {
        (self.resources.memory_bytes() / 10).min(MAX_CHUNK_BYTES)
    }

    /// Strings that are staged as codes or integers may yet have to be spelled out, so their decoded size counts too.
    fn has_full_chunk(&self) -> bool {
        let bytes = self.chunk.staged_bytes().max(self.chunk_bytes * 2 / 5);
        self.router.has_full_chunk() || bytes >= self.chunk_limit_bytes()
    }

    fn make_room(&mut self) -> Result<()> {
        if self.has_full_chunk() {
            self.encode_chunk()?;
        }
        self.output.send_if_full()?;
        if !self.reservation.try_resize(self.memory_bytes()) {
            self.output.wait_for_transfer()?;
        }
        if !self.reservation.try_resize(self.memory_bytes()) {
            self.encode_chunk()?;
            self.chunk = Encoder::for_exchange(&self.schema, self.router.invertible_key());
            // Small segments burden every home and consumer, so the segment goes last.
            if self.output.open_bytes() > self.reservation.available() / 2 {
                self.output.send()?;
                self.output.wait_for_transfer()?;
            }
        }
        self.reservation.resize(self.memory_bytes())
    }

    fn memory_bytes(&self) -> usize {
        let encoding = self.chunk.staged_bytes();
        self.router.memory_bytes() + self.chunk.memory_bytes() + encoding + self.output.memory_bytes()
    }

    fn encode_chunk(&mut self) -> Result<()> {
        if self.router.is_empty() {
            return Ok(());
        }
        self.decoded_bytes += self.chunk_bytes as u64;
        let (rows, labels) = self.router.cut(std::mem::take(&mut self.chunk_bytes), &mut self.chunk)?;
        let mut bytes = Vec::new();
        let spans = self.chunk.encode(&rows, &mut bytes)?;
        self.output.add(bytes, spans, &labels);
        Ok(())
    }
}
