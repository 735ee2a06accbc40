//! The bytes of one column chunk, read from front to back in windows.
//!
//! One window is in use while the next is fetched, so a chunk of any size takes bounded memory.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::{AbortOnDropHandle, Resources};
use parquet::file::metadata::ColumnChunkMetaData;

use crate::footer::range_of;
use crate::memory::{Held, Memory};
use crate::{Footer, Reader};

/// Opens the chunks of one row group.
pub(crate) struct Fetcher<'a> {
    pub reader: &'a Reader,
    pub resources: &'a Resources,
    pub memory: &'a Memory,
    pub footer: &'a Arc<Footer>,
    pub group: usize,
    pub window_bytes: u64,
    pub is_worth_caching: bool,
}

impl Fetcher<'_> {
    /// Starts to fetch the first window.
    pub fn open(&self, chunk: &ColumnChunkMetaData) -> Result<ChunkBytes> {
        let range = range_of(chunk);
        let mut bytes = ChunkBytes {
            reader: self.reader.clone(),
            resources: self.resources.clone(),
            footer: self.footer.clone(),
            is_worth_caching: self.is_worth_caching,
            window_bytes: self.window_bytes,
            window: Bytes::new(),
            position: range.start,
            ahead: None,
            _held: self.memory.hold(ChunkBytes::bytes_held(&range, self.window_bytes))?,
            range,
        };
        bytes.ahead = bytes.request(bytes.position);
        Ok(bytes)
    }
}

pub(crate) struct ChunkBytes {
    reader: Reader,
    resources: Resources,
    footer: Arc<Footer>,
    is_worth_caching: bool,
    range: Range<u64>,
    window_bytes: u64,
    /// What is left of the window in use, which begins at `position`.
    window: Bytes,
    position: u64,
    ahead: Option<(Range<u64>, Fetch)>,
    _held: Held,
}

enum Fetch {
    Cached(Bytes),
    Running(AbortOnDropHandle<Result<Bytes>>),
}

impl ChunkBytes {
    pub fn bytes_held(range: &Range<u64>, window_bytes: u64) -> usize {
        (range.end - range.start).min(2 * window_bytes) as usize
    }

    pub fn position(&self) -> u64 {
        self.position
    }

    pub fn range(&self) -> &Range<u64> {
        &self.range
    }

    pub fn has_block_checksums(&self) -> bool {
        self.footer.has_block_checksums()
    }

    /// Skips to `position`. Windows that are passed over are not fetched.
    pub fn seek(&mut self, position: u64) {
        match position.checked_sub(self.position) {
            Some(distance) if distance <= self.window.len() as u64 => self.window.advance(distance as usize),
            _ => self.window = Bytes::new(),
        }
        self.position = position;
    }

    /// The next bytes, without consuming them. Empty only at the end of the chunk.
    pub fn peek(&mut self) -> Result<&Bytes> {
        if self.window.is_empty() {
            self.window = Bytes::new();
            let ahead = self.ahead.take().filter(|(range, _)| range.contains(&self.position));
            if let Some((range, fetch)) = ahead.or_else(|| self.request(self.position)) {
                self.ahead = self.request(range.end);
                let bytes = match fetch {
                    Fetch::Cached(bytes) => bytes,
                    Fetch::Running(fetch) => self.resources.join(fetch)?,
                };
                self.resources.record_input(0, bytes.len() as u64);
                self.window = bytes.slice((self.position - range.start) as usize..);
            }
        }
        Ok(&self.window)
    }

    /// At least one and at most `most` of the next bytes.
    pub fn take_some(&mut self, most: usize) -> Result<Bytes> {
        let length = self.peek()?.len().min(most);
        if length == 0 && most > 0 {
            return Err(past_the_end());
        }
        self.position += length as u64;
        Ok(self.window.split_to(length))
    }

    pub fn take_byte(&mut self) -> Result<u8> {
        let byte = *self.peek()?.first().ok_or_else(past_the_end)?;
        self.seek(self.position + 1);
        Ok(byte)
    }

    /// Copies only if the bytes span windows.
    pub fn take(&mut self, length: usize) -> Result<Bytes> {
        let first = self.take_some(length)?;
        if first.len() == length {
            return Ok(first);
        }
        let mut whole = BytesMut::with_capacity(length.min((self.range.end - self.range.start) as usize));
        whole.extend_from_slice(&first);
        drop(first);
        while whole.len() < length {
            whole.extend_from_slice(&self.take_some(length - whole.len())?);
        }
        Ok(whole.freeze())
    }

    /// The window that holds `position`.
    fn request(&self, position: u64) -> Option<(Range<u64>, Fetch)> {
        if !self.range.contains(&position) {
            return None;
        }
        let start = position - (position - self.range.start) % self.window_bytes;
        let range = start..self.range.end.min(start + self.window_bytes);
        let key = (self.footer.file.clone(), range.clone());
        if let Some(bytes) = self.reader.windows.get(&key) {
            return Some((range, Fetch::Cached(bytes)));
        }
        let (reader, is_worth_caching) = (self.reader.clone(), self.is_worth_caching);
        let footer = self.footer.clone();
        let fetch = self.resources.spawn(async move {
            let read = footer.read_range(&reader.storage, key.1.clone());
            if is_worth_caching { reader.windows.get_or_load(key.clone(), read).await } else { read.await }
        });
        Some((range, Fetch::Running(fetch)))
    }
}

pub(crate) fn past_the_end() -> crossdock_protocol::Error {
    ErrorKind::Corrupt.with("a page runs past the end of its column")
}
