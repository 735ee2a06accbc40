//! Grouping sets as one aggregation: each row is repeated for every set, with the keys that are
//! not in that set made null, and the number of the set is one more key.
//!
//! Where that would repeat very many groups, the finest set is computed once, and the coarser ones from its groups.
//! `journal/large-groupings.md` has the measurements.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use crossdock_plan::{AggregateCall, Expression, ExpressionKind};
use datafusion_common::ScalarValue;
use itertools::Itertools;

use super::partial::{
    Calls, Levels, by_distinct_values, can_combine, can_split, distinct_values, drop_needless_distinct,
    over_values,
};
use super::sets::{has_at_most, side_by_side, union_as};
use crate::optimize::is_cheap;
use crate::tree::{Column, Columns, Node, Operator, Output, Scalar, Tree, scalar};

/// Repeating groups until there are this many rows costs less than the two stages that another level takes.
const MAX_REPEATED_GROUPS: u64 = 2_000_000;
/// Estimates shrink far more slowly from level to level than real groups do, since keys depend on each other.
const MAX_SHARED_LEVELS: usize = 2;

pub struct GroupingSets {
    /// Which of the keys each set groups by.
    pub sets: Vec<BTreeSet<usize>>,
    /// The column that each key comes out as.
    pub keys: Vec<Column>,
    /// The column that says which set a row belongs to.
    pub number: Column,
}

fn integer(value: usize) -> Expression {
    Expression::literal(ScalarValue::Int32(Some(value as i32)))
}

impl GroupingSets {
    /// `GROUPING(..)`: a bit for each of `keys`, set where the row is not grouped by it.
    pub fn grouping(&self, keys: &[usize]) -> Expression {
        let bits = |set: &BTreeSet<usize>| {
            keys.iter().fold(0, |bits, key| bits << 1 | usize::from(!set.contains(key)))
        };
        let is_set =
            |index| scalar::equal(Expression::column(self.number.0, DataType::Int32), integer(index));
        let branches = self.sets.iter().enumerate().filter(|(_, set)| bits(set) != 0);
        let operands = branches
            .flat_map(|(index, set)| [is_set(index), integer(bits(set))])
            .chain([integer(0)])
            .collect();
        Expression { kind: ExpressionKind::Case, operands, data_type: DataType::Int32 }
    }

    /// `sources` are the columns of `input` that hold the keys. What is shared always runs, and may fail, so only what
    /// `is_needed` for certain is shared.
    pub fn aggregate(
        &self,
        tree: &mut Tree,
        mut input: Node,
        sources: &[Column],
        mut calls: Calls,
        is_needed: bool,
    ) -> Node {
        for (_, call) in &mut calls {
            draw_beforehand(&mut tree.columns, &mut input, call);
            drop_needless_distinct(call);
        }
        let sets =
            SomeSets { all: self, numbers: (0..self.sets.len()).collect(), sources, may_share: is_needed };
        // `DISTINCT` calls with different values each read the input, so that they can group it before it is repeated.
        let lists = by_distinct_values(calls.clone());
        let reads_again = lists.len() > 1
            && input.can_be_shared()
            && input.order().is_empty()
            && (is_needed || is_cheap(&input))
            && !has_at_most(tree, &input, MAX_REPEATED_GROUPS / self.sets.len() as u64);
        if !reads_again {
            return sets.aggregate(tree, input, calls);
        }
        let input = if is_cheap(&input) { input } else { tree.materialize(input) };
        let keys = [&[self.number], &self.keys[..]].concat();
        side_by_side(tree, &keys, lists, |calls, tree| sets.aggregate(tree, input.clone(), calls))
    }
}

/// The sets that are still to be computed.
struct SomeSets<'a> {
    all: &'a GroupingSets,
    numbers: Vec<usize>,
    sources: &'a [Column],
    may_share: bool,
}

