//! Finds runs of rows with equal keys, so that a key is hashed and looked up once for each run.
//!
//! Runs are common: tables are often stored in the order of a key, and the exchange sorts its blocks by theirs.

use arrow::array::{AsArray, BooleanBufferBuilder};
use arrow::buffer::BooleanBuffer;
use bytemuck::Pod;
use crossdock_protocol::Result;

use crate::column::Column;
use crate::compress::extend_repeated;
use crate::flags::flags_of_pairs;
use crate::with_values;

const MIN_ROWS: usize = 256;
/// With more runs than this for every hundred rows, finding them costs more than it saves.
const MAX_PERCENT: usize = 80;

pub struct Runs {
    /// The last row of each run is flagged. Neighbouring runs may still be equal.
    ends: BooleanBuffer,
}

impl Runs {
    /// Returns `None` if the runs are too short to be of use, or an encoding does not show them cheaply.
    pub fn of(keys: &[Column]) -> Option<Self> {
        let rows = keys.first()?.len();
        let middle = rows.checked_sub(MIN_ROWS)? / 2;
        // A sample spares most columns without runs a whole pass.
        changes_if_few(keys.iter().map(|key| key.slice(middle, MIN_ROWS)))?;
        let mut ends = BooleanBufferBuilder::new(rows);
        ends.append_buffer(&changes_if_few(keys.iter().cloned())?);
        ends.append(true);
        Some(Self { ends: ends.finish() })
    }

    /// Keeps one row of each run.
    pub fn collapse(&self, keys: &[Column]) -> Result<Vec<Column>> {
        keys.iter().map(|key| key.filter(&self.ends)).collect()
    }

    /// Gives each row the value of its run.
    pub fn expand<T: Pod>(&self, values: &[T]) -> Vec<T> {
        let mut rows = Vec::with_capacity(self.ends.len());
        extend_repeated(&mut rows, values, self.ends.values(), self.ends.len());
        rows
    }
}

fn changes_if_few(keys: impl Iterator<Item = Column>) -> Option<BooleanBuffer> {
    let changes = keys.map(|key| changes(&key)).reduce(|left, right| Some(&left? | &right?))??;
    (changes.count_set_bits() * 100 <= changes.len() * MAX_PERCENT).then_some(changes)
}

/// Flags every row but the last, if the next row may differ from it.
fn changes(key: &Column) -> Option<BooleanBuffer> {
    fn of_values<T: Copy + PartialEq>(values: &[T]) -> BooleanBuffer {
        flags_of_pairs(&values[1..], values, |next, value| next != value)
    }
    let changes = match key {
        Column::Narrow(narrow) => with_values!(narrow.integers(), |values| of_values(values)),
        Column::Templated(text) => with_values!(text.numbers(), |numbers| of_values(numbers)),
        Column::Uuids(uuids) => of_values(uuids.values()),
        Column::Dictionary(dictionary) => of_values(dictionary.codes()),
        Column::Constant(_) => BooleanBuffer::new_unset(key.len() - 1),
        Column::Flat(array) => of_values(array.as_string_view_opt()?.views()),
    };
    let Some(nulls) = key.nulls() else { return Some(changes) };
    let [valid, next_valid] = [0, 1].map(|first| nulls.inner().slice(first, changes.len()));
    Some(&changes | &(&valid ^ &next_valid))
}
