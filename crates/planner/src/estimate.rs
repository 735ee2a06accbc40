//! The estimated size of a relation, and how each operator changes it.

use arrow::datatypes::DataType;
use crossdock_plan::cardinality::{ColumnEstimate, ColumnEstimates, KeySide, joined_rows, pairs_per_match};
use crossdock_plan::{Expression, Join, JoinKey, JoinKind, Window};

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
    pub left_by_pruning: f64,
    pub columns: ColumnEstimates,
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

    pub fn filtered(mut self, predicate: &Expression) -> Self {
        let rows = self.rows.max(1.0);
        let share = predicate
            .conjuncts()
            .into_iter()
            .map(|condition| self.columns.restrict(condition, rows))
            .product();
        self.keeping(share)
    }

    pub fn projected(self, columns: &[Expression]) -> Self {
        Self {
            columns: columns.iter().map(|value| Some(self.columns.of(value, self.rows.max(1.0)))).collect(),
            ..self
        }
    }

    pub fn windowed(mut self, window: &Window) -> Self {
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

    pub fn union(inputs: &[Self], width: usize) -> Self {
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

    pub fn joined(join: &Join, left: &Self, right: &Self) -> Self {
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
