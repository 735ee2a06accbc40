//! Checksums over every byte of a Parquet file, kept inside the file where other readers do not look.
//!
//! Parquet's own page CRCs are optional, and leave out page headers, indexes and the footer. So each
//! file that Crossdock writes or loads is cut into blocks of equal size, and a CRC-32 of each block
//! is stored after the footer's Thrift. The footer's length is raised to include them, and readers
//! stop at the end of the Thrift.
//!
//! ```text
//! the original file, less its last 8 bytes      covered by the blocks
//! a CRC of each block                           4 bytes each
//! the number of blocks, and their size          4 bytes each
//! a CRC of the two lines above and the last     4 bytes
//! MAGIC                                         8 bytes
//! the footer's length, and "PAR1"               8 bytes
//! ```

use std::io::{self, Write};
use std::ops::Range;

use bytes::{Buf, Bytes};
use crc32fast::Hasher;
use crossdock_protocol::{Error, ErrorKind, Result};
use parquet::file::FOOTER_SIZE;

/// It also says that Crossdock has computed the file's statistics, or checked them.
const MAGIC: &[u8; 8] = b"XDCKCRC2";
/// Earlier versions wrote this, and their loads did not check statistics.
const EARLIER_MAGIC: &[u8; 8] = b"XDCKCRC1";
/// What follows the blocks' CRCs, to the end of the file.
const TRAILER_BYTES: usize = 12 + MAGIC.len() + FOOTER_SIZE;

/// A read is widened to whole blocks, so small files get small ones. Blocks double in size whenever
/// there are [`WANTED_BLOCKS`] of them, until they reach the largest.
const SMALLEST_BLOCK_BYTES: u64 = 4 << 10;
const LARGEST_BLOCK_BYTES: u64 = 64 << 10;
const WANTED_BLOCKS: usize = 2048;

/// The checksums of one file.
pub(crate) struct BlockChecksums {
    pub vouch_for_statistics: bool,
    block_bytes: u64,
    covered_bytes: u64,
    crcs: Vec<u32>,
}

impl BlockChecksums {
    /// Whether the file that ends in `tail` has checksums.
    pub fn are_in(tail: &[u8]) -> bool {
        has_magic(tail, MAGIC) || has_magic(tail, EARLIER_MAGIC)
    }

    /// No block of a file of this size is larger.
    pub fn block_bytes(file_bytes: u64) -> u64 {
        let enough = (file_bytes / WANTED_BLOCKS as u64 + 1).next_power_of_two();
        enough.clamp(SMALLEST_BLOCK_BYTES, LARGEST_BLOCK_BYTES)
    }

    /// About this much more than the original footer must be read to check it.
    pub fn overhead_bytes(file_bytes: u64) -> u64 {
        let block_bytes = Self::block_bytes(file_bytes);
        block_bytes + 4 * file_bytes.div_ceil(block_bytes) + TRAILER_BYTES as u64
    }

    /// `tail` is the end of a file that has checksums, and must hold all of them.
    pub fn decode(tail: &[u8], file_bytes: u64) -> Result<Self> {
        let damaged = || mismatch("its table of checksums");
        let (before, mut trailer) = tail.split_at(tail.len() - TRAILER_BYTES);
        let table_bytes = 4 * trailer.get_u32_le() as usize;
        let block_bytes = u64::from(trailer.get_u32_le());
        let expected = trailer.get_u32_le();
        let table_start = before.len().checked_sub(table_bytes).ok_or_else(damaged)?;
        let described = &tail[table_start..before.len() + 8];
        if crc_of_table(described, &tail[tail.len() - FOOTER_SIZE..]) != expected {
            return Err(damaged());
        }
        let covered_bytes = file_bytes - (table_bytes + TRAILER_BYTES) as u64;
        let crcs: Vec<_> =
            before[table_start..].as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
        if !(SMALLEST_BLOCK_BYTES..=LARGEST_BLOCK_BYTES).contains(&block_bytes)
            || covered_bytes.div_ceil(block_bytes) != crcs.len() as u64
        {
            return Err(damaged());
        }
        Ok(Self { vouch_for_statistics: has_magic(tail, MAGIC), block_bytes, covered_bytes, crcs })
    }

