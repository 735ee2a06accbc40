//! Lets percentiles and `mode` work on groups of any size.
//!
//! As aggregates they keep every row of a group in memory. A window, which can spill, finds the
//! one or two rows that decide the result, and the aggregate then sees only those. Equal values are
//! counted first, so the window sorts each only once. Large groups are not sorted at all: see `selection`.

mod selection;

use arrow::datatypes::DataType::{self, Float64, Int64};
use crossdock_expression::{NEAR_FRACTION, fold};
use crossdock_plan::BinaryOperator::{self, Greater, GreaterOrEqual, LessOrEqual, Multiply, Subtract};
use crossdock_plan::{
    AggregateCall, Expression, ExpressionKind, Frame, FrameBound, FrameUnits, SortKey, WindowCall,
    WindowFunction, is_number,
};
use datafusion_common::ScalarValue;
use itertools::Itertools;

use super::two_passes::{self, Rewriter};
use crate::sugar::partial::{Calls, Levels, can_combine};
use crate::tree::{Column, Columns, Node, Operator, Tree, ranking, scalar};
use crate::typing::is_compound;

pub(super) const ORDERED_SETS: [&str; 4] = ["median", "mode", "percentile_cont", "percentile_disc"];

/// A list of up to this many constant fractions becomes a call for each, which need not sort a large group.
const MAX_FRACTIONS: usize = 128;

pub fn find_deciding_rows(tree: &mut Tree) {
    let is_concerned = |operator: &Operator| {
        let is_ordered_set = |call: &AggregateCall| ORDERED_SETS.contains(&call.function.as_str());
        match operator {
            Operator::Aggregate { calls, .. } => calls.iter().any(|(_, call)| is_ordered_set(call)),
            Operator::Window { calls, .. } => calls
                .iter()
                .any(|(_, window)| matches!(&window.function, WindowFunction::Aggregate(call) if is_ordered_set(call))),
            _ => false,
        }
    };
    two_passes::rewrite(tree, is_concerned, |node, rewriter| {
        node.rewrite(&mut |node| rewrite(node, rewriter))
    });
}

fn rewrite(mut node: Node, rewriter: &mut Rewriter) -> Node {
    match &mut node.operator {
        Operator::Aggregate { calls, .. } => {
            let lists = split_lists(calls, &mut rewriter.tree.columns);
            let selected = selection::select(&mut node, rewriter);
            selected.unwrap_or_else(|| by_sorting(node, &mut rewriter.tree.columns)).map(lists)
        }
        Operator::Window { partition: keys, calls, .. } => {
            let mut rows = Input::new(&mut node.inputs[0], keys, &mut rewriter.tree.columns);
            for call in calls.iter_mut().filter_map(|(_, window)| of_whole_partition(window)) {
                if let Some(fraction) = fraction(call) {
                    rows.narrow_percentile(call, float(fraction));
                    // A window's call is never descending, and ranks its own values.
                    call.order.clear();
                } else if has_list_of_fractions(call) {
                    rows.narrow_percentiles(call);
                }
            }
            node
        }
        _ => node,
    }
}

/// Rewrites an aggregation so that all its rows, or all their distinct values, are sorted.
fn by_sorting(mut node: Node, columns: &mut Columns) -> Node {
    let Operator::Aggregate { keys, calls } = &mut node.operator else { return node };
    let mut rows = Input::new(&mut node.inputs[0], keys, columns);
    let results = rows.merge_equal_values(calls).unwrap_or_default();
    for (_, call) in calls.iter_mut().filter(|(_, call)| !call.distinct) {
        match fraction(call) {
            Some(fraction) => rows.narrow_percentile(call, float(fraction)),
            None if has_computed_fraction(call) => rows.narrow_computed_percentile(call),
            None if has_list_of_fractions(call) => rows.narrow_percentiles(call),
            None if call.function == "mode" => rows.replace_mode(call),
            None => {}
        }
    }
    node.map(results)
}

fn of_whole_partition(window: &mut WindowCall) -> Option<&mut AggregateCall> {
    let Frame { start: FrameBound::Unbounded, end: FrameBound::Unbounded, exclusion: None, .. } =
        window.frame
    else {
        return None;
    };
    match &mut window.function {
        WindowFunction::Aggregate(call) if !call.distinct => Some(call),
        _ => None,
    }
}

