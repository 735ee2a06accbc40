//! CSV files, turned into Parquet on their way to the coordinator.
//!
//! The first line names the columns, and shows whether commas, semicolons, tabs or bars part them.
//! An empty field is null. Any other is read as `CAST` reads text.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use arrow::array::{Array, ArrayRef, RecordBatch, StringViewBuilder};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use crossdock_expression::cast;
use crossdock_plan::{BATCH_ROWS, TableColumn};
use csv::StringRecord;
use indicatif::{ProgressBar, ProgressBarIter};

use super::hive;
use super::infer::Inference;

const DELIMITERS: [u8; 4] = [b'|', b'\t', b';', b','];
const LONGEST_HEADER_BYTES: u64 = 1 << 20;

pub fn is_csv(path: &Path) -> bool {
    path.extension().is_some_and(|extension| {
        extension.eq_ignore_ascii_case("csv") || extension.eq_ignore_ascii_case("tsv")
    })
}

/// Gives each column the first type that holds all its values in all the files, so it reads them all.
pub fn infer_columns(paths: &[PathBuf]) -> Result<Vec<TableColumn>> {
    let mut columns: Vec<TableColumn> = Vec::new();
    let mut inferences: Vec<Inference> = Vec::new();
    for path in paths {
        let mut infer = || {
            let (mut reader, header) = open(path, |_| true, &ProgressBar::hidden())?;
            if columns.is_empty() {
                columns = header.iter().map(|name| TableColumn::new(0, name, DataType::Null)).collect();
                inferences = vec![Inference::default(); columns.len()];
            }
            let (places, mut record) = (places_of(&header, &columns)?, StringRecord::new());
            while reader.read(&mut record)? {
                for (inference, &place) in inferences.iter_mut().zip(&places) {
                    inference.see(&record[place]);
                }
            }
            anyhow::Ok(())
        };
        infer().with_context(|| format!("cannot load {}", path.display()))?;
    }
    for (column, inference) in columns.iter_mut().zip(inferences) {
        column.data_type = inference.data_type();
    }
    Ok(columns)
}

pub fn convert(
    path: &Path,
    columns: &[TableColumn],
    output: impl Write + Send,
    bar: &ProgressBar,
) -> Result<()> {
    let is_column = |name: &str| columns.iter().any(|column| column.name.eq_ignore_ascii_case(name));
    let (mut reader, header) = open(path, is_column, bar)?;
    let places = places_of(&header, columns)?;
    let fields = columns.iter().map(|column| Field::new(&column.name, column.data_type.clone(), true));
    let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
    let mut writer = crossdock_datafile::parquet_writer(output, schema.clone())?;
    let mut texts: Vec<_> = columns.iter().map(|_| StringViewBuilder::new()).collect();
    let (mut record, mut lines) = (StringRecord::new(), Vec::new());
    loop {
        while lines.len() < BATCH_ROWS && reader.read(&mut record)? {
            lines.push(record.position().map_or(0, csv::Position::line));
            for (text, &place) in texts.iter_mut().zip(&places) {
                text.append_option(Some(&record[place]).filter(|field| !field.is_empty()));
            }
        }
        if lines.is_empty() {
            return Ok(writer.finish()?);
        }
        writer.write(&parse(&mut texts, &schema, &lines)?)?;
        lines.clear();
    }
}

/// On an error, looks for the first row that causes one.
fn parse(texts: &mut [StringViewBuilder], schema: &SchemaRef, lines: &[u64]) -> Result<RecordBatch> {
    let texts: Vec<ArrayRef> = texts.iter_mut().map(|text| Arc::new(text.finish()) as ArrayRef).collect();
    let columns = || texts.iter().zip(schema.fields());
    let values = columns().map(|(text, field)| cast(text, field.data_type())).collect::<Result<Vec<_>, _>>();
    if values.is_err() {
        for (row, line) in lines.iter().enumerate() {
            for (text, field) in columns() {
                cast(&text.slice(row, 1), field.data_type())
                    .with_context(|| format!("line {line}, column \"{}\"", field.name()))?;
            }
        }
    }
    Ok(RecordBatch::try_new(schema.clone(), values?)?)
}

