//! Copies the parts that many tasks have encoded into one file. Nothing is decoded or compressed again.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use crossdock_protocol::{FileId, Result};
use crossdock_resources::{AbortOnDropHandle, Reservation, Resources};
use crossdock_storage::{Storage, Upload};

use super::encoder::ParquetWriter;
use crate::checksums::BlockChecksums;

const TEXT_PIECE_BYTES: u64 = 8 << 20;
const MAX_PIECES_AHEAD: usize = 4;
/// A piece is held as it was read, and again in a buffer that grows by doubling.
const COPIES_OF_PIECE: usize = 3;
/// What the footer's description of a column chunk takes until it is written, with its page index.
const CHUNK_BYTES: usize = 1 << 10;

/// The file that is being put together.
pub(super) enum Whole {
    Text { opening: Vec<u8> },
    Parquet(Box<ParquetWriter<Vec<u8>>>),
}

struct Joiner<'a> {
    whole: Whole,
    upload: Upload,
    upload_bytes: usize,
    /// The pieces that are being fetched, each with its size.
    ahead: VecDeque<(AbortOnDropHandle<Result<Bytes>>, usize)>,
    memory: Reservation,
    storage: &'a Storage,
    resources: &'a Resources,
}

/// Returns the size of the file. An upload may hold `upload_bytes`.
pub(super) fn join(
    parts: impl Iterator<Item = Result<FileId>>,
    mut whole: Whole,
    url: &str,
    upload_bytes: usize,
    storage: &Storage,
    resources: &Resources,
) -> Result<u64> {
    let (store, path) = storage.resolve(url)?;
    let mut upload = store.upload(path)?;
    let piece_bytes = match &mut whole {
        Whole::Text { opening } => {
            resources.wait(upload.write(std::mem::take(opening).into()))?;
            TEXT_PIECE_BYTES
        }
        Whole::Parquet(_) => u64::MAX,
    };
    let memory = resources.reservation("writing files");
    let mut joiner =
        Joiner { whole, upload, upload_bytes, ahead: VecDeque::new(), memory, storage, resources };
    for part in parts {
        let part = part?;
        for start in (0..part.bytes).step_by(piece_bytes as usize) {
            joiner.fetch(part.clone(), start..part.bytes.min(start.saturating_add(piece_bytes)))?;
        }
    }
    joiner.finish()
}

impl Joiner<'_> {
    /// First appends earlier pieces until there is room for this one.
    fn fetch(&mut self, file: FileId, range: Range<u64>) -> Result<()> {
        let bytes = (range.end - range.start) as usize;
        while self.ahead.len() == MAX_PIECES_AHEAD || !self.memory.try_resize(self.memory_bytes_with(bytes)) {
            if !self.append_next()? {
                self.memory.resize(self.memory_bytes_with(bytes))?;
                break;
            }
        }
        let storage = self.storage.clone();
        self.ahead
            .push_back((self.resources.spawn(async move { storage.read_file(&file, range).await }), bytes));
        Ok(())
    }

    fn memory_bytes_with(&self, more_bytes: usize) -> usize {
        let pieces = || self.ahead.iter().map(|(_, bytes)| *bytes).chain([more_bytes]);
        let (copies, footer_bytes) = match &self.whole {
            Whole::Text { .. } => (1, 0),
            Whole::Parquet(writer) => (COPIES_OF_PIECE, CHUNK_BYTES * writer.chunks_written()),
        };
        self.upload_bytes
            + footer_bytes
            + pieces().sum::<usize>()
            + (copies - 1) * pieces().max().unwrap_or(0)
    }

    /// Returns false if no piece is being fetched.
    fn append_next(&mut self) -> Result<bool> {
        let Some((fetch, _)) = self.ahead.pop_front() else { return Ok(false) };
        let mut piece = self.resources.join(fetch)?;
        if let Whole::Parquet(writer) = &mut self.whole {
            // The whole file gets checksums of its own, which must not vouch for a damaged part.
            let checksums = BlockChecksums::decode(&piece, piece.len() as u64)?;
            checksums
                .verify(&(0..checksums.covered_bytes()), piece.slice(..checksums.covered_bytes() as usize))?;
            writer.append_file(&piece)?;
            piece = std::mem::take(writer.output()).into();
        }
        self.resources.wait(self.upload.write(piece)).map(|()| true)
    }

    fn finish(mut self) -> Result<u64> {
        while self.append_next()? {}
        if let Whole::Parquet(writer) = &mut self.whole {
            writer.finish()?;
            self.resources.wait(self.upload.write(std::mem::take(writer.output()).into()))?;
        }
        self.resources.wait(self.upload.finish())
    }
}
