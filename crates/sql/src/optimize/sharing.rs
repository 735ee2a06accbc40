//! Decides which shared definitions are computed once, and which are copied into their readers.
//!
//! A copy can be filtered and reordered with the query around it, and needs no exchange. But a
//! definition that is costly, or that could differ between two runs, must be computed once.

use std::collections::HashMap;

use crossdock_plan::SharedId;
use crossdock_protocol::Result;

use super::estimate::is_cheap;
use super::recursion_limits::is_endless;
use crate::limits;
use crate::tree::{Column, Columns, Node, Operator, Output, Source, Tree};

pub fn shared_reads(node: &Node) -> impl Iterator<Item = SharedId> {
    node.nodes().filter_map(|node| match node.operator {
        Operator::Read { source: Source::Shared(id), .. } => Some(id),
        _ => None,
    })
}

/// The definitions that the root depends on, each before all those that it reads.
pub fn readers_first(tree: &Tree) -> Vec<SharedId> {
    fn visit(tree: &Tree, node: &Node, finished: &mut Vec<SharedId>) {
        for id in shared_reads(node) {
            if !finished.contains(&id) {
                visit(tree, &tree.shared[id.0].output.node, finished);
                finished.push(id);
            }
        }
    }
    let mut finished = Vec::new();
    visit(tree, &tree.root.node, &mut finished);
    finished.reverse();
    finished
}

/// `is_copied` decides for each definition, and is told whether copies are as good as computing it once.
pub fn inline(
    tree: &mut Tree,
    is_copied: impl Fn(SharedId, &mut Output, bool, &Columns) -> bool,
) -> Result<()> {
    let live = readers_first(tree);
    let nodes = live.iter().map(|id| &tree.shared[id.0].output.node).chain([&tree.root.node]);
    let mut readers: HashMap<SharedId, usize> = HashMap::new();
    for node in nodes {
        // The step of a recursion runs many times, and so does what is run in blocks.
        let steps = node
            .nodes()
            .filter(|node| matches!(node.operator, Operator::Recursion { .. } | Operator::InBlocks(_)));
        let repeated = steps.flat_map(|recursion| shared_reads(&recursion.inputs[1]));
        shared_reads(node).chain(repeated).for_each(|id| *readers.entry(id).or_default() += 1);
    }
    let mut copied = HashMap::new();
    for &id in live.iter().rev() {
        let mut output = std::mem::take(&mut tree.shared[id.0].output);
        copy_in(&mut output, &copied, tree)?;
        let pays = readers[&id] == 1 || is_cheap(&output.node);
        if (!tree.shared[id.0].materialized || is_endless(&output.node))
            && is_copied(id, &mut output, pays, &tree.columns)
        {
            copied.insert(id, output);
        } else {
            tree.shared[id.0].output = output;
        }
    }
    let mut root = std::mem::take(&mut tree.root);
    copy_in(&mut root, &copied, tree)?;
    tree.root = root;
    Ok(())
}

fn copy_in(output: &mut Output, copied: &HashMap<SharedId, Output>, tree: &mut Tree) -> Result<()> {
    let mut renamed: HashMap<Column, Column> = HashMap::new();
    output.node = output.node.take().rewrite(&mut |node| match &node.operator {
        Operator::Read { source: Source::Shared(id), columns }
            if copied.contains_key(id) && limits::check_width(&tree.columns).is_ok() =>
        {
            let copy = copied[id].copy(&mut tree.columns);
            renamed.extend(columns.iter().map(|&(column, position)| (column, copy.columns[position])));
            copy.node
        }
        _ => node,
    });
    limits::check_width(&tree.columns)?;
    if !renamed.is_empty() {
        output.node.for_each_operator(&mut |operator| operator.rename(&renamed));
        output
            .columns
            .iter_mut()
            .for_each(|column| *column = renamed.get(column).copied().unwrap_or(*column));
    }
    Ok(())
}

/// Drops the definitions that nothing reads, and puts each of the rest after those that it reads.
pub fn compact(tree: &mut Tree) {
    let order: Vec<_> = readers_first(tree).into_iter().rev().collect();
    let mut definitions: Vec<_> = tree.shared.drain(..).map(Some).collect();
    tree.shared = order.iter().filter_map(|id| definitions[id.0].take()).collect();
    let new_ids: HashMap<_, _> = order.into_iter().zip((0..).map(SharedId)).collect();
    tree.for_each_operator(&mut |operator| {
        if let Operator::Read { source: Source::Shared(id), .. } = operator {
            *id = new_ids[id];
        }
    });
}
