//! `JSON_TABLE`, as a lateral query that unnests what each path finds and takes the columns from that.

use crossdock_protocol::Result;
use sqlparser::ast::{self, Expr, Ident, SelectItem, TableFactor};

use crate::syntax::calls::call;
use crate::syntax::grammar::Grammar;
use crate::syntax::queries::{blank_select, plain_query};
use crate::syntax::sql_json::{Behaviour, boolean, text};

/// The query so far.
struct Table {
    variables: Expr,
    /// How many tokens those have, since each path gets a copy.
    tokens: usize,
    on_error: Behaviour,
    /// The root path's, and then that of each path which is nested in the one before.
    items: Vec<TableFactor>,
    columns: Vec<SelectItem>,
}

/// The names of the table of a path's items, of an item, and of its number.
fn names_at(depth: usize) -> [Ident; 3] {
    ["items", "item", "number"].map(|name| Ident::with_quote('"', format!("${name}{depth}")))
}

impl Grammar {
    /// What follows `JSON_TABLE`.
    pub(super) fn json_table(&mut self) -> Result<TableFactor> {
        let (mut select, end) = (blank_select(self.attached()), self.after_bracket(0));
        let fails = end > 4 && self.at_offset(end - 4, "error on error") && self.at_offset(end - 5, ")");
        self.expect("(")?;
        let (input, path) = (self.json_input()?, self.named_path()?);
        let (first, variables) = (self.tokens_so_far(), self.json_variables()?);
        let (tokens, on_error) =
            (self.tokens_so_far() - first, if fails { Behaviour::Fail } else { Behaviour::Null });
        let mut table = Table { variables, tokens, on_error, items: Vec::new(), columns: Vec::new() };
        self.columns_of_path(&mut table, input, path)?;
        self.refuse("plan", "PLAN in JSON_TABLE")?;
        self.choose([("error on error", ()), ("empty on error", ())]);
        self.expect(")")?;

        let always = || ast::JoinOperator::Left(ast::JoinConstraint::On(boolean(true)));
        let relation = table.items.remove(0);
        let joins = table.items.into_iter().map(|relation| ast::Join {
            relation,
            global: false,
            join_operator: always(),
        });
        select.from.push(ast::TableWithJoins { relation, joins: joins.collect() });
        select.projection = table.columns;
        let mut subquery = plain_query(ast::SetExpr::Select(select));
        self.dialect.record_in(&mut subquery);
        Ok(TableFactor::Derived { lateral: true, subquery, alias: self.table_alias()?, sample: None })
    }

    /// Only a plan could use the name.
    fn named_path(&mut self) -> Result<Expr> {
        let path = self.json_path()?;
        self.after("as", Self::name).map(|_| path)
    }

    fn search_of(&mut self, table: &Table, input: Expr, path: Expr) -> Result<Vec<Expr>> {
        self.count_copied(table.tokens).map(|()| vec![input, path, table.variables.clone()])
    }

    fn columns_of_path(&mut self, table: &mut Table, input: Expr, path: Expr) -> Result<()> {
        let depth = table.items.len();
        let mut arguments = self.search_of(table, input, path)?;
        arguments.push(boolean(matches!(table.on_error, Behaviour::Fail)));
        let [name, columns @ ..] = names_at(depth);
        let columns = columns.map(|name| ast::TableAliasColumnDef { name, data_type: None }).into();
        table.items.push(TableFactor::UNNEST {
            alias: Some(ast::TableAlias { explicit: true, name, columns, at: None }),
            array_exprs: vec![call("$json_rows", self.span(), arguments)],
            with_offset: false,
            with_offset_alias: None,
            with_ordinality: true,
        });
        self.expect("columns")?;
        self.nested(|grammar| grammar.bracketed_list(|grammar| grammar.json_column(table, depth)).map(drop))
    }

    fn json_column(&mut self, table: &mut Table, depth: usize) -> Result<()> {
        let (span, [_, item, number]) = (self.span(), names_at(depth).map(Expr::Identifier));
        if self.eat("nested path") || self.at_string(1) && self.eat("nested") {
            if table.items.len() > depth + 1 {
                return Err(self.unsupported("a second NESTED PATH beside another"));
            }
            let path = self.named_path()?;
            return self.columns_of_path(table, item, path);
        }
        let key = self.name_in_path()?;
        let expr = if self.eat("for ordinality") {
            number
        } else {
            let (result, is_json) = (self.trino_type()?, self.eat("format json"));
            let usual = || text(&format!("lax $.\"{}\"", key.replace('"', "\\\"")));
            let path = self.after("path", Self::json_path)?.unwrap_or_else(usual);
            let (function, clauses) = match is_json {
                true => ("$json_query", self.json_query_clauses(&result, table.on_error.clone())?),
                false => ("$json_value", self.json_value_clauses(&result, table.on_error.clone())?),
            };
            call(function, span, [self.search_of(table, item, path)?, clauses].concat())
        };
        table
            .columns
            .push(SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', key.to_lowercase()) });
        Ok(())
    }
}
