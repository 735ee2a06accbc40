//! What the first lines of a text file say about its columns.

use std::io::Read;

use arrow::datatypes::{DataType, Fields};
use arrow::json::reader::infer_json_schema;
use crossdock_plan::{Codec, CsvDialect};
use crossdock_protocol::{FileId, Result};
use crossdock_storage::Storage;
use csv::StringRecord;

use super::csv::{reader_of, unreadable};
use super::infer::Inference;
use super::input::{decompressed, explain};
use super::json::not_json;

const FETCHED_BYTES: u64 = 512 << 10;
const TEXT_BYTES: u64 = 2 << 20;

pub struct Sample {
    /// Whole lines.
    text: Vec<u8>,
    is_whole_file: bool,
    /// Roughly what those lines take in the file.
    pub stored_bytes: u64,
}

impl Sample {
    pub async fn read(storage: &Storage, file: &FileId, codec: Codec) -> Result<Self> {
        let stored = storage.read_file(file, 0..file.bytes.min(FETCHED_BYTES)).await?;
        let mut unread = &stored[..];
        let mut text = Vec::new();
        let outcome = decompressed(Read::by_ref(&mut unread), codec)
            .and_then(|all| all.take(TEXT_BYTES).read_to_end(&mut text));
        let is_whole_file = stored.len() as u64 == file.bytes && (text.len() as u64) < TEXT_BYTES;
        // A decompressor rightly complains of a stream that we have cut short.
        if is_whole_file || text.is_empty() {
            outcome.map_err(explain)?;
        }
        if !is_whole_file {
            text.truncate(text.iter().rposition(|&byte| byte == b'\n').map_or(text.len(), |end| end + 1));
        }
        Ok(Self { text, is_whole_file, stored_bytes: (stored.len() - unread.len()) as u64 })
    }

    pub fn lines(&self) -> u64 {
        self.text.iter().filter(|&&byte| byte == b'\n').count() as u64
    }

    /// Whichever of the usual ones the first line has most of, outside quotes.
    pub fn likely_delimiter(&self) -> u8 {
        let line = self.text.split(|&byte| byte == b'\n').next().unwrap_or_default();
        let unquoted = || line.split(|&byte| byte == b'"').step_by(2).flatten();
        let count = |delimiter: &u8| unquoted().filter(|&byte| byte == delimiter).count();
        b"|\t;,".iter().copied().max_by_key(count).unwrap_or(b',')
    }

    /// Adds what this file shows to `columns`. Returns whether any field holds a line break.
    pub fn infer_csv(&self, dialect: &CsvDialect, columns: &mut Vec<(String, Inference)>) -> Result<bool> {
        let records = reader_of(&self.text[..], dialect).into_records();
        let mut records: Vec<_> = records.collect::<Result<_, _>>().map_err(unreadable)?;
        let is_multiline = records.iter().any(|record| record.as_slice().contains('\n'));
        if !self.is_whole_file && records.len() > 1 {
            // It may have been cut within its quotes.
            records.pop();
        }
        let Some(first) = records.first() else { return Ok(false) };
        let names =
            column_names(&if dialect.has_header { first.clone() } else { vec![""; first.len()].into() });
        for (field, name) in names.into_iter().enumerate() {
            let place = columns.iter().position(|(known, _)| *known == name).unwrap_or(columns.len());
            if place == columns.len() {
                columns.push((name, Inference::default()));
            }
            let values =
                records.iter().skip(dialect.has_header.into()).filter_map(|record| record.get(field));
            values.filter(|text| **text != dialect.null).for_each(|text| columns[place].1.see(text));
        }
        Ok(is_multiline)
    }

    pub fn json_fields(&self) -> Result<Fields> {
        let (schema, _) = infer_json_schema(&self.text[..], None).map_err(not_json)?;
        let is_empty_object =
            |data_type: &DataType| matches!(data_type, DataType::Struct(members) if members.is_empty());
        Ok(schema.fields().iter().filter(|field| !is_empty_object(field.data_type())).cloned().collect())
    }
}

/// A field with no name is called after its place, and so is one whose name has been used already.
pub(super) fn column_names(header: &StringRecord) -> Vec<String> {
    let mut names = Vec::new();
    for (place, name) in header.iter().map(str::trim).enumerate() {
        let is_usable = !name.is_empty() && !names.iter().any(|known| known == name);
        names.push(if is_usable { name.to_owned() } else { format!("column{}", place + 1) });
    }
    names
}
