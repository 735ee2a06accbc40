//! Trino's functions that have a syntax of their own, and those that a query defines by `WITH FUNCTION`.

use crossdock_protocol::{ErrorKind, Result};
use sqlparser::ast::{self, CastKind, DataType, Expr, Ident, Value};

use crate::syntax::calls::call;
use crate::syntax::grammar::{Grammar, InlineFunction};

const ROUTINE_OPTIONS: &str =
    "language sql, deterministic, not deterministic, called on null input, security invoker";

type Parts = (String, Vec<Expr>);

fn text(value: &str) -> Expr {
    Expr::value(Value::SingleQuotedString(value.to_owned()))
}

fn cast(value: Expr, kind: CastKind, data_type: DataType) -> Expr {
    Expr::Cast { kind, expr: Box::new(value), data_type, format: None }
}

/// In Trino's dialect, this kind of cast allows only what Trino does by itself.
fn coerced(value: Expr, data_type: &DataType) -> Expr {
    cast(value, CastKind::DoubleColon, data_type.clone())
}

impl Grammar {
    /// `None`, with nothing read, unless a function with a syntax of its own comes next.
    pub(super) fn trino_special_call(&mut self) -> Result<Option<Expr>> {
        if self.at("listagg (") {
            return self.listagg().map(Some);
        }
        let span = self.span();
        let rule = self.choose::<fn(&mut Self) -> Result<Parts>, 10>([
            ("extract (", Self::trino_extract),
            ("position (", Self::trino_position),
            ("substring (", Self::trino_substring),
            ("trim (", Self::trino_trim),
            ("normalize (", Self::normalize),
            ("json_exists (", Self::json_exists),
            ("json_value (", Self::json_value),
            ("json_query (", Self::json_query),
            ("json_object (", Self::json_object),
            ("json_array (", Self::json_array),
        ]);
        let Some(rule) = rule else { return Ok(None) };
        let (name, arguments) = rule(self)?;
        self.expect(")")?;
        Ok(Some(call(&name, span, arguments)))
    }

    fn trino_extract(&mut self) -> Result<Parts> {
        const FIELDS: &str = "year quarter month week day day_of_month day_of_week dow day_of_year doy year_of_week yow \
            hour minute second timezone_hour timezone_minute";
        if !self.at_one_of(0, FIELDS) {
            return Err(self.expected("a field such as YEAR or DAY_OF_WEEK"));
        }
        let field = self.label()?.value;
        self.expect("from")?;
        Ok((field, vec![self.trino_value()?]))
    }

    fn trino_position(&mut self) -> Result<Parts> {
        let part = self.trino_value()?;
        self.expect("in")?;
        Ok(("strpos".into(), vec![self.trino_value()?, part]))
    }

    fn trino_substring(&mut self) -> Result<Parts> {
        let mut arguments = self.list(Self::expression)?;
        if arguments.len() == 1 {
            self.expect("from")?;
            arguments.push(self.trino_value()?);
            arguments.extend(self.after("for", Self::trino_value)?);
        }
        Ok(("substring".into(), arguments))
    }

    fn trino_trim(&mut self) -> Result<Parts> {
        let is_side = !self.at_one_of(1, ") ,");
        let side =
            is_side.then(|| self.choose([("leading", "ltrim"), ("trailing", "rtrim"), ("both", "trim")]));
        let first = if self.at("from") { Vec::new() } else { self.list(Self::trino_value)? };
        let source = self.after("from", Self::trino_value)?;
        Ok((side.flatten().unwrap_or("trim").into(), source.into_iter().chain(first).collect()))
    }

    fn normalize(&mut self) -> Result<Parts> {
        let value = self.trino_value()?;
        let form = self.after(",", Self::label)?.map_or("nfc".to_owned(), |form| form.value);
        Ok(("normalize".into(), vec![value, text(&form)]))
    }

    /// A result here is never cut short, so only the default of `ON OVERFLOW` is taken.
    fn listagg(&mut self) -> Result<Expr> {
        let name = self.label()?;
        self.expect("(")?;
        let quantifier = self
            .choose([("distinct", ast::DuplicateTreatment::Distinct), ("all", ast::DuplicateTreatment::All)]);
        let value = self.expression()?;
        let separator = self.after(",", Self::expression)?.unwrap_or(text(""));
        self.refuse("on overflow truncate", "ON OVERFLOW TRUNCATE")?;
        self.eat("on overflow error");
        self.expect(") within group")?;
        let order = self.bracketed(Self::order_by)?;
        let mut listagg = call("listagg", name.span, vec![value, separator]);
        if let Expr::Function(function) = &mut listagg {
            if let ast::FunctionArguments::List(list) = &mut function.args {
                list.duplicate_treatment = quantifier;
                list.clauses.push(ast::FunctionArgumentClause::OrderBy(order));
            }
            self.clauses_of_call(function)?;
        }
        Ok(listagg)
    }

