//! Creates, changes and drops schemas, tables and views, within a transaction.

use std::collections::HashMap;
use std::sync::Arc;

use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use futures::{StreamExt, TryStreamExt, stream};

use crate::append::new_table_folder;
use crate::draft::Draft;
use crate::expiry::unless_gone;
use crate::names::{already_exists, check_name, missing, missing_schema, not_a_table, quoted};
use crate::root::{Entry, Pointer};
use crate::transaction::Change;
use crate::version::CONCURRENT_READS;
use crate::view::{QUERY, QUERY_ENVIRONMENT};
use crate::{
    Acl, Catalog, ColumnChange, DEFAULT_SCHEMA, Object, Privilege, QueryEnvironment, TEMPORARY_SCHEMA,
    TableChange, TableDefinition, Transaction, View,
};

/// Views are kept in the root, which is rewritten by every commit.
const LONGEST_VIEW_BYTES: usize = 256 << 10;
/// Of the views in the root, and again of those that one transaction holds.
const ALL_VIEWS_BYTES: usize = 32 << 20;

/// For a change that adds to the views. One that only removes some is always allowed.
pub(crate) fn check_size_of_views<'a>(entries: impl Iterator<Item = &'a Entry>) -> Result<()> {
    if entries.map(Entry::view_bytes).sum::<usize>() > ALL_VIEWS_BYTES {
        let message = format!("all views together may have at most {} MiB", ALL_VIEWS_BYTES >> 20);
        return Err(ErrorKind::TooComplex.with(message));
    }
    Ok(())
}

/// The query of a materialized view that has no environment.
fn bare_query(properties: &HashMap<String, String>) -> Option<&String> {
    properties.get(QUERY).filter(|_| !properties.contains_key(QUERY_ENVIRONMENT))
}

