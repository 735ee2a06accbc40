//! Reads the rows of one split of a CSV file.
//!
//! A split is cut at a line break, which could be one inside a quoted field. Its text then ends inside quotes, and
//! the query fails.

use std::collections::HashSet;
use std::io::{BufRead, BufReader};

use arrow::array::StringViewBuilder;
use arrow::datatypes::DataType;
use crossdock_plan::{CsvDialect, FileSplit, TableColumn};
use crossdock_protocol::{Error, ErrorKind, Result};

use super::input::{Input, explain};
use super::leaves::Leaves;
use super::records::{Fault, Record, RecordReader};
use super::{BATCH_BYTES, Parsed, Parser};

const BUFFER_BYTES: usize = 64 << 10;
/// As many as a query may give.
const MAX_COLUMNS: usize = 1664;

pub(super) struct Rows {
    reader: RecordReader<BufReader<Input>>,
    record: Record,
    leaves: Leaves,
    null: String,
    field_count: usize,
    /// For each of the scan's columns, its place in a record and whether it is of text.
    fields: Vec<Option<(usize, bool)>>,
    /// Where the split begins in its file.
    start: u64,
}

pub(super) fn reader_of<R: BufRead>(text: R, dialect: &CsvDialect) -> RecordReader<R> {
    RecordReader::new(text, dialect.delimiter, dialect.quote, dialect.escape)
}

impl Rows {
    /// The text `before` the split is given if the split does not hold the header that names its fields.
    pub fn open(
        input: Input,
        before: Option<Input>,
        split: &FileSplit,
        dialect: &CsvDialect,
        columns: &[TableColumn],
    ) -> Result<Self> {
        let leaves = Leaves::of(columns, &input.memory)?;
        let mut reader = reader_of(BufReader::with_capacity(BUFFER_BYTES, input), dialect);
        let mut header = Record::default();
        let needs_earlier_header = before.is_some();
        let read = match before {
            Some(text) => read_start(&mut reader_of(BufReader::new(text), dialect), dialect, &mut header),
            None if split.range.start == 0 => read_start(&mut reader, dialect, &mut header),
            None => Ok(()),
        };
        read.map_err(|fault| unreadable(fault, &header, 0))?;
        if needs_earlier_header && (header.field_count() == 0 || header.is_empty_line()) {
            let error =
                ErrorKind::BadFile.with(format!("its first {} bytes have no header", split.range.start));
            return Err(error.with_hint("Give multiline => true, so that one task reads each file."));
        }
        let names = column_names(header.fields())?;
        let declared = match dialect.field_count {
            Some(_) => Some(declared_places(&names, &dialect.names)?),
            None => check_header(&names, &dialect.names).map(|()| None)?,
        };
        let place = |column: &TableColumn| match &declared {
            Some(places) => {
                (!column.stored_names.is_empty()).then(|| places[(-1 - column.field_id) as usize])
            }
            None => column.place_among(names.iter().map(|name| (None, name.as_str()))),
        };
        let field = |column| Some((place(column)?, column.data_type == DataType::Utf8View));
        Ok(Self {
            reader,
            record: header,
            leaves,
            null: dialect.null.clone(),
            field_count: dialect.field_count.unwrap_or(names.len()),
            fields: columns.iter().map(field).collect(),
            start: split.range.start,
        })
    }

    fn advance(&mut self) -> Result<bool> {
        let read = self.reader.read_row(&mut self.record, self.field_count);
        let has_record = read.map_err(|fault| unreadable(fault, &self.record, self.start))?;
        if has_record && self.record.field_count() != self.field_count {
            let fault =
                format!("has {} fields, and {} are expected", self.record.field_count(), self.field_count);
            return Err(bad_record(&fault, &self.record, self.start));
        }
        Ok(has_record)
    }
}

impl Parser for Rows {
    fn next_rows(&mut self) -> Result<Option<Parsed>> {
        let mut builders: Vec<_> =
            self.fields.iter().map(|field| field.map(|field| (field, StringViewBuilder::new()))).collect();
        let mut is_empty = true;
        self.reader.input().get_mut().pending_bytes = 0;
        while self.leaves.have_room()
            && (is_empty || self.reader.input().get_ref().pending_bytes < BATCH_BYTES)
            && self.advance()?
        {
            for (column, builder) in builders.iter_mut().enumerate() {
                let &mut Some(((place, is_text), ref mut builder)) = builder else { continue };
                // Quotes set text apart from null. Some programs put them around every field, null or not.
                let text = self.record.field(place);
                let is_null = text == self.null && !(is_text && self.record.is_quoted(place));
                builder.append_option((!is_null).then_some(text));
                self.leaves.add_value(column, text);
            }
            self.leaves.add_row();
            is_empty = false;
        }
        let rows = self.leaves.finish_batch()?;
        let columns = builders.into_iter().map(|builder| builder.map(|(_, mut builder)| builder.finish()));
        Ok((rows > 0).then(|| Parsed { rows, columns: columns.collect() }))
    }
}

