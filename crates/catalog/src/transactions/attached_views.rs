//! Views whose names lie in an attached catalog.
//!
//! A view reads with its owner's rights, so only this cluster may change its query. It is therefore kept in the root like
//! any other, in a schema that no name reaches. `journal/changing-attached-tables.md` has the alternative.

use std::sync::Arc;

use crossdock_plan::{Origin, TableRef};

use crate::Transaction;
use crate::root::Root;

/// The key of each view in it is the JSON array of its catalog, schema and name.
pub(crate) const ATTACHED_VIEWS: &str = "pg_attached_views";

/// The schema and the key under which the root keeps `name`. `None` if it can have no such entry.
pub(crate) fn key_of(name: &TableRef) -> Option<(String, String)> {
    match &name.origin {
        Origin::Cluster if name.schema != ATTACHED_VIEWS => Some((name.schema.clone(), name.name.clone())),
        Origin::Catalog(catalog) => Some((
            ATTACHED_VIEWS.to_owned(),
            serde_json::json!([catalog, name.schema, name.name]).to_string(),
        )),
        _ => None,
    }
}

/// The inverse of [`key_of`].
pub(crate) fn name_at(schema: &str, key: &str) -> TableRef {
    let parts = (schema == ATTACHED_VIEWS).then(|| serde_json::from_str::<[String; 3]>(key).ok());
    match parts.flatten() {
        Some([catalog, schema, name]) => {
            TableRef { origin: Origin::Catalog(catalog), ..TableRef::current(schema, name) }
        }
        None => TableRef::current(schema, key),
    }
}

impl Root {
    pub(crate) fn has_schema(&self, schema: &str) -> bool {
        schema != ATTACHED_VIEWS && self.schemas.contains_key(schema)
    }
}

impl Transaction {
    /// A new transaction of the same actor, for a change that commits by itself.
    pub fn apart(&self) -> Self {
        Self { actor: self.actor.clone(), ..self.catalog.transaction() }
    }

    /// Lets an old snapshot see a change to such a view, which has committed by itself. A view and its owner go together.
    pub fn catch_up_on_attached_views(&mut self) {
        let Some(snapshot) = &mut self.snapshot else { return };
        let latest = self.catalog.shared.ledger.root();
        let root = Arc::make_mut(snapshot);
        root.schemas.insert(
            ATTACHED_VIEWS.to_owned(),
            latest.schemas.get(ATTACHED_VIEWS).cloned().unwrap_or_default(),
        );
        let acls = Arc::make_mut(&mut root.acls.0);
        acls.retain(|object, _| !object.is_attached());
        let attached = latest.acls.0.iter().filter(|(object, _)| object.is_attached());
        acls.extend(attached.map(|(object, acl)| (object.clone(), acl.clone())));
    }
}
