//! The `FROM` clause: tables, functions, subqueries, their aliases, and the joins between them.

use crossdock_protocol::Result;
use sqlparser::ast::{
    self, Expr, JoinConstraint, JoinOperator, ObjectNamePart, TableFactor, TableVersion, TableWithJoins,
};

use sqlparser::tokenizer::Token;

use super::grammar::Grammar;
use super::modifiers::Modifier;
use super::operators::Precedence;
use crate::READ_FILES;

const STARTS_A_JOIN: &str = "join inner left right full cross natural";
const AFTER_AN_ALIAS: &str =
    ", ) on using where group having window order limit offset fetch union intersect except";

impl Grammar {
    pub fn tables(&mut self) -> Result<Vec<TableWithJoins>> {
        self.list(Self::joined_table)
    }

    pub fn joined_table(&mut self) -> Result<TableWithJoins> {
        self.nested(|grammar| {
            let relation = grammar.table()?;
            let mut joins = Vec::new();
            while grammar.at_join() {
                joins.push(grammar.join()?);
            }
            Ok(TableWithJoins { relation, joins })
        })
    }

    /// `asof` is not reserved, but before `JOIN` it is never taken for an alias.
    fn at_join(&self) -> bool {
        self.at_one_of(0, STARTS_A_JOIN) || self.at("asof") && self.at_one_of(1, "join left inner right full")
    }

    fn join(&mut self) -> Result<ast::Join> {
        type Kind = fn(JoinConstraint) -> JoinOperator;
        let joined = |relation, join_operator| ast::Join { relation, global: false, join_operator };
        if let Some(relation) = self.after("cross join", Self::table)? {
            return Ok(joined(relation, JoinOperator::CrossJoin(JoinConstraint::None)));
        }
        self.refuse_in_trino("asof")?;
        self.refuse_in_trino("natural")?;
        let is_as_of = self.eat("asof");
        if is_as_of && self.at_one_of(0, "right full") {
            return Err(self.unsupported("a RIGHT or FULL ASOF JOIN"));
        }
        let is_natural = self.eat("natural");
        let outer = self.choose::<Kind, 3>([
            ("left", JoinOperator::Left),
            ("right", JoinOperator::Right),
            ("full", JoinOperator::FullOuter),
        ]);
        self.eat(if outer.is_some() { "outer" } else { "inner" });
        self.expect("join")?;
        let kind = outer.unwrap_or(JoinOperator::Inner);
        if is_natural {
            return Ok(joined(self.table()?, kind(JoinConstraint::Natural)));
        }
        // In `a JOIN b JOIN c ON x ON y`, the join of `b` and `c` is the right side of the first.
        let relation = match self.joined_table()? {
            TableWithJoins { relation, joins } if joins.is_empty() => relation,
            inner => TableFactor::NestedJoin { table_with_joins: Box::new(inner), alias: None },
        };
        Ok(joined(relation, if is_as_of { self.as_of(outer.is_some())? } else { kind(self.constraint()?) }))
    }

    /// DuckDB writes the inequality in `ON`. Snowflake writes it in `MATCH_CONDITION`, and its join is always outer.
    fn as_of(&mut self, is_outer: bool) -> Result<JoinOperator> {
        if let Some(match_condition) =
            self.after("match_condition", |grammar| grammar.bracketed(Self::expression))?
        {
            let constraint =
                if self.at_one_of(0, "on using") { self.constraint()? } else { JoinConstraint::None };
            return Ok(JoinOperator::AsOf { match_condition, constraint });
        }
        let always = Expr::value(ast::Value::Boolean(true));
        let match_condition = if is_outer { always } else { Modifier::Inner.on(always) };
        Ok(JoinOperator::AsOf { match_condition, constraint: self.constraint()? })
    }

