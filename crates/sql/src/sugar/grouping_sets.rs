//! Grouping sets as one aggregation: each row is repeated for every set, with the keys that are
//! not in that set made null, and the number of the set is one more key.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use crossdock_plan::{AggregateCall, Expression, ExpressionKind};
use datafusion_common::ScalarValue;

use crate::optimize::combiner;
use crate::tree::{Column, Columns, Node, Operator, Output, scalar};

type Calls = Vec<(Column, AggregateCall)>;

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
        // Repeating the groups of all the keys together is cheaper than repeating the rows.
        if !sources.is_empty() && calls.iter().all(|(_, call)| combiner(call).is_some()) {
            let parts = calls.iter_mut().map(|(result, call)| {
                let part = columns.add_like(*result);
                let combined = scalar::aggregate(
                    combiner(call).unwrap_or_default(),
                    vec![columns.value(part)],
                    call.data_type.clone(),
                );
                (part, std::mem::replace(call, combined))
            });
            let parts: Calls = parts.collect();
            input = input.aggregate(sources, parts.clone());
            return self.expand_and_aggregate(columns, input, sources, calls, &parts);
        }
        self.expand_and_aggregate(columns, input, sources, calls, &[])
    }

    fn expand_and_aggregate(
        &self,
        columns: &mut Columns,
        input: Node,
        sources: &[Column],
        calls: Calls,
        parts: &[(Column, AggregateCall)],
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
            self.with_totals(columns, expanded, aggregate, parts)
        } else {
            expanded.under(aggregate)
        }
    }

    /// An empty set has its group even when there are no rows, so one is made up for it, which the
    /// calls skip. Combined `parts` need not skip it, since it holds their result for no rows.
    fn with_totals(
        &self,
        columns: &mut Columns,
        expanded: Node,
        mut aggregate: Operator,
        parts: &[(Column, AggregateCall)],
    ) -> Node {
        let own = expanded.defined();
        let carried: Vec<_> = aggregate.reads().intersection(&own).copied().collect();
        let mut inputs = vec![
            columns.project(expanded, columns.values(&carried).into_iter().chain([scalar::boolean(true)])),
        ];
        for (index, _) in self.sets.iter().enumerate().filter(|(_, set)| set.is_empty()) {
            let value = |&column: &Column| match parts.iter().find(|(part, _)| *part == column) {
                _ if column == self.number => Some(integer(index)),
                Some((_, call)) => scalar::result_of_no_rows(call),
                None => None,
            };
            let values: Vec<_> = carried
                .iter()
                .map(|column| value(column).unwrap_or_else(|| scalar::null(columns.type_of(*column))))
                .collect();
            inputs.push(columns.project(Node::default(), values.into_iter().chain([scalar::boolean(false)])));
        }
        // The union's columns take over the identities that the aggregate already reads.
        inputs[0] = inputs[0].copy(columns);
        let Output { mut node, columns: united } = columns.union(inputs);
        node.operator.rename(&united.iter().copied().zip(carried.iter().copied()).collect());
        if let (Operator::Aggregate { calls, .. }, []) = (&mut aggregate, parts) {
            for (_, call) in calls {
                call.filter = Some(scalar::all(
                    [columns.value(united[carried.len()])].into_iter().chain(call.filter.take()),
                ));
            }
        }
        node.under(aggregate)
    }
}
