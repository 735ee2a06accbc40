//! An aggregate's states for each split of the largest scan below it.
//!
//! Filters, projections and most joins treat each row of that scan by itself. So the aggregate is the merge of its
//! states over the splits, and a split's states depend on nothing but the split, the plan and the other scans' files.
//! A condition that is true of all of a split's rows is left out of that split's key, so a window may slide.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::interleave_record_batch;
use arrow::datatypes::Int32Type;
use crossdock_expression::aggregate::state_types;
use crossdock_plan::{
    Aggregate, AggregatePhase, Expression, Relation, Rows, Scan, Side, SourceId, TableColumn, batch_of,
    schema_of,
};
use crossdock_planner::is_repeatable;
use crossdock_protocol::Result;

use super::key::{Key, KeyBuilder};
use super::results::detached;

pub(crate) const TAG_NAME: &str = "row group";

/// An aggregate, cut into a phase that keeps the splits of one scan apart, and a phase that merges them.
pub(crate) struct Decomposition {
    /// Its first key is the number with which a split is [tagged](crossdock_plan::FileSplit::tagged).
    partial: Aggregate,
    source: SourceId,
}

impl Decomposition {
    pub(crate) fn of(node: &Relation, source: SourceId) -> Option<Self> {
        let Relation::Aggregate(aggregate) = node else { return None };
        let is_plain = aggregate.calls.iter().all(|call| !call.distinct && call.order.is_empty());
        if aggregate.phase != AggregatePhase::Complete
            || !is_plain
            || !is_repeatable(node)
            || node.types().is_empty()
        {
            return None;
        }
        let state_types = aggregate.calls.iter().map(state_types).collect::<Option<Vec<_>>>()?.concat();
        let mut partial =
            Aggregate { phase: AggregatePhase::Partial { state_types }, ..Aggregate::clone(aggregate) };
        let tag = expose(&mut partial.input, source, |scan| {
            scan.columns.push(TableColumn::split_tag(TAG_NAME));
            scan.columns.len() - 1
        })?;
        partial.keys.insert(0, tag);
        Some(Self { partial, source })
    }

    /// Returns the same with another filter on the scan, and with one of the scan's columns as its second key.
    pub(crate) fn keyed_by(&self, column: usize, filter: Option<Expression>) -> Option<Self> {
        let mut partial = self.partial.clone();
        let key = expose(&mut partial.input, self.source, |scan| {
            scan.filter = filter;
            column
        })?;
        partial.keys.insert(1, key);
        Some(Self { partial, source: self.source })
    }

    /// Begins the key of the states. The scan's filter is not in it, nor any file.
    pub(crate) fn key(&self) -> KeyBuilder {
        let mut relation = self.partial_phase();
        remove_filter(&mut relation, self.source);
        Key::builder("partial aggregates").with(&self.source).with_relation(&relation)
    }

    pub(crate) fn partial_phase(&self) -> Relation {
        Relation::Aggregate(Box::new(self.partial.clone()))
    }

    /// Returns what takes the aggregate's place. `states` have no tags.
    pub(crate) fn final_phase(&self, states: RecordBatch) -> Relation {
        Relation::Aggregate(Box::new(Aggregate {
            input: Relation::Values(Rows(states)),
            keys: (0..self.partial.keys.len() - 1).collect(),
            calls: self.partial.calls.clone(),
            phase: AggregatePhase::Final,
        }))
    }
}

/// Makes the column that `choose` picks of the scan `source` the last column of `relation`, and returns its place.
/// Returns `None` unless `relation` treats each of that scan's rows by itself.
fn expose(
    relation: &mut Relation,
    source: SourceId,
    choose: impl FnOnce(&mut Scan) -> usize,
) -> Option<usize> {
    let column = |place: usize, input: &Relation| Expression::column(place, input.types().swap_remove(place));
    match relation {
        Relation::Scan(scan) => {
            let chosen = choose(scan);
            scan.output.push(chosen);
        }
        Relation::Filter { input, .. } => return expose(input, source, choose),
        Relation::Project { input, columns } => columns.push(column(expose(input, source, choose)?, input)),
        Relation::Expand { input, projections } => {
            let place = expose(input, source, choose)?;
            projections.iter_mut().for_each(|columns| columns.push(column(place, input)));
        }
        Relation::Join(join) => {
            let is_left = join.left.scans().any(|scan| scan.source == source);
            let side = if is_left { Side::Left } else { Side::Right };
            if !join.kind.may_replicate(side.other()) {
                return None;
            }
            let tag = expose(join.side_mut(side), source, choose)?;
            let tag = if is_left { tag } else { join.left.types().len() + tag };
            let moved = |place: usize| place + usize::from(place >= tag);
            join.residual = join.residual.as_ref().map(|residual| residual.with_columns_moved(&moved));
            join.output = join.output.iter().copied().map(moved).chain([tag]).collect();
        }
        _ => return None,
    }
    Some(relation.types().len() - 1)
}

