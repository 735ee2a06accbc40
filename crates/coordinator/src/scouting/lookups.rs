//! Recognises the scans that look up a rare value, such as an order by its id.
//!
//! No bounds rule out any of their files, so they look like scans of a whole table. But Bloom filters let the
//! workers skip nearly every row group. Planned as full scans, they would wait among the heavy queries.

use crossdock_datafile::RARE_VALUE_BYTES;
use crossdock_plan::{Query, Scan, SourceId};

use super::{Files, table_of};
use crate::Pinned;

/// A smaller scan is a short query anyway, and does better with a task for each row group.
const MIN_SPLITS: usize = 16;

/// A column that takes this much for each row, even compressed, has billions of possible values.
const UNIQUE_VALUE_BYTES: u64 = 4;

pub(super) fn find_lookups(query: &Query, files: &Files, tables: &Pinned) -> Vec<SourceId> {
    let is_large = |scan: &&Scan| files.get(&scan.source).is_some_and(|splits| splits.len() >= MIN_SPLITS);
    query
        .scans()
        .filter(is_large)
        .filter(|scan| is_lookup(scan, tables, RARE_VALUE_BYTES))
        .map(|scan| scan.source)
        .collect()
}

/// Whether the scan looks up a value of a column that is nearly unique. Such a scan seldom finds as many rows
/// as a `LIMIT` wants, so a scout for the first of them would read it all in vain.
pub(super) fn finds_few_rows(scan: &Scan, tables: &Pinned) -> bool {
    is_lookup(scan, tables, UNIQUE_VALUE_BYTES)
}

/// Whether the scan looks up a value of a column that takes at least `value_bytes` for each row.
fn is_lookup(scan: &Scan, tables: &Pinned, value_bytes: u64) -> bool {
    let Ok(table) = table_of(scan, tables) else { return false };
    let has_rare_values = |column: usize| {
        let statistics = table.statistics_of(&scan.columns[column]);
        statistics.is_some_and(|statistics| statistics.bytes / value_bytes >= table.statistics().rows)
    };
    let mut predicates = scan.filter.iter().flat_map(|filter| filter.conjuncts());
    predicates.any(|predicate| predicate.as_lookup().is_some_and(|(column, _)| has_rare_values(column)))
}
