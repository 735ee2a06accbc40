//! The expressions that need no operator: literals, names, brackets, `CASE`, `CAST` and `ARRAY`.

use crossdock_protocol::Result;
use sqlparser::ast::{
    self, AccessExpr, ArrayElemTypeDef, CastKind, DataType, DateTimeField, Expr, FunctionArguments,
    Subscript, Value,
};
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::calls::function;
use super::grammar::{Grammar, spelling};
use super::operators::Precedence;
use crossdock_expression::keywords;

const SESSION_VALUES: &str = "current_catalog current_date current_role current_schema current_time \
    current_timestamp current_user localtime localtimestamp session_user user";
const INTERVAL_UNITS: &str = "year month day hour minute second week quarter millisecond microsecond \
    years months days hours minutes seconds weeks milliseconds microseconds";
const MAX_DIMENSIONS: usize = 6;

impl Grammar {
    pub fn primary(&mut self) -> Result<Expr> {
        if let Some(literal) = self.literal() {
            return Ok(literal);
        }
        let root = match self.peek(0) {
            Token::Placeholder(name) => {
                let parameter = Expr::Value(Value::Placeholder(name.clone()).with_span(self.span()));
                self.advance();
                parameter
            }
            Token::NationalStringLiteral(text) => {
                let value = Value::SingleQuotedString(text.clone()).with_span(self.span());
                self.advance();
                let data_type = ast::DataType::Char(None);
                Expr::TypedString(ast::TypedString { data_type, value, uses_odbc_syntax: false })
            }
            Token::LParen if self.at_subquery(0) => Expr::Subquery(self.subquery()?),
            Token::LParen => {
                let mut values = self.bracketed_list(Self::expression)?;
                if values.len() == 1 { Expr::Nested(Box::new(values.remove(0))) } else { Expr::Tuple(values) }
            }
            Token::LBracket => self.array()?,
            Token::LBrace => self.struct_literal()?,
            Token::Word(_) => self.worded()?,
            _ => return Err(self.expected("an expression")),
        };
        self.accesses(root)
    }

    fn worded(&mut self) -> Result<Expr> {
        if self.at("case") {
            return self.case();
        }
        if let Some(kind) = self.choose([("cast (", CastKind::Cast), ("try_cast (", CastKind::TryCast)]) {
            let expr = Box::new(self.expression()?);
            self.expect("as")?;
            let data_type = self.type_name()?;
            self.expect(")")?;
            return Ok(Expr::Cast { kind, expr, data_type, format: None });
        }
        if self.at("exists (") {
            self.advance();
            return Ok(Expr::Exists { subquery: self.subquery()?, negated: false });
        }
        if self.at("array (") {
            let name = vec![self.label()?].into();
            return Ok(Expr::Function(function(name, FunctionArguments::Subquery(self.subquery()?))));
        }
        if self.eat("array") {
            return self.array();
        }
        if self.at_interval() {
            return self.interval();
        }
        if self.at_typed_literal() {
            let data_type = self.type_name()?;
            let Some(Expr::Value(value)) = self.literal() else { return Err(self.expected("a string")) };
            return Ok(Expr::TypedString(ast::TypedString { data_type, value, uses_odbc_syntax: false }));
        }
        self.refuse("collation for", "COLLATION FOR")?;
        self.refuse("variadic", "VARIADIC")?;
        match self.special_call()? {
            Some(call) => Ok(call),
            None => self.named(),
        }
    }

