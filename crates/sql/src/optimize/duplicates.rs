//! Avoids making duplicates where they make no difference: under `DISTINCT`, `min`, `max` or `LIMIT 1`, or inside
//! `IN` and `EXISTS`.

use std::collections::HashSet;

use crossdock_keys::has_variants;
use crossdock_plan::{AggregateCall, Expression, JoinKind, SharedId};

use super::decorrelate::is_dependent;
use super::estimate::Estimator;
use super::long_inputs::takes_rows_singly;
use super::sharing::readers_first;
use crate::tree::{ColumnSet, Columns, Node, Operator, Output, Scalar, Source, Tree, depends_on_order};

const MIN_FAN_OUT: f64 = 3.0;

/// Turns a join that only multiplies rows into a semi join.
pub fn make_semi_joins(tree: &mut Tree) {
    let is_join = |node: &Node| matches!(node.operator, Operator::Join { kind: JoinKind::Inner, .. });
    if !tree.outputs().flat_map(|output| output.node.nodes()).any(is_join) {
        return;
    }
    let mut estimator = Estimator::default();
    readers_first(tree).into_iter().rev().for_each(|id| estimator.learn_definition(tree, id));
    for_each_uncounted(tree, &mut |node, needed, _| make_semi_join(node, needed, &mut estimator));
}

/// Turns the `UNION ALL` of a recursion that follows references into `UNION`, which ends even if they form a cycle.
/// Whatever a repeated row would lead to has been made from its first copy already, and so comes earlier.
pub fn end_cycles(tree: &mut Tree) {
    for_each_uncounted(tree, &mut |node, _, all| {
        if let (Operator::Recursion { columns, distinct: distinct @ false, may_repeat, .. }, [_, step]) =
            (&mut node.operator, &node.inputs[..])
        {
            *may_repeat = follows_references(step)
                && !step.is_volatile()
                && steps_from_each_row(step, all)
                && !columns.iter().any(|(column, _)| has_variants(all.type_of(*column)));
            *distinct = *may_repeat;
        }
    });
}

/// Whether `step` looks rows up by a key. One that only counts may run for millions of rounds, too many to remember.
fn follows_references(step: &Node) -> bool {
    let mut tests = step.nodes().flat_map(|node| node.operator.expressions()).filter_map(Scalar::as_equality);
    tests.any(|(left, right, _)| !left.reads_nothing() && !right.reads_nothing())
}

/// Whether the rows that `step` makes from one row of the previous round do not depend on the others.
fn steps_from_each_row(step: &Node, columns: &Columns) -> bool {
    let mut readers = step.inputs.iter().enumerate().filter(|(_, input)| input.reads_a_round());
    let Some((position, reader)) = readers.next() else { return step.inputs.is_empty() };
    let is_row_wise = match &step.operator {
        Operator::Join { kind: JoinKind::Inner, .. } => true,
        Operator::Window { calls, .. } => calls.iter().all(|(number, _)| columns.is_ordinal(*number)),
        _ => position == 0 && takes_rows_singly(step),
    };
    is_row_wise && readers.next().is_none() && steps_from_each_row(reader, columns)
}

/// Is given a node, and the columns that are read above it.
type Rewrite<'a> = dyn FnMut(&mut Node, &ColumnSet, &Columns) + 'a;

/// Visits the nodes of which only the first copy of each row matters, from the top down.
fn for_each_uncounted(tree: &mut Tree, rewrite: &mut Rewrite) {
    let definitions = readers_first(tree);
    let mut pass =
        Pass { rewrite, columns: &tree.columns, needed: ColumnSet::new(), counted: HashSet::new() };
    pass.output(&mut tree.root, true);
    for id in definitions {
        pass.output(&mut tree.shared[id.0].output, pass.counted.contains(&id));
    }
}

struct Pass<'a, 'b> {
    rewrite: &'a mut Rewrite<'b>,
    columns: &'a Columns,
    /// The columns that have been read so far. Every reader of a column is met before its definition.
    needed: ColumnSet,
    /// The shared definitions whose duplicates matter to some reader.
    counted: HashSet<SharedId>,
}

pub fn ignores_duplicates(call: &AggregateCall) -> bool {
    (call.distinct && !depends_on_order(call))
        || ["min", "max", "bool_and", "bool_or"].contains(&call.function.as_str())
}

impl Pass<'_, '_> {
    fn output(&mut self, output: &mut Output, is_counted: bool) {
        self.needed.extend(&output.columns);
        self.visit(&mut output.node, is_counted);
    }

    /// `is_counted` says whether it matters how many copies of each row `node` gives.
    fn visit(&mut self, node: &mut Node, is_counted: bool) {
        let is_volatile = node.operator.expressions().into_iter().any(Expression::is_volatile)
            || (matches!(node.operator, Operator::Join { .. })
                && node.inputs[1].is_volatile()
                && is_dependent(node));
        if !is_counted && !is_volatile {
            (self.rewrite)(node, &self.needed, self.columns);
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
                Operator::Limit { skip: 0, fetch: Some(1) } => false,
                Operator::Join { .. }
                | Operator::Filter(_)
                | Operator::Map(_)
                | Operator::Sort(_)
                | Operator::Union(_) => is_counted,
                _ => true,
            };
            self.visit(input, input_is_counted);
        }
    }
}

/// A semi join is less free to be reordered and broadcast. So only a join of two plain inputs is replaced, if it is
/// expected to be far larger than both.
fn make_semi_join(node: &mut Node, needed: &ColumnSet, estimator: &mut Estimator) {
    let has_joins = |input: &Node| input.nodes().any(|node| matches!(node.operator, Operator::Join { .. }));
    let Operator::Join { kind: JoinKind::Inner, conditions, .. } = &node.operator else { return };
    if node.inputs.iter().any(has_joins) {
        return;
    }
    let left = node.inputs[0].defined();
    if conditions.iter().all(|condition| condition.as_join_key(&left).is_none()) {
        return;
    }
    let Some(unread) = node.inputs.iter().rposition(|input| input.defined().is_disjoint(needed)) else {
        return;
    };
    let input_rows: Vec<_> = node.inputs.iter().map(|input| estimator.rows_from_scratch(input)).collect();
    if estimator.rows(node, &input_rows) < MIN_FAN_OUT * input_rows[0].max(input_rows[1]) {
        return;
    }
    node.inputs.swap(unread, 1);
    if let Operator::Join { kind, .. } = &mut node.operator {
        *kind = JoinKind::Semi;
    }
}
