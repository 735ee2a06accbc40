//! Aggregates that must see all of a group's rows at once: lists, ordered calls and `DISTINCT`.
//!
//! Each group's rows are kept as one byte string, which is also its state, so merging is appending.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryViewBuilder};
use arrow::buffer::BooleanBuffer;
use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use crossdock_keys::{KeyEncoder, has_variants};
use crossdock_plan::{AggregateCall, SortKey};
use crossdock_protocol::Result;
use itertools::Itertools;

use super::finish::{Finish, Members};
use super::words::Words;
use super::{Function, capacity_bytes, for_each_row, grow_to, reserve_for, wanted_rows};
use crate::stop;

/// Finishing a group takes its rows, their decoded columns, the result and a copy of that...
const COPIES_TO_FINISH: usize = 4;

/// ...and about this much for each row, to sort them.
const INDEX_BYTES: usize = 48;

const ENTRIES_BETWEEN_CHECKS: usize = 1 << 17;

/// Encodes the columns that follow a call's arguments among its inputs.
pub(super) fn order_encoder(call: &AggregateCall, types: &[DataType]) -> Result<Option<KeyEncoder>> {
    let keys = call.order.iter().zip(call.arguments.len()..).map(|(key, column)| SortKey { column, ..*key });
    (!call.order.is_empty()).then(|| KeyEncoder::sorting(&keys.collect::<Vec<_>>(), types)).transpose()
}

pub(super) struct Collected {
    call: AggregateCall,
    finish: Finish,
    order: Option<KeyEncoder>,
    /// If rows are compared with each other: by which of the arguments, and their encoder.
    compared: Option<(Range<usize>, KeyEncoder)>,
    converter: RowConverter,
    groups: Vec<Vec<u8>>,
    rows: usize,
    row_bytes: usize,
}

/// One row: its encoded order columns, arguments and key, each after its length.
#[derive(Clone, Copy)]
struct Entry<'a> {
    rank: &'a [u8],
    arguments: &'a [u8],
    /// What rows are compared by, if that is not simply their arguments.
    key: Option<&'a [u8]>,
}

impl<'a> Entry<'a> {
    fn parts(self) -> impl Iterator<Item = &'a [u8]> {
        [self.rank, self.arguments].into_iter().chain(self.key)
    }

    fn write(self, bytes: &mut Vec<u8>) {
        for part in self.parts() {
            bytes.extend((part.len() as u32).to_le_bytes());
            bytes.extend(part);
        }
    }

    fn value(&self) -> &'a [u8] {
        self.key.unwrap_or(self.arguments)
    }
}

fn entries(mut bytes: &[u8], have_keys: bool) -> impl Iterator<Item = Entry<'_>> {
    let mut part = move || {
        let (length, rest) = bytes.split_first_chunk()?;
        let (part, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        bytes = rest;
        Some(part)
    };
    std::iter::from_fn(move || {
        Some(Entry { rank: part()?, arguments: part()?, key: if have_keys { Some(part()?) } else { None } })
    })
}

/// A stable sort. It gives up if the work is stopped, so the caller must check that again.
fn sort<'a, Key: Ord>(entries: &mut Vec<Entry<'a>>, key: impl Fn(&Entry<'a>) -> Key) {
    if entries.len() <= ENTRIES_BETWEEN_CHECKS {
        return entries.sort_by_key(key);
    }
    let chunks = entries.chunks_mut(ENTRIES_BETWEEN_CHECKS).take_while(|_| stop::check().is_ok());
    chunks.for_each(|chunk| chunk.sort_by_key(&key));
    let runs = entries
        .chunks(ENTRIES_BETWEEN_CHECKS)
        .enumerate()
        .map(|(run, chunk)| chunk.iter().map(move |entry| (entry, run)));
    let merged = runs.kmerge_by(|left, right| (key(left.0), left.1) < (key(right.0), right.1)).enumerate();
    let merged =
        merged.take_while(|(position, _)| position % ENTRIES_BETWEEN_CHECKS != 0 || stop::check().is_ok());
    let mut sorted = Vec::with_capacity(entries.len());
    sorted.extend(merged.map(|(_, (entry, _))| *entry));
    *entries = sorted;
}

fn distinct_entries(bytes: &[u8], have_keys: bool) -> Vec<Entry<'_>> {
    let mut entries: Vec<_> = entries(bytes, have_keys).collect();
    sort(&mut entries, |entry| (entry.value(), entry.rank));
    entries.dedup_by_key(|entry| entry.value());
    entries
}

impl Collected {
    pub fn new(call: &AggregateCall, types: &[DataType], finish: Finish) -> Result<Self> {
        let nulls_last = SortOptions { descending: false, nulls_first: false };
        let fields = call
            .arguments
            .iter()
            .map(|argument| SortField::new_with_options(argument.data_type.clone(), nulls_last));
        let (order, converter) = (order_encoder(call, types)?, RowConverter::new(fields.collect())?);
        // A distinct `string_agg` may be given further arguments, which are compared in place of its text.
        let first = if finish == Finish::Join && call.arguments.len() > 2 { 2 } else { 0 };
        let compared = first..call.arguments.len();
        let needs_keys = (call.distinct || finish.ranks_values())
            && (first > 0 || types[compared.clone()].iter().any(has_variants));
        let encoder = needs_keys.then(|| KeyEncoder::equality(&types[compared.clone()])).transpose()?;
        let compared = encoder.map(|encoder| (compared, encoder));
        Ok(Self {
            call: call.clone(),
            finish,
            order,
            compared,
            converter,
            groups: Vec::new(),
            rows: 0,
            row_bytes: 0,
        })
    }

