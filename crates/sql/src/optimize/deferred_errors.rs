//! Keeps the rows past a correlated limit from failing in the conditions and expressions before it.
//!
//! A correlated subquery is computed for all outer rows at once, and limited afterwards. So its first rows are
//! chosen by conditions that let a failing row pass, and only the chosen rows are then computed in earnest.

use std::collections::HashMap;
use std::iter::successors;

use arrow::datatypes::DataType::{self, Boolean};
use crossdock_expression::{HOLDS_OR_FAILS, parse_numeric};
use crossdock_plan::BinaryOperator::{Add, Greater, GreaterOrEqual, Less, LessOrEqual};
use crossdock_plan::{Expression, ExpressionKind, Numeric, SortKey};
use datafusion_common::ScalarValue;
use itertools::Itertools;

use super::estimate::Estimator;
use super::recursion_limits::only_skips;
use super::sorts;
use crate::sugar::pending::has_risky_step;
use crate::tree::{Column, ColumnSet, Columns, Node, Operator, Scalar, Source, scalar};

/// Writing out columns that read each other could double an expression at each level.
const MAX_EXPRESSION_SIZE: usize = 200;
/// The most rows that are worth testing against every outer row.
const MAX_PRODUCT_ROWS: f64 = 1000.0;

pub fn spare_rows_past_limits(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| {
        match node.operator {
            Operator::Limit { skip, fetch: Some(fetch @ 1..) } if !node.free().is_empty() => {
                limit_below_windows(&mut node.inputs[0], &[], skip.saturating_add(fetch), columns);
            }
            Operator::LimitBy(counts) if let Some(first) = rows_up_to_the_last(&node, counts, columns) => {
                node.inputs[0] = first;
            }
            _ => {}
        }
        limit_first(&node).unwrap_or(node)
    })
}

/// Only the first `rows` of `node` by `wanted` are needed. If it tops windows that look a known way ahead, their input is limited too.
fn limit_below_windows(node: &mut Node, wanted: &[SortKey], rows: u64, columns: &Columns) -> Option<()> {
    let input = node.inputs.first_mut()?;
    let (order, calls) = match &node.operator {
        Operator::Map(_) => return limit_below_windows(input, wanted, rows, columns),
        Operator::Sort(keys) if keys.starts_with(wanted) => {
            return limit_below_windows(input, keys, rows, columns);
        }
        Operator::Window { partition, order, calls } if partition.is_empty() => (order, calls),
        _ => return None,
    };
    let is_by_number =
        wanted.first().is_some_and(|&key| calls.iter().any(|call| sorts::is_row_number(call, key)));
    let order = if order.is_empty() { input.order().to_vec() } else { order.clone() };
    let ahead = calls.iter().try_fold(0, |most, (_, call)| Some(call.rows_ahead()?.max(most)))?;
    // Among ties, the limit above could keep a row whose followers the one below has dropped.
    let has_no_ties = is_by_number || wanted.last().is_some_and(|key| columns.is_ordinal(Column(key.column)));
    if order.is_empty() || !(is_by_number || order.starts_with(wanted)) || ahead > 0 && !has_no_ties {
        return None;
    }
    let rows = rows.saturating_add(ahead as u64);
    limit_below_windows(input, &order, rows, columns).or_else(|| {
        let steps =
            successors(Some(&*input), |node| node.inputs.first()).take_while(|node| keeps_order(node));
        steps.flat_map(|step| step.operator.expressions()).find(|value| has_risky_step(value))?;
        let first = input.take().sort_unless_sorted(&order).limit(0, Some(rows));
        *input = limit_first(&first).unwrap_or(first);
        Some(())
    })
}

/// The input of a `limit` with a computed offset, without the rows that follow those that it keeps.
fn rows_up_to_the_last(limit: &Node, counts: [Column; 2], columns: &mut Columns) -> Option<Node> {
    if is_zero(counts[0], &limit.inputs[1]) || only_skips(limit) || limit.inputs[1].is_unrepeatable() {
        return None;
    }
    let (mut row, renamed) = limit.inputs[1].copy(columns);
    let [skip, fetch] = counts.map(|count| {
        // Their sum must not overflow.
        let (count, most) =
            (columns.value(*renamed.get(&count).unwrap_or(&count)), scalar::bigint(i64::MAX / 2));
        scalar::when(Expression::predicate(count.clone(), Greater, most.clone()), most, count)
    });
    let last = scalar::arithmetic(scalar::coalesce(skip, scalar::bigint(0)), Add, fetch);
    let counts = columns.compute(&mut row, [scalar::bigint(0), last]);
    limit_first(&Node {
        operator: Operator::LimitBy([counts[0], counts[1]]),
        inputs: vec![limit.inputs[0].clone(), row],
    })
}

