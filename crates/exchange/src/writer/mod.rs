//! Turns one attempt's rows into segments, within a bounded amount of memory.
//!
//! Rows pass three buffers. They are gathered until a *chunk* has enough for every extent to get a
//! block of useful size. The chunk is then encoded into the open
//! *segment*. A full segment is uploaded while the next one fills. When memory is short, each step
//! happens sooner, so segments get smaller and nothing spills.

mod clustering;
mod routing;
mod segment;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use crossdock_plan::{BATCH_ROWS, Partitioning, batch_of, schema_of};
use crossdock_protocol::{AttemptId, Holder, Manifest, Result, SegmentId};
use crossdock_resources::{AbortOnDropHandle, Reservation, Resources};
use crossdock_storage::Storage;
pub use routing::FENCE_BYTES;
use routing::Router;
use segment::OpenSegment;

use crate::block::{self, Encoder};
use crate::spool;

/// A segment aims for extents of this size. A larger one means fewer pieces for consumers, but
/// more left to upload after the last row, when there is no computing to overlap it with.
const EXTENT_BYTES: usize = 64 << 10;
const MIN_SEGMENT_BYTES: usize = 8 << 20;
const MAX_SEGMENT_BYTES: usize = 128 << 20;
const MAX_CHUNK_BYTES: usize = 64 << 20;
/// Keeps a segment's row counts within 32 bits, even if its rows take no bytes.
const MAX_SEGMENT_ROWS: usize = 1 << 31;

pub struct Writer {
    attempt: AttemptId,
    schema: SchemaRef,
    inline_bytes: usize,
    storage: Storage,
    resources: Resources,
    reservation: Reservation,
    router: Router,
    chunk: Encoder,
    /// What the chunk's rows take once decoded.
    chunk_bytes: usize,
    segment: OpenSegment,
    upload: Option<Upload>,
    manifest: Manifest,
    keeper: Option<Keeper>,
}

/// Is shown each segment once the store has it, and says if a copy can be read elsewhere too.
pub type Keeper = Box<dyn Fn(SegmentId, &[Bytes]) -> Option<Holder> + Send>;

struct Upload {
    task: AbortOnDropHandle<Result<()>>,
    blocks: Vec<Bytes>,
    bytes: usize,
}

impl Writer {
    /// If the whole output takes at most `inline_bytes`, it rides in the manifest and the store is
    /// never touched.
    pub fn new(
        attempt: AttemptId,
        types: &[DataType],
        partitioning: &Partitioning,
        inline_bytes: u32,
        storage: Storage,
        resources: Resources,
    ) -> Result<Self> {
        let schema = schema_of(types.iter().cloned());
        let router = Router::new(partitioning, types)?;
        Ok(Self {
            attempt,
            inline_bytes: inline_bytes as usize,
            storage,
            reservation: resources.reservation("the exchange's writer"),
            resources,
            chunk: Encoder::for_exchange(&schema, router.invertible_key()),
            router,
            chunk_bytes: 0,
            schema,
            segment: OpenSegment::default(),
            upload: None,
            manifest: Manifest::default(),
            keeper: None,
        })
    }

    pub fn offer_segments_to(&mut self, keeper: Keeper) {
        self.keeper = Some(keeper);
    }

    pub fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        // Encoding trusts the types, so a batch of others must stop here.
        let batch = batch_of(&self.schema, batch.columns().to_vec(), batch.num_rows())?;
        self.add(&batch)
    }

    /// Returns once the store has every segment.
    pub fn finish(mut self) -> Result<Manifest> {
        self.encode_chunk()?;
        if self.manifest.segments.is_empty()
            && self.segment.rows() > 0
            && self.segment.bytes() <= self.inline_bytes
        {
            let (mut segment, blocks) = self.segment.close(self.attempt.segment(0), &self.router);
            segment.inline = Some(Bytes::from(blocks.concat()));
            self.manifest.segments.push(segment);
            return Ok(self.manifest);
        }
        self.start_upload()?;
        self.finish_upload()?;
        Ok(self.manifest)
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

    fn segment_limit_bytes(&self) -> usize {
        let wanted = (self.router.extents() * EXTENT_BYTES).clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
        wanted.min(self.resources.memory_bytes() / 10)
    }

    fn make_room(&mut self) -> Result<()> {
        if self.upload.as_ref().is_some_and(|upload| upload.task.is_finished()) {
            self.finish_upload()?;
        }
        if self.has_full_chunk() {
            self.encode_chunk()?;
        }
        if self.segment.memory_bytes() >= self.segment_limit_bytes()
            || self.segment.rows() >= MAX_SEGMENT_ROWS
        {
            self.start_upload()?;
        }
        if !self.reservation.try_resize(self.memory_bytes()) {
            self.finish_upload()?;
        }
        if !self.reservation.try_resize(self.memory_bytes()) {
            self.encode_chunk()?;
            self.chunk = Encoder::for_exchange(&self.schema, self.router.invertible_key());
            // Small segments burden the coordinator and every consumer, so the segment goes last.
            if self.segment.memory_bytes() > self.reservation.available() / 2 {
                self.start_upload()?;
                self.finish_upload()?;
            }
        }
        self.reservation.resize(self.memory_bytes())
    }

    fn memory_bytes(&self) -> usize {
        let uploading = self.upload.as_ref().map_or(0, |upload| upload.bytes);
        let encoding = self.chunk.staged_bytes();
        self.router.memory_bytes()
            + self.chunk.memory_bytes()
            + encoding
            + self.segment.memory_bytes()
            + uploading
    }

    fn encode_chunk(&mut self) -> Result<()> {
        if self.router.is_empty() {
            return Ok(());
        }
        self.manifest.decoded_bytes += self.chunk_bytes as u64;
        let (rows, labels) = self.router.cut(std::mem::take(&mut self.chunk_bytes), &mut self.chunk)?;
        let mut bytes = Vec::new();
        let spans = self.chunk.encode(&rows, &mut bytes)?;
        self.segment.add(bytes, spans, labels);
        Ok(())
    }

    fn start_upload(&mut self) -> Result<()> {
        if self.segment.rows() == 0 {
            return Ok(());
        }
        self.finish_upload()?;
        let id = self.attempt.segment(self.manifest.segments.len() as u32);
        let bytes = self.segment.memory_bytes();
        let (segment, blocks) = self.segment.close(id, &self.router);
        self.resources.record_spooled(segment.size().bytes.into());
        self.manifest.segments.push(segment);
        let (storage, chunks) = (self.storage.clone(), blocks.clone());
        let task =
            self.resources.spawn(async move { storage.put_chunks(&spool::segment_path(id), chunks).await });
        self.upload = Some(Upload { task, blocks, bytes });
        Ok(())
    }

    fn finish_upload(&mut self) -> Result<()> {
        let Some(Upload { task, blocks, .. }) = self.upload.take() else { return Ok(()) };
        self.resources.join(task)?;
        if let Some((keeper, segment)) = self.keeper.as_ref().zip(self.manifest.segments.last_mut()) {
            segment.holder = keeper(segment.id, &blocks);
        }
        Ok(())
    }
}
