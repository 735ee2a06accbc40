//! The bytes of one column chunk, read from front to back while later blocks are on their way.
//!
//! A row group that fits in the scan's memory is requested whole. Of a larger one, every column has the
//! same fraction of itself requested at a time, since a batch takes the same fraction from each.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use crossdock_protocol::{ErrorKind, Result};
use parking_lot::Mutex;
use parquet::file::metadata::ColumnChunkMetaData;

use super::{Block, Blocks, Origin};
use crate::Footer;
use crate::footer::range_of;
use crate::memory::{Held, Memory};

const BLOCK_BYTES: u64 = 1 << 20;
/// Blocks are smaller only if two of each column would not fit in memory.
const SMALLEST_BLOCK_BYTES: u64 = 32 << 10;

/// How much of each of a row group's chunks is requested at a time.
#[derive(Clone, Copy)]
pub(crate) struct ReadAhead {
    block_bytes: u64,
    fraction: f64,
}

impl ReadAhead {
    /// The most that keeps all of `chunks` within `memory_bytes`, or else the least that works.
    pub fn within(chunks: &[Range<u64>], memory_bytes: usize) -> Self {
        let mut ahead = Self { block_bytes: BLOCK_BYTES, fraction: 0.0 };
        while ahead.block_bytes > SMALLEST_BLOCK_BYTES && ahead.bytes_held(chunks) > memory_bytes {
            ahead.block_bytes /= 2;
        }
        let spare_bytes = memory_bytes.saturating_sub(ahead.bytes_held(chunks));
        let total_bytes: usize = chunks.iter().map(|chunk| (chunk.end - chunk.start) as usize).sum();
        ahead.fraction =
            if total_bytes <= memory_bytes { 1.0 } else { spare_bytes as f64 / total_bytes as f64 };
        ahead
    }

    pub fn bytes_held(&self, chunks: &[Range<u64>]) -> usize {
        let held = |chunk: &Range<u64>| (chunk.end - chunk.start).min(self.depth(chunk) * self.block_bytes);
        chunks.iter().map(held).sum::<u64>() as usize
    }

    /// How many blocks of `chunk` may be held, with the one in use.
    fn depth(&self, chunk: &Range<u64>) -> u64 {
        2 + ((chunk.end - chunk.start) as f64 * self.fraction) as u64 / self.block_bytes
    }

    /// The blocks of `chunk`, from the one that holds `position`.
    pub fn blocks(&self, chunk: &Range<u64>, position: u64) -> impl Iterator<Item = Range<u64>> + use<> {
        let (end, step) = (chunk.end, self.block_bytes);
        let first = if position < end { position - (position - chunk.start) % step } else { end };
        (first..end).step_by(step as usize).map(move |start| start..end.min(start + step))
    }
}

/// Opens the chunks of one row group.
pub(crate) struct Fetcher<'a> {
    pub blocks: &'a Blocks,
    pub memory: &'a Memory,
    pub footer: &'a Arc<Footer>,
    pub group: usize,
    pub ahead: ReadAhead,
    opened: Arc<Opened>,
}

/// The chunks of a row group that have been opened. Their first blocks are requested together, so
/// that neighbours share a request and none waits for another's round trip.
struct Opened {
    blocks: Blocks,
    origin: Origin,
    ahead: ReadAhead,
    chunks: Mutex<Vec<OpenedChunk>>,
}

struct OpenedChunk {
    range: Range<u64>,
    /// `None` until they are requested. The chunk's reader takes them from here.
    first_blocks: Option<VecDeque<Block>>,
}

impl<'a> Fetcher<'a> {
    pub fn new(
        blocks: &'a Blocks,
        memory: &'a Memory,
        footer: &'a Arc<Footer>,
        group: usize,
        ahead: ReadAhead,
    ) -> Self {
        let opened = Opened {
            blocks: blocks.clone(),
            origin: Origin::Opened(footer.clone()),
            ahead,
            chunks: Mutex::default(),
        };
        Self { blocks, memory, footer, group, ahead, opened: Arc::new(opened) }
    }

    /// Reserves memory for the chunk. Nothing is fetched until [`Self::start`], or until one of the
    /// chunks that have not been started is read, which starts all of those.
    pub fn open(&self, chunk: &ColumnChunkMetaData) -> Result<ChunkBytes> {
        let range = range_of(chunk);
        let held = self.memory.hold(self.ahead.bytes_held(std::slice::from_ref(&range)))?;
        let mut chunks = self.opened.chunks.lock();
        chunks.push(OpenedChunk { range: range.clone(), first_blocks: None });
        Ok(ChunkBytes {
            opened: self.opened.clone(),
            number: Some(chunks.len() - 1),
            block: Bytes::new(),
            block_start: range.start,
            rest: Bytes::new(),
            position: range.start,
            range,
            requested: VecDeque::new(),
            _held: held,
        })
    }

    /// Starts to fetch the chunks that have been opened so far.
    pub fn start(&self) {
        self.opened.start();
    }
}

