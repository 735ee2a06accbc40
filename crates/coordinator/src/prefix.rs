//! Remembers the rows that a client has of one task, to tell whether another run of the task begins with the same.
//!
//! How the rows were cut into blocks and batches makes no difference, since that depends on the attempt's memory.

use std::slice::from_ref;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;
use crossdock_keys::hash_columns;
use crossdock_protocol::Result;

/// Some leading rows of a task's output.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Prefix {
    pub(crate) rows: u64,
    hash: u64,
}

impl Prefix {
    pub(crate) fn extend(&mut self, batch: &RecordBatch) -> Result<()> {
        self.rows += batch.num_rows() as u64;
        self.hash = hash_rows(batch.columns(), batch.num_rows())?.into_iter().fold(self.hash, chain);
        Ok(())
    }
}

fn hash_rows(columns: &[ArrayRef], rows: usize) -> Result<Vec<u64>> {
    let mut hashes = vec![0; rows];
    for column in columns {
        hashes.iter_mut().zip(hash_values(column)?).for_each(|(hash, value)| *hash = chain(*hash, value));
    }
    Ok(hashes)
}

/// Nested values are taken apart here. As keys they would be copied and parsed, and some cannot be keys.
fn hash_values(column: &ArrayRef) -> Result<Vec<u64>> {
    let mut hashes = Vec::new();
    match column.data_type() {
        DataType::Struct(_) => hashes = hash_rows(column.as_struct().columns(), column.len())?,
        DataType::List(_) => {
            let lists = column.as_list::<i32>();
            hashes = hash_lists(lists.offsets(), from_ref(lists.values()))?;
        }
        DataType::Map(..) => {
            hashes = hash_lists(column.as_map().offsets(), column.as_map().entries().columns())?
        }
        _ => hash_columns(from_ref(column), 0, &mut hashes)?,
    }
    if let Some(nulls) = column.nulls() {
        (!nulls.inner()).set_indices().for_each(|row| hashes[row] = u64::MAX);
    }
    Ok(hashes)
}

fn hash_lists(offsets: &OffsetBuffer<i32>, elements: &[ArrayRef]) -> Result<Vec<u64>> {
    let first = offsets[0] as usize;
    let count = offsets[offsets.len() - 1] as usize - first;
    let elements: Vec<_> = elements.iter().map(|column| column.slice(first, count)).collect();
    let mut hashes = hash_rows(&elements, count)?.into_iter();
    Ok(offsets.lengths().map(|length| hashes.by_ref().take(length).fold(1, chain)).collect())
}

/// For a given `next` it loses nothing of `hash`, and the order of the values matters.
fn chain(hash: u64, next: u64) -> u64 {
    (hash ^ next).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29).wrapping_add(1)
}
