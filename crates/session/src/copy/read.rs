//! Reads the rows of `COPY ... FROM STDIN` in PostgreSQL's text format or its dialect of CSV.
//!
//! The bytes are cut into runs of whole lines as they arrive, and the runs are then parsed side by side.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringViewBuilder};
use crossdock_datafile::text::Fault;
use crossdock_datafile::text::records::{Record, RecordReader, Syntax};
use crossdock_plan::{batch_of, schema_of};
use crossdock_protocol::{Error, ErrorKind};

use super::LineFormat;
use crate::LoadColumn;

/// A line that ends the data, from before the protocol could say so.
const END_MARKER: &[u8] = b"\\.";

/// An error in a run of rows.
#[derive(Debug)]
pub struct BadRow {
    /// Counts from the run's first row, which is 0.
    pub row: usize,
    pub error: Error,
}

/// One line of the data. A quoted or escaped line break is a part of it.
pub struct Line<'a> {
    pub text: &'a [u8],
    /// A line feed, a carriage return or both. The last line may have none.
    pub ending: &'a [u8],
    /// Whether the data ends inside its quotes.
    pub has_open_quote: bool,
}

impl Line<'_> {
    pub fn length(&self) -> usize {
        self.text.len() + self.ending.len()
    }

    pub fn is_end_marker(&self, format: &LineFormat) -> bool {
        self.text == END_MARKER && !(format.csv && self.ending.is_empty())
    }
}

impl LineFormat {
    pub fn has_header(&self) -> bool {
        self.header
    }

    pub fn is_csv(&self) -> bool {
        self.csv
    }

    /// `None` if there is no line, or if more of it may follow because `bytes` are not the `last`.
    pub fn first_line<'a>(&self, bytes: &'a [u8], last: bool) -> Option<Line<'a>> {
        let (quote, escape) = (self.quote() as u8, self.escape() as u8);
        let mut is_quoted = false;
        let mut index = 0;
        while let Some(&byte) = bytes.get(index) {
            index += 1;
            match byte {
                b'\r' if index == bytes.len() && !last => return None,
                b'\n' | b'\r' if !is_quoted => {
                    let (text, rest) = bytes.split_at(index - 1);
                    return Some(Line {
                        text,
                        ending: &rest[..if rest.starts_with(b"\r\n") { 2 } else { 1 }],
                        has_open_quote: false,
                    });
                }
                b'\\' if !self.csv => index += 1,
                _ if !self.csv => {}
                _ if byte == quote => is_quoted = !is_quoted,
                _ if byte == escape && is_quoted => index += 1,
                _ => {}
            }
        }
        (last && !bytes.is_empty()).then_some(Line { text: bytes, ending: &[], has_open_quote: is_quoted })
    }

    /// `bytes` are whole lines, of which the last may lack its line break.
    pub fn read_rows(&self, bytes: &[u8], columns: &[LoadColumn]) -> Result<RecordBatch, BadRow> {
        let mut builders: Vec<_> = columns.iter().map(|_| StringViewBuilder::new()).collect();
        let mut row = 0;
        let read = if self.csv { Self::read_csv } else { Self::read_text };
        read(self, bytes, columns, &mut builders, &mut row).map_err(|error| BadRow { row, error })?;
        let texts = builders.iter_mut().map(|builder| Arc::new(builder.finish()) as ArrayRef);
        let arrays = texts.zip(columns).map(|(texts, column)| parse_column(&texts, column));
        let schema = schema_of(columns.iter().map(|column| column.data_type.clone()));
        batch_of(&schema, arrays.collect::<Result<_, _>>()?, row).map_err(|error| BadRow { row: 0, error })
    }

    /// Counts each whole row in `rows`.
    fn read_csv(
        &self,
        bytes: &[u8],
        columns: &[LoadColumn],
        builders: &mut [StringViewBuilder],
        rows: &mut usize,
    ) -> Result<(), Error> {
        let syntax = Syntax {
            delimiter: self.delimiter() as u8,
            quote: Some(self.quote() as u8),
            escape: Some(self.escape() as u8),
            skips_spaces: false,
            has_inner_quotes: true,
        };
        let explain = |fault| match fault {
            Fault::OpenQuote => ErrorKind::BadFile.with("unterminated CSV quoted field"),
            Fault::TooManyFields => extra_data(),
            _ => not_utf8(),
        };
        let mut reader = RecordReader::new(bytes, syntax);
        let mut record = Record::default();
        while reader.read(&mut record).map_err(explain)? {
            if record.field_count() != columns.len() {
                return Err(columns.get(record.field_count()).map_or_else(extra_data, missing_data));
            }
            for (place, (column, builder)) in columns.iter().zip(&mut *builders).enumerate() {
                let may_be_null = if record.is_quoted(place) {
                    self.force_null.contains(&column.name)
                } else {
                    !self.force_not_null.contains(&column.name)
                };
                match record.field(place) {
                    text if may_be_null && text == self.null() => builder.append_null(),
                    text => builder.append_value(checked_text(Some(text), column)?),
                }
            }
            *rows += 1;
        }
        Ok(())
    }

    /// As [`Self::read_csv`].
    fn read_text(
        &self,
        mut bytes: &[u8],
        columns: &[LoadColumn],
        builders: &mut [StringViewBuilder],
        rows: &mut usize,
    ) -> Result<(), Error> {
        let mut unescaped = Vec::new();
        while let Some(line) = self.first_line(bytes, true) {
            let mut rest = Some(line.text);
            for (column, builder) in columns.iter().zip(&mut *builders) {
                let fields = rest.ok_or_else(|| missing_data(column))?;
                let (length, is_plain) = self.text_field(fields, &mut unescaped)?;
                rest = fields.get(length + 1..);
                match &fields[..length] {
                    raw if raw == self.null().as_bytes() => builder.append_null(),
                    raw => {
                        let text = str::from_utf8(if is_plain { raw } else { &unescaped });
                        builder.append_value(checked_text(text.ok(), column)?);
                    }
                }
            }
            if rest.is_some() {
                return Err(extra_data());
            }
            bytes = &bytes[line.length()..];
            *rows += 1;
        }
        Ok(())
    }

    /// Returns the length of the first field, and whether it stands for itself. If it does not, its
    /// value is left in `unescaped`.
    fn text_field(&self, bytes: &[u8], unescaped: &mut Vec<u8>) -> Result<(usize, bool), Error> {
        let delimiter = self.delimiter() as u8;
        let mut index =
            bytes.iter().position(|&byte| byte == delimiter || byte == b'\\').unwrap_or(bytes.len());
        if bytes.get(index) != Some(&b'\\') {
            return Ok((index, true));
        }
        unescaped.clear();
        unescaped.extend(&bytes[..index]);
        while let Some(&byte) = bytes.get(index).filter(|&&byte| byte != delimiter) {
            if bytes[index..].starts_with(END_MARKER) {
                let error = ErrorKind::BadFile.with("end-of-copy marker is not alone on its line");
                return Err(error.with_hint("Write a backslash that belongs to a value twice."));
            }
            let (value, length) = if byte == b'\\' { unescape(&bytes[index + 1..]) } else { (byte, 0) };
            unescaped.push(value);
            index += 1 + length;
        }
        Ok((index, false))
    }
}

