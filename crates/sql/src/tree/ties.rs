//! Makes the copies of a subtree choose alike among tied rows.
//!
//! Rows with several readers are computed once. That cannot be done while they depend on an enclosing
//! query or on a recursion's round, so each reader gets a copy. Wherever an order picks rows, it is
//! then extended by every column that matters, and only rows that no reader can tell apart still tie.

use crossdock_plan::{
    Exclusion, Expression, Frame, FrameBound, FrameUnits, SortKey, WindowCall, WindowFunction,
};
use itertools::Itertools;

use super::{Column, ColumnSet, Columns, Node, Operator, Source, ascending, depends_on_order, numbering};

impl Node {
    /// Returns whether every copy will now give the same values in `results`. If not, nothing is changed.
    #[must_use]
    pub fn settle_ties(&mut self, results: &[Column], columns: &Columns) -> bool {
        if !self.can_settle_ties() {
            return false;
        }
        let read: ColumnSet =
            self.nodes().flat_map(|node| node.operator.reads()).chain(results.iter().copied()).collect();
        *self = self.take().rewrite(&mut |node| settled(node, &read, columns));
        true
    }

    pub fn can_settle_ties(&self) -> bool {
        !self.nodes().any(|node| is_left_to_chance(&node.operator))
    }
}

/// Whether a call goes by the places of rows alone, so that it can be given any order that they are in.
pub fn counts_rows(call: &WindowCall) -> bool {
    picks_among_ties(call) && !needs_peers(call)
}

/// Whether a call goes by the order in which rows reach its window, and is never rewritten to sort them first.
pub fn follows_arrival(call: &WindowCall) -> bool {
    picks_among_ties(call) && !matches!(&call.function, WindowFunction::Aggregate(call) if call.distinct)
}

fn is_left_to_chance(operator: &Operator) -> bool {
    let is_beyond_help = |(_, call): &(Column, WindowCall)| {
        picks_among_ties(call) && needs_peers(call) && !takes_last_peer(call)
    };
    matches!(operator, Operator::Window { calls, .. } if calls.iter().any(is_beyond_help))
        || operator.expressions().into_iter().any(Expression::is_volatile)
}

fn is_whole(frame: &Frame) -> bool {
    frame.start == FrameBound::Unbounded && frame.end == FrameBound::Unbounded
}

/// Whether a call's results depend on the order of rows that tie.
pub fn picks_among_ties(call: &WindowCall) -> bool {
    match &call.function {
        WindowFunction::Positional { function, .. } => {
            !["rank", "dense_rank", "percent_rank", "cume_dist"].contains(&function.as_str())
        }
        WindowFunction::Aggregate(aggregate) => {
            depends_on_order(aggregate) || (call.frame.units == FrameUnits::Rows && !is_whole(&call.frame))
        }
    }
}

/// Whether a longer order would change the call's meaning.
fn needs_peers(call: &WindowCall) -> bool {
    let frame = &call.frame;
    let is_from_start = frame.start == FrameBound::Unbounded;
    match &call.function {
        WindowFunction::Positional { function, .. } if !function.ends_with("_value") => false,
        WindowFunction::Positional { function, .. }
            if function == "first_value" && is_from_start && frame.end == FrameBound::CurrentRow =>
        {
            false
        }
        _ => {
            matches!(frame.exclusion, Some(Exclusion::Group | Exclusion::Ties))
                || !(is_whole(frame) || frame.units == FrameUnits::Rows)
        }
    }
}

/// Whether a call gives the last of a row's peers, as `last_value` does by default. They can be its partition instead.
fn takes_last_peer(call: &WindowCall) -> bool {
    matches!(&call.function, WindowFunction::Positional { function, ignore_nulls: false, .. } if function == "last_value")
        && call.frame.units != FrameUnits::Rows
        && call.frame.end == FrameBound::CurrentRow
        && call.frame.exclusion.is_none()
}

fn is_round(node: &Node) -> bool {
    node.nodes().all(|node| {
        matches!(node.operator, Operator::Filter(_) | Operator::Read { source: Source::PreviousRound, .. })
    })
}

/// Whether `node` is sorted by the numbers that a recursion or a window has given its rows.
fn has_no_ties(node: &Node, columns: &Columns) -> bool {
    let Some(first) = node.order().first().map(|key| Column(key.column)) else { return false };
    let passes_rows = |node: &Node| {
        matches!(
            node.operator,
            Operator::Map(_) | Operator::Filter(_) | Operator::Sort(_) | Operator::Limit { .. }
        )
    };
    match node.nodes().find(|node| !passes_rows(node)).map(|node| &node.operator) {
        Some(Operator::Recursion { ordinal, .. }) => *ordinal == Some(first),
        Some(Operator::Read { .. }) => node.order().len() == 1 && columns.is_ordinal(first),
        Some(Operator::Window { partition, calls, .. }) => {
            partition.is_empty() && calls.contains(&(first, numbering("row_number")))
        }
        _ => false,
    }
}

fn settled(mut node: Node, read: &ColumnSet, columns: &Columns) -> Node {
    let total = |order: &[SortKey], input: &Node| -> Vec<SortKey> {
        let rest = input.visible().into_iter().filter(|column| read.contains(column));
        order.iter().copied().chain(rest.map(ascending)).unique_by(|key| key.column).collect()
    };
    let settle = |input: &mut Node| {
        if !has_no_ties(input, columns) {
            let order = total(input.order(), input);
            *input = input.take().sort(order);
        }
    };
    if matches!(
        node.operator,
        Operator::Limit { .. } | Operator::LimitBy(_) | Operator::Recursion { ordinal: Some(_), .. }
    ) {
        node.inputs.iter_mut().for_each(settle);
    }
    let [input] = node.inputs.as_mut_slice() else { return node };
    match &mut node.operator {
        Operator::Aggregate { calls, .. } => {
            for (_, call) in calls.iter_mut().filter(|(_, call)| depends_on_order(call) && !call.distinct) {
                call.order = total(&call.order, input);
            }
        }
        // All readers of a round get its rows in one order.
        Operator::Window { partition, order, .. }
            if partition.is_empty()
                && order.is_empty()
                && (is_round(input) || has_no_ties(input, columns)) => {}
        Operator::Window { partition, order, calls } => {
            let peers = partition.iter().copied().chain(order.iter().map(|key| Column(key.column)));
            let mut last_peers = calls.extract_if(.., |(_, call)| takes_last_peer(call)).collect_vec();
            for (_, call) in &mut last_peers {
                call.frame = Frame {
                    units: FrameUnits::Rows,
                    start: FrameBound::Unbounded,
                    end: FrameBound::Unbounded,
                    exclusion: None,
                };
            }
            let picking = calls.extract_if(.., |(_, call)| picks_among_ties(call)).collect_vec();
            let settled_order = total(if order.is_empty() { input.order() } else { order }, input);
            for (partition, calls) in [(peers.unique().collect(), last_peers), (partition.clone(), picking)] {
                if !calls.is_empty() {
                    *input = input.take().under(Operator::Window {
                        partition,
                        order: settled_order.clone(),
                        calls,
                    });
                }
            }
            if calls.is_empty() {
                return input.take();
            }
        }
        _ => {}
    }
    node
}
