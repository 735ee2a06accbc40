//! The first rows of results, as the JSON that the console's grid shows. Every value is text.

use arrow::array::{Array, AsArray, RecordBatch, StringViewArray};
use arrow::datatypes::DataType;
use crossdock_coordinator::Charge;
use crossdock_expression::json::write_string;
use crossdock_expression::{cast, check_escapes};
use crossdock_plan::{is_number, type_name};
use crossdock_protocol::Result;
use crossdock_session::{Rows, blocking};
use futures::TryStreamExt;
use serde_json::{Value, json};

/// No more rows than this are made text before their size is checked.
const ROWS_AT_ONCE: usize = 1024;
/// Text grows by doubling, and is then copied into the answer.
const COPIES: usize = 3;

#[derive(Clone, Copy)]
pub(super) struct Room {
    pub rows: usize,
    pub bytes: usize,
}

pub(super) struct Shown {
    /// The members of a JSON object, without its braces. As a [`Value`], the rows would take ten times the memory.
    pub members: String,
    pub is_complete: bool,
}

/// Reads no further than it must. `kept` grows by what is shown, and fewer rows are shown if it can grow no more.
pub(super) async fn first_rows(result: &mut Rows, room: Room, kept: &mut Charge) -> Result<Shown> {
    let columns = result.columns().iter().map(|column| {
        json!({"name": column.name, "type": type_name(&column.data_type), "numeric": is_number(&column.data_type)})
    });
    let (columns, query) = (columns.collect::<Value>(), json!(result.query().map(|id| id.to_string())));
    let mut members = format!(r#""query":{query},"columns":{columns},"rows":["#);
    let (kept_before, mut count) = (kept.bytes(), 0);
    kept.resize(kept_before + COPIES * members.len())?;
    let is_complete = 'reading: loop {
        let Some(batch) = result.try_next().await? else { break true };
        for start in (0..batch.num_rows()).step_by(ROWS_AT_ONCE) {
            let wanted =
                batch.slice(start, ROWS_AT_ONCE.min(batch.num_rows() - start).min(room.rows + 1 - count));
            let rows = blocking(move || json_rows(&wanted)).await?;
            let bytes = room.bytes.min(members.len() + rows.iter().map(|row| row.len() + 1).sum::<usize>());
            match kept.resize(kept_before + COPIES * bytes) {
                Err(_) if count > 0 => break 'reading false,
                charged => charged?,
            }
            for row in rows {
                if count == room.rows || members.len() + row.len() > room.bytes {
                    break 'reading false;
                }
                members.extend([if count > 0 { "," } else { "" }, &row]);
                count += 1;
            }
        }
    };
    members += &format!(r#"],"complete":{is_complete}"#);
    Ok(Shown { members, is_complete })
}

fn json_rows(batch: &RecordBatch) -> Result<Vec<String>> {
    let columns = texts(batch)?;
    let row = |row| {
        let mut json = String::from("[");
        for (place, column) in columns.iter().enumerate() {
            json += if place > 0 { "," } else { "" };
            match column.is_valid(row) {
                true => write_string(column.value(row), &mut json),
                false => json += "null",
            }
        }
        json + "]"
    };
    Ok((0..batch.num_rows()).map(row).collect())
}

pub(super) fn texts(batch: &RecordBatch) -> Result<Vec<StringViewArray>> {
    check_escapes(batch.columns())?;
    let text = |column| Ok(cast(column, &DataType::Utf8View)?.as_string_view().clone());
    batch.columns().iter().map(text).collect()
}
