//! Creates, changes and drops schemas, tables and views. Tables are created by an [`crate::Append`].

use std::sync::Arc;

use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{NestedField, NestedFieldRef, TableMetadata};

use crate::layout::{NewColumn, built, name_mapping, schema_of, with_name_mapping};
use crate::names::{already_exists, check_name, missing, not_a_table, quoted};
use crate::root::{Entry, Pointer, Root};
use crate::sweep::Chore;
use crate::{Catalog, DEFAULT_SCHEMA};

/// Views are kept in the root, which is rewritten by every commit.
const LONGEST_VIEW_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Table,
    View,
}

#[derive(Clone, Debug)]
pub enum ColumnChange {
    Add(NewColumn),
    Rename { from: String, to: String },
    Drop(String),
}

impl Catalog {
    pub async fn create_schema(&self, schema: &str) -> Result<()> {
        check_name(schema)?;
        if matches!(schema, "system" | "information_schema") || schema.starts_with("pg_") {
            return Err(ErrorKind::InvalidArgument.with(format!("the schema name \"{schema}\" is reserved")));
        }
        let commit = self.shared.ledger.commit(|root| {
            match root.schemas.insert(schema.to_owned(), Default::default()) {
                Some(_) => Err(ErrorKind::AlreadyExists.with(format!("schema \"{schema}\" already exists"))),
                None => Ok(()),
            }
        });
        commit.await
    }

    /// With `cascade`, its tables and views go too.
    pub async fn drop_schema(&self, schema: &str, cascade: bool) -> Result<()> {
        if schema == DEFAULT_SCHEMA {
            return Err(ErrorKind::InvalidArgument.with(format!("schema \"{schema}\" cannot be dropped")));
        }
        let commit = self.shared.ledger.commit(|root| {
            let entries = std::mem::take(root.schema_mut(schema)?);
            if !entries.is_empty() && !cascade {
                let error = ErrorKind::HasDependents.with(format!("schema \"{schema}\" is not empty"));
                return Err(error.with_hint("Use DROP SCHEMA ... CASCADE to drop what it holds too."));
            }
            root.schemas.remove(schema);
            entries.values().filter_map(Entry::pointer).for_each(|pointer| root.leave_to_sweeper(pointer));
            Ok(())
        });
        commit.await
    }

    pub async fn create_view(&self, name: &TableRef, query: &str, replace: bool) -> Result<()> {
        check_name(&name.name)?;
        if query.len() > LONGEST_VIEW_BYTES {
            return Err(
                ErrorKind::TooComplex.with(format!("a view may have at most {LONGEST_VIEW_BYTES} bytes"))
            );
        }
        let commit = self.shared.ledger.commit(|root| {
            match root.schema_mut(&name.schema)?.insert(name.name.clone(), Entry::View(query.to_owned())) {
                None => Ok(()),
                Some(Entry::View(_)) if replace => Ok(()),
                Some(_) => Err(already_exists(name)),
            }
        });
        commit.await
    }

    /// Drops all of `names` or none. A table's files stay until the queries that pinned it have ended.
    pub async fn drop(&self, kind: Kind, names: &[TableRef], if_exists: bool) -> Result<()> {
        let commit = self.shared.ledger.commit(|root| {
            for name in names {
                match (
                    root.schemas.get_mut(&name.schema).and_then(|entries| entries.remove(&name.name)),
                    kind,
                ) {
                    (Some(Entry::Table(pointer)), Kind::Table) => root.leave_to_sweeper(&pointer),
                    (Some(Entry::View(_)), Kind::View) => {}
                    (Some(_), Kind::Table) => return Err(not_a_table(name)),
                    (Some(_), Kind::View) => {
                        return Err(ErrorKind::WrongObjectType
                            .with(format!("{} is a table, not a view", quoted(name))));
                    }
                    (None, _) if if_exists => {}
                    (None, _) => return Err(missing(name)),
                }
            }
            Ok(())
        });
        commit.await
    }

    pub async fn rename(&self, from: &TableRef, to: &TableRef) -> Result<()> {
        check_name(&to.name)?;
        let commit = self.shared.ledger.commit(|root| {
            let entry = root.schemas.get_mut(&from.schema).and_then(|entries| entries.remove(&from.name));
            let entry = entry.ok_or_else(|| missing(from))?;
            entry.pointer().inspect(|pointer| root.abandon_appends_to(&pointer.folder));
            root.schema_mut(&to.schema)?
                .insert(to.name.clone(), entry)
                .map_or(Ok(()), |_| Err(already_exists(to)))
        });
        commit.await
    }

