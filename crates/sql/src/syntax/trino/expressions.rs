//! Trino's operators, literals and other expressions.

use crossdock_protocol::{ErrorKind, Result};
use sqlparser::ast::{
    self, AccessExpr, BinaryOperator, CastKind, Expr, FunctionArguments, Subscript, UnaryOperator, Value,
};
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use crate::syntax::calls::{call, function};
use crate::syntax::grammar::Grammar;
use crate::syntax::modifiers::Modifier;

const SESSION_VALUES: &str = "current_catalog current_date current_path current_role current_schema current_time \
    current_timestamp current_user localtime localtimestamp";
const INTERVAL_UNITS: &str = "year month day hour minute second";

type Rule = fn(&mut Grammar) -> Result<Expr>;

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) }
}

impl Grammar {
    /// An expression that stands outside any query, as in `UPDATE`, has to record its dialect itself.
    pub fn in_own_dialect(&self, value: Expr) -> Expr {
        if self.is_in_a_query() { value } else { Modifier::Trino.on(value) }
    }

    pub fn trino_expression(&mut self) -> Result<Expr> {
        let disjunction = |grammar: &mut Self| grammar.chain([("or", BinaryOperator::Or)], Self::conjunction);
        self.in_a_query(disjunction)
    }

    /// Operands with operators of one precedence between them.
    fn chain<const COUNT: usize>(
        &mut self,
        operators: [(&str, BinaryOperator); COUNT],
        operand: Rule,
    ) -> Result<Expr> {
        let mut left = operand(self)?;
        while let Some(operator) = self.choose(operators.clone()) {
            left = binary(left, operator, operand(self)?);
        }
        Ok(left)
    }

    fn conjunction(&mut self) -> Result<Expr> {
        self.chain([("and", BinaryOperator::And)], Self::negation)
    }

