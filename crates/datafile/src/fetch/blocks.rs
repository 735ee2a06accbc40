//! Finds blocks in the cache, and asks the store for the rest in few requests.
//!
//! A scan asks for its blocks well before it needs them. Its requests wait in a line, and only some
//! megabytes are on the wire at a time. If all were, they would share the link and all end late, and the
//! core would have nothing to decode until then.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, FileId, Result};
use crossdock_resources::Resources;
use futures::FutureExt;
use tokio::sync::Semaphore;

use super::downloads::{Download, Request};
use super::{Origin, tail_of};
use crate::Reader;
use crate::cache::{Found, Key, ScanKind};

/// A heavy query's requests are large, since the store counts them.
const HEAVY_REQUEST_BYTES: u64 = 4 << 20;
/// A short query's are small, since one connection is slower than several.
const SHORT_REQUEST_BYTES: u64 = 1 << 20;
/// Fetching this much that nobody wants is cheaper than another request.
const MAX_GAP_BYTES: u64 = 192 << 10;

/// With 30 ms to the first byte and 80 MB/s for a connection, this brings what one core can decode.
const MAX_IN_FLIGHT_BYTES: usize = 12 << 20;
/// What even the smallest request counts for, which allows 64 at a time.
const MIN_REQUEST_BYTES: usize = MAX_IN_FLIGHT_BYTES / 64;

/// One scan's way to the bytes of files. Clones share its line of requests.
#[derive(Clone)]
pub(crate) struct Blocks(Arc<Inner>);

struct Inner {
    reader: Reader,
    resources: Resources,
    kind: ScanKind,
    in_flight: Arc<Semaphore>,
    max_in_flight_bytes: usize,
}

/// Bytes that have been asked for, and may not be here yet.
pub(crate) struct Block {
    pub range: Range<u64>,
    source: Source,
}

#[derive(Clone)]
enum Source {
    Memory(Bytes),
    Disk(Key),
    /// Another scan's request.
    Joined(Download),
    Store(Download),
}

impl Blocks {
    pub fn new(reader: Reader, resources: Resources, kind: ScanKind) -> Self {
        let max_in_flight_bytes =
            (resources.memory_bytes() / 4).clamp(MIN_REQUEST_BYTES, MAX_IN_FLIGHT_BYTES);
        let in_flight = Arc::new(Semaphore::new(max_in_flight_bytes));
        Self(Arc::new(Inner { reader, resources, kind, in_flight, max_in_flight_bytes }))
    }

    pub fn reader(&self) -> &Reader {
        &self.0.reader
    }

    pub fn resources(&self) -> &Resources {
        &self.0.resources
    }

    pub fn kind(&self) -> ScanKind {
        self.0.kind
    }

    /// Starts to fetch whichever of `ranges` are not cached. They must lie within the file.
    pub fn request(&self, origin: &Origin, ranges: &[Range<u64>]) -> Vec<Block> {
        let mut stored: Vec<_> = ranges.iter().map(|range| origin.block_of(range)).collect();
        stored.sort_unstable_by_key(|range| (range.start, range.end));
        stored.dedup();
        let sources = self.sources(origin, &stored);
        let block = |range: &Range<u64>| {
            let own = origin.block_of(range);
            let index = stored.partition_point(|other| (other.start, other.end) < (own.start, own.end));
            Block { range: range.clone(), source: sources[index].clone() }
        };
        ranges.iter().map(block).collect()
    }

    /// `ranges` are sorted.
    fn sources(&self, origin: &Origin, ranges: &[Range<u64>]) -> Vec<Source> {
        let Inner { reader, kind, .. } = &*self.0;
        let keys: Vec<_> = ranges.iter().map(|range| Key::of_block(origin.file(), range)).collect();
        let mut downloads = reader.cache.downloads.lock();
        let find = |&key: &Key| match reader.cache.find(key, *kind) {
            Some(Found::InMemory(bytes)) => Some(Source::Memory(bytes)),
            Some(Found::OnDisk) => Some(Source::Disk(key)),
            None => downloads.join(key, *kind).map(Source::Joined),
        };
        let mut sources: Vec<_> = keys.iter().map(find).collect();
        let missing: Vec<_> = (0..ranges.len()).filter(|&block| sources[block].is_none()).collect();
        let largest_bytes = if *kind == ScanKind::Short { SHORT_REQUEST_BYTES } else { HEAVY_REQUEST_BYTES };
        for run in runs(&missing, ranges, &tail_of(origin.file()), largest_bytes) {
            let parts = run.iter().map(|&block| (keys[block], ranges[block].clone())).collect();
            let request = self.download(origin, parts).shared();
            for (index, &block) in run.iter().enumerate() {
                let download = Download { request: request.clone(), index };
                downloads.add(keys[block], &download, *kind);
                sources[block] = Some(Source::Store(download));
            }
        }
        sources.into_iter().map(|source| source.expect("every missing block is in a run")).collect()
    }