    /// The names in `USING (a, b) AS x` are kept as `x.a` and `x.b`, which is how that alias reaches them.
    fn constraint(&mut self) -> Result<JoinConstraint> {
        if let Some(condition) = self.after("on", Self::expression)? {
            return Ok(JoinConstraint::On(condition));
        }
        let names = self.after("using", |grammar| grammar.bracketed_list(Self::name))?;
        let names = names.ok_or_else(|| self.expected("ON or USING"))?;
        let alias = self.after("as", Self::name)?;
        let qualified = |name| {
            ast::ObjectName(alias.iter().cloned().chain([name]).map(ObjectNamePart::Identifier).collect())
        };
        Ok(JoinConstraint::Using(names.into_iter().map(qualified).collect()))
    }

    pub fn table(&mut self) -> Result<TableFactor> {
        let table = self.primary_table()?;
        if self.is_trino() {
            self.refuse("match_recognize", "MATCH_RECOGNIZE")?;
        }
        match self.at_pivot() && !self.is_trino() {
            true if self.eat("pivot") => self.pivot(Box::new(table)),
            true => self.unpivot(Box::new(table)),
            false => Ok(table),
        }
    }

    /// `pivot (a, b)` is still an alias with names for its columns.
    fn at_pivot(&self) -> bool {
        self.at("pivot (") && self.at_offset(3, "(")
            || self.at("unpivot (") && self.at_offset(3, "for")
            || self.at("unpivot") && self.at_offset(2, "nulls")
    }

    /// `PIVOT (aggregate, .. FOR column IN (value, ..))`, as in Spark, Snowflake and DuckDB.
    fn pivot(&mut self, table: Box<TableFactor>) -> Result<TableFactor> {
        self.expect("(")?;
        let aggregate_functions = self.list(Self::labelled)?;
        self.expect("for")?;
        let value_column = vec![self.operand(Precedence::Predicate)?];
        self.expect("in")?;
        let value_source = ast::PivotValueSource::List(self.bracketed_list(Self::labelled)?);
        self.expect(")")?;
        let alias = self.table_alias()?;
        Ok(TableFactor::Pivot {
            table,
            aggregate_functions,
            value_column,
            value_source,
            default_on_null: None,
            alias,
        })
    }

    /// `UNPIVOT (value FOR name IN (column, ..))`.
    fn unpivot(&mut self, table: Box<TableFactor>) -> Result<TableFactor> {
        self.expect("unpivot")?;
        let null_inclusion = self.choose([
            ("include nulls", ast::NullInclusion::IncludeNulls),
            ("exclude nulls", ast::NullInclusion::ExcludeNulls),
        ]);
        self.expect("(")?;
        let value = Expr::Identifier(self.name()?);
        self.expect("for")?;
        let name = self.name()?;
        self.expect("in")?;
        let columns = self.bracketed_list(Self::labelled)?;
        self.expect(")")?;
        Ok(TableFactor::Unpivot { table, value, name, columns, null_inclusion, alias: self.table_alias()? })
    }

    fn labelled(&mut self) -> Result<ast::ExprWithAlias> {
        let expr = self.expression()?;
        let has_alias = self.eat("as") || self.at_name(0);
        Ok(ast::ExprWithAlias { expr, alias: has_alias.then(|| self.name_or_string()).transpose()? })
    }

