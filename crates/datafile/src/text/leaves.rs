//! Counts what a batch's values will take. Its text says little about that: every member of a struct takes room
//! in every object, even in those that lack its key, and so does every column that a file lacks.

use arrow::datatypes::DataType;
use crossdock_plan::{BATCH_ROWS, TableColumn};
use crossdock_protocol::Result;

use super::BATCH_BYTES;
use crate::memory::{Held, Memory};

/// For one leaf of the schema in one row: as text, and again in its own type.
const LEAF_BYTES: usize = 40;
/// What the leaves of one batch may take.
const BATCH_LEAF_BYTES: usize = 4 * BATCH_BYTES;

pub(super) struct Leaves {
    row_bytes: usize,
    /// The most that an object in a list takes. Zero if no column has such lists.
    element_bytes: usize,
    rows: usize,
    bytes: usize,
    held: Held,
}

impl Leaves {
    pub fn of(columns: &[TableColumn], memory: &Memory) -> Result<Self> {
        let types = || columns.iter().map(|column| &column.data_type);
        Ok(Self {
            row_bytes: LEAF_BYTES * types().map(leaves).sum::<usize>(),
            element_bytes: LEAF_BYTES * types().map(widest_element).max().unwrap_or(0),
            rows: 0,
            bytes: 0,
            held: memory.hold(0)?,
        })
    }

    pub fn have_room(&self) -> bool {
        self.rows < BATCH_ROWS && self.bytes < BATCH_LEAF_BYTES
    }

    /// `json` is the row's text, if it may have lists of objects.
    pub fn add_row(&mut self, json: &str) {
        self.rows += 1;
        self.bytes += self.row_bytes;
        if self.element_bytes > 0 {
            self.bytes += self.element_bytes * count_elements(json);
        }
    }

    /// Reserves memory for the batch's values, and begins the next batch. Returns the number of its rows.
    pub fn finish_batch(&mut self) -> Result<usize> {
        self.held.grow_to(std::mem::take(&mut self.bytes))?;
        Ok(std::mem::take(&mut self.rows))
    }
}

/// The objects and nulls in lists. What looks like one inside a string is counted too.
fn count_elements(json: &str) -> usize {
    let bytes = || json.bytes().filter(|byte| !byte.is_ascii_whitespace());
    bytes().zip(bytes().skip(1)).filter(|pair| matches!(pair, (b'[' | b',', b'{' | b'n'))).count()
}

/// A list counts as one, since its elements are counted by themselves.
fn leaves(data_type: &DataType) -> usize {
    match data_type {
        DataType::Struct(members) => members.iter().map(|member| leaves(member.data_type())).sum(),
        _ => 1,
    }
}

/// The most leaves of any struct that is an element of a list, at any depth.
fn widest_element(data_type: &DataType) -> usize {
    match data_type {
        DataType::Struct(members) => {
            members.iter().map(|member| widest_element(member.data_type())).max().unwrap_or(0)
        }
        DataType::List(element) if let DataType::Struct(_) = element.data_type() => {
            leaves(element.data_type()).max(widest_element(element.data_type()))
        }
        DataType::List(element) => widest_element(element.data_type()),
        _ => 0,
    }
}
