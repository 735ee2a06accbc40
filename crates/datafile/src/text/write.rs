//! Writes an attempt's rows as one text file.

use std::io::Write;

use arrow::array::{Array, RecordBatch};
use crossdock_expression::json::{to_json, write_string};
use crossdock_expression::shown;
use crossdock_plan::{Batches, Codec, CsvDialect, FileLayout, TextFormat, WriteTarget};
use crossdock_protocol::Result;
use crossdock_resources::Resources;
use crossdock_storage::Storage;

use super::header::is_word;
use super::quoting::needs_quotes;
use crate::WrittenFile;

/// The upload, the compressor and the text of a batch.
const MEMORY_BYTES: usize = 24 << 20;
/// Text is compressed in frames of about this size, which both formats allow to follow one another.
const FRAME_BYTES: usize = 2 << 20;

/// `None` if there were no rows, and the target does not insist on a file.
pub(crate) fn write(
    rows: Batches,
    url: String,
    target: &WriteTarget,
    format: &TextFormat,
    storage: &Storage,
    resources: &Resources,
) -> Result<Option<WrittenFile>> {
    let mut memory = resources.reservation("writing files");
    memory.resize(MEMORY_BYTES)?;
    let (store, path) = storage.resolve(&url)?;
    let mut upload = store.upload(path)?;
    let codec = format.codec.unwrap_or(Codec::Plain);
    let mut text = Vec::new();
    let mut pending_header = dialect_of_header(format).filter(|_| target.layout != FileLayout::Parts);
    let mut frame_of = |text: Vec<u8>| {
        let text = match pending_header.take() {
            Some(dialect) => [header(target, dialect), text].concat(),
            None => text,
        };
        compressed(text, codec)
    };
    let mut row_count = 0;
    for batch in rows {
        let batch = batch?;
        row_count += batch.num_rows() as u64;
        match &format.csv {
            Some(dialect) => write_csv(&batch, dialect, &mut text)?,
            None => write_json(&batch, target, &mut text)?,
        }
        if text.len() >= FRAME_BYTES {
            resources.wait(upload.write(frame_of(std::mem::take(&mut text))?.into()))?;
        }
    }
    if row_count == 0 && target.layout != FileLayout::One {
        return Ok(None);
    }
    resources.wait(upload.write(frame_of(text)?.into()))?;
    let bytes = resources.wait(upload.finish())?;
    Ok(Some(WrittenFile { url, bytes, rows: row_count, partition: Vec::new(), vector: None }))
}

/// What comes before the parts of a file: its header, if it has one, as a frame of its own.
pub(crate) fn opening(target: &WriteTarget, format: &TextFormat) -> Result<Vec<u8>> {
    let text = dialect_of_header(format).map(|dialect| header(target, dialect));
    Ok(compressed(text.unwrap_or_default(), format.codec.unwrap_or(Codec::Plain))?)
}

fn dialect_of_header(format: &TextFormat) -> Option<&CsvDialect> {
    format.csv.as_ref().filter(|dialect| dialect.has_header != Some(false))
}

fn write_csv(batch: &RecordBatch, dialect: &CsvDialect, text: &mut Vec<u8>) -> Result<()> {
    let columns = batch.columns().iter().map(shown).collect::<Result<Vec<_>>>()?;
    let mut values: Vec<_> = columns.iter().map(|column| column.iter()).collect();
    for _ in 0..batch.num_rows() {
        write_record(values.iter_mut().map(|column| column.next().flatten()), dialect, |_| false, text);
    }
    Ok(())
}

/// A name such as `2024` is text, and its quotes say so.
fn header(target: &WriteTarget, dialect: &CsvDialect) -> Vec<u8> {
    let mut text = Vec::new();
    let names = target.columns.iter().map(|column| Some(column.name.as_str()));
    write_record(names, dialect, |name| !is_word(name), &mut text);
    text
}

fn write_record<'a>(
    values: impl Iterator<Item = Option<&'a str>>,
    dialect: &CsvDialect,
    wants_quotes: impl Fn(&str) -> bool,
    text: &mut Vec<u8>,
) {
    for (place, value) in values.enumerate() {
        if place > 0 {
            text.push(dialect.delimiter);
        }
        match value {
            None => text.extend(dialect.null.bytes()),
            Some(value) if wants_quotes(value) || needs_quotes(value, dialect) => {
                let quote = dialect.quote.unwrap_or(b'"');
                let escape = dialect.escape.unwrap_or(quote);
                text.push(quote);
                for byte in value.bytes() {
                    text.extend((byte == quote || byte == escape).then_some(escape));
                    text.push(byte);
                }
                text.push(quote);
            }
            Some(value) => text.extend(value.bytes()),
        }
    }
    text.push(b'\n');
}

fn write_json(batch: &RecordBatch, target: &WriteTarget, text: &mut Vec<u8>) -> Result<()> {
    let columns = batch.columns().iter().map(to_json).collect::<Result<Vec<_>>>()?;
    let keys = target.columns.iter().enumerate().map(|(place, column)| {
        let mut key = String::from(if place > 0 { "," } else { "" });
        write_string(&column.name, &mut key);
        key + ":"
    });
    let keys: Vec<_> = keys.collect();
    for row in 0..batch.num_rows() {
        text.push(b'{');
        for (key, values) in keys.iter().zip(&columns) {
            let value = if values.is_valid(row) { values.value(row) } else { "null" };
            // A value of type `json` may have line breaks between its parts.
            let on_one_line =
                value.bytes().map(|byte| if matches!(byte, b'\n' | b'\r') { b' ' } else { byte });
            text.extend(key.bytes().chain(on_one_line));
        }
        text.extend(b"}\n");
    }
    Ok(())
}

fn compressed(text: Vec<u8>, codec: Codec) -> std::io::Result<Vec<u8>> {
    match codec {
        Codec::Plain => Ok(text),
        Codec::Zstd => zstd::encode_all(&text[..], 0),
        Codec::Gzip => {
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(&text)?;
            encoder.finish()
        }
    }
}
