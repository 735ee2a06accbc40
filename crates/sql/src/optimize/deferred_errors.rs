//! Keeps the rows past a correlated limit from failing in the conditions and expressions before it.
//!
//! A correlated subquery is computed for all outer rows at once, and limited afterwards. So its first rows are
//! chosen by conditions that let a failing row pass, and only the chosen rows are then computed in earnest.

use std::collections::HashMap;
use std::iter::successors;

use arrow::datatypes::DataType::Boolean;
use crossdock_expression::HOLDS_OR_FAILS;
use crossdock_plan::Expression;
use itertools::Itertools;

use super::estimate::Estimator;
use crate::sugar::pending::has_risky_step;
use crate::tree::{Column, Node, Operator, Scalar, Source, scalar};

/// Writing out columns that read each other could double an expression at each level.
const MAX_EXPRESSION_SIZE: usize = 200;
/// The most rows that are worth testing against every outer row.
const MAX_PRODUCT_ROWS: f64 = 1000.0;

pub fn spare_rows_past_limits(node: Node) -> Node {
    node.rewrite(&mut |node| limit_first(&node).unwrap_or(node))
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
    let mut hides_a_join = false;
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
                hides_a_join |= is_shared && !test.reads().is_disjoint(&outer);
                // It must fail again, or a row would be missing. In a `CASE`, its terms cannot be put in another order.
                let again = scalar::when(test.clone(), scalar::boolean(true), scalar::boolean(false));
                later.push(Operator::Filter(vec![again]));
                tests.push(scalar::call(HOLDS_OR_FAILS, vec![test], Boolean));
            }
        }
    }
    // So it would be without a range, or an `OR` of keys. A key beside them may have few values.
    if hides_a_join && !is_short(source) {
        return None;
    }
    let first = Node { operator, inputs: [&[source.clone().filter(tests)], &limit.inputs[1..]].concat() };
    // A computed limit becomes a join, below which the later conditions would move.
    let first = if first.inputs.len() > 1 { first.behind_barrier() } else { first };
    Some(later.into_iter().fold(first, Node::under).limit(skip, None))
}

fn is_zero(count: Column, counts: &Node) -> bool {
    matches!(&counts.operator, Operator::Map(values) if values.contains(&(count, scalar::bigint(0))))
}

/// Every node is asked, since the estimates of filters can be far too low.
fn is_short(source: &Node) -> bool {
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
