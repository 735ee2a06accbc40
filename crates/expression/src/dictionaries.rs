//! Evaluates an expression of one dictionary-encoded column on the entries, instead of on the rows.
//!
//! Only entries that some row uses are evaluated, since any other could raise an error. Null counts as one more
//! entry, since an expression need not be null where its input is.

use std::sync::{Arc, Mutex, PoisonError};

use arrow::array::BooleanArray;
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::DataType;
use crossdock_batch::{Column, Dictionary, Entries, flags_of, take_values};
use crossdock_protocol::Result;
use hashbrown::HashMap;

use crate::kernels::Room;
use crate::program::NodeId;

/// The most that one projection remembers about entries. It is not reserved.
const REMEMBERED_BYTES: usize = 512 << 10;

/// A condition's verdicts take one byte for each entry and serve later batches too, so they pay for a dictionary
/// that is this many times as long as a batch.
const ENTRIES_FOR_EACH_ROW: usize = 32;

const UNTESTED: u8 = 0;
const FALSE: u8 = 1;
const TRUE: u8 = 2;
const NULL: u8 = 3;

/// Whether an expression with this type of result is cheaper to evaluate on the entries than on so many rows.
pub(crate) fn are_cheaper_than_rows(entries: &Entries, rows: usize, result: &DataType) -> bool {
    let most_entries = if *result == DataType::Boolean { ENTRIES_FOR_EACH_ROW * rows } else { rows };
    entries.column().len() <= most_entries
}

/// `compute` is given distinct inputs, and returns a result for each.
pub(crate) fn evaluate(
    input: &Dictionary,
    room: &Room,
    compute: impl FnOnce(Column) -> Result<Column>,
) -> Result<Column> {
    let slots = slots_of(input);
    let mut positions = vec![u32::MAX; input.entries().column().len() + 1];
    let mut used = Vec::new();
    let position = |&slot: &u32| {
        let position = &mut positions[slot as usize];
        if *position == u32::MAX {
            *position = used.len() as u32;
            used.push(slot);
        }
        *position
    };
    let codes: ScalarBuffer<u32> = slots.iter().map(position).collect();
    let inputs = entries_at(input, &used)?;
    let used_bytes = room.used_bytes();
    let results = match compute(inputs.clone())? {
        Column::Constant(constant) => return Ok(Column::constant(constant.value().clone(), codes.len())),
        results => Entries::new(results.without_dictionary()?),
    };
    let column = Column::dictionary(results, codes.clone(), None);
    let is_inline = column.data_type().is_string() && column.largest_row_bytes() <= size_of::<u128>();
    if !column.data_type().is_primitive() && !is_inline {
        // Rows share their values here, but whoever stores them will make copies.
        let input_bytes = Column::dictionary(Entries::new(inputs), codes, None).flat_bytes();
        let counted_bytes = input_bytes.max(room.used_bytes() - used_bytes);
        room.take(column.flat_bytes().saturating_sub(counted_bytes), "an expression")?;
    }
    if column.data_type().is_string() { Ok(column) } else { column.without_dictionary() }
}

/// What each condition of a program has found about the entries of the latest dictionary that it met.
#[derive(Default)]
pub(crate) struct Verdicts(Mutex<HashMap<NodeId, Remembered>>);

struct Remembered {
    entries_id: u64,
    /// One for each entry, and one for null.
    verdicts: Vec<u8>,
}

impl Verdicts {
    /// `compute` is given the inputs that `condition` has not met yet, and returns a boolean for each.
    pub fn test(
        &self,
        condition: NodeId,
        input: &Dictionary,
        compute: impl FnOnce(Column) -> Result<Column>,
    ) -> Result<Column> {
        let mut known = self.take(condition, input.entries());
        let slots = slots_of(input);
        let mut rows = take_values(&known.verdicts, &slots);
        if memchr::memchr(UNTESTED, &rows).is_some() {
            known.learn(input, &slots, compute)?;
            rows = take_values(&known.verdicts, &slots);
        }
        self.put_back(condition, known);
        let nulls =
            memchr::memchr(NULL, &rows).map(|_| NullBuffer::new(flags_of(&rows, |verdict| verdict != NULL)));
        Ok(Column::Flat(Arc::new(BooleanArray::new(flags_of(&rows, |verdict| verdict == TRUE), nulls))))
    }

    /// Verdicts are taken out while they are used, so that no lock is held meanwhile, and a failure forgets them.
    fn take(&self, condition: NodeId, entries: &Entries) -> Remembered {
        let known = self.0.lock().unwrap_or_else(PoisonError::into_inner).remove(&condition);
        let nothing =
            || Remembered { entries_id: entries.id(), verdicts: vec![UNTESTED; entries.column().len() + 1] };
        known.filter(|known| known.entries_id == entries.id()).unwrap_or_else(nothing)
    }

    fn put_back(&self, condition: NodeId, known: Remembered) {
        const MAX_CONDITIONS: usize = 256;
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let bytes = || all.values().map(|other| other.verdicts.len()).sum::<usize>() + known.verdicts.len();
        if all.len() < MAX_CONDITIONS && bytes() <= REMEMBERED_BYTES {
            all.insert(condition, known);
        }
    }
}

impl Remembered {
    fn learn(
        &mut self,
        input: &Dictionary,
        slots: &[u32],
        compute: impl FnOnce(Column) -> Result<Column>,
    ) -> Result<()> {
        let mut untested = Vec::new();
        for &slot in slots {
            let verdict = &mut self.verdicts[slot as usize];
            if *verdict == UNTESTED {
                *verdict = NULL;
                untested.push(slot);
            }
        }
        let results = compute(entries_at(input, &untested)?)?;
        for (wanted, verdict) in [(false, FALSE), (true, TRUE)] {
            for position in results.rows_that_are(wanted)?.set_indices() {
                self.verdicts[untested[position] as usize] = verdict;
            }
        }
        Ok(())
    }
}

/// Each row's code, or for a null the number of entries.
fn slots_of(input: &Dictionary) -> ScalarBuffer<u32> {
    let Some(nulls) = input.nulls() else { return input.codes().clone() };
    let null_slot = input.entries().column().len() as u32;
    let mut slots = input.codes().to_vec();
    (!nulls.inner()).set_indices().for_each(|row| slots[row] = null_slot);
    slots.into()
}

fn entries_at(input: &Dictionary, slots: &[u32]) -> Result<Column> {
    let null_slot = input.entries().column().len() as u32;
    let nulls = NullBuffer::new(flags_of(slots, |slot| slot != null_slot));
    let codes = slots.iter().map(|&slot| if slot == null_slot { 0 } else { slot }).collect();
    Column::dictionary(input.entries().clone(), codes, Some(nulls)).without_dictionary()
}
