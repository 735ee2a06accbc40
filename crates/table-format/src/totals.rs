//! Answers `count`, `min` and `max` from measurements, for the splits all of whose rows are sure to count.

use crossdock_datafile::folder_bounds;
use crossdock_datafile::measure::{Extremes, FileKey, Value, bounds_of};
use crossdock_datafile::prune::{Bounds, Outcomes};
use crossdock_plan::{FileSplit, Scan, TableColumn};
use datafusion_common::ScalarValue;

use crate::measured::{Measured, compared_columns};
use crate::table::Table;

/// So many splits are judged at once, and others may run in between.
const SPLITS_AT_ONCE: usize = 1024;

/// An aggregate over all the rows that a scan gives. Each number is the place of one of the scan's columns.
#[derive(Clone, Copy)]
pub enum Total {
    Rows,
    Count(usize),
    Min(usize),
    Max(usize),
}

/// What is known of the totals, and what is still to be read for them.
pub struct KnownTotals {
    /// For each total, what to add to the count of `splits`. It is 0 for a `min` or a `max`.
    pub counts: Vec<u64>,
    /// One of these holds each least and greatest value, so that a scan gives it as it gives any.
    pub splits: Vec<FileSplit>,
}

/// The split with the best value so far for a `min` or a `max`.
struct Holder {
    value: Value,
    split: usize,
    counts: Vec<u64>,
}

impl Total {
    fn column(self) -> Option<usize> {
        match self {
            Self::Rows => None,
            Self::Count(column) | Self::Min(column) | Self::Max(column) => Some(column),
        }
    }

    /// `None` if `found` does not tell this total.
    fn count_in(self, found: &Extremes) -> Option<u64> {
        match self {
            Self::Rows => Some(found.rows),
            Self::Count(_) => Some(found.rows - found.nulls),
            Self::Min(_) | Self::Max(_) => found.is_exact.then_some(0),
        }
    }

    /// The value of `found`, if that beats the `best` so far.
    fn better_value(self, found: Extremes, best: Option<&Holder>) -> Option<Value> {
        match self {
            Self::Rows | Self::Count(_) => None,
            Self::Min(_) => found.min.filter(|value| best.is_none_or(|best| *value < best.value)),
            Self::Max(_) => found.max.filter(|value| best.is_none_or(|best| *value > best.value)),
        }
    }
}

impl Table {
    /// Returns `None` if measurements spare none of the `splits` of `scan`.
    pub async fn known_totals(
        &self,
        scan: &Scan,
        totals: &[Total],
        splits: &[FileSplit],
    ) -> Option<KnownTotals> {
        let mut columns = compared_columns(scan, &[]);
        columns.extend(totals.iter().filter_map(|total| Some(&scan.columns[total.column()?])));
        let (of_columns, of_rows) = tokio::join!(Measured::of(self, &columns), Measured::of(self, &[]));
        if of_columns.is_empty() && of_rows.is_empty() {
            return None;
        }
        let mut counts = vec![0; totals.len()];
        let mut holders: Vec<Option<Holder>> = totals.iter().map(|_| None).collect();
        let mut is_known = Vec::with_capacity(splits.len());
        for splits in splits.chunks(SPLITS_AT_ONCE) {
            let files: Vec<_> = splits.iter().map(|split| (split, FileKey::of(&split.file))).collect();
            let bounds = |column: usize| bounds_in(&of_columns, &files, &scan.columns[column]);
            let filter = Outcomes::of_filter(scan.filter.as_ref(), files.len(), &bounds);
            for (place, (split, file)) in files.iter().enumerate() {
                let find = |&total: &Total| {
                    let column = total.column().map(|column| &scan.columns[column]);
                    let measured = if column.is_some() { &of_columns } else { &of_rows };
                    let found = measured.of_file(split, file, column)?.within(split.range.clone())?;
                    Some((total.count_in(&found)?, found))
                };
                let counts_wholly = split.deletes.is_empty() && filter.is_always_true(place);
                let found =
                    counts_wholly.then(|| totals.iter().map(find).collect::<Option<(Vec<_>, Vec<_>)>>());
                is_known.push(matches!(found, Some(Some(_))));
                let Some((own_counts, found)) = found.flatten() else { continue };
                counts.iter_mut().zip(&own_counts).for_each(|(count, own)| *count += own);
                for ((total, found), holder) in totals.iter().zip(found).zip(&mut holders) {
                    if let Some(value) = total.better_value(found, holder.as_ref()) {
                        *holder =
                            Some(Holder { value, split: is_known.len() - 1, counts: own_counts.clone() });
                    }
                }
            }
            tokio::task::yield_now().await;
        }
        for holder in holders.into_iter().flatten() {
            if std::mem::take(&mut is_known[holder.split]) {
                counts.iter_mut().zip(holder.counts).for_each(|(count, own)| *count -= own);
            }
        }
        let rest = splits.iter().zip(&is_known).filter(|(_, is_known)| !**is_known);
        is_known
            .contains(&true)
            .then(|| KnownTotals { counts, splits: rest.map(|(split, _)| split.clone()).collect() })
    }
}

/// For each split: what has been measured of `column`, or else the value that its folder gives.
fn bounds_in(measured: &Measured, files: &[(&FileSplit, FileKey)], column: &TableColumn) -> Bounds {
    let found = files
        .iter()
        .map(|(split, file)| measured.of_file(split, file, Some(column))?.within(split.range.clone()));
    let found: Vec<_> = found.collect();
    let of_folders = || {
        let values = files.iter().map(|(split, _)| folder_bounds(&split.in_file(column), 1)?.least());
        ScalarValue::iter_to_array(values.collect::<Option<Vec<_>>>()?).ok().map(Bounds::exactly)
    };
    bounds_of(&found.iter().map(Option::as_ref).collect::<Vec<_>>(), &column.data_type)
        .checked_or(|| of_folders().unwrap_or_else(|| Bounds::unknown(&column.data_type, files.len())))
}
