//! The first lines of a text file, from which a query infers its columns.

use std::io::{Cursor, Read};

use bytes::{Buf, Bytes};
use crossdock_plan::{CsvDialect, TextFormat};
use crossdock_protocol::{FileId, Result};
use crossdock_storage::Storage;
use parking_lot::Mutex;

use super::input::{Text, explain};
use super::layout::Layout;
use super::records::Syntax;
use super::rows::{Rows, Survey};

pub(super) const FETCHED_BYTES: u64 = 512 << 10;
const TEXT_BYTES: u64 = 2 << 20;
/// Takes the place of both if they do not reach the end of the first line.
const LONG_LINE_BYTES: u64 = 4 << 20;

pub struct Sample {
    /// Whole lines, unless the first is too long.
    text: Bytes,
    is_whole_file: bool,
    is_as_stored: bool,
    /// Roughly what those lines take in the file.
    pub stored_bytes: u64,
}

/// The bytes that a decompressor has not taken yet.
#[derive(Clone)]
struct Unread(std::sync::Arc<Mutex<Bytes>>);

impl Read for Unread {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        // Small pieces keep the count close to what has really been decompressed.
        let length = buffer.len().min(8 << 10);
        (&mut *self.0.lock()).reader().read(&mut buffer[..length])
    }
}

impl Sample {
    pub async fn read(storage: &Storage, file: &FileId, format: &TextFormat) -> Result<Self> {
        let start = |bytes| storage.read_file(file, 0..file.bytes.min(bytes));
        let sample = Self::of(start(FETCHED_BYTES).await?, file, format, TEXT_BYTES)?;
        if sample.is_whole_file || sample.text.last().is_some_and(is_line_break) {
            return Ok(sample);
        }
        Self::of(start(LONG_LINE_BYTES).await?, file, format, LONG_LINE_BYTES)
    }

    /// `stored` is the start of `file`.
    fn of(stored: Bytes, file: &FileId, format: &TextFormat, text_bytes: u64) -> Result<Self> {
        let unread = Unread(Mutex::new(stored.clone()).into());
        let all = Text::new(unread.clone()).unpacked(format)?;
        let is_as_stored = all.is_as_stored;
        let mut text = Vec::new();
        let outcome = all.take(text_bytes).read_to_end(&mut text);
        let is_whole_file = stored.len() as u64 == file.bytes && (text.len() as u64) < text_bytes;
        // A decompressor rightly complains of a stream that we have cut short.
        if is_whole_file {
            outcome.map_err(explain)?;
        } else {
            // The line break after a lone `[` would leave no row. Any ASCII character is the end of a whole one.
            let last = text.iter().rposition(is_line_break).filter(|&last| last > "\u{feff}[\r".len());
            let last = last.or_else(|| text.iter().rposition(u8::is_ascii));
            text.truncate(last.map_or(0, |last| last + 1));
        }
        let stored_bytes = (stored.len() - unread.0.lock().len()) as u64;
        Ok(Self { text: text.into(), is_whole_file, is_as_stored, stored_bytes })
    }

    pub fn text(&self) -> &[u8] {
        &self.text
    }

    /// `None` unless the file can be read as CSV.
    pub fn layout(&self, format: &TextFormat) -> Option<Layout> {
        Layout::read(&mut Text::new(Cursor::new(self.text.clone())), format.csv.as_ref()?).ok()
    }

    /// The likeliest syntax, and whether the file is refused because it could have another.
    pub fn likeliest_syntax(&self, dialect: &CsvDialect) -> (Syntax, bool) {
        Layout::likeliest_syntax(&self.text, self.is_whole_file, dialect)
    }

    /// Whether builds up to 084df81f may have taken a header for today's first row, or a row for today's header.
    pub fn was_read_otherwise(&self, dialect: &CsvDialect) -> bool {
        Layout::was_read_otherwise(&self.text, self.is_whole_file, dialect)
    }

    pub fn survey(&self, format: &TextFormat) -> Result<Survey> {
        let survey =
            Rows::open(Text::new(Cursor::new(self.text.clone())), format)?.survey(self.is_whole_file)?;
        Ok(Survey { is_splittable: survey.is_splittable && self.is_as_stored, ..survey })
    }
}

fn is_line_break(byte: &u8) -> bool {
    matches!(byte, b'\n' | b'\r')
}
