//! Finds the tables in which Trino describes itself. Their views are in `trino.sql`.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};

use crossdock_sql::ast::{self, Ident, ObjectName, TableAlias, TableFactor, VisitMut, VisitorMut};
use crossdock_sql::name_parts;

use crate::{SCHEMAS, Subject, view};

/// Gives `system.jdbc.tables` and its kin the names of their views. If the query reads the `information_schema` of
/// only one catalog, and names that, the catalog is taken out of the names and returned.
pub(crate) fn restate(query: &mut ast::Statement) -> Option<Subject> {
    let Continue(()) = query.visit(&mut SystemTables);
    let mut catalogs = BTreeSet::new();
    let Continue(()) = ast::visit_relations(&*query, |name| {
        catalogs.extend(catalog_of_information_schema(name));
        Continue::<Infallible>(())
    });
    let catalog = catalogs.pop_first().filter(|_| catalogs.is_empty())??;
    let Continue(()) = ast::visit_relations_mut(query, |name| {
        if catalog_of_information_schema(name).is_some() {
            name.0.remove(0);
        }
        Continue::<Infallible>(())
    });
    Some(Subject::Catalog(catalog))
}

/// `Some(None)` for the current catalog's.
fn catalog_of_information_schema(name: &ObjectName) -> Option<Option<String>> {
    match &name_parts(name)[..] {
        [schema, _] if schema == SCHEMAS[1] => Some(None),
        [catalog, schema, _] if schema == SCHEMAS[1] => Some(Some(catalog.clone())),
        _ => None,
    }
}

struct SystemTables;

impl VisitorMut for SystemTables {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, alias, args: None, .. } = factor
            && let [catalog, schema, table] = &name_parts(name)[..]
            && catalog == "system"
            && let own = format!("_{schema}_{table}")
            && ["jdbc", "metadata"].contains(&schema.as_str())
            && view(&crossdock_plan::TableRef::current(SCHEMAS[0], &own)).is_some()
        {
            alias.get_or_insert(TableAlias {
                explicit: true,
                name: Ident::new(table),
                columns: Vec::new(),
                at: None,
            });
            *name = vec![Ident::new(SCHEMAS[0]), Ident::new(own)].into();
        }
        Continue(())
    }
}