/// Reads what comes before a file's first row.
pub(super) fn read_start(
    reader: &mut RecordReader<impl BufRead>,
    dialect: &CsvDialect,
    header: &mut Record,
) -> Result<(), Fault> {
    reader.skip_byte_order_mark()?;
    if dialect.has_header { reader.read_filled(header).map(drop) } else { Ok(()) }
}

/// A field with no name is called after its place, and so is one whose name has been used already.
pub(super) fn column_names<'a>(header: impl Iterator<Item = &'a str>) -> Result<Vec<String>> {
    let given: Vec<_> = header.map(str::trim).collect();
    if given.len() > MAX_COLUMNS {
        return Err(ErrorKind::TooComplex.with(format!("it has more than {MAX_COLUMNS} columns")));
    }
    let all: HashSet<_> = given.iter().copied().collect();
    let mut seen = HashSet::new();
    let name = |(name, number): (&str, usize)| {
        if !name.is_empty() && seen.insert(name.to_owned()) {
            return name.to_owned();
        }
        let mut name = format!("column{number}");
        while all.contains(name.as_str()) {
            name = format!("{name}_{number}");
        }
        name
    };
    Ok(given.into_iter().zip(1..).map(name).collect())
}

/// Where each `declared` field is in a line. A declaration may rename fields, so they go by place, unless the `header`
/// has its names in another order.
fn declared_places(header: &[String], declared: &[String]) -> Result<Vec<usize>> {
    let place_of = |name: &String| {
        let loosely = || header.iter().position(|other| other.eq_ignore_ascii_case(name));
        header.iter().position(|other| other == name).or_else(loosely)
    };
    let found: Vec<_> = declared.iter().map(place_of).collect();
    let Some(moved) = (0..found.len()).find(|&place| found[place].is_some_and(|other| other != place)) else {
        return Ok((0..found.len()).collect());
    };
    let places: Vec<_> = found.into_iter().flatten().collect();
    if header.len() == declared.len() && places.iter().collect::<HashSet<_>>().len() == declared.len() {
        return Ok(places);
    }
    let message =
        format!("its header has column \"{}\" in another place than the declaration", declared[moved]);
    Err(ErrorKind::BadFile.with(message).with_hint("Declare all of the header's names, or keep their order."))
}

/// A file with another delimiter, in another format or without a header would otherwise give rows of nulls.
pub(super) fn check_header(names: &[String], known: &[String]) -> Result<()> {
    let is_known = |name: &String| known.iter().any(|known| known.eq_ignore_ascii_case(name));
    if names.is_empty() || known.is_empty() || names.iter().any(is_known) {
        return Ok(());
    }
    let message =
        format!("its first line names none of the columns of the other files, but \"{:.100}\"", names[0]);
    Err(ErrorKind::BadFile.with(message).with_hint("The files must all have one format and one delimiter."))
}

/// `start` is where the text that `record` was read from begins in its file.
pub(super) fn unreadable(fault: Fault, record: &Record, start: u64) -> Error {
    match fault {
        Fault::Io(error) => explain(error),
        Fault::OpenQuote => bad_record("has a quoted field that does not end", record, start),
        Fault::TextAfterQuote => bad_record("has text after a closing quote", record, start).with_hint(
            "If a backslash comes before quotes inside a field, give escape => '\\'. If quotes are ordinary characters, give \
             quote => ''. If quoted fields hold line breaks, give multiline => true.",
        ),
        Fault::TooManyFields => Error { hint: None, ..bad_record("has too many fields", record, start) },
        Fault::NotUtf8 => Error { hint: None, ..bad_record("is not UTF-8", record, start) },
    }
}

fn bad_record(fault: &str, record: &Record, start: u64) -> Error {
    let place = match start {
        0 => format!("line {}", record.lines_before + 1),
        start => format!("the line near byte {}", start + record.bytes_before),
    };
    let hint = "If quoted fields hold line breaks, give multiline => true, so that one task reads each file.";
    ErrorKind::BadFile.with(format!("{place} {fault}")).with_hint(hint)
}
