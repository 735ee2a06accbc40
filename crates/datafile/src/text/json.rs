//! Reads JSON lines: one object for each row, with a key for each column.

use std::io::{BufRead, BufReader};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;
use arrow::json::reader::{Decoder, ReaderBuilder};
use crossdock_plan::{BATCH_ROWS, TableColumn};
use crossdock_protocol::{Error, ErrorKind, Result};

use super::input::{Input, explain};
use super::{BATCH_BYTES, Parsed, Parser};

pub(super) struct Objects {
    text: BufReader<Input>,
    decoder: Decoder,
    /// For each of the scan's columns, its place among those that are decoded.
    places: Vec<Option<usize>>,
}

impl Objects {
    pub fn open(input: Input, columns: &[TableColumn]) -> Result<Self> {
        let mut fields = Vec::new();
        let mut places = Vec::new();
        for column in columns {
            places.push(column.stored_names.first().map(|_| fields.len()));
            fields.extend(
                column.stored_names.first().map(|name| Field::new(name, as_text(&column.data_type), true)),
            );
        }
        if fields.is_empty() {
            // The decoder counts rows by its columns.
            fields.push(Field::new("\0", DataType::Null, true));
        }
        let builder = ReaderBuilder::new(Arc::new(Schema::new(fields))).with_coerce_primitive(true);
        let decoder = builder.with_batch_size(BATCH_ROWS).build_decoder().map_err(not_json)?;
        Ok(Self { text: BufReader::with_capacity(64 << 10, input), decoder, places })
    }
}

impl Parser for Objects {
    fn next_rows(&mut self) -> Result<Option<Parsed>> {
        self.text.get_mut().pending_bytes = 0;
        loop {
            let is_full = self.text.get_ref().pending_bytes >= BATCH_BYTES;
            if is_full && !self.decoder.is_empty() && !self.decoder.has_partial_record() {
                break;
            }
            let buffer = self.text.fill_buf().map_err(explain)?;
            let end_of_line = is_full.then(|| buffer.iter().position(|&byte| byte == b'\n')).flatten();
            let offered = end_of_line.map_or(buffer.len(), |end| end + 1);
            let taken = self.decoder.decode(&buffer[..offered]).map_err(not_json)?;
            self.text.consume(taken);
            if offered == 0 || taken < offered {
                break;
            }
        }
        Ok(self.decoder.flush().map_err(not_json)?.map(|batch| Parsed {
            rows: batch.num_rows(),
            columns: self.places.iter().map(|place| place.map(|place| batch.column(place).clone())).collect(),
        }))
    }
}

/// The same shape with text at every leaf. Asked for an integer, the decoder would cut 1.5 down to 1.
fn as_text(data_type: &DataType) -> DataType {
    let retyped = |field: &Arc<Field>| Field::new(field.name(), as_text(field.data_type()), true);
    match data_type {
        DataType::Struct(members) => DataType::Struct(members.iter().map(retyped).collect()),
        DataType::List(element) => DataType::List(retyped(element).into()),
        _ => DataType::Utf8View,
    }
}

pub(super) fn not_json(error: ArrowError) -> Error {
    let message = match error {
        ArrowError::JsonError(message) => message,
        other => other.to_string(),
    };
    let start: String = message.chars().take(200).collect();
    ErrorKind::BadFile.with(format!("it is not JSON lines of the expected shape: {start}"))
}
