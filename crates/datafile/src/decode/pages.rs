//! The pages of a column chunk, each read as a stream of decompressed bytes.
//!
//! Some writers put a whole chunk in one page of ten megabytes or more. zstd can decompress that a
//! piece at a time, straight into each batch's buffer, and never the part that nobody asks for.

use std::cell::RefCell;

use bytes::{Buf, Bytes};
use crossdock_protocol::{ErrorKind, Result};
use parquet::basic::Compression;
use zstd::zstd_safe::{self, DCtx, InBuffer, OutBuffer, ResetDirective};

use super::damaged;
use super::header::{Header, PageKind};
use crate::fetch::{ChunkBytes, past_the_end};
use crate::memory::{Held, Memory};

const SKIP_BYTES: usize = 16 << 10;
/// A stream needs about this much for itself, so a page that is no larger is decompressed whole.
const SMALL_PAGE_BYTES: usize = 1 << 20;

thread_local! {
    static SHARED_CONTEXT: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

#[derive(Clone, Copy)]
pub(super) enum Codec {
    None,
    Snappy,
    Zstd,
}

pub(super) struct Pages {
    bytes: ChunkBytes,
    codec: Codec,
    /// Where the current page ends in the file.
    end: u64,
    body: Body,
    /// Decompressed bytes that the current page has yet to give.
    remaining: usize,
    zstd: Option<DCtx<'static>>,
    held: Held,
}

enum Body {
    Uncompressed,
    Streaming,
    Whole(Bytes),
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

impl Pages {
    pub fn new(bytes: ChunkBytes, codec: Codec, memory: &Memory) -> Result<Self> {
        let (end, held) = (bytes.position(), memory.hold(0)?);
        Ok(Self { bytes, codec, end, body: Body::Uncompressed, remaining: 0, zstd: None, held })
    }

    /// Leaves the current page, however much of it has been read.
    pub fn next_header(&mut self) -> Result<Header> {
        self.bytes.seek(self.end);
        let header = Header::read(&mut self.bytes)?;
        self.end = self.bytes.position() + header.stored_bytes as u64;
        (self.body, self.remaining) = (Body::Uncompressed, header.decompressed_bytes);
        if self.end > self.bytes.range().end {
            return Err(past_the_end());
        }
        Ok(header)
    }

    /// From here on the page is compressed, if it is at all.
    pub fn begin_decompressing(&mut self, header: &Header) -> Result<()> {
        let is_compressed = !matches!(header.kind, PageKind::DataV2 { is_compressed: false, .. });
        match self.codec {
            _ if !is_compressed || self.remaining == 0 => {}
            Codec::None => {}
            Codec::Snappy => self.decompress_whole(|stored, page| {
                page.resize(page.capacity(), 0);
                snap::raw::Decoder::new().decompress(stored, page).ok()
            })?,
            Codec::Zstd if self.remaining <= SMALL_PAGE_BYTES => self.decompress_whole(|stored, page| {
                SHARED_CONTEXT.with_borrow_mut(|context| context.decompress(page, stored).ok())
            })?,
            Codec::Zstd => {
                let mut context = self
                    .zstd
                    .take()
                    .or_else(DCtx::try_create)
                    .ok_or_else(|| ErrorKind::OutOfMemory.with("zstd"))?;
                context.reset(ResetDirective::SessionOnly).map_err(zstd_failure)?;
                (self.zstd, self.body) = (Some(context), Body::Streaming);
            }
        }
        Ok(())
    }

    fn decompress_whole(
        &mut self,
        decompress: impl FnOnce(&[u8], &mut Vec<u8>) -> Option<usize>,
    ) -> Result<()> {
        self.held
            .grow_to(self.remaining + self.stored_left() + self.zstd.as_ref().map_or(0, DCtx::sizeof))?;
        let (stored, mut page) = (self.bytes.take(self.stored_left())?, Vec::with_capacity(self.remaining));
        if decompress(&stored, &mut page) != Some(self.remaining) {
            return Err(damaged("a page cannot be decompressed"));
        }
        self.body = Body::Whole(page.into());
        Ok(())
    }

    pub fn remaining(&self) -> usize {
        self.remaining
    }

    /// Appends the page's next `length` bytes to `buffer`.
    pub fn read_onto(&mut self, buffer: &mut Vec<u8>, length: usize) -> Result<()> {
        self.check_room(length)?;
        let start = buffer.len();
        buffer.resize(start + length, 0);
        self.fill(&mut buffer[start..])
    }

    pub fn skip(&mut self, mut length: usize) -> Result<()> {
        while length > 0 {
            let step = length.min(SKIP_BYTES);
            self.fill(&mut [0; SKIP_BYTES][..step])?;
            length -= step;
        }
        Ok(())
    }

    /// For sizes that come from the file, before memory is taken on their word.
    pub fn check_room(&self, length: usize) -> Result<()> {
        if length > self.remaining { Err(too_short()) } else { Ok(()) }
    }

    pub fn fill(&mut self, mut output: &mut [u8]) -> Result<()> {
        self.check_room(output.len())?;
        self.remaining -= output.len();
        match &mut self.body {
            Body::Whole(page) => page.copy_to_slice(output),
            Body::Streaming => self.stream_into(output)?,
            Body::Uncompressed => {
                if output.len() > self.stored_left() {
                    return Err(too_short());
                }
                while !output.is_empty() {
                    let piece = self.bytes.take_some(output.len())?;
                    let (filled, rest) = output.split_at_mut(piece.len());
                    filled.copy_from_slice(&piece);
                    output = rest;
                }
            }
        }
        Ok(())
    }

    fn stream_into(&mut self, output: &mut [u8]) -> Result<()> {
        let Some(context) = &mut self.zstd else {
            return Err(ErrorKind::Internal.with("no zstd stream has begun"));
        };
        let wanted = output.len();
        let mut output = OutBuffer::around(output);
        while output.pos() < wanted {
            let (position, written) = (self.bytes.position(), output.pos());
            let window = self.bytes.peek()?;
            let mut input = InBuffer::around(&window[..window.len().min((self.end - position) as usize)]);
            context.decompress_stream(&mut output, &mut input).map_err(zstd_failure)?;
            let consumed = input.pos();
            if consumed == 0 && output.pos() == written {
                return Err(too_short());
            }
            self.bytes.seek(position + consumed as u64);
        }
        self.held.grow_to(context.sizeof())
    }

    fn stored_left(&self) -> usize {
        (self.end - self.bytes.position()) as usize
    }
}

pub(super) fn too_short() -> crossdock_protocol::Error {
    damaged("a page is shorter than its contents")
}

fn zstd_failure(code: usize) -> crossdock_protocol::Error {
    damaged(format!("a page cannot be decompressed: {}", zstd_safe::get_error_name(code)))
}
