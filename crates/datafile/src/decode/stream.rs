//! Decompresses a column chunk's pages as their bytes arrive from the file.
//!
//! Some writers put a whole chunk in one page of ten megabytes or more. zstd can decompress that a
//! piece at a time, straight into each batch's buffer, and never the part that nobody asks for.

use std::cell::RefCell;
use std::io::{self, BufRead};

use bytes::{Buf, Bytes};
use crossdock_protocol::{Error, ErrorKind, Result};
use parquet::basic::Compression;
use zstd::zstd_safe::DCtx;

use super::damaged;
use super::header::Header;
use super::pages::too_short;
use crate::fetch::{ChunkBytes, past_the_end};
use crate::memory::{Held, Memory};
use crate::zstd_frames::FrameDecoder;

/// A stream needs about this much for itself, so a page that is no larger is decompressed whole.
const SMALL_PAGE_BYTES: usize = 1 << 20;

thread_local! {
    pub(super) static SHARED_CONTEXT: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

#[derive(Clone, Copy)]
pub(super) enum Codec {
    None,
    Snappy,
    Zstd,
}

pub(super) struct Stream {
    bytes: ChunkBytes,
    codec: Codec,
    /// Where the current page ends in the file.
    end: u64,
    is_decompressing: bool,
    /// The page's CRC, until its bytes are first wanted.
    unchecked_crc: Option<u32>,
    /// What is left of a page that was read whole to check its CRC. Other pages are read from `bytes`.
    checked: Option<Bytes>,
    zstd: Option<FrameDecoder>,
    memory: Memory,
    held: Held,
}

impl Codec {
    pub fn of(compression: Compression) -> Option<Self> {
        match compression {
            Compression::UNCOMPRESSED => Some(Self::None),
            Compression::SNAPPY => Some(Self::Snappy),
            Compression::ZSTD(_) => Some(Self::Zstd),
            _ => None,
        }
    }
}

impl Stream {
    pub fn new(bytes: ChunkBytes, codec: Codec, memory: &Memory) -> Result<Self> {
        let (end, held) = (bytes.position(), memory.hold(0)?);
        Ok(Self {
            bytes,
            codec,
            end,
            is_decompressing: false,
            unchecked_crc: None,
            checked: None,
            zstd: None,
            memory: memory.clone(),
            held,
        })
    }

    /// Leaves the current page, however much of it has been read.
    pub fn next_header(&mut self) -> Result<Header> {
        self.bytes.seek(self.end);
        let header = Header::read(&mut self.bytes)?;
        (self.end, self.is_decompressing) = (self.bytes.position() + header.stored_bytes as u64, false);
        if self.end > self.bytes.range().end {
            return Err(past_the_end());
        }
        self.unchecked_crc = header.crc.filter(|_| !self.bytes.has_block_checksums());
        self.checked = None;
        Ok(header)
    }

    /// No row may come from a page before all of it is checked, since a `LIMIT` may never read the rest.
    fn check_crc(&mut self) -> Result<()> {
        let Some(expected) = self.unchecked_crc.take() else { return Ok(()) };
        self.held.grow_to(self.stored_left())?;
        let stored = self.bytes.take(self.stored_left())?;
        if crc32fast::hash(&stored) != expected {
            return Err(damaged(super::PAGE_CRC_MISMATCH));
        }
        self.checked = Some(stored);
        Ok(())
    }

    /// The page's last `length` bytes are compressed. Returns them, unless they are left to [`Self::fill`].
    pub fn begin_decompressing(&mut self, length: usize) -> Result<Option<Bytes>> {
        self.check_crc()?;
        match self.codec {
            Codec::None => Ok(None),
            Codec::Snappy => self.decompress_whole(length, |stored, page| {
                page.resize(page.capacity(), 0);
                snap::raw::Decoder::new().decompress(stored, page).ok()
            }),
            Codec::Zstd if length <= SMALL_PAGE_BYTES => self.decompress_whole(length, |stored, page| {
                SHARED_CONTEXT.with_borrow_mut(|context| context.decompress(page, stored).ok())
            }),
            Codec::Zstd => {
                match &mut self.zstd {
                    Some(decoder) => decoder.reset()?,
                    None => self.zstd = Some(FrameDecoder::new(Some(self.memory.hold(0)?))?),
                }
                self.is_decompressing = true;
                Ok(None)
            }
        }
    }

    fn decompress_whole(
        &mut self,
        length: usize,
        decompress: impl FnOnce(&[u8], &mut Vec<u8>) -> Option<usize>,
    ) -> Result<Option<Bytes>> {
        self.held.grow_to(length + self.stored_left())?;
        let stored = match &mut self.checked {
            Some(checked) => std::mem::take(checked),
            None => self.bytes.take(self.stored_left())?,
        };
        let mut page = Vec::with_capacity(length);
        if decompress(&stored, &mut page) != Some(length) {
            return Err(damaged("a page cannot be decompressed"));
        }
        Ok(Some(page.into()))
    }

    /// The page's next bytes, which it must have.
    pub fn fill(&mut self, mut output: &mut [u8]) -> Result<()> {
        self.check_crc()?;
        if self.is_decompressing {
            return self.decompress_into(output);
        }
        if output.len() > self.stored_left() {
            return Err(too_short());
        }
        if let Some(checked) = &mut self.checked {
            checked.copy_to_slice(output);
            return Ok(());
        }
        while !output.is_empty() {
            let piece = self.bytes.take_some(output.len())?;
            let (filled, rest) = output.split_at_mut(piece.len());
            filled.copy_from_slice(&piece);
            output = rest;
        }
        Ok(())
    }

    fn decompress_into(&mut self, mut output: &mut [u8]) -> Result<()> {
        let Some(decoder) = &mut self.zstd else {
            return Err(ErrorKind::Internal.with("no zstd stream has begun"));
        };
        while !output.is_empty() {
            let written = match &mut self.checked {
                Some(checked) => decoder.read(&mut checked.reader(), output),
                None => {
                    let left = self.end - self.bytes.position();
                    decoder.read(&mut io::Read::take(Reader(&mut self.bytes), left), output)
                }
            };
            match written.map_err(zstd_failure)? {
                0 => return Err(too_short()),
                written => output = &mut output[written..],
            }
        }
        Ok(())
    }

    fn stored_left(&self) -> usize {
        self.checked.as_ref().map_or((self.end - self.bytes.position()) as usize, Bytes::len)
    }
}

struct Reader<'a>(&'a mut ChunkBytes);

impl io::Read for Reader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = io::Read::read(&mut self.fill_buf()?, buffer)?;
        self.consume(length);
        Ok(length)
    }
}

impl BufRead for Reader<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        Ok(self.0.peek().map_err(io::Error::other)?)
    }

    fn consume(&mut self, length: usize) {
        self.0.seek(self.0.position() + length as u64);
    }
}

/// One of our own errors keeps its kind.
fn zstd_failure(error: io::Error) -> Error {
    error.downcast().unwrap_or_else(|error| damaged(format!("a page cannot be decompressed: {error}")))
}
