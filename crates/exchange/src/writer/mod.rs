//! Turns one attempt's rows into segments, within a bounded amount of memory.
//!
//! Rows pass three buffers. They are packed and placed by partition (see `pages`) until a *chunk* has enough for every extent to get a
//! block of useful size. The chunk is then encoded into the open *segment*. A full segment is sent on
//! its way (see `placement`) while the next one fills. When memory is short, each step happens sooner,
//! so segments get smaller and nothing spills.

mod clustering;
mod hashing;
mod pages;
mod placement;
mod routing;
mod segment;

use std::time::Duration;

use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use crossdock_batch::Batch;
use crossdock_plan::{BATCH_ROWS, Partitioning, schema_of};
use crossdock_protocol::messages::Placement;
use crossdock_protocol::{AttemptId, ErrorKind, Fingerprint, Manifest, Result, Segment};
use crossdock_resources::{AbortOnDropHandle, Reservation, Resources};
use crossdock_storage::Priority;
pub use routing::FENCE_BYTES;
use routing::{Router, Rule};
use segment::OpenSegment;
use xxhash_rust::xxh3::Xxh3;

use crate::Exchange;
use crate::block::{self, Encoder};

/// A segment aims for extents of this size. A larger one means fewer pieces for consumers, but
/// more left to send after the last row, when there is no computing to overlap it with.
const EXTENT_BYTES: usize = 64 << 10;
const MIN_SEGMENT_BYTES: usize = 8 << 20;
const MAX_SEGMENT_BYTES: usize = 128 << 20;
const LARGE_OUTPUT_ROWS: usize = 4 * BATCH_ROWS;
/// Keeps a segment's row counts within 32 bits, even if its rows take no bytes.
const MAX_SEGMENT_ROWS: usize = 1 << 31;

/// The output of an attempt that takes longer than this goes to the store before it is reported. So
/// much work should not be at risk even for a few seconds, and the wait is small beside it.
const LONG_ATTEMPT: Duration = Duration::from_secs(8);

/// Where an attempt's output goes.
#[derive(Clone, Debug)]
pub struct Destination {
    /// If the whole output takes no more than this, it rides in the manifest.
    pub inline_bytes: u32,
    pub placement: Placement,
}

pub struct Writer {
    attempt: AttemptId,
    schema: SchemaRef,
    destination: Destination,
    exchange: Exchange,
    resources: Resources,
    reservation: Reservation,
    router: Router,
    chunk: Encoder,
    /// What the chunk's rows take once decoded.
    chunk_bytes: usize,
    segment: OpenSegment,
    transfer: Option<Transfer>,
    manifest: Manifest,
    contents: Box<Xxh3>,
    _connecting: Option<AbortOnDropHandle<()>>,
}

