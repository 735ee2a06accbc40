//! Chooses the order of joins by their estimated cost, whatever order they were written in.
//!
//! A region of adjacent joins is taken apart into a [`Graph`]. Inner joins can go in any order. A
//! left, semi, anti or mark join can go anywhere after the inputs that its conditions read, since
//! it treats each row of its left side alone.

mod early_aggregation;
mod graph;
mod reduction;
mod search;
mod small_sides;

use crossdock_plan::{Expression, JoinKind, Side};

use super::estimate::Estimator;
use super::filters::matches_at_most_once;
use crate::tree::safety::cannot_fail;
use crate::tree::{Columns, Node, Operator, Tree};
use graph::{Attachment, Graph, Input, MAX_INPUTS};

pub fn order_joins(tree: &mut Tree) {
    let definitions = super::sharing::readers_first(tree);
    let mut orderer = JoinOrderer { estimator: Estimator::default(), columns: &mut tree.columns };
    for id in definitions.into_iter().rev() {
        let output = &mut tree.shared[id.0].output;
        let (node, rows) = orderer.node(output.node.take());
        output.node = node;
        orderer.estimator.shared.insert(id, (rows, output.columns.clone()));
    }
    tree.root.node = orderer.node(tree.root.node.take()).0;
}

struct JoinOrderer<'a> {
    estimator: Estimator,
    columns: &'a mut Columns,
}

/// Whether `node` is a join, or a filter over one, that may move.
fn is_movable(node: &Node) -> bool {
    let is_steady = !node.operator.expressions().into_iter().any(Expression::is_volatile);
    match node.operator {
        Operator::Filter(_) => is_steady && is_movable(&node.inputs[0]),
        Operator::Join { kind, .. } => is_steady && kind != JoinKind::Full && !is_value_that_can_fail(node),
        _ => false,
    }
}

/// Whether `node` adds a subquery's value to each row and, moved earlier, could fail on a row that another join drops.
fn is_value_that_can_fail(node: &Node) -> bool {
    let Operator::Join { kind, conditions, .. } = &node.operator else { return false };
    let can_fail = !conditions.iter().all(cannot_fail);
    match kind {
        JoinKind::Single => true,
        JoinKind::Mark => can_fail,
        JoinKind::Left => can_fail && matches_at_most_once(&node.inputs[1], conditions),
        _ => false,
    }
}

fn smaller_side(left_rows: f64, right_rows: f64) -> Side {
    if left_rows < right_rows { Side::Left } else { Side::Right }
}

impl JoinOrderer<'_> {
    /// The node with its joins in order, and its estimated rows.
    fn node(&mut self, node: Node) -> (Node, f64) {
        if is_movable(&node) {
            let (mut inputs, mut conditions) = (Vec::new(), Vec::new());
            self.take_apart(node, &mut inputs, &mut conditions, MAX_INPUTS);
            let mut graph = Graph::new(inputs, conditions, &self.estimator);
            reduction::reduce_aggregations(&mut graph, self.columns);
            let plan = search::cheapest(&graph, &self.estimator);
            return (graph.assemble(&plan), plan.rows);
        }
        let (inputs, rows): (Vec<_>, Vec<_>) = node.inputs.into_iter().map(|input| self.node(input)).unzip();
        let mut node = Node { operator: node.operator, inputs };
        if let Operator::Join { build, .. } = &mut node.operator {
            *build = smaller_side(rows[0], rows[1]);
        }
        let estimate = self.estimator.rows(&node, &rows);
        let node = self.aggregate_early(node, rows.first().copied().unwrap_or_default());
        (small_sides::group_small_side(node, &self.estimator, self.columns), estimate)
    }

    /// Stops when `inputs` has `limit` of them. What is left becomes a region of its own.
    fn take_apart(
        &mut self,
        node: Node,
        inputs: &mut Vec<Input>,
        all_conditions: &mut Vec<Expression>,
        limit: usize,
    ) {
        if !is_movable(&node) || inputs.len() + 2 > limit {
            let (node, rows) = self.node(node);
            return inputs.push(Input::new(node, rows, None, self.columns));
        }
        let Node { operator, inputs: mut below } = node;
        match operator {
            Operator::Join { kind, conditions, mark, .. } => {
                self.take_apart(below.remove(0), inputs, all_conditions, limit - 1);
                if kind == JoinKind::Inner {
                    all_conditions.extend(conditions);
                    return self.take_apart(below.remove(0), inputs, all_conditions, limit);
                }
                let (node, rows) = self.node(below.remove(0));
                inputs.push(Input::new(
                    node,
                    rows,
                    Some(Attachment { kind, conditions, mark }),
                    self.columns,
                ));
            }
            filter => {
                all_conditions.extend(filter.expressions().into_iter().cloned());
                self.take_apart(below.remove(0), inputs, all_conditions, limit);
            }
        }
    }
}
