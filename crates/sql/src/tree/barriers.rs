//! Keeps the rows that a view hides from changing what its reader's query does.
//!
//! A file's bounds cover its hidden rows too. If a reader's condition could skip the file, then the query's time and
//! the bytes that it scans would tell those bounds. So an opaque barrier is put above whatever drops a view's rows.

use std::collections::HashSet;
use std::sync::Arc;

use crossdock_plan::{AggregateCall, Origin};

use super::safety::cannot_fail;
use super::{Node, Operator, Source, Tree};

impl Tree {
    /// Keeps the values that a view does not show from shaping its reader's plan.
    pub fn conceal_hidden_values(&mut self, view: &mut Node) {
        let (_, definitions) = self.all_below([&*view]);
        for id in definitions {
            self.shared[id].output.node.for_each_operator(&mut forget_values);
        }
        view.for_each_operator(&mut forget_values);
        self.conceal_dropped_rows(view);
    }

    /// Puts opaque barriers as low as they can go. So the reader's conditions are still tried before the columns that
    /// the view computes.
    fn conceal_dropped_rows(&self, node: &mut Node) {
        if matches!(node.operator, Operator::Barrier { is_opaque: true }) {
            return;
        }
        if !node.inputs.is_empty() && shows_every_row(&node.operator) {
            return node.inputs.iter_mut().for_each(|input| self.conceal_dropped_rows(input));
        }
        let (below, _) = self.all_below([&*node]);
        let reads_a_table =
            |node: &&Node| matches!(node.operator, Operator::Read { source: Source::Table(_), .. });
        if below.iter().any(reads_a_table) && !below.iter().all(|node| shows_every_row(&node.operator)) {
            *node = node.take().under(Operator::Barrier { is_opaque: true });
        }
    }

    /// Whether something behind a barrier can fail, with an error that quotes what the view does not show.
    pub fn may_fail_behind_a_barrier(&self) -> bool {
        let nodes = self.outputs().flat_map(|output| output.node.nodes());
        let (below, _) =
            self.all_below(nodes.filter(|node| matches!(node.operator, Operator::Barrier { .. })));
        below.iter().any(|node| match &node.operator {
            // A line of text may not parse, and the name of a damaged file may hold a column's value.
            Operator::Read { source: Source::Table(table), .. } => {
                matches!(table.name.origin, Origin::Files(_))
            }
            Operator::Aggregate { calls, .. }
                if calls.iter().any(|(_, call)| has_computed_fraction(call)) =>
            {
                true
            }
            operator => !operator.expressions().into_iter().all(cannot_fail),
        })
    }

    /// The nodes of `tops` and of the shared definitions that they depend on, and the numbers of those definitions.
    fn all_below<'a>(&'a self, tops: impl IntoIterator<Item = &'a Node>) -> (Vec<&'a Node>, HashSet<usize>) {
        let mut pending: Vec<_> = tops.into_iter().collect();
        let (mut nodes, mut definitions) = (Vec::new(), HashSet::new());
        while let Some(node) = pending.pop() {
            if let Operator::Read { source: Source::Shared(id), .. } = node.operator
                && definitions.insert(id.0)
            {
                pending.push(&self.shared[id.0].output.node);
            }
            pending.extend(&node.inputs);
            nodes.push(node);
        }
        (nodes, definitions)
    }
}

/// Whether each input row shows in the output, at least by the columns on which a condition can move below this.
fn shows_every_row(operator: &Operator) -> bool {
    match operator {
        Operator::Aggregate { keys, .. } => !keys.is_empty(),
        Operator::Read { .. }
        | Operator::Map(_)
        | Operator::Expand(_)
        | Operator::Window { .. }
        | Operator::Sort(_)
        | Operator::Barrier { .. }
        | Operator::Union(_) => true,
        Operator::Filter(_)
        | Operator::Unnest(_)
        | Operator::Join { .. }
        | Operator::Limit { .. }
        | Operator::LimitBy(_)
        | Operator::Recursion { .. }
        | Operator::InBlocks(_) => false,
    }
}

/// The error for a percentile's fraction that is out of range quotes it.
fn has_computed_fraction(call: &AggregateCall) -> bool {
    call.function.contains("percentile")
        && call.arguments.iter().skip(1).any(|argument| argument.as_literal().is_none())
}

/// Estimates choose the order of joins, which shows in the order of the result's rows. A column's bounds and its
/// count of nulls cover the rows that a view drops, and the values that it masks. Only the table's size is left to go by.
fn forget_values(operator: &mut Operator) {
    if let Operator::Read { source: Source::Table(table), .. } = operator {
        for column in &mut Arc::make_mut(&mut Arc::make_mut(table).statistics).columns {
            column.min = None;
            column.max = None;
            column.nulls = None;
        }
    }
}