    fn primary_table(&mut self) -> Result<TableFactor> {
        if self.is_trino()
            && let Some(relation) = self.trino_relation()?
        {
            return Ok(relation);
        }
        let lateral = self.eat("lateral");
        self.refuse("rows from", "ROWS FROM")?;
        if self.at_subquery(0) {
            let subquery = self.subquery()?;
            let alias = self.table_alias()?;
            let sample = if self.is_trino() { self.after("tablesample", Self::sample)? } else { None };
            return Ok(TableFactor::Derived { lateral, subquery, alias, sample });
        }
        if self.at("(") {
            let table_with_joins = Box::new(self.bracketed(Self::joined_table)?);
            return Ok(TableFactor::NestedJoin { table_with_joins, alias: self.table_alias()? });
        }
        let is_path = matches!(self.peek(0), Token::SingleQuotedString(_));
        let mut table = if is_path {
            table_named(vec![ast::Ident::with_span(self.span(), READ_FILES)].into())
        } else {
            self.plain_table()?
        };
        if let TableFactor::Table { args, with_ordinality, version, alias, sample, .. } = &mut table {
            let arguments = if is_path {
                let path = Expr::value(ast::Value::SingleQuotedString(self.text()?));
                Some(vec![ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(path))])
            } else {
                self.after("(", |grammar| grammar.list_until(")", Self::argument))?
            };
            *args = arguments.map(|args| ast::TableFunctionArgs { args, settings: None });
            *with_ordinality = args.is_some() && self.eat("with ordinality");
            *version = if args.is_none() { self.version()? } else { None };
            *alias = self.table_alias()?;
            *sample = self.after("tablesample", Self::sample)?;
        }
        Ok(table)
    }

    /// No table inherits from another, so `ONLY t` and `t*` both mean `t`.
    pub fn plain_table(&mut self) -> Result<TableFactor> {
        let is_bracketed = self.eat("only") && self.at("(");
        let name = if is_bracketed { self.bracketed(Self::qualified_name)? } else { self.qualified_name()? };
        self.eat("*");
        Ok(table_named(name))
    }

    fn version(&mut self) -> Result<Option<TableVersion>> {
        type Kind = fn(Expr) -> TableVersion;
        let kind = self.choose::<Kind, 5>([
            ("for version as of", TableVersion::VersionAsOf),
            ("version as of", TableVersion::VersionAsOf),
            ("for timestamp as of", TableVersion::TimestampAsOf),
            ("timestamp as of", TableVersion::TimestampAsOf),
            ("for system_time as of", TableVersion::TimestampAsOf),
        ]);
        // A version is bound by itself, outside its query.
        let is_trino = self.is_trino();
        let marked = |value| {
            if is_trino && !matches!(value, Expr::Value(_)) { Modifier::Trino.on(value) } else { value }
        };
        kind.map(|kind| self.in_a_query(|grammar| grammar.operand(Precedence::Other)).map(marked).map(kind))
            .transpose()
    }

    fn sample(&mut self) -> Result<ast::TableSampleKind> {
        let name = self.choose([
            ("system", ast::TableSampleMethod::System),
            ("bernoulli", ast::TableSampleMethod::Bernoulli),
        ]);
        let value = self.bracketed(Self::expression)?;
        self.refuse("repeatable", "TABLESAMPLE with REPEATABLE")?;
        Ok(ast::TableSampleKind::AfterTableAlias(Box::new(ast::TableSample {
            modifier: ast::TableSampleModifier::TableSample,
            name,
            quantity: Some(ast::TableSampleQuantity { parenthesized: true, value, unit: None }),
            seed: None,
            bucket: None,
            offset: None,
        })))
    }

    pub fn table_alias(&mut self) -> Result<Option<ast::TableAlias>> {
        if self.eat("as") {
            self.refuse("(", "a list of column definitions")?;
            return self.alias(true).map(Some);
        }
        let is_last = self.at_end(1) || self.at_one_of(1, AFTER_AN_ALIAS) || self.at_one_of(1, STARTS_A_JOIN);
        let is_clause =
            self.at_join() || self.at_pivot() || self.at_one_of(0, "qualify match_condition set") && !is_last;
        (self.at_name(0) && !is_clause && !self.at_trino_clause()).then(|| self.alias(false)).transpose()
    }

    /// A table's name, and perhaps names for its columns.
    pub fn alias(&mut self, explicit: bool) -> Result<ast::TableAlias> {
        let name = self.name()?;
        let column = |grammar: &mut Self| {
            let name = grammar.name()?;
            if grammar.at_name(0) {
                return Err(grammar.unsupported("a list of column definitions"));
            }
            Ok(ast::TableAliasColumnDef { name, data_type: None })
        };
        let columns = if self.at("(") { self.bracketed_list(column)? } else { Vec::new() };
        Ok(ast::TableAlias { explicit, name, columns, at: None })
    }
}

pub fn table_named(name: ast::ObjectName) -> TableFactor {
    TableFactor::Table {
        name,
        alias: None,
        args: None,
        with_hints: Vec::new(),
        version: None,
        with_ordinality: false,
        partitions: Vec::new(),
        json_path: None,
        sample: None,
        index_hints: Vec::new(),
    }
}
