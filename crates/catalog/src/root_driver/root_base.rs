//! The base: an immutable object with the tables, views and rights of an earlier root.
//!
//! A large root is stored as its differences from a base, so that a commit writes little however much the catalog holds.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_table_format::checksum;
use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Serialize};

use crate::rights::Acls;
use crate::root::{BaseReference, Root, Schemas};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Base {
    #[serde(rename = "crossdock-crc32", skip_serializing)]
    _checksum: serde::de::IgnoredAny,
    pub path: String,
    schemas: Schemas,
    acls: Acls,
}

impl Base {
    pub fn of(root: &Root, path: String) -> Self {
        Self { _checksum: Default::default(), path, schemas: root.schemas.clone(), acls: root.acls.clone() }
    }

    pub fn encode(&self) -> Result<Bytes> {
        let failed = |error| ErrorKind::Internal.with(format!("cannot encode the catalog's base: {error}"));
        serde_json::to_vec(self).map(|json| checksum::add(&json)).map_err(failed)
    }

    pub fn decode(path: &str, bytes: Bytes) -> Result<Self> {
        let damaged = |error| ErrorKind::Corrupt.with(format!("{path} is damaged: {error}"));
        serde_json::from_slice(&checksum::verify(path, bytes)?).map_err(damaged)
    }

    /// Returns the stored form of `root`.
    pub fn subtract_from(&self, root: &Root) -> Root {
        let (mut schemas, mut removed_entries) = (Schemas::new(), Vec::new());
        let none = Arc::default();
        for (schema, entries) in &root.schemas {
            let (changed, removed) = differences(self.schemas.get(schema).unwrap_or(&none), entries);
            schemas.insert(schema.clone(), Arc::new(changed));
            removed_entries.extend(removed.into_iter().map(|name| (schema.clone(), name)));
        }
        let (acls, removed_acls) = differences(&self.acls.0, &root.acls.0);
        let mut stored = root.clone();
        stored.base = Some(BaseReference { path: self.path.clone(), removed_entries, removed_acls });
        stored.schemas = schemas;
        stored.acls = Acls(Arc::new(acls));
        stored
    }

    /// Undoes [`Self::subtract_from`].
    pub fn add_to(&self, root: &mut Root, reference: BaseReference) {
        for (schema, entries) in &mut root.schemas {
            let mut changed =
                std::mem::replace(entries, self.schemas.get(schema).cloned().unwrap_or_default());
            Arc::make_mut(entries).append(Arc::make_mut(&mut changed));
        }
        for (schema, name) in reference.removed_entries {
            Arc::make_mut(root.schemas.entry(schema).or_default()).remove(&name);
        }
        let mut acls = BTreeMap::clone(&self.acls.0);
        acls.append(Arc::make_mut(&mut root.acls.0));
        for object in reference.removed_acls {
            acls.remove(&object);
        }
        root.acls = Acls(Arc::new(acls));
    }
}

/// Returns the pairs that are new or changed, and the keys that are gone.
fn differences<K: Ord + Clone, V: PartialEq + Clone>(
    before: &BTreeMap<K, V>,
    after: &BTreeMap<K, V>,
) -> (BTreeMap<K, V>, Vec<K>) {
    let (mut changed, mut removed) = (BTreeMap::new(), Vec::new());
    if std::ptr::eq(before, after) {
        return (changed, removed);
    }
    for pair in before.iter().merge_join_by(after, |old, new| old.0.cmp(new.0)) {
        match pair {
            EitherOrBoth::Left((key, _)) => removed.push(key.clone()),
            EitherOrBoth::Both((_, old), (_, new)) if old == new => {}
            EitherOrBoth::Both(_, (key, value)) | EitherOrBoth::Right((key, value)) => {
                changed.insert(key.clone(), value.clone());
            }
        }
    }
    (changed, removed)
}