    /// Checks as much as it can of the `tail` of a file: the ending, any checksums, and each block that it holds in full.
    pub fn verify_tail(tail: &Bytes, file_bytes: u64) -> Result<()> {
        if !tail.ends_with(b"PAR1") {
            return Err(mismatch("its ending"));
        }
        if !Self::are_in(tail) {
            return Ok(());
        }
        let checksums = Self::decode(tail, file_bytes)?;
        let tail_start = file_bytes - tail.len() as u64;
        let end = checksums.covered_bytes;
        let start = tail_start.next_multiple_of(checksums.block_bytes);
        if start >= end {
            return Ok(());
        }
        let blocks = tail.slice((start - tail_start) as usize..(end - tail_start) as usize);
        checksums.verify(&(start..end), blocks).map(drop)
    }

    /// Where the original footer ends.
    pub fn covered_bytes(&self) -> u64 {
        self.covered_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.crcs.as_slice())
    }

    /// The whole blocks that must be read to check `range`.
    pub fn widen(&self, range: &Range<u64>) -> Result<Range<u64>> {
        if range.start > range.end || range.end > self.covered_bytes {
            return Err(ErrorKind::Corrupt.with("its footer points past the end of its data"));
        }
        let start = range.start - range.start % self.block_bytes;
        Ok(start..range.end.next_multiple_of(self.block_bytes).min(self.covered_bytes))
    }

    /// Checks `blocks`, which were read from where [`Self::widen`] said, and cuts `range` out of them.
    pub fn verify(&self, range: &Range<u64>, blocks: Bytes) -> Result<Bytes> {
        let widened = self.widen(range)?;
        assert_eq!(blocks.len() as u64, widened.end - widened.start, "whole blocks are read");
        let first = widened.start / self.block_bytes;
        for (number, block) in (first..).zip(blocks.chunks(self.block_bytes as usize)) {
            if crc32fast::hash(block) != self.crcs[number as usize] {
                return Err(mismatch(format_args!("the block at byte {}", number * self.block_bytes)));
            }
        }
        let wanted =
            blocks.slice((range.start - widened.start) as usize..(range.end - widened.start) as usize);
        // A slice keeps its whole buffer alive, and callers count only the bytes that they asked for.
        let is_wasteful = wanted.len() < blocks.len() - blocks.len() / 8;
        Ok(if is_wasteful { Bytes::copy_from_slice(&wanted) } else { wanted })
    }
}

fn has_magic(tail: &[u8], magic: &[u8]) -> bool {
    tail.len() >= TRAILER_BYTES && tail[..tail.len() - FOOTER_SIZE].ends_with(magic)
}

fn crc_of_table(table: &[u8], file_ending: &[u8]) -> u32 {
    let mut hasher = Hasher::new();
    hasher.update(table);
    hasher.update(file_ending);
    hasher.finalize()
}

fn mismatch(what: impl std::fmt::Display) -> Error {
    ErrorKind::Corrupt.with(format!("the file is damaged: {what} fails its checksum"))
}

/// Passes a Parquet file on to `output`, and adds the checksums in [`Self::finish`]. They vouch for the file's
/// statistics too, so another program's file must first have passed a [`crate::StatisticsCheck`].
pub struct ChecksumWriter<W> {
    output: W,
    /// The latest bytes, held back because the file's last [`FOOTER_SIZE`] are replaced.
    held: Vec<u8>,
    block_bytes: u64,
    full_blocks: Vec<Hasher>,
    open_block: Hasher,
    open_block_bytes: u64,
}

impl<W: Write> ChecksumWriter<W> {
    pub fn new(output: W) -> Self {
        Self {
            output,
            held: Vec::new(),
            block_bytes: SMALLEST_BLOCK_BYTES,
            full_blocks: Vec::new(),
            open_block: Hasher::new(),
            open_block_bytes: 0,
        }
    }

    pub fn output(&mut self) -> &mut W {
        &mut self.output
    }

