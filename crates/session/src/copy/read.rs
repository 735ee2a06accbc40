//! Reads the rows of `COPY ... FROM STDIN` in PostgreSQL's text format or its dialect of CSV.
//!
//! A CSV library would not do: here an empty field is null only if it has no quotes, and quotes may
//! open and close anywhere in a field. The bytes are cut into runs of whole lines, which are then
//! parsed side by side.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringViewBuilder};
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

    pub fn is_end_marker(&self) -> bool {
        self.text == END_MARKER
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
    pub fn read_rows(&self, mut bytes: &[u8], columns: &[LoadColumn]) -> Result<RecordBatch, BadRow> {
        let mut builders: Vec<_> = columns.iter().map(|_| StringViewBuilder::new()).collect();
        let mut unescaped = Vec::new();
        let mut row = 0;
        while let Some(line) = self.first_line(bytes, true) {
            let read = self.read_line(line.text, columns, &mut builders, &mut unescaped);
            read.map_err(|error| BadRow { row, error })?;
            bytes = &bytes[line.length()..];
            row += 1;
        }
        let texts = builders.iter_mut().map(|builder| Arc::new(builder.finish()) as ArrayRef);
        let arrays = texts.zip(columns).map(|(texts, column)| parse_column(&texts, column));
        let schema = schema_of(columns.iter().map(|column| column.data_type.clone()));
        batch_of(&schema, arrays.collect::<Result<_, _>>()?, row).map_err(|error| BadRow { row: 0, error })
    }

    fn read_line(
        &self,
        line: &[u8],
        columns: &[LoadColumn],
        builders: &mut [StringViewBuilder],
        unescaped: &mut Vec<u8>,
    ) -> Result<(), Error> {
        let mut rest = Some(line);
        for (column, builder) in columns.iter().zip(builders) {
            let missing = || ErrorKind::BadFile.with(format!("missing data for column \"{}\"", column.name));
            let bytes = rest.ok_or_else(missing)?;
            let (length, is_plain) =
                if self.csv { self.csv_field(bytes, unescaped)? } else { self.text_field(bytes, unescaped) };
            let raw = &bytes[..length];
            rest = bytes.get(length + 1..);
            let value = if is_plain { raw } else { unescaped.as_slice() };
            let is_null = match (self.csv, is_plain) {
                (false, _) => raw == self.null().as_bytes(),
                (true, true) => raw == self.null().as_bytes() && !self.force_not_null.contains(&column.name),
                (true, false) => value == self.null().as_bytes() && self.force_null.contains(&column.name),
            };
            if is_null {
                builder.append_null();
            } else {
                let invalid = || {
                    ErrorKind::InvalidText.with(format!(
                        "column \"{}\": invalid byte sequence for encoding \"UTF8\"",
                        column.name
                    ))
                };
                builder.append_value(
                    str::from_utf8(value).ok().filter(|text| !text.contains('\0')).ok_or_else(invalid)?,
                );
            }
        }
        rest.map_or(Ok(()), |_| Err(ErrorKind::BadFile.with("extra data after last expected column")))
    }

    /// Returns the length of the first field, and whether it stands for itself. If it does not, its
    /// value is left in `unescaped`.
    fn text_field(&self, bytes: &[u8], unescaped: &mut Vec<u8>) -> (usize, bool) {
        let delimiter = self.delimiter() as u8;
        let mut index =
            bytes.iter().position(|&byte| byte == delimiter || byte == b'\\').unwrap_or(bytes.len());
        if bytes.get(index) != Some(&b'\\') {
            return (index, true);
        }
        unescaped.clear();
        unescaped.extend(&bytes[..index]);
        while let Some(&byte) = bytes.get(index).filter(|&&byte| byte != delimiter) {
            let (value, length) = if byte == b'\\' { unescape(&bytes[index + 1..]) } else { (byte, 0) };
            unescaped.push(value);
            index += 1 + length;
        }
        (index, false)
    }

    /// As [`Self::text_field`].
    fn csv_field(&self, bytes: &[u8], unescaped: &mut Vec<u8>) -> Result<(usize, bool), Error> {
        let (delimiter, quote, escape) = (self.delimiter() as u8, self.quote() as u8, self.escape() as u8);
        let mut index =
            bytes.iter().position(|&byte| byte == delimiter || byte == quote).unwrap_or(bytes.len());
        if bytes.get(index) != Some(&quote) {
            return Ok((index, true));
        }
        unescaped.clear();
        unescaped.extend(&bytes[..index]);
        let mut is_quoted = false;
        while let Some(&byte) = bytes.get(index).filter(|&&byte| is_quoted || byte != delimiter) {
            index += 1;
            match bytes.get(index) {
                Some(&next) if is_quoted && byte == escape && (next == quote || next == escape) => {
                    unescaped.push(next);
                    index += 1;
                }
                _ if byte == quote => is_quoted = !is_quoted,
                _ => unescaped.push(byte),
            }
        }
        if is_quoted {
            Err(ErrorKind::BadFile.with("unterminated CSV quoted field"))
        } else {
            Ok((index, false))
        }
    }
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
