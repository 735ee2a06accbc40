//! Tells the planner which bucket each file is in, so that it can join tables in place.

use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::datatypes::Int32Type;
use crossdock_plan::{FileBucket, TableColumn, Transform};

use crate::manifest::{Erasure, Manifest};
use crate::provenance::Provenance;

/// The buckets of one file of `manifest`, by those of `columns` that a scan gives just as they were stored.
pub(crate) fn buckets_of(
    manifest: &Manifest,
    position: usize,
    columns: &[TableColumn],
    trusts_writer: bool,
) -> Arc<[FileBucket]> {
    let file = &manifest.files[position];
    let fields = manifest.partitions.iter().filter(|_| file.erasure != Some(Erasure::Lost));
    let buckets = fields.filter_map(|field| {
        let Transform::Bucket(count @ 1..) = field.transform else { return None };
        let column = columns.iter().find(|column| column.field_id == field.source_id)?;
        let numbers = field.bounds.min.as_primitive_opt::<Int32Type>()?;
        let number = if numbers.is_null(position) { 0 } else { numbers.value(position).try_into().ok()? };
        // Another program may have made a timestamp of a date since, which hashes differently.
        let is_ours = file.provenance == Provenance::Checked && !column.data_type.is_temporal();
        let bucket =
            FileBucket { field_id: column.field_id, count, number, is_proven: is_ours || trusts_writer };
        (number < count && !column.is_normalized_when_read() && !column.is_verbatim()).then_some(bucket)
    });
    let buckets: Vec<_> = buckets.collect();
    if buckets.is_empty() { Arc::default() } else { buckets.into() }
}
