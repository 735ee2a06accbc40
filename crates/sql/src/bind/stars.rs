//! Follows each `*` over files whose columns were inferred from a sample.
//!
//! Such a `*` also stands for any column that the sample lacked, so its scan must fail on one rather than drop it.
//! A scan counts as the whole `*` if it reads every sampled column. Those that `EXCLUDE` or `REPLACE` took count as
//! read, but only if the rest is used as a whole: a query that picks names from it would not miss another column.

use std::collections::HashMap;
use std::sync::Arc;

use super::scope::Field;
use crate::tree::{Column, ColumnSet, Operator, Source, Tree};

/// Scans of files with inferred columns, each by its first column.
pub type Scans = Arc<ColumnSet>;

#[derive(Default)]
pub struct Stars {
    /// The scans over which a `*` has been expanded.
    pub expanded: ColumnSet,
    /// The scans whose `*` is the statement's result, is compared or grouped as a row, or becomes one value.
    used_whole: ColumnSet,
    /// How many columns `EXCLUDE` and `REPLACE` may have taken from each scan.
    omitted: HashMap<Column, usize>,
}

impl Stars {
    pub fn note_whole_use(&mut self, scans: &ColumnSet) {
        self.used_whole.extend(scans);
    }

    pub fn note_omissions(&mut self, scans: &ColumnSet, count: usize) {
        for &scan in scans {
            *self.omitted.entry(scan).or_default() += count;
        }
    }

    /// Makes the scans under a `*` fail on a column that the sample lacked.
    pub fn refuse_other_columns(&self, tree: &mut Tree) {
        tree.for_each_operator(&mut |operator| {
            if let Operator::Read { source: Source::Table(table), columns } = operator
                && let Some((scan, _)) = columns.first()
                && self.expanded.contains(scan)
            {
                let table = Arc::make_mut(table);
                let omitted = self.omitted.get(scan).filter(|_| self.used_whole.contains(scan));
                table.files.omitted_from_star = omitted.copied().unwrap_or(0);
                table.files.starred_names =
                    Some(table.columns.iter().map(|column| column.name.clone()).collect());
            }
        });
    }
}

pub fn scans_of<'a>(fields: impl IntoIterator<Item = &'a Field>) -> Scans {
    merged(fields.into_iter().map(|field| &field.inferred_scans))
}

pub fn merged<'a>(sets: impl IntoIterator<Item = &'a Scans>) -> Scans {
    Arc::new(sets.into_iter().flat_map(|scans| scans.iter().copied()).collect())
}