/// The replacement of a correlated limit on rows that have an order before anything is computed from them.
fn limit_first(limit: &Node) -> Option<Node> {
    let (operator, skip) = match limit.operator {
        Operator::Limit { skip, fetch: Some(fetch @ 1..) } => {
            (Operator::Limit { skip: 0, fetch: Some(skip.saturating_add(fetch)) }, skip)
        }
        Operator::LimitBy([skip, _]) if is_zero(skip, &limit.inputs[1]) => (limit.operator.clone(), 0),
        _ => return None,
    };
    let path =
        successors(Some(&limit.inputs[0]), |node| keeps_order(node).then(|| &node.inputs[0])).collect_vec();
    let (&source, steps) = path.split_last()?;
    let values = || steps.iter().flat_map(|step| step.operator.expressions());
    let outer = limit.free();
    // Decorrelation itself moves a select list above its limit.
    let only_computes = steps.iter().all(|step| matches!(step.operator, Operator::Map(_)));
    if only_computes
        || outer.is_empty()
        || source.order().is_empty()
        || !values().any(has_risky_step)
        || values().any(Expression::is_volatile)
    {
        return None;
    }
    let is_shared = source.free().is_empty();
    let (mut computed, mut tests, mut later) = (HashMap::new(), Vec::new(), Vec::new());
    for step in steps.iter().rev() {
        let written_out = step.operator.expressions().into_iter();
        let written_out = written_out
            .map(|value| value.substituted(&|column| computed.get(&column).cloned()))
            .collect_vec();
        if written_out.iter().any(|value| value.size() > MAX_EXPRESSION_SIZE) {
            return None;
        }
        if let Operator::Map(_) = step.operator {
            computed.extend(step.operator.defines().into_iter().zip(written_out));
            later.push(step.operator.clone());
            continue;
        }
        for test in written_out {
            // Without its key, the join with the outer rows would be a product.
            let is_key = is_shared && test.as_join_key(&outer).is_some();
            if is_key || !has_risky_step(&test) {
                tests.push(test);
            } else {
                // It must fail again, or a row would be missing. In a `CASE`, its terms cannot be put in another order.
                let again = scalar::when(test.clone(), scalar::boolean(true), scalar::boolean(false));
                later.push(Operator::Filter(vec![again]));
                // So it would be without a range, or an `OR` of keys. A key beside them may have few values.
                if is_shared && test.reads_some_of(&outer) && !is_short(source) {
                    for term in test.conjuncts() {
                        tests.push(range_with_failing_rows(term, &outer)?);
                    }
                } else {
                    tests.push(holds_or_fails(test));
                }
            }
        }
    }
    let first = Node { operator, inputs: [&[source.clone().filter(tests)], &limit.inputs[1..]].concat() };
    // A computed limit becomes a join, below which the later conditions would move.
    let first = if first.inputs.len() > 1 { first.behind_barrier() } else { first };
    Some(later.into_iter().fold(first, Node::under).limit(skip, None))
}

fn holds_or_fails(test: Expression) -> Expression {
    scalar::call(HOLDS_OR_FAILS, vec![test], Boolean)
}

/// If `test` bounds a row's value by the `outer` row, gives a row whose value fails the one that is furthest within any bound.
/// A join can still look that up.
fn range_with_failing_rows(test: &Expression, outer: &ColumnSet) -> Option<Expression> {
    let lesser = match test.kind {
        ExpressionKind::Binary(Less | LessOrEqual) => 0,
        ExpressionKind::Binary(Greater | GreaterOrEqual) => 1,
        _ => return None,
    };
    let side = (0..2).find(|&side| {
        !test.operands[side].reads_some_of(outer) && test.operands[1 - side].reads_only(outer)
    })?;
    let mut test = test.clone();
    let value = Some(&mut test.operands[side]).filter(|value| has_risky_step(value))?;
    let fails =
        scalar::all([scalar::is_null(value.clone()), scalar::is_not_null(value.clone())].map(holds_or_fails));
    *value = scalar::when(fails, extreme(&value.data_type, side == lesser)?, value.clone());
    Some(test)
}

fn extreme(data_type: &DataType, is_least: bool) -> Option<Expression> {
    let value = match Numeric::of(data_type) {
        Some(_) => parse_numeric(if is_least { "-9e399" } else { "9e399" }).ok(),
        None if is_least => ScalarValue::min(data_type),
        None => ScalarValue::max(data_type),
    };
    Some(scalar::cast(Expression::literal(value?), data_type))
}

fn is_zero(count: Column, counts: &Node) -> bool {
    matches!(&counts.operator, Operator::Map(values) if values.contains(&(count, scalar::bigint(0))))
}

/// Every node is asked, since the estimates of filters can be far too low.
pub fn is_short(source: &Node) -> bool {
    let is_shared = |node: &Node| matches!(node.operator, Operator::Read { source: Source::Shared(_), .. });
    let has_few_rows = |node| Estimator::default().rows_from_scratch(node) <= MAX_PRODUCT_ROWS;
    !source.nodes().any(is_shared) && source.nodes().all(has_few_rows)
}

fn keeps_order(node: &Node) -> bool {
    match &node.operator {
        Operator::Map(_) | Operator::Filter(_) => true,
        Operator::Sort(keys) => node.inputs[0].order().starts_with(keys),
        _ => false,
    }
}
