//! `count(t.*)` and `count(t)`, which count the rows of `t` and not those that an outer join made up for it.
//!
//! All the columns of a real row may be null too, so such a table gets one more column, which is true.

use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use crossdock_plan::Expression;
use crossdock_protocol::Result;
use itertools::Itertools;
use sqlparser::ast::{self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::calls::Call;
use super::scope::FromItem;
use super::{Binder, unsupported};
use crate::identifier;
use crate::references::name_parts;
use crate::tree::scalar;
use crate::typing::calls::scalar_call;

impl Binder<'_> {
    /// Notes every name that may be a counted table's, since tables are bound before the calls that count them.
    pub(super) fn note_counted_names(&mut self, query: &ast::Query) {
        let _ = ast::visit_expressions(query, |value| {
            if let Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) = value
                && let [FunctionArg::Unnamed(argument)] = &list.args[..]
                && name_parts(name).last().is_some_and(|name| name == "count")
            {
                self.counted_names.extend(match argument {
                    FunctionArgExpr::QualifiedWildcard(table) => name_parts(table).pop(),
                    FunctionArgExpr::Expr(Expr::Identifier(name)) => Some(identifier(name)),
                    _ => None,
                });
            }
            ControlFlow::<()>::Continue(())
        });
    }

    /// `item` must be one table, subquery or function, or a join that has an alias.
    pub(super) fn marked_if_counted(&mut self, mut item: FromItem) -> FromItem {
        let table = item.fields.first().and_then(|field| field.table.as_ref());
        if table.is_some_and(|table| self.counted_names.contains(table)) {
            let presence = self.tree.columns.add(DataType::Boolean);
            item.node = item.node.map(vec![(presence, scalar::boolean(true))]);
            item.fields.iter_mut().for_each(|field| field.presence = Some(presence));
        }
        item
    }

    /// The value that `call` counts, if it counts a table's rows.
    pub(super) fn counted_row(&self, call: &Call) -> Result<Option<Expression>> {
        let table = match (&call.counted, &call.arguments[..]) {
            (Some(table), _) => table.clone(),
            (_, [Expr::Identifier(name)]) if call.name == "count" && self.whole_row(name).is_some() => {
                identifier(name)
            }
            _ => return Ok(None),
        };
        let fields = self.fields_of(&table)?.collect_vec();
        let presence = fields[0].presence.ok_or_else(|| unsupported("counting the alias of USING"))?;
        let presence = self.tree.columns.value(presence);
        if !call.distinct {
            return Ok(Some(presence));
        }
        let row = scalar_call("struct", fields.iter().map(|field| field.value.clone()).collect())?;
        let absent = scalar::null(&row.data_type);
        Ok(Some(scalar::when(presence, row, absent)))
    }
}