    fn negation(&mut self) -> Result<Expr> {
        match self.after("not", |grammar| grammar.nested(Self::negation))? {
            Some(operand) => Ok(Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(operand) }),
            None => self.trino_predicate(),
        }
    }

    fn trino_predicate(&mut self) -> Result<Expr> {
        use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let expr = Box::new(self.trino_value()?);
        let value = |grammar: &mut Self| grammar.trino_value().map(Box::new);
        if let Some(op) =
            self.choose([("=", Eq), ("<>", NotEq), ("<", Lt), ("<=", LtEq), (">", Gt), (">=", GtEq)])
        {
            if !(self.at_one_of(0, "all any some") && self.at_subquery(1)) {
                return Ok(Expr::BinaryOp { left: expr, op, right: value(self)? });
            }
            return self.quantified(expr, op);
        }
        if self.eat("is") {
            let negated = self.eat("not");
            if self.eat("null") {
                return Ok(if negated { Expr::IsNotNull(expr) } else { Expr::IsNull(expr) });
            }
            self.expect("distinct from")?;
            return Ok((if negated { Expr::IsNotDistinctFrom } else { Expr::IsDistinctFrom })(
                expr,
                value(self)?,
            ));
        }
        let negated = self.at("not") && self.at_one_of(1, "between in like") && self.eat("not");
        Ok(if self.eat("between") {
            let low = value(self)?;
            self.expect("and")?;
            Expr::Between { expr, negated, low, high: value(self)? }
        } else if self.eat("like") {
            let pattern = value(self)?;
            Expr::Like { negated, any: false, expr, pattern, escape_char: self.after("escape", value)? }
        } else if !self.eat("in") {
            *expr
        } else if self.at_subquery(0) {
            Expr::InSubquery { expr, subquery: self.subquery()?, negated }
        } else {
            Expr::InList { expr, list: self.bracketed_list(Self::expression)?, negated }
        })
    }

    /// An expression without a predicate or a logical operator.
    pub fn trino_value(&mut self) -> Result<Expr> {
        use BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus, StringConcat};
        let product: Rule =
            |grammar| grammar.chain([("*", Multiply), ("/", Divide), ("%", Modulo)], Self::signed);
        let sum = |grammar: &mut Self| grammar.chain([("+", Plus), ("-", Minus)], product);
        self.nested(|grammar| {
            let mut left = sum(grammar)?;
            while grammar.eat("||") {
                left = binary(left, StringConcat, sum(grammar)?);
            }
            Ok(left)
        })
    }

    fn signed(&mut self) -> Result<Expr> {
        let span = self.span();
        // The sign is part of a number, so `-2147483648` is an integer.
        if let (Token::Minus, Token::Number(digits, _)) = (self.peek(0), self.peek(1)) {
            let number = Expr::Value(Value::Number(format!("-{digits}"), false).with_span(span));
            self.advance();
            self.advance();
            return Ok(number);
        }
        if let Some(op) = self.choose([("-", UnaryOperator::Minus), ("+", UnaryOperator::Plus)]) {
            return Ok(Expr::UnaryOp { op, expr: Box::new(self.nested(Self::signed)?) });
        }
        let mut value = self.accessed()?;
        while self.eat("at time zone") {
            let zone = if self.at("interval") { self.trino_interval()? } else { self.accessed()? };
            value = call("$at_time_zone", span, vec![value, zone]);
        }
        Ok(value)
    }

    /// A value with the subscripts and fields that follow it.
    fn accessed(&mut self) -> Result<Expr> {
        let root = self.trino_primary()?;
        let mut access_chain = Vec::new();
        while self.at_one_of(0, "[ .") && !self.at(". *") {
            access_chain.push(if self.eat("[") {
                let index = self.trino_value()?;
                self.expect("]")?;
                AccessExpr::Subscript(Subscript::Index { index })
            } else {
                self.advance();
                AccessExpr::Dot(Expr::Identifier(self.label()?))
            });
        }
        Ok(match access_chain.is_empty() {
            true => root,
            false => Expr::CompoundFieldAccess { root: Box::new(root), access_chain },
        })
    }

    fn trino_primary(&mut self) -> Result<Expr> {
        if let Some(literal) = self.literal() {
            return Ok(literal);
        }
        let value = match self.peek(0) {
            Token::Placeholder(name) => Value::Placeholder(name.clone()),
            Token::HexStringLiteral(digits) => Value::HexStringLiteral(digits.clone()),
            Token::LParen | Token::Word(_) if self.at_lambda() => return self.lambda(),
            Token::LParen if self.at_subquery(0) => return self.subquery().map(Expr::Subquery),
            Token::LParen => {
                let mut values = self.bracketed_list(Self::expression)?;
                return Ok(if values.len() == 1 {
                    Expr::Nested(Box::new(values.remove(0)))
                } else {
                    Expr::Tuple(values)
                });
            }
            Token::Word(_) => return self.trino_worded(),
            _ => return Err(self.expected("an expression")),
        };
        let value = Expr::Value(value.with_span(self.span()));
        self.advance();
        Ok(value)
    }

    fn trino_worded(&mut self) -> Result<Expr> {
        if self.at("case") {
            return self.case();
        }
        if let Some(kind) = self.choose([("cast (", CastKind::Cast), ("try_cast (", CastKind::TryCast)]) {
            let expr = Box::new(self.expression()?);
            self.expect("as")?;
            let data_type = self.trino_type()?;
            self.expect(")")?;
            return Ok(Expr::Cast { kind, expr, data_type, format: None });
        }
        if self.eat("exists") {
            return Ok(Expr::Exists { subquery: self.subquery()?, negated: false });
        }
        if self.eat("array [") {
            return Ok(Expr::Array(ast::Array {
                elem: self.list_until("]", Self::expression)?,
                named: true,
            }));
        }
        if self.eat("row (") {
            let fields = self.list(Self::expression)?;
            return self.expect(")").map(|()| Expr::Tuple(fields));
        }
        if self.at("interval") && self.at_string(1 + usize::from(self.at_one_of(1, "+ -"))) {
            return self.trino_interval();
        }
        if self.at_name(0) && self.at_string(1 + usize::from(self.at("double precision"))) {
            let data_type = self.type_of_literal()?;
            let Some(Expr::Value(value)) = self.literal() else { return Err(self.expected("a string")) };
            return Ok(Expr::TypedString(ast::TypedString { data_type, value, uses_odbc_syntax: false }));
        }
        if self.at_one_of(0, SESSION_VALUES) {
            let (span, name) = (self.span(), self.label()?);
            return Ok(match self.at("(") {
                true => call(&name.value, span, vec![self.bracketed(Self::expression)?]),
                false => Expr::Function(function(vec![name].into(), FunctionArguments::None)),
            });
        }
        match self.trino_special_call()? {
            Some(call) => Ok(call),
            None => self.trino_named(),
        }
    }

    /// A column, all of a table's columns, or a call.
    fn trino_named(&mut self) -> Result<Expr> {
        if !self.at_name(0) && !self.at("grouping (") {
            return Err(self.expected("an expression"));
        }
        let mut parts = vec![self.label()?];
        while self.eat(".") {
            let star = self.attached();
            if self.eat("*") {
                return Ok(Expr::QualifiedWildcard(parts.into(), star));
            }
            parts.push(self.label()?);
        }
        Ok(match parts.len() {
            _ if self.at("(") => self.trino_call(parts)?,
            1 => Expr::Identifier(parts.remove(0)),
            _ => Expr::CompoundIdentifier(parts),
        })
    }

    fn trino_interval(&mut self) -> Result<Expr> {
        self.expect("interval")?;
        let is_negative = !self.eat("+") && self.eat("-");
        let value = self.literal().ok_or_else(|| self.expected("a string"))?;
        let unit = |grammar: &mut Self| match grammar.at_one_of(0, INTERVAL_UNITS) {
            true => grammar.borrow(Parser::parse_date_time_field),
            false => Err(grammar
                .locate(ErrorKind::Syntax.with("an interval needs a unit from YEAR to SECOND after it"))),
        };
        let interval = Expr::Interval(ast::Interval {
            value: Box::new(value),
            leading_field: Some(unit(self)?),
            leading_precision: None,
            last_field: self.after("to", unit)?,
            fractional_seconds_precision: None,
        });
        Ok(if is_negative {
            Expr::UnaryOp { op: UnaryOperator::Minus, expr: Box::new(interval) }
        } else {
            interval
        })
    }
}
