//! Applies the cardinality estimator to what is left of a plan, starting from the tables' statistics
//! and from the real sizes of finished stages. Its guesses only decide which stage runs first and how
//! finely it is partitioned: whatever would be costly to get wrong waits for a real size.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use crossdock_expression::check_for_stop;
use crossdock_plan::cardinality::{ColumnEstimate, ColumnEstimates, KeySide, joined_rows, pairs_per_match};
use crossdock_plan::{
    Aggregate, AggregatePhase, Expression, Join, JoinKey, JoinKind, Relation, Scan, Window,
};

use crate::StageGraph;
use crate::leaf::Leaf;

/// For each row of a band join's larger side, before its conditions thin them.
const MATCHES_IN_A_BAND: f64 = 16.0;

/// What a hash table or a sort takes for each row, beyond the row itself.
const INDEX_BYTES_PER_ROW: f64 = 36.0;

#[derive(Clone, Debug)]
pub(crate) struct Estimate {
    pub rows: f64,
    /// The share of the underlying tables' rows that filters have kept. Joining to this relation
    /// keeps about the same share of the other side.
    pub kept: f64,
    /// Real bytes over those that the types suggest, where a finished stage has shown them.
    pub bulk: f64,
    /// The share of a scan's rows that pruning has left, where its own filter does not explain that.
    /// The keys of a join above did the pruning, so that join must not be expected to drop them again.
    left_by_pruning: f64,
    columns: ColumnEstimates,
}

impl StageGraph {
    pub(crate) fn bytes(&self, relation: &Relation) -> u64 {
        self.estimate(relation).bytes(&relation.types())
    }

    /// The memory that it takes to sort the rows of `relation`, or to put them in a hash table.
    pub(crate) fn bytes_to_hold(&self, relation: &Relation) -> u64 {
        self.estimate(relation).bytes_to_hold(&relation.types())
    }

    pub(crate) fn estimate(&self, relation: &Relation) -> Estimate {
        self.visit_estimates(relation, &mut |_, _, _| {})
    }

    /// The size of each node, by its address.
    pub(crate) fn estimate_nodes(&self, relation: &Relation) -> HashMap<*const Relation, Estimate> {
        let mut sizes = HashMap::new();
        self.visit_estimates(relation, &mut |node, size, _| {
            sizes.insert(std::ptr::from_ref(node), Estimate { columns: ColumnEstimates::default(), ..*size });
        });
        sizes
    }

