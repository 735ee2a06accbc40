//! Grouping sets as one aggregation: each row is repeated for every set, with the keys that are
//! not in that set made null, and the number of the set is one more key.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use crossdock_plan::{AggregateCall, Expression, ExpressionKind};
use datafusion_common::ScalarValue;
use itertools::Itertools;

use super::partial::{Calls, Levels, can_combine};
use crate::tree::{Column, Columns, Node, Operator, Output, Scalar, scalar};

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

    /// `sources` are the columns of `input` that hold the keys.
    pub fn aggregate(
        &self,
        columns: &mut Columns,
        mut input: Node,
        sources: &[Column],
        mut calls: Calls,
    ) -> Node {
        calls.iter_mut().for_each(|(_, call)| draw_beforehand(columns, &mut input, call));
        if sources.is_empty() || !calls.iter().all(|(_, call)| can_combine(call)) {
            return self.expand_and_aggregate(columns, input, sources, calls);
        }
        // Repeating the groups of all the keys together is cheaper than repeating the rows.
        let levels = Levels::of(calls, columns);
        self.expand_and_aggregate(columns, input.aggregate(sources, levels.parts), sources, levels.totals)
            .map(levels.results)
    }

    fn expand_and_aggregate(
        &self,
        columns: &mut Columns,
        mut input: Node,
        sources: &[Column],
        mut calls: Calls,
    ) -> Node {
        let mut added: Vec<(Column, Vec<_>)> =
            vec![(self.number, (0..self.sets.len()).map(integer).collect())];
        for (index, (&key, &source)) in self.keys.iter().zip(sources).enumerate() {
            let value_in = |set: &BTreeSet<usize>| {
                if set.contains(&index) {
                    columns.value(source)
                } else {
                    scalar::null(columns.type_of(source))
                }
            };
            added.push((key, self.sets.iter().map(value_in).collect()));
        }
        let keys: Vec<_> = added.iter().map(|(column, _)| *column).collect();
        let empty_sets = self.sets.iter().positions(BTreeSet::is_empty);
        let is_total: Vec<_> =
            empty_sets.map(|index| scalar::equal(columns.value(self.number), integer(index))).collect();
        let mut conditions = Vec::new();
        // An empty set has its group even when there are no rows, so one is made up for it alone.
        if !is_total.is_empty() {
            let is_real = add_row_of_nulls(columns, &mut input, sources, &mut calls);
            conditions.push(scalar::any([is_real].into_iter().chain(is_total)));
        }
        input.under(Operator::Expand(added)).filter(conditions).aggregate(&keys, calls)
    }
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
    let Output { mut node, columns: united } = columns.union(inputs);
    node.operator.rename(&united.iter().copied().zip(carried.iter().copied()).collect());
    *input = node;

    let is_real = columns.value(united[carried.len()]);
    let is_carried = |value: &Expression| value.identity().is_some_and(|column| carried.contains(&column));
    let skips_nulls =
        |call: &AggregateCall| can_combine(call) && call.arguments.first().is_some_and(is_carried);
    for (_, call) in calls.iter_mut().filter(|(_, call)| !skips_nulls(call)) {
        call.filter = Some(scalar::all([is_real.clone()].into_iter().chain(call.filter.take())));
    }
    is_real
}
