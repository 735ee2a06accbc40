//! Turns a join that only multiplies rows into a semi join, where duplicates make no difference: under
//! `DISTINCT`, `min` or `max`, or inside `IN` and `EXISTS`.
//!
//! A semi join is less free to be reordered and broadcast. So this is done only to a join of two plain
//! inputs that is expected to be far larger than both.

use std::collections::HashSet;

use crossdock_plan::{AggregateCall, Expression, JoinKind, SharedId};

use super::estimate::Estimator;
use super::sharing::readers_first;
use crate::tree::{ColumnSet, Node, Operator, Output, Scalar, Source, Tree, depends_on_order};

const MIN_FAN_OUT: f64 = 3.0;

pub fn make_semi_joins(tree: &mut Tree) {
    let is_join = |node: &Node| matches!(node.operator, Operator::Join { kind: JoinKind::Inner, .. });
    if !tree.outputs().flat_map(|output| output.node.nodes()).any(is_join) {
        return;
    }
    let definitions = readers_first(tree);
    let mut pass = Pass::default();
    definitions.iter().rev().for_each(|&id| pass.estimator.learn_definition(tree, id));
    pass.output(&mut tree.root, true);
    for id in definitions {
        pass.output(&mut tree.shared[id.0].output, pass.counted.contains(&id));
    }
}

#[derive(Default)]
struct Pass {
    estimator: Estimator,
    /// The columns that have been read so far. Every reader of a column is met before its definition.
    needed: ColumnSet,
    /// The shared definitions whose duplicates matter to some reader.
    counted: HashSet<SharedId>,
}

fn ignores_duplicates(call: &AggregateCall) -> bool {
    (call.distinct && !depends_on_order(call))
        || ["min", "max", "bool_and", "bool_or"].contains(&call.function.as_str())
}

impl Pass {
    fn output(&mut self, output: &mut Output, is_counted: bool) {
        self.needed.extend(&output.columns);
        self.visit(&mut output.node, is_counted);
    }

    /// `is_counted` says whether it matters how many copies of each row `node` gives.
    fn visit(&mut self, node: &mut Node, is_counted: bool) {
        let is_volatile = node.operator.expressions().into_iter().any(Expression::is_volatile);
        if !is_counted && !is_volatile {
            self.replace(node);
        }
        self.needed.extend(node.operator.reads());
        if let (Operator::Read { source: Source::Shared(id), .. }, true) = (&node.operator, is_counted) {
            self.counted.insert(*id);
        }
        for (position, input) in node.inputs.iter_mut().enumerate() {
            let input_is_counted = match &node.operator {
                _ if is_volatile => true,
                Operator::Aggregate { calls, .. } => !calls.iter().all(|(_, call)| ignores_duplicates(call)),
                Operator::Join { kind: JoinKind::Single, .. } => true,
                Operator::Join { kind: JoinKind::Semi | JoinKind::Anti | JoinKind::Mark, .. }
                    if position == 1 =>
                {
                    false
                }
                Operator::Join { .. } | Operator::Filter(_) | Operator::Map(_) | Operator::Union(_) => {
                    is_counted
                }
                _ => true,
            };
            self.visit(input, input_is_counted);
        }
    }

    fn replace(&mut self, node: &mut Node) {
        let has_joins =
            |input: &Node| input.nodes().any(|node| matches!(node.operator, Operator::Join { .. }));
        let Operator::Join { kind: JoinKind::Inner, conditions, .. } = &node.operator else { return };
        if node.inputs.iter().any(has_joins) {
            return;
        }
        let left = node.inputs[0].defined();
        if conditions.iter().all(|condition| condition.as_join_key(&left).is_none()) {
            return;
        }
        let Some(unread) = node.inputs.iter().rposition(|input| input.defined().is_disjoint(&self.needed))
        else {
            return;
        };
        let input_rows: Vec<_> =
            node.inputs.iter().map(|input| self.estimator.rows_from_scratch(input)).collect();
        if self.estimator.rows(node, &input_rows) < MIN_FAN_OUT * input_rows[0].max(input_rows[1]) {
            return;
        }
        node.inputs.swap(unread, 1);
        if let Operator::Join { kind, .. } = &mut node.operator {
            *kind = JoinKind::Semi;
        }
    }
}