/// Replaces each percentile of a list of fractions by a call for each. Returns how to make the lists.
fn split_lists(calls: &mut Vec<(Column, AggregateCall)>, columns: &mut Columns) -> Vec<(Column, Expression)> {
    let mut lists = Vec::new();
    for (result, call) in std::mem::take(calls) {
        let Some(parts) = call_for_each_fraction(&call) else {
            calls.push((result, call));
            continue;
        };
        let mut values = Vec::new();
        for part in parts {
            let column = columns.add(part.data_type.clone());
            values.push(columns.value(column));
            calls.push((column, part));
        }
        let has_rows = scalar::is_not_null(values[0].clone());
        let list = scalar::call("make_array", values, call.data_type.clone());
        lists.push((result, scalar::when(has_rows, list, scalar::null(&call.data_type))));
    }
    lists
}

fn call_for_each_fraction(call: &AggregateCall) -> Option<Vec<AggregateCall>> {
    let ([value, fractions], DataType::List(element)) = (&call.arguments[..], &call.data_type) else {
        return None;
    };
    let ExpressionKind::Literal(fractions) = fold(fractions).kind else { return None };
    let is_repeatable = !value.is_volatile() && !call.filter.as_ref().is_some_and(Expression::is_volatile);
    let fractions =
        fractions.elements().filter(|list| is_repeatable && (1..=MAX_FRACTIONS).contains(&list.len()))?;
    let part = |position| {
        let literal = Expression::literal(ScalarValue::try_from_array(&fractions, position).ok()?);
        let (arguments, data_type) = (vec![value.clone(), literal], element.data_type().clone());
        Some(AggregateCall { arguments, data_type, ..call.clone() }).filter(|part| fraction(part).is_some())
    };
    (0..fractions.len()).map(part).collect()
}

/// That of a percentile, if it is one valid constant.
fn fraction(call: &AggregateCall) -> Option<f64> {
    match (call.function.as_str(), call.arguments.get(1)) {
        ("median", None) => Some(0.5),
        ("percentile_cont" | "percentile_disc", Some(fraction)) if fraction.data_type.is_numeric() => {
            let fraction = fold(&scalar::cast(fraction.clone(), &Float64));
            f64::try_from(fraction.as_literal()?.clone())
                .ok()
                .filter(|fraction| (0.0..=1.0).contains(fraction))
        }
        _ => None,
    }
}

fn has_computed_fraction(call: &AggregateCall) -> bool {
    matches!((call.function.as_str(), &call.arguments[..]), ("percentile_cont" | "percentile_disc", [_, fraction])
        if fraction.data_type.is_numeric() && !fraction.is_volatile())
}

fn has_list_of_fractions(call: &AggregateCall) -> bool {
    let is_list = |of: &DataType| matches!(of, DataType::List(element) if !is_compound(element.data_type()));
    matches!((call.function.as_str(), &call.arguments[..]), ("percentile_cont" | "percentile_disc", [_, fractions])
        if is_list(&fractions.data_type) && !fractions.is_volatile())
}

struct Input<'a> {
    input: &'a mut Node,
    keys: &'a [Column],
    columns: &'a mut Columns,
    /// The values and directions that rows have been numbered by.
    ranked: Vec<((Expression, bool), Ranking)>,
    /// How many values a row stands for, once equal ones are merged.
    weight: Option<Column>,
}

#[derive(Clone, Copy)]
struct Ranking {
    order: SortKey,
    /// Of the last value that the row stands for, from 1.
    number: Column,
    count: Column,
}

/// These calls ignore nulls, so a null can stand for a row that the filter rejects.
fn take_value(call: &mut AggregateCall) -> (Expression, bool) {
    let (value, descending) =
        (call.arguments[0].clone(), call.order.first().is_some_and(|key| key.descending));
    let otherwise = scalar::null(&value.data_type);
    (
        call.filter
            .take()
            .into_iter()
            .fold(value, |value, filter| scalar::when(filter, value, otherwise.clone())),
        descending,
    )
}

