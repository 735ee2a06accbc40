//! Removes the columns that nothing reads, and the joins, windows and sorts that then do nothing.

use std::collections::BTreeSet;

use crossdock_plan::JoinKind;

use crate::tree::{Column, ColumnSet, Columns, Node, Operator, Output, Source, Tree, picks_among_ties};

pub fn prune(tree: &mut Tree) {
    let shared = vec![BTreeSet::new(); tree.shared.len()];
    let mut pruning = Pruning { columns: &tree.columns, needed: ColumnSet::new(), shared };
    pruning.output(&mut tree.root, true);
    for index in super::sharing::readers_first(tree) {
        let output = &mut tree.shared[index.0].output;
        let kept = pruning.shared[index.0].clone();
        output.columns = kept.iter().map(|&position| output.columns[position]).collect();
        // Shared rows have no order. Each reader that needs one sorts them.
        pruning.output(output, false);
    }
    let kept = pruning.shared;
    tree.for_each_operator(&mut |operator| {
        if let Operator::Read { source: Source::Shared(id), columns } = operator {
            columns.iter_mut().for_each(|(_, position)| *position = kept[id.0].range(..*position).count());
        }
    });
}

struct Pruning<'a> {
    columns: &'a Columns,
    /// One set serves the whole walk, since every reader of a column is met before its definition.
    needed: ColumnSet,
    /// The positions that are read of each shared definition.
    shared: Vec<BTreeSet<usize>>,
}

impl Pruning<'_> {
    fn output(&mut self, output: &mut Output, ordered: bool) {
        self.needed.extend(&output.columns);
        output.node = self.node(output.node.take(), ordered);
    }

    /// `ordered` says whether anything above can tell the order of the rows.
    fn node(&mut self, mut node: Node, ordered: bool) -> Node {
        self.drop_unneeded(&mut node.operator);
        if let Some(survivor) = self.survivor(&mut node, ordered) {
            return self.node(survivor, ordered);
        }
        self.needed.extend(node.operator.reads());
        let ordered = match node.operator {
            Operator::Limit { .. } | Operator::LimitBy(_) | Operator::InBlocks(_) => true,
            Operator::Filter(_)
            | Operator::Map(_)
            | Operator::Unnest(_)
            | Operator::Barrier(_)
            | Operator::Union(_) => ordered,
            Operator::Recursion { ordinal, .. } => ordered || ordinal.is_some(),
            Operator::Window { ref partition, ref order, ref calls }
                if partition.is_empty() && order.is_empty() =>
            {
                ordered || calls.iter().any(|(_, call)| picks_among_ties(call))
            }
            _ => false,
        };
        // Right to left, since a correlated input reads the one before it.
        for input in node.inputs.iter_mut().rev() {
            *input = self.node(input.take(), ordered);
        }
        node
    }

    fn drop_unneeded(&mut self, operator: &mut Operator) {
        let needed = |column: &Column| self.needed.contains(column);
        match operator {
            Operator::Read { source: Source::PreviousRound, .. } => {}
            Operator::Read { source, columns } => {
                columns.retain(|(column, _)| needed(column));
                if let Source::Shared(id) = source {
                    self.shared[id.0].extend(columns.iter().map(|(_, position)| position));
                }
            }
            Operator::Map(columns) => columns.retain(|(column, _)| needed(column)),
            // Its values say how often a row is repeated, so one column must stay.
            Operator::Expand(columns) if columns.iter().any(|(column, _)| needed(column)) => {
                columns.retain(|(column, _)| needed(column))
            }
            Operator::Unnest(lists) => {
                lists.retain(|(column, _)| needed(column) || !self.columns.is_ordinal(*column))
            }
            Operator::Aggregate { calls, .. } => calls.retain(|(column, _)| needed(column)),
            Operator::Window { calls, .. } => calls.retain(|(column, _)| needed(column)),
            Operator::Union(columns) => columns.retain(|(column, _)| needed(column)),
            Operator::Recursion { ordinal, .. } => *ordinal = ordinal.filter(needed),
            _ => {}
        }
    }

    /// What can stand in for `node`, if its operator makes no difference.
    fn survivor(&self, node: &mut Node, ordered: bool) -> Option<Node> {
        let unread = |input: &Node| input.defined().is_disjoint(&self.needed);
        let survivor = match &node.operator {
            Operator::Map(columns) if columns.is_empty() => 0,
            Operator::Window { calls, .. } if calls.is_empty() => 0,
            Operator::Sort(_) if !ordered => 0,
            Operator::Aggregate { keys, calls } if keys.is_empty() && calls.is_empty() => {
                return Some(Node::default());
            }
            Operator::Join { mark: Some(mark), .. } if !self.needed.contains(mark) => 0,
            Operator::Join { kind: JoinKind::Single, .. } if unread(&node.inputs[1]) => 0,
            Operator::Join { kind: JoinKind::Inner, conditions, .. } if conditions.is_empty() => {
                let idle = |input: &Node| input.has_exactly_one_row() && unread(input);
                match node.inputs.as_slice() {
                    [_, right] if idle(right) => 0,
                    [left, right] if idle(left) && right.free().is_empty() => 1,
                    _ => return None,
                }
            }
            _ => return None,
        };
        Some(node.inputs[survivor].take())
    }
}
