//! Text files, turned into Parquet on their way to the store.
//!
//! An empty field of CSV is null. Any other is read as `CAST` reads text.

use std::io::{Read, Write};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use arrow::array::{Array, ArrayRef, RecordBatch, StringViewBuilder};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use crossdock_datafile::text::infer::{Inference, type_of_all};
use crossdock_expression::cast;
use crossdock_plan::{BATCH_ROWS, TableColumn};
use csv::StringRecord;
use indicatif::ProgressBar;

use super::csv_parts::Part;
use super::text_file::{Layout, TextFile, not_utf8};
use super::{hive, in_parallel, json};

/// Gives each column the first type that holds all its values in all the parts, so it reads them all.
pub fn infer_columns(parts: &[Part]) -> Result<Vec<TableColumn>> {
    let first = &parts[0].file;
    let mut names = first.names.clone();
    let mut names_with_strings = Vec::new();
    for part in parts {
        if let Layout::FromJson { names_with_strings: more } = &part.file.layout {
            names_with_strings.extend(more);
            let new: Vec<_> = part.file.names.iter().filter(|name| !names.contains(name)).cloned().collect();
            names.extend(new);
        }
    }
    let keys = folder_keys(first, |name| !names.iter().any(|known| known.eq_ignore_ascii_case(name)));
    names.extend(keys.into_iter().map(|key| key.name));
    if names.is_empty() {
        bail!("{} shows no columns", first.path.display());
    }
    let mut columns: Vec<_> = names.iter().map(|name| TableColumn::new(0, name, DataType::Null)).collect();
    let blame = |part: &Part| format!("cannot load {}", part.file.path.display());
    let by_part = in_parallel(parts, |part| infer_types(part, &columns).with_context(|| blame(part)))?;
    for (position, column) in columns.iter_mut().enumerate() {
        let mut inference = Inference::default();
        by_part.iter().for_each(|inferences| inference.merge(&inferences[position]));
        let found = inference.data_type();
        // JSON has numbers and booleans of its own, but can write a time only as a string.
        let is_text = names_with_strings.contains(&&column.name) && !found.is_temporal();
        column.data_type = if is_text { DataType::Utf8View } else { found };
    }
    Ok(columns)
}

/// A name on the first line that looks like a value, as it would if the file had no header.
pub fn name_like_a_value(file: &TextFile) -> Option<&String> {
    let is_value = |name: &&String| type_of_all(std::iter::once(name.as_str())) != DataType::Utf8View;
    file.names.iter().find(is_value).filter(|_| file.layout == Layout::WithHeader)
}

