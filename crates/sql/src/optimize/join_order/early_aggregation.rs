//! Aggregates one side of a join before the join, when that leaves far fewer rows to join.
//!
//! The side is grouped by every column of its that is still needed. The join then repeats or drops
//! a whole group just as it would each of the group's rows, so combining the groups afterwards
//! gives the same result.

use crossdock_keys::has_variants;
use crossdock_plan::{AggregateCall, Expression, JoinKind};

use super::JoinOrderer;
use crate::sugar::partial::{Levels, can_combine};
use crate::tree::safety::cannot_fail;
use crate::tree::{Column, ColumnSet, Node, Operator, Scalar};

/// With fewer rows, another stage costs more than it saves.
const MIN_ROWS: f64 = 250_000.0;
const MIN_ROWS_PER_GROUP: f64 = 4.0;
/// Less is enough if each joined row would otherwise be grouped by several strings of the other side.
const MIN_ROWS_PER_GROUP_OF_STRINGS: f64 = 1.5;
/// If the join drops more of the side than this, it is better done first.
const MIN_JOINED_SHARE: f64 = 0.5;

impl JoinOrderer<'_> {
    /// `rows` is the estimate for the aggregation's input.
    pub(super) fn aggregate_early(&mut self, mut node: Node, rows: f64) -> Node {
        let Operator::Aggregate { keys, calls } = &mut node.operator else { return node };
        if rows < MIN_ROWS
            || calls.is_empty()
            || !calls.iter().all(|(_, call)| can_combine(call) && inputs(call).all(cannot_fail))
        {
            return node;
        }
        let mut needed: ColumnSet = keys.iter().copied().collect();
        let mut join = &mut node.inputs[0];
        while let Operator::Map(added) = &join.operator {
            if added.iter().any(|(_, value)| value.is_volatile()) {
                return node;
            }
            needed.extend(join.operator.reads());
            join = &mut join.inputs[0];
        }
        needed.extend(join.operator.reads());
        let calls_of = calls.iter().map(|(_, call)| call).collect::<Vec<_>>();
        let Some((side, side_keys, side_rows)) = self.side_to_aggregate(join, &calls_of, &needed, rows)
        else {
            return node;
        };
        let levels = Levels::of(std::mem::take(calls), self.columns);
        *calls = levels.totals;
        let early = join.inputs[side].take().aggregate(&side_keys, levels.parts);
        join.inputs[side] = self.aggregate_early(early, side_rows);
        node.map(levels.results)
    }

    /// The side, its keys and its rows.
    fn side_to_aggregate(
        &mut self,
        join: &Node,
        calls: &[&AggregateCall],
        needed: &ColumnSet,
        rows: f64,
    ) -> Option<(usize, Vec<Column>, f64)> {
        // A row that a left join makes up for its right side must count for nothing.
        let skips_nulls =
            calls.iter().all(|call| call.arguments.first().is_some_and(|value| value.identity().is_some()));
        let sides = match &join.operator {
            Operator::Join { conditions, .. } if conditions.iter().any(Expression::is_volatile) => 0,
            Operator::Join { kind: JoinKind::Left, .. } => 1 + usize::from(skips_nulls),
            Operator::Join { kind: JoinKind::Inner, .. } => 2,
            _ => 0,
        };
        join.inputs.iter().take(sides).enumerate().find_map(|(side, input)| {
            let own = input.defined();
            let keys: Vec<_> = needed.intersection(&own).copied().collect();
            // A group keeps only one of its equal values.
            if keys.is_empty()
                || self.columns.types_of(&keys).iter().any(has_variants)
                || !calls.iter().flat_map(|call| inputs(call)).all(|value| value.reads_only(&own))
            {
                return None;
            }
            let side_rows = self.estimator.rows_from_scratch(input);
            let strings = needed.difference(&own).filter(|&&column| self.columns.type_of(column).is_string());
            let least = if strings.count() > 1 { MIN_ROWS_PER_GROUP_OF_STRINGS } else { MIN_ROWS_PER_GROUP };
            let shrinks = self.estimator.groups(&keys, side_rows) * least <= side_rows;
            (side_rows >= MIN_ROWS && shrinks && rows >= side_rows * MIN_JOINED_SHARE)
                .then_some((side, keys, side_rows))
        })
    }
}

pub fn inputs(call: &AggregateCall) -> impl Iterator<Item = &Expression> {
    call.arguments.iter().chain(&call.filter)
}
