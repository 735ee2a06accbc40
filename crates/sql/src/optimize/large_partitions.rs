//! Rewrites windows over few, large partitions, each of which would be sorted by a single task.
//!
//! - An aggregate of the whole partition needs no sort. It is computed by grouping, and joined back.
//! - A running total or a rank is computed within ranges of the order's first key, which many tasks
//!   can share. What the earlier ranges add to it comes from a summary with one row for each range.

use arrow::datatypes::DataType;
use crossdock_expression::aggregate::NEVER_CARRIES_DIGITS;
use crossdock_plan::{
    AggregateCall, BinaryOperator, Expression, Frame, FrameBound, FrameUnits, Literal, Numeric, SortKey,
    WindowCall, WindowFunction,
};
use datafusion_common::ScalarValue;

use super::two_passes::{self, MIN_ROWS, Rewriter};
use crate::tree::{Column, Node, Operator, Tree, depends_on_order, scalar};
use crate::typing::digits;

/// With smaller partitions, grouping and joining cost as much as the sort.
const MIN_ROWS_TO_GROUP: f64 = 16.0;

/// A partition is cut into ranges if it has this many rows, and too few others to keep the cores busy.
const MIN_ROWS_TO_CUT: f64 = 250_000.0;
const MAX_PARTITIONS_TO_CUT: f64 = 64.0;

fn is_window(operator: &Operator) -> bool {
    matches!(operator, Operator::Window { .. })
}

pub fn group_whole_partitions(tree: &mut Tree) {
    two_passes::rewrite(tree, is_window, |node, rewriter| {
        node.rewrite(&mut |mut node| grouped(&mut node, rewriter).unwrap_or(node))
    });
}

pub fn cut_into_ranges(tree: &mut Tree) {
    two_passes::rewrite(tree, is_window, |node, rewriter| cut_all(node, false, rewriter));
}

fn is_volatile(call: &AggregateCall) -> bool {
    call.arguments.iter().chain(&call.filter).any(Expression::is_volatile)
}

fn covers_partition(frame: &Frame, order: &[SortKey]) -> bool {
    let all_are_peers = order.is_empty() && frame.units != FrameUnits::Rows;
    frame.start == FrameBound::Unbounded
        && frame.exclusion.is_none()
        && (frame.end == FrameBound::Unbounded || (frame.end == FrameBound::CurrentRow && all_are_peers))
}

/// The replacement of a window whose calls all aggregate whole partitions.
fn grouped(node: &mut Node, rewriter: &mut Rewriter) -> Option<Node> {
    let Operator::Window { partition, order, calls } = &node.operator else { return None };
    let whole = |(result, window): &(Column, WindowCall)| match &window.function {
        WindowFunction::Aggregate(call)
            if covers_partition(&window.frame, order)
                && call.order.is_empty()
                && !depends_on_order(call)
                && !is_volatile(call) =>
        {
            Some((*result, call.clone()))
        }
        _ => None,
    };
    let calls = calls.iter().map(whole).collect::<Option<Vec<_>>>()?;
    let (rows, partitions) = rewriter.measure(&node.inputs[0], partition)?;
    if rows < MIN_ROWS || partitions * MIN_ROWS_TO_GROUP > rows {
        return None;
    }
    let mut input = node.inputs[0].take();
    rewriter.make_repeatable(&mut input);
    let again = rewriter.read_again(&input);
    let keys = again.columns(partition);
    let mut totals = again.node.aggregate(&keys, calls);
    totals.operator.rename(&again.renamed);
    Some(rewriter.join_on(input, partition, totals, &keys))
}

/// `is_filtered` says whether the node's rows go straight to a filter.
fn cut_all(mut node: Node, is_filtered: bool, rewriter: &mut Rewriter) -> Node {
    let below_is_filtered = match node.operator {
        Operator::Filter(_) => true,
        Operator::Map(_) => is_filtered,
        _ => false,
    };
    node = node.map_inputs(|input| cut_all(input, below_is_filtered, rewriter));
    cut(&mut node, is_filtered, rewriter).unwrap_or(node)
}

/// How one call's result is put together from its own range and the summary.
struct Split {
    /// What a whole range adds.
    of_range: AggregateCall,
    /// The aggregate that combines those.
    combiner: &'static str,
    /// If not, the frame is the whole partition.
    is_running: bool,
}

