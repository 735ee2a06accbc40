//! `VALUES` and `UNNEST` as Trino writes them, and the clauses that it lacks.

use crossdock_protocol::Result;
use sqlparser::ast::helpers::attached_token::AttachedToken;
use sqlparser::ast::{self, AccessExpr, Expr, Subscript, TableFactor, Value};

use crate::syntax::grammar::Grammar;
use crate::syntax::sql_json::coerced;
use crate::syntax::tables::table_named;
use crate::syntax::unbracketed;

/// The words that Trino does not reserve, but never takes for an alias where their clause could begin.
const CLAUSES: &str = "limit offset fetch window tablesample match_recognize";

impl Grammar {
    pub fn at_trino_clause(&self) -> bool {
        self.is_trino() && self.at_one_of(0, CLAUSES) && !self.at_end(1) && !self.at_one_of(1, ", ) from")
    }

    /// Refuses what PostgreSQL's dialect has, if it comes next.
    pub fn refuse_in_trino(&self, words: &str) -> Result<()> {
        if self.is_trino() {
            self.refuse(words, &format!("in Trino's dialect, {}", words.to_uppercase()))
        } else {
            Ok(())
        }
    }

    /// Each row is one expression. If that is a row, its fields are the columns.
    pub fn trino_row(&mut self) -> Result<ast::Parens<Vec<Expr>>> {
        let (opening_token, first, value) = (self.attached(), self.tokens_so_far(), self.trino_expression()?);
        let fields = match unbracketed(&value) {
            Expr::Tuple(fields) => fields.clone(),
            Expr::Cast { data_type: ast::DataType::Struct(members, _), .. } => {
                self.count_copied((members.len() - 1) * (self.tokens_so_far() - first))?;
                let field = |place: usize| {
                    let index = Expr::value(Value::Number(place.to_string(), false));
                    let access_chain = vec![AccessExpr::Subscript(Subscript::Index { index })];
                    Expr::CompoundFieldAccess { root: Box::new(value.clone()), access_chain }
                };
                (1..=members.len()).map(field).collect()
            }
            _ => vec![value],
        };
        let content = fields.into_iter().map(|field| self.in_own_dialect(field)).collect();
        Ok(ast::Parens { opening_token, content, closing_token: AttachedToken::empty() })
    }

    /// `None`, with nothing read, unless a relation that only Trino has comes next.
    pub fn trino_relation(&mut self) -> Result<Option<TableFactor>> {
        if self.eat("table ( sequence (") {
            return self.sequence().map(Some);
        }
        self.refuse("table (", "a table function other than sequence")?;
        if self.at_offset(1, "(") && self.eat("json_table") {
            return self.json_table().map(Some);
        }
        if !self.eat("unnest") {
            return Ok(None);
        }
        let array_exprs = self.bracketed_list(Self::trino_expression)?;
        let with_ordinality = self.eat("with ordinality");
        let alias = self.table_alias()?;
        Ok(Some(TableFactor::UNNEST {
            alias,
            array_exprs,
            with_offset: false,
            with_offset_alias: None,
            with_ordinality,
        }))
    }

    /// What follows `TABLE(sequence(`. It becomes a call of `$sequence` with all three arguments.
    fn sequence(&mut self) -> Result<TableFactor> {
        let number = |digit: &str| Expr::value(Value::Number(digit.to_owned(), false));
        let (mut values, mut places) = (["0", "0", "1"].map(number), Vec::new());
        self.list(|grammar| {
            let named = grammar.choose([("start =>", 0), ("stop =>", 1), ("step =>", 2)]);
            let place = named.unwrap_or(places.len());
            if place >= values.len() || places.contains(&place) {
                return Err(grammar.expected("START, STOP and STEP, each at most once"));
            }
            places.push(place);
            grammar.trino_expression().map(|value| values[place] = value)
        })?;
        if !places.contains(&1) {
            return Err(self.expected("STOP"));
        }
        self.expect(") )")?;
        let mut table = table_named(vec![ast::Ident::with_quote('"', "$sequence")].into());
        if let TableFactor::Table { args, alias, .. } = &mut table {
            let argument = |value| {
                ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(coerced(
                    value,
                    &ast::DataType::BigInt(None),
                )))
            };
            *args = Some(ast::TableFunctionArgs { args: values.map(argument).into(), settings: None });
            *alias = self.table_alias()?;
        }
        Ok(table)
    }

    /// The shared rules read a few forms that Trino does not.
    pub fn check_trino_query(&self, query: &ast::Query) -> Result<()> {
        let is_count = |count: &Expr| matches!(unbracketed(count), Expr::Value(count) if !matches!(count.value, Value::SingleQuotedString(_)));
        let counts_are_plain = match &query.limit_clause {
            Some(ast::LimitClause::LimitOffset { limit, offset, .. }) => {
                limit.iter().chain(offset.iter().map(|offset| &offset.value)).all(is_count)
            }
            _ => true,
        };
        match query.locks[..] {
            _ if !counts_are_plain => Err(self.expected("a number after LIMIT and OFFSET")),
            [_, ..] => Err(self.unsupported("in Trino's dialect, locking rows")),
            _ => Ok(()),
        }
    }
}
