//! Keeps the pages that short queries come back to, decompressed.
//!
//! Decompressing is half of what a short query costs, and a page of megabytes cannot be entered in the
//! middle. What is kept is the file's own bytes, by their place in it: nothing that a query has computed.
//!
//! No query waits for the cache to be filled, since fresh memory costs as much again as decompressing
//! into it. A scan that misses reads the file as any other does. If the chunk was missed before, and not
//! long ago, it is left for the [`PageFiller`] to read again on a thread of its own.

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use crossdock_protocol::{FileId, Result};
use crossdock_resources::Resources;
use parquet::file::metadata::ColumnChunkMetaData;

use super::header::Header;
use super::pages::{Pages, Unpacked};
use super::stream::{Codec, Stream};
use crate::cache::ScanKind;
use crate::fetch::{Blocks, Fetcher, ReadAhead};
use crate::footer::range_of;
use crate::memory::Memory;
use crate::{Cache, Footer, Reader};

/// A file, and where a column chunk lies in it.
type ChunkId = (FileId, Range<u64>);

/// No chunk may take more than one part in this many.
const MIN_CHUNKS: usize = 16;
/// Chunks that wait for the filler. One that finds no place is offered again at its next miss.
const MAX_WAITING: usize = 32;
/// The record of a miss takes real memory that is never shed. This keeps all of them to a small part of the limit.
const MIN_MISSED_BYTES: usize = 4 << 10;

/// Clones share everything.
#[derive(Clone)]
pub struct PageCache {
    chunks: Arc<Cache<ChunkId, Unpacked>>,
    /// Chunks that were missed, each counted as if it had been kept.
    missed: Arc<Cache<ChunkId, usize>>,
    largest_chunk_bytes: usize,
    wanted: SyncSender<Wanted>,
}

pub struct PageFiller {
    chunks: Arc<Cache<ChunkId, Unpacked>>,
    wanted: Receiver<Wanted>,
}

struct Wanted {
    reader: Reader,
    footer: Arc<Footer>,
    group: usize,
    chunk: ColumnChunkMetaData,
    codec: Codec,
    ahead: ReadAhead,
}

impl PageCache {
    pub fn new(limit_bytes: usize) -> (Self, PageFiller) {
        let chunks = Arc::new(Cache::new(limit_bytes, bytes_of));
        let missed = Arc::new(Cache::new(limit_bytes, usize::clone));
        let (sender, wanted) = sync_channel(MAX_WAITING);
        let largest_chunk_bytes = limit_bytes / MIN_CHUNKS;
        let filler = PageFiller { chunks: chunks.clone(), wanted };
        (Self { chunks, missed, largest_chunk_bytes, wanted: sender }, filler)
    }

    /// How many column chunks it holds.
    pub fn chunks(&self) -> usize {
        self.chunks.count()
    }

    /// Gives up the half that was used least recently. Returns false if nothing could be given.
    pub fn shed(&self) -> bool {
        self.chunks.halve()
    }

    /// `None` if the chunk must be read from the file.
    pub(super) fn open(&self, fetcher: &Fetcher, chunk: &ColumnChunkMetaData, codec: Codec) -> Option<Pages> {
        let resources = fetcher.blocks.resources();
        let key = (fetcher.footer.file.clone(), range_of(chunk));
        let bytes = chunk.uncompressed_size() as usize;
        // The file can be read in far less memory, so a scan that is short of it does that.
        let room_bytes = fetcher.memory.spare_bytes().saturating_sub(resources.memory_bytes() / 8);
        if matches!(codec, Codec::None) || bytes > self.largest_chunk_bytes.min(room_bytes) {
            return None;
        }
        if let Some(pages) = self.chunks.get(&key) {
            resources.record_input(0, chunk.compressed_size() as u64);
            resources.record_cached(chunk.compressed_size() as u64);
            return Some(Pages::of_cache(pages, fetcher.memory.hold(bytes).ok()?));
        }
        if self.missed.get(&key).is_none() {
            self.missed.insert(key, bytes.max(MIN_MISSED_BYTES));
            return None;
        }
        // A waiting request keeps its footer alive, outside any attempt's share.
        if fetcher.footer.memory_bytes() > self.largest_chunk_bytes {
            return None;
        }
        let &Fetcher { blocks, footer, group, ahead, .. } = fetcher;
        // With the cache in it, a waiting request would keep its own queue open.
        let reader = Reader { pages: None, ..blocks.reader().clone() };
        let wanted = Wanted { reader, footer: footer.clone(), group, chunk: chunk.clone(), codec, ahead };
        self.wanted.try_send(wanted).ok();
        None
    }
}

impl PageFiller {
    /// Blocks until the cache has been dropped.
    pub fn run(self, resources: &Resources) {
        let memory = Memory::new(resources.reservation("the page cache"));
        for wanted in self.wanted {
            let key = (wanted.footer.file.clone(), range_of(&wanted.chunk));
            // Whatever is wrong with a chunk is for a scan of it to report.
            if self.chunks.get(&key).is_none()
                && let Ok(pages) = wanted.unpack(resources, &memory)
            {
                self.chunks.insert(key, pages);
            }
        }
    }
}

impl Wanted {
    fn unpack(&self, resources: &Resources, memory: &Memory) -> Result<Unpacked> {
        let Self { reader, footer, group, chunk, codec, ahead } = self;
        let blocks = Blocks::new(reader.clone(), resources.clone(), ScanKind::Short);
        let fetcher = Fetcher::new(&blocks, memory, footer, *group, *ahead);
        Pages::unpack(Stream::new(fetcher.open(chunk)?, *codec, memory)?, chunk.uncompressed_size() as usize)
    }
}

fn bytes_of(pages: &Unpacked) -> usize {
    pages.iter().map(|(_, body)| size_of::<(Header, bytes::Bytes)>() + body.len()).sum()
}