impl Split {
    fn of(window: &WindowCall, order: &[SortKey]) -> Option<Self> {
        let call = match &window.function {
            WindowFunction::Positional { function, .. } if function == "row_number" || function == "rank" => {
                let of_range = scalar::aggregate("count", Vec::new(), DataType::Int64);
                return Some(Self { of_range, combiner: "sum", is_running: true });
            }
            WindowFunction::Aggregate(call)
                if !call.distinct && call.order.is_empty() && !is_volatile(call) =>
            {
                call
            }
            _ => return None,
        };
        // The sum of a range must neither be rounded nor overflow.
        let is_narrow =
            |value: &Expression| digits(&value.data_type).is_some_and(|(all, _)| all <= NEVER_CARRIES_DIGITS);
        let combiner = match call.function.as_str() {
            "count" => "sum",
            "sum" if is_narrow(&call.arguments[0]) || Numeric::of(&call.data_type).is_some() => "sum",
            "min" if call.data_type.is_primitive() => "min",
            "max" if call.data_type.is_primitive() => "max",
            _ => return None,
        };
        let is_running = matches!(
            window.frame,
            Frame { start: FrameBound::Unbounded, end: FrameBound::CurrentRow, exclusion: None, .. }
        );
        (is_running || covers_partition(&window.frame, order)).then(|| Self {
            of_range: call.clone(),
            combiner,
            is_running,
        })
    }

    /// Combines the ranges before the current one, or all of them.
    fn over_ranges(&self, of_range: Expression) -> WindowCall {
        let previous = FrameBound::Preceding(Literal(ScalarValue::UInt64(Some(1))));
        let end = if self.is_running { previous } else { FrameBound::Unbounded };
        let data_type = of_range.data_type.clone();
        WindowCall {
            function: WindowFunction::Aggregate(scalar::aggregate(self.combiner, vec![of_range], data_type)),
            frame: Frame { units: FrameUnits::Rows, start: FrameBound::Unbounded, end, exclusion: None },
        }
    }

    /// Either part is null if it has no values.
    fn combine(&self, earlier: Expression, own: Expression) -> Expression {
        let data_type = own.data_type.clone();
        let operands = vec![earlier.clone(), own.clone()];
        match self.combiner {
            "min" => scalar::call("least", operands, data_type),
            "max" => scalar::call("greatest", operands, data_type),
            _ => {
                let sum = scalar::arithmetic(earlier.clone(), BinaryOperator::Add, own.clone());
                scalar::call("coalesce", vec![sum, own, earlier], data_type)
            }
        }
    }
}

/// The replacement of a window whose calls can all be split.
fn cut(node: &mut Node, is_filtered: bool, rewriter: &mut Rewriter) -> Option<Node> {
    let Operator::Window { partition, order, calls } = &node.operator else { return None };
    let splits = calls.iter().map(|(_, window)| Split::of(window, order)).collect::<Option<Vec<_>>>()?;
    // A filter on a rank is better served by dropping rows before they are sorted.
    let only_ranks =
        calls.iter().all(|(_, window)| matches!(window.function, WindowFunction::Positional { .. }));
    if (is_filtered && only_ranks) || !splits.iter().any(|split| split.is_running) {
        return None;
    }
    let first_key = *order.first()?;
    let (rows, partitions) = rewriter.measure(&node.inputs[0], partition)?;
    if partitions > MAX_PARTITIONS_TO_CUT || rows < partitions * MIN_ROWS_TO_CUT {
        return None;
    }
    let bucket =
        rewriter.bucket(&rewriter.tree.columns.value(Column(first_key.column)), rows / partitions)?;
    let mut input = node.inputs[0].take();
    rewriter.make_repeatable(&mut input);
    let range = rewriter.tree.columns.compute(&mut input, [bucket])[0];
    let again = rewriter.read_again(&input);

    let columns = &mut rewriter.tree.columns;
    let mut of_ranges = Vec::new();
    let mut over_ranges = Vec::new();
    let mut within_range = Vec::new();
    let mut results = Vec::new();
    for ((result, window), split) in calls.iter().zip(&splits) {
        let [of_range, earlier, own] = [(); 3].map(|()| columns.add_like(*result));
        of_ranges.push((of_range, split.of_range.clone()));
        over_ranges.push((earlier, split.over_ranges(columns.value(of_range))));
        let mut value = columns.value(earlier);
        if split.is_running {
            within_range.push((own, window.clone()));
            value = split.combine(value, columns.value(own));
        }
        results.push((*result, value));
    }
    let keys = [partition, &[range][..]].concat();
    let summary_keys = again.columns(&keys);
    let summary_window = Operator::Window {
        partition: again.columns(partition),
        order: vec![SortKey { column: again.renamed[&range].0, ..first_key }],
        calls: over_ranges,
    };
    let mut summary = again.node.aggregate(&summary_keys, of_ranges);
    summary.operator.rename(&again.renamed);
    let ranges =
        input.under(Operator::Window { partition: keys.clone(), order: order.clone(), calls: within_range });
    Some(rewriter.join_on(ranges, &keys, summary.under(summary_window), &summary_keys).map(results))
}
