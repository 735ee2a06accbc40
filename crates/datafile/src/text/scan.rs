//! Scans text files in place. They have no statistics and are not cached, so a scan streams all of its split.
//!
//! A line belongs to the split in which it begins. If a split is cut at a line break inside a record, its text ends
//! inside quotes or brackets, and the query fails.

use std::collections::VecDeque;
use std::io::{self, BufRead, Read};
use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::compute::filter_record_batch;
use bytes::{Buf, Bytes};
use crossdock_expression::Evaluator;
use crossdock_plan::{Batches, FileSplit, Scan, TextFormat};
use crossdock_protocol::{Error, ErrorKind, FileId, Result};
use crossdock_resources::{AbortOnDropHandle, Resources};
use crossdock_storage::Storage;

use super::faults::MULTILINE_HINT;
use super::sample::FETCHED_BYTES;
use super::{BatchReader, Layout, Position, Rows, Text};
use crate::memory::{Held, Memory};

/// How many files are opened before their turn. It matters when they are small.
const FILES_AHEAD: usize = 16;
const WINDOW_BYTES: u64 = 4 << 20;
/// Past the end of a split, only the rest of one line is wanted.
const OVERRUN_BYTES: u64 = 64 << 10;

pub(crate) struct Scanner {
    scan: Scan,
    format: TextFormat,
    filter: Option<Evaluator>,
    storage: Storage,
    resources: Resources,
    splits: std::vec::IntoIter<FileSplit>,
    opened: VecDeque<(FileSplit, Text)>,
    current: Option<(FileId, BatchReader)>,
}

impl Scanner {
    pub fn open(
        storage: Storage,
        scan: &Scan,
        format: &TextFormat,
        splits: Vec<FileSplit>,
        resources: Resources,
    ) -> Result<Batches> {
        let filter = scan.filter.as_ref().map(Evaluator::new).transpose()?;
        let mut scanner = Self {
            scan: scan.clone(),
            format: format.clone(),
            filter: filter.map(|filter| filter.with_resources(&resources)),
            storage,
            resources,
            splits: splits.into_iter(),
            opened: Default::default(),
            current: None,
        };
        Ok(Box::new(std::iter::from_fn(move || scanner.next_batch().transpose())))
    }

    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            self.resources.check()?;
            let Some((file, reader)) = &mut self.current else {
                let Some((split, text)) = self.next_split()? else { return Ok(None) };
                let reader = self.reader_of(&split, text).map_err(in_file(&split.file))?;
                self.current = Some((split.file, reader));
                continue;
            };
            let Some(mut batch) = reader.next_batch().map_err(in_file(file))? else {
                self.current = None;
                continue;
            };
            self.resources.record_input(batch.num_rows() as u64, 0);
            if let Some(filter) = &self.filter {
                batch = filter_record_batch(&batch, &filter.select(&batch)?)?;
            }
            if batch.num_rows() > 0 {
                return Ok(Some(batch.project(&self.scan.output)?));
            }
        }
    }

    fn next_split(&mut self) -> Result<Option<(FileSplit, Text)>> {
        let room_bytes = self.resources.memory_bytes() as u64 / 16;
        while self.opened.len() < FILES_AHEAD
            && self.opened.iter().map(|(split, _)| split.range.end - split.range.start).sum::<u64>()
                < room_bytes
            && let Some(split) = self.splits.next()
        {
            let window_bytes = room_bytes.clamp(OVERRUN_BYTES, WINDOW_BYTES);
            let text = self.fetch(&split.file, split.range.clone(), window_bytes)?;
            self.opened.push_back((split, text));
        }
        Ok(self.opened.pop_front())
    }

    fn reader_of(&self, split: &FileSplit, text: Text) -> Result<BatchReader> {
        let unpacked = |start: Text| match start.unpacked(&self.format)? {
            text if text.is_as_stored || split.range == (0..split.file.bytes) => Ok(text),
            _ => Err(unsplittable("it is compressed or not UTF-8, unlike the sampled files")),
        };
        let rows = if split.range.start == 0 {
            Rows::open(unpacked(text)?, &self.format)?
        } else {
            let mut layout = None;
            // A later part of a file still needs the names in its header.
            if let Some(dialect) = &self.format.csv {
                let mut before = unpacked(self.fetch(&split.file, 0..split.range.start, OVERRUN_BYTES)?)?;
                if layout.insert(Layout::read(&mut before, dialect)?).names.is_empty() {
                    return Err(unsplittable(&format!(
                        "its first {} bytes have no header",
                        split.range.start
                    )));
                }
            }
            Rows::resume(text, layout, Position { bytes: split.range.start, lines: None })
        };
        let columns = self.scan.columns.iter().map(|column| split.in_file(column).into_owned());
        let reader_of =
            |rows| BatchReader::for_query(rows, columns.clone().collect(), &self.format, &self.scan);
        let mut reader = reader_of(rows)?;
        if split.range.start > 0 && self.format.csv.is_none() && !self.scan.columns.is_empty() {
            let sampled = self.fetch(&split.file, 0..split.range.start.min(FETCHED_BYTES), FETCHED_BYTES)?;
            reader.learn_keys_from(reader_of(Rows::open(unpacked(sampled)?, &self.format)?)?)?;
        }
        Ok(reader)
    }

    /// Starts to fetch the lines that begin within `range`.
    fn fetch(&self, file: &FileId, range: Range<u64>, window_bytes: u64) -> Result<Text> {
        let memory = Memory::new(self.resources.reservation("a scan of text"));
        let mut download = Download {
            storage: self.storage.clone(),
            resources: self.resources.clone(),
            file: file.clone(),
            window_bytes,
            window: Bytes::new(),
            // The byte before a split tells whether a line begins at its start.
            position: range.start.saturating_sub(1),
            ahead: None,
            is_at_line_start: range.start == 0,
            range,
            _windows: memory.hold((2 * window_bytes).min(file.bytes) as usize)?,
        };
        download.ahead = download.request(download.position);
        Text::new(download).with_budget(&self.resources, memory)
    }
}

fn in_file(file: &FileId) -> impl Fn(Error) -> Error {
    move |error| error.context(format_args!("cannot read {file}"))
}

fn unsplittable(reason: &str) -> Error {
    ErrorKind::BadFile.with(reason).with_hint(MULTILINE_HINT)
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
    _windows: Held,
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
            self.resources.record_scanned(self.window.len() as u64);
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
