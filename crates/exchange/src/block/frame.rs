//! What every block begins with, in little-endian order:
//!
//! ```text
//! checksum: u64    XXH3 of all that follows, XOR the block's place
//! length:   u32    of the whole block
//! rows:     u32
//! ```
//!
//! The place names a segment and an offset in it. So a sound block fails its check if it is
//! repeated, moved, or served from another attempt's output. It is mixed in last, because a block
//! is hashed while it is still in cache, long before the blocks in front of it are known.

use std::ops::Range;

use bytes::Bytes;
use crossdock_protocol::{Error, ErrorKind, Result, SegmentId};
use xxhash_rust::xxh3::xxh3_64;

use super::damaged;

pub const HEADER_BYTES: usize = 16;
const CHECKSUM_BYTES: usize = 8;
/// Leaves room for other blocks in a segment, whose offsets have 32 bits.
pub const MAX_BYTES: usize = 1 << 30;
/// Equal values take no bytes, so the length alone does not bound what a block decodes to.
const MAX_ROWS: usize = 1 << 24;

#[derive(Clone, Copy)]
pub struct Place(u64);

impl Place {
    /// Where every block is until it is [bound](bind).
    pub const NOWHERE: Self = Self(0);

    pub fn start_of(segment: SegmentId) -> Self {
        let (attempt, task) = (segment.attempt, segment.attempt.task);
        let query = task.stage.query;
        let numbers = [task.stage.number, task.number, attempt.number, segment.number].map(u64::from);
        let words = [query.epoch.0, query.number, numbers[0], numbers[1], numbers[2], numbers[3]];
        Self(xxh3_64(words.map(u64::to_le_bytes).as_flattened()))
    }

    /// A hash of the place.
    pub fn as_number(self) -> u64 {
        self.0
    }

    pub fn after(self, bytes: usize) -> Self {
        Self(self.0.wrapping_add(bytes as u64))
    }
}

/// A block that has passed its check.
pub struct Frame<'a> {
    pub rows: usize,
    pub body: &'a [u8],
}

impl<'a> Frame<'a> {
    /// `block` must be as long as [`length`] says.
    pub fn open(block: &'a [u8], place: Place) -> Result<Self> {
        let (header, body) =
            block.split_first_chunk::<HEADER_BYTES>().ok_or_else(|| damaged("it is too short"))?;
        let header = u128::from_le_bytes(*header);
        if header as u64 != xxh3_64(&block[CHECKSUM_BYTES..]) ^ place.0 {
            return Err(damaged("its checksum is wrong"));
        }
        let rows = (header >> 96) as usize;
        if rows <= MAX_ROWS { Ok(Self { rows, body }) } else { Err(damaged("it has too many rows")) }
    }
}

/// Like a [`Frame`], but it owns its bytes.
pub(crate) struct Block {
    bytes: Bytes,
    rows: usize,
}

impl Block {
    pub(crate) fn check(bytes: Bytes, place: Place) -> Result<Self> {
        Ok(Self { rows: Frame::open(&bytes, place)?.rows, bytes })
    }

    pub(crate) fn len(&self) -> usize {
        self.bytes.len()
    }

    pub(crate) fn frame(&self) -> Frame<'_> {
        Frame { rows: self.rows, body: &self.bytes[HEADER_BYTES..] }
    }
}

/// The length that the block at the start of `bytes` claims. `None` if its header is not all there.
pub fn length(bytes: &[u8]) -> Option<usize> {
    bytes.first_chunk().map(|header| (u128::from_le_bytes(*header) >> 64) as u32 as usize)
}

/// Checks a run of whole blocks, the first of which belongs at `place`.
pub fn check_all(mut blocks: &[u8], mut place: Place) -> Result<()> {
    while !blocks.is_empty() {
        let split = length(blocks).and_then(|length| blocks.split_at_checked(length));
        let (block, rest) = split.ok_or_else(|| damaged("its length is wrong"))?;
        Frame::open(block, place)?;
        place = place.after(block.len());
        blocks = rest;
    }
    Ok(())
}

/// The checksum of a block that has not been [bound](bind), which depends only on its contents.
pub fn checksum(block: &[u8]) -> &[u8] {
    &block[..CHECKSUM_BYTES]
}

/// Makes room for a header, and returns where the block starts. The body goes after it.
pub fn begin(output: &mut Vec<u8>) -> usize {
    output.extend_from_slice(&[0; HEADER_BYTES]);
    output.len() - HEADER_BYTES
}

/// Fills in the header, and returns where the block lies.
pub fn end(output: &mut [u8], start: usize, rows: usize) -> Result<Range<usize>> {
    let block = &mut output[start..];
    let length = block.len();
    if length > MAX_BYTES || rows > MAX_ROWS {
        return Err(too_large());
    }
    block[8..12].copy_from_slice(&(length as u32).to_le_bytes());
    block[12..16].copy_from_slice(&(rows as u32).to_le_bytes());
    let checksum = xxh3_64(&block[CHECKSUM_BYTES..]);
    block[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    Ok(start..start + length)
}

/// Moves a block from nowhere to `place`.
pub fn bind(block: &mut [u8], place: Place) {
    block.iter_mut().zip(place.0.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
}

pub fn too_large() -> Error {
    ErrorKind::OutOfRange.with("a single row or batch of rows is larger than 1 GiB")
}
