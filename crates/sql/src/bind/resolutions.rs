//! The binder's choices that a query's text leaves to the columns of its tables.
//!
//! A name without a table may mean a column of an outer query, `NATURAL` joins whatever names are shared, and
//! some clauses count the columns that a `*` stands for. A stored query keeps these choices, and fails if a
//! change to a table would make it choose otherwise. The words below are stored, so they must not change.

use std::collections::BTreeSet;

use crossdock_plan::TableRef;
use crossdock_protocol::{Error, ErrorKind, Result};
use sqlparser::ast;

use super::Binder;
use crate::identifier;

pub type Resolutions = BTreeSet<String>;

pub fn meaning_has_changed(view: &TableRef) -> Error {
    let message = format!("a column that view {view} reads has been replaced by another");
    ErrorKind::UndefinedColumn.with(message).with_hint("Create the view again.")
}

impl Binder<'_> {
    /// Call it for a name without a table, once that has been found.
    pub(super) fn note_scope_of(&mut self, name: &ast::Ident) {
        let (place, name) = (name.span.start.column, identifier(name));
        let mut levels = self.levels.iter().rev();
        match levels.position(|level| level.fields.iter().any(|field| field.name == name)) {
            Some(0) => {}
            Some(depth) => _ = self.resolutions.insert(format!("{name} at {place}: outer {depth}")),
            None => _ = self.resolutions.insert(format!("{name} at {place}: alias")),
        }
    }

    pub(super) fn note_natural_join(&mut self, names: &[String]) {
        let names: BTreeSet<_> = names.iter().map(String::as_str).collect();
        self.resolutions.insert(format!("natural: {}", Vec::from_iter(names).join(", ")));
    }

    /// For a key such as the 2 of `ORDER BY 2`.
    pub(super) fn note_numbered_key(&mut self, key: &ast::ValueWithSpan, column: &str) {
        self.resolutions.insert(format!("key at {}: {column}", key.span.start.column));
    }

    /// For two lists of columns that are matched by position. Nothing is noted where their names agree too.
    pub(super) fn note_pairs(&mut self, left: &[String], right: &[String]) {
        let pairs = left.iter().zip(right).enumerate().filter(|(_, (left, right))| left != right);
        self.resolutions.extend(pairs.map(|(index, (left, right))| format!("pair {index}: {left}, {right}")));
    }

    /// Gives the first of `names` those that `alias` lists.
    pub(super) fn rename_columns<'a>(
        &mut self,
        names: impl ExactSizeIterator<Item = &'a mut String>,
        alias: &ast::TableAlias,
    ) -> Result<()> {
        if alias.columns.len() > names.len() {
            let (table, available, given) = (identifier(&alias.name), names.len(), alias.columns.len());
            return Err(ErrorKind::UndefinedColumn.with(format!(
                "table \"{table}\" has {available} columns available but {given} columns specified"
            )));
        }
        let new: Vec<_> = alias.columns.iter().map(|column| identifier(&column.name)).collect();
        let old: Vec<_> = names.zip(&new).map(|(name, new)| std::mem::replace(name, new.clone())).collect();
        self.note_pairs(&old, &new);
        Ok(())
    }
}
