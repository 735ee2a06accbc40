//! A table's row as one value: `t` or `t.*`, as in `count(t.*)`, `md5(t::text)` or `old IS DISTINCT FROM new`.
//!
//! It is null where an outer join found no row. All the columns of a real row may be null too, so a
//! table that is used in this way gets one more column, which is true.

use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use crossdock_plan::{Expression, row_member_name};
use crossdock_protocol::Result;
use sqlparser::ast::{self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::calls::Call;
use super::scope::FromItem;
use super::{Binder, stars, unsupported};
use crate::identifier;
use crate::references::name_parts;
use crate::tree::scalar;
use crate::typing::{self, calls::scalar_call};

impl Binder<'_> {
    /// Notes every name that may stand for a whole row, since tables are bound before the values that name them.
    pub(super) fn note_row_names(&mut self, query: &ast::Query) {
        let _ = ast::visit_expressions(query, |value| {
            match value {
                Expr::Identifier(name) => _ = self.bare_names.insert(identifier(name)),
                Expr::QualifiedWildcard(table, _) => self.starred_names.extend(name_parts(table).pop()),
                Expr::Function(ast::Function { args: FunctionArguments::List(list), .. }) => {
                    self.starred_names.extend(starred_table(&list.args).and_then(|mut table| table.pop()))
                }
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
    }

    /// `item` must be one table, subquery or function, or a join that has an alias.
    pub(super) fn with_presence(&mut self, mut item: FromItem) -> FromItem {
        let is_column = |name: &String| item.fields.iter().any(|field| field.name == *name);
        let is_used =
            |name| self.starred_names.contains(name) || self.bare_names.contains(name) && !is_column(name);
        if item.fields.first().and_then(|field| field.table.as_ref()).is_some_and(is_used) {
            let presence = self.tree.columns.add(DataType::Boolean);
            item.node = item.node.map(vec![(presence, scalar::boolean(true))]);
            item.fields.iter_mut().for_each(|field| field.presence = Some(presence));
        }
        item
    }

    /// The table whose row `syntax` stands for, if any. A column of the same name comes first.
    pub(super) fn table_named_by(&self, syntax: &Expr) -> Option<Vec<String>> {
        match syntax {
            Expr::Nested(inner) => self.table_named_by(inner),
            Expr::QualifiedWildcard(table, _) => Some(name_parts(table)),
            Expr::Identifier(name) => {
                let table = Some(vec![identifier(name)]).filter(|table| self.fields_of(table).is_ok())?;
                let mut fields = self.levels.iter().flat_map(|level| &level.fields);
                let is_column = fields.any(|field| field.name == table[0]);
                (!is_column).then_some(table)
            }
            _ => None,
        }
    }

    pub(super) fn values_of(&mut self, table: &[String]) -> Result<Vec<Expression>> {
        self.note_star(table)?;
        Ok(self.row_of(table)?.map(|field| field.value.clone()).collect())
    }

    /// Notes that the statement wants all the columns of `table`.
    fn note_star(&mut self, table: &[String]) -> Result<()> {
        let scans = stars::scans_of(self.row_of(table)?);
        self.stars.expanded.extend(scans.iter());
        self.stars.note_whole_use(&scans);
        Ok(())
    }

    pub(super) fn whole_row(&mut self, table: &[String]) -> Result<Expression> {
        self.note_star(table)?;
        if let Some(field) = self.fields_of(table)?.find(|field| field.is_whole) {
            return Ok(field.value.clone());
        }
        let row = scalar_call("struct", self.values_of(table)?)?;
        let members = self.row_of(table)?.zip(&row.operands).enumerate();
        let members = members.map(|(place, (field, value))| {
            (
                row_member_name(place, field.defined_name.as_ref().unwrap_or(&field.name)),
                value.data_type.clone(),
            )
        });
        let row = Expression { data_type: typing::struct_of(members.collect())?, ..row };
        let absent = scalar::null(&row.data_type);
        Ok(scalar::when(self.presence(table)?, row, absent))
    }

    /// `t.*` is one value only where PostgreSQL would not spread it into a list.
    pub(super) fn value_or_whole_row(&mut self, syntax: &Expr) -> Result<Expression> {
        match self.table_named_by(syntax) {
            Some(table) => {
                self.whole_row(&table).inspect(|row| self.note_operand(row.data_type.clone().into()))
            }
            None => self.value(syntax),
        }
    }

    fn presence(&self, table: &[String]) -> Result<Expression> {
        let presence = self.fields_of(table)?.find_map(|field| field.presence);
        Ok(self.tree.columns.value(presence.ok_or_else(|| unsupported("the alias of USING as a value"))?))
    }

    /// The value that `call` counts, if it counts a table's rows. Only `DISTINCT` needs their columns.
    pub(super) fn counted_row(&mut self, call: &Call) -> Result<Option<Expression>> {
        let table = match (call.name.as_str(), &call.arguments[..]) {
            ("count", [argument]) => self.table_named_by(argument),
            _ => call.starred.clone(),
        };
        table
            .map(|table| {
                if call.distinct
                    || call.name != "count"
                    || self.fields_of(&table)?.any(|field| field.is_whole)
                {
                    self.whole_row(&table)
                } else {
                    self.presence(&table)
                }
            })
            .transpose()
    }
}

/// The table, if the only argument is `t.*`.
pub fn starred_table(arguments: &[FunctionArg]) -> Option<Vec<String>> {
    match arguments {
        [FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table))] => Some(name_parts(table)),
        _ => None,
    }
}
