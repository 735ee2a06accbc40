//! Guesses at sizes. They only decide which stage runs first and how finely it is partitioned:
//! whatever would be costly to get wrong waits for a finished stage's real size.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use crossdock_plan::{
    AggregatePhase, BinaryOperator, Expression, ExpressionKind, Join, JoinKind, Relation, UnaryOperator,
};

use crate::StageGraph;
use crate::leaf::Leaf;

/// For each row of a band join's larger side, before its conditions halve them.
const MATCHES_IN_A_BAND: f64 = 16.0;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Estimate {
    pub rows: f64,
    /// The share of the underlying tables' rows that filters have kept. Joining to this relation
    /// keeps about the same share of the other side.
    pub kept: f64,
    /// Real bytes over those that the types suggest, where a finished stage has shown them.
    pub bulk: f64,
}

impl StageGraph {
    pub(crate) fn bytes(&self, relation: &Relation) -> u64 {
        self.estimate(relation).bytes(&relation.types())
    }

    pub(crate) fn estimate(&self, relation: &Relation) -> Estimate {
        self.visit_estimates(relation, &mut |_, _, _| {})
    }

    /// The rows of each node, parents first.
    pub(crate) fn estimated_rows(&self, relation: &Relation) -> Vec<u64> {
        let mut rows = HashMap::new();
        self.visit_estimates(relation, &mut |node, size, _| {
            rows.insert(std::ptr::from_ref(node), size.rows.ceil() as u64);
        });
        relation.nodes().map(|node| rows[&std::ptr::from_ref(node)]).collect()
    }

    /// What the stages that `relation` will be cut into are likely to read: its leaves, and whatever
    /// has to cross an exchange above them.
    pub(crate) fn work_to_come(&self, relation: &Relation) -> u64 {
        let mut work_bytes = 0_u64;
        self.visit_estimates(relation, &mut |node, size, inputs| {
            let moved = node.inputs().into_iter().zip(inputs);
            let moved = moved.filter(|(input, _)| !matches!(input, Relation::Exchange { .. }));
            let moved_bytes =
                || moved.map(|(input, size)| size.bytes(&input.types())).fold(0, u64::saturating_add);
            let is_broadcast = |(input, size): (&Relation, &Estimate)| {
                size.bytes(&input.types()) <= self.shape.broadcast_bytes
            };
            let bytes = match node {
                Relation::Scan(scan) => self.leaves.get(&scan.source).map_or(0, Leaf::work_bytes),
                Relation::Exchange { .. } | Relation::Shared { .. } | Relation::Series { .. } => {
                    size.bytes(&node.types())
                }
                Relation::Join(_) if node.inputs().into_iter().zip(inputs).any(is_broadcast) => 0,
                Relation::Join(_) | Relation::Sort { limit: None, .. } => moved_bytes(),
                Relation::Aggregate(aggregate) if aggregate.phase == AggregatePhase::Complete => {
                    size.bytes(&node.types())
                }
                _ => 0,
            };
            work_bytes = work_bytes.saturating_add(bytes);
        });
        work_bytes
    }

    /// Shows `visit` each node, inputs first, with its own size and those of its inputs.
    fn visit_estimates(
        &self,
        relation: &Relation,
        visit: &mut dyn FnMut(&Relation, Estimate, &[Estimate]),
    ) -> Estimate {
        let inputs: Vec<_> =
            relation.inputs().into_iter().map(|input| self.visit_estimates(input, visit)).collect();
        let size = self.estimate_node(relation, &inputs);
        visit(relation, size, &inputs);
        size
    }

    fn estimate_node(&self, relation: &Relation, inputs: &[Estimate]) -> Estimate {
        match relation {
            Relation::Scan(scan) => scan.filter.iter().fold(self.leaf_size(scan.source), Estimate::filtered),
            Relation::Exchange { source, .. } => self.leaf_size(*source),
            Relation::Shared { id, .. } => self.shared_sizes[id.0],
            Relation::Values(rows) => Estimate::of(rows.0.num_rows() as u64),
            Relation::Series { count, .. } => Estimate::of(*count),
            Relation::Filter { predicate, .. } => inputs[0].filtered(predicate),
            Relation::Expand { projections, .. } => inputs[0].times(projections.len() as f64),
            Relation::Join(join) => Estimate {
                bulk: inputs[0].bulk.max(inputs[1].bulk),
                ..Estimate::joined(join, inputs[0], inputs[1])
            },
            Relation::Aggregate(aggregate)
                if aggregate.phase == AggregatePhase::Final && !aggregate.keys.is_empty() =>
            {
                inputs[0].times(0.5)
            }
            Relation::Aggregate(aggregate) => inputs[0].grouped(aggregate.keys.len()),
            Relation::Sort { limit: Some(rows), .. } | Relation::Limit { fetch: Some(rows), .. } => {
                inputs[0].at_most(*rows)
            }
            _ => inputs.iter().copied().reduce(Estimate::plus).unwrap_or(Estimate::of(1)),
        }
    }
}