    /// The text of a value as JSON. With `FORMAT JSON`, or from another of these functions, it is that already.
    fn json_text(&mut self) -> Result<Expr> {
        let (span, is_built) = (self.span(), self.at_one_of(0, "json_object json_array json_query"));
        let value = self.expression()?;
        let is_json = self.eat("format json") || is_built && matches!(value, Expr::Function(_));
        Ok(call(if is_json { "$json_as_given" } else { "$json_of" }, span, vec![value]))
    }

    /// The input, the path and an object of the path's variables.
    fn json_search(&mut self) -> Result<Vec<Expr>> {
        let (span, input) = (self.span(), self.expression()?);
        self.eat("format json");
        self.expect(",")?;
        let path = self
            .at_string(0)
            .then(|| self.literal())
            .flatten()
            .ok_or_else(|| self.expected("a JSON path"))?;
        let variable = |grammar: &mut Self| {
            let value = call("coalesce", span, vec![grammar.json_text()?, text("null")]);
            grammar.expect("as")?;
            // Here Trino folds a name to upper case, unless it is quoted.
            let is_bare = crate::syntax::grammar::spelling(grammar.peek(0)).is_some();
            let name = grammar.name_as_written()?;
            Ok([text(&if is_bare { name.to_uppercase() } else { name }), value])
        };
        let variables = self.after("passing", |grammar| grammar.list(variable))?.unwrap_or_default();
        Ok(vec![input, path, call("$json_object", span, variables.concat())])
    }

    fn json_exists(&mut self) -> Result<Parts> {
        let mut arguments = self.json_search()?;
        let on_error = ["true", "false", "unknown", "error"]
            .into_iter()
            .find(|word| self.eat(&format!("{word} on error")));
        arguments.push(text(on_error.unwrap_or("false")));
        Ok(("$json_exists".into(), arguments))
    }

    fn json_value(&mut self) -> Result<Parts> {
        let mut arguments = self.json_search()?;
        let result = self.after("returning", Self::trino_type)?.unwrap_or(DataType::Varchar(None));
        let null = Expr::value(Value::Null);
        // For `ON EMPTY` and `ON ERROR`: whether to fail, and else the value to give.
        let mut behaviours = [(); 2].map(|()| (false, null.clone()));
        while self.at_one_of(0, "error null default") {
            let fails = self.eat("error");
            let default =
                if fails || self.eat("null") { None } else { self.after("default", Self::expression)? };
            let case = self
                .choose([("on empty", 0), ("on error", 1)])
                .ok_or_else(|| self.expected("ON EMPTY or ON ERROR"))?;
            behaviours[case] = (fails, default.unwrap_or(null.clone()));
        }
        for (fails, default) in behaviours {
            arguments.extend([Expr::value(Value::Boolean(fails)), coerced(default, &result)]);
        }
        Ok(("$json_value".into(), arguments))
    }

    fn json_query(&mut self) -> Result<Parts> {
        let mut arguments = self.json_search()?;
        self.returning_text()?;
        let wrapper = self.choose([
            ("without", "none"),
            ("with conditional", "conditional"),
            ("with unconditional", "always"),
            ("with", "always"),
        ]);
        if wrapper.is_some() {
            self.eat("array");
            self.expect("wrapper")?;
        }
        let omits_quotes = self.choose([("keep quotes", false), ("omit quotes", true)]);
        if omits_quotes.is_some() {
            self.eat("on scalar string");
        }
        arguments.extend([
            text(wrapper.unwrap_or("none")),
            Expr::value(Value::Boolean(omits_quotes == Some(true))),
        ]);
        for case in ["empty", "error"] {
            let behaviours =
                [("error", "error"), ("null", "null"), ("empty array", "[]"), ("empty object", "{}")];
            let chosen = behaviours.into_iter().find(|(words, _)| self.eat(&format!("{words} on {case}")));
            arguments.push(text(chosen.map_or("null", |(_, behaviour)| behaviour)));
        }
        Ok(("$json_query".into(), arguments))
    }

    fn returning_text(&mut self) -> Result<()> {
        if self.eat("returning") {
            if self.trino_type()? != DataType::Varchar(None) {
                return Err(self.unsupported("RETURNING another type than varchar here"));
            }
            self.eat("format json");
        }
        Ok(())
    }

