//! Finds out what a view waits for that the upgrade has not resolved.

use std::collections::HashSet;

use crossdock_catalog::{Transaction, Unresolved};
use crossdock_plan::{Origin, TableRef};
use crossdock_sql::Context;

pub(crate) fn names_in(query: &str) -> Vec<TableRef> {
    let Ok(query) = crossdock_sql::parse_stored_query(query, crossdock_sql::Dialect::Postgres, |_| Ok(()))
    else {
        return Vec::new();
    };
    crossdock_sql::table_references(&query, &Context::default())
}

/// Finds a view that the upgrade has failed, and for which the pending view with this `query` waits.
pub(crate) fn failed_view_below(query: &str, catalog: &Transaction) -> Option<TableRef> {
    let mut names = names_in(query);
    let mut seen = HashSet::new();
    while let Some(name) = names.pop() {
        let is_new = name.origin == Origin::Cluster && seen.insert(name.clone());
        let Some(view) = catalog.view(&name).filter(|_| is_new) else { continue };
        match view.environment.unresolved {
            Some(Unresolved::Failed { .. }) => return Some(name),
            Some(Unresolved::Pending { .. }) => names.extend(names_in(&view.query)),
            None => {}
        }
    }
    None
}
