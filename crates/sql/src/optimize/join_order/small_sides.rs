//! Groups the small side of a join between many and many, so that the join does not multiply its duplicates.
//!
//! Skew makes the size of such a join the least reliable of all estimates. So this asks only that the grouping be cheap
//! beside the other side, and that it could find duplicates at all. Like `early_aggregation` it keeps every column that
//! is still needed, but it looks through any number of joins, and leaves above them the calls that ignore duplicates.

use crossdock_keys::has_variants;
use crossdock_plan::{AggregateCall, Expression, JoinKind};

use super::early_aggregation::inputs;
use crate::optimize::duplicates::ignores_duplicates;
use crate::optimize::estimate::Estimator;
use crate::sugar::partial::{Calls, Levels, can_combine};
use crate::tree::safety::cannot_fail;
use crate::tree::{Column, ColumnSet, Columns, Node, Operator, Scalar};

/// With fewer rows on the other side, another stage costs more than it can save.
const MIN_OTHER_ROWS: f64 = 4_000_000.0;
/// The other side must be this many times as large. Grouping a row costs far more than scanning one.
const MIN_SIZE_RATIO: f64 = 200.0;
/// One of the side's tables must have this many rows for each value of the keys.
const MIN_ROWS_PER_KEY: f64 = 2.0;

pub fn group_small_side(mut node: Node, estimator: &Estimator, columns: &mut Columns) -> Node {
    let Operator::Aggregate { keys, calls } = &mut node.operator else { return node };
    let joins = node.inputs[0].nodes().filter(|node| matches!(node.operator, Operator::Join { .. }));
    if joins.count() < 2 {
        return node;
    }
    let mut search = Search { estimator: estimator.clone(), columns, calls };
    let results = search.below(&mut node.inputs[0], keys.iter().copied().collect());
    node.map(results.unwrap_or_default())
}

struct Search<'a> {
    estimator: Estimator,
    columns: &'a mut Columns,
    calls: &'a mut Calls,
}

/// How the aggregation's results are computed from its new calls.
type Results = Vec<(Column, Expression)>;

impl Search<'_> {
    /// Groups the topmost side that qualifies. `needed` has the columns that are read above `node`, but for the calls'.
    fn below(&mut self, node: &mut Node, mut needed: ColumnSet) -> Option<Results> {
        if node.operator.expressions().into_iter().any(Expression::is_volatile) {
            return None;
        }
        needed.extend(node.operator.reads());
        match (&node.operator, &mut node.inputs[..]) {
            (Operator::Map(_) | Operator::Filter(_), [input]) => self.below(input, needed),
            (Operator::Join { kind: JoinKind::Inner, .. }, [left, right]) => {
                let mut sides = [left, right].map(|side| (self.estimator.rows_from_scratch(side), side));
                sides.sort_by(|left, right| left.0.total_cmp(&right.0));
                let [(small_rows, small), (large_rows, large)] = sides;
                if large_rows >= MIN_OTHER_ROWS.max(small_rows * MIN_SIZE_RATIO)
                    && let Some(results) = self.group(small, &needed)
                {
                    return Some(results);
                }
                self.below(large, needed.clone()).or_else(|| self.below(small, needed))
            }
            _ => None,
        }
    }

    fn group(&mut self, side: &mut Node, needed: &ColumnSet) -> Option<Results> {
        let own = side.defined();
        let can_move = |call: &AggregateCall| {
            can_combine(call) && inputs(call).all(|value| value.reads_only(&own) && cannot_fail(value))
        };
        let (moved, kept): (Calls, Calls) = self.calls.iter().cloned().partition(|(_, call)| can_move(call));
        let can_stay = |call: &AggregateCall| {
            ignores_duplicates(call) && call.order.is_empty() && !inputs(call).any(Expression::is_volatile)
        };
        let read = kept.iter().flat_map(|(_, call)| inputs(call)).flat_map(Scalar::reads).collect();
        let keys: Vec<_> = (needed | &read).intersection(&own).copied().collect();
        // A group keeps only one of its equal values.
        if !kept.iter().all(|(_, call)| can_stay(call))
            || keys.is_empty()
            || self.columns.types_of(&keys).iter().any(has_variants)
            || !self.may_have_duplicates(side, &keys)
        {
            return None;
        }
        let levels = Levels::of(moved, self.columns);
        *self.calls = [kept, levels.totals].concat();
        *side = side.take().aggregate(&keys, levels.parts);
        Some(levels.results)
    }

    /// Goes by the tables as they are before any filter.
    fn may_have_duplicates(&mut self, side: &Node, keys: &[Column]) -> bool {
        let is_plain = |node: &Node| {
            matches!(
                node.operator,
                Operator::Read { .. }
                    | Operator::Filter(_)
                    | Operator::Map(_)
                    | Operator::Join { kind: JoinKind::Inner, .. }
            )
        };
        let tables = side.nodes().filter(|node| node.inputs.is_empty());
        let rows = tables.map(|table| self.estimator.rows(table, &[])).fold(1.0, f64::max);
        side.nodes().all(is_plain) && self.estimator.groups(keys, rows) * MIN_ROWS_PER_KEY <= rows
    }
}