    /// Call it once, after the whole file has been written.
    pub fn finish(&mut self) -> io::Result<()> {
        let Some(length) = self.held.strip_suffix(b"PAR1").and_then(|length| length.try_into().ok()) else {
            return Err(io::Error::other("it does not end as a Parquet file does"));
        };
        let mut blocks = std::mem::take(&mut self.full_blocks);
        if self.open_block_bytes > 0 {
            blocks.push(self.open_block.clone());
        }
        let count = blocks.len() as u32;
        let numbers = blocks.into_iter().map(Hasher::finalize).chain([count, self.block_bytes as u32]);
        let table: Vec<u8> = numbers.flat_map(u32::to_le_bytes).collect();
        let length = u32::from_le_bytes(length).checked_add((table.len() + 4 + MAGIC.len()) as u32);
        let length = length.ok_or_else(|| io::Error::other("its footer is too long"))?;
        let ending = [length.to_le_bytes(), *b"PAR1"].concat();
        let crc = crc_of_table(&table, &ending).to_le_bytes();
        self.output.write_all(&[&table[..], &crc, MAGIC, &ending].concat())?;
        self.output.flush()
    }

    fn pass_on(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        self.output.write_all(bytes)?;
        while !bytes.is_empty() {
            let room = (self.block_bytes - self.open_block_bytes) as usize;
            let (part, rest) = bytes.split_at(bytes.len().min(room));
            self.open_block.update(part);
            self.open_block_bytes += part.len() as u64;
            if self.open_block_bytes == self.block_bytes {
                self.close_block();
            }
            bytes = rest;
        }
        Ok(())
    }

    fn close_block(&mut self) {
        self.full_blocks.push(std::mem::take(&mut self.open_block));
        self.open_block_bytes = 0;
        if self.full_blocks.len() == WANTED_BLOCKS && self.block_bytes < LARGEST_BLOCK_BYTES {
            // The CRC of two neighbours follows from theirs, so nothing is read again.
            let joined = self.full_blocks.as_chunks().0.iter().map(|[first, second]| {
                let mut both = first.clone();
                both.combine(second);
                both
            });
            self.full_blocks = joined.collect();
            self.block_bytes *= 2;
        }
    }
}

impl<W: Write> Write for ChecksumWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (body, last) = bytes.split_at(bytes.len().saturating_sub(FOOTER_SIZE));
        let released_bytes = (self.held.len() + last.len()).saturating_sub(FOOTER_SIZE);
        let released: Vec<_> = self.held.drain(..released_bytes).collect();
        self.pass_on(&released)?;
        self.pass_on(body)?;
        self.held.extend_from_slice(last);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// The sizes lie on either side of a full block, and of the first doubling of blocks.
    #[test]
    fn any_range_of_a_file_of_any_size_verifies_however_it_was_written() {
        let random = &mut StdRng::seed_from_u64(1);
        for size in [1, 4095, 4096, 4097, (8 << 20) - 1, 8 << 20, (8 << 20) + 1, 20_000_000] {
            let mut original = vec![0; size];
            random.fill_bytes(&mut original);
            original.extend(b"\x01\0\0\0PAR1");
            let mut writer = ChecksumWriter::new(Vec::new());
            let mut rest = original.as_slice();
            while !rest.is_empty() {
                let length = 1 << random.random_range(0..18);
                writer.write_all(rest.split_off(..rest.len().min(length)).unwrap()).unwrap();
            }
            writer.finish().unwrap();
            let file = Bytes::from(writer.output);
            let checksums = BlockChecksums::decode(&file, file.len() as u64).unwrap();
            assert!(checksums.block_bytes <= BlockChecksums::block_bytes(file.len() as u64));
            for range in [0..size, size / 3..size / 2, size - 1..size] {
                let wanted = range.start as u64..range.end as u64;
                let widened = checksums.widen(&wanted).unwrap();
                let blocks = file.slice(widened.start as usize..widened.end as usize);
                assert!(checksums.verify(&wanted, blocks).unwrap() == original[range]);
            }
        }
    }
}
