//! Queries: `WITH`, set operations, `SELECT` and its clauses, `VALUES`, `ORDER BY` and `LIMIT`.

use crossdock_protocol::{ErrorKind, Result};
use sqlparser::ast::helpers::attached_token::AttachedToken;
use sqlparser::ast::{self, Expr, Ident, Query, Select, SelectItem, SetExpr, SetOperator, SetQuantifier};
use sqlparser::tokenizer::Token;

use super::grammar::{Grammar, MAX_NESTING, spelling};
use super::modifiers::Modifier;
use super::operators::Precedence;
use crate::dialect::Dialect;
use crossdock_expression::keywords;

/// What can follow a query in brackets, if the brackets around both hold a query too.
const AFTER_A_QUERY: &str = ") union intersect except order limit offset fetch for";
const AFTER_A_SELECT_LIST: &str = ") from into where group having window union intersect except order limit offset fetch for on returning with";

impl Grammar {
    /// Whether the bracket `ahead` places from here holds a query, and not a value or a join that begins
    /// with one. `((SELECT 1) UNION SELECT 2)` does, and `((SELECT 1) + 2)` does not.
    pub fn at_subquery(&self, mut ahead: usize) -> bool {
        let values = if self.is_trino() { "values" } else { "values (" };
        for _ in 0..MAX_NESTING {
            if !self.at_offset(ahead, "(") {
                return false;
            }
            ahead += 1;
            if self.at_one_of(ahead, "select with table") || self.at_offset(ahead, values) {
                return true;
            }
            if !self.at_offset(ahead, "(") || !self.at_one_of(self.after_bracket(ahead), AFTER_A_QUERY) {
                return false;
            }
        }
        false
    }

    pub fn subquery(&mut self) -> Result<Box<Query>> {
        self.bracketed(Self::query)
    }

    pub fn query(&mut self) -> Result<Box<Query>> {
        self.nested(|grammar| {
            let with = grammar.with()?;
            grammar.query_after(with)
        })
    }

    /// Brackets around a whole query mean nothing, so `(SELECT a FROM t) ORDER BY b` can sort by any column.
    pub fn query_after(&mut self, with: Option<ast::With>) -> Result<Box<Query>> {
        let mut query = self.in_a_query(|grammar| grammar.clauses_after(with))?;
        self.dialect.record_in(&mut query);
        if self.is_trino() {
            self.check_trino_query(&query)?;
        }
        Ok(query)
    }

    fn clauses_after(&mut self, with: Option<ast::With>) -> Result<Box<Query>> {
        let mut query = match *self.set_operations()? {
            SetExpr::Query(inner) => inner,
            body => plain_query(body),
        };
        if with.is_some() {
            self.set_once(&mut query.with, with, "WITH")?;
        }
        if self.at("order") {
            let kind = ast::OrderByKind::Expressions(self.order_by()?);
            self.set_once(&mut query.order_by, Some(ast::OrderBy { kind, interpolate: None }), "ORDER BY")?;
        }
        self.limits(&mut query)?;
        self.eat("for read only");
        use ast::LockType::{Share, Update};
        let strengths = [
            ("for update", Update),
            ("for no key update", Update),
            ("for share", Share),
            ("for key share", Share),
        ];
        if let Some(lock_type) = self.choose(strengths) {
            // There is never a lock to wait for.
            self.eat("nowait");
            if !self.at_end(0) {
                return Err(
                    self.unsupported("locking rows, other than by a plain clause at the end of a statement,")
                );
            }
            query.locks.push(ast::LockClause { lock_type, of: None, nonblock: None });
        }
        Ok(query)
    }

    fn set_once<T>(&self, slot: &mut Option<T>, value: Option<T>, clause: &str) -> Result<()> {
        if slot.is_some() {
            return Err(self.locate(ErrorKind::Syntax.with(format!("multiple {clause} clauses not allowed"))));
        }
        *slot = value;
        Ok(())
    }

    pub fn with(&mut self) -> Result<Option<ast::With>> {
        if self.is_trino() {
            self.define_inline_functions()?;
        }
        let with_token = self.attached();
        self.after("with", |grammar| {
            let recursive = grammar.at_name(1) && grammar.eat("recursive");
            Ok(ast::With { with_token, recursive, cte_tables: grammar.list(Self::common_table)? })
        })
    }

