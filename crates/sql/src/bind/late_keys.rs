//! Keeps `SELECT *` from leaving out a key of JSON lines that first appears after the sample.

use std::sync::Arc;

use crossdock_plan::FileFormat;

use super::Binder;
use crate::tree::{ColumnSet, Node, Operator, Output, Source};

impl Binder<'_> {
    /// Makes a scan refuse such a key, if a `*` brings all of its columns into the statement's `result`.
    pub(super) fn refuse_late_keys(&self, result: &mut Output) {
        let shown = result.columns.iter().copied().collect();
        self.refuse_late_keys_below(&mut result.node, &shown);
    }

    fn refuse_late_keys_below(&self, top: &mut Node, shown: &ColumnSet) {
        let mut pending = vec![top];
        while let Some(node) = pending.pop() {
            match &mut node.operator {
                // A look at the first rows would fail or not, by how far the scan had run ahead.
                Operator::Limit { .. } => continue,
                Operator::Read { source: Source::Table(table), columns }
                    if table.columns.iter().all(|column| column.scan.is_inferred)
                        && columns.iter().all(|(column, _)| shown.contains(column))
                        && !columns.iter().all(|(column, _)| self.selected_columns.contains(column)) =>
                {
                    let table = Arc::make_mut(table);
                    if let FileFormat::Text(format) = &mut table.files.format
                        && format.csv.is_none()
                    {
                        let names = table.columns.iter().map(|column| column.name.clone());
                        format.inferred_keys.get_or_insert_with(|| names.collect());
                    }
                }
                _ => {}
            }
            pending.extend(&mut node.inputs);
        }
    }
}
