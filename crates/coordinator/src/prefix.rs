//! Remembers the rows that a client has of one task, to tell whether another run of the task begins with the same.
//!
//! How the rows were cut into blocks and batches makes no difference, since that depends on the attempt's memory.

use std::iter::repeat_n;
use std::slice::from_ref;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;
use crossdock_keys::hash_columns;
use crossdock_plan::BATCH_ROWS;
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

/// Elements may take less room than their hashes, so only a batch of them is hashed at a time.
fn hash_lists(offsets: &OffsetBuffer<i32>, elements: &[ArrayRef]) -> Result<Vec<u64>> {
    let mut hashes = vec![1; offsets.len() - 1];
    let mut owners = offsets.lengths().enumerate().flat_map(|(list, length)| repeat_n(list, length));
    let end = offsets[hashes.len()] as usize;
    for first in (offsets[0] as usize..end).step_by(BATCH_ROWS) {
        let count = BATCH_ROWS.min(end - first);
        let some: Vec<_> = elements.iter().map(|column| column.slice(first, count)).collect();
        for (element, list) in hash_rows(&some, count)?.into_iter().zip(&mut owners) {
            hashes[list] = chain(hashes[list], element);
        }
    }
    Ok(hashes)
}

/// For a given `next` it loses nothing of `hash`, and the order of the values matters.
fn chain(hash: u64, next: u64) -> u64 {
    (hash ^ next).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29).wrapping_add(1)
}