    fn common_table(&mut self) -> Result<ast::Cte> {
        let alias = self.alias(false)?;
        self.expect("as")?;
        let materialized = self.choose([
            ("materialized", ast::CteAsMaterialized::Materialized),
            ("not materialized", ast::CteAsMaterialized::NotMaterialized),
        ]);
        let query = self.subquery()?;
        self.refuse("search", "SEARCH in a recursive query")?;
        self.refuse("cycle", "CYCLE in a recursive query")?;
        Ok(ast::Cte { alias, query, from: None, materialized, closing_paren_token: AttachedToken::empty() })
    }

    fn set_operations(&mut self) -> Result<Box<SetExpr>> {
        let mut left = self.intersections()?;
        while let Some(op) = self.choose([("union", SetOperator::Union), ("except", SetOperator::Except)]) {
            let set_quantifier = self.set_quantifier()?;
            left = Box::new(SetExpr::SetOperation { left, op, set_quantifier, right: self.intersections()? });
        }
        Ok(left)
    }

    fn intersections(&mut self) -> Result<Box<SetExpr>> {
        let mut left = self.simple_query()?;
        while let Some(set_quantifier) = self.after("intersect", Self::set_quantifier)? {
            let op = SetOperator::Intersect;
            left = Box::new(SetExpr::SetOperation { left, op, set_quantifier, right: self.simple_query()? });
        }
        Ok(left)
    }

    fn set_quantifier(&mut self) -> Result<SetQuantifier> {
        let quantifier = self.choose([("all", SetQuantifier::All), ("distinct", SetQuantifier::Distinct)]);
        self.refuse("by name", "BY NAME")?;
        if self.is_trino() && self.eat("corresponding") {
            self.refuse("by", "CORRESPONDING BY")?;
            let is_all = quantifier == Some(SetQuantifier::All);
            return Ok(if is_all { SetQuantifier::AllByName } else { SetQuantifier::ByName });
        }
        Ok(quantifier.unwrap_or(SetQuantifier::None))
    }

    fn simple_query(&mut self) -> Result<Box<SetExpr>> {
        let mut select = blank_select(self.attached());
        if self.eat("select") {
            self.select(&mut select)?;
        } else if self.eat("table") {
            select.projection.push(SelectItem::Wildcard(Default::default()));
            select.from.push(ast::TableWithJoins { relation: self.plain_table()?, joins: Vec::new() });
        } else if self.at("values") {
            return Ok(Box::new(SetExpr::Values(self.values()?)));
        } else if self.at("(") {
            return Ok(Box::new(SetExpr::Query(self.subquery()?)));
        } else if self.at_one_of(0, "insert update delete merge") {
            return Err(self.unsupported("changing data inside a query"));
        } else {
            return Err(self.expected("a query"));
        }
        Ok(Box::new(SetExpr::Select(select)))
    }

    pub fn values(&mut self) -> Result<ast::Values> {
        self.expect("values")?;
        let rows = self.list(|grammar| {
            if grammar.is_trino() {
                return grammar.trino_row();
            }
            let opening_token = grammar.attached();
            let content = grammar.bracketed_list(Self::value_or_default)?;
            Ok(ast::Parens { opening_token, content, closing_token: AttachedToken::empty() })
        })?;
        Ok(ast::Values { explicit_row: false, value_keyword: false, rows })
    }

    /// `DEFAULT` is kept as a name that is not quoted, which no column can be.
    pub fn value_or_default(&mut self) -> Result<Expr> {
        if self.at("default") && !self.is_trino() {
            self.label().map(Expr::Identifier)
        } else {
            self.expression()
        }
    }

    fn select(&mut self, select: &mut Select) -> Result<()> {
        self.refuse_in_trino("distinct on")?;
        select.distinct = match self
            .after("distinct on", |grammar| grammar.bracketed(|list| list.keys(Self::expression)))?
        {
            Some(keys) => Some(ast::Distinct::On(keys)),
            None => self.choose([("distinct", Some(ast::Distinct::Distinct)), ("all", None)]).flatten(),
        };
        let is_empty = !self.is_trino() && (self.at_end(0) || self.at_one_of(0, AFTER_A_SELECT_LIST));
        if !is_empty || select.distinct.is_some() {
            select.projection = self.list(Self::select_item)?;
        }
        self.refuse("into", "SELECT INTO")?;
        select.from = self.after("from", Self::tables)?.unwrap_or_default();
        select.selection = self.after("where", Self::expression)?;
        if let Some(group_by) = self.after("group by", Self::group_by)? {
            select.group_by = group_by;
        }
        select.having = self.after("having", Self::expression)?;
        select.named_window =
            self.after("window", |grammar| grammar.list(Self::named_window))?.unwrap_or_default();
        self.refuse_in_trino("qualify")?;
        select.qualify = self.after("qualify", Self::expression)?;
        Ok(())
    }