    /// The rows of each node, parents first.
    pub(crate) fn estimated_rows(&self, relation: &Relation) -> Vec<u64> {
        let sizes = self.estimate_nodes(relation);
        let rows = |node| sizes.get(&std::ptr::from_ref(node)).map_or(0, |size| size.rows.ceil() as u64);
        relation.nodes().map(rows).collect()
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
                // The estimate of a partial phase errs far upward on purpose, so its groups stand in for it.
                Relation::Aggregate(aggregate) if self.output_behind(&aggregate.input).is_none() => {
                    work_bytes = work_bytes.saturating_sub(inputs[0].bytes(&aggregate.input.types()));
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
        visit: &mut dyn FnMut(&Relation, &Estimate, &[Estimate]),
    ) -> Estimate {
        let inputs: Vec<_> =
            relation.inputs().into_iter().map(|input| self.visit_estimates(input, visit)).collect();
        if check_for_stop().is_err() {
            // Any size will do, since `advance` is about to fail.
            return Estimate::of(0);
        }
        let size = self.estimate_node(relation, &inputs);
        visit(relation, &size, &inputs);
        size
    }

    fn estimate_node(&self, relation: &Relation, inputs: &[Estimate]) -> Estimate {
        let input = || inputs[0].clone();
        match relation {
            Relation::Scan(scan) => self.estimate_scan(scan),
            Relation::Exchange { source, .. } => self.leaf_size(*source),
            Relation::Shared { id, .. } => self.shared_sizes[id.0].clone(),
            Relation::Values(rows) => Estimate::of(rows.0.num_rows() as u64),
            Relation::Series { count, .. } => Estimate::of(*count),
            Relation::Filter { predicate, .. } => input().filtered(predicate),
            Relation::Project { columns, .. } => input().projected(columns),
            Relation::Expand { projections, .. } => Estimate::union(
                &projections.iter().map(|columns| input().projected(columns)).collect::<Vec<_>>(),
                projections[0].len(),
            ),
            Relation::Join(join) => Estimate::joined(join, &inputs[0], &inputs[1]),
            Relation::Aggregate(aggregate) => self.estimate_aggregate(aggregate, input()),
            Relation::Window(window) => input().windowed(window),
            Relation::Sort { limit: Some(rows), .. } | Relation::Limit { fetch: Some(rows), .. } => {
                input().at_most(*rows as f64)
            }
            Relation::InBlocks { .. } => Estimate::union(&inputs[..1], relation.types().len()),
            Relation::Union(_) | Relation::Recursion(_) => Estimate::union(inputs, relation.types().len()),
            _ => inputs.first().cloned().unwrap_or(Estimate::of(1)),
        }
    }

    /// The filter has already ruled out some files, so it is applied to the whole table.
    fn estimate_scan(&self, scan: &Scan) -> Estimate {
        let read = self.leaf_size(scan.source);
        let table = self.table_estimates.get(&scan.table);
        let whole = Estimate {
            rows: table.map_or(read.rows, |table| table.rows.max(read.rows)),
            columns: scan.columns.iter().map(|column| table?.columns.get(&column.name).copied()).collect(),
            ..Estimate::of(0)
        };
        let mut passed = scan.filter.iter().fold(whole, Estimate::filtered);
        passed.left_by_pruning = (read.rows.max(1.0) / passed.rows.max(1.0)).min(1.0);
        let passed = passed.at_most(read.rows);
        Estimate { columns: scan.output.iter().map(|&column| passed.columns.get(column)).collect(), ..passed }
    }

    /// In a partial phase, each task may emit every group.
    fn estimate_aggregate(&self, aggregate: &Aggregate, input: Estimate) -> Estimate {
        let is_partial = matches!(aggregate.phase, AggregatePhase::Partial { .. });
        let tasks = if is_partial { self.shape.tasks_for(input.bytes(&aggregate.input.types())) } else { 1 };
        let input_rows = input.rows.max(1.0);
        let mut groups = input.grouped(&aggregate.keys);
        for call in 0..aggregate.calls.len() {
            groups.columns.set(aggregate.keys.len() + call, ColumnEstimate::computed(groups.rows.max(1.0)));
        }
        Estimate { rows: (groups.rows * tasks as f64).min(input_rows), ..groups }
    }
}

impl Estimate {
    pub fn of(rows: u64) -> Self {
        Self {
            rows: rows as f64,
            kept: 1.0,
            bulk: 1.0,
            left_by_pruning: 1.0,
            columns: ColumnEstimates::default(),
        }
    }

    pub fn bytes(&self, types: &[DataType]) -> u64 {
        (self.rows * self.bulk * row_bytes(types) as f64) as u64
    }

    pub fn bytes_to_hold(&self, types: &[DataType]) -> u64 {
        held_bytes(self.bytes(types), self.rows)
    }

    pub fn corrected(&self, rows: u64, decoded_bytes: u64, types: &[DataType]) -> Self {
        Self {
            rows: rows as f64,
            kept: (self.kept * rows as f64 / self.rows.max(f64::MIN_POSITIVE)).min(1.0),
            bulk: decoded_bytes as f64 / (rows.max(1) * row_bytes(types)) as f64,
            left_by_pruning: 1.0,
            columns: self.columns.clone(),
        }
    }

    pub fn grouped(mut self, keys: &[usize]) -> Self {
        if keys.is_empty() {
            return Self::of(1);
        }
        let rows = self.columns.aggregate(keys.iter().copied(), self.rows);
        Self { rows, columns: keys.iter().map(|&key| self.columns.get(key)).collect(), ..self }
    }

    fn filtered(mut self, predicate: &Expression) -> Self {
        let rows = self.rows.max(1.0);
        let share = predicate
            .conjuncts()
            .into_iter()
            .map(|condition| self.columns.restrict(condition, rows))
            .product();
        self.keeping(share)
    }

    fn projected(self, columns: &[Expression]) -> Self {
        Self {
            columns: columns.iter().map(|value| Some(self.columns.of(value, self.rows.max(1.0)))).collect(),
            ..self
        }
    }

