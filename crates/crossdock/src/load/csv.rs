//! Text files, turned into Parquet on their way to the store.
//!
//! An empty field of CSV is null. Any other must arrive whole, but for rounding to a scale that its column declares.

use std::io::{BufReader, Read, Write};

use anyhow::{Context, Result, bail};
use arrow::array::{ArrayRef, StringViewArray, StringViewBuilder};
use arrow::datatypes::DataType;
use crossdock_datafile::text::Conversion;
use crossdock_datafile::text::infer::{Inference, type_of_all};
use crossdock_datafile::text::records::{Fault, Record, RecordReader};
use crossdock_datafile::{as_stored, file_batch, file_schema};
use crossdock_expression::json;
use crossdock_plan::{BATCH_ROWS, TableColumn};
use indicatif::ProgressBar;

use super::csv_parts::Part;
use super::hive::Folders;
use super::text_file::{Layout, TextFile, not_utf8};
use super::{in_parallel, parquet};

/// Gives each column the first type that holds all its values in all the parts, so it reads them all.
pub fn infer_columns(parts: &[Part], folders: &Folders) -> Result<Vec<TableColumn>> {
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
    let mut columns: Vec<_> = names.iter().map(|name| TableColumn::new(0, name, DataType::Null)).collect();
    folders.add_columns_to(&mut columns);
    if columns.is_empty() {
        bail!("{} shows no columns", first.path.display());
    }
    let blame = |part: &Part| format!("cannot load {}", part.file.path.display());
    let by_part =
        in_parallel(parts, |part| infer_types(part, &columns, folders).with_context(|| blame(part)))?;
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

fn infer_types(part: &Part, columns: &[TableColumn], folders: &Folders) -> Result<Vec<Inference>> {
    let mut reader = Reader::open(part, columns, folders, &ProgressBar::hidden())?;
    let mut inferences = vec![Inference::default(); columns.len()];
    while reader.advance()?.is_some() {
        for (inference, value) in inferences.iter_mut().zip(reader.values()) {
            match value {
                Some(value) if reader.is_json => inference.see_json(value),
                value => inference.see(value.unwrap_or_default()),
            }
        }
    }
    Ok(inferences)
}

pub fn convert(
    part: &Part,
    columns: &[TableColumn],
    folders: &Folders,
    output: impl Write + Send,
    bar: &ProgressBar,
) -> Result<()> {
    let columns: Vec<_> = columns.iter().map(parquet::without_ids).collect();
    let mut reader = Reader::open(part, &columns, folders, bar)?;
    let schema = file_schema(&columns);
    let mut writer = crossdock_datafile::parquet_writer(output, schema.clone())?;
    let mut texts: Vec<_> = columns.iter().map(|_| StringViewBuilder::new()).collect();
    let mut numbers = Vec::new();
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
        let values = parse(&mut texts, &columns, reader.is_json, &numbers)?;
        writer.write(&file_batch(&schema, &values, numbers.len())?)?;
        numbers.clear();
    }
}

/// On an error, looks for the first row that causes one, and names it by its number among `numbers`.
fn parse(
    texts: &mut [StringViewBuilder],
    columns: &[TableColumn],
    is_json: bool,
    numbers: &[u64],
) -> Result<Vec<ArrayRef>> {
    let stored = |texts: &StringViewArray, column: &TableColumn| {
        let conversion = Conversion::into_column(column);
        let values = if is_json {
            conversion.of_json(texts, column)
        } else {
            conversion.of_text(texts, &column.input_type())
        };
        as_stored(&values?, column)
    };
    let texts: Vec<_> = texts.iter_mut().map(StringViewBuilder::finish).collect();
    let values: Result<_, _> =
        texts.iter().zip(columns).map(|(texts, column)| stored(texts, column)).collect();
    if values.is_err() {
        let unit = if is_json { "object" } else { "line" };
        for (row, number) in numbers.iter().enumerate() {
            for (texts, column) in texts.iter().zip(columns) {
                stored(&texts.slice(row, 1), column)
                    .with_context(|| format!("{unit} {number}, column \"{}\"", column.name))?;
            }
        }
    }
    Ok(values?)
}

struct Reader<'a> {
    part: &'a Part,
    is_json: bool,
    records: RecordReader<BufReader<Box<dyn Read>>>,
    record: Record,
    /// One for each of the table's columns.
    sources: Vec<Source>,
}

struct Source {
    /// The column's place in a record, if the file has it.
    place: Option<usize>,
    /// Whether quotes make text of the word for null.
    is_text: bool,
    /// What a folder's name gives to the rows that lack the column.
    from_folder: Option<String>,
}