    /// Duplicates are dropped whenever a group would outgrow its allocation.
    fn append(&mut self, group: usize, length: usize, write: impl FnOnce(&mut Vec<u8>)) {
        let have_keys = self.compared.is_some();
        let bytes = &mut self.groups[group];
        self.row_bytes -= bytes.len();
        if self.call.distinct && bytes.len() + length > bytes.capacity() {
            let mut kept = Vec::new();
            distinct_entries(bytes, have_keys).into_iter().for_each(|entry| entry.write(&mut kept));
            kept.reserve(kept.len() + length);
            self.rows -= entries(bytes, have_keys).count() - entries(&kept, have_keys).count();
            *bytes = kept;
        }
        let start = bytes.len();
        write(bytes);
        self.rows += entries(&bytes[start..], have_keys).count();
        self.row_bytes += bytes.len();
    }

    fn entries_in_order(&self, group: usize) -> Vec<Entry<'_>> {
        let bytes = &self.groups[group];
        let have_keys = self.compared.is_some();
        let mut entries = if self.call.distinct {
            distinct_entries(bytes, have_keys)
        } else {
            entries(bytes, have_keys).collect()
        };
        // The ranks are all empty if the call has no order. A final phase is not told whether it has.
        let by_value = self.finish.ranks_values();
        if by_value || entries.first().is_some_and(|entry| !entry.rank.is_empty()) {
            sort(&mut entries, |entry| (entry.rank, by_value.then_some(entry.value())));
        }
        entries
    }
}

impl Function for Collected {
    fn reserve(&mut self, groups: usize) {
        reserve_for(&mut self.groups, groups);
    }

    fn grow(&mut self, groups: usize) {
        grow_to(&mut self.groups, groups, Vec::new);
    }

    fn update(
        &mut self,
        _: Words,
        inputs: &[ArrayRef],
        groups: &[u32],
        filter: Option<&BooleanBuffer>,
    ) -> Result<()> {
        let keys = self
            .compared
            .as_ref()
            .map(|(columns, encoder)| encoder.encode(&inputs[columns.clone()]))
            .transpose()?;
        let ranks = self.order.as_ref().map(|order| order.encode(inputs)).transpose()?;
        let arguments = self.converter.convert_columns(&inputs[..self.call.arguments.len()])?;
        let wanted = wanted_rows(&inputs[..usize::from(self.finish.skips_nulls())], filter);
        for_each_row(groups, wanted.as_ref(), |row, group| {
            let rank = ranks.as_ref().map_or(&[][..], |ranks| ranks.row(row).data());
            let key = keys.as_ref().map(|keys| keys.row(row).data());
            let entry = Entry { rank, arguments: arguments.row(row).data(), key };
            self.append(group, entry.parts().map(|part| 4 + part.len()).sum(), |bytes| entry.write(bytes));
        });
        stop::check()
    }

    fn merge(&mut self, _: Words, states: &[ArrayRef], groups: &[u32]) -> Result<()> {
        for (&group, state) in groups.iter().zip(states[0].as_binary_view()) {
            let state = state.unwrap_or_default();
            self.append(group as usize, state.len(), |bytes| bytes.extend(state));
        }
        stop::check()
    }

    fn states(&mut self, _: Words, groups: Range<usize>) -> Result<Vec<ArrayRef>> {
        let mut builder = BinaryViewBuilder::with_capacity(groups.len());
        self.groups[groups].iter().try_for_each(|bytes| builder.try_append_value(bytes))?;
        Ok(vec![Arc::new(builder.finish())])
    }

    fn results(&mut self, _: Words, groups: Range<usize>) -> Result<ArrayRef> {
        let (mut rows, mut offsets) = (Vec::new(), vec![0]);
        for group in groups {
            rows.extend(self.entries_in_order(group).iter().map(|entry| entry.arguments));
            offsets.push(rows.len());
        }
        stop::check()?;
        let parser = self.converter.parser();
        let arguments = self.converter.convert_rows(rows.into_iter().map(|bytes| parser.parse(bytes)))?;
        self.finish.apply(&self.call, &Members { arguments, offsets })
    }

    fn clear(&mut self) {
        (self.groups, self.rows, self.row_bytes) = (Vec::new(), 0, 0);
    }

    fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.groups) + COPIES_TO_FINISH * self.row_bytes + INDEX_BYTES * self.rows
    }

    fn variable_bytes(&self, groups: Range<usize>) -> usize {
        self.groups[groups].iter().map(Vec::len).sum()
    }

    fn largest_group_bytes(&self) -> usize {
        let largest = self.groups.iter().max_by_key(|bytes| bytes.len());
        largest.map_or(0, |bytes| {
            COPIES_TO_FINISH * bytes.len() + INDEX_BYTES * entries(bytes, self.compared.is_some()).count()
        })
    }
}