    fn windowed(mut self, window: &Window) -> Self {
        for (call, column) in window.calls.iter().zip(window.input.types().len()..) {
            let result = self.columns.of_window(call, window.partition.iter().copied(), self.rows.max(1.0));
            self.columns.set(column, result);
        }
        self
    }

    fn keeping(self, share: f64) -> Self {
        Self { rows: self.rows * share, kept: self.kept * share, ..self }
    }

    pub fn at_most(self, rows: f64) -> Self {
        if self.rows <= rows {
            return self;
        }
        let share = rows / self.rows;
        self.keeping(share)
    }

    fn union(inputs: &[Self], width: usize) -> Self {
        let rows = inputs.iter().map(|input| input.rows).sum();
        let column = |column| {
            Some(ColumnEstimate::of_union(inputs.iter().map(|input| input.columns.get(column)), rows))
        };
        Self {
            rows,
            kept: inputs.iter().map(|input| input.kept).fold(0.0, f64::max),
            bulk: inputs.iter().map(|input| input.bulk).fold(0.0, f64::max),
            left_by_pruning: 1.0,
            columns: (0..width).map(column).collect(),
        }
    }

    /// A column of which nothing is known is taken to be a key of the table that it comes from.
    fn column(&self, column: usize) -> ColumnEstimate {
        self.columns.get(column).unwrap_or(ColumnEstimate::unknown(self.unfiltered_rows()))
    }

    fn unfiltered_rows(&self) -> f64 {
        (self.rows / self.kept.max(1e-12)).max(1.0)
    }

    fn joined(join: &Join, left: &Self, right: &Self) -> Self {
        let left_width = join.left.types().len();
        let left_columns = (0..left_width).map(|column| Some(left.column(column)));
        let right_columns = (0..join.right.types().len()).map(|column| Some(right.column(column)));
        let both: ColumnEstimates = left_columns.chain(right_columns).collect();

        let side = |side: &Self, column| KeySide { column: side.column(column), rows: side.rows.max(1.0) };
        let sides = |key: &JoinKey| (side(left, key.left), side(right, key.right));
        let mut matches = left.rows * right.rows / pairs_per_match(join.keys.iter().map(sides));
        if join.keys.is_empty() && join.is_band() {
            matches = matches.min(MATCHES_IN_A_BAND * left.rows.max(right.rows));
        }
        matches *= join.residual.as_ref().map_or(1.0, |residual| both.share(residual, left.rows.max(1.0)));
        let left_by_pruning = left.left_by_pruning.min(right.left_by_pruning);
        let pruned_rows = if left.left_by_pruning < right.left_by_pruning { left.rows } else { right.rows };
        let correction = (pruned_rows / matches.max(1.0)).min(1.0 / left_by_pruning).max(1.0);
        matches *= correction;
        let rows = joined_rows(join.kind, left.rows, right.rows, matches);

        let has_pairs =
            !matches!(join.kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark | JoinKind::Single);
        let larger = if has_pairs && right.unfiltered_rows() > left.unfiltered_rows() { right } else { left };
        let is_mark = |column: usize| join.kind == JoinKind::Mark && column == left_width;
        Self {
            rows,
            kept: (rows / larger.unfiltered_rows()).min(1.0),
            bulk: left.bulk.max(right.bulk),
            left_by_pruning: (left_by_pruning * correction).min(1.0),
            columns: join
                .output
                .iter()
                .map(|&column| both.get(column).filter(|_| !is_mark(column)))
                .collect(),
        }
    }
}

pub(crate) fn held_bytes(decoded_bytes: u64, rows: f64) -> u64 {
    decoded_bytes.saturating_add((rows * INDEX_BYTES_PER_ROW) as u64)
}

pub(crate) fn row_bytes(types: &[DataType]) -> u64 {
    let value_bytes = |data_type: &DataType| match data_type {
        DataType::Null | DataType::Boolean => 1,
        DataType::Utf8View | DataType::BinaryView => 28,
        other => other.primitive_width().unwrap_or(64) as u64,
    };
    types.iter().map(value_bytes).sum::<u64>().max(1)
}
