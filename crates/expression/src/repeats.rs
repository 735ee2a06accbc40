//! Evaluates a costly function once for each distinct value of its argument.
//!
//! Plans have no dictionary type, but a column that was read from a dictionary still shows it: equal
//! strings have identical views. So repeats are found without reading any string. Dates repeat too.

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{DataType, Date32Type, TimestampMicrosecondType};
use crossdock_protocol::Result;

/// If no value repeats among this many rows, there are too many values to be worth finding.
const TRIAL_ROWS: usize = 256;

/// The least repetition that pays for finding it.
const ROWS_FOR_EACH_VALUE: usize = 4;

pub(crate) struct Repeats {
    /// Each value that occurs, which may include a null.
    pub values: ArrayRef,
    /// For each row, where its value is among those.
    positions: UInt32Array,
}

impl Repeats {
    /// `None` if the column has too many distinct values, or is of a type that seldom repeats.
    pub fn of(column: &ArrayRef) -> Result<Option<Self>> {
        let found = match column.data_type() {
            _ if column.len() < 2 * TRIAL_ROWS => None,
            DataType::Utf8View => number(column, column.as_string_view().views(), |view| {
                view as u64 ^ ((view >> 64) as u64).wrapping_mul(0xd6e8_feb8_6659_fd93).rotate_left(32)
            }),
            DataType::Date32 => {
                number(column, column.as_primitive::<Date32Type>().values(), |date| date as u64)
            }
            DataType::Timestamp(..) => {
                number(column, column.as_primitive::<TimestampMicrosecondType>().values(), |time| time as u64)
            }
            _ => None,
        };
        let Some((first_rows, positions)) = found else { return Ok(None) };
        Ok(Some(Self {
            values: take(column, &UInt32Array::from(first_rows), None)?,
            positions: positions.into(),
        }))
    }

    /// From a result for each of the `values` to one for each row.
    pub fn spread(&self, results: &ArrayRef) -> Result<ArrayRef> {
        Ok(take(results, &self.positions, None)?)
    }
}

/// The first row of each distinct value, and each row's place among those.
fn number<T: Copy + Eq>(
    column: &ArrayRef,
    values: &[T],
    word: impl Fn(T) -> u64,
) -> Option<(Vec<u32>, Vec<u32>)> {
    const FREE: u32 = u32::MAX;
    let most_values = values.len() / ROWS_FOR_EACH_VALUE;
    let bits = (2 * most_values).next_power_of_two().ilog2();
    let mut slots = vec![FREE; 1 << bits];
    let nulls = column.nulls().filter(|nulls| nulls.null_count() > 0);
    // The null, if there is one, comes first.
    let mut first_rows = Vec::from_iter(nulls.and_then(|nulls| (!nulls.inner()).set_indices_u32().next()));
    let mut positions = vec![0; values.len()];
    for (row, &value) in values.iter().enumerate() {
        if nulls.is_some_and(|nulls| nulls.is_null(row)) {
            continue;
        }
        let mut slot = (word(value).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bits)) as usize;
        while slots[slot] != FREE && values[first_rows[slots[slot] as usize] as usize] != value {
            slot = (slot + 1) & (slots.len() - 1);
        }
        if slots[slot] == FREE {
            if first_rows.len() >= most_values || (row == TRIAL_ROWS && first_rows.len() == row) {
                return None;
            }
            slots[slot] = first_rows.len() as u32;
            first_rows.push(row as u32);
        }
        positions[row] = slots[slot];
    }
    Some((first_rows, positions))
}