/// A segment on its way.
struct Transfer {
    task: AbortOnDropHandle<Result<Segment>>,
    bytes: usize,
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
        let router = Router::new(partitioning, types, resources.memory_bytes())?;
        Ok(Self {
            attempt,
            _connecting: connect_to_homes(&destination, &exchange, &resources),
            destination,
            exchange,
            reservation: resources.reservation("the exchange's writer"),
            resources,
            chunk: Encoder::for_exchange(&schema, router.invertible_key()),
            router,
            chunk_bytes: 0,
            schema,
            segment: OpenSegment::default(),
            transfer: None,
            manifest: Manifest::default(),
            contents: Box::default(),
        })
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
    pub fn finish(mut self) -> Result<Manifest> {
        self.encode_chunk()?;
        let is_all = self.manifest.segments.is_empty() && self.transfer.is_none();
        if is_all && self.segment.rows() > 0 && self.segment.bytes() <= self.destination.inline_bytes as usize
        {
            let (mut segment, blocks) = self.close_segment();
            segment.inline = Some(Bytes::from(blocks.concat()));
            self.manifest.segments.push(segment);
        }
        self.start_transfer()?;
        self.finish_transfer()?;
        if self.resources.elapsed() > LONG_ATTEMPT {
            self.store_the_rest()?;
        }
        self.manifest.fingerprint = self.fingerprint();
        Ok(self.manifest)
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
            // The last batch overshoots, and each partition's last page is partly empty.
            let rows = self.router.full_chunk_rows();
            self.chunk.reserve(rows + rows / 8, limit_bytes + limit_bytes / 4);
        }
    }

    /// One unusual row can widen every record of the chunk, so the rows' decoded size counts too.
    fn has_full_chunk(&self) -> bool {
        // Spare bits and the empty ends of pages take about an eighth, and will not be encoded.
        let bytes = (self.chunk.staged_bytes() * 7 / 8).max(self.chunk_bytes * 2 / 5);
        self.router.rows() >= self.router.full_chunk_rows() || bytes >= self.router.chunk_limit_bytes
    }

    fn segment_limit_bytes(&self) -> usize {
        let wanted = (self.router.extents() * EXTENT_BYTES).clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
        wanted.min(self.resources.memory_bytes() / 10)
    }

    fn make_room(&mut self) -> Result<()> {
        if self.transfer.as_ref().is_some_and(|transfer| transfer.task.is_finished()) {
            self.finish_transfer()?;
        }
        if self.has_full_chunk() {
            self.encode_chunk()?;
        }
        if self.segment.memory_bytes() >= self.segment_limit_bytes()
            || self.segment.rows() >= MAX_SEGMENT_ROWS
        {
            self.start_transfer()?;
        }
        if !self.reservation.try_resize(self.memory_bytes()) {
            self.finish_transfer()?;
        }
        if !self.reservation.try_resize(self.memory_bytes()) {
            self.encode_chunk()?;
            self.chunk = Encoder::for_exchange(&self.schema, self.router.invertible_key());
            // Small segments burden the coordinator and every consumer, so the segment goes last.
            if self.segment.memory_bytes() > self.reservation.available() / 2 {
                self.start_transfer()?;
                self.finish_transfer()?;
            }
        }
        self.reservation.resize(self.memory_bytes())
    }

    fn memory_bytes(&self) -> usize {
        let sending = self.transfer.as_ref().map_or(0, |transfer| transfer.bytes);
        let encoding = self.chunk.staged_bytes();
        self.router.memory_bytes()
            + self.chunk.memory_bytes()
            + encoding
            + self.segment.memory_bytes()
            + sending
    }

    fn encode_chunk(&mut self) -> Result<()> {
        if self.router.rows() == 0 {
            return Ok(());
        }
        self.manifest.decoded_bytes += self.chunk_bytes as u64;
        let blocks = self.router.cut(std::mem::take(&mut self.chunk_bytes), &mut self.chunk)?;
        self.segment.add(blocks.bytes, blocks.spans, blocks.labels);
        Ok(())
    }

    fn close_segment(&mut self) -> (Segment, Vec<Bytes>) {
        let id = self.attempt.segment(self.manifest.segments.len() as u32);
        self.segment.close(id, &self.router, &mut self.contents)
    }

    fn start_transfer(&mut self) -> Result<()> {
        if self.segment.rows() == 0 {
            return Ok(());
        }
        self.finish_transfer()?;
        let bytes = self.segment.memory_bytes();
        let (segment, blocks) = self.close_segment();
        self.resources.record_spooled(segment.size().bytes.into());
        let must_store = self.resources.elapsed() > LONG_ATTEMPT;
        let placement = self.destination.placement.clone();
        let placing = placement::place(self.exchange.clone(), placement, must_store, segment, blocks);
        self.transfer = Some(Transfer { task: self.resources.spawn(placing), bytes });
        Ok(())
    }

    fn finish_transfer(&mut self) -> Result<()> {
        if let Some(transfer) = self.transfer.take() {
            self.manifest.segments.push(self.resources.join(transfer.task)?);
        }
        Ok(())
    }

    /// Uploads the segments that were closed before the attempt proved long.
    fn store_the_rest(&mut self) -> Result<()> {
        for segment in self.manifest.segments.iter_mut().filter(|segment| segment.is_unstored()) {
            let (exchange, copy) = (self.exchange.clone(), segment.clone());
            self.resources.join(self.resources.spawn(async move { exchange.upload(&[copy]).await }))?;
            segment.is_stored = true;
        }
        Ok(())
    }

    fn fingerprint(&self) -> Fingerprint {
        let segments = &self.manifest.segments;
        let mut rows = Xxh3::new();
        rows.update(&self.manifest.rows().to_le_bytes());
        if let Rule::Hash(_) = &self.router.rule {
            for partition in 0..self.router.extents() {
                let of_segment =
                    |segment: &Segment| u64::from(segment.size_of(partition..partition + 1).rows);
                rows.update(&segments.iter().map(of_segment).sum::<u64>().to_le_bytes());
            }
        }
        Fingerprint { bytes: self.contents.digest(), partition_rows: rows.digest() }
    }
}

/// A large query will push to every home, and the connections can be made while it reads its input.
fn connect_to_homes(
    destination: &Destination,
    exchange: &Exchange,
    resources: &Resources,
) -> Option<AbortOnDropHandle<()>> {
    let Placement::Workers { homes } = destination.placement.clone() else { return None };
    let peers =
        exchange.peers.clone().filter(|_| exchange.priority == Priority::Bulk && !homes.is_empty())?;
    Some(resources.spawn(async move { peers.connect_to(&homes).await }))
}