struct Reader {
    lines: csv::Reader<ProgressBarIter<QuoteCheck>>,
    /// Follow the fields of each line.
    keys: Vec<hive::Key>,
}

impl Reader {
    fn read(&mut self, record: &mut StringRecord) -> Result<bool> {
        let found = self.lines.read_record(record).map_err(explain)?;
        record.extend(self.keys.iter().map(|key| &key.value));
        Ok(found)
    }
}

/// Also returns the columns' names: those on the first line, then the folders' keys that are wanted.
fn open(path: &Path, is_wanted: impl Fn(&str) -> bool, bar: &ProgressBar) -> Result<(Reader, StringRecord)> {
    let mut first_line = Vec::new();
    BufReader::new(File::open(path)?.take(LONGEST_HEADER_BYTES)).read_until(b'\n', &mut first_line)?;
    let unquoted = || first_line.split(|&byte| byte == b'"').step_by(2).flatten();
    let delimiter =
        DELIMITERS.into_iter().max_by_key(|delimiter| unquoted().filter(|&byte| byte == delimiter).count());
    let delimiter = delimiter.unwrap_or(b',');
    let file = QuoteCheck { file: File::open(path)?, delimiter, line: 1, opened: None, may_open: true };
    let mut builder = csv::ReaderBuilder::new();
    let mut lines = builder.delimiter(delimiter).buffer_capacity(1 << 18).from_reader(bar.wrap_read(file));
    let mut header = lines.headers().map_err(explain)?.clone();
    if header.is_empty() || header.iter().any(str::is_empty) {
        bail!("line 1 must name every column");
    }
    let mut keys = hive::keys_of(path);
    keys.retain(|key| {
        is_wanted(&key.name) && !header.iter().any(|name| name.eq_ignore_ascii_case(&key.name))
    });
    header.extend(keys.iter().map(|key| &key.name));
    Ok((Reader { lines, keys }, header))
}

/// For each column, where the file has it.
fn places_of(header: &StringRecord, columns: &[TableColumn]) -> Result<Vec<usize>> {
    let place = |column: &TableColumn| {
        let loosely = || header.iter().position(|name| name.eq_ignore_ascii_case(&column.name));
        let place = header.iter().position(|name| name == column.name).or_else(loosely);
        place.with_context(|| format!("line 1 names no column \"{}\"", column.name))
    };
    let places = columns.iter().map(place).collect::<Result<Vec<_>>>()?;
    match (0..header.len()).find(|place| !places.contains(place)) {
        Some(place) => bail!(
            "line 1 names a column \"{}\" that the table does not have, or names it twice",
            &header[place]
        ),
        None => Ok(places),
    }
}

fn explain(error: csv::Error) -> anyhow::Error {
    let line = error.position().map_or(0, csv::Position::line);
    match error.kind() {
        csv::ErrorKind::UnequalLengths { expected_len, len, .. } => {
            anyhow!("line {line} has {len} fields, not {expected_len}")
        }
        csv::ErrorKind::Utf8 { .. } => anyhow!("line {line} is not UTF-8"),
        _ => anyhow!("{error}"),
    }
}

/// Fails at the end of a file that ends inside quotes. The `csv` crate would take all the lines after
/// a stray quote for one field, and so lose their rows without a word.
struct QuoteCheck {
    file: File,
    delimiter: u8,
    line: u64,
    /// The line on which the quotes that we are inside began.
    opened: Option<u64>,
    /// Whether a quote here would open, as it does at a field's start and just after a closing quote.
    may_open: bool,
}

impl Read for QuoteCheck {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let length = self.file.read(buffer)?;
        if let (0, Some(line)) = (length, self.opened) {
            return Err(std::io::Error::other(format!("line {line} opens a quote that is never closed")));
        }
        for &byte in &buffer[..length] {
            self.line += u64::from(byte == b'\n');
            match (byte, self.opened) {
                (b'"', Some(_)) => (self.opened, self.may_open) = (None, true),
                (b'"', None) if self.may_open => (self.opened, self.may_open) = (Some(self.line), false),
                _ => self.may_open = byte == b'\n' || byte == b'\r' || byte == self.delimiter,
            }
        }
        Ok(length)
    }
}