impl<'a> Reader<'a> {
    fn open(part: &'a Part, columns: &[TableColumn], folders: &Folders, bar: &ProgressBar) -> Result<Self> {
        let file = &part.file;
        let input: Box<dyn Read> = Box::new(bar.wrap_read(file.read(part.bytes.clone())?));
        let mut reader = Self {
            part,
            is_json: matches!(file.layout, Layout::FromJson { .. }),
            records: RecordReader::new(
                BufReader::with_capacity(1 << 18, input),
                file.delimiter,
                Some(b'"'),
                None,
            ),
            record: Record::default(),
            sources: sources_of(file, columns, folders)?,
        };
        if part.bytes.start == file.bytes.start {
            reader.records.skip_byte_order_mark().map_err(|fault| reader.explain(fault))?;
            if file.layout == Layout::WithHeader {
                reader.records.read_filled(&mut reader.record).map_err(|fault| reader.explain(fault))?;
            }
        }
        Ok(reader)
    }

    /// Goes to the next record, and returns the number of its line, or of its object.
    fn advance(&mut self) -> Result<Option<u64>> {
        let expected = self.part.file.names.len();
        if !self.records.read_row(&mut self.record, expected).map_err(|fault| self.explain(fault))? {
            return Ok(None);
        }
        if self.is_json {
            return Ok(Some(self.record.field(0).parse()?));
        }
        if self.record.field_count() != expected {
            bail!("line {} has {} fields, not {expected}", self.line(), self.record.field_count());
        }
        Ok(Some(self.line()))
    }

    fn line(&self) -> u64 {
        self.part.first_line + self.record.lines_before
    }

    fn explain(&self, fault: Fault) -> anyhow::Error {
        match fault {
            Fault::Io(error) => error.into(),
            Fault::NotUtf8 => anyhow::Error::msg(not_utf8(self.line())),
            Fault::TooManyFields => anyhow::anyhow!("line {} has too many fields", self.line()),
            Fault::TextAfterQuote => anyhow::anyhow!(
                "line {} has text after a closing quote. If the file does not double the quotes inside a field, \
                 query it with read_csv and its option escape or quote",
                self.line()
            ),
            Fault::OpenQuote => anyhow::anyhow!("line {} opens a quote that is never closed", self.line()),
        }
    }

    fn values(&self) -> impl Iterator<Item = Option<&str>> {
        let (record, null) = (&self.record, self.part.file.null.as_deref());
        self.sources.iter().map(move |source| match source.place {
            Some(place) if self.is_json => (place + 1 < record.field_count())
                .then(|| record.field(place + 1))
                .filter(|text| !text.is_empty())
                .or(source.from_folder.as_deref()),
            Some(place) => Some(record.field(place)).filter(|&text| {
                !text.is_empty() && (Some(text) != null || source.is_text && record.is_quoted(place))
            }),
            None => source.from_folder.as_deref(),
        })
    }
}

fn sources_of(file: &TextFile, columns: &[TableColumn], folders: &Folders) -> Result<Vec<Source>> {
    let TextFile { names, layout, first_line, .. } = file;
    let source = |column: &TableColumn| {
        let is_alike = |name: &String| {
            name.eq_ignore_ascii_case(&column.name) && !columns.iter().any(|other| other.name == *name)
        };
        let loosely = || names.iter().position(is_alike);
        let place = names.iter().position(|name| *name == column.name).or_else(loosely);
        let key = folders.key_for(&file.path, column);
        let text = key.as_ref().and_then(|key| key.text_for(&column.data_type));
        let from_folder = match layout {
            Layout::FromJson { .. } => text.map(|text| {
                let mut string = String::new();
                json::write_string(text, &mut string);
                string
            }),
            _ if place.is_some() || key.is_some() => text.map(str::to_owned),
            Layout::WithHeader => bail!("line {first_line} names no column \"{}\"", column.name),
            Layout::WithoutHeader => bail!("line {first_line} has no field for \"{}\"", column.name),
        };
        let is_text = matches!(column.input_type(), DataType::Utf8View | DataType::Null);
        Ok(Source { place, is_text, from_folder })
    };
    let sources = columns.iter().map(source).collect::<Result<Vec<_>>>()?;
    let is_read = |place| sources.iter().any(|source| source.place == Some(place));
    match (0..names.len()).find(|&place| !is_read(place)) {
        Some(place) => bail!("it has a column \"{}\" that the table does not have", names[place]),
        None => Ok(sources),
    }
}