    /// A column, all of a table's columns, or a call.
    fn named(&mut self) -> Result<Expr> {
        let is_call = self.at_offset(1, "(");
        if self.at_one_of(0, SESSION_VALUES) && !is_call {
            return Ok(Expr::Function(function(vec![self.label()?].into(), FunctionArguments::None)));
        }
        let names_function = self.at_one_of(0, SESSION_VALUES)
            || spelling(self.peek(0)).is_some_and(keywords::is_function_name);
        if !(self.at_name(0) || is_call && names_function) {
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
            _ if self.at("(") => Expr::Function(self.call(parts.into())?),
            1 => Expr::Identifier(parts.remove(0)),
            _ => Expr::CompoundIdentifier(parts),
        })
    }

    /// The subscripts and fields that follow `root`.
    fn accesses(&mut self, root: Expr) -> Result<Expr> {
        let mut access_chain = Vec::new();
        while self.at_one_of(0, "[ .") {
            self.refuse(". *", "expanding a value with .*")?;
            access_chain.push(match self.after(".", Self::label)? {
                Some(field) => AccessExpr::Dot(Expr::Identifier(field)),
                None => AccessExpr::Subscript(self.subscript()?),
            });
        }
        Ok(match access_chain.is_empty() {
            true => root,
            false => Expr::CompoundFieldAccess { root: Box::new(root), access_chain },
        })
    }

    fn subscript(&mut self) -> Result<Subscript> {
        self.expect("[")?;
        let subscript = match (!self.at(":")).then(|| self.expression()).transpose()? {
            Some(index) if !self.at(":") => Subscript::Index { index },
            lower_bound => {
                self.expect(":")?;
                let upper_bound = (!self.at("]")).then(|| self.expression()).transpose()?;
                Subscript::Slice { lower_bound, upper_bound, stride: None }
            }
        };
        self.expect("]")?;
        Ok(subscript)
    }

    fn array(&mut self) -> Result<Expr> {
        self.expect("[")?;
        Ok(Expr::Array(ast::Array { elem: self.list_until("]", Self::expression)?, named: true }))
    }

    /// `{'city': 'Kiel', zip: 24103}`, as in DuckDB.
    fn struct_literal(&mut self) -> Result<Expr> {
        self.expect("{")?;
        let fields = self.list(|grammar| {
            let key = grammar.name_or_string()?;
            grammar.expect(":")?;
            Ok(ast::DictionaryField { key, value: Box::new(grammar.expression()?) })
        })?;
        self.expect("}")?;
        Ok(Expr::Dictionary(fields))
    }

    pub fn name_or_string(&mut self) -> Result<ast::Ident> {
        let Token::SingleQuotedString(text) = self.peek(0) else { return self.label() };
        let name = ast::Ident::with_quote_and_span('"', self.span(), text);
        self.advance();
        Ok(name)
    }

    pub(super) fn case(&mut self) -> Result<Expr> {
        let case_token = self.attached();
        self.expect("case")?;
        let operand = (!self.at("when")).then(|| self.expression()).transpose()?.map(Box::new);
        let mut conditions = Vec::new();
        while conditions.is_empty() || self.at("when") {
            self.expect("when")?;
            let condition = self.expression()?;
            self.expect("then")?;
            conditions.push(ast::CaseWhen { condition, result: self.expression()? });
        }
        let else_result = self.after("else", Self::expression)?.map(Box::new);
        let end_token = self.attached();
        self.expect("end")?;
        Ok(Expr::Case { case_token, end_token, operand, conditions, else_result })
    }

    pub(super) fn at_string(&self, ahead: usize) -> bool {
        matches!(self.peek(ahead), Token::SingleQuotedString(_))
    }

    /// Whether a type's name and then a string come next, as in `timestamp(3) with time zone '...'`.
    fn at_typed_literal(&self) -> bool {
        let mut ahead = if self.at_offset(1, ".") { 3 } else { 1 };
        ahead += usize::from(self.at_one_of(ahead, "precision varying"));
        if self.at_offset(ahead, "(") {
            ahead = self.after_bracket(ahead);
        }
        if self.at_one_of(ahead, "with without") && self.at_offset(ahead + 1, "time zone") {
            ahead += 3;
        }
        self.at_name(0) && self.at_string(ahead)
    }

    /// `interval` may also be a column. Other dialects' `INTERVAL 5 DAY` is told from one by its unit.
    fn at_interval(&self) -> bool {
        if !self.at("interval") {
            return false;
        }
        let after_value = match self.peek(1) {
            Token::SingleQuotedString(_) => return true,
            Token::LParen => self.after_bracket(1),
            Token::Minus if matches!(self.peek(2), Token::Number(..)) => 3,
            Token::Number(..) | Token::Placeholder(_) => 2,
            _ if self.at_name(1) => 2,
            _ => return false,
        };
        self.at_one_of(after_value, INTERVAL_UNITS) || self.at_offset(1, "(") && self.at_string(after_value)
    }

    fn interval(&mut self) -> Result<Expr> {
        self.expect("interval")?;
        let has_precision = self.at("(") && self.at_string(self.after_bracket(0));
        let mut digits = if has_precision { self.borrow(Parser::parse_optional_precision)? } else { None };
        let value = Box::new(self.operand(Precedence::Cast)?);
        let leading_field = self.interval_unit()?;
        let last_field = self.after("to", Self::interval_unit)?.flatten();
        if leading_field.is_some() {
            digits = self.borrow(Parser::parse_optional_precision)?;
        }
        let (leading_precision, fractional_seconds_precision) =
            if last_field.is_some() { (None, digits) } else { (digits, None) };
        Ok(Expr::Interval(ast::Interval {
            value,
            leading_field,
            leading_precision,
            last_field,
            fractional_seconds_precision,
        }))
    }

    fn interval_unit(&mut self) -> Result<Option<DateTimeField>> {
        self.at_one_of(0, INTERVAL_UNITS).then(|| self.borrow(Parser::parse_date_time_field)).transpose()
    }

    /// The library reads the names of PostgreSQL's types. `STRUCT(..)` and `MAP(..)` are DuckDB's.
    pub fn type_name(&mut self) -> Result<DataType> {
        if self.is_trino() {
            return self.trino_column_type();
        }
        let mut data_type = if self.eat("struct (") {
            let fields = self.nested(|grammar| grammar.list(Self::struct_field))?;
            self.expect(")")?;
            DataType::Struct(fields, ast::StructBracketKind::Parentheses)
        } else if self.eat("map (") {
            let key = Box::new(self.nested(Self::type_name)?);
            self.expect(",")?;
            let value = Box::new(self.nested(Self::type_name)?);
            self.expect(")")?;
            DataType::Map(key, value, ast::MapBracketKind::Parentheses)
        } else if self.at_name(0) {
            // The library knows what a modifier means only after a bare name.
            if self.at("pg_catalog .") && self.at_one_of(3, "(") {
                self.expect("pg_catalog .")?;
            }
            return self.borrow(Parser::parse_data_type).map(with_usual_name);
        } else {
            return Err(self.expected("a type"));
        };
        for _ in 0..MAX_DIMENSIONS {
            if self.eat("[ ]") {
                data_type = DataType::Array(ArrayElemTypeDef::SquareBracket(Box::new(data_type), None));
            }
        }
        Ok(data_type)
    }

    fn struct_field(&mut self) -> Result<ast::StructField> {
        let field_name = Some(self.label()?);
        Ok(ast::StructField { field_name, field_type: self.type_name()?, options: None })
    }
}

/// `bpchar(n)` is PostgreSQL's own name for `char(n)`.
fn with_usual_name(data_type: DataType) -> DataType {
    match data_type {
        DataType::Array(ArrayElemTypeDef::SquareBracket(element, size)) => {
            DataType::Array(ArrayElemTypeDef::SquareBracket(Box::new(with_usual_name(*element)), size))
        }
        DataType::Custom(ref name, ref modifiers)
            if crate::references::name_parts(name) == ["bpchar"]
                && let [length] = &modifiers[..]
                && let Ok(length) = length.parse() =>
        {
            DataType::Char(Some(ast::CharacterLength::IntegerLength { length, unit: None }))
        }
        other => other,
    }
}
