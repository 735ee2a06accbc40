//! CSV files, turned into Parquet on their way to the coordinator.
//!
//! The first line names the columns, and shows whether commas, semicolons, tabs or bars separate them.
//! An empty field is null. Any other is read as `CAST` reads text.

use std::io::{Read, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use arrow::array::{Array, ArrayRef, RecordBatch, StringViewBuilder};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use crossdock_expression::cast;
use crossdock_plan::{BATCH_ROWS, TableColumn};
use csv::StringRecord;
use indicatif::ProgressBar;

use super::csv_parts::Part;
use super::{hive, in_parallel};
use crossdock_datafile::text::infer::Inference;

pub fn is_csv(path: &Path) -> bool {
    path.extension().is_some_and(|extension| {
        extension.eq_ignore_ascii_case("csv") || extension.eq_ignore_ascii_case("tsv")
    })
}

/// Gives each column the first type that holds all its values in all the parts, so it reads them all.
pub fn infer_columns(parts: &[Part]) -> Result<Vec<TableColumn>> {
    let blame = |part: &Part| format!("cannot load {}", part.path.display());
    let (_, header) = open(&parts[0], |_| true, &ProgressBar::hidden()).with_context(|| blame(&parts[0]))?;
    let mut columns: Vec<_> = header.iter().map(|name| TableColumn::new(0, name, DataType::Null)).collect();
    let by_part = in_parallel(parts, |part| infer_types(part, &columns).with_context(|| blame(part)))?;
    for (position, column) in columns.iter_mut().enumerate() {
        let mut inference = Inference::default();
        by_part.iter().for_each(|inferences| inference.merge(&inferences[position]));
        column.data_type = inference.data_type();
    }
    Ok(columns)
}

fn infer_types(part: &Part, columns: &[TableColumn]) -> Result<Vec<Inference>> {
    let (mut reader, header) = open(part, |_| true, &ProgressBar::hidden())?;
    let places = places_of(&header, columns)?;
    let mut inferences = vec![Inference::default(); columns.len()];
    let mut record = StringRecord::new();
    while reader.read(&mut record)? {
        for (inference, &place) in inferences.iter_mut().zip(&places) {
            inference.see(&record[place]);
        }
    }
    Ok(inferences)
}

pub fn convert(
    part: &Part,
    columns: &[TableColumn],
    output: impl Write + Send,
    bar: &ProgressBar,
) -> Result<()> {
    let is_column = |name: &str| columns.iter().any(|column| column.name.eq_ignore_ascii_case(name));
    let (mut reader, header) = open(part, is_column, bar)?;
    let places = places_of(&header, columns)?;
    let fields = columns.iter().map(|column| Field::new(&column.name, column.data_type.clone(), true));
    let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
    let mut writer = crossdock_datafile::parquet_writer(output, schema.clone())?;
    let mut texts: Vec<_> = columns.iter().map(|_| StringViewBuilder::new()).collect();
    let (mut record, mut lines) = (StringRecord::new(), Vec::new());
    loop {
        while lines.len() < BATCH_ROWS && reader.read(&mut record)? {
            lines.push(reader.lines_before + record.position().map_or(0, csv::Position::line));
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
    lines: csv::Reader<Box<dyn Read>>,
    /// The lines of the file that lie between its header and the part being read.
    lines_before: u64,
    /// Follow the fields of each line.
    keys: Vec<hive::Key>,
}

impl Reader {
    fn read(&mut self, record: &mut StringRecord) -> Result<bool> {
        let found = self.lines.read_record(record).map_err(|error| explain(error, self.lines_before))?;
        record.extend(self.keys.iter().map(|key| &key.value));
        Ok(found)
    }
}

/// Also returns the columns' names: those on the first line, then the folders' keys that are wanted.
fn open(part: &Part, is_wanted: impl Fn(&str) -> bool, bar: &ProgressBar) -> Result<(Reader, StringRecord)> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(part.delimiter).buffer_capacity(1 << 18);
    let mut header_reader = builder.from_reader(part.read(0..part.bytes.end)?);
    let mut header = header_reader.headers().map_err(|error| explain(error, 0))?.clone();
    // A later part is read as if it came right after the header.
    let (header_bytes, lines_before) = match (part.bytes.start, header_reader.position()) {
        (0, _) => (0, 0),
        (_, header_end) => (header_end.byte(), part.first_line.saturating_sub(header_end.line())),
    };
    let input = part.read(0..header_bytes)?.chain(bar.wrap_read(part.read(part.bytes.clone())?));
    let lines = builder.from_reader(Box::new(input) as Box<dyn Read>);
    if header.is_empty() || header.iter().any(str::is_empty) {
        bail!("line 1 must name every column");
    }
    let mut keys = hive::keys_of(&part.path);
    keys.retain(|key| {
        is_wanted(&key.name) && !header.iter().any(|name| name.eq_ignore_ascii_case(&key.name))
    });
    header.extend(keys.iter().map(|key| &key.name));
    Ok((Reader { lines, lines_before, keys }, header))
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

/// `lines_before` is added to the reader's own count of lines.
fn explain(error: csv::Error, lines_before: u64) -> anyhow::Error {
    let line = lines_before + error.position().map_or(0, csv::Position::line);
    match error.kind() {
        csv::ErrorKind::UnequalLengths { expected_len, len, .. } => {
            anyhow!("line {line} has {len} fields, not {expected_len}")
        }
        csv::ErrorKind::Utf8 { .. } => anyhow!("line {line} is not UTF-8"),
        _ => anyhow!("{error}"),
    }
}
