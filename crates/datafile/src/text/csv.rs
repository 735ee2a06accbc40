//! Splits CSV into records and fields.
//!
//! A split is cut at a line break, which could be one inside a quoted field. So a marker line is put after
//! its text. If that does not come out as a record of its own, the cut was wrong and the query fails.

use std::io::{Chain, Read};
use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewBuilder};
use crossdock_plan::{BATCH_ROWS, CsvDialect, FileSplit, TableColumn};
use crossdock_protocol::{Error, ErrorKind, Result};
use csv::{ReaderBuilder, StringRecord};

use super::input::{Input, explain};
use super::{BATCH_BYTES, Parsed, Parser};

const END_MARKER: &str = "\n\0\0\0";
const BUFFER_BYTES: usize = 64 << 10;

pub(super) struct Records {
    reader: csv::Reader<Chain<Input, &'static [u8]>>,
    record: StringRecord,
    null: String,
    field_count: usize,
    /// For each of the scan's columns, its place in a record.
    fields: Vec<Option<usize>>,
    /// Where the split begins in its file.
    start: u64,
    is_finished: bool,
}

pub(super) fn reader_of<R: Read>(text: R, dialect: &CsvDialect) -> csv::Reader<R> {
    let mut builder = ReaderBuilder::new();
    builder.has_headers(false).flexible(true).buffer_capacity(BUFFER_BYTES).delimiter(dialect.delimiter);
    builder.quoting(dialect.quote.is_some()).quote(dialect.quote.unwrap_or_default());
    builder.escape(dialect.escape.filter(|_| dialect.escape != dialect.quote)).from_reader(text)
}

impl Records {
    /// `first_line` is given if the split does not hold the header that names its fields.
    pub fn open(
        input: Input,
        first_line: Option<Input>,
        split: &FileSplit,
        dialect: &CsvDialect,
        columns: &[TableColumn],
    ) -> Result<Self> {
        let mut records = Self {
            reader: reader_of(input.chain(END_MARKER.as_bytes()), dialect),
            record: StringRecord::new(),
            null: dialect.null.clone(),
            field_count: 0,
            fields: Vec::new(),
            start: split.range.start,
            is_finished: false,
        };
        if let Some(line) = first_line {
            reader_of(line, dialect).read_record(&mut records.record).map_err(unreadable)?;
        } else if dialect.has_header && split.range.start == 0 {
            records.advance()?;
        }
        let names = super::sample::column_names(&records.record);
        records.field_count = dialect.field_count.unwrap_or(names.len());
        let place = |column: &TableColumn| match dialect.field_count {
            Some(_) => (!column.stored_names.is_empty()).then(|| (-1 - column.field_id) as usize),
            None => names.iter().position(|name| column.is_stored_as(None, name)),
        };
        records.fields = columns.iter().map(place).collect();
        Ok(records)
    }

    /// Reads the next record, or finishes.
    fn advance(&mut self) -> Result<()> {
        let has_record = self.reader.read_record(&mut self.record).map_err(unreadable)?;
        self.is_finished = !has_record || self.record.len() == 1 && self.record[0] == END_MARKER[1..];
        if self.record.as_slice().ends_with(END_MARKER) {
            return Err(self.bad_record("has a quoted field that does not end"));
        }
        Ok(())
    }

    fn bad_record(&self, fault: &str) -> Error {
        let position = self.record.position().cloned().unwrap_or_else(csv::Position::new);
        let place = match self.start {
            0 => format!("line {}", position.line()),
            start => format!("the line near byte {}", start + position.byte()),
        };
        let hint =
            "If quoted fields hold line breaks, give multiline => true, so that one task reads each file.";
        ErrorKind::BadFile.with(format!("{place} {fault}")).with_hint(hint)
    }
}

impl Parser for Records {
    fn next_rows(&mut self) -> Result<Option<Parsed>> {
        let mut builders: Vec<_> =
            self.fields.iter().map(|field| field.map(|field| (field, StringViewBuilder::new()))).collect();
        let mut rows = 0;
        self.reader.get_mut().get_mut().0.pending_bytes = 0;
        while !self.is_finished
            && rows < BATCH_ROWS
            && self.reader.get_ref().get_ref().0.pending_bytes < BATCH_BYTES
        {
            self.advance()?;
            if self.is_finished {
                break;
            }
            if self.record.len() != self.field_count {
                return Err(self.bad_record(&format!(
                    "has {} fields, and {} are expected",
                    self.record.len(),
                    self.field_count
                )));
            }
            for (field, builder) in builders.iter_mut().flatten() {
                builder.append_option(Some(&self.record[*field]).filter(|text| **text != self.null));
            }
            rows += 1;
        }
        let columns = builders
            .into_iter()
            .map(|builder| builder.map(|(_, mut builder)| Arc::new(builder.finish()) as ArrayRef));
        Ok((rows > 0).then(|| Parsed { rows, columns: columns.collect() }))
    }
}

pub(super) fn unreadable(error: csv::Error) -> Error {
    let message = error.to_string();
    match error.into_kind() {
        csv::ErrorKind::Io(error) => explain(error),
        _ => ErrorKind::BadFile.with(message),
    }
}
