//! Repeats a correlated limit next to the recursion that it searches, where `recursion_limits` can make it end that.
//! It is also repeated in the branches of a union that are likely to fail, so that they compute no row past it.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::DataType::Int64;
use crossdock_plan::{BinaryOperator, Expression, JoinKind, SharedId, SortKey};
use itertools::Itertools;

use super::long_inputs::takes_rows_singly;
use super::recursion_limits::has_correlated_recursion;
use super::{each_output, first_rows, sharing};
use crate::sugar::pending::has_risky_step;
use crate::tree::{Column, Columns, Node, Operator, Scalar, Source, Tree, scalar};

pub fn repeat_limits(tree: &mut Tree) {
    let mut recursive = HashSet::new();
    for id in sharing::readers_first(tree).into_iter().rev() {
        if passes_on_a_recursion(&tree.shared[id.0].output.node, &recursive) {
            recursive.insert(id);
        }
    }
    each_output(tree, |mut node, columns| {
        Pass { recursive: &recursive, columns }.visit(&mut node);
        node
    });
}

/// `recursive` are the definitions that do.
fn passes_on_a_recursion(node: &Node, recursive: &HashSet<SharedId>) -> bool {
    let first_does = || passes_on_a_recursion(&node.inputs[0], recursive);
    match &node.operator {
        Operator::Recursion { .. } => true,
        Operator::Read { source: Source::Shared(id), .. } => recursive.contains(id),
        Operator::Union(_) => node.inputs.iter().any(|input| passes_on_a_recursion(input, recursive)),
        Operator::Window { .. } | Operator::Limit { fetch: None, .. } | Operator::LimitBy(_) => first_does(),
        _ => takes_rows_singly(node) && first_does(),
    }
}

struct Pass<'a> {
    recursive: &'a HashSet<SharedId>,
    columns: &'a mut Columns,
}

impl Pass<'_> {
    fn should_stop_early(&self, node: &Node) -> bool {
        let is_risky = |node: &Node| matches!(&node.operator, Operator::Map(added) if added.iter().any(|(_, value)| has_risky_step(value)));
        passes_on_a_recursion(node, self.recursive) || node.nodes().any(is_risky)
    }

    fn visit(&mut self, node: &mut Node) {
        match (&mut node.operator, &mut node.inputs[..]) {
            (&mut Operator::Limit { skip, fetch: Some(fetch @ 1..) }, [input])
                if self.should_stop_early(input) && !input.free().is_empty() =>
            {
                self.limit(input, skip.saturating_add(fetch), Vec::new(), Vec::new())
            }
            // `EXISTS` and `IN` want one row. An uncorrelated recursion is left to be computed once and joined.
            (Operator::Join { kind: JoinKind::Mark, conditions, .. }, [_, rows])
                if passes_on_a_recursion(rows, self.recursive) && has_correlated_recursion(rows) =>
            {
                let known = &rows.defined() | &rows.free();
                if conditions.iter().all(|test| test.reads_only(&known) && !test.is_volatile()) {
                    *rows = rows.take().filter(std::mem::take(conditions));
                    self.limit(rows, 1, Vec::new(), Vec::new());
                }
            }
            _ => {}
        }
        node.inputs.iter_mut().for_each(|input| self.visit(input));
    }

    /// Of the rows of `node` that pass `conditions`, only the first `rows` by `keys` are wanted.
    fn limit(&mut self, node: &mut Node, rows: u64, keys: Vec<SortKey>, conditions: Vec<Expression>) {
        let is_in_order = node.order().starts_with(&keys);
        let read = conditions.iter().flat_map(Scalar::reads).chain(keys.iter().map(|key| Column(key.column)));
        let read = read.collect_vec();
        match &mut node.operator {
            Operator::Map(added) if !added.iter().any(|(column, _)| read.contains(column)) => {
                self.limit(&mut node.inputs[0], rows, keys, conditions)
            }
            Operator::Filter(more) if !more.iter().any(Expression::is_volatile) => {
                self.limit(&mut node.inputs[0], rows, keys, [conditions, more.clone()].concat())
            }
            Operator::Sort(finer) if is_in_order => {
                self.limit(&mut node.inputs[0], rows, finer.clone(), conditions)
            }
            Operator::LimitBy([_, fetch]) if is_in_order && conditions.is_empty() => {
                let (own, most) =
                    (Expression::column(fetch.0, Int64), scalar::bigint(rows.try_into().unwrap_or(i64::MAX)));
                let is_less = Expression::predicate(own.clone(), BinaryOperator::Less, most.clone());
                *fetch = self.columns.compute(&mut node.inputs[1], [scalar::when(is_less, own, most)])[0];
            }
            Operator::Union(sources) => {
                for (index, branch) in node.inputs.iter_mut().enumerate() {
                    let names: HashMap<_, _> =
                        sources.iter().map(|(column, own)| (*column, own[index])).collect();
                    let has_keys = keys.iter().all(|key| names.contains_key(&Column(key.column)));
                    if has_keys && self.should_stop_early(branch) {
                        let keys = first_rows::keys_in_branch(&keys, sources, index, branch);
                        let mut conditions = conditions.clone();
                        conditions.iter_mut().for_each(|test| test.rename(&names));
                        *branch = branch.take().filter(conditions).sort(keys).limit(0, Some(rows));
                    }
                }
            }
            _ => {}
        }
    }
}
