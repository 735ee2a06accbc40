//! Counts what a batch's values will take. Its text says little about that: every member of a struct takes room
//! in every object, even in those that lack its key, and so does every column that a file lacks.

use arrow::datatypes::DataType;
use crossdock_plan::{BATCH_ROWS, TableColumn};

use super::BATCH_BYTES;
use crate::decode::leaves;

/// For one leaf of the schema in one row: as text, and again in its own type.
const LEAF_BYTES: usize = 40;
/// The same for an element of a list, which is first gathered in a vector that grows.
const ELEMENT_BYTES: usize = 56;
/// What the leaves of one batch may take.
const BATCH_LEAF_BYTES: usize = 4 * BATCH_BYTES;

pub(super) struct Leaves {
    row_bytes: usize,
    /// For each column, `None` unless it has lists or maps. Then the most that an object in one takes.
    object_bytes: Vec<Option<usize>>,
    rows: usize,
    bytes: usize,
}

impl Leaves {
    pub fn of(columns: &[TableColumn]) -> Self {
        let types = || columns.iter().map(|column| &column.data_type);
        Self {
            row_bytes: LEAF_BYTES * types().map(leaves).sum::<usize>(),
            object_bytes: types().map(|of| Some(LEAF_BYTES * widest_element(of)?)).collect(),
            rows: 0,
            bytes: 0,
        }
    }

    pub fn have_room(&self) -> bool {
        self.rows < BATCH_ROWS && self.bytes < BATCH_LEAF_BYTES
    }

    pub fn add_row(&mut self) {
        self.rows += 1;
        self.bytes += self.row_bytes;
    }

    /// Counts the elements in the text of one of the row's values.
    #[inline]
    pub fn add_value(&mut self, column: usize, text: &str) {
        if let Some(object_bytes) = self.object_bytes[column] {
            self.bytes += ELEMENT_BYTES * text.bytes().filter(|&byte| byte == b',').count();
            self.bytes += if object_bytes > 0 { object_bytes * count_objects(text) } else { 0 };
        }
    }

    /// Begins the next batch. Returns the memory that the values of this one will take.
    pub fn finish_batch(&mut self) -> usize {
        self.rows = 0;
        std::mem::take(&mut self.bytes)
    }
}

/// The objects and nulls in lists. What looks like one inside a string is counted too.
fn count_objects(json: &str) -> usize {
    let bytes = || json.bytes().filter(|byte| !byte.is_ascii_whitespace());
    bytes().zip(bytes().skip(1)).filter(|pair| matches!(pair, (b'[' | b',', b'{' | b'n'))).count()
}

/// The most leaves of any struct that is an element of a list or an entry of a map, at any depth. `None` if the type has neither.
fn widest_element(data_type: &DataType) -> Option<usize> {
    match data_type {
        DataType::Struct(members) => {
            members.iter().filter_map(|member| widest_element(member.data_type())).max()
        }
        DataType::List(element) | DataType::Map(element, _) => {
            let element = element.data_type();
            let own = if matches!(element, DataType::Struct(_)) { leaves(element) } else { 0 };
            Some(own.max(widest_element(element).unwrap_or(0)))
        }
        _ => None,
    }
}