fn infer_types(part: &Part, columns: &[TableColumn]) -> Result<Vec<Inference>> {
    let mut reader = Reader::open(part, columns, &ProgressBar::hidden())?;
    let mut inferences = vec![Inference::default(); columns.len()];
    while reader.advance()?.is_some() {
        for (inference, value) in inferences.iter_mut().zip(reader.values()) {
            inference.see(value.unwrap_or_default());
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
    let mut reader = Reader::open(part, columns, bar)?;
    let fields = columns.iter().map(|column| Field::new(&column.name, column.data_type.clone(), true));
    let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
    let mut writer = crossdock_datafile::parquet_writer(output, schema.clone())?;
    let mut texts: Vec<_> = columns.iter().map(|_| StringViewBuilder::new()).collect();
    let mut numbers = Vec::new();
    let unit = if reader.is_json { "object" } else { "line" };
    loop {
        while numbers.len() < BATCH_ROWS
            && let Some(number) = reader.advance()?
        {
            numbers.push(number);
            texts.iter_mut().zip(reader.values()).for_each(|(text, value)| text.append_option(value));
        }
        if numbers.is_empty() {
            return Ok(writer.finish()?);
        }
        writer.write(&parse(&mut texts, &schema, unit, &numbers)?)?;
        numbers.clear();
    }
}

/// On an error, looks for the first row that causes one, and names it by its `unit` and number.
fn parse(
    texts: &mut [StringViewBuilder],
    schema: &SchemaRef,
    unit: &str,
    numbers: &[u64],
) -> Result<RecordBatch> {
    let texts: Vec<ArrayRef> = texts.iter_mut().map(|text| Arc::new(text.finish()) as ArrayRef).collect();
    let columns = || texts.iter().zip(schema.fields());
    let values = columns().map(|(text, field)| cast(text, field.data_type())).collect::<Result<Vec<_>, _>>();
    if values.is_err() {
        for (row, number) in numbers.iter().enumerate() {
            for (text, field) in columns() {
                cast(&text.slice(row, 1), field.data_type())
                    .with_context(|| format!("{unit} {number}, column \"{}\"", field.name()))?;
            }
        }
    }
    Ok(RecordBatch::try_new(schema.clone(), values?)?)
}

struct Reader<'a> {
    part: &'a Part,
    is_json: bool,
    records: csv::Reader<Box<dyn Read>>,
    record: StringRecord,
    /// One for each of the table's columns.
    sources: Vec<Source>,
}

enum Source {
    Field(usize),
    /// From the name of a folder, or empty for a key that no object has.
    Constant(String),
}

impl<'a> Reader<'a> {
    fn open(part: &'a Part, columns: &[TableColumn], bar: &ProgressBar) -> Result<Self> {
        let file = &part.file;
        let has_header = file.layout == Layout::WithHeader && part.bytes.start == file.bytes.start;
        let mut builder = csv::ReaderBuilder::new();
        builder.delimiter(file.delimiter).has_headers(has_header).flexible(true).buffer_capacity(1 << 18);
        let input: Box<dyn Read> = Box::new(bar.wrap_read(file.read(part.bytes.clone())?));
        Ok(Self {
            part,
            is_json: matches!(file.layout, Layout::FromJson { .. }),
            records: builder.from_reader(input),
            record: StringRecord::new(),
            sources: sources_of(file, columns)?,
        })
    }

    /// Goes to the next record, and returns the number of its line, or of its object.
    fn advance(&mut self) -> Result<Option<u64>> {
        let line = |position: Option<&csv::Position>| {
            self.part.first_line + position.map_or(1, csv::Position::line) - 1
        };
        match self.records.read_record(&mut self.record) {
            Ok(true) => {}
            Ok(false) => return Ok(None),
            Err(error) if error.is_io_error() => return Err(error.into()),
            Err(error) => bail!(not_utf8(line(error.position()))),
        }
        if self.is_json {
            return Ok(Some(self.record[0].parse()?));
        }
        let (line, found, expected) =
            (line(self.record.position()), self.record.len(), self.part.file.names.len());
        if found != expected {
            bail!("line {line} has {found} fields, not {expected}");
        }
        Ok(Some(line))
    }

    fn values(&self) -> impl Iterator<Item = Option<&str>> {
        let null = self.part.file.null.as_deref();
        self.sources.iter().map(move |source| match source {
            Source::Field(place) if self.is_json => {
                self.record.get(place + 1)?.strip_prefix(json::VALUE_MARK)
            }
            Source::Field(place) => {
                Some(&self.record[*place]).filter(|&text| !text.is_empty() && Some(text) != null)
            }
            Source::Constant(text) => Some(text.as_str()).filter(|text| !text.is_empty()),
        })
    }
}

fn folder_keys(file: &TextFile, is_wanted: impl Fn(&str) -> bool) -> Vec<hive::Key> {
    hive::keys_of(&file.path).into_iter().filter(|key| is_wanted(&key.name)).collect()
}

fn sources_of(file: &TextFile, columns: &[TableColumn]) -> Result<Vec<Source>> {
    let TextFile { names, layout, first_line, .. } = file;
    let source = |column: &TableColumn| {
        let is_alike = |name: &str| name.eq_ignore_ascii_case(&column.name);
        let loosely = || names.iter().position(|name| is_alike(name));
        if let Some(place) = names.iter().position(|name| *name == column.name).or_else(loosely) {
            return Ok(Source::Field(place));
        }
        match (folder_keys(file, is_alike).pop(), layout) {
            (Some(key), _) => Ok(Source::Constant(key.value)),
            (None, Layout::FromJson { .. }) => Ok(Source::Constant(String::new())),
            (None, Layout::WithHeader) => bail!("line {first_line} names no column \"{}\"", column.name),
            (None, Layout::WithoutHeader) => bail!("line {first_line} has no field for \"{}\"", column.name),
        }
    };
    let sources = columns.iter().map(source).collect::<Result<Vec<_>>>()?;
    let is_read =
        |place| sources.iter().any(|source| matches!(source, Source::Field(read) if *read == place));
    match (0..names.len()).find(|&place| !is_read(place)) {
        Some(place) => bail!("it has a column \"{}\" that the table does not have", names[place]),
        None => Ok(sources),
    }
}
