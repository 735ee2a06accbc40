//! The names that an expression can see.

use crossdock_plan::{AggregateCall, Expression};
use crossdock_protocol::{ErrorKind, Result};
use sqlparser::ast;

use super::windows::PendingWindow;
use super::{Binder, Named, unsupported};
use crate::identifier;
use crate::sugar::pending::Pending;
use crate::tree::{Column, Node, Scalar};

#[derive(Clone, PartialEq)]
pub struct Field {
    pub table: Option<String>,
    pub name: String,
    pub value: Expression,
    /// `USING` has merged it with another, so only its qualified name reaches it.
    pub is_merged: bool,
    /// Null only where an outer join found no row of the field's table. See `whole_rows`.
    pub presence: Option<Column>,
}

/// Part or all of a `FROM` clause.
#[derive(Default)]
pub struct FromItem {
    pub node: Node,
    pub fields: Vec<Field>,
}

/// One `SELECT`, and what its expressions have asked for so far.
#[derive(Default)]
pub struct Level {
    pub fields: Vec<Field>,
    pub clause: Clause,
    pub pending: Pending,
    /// The keys of `GROUP BY` that hold a subquery, which would be another value each time that it was bound.
    pub bound_keys: Vec<(ast::Expr, Expression)>,
    pub aggregates: Vec<(Column, AggregateCall)>,
    /// Calls of `GROUPING`, with their arguments.
    pub groupings: Vec<(Column, Vec<Expression>)>,
    pub named_windows: Vec<ast::NamedWindowDefinition>,
    pub windows: Vec<PendingWindow>,
    /// The lists of set-returning functions.
    pub lists: Vec<(Column, Expression)>,
}

/// Where an expression stands, which decides what it may call.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Clause {
    /// Aggregates, window functions and set-returning functions are all allowed.
    #[default]
    Select,
    /// Only aggregates are allowed.
    Grouped(&'static str),
    /// None are.
    Plain(&'static str),
}

impl Level {
    pub fn new(fields: Vec<Field>, clause: Clause) -> Self {
        Self { fields, clause, ..Self::default() }
    }
}

/// The one field with this name, if any.
pub fn find<'a>(fields: &'a [Field], table: Option<&str>, name: &str) -> Result<Option<&'a Field>> {
    let is_reached =
        |field: &Field| if table.is_some() { field.table.as_deref() == table } else { !field.is_merged };
    let mut found = fields.iter().filter(|field| field.name == name && is_reached(field));
    match (found.next(), found.next()) {
        (_, Some(_)) => {
            Err(ErrorKind::AmbiguousColumn.with(format!("column reference \"{name}\" is ambiguous")))
        }
        (field, None) => Ok(field),
    }
}

pub fn has_table(fields: &[Field], table: &str) -> bool {
    fields.iter().any(|field| field.table.as_deref() == Some(table))
}

fn missing_table(table: &str) -> crossdock_protocol::Error {
    ErrorKind::UndefinedTable.with(format!("missing FROM-clause entry for table \"{table}\""))
}

impl Binder<'_> {
    pub(super) fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("expressions are bound inside a level")
    }

    /// Runs `bind` with `level` as the innermost, and hands the level back.
    pub(super) fn in_level<T>(
        &mut self,
        level: Level,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Level)> {
        self.levels.push(level);
        let result = bind(self);
        let level = self.levels.pop().unwrap_or_default();
        Ok((result?, level))
    }

    pub(super) fn in_clause<T>(
        &mut self,
        clause: Clause,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let outer = std::mem::replace(&mut self.level().clause, clause);
        let result = bind(self);
        self.level().clause = outer;
        result
    }

    pub(super) fn column(&mut self, parts: &[ast::Ident]) -> Result<Expression> {
        let mut names = parts.iter().rev().map(identifier);
        let (name, table) = (names.next().unwrap_or_default(), names.next());
        for level in self.levels.iter().rev() {
            if let Some(field) = find(&level.fields, table.as_deref(), &name)? {
                field.value.add_reads(&mut self.named_columns);
                return Ok(field.value.clone());
            }
            if let Some(table) = table.as_ref().filter(|table| has_table(&level.fields, table)) {
                return Err(self.missing_column(format!("{table}.{name}"), &name));
            }
        }
        Err(table
            .map_or_else(|| self.missing_column(format!("\"{name}\""), &name), |table| missing_table(&table)))
    }

    /// Loaded files often have capitals in their columns' names, which SQL folds away unless they are quoted.
    fn missing_column(&self, written: String, name: &str) -> crossdock_protocol::Error {
        if ["tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"].contains(&name) {
            return unsupported(format!("the system column {name}"));
        }
        let error = ErrorKind::UndefinedColumn.with(format!("column {written} does not exist"));
        let mut names = self.levels.iter().flat_map(|level| &level.fields).map(|field| &field.name);
        match names.find(|known| *known != name && known.eq_ignore_ascii_case(name)) {
            Some(known) => {
                error.with_hint(format!("There is a column \"{known}\". Write it so, in double quotes."))
            }
            None => error,
        }
    }

    /// The fields of the nearest table that has this name.
    pub(super) fn fields_of(&self, table: &str) -> Result<impl Iterator<Item = &Field>> {
        let level = self.levels.iter().rfind(|level| has_table(&level.fields, table));
        let fields = &level.ok_or_else(|| missing_table(table))?.fields;
        Ok(fields.iter().filter(move |field| field.table.as_deref() == Some(table)))
    }

    pub(super) fn as_from_item(&self, Named { output, names }: Named, table: Option<String>) -> FromItem {
        let field =
            |(name, value)| Field { table: table.clone(), name, value, is_merged: false, presence: None };
        let fields = names.into_iter().zip(self.tree.columns.values(&output.columns)).map(field).collect();
        FromItem { node: output.node, fields }
    }
}

/// Gives the first of `names` those in an alias's list.
pub fn rename_columns<'a>(
    names: impl ExactSizeIterator<Item = &'a mut String>,
    alias: &ast::TableAlias,
) -> Result<()> {
    if alias.columns.len() > names.len() {
        let (table, available, given) = (identifier(&alias.name), names.len(), alias.columns.len());
        return Err(ErrorKind::UndefinedColumn.with(format!(
            "table \"{table}\" has {available} columns available but {given} columns specified"
        )));
    }
    names.zip(&alias.columns).for_each(|(name, column)| *name = identifier(&column.name));
    Ok(())
}
