//! `DROP ... CASCADE` of the cluster's own relations.
//!
//! The views that read a dropped relation go when the transaction commits, unless it has filled that name again. dbt
//! reloads a seed so, with `CASCADE`, and then expects to find its views.

use std::collections::HashMap;
use std::sync::Arc;

use crossdock_catalog::{Object, Privilege, View, outside_read_set};
use crossdock_plan::TableRef;
use crossdock_protocol::Result;
use crossdock_sql::ast::ObjectType;

use crate::Session;

/// A view that reads a relation which was dropped with `CASCADE`, maybe through other views.
pub(crate) struct Dependent {
    name: TableRef,
    view: Arc<View>,
    dropped: TableRef,
}

impl Session {
    /// A view that the user may not drop stays, and so do those that read only through it.
    pub(super) async fn note_dependents(&mut self, dropped: &[TableRef]) -> Result<()> {
        let mut readers: HashMap<_, Vec<_>> = HashMap::new();
        for name in [self.catalog.views(), self.catalog.tables()].concat() {
            let Some(view) = self.view_of_any_kind(&name).await? else { continue };
            for source in view.environment.placements.keys() {
                readers.entry(source.clone()).or_default().push((name.clone(), view.clone()));
            }
        }
        let Some(block) = &mut self.block else { return Ok(()) };
        for dropped in dropped {
            let (mut pending, mut found) = (vec![dropped], HashMap::new());
            while let Some(source) = pending.pop() {
                for (name, view) in readers.get(&Object::relation(source).to_string()).into_iter().flatten() {
                    if !self.catalog.may(Privilege::Alter, &Object::relation(name)) {
                        self.warnings.push(super::drop::kept_view_warning(name));
                    } else if found.insert(name.clone(), view.clone()).is_none() {
                        pending.push(name);
                    }
                }
            }
            let dependents =
                found.into_iter().map(|(name, view)| Dependent { name, view, dropped: dropped.clone() });
            block.dependents.extend(dependents.map(|dependent| (self.moment, dependent)));
        }
        Ok(())
    }

    /// A script may create a view again that its `CASCADE` has dropped.
    pub(super) async fn drop_dependent_named(&mut self, name: &TableRef) -> Result<()> {
        let mut dependents = self.block.iter().flat_map(|block| &block.dependents);
        let Some((_, found)) = dependents.rfind(|(_, dependent)| dependent.name == *name) else {
            return Ok(());
        };
        let view = found.view.clone();
        self.drop_if_defined_as(name, &view).await.map(drop)
    }

    /// Call it just before the commit.
    pub(crate) async fn drop_unless_replaced(&mut self, dependent: &Dependent) -> Result<()> {
        let Dependent { name, view, dropped } = dependent;
        if !self.catalog.contains(dropped) && self.drop_if_defined_as(name, view).await? {
            self.warnings.push(format!("drop cascades to view {name}, which was: {}", view.query));
        }
        Ok(())
    }

    async fn drop_if_defined_as(&mut self, name: &TableRef, view: &View) -> Result<bool> {
        let is_same = |now: Arc<View>| (&now.query, &now.environment) == (&view.query, &view.environment);
        if !self.view_of_any_kind(name).await?.is_some_and(is_same) {
            return Ok(false);
        }
        let what =
            if self.catalog.view(name).is_some() { ObjectType::View } else { ObjectType::MaterializedView };
        self.drop_relation(what, name, false).await.map(|()| true)
    }

    async fn view_of_any_kind(&self, name: &TableRef) -> Result<Option<Arc<View>>> {
        if !self.catalog.acl(&Object::relation(name)).is_materialized_view {
            return Ok(self.catalog.view(name));
        }
        let Some(table) = outside_read_set(self.catalog.pin(name)).await? else { return Ok(None) };
        Ok(View::materialized(table.properties())?.map(Arc::new))
    }
}