/// Whether a view may compute something else from the same files afterwards, and so show what it hid.
fn changes_what_views_read(change: &TableChange) -> bool {
    use ColumnChange::*;
    match change {
        TableChange::Column { change: Rename(_) | Drop | Retype(_), .. } => true,
        TableChange::Column { change: AllowNulls | DropWriteDefault | Comment(_), .. } => false,
        TableChange::Property { .. } | TableChange::MapNames | TableChange::AllowUnpartitioned => false,
        // Few views see it. The caller, who can parse views, looks for one.
        TableChange::AddColumn(_) => false,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Table,
    View,
}

impl Transaction {
    pub fn create_schema(&mut self, schema: &str) -> Result<()> {
        check_name(schema)?;
        if matches!(schema, "system" | "information_schema") || schema.starts_with("pg_") {
            return Err(ErrorKind::InvalidArgument.with(format!("the schema name \"{schema}\" is reserved")));
        }
        if self.has_schema(schema) {
            return Err(ErrorKind::AlreadyExists.with(format!("schema \"{schema}\" already exists")));
        }
        self.own_new(&Object::schema(schema))?;
        self.set_schema(schema, true)
    }

    /// With `cascade`, its tables and views go too.
    pub fn drop_schema(&mut self, schema: &str, cascade: bool) -> Result<()> {
        if !self.has_schema(schema) {
            return Err(missing_schema(schema));
        }
        self.require(Privilege::Alter, &Object::schema(schema))?;
        if schema == DEFAULT_SCHEMA || schema == TEMPORARY_SCHEMA {
            return Err(ErrorKind::InvalidArgument.with(format!("schema \"{schema}\" cannot be dropped")));
        }
        if !cascade && self.names(|_| true).iter().any(|name| name.schema == schema) {
            let error = ErrorKind::HasDependents.with(format!("schema \"{schema}\" is not empty"));
            return Err(error.with_hint("Use DROP SCHEMA ... CASCADE to drop what it holds too."));
        }
        self.empty_schema(schema)?;
        self.set_acl(&Object::schema(schema), Acl::default())?;
        self.set_schema(schema, false)
    }

    /// Drops every table and view in a schema.
    pub fn empty_schema(&mut self, schema: &str) -> Result<()> {
        let names = self.names(|_| true);
        names.iter().filter(|name| name.schema == schema).try_for_each(|name| self.unbind(name))
    }

    fn set_schema(&mut self, schema: &str, exists: bool) -> Result<()> {
        let schemas = &mut self.changes_mut()?.schemas;
        let before = schemas.get(schema).map_or(!exists, |earlier| earlier.before);
        schemas.insert(schema.to_owned(), Change { before, after: exists });
        Ok(())
    }

    pub fn create_table(&mut self, name: &TableRef, definition: &TableDefinition) -> Result<()> {
        let folder = new_table_folder();
        let metadata = definition.to_metadata(self.catalog.shared.files.storage.url_of(&folder))?;
        let draft = Draft::of_new_table(folder, metadata);
        check_name(&name.name)?;
        if self.contains(name) {
            return Err(already_exists(name));
        }
        let object = Object::relation(name);
        self.own_new(&object)?;
        if definition.properties.contains_key(QUERY) {
            self.set_acl(&object, Acl { is_materialized_view: true, ..self.acl(&object) })?;
        }
        self.bind(name, Some(Entry::Table(Arc::new(Pointer::unsaved(&draft.folder)))))?;
        self.changes_mut()?.drafts.insert(draft.folder.clone(), Arc::new(draft));
        Ok(())
    }

    pub fn create_view(&mut self, name: &TableRef, view: View, replace: bool) -> Result<()> {
        check_name(&name.name)?;
        if view.bytes() > LONGEST_VIEW_BYTES {
            let message = format!("a view may have at most {LONGEST_VIEW_BYTES} bytes");
            return Err(ErrorKind::TooComplex.with(message));
        }
        check_size_of_views(self.changes.names.values().filter_map(|change| change.after.as_ref()))?;
        let object = Object::relation(name);
        match self.entry(name) {
            Some(Entry::View(old)) if replace => {
                self.require(Privilege::Alter, &object)?;
                if (&old.query, &old.environment) != (&view.query, &view.environment) {
                    self.take_ownership(&object)?;
                }
            }
            Some(_) => return Err(already_exists(name)),
            None => self.own_new(&object)?,
        }
        self.bind(name, Some(Entry::View(Arc::new(view))))
    }

    /// All views, materialized or not, whoever may see them.
    pub async fn all_views(&self) -> Result<Vec<Arc<View>>> {
        let lookups = self.names(|_| true).into_iter().map(|name| async move {
            if let Some(view) = self.view(&name) {
                return Ok(Some(view));
            }
            let (_, Some(pointer)) = self.locate(&name)? else { return Ok(None) };
            let metadata = unless_gone(self.catalog.shared.files.metadata(&pointer.metadata).await)?;
            Result::<_>::Ok(
                metadata.and_then(|metadata| View::materialized(metadata.properties())).map(Arc::new),
            )
        });
        let lookups = stream::iter(lookups.collect::<Vec<_>>()).buffered(CONCURRENT_READS);
        Ok(lookups.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// The views, materialized or not, that an earlier version stored as bare text, whoever may see them.
    /// Each comes with its query.
    pub async fn views_without_environment(&self) -> Result<Vec<(TableRef, String)>> {
        let lookups = self.names(|_| true).into_iter().map(|name| async move {
            Result::<_>::Ok(self.query_without_environment(&name).await?.map(|query| (name, query)))
        });
        let lookups = stream::iter(lookups.collect::<Vec<_>>()).buffered(CONCURRENT_READS);
        Ok(lookups.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    async fn query_without_environment(&self, name: &TableRef) -> Result<Option<String>> {
        if let Some(view) = self.view(name) {
            let is_bare = view.environment.resolutions.is_none() && !view.is_external_table;
            return Ok(is_bare.then(|| view.query.clone()));
        }
        let (folder, Some(pointer)) = self.locate(name)? else { return Ok(None) };
        let shared = &self.catalog.shared;
        let load = async {
            // A damaged table cannot be refreshed, and must not keep the others from being altered.
            let metadata = unless_gone(shared.files.metadata(&pointer.metadata).await)?;
            Ok(metadata.is_some_and(|metadata| bare_query(metadata.properties()).is_some()))
        };
        if !shared.was_bare_view.get_or_load(folder, load).await? {
            return Ok(None);
        }
        Ok(self.pin(name).await?.and_then(|table| bare_query(table.properties()).cloned()))
    }

    /// For one of those. It needs no right, since the view goes on meaning what it does now.
    pub async fn set_environment(&mut self, name: &TableRef, environment: QueryEnvironment) -> Result<()> {
        if let Some(view) = self.view(name) {
            return self.bind(name, Some(Entry::View(Arc::new(View { environment, ..View::clone(&view) }))));
        }
        let (mut draft, _) = self.draft_of(name).await?;
        let value = Some(serde_json::json!(environment).to_string());
        draft.changes.push(TableChange::Property { key: QUERY_ENVIRONMENT.into(), value });
        self.keep(draft)
    }

    /// A table's files stay until the queries that pinned it have ended.
    pub fn drop(&mut self, kind: Kind, names: &[TableRef], if_exists: bool) -> Result<()> {
        for name in names {
            match (self.entry(name), kind) {
                (None, _) if if_exists => {}
                (None, _) => return Err(missing(name)),
                (Some(Entry::View(view)), Kind::Table) if !view.is_external_table => {
                    return Err(not_a_table(name));
                }
                (Some(Entry::View(_)), Kind::View) | (Some(_), Kind::Table) => self.unbind(name)?,
                (Some(_), Kind::View) => {
                    let message = format!("{} is a table, not a view", quoted(name));
                    return Err(ErrorKind::WrongObjectType.with(message));
                }
            }
        }
        Ok(())
    }

    fn unbind(&mut self, name: &TableRef) -> Result<()> {
        self.require(Privilege::Alter, &Object::relation(name))?;
        self.vacate(&Object::relation(name))?;
        self.set_acl(&Object::relation(name), Acl::default())?;
        if let Some(Entry::Table(pointer)) = self.entry(name) {
            self.changes_mut()?.drafts.remove(&pointer.folder);
        }
        self.bind(name, None)
    }

    pub fn rename(&mut self, from: &TableRef, to: &TableRef) -> Result<()> {
        check_name(&to.name)?;
        let entry = self.entry(from).ok_or_else(|| missing(from))?;
        if (from.schema == TEMPORARY_SCHEMA) != (to.schema == TEMPORARY_SCHEMA) {
            return Err(
                ErrorKind::Unsupported.with("cannot move objects into or out of the temporary schema")
            );
        }
        if self.contains(to) {
            return Err(already_exists(to));
        }
        self.move_acl(&Object::relation(from), &Object::relation(to))?;
        self.note_exposure(to, false)?;
        self.bind(to, Some(entry))?;
        self.bind(from, None)
    }

    /// No data file is rewritten.
    pub async fn alter_table(&mut self, name: &TableRef, changes: Vec<TableChange>) -> Result<()> {
        let (mut draft, base) = self.draft_of(name).await?;
        self.require(Privilege::Alter, &Object::relation(name))?;
        if changes.iter().any(changes_what_views_read) {
            self.note_changed_rows(&Object::relation(name))?;
        }
        self.check_means_what_was_read(name)?;
        self.note_write(name, &draft.folder)?;
        draft.changes.extend(changes);
        draft.layout_on(base)?;
        self.keep(draft)
    }
}

/// Changes that are a transaction each.
impl Catalog {
    pub async fn create_schema(&self, schema: &str) -> Result<()> {
        self.change(|transaction| transaction.create_schema(schema)).await
    }

    pub async fn drop_schema(&self, schema: &str, cascade: bool) -> Result<()> {
        self.change(|transaction| transaction.drop_schema(schema, cascade)).await
    }

    pub async fn drop(&self, kind: Kind, names: &[TableRef], if_exists: bool) -> Result<()> {
        self.change(|transaction| transaction.drop(kind, names, if_exists)).await
    }

    pub async fn rename(&self, from: &TableRef, to: &TableRef) -> Result<()> {
        self.change(|transaction| transaction.rename(from, to)).await
    }

    async fn change(&self, change: impl FnOnce(&mut Transaction) -> Result<()>) -> Result<()> {
        let mut transaction = self.transaction();
        match change(&mut transaction) {
            Ok(()) => transaction.commit().await,
            // "It does not exist" is an answer too, and a successor may know better.
            Err(refusal) => self.confirm_epoch().await.and(Err(refusal)),
        }
    }
}
