//! Finds out that a column has few distinct strings, for about the price of one comparison a row.
//!
//! Strings that came from a dictionary, as in Parquet, have identical views, and so have all equal
//! short strings. So a row is looked up by its view, and by its bytes only if the view is new.

use arrow::array::make_view;
use arrow::buffer::Buffer;
use crossdock_plan::BATCH_ROWS;
use crossdock_protocol::Result;
use xxhash_rust::xxh3::xxh3_64;

use super::fsst::Symbols;
use super::list::{List, Scratch};
use super::{NULL, Views};
use crate::block::integers;
use crate::block::wire::capacity_bytes;

const MAX_ENTRIES: usize = u8::MAX as usize;
/// If most of the first rows are distinct, there is no point in going on.
const TRIAL_ENTRIES: usize = 48;
const SLOT_BITS: u32 = 10;
const SLOTS: usize = 1 << SLOT_BITS;
const MAX_KNOWN_VIEWS: usize = SLOTS / 2;

#[derive(Default)]
pub struct Dictionary {
    entries: List,
    /// An open-addressed table of `SLOTS`, by the hash of the value. Empty until the first is added.
    codes_by_value: Vec<Option<u8>>,
    null_code: Option<u8>,
    /// One for each row.
    codes: Vec<u8>,
}

impl Dictionary {
    pub fn is_empty(&self) -> bool {
        self.codes.is_empty()
    }

    /// Returns how many of the rows were added before there were too many entries.
    pub fn add(&mut self, rows: Views) -> Result<usize> {
        // A long string's view means something only within its own array, so this starts afresh.
        let (mut slots, mut known) = ([u16::MAX; SLOTS], Vec::<(u128, u8)>::new());
        let start = self.codes.len();
        self.codes.resize(start + rows.views.len(), 0);
        let mut done = 0;
        loop {
            let found = look_up(&rows.views[done..], &mut self.codes[start + done..], &slots, &known);
            let Err((skipped, slot)) = found else { return Ok(rows.views.len()) };
            done += skipped;
            let view = &rows.views[done];
            let value = (*view != NULL).then(|| &rows.bytes_from(view)[..*view as u32 as usize]);
            let Some(code) = self.code_of(value, start + done)? else {
                self.codes.truncate(start + done);
                return Ok(done);
            };
            if known.len() < MAX_KNOWN_VIEWS {
                slots[slot] = known.len() as u16;
                known.push((*view, code));
            }
            self.codes[start + done] = code;
            done += 1;
        }
    }

    /// False if a copy of the entries in every block would outweigh half of the rows.
    pub fn is_worth_repeating(&self, blocks: usize) -> bool {
        let is_worth = !self.codes.is_empty() && 2 * self.entries.len() * blocks <= self.codes.len();
        // A rare entry may be far longer than the common ones.
        let row_bytes = || self.codes.iter().map(|&code| self.entries.get(code.into()).len()).sum::<usize>();
        let repeated_bytes = self.entries.bytes() * blocks;
        is_worth && (repeated_bytes <= 16 * self.codes.len() || repeated_bytes <= row_bytes())
    }

    /// Appends the number of entries, a `list` of them, and the rows' codes as `integers`.
    pub fn write(&self, rows: &[u32], scratch: &mut Scratch, output: &mut Vec<u8>) {
        output.push(self.entries.len() as u8);
        self.entries.write(&Vec::from_iter(0..self.entries.len() as u32), &Symbols::Unused, scratch, output);
        integers::write(&mut rows.iter().map(|&row| self.codes[row as usize].into()).collect(), output);
    }

    /// Gives all the rows to `add`, some at a time.
    pub fn spell_out(&self, mut add: impl FnMut(Views) -> Result<()>) -> Result<()> {
        let view_of = |code: usize| match Some(code as u8) == self.null_code {
            true => NULL,
            false => make_view(self.entries.get(code), code as u32, 0),
        };
        let entries: Vec<u128> = (0..self.entries.len()).map(view_of).collect();
        let buffers: Vec<Buffer> =
            (0..self.entries.len()).map(|code| self.entries.get(code).into()).collect();
        for codes in self.codes.chunks(BATCH_ROWS) {
            let views: Vec<u128> = codes.iter().map(|&code| entries[usize::from(code)]).collect();
            add(Views { views: &views, buffers: &buffers })?;
        }
        Ok(())
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        self.codes_by_value.clear();
        self.null_code = None;
        self.codes.clear();
    }

    pub fn staged_bytes(&self) -> usize {
        self.entries.bytes() + self.codes.len()
    }

    pub fn memory_bytes(&self) -> usize {
        2 * self.entries.memory_bytes() + capacity_bytes(&self.codes)
    }

    /// `None` if there is no room for another entry.
    fn code_of(&mut self, value: Option<&[u8]>, rows_before: usize) -> Result<Option<u8>> {
        self.codes_by_value.resize(SLOTS, None);
        let code = match value {
            None => &mut self.null_code,
            Some(value) => {
                let mut slot = xxh3_64(value) as usize % SLOTS;
                while self.codes_by_value[slot].is_some_and(|code| self.entries.get(code.into()) != value) {
                    slot = (slot + 1) % SLOTS;
                }
                &mut self.codes_by_value[slot]
            }
        };
        let entries = self.entries.len();
        let is_full = entries == MAX_ENTRIES || (entries >= TRIAL_ENTRIES && 4 * entries > 3 * rows_before);
        if code.is_none() && !is_full {
            self.entries.add_one(value)?;
            *code = Some(entries as u8);
        }
        Ok(*code)
    }
}

/// Fills in codes up to the first view that is not known, and then returns its row and a free slot.
fn look_up(
    views: &[u128],
    codes: &mut [u8],
    slots: &[u16; SLOTS],
    known: &[(u128, u8)],
) -> Result<(), (usize, usize)> {
    for (row, (&view, code)) in views.iter().zip(codes).enumerate() {
        let folded = view as u64 ^ ((view >> 64) as u64).rotate_left(19);
        let mut slot = (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SLOT_BITS)) as usize;
        *code = loop {
            match known.get(usize::from(slots[slot])) {
                Some(&(candidate, code)) if candidate == view => break code,
                Some(_) => slot = (slot + 1) % SLOTS,
                None => return Err((row, slot)),
            }
        };
    }
    Ok(())
}