    fn named_window(&mut self) -> Result<ast::NamedWindowDefinition> {
        let name = self.name()?;
        self.expect("as")?;
        Ok(ast::NamedWindowDefinition(name, ast::NamedWindowExpr::WindowSpec(self.window()?)))
    }

    pub fn select_item(&mut self) -> Result<SelectItem> {
        let star = self.attached();
        if self.eat("*") {
            return self.wildcard_options(star).map(SelectItem::Wildcard);
        }
        Ok(match self.expression()? {
            row if self.is_trino() && self.eat(". *") => {
                self.refuse("as", "an alias after .*")?;
                SelectItem::QualifiedWildcard(
                    ast::SelectItemQualifiedWildcardKind::Expr(row),
                    Default::default(),
                )
            }
            Expr::QualifiedWildcard(table, star) => {
                self.refuse_in_trino("as")?;
                let options = self.wildcard_options(star)?;
                // PostgreSQL allows an alias here, and ignores it.
                self.column_alias()?;
                SelectItem::QualifiedWildcard(
                    ast::SelectItemQualifiedWildcardKind::ObjectName(table),
                    options,
                )
            }
            expr => match self.column_alias()? {
                Some(alias) => SelectItem::ExprWithAlias { expr, alias },
                None => SelectItem::UnnamedExpr(expr),
            },
        })
    }

    /// `EXCLUDE` and `REPLACE`, as in DuckDB. `EXCEPT` is BigQuery's and Spark's word for the first.
    fn wildcard_options(&mut self, wildcard_token: AttachedToken) -> Result<ast::WildcardAdditionalOptions> {
        let mut options = ast::WildcardAdditionalOptions { wildcard_token, ..Default::default() };
        if self.is_trino() {
            return Ok(options);
        }
        if self.at("exclude") || self.at("except (") && !self.at_subquery(1) {
            self.advance();
            let names = match self.at("(") {
                true => self.bracketed_list(Self::qualified_name)?,
                false => vec![self.qualified_name()?],
            };
            options.opt_exclude = Some(ast::ExcludeSelectItem::Multiple(names));
        }
        let replacement = |grammar: &mut Self| {
            let expr = grammar.expression()?;
            grammar.expect("as")?;
            Ok(Box::new(ast::ReplaceSelectElement { expr, column_name: grammar.label()?, as_keyword: true }))
        };
        let items = self.after("replace", |grammar| grammar.bracketed_list(replacement))?;
        options.opt_replace = items.map(|items| ast::ReplaceSelectItem { items });
        Ok(options)
    }

    pub fn column_alias(&mut self) -> Result<Option<Ident>> {
        let is_last = self.at_end(1) || self.at_offset(1, ",") || self.at_one_of(1, AFTER_A_SELECT_LIST);
        let is_bare = match self.peek(0) {
            _ if self.is_trino() => self.at_name(0) && !self.at_trino_clause(),
            word @ Token::Word(_) if is_last => !spelling(word).is_some_and(keywords::needs_as),
            _ => self.at_name(0) && !self.at("qualify"),
        };
        if self.is_trino() {
            // The result's column keeps the case of its name, though Trino's names are the same in any case.
            let (is_named, span) = (is_bare || self.eat("as"), self.span());
            return is_named
                .then(|| Ok(Ident::with_quote_and_span('"', span, self.name_as_written()?)))
                .transpose();
        }
        if is_bare { self.label().map(Some) } else { self.after("as", Self::label) }
    }

    fn group_by(&mut self) -> Result<ast::GroupByExpr> {
        let quantifier = self.choose([("all", SetQuantifier::All), ("distinct", SetQuantifier::Distinct)]);
        let is_over = self.at_end(0) || self.at_one_of(0, AFTER_A_SELECT_LIST) || self.at("qualify");
        let is_automatic = match self.dialect {
            Dialect::Postgres => quantifier == Some(SetQuantifier::All) && is_over,
            Dialect::Trino => self.eat("auto"),
        };
        if is_automatic {
            return Ok(ast::GroupByExpr::All(Vec::new()));
        }
        let mut elements = self.keys(Self::grouping_element)?;
        if quantifier == Some(SetQuantifier::Distinct) {
            let first = elements.remove(0);
            elements.insert(0, Modifier::Distinct.on(first));
        }
        Ok(ast::GroupByExpr::Expressions(elements, Vec::new()))
    }

