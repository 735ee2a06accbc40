//! Grouping sets as one aggregation: each row is repeated for every set, with the keys that are
//! not in that set made null, and the number of the set is one more key.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use crossdock_plan::{AggregateCall, Expression, ExpressionKind};
use datafusion_common::ScalarValue;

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
    pub fn aggregate(&self, columns: &mut Columns, input: Node, sources: &[Column], calls: Calls) -> Node {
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
        input: Node,
        sources: &[Column],
        calls: Calls,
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
        let keys = added.iter().map(|(column, _)| *column).collect();
        let aggregate = Operator::Aggregate { keys, calls };
        let expanded = input.under(Operator::Expand(added));
        if self.sets.iter().any(BTreeSet::is_empty) {
            self.with_totals(columns, expanded, aggregate)
        } else {
            expanded.under(aggregate)
        }
    }

    /// An empty set has its group even when there are no rows, so a row of nulls is made up for it.
    fn with_totals(&self, columns: &mut Columns, expanded: Node, mut aggregate: Operator) -> Node {
        let carried: Vec<_> = aggregate.reads().intersection(&expanded.defined()).copied().collect();
        let real =
            columns.project(expanded, columns.values(&carried).into_iter().chain([scalar::boolean(true)]));
        // The union's columns will take over the identities that the aggregate already reads.
        let mut inputs = vec![real.copy(columns)];
        for (index, _) in self.sets.iter().enumerate().filter(|(_, set)| set.is_empty()) {
            let value = |&column: &Column| {
                if column == self.number { integer(index) } else { scalar::null(columns.type_of(column)) }
            };
            let values: Vec<_> = carried.iter().map(value).chain([scalar::boolean(false)]).collect();
            inputs.push(columns.project(Node::default(), values));
        }
        let Output { mut node, columns: united } = columns.union(inputs);
        node.operator.rename(&united.iter().copied().zip(carried.iter().copied()).collect());
        if let Operator::Aggregate { calls, .. } = &mut aggregate {
            let is_carried =
                |value: &Expression| value.identity().is_some_and(|column| carried.contains(&column));
            let sees_the_row =
                |call: &AggregateCall| !can_combine(call) || !call.arguments.first().is_some_and(is_carried);
            for (_, call) in calls.iter_mut().filter(|(_, call)| sees_the_row(call)) {
                call.filter = Some(scalar::all(
                    [columns.value(united[carried.len()])].into_iter().chain(call.filter.take()),
                ));
            }
        }
        node.under(aggregate)
    }
}
