//! The schema and partition spec by which a manifest's entries are read.
//!
//! They come from the table's metadata, as they do in Iceberg's own library. A manifest's header has copies, but
//! Spark has numbered their fields wrongly, and DuckDB has put another schema there.

use std::collections::HashMap;
use std::sync::Arc;

use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{
    ManifestFile, NestedField, NestedFieldRef, PartitionField, PrimitiveType, Schema, SchemaRef,
    TableMetadata, Type,
};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_128;

use crate::contested_names::ContestedNames;
use crate::properties::NAME_MAPPING;

/// The default has no fields, which is enough to learn what files a manifest names.
#[derive(Default)]
pub struct ManifestSchema {
    /// The top-level fields that have bounds, in the order of their ids.
    pub fields: Vec<NestedFieldRef>,
    pub spec: Vec<PartitionField>,
    /// The type of each field of the spec, unless its values cannot be trusted to prune.
    pub partition_types: Vec<Option<Type>>,
    /// Whether the table has taken in files that were not written for it, as `add_files` does. Their bounds were
    /// copied from the footers of any writer.
    pub has_imported_files: bool,
    pub(crate) contested: Arc<ContestedNames>,
    /// Tells apart the decoded forms of one manifest in a cache.
    pub fingerprint: u128,
}

/// One for each of a table's partition specs, by its id.
pub struct ManifestSchemas(HashMap<i32, Arc<ManifestSchema>>);

impl ManifestSchemas {
    /// `schema` is the one that is being read.
    pub fn new(metadata: &TableMetadata, schema: &SchemaRef) -> Self {
        let mut fields: Vec<_> =
            schema.as_struct().fields().iter().filter(|field| is_ordered(field)).cloned().collect();
        fields.sort_by_key(|field| field.id);
        let typed_ids: Vec<_> = fields.iter().map(|field| (field.id, &field.field_type)).collect();
        let has_imported_files = metadata.properties().contains_key(NAME_MAPPING);
        let contested = Arc::new(ContestedNames::of(metadata));
        let of_spec = |spec: &[PartitionField]| {
            let sources = schema_with_sources(metadata, schema, spec);
            let partition_types: Vec<_> = spec.iter().map(|field| partition_type(field, sources)).collect();
            let description =
                json!([typed_ids, spec, partition_types, has_imported_files, contested.telling_fields()])
                    .to_string();
            let fingerprint = xxh3_128(description.as_bytes());
            ManifestSchema {
                fields: fields.clone(),
                spec: spec.to_vec(),
                partition_types,
                has_imported_files,
                contested: contested.clone(),
                fingerprint,
            }
        };
        Self(
            metadata
                .partition_specs_iter()
                .map(|spec| (spec.spec_id(), Arc::new(of_spec(spec.fields()))))
                .collect(),
        )
    }

    pub fn of(&self, listed: &ManifestFile) -> Result<&Arc<ManifestSchema>> {
        self.0.get(&listed.partition_spec_id).ok_or_else(|| {
            let ManifestFile { manifest_path, partition_spec_id, .. } = listed;
            ErrorKind::Corrupt.with(format!(
                "{manifest_path} is of partition spec {partition_spec_id}, which its table lacks"
            ))
        })
    }
}

/// Returns `schema`, unless a column that `spec` is computed from has been dropped. Then it is the latest that has them all.
pub(crate) fn schema_with_sources<'a>(
    metadata: &'a TableMetadata,
    schema: &'a SchemaRef,
    spec: &[PartitionField],
) -> &'a SchemaRef {
    let has_sources =
        |schema: &&SchemaRef| spec.iter().all(|field| schema.field_by_id(field.source_id).is_some());
    if has_sources(&schema) {
        return schema;
    }
    metadata.schemas_iter().filter(has_sources).max_by_key(|earlier| earlier.schema_id()).unwrap_or(schema)
}

/// Returns `None` if the field's values cannot be trusted to prune.
pub(crate) fn partition_type(field: &PartitionField, schema: &Schema) -> Option<Type> {
    let source = schema.field_by_id(field.source_id).filter(|source| is_ordered(source))?;
    field.transform.result_type(&source.field_type).ok()
}

/// Writers disagree on how UUIDs are ordered and spelled.
fn is_ordered(field: &NestedField) -> bool {
    matches!(&*field.field_type, Type::Primitive(primitive) if *primitive != PrimitiveType::Uuid)
}
