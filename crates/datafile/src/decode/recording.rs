//! Reads column chunks through the column cache, and fills it.
//!
//! A scan that reads all through a chunk which the cache wants records it on the way, so nothing is decoded twice.
//! One that skips much, such as a lookup, must not wait for the rest. It leaves the chunk to the [`CacheFiller`],
//! which reads it again on a thread of its own.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Weak};

use crossdock_batch::Column;
use crossdock_plan::{BATCH_ROWS, TableColumn};
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_resources::Resources;

use super::{ColumnDecoder, decoded_bytes};
use crate::cache::{ColumnCache, Key, Lookup, ScanKind};
use crate::fetch::{Blocks, Fetcher, ReadAhead};
use crate::memory::{Held, Memory};
use crate::packed::PackedChunk;
use crate::rows::Rows;
use crate::{Footer, Reader};

/// Chunks that wait for the filler. One that finds no place is offered again at its next miss.
const MAX_WAITING: usize = 512;
/// A scan decodes up to this many rows at a time that only the cache needs.
const MAX_GAP_ROWS: usize = 2 * BATCH_ROWS;

/// A reader's way to the column cache and to its filler.
#[derive(Clone)]
pub struct CachedColumns {
    cache: Arc<ColumnCache>,
    filler: SyncSender<FillRequest>,
}

pub struct CacheFiller {
    cache: Arc<ColumnCache>,
    requests: Receiver<FillRequest>,
}

/// A column chunk of some file that the cache wants.
#[derive(Clone)]
struct WantedChunk {
    key: Key,
    expected_bytes: usize,
    kind: ScanKind,
    group: usize,
    field: usize,
    column: TableColumn,
    ahead: ReadAhead,
}

struct FillRequest {
    reader: Reader,
    /// A waiting request must not keep a footer alive, since no attempt's share pays for that.
    footer: Weak<Footer>,
    wanted: Box<WantedChunk>,
}

/// Decodes a chunk for a scan, and records it for as long as that goes well.
pub(crate) struct Decoder {
    decoder: ColumnDecoder,
    recording: Option<Recording>,
    wanted: WantedChunk,
    columns: CachedColumns,
    blocks: Blocks,
    memory: Memory,
    footer: Arc<Footer>,
    /// Whether the scan has needed some of the chunk, and has not recorded all of it.
    needs_filler: bool,
}

struct Recording {
    chunk: PackedChunk,
    held: Held,
}

impl CachedColumns {
    pub fn new(cache: Arc<ColumnCache>) -> (Self, CacheFiller) {
        let (filler, requests) = sync_channel(MAX_WAITING);
        (Self { cache: cache.clone(), filler }, CacheFiller { cache, requests })
    }

    /// `None` if the chunk is to be read from the file as if there were no cache.
    pub(crate) fn open(
        &self,
        fetcher: &Fetcher,
        field: usize,
        column: &TableColumn,
    ) -> Result<Option<ColumnDecoder>> {
        let &Fetcher { blocks, memory, footer, group, ahead, .. } = fetcher;
        let Some(key) = Key::of_column(&footer.file, group, column) else { return Ok(None) };
        let stored = || footer.chunks_for(group, field, column);
        let expected_bytes = stored().map(decoded_bytes).fold(0, usize::saturating_add);
        let resources = blocks.resources();
        let kind = blocks.kind();
        Ok(match self.cache.find(key, expected_bytes, kind) {
            // The chunk is reserved because it outlives its eviction for as long as it is read.
            Lookup::Hit(chunk) if can_spare(memory, resources, chunk.bytes()) => {
                let stored_bytes = stored().map(|chunk| chunk.compressed_size() as u64).sum();
                let held = memory.hold(chunk.bytes())?;
                let unreported = Some((resources.clone(), stored_bytes));
                Some(ColumnDecoder::Cached(CachedChunk { chunk, unreported, _held: held }))
            }
            Lookup::Wanted if can_spare(memory, resources, expected_bytes) => {
                Some(ColumnDecoder::Recording(Box::new(Decoder {
                    decoder: ColumnDecoder::open(fetcher, Some(field), column, BATCH_ROWS)?,
                    recording: Some(Recording::new(memory)?),
                    wanted: WantedChunk {
                        key,
                        expected_bytes,
                        kind,
                        group,
                        field,
                        column: column.clone(),
                        ahead,
                    },
                    columns: self.clone(),
                    blocks: blocks.clone(),
                    memory: memory.clone(),
                    footer: footer.clone(),
                    needs_filler: false,
                })))
            }
            _ => None,
        })
    }

    pub(crate) fn forget(&self, footer: &Footer, group: usize, column: &TableColumn) {
        if let Some(key) = Key::of_column(&footer.file, group, column) {
            self.cache.forget(key);
        }
    }
}

/// The file can be read in far less memory than a whole chunk takes, so a scan that is short of it does that.
fn can_spare(memory: &Memory, resources: &Resources, bytes: usize) -> bool {
    let share_bytes = resources.memory_bytes();
    let spare_bytes = memory.spare_bytes().saturating_sub(share_bytes / 8);
    bytes <= spare_bytes.min((share_bytes / 2).saturating_sub(memory.held_bytes()))
}

/// A whole chunk that a scan is reading.
pub(crate) struct CachedChunk {
    chunk: Arc<PackedChunk>,
    /// Its stored size counts as the query's input from the first read on, as that of the file would.
    unreported: Option<(Resources, u64)>,
    _held: Held,
}

