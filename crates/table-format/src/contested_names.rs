//! Tells which field a file without ids means by a name that several fields have had.
//!
//! A name mapping gives a name to one field for all files, and some catalogs give that of a dropped column to the next
//! one that has it. But a file means the field that had the name when the file was added. The snapshot that added it
//! names the schema of that time. Once that has expired, the fields for which its entry has metrics may still tell.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crossdock_plan::{NameCorrection, Naming};
use iceberg::spec::{NestedField, Schema, SchemaRef, TableMetadata};

use crate::types::children_of;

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

    /// The fields of which [`Self::namings`] must know whether a file has metrics for them.
    pub fn telling_fields(&self) -> BTreeSet<i32> {
        self.parts.values().flatten().copied().collect()
    }

    /// Whether [`Self::namings`] may have a correction for this field.
    pub fn concerns(&self, field_id: i32) -> bool {
        self.parts.contains_key(&field_id)
    }

    /// The possible ones for a file that the snapshot `added_by` added, with metrics for the `measured` fields.
    pub fn namings(&self, added_by: i64, measured: &[i32]) -> Vec<Naming> {
        if let Some(then) = self.schemas_of_snapshots.get(&added_by) {
            return vec![Naming { corrections: self.corrections(then), held: Vec::new() }];
        }
        let naming_by = |schema: &SchemaRef| {
            let path_of = |&id| schema.as_struct().fields().iter().find_map(|field| path_to(id, field, true));
            let held = measured.iter().map(path_of).collect::<Option<_>>()?;
            Some(Naming { corrections: self.corrections(schema), held })
        };
        self.schemas.iter().filter_map(naming_by).collect()
    }

    fn corrections(&self, then: &Schema) -> Vec<NameCorrection> {
        let mut found = Vec::new();
        for (name, holders) in &self.holders {
            let had_name = |id| then.field_by_id(id).is_some_and(|field| field.name == *name);
            let was_taken = holders.iter().copied().any(had_name);
            for &field_id in holders.iter().filter(|&&id| was_taken || then.field_by_id(id).is_none()) {
                found.push(NameCorrection { field_id, name: name.clone(), is_true: had_name(field_id) });
            }
        }
        // A field that has lost all its names gets no other.
        found.sort_by_key(|correction| !correction.is_true);
        found
    }
}

/// The names that lead from `field` to its part `id`. The parts of lists and maps have none.
fn path_to(id: i32, field: &NestedField, is_named: bool) -> Option<Vec<String>> {
    let rest = match field.id == id {
        true => Vec::new(),
        false => children_of(field)
            .into_iter()
            .find_map(|child| path_to(id, child, field.field_type.is_struct()))?,
    };
    Some(is_named.then(|| field.name.clone()).into_iter().chain(rest).collect())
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
