//! Tells which field a file without ids means by a name that several fields have had.
//!
//! A name mapping gives a name to one field for all files, and some catalogs give that of a dropped column to the next
//! one that has it. But a file means the field that had the name when the file was added. The snapshot that added it
//! names the schema of that time. Once that has expired, the fields for which its entry has metrics may still tell.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crossdock_plan::FalseName;
use iceberg::spec::{NestedField, SchemaRef, TableMetadata};

use crate::layout::children_of;

#[derive(Default)]
pub(crate) struct ContestedNames {
    /// Each name, with the fields of one struct that have had it.
    holders: Vec<(String, BTreeSet<i32>)>,
    schemas: Vec<SchemaRef>,
    /// By snapshot id.
    schemas_of_snapshots: HashMap<i64, SchemaRef>,
    /// For each of those fields, its own id and those of its parts. Only leaves have metrics.
    parts: HashMap<i32, BTreeSet<i32>>,
}

impl ContestedNames {
    pub fn of(metadata: &TableMetadata) -> Self {
        let mut holders: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for field in metadata.schemas_iter().flat_map(|schema| schema.as_struct().fields()) {
            visit(field, None, &mut |field, parent| {
                holders.entry((parent, &field.name)).or_default().insert(field.id);
            });
        }
        holders.retain(|_, ids| ids.len() > 1);
        if holders.is_empty() {
            return Self::default();
        }
        let parts_of = |&id: &i32| {
            let mut parts = BTreeSet::new();
            for field in metadata.schemas_iter().filter_map(|schema| schema.field_by_id(id)) {
                visit(field, None, &mut |part, _| _ = parts.insert(part.id));
            }
            (id, parts)
        };
        let schemas_of_snapshots = metadata.snapshots().filter_map(|snapshot| {
            Some((snapshot.snapshot_id(), metadata.schema_by_id(snapshot.schema_id()?)?.clone()))
        });
        Self {
            parts: holders.values().flatten().map(parts_of).collect(),
            holders: holders.into_iter().map(|((_, name), ids)| (name.clone(), ids)).collect(),
            schemas: metadata.schemas_iter().cloned().collect(),
            schemas_of_snapshots: schemas_of_snapshots.collect(),
        }
    }

    /// The fields of which [`Self::false_names`] must know whether a file has metrics for them.
    pub fn telling_fields(&self) -> BTreeSet<i32> {
        self.parts.values().flatten().copied().collect()
    }

    /// For a file that the snapshot `added_by` added, with metrics for the `measured` fields.
    pub fn false_names(&self, added_by: i64, measured: &[i32]) -> Vec<FalseName> {
        let is_measured = |id: &i32| measured.iter().any(|leaf| self.parts[id].contains(leaf));
        let mut found = Vec::new();
        for (name, holders) in &self.holders {
            for &field_id in holders {
                let is_false_in = |schema: &SchemaRef| {
                    let has_name = |id| schema.field_by_id(id).is_some_and(|field| field.name == *name);
                    schema.field_by_id(field_id).is_none()
                        || holders.iter().any(|&id| id != field_id && has_name(id))
                };
                let is_possible =
                    |schema: &&SchemaRef| measured.iter().all(|&id| schema.field_by_id(id).is_some());
                let verdicts = match self.schemas_of_snapshots.get(&added_by) {
                    Some(then) => vec![is_false_in(then)],
                    None if !is_measured(&field_id) && holders.iter().any(is_measured) => vec![true],
                    None => self.schemas.iter().filter(is_possible).map(is_false_in).collect(),
                };
                if verdicts.contains(&true) {
                    found.push(FalseName {
                        field_id,
                        name: name.clone(),
                        is_certain: !verdicts.contains(&false),
                    });
                }
            }
        }
        found
    }
}

/// Calls `see` with `field` and each of its parts, and the id of what that is a part of.
fn visit<'a>(
    field: &'a NestedField,
    parent: Option<i32>,
    see: &mut impl FnMut(&'a NestedField, Option<i32>),
) {
    see(field, parent);
    for child in children_of(field) {
        visit(child, Some(field.id), see);
    }
}