    fn grouping_element(&mut self) -> Result<Expr> {
        let keys = |element| if let Expr::Tuple(keys) = element { keys } else { vec![element] };
        let is_rollup = self.at("rollup (");
        if is_rollup || self.at("cube (") {
            self.advance();
            let lists = self.bracketed_list(|grammar| grammar.expression().map(keys))?;
            Ok(if is_rollup { Expr::Rollup(lists) } else { Expr::Cube(lists) })
        } else if self.eat("grouping sets") {
            let set = |grammar: &mut Self| grammar.nested(Self::grouping_element).map(keys);
            self.bracketed_list(set).map(Expr::GroupingSets)
        } else if self.eat("( )") {
            Ok(Expr::Tuple(Vec::new()))
        } else {
            self.expression()
        }
    }

    pub fn order_by(&mut self) -> Result<Vec<ast::OrderByExpr>> {
        self.expect("order by")?;
        self.keys(|grammar| {
            let expr = grammar.expression()?;
            let sort = grammar.choose([
                ("asc", ast::OrderBySort::Asc),
                ("using <", ast::OrderBySort::Asc),
                ("desc", ast::OrderBySort::Desc),
                ("using >", ast::OrderBySort::Desc),
            ]);
            grammar.refuse("using", "ORDER BY USING an operator other than < and >")?;
            let nulls_first = grammar.choose([("nulls first", true), ("nulls last", false)]);
            let nulls_first = nulls_first.or(grammar.is_trino().then_some(false));
            Ok(ast::OrderByExpr { expr, options: ast::OrderByOptions { sort, nulls_first }, with_fill: None })
        })
    }

    /// `LIMIT` or `FETCH`, and `OFFSET`, in either order.
    fn limits(&mut self, query: &mut Query) -> Result<()> {
        let (mut limit, mut offset) = match query.limit_clause.take() {
            Some(ast::LimitClause::LimitOffset { limit, offset, .. }) => (limit, offset),
            _ => (None, None),
        };
        loop {
            if self.eat("limit") {
                let count = if self.eat("all") { Expr::value(ast::Value::Null) } else { self.expression()? };
                self.set_once(&mut limit, Some(count), "LIMIT")?;
                self.refuse_in_trino("offset")?;
            } else if let Some(value) = self.after("offset", Self::expression)? {
                self.choose([("rows", ()), ("row", ())]);
                self.set_once(
                    &mut offset,
                    Some(ast::Offset { value, rows: ast::OffsetRows::None }),
                    "OFFSET",
                )?;
            } else if let Some(fetch) = self.after("fetch", Self::fetch)? {
                self.set_once(&mut query.fetch, Some(fetch), "LIMIT")?;
            } else {
                break;
            }
        }
        if limit.is_some() || offset.is_some() {
            query.limit_clause = Some(ast::LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() });
        }
        Ok(())
    }

    fn fetch(&mut self) -> Result<ast::Fetch> {
        self.choose([("first", ()), ("next", ())]).ok_or_else(|| self.expected("FIRST or NEXT"))?;
        let quantity =
            (!self.at_one_of(0, "row rows")).then(|| self.operand(Precedence::Sign)).transpose()?;
        self.choose([("rows", ()), ("row", ())]).ok_or_else(|| self.expected("ROWS"))?;
        let with_ties = self.choose([("only", false), ("with ties", true)]);
        let with_ties = with_ties.ok_or_else(|| self.expected("ONLY or WITH TIES"))?;
        Ok(ast::Fetch { with_ties, percent: false, quantity })
    }
}

/// A query that is nothing but its body.
pub fn plain_query(body: SetExpr) -> Box<Query> {
    Box::new(Query {
        with: None,
        body: Box::new(body),
        order_by: None,
        limit_clause: None,
        fetch: None,
        locks: Vec::new(),
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators: Vec::new(),
    })
}

pub fn blank_select(select_token: AttachedToken) -> Box<Select> {
    Box::new(Select {
        select_token,
        optimizer_hints: Vec::new(),
        distinct: None,
        select_modifiers: None,
        top: None,
        top_before_distinct: false,
        projection: Vec::new(),
        exclude: None,
        into: None,
        from: Vec::new(),
        lateral_views: Vec::new(),
        prewhere: None,
        selection: None,
        connect_by: Vec::new(),
        group_by: ast::GroupByExpr::Expressions(Vec::new(), Vec::new()),
        cluster_by: Vec::new(),
        distribute_by: Vec::new(),
        sort_by: Vec::new(),
        having: None,
        named_window: Vec::new(),
        qualify: None,
        window_before_qualify: true,
        value_table_mode: None,
        flavor: ast::SelectFlavor::Standard,
    })
}