impl Estimate {
    pub fn of(rows: u64) -> Self {
        Self { rows: rows as f64, kept: 1.0, bulk: 1.0 }
    }

    pub fn bytes(&self, types: &[DataType]) -> u64 {
        (self.rows * self.bulk * row_bytes(types) as f64) as u64
    }

    pub fn corrected(self, rows: u64, decoded_bytes: u64, types: &[DataType]) -> Self {
        let kept = (self.kept * rows as f64 / self.rows.max(1.0)).min(1.0);
        Self { rows: rows as f64, kept, bulk: decoded_bytes as f64 / (rows.max(1) * row_bytes(types)) as f64 }
    }

    fn filtered(self, predicate: &Expression) -> Self {
        self.keeping(selectivity(predicate))
    }

    fn keeping(self, share: f64) -> Self {
        Self { rows: self.rows * share, kept: self.kept * share, ..self }
    }

    fn times(self, factor: f64) -> Self {
        Self { rows: self.rows * factor, ..self }
    }

    fn at_most(self, rows: u64) -> Self {
        self.keeping((rows as f64 / self.rows.max(1.0)).min(1.0))
    }

    pub fn grouped(self, keys: usize) -> Self {
        if keys == 0 { Self::of(1) } else { self.times(0.25) }
    }

    fn plus(self, other: Self) -> Self {
        Self {
            rows: self.rows + other.rows,
            kept: self.kept.max(other.kept),
            bulk: self.bulk.max(other.bulk),
        }
    }

    /// Takes the side with the smaller table under it to hold the unique key, as most joins do.
    fn joined(join: &Join, left: Self, right: Self) -> Self {
        let unfiltered = |side: Self| side.rows / side.kept.max(1e-9);
        let matches = match () {
            _ if join.keys.is_empty() && join.is_band() => {
                left.times(right.rows.min(MATCHES_IN_A_BAND * (right.rows / left.rows.max(1.0)).max(1.0)))
            }
            _ if join.keys.is_empty() => left.times(right.rows),
            _ if unfiltered(left) >= unfiltered(right) => left.keeping(right.kept),
            _ => right.keeping(left.kept),
        };
        let matches = join.residual.as_ref().map_or(matches, |residual| matches.filtered(residual));
        let at_least = |side: Self| if side.rows > matches.rows { side } else { matches };
        match join.kind {
            JoinKind::Inner => matches,
            JoinKind::Left => at_least(left),
            JoinKind::Right => at_least(right),
            JoinKind::Full => at_least(left.plus(right)),
            JoinKind::Semi => left.at_most(matches.rows as u64),
            JoinKind::Anti => left.keeping(0.5),
            JoinKind::Mark | JoinKind::Single => left,
        }
    }
}

pub(crate) fn row_bytes(types: &[DataType]) -> u64 {
    let value_bytes = |data_type: &DataType| match data_type {
        DataType::Null | DataType::Boolean => 1,
        DataType::Utf8View | DataType::BinaryView => 28,
        other => other.primitive_width().unwrap_or(64) as u64,
    };
    types.iter().map(value_bytes).sum::<u64>().max(1)
}

fn selectivity(predicate: &Expression) -> f64 {
    let operands = predicate.operands.iter().map(selectivity);
    match predicate.kind {
        ExpressionKind::Binary(BinaryOperator::And) => operands.product(),
        ExpressionKind::Binary(BinaryOperator::Or) => operands.sum::<f64>().min(1.0),
        ExpressionKind::Unary(UnaryOperator::Not) => 1.0 - operands.product::<f64>().min(0.9),
        ExpressionKind::Binary(BinaryOperator::Equal | BinaryOperator::IsNotDistinctFrom)
        | ExpressionKind::Unary(UnaryOperator::IsNull)
        | ExpressionKind::Like { .. } => 0.1,
        ExpressionKind::InList => (0.05 * predicate.operands.len() as f64).min(0.5),
        ExpressionKind::Binary(BinaryOperator::NotEqual | BinaryOperator::IsDistinctFrom) => 0.9,
        ExpressionKind::Unary(UnaryOperator::IsNotNull) => 1.0,
        _ => 0.5,
    }
}
