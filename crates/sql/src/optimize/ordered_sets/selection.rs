//! Finds the percentiles of large groups by selection, in two passes that use every core.
//!
//! The first pass counts each group's values in ranges. From those counts it is known which range
//! holds a percentile, and how many values come before that range. The second pass keeps only the rows
//! in such ranges, and only they are sorted. Percentiles of different values are found apart, and joined.

use arrow::datatypes::DataType::{Float64, Int64};
use crossdock_expression::RANK_MARGIN;
use crossdock_plan::BinaryOperator::{Add, GreaterOrEqual, LessOrEqual, Multiply, Subtract};
use crossdock_plan::{Expression, ExpressionKind, FrameBound, SortKey};

use super::{Input, Ranking, arithmetic, by_sorting, float, fraction, take_value};
use crate::optimize::two_passes::{MIN_ROWS, Rewriter};
use crate::sugar::partial::{Calls, can_combine};
use crate::tree::{Column, Columns, Node, Operator, scalar};

/// In smaller groups, the ranges would be hardly fewer than the rows.
const MIN_GROUP_ROWS: f64 = 500.0;

/// If values repeat this often, counting each one is as good as counting ranges, and takes one pass.
const ROWS_FOR_EACH_VALUE: f64 = 16.0;

/// Each value costs two passes over the input.
const MAX_VALUES: usize = 8;

/// The percentiles of one value in one direction.
struct Branch {
    value: Expression,
    descending: bool,
    calls: Calls,
    /// `None` if it is found by sorting after all.
    bucket: Option<Expression>,
}

/// The replacement of an aggregation, if its groups are large and one pass would sort too much.
pub(super) fn select(node: &mut Node, rewriter: &mut Rewriter) -> Option<Node> {
    let Operator::Aggregate { keys, calls } = &node.operator else { return None };
    let (mut branches, others) = by_value(calls);
    if !(1..=MAX_VALUES).contains(&branches.len()) || branches.iter().any(|branch| branch.value.is_volatile())
    {
        return None;
    }
    let (rows, groups) = rewriter.measure(&node.inputs[0], keys)?;
    if rows < MIN_ROWS || rows < groups * MIN_GROUP_ROWS {
        return None;
    }
    for branch in &mut branches {
        let values = groups * rewriter.estimator.columns.of(&branch.value, rows).domain;
        if values * ROWS_FOR_EACH_VALUE > rows {
            branch.bucket = rewriter.bucket(&branch.value, rows / groups);
        }
    }
    if matches!(&branches[..], [Branch { bucket: None, .. }])
        && others.iter().all(|(_, call)| can_combine(call))
    {
        return None;
    }
    let mut input = node.inputs[0].take();
    rewriter.make_repeatable(&mut input);
    let mut parts: Vec<_> =
        branches.into_iter().map(|branch| branch.plan(input.clone(), keys, rewriter)).collect();
    if !others.is_empty() {
        parts.push(by_sorting(input.aggregate(keys, others), &mut rewriter.tree.columns));
    }
    let results: Vec<_> = calls.iter().map(|(result, _)| *result).collect();
    parts.into_iter().reduce(|joined, mut part| {
        // Every part has every group. All but the first need columns of their own, apart from the results.
        let own = part.defined().into_iter().filter(|column| !results.contains(column));
        let renamed = own.map(|column| (column, rewriter.tree.columns.add_like(column))).collect();
        part.for_each_operator(&mut |operator| operator.rename(&renamed));
        let part_keys: Vec<_> = keys.iter().map(|key| renamed[key]).collect();
        rewriter.join_on(joined, keys, part, &part_keys)
    })
}

/// Also returns the calls that are not percentiles.
fn by_value(calls: &Calls) -> (Vec<Branch>, Calls) {
    let mut branches: Vec<Branch> = Vec::new();
    let mut others = Calls::new();
    for (result, call) in calls {
        let mut call = call.clone();
        if call.distinct || fraction(&call).is_none() {
            others.push((*result, call));
            continue;
        }
        let (value, descending) = take_value(&mut call);
        call.arguments[0] = value.clone();
        match branches.iter_mut().find(|branch| branch.value == value && branch.descending == descending) {
            Some(branch) => branch.calls.push((*result, call)),
            None => branches.push(Branch { value, descending, calls: vec![(*result, call)], bucket: None }),
        }
    }
    (branches, others)
}