impl<'a> Input<'a> {
    fn new(input: &'a mut Node, keys: &'a [Column], columns: &'a mut Columns) -> Self {
        Self { input, keys, columns, ranked: Vec::new(), weight: None }
    }

    /// Groups the input by the value of its percentiles and modes too, if they have just one and the other calls can be
    /// combined from parts. Returns how to compute the results of those others.
    fn merge_equal_values(&mut self, calls: &mut Calls) -> Option<Vec<(Column, Expression)>> {
        let is_percentile =
            |call: &AggregateCall| !call.distinct && (fraction(call).is_some() || call.function == "mode");
        let others = calls.iter().filter(|(_, call)| !can_combine(call));
        let values = others.map(|(_, call)| is_percentile(call).then(|| take_value(&mut call.clone()).0));
        let value = values.dedup().exactly_one().ok()??;
        if value.is_volatile() || value.data_type.is_nested() && !is_number(&value.data_type) {
            return None;
        }
        let mut levels =
            Levels::of(calls.extract_if(.., |(_, call)| can_combine(call)).collect(), self.columns);
        let (value, weight) = (self.columns.compute(self.input, [value])[0], self.columns.add(Int64));
        levels.parts.push((weight, scalar::aggregate("count", vec![self.columns.value(value)], Int64)));
        *self.input = self.input.take().aggregate(&[self.keys, &[value]].concat(), levels.parts);
        for (_, call) in calls.iter_mut() {
            (call.arguments[0], call.filter) = (self.columns.value(value), None);
        }
        calls.extend(levels.totals);
        self.weight = Some(weight);
        Some(levels.results)
    }

    fn order_by(&mut self, (value, descending): (Expression, bool)) -> SortKey {
        SortKey { column: self.columns.compute(self.input, [value])[0].0, descending, nulls_first: false }
    }

    /// Counts the values from the start of the partition to each of `ends`.
    fn count_values<const ENDS: usize>(
        &mut self,
        partition: Vec<Column>,
        order: Vec<SortKey>,
        value: Column,
        ends: [FrameBound; ENDS],
    ) -> [Column; ENDS] {
        let (function, counted) = self.weight.map_or(("count", value), |weight| ("sum", weight));
        let function =
            WindowFunction::Aggregate(scalar::aggregate(function, vec![self.columns.value(counted)], Int64));
        let calls = ends.map(|end| {
            // Nulls come last, so the row's number is the count, and far cheaper.
            let is_number = end == FrameBound::CurrentRow && self.weight.is_none();
            let function = if is_number { ranking("row_number") } else { function.clone() };
            let frame = Frame { units: FrameUnits::Rows, start: FrameBound::Unbounded, end, exclusion: None };
            (self.columns.add(Int64), WindowCall { function, frame })
        });
        let counts = calls.each_ref().map(|(count, _)| *count);
        *self.input = self.input.take().under(Operator::Window { partition, order, calls: calls.into() });
        counts
    }

    fn rank(&mut self, by: (Expression, bool)) -> Ranking {
        if let Some((_, ranking)) = self.ranked.iter().find(|(other, _)| *other == by && !by.0.is_volatile())
        {
            return *ranking;
        }
        let order = self.order_by(by.clone());
        let ends = [FrameBound::CurrentRow, FrameBound::Unbounded];
        let [number, count] = self.count_values(self.keys.to_vec(), vec![order], Column(order.column), ends);
        let ranking = Ranking { order, number, count };
        self.ranked.push((by, ranking));
        ranking
    }

    /// A fraction that is null or out of range still reaches the call, with the group's first rows.
    fn narrow_computed_percentile(&mut self, call: &mut AggregateCall) {
        let fraction = scalar::cast(call.arguments[1].clone(), &Float64);
        let bounded = |operator, bound| Expression::predicate(fraction.clone(), operator, float(bound));
        let is_valid = scalar::all([bounded(GreaterOrEqual, 0.0), bounded(LessOrEqual, 1.0)]);
        self.narrow_percentile(call, scalar::when(is_valid.clone(), fraction.clone(), float(0.0)));
        call.arguments[1] = scalar::when(is_valid, call.arguments[1].clone(), fraction);
    }

