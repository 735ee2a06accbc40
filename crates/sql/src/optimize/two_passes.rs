//! What the rewrites that read their input twice have in common: first a small summary of the rows is
//! computed, and then it is joined back to them. Whether that pays depends on estimates.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use crossdock_expression::ORDER_BUCKET;
use crossdock_plan::{Expression, JoinKind, Numeric};
use datafusion_common::ScalarValue;

use super::estimate::{Estimator, is_cheap};
use super::sharing;
use crate::tree::{Column, Node, Operator, Source, Tree, scalar};

/// With fewer rows, another stage costs more than it saves.
pub const MIN_ROWS: f64 = 100_000.0;

pub struct Rewriter<'a> {
    pub tree: &'a mut Tree,
    pub estimator: Estimator,
}

/// Runs `pass` on the top node of every shared definition and of the root, if any operator `is_concerned`.
pub fn rewrite(tree: &mut Tree, is_concerned: fn(&Operator) -> bool, pass: fn(Node, &mut Rewriter) -> Node) {
    if !tree.outputs().flat_map(|output| output.node.nodes()).any(|node| is_concerned(&node.operator)) {
        return;
    }
    let definitions = sharing::readers_first(tree);
    let mut rewriter = Rewriter { tree, estimator: Estimator::default() };
    for id in definitions.into_iter().rev() {
        let node = rewriter.tree.shared[id.0].output.node.take();
        rewriter.tree.shared[id.0].output.node = pass(node, &mut rewriter);
        rewriter.estimator.learn_definition(rewriter.tree, id);
    }
    let root = rewriter.tree.root.node.take();
    rewriter.tree.root.node = pass(root, &mut rewriter);
}

/// A second reader of some rows, with columns of its own.
pub struct SecondPass {
    pub node: Node,
    pub renamed: HashMap<Column, Column>,
}

impl SecondPass {
    pub fn columns(&self, originals: &[Column]) -> Vec<Column> {
        originals.iter().map(|original| self.renamed[original]).collect()
    }
}

impl Rewriter<'_> {
    /// The estimated rows of `input`, and how many groups they make. `None` if it cannot be read twice.
    pub fn measure(&mut self, input: &Node, keys: &[Column]) -> Option<(f64, f64)> {
        if !input.can_be_shared() || !input.order().is_empty() {
            return None;
        }
        let rows = self.estimator.rows_from_scratch(input);
        Some((rows, self.estimator.groups(keys, rows)))
    }

    /// Makes `input` safe and cheap to copy: unless it is little more than a scan, it is computed once.
    pub fn make_repeatable(&mut self, input: &mut Node) {
        if is_cheap(input) {
            return;
        }
        *input = self.tree.materialize(input.take());
        if let Operator::Read { source: Source::Shared(id), .. } = input.operator {
            self.estimator.learn_definition(self.tree, id);
        }
    }

    /// `input` must be repeatable.
    pub fn read_again(&mut self, input: &Node) -> SecondPass {
        let (node, renamed) = input.copy(&mut self.tree.columns);
        SecondPass { node, renamed }
    }

    /// Joins on equal keys, where a null equals a null.
    pub fn join_on(&self, left: Node, left_keys: &[Column], right: Node, right_keys: &[Column]) -> Node {
        let value = |column: &Column| self.tree.columns.value(*column);
        let keys = left_keys
            .iter()
            .zip(right_keys)
            .map(|(left, right)| scalar::not_distinct(value(left), value(right)));
        left.join(JoinKind::Inner, right, keys.collect())
    }

    /// An expression that puts `value` into ranges, in order. For `rows` rows it makes about as many
    /// ranges as each has rows. `None` if too little is known to do that.
    pub fn bucket(&self, value: &Expression, rows: f64) -> Option<Expression> {
        let is_time = matches!(value.data_type, DataType::Date32 | DataType::Timestamp(..));
        let is_number = value.data_type.is_signed_integer()
            || Numeric::of(&value.data_type).is_some()
            || matches!(
                value.data_type,
                DataType::Float32 | DataType::Float64 | DataType::Decimal128(_, 0..)
            );
        let origin = match self.estimator.columns.of(value, rows).range {
            Some((least, greatest)) if (is_time || is_number) && least <= greatest => {
                0.0_f64.clamp(least, greatest)
            }
            None if is_number => 0.0,
            _ => return None,
        };
        let bits = (rows.sqrt() / 4.0).log2().clamp(2.0, 12.0) as i64;
        let origin = Expression::literal(ScalarValue::Float64(Some(origin)));
        Some(scalar::call(ORDER_BUCKET, vec![value.clone(), origin, scalar::bigint(bits)], DataType::Int64))
    }
}
