//! Evaluates a function of a date once for each day, instead of once for each row.
//!
//! A column's dates span few days. So the function is computed for every day of that span, and each row looks its day
//! up, in later batches too. The same serves a function of a timestamp that reads only its day, or only its minute
//! within the day.

use std::sync::{Arc, Mutex, PoisonError};

use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use crossdock_batch::{Bounds, Column, Entries, Integers, Width, flags_of, map_values, with_values};
use crossdock_protocol::Result;
use hashbrown::HashMap;

use crate::cast::Zone;
use crate::kernels::Room;
use crate::kernels::temporal::DAY_MICROSECONDS;
use crate::program::NodeId;

const MINUTE_MICROSECONDS: i64 = 60_000_000;
const DAY_MINUTES: i64 = DAY_MICROSECONDS / MINUTE_MICROSECONDS;

/// A table covers only days this near to 1970, which leaves out the infinities.
const MAX_DAY: u64 = 1 << 22;
const MAX_ENTRIES: i64 = 1 << 15;

/// A table is made once this many rows for each of its entries have gone without one.
const ROWS_FOR_EACH_ENTRY: usize = 2;

/// The most that the tables of one projection take. It is not reserved.
const REMEMBERED_BYTES: usize = 512 << 10;

/// The part of a date or a timestamp that decides a function's result.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Grain {
    Day,
    MinuteOfDay,
}

impl Grain {
    /// Each row's day since 1970 or minute since midnight, by the clocks of its type's zone.
    fn steps(self, moments: &Column) -> Option<Vec<i32>> {
        let integers = moments.integers()?;
        if *moments.data_type() == DataType::Date32 {
            return Some(with_values!(integers, |days| map_values(days, |day| Width::widen(day) as i32)));
        }
        if integers.bounds().magnitude() / DAY_MICROSECONDS as u64 > MAX_DAY {
            return None;
        }
        let local = Zone::of(moments.data_type()).all_local(integers.to_i64());
        Some(match self {
            Self::Day => map_values(&local, |time| time.div_euclid(DAY_MICROSECONDS) as i32),
            Self::MinuteOfDay => {
                map_values(&local, |time| (time.rem_euclid(DAY_MICROSECONDS) / MINUTE_MICROSECONDS) as i32)
            }
        })
    }

    /// A moment in each of the `steps`, and then a null. `None` if the zone's clocks skipped one.
    fn moments(self, steps: Bounds, data_type: &DataType) -> Option<Column> {
        let zone = Zone::of(data_type);
        let moment = |step| match self {
            _ if *data_type == DataType::Date32 => step,
            Self::Day => zone.instant(step * DAY_MICROSECONDS + DAY_MICROSECONDS / 2),
            Self::MinuteOfDay => zone.instant(step * MINUTE_MICROSECONDS),
        };
        let wanted: Vec<_> = (steps.min..=steps.max + 1).collect();
        let nulls = NullBuffer::new(flags_of(&wanted, |step| step <= steps.max));
        let moments = Integers::measured(map_values(&wanted, moment), Some(nulls));
        let moments = Column::narrow(data_type.clone(), moments);
        let mut found = self.steps(&moments)?.into_iter().zip(steps.min..=steps.max);
        found.all(|(found, wanted)| i64::from(found) == wanted).then_some(moments)
    }

    /// The steps of one batch, and a margin for those of the next.
    fn widened(self, Bounds { min, max }: Bounds) -> Bounds {
        let margin = (max - min) / 8;
        match self {
            Self::Day => Bounds { min: min - margin, max: max + margin },
            Self::MinuteOfDay => Bounds { min: 0, max: DAY_MINUTES - 1 },
        }
    }
}

/// The latest table of each function of a program.
#[derive(Default)]
pub(crate) struct DayTables(Mutex<HashMap<NodeId, State>>);

#[derive(Default)]
struct State {
    table: Option<Table>,
    rows_without_table: usize,
    /// Whether the function failed on some day, gave a value for a null, or gave results that are too large.
    is_given_up: bool,
}

#[derive(Clone)]
struct Table {
    steps: Bounds,
    /// One for each step.
    results: Arc<Entries>,
}

impl DayTables {
    /// The results for `moments`, dictionary-encoded. `None` if the caller should compute them row by row.
    ///
    /// `compute` is given days that no row may have, so its failure is not the query's.
    pub fn look_up(
        &self,
        function: NodeId,
        grain: Grain,
        moments: &Column,
        compute: impl FnOnce(Column, &Room) -> Result<Column>,
    ) -> Option<Column> {
        let mut states = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let tables = states.values().filter_map(|state| state.table.as_ref());
        let used_bytes: usize = tables.map(Table::memory_bytes).sum();
        let state = Some(states.entry(function).or_default()).filter(|state| !state.is_given_up)?;
        let steps = grain.steps(moments)?;
        let nulls = moments.nulls();
        let needed = Bounds::of_valid(&steps, nulls.as_ref())?;
        if state.table.as_ref().is_none_or(|table| table.steps.union(needed) != table.steps) {
            let wanted = grain.widened(needed);
            if !state.is_worth_a_table(wanted, steps.len()) {
                return None;
            }
            let freed_bytes = state.table.take().map_or(0, |table| table.memory_bytes());
            let free_bytes = REMEMBERED_BYTES - (used_bytes - freed_bytes);
            let results = grain.moments(wanted, moments.data_type());
            let results = results.and_then(|moments| compute(moments, &Room::new(4 * free_bytes)).ok());
            let table = results.and_then(|results| Table::new(wanted, &results));
            state.table = table.filter(|table| table.memory_bytes() <= free_bytes);
            state.is_given_up = state.table.is_none();
            state.rows_without_table = 0;
        }
        Some(state.table.as_ref()?.results_at(&steps, nulls))
    }
}

impl State {
    /// Counts `rows` more that the table does not cover.
    fn is_worth_a_table(&mut self, steps: Bounds, rows: usize) -> bool {
        let entries = steps.max - steps.min + 1;
        self.rows_without_table += rows;
        steps.magnitude() <= MAX_DAY
            && entries <= MAX_ENTRIES
            && entries as usize * ROWS_FOR_EACH_ENTRY <= self.rows_without_table
    }
}

impl Table {
    /// The last of the `results` is that of a null. `None` unless it is null too.
    fn new(steps: Bounds, results: &Column) -> Option<Self> {
        let count = results.len() - 1;
        results
            .nulls()?
            .is_null(count)
            .then(|| Self { steps, results: Entries::new(results.slice(0, count)) })
    }

    fn memory_bytes(&self) -> usize {
        self.results.column().memory_bytes()
    }

    fn results_at(&self, steps: &[i32], nulls: Option<NullBuffer>) -> Column {
        let first = self.steps.min as i32;
        let mut codes = map_values(steps, move |step| step.wrapping_sub(first) as u32);
        if let Some(nulls) = &nulls {
            (!nulls.inner()).set_indices().for_each(|row| codes[row] = 0);
        }
        Column::dictionary(self.results.clone(), codes.into(), nulls)
    }
}