impl CachedChunk {
    pub fn read(&mut self, rows: &Rows) -> Result<Column> {
        if let Some((resources, stored_bytes)) = self.unreported.take() {
            resources.record_scanned(stored_bytes);
            resources.record_cached(stored_bytes);
        }
        self.chunk.read(rows)
    }
}

impl WantedChunk {
    fn open(&self, blocks: &Blocks, memory: &Memory, footer: &Arc<Footer>) -> Result<ColumnDecoder> {
        let fetcher = Fetcher::new(blocks, memory, footer, self.group, self.ahead);
        ColumnDecoder::open(&fetcher, Some(self.field), &self.column, BATCH_ROWS)
    }

    fn rows(&self, footer: &Footer) -> usize {
        footer.row_groups()[self.group].num_rows() as usize
    }
}

impl Recording {
    fn new(memory: &Memory) -> Result<Self> {
        Ok(Self { chunk: PackedChunk::default(), held: memory.hold(0)? })
    }

    fn add_piece(&mut self, decoder: &mut ColumnDecoder, group_rows: usize) -> Result<()> {
        let first = self.chunk.rows();
        self.chunk
            .push(decoder.read(&Rows::new(first, BATCH_ROWS.min(group_rows - first), None))?, group_rows)?;
        self.held.grow_to(self.chunk.bytes())
    }
}

impl Decoder {
    pub fn read(&mut self, rows: &Rows) -> Result<Column> {
        if let Some(recording) = self.recording.take() {
            self.needs_filler = true;
            if rows.first <= recording.chunk.rows() + MAX_GAP_ROWS {
                self.record_up_to(recording, rows.first + rows.count)?;
            }
        }
        match &self.recording {
            Some(recording) => recording.chunk.read(rows),
            None => self.decoder.read(rows),
        }
    }

    /// Afterwards either there is a recording that reaches `end`, or the decoder can give the scan's next rows.
    fn record_up_to(&mut self, mut recording: Recording, end: usize) -> Result<()> {
        let group_rows = self.wanted.rows(&self.footer);
        while recording.chunk.rows() < end {
            let has_room = recording.chunk.bytes() <= self.columns.cache.largest_chunk_bytes()
                && can_spare(&self.memory, self.blocks.resources(), 1);
            match has_room.then(|| recording.add_piece(&mut self.decoder, group_rows)) {
                Some(Ok(())) => {}
                Some(Err(error)) if !may_lie_in_unwanted_rows(&error) => return Err(error),
                _ => {
                    drop(recording);
                    return self.start_over();
                }
            }
        }
        if recording.chunk.rows() < group_rows {
            self.recording = Some(recording);
            return Ok(());
        }
        let chunk = Arc::new(recording.chunk);
        self.columns.cache.offer(self.wanted.key, &chunk, self.wanted.kind);
        self.decoder = ColumnDecoder::Cached(CachedChunk { chunk, unreported: None, _held: recording.held });
        self.needs_filler = false;
        Ok(())
    }

    /// Goes on with a new decoder, and without the cache.
    fn start_over(&mut self) -> Result<()> {
        self.needs_filler = false;
        // The old decoder's memory is given back first.
        self.decoder = ColumnDecoder::Missing(self.wanted.column.clone());
        self.decoder = self.wanted.open(&self.blocks, &self.memory, &self.footer)?;
        Ok(())
    }
}

/// Such a fault must not fail a scan that would have passed without the cache. A lost store would only be waited for twice.
fn may_lie_in_unwanted_rows(error: &Error) -> bool {
    error.kind != ErrorKind::StoreUnavailable
}

impl Drop for Decoder {
    fn drop(&mut self) {
        // Nothing more is read on behalf of a query that was cancelled.
        if self.needs_filler && self.blocks.resources().check().is_ok() {
            // With the cache in it, a waiting request would keep its own queue open.
            let reader = Reader { columns: None, collector: None, ..self.blocks.reader().clone() };
            let footer = Arc::downgrade(&self.footer);
            self.columns
                .filler
                .try_send(FillRequest { reader, footer, wanted: self.wanted.clone().into() })
                .ok();
        }
    }
}

impl CacheFiller {
    /// Blocks until every [`CachedColumns`] has been dropped.
    pub fn run(self, resources: &Resources) {
        self.requests.iter().for_each(|request| self.fill(request, resources));
    }

    /// Serves only the requests that are waiting now.
    pub fn catch_up(&self, resources: &Resources) {
        self.requests.try_iter().for_each(|request| self.fill(request, resources));
    }

    fn fill(&self, request: FillRequest, resources: &Resources) {
        let FillRequest { reader, footer, wanted } = request;
        let Some(footer) = footer.upgrade() else { return };
        let record = || -> Result<PackedChunk> {
            let memory = Memory::new(resources.reservation("the column cache"));
            let blocks = Blocks::new(reader, resources.clone(), ScanKind::Full);
            let mut decoder = wanted.open(&blocks, &memory, &footer)?;
            let mut recording = Recording::new(&memory)?;
            while recording.chunk.rows() < wanted.rows(&footer) {
                recording.add_piece(&mut decoder, wanted.rows(&footer))?;
            }
            Ok(recording.chunk)
        };
        // Whatever is wrong with a chunk is for a scan of it to report.
        if self.cache.wants(wanted.key, wanted.expected_bytes, wanted.kind)
            && let Ok(chunk) = record()
        {
            self.cache.offer(wanted.key, &Arc::new(chunk), wanted.kind);
        }
    }
}
