//! Calls and their windows. A function with a syntax of its own, such as `EXTRACT`, becomes a plain call.

use crossdock_protocol::Result;
use sqlparser::ast::{
    self, DuplicateTreatment, Expr, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
    Ident, NullTreatment, ObjectName, Value, WindowFrameBound, WindowFrameUnits,
};
use sqlparser::tokenizer::{Span, Token};

use super::grammar::Grammar;
use super::modifiers::Modifier;
use super::operators::Precedence;
use crate::references::name_parts;

pub fn function(name: ObjectName, args: FunctionArguments) -> ast::Function {
    ast::Function {
        name,
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args,
        within_group: Vec::new(),
        filter: None,
        null_treatment: None,
        over: None,
    }
}

/// A plain call. Its name is quoted, so that it is still a plain call if the tree is printed and parsed again.
pub fn call(name: &str, span: Span, arguments: Vec<Expr>) -> Expr {
    let args =
        arguments.into_iter().map(|value| FunctionArg::Unnamed(FunctionArgExpr::Expr(value))).collect();
    let list = ast::FunctionArgumentList { duplicate_treatment: None, args, clauses: Vec::new() };
    let name = vec![Ident::with_quote_and_span('"', span, name)].into();
    Expr::Function(function(name, FunctionArguments::List(list)))
}

/// The position from which a function's arguments are lambdas. Anywhere else, `->` is JSON's operator.
pub fn first_lambda(function: &str) -> Option<usize> {
    match function {
        "transform" | "list_transform" | "filter" | "list_filter" | "any_match" | "all_match"
        | "none_match" | "map_filter" | "transform_keys" | "transform_values" => Some(1),
        "zip_with" | "reduce" => Some(2),
        _ => None,
    }
}

impl Grammar {
    /// Everything after a function's name.
    pub fn call(&mut self, name: ObjectName) -> Result<ast::Function> {
        let first_lambda = name_parts(&name).pop().and_then(|name| first_lambda(&name));
        let arguments = self.bracketed(|grammar| grammar.arguments(first_lambda))?;
        let mut call = function(name, FunctionArguments::List(arguments));
        let within_group = self.after("within group", |grammar| grammar.bracketed(Self::order_by))?;
        call.within_group = within_group.unwrap_or_default();
        self.clauses_of_call(&mut call).map(|()| call)
    }

    /// `FILTER`, `IGNORE NULLS` and `OVER`.
    pub(super) fn clauses_of_call(&mut self, call: &mut ast::Function) -> Result<()> {
        if self.eat("filter (") {
            self.expect("where")?;
            call.filter = Some(Box::new(self.expression()?));
            self.expect(")")?;
        }
        // Without `OVER`, the words belong to an enclosing call whose last argument ends here.
        if self.at_one_of(2, "over") {
            call.null_treatment = self.null_treatment();
        }
        call.over = self.after("over", |grammar| match grammar.at("(") {
            true => grammar.window().map(ast::WindowType::WindowSpec),
            false => grammar.name().map(ast::WindowType::NamedWindow),
        })?;
        Ok(())
    }

    fn arguments(&mut self, first_lambda: Option<usize>) -> Result<ast::FunctionArgumentList> {
        let duplicate_treatment =
            self.choose([("distinct", DuplicateTreatment::Distinct), ("all", DuplicateTreatment::All)]);
        let mut positions = 0..;
        let argument = |grammar: &mut Self| match first_lambda.is_some() && positions.next() >= first_lambda {
            true if grammar.at_lambda() => Ok(FunctionArg::Unnamed(FunctionArgExpr::Expr(grammar.lambda()?))),
            _ => grammar.argument(),
        };
        let args = if self.at(")") { Vec::new() } else { self.list(argument)? };
        let mut clauses =
            Vec::from_iter(self.null_treatment().map(FunctionArgumentClause::IgnoreOrRespectNulls));
        if self.at("order") {
            clauses.push(FunctionArgumentClause::OrderBy(self.order_by()?));
        }
        Ok(ast::FunctionArgumentList { duplicate_treatment, args, clauses })
    }

    pub fn argument(&mut self) -> Result<FunctionArg> {
        if self.eat("*") {
            return Ok(FunctionArg::Unnamed(FunctionArgExpr::Wildcard));
        }
        if self.at_one_of(1, "=> :=") {
            let name = self.label()?;
            self.advance();
            let arg = FunctionArgExpr::Expr(self.expression()?);
            return Ok(FunctionArg::Named { name, arg, operator: ast::FunctionArgOperator::RightArrow });
        }
        Ok(FunctionArg::Unnamed(match self.expression()? {
            Expr::QualifiedWildcard(table, _) => FunctionArgExpr::QualifiedWildcard(table),
            value => FunctionArgExpr::Expr(value),
        }))
    }

    pub(super) fn at_lambda(&self) -> bool {
        self.at_offset(if self.at("(") { self.after_bracket(0) } else { 1 }, "->")
    }

    pub(super) fn lambda(&mut self) -> Result<Expr> {
        let parameter =
            |grammar: &mut Self| Ok(ast::LambdaFunctionParameter { name: grammar.name()?, data_type: None });
        let params = match self.at("(") {
            true => ast::OneOrManyWithParens::Many(self.bracketed_list(parameter)?),
            false => ast::OneOrManyWithParens::One(parameter(self)?),
        };
        self.expect("->")?;
        let body = Box::new(self.expression()?);
        Ok(Expr::Lambda(ast::LambdaFunction { params, body, syntax: ast::LambdaSyntax::Arrow }))
    }