    /// One request for all of `parts`, which are sorted.
    fn download(&self, origin: &Origin, parts: Vec<(Key, Range<u64>)>) -> Request {
        let start = parts[0].1.start;
        let end = parts.iter().map(|(_, range)| range.end).max().unwrap_or(start);
        let wanted_bytes: u64 = parts.iter().map(|(_, range)| range.end - range.start).sum();
        // A slice keeps the whole buffer alive, but only the wanted bytes have been reserved.
        let has_wide_gaps = end - start > wanted_bytes + wanted_bytes / 8;
        let cost = ((end - start) as usize).clamp(MIN_REQUEST_BYTES, self.0.max_in_flight_bytes);
        let scan = self.0.clone();
        let origin = origin.clone();
        let task = self.0.resources.spawn(async move {
            let turn = scan.in_flight.acquire_many(cost as u32).await;
            let whole = origin.read(&scan.reader.storage, start..end).await?;
            drop(turn);
            scan.resources.record_fetched(whole.len() as u64);
            let mut blocks = Vec::new();
            for (key, range) in parts {
                let block = whole.slice((range.start - start) as usize..(range.end - start) as usize);
                let block = if has_wide_gaps { Bytes::copy_from_slice(&block) } else { block };
                scan.reader.cache.offer(key, &block, origin.file(), scan.kind);
                blocks.push(block);
            }
            Ok(blocks.into())
        });
        async { task.await.map_err(|error| ErrorKind::Internal.with(error.to_string()))? }.boxed()
    }

    /// Blocks until the bytes are here.
    pub fn take(&self, origin: &Origin, block: Block) -> Result<Bytes> {
        let stored = match self.take_cached(&block) {
            Some(bytes) => bytes,
            None => self.0.resources.wait(self.take_downloaded(origin, &block))?,
        };
        origin.cut(&block.range, stored)
    }

    /// Requests one range and awaits it.
    pub async fn read(&self, origin: &Origin, range: Range<u64>) -> Result<Bytes> {
        let block = self.request(origin, &[range]).remove(0);
        let stored = match self.take_cached(&block) {
            Some(bytes) => bytes,
            None => self.take_downloaded(origin, &block).await?,
        };
        origin.cut(&block.range, stored)
    }

    fn take_cached(&self, block: &Block) -> Option<Bytes> {
        let stored = match &block.source {
            Source::Memory(bytes) => bytes.clone(),
            Source::Disk(key) => self.0.reader.cache.read_from_disk(*key)?,
            Source::Joined(_) | Source::Store(_) => return None,
        };
        self.0.resources.record_cached(block.range.end - block.range.start);
        Some(stored)
    }

    async fn take_downloaded(&self, origin: &Origin, block: &Block) -> Result<Bytes> {
        match block.source.clone() {
            Source::Store(Download { request, index }) => Ok(request.await?[index].clone()),
            Source::Joined(Download { request, index }) => {
                self.0.resources.record_cached(block.range.end - block.range.start);
                Ok(request.await?[index].clone())
            }
            // The cache had the block when it was requested, and has lost it since.
            Source::Memory(_) | Source::Disk(_) => {
                let range = origin.block_of(&block.range);
                let request = self.download(origin, vec![(Key::of_block(origin.file(), &range), range)]);
                Ok(request.await?[0].clone())
            }
        }
    }

    /// For a file that proved damaged: its footer, its tail and these blocks of it. The store's copy may
    /// be sound, or may be repaired.
    pub fn forget(&self, file: &FileId, blocks: impl Iterator<Item = Range<u64>>) {
        let cache = &self.0.reader.cache;
        cache.footers.remove(file);
        for block in blocks.chain([tail_of(file)]) {
            let key = Key::of_block(file, &block);
            cache.downloads.lock().forget(key);
            cache.forget(key);
        }
    }
}

impl Block {
    /// Whether it can be taken without waiting for the store.
    pub fn is_ready(&self) -> bool {
        match &self.source {
            Source::Memory(_) | Source::Disk(_) => true,
            Source::Joined(download) | Source::Store(download) => {
                download.request.clone().now_or_never().is_some()
            }
        }
    }
}

/// Cuts `blocks`, which are indices into the sorted `ranges`, into runs that are worth one request each.
/// The file's tail is checked in another way than the rest, so it goes alone.
fn runs<'a>(
    mut blocks: &'a [usize],
    ranges: &[Range<u64>],
    tail: &Range<u64>,
    largest_bytes: u64,
) -> Vec<&'a [usize]> {
    let mut runs = Vec::new();
    while let Some(&first) = blocks.first() {
        let fits = |pair: &&[usize]| {
            let (previous, next) = (&ranges[pair[0]], &ranges[pair[1]]);
            previous != tail
                && next != tail
                && next.start <= previous.end + MAX_GAP_BYTES
                && next.end - ranges[first].start <= largest_bytes
        };
        let (run, rest) = blocks.split_at(1 + blocks.windows(2).take_while(fits).count());
        runs.push(run);
        blocks = rest;
    }
    runs
}
