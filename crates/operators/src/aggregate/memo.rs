//! Remembers the group of each build row, for an aggregation over a join.
//!
//! When every key comes from the join's build side, all the rows that met one build row are in one
//! group. The join numbers its build rows, and the keys are then looked up once for each of those,
//! rather than once for each joined row.

use arrow::array::{Array, ArrayRef, UInt32Array};
use crossdock_expression::take;
use crossdock_protocol::Result;

use super::key_table::KeyTable;

const UNKNOWN: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct Memo {
    /// By build row.
    groups: Vec<u32>,
}

impl Memo {
    pub fn memory_bytes(&self) -> usize {
        size_of::<u32>() * self.groups.capacity()
    }

    /// Does what [`KeyTable::find_or_add`] does, in at most `room_bytes` of memory of its own.
    pub fn find_or_add(
        &mut self,
        table: &mut KeyTable,
        keys: &[ArrayRef],
        build_rows: &UInt32Array,
        room_bytes: usize,
        row_groups: &mut Vec<u32>,
    ) -> Result<()> {
        let rows = build_rows.values();
        let needed = rows.iter().fold(0, |needed, &row| needed.max(row)) as usize + 1;
        if build_rows.null_count() > 0 || 2 * needed * size_of::<u32>() > room_bytes {
            return table.find_or_add(keys, row_groups);
        }
        self.groups.resize(self.groups.len().max(needed), UNKNOWN);
        let (mut firsts, mut count) = (vec![0; rows.len()], 0);
        for (position, &row) in rows.iter().enumerate() {
            let group = &mut self.groups[row as usize];
            let is_new = *group == UNKNOWN;
            // Wraps to zero, which keeps the row from being listed twice until its group is known.
            *group = group.wrapping_add(is_new.into());
            firsts[count] = position as u32;
            count += usize::from(is_new);
        }
        if count > rows.len() / 2 {
            table.find_or_add(keys, row_groups)?;
            rows.iter().zip(&*row_groups).for_each(|(&row, &group)| self.groups[row as usize] = group);
            return Ok(());
        }
        if count > 0 {
            firsts.truncate(count);
            let firsts = UInt32Array::from(firsts);
            let keys: Vec<_> = keys.iter().map(|key| take(key, &firsts)).collect::<Result<_, _>>()?;
            table.find_or_add(&keys, row_groups)?;
            for (&first, &group) in firsts.values().iter().zip(&*row_groups) {
                self.groups[rows[first as usize] as usize] = group;
            }
        }
        row_groups.clear();
        row_groups.extend(rows.iter().map(|&row| self.groups[row as usize]));
        Ok(())
    }
}