    fn null_treatment(&mut self) -> Option<NullTreatment> {
        self.choose([
            ("ignore nulls", NullTreatment::IgnoreNulls),
            ("respect nulls", NullTreatment::RespectNulls),
        ])
    }

    /// `None`, with nothing read, unless a function with a syntax of its own comes next.
    pub fn special_call(&mut self) -> Result<Option<Expr>> {
        type Rule = fn(&mut Grammar) -> Result<(&'static str, Vec<Expr>)>;
        let span = self.span();
        let rule = self.choose::<Rule, 5>([
            ("extract (", Self::extract),
            ("position (", Self::position),
            ("substring (", Self::substring),
            ("overlay (", Self::overlay),
            ("trim (", Self::trim),
        ]);
        let Some(rule) = rule else { return self.sql_json_call() };
        let (name, arguments) = rule(self)?;
        self.expect(")")?;
        Ok(Some(call(name, span, arguments)))
    }

    fn extract(&mut self) -> Result<(&'static str, Vec<Expr>)> {
        let field = self.name_or_string()?;
        self.expect("from")?;
        let field = Expr::Value(Value::SingleQuotedString(field.value.to_lowercase()).with_span(field.span));
        Ok(("extract", vec![field, self.expression()?]))
    }

    fn position(&mut self) -> Result<(&'static str, Vec<Expr>)> {
        let part = self.operand(Precedence::Predicate)?;
        self.expect("in")?;
        Ok(("position", vec![self.expression()?, part]))
    }

    fn substring(&mut self) -> Result<(&'static str, Vec<Expr>)> {
        let text = self.expression()?;
        if let Some(pattern) = self.after("similar", |grammar| grammar.operand(Precedence::Predicate))? {
            self.expect("escape")?;
            return Ok(("substring", vec![text, pattern, self.expression()?]));
        }
        if let Some(others) = self.after(",", |grammar| grammar.list(Self::expression))? {
            return Ok(("substring", [vec![text], others].concat()));
        }
        let mut start = self.after("from", Self::expression)?;
        let length = self.after("for", Self::expression)?;
        if start.is_none() && length.is_some() {
            let first = || Expr::value(Value::Number("1".to_owned(), false));
            start = Some(self.after("from", Self::expression)?.unwrap_or_else(first));
        }
        Ok(("substring", [Some(text), start, length].into_iter().flatten().collect()))
    }

    fn overlay(&mut self) -> Result<(&'static str, Vec<Expr>)> {
        let mut arguments = self.list(Self::expression)?;
        if let Some(replacement) = self.after("placing", Self::expression)? {
            self.expect("from")?;
            arguments.extend([replacement, self.expression()?]);
            arguments.extend(self.after("for", Self::expression)?);
        }
        Ok(("overlay", arguments))
    }

    fn trim(&mut self) -> Result<(&'static str, Vec<Expr>)> {
        let name = self.choose([("leading", "ltrim"), ("trailing", "rtrim"), ("both", "btrim")]);
        let first = if self.at("from") { Vec::new() } else { self.list(Self::expression)? };
        let mut arguments = self.after("from", |grammar| grammar.list(Self::expression))?.unwrap_or_default();
        arguments.extend(first);
        Ok((name.unwrap_or("btrim"), arguments))
    }

    pub fn window(&mut self) -> Result<ast::WindowSpec> {
        self.expect("(")?;
        let has_name = self.at_name(0) && !self.at_one_of(0, "partition rows range groups");
        let window_name = has_name.then(|| self.name()).transpose()?;
        let mut partition_by =
            self.after("partition by", |grammar| grammar.keys(Self::expression))?.unwrap_or_default();
        let order_by = if self.at("order") { self.order_by()? } else { Vec::new() };
        let units = self.choose([
            ("rows", WindowFrameUnits::Rows),
            ("range", WindowFrameUnits::Range),
            ("groups", WindowFrameUnits::Groups),
        ]);
        let window_frame = units.map(|units| self.frame(units)).transpose()?;
        if window_frame.is_some() {
            self.refuse_in_trino("exclude")?;
            let exclusion = self.choose([
                ("exclude current row", Some(Modifier::ExcludeCurrentRow)),
                ("exclude group", Some(Modifier::ExcludeGroup)),
                ("exclude ties", Some(Modifier::ExcludeTies)),
                ("exclude no others", None),
            ]);
            partition_by.extend(exclusion.flatten().map(Modifier::alone));
        }
        self.expect(")")?;
        Ok(ast::WindowSpec { window_name, partition_by, order_by, window_frame })
    }

    fn frame(&mut self, units: WindowFrameUnits) -> Result<ast::WindowFrame> {
        let has_end = self.eat("between");
        let start_bound = self.frame_bound()?;
        let end_bound = has_end.then(|| self.expect("and").and_then(|()| self.frame_bound())).transpose()?;
        Ok(ast::WindowFrame { units, start_bound, end_bound })
    }

    fn frame_bound(&mut self) -> Result<WindowFrameBound> {
        if self.eat("current row") {
            return Ok(WindowFrameBound::CurrentRow);
        }
        let is_unbounded = self.at("unbounded") && matches!(self.peek(1), Token::Word(_));
        let offset =
            if is_unbounded { self.label().map(|_| None)? } else { Some(Box::new(self.expression()?)) };
        if self.eat("preceding") {
            return Ok(WindowFrameBound::Preceding(offset));
        }
        self.expect("following")?;
        Ok(WindowFrameBound::Following(offset))
    }
}
