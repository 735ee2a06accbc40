//! Decides which chunks of a row group a scan [measures](crate::measure), and hands in the results.

use std::collections::BTreeMap;

use crossdock_batch::Column;
use crossdock_plan::{FileSplit, TableColumn};
use crossdock_protocol::Result;

use crate::Footer;
use crate::measure::{ColumnKey, Extremes, FileKey, GroupMeasurement, Measurer, ScanCollector};

/// The columns of one row group that are being measured. Each is decoded for every row.
pub(super) struct GroupMeasurer {
    file: FileKey,
    group: usize,
    /// By their place among the scan's columns.
    columns: BTreeMap<usize, (ColumnKey, Measurer)>,
}

/// Statistics that Crossdock wrote or checked need no second opinion.
fn is_worth_measuring(collector: &ScanCollector, footer: &Footer) -> bool {
    collector.is_requested() || !footer.has_checked_statistics()
}

/// Reports the row groups of `split`. A file without any has thereby shown all that there is to know of its `columns`.
pub(super) fn report_rows(
    collector: &ScanCollector,
    footer: &Footer,
    split: &FileSplit,
    columns: &[TableColumn],
) {
    if !is_worth_measuring(collector, footer) {
        return;
    }
    let (file, group_count) = (FileKey::of(&footer.file), footer.groups_with_rows());
    if group_count == 0 {
        let keys = columns.iter().enumerate().filter_map(|(at, column)| collector.key_in(split, at, column));
        let keys = keys.chain([ColumnKey::ROWS]).filter(|&key| collector.wants(key, &file, 0));
        return keys.for_each(|key| collector.add(key, file, 0, Vec::new()));
    }
    let groups = footer.row_groups_in(&split.range).map(|group| footer.split(group));
    let groups = groups.filter(|group| collector.wants(ColumnKey::ROWS, &file, group.range.start));
    let counted = |FileSplit { range, rows, .. }| GroupMeasurement {
        range,
        extremes: Extremes { rows, ..Extremes::default() },
    };
    let groups: Vec<_> = groups.map(counted).collect();
    if !groups.is_empty() {
        collector.add(ColumnKey::ROWS, file, group_count, groups);
    }
}

impl GroupMeasurer {
    /// Returns `None` if there is nothing to measure.
    ///
    /// The `tested` columns are fetched whole in any case. If there are none, so is the `output`, but of that, strings are
    /// measured only if they are all that is read. They cost ten times what numbers do, and few are ever compared.
    pub fn begin(
        collector: &ScanCollector,
        (footer, split, group): (&Footer, &FileSplit, usize),
        columns: &[TableColumn],
        tested: Vec<usize>,
        output: &[usize],
    ) -> Option<Self> {
        if !is_worth_measuring(collector, footer) {
            return None;
        }
        let takes_strings = collector.is_requested() || output.len() == 1;
        let is_cheap = |&place: &usize| takes_strings || columns[place].data_type.is_primitive();
        let places =
            if tested.is_empty() { output.iter().copied().filter(is_cheap).collect() } else { tested };
        let (file, start) = (FileKey::of(&footer.file), footer.split(group).range.start);
        let wanted = places.into_iter().filter_map(|place| {
            let key = collector.key_in(split, place, &columns[place])?;
            collector.wants(key, &file, start).then(|| (place, (key, Measurer::new())))
        });
        Some(Self { file, group, columns: wanted.collect() }).filter(|found| !found.columns.is_empty())
    }

    pub fn places(&self) -> Vec<usize> {
        self.columns.keys().copied().collect()
    }

    /// `values` has the next rows of each of [`Self::places`].
    pub fn add(&mut self, values: &[Column]) -> Result<()> {
        self.columns.values_mut().zip(values).try_for_each(|((_, measurer), values)| measurer.add(values))
    }

    pub fn finish(self, collector: &ScanCollector, footer: &Footer) {
        let FileSplit { range, rows, .. } = footer.split(self.group);
        for (key, measurer) in self.columns.into_values() {
            if let Some(extremes) = measurer.finish(rows as usize) {
                let group = GroupMeasurement { range: range.clone(), extremes };
                collector.add(key, self.file, footer.groups_with_rows(), vec![group]);
            }
        }
    }
}
