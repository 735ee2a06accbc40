//! The pages of a column chunk, each read from front to back.

use bytes::Bytes;
use crossdock_protocol::{Error, Result};

use super::damaged;
use super::header::{Header, PageKind};
use super::stream::Stream;
use crate::fetch::past_the_end;

const SKIP_BYTES: usize = 32 << 10;

pub(super) struct Pages {
    /// `None` if there is only the current page.
    stream: Option<Box<Stream>>,
    /// The current page, or its end, once that is in memory. Its last `remaining` bytes are unread.
    whole: Option<Bytes>,
    /// Decompressed bytes that the current page has yet to give.
    remaining: usize,
}

impl Pages {
    pub fn of_file(stream: Stream) -> Self {
        Self { stream: Some(Box::new(stream)), whole: None, remaining: 0 }
    }

    /// The rest of one page, and no other.
    pub fn of_bytes(bytes: Bytes) -> Self {
        Self { stream: None, remaining: bytes.len(), whole: Some(bytes) }
    }

    /// Leaves the current page, however much of it has been read.
    pub fn next_header(&mut self) -> Result<Header> {
        let header = self.stream.as_mut().ok_or_else(past_the_end)?.next_header()?;
        self.whole = None;
        self.remaining = header.decompressed_bytes;
        Ok(header)
    }

    /// From here on the page is compressed, if it is at all.
    pub fn begin_decompressing(&mut self, header: &Header) -> Result<()> {
        let is_compressed = !matches!(header.kind, PageKind::DataV2 { is_compressed: false, .. });
        if let (Some(stream), true) = (&mut self.stream, is_compressed && self.remaining > 0) {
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
        match (&self.whole, &mut self.stream) {
            (Some(whole), _) => {
                output.copy_from_slice(&whole[whole.len() - self.remaining..][..output.len()])
            }
            (None, Some(stream)) => stream.fill(output)?,
            (None, _) => return Err(too_short()),
        }
        self.remaining -= output.len();
        Ok(())
    }
}

pub(super) fn too_short() -> Error {
    damaged("a page is shorter than its contents")
}