/// The ranges that hold a percentile.
struct WantedRanges {
    node: Node,
    /// How many values of the group lie in earlier ranges.
    before: Column,
    total: Column,
}

impl Branch {
    fn plan(mut self, mut input: Node, keys: &[Column], rewriter: &mut Rewriter) -> Node {
        let Some(bucket) = self.bucket.take() else {
            return by_sorting(input.aggregate(keys, self.calls), &mut rewriter.tree.columns);
        };
        let computed = rewriter.tree.columns.compute(&mut input, [self.value.clone(), bucket]);
        let (value, range) = (computed[0], computed[1]);
        let range_keys = [keys, &[range]].concat();
        let again = rewriter.read_again(&input);
        let summary_keys = again.columns(&range_keys);
        let wanted = self.wanted_ranges(again.node, &summary_keys, &mut rewriter.tree.columns);
        let input = rewriter.join_on(input, &range_keys, wanted.node, &summary_keys);

        let columns = &mut rewriter.tree.columns;
        let weight = columns.add(Int64);
        let count = scalar::aggregate("count", vec![columns.value(value)], Int64);
        let merged_keys = [&range_keys[..], &[wanted.before, wanted.total, value]].concat();
        let mut input = input.aggregate(&merged_keys, vec![(weight, count)]);
        let mut rows = Input { weight: Some(weight), ..Input::new(&mut input, keys, columns) };
        let order = SortKey { column: value.0, descending: self.descending, nulls_first: false };
        let [within] = rows.count_values(range_keys, vec![order], value, [FrameBound::CurrentRow]);
        let operands = rows.columns.values(&[wanted.before, within]);
        let number = Expression { kind: ExpressionKind::Binary(Add), operands, data_type: Int64 };
        let number = rows.columns.compute(rows.input, [number])[0];
        let value = rows.columns.value(value);
        rows.ranked.push(((value.clone(), self.descending), Ranking { order, number, count: wanted.total }));
        for (_, call) in &mut self.calls {
            call.arguments[0] = value.clone();
            let fraction = fraction(call).expect("a branch has only percentiles");
            rows.narrow_percentile(call, float(fraction));
        }
        input.aggregate(keys, self.calls)
    }

    /// The last of `range_keys` is the range, which is null for a null. A group of nothing but nulls
    /// keeps that range, and so still has a row.
    fn wanted_ranges(&self, input: Node, range_keys: &[Column], columns: &mut Columns) -> WantedRanges {
        let (&range, keys) = range_keys.split_last().expect("the range is a key");
        let count = columns.add(Int64);
        let call = scalar::aggregate("count", vec![columns.value(range)], Int64);
        let mut node = input.aggregate(range_keys, vec![(count, call)]);
        let order = SortKey { column: range.0, descending: self.descending, nulls_first: false };
        let mut ranges = Input { weight: Some(count), ..Input::new(&mut node, keys, columns) };
        let ends = [FrameBound::CurrentRow, FrameBound::Unbounded];
        let [through, total] = ranges.count_values(keys.to_vec(), vec![order], range, ends);
        let operands = columns.values(&[through, count]);
        let before = Expression { kind: ExpressionKind::Binary(Subtract), operands, data_type: Int64 };
        let before = columns.compute(&mut node, [before])[0];

        let as_float = |column| scalar::cast(columns.value(column), &Float64);
        let holds = |fraction: f64| {
            let rank = |margin| {
                arithmetic(arithmetic(as_float(total), Multiply, float(fraction)), Add, float(margin))
            };
            scalar::all([
                Expression::predicate(as_float(before), LessOrEqual, rank(RANK_MARGIN)),
                Expression::predicate(as_float(through), GreaterOrEqual, rank(-RANK_MARGIN)),
            ])
        };
        let holds_any = scalar::any(self.calls.iter().filter_map(|(_, call)| fraction(call)).map(holds));
        let has_values = scalar::is_not_null(columns.value(range));
        let is_needed = scalar::any([has_values, scalar::at_most(columns.value(total), 0)]);
        WantedRanges { node: node.filter(vec![holds_any, is_needed]), before, total }
    }
}
