//! The functions that `WITH FUNCTION` and `CREATE FUNCTION` define.
//!
//! Each becomes a lambda whose body is one expression, so it cannot loop. `$apply` calls a lambda, which then sees
//! nothing but its parameters. An assignment is such a call of the statements after it.

use crossdock_protocol::{ErrorKind, Result};
use itertools::Itertools;
use sqlparser::ast::helpers::attached_token::AttachedToken;
use sqlparser::ast::{self, DataType, Expr, Ident, Value};
use sqlparser::tokenizer::Span;

use crate::references::has_subquery;
use crate::syntax::calls::call;
use crate::syntax::grammar::{Grammar, InlineFunction};
use crate::syntax::sql_json::coerced;

const OPTIONS: &str =
    "language sql, deterministic, not deterministic, called on null input, security invoker";

/// What the statements of a body may refer to.
struct Frame {
    variables: Vec<(Ident, DataType)>,
    result: DataType,
}

struct Statement {
    action: Action,
    /// How many its text has. A statement after a choice is copied into each branch that comes to it.
    tokens: usize,
}

enum Action {
    Return(Expr),
    /// It declares the variable if that is new.
    Set(Ident, Expr),
    Choose {
        operand: Option<Expr>,
        branches: Vec<(Expr, Vec<Statement>)>,
        otherwise: Vec<Statement>,
    },
}

fn lambda(names: &[Ident], body: Expr) -> Expr {
    let params =
        names.iter().map(|name| ast::LambdaFunctionParameter { name: name.clone(), data_type: None });
    let params = ast::OneOrManyWithParens::Many(params.collect());
    Expr::Lambda(ast::LambdaFunction { params, body: Box::new(body), syntax: ast::LambdaSyntax::Arrow })
}

pub(super) fn applied(lambda: Expr, span: Span, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    call("$apply", span, [lambda].into_iter().chain(arguments).collect())
}

impl Grammar {
    /// `WITH FUNCTION`, if that comes next. Its functions are known for the rest of the statement.
    pub fn define_inline_functions(&mut self) -> Result<()> {
        if self.at("with session") && self.at_one_of(3, "= .") {
            return Err(self.unsupported("WITH SESSION"));
        }
        if !(self.at("with function") && self.at_offset(3, "(")) {
            return Ok(());
        }
        self.advance();
        let define = |grammar: &mut Self| {
            grammar.expect("function")?;
            let name = grammar.name()?.value;
            if grammar.inline_functions.iter().any(|known| known.name == name) {
                return Err(grammar.unsupported("overloading a function"));
            }
            let function = grammar.routine(name)?;
            grammar.inline_functions.push(function);
            Ok(())
        };
        self.list(define).map(drop)
    }

    /// What follows the name of a function that is being defined.
    pub fn routine(&mut self, name: String) -> Result<InlineFunction> {
        let first = self.tokens_so_far();
        self.expect("(")?;
        let variables = self.list_until(")", |grammar| Ok((grammar.name()?, grammar.trino_type()?)))?;
        let (names, parameter_types): (Vec<_>, Vec<_>) = variables.iter().cloned().unzip();
        self.expect("returns")?;
        let mut frame = Frame { variables, result: self.trino_type()? };
        let is_strict = self.options_of_routine()?;
        let statements =
            if self.eat("begin") { self.block(&mut frame)? } else { vec![self.routine_statement(&frame)?] };
        if let Some(name) = frame.variables.iter().map(|(name, _)| &name.value).duplicates().next() {
            return Err(ErrorKind::DuplicateColumn.with(format!("\"{name}\" is declared more than once")));
        }
        if !matches!(statements.last(), Some(Statement { action: Action::Return(_), .. })) {
            return Err(self.locate(ErrorKind::Syntax.with("a function must end with RETURN")));
        }
        let mut body = self.value_of(&statements.iter().collect_vec(), &names)?;
        if has_subquery(&body) {
            return Err(self.unsupported("a subquery in a function's body"));
        }
        for name in names.iter().filter(|_| is_strict) {
            body =
                call("if", name.span, vec![Expr::IsNotNull(Box::new(Expr::Identifier(name.clone()))), body]);
        }
        let tokens = self.tokens_so_far() - first;
        Ok(InlineFunction {
            name,
            parameter_types,
            result: frame.result,
            lambda: lambda(&names, body),
            tokens,
        })
    }

    /// Returns whether a null argument makes the result null.
    fn options_of_routine(&mut self) -> Result<bool> {
        let mut is_strict = false;
        while !self.at_one_of(0, "return begin") {
            self.refuse("security definer", "SECURITY DEFINER in a function")?;
            self.refuse("language python", "LANGUAGE python")?;
            if self.eat("returns null on null input") {
                is_strict = true;
            } else if self.eat("comment") {
                self.text()?;
            } else if !OPTIONS.split(", ").any(|option| self.eat(option)) {
                return Err(self.expected("RETURN or BEGIN"));
            }
        }
        Ok(is_strict)
    }