    /// No data file is rewritten.
    pub async fn change_columns(&self, name: &TableRef, changes: &[ColumnChange]) -> Result<()> {
        let update = self.update_table(name, |metadata, previous| {
            let (mut fields, mut last_id) =
                (metadata.current_schema().as_struct().fields().to_vec(), metadata.last_column_id());
            changes.iter().try_for_each(|change| change.apply(&mut fields, &mut last_id, &metadata))?;
            built(metadata.into_builder(Some(previous)).add_current_schema(schema_of(fields)?))
        });
        update.await.map(drop)
    }

    pub(crate) fn pointer(&self, name: &TableRef) -> Result<Arc<Pointer>> {
        let root = self.shared.ledger.root();
        root.entry(name).ok_or_else(|| missing(name))?.pointer().cloned().ok_or_else(|| not_a_table(name))
    }

    /// `change` is given the current metadata and its URL. Returns the new metadata and its path.
    pub(crate) async fn update_table(
        &self,
        name: &TableRef,
        change: impl FnOnce(TableMetadata, String) -> Result<TableMetadata>,
    ) -> Result<(String, TableMetadata)> {
        let (files, turn) = (&self.shared.files, self.shared.ledger.table_turn().await?);
        let pointer = self.pointer(name)?;
        let before = files.metadata(&pointer.metadata).await?;
        let mut after = change(before.clone(), files.storage.url_of(&pointer.metadata))?;
        if let Some(known) = name_mapping(&before)? {
            after = with_name_mapping(after, Some(known))?;
        }
        let path = files.write_loose_metadata(&pointer.folder, &after).await?;
        let has_expired =
            before.snapshots().any(|snapshot| after.snapshot_by_id(snapshot.snapshot_id()).is_none());
        let commit = turn.commit(|root| {
            root.swap_table(name, Some(&pointer), &pointer.folder, &path)?;
            if has_expired {
                let chore = Chore::Expired {
                    table_folder: pointer.folder.clone(),
                    successor: path.clone(),
                    revision: root.revision,
                };
                root.chores.insert(pointer.metadata.clone(), chore);
            }
            Ok(())
        });
        commit.await?;
        Ok((path, after))
    }
}

impl ColumnChange {
    fn apply(
        &self,
        fields: &mut Vec<NestedFieldRef>,
        last_id: &mut i32,
        metadata: &TableMetadata,
    ) -> Result<()> {
        let position = |name: &str| {
            let unknown = || ErrorKind::UndefinedColumn.with(format!("column \"{name}\" does not exist"));
            fields.iter().position(|field| field.name == name).ok_or_else(unknown)
        };
        match self {
            Self::Add(column) if column.not_null => {
                return Err(ErrorKind::Unsupported
                    .with("an added column is null in older rows, so it cannot be NOT NULL"));
            }
            Self::Add(column) => {
                *last_id += 1;
                fields.push(column.to_field(*last_id, last_id)?);
            }
            Self::Rename { from, to } => {
                let index = position(from)?;
                fields[index] =
                    Arc::new(NestedField { name: to.clone(), ..NestedField::clone(&fields[index]) });
            }
            Self::Drop(name) => {
                let id = fields.remove(position(name)?).id;
                if metadata
                    .partition_specs_iter()
                    .flat_map(|spec| spec.fields())
                    .any(|field| field.source_id == id)
                {
                    return Err(ErrorKind::HasDependents
                        .with(format!("the table is partitioned by column \"{name}\"")));
                }
            }
        }
        Ok(())
    }
}

impl Root {
    /// For a table that has just left the root.
    fn leave_to_sweeper(&mut self, pointer: &Pointer) {
        self.abandon_appends_to(&pointer.folder);
        self.chores.retain(|_, chore| chore.expiry_in(&pointer.folder).is_none());
        self.chores.insert(pointer.folder.clone(), Chore::Dropped { revision: self.revision });
    }

    /// Otherwise one of them could bring the old name back, and two tables would share a folder.
    fn abandon_appends_to(&mut self, folder: &str) {
        let is_there =
            |chore: &&mut Chore| matches!(chore, Chore::Open { table_folder, .. } if table_folder == folder);
        self.chores.values_mut().filter(is_there).for_each(Chore::abandon_if_open);
    }
}