    /// What follows the members of an object or an array. A member that is still null afterwards is left out.
    fn with_nulls(
        &mut self,
        values: &mut dyn Iterator<Item = &mut Expr>,
        keeps_by_default: bool,
    ) -> Result<()> {
        if self.choose([("null on null", true), ("absent on null", false)]).unwrap_or(keeps_by_default) {
            for value in values {
                *value =
                    call("coalesce", self.span(), vec![std::mem::replace(value, text("")), text("null")]);
            }
        }
        if self.eat("with unique") || self.eat("without unique") {
            self.eat("keys");
        }
        self.returning_text()
    }

    fn json_object(&mut self) -> Result<Parts> {
        let member = |grammar: &mut Self| {
            if !grammar.at_one_of(1, ": value") {
                grammar.eat("key");
            }
            let key = coerced(grammar.expression()?, &DataType::Varchar(None));
            grammar.choose([(":", ()), ("value", ())]).ok_or_else(|| grammar.expected("VALUE or a colon"))?;
            Ok([key, grammar.json_text()?])
        };
        let mut members = if self.at(")") { Vec::new() } else { self.list(member)? };
        self.with_nulls(&mut members.iter_mut().map(|[_, value]| value), true)?;
        Ok(("$json_object".into(), members.concat()))
    }

    fn json_array(&mut self) -> Result<Parts> {
        let mut elements = if self.at(")") { Vec::new() } else { self.list(Self::json_text)? };
        self.with_nulls(&mut elements.iter_mut(), false)?;
        Ok(("$json_array".into(), vec![Expr::Array(ast::Array { elem: elements, named: true })]))
    }

    /// Everything after a function's name.
    pub(super) fn trino_call(&mut self, name: Vec<Ident>) -> Result<Expr> {
        let span = name[0].span;
        let inline =
            self.inline_functions.iter().rposition(|known| name.len() == 1 && known.name == name[0].value);
        if inline.is_none() && name[0].value.starts_with('$') {
            return Err(self.unsupported(&format!("function {}", name[0].value)));
        }
        let Some(inline) = inline else { return self.call(name.into()).map(Expr::Function) };
        self.expect("(")?;
        let arguments = self.list_until(")", Self::expression)?;
        self.count_copied(self.inline_functions[inline].tokens)?;
        let InlineFunction { name, parameter_types, lambda, .. } = &self.inline_functions[inline];
        if arguments.len() != parameter_types.len() {
            let message = format!("function {name} takes {} arguments", parameter_types.len());
            return Err(self.locate(ErrorKind::UndefinedFunction.with(message)));
        }
        let arguments =
            arguments.into_iter().zip(parameter_types).map(|(value, data_type)| coerced(value, data_type));
        Ok(call("$apply", span, [lambda.clone()].into_iter().chain(arguments).collect()))
    }

    /// `WITH FUNCTION`, if that comes next. Its functions are known for the rest of the statement.
    pub fn define_inline_functions(&mut self) -> Result<()> {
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
        let parameters = self.list_until(")", |grammar| Ok((grammar.name()?, grammar.trino_type()?)))?;
        let (names, parameter_types): (Vec<_>, Vec<_>) = parameters.into_iter().unzip();
        self.expect("returns")?;
        let result = self.trino_type()?;
        let mut is_strict = false;
        while !self.at("return") {
            self.refuse("begin", "a function whose body is not one RETURN")?;
            self.refuse("security definer", "SECURITY DEFINER in a function")?;
            if self.eat("returns null on null input") {
                is_strict = true;
            } else if self.eat("comment") {
                self.text()?;
            } else if !ROUTINE_OPTIONS.split(", ").any(|option| self.eat(option)) {
                return Err(self.expected("RETURN"));
            }
        }
        self.advance();
        let mut body = coerced(self.trino_expression()?, &result);
        for name in names.iter().filter(|_| is_strict) {
            body =
                call("if", name.span, vec![Expr::IsNotNull(Box::new(Expr::Identifier(name.clone()))), body]);
        }
        let params = names.into_iter().map(|name| ast::LambdaFunctionParameter { name, data_type: None });
        let params = ast::OneOrManyWithParens::Many(params.collect());
        let lambda = Expr::Lambda(ast::LambdaFunction {
            params,
            body: Box::new(body),
            syntax: ast::LambdaSyntax::Arrow,
        });
        let tokens = self.tokens_so_far() - first;
        Ok(InlineFunction { name, parameter_types, result, lambda, tokens })
    }
}
