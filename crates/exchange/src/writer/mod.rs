//! Turns one attempt's rows into segments, within a bounded amount of memory.
//!
//! Rows pass three buffers. They are packed and placed by partition (see `pages`) until a *chunk* has enough for every extent to get a
//! block of useful size. The chunk is then encoded into the open *segment*. A full segment is sent on
//! its way (see `output`) while the next one fills. When memory is short, each step happens sooner,
//! so segments get smaller and nothing spills.

mod clustering;
mod hashing;
mod output;
mod pages;
mod placement;
mod ranges;
mod routing;
mod sample;
mod segment;

use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use crossdock_batch::Batch;
use crossdock_plan::{BATCH_ROWS, Partitioning, schema_of};
use crossdock_protocol::{AttemptId, ErrorKind, Manifest, Result};
use crossdock_resources::{Reservation, Resources};
use output::Output;
pub use placement::Destination;
use routing::Router;

use crate::Exchange;
use crate::block::{self, Encoder};

const LARGE_OUTPUT_ROWS: usize = 4 * BATCH_ROWS;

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
    expected_rows: usize,
    output: Output,
}

/// An output that is wholly encoded, and partly sent.
pub struct ClosedWriter {
    output: Output,
    decoded_bytes: u64,
    sample: Vec<Bytes>,
}

impl ClosedWriter {
    /// Returns the memory that flushing holds, or `None` if it will not wait for the network.
    pub fn unsent_bytes(&self) -> Option<usize> {
        self.output.unsent_bytes()
    }

    /// Returns once every segment would outlast this machine.
    pub fn flush(self) -> Result<Manifest> {
        Ok(Manifest { decoded_bytes: self.decoded_bytes, sample: self.sample, ..self.output.finish()? })
    }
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
        let router = Router::new(partitioning, types, resources.memory_bytes(), attempt.task.number.into())?;
        Ok(Self {
            output: Output::new(attempt, router.extents(), destination, exchange, resources.clone())?,
            reservation: resources.reservation("the exchange's writer"),
            resources,
            chunk: Encoder::for_exchange(&schema, router.invertible_key()),
            router,
            chunk_bytes: 0,
            schema,
            decoded_bytes: 0,
            expected_rows: 0,
        })
    }

    /// Tells the writer not to allocate for more rows than these, until it has got more.
    pub fn expect_rows(&mut self, rows: u64) {
        self.expected_rows = rows as usize;
    }

    pub fn write(&mut self, batch: impl Into<Batch>) -> Result<()> {
        let batch = batch.into();
        let columns = batch.columns()?;
        // Encoding trusts the types, so a batch of others must stop here.
        let fields = self.schema.fields();
        let mut pairs = columns.iter().zip(fields);
        if columns.len() != fields.len()
            || !pairs.all(|(column, field)| column.data_type().equals_datatype(field.data_type()))
        {
            return Err(ErrorKind::Internal.with(format!(
                "expected rows of {}, not of {}",
                self.schema,
                batch.schema()
            )));
        }
        self.add(&Batch::new(&self.schema, columns, batch.rows()))
    }

    /// Returns once every segment would outlast this machine.
    pub fn finish(self) -> Result<Manifest> {
        self.close()?.flush()
    }

    /// Encodes the last rows, and frees all but the bytes that are yet to be sent.
    pub fn close(mut self) -> Result<ClosedWriter> {
        self.encode_chunk()?;
        let sample = self.router.into_sample();
        Ok(ClosedWriter { output: self.output, decoded_bytes: self.decoded_bytes, sample })
    }

    /// A large batch is taken in halves, so that memory is accounted for in small steps.
    fn add(&mut self, batch: &Batch) -> Result<()> {
        self.resources.check()?;
        let rows = batch.rows();
        let bytes = block::decoded_bytes(batch.stored_columns())?;
        // On its way into a record, even a boolean takes about a word.
        let working_bytes = bytes.max(rows * self.schema.fields().len() * size_of::<u64>());
        if rows > 2 * BATCH_ROWS || (rows > 1 && working_bytes > self.router.chunk_limit_bytes / 2) {
            self.add(&batch.slice(0, rows / 2))?;
            return self.add(&batch.slice(rows / 2, rows - rows / 2));
        }
        if rows > 0 {
            self.router.route(batch, &mut self.chunk)?;
            self.chunk_bytes += bytes;
            self.reserve_chunk();
        }
        self.make_room()
    }

    /// Once the output proves large, a whole chunk is allocated at once. Growing by doubling would copy every record again.
    fn reserve_chunk(&mut self) {
        let limit_bytes = self.router.chunk_limit_bytes;
        if self.router.rows() >= LARGE_OUTPUT_ROWS && self.reservation.available() >= 3 * limit_bytes {
            let mut rows = self.router.full_chunk_rows();
            if self.router.rows() <= self.expected_rows.saturating_add(self.expected_rows / 16) {
                rows = rows.min(self.expected_rows);
            }
            // The last batch overshoots, and each partition's last page is partly empty.
            self.chunk.reserve(rows + rows / 8, limit_bytes + limit_bytes / 4);
        }
    }

    /// One unusual row can widen every record of the chunk, so the rows' decoded size counts too.
    fn has_full_chunk(&self) -> bool {
        // Spare bits and the empty ends of pages take about an eighth, and will not be encoded.
        let bytes = (self.chunk.staged_bytes() * 7 / 8).max(self.chunk_bytes * 2 / 5);
        self.router.rows() >= self.router.full_chunk_rows() || bytes >= self.router.chunk_limit_bytes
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
        if self.router.rows() == 0 {
            return Ok(());
        }
        self.decoded_bytes += self.chunk_bytes as u64;
        let blocks = self.router.cut(std::mem::take(&mut self.chunk_bytes), &mut self.chunk)?;
        self.output.add(blocks.bytes, blocks.spans, &blocks.labels);
        Ok(())
    }
}