impl SomeSets<'_> {
    fn aggregate(&self, tree: &mut Tree, input: Node, calls: Calls) -> Node {
        let sources = self.used_sources();
        if sources.is_empty() || !calls.iter().all(|(_, call)| can_combine(call)) {
            return self.expand_and_aggregate(&mut tree.columns, input, calls);
        }
        // Repeating the groups of all the keys together is cheaper than repeating the rows.
        let levels = Levels::of(calls.clone(), &mut tree.columns);
        let mut groups = input.aggregate(&sources, levels.parts);
        let is_worth_sharing = || {
            self.may_share
                && groups.can_be_shared()
                && !has_at_most(tree, &groups, MAX_REPEATED_GROUPS / self.numbers.len() as u64)
        };
        let Some((finest, coarser)) = self.split_off_finest().filter(|_| is_worth_sharing()) else {
            return self.expand_and_aggregate(&mut tree.columns, groups, levels.totals).map(levels.results);
        };

        let mut values = vec![integer(finest)];
        values.extend((0..self.sources.len()).map(|key| self.key_in(finest, key, &tree.columns)));
        values.extend(calls.iter().map(|(_, call)| result_among(&mut groups, call, &mut tree.columns)));
        let groups = tree.materialize(groups);
        let finest_rows = tree.columns.project(groups.clone(), values);

        let results = calls.iter().map(|(result, _)| result);
        let outputs =
            [&self.all.number].into_iter().chain(&self.all.keys).chain(results).copied().collect_vec();
        let node = coarser.aggregate(tree, groups, levels.totals).map(levels.results);
        let coarser_rows = Output { node, columns: outputs.clone() }.copy(&mut tree.columns);
        union_as(&mut tree.columns, vec![finest_rows, coarser_rows], &outputs).node
    }

    /// The keys that any of these sets groups by.
    fn used_keys(&self) -> BTreeSet<usize> {
        self.numbers.iter().flat_map(|&number| &self.all.sets[number]).copied().collect()
    }

    fn used_sources(&self) -> Vec<Column> {
        self.used_keys().into_iter().map(|key| self.sources[key]).collect()
    }

    /// The number of the set that has all the keys, and the other sets, if those together have fewer.
    fn split_off_finest(&self) -> Option<(usize, Self)> {
        let keys = self.used_keys();
        let position = self.numbers.iter().position(|&number| self.all.sets[number] == keys)?;
        let mut coarser = Self { numbers: self.numbers.clone(), ..*self };
        let finest = coarser.numbers.remove(position);
        let shared_levels = self.all.sets.len() - coarser.numbers.len();
        let is_allowed = shared_levels <= MAX_SHARED_LEVELS && !coarser.numbers.is_empty();
        (is_allowed && coarser.used_keys() != keys).then_some((finest, coarser))
    }

    /// The value that a key has in the rows of a set.
    fn key_in(&self, number: usize, key: usize, columns: &Columns) -> Expression {
        let source = self.sources[key];
        if self.all.sets[number].contains(&key) {
            columns.value(source)
        } else {
            scalar::null(columns.type_of(source))
        }
    }

    fn expand_and_aggregate(&self, columns: &mut Columns, mut input: Node, mut calls: Calls) -> Node {
        let numbers = self.numbers.iter().copied();
        let mut added: Vec<(Column, Vec<_>)> =
            vec![(self.all.number, numbers.clone().map(integer).collect())];
        for (index, &key) in self.all.keys.iter().enumerate() {
            added.push((key, numbers.clone().map(|number| self.key_in(number, index, columns)).collect()));
        }
        let keys: Vec<_> = added.iter().map(|(column, _)| *column).collect();
        let empty_sets = numbers.filter(|&number| self.all.sets[number].is_empty());
        let is_total: Vec<_> =
            empty_sets.map(|index| scalar::equal(columns.value(self.all.number), integer(index))).collect();
        let mut conditions = Vec::new();
        let mut finest_keys = self.used_sources();
        // An empty set has its group even when there are no rows, so one is made up for it alone.
        if !is_total.is_empty() {
            let is_real = add_row_of_nulls(columns, &mut input, &self.used_sources(), &mut calls);
            finest_keys.extend(is_real.identity());
            conditions.push(scalar::any([is_real].into_iter().chain(is_total)));
        }
        if self.numbers.len() > 1 {
            drop_repeated_values(columns, &mut input, finest_keys, &mut calls);
        }
        input.under(Operator::Expand(added)).filter(conditions).aggregate(&keys, calls)
    }
}