/// `text` is `None` if it is not UTF-8.
fn checked_text<'a>(text: Option<&'a str>, column: &LoadColumn) -> Result<&'a str, Error> {
    let invalid = || not_utf8().context(format_args!("column \"{}\"", column.name));
    text.filter(|text| !text.contains('\0')).ok_or_else(invalid)
}

fn not_utf8() -> Error {
    ErrorKind::InvalidText.with("invalid byte sequence for encoding \"UTF8\"")
}

fn missing_data(column: &LoadColumn) -> Error {
    ErrorKind::BadFile.with(format!("missing data for column \"{}\"", column.name))
}

fn extra_data() -> Error {
    ErrorKind::BadFile.with("extra data after last expected column")
}

/// The byte that a backslash followed by `bytes` stands for, and how many of `bytes` that takes.
fn unescape(bytes: &[u8]) -> (u8, usize) {
    let number = |digits: &[u8], radix: u32, most: usize| {
        let digits = digits.iter().take(most).map_while(|&digit| char::from(digit).to_digit(radix));
        digits.fold((0u8, 0), |(value, count), digit| {
            (value.wrapping_mul(radix as u8).wrapping_add(digit as u8), count + 1)
        })
    };
    match bytes {
        [] => (b'\\', 0),
        [b'0'..=b'7', ..] => number(bytes, 8, 3),
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
            let (value, count) = number(&bytes[1..], 16, 2);
            (value, count + 1)
        }
        [b'b', ..] => (8, 1),
        [b'f', ..] => (12, 1),
        [b'n', ..] => (b'\n', 1),
        [b'r', ..] => (b'\r', 1),
        [b't', ..] => (b'\t', 1),
        [b'v', ..] => (11, 1),
        [other, ..] => (*other, 1),
    }
}

fn parse_column(texts: &ArrayRef, column: &LoadColumn) -> Result<ArrayRef, BadRow> {
    column.assign(texts).map_err(|error| {
        let row = (0..texts.len()).position(|row| column.assign(&texts.slice(row, 1)).is_err());
        BadRow { row: row.unwrap_or(0), error: error.context(format_args!("column \"{}\"", column.name)) }
    })
}
