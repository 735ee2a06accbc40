//! Lets a comparison with a scalar subquery filter a table before that is joined.
//!
//! The subquery fails if it has two rows, but only once some row asks for its value, so its join must stay above the
//! others. A copy that cannot fail is added below: it counts the subquery's rows, and lets everything pass if there
//! are several.

use arrow::datatypes::DataType;
use crossdock_plan::{BinaryOperator, Expression, JoinKind};

use crate::tree::safety::cannot_fail;
use crate::tree::{Columns, Node, Operator, Scalar, Source, scalar};
use crate::typing::calls;

/// With fewer rows in the joins, another stage costs more than it saves.
const MIN_ROWS: f64 = 1_000_000.0;
/// The joins must read this many times as much as the subquery, which is run twice.
const MIN_SIZE_RATIO: f64 = 20.0;

pub fn copy_below_joins(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| {
        if let (Operator::Filter(tests), [Node { operator, inputs }]) = (&node.operator, &mut node.inputs[..])
            && let (Operator::Join { kind: JoinKind::Single, conditions, .. }, [joins, subquery]) =
                (operator, &mut inputs[..])
            && conditions.is_empty()
            && matches!(joins.operator, Operator::Join { kind: JoinKind::Inner, .. })
            && rows_read(joins) >= MIN_ROWS.max(rows_read(subquery) * MIN_SIZE_RATIO)
            && let Some((summary, test)) = early_test(subquery, tests, columns)
        {
            *joins = joins.take().join(JoinKind::Inner, summary, vec![test]);
        }
        node
    })
}

fn rows_read(node: &Node) -> f64 {
    let rows = |node: &Node| match &node.operator {
        Operator::Read { source: Source::Table(table), .. } => table.estimated_rows(),
        Operator::Read { source: Source::Series { count, .. }, .. } => *count as f64,
        _ => 0.0,
    };
    node.nodes().map(rows).sum()
}

/// One row that summarises `subquery`, and a condition on it that drops only rows which `tests` would drop.
fn early_test(subquery: &Node, tests: &[Expression], columns: &mut Columns) -> Option<(Node, Expression)> {
    let is_safe = |node: &Node| {
        let is_plain = match &node.operator {
            Operator::Read { source: Source::Table(_) | Source::Series { .. }, .. }
            | Operator::Filter(_)
            | Operator::Map(_) => true,
            Operator::Aggregate { keys, calls } => {
                calls.is_empty() && !columns.types_of(keys).iter().any(crossdock_keys::has_variants)
            }
            _ => false,
        };
        is_plain && node.operator.expressions().into_iter().all(cannot_fail)
    };
    let own = subquery.defined();
    let tests: Vec<_> =
        tests.iter().filter(|test| test.reads_some_of(&own) && cannot_fail(test)).cloned().collect();
    if tests.is_empty() || !subquery.nodes().all(is_safe) {
        return None;
    }
    let mut test = scalar::all(tests);
    let (copy, mut renamed) = subquery.copy(columns);
    let count = columns.add(DataType::Int64);
    let mut summary = vec![(count, scalar::aggregate("count", Vec::new(), DataType::Int64))];
    for &column in test.reads().intersection(&own) {
        let only_value = calls::aggregate_call("any_value", vec![columns.value(renamed[&column])]).ok();
        let only_value = only_value.filter(|call| call.data_type == *columns.type_of(column))?;
        renamed.insert(column, columns.add_like(column));
        summary.push((renamed[&column], only_value));
    }
    test.rename(&renamed);
    let has_several = Expression::predicate(columns.value(count), BinaryOperator::Greater, scalar::bigint(1));
    Some((copy.aggregate(&[], summary), scalar::any([has_several, test])))
}
