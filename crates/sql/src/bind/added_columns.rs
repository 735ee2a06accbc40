//! Tells from a query's text alone whether a column that is added to one of its tables can change its result.
//!
//! The answers err towards yes. For example, a column that is named like a table or its alias counts as its whole row.

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use sqlparser::ast::{
    self, Expr, FunctionArguments, JoinConstraint, SelectItem, SelectItemQualifiedWildcardKind, TableFactor,
    Visit, Visitor,
};

use super::joins::parts_of;
use super::whole_rows::starred_table;
use crate::identifier;
use crate::references::name_parts;

/// Whether `query` may take the row of a table that is called `table` as one value.
pub fn may_use_whole_row(query: &ast::Query, table: &str) -> bool {
    Search::of(query, table, None).takes_row()
}

/// Whether `query` may read a `column` of a table that is called `table` in any way, by its name or with all the others.
pub fn may_use_column(query: &ast::Query, table: &str, column: &str) -> bool {
    let search = Search::of(query, table, Some(column));
    let of_other_tables = search.qualifiers.iter().filter(|table| !search.labels.contains(*table)).count();
    search.takes_row()
        || search.takes_all_columns
        || !search.labels.is_disjoint(&search.starred)
        || search.mentions > search.definitions + of_other_tables
}

#[derive(Default)]
struct Search<'a> {
    table: &'a str,
    column: Option<&'a str>,
    /// What the query calls the table.
    labels: HashSet<String>,
    /// The names that may stand for a row.
    values: HashSet<String>,
    /// Each `t` of a `t.*` in a select list.
    starred: HashSet<String>,
    /// Whether some other clause may use the table's columns without naming them.
    takes_all_columns: bool,
    /// How often the column's name occurs, in whatever role.
    mentions: usize,
    /// How often it occurs after `AS` in a select list.
    definitions: usize,
    /// The `t` of each `t.column`.
    qualifiers: Vec<String>,
}

impl<'a> Search<'a> {
    fn of(query: &ast::Query, table: &'a str, column: Option<&'a str>) -> Self {
        let mut search = Self { table, column, ..Self::default() };
        let ControlFlow::Continue(()) = query.visit(&mut search);
        search
    }

    fn takes_row(&self) -> bool {
        !self.labels.is_disjoint(&self.values)
    }

    fn is_table(&self, name: &ast::ObjectName) -> bool {
        name_parts(name).last().is_some_and(|name| name == self.table)
    }

    fn is_column(&self, name: &ast::Ident) -> bool {
        self.column.is_some_and(|column| identifier(name) == column)
    }

    /// Whether the table is a part of `from`, other than within a subquery.
    fn is_in(&self, from: &ast::TableWithJoins) -> bool {
        let joined = from.joins.iter().map(|join| &join.relation);
        joined.chain([&from.relation]).any(|factor| match factor {
            TableFactor::Table { name, .. } => self.is_table(name),
            TableFactor::NestedJoin { table_with_joins, .. } => self.is_in(table_with_joins),
            _ => false,
        })
    }
}

impl Visitor for Search<'_> {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<Infallible> {
        self.takes_all_columns |= select.from.iter().any(|from| has_natural_join(from) && self.is_in(from));
        for item in &select.projection {
            match item {
                SelectItem::Wildcard(_) => {
                    self.takes_all_columns |= select.from.iter().any(|from| self.is_in(from))
                }
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
                    self.starred.extend(name_parts(table).pop())
                }
                SelectItem::ExprWithAlias { alias, .. } => {
                    self.definitions += usize::from(self.is_column(alias))
                }
                _ => {}
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<Infallible> {
        match factor {
            TableFactor::Table { name, alias, .. } if self.is_table(name) => {
                let label = alias.as_ref().map_or(self.table.to_owned(), |alias| identifier(&alias.name));
                self.labels.insert(label);
                // Such a list takes columns by their position.
                self.takes_all_columns |= alias.as_ref().is_some_and(|alias| !alias.columns.is_empty());
            }
            TableFactor::NestedJoin { table_with_joins: join, alias } => {
                self.takes_all_columns |= (alias.is_some() || has_natural_join(join)) && self.is_in(join)
            }
            TableFactor::Pivot { .. } | TableFactor::Unpivot { .. } => self.takes_all_columns = true,
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, value: &Expr) -> ControlFlow<Infallible> {
        match value {
            Expr::Identifier(name) => _ = self.values.insert(identifier(name)),
            Expr::CompoundIdentifier(parts) => {
                if let [.., table, column] = &parts[..]
                    && self.is_column(column)
                {
                    self.qualifiers.push(identifier(table));
                }
            }
            Expr::QualifiedWildcard(table, _) => self.values.extend(name_parts(table).pop()),
            Expr::Function(ast::Function { args: FunctionArguments::List(list), .. }) => {
                let starred = list.args.chunks(1).filter_map(starred_table);
                self.values.extend(starred.filter_map(|mut table| table.pop()))
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_ident(&mut self, name: &ast::Ident) -> ControlFlow<Infallible> {
        self.mentions += usize::from(self.is_column(name));
        ControlFlow::Continue(())
    }
}

fn has_natural_join(from: &ast::TableWithJoins) -> bool {
    from.joins.iter().any(|join| matches!(parts_of(&join.join_operator), Ok((_, JoinConstraint::Natural, _))))
}