    /// The call is given only the rows near its fractions, each with its number and the count of all. The
    /// first row always reaches it, and alone carries the fractions.
    fn narrow_percentiles(&mut self, call: &mut AggregateCall) {
        let Ranking { order, number, count } = self.rank(take_value(call));
        let [value, number, count] = [Column(order.column), number, count].map(|of| self.columns.value(of));
        let fractions = scalar::cast(call.arguments[1].clone(), &DataType::new_list(Float64, true));
        let is_first = scalar::equal(number.clone(), scalar::bigint(1));
        let operands = vec![fractions.clone(), number.clone(), count.clone()];
        let is_near = scalar::call(NEAR_FRACTION, operands, DataType::Boolean);
        let otherwise = scalar::null(&fractions.data_type);
        call.arguments = vec![value, scalar::when(is_first.clone(), fractions, otherwise), number, count];
        call.filter = Some(scalar::any([is_first, is_near]));
        call.order.clear();
    }

    fn narrow_percentile(&mut self, call: &mut AggregateCall, fraction: Expression) {
        let Ranking { order, number, count } = self.rank(take_value(call));
        let [number, count] =
            [number, count].map(|column| scalar::cast(self.columns.value(column), &Float64));
        let index = arithmetic(number, Subtract, float(1.0));
        // The result is the row at this index, or lies between it and the next.
        let (first, share) = if call.function == "percentile_disc" {
            let rows = scalar::call("ceil", vec![arithmetic(count, Multiply, fraction)], Float64);
            (arithmetic(rows, Subtract, float(1.0)), float(0.0))
        } else {
            call.function = "percentile_cont".to_owned();
            let position = arithmetic(arithmetic(count, Subtract, float(1.0)), Multiply, fraction);
            let first = scalar::call("floor", vec![position.clone()], Float64);
            (first.clone(), arithmetic(position, Subtract, first))
        };
        // How far past that index the last and the first of the row's values are.
        let weight =
            self.weight.map_or(float(1.0), |weight| scalar::cast(self.columns.value(weight), &Float64));
        let end = arithmetic(index, Subtract, first);
        let start = arithmetic(end.clone(), Subtract, arithmetic(weight, Subtract, float(1.0)));
        let holds = |least_end, most_start| {
            let end = Expression::predicate(end.clone(), GreaterOrEqual, float(least_end));
            scalar::all([end, Expression::predicate(start.clone(), LessOrEqual, float(most_start))])
        };
        let mut value = self.columns.value(Column(order.column));
        if self.weight.is_some() && value.data_type.is_floating() && call.function == "percentile_cont" {
            // Between two equal values lies that value, but between two infinities lies NaN.
            let is_between =
                scalar::all([holds(1.0, 0.0), Expression::predicate(share.clone(), Greater, float(0.0))]);
            value = scalar::cast(value, &Float64);
            let between =
                arithmetic(value.clone(), Subtract, arithmetic(value.clone(), Subtract, value.clone()));
            value = scalar::when(is_between, between, value);
        }
        (call.arguments, call.order, call.filter) = (vec![value, share], vec![order], Some(holds(0.0, 1.0)));
    }

    /// Nulls count for nothing, so one comes first only if there is nothing else.
    fn replace_mode(&mut self, call: &mut AggregateCall) {
        let order = self.order_by(take_value(call));
        let value = Column(order.column);
        let partition = self.keys.iter().copied().filter(|&key| key != value).chain([value]).collect();
        let [count] = self.count_values(partition, Vec::new(), value, [FrameBound::Unbounded]);
        *call = AggregateCall {
            order: vec![SortKey { column: count.0, descending: true, nulls_first: false }, order],
            ..scalar::aggregate("first_value", vec![self.columns.value(value)], call.data_type.clone())
        };
    }
}

fn float(value: f64) -> Expression {
    Expression::literal(ScalarValue::Float64(Some(value)))
}

fn arithmetic(left: Expression, operator: BinaryOperator, right: Expression) -> Expression {
    Expression { kind: ExpressionKind::Binary(operator), operands: vec![left, right], data_type: Float64 }
}
