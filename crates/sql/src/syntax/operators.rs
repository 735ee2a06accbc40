//! Operators and predicates, parsed by precedence climbing with PostgreSQL's table of precedences.

use crossdock_protocol::Result;
use sqlparser::ast::{BinaryOperator, CastKind, Expr, UnaryOperator, Value};
use sqlparser::tokenizer::Token;

use super::calls::call;
use super::grammar::{Grammar, spelling};
use super::modifiers::Modifier;
use super::unbracketed;

/// From the loosest to the tightest.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Precedence {
    Lowest,
    Or,
    And,
    Not,
    Is,
    Comparison,
    /// `BETWEEN`, `IN`, `LIKE` and `SIMILAR TO`.
    Predicate,
    /// Any operator that is not named here, such as `||` and `~`.
    Other,
    Sum,
    Product,
    Power,
    TimeZone,
    Collate,
    Sign,
    Cast,
}

const PREDICATES: &str = "between in like ilike";

impl Grammar {
    pub fn expression(&mut self) -> Result<Expr> {
        self.operand(Precedence::Lowest)
    }

    /// An expression whose operators all bind more tightly than `floor`.
    pub fn operand(&mut self, floor: Precedence) -> Result<Expr> {
        if self.is_trino() {
            let rule = if floor == Precedence::Lowest { Self::trino_expression } else { Self::trino_value };
            return self.in_a_query(rule).map(|value| self.in_own_dialect(value));
        }
        self.nested(|grammar| {
            let mut left = grammar.prefixed()?;
            while let Some(precedence) = grammar.next_precedence().filter(|&next| next > floor) {
                left = grammar.infix(Box::new(left), precedence)?;
            }
            Ok(left)
        })
    }