fn remove_filter(relation: &mut Relation, source: SourceId) {
    match relation {
        Relation::Scan(scan) if scan.source == source => scan.filter = None,
        _ => relation.inputs_mut().into_iter().for_each(|input| remove_filter(input, source)),
    }
}

/// Returns the states of each tag below `count`, without the tags.
pub(crate) fn by_tag(computed: &RecordBatch, count: usize) -> Result<Vec<RecordBatch>> {
    let (rows, states) = rows_by_tag(computed, count)?;
    let take = |rows: Vec<usize>| {
        let picked: Vec<_> = rows.into_iter().map(|row| (0, row)).collect();
        detached(&interleave_record_batch(&[&states], &picked)?)
    };
    rows.into_iter().map(take).collect()
}

/// Returns the numbers of each tag's rows, and `computed` without the tags.
fn rows_by_tag(computed: &RecordBatch, count: usize) -> Result<(Vec<Vec<usize>>, RecordBatch)> {
    let (tags, columns) = computed.columns().split_first().expect("the tag is the first key");
    let mut rows = vec![Vec::new(); count];
    for (row, &tag) in tags.as_primitive::<Int32Type>().values().iter().enumerate() {
        rows[tag as usize].push(row);
    }
    let schema = schema_of(columns.iter().map(|column| column.data_type().clone()));
    Ok((rows, batch_of(&schema, columns.to_vec(), computed.num_rows())?))
}

/// The states of some splits.
pub(crate) struct States {
    rows: RecordBatch,
    /// By the split's key.
    ranges: HashMap<Key, Range<usize>>,
}

impl States {
    pub(crate) fn empty(decomposition: &Decomposition) -> Arc<Self> {
        let schema = schema_of(decomposition.partial.types().split_off(1));
        Arc::new(Self { rows: RecordBatch::new_empty(schema), ranges: HashMap::new() })
    }

    pub(crate) fn has(&self, split: &Key) -> bool {
        self.ranges.contains_key(split)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.rows.get_array_memory_size() + self.ranges.capacity() * size_of::<(Key, Range<usize>)>()
    }

    /// Returns the states of all `splits`, taking those that are missing from `computed`, whose tags are places in
    /// `splits`. Other splits stay for as long as that leaves no more than `most_rows`.
    pub(crate) fn extended(&self, splits: &[Key], computed: &RecordBatch, most_rows: usize) -> Result<Self> {
        let (computed_rows, computed) = rows_by_tag(computed, splits.len())?;
        let mut picked = Vec::new();
        let mut ranges = HashMap::new();
        for (place, split) in splits.iter().chain(self.ranges.keys()).enumerate() {
            let is_full = picked.len().max(ranges.len()) >= most_rows;
            if ranges.contains_key(split) || place >= splits.len() && is_full {
                continue;
            }
            let start = picked.len();
            match self.ranges.get(split) {
                Some(range) => picked.extend(range.clone().map(|row| (0, row))),
                None => picked.extend(computed_rows[place].iter().map(|&row| (1, row))),
            }
            ranges.insert(*split, start..picked.len());
        }
        Ok(Self { rows: detached(&interleave_record_batch(&[&self.rows, &computed], &picked)?)?, ranges })
    }

    /// All of `splits` must be here. A split that a table names twice counts twice.
    pub(crate) fn rows_of(&self, splits: &[Key]) -> Result<RecordBatch> {
        let rows = splits.iter().flat_map(|split| self.ranges[split].clone());
        let picked: Vec<_> = rows.map(|row| (0, row)).collect();
        detached(&interleave_record_batch(&[&self.rows], &picked)?)
    }
}
