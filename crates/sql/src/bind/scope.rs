//! The names that an expression can see.

use std::sync::Arc;

use crossdock_plan::{AggregateCall, Expression, SqlType, TableColumn, TypeModifier};
use crossdock_protocol::{Error, ErrorKind, Result};
use itertools::Itertools;
use sqlparser::ast;

use super::spellings::Spelling;
use super::stars::Scans;
use super::windows::PendingWindow;
use super::{Binder, Named, unsupported};
use crate::sugar::pending::Pending;
use crate::tree::{Column, ColumnSet, Node, Scalar};
use crate::typing;
use crate::{DATABASE_NAME, identifier};

#[derive(Clone, PartialEq)]
pub struct Field {
    pub table: Option<String>,
    /// The database and the schema, for a table or a view that has no alias. Otherwise empty.
    pub schema: Arc<[String]>,
    /// The full name of the table, if an alias hides that.
    pub hidden_table: Vec<String>,
    pub name: String,
    /// Its name in a table or a view, which the whole row keeps whatever an alias calls the column.
    pub defined_name: Option<String>,
    pub value: Expression,
    pub modifier: Option<TypeModifier>,
    /// `USING` has merged it with another, so only its qualified name reaches it.
    pub is_merged: bool,
    /// It is the only column of a function, so the name of its table stands for it.
    pub is_whole: bool,
    /// Null only where an outer join found no row of the field's table. See `whole_rows`.
    pub presence: Option<Column>,
    /// The scans whose unsampled columns would be fields of the same table. See `stars`.
    pub inferred_scans: Scans,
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
    /// Those of the fields over which the select list has a `*`.
    pub inferred_scans: ColumnSet,
    pub clause: Clause,
    pub pending: Pending,
    /// The keys of `GROUP BY` that hold a subquery, which would be another value each time that it was bound.
    pub bound_keys: Vec<(ast::Expr, Expression)>,
    /// The items of the select list so far that have an alias, which later items, `HAVING` and `QUALIFY` may name.
    pub aliases: Vec<(String, Expression)>,
    /// While `ORDER BY` is bound in Trino's dialect: the output columns, which hide the fields outside aggregates.
    pub outputs: Vec<Field>,
    pub aggregates: Vec<(Column, AggregateCall)>,
    /// The arguments of `rank(..) WITHIN GROUP` and its kin.
    pub hypothetical_values: Vec<Expression>,
    /// The tests that `CASE x WHEN` and `nullif` stand for, in the clauses that come after grouping.
    pub implied_tests: Vec<Expression>,
    /// How the keys and the clauses after grouping were written, if there are grouping sets.
    pub spellings: Option<Vec<Spelling>>,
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

impl Clause {
    /// It allows set-returning functions too.
    pub const GROUP_BY: Self = Self::Plain("GROUP BY");
    /// The fields of its level are the lambda's parameters.
    pub const LAMBDA: Self = Self::Plain("a lambda");
}

impl Field {
    /// A field that belongs to no table.
    pub fn new(name: String, value: Expression) -> Self {
        Self {
            table: None,
            schema: Arc::default(),
            hidden_table: Vec::new(),
            name,
            defined_name: None,
            value,
            modifier: None,
            is_merged: false,
            is_whole: false,
            presence: None,
            inferred_scans: Scans::default(),
        }
    }

    pub fn sql_type(&self) -> SqlType {
        SqlType { data_type: self.value.data_type.clone(), modifier: self.modifier }
    }

    /// Whether `table`, a name of one or more parts, names this field's table.
    pub fn is_in(&self, table: &[String]) -> bool {
        table
            .split_last()
            .is_some_and(|(name, schema)| self.table.as_ref() == Some(name) && self.schema.ends_with(schema))
    }
}

impl Level {
    /// The columns that exist only after windows and set-returning functions have been computed.
    pub fn late_columns(&self) -> ColumnSet {
        self.windows
            .iter()
            .map(|window| window.result)
            .chain(self.lists.iter().map(|(element, _)| *element))
            .collect()
    }

    pub fn note_implied_test(&mut self, test: &Expression) {
        if !matches!(self.clause, Clause::Plain(_)) {
            self.implied_tests.push(test.clone());
        }
    }