    /// What follows `BEGIN`.
    fn block(&mut self, frame: &mut Frame) -> Result<Vec<Statement>> {
        let mut statements = Vec::new();
        while self.eat("declare") {
            let (first, names, data_type) =
                (self.tokens_so_far(), self.list(Self::name)?, self.trino_type()?);
            let value = self.after("default", Self::trino_expression)?.unwrap_or(Expr::value(Value::Null));
            self.expect(";")?;
            let tokens = self.tokens_so_far() - first;
            self.count_copied(tokens * names.len())?;
            for name in names {
                frame.variables.push((name.clone(), data_type.clone()));
                statements.push(Statement {
                    action: Action::Set(name, coerced(value.clone(), &data_type)),
                    tokens,
                });
            }
        }
        statements.extend(self.routine_statements(frame)?);
        self.expect("end").map(|()| statements)
    }

    fn routine_statements(&mut self, frame: &Frame) -> Result<Vec<Statement>> {
        let mut statements = Vec::new();
        while !self.at_one_of(0, "end else elseif when") {
            statements.push(self.nested(|grammar| grammar.routine_statement(frame))?);
            self.expect(";")?;
        }
        Ok(statements)
    }

    fn routine_statement(&mut self, frame: &Frame) -> Result<Statement> {
        let first = self.tokens_so_far();
        let action = if self.eat("return") {
            Action::Return(coerced(self.trino_expression()?, &frame.result))
        } else if self.eat("set") {
            let is_next = |(name, _): &&(Ident, _)| matches!(self.peek(0), sqlparser::tokenizer::Token::Word(word) if word.value == name.value);
            let (name, data_type) =
                frame.variables.iter().find(is_next).ok_or_else(|| self.expected("a variable"))?;
            self.advance();
            self.expect("=")?;
            Action::Set(name.clone(), coerced(self.trino_expression()?, data_type))
        } else if self.eat("if") {
            self.choice(frame, None, ["elseif", "end if"])?
        } else if self.eat("case") {
            let operand = (!self.at("when")).then(|| self.trino_expression()).transpose()?;
            self.expect("when")?;
            self.choice(frame, operand, ["when", "end case"])?
        } else if self.at_one_of(0, "while loop repeat begin") || self.at_offset(1, ":") {
            return Err(self.unsupported("a loop or an inner block in a function"));
        } else {
            return Err(self.expected("RETURN, SET, IF or CASE"));
        };
        Ok(Statement { action, tokens: self.tokens_so_far() - first })
    }

    /// From the first condition on. `next` comes before each later one.
    fn choice(&mut self, frame: &Frame, operand: Option<Expr>, [next, end]: [&str; 2]) -> Result<Action> {
        let mut branches = Vec::new();
        while branches.is_empty() || self.eat(next) {
            let condition = self.trino_expression()?;
            self.expect("then")?;
            branches.push((condition, self.routine_statements(frame)?));
        }
        let otherwise = self.after("else", |grammar| grammar.routine_statements(frame))?.unwrap_or_default();
        self.expect(end).map(|()| Action::Choose { operand, branches, otherwise })
    }

    /// What `statements` return, of which the last is a `RETURN`.
    fn value_of(&mut self, statements: &[&Statement], variables: &[Ident]) -> Result<Expr> {
        let (first, rest) = statements.split_first().expect("the last returns");
        self.count_copied(first.tokens + variables.len())?;
        self.nested(|grammar| match &first.action {
            Action::Return(value) => Ok(value.clone()),
            Action::Set(name, value) => {
                let others =
                    variables.iter().filter(|other| other.value != name.value).cloned().collect_vec();
                let names = [std::slice::from_ref(name), &others].concat();
                let arguments = [value.clone()].into_iter().chain(others.into_iter().map(Expr::Identifier));
                Ok(applied(lambda(&names, grammar.value_of(rest, &names)?), name.span, arguments))
            }
            Action::Choose { operand, branches, otherwise } => {
                let mut value_of = |own: &[Statement]| {
                    grammar.value_of(&own.iter().chain(rest.iter().copied()).collect_vec(), variables)
                };
                let branch = |(condition, own): &(Expr, Vec<_>)| {
                    value_of(own).map(|result| ast::CaseWhen { condition: condition.clone(), result })
                };
                Ok(Expr::Case {
                    case_token: AttachedToken::empty(),
                    end_token: AttachedToken::empty(),
                    operand: operand.clone().map(Box::new),
                    conditions: branches.iter().map(branch).try_collect()?,
                    else_result: Some(Box::new(value_of(otherwise)?)),
                })
            }
        })
    }
}
