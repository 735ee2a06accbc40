//! What the first lines of a text file say about its columns.

use std::io::Read;

use crossdock_plan::{Codec, CsvDialect};
use crossdock_protocol::{FileId, Result};
use crossdock_storage::Storage;

use super::csv::{check_header, column_names, read_start, reader_of, unreadable};
use super::infer::{Inference, JsonInference, places_among};
use super::input::{decompressed, explain};
use super::json::object_on;
use super::records::{Fault, Record, likely_delimiter};

const FETCHED_BYTES: u64 = 512 << 10;
const TEXT_BYTES: u64 = 2 << 20;
/// Takes the place of both if they do not reach the end of the first line.
const LONG_LINE_BYTES: u64 = 4 << 20;

pub struct Sample {
    /// Whole lines.
    text: Vec<u8>,
    is_whole_file: bool,
    /// Roughly what those lines take in the file.
    pub stored_bytes: u64,
}

impl Sample {
    pub async fn read(storage: &Storage, file: &FileId, codec: Codec) -> Result<Self> {
        let start = |bytes| storage.read_file(file, 0..file.bytes.min(bytes));
        let sample = Self::of(&start(FETCHED_BYTES).await?, file, codec, TEXT_BYTES)?;
        if !sample.ends_within_first_line() {
            return Ok(sample);
        }
        Self::of(&start(LONG_LINE_BYTES).await?, file, codec, LONG_LINE_BYTES)
    }

    /// `stored` is the start of `file`.
    fn of(stored: &[u8], file: &FileId, codec: Codec, text_bytes: u64) -> Result<Self> {
        let mut unread = stored;
        let mut text = Vec::new();
        let outcome = decompressed(Read::by_ref(&mut unread), codec, None)
            .and_then(|all| all.take(text_bytes).read_to_end(&mut text));
        let is_whole_file = stored.len() as u64 == file.bytes && (text.len() as u64) < text_bytes;
        // A decompressor rightly complains of a stream that we have cut short.
        if is_whole_file || text.is_empty() {
            outcome.map_err(explain)?;
        }
        if !is_whole_file {
            text.truncate(text.iter().rposition(|&byte| byte == b'\n').map_or(text.len(), |end| end + 1));
        }
        Ok(Self { text, is_whole_file, stored_bytes: (stored.len() - unread.len()) as u64 })
    }

    pub fn ends_within_first_line(&self) -> bool {
        !self.is_whole_file && !self.text.ends_with(b"\n")
    }

    pub fn lines(&self) -> u64 {
        self.text.iter().filter(|&&byte| byte == b'\n').count() as u64
    }

    pub fn likely_delimiter(&self, dialect: &CsvDialect) -> u8 {
        likely_delimiter(&self.text, dialect.quote, dialect.escape)
    }

    /// Adds what this file shows to `columns`. Returns whether any field holds a line break.
    pub fn infer_csv(&self, dialect: &CsvDialect, columns: &mut Vec<(String, Inference)>) -> Result<bool> {
        let mut reader = reader_of(&self.text[..], dialect);
        let mut record = Record::default();
        read_start(&mut reader, dialect, &mut record).map_err(|fault| unreadable(fault, &record, 0))?;
        let mut places = Self::places_of(record.fields(), columns)?;
        let mut is_multiline = record.fields().any(|name| name.contains('\n'));
        loop {
            match reader.read_filled(&mut record) {
                Ok(true) => {}
                Ok(false) => return Ok(is_multiline),
                // The sample ends within the quotes.
                Err(Fault::OpenQuote) if !self.is_whole_file => return Ok(true),
                Err(fault) => return Err(unreadable(fault, &record, 0)),
            }
            if places.is_empty() {
                places = Self::places_of(record.fields().map(|_| ""), columns)?;
            }
            for (field, (text, &place)) in record.fields().zip(&places).enumerate() {
                is_multiline |= text.contains('\n');
                if text != dialect.null || record.is_quoted(field) {
                    columns[place].1.see(text);
                }
            }
        }
    }

    /// Where each field of a header is among `columns`, to which the new ones are added.
    fn places_of<'a>(
        header: impl Iterator<Item = &'a str>,
        columns: &mut Vec<(String, Inference)>,
    ) -> Result<Vec<usize>> {
        let names = column_names(header)?;
        let known: Vec<_> = columns.iter().map(|(name, _)| name.clone()).collect();
        check_header(&names, &known)?;
        let places = places_among(&names, &known).into_iter().zip(names).map(|(place, name)| {
            place.unwrap_or_else(|| {
                columns.push((name, Inference::default()));
                columns.len() - 1
            })
        });
        Ok(places.collect())
    }

    /// Adds what this file shows to `rows`.
    pub fn infer_json(&self, rows: &mut JsonInference) -> Result<()> {
        for line in self.text.split(|&byte| byte == b'\n') {
            object_on(line)?.into_iter().for_each(|object| rows.see(object, 0));
        }
        Ok(())
    }
}
