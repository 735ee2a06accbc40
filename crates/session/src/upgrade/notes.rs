//! Format 2 kept notes beside a view's text, by which it noticed a change of the view's meaning. Format 1 kept none.

use std::collections::{BTreeMap, HashSet};
use std::convert::Infallible;
use std::ops::ControlFlow;

use crossdock_catalog::{QueryEnvironment, Table, Unresolved, View, ViewSource};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast::{Ident, Visit, Visitor};
use serde::Deserialize;
use uuid::Uuid;

use crate::Statement;
use crate::views::sources::Sources;

#[derive(Clone, Default, Deserialize)]
#[serde(default)]
pub struct Notes {
    pub time_zone: Option<String>,
    /// By table and name, the field ids of the columns that the view read, and of their members.
    columns_read: BTreeMap<Uuid, BTreeMap<String, i32>>,
    /// By table, the greatest field id among its columns. The view never saw later ones.
    last_field_ids: BTreeMap<Uuid, i32>,
    /// Describes each place where the view depends on the order, the number or the absence of columns.
    resolutions: Vec<String>,
    /// By schema and name, the columns of the views that it read.
    columns_of_views: BTreeMap<String, BTreeMap<String, Vec<String>>>,
    column_names: Vec<String>,
    placements: BTreeMap<String, Vec<u64>>,
    views_read: Vec<String>,
    /// Every identifier in the view's text.
    #[serde(skip)]
    names: HashSet<String>,
}

impl Visitor for Notes {
    type Break = Infallible;

    fn pre_visit_ident(&mut self, name: &Ident) -> ControlFlow<Infallible> {
        self.names.insert(crossdock_sql::identifier(name));
        ControlFlow::Continue(())
    }
}

impl Notes {
    pub fn of(view: &View, query: &Statement) -> Result<Self> {
        let Some(Unresolved::Pending { notes }) = &view.environment.unresolved else {
            return Ok(Self::default());
        };
        let damaged = |error| ErrorKind::BadFile.with(format!("its notes are damaged: {error}"));
        let mut notes: Self = serde_json::from_str(notes).map_err(damaged)?;
        if let Some(query) = query.parsed.query() {
            let ControlFlow::Continue(()) = query.visit(&mut notes);
        }
        Ok(notes)
    }

    /// Puts back what only the view's author could decide. The view accepts no replacement of a source that its
    /// author did not.
    pub fn applied_to(self, mut environment: QueryEnvironment) -> QueryEnvironment {
        environment.time_zone = self.time_zone;
        environment.views_read.extend(self.views_read);
        for (source, accepted) in &mut environment.placements {
            *accepted = self.placements.get(source).into_iter().flatten().copied().collect();
        }
        environment
    }

    /// Takes away the columns that the view did not see. Fails if a source has changed so that the view's text may
    /// mean something else, since to bind it afresh could show hidden rows.
    pub fn narrow(&self, sources: &mut Sources) -> Result<()> {
        let is_present = |uuid: &Uuid| sources.iter().any(|(_, source)| source.uuid == Some(*uuid));
        let replaced: Vec<_> = self.last_field_ids.keys().filter(|uuid| !is_present(uuid)).collect();
        let mut successors = Vec::new();
        let mut is_intact = true;
        for (name, source) in sources {
            if let Some((uuid, &last)) = source.uuid.and_then(|uuid| self.last_field_ids.get_key_value(&uuid))
            {
                source.columns.retain(|column| column.field_id <= Some(last));
                is_intact &= self.fits_table(uuid, source);
            } else if let Some(seen) =
                self.columns_of_views.get(&name.schema).and_then(|views| views.get(&name.name))
                && !seen.is_empty()
            {
                is_intact &= self.narrow_view(seen, source);
            } else {
                successors.push(&*source);
            }
        }
        // The notes do not say which name a table had, so any of the new ones may be its successor.
        is_intact &= replaced.iter().all(|uuid| successors.iter().any(|new| self.fits_table(uuid, new)));
        is_intact &= replaced.is_empty()
            || successors
                .iter()
                .all(|new| new.uuid.is_none() || replaced.iter().any(|uuid| self.fits_table(uuid, new)));
        let changed =
            || ErrorKind::UndefinedColumn.with("the columns that it reads have changed since it was written");
        is_intact.then_some(()).ok_or_else(changed)
    }

    /// Returns whether `source` can stand for a view that had the columns `seen`.
    fn narrow_view(&self, seen: &[String], source: &mut ViewSource) -> bool {
        let names: Vec<_> = source.columns.iter().map(|column| column.name.clone()).collect();
        if names.starts_with(seen) {
            source.columns.truncate(seen.len());
            return true;
        }
        self.tolerates_change(seen.iter().filter(|name| !names.contains(name)))
    }

    /// Whether `source` can stand for the table that had this `uuid`.
    fn fits_table(&self, uuid: &Uuid, source: &ViewSource) -> bool {
        let mut present = BTreeMap::new();
        for (column, place) in source.columns.iter().zip(1..) {
            let members = column.member_ids.iter();
            present.extend(members.map(|(path, &id)| (format!("{}\0{path}", column.name), id)));
            present.insert(column.name.clone(), column.field_id.unwrap_or(place));
        }
        let read = self.columns_read.get(uuid).into_iter().flatten();
        let moved: Vec<_> =
            read.filter(|(name, id)| present.get(*name) != Some(id)).map(|(name, _)| name).collect();
        let is_same_table = source.uuid == Some(*uuid);
        let is_as_wide = is_same_table || self.last_field_ids[uuid] as usize == source.columns.len();
        let lost = moved.iter().copied().filter(|name| is_same_table || !present.contains_key(*name));
        is_as_wide && moved.is_empty()
            || !is_same_table && self.is_copy_of_read_columns(uuid, source)
            || self.tolerates_change(lost)
    }

    /// Whether `source` has just the columns that the view read, in their order, and the view counts no places. A gap
    /// in the old field ids is then harmless, whether its column had been dropped or was only not read.
    fn is_copy_of_read_columns(&self, uuid: &Uuid, source: &ViewSource) -> bool {
        let mut read: Vec<_> = self.columns_read.get(uuid).into_iter().flatten().collect();
        read.sort_by_key(|&(_, id)| id);
        let goes_by_names = |note: &String| {
            ["natural: ", "width of ", "always row at "].iter().any(|kind| note.starts_with(kind))
        };
        read.into_iter().map(|(name, _)| name).eq(source.columns.iter().map(|column| &column.name))
            && self.resolutions.iter().all(goes_by_names)
    }

    /// Whether the view's text has this identifier.
    pub fn mentions(&self, name: &str) -> bool {
        self.names.contains(name)
    }

    /// A view that goes only by names outlasts any change but the loss of a column that it names.
    fn tolerates_change<'a>(&self, mut lost: impl Iterator<Item = &'a String>) -> bool {
        let is_named = |path: &String| path.rsplit('\0').next().is_some_and(|part| self.mentions(part));
        self.resolutions.is_empty() && !lost.any(is_named)
    }

    /// Fails unless the query of the materialized view `table` still gives the columns that it first gave.
    pub fn check_result(&self, table: &Table, column_names: &[String]) -> Result<()> {
        let is_same = match self.column_names.is_empty() {
            true => table.columns().iter().map(|column| &column.name).eq(column_names),
            false => self.column_names == column_names,
        };
        is_same
            .then_some(())
            .ok_or_else(|| ErrorKind::TypeMismatch.with("its query no longer gives its columns"))
    }
}
