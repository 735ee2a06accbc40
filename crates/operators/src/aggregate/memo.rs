//! Remembers groups by small codes that stand for their keys, so that most rows' keys are never hashed.
//!
//! When every key comes from a join's build side, the code is the number of the build row. Otherwise it is made of
//! the keys' dictionary codes and narrow values, if those have few combinations. Equal codes mean equal keys. Equal
//! keys may have different codes, since each code's group is looked up in the key table once.

use arrow::array::{Array, UInt32Array};
use arrow::buffer::BooleanBuffer;
use crossdock_batch::{Bounds, Column, Width, compress, flags_of, set_rows, with_values};
use crossdock_protocol::Result;

use super::key_table::KeyTable;

const UNKNOWN: u32 = u32::MAX;

/// A memo for more combinations of keys would miss the cache as often as the key table does.
const MAX_COMBINATIONS: u64 = 1 << 20;

/// New digits empty the memo. That is allowed once this many rows have come for each of their combinations.
const ROWS_FOR_EACH_COMBINATION: u64 = 4;

#[derive(Default)]
pub(super) struct Memo {
    /// By code.
    groups: Vec<u32>,
    /// One for each key. There are none if the codes are build rows.
    digits: Vec<Digit>,
    rows_since_emptied: u64,
    // Buffers for one chunk.
    codes: Vec<u32>,
    new_groups: Vec<u32>,
}

/// A key's part of a code. Null comes after the values.
#[derive(Clone, Copy, PartialEq)]
enum Digit {
    Entry { entries_id: u64, entries: usize },
    Value(Bounds),
}

impl Digit {
    /// A digit that also serves for the batches that `earlier` did, if there is such a one.
    fn of(key: &Column, earlier: Option<&Self>) -> Option<Self> {
        match (key, earlier) {
            (Column::Dictionary(key), _) => {
                Some(Self::Entry { entries_id: key.entries().id(), entries: key.entries().column().len() })
            }
            (Column::Narrow(key), Some(Self::Value(bounds))) => {
                Some(Self::Value(bounds.union(key.integers().bounds())))
            }
            (Column::Narrow(key), _) => Some(Self::Value(key.integers().bounds())),
            _ => None,
        }
    }

    fn base(self) -> u64 {
        match self {
            Self::Entry { entries, .. } => entries as u64 + 1,
            Self::Value(bounds) => bounds.max.abs_diff(bounds.min).saturating_add(2),
        }
    }

    fn append(self, key: &Column, codes: &mut [u32]) {
        let base = self.base() as u32;
        let null_rows = key.nulls().map_or(Vec::new(), |nulls| set_rows(&!nulls.inner()));
        let null_codes: Vec<_> = null_rows.iter().map(|&row| codes[row as usize] * base + base - 1).collect();
        match (self, key) {
            (Self::Value(Bounds { min, .. }), Column::Narrow(key)) => {
                with_values!(key.integers(), |values| {
                    let digits =
                        values.iter().map(|&value| (Width::widen(value) as u32).wrapping_sub(min as u32));
                    codes.iter_mut().zip(digits).for_each(|(code, digit)| *code = *code * base + digit);
                })
            }
            (_, Column::Dictionary(key)) => {
                codes.iter_mut().zip(key.codes()).for_each(|(code, digit)| *code = *code * base + digit);
            }
            _ => unreachable!("the digit was made for this key"),
        }
        null_rows.into_iter().zip(null_codes).for_each(|(row, code)| codes[row as usize] = code);
    }
}

impl Memo {
    pub fn memory_bytes(&self) -> usize {
        size_of::<u32>() * self.groups.capacity()
    }

    /// Does what [`KeyTable::find_or_add`] does, in at most `room_bytes` of memory of its own.
    pub fn find_or_add(
        &mut self,
        table: &mut KeyTable,
        keys: &[Column],
        build_rows: Option<&UInt32Array>,
        room_bytes: usize,
        row_groups: &mut Vec<u32>,
    ) -> Result<()> {
        // The vector grows by doubling.
        let most_codes = room_bytes / (2 * size_of::<u32>());
        match build_rows {
            Some(rows) if self.make_room_for_build_rows(rows, most_codes) => {
                self.look_up(table, keys, rows.values(), row_groups)
            }
            None if self.choose_digits(keys, most_codes) => {
                let mut codes = std::mem::take(&mut self.codes);
                codes.clear();
                codes.resize(keys[0].len(), 0);
                self.digits.iter().zip(keys).for_each(|(digit, key)| digit.append(key, &mut codes));
                let outcome = self.look_up(table, keys, &codes, row_groups);
                self.codes = codes;
                outcome
            }
            _ => table.find_or_add(keys, row_groups),
        }
    }

    fn make_room_for_build_rows(&mut self, rows: &UInt32Array, most_codes: usize) -> bool {
        let codes = rows.values().iter().fold(0, |greatest, &row| greatest.max(row)) as usize + 1;
        let has_room = rows.null_count() == 0 && codes <= most_codes;
        if has_room && codes > self.groups.len() {
            self.groups.resize(codes, UNKNOWN);
        }
        has_room
    }

    /// Returns whether the digits suit these keys, after changing them if that is worth its cost.
    fn choose_digits(&mut self, keys: &[Column], most_codes: usize) -> bool {
        self.rows_since_emptied += keys[0].len() as u64;
        let digits = keys.iter().enumerate().map(|(index, key)| Digit::of(key, self.digits.get(index)));
        let Some(digits) = digits.collect::<Option<Vec<_>>>() else { return false };
        if digits == self.digits {
            return true;
        }
        let codes = digits.iter().fold(1_u64, |codes, digit| codes.saturating_mul(digit.base()));
        let affordable = MAX_COMBINATIONS.min(self.rows_since_emptied / ROWS_FOR_EACH_COMBINATION);
        if codes > affordable.min(most_codes as u64) {
            return false;
        }
        self.groups.clear();
        self.groups.resize(codes as usize, UNKNOWN);
        self.digits = digits;
        self.rows_since_emptied = 0;
        true
    }

    fn look_up(
        &mut self,
        table: &mut KeyTable,
        keys: &[Column],
        codes: &[u32],
        row_groups: &mut Vec<u32>,
    ) -> Result<()> {
        let groups = self.groups.as_mut_slice();
        row_groups.clear();
        row_groups.extend(codes.iter().map(|&code| groups[code as usize]));
        let unknown_rows = set_rows(&flags_of(row_groups, |group| group == UNKNOWN));
        if unknown_rows.is_empty() {
            return Ok(());
        }
        // Any other number keeps a code from being listed twice until its group is known.
        let is_first = |index: usize| {
            std::mem::take(&mut groups[codes[unknown_rows[index] as usize] as usize]) == UNKNOWN
        };
        let first_rows = compress(&unknown_rows, &BooleanBuffer::collect_bool(unknown_rows.len(), is_first));
        let keys: Vec<_> = keys.iter().map(|key| key.take(&first_rows)).collect::<Result<_>>()?;
        table.find_or_add(&keys, &mut self.new_groups)?;
        for (&row, &group) in first_rows.iter().zip(&self.new_groups) {
            groups[codes[row as usize] as usize] = group;
        }
        let row_groups = row_groups.as_mut_slice();
        unknown_rows.iter().for_each(|&row| row_groups[row as usize] = groups[codes[row as usize] as usize]);
        Ok(())
    }
}