impl Opened {
    fn start(&self) {
        let mut chunks = self.chunks.lock();
        let first_ranges =
            |chunk: &Range<u64>| self.ahead.blocks(chunk, chunk.start).take(self.ahead.depth(chunk) as usize);
        let waiting: Vec<_> = chunks.iter_mut().filter(|chunk| chunk.first_blocks.is_none()).collect();
        let ranges: Vec<_> = waiting.iter().flat_map(|chunk| first_ranges(&chunk.range)).collect();
        let mut blocks = self.blocks.request(&self.origin, &ranges).into_iter();
        for chunk in waiting {
            chunk.first_blocks = Some(blocks.by_ref().take(first_ranges(&chunk.range).count()).collect());
        }
    }

    fn take_first_blocks(&self, number: usize) -> VecDeque<Block> {
        if self.chunks.lock()[number].first_blocks.is_none() {
            self.start();
        }
        self.chunks.lock()[number].first_blocks.replace(VecDeque::new()).unwrap_or_default()
    }
}

pub(crate) struct ChunkBytes {
    opened: Arc<Opened>,
    /// Its place among the opened chunks, until it has taken its first blocks from there.
    number: Option<usize>,
    range: Range<u64>,
    /// The block in use, and where it begins.
    block: Bytes,
    block_start: u64,
    /// What is left of that block, from `position` on.
    rest: Bytes,
    position: u64,
    /// The blocks after the one in use, without a gap between them.
    requested: VecDeque<Block>,
    _held: Held,
}

impl ChunkBytes {
    pub fn position(&self) -> u64 {
        self.position
    }

    pub fn range(&self) -> &Range<u64> {
        &self.range
    }

    pub fn has_block_checksums(&self) -> bool {
        matches!(&self.opened.origin, Origin::Opened(footer) if footer.has_block_checksums())
    }

    /// Moves to `position`, forwards or back. Blocks that are passed over are dropped unread.
    pub fn seek(&mut self, position: u64) {
        match position.checked_sub(self.position) {
            Some(distance) if distance <= self.rest.len() as u64 => self.rest.advance(distance as usize),
            _ => self.rest = Bytes::new(),
        }
        self.position = position;
    }

    /// The next bytes, without consuming them. Empty only at the end of the chunk.
    pub fn peek(&mut self) -> Result<&Bytes> {
        if self.rest.is_empty() && self.range.contains(&self.position) {
            if !(self.block_start..self.block_start + self.block.len() as u64).contains(&self.position) {
                self.take_next_block()?;
            }
            self.rest = self.block.slice((self.position - self.block_start) as usize..);
        }
        Ok(&self.rest)
    }

    fn take_next_block(&mut self) -> Result<()> {
        // The old block's memory is free before more is requested. Even an empty slice may keep it alive.
        self.block = Bytes::new();
        self.rest = Bytes::new();
        let block = self.next_block();
        self.block_start = block.range.start;
        self.block = self.opened.blocks.take(&self.opened.origin, block)?;
        self.opened.blocks.resources().record_scanned(self.block.len() as u64);
        Ok(())
    }

    /// At least one and at most `most` of the next bytes.
    pub fn take_some(&mut self, most: usize) -> Result<Bytes> {
        let length = self.peek()?.len().min(most);
        if length == 0 && most > 0 {
            return Err(past_the_end());
        }
        self.position += length as u64;
        Ok(self.rest.split_to(length))
    }

    pub fn take_byte(&mut self) -> Result<u8> {
        let byte = *self.peek()?.first().ok_or_else(past_the_end)?;
        self.seek(self.position + 1);
        Ok(byte)
    }

    /// Copies only if the bytes span blocks.
    pub fn take(&mut self, length: usize) -> Result<Bytes> {
        let first = self.take_some(length)?;
        if first.len() == length {
            return Ok(first);
        }
        let mut whole = BytesMut::with_capacity(length.min((self.range.end - self.range.start) as usize));
        whole.extend_from_slice(&first);
        drop(first);
        while whole.len() < length {
            whole.extend_from_slice(&self.take_some(length - whole.len())?);
        }
        Ok(whole.freeze())
    }

    /// The block that holds `position`. More are requested once half are used, so that requests stay large.
    fn next_block(&mut self) -> Block {
        let Opened { blocks, origin, ahead, .. } = &*self.opened;
        if let Some(number) = self.number.take() {
            self.requested = self.opened.take_first_blocks(number);
        }
        // Only after a step back, over a page's header that lay in two blocks.
        if let Some(first) = self.requested.front().map(|block| block.range.start)
            && first > self.position
        {
            let earlier = ahead.blocks(&self.range, self.position).take_while(|range| range.start < first);
            for block in blocks.request(origin, &earlier.collect::<Vec<_>>()).into_iter().rev() {
                self.requested.push_front(block);
            }
        }
        let passed = self.requested.iter().take_while(|block| !block.range.contains(&self.position)).count();
        self.requested.drain(..passed);
        let depth = ahead.depth(&self.range) as usize;
        if self.requested.len() <= depth / 2 {
            let from = self.requested.back().map_or(self.position, |block| block.range.end);
            let ranges: Vec<_> = ahead.blocks(&self.range, from).take(depth - self.requested.len()).collect();
            self.requested.extend(blocks.request(origin, &ranges));
        }
        self.requested.pop_front().expect("the position lies within the chunk")
    }
}

pub(crate) fn past_the_end() -> crossdock_protocol::Error {
    ErrorKind::Corrupt.with("a page runs past the end of its column")
}