/// If all the `calls` are `DISTINCT` calls of the same values, leaves each value once in each group of `keys`.
fn drop_repeated_values(columns: &mut Columns, input: &mut Node, keys: Vec<Column>, calls: &mut Calls) {
    let values = calls.iter().map(|(_, call)| can_split(call).then(|| distinct_values(call)));
    let Ok(Some(values)) = { values }.all_equal_value() else { return };
    let values = columns.compute(input, values);
    *input = input.take().aggregate(&keys.iter().chain(&values).copied().unique().collect_vec(), Vec::new());
    for (_, call) in calls {
        *call = AggregateCall { distinct: true, ..over_values(call.clone(), columns.values(&values)) };
    }
}

/// The result of `call` for each of the `groups`. It becomes one of their calls, unless one already gives its value.
fn result_among(groups: &mut Node, call: &AggregateCall, columns: &mut Columns) -> Expression {
    let Operator::Aggregate { calls, .. } = &mut groups.operator else {
        unreachable!("groups come from an aggregation")
    };
    // A partial sum has the same value, in a type with less room.
    let has_value = |other: &AggregateCall| {
        *other == AggregateCall { data_type: other.data_type.clone(), ..call.clone() }
    };
    if let Some((column, _)) = calls.iter().find(|(_, other)| has_value(other)) {
        return scalar::cast(columns.value(*column), &call.data_type);
    }
    let column = columns.add(call.data_type.clone());
    calls.push((column, call.clone()));
    columns.value(column)
}

/// Every set must see the same draws for a row.
fn draw_beforehand(columns: &mut Columns, input: &mut Node, call: &mut AggregateCall) {
    let mut draw = |value| {
        let column = columns.compute(input, [value])[0];
        columns.value(column)
    };
    call.filter = call.filter.take().map(|filter| if filter.is_volatile() { draw(filter) } else { filter });
    for argument in call.arguments.iter_mut().filter(|argument| argument.is_volatile()) {
        let null = scalar::null(&argument.data_type);
        let only_if = |value, filter: &Expression| scalar::when(filter.clone(), value, null.clone());
        *argument = draw(call.filter.iter().fold(argument.clone(), only_if));
    }
}

/// Adds to `input` a row that `calls` will skip, and returns the test for every other row.
fn add_row_of_nulls(
    columns: &mut Columns,
    input: &mut Node,
    sources: &[Column],
    calls: &mut Calls,
) -> Expression {
    let read = Operator::Aggregate { keys: sources.to_vec(), calls: calls.clone() }.reads();
    let carried: Vec<_> = read.intersection(&input.defined()).copied().collect();
    let real =
        columns.project(input.take(), columns.values(&carried).into_iter().chain([scalar::boolean(true)]));
    let nulls = columns.types_of(&carried).iter().map(scalar::null).collect_vec();
    // The real rows get new columns, so that the union can take over those that are already read.
    let inputs = vec![
        real.copy(columns),
        columns.project(Node::default(), nulls.into_iter().chain([scalar::boolean(false)])),
    ];
    let Output { node, columns: united } = union_as(columns, inputs, &carried);
    *input = node;

    let is_real = columns.value(united[carried.len()]);
    let is_carried = |value: &Expression| value.identity().is_some_and(|column| carried.contains(&column));
    let skips_nulls = |call: &AggregateCall| {
        (can_combine(call) || can_split(call)) && call.arguments.first().is_some_and(is_carried)
    };
    for (_, call) in calls.iter_mut().filter(|(_, call)| !skips_nulls(call)) {
        call.filter = Some(scalar::all([is_real.clone()].into_iter().chain(call.filter.take())));
    }
    is_real
}
