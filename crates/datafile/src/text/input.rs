//! The text of one split: fetched in windows, decompressed, and cut at the ends of lines.
//!
//! A line belongs to the split in which it begins. Only a file that is not compressed has several splits.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;

use bytes::{Buf, Bytes};
use crossdock_plan::{Codec, FileSplit, TextFormat};
use crossdock_protocol::{Error, ErrorKind, FileId, Result};
use crossdock_resources::{AbortOnDropHandle, Resources};
use crossdock_storage::Storage;

use crate::memory::{Held, Memory};
use crate::zstd_frames::Frames;

const WINDOW_BYTES: u64 = 4 << 20;
/// Past the end of a split, only the rest of one line is wanted.
const OVERRUN_BYTES: u64 = 64 << 10;
/// A parser holds the text of a batch several times over: raw, split into values, and as arrays.
const COPIES_OF_TEXT: usize = 6;

pub(super) struct Input {
    /// `None` until the first read, since a decompressor takes memory.
    text: Option<Box<dyn Read + Send>>,
    download: Option<Download>,
    codec: Codec,
    resources: Resources,
    pub memory: Memory,
    held: Held,
    /// What the download's windows take.
    fixed_bytes: usize,
    /// Read since the last batch was finished.
    pub pending_bytes: usize,
}

impl Input {
    /// Starts to fetch.
    pub fn open(
        storage: &Storage,
        split: &FileSplit,
        format: &TextFormat,
        resources: &Resources,
    ) -> Result<Self> {
        let window_bytes = WINDOW_BYTES.min(resources.memory_bytes() as u64 / 16).max(OVERRUN_BYTES);
        Self::with_window(storage, split, format, resources, window_bytes)
    }

    /// The text that comes before `split`, for a reader that wants only its first record.
    pub fn open_before(
        storage: &Storage,
        split: &FileSplit,
        format: &TextFormat,
        resources: &Resources,
    ) -> Result<Self> {
        let before = FileSplit { range: 0..split.range.start, ..split.clone() };
        Self::with_window(storage, &before, format, resources, OVERRUN_BYTES)
    }

    fn with_window(
        storage: &Storage,
        split: &FileSplit,
        format: &TextFormat,
        resources: &Resources,
        window_bytes: u64,
    ) -> Result<Self> {
        let fixed_bytes = (2 * window_bytes).min(split.file.bytes) as usize;
        let memory = Memory::new(resources.reservation("a scan of text"));
        let held = memory.hold(fixed_bytes)?;
        let mut download = Download {
            storage: storage.clone(),
            resources: resources.clone(),
            file: split.file.clone(),
            range: split.range.clone(),
            window_bytes,
            window: Bytes::new(),
            // The byte before a split tells whether a line begins at its start.
            position: split.range.start.saturating_sub(1),
            ahead: None,
            is_at_line_start: split.range.start == 0,
        };
        download.ahead = download.request(download.position);
        Ok(Self {
            text: None,
            download: Some(download),
            codec: format.codec_of(&split.file.url),
            resources: resources.clone(),
            memory,
            held,
            fixed_bytes,
            pending_bytes: 0,
        })
    }
}

impl Read for Input {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.resources.check().map_err(io::Error::other)?;
        if let Some(download) = self.download.take() {
            let held = self.memory.hold(0).map_err(io::Error::other)?;
            self.text = Some(decompressed(download, self.codec, Some(held))?);
        }
        let length = self.text.as_mut().map_or(Ok(0), |text| text.read(buffer))?;
        self.pending_bytes += length;
        self.held
            .grow_to(self.fixed_bytes + COPIES_OF_TEXT * self.pending_bytes)
            .map_err(io::Error::other)?;
        Ok(length)
    }
}

pub(super) fn decompressed<'a>(
    bytes: impl Read + Send + 'a,
    codec: Codec,
    held: Option<Held>,
) -> io::Result<Box<dyn Read + Send + 'a>> {
    Ok(match codec {
        Codec::Plain => Box::new(bytes),
        Codec::Gzip => Box::new(flate2::bufread::MultiGzDecoder::new(BufReader::new(bytes))),
        Codec::Zstd => Box::new(Frames::new(BufReader::with_capacity(128 << 10, bytes), held)?),
    })
}

/// One of our own errors keeps its kind. Any other comes from a decompressor.
pub(super) fn explain(error: io::Error) -> Error {
    error
        .downcast()
        .unwrap_or_else(|error| ErrorKind::BadFile.with(format!("it cannot be decompressed: {error}")))
}

/// The lines that begin within `range`.
struct Download {
    storage: Storage,
    resources: Resources,
    file: FileId,
    range: Range<u64>,
    window_bytes: u64,
    /// What is left of the window in use, which begins at `position`.
    window: Bytes,
    position: u64,
    ahead: Option<AbortOnDropHandle<Result<Bytes>>>,
    is_at_line_start: bool,
}

impl Download {
    fn request(&self, start: u64) -> Option<AbortOnDropHandle<Result<Bytes>>> {
        let length = self.window_bytes.min(self.range.end.saturating_sub(start) + OVERRUN_BYTES);
        let range = start..self.file.bytes.min(start + length);
        let storage = self.storage.clone();
        let file = self.file.clone();
        (!range.is_empty())
            .then(|| self.resources.spawn(async move { storage.read_file(&file, range).await }))
    }
}

impl BufRead for Download {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.window.is_empty()
            && let Some(fetch) = self.ahead.take().or_else(|| self.request(self.position))
        {
            self.window = self.resources.join(fetch).map_err(io::Error::other)?;
            self.resources.record_input(0, self.window.len() as u64);
            self.resources.record_fetched(self.window.len() as u64);
            let next = self.position + self.window.len() as u64;
            if next < self.range.end {
                self.ahead = self.request(next);
            }
        }
        Ok(&self.window)
    }

    fn consume(&mut self, length: usize) {
        self.is_at_line_start =
            self.window[..length].last().map_or(self.is_at_line_start, |&byte| byte == b'\n');
        self.window.advance(length);
        self.position += length as u64;
    }
}

impl Read for Download {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.position < self.range.start {
            self.skip_until(b'\n')?;
        }
        let remaining = self.range.end.saturating_sub(self.position) as usize;
        if remaining == 0 && self.is_at_line_start {
            return Ok(0);
        }
        let window = self.fill_buf()?;
        let wanted = match remaining {
            0 => window.iter().position(|&byte| byte == b'\n').map_or(window.len(), |end| end + 1),
            _ => remaining,
        };
        let length = wanted.min(window.len()).min(buffer.len());
        buffer[..length].copy_from_slice(&window[..length]);
        self.consume(length);
        Ok(length)
    }
}
