//! The binder's choices that a query's text leaves to the columns of its tables.
//!
//! A name without a table may mean a column of an outer query or a whole row, `NATURAL` joins whatever names
//! are shared, and some clauses count or compare the columns that a `*` stands for. A stored query keeps these
//! choices, and fails if a change to a table would make it choose otherwise. The words below are stored,
//! so they must not change.

use std::collections::BTreeSet;
use std::fmt::Display;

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

/// Fails unless a view's query has made the choices that it made `first`. It may compare more columns than it did,
/// since a `*` gives all those of a table that has been replaced.
pub fn check_resolutions(view: &TableRef, first: Option<&Resolutions>, now: &Resolutions) -> Result<()> {
    let Some(first) = first else { return Ok(()) };
    let widths: Vec<_> = now.iter().filter_map(|note| width_in(note)).collect();
    for lost in first.difference(now) {
        let (place, width) = width_in(lost).ok_or_else(|| meaning_has_changed(view))?;
        if !widths.iter().any(|now| now.0 == place && now.1 >= width) {
            let message = format!("a column that view {view} reads has been dropped");
            return Err(ErrorKind::UndefinedColumn.with(message).with_hint("Create the view again."));
        }
    }
    // These notes are made whatever is chosen, so a change loses one too. Older views have none of them.
    let is_new_choice = |note: &String| width_in(note).is_none() && !note.starts_with("always ");
    if now.difference(first).any(is_new_choice) { Err(meaning_has_changed(view)) } else { Ok(()) }
}

/// The place and the number of columns, if [`Binder::note_width`] made the note.
fn width_in(note: &str) -> Option<(&str, usize)> {
    let (place, width) = note.strip_prefix("width of ")?.rsplit_once(": ")?;
    Some((place, width.parse().ok()?))
}

impl Binder<'_> {
    /// For a row whose every column counts, as in `DISTINCT *`. `place` tells it from the query's other such rows.
    pub(super) fn note_width(&mut self, place: impl Display, width: usize) {
        self.resolutions.insert(format!("width of {place}: {width}"));
    }

    /// For a set operation that compares rows, given the query on its right.
    pub(super) fn note_compared_rows(&mut self, mut right: &ast::SetExpr, width: usize) {
        let start = loop {
            match right {
                ast::SetExpr::Query(query) => right = &query.body,
                ast::SetExpr::SetOperation { left, .. } => right = left,
                ast::SetExpr::Select(select) => break select.select_token.0.span.start,
                // `VALUES` keeps its width, so the other side cannot lose a column unnoticed.
                _ => return,
            }
        };
        self.note_width(format_args!("operand at {}", start.column), width);
    }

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

    /// For a name that a table has, and so stands for its whole row unless a column has it too.
    pub(super) fn note_kind_of(&mut self, name: &ast::Ident, is_column: bool) {
        let kind = if is_column { "column" } else { "row" };
        self.resolutions.insert(format!("always {kind} at {}", name.span.start.column));
    }

    /// For the columns of a subquery that is compared with a row.
    pub(super) fn note_order_of(&mut self, names: &[String]) {
        self.resolutions.extend((names.len() > 1).then(|| format!("always in order: {}", names.join(", "))));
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
