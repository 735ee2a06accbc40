//! Narrows a scan of which only the first rows in some order are wanted.
//!
//! If some containers are known to hold enough rows that pass the filter, all at or before some value
//! in the order, then no row after that value can be among the first. So `ORDER BY time DESC LIMIT 10`
//! reads the newest row group, not the table.

use crossdock_datafile::prune::{BoundsOf, Outcomes};
use crossdock_plan::{
    BinaryOperator, Expression, ExpressionKind, Query, Relation, Scan, SortKey, UnaryOperator,
};
use datafusion_common::ScalarValue;

#[derive(Clone, Copy, Debug)]
pub struct Top {
    /// The first key of the order, over the scan's `columns`.
    key: SortKey,
    rows: u64,
}

/// A container all of whose rows pass the filter, and come no later than `last`.
pub(crate) struct Witness {
    last: ScalarValue,
    rows: u64,
}

impl Top {
    /// `Some` if all that `query` does with `scan` is to sort it by a column and keep the first rows.
    pub fn of(scan: &Scan, query: &Query) -> Option<Self> {
        query.nodes().find_map(|node| {
            let Relation::Sort { input, keys, limit: Some(rows) } = node else { return None };
            let (mut input, mut key) = (&**input, *keys.first()?);
            while let Relation::Project { input: inner, columns } = input {
                (input, key.column) = (inner, columns[key.column].as_column()?);
            }
            let is_ours = matches!(input, Relation::Scan(found) if found.source == scan.source);
            is_ours.then(|| Self { key: SortKey { column: scan.output[key.column], ..key }, rows: *rows })
        })
    }

    /// `rows` has the size of each container.
    pub(crate) fn witnesses(&self, scan: &Scan, rows: &[u64], bounds_of: BoundsOf) -> Vec<Witness> {
        let (filter, bounds) =
            (Outcomes::of_filter(scan.filter.as_ref(), rows.len(), bounds_of), bounds_of(self.key.column));
        let lasts = if self.key.descending { &bounds.min } else { &bounds.max };
        let witnesses = (0..rows.len())
            .filter(|&index| filter.is_always_true(index) && lasts.is_valid(index))
            .filter(|&index| self.key.nulls_first || !bounds.may_have_nulls.value(index))
            .filter_map(|index| {
                Some(Witness { last: ScalarValue::try_from_array(lasts, index).ok()?, rows: rows[index] })
            });
        witnesses.collect()
    }

    /// Adds to the filter of `scan` what the witnesses prove, if they are enough.
    pub(crate) fn narrow(&self, scan: &mut Scan, mut witnesses: Vec<Witness>) {
        witnesses
            .sort_by(|left, right| left.last.partial_cmp(&right.last).unwrap_or(std::cmp::Ordering::Equal));
        if self.key.descending {
            witnesses.reverse();
        }
        let mut missing = self.rows;
        let Some(Witness { last, .. }) = witnesses.into_iter().find(|witness| {
            missing = missing.saturating_sub(witness.rows);
            missing == 0
        }) else {
            return;
        };
        let column = Expression::column(self.key.column, scan.columns[self.key.column].data_type.clone());
        let operator =
            if self.key.descending { BinaryOperator::GreaterOrEqual } else { BinaryOperator::LessOrEqual };
        let mut early = Expression::predicate(column.clone(), operator, Expression::literal(last));
        if self.key.nulls_first {
            let kind = ExpressionKind::Unary(UnaryOperator::IsNull);
            let is_null = Expression { kind, operands: vec![column], data_type: early.data_type.clone() };
            early = Expression::predicate(early, BinaryOperator::Or, is_null);
        }
        scan.filter = Expression::all_of(scan.filter.take().into_iter().chain([early]));
    }
}