    fn prefixed(&mut self) -> Result<Expr> {
        let span = self.span();
        let (op, precedence) = match self.peek(0) {
            Token::Minus => (UnaryOperator::Minus, Precedence::Sign),
            Token::Plus => (UnaryOperator::Plus, Precedence::Sign),
            Token::CustomBinaryOperator(symbol) => match symbol.as_str() {
                "~" => (UnaryOperator::BitwiseNot, Precedence::Other),
                "@" => (UnaryOperator::PGAbs, Precedence::Other),
                "|/" => (UnaryOperator::PGSquareRoot, Precedence::Other),
                "||/" => (UnaryOperator::PGCubeRoot, Precedence::Other),
                "^" | "?" => return Err(self.expected("an expression")),
                _ => return Err(self.unsupported(&format!("the prefix operator {symbol}"))),
            },
            _ if self.at("not") => (UnaryOperator::Not, Precedence::Not),
            _ => return self.primary(),
        };
        self.advance();
        let operand = self.operand(precedence)?;
        // The sign is part of a number, so `-2147483648` is an integer, and `ORDER BY -1` names a position.
        if let (UnaryOperator::Minus, Expr::Value(literal)) = (op, unbracketed(&operand))
            && let Value::Number(digits, _) = &literal.value
        {
            let negated = digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), str::to_owned);
            return Ok(Expr::Value(Value::Number(negated, false).with_span(span)));
        }
        Ok(Expr::UnaryOp { op, expr: Box::new(operand) })
    }

    fn next_precedence(&self) -> Option<Precedence> {
        Some(match self.peek(0) {
            Token::DoubleColon => Precedence::Cast,
            Token::Mul | Token::Div | Token::Mod => Precedence::Product,
            Token::Plus | Token::Minus => Precedence::Sum,
            Token::Eq | Token::Neq | Token::Lt | Token::Gt | Token::LtEq | Token::GtEq => {
                Precedence::Comparison
            }
            Token::CustomBinaryOperator(symbol) if symbol == "^" => Precedence::Power,
            Token::CustomBinaryOperator(_) => Precedence::Other,
            Token::Word(_) if self.at("or") => Precedence::Or,
            Token::Word(_) if self.at("and") => Precedence::And,
            Token::Word(_) if self.at_one_of(0, "is isnull notnull") => Precedence::Is,
            Token::Word(_) if self.at_one_of(usize::from(self.at("not")), PREDICATES) => {
                Precedence::Predicate
            }
            Token::Word(_) if self.at("similar to") || self.at("not similar") => Precedence::Predicate,
            Token::Word(_) if self.at("operator (") => Precedence::Other,
            Token::Word(_) if self.at("at time zone") => Precedence::TimeZone,
            Token::Word(_) if self.at("collate") => Precedence::Collate,
            Token::Word(_) if self.at("overlaps") => Precedence::Cast,
            _ => return None,
        })
    }

    fn infix(&mut self, left: Box<Expr>, precedence: Precedence) -> Result<Expr> {
        let span = self.span();
        if self.eat("::") {
            let data_type = self.type_name()?;
            return Ok(Expr::Cast { kind: CastKind::DoubleColon, expr: left, data_type, format: None });
        }
        if self.eat("collate") {
            return Ok(Expr::Collate { expr: left, collation: self.qualified_name()? });
        }
        if self.eat("at time zone") {
            return Ok(call("timezone", span, vec![self.operand(precedence)?, *left]));
        }
        match precedence {
            Precedence::Is => self.is_test(left),
            Precedence::Predicate => self.predicate(left),
            _ if self.eat("operator (") => {
                self.eat("pg_catalog .");
                let op = self.binary_operator()?;
                self.expect(")")?;
                // The brackets keep its precedence if the tree is printed with the plain operator.
                Ok(Expr::Nested(Box::new(self.right_side(left, op, precedence)?)))
            }
            _ => {
                let op = self.binary_operator()?;
                self.right_side(left, op, precedence)
            }
        }
    }

    fn binary_operator(&mut self) -> Result<BinaryOperator> {
        use BinaryOperator::*;
        let symbol = spelling(self.peek(0)).ok_or_else(|| self.expected("an operator"))?;
        let operator = match symbol.to_ascii_lowercase().as_str() {
            "or" => Or,
            "and" => And,
            "overlaps" => Overlaps,
            "=" => Eq,
            "<>" => NotEq,
            "<" => Lt,
            ">" => Gt,
            "<=" => LtEq,
            ">=" => GtEq,
            "+" => Plus,
            "-" => Minus,
            "*" => Multiply,
            "/" => Divide,
            "%" => Modulo,
            "^" => PGExp,
            "||" => StringConcat,
            "&" => BitwiseAnd,
            "|" => BitwiseOr,
            "#" => PGBitwiseXor,
            "<<" => PGBitwiseShiftLeft,
            ">>" => PGBitwiseShiftRight,
            "~" => PGRegexMatch,
            "~*" => PGRegexIMatch,
            "!~" => PGRegexNotMatch,
            "!~*" => PGRegexNotIMatch,
            "~~" => PGLikeMatch,
            "~~*" => PGILikeMatch,
            "!~~" => PGNotLikeMatch,
            "!~~*" => PGNotILikeMatch,
            other => Custom(other.to_owned()),
        };
        self.advance();
        Ok(operator)
    }

    /// What follows an operator: an operand, or `ANY` or `ALL` of an array or a subquery.
    fn right_side(&mut self, left: Box<Expr>, op: BinaryOperator, precedence: Precedence) -> Result<Expr> {
        if precedence > Precedence::And && self.at_quantifier() {
            return self.quantified(left, op);
        }
        let right = Box::new(self.operand(precedence)?);
        self.check_not_chained(precedence)?;
        Ok(Expr::BinaryOp { left, op, right })
    }

    /// `a < b < c` means nothing, and nor does `a LIKE b LIKE c`.
    fn check_not_chained(&self, precedence: Precedence) -> Result<()> {
        let is_associative = !matches!(precedence, Precedence::Comparison | Precedence::Predicate);
        if is_associative || self.next_precedence() != Some(precedence) {
            return Ok(());
        }
        Err(self.expected("brackets around one of the two comparisons"))
    }

    fn at_quantifier(&self) -> bool {
        self.at_one_of(0, "any some all")
    }

    pub(super) fn quantified(&mut self, left: Box<Expr>, compare_op: BinaryOperator) -> Result<Expr> {
        let is_all = self.at("all");
        self.advance();
        let right = Box::new(match self.at_subquery(0) {
            true => Expr::Subquery(self.subquery()?),
            false => self.bracketed(Self::expression)?,
        });
        Ok(match is_all {
            true => Expr::AllOp { left, compare_op, right },
            false => Expr::AnyOp { left, compare_op, right, is_some: false },
        })
    }

    fn is_test(&mut self, value: Box<Expr>) -> Result<Expr> {
        type Test = fn(Box<Expr>) -> Expr;
        let test = self.choose::<Test, 10>([
            ("is null", Expr::IsNull),
            ("isnull", Expr::IsNull),
            ("is not null", Expr::IsNotNull),
            ("notnull", Expr::IsNotNull),
            ("is true", Expr::IsTrue),
            ("is not true", Expr::IsNotTrue),
            ("is false", Expr::IsFalse),
            ("is not false", Expr::IsNotFalse),
            ("is unknown", Expr::IsUnknown),
            ("is not unknown", Expr::IsNotUnknown),
        ]);
        if let Some(test) = test {
            return Ok(test(value));
        }
        self.expect("is")?;
        let negated = self.eat("not");
        if self.at_one_of(0, "document normalized nfc nfd nfkc nfkd json of") {
            return Err(self.unsupported(&format!("IS {}", self.peek(0))));
        }
        self.expect("distinct from")?;
        let other = Box::new(self.operand(Precedence::Is)?);
        Ok(if negated { Expr::IsNotDistinctFrom(value, other) } else { Expr::IsDistinctFrom(value, other) })
    }

    fn predicate(&mut self, expr: Box<Expr>) -> Result<Expr> {
        let negated = self.eat("not");
        if self.eat("in") {
            return Ok(match self.at_subquery(0) {
                true => Expr::InSubquery { expr, subquery: self.subquery()?, negated },
                false => Expr::InList { expr, list: self.bracketed_list(Self::expression)?, negated },
            });
        }
        if self.eat("between") {
            let is_symmetric = self.choose([("symmetric", true), ("asymmetric", false)]) == Some(true);
            let low = self.operand(Precedence::Not)?;
            let low = Box::new(if is_symmetric { Modifier::Symmetric.on(low) } else { low });
            self.expect("and")?;
            let high = Box::new(self.operand(Precedence::Predicate)?);
            self.check_not_chained(Precedence::Predicate)?;
            return Ok(Expr::Between { expr, negated, low, high });
        }
        self.pattern_test(expr, negated)
    }

    fn pattern_test(&mut self, expr: Box<Expr>, negated: bool) -> Result<Expr> {
        let ignores_case = self.choose([("like", false), ("ilike", true)]);
        match ignores_case {
            Some(ignores_case) if self.at_quantifier() => {
                let operator = match (negated, ignores_case) {
                    (false, false) => BinaryOperator::PGLikeMatch,
                    (false, true) => BinaryOperator::PGILikeMatch,
                    (true, false) => BinaryOperator::PGNotLikeMatch,
                    (true, true) => BinaryOperator::PGNotILikeMatch,
                };
                return self.quantified(expr, operator);
            }
            Some(_) => {}
            None => self.expect("similar to")?,
        }
        let pattern = Box::new(self.operand(Precedence::Predicate)?);
        let escape_char =
            self.after("escape", |grammar| grammar.operand(Precedence::Predicate))?.map(Box::new);
        self.check_not_chained(Precedence::Predicate)?;
        Ok(match ignores_case {
            Some(false) => Expr::Like { negated, any: false, expr, pattern, escape_char },
            Some(true) => Expr::ILike { negated, any: false, expr, pattern, escape_char },
            None => Expr::SimilarTo { negated, expr, pattern, escape_char },
        })
    }

    /// The literal that comes next, if one does.
    pub fn literal(&mut self) -> Option<Expr> {
        let value = match self.peek(0) {
            Token::Number(digits, _) => Value::Number(digits.clone(), false),
            Token::SingleQuotedString(text) => Value::SingleQuotedString(text.clone()),
            Token::Word(_) if self.at("null") => Value::Null,
            Token::Word(_) if self.at_one_of(0, "true false") => Value::Boolean(self.at("true")),
            _ => return None,
        };
        let literal = Expr::Value(value.with_span(self.span()));
        self.advance();
        Some(literal)
    }
}