    pub fn new(fields: Vec<Field>, clause: Clause) -> Self {
        Self { fields, clause, ..Self::default() }
    }
}

/// The one field with this name that can be named without its table, if any.
pub fn find<'a>(fields: &'a [Field], name: &str) -> Result<Option<&'a Field>> {
    only(fields.iter().filter(|field| !field.is_merged && field.name == name), name)
}

fn only<'a>(mut found: impl Iterator<Item = &'a Field>, name: &str) -> Result<Option<&'a Field>> {
    match (found.next(), found.next()) {
        (_, Some(_)) => {
            Err(ErrorKind::AmbiguousColumn.with(format!("column reference \"{name}\" is ambiguous")))
        }
        (field, None) => Ok(field),
    }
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

    /// Binds a value of a `MERGE` among the columns of only its target, or of only its source.
    pub(super) fn on_one_side(&mut self, syntax: &ast::Expr, is_target: bool) -> Result<Expression> {
        let all = self.levels.iter().map(|level| level.fields.clone()).collect_vec();
        // The target is the last table of the join, and has a column that says where each row is stored.
        let position = TableColumn::row_position().name;
        let target = all.iter().flatten().rfind(|field| field.name == position);
        let target = target.map(|field| (&field.table, &field.schema));
        for level in &mut self.levels {
            level.fields.retain(|field| (Some((&field.table, &field.schema)) == target) == is_target);
        }
        let value = self.value(syntax);
        self.levels.iter_mut().zip(all).for_each(|(level, fields)| level.fields = fields);
        value
    }

    /// `column`, `table.column` or `schema.table.column`. Any parts after the column name a struct's fields.
    pub(super) fn column(&mut self, parts: &[ast::Ident]) -> Result<Expression> {
        let names = parts.iter().map(identifier).collect_vec();
        let has_table = |length: &usize| {
            self.levels.iter().flat_map(|level| &level.fields).any(|field| field.is_in(&names[..*length]))
        };
        // A lambda's parameter hides a table of its name.
        let lambdas = self.levels.iter().rev().take_while(|level| level.clause == Clause::LAMBDA);
        let is_parameter = lambdas.flat_map(|level| &level.fields).any(|field| field.name == names[0]);
        let table_length = (1..names.len()).rev().find(has_table).filter(|_| !is_parameter);
        let (table, rest) = names.split_at(table_length.unwrap_or(0));
        let found = match table {
            [] => self.unqualified(&rest[0])?,
            _ => self
                .only_named(self.fields_of(table)?, &rest[0])?
                .map(|field| (field.value.clone(), field.modifier)),
        };
        let (value, modifier) = match found {
            Some(found) if rest.len() == 1 || typing::strings::plain_type(&found.0.data_type).is_nested() => {
                found
            }
            _ if table.is_empty() && rest.len() > 1 => return Err(missing_table(&names[..names.len() - 1])),
            _ => return Err(self.missing_column(table, &rest[0])),
        };
        value.add_reads(&mut self.named_columns);
        self.note_operand(SqlType { data_type: value.data_type.clone(), modifier });
        let member = if self.is_trino() { Self::trino_member } else { typing::member };
        rest[1..].iter().try_fold(value, |value, field| member(value, field))
    }

    /// The table that a change in Trino's dialect writes to is read in PostgreSQL's, and so keeps its capitals.
    fn only_named<'a>(
        &self,
        fields: impl Iterator<Item = &'a Field>,
        name: &str,
    ) -> Result<Option<&'a Field>> {
        only(
            fields.filter(|field| field.name == name || self.is_trino() && field.name.to_lowercase() == name),
            name,
        )
    }

    /// A column of the nearest query that has one of this name, or else an alias in the innermost select list.
    fn unqualified(&self, name: &str) -> Result<Option<(Expression, Option<TypeModifier>)>> {
        for level in self.levels.iter().rev() {
            for fields in [&level.outputs, &level.fields] {
                if let Some(field) = self.only_named(fields.iter().filter(|field| !field.is_merged), name)? {
                    return Ok(Some((field.value.clone(), field.modifier)));
                }
            }
        }
        if self.is_trino() {
            return Ok(None);
        }
        let Some(level) = self.levels.last().filter(|level| !matches!(level.clause, Clause::Plain(_))) else {
            return Ok(None);
        };
        let mut values = level.aliases.iter().filter(|(alias, _)| alias == name).map(|(_, value)| value);
        match (values.next(), values.next()) {
            (_, Some(_)) => {
                Err(ErrorKind::AmbiguousColumn.with(format!("column reference \"{name}\" is ambiguous")))
            }
            (Some(value), _) if value.is_volatile() => Err(unsupported("naming the alias of a random value")),
            (Some(value), _)
                if level.clause != Clause::Select && value.reads_some_of(&level.late_columns()) =>
            {
                Ok(None)
            }
            (value, _) => Ok(value.map(|value| (value.clone(), None))),
        }
    }

    fn missing_column(&self, table: &[String], name: &str) -> Error {
        if ["tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"].contains(&name) {
            return unsupported(format!("the system column {name}"));
        }
        let written = table.last().map_or_else(|| format!("\"{name}\""), |table| format!("{table}.{name}"));
        let error = ErrorKind::UndefinedColumn.with(format!("column {written} does not exist"));
        let fields = self.levels.iter().flat_map(|level| &level.fields);
        let known =
            fields.filter(|field| table.is_empty() || field.is_in(table)).map(|field| field.name.as_str());
        typing::suggest(error, "column", name, known.filter(|known| !TableColumn::is_hidden_name(known)))
    }

    /// `schema.table` means the cluster's own table, however far out it is. Only if there is none may it mean an attached one.
    pub(super) fn full_qualifier(&self, table: &[String]) -> Vec<String> {
        let own = [&[DATABASE_NAME.to_owned()], table].concat();
        let mut fields = self.levels.iter().flat_map(|level| &level.fields);
        let is_own = |field: &Field| field.is_in(&own) || field.hidden_table == own;
        if table.len() == 2 && fields.any(is_own) { own } else { table.to_vec() }
    }

    /// The fields of the nearest table that has this name.
    pub(super) fn fields_of<'a>(&'a self, table: &'a [String]) -> Result<impl Iterator<Item = &'a Field>> {
        let qualifier = self.full_qualifier(table);
        let is_named = move |field: &&Field| field.is_in(&qualifier);
        let level = self.levels.iter().rfind(|level| level.fields.iter().any(|field| is_named(&field)));
        let fields = level.ok_or_else(|| missing_table(table))?.fields.iter().filter(is_named);
        if !fields.clone().map(|field| &field.schema).all_equal() {
            return Err(ErrorKind::AmbiguousColumn
                .with(format!("table reference \"{}\" is ambiguous", table.join("."))));
        }
        // In Trino's dialect, the columns of `USING` belong to neither table.
        Ok(fields.filter(|field| !(field.is_merged && self.is_trino())))
    }

    /// As [`Self::fields_of`], without those that say where or how a row is stored.
    pub(super) fn row_of<'a>(&'a self, table: &'a [String]) -> Result<impl Iterator<Item = &'a Field>> {
        Ok(self.fields_of(table)?.filter(|field| !TableColumn::is_hidden_name(&field.name)))
    }

    /// Each field gets a column of its own, even if two are equal, because grouping sets tell them apart.
    pub(super) fn as_from_item(
        &mut self,
        Named { output, names, modifiers, inferred_scans }: Named,
        table: Option<String>,
    ) -> FromItem {
        let mut node = output.node;
        let columns = self.tree.columns.separate(&mut node, output.columns);
        self.tree.columns.from_items.extend(&columns);
        let folded = |name: String| if self.is_trino() { name.to_lowercase() } else { name };
        let field = |((name, value), modifier)| Field {
            table: table.clone(),
            modifier,
            inferred_scans: inferred_scans.clone(),
            ..Field::new(folded(name), self.unpacked(value))
        };
        FromItem {
            node,
            fields: names
                .into_iter()
                .zip(self.tree.columns.values(&columns))
                .zip(modifiers)
                .map(field)
                .collect(),
        }
    }
}

fn missing_table(table: &[String]) -> Error {
    ErrorKind::UndefinedTable.with(format!("missing FROM-clause entry for table \"{}\"", table.join(".")))
}
