//! The pages of a column chunk, each read from front to back: from the file, or from the page cache.

use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::{Error, Result};

use super::damaged;
use super::header::{Header, PageKind};
use super::stream::Stream;
use crate::fetch::past_the_end;
use crate::memory::Held;

const SKIP_BYTES: usize = 32 << 10;

/// Every page of a chunk, decompressed.
pub(super) type Unpacked = Arc<[(Header, Bytes)]>;

pub(super) struct Pages {
    source: Source,
    /// The current page, or its end, once that is in memory. Its last `remaining` bytes are unread.
    whole: Option<Bytes>,
    /// Decompressed bytes that the current page has yet to give.
    remaining: usize,
}

enum Source {
    File(Box<Stream>),
    Cache { pages: Unpacked, next: usize, _held: Held },
    Nothing,
}

impl Pages {
    pub fn of_file(stream: Stream) -> Self {
        Self { source: Source::File(Box::new(stream)), whole: None, remaining: 0 }
    }

    /// The pages are `held` because they outlive their eviction for as long as they are read.
    pub fn of_cache(pages: Unpacked, held: Held) -> Self {
        Self { source: Source::Cache { pages, next: 0, _held: held }, whole: None, remaining: 0 }
    }

    /// The rest of one page, and no other.
    pub fn of_bytes(bytes: Bytes) -> Self {
        Self { source: Source::Nothing, remaining: bytes.len(), whole: Some(bytes) }
    }

    /// Fails if the pages come to more than `most_bytes`.
    pub fn unpack(stream: Stream, mut most_bytes: usize) -> Result<Unpacked> {
        let (mut pages, mut unpacked) = (Self::of_file(stream), Vec::new());
        while matches!(&pages.source, Source::File(stream) if !stream.is_at_last_page()) {
            let header = pages.next_header()?;
            most_bytes = (most_bytes.checked_sub(header.decompressed_bytes + 1))
                .ok_or_else(|| damaged("a column is larger than the footer says"))?;
            let mut body = Vec::with_capacity(header.decompressed_bytes);
            if let PageKind::DataV2 { level_bytes, .. } = header.kind {
                pages.read_onto(&mut body, level_bytes)?;
            }
            pages.begin_decompressing(&header)?;
            pages.read_onto(&mut body, pages.remaining)?;
            unpacked.push((header, body.into()));
        }
        Ok(unpacked.into())
    }

    /// Leaves the current page, however much of it has been read.
    pub fn next_header(&mut self) -> Result<Header> {
        let (header, whole) = match &mut self.source {
            Source::File(stream) => (stream.next_header()?, None),
            Source::Cache { pages, next, .. } => {
                let (header, body) = pages.get(*next).ok_or_else(past_the_end)?;
                *next += 1;
                (*header, Some(body.clone()))
            }
            Source::Nothing => return Err(past_the_end()),
        };
        (self.whole, self.remaining) = (whole, header.decompressed_bytes);
        Ok(header)
    }

    /// From here on the page is compressed, if it is at all.
    pub fn begin_decompressing(&mut self, header: &Header) -> Result<()> {
        let is_compressed = !matches!(header.kind, PageKind::DataV2 { is_compressed: false, .. });
        if let (Source::File(stream), true) = (&mut self.source, is_compressed && self.remaining > 0) {
            self.whole = stream.begin_decompressing(self.remaining)?;
        }
        Ok(())
    }

    pub fn remaining(&self) -> usize {
        self.remaining
    }

    /// The rest of the page, if it is in memory. Nothing is consumed.
    pub fn in_memory(&self) -> Option<&[u8]> {
        self.whole.as_ref().map(|whole| &whole[whole.len() - self.remaining..])
    }

    /// Steps back over the last `length` bytes read. Returns false if they are no longer there.
    pub fn unread(&mut self, length: usize) -> bool {
        self.remaining += if self.whole.is_some() { length } else { 0 };
        self.whole.is_some()
    }

    /// The rest of the page, which is copied only if it is not in memory yet.
    pub fn take_rest(&mut self) -> Result<Bytes> {
        let Some(whole) = &self.whole else {
            let mut rest = Vec::new();
            return self.read_onto(&mut rest, self.remaining).map(|()| rest.into());
        };
        Ok(whole.slice(whole.len() - std::mem::take(&mut self.remaining)..))
    }

    /// Appends the page's next `length` bytes to `buffer`.
    pub fn read_onto(&mut self, buffer: &mut Vec<u8>, length: usize) -> Result<()> {
        self.check_room(length)?;
        if let Some(rest) = self.in_memory() {
            buffer.extend_from_slice(&rest[..length]);
            return self.skip(length);
        }
        let start = buffer.len();
        buffer.resize(start + length, 0);
        self.fill(&mut buffer[start..])
    }

    pub fn skip(&mut self, length: usize) -> Result<()> {
        self.check_room(length)?;
        if self.whole.is_some() {
            self.remaining -= length;
            return Ok(());
        }
        let mut waste = vec![0; length.min(SKIP_BYTES)];
        (0..length)
            .step_by(SKIP_BYTES)
            .try_for_each(|done| self.fill(&mut waste[..SKIP_BYTES.min(length - done)]))
    }

    /// For sizes that come from the file, before memory is taken on their word.
    pub fn check_room(&self, length: usize) -> Result<()> {
        if length > self.remaining { Err(too_short()) } else { Ok(()) }
    }

    pub fn fill(&mut self, output: &mut [u8]) -> Result<()> {
        self.check_room(output.len())?;
        match (&self.whole, &mut self.source) {
            (Some(whole), _) => {
                output.copy_from_slice(&whole[whole.len() - self.remaining..][..output.len()])
            }
            (None, Source::File(stream)) => stream.fill(output)?,
            (None, _) => return Err(too_short()),
        }
        self.remaining -= output.len();
        Ok(())
    }
}

pub(super) fn too_short() -> Error {
    damaged("a page is shorter than its contents")
}
