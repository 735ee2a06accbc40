//! The parser's position among the tokens, and the small steps from which its rules are made.
//!
//! The rules are methods of [`Grammar`], in the files beside this one. They never backtrack. Each takes
//! the words and symbols that it looks for as lower-case text, such as `"group by"` or `"("`.

use std::sync::Arc;

use crossdock_protocol::{Error, ErrorKind, Result};
use sqlparser::ast::helpers::attached_token::AttachedToken;
use sqlparser::ast::{Expr, Ident, ObjectName, Value};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Span, Token, TokenWithSpan, Word};

use super::ByteOffsets;
use super::lexer::SYMBOLS;
use crate::dialect::Dialect;
use crate::limits::{MAX_SELECTED_COLUMNS, too_deep};
use crossdock_expression::keywords;

/// Brackets, subqueries and joins inside each other.
pub const MAX_NESTING: usize = 200;

/// Each call of an inline function has a copy of its body, which may call another twice.
const MAX_COPIED_TOKENS: usize = 20_000;

const RESERVED_IN_TRINO: &str = "alter and as between by case cast constraint create cross cube current_catalog \
    current_date current_path current_role current_schema current_time current_timestamp current_user deallocate delete \
    describe distinct drop else end escape except exists extract false for from full group grouping having in inner \
    insert intersect into is join json_array json_exists json_object json_query json_table json_value left like listagg \
    localtime localtimestamp natural normalize not null on or order outer prepare recursive right rollup select skip \
    table then trim true uescape union unnest using values when where with";

/// A function that a statement defines for itself.
pub struct InlineFunction {
    pub name: String,
    pub parameter_types: Vec<sqlparser::ast::DataType>,
    pub result: sqlparser::ast::DataType,
    pub lambda: Expr,
    /// How large its body is, with those of the functions that it calls.
    pub tokens: usize,
}

pub struct Grammar {
    pub dialect: Dialect,
    pub(super) inline_functions: Vec<InlineFunction>,
    copied_tokens: usize,
    /// Holds the tokens and the position. It also parses the statements that have no query in them.
    pub library: Parser<'static>,
    /// For each opening bracket, the index of the token that closes it.
    closers: Vec<usize>,
    depth: usize,
    open_queries: usize,
    pub(super) offsets: ByteOffsets,
    /// The position of an error at the end of the input.
    end: u32,
}

pub fn library_parser(mut tokens: Vec<TokenWithSpan>) -> Parser<'static> {
    // The library parses the argument of `position` twice, so its time would double with each one that is nested.
    // Our own rules go by a word's spelling, and no statement that we support has the library read this one.
    for token in &mut tokens {
        if let Token::Word(word @ Word { keyword: Keyword::POSITION, .. }) = &mut token.token {
            word.keyword = Keyword::NoKeyword;
        }
    }
    Parser::new(&PostgreSqlDialect {}).with_recursion_limit(MAX_NESTING).with_tokens_with_locations(tokens)
}

/// The text of a symbol, or of a word that is not quoted.
pub fn spelling(token: &Token) -> Option<&str> {
    match token {
        Token::Word(word) => word.quote_style.is_none().then_some(&word.value),
        Token::CustomBinaryOperator(text) => Some(text),
        _ => SYMBOLS.iter().find(|(_, symbol)| symbol == token).map(|(text, _)| *text),
    }
}

pub fn is(token: &Token, text: &str) -> bool {
    spelling(token).is_some_and(|spelling| spelling.eq_ignore_ascii_case(text))
}

impl Grammar {
    pub fn new(tokens: Vec<TokenWithSpan>, source: Arc<str>, dialect: Dialect) -> Self {
        let mut closers = vec![tokens.len(); tokens.len()];
        let mut open = Vec::new();
        for (index, token) in tokens.iter().enumerate() {
            match token.token {
                Token::LParen => open.push(index),
                Token::RParen => open.pop().into_iter().for_each(|opener| closers[opener] = index),
                _ => {}
            }
        }
        let end = source.chars().count() as u32 + 1;
        Self {
            dialect,
            inline_functions: Vec::new(),
            copied_tokens: 0,
            library: library_parser(tokens),
            closers,
            depth: 0,
            open_queries: 0,
            offsets: ByteOffsets::new(source),
            end,
        }
    }

    pub fn is_trino(&self) -> bool {
        self.dialect == Dialect::Trino
    }

    /// Whether the next token is inside a query or an expression.
    pub fn is_in_a_query(&self) -> bool {
        self.open_queries > 0
    }

    /// Applies a rule for a query or an expression.
    pub fn in_a_query<T>(&mut self, rule: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.open_queries += 1;
        let result = rule(self);
        self.open_queries -= 1;
        result
    }

    /// How many tokens have been read, or have had their trees copied.
    pub fn tokens_so_far(&self) -> usize {
        self.library.index() + self.copied_tokens
    }

    pub fn count_copied(&mut self, tokens: usize) -> Result<()> {
        self.copied_tokens += tokens;
        if self.copied_tokens > MAX_COPIED_TOKENS { Err(crate::limits::too_large()) } else { Ok(()) }
    }

    /// The next word in its own case, which Trino's lexer has folded.
    pub fn name_as_written(&mut self) -> Result<String> {
        let span = self.label()?.span;
        let [start, end] = [span.start, span.end].map(|location| self.offsets.advance_to(location));
        Ok(self.offsets.text[start..end].trim_matches('"').replace("\"\"", "\""))
    }

    /// The token that is `ahead` places after the next one.
    pub fn peek(&self, ahead: usize) -> &Token {
        &self.library.token_at(self.library.index() + ahead).token
    }

    pub fn span(&self) -> Span {
        self.library.peek_token_ref().span
    }

    /// The next token, for a node of the tree that keeps its place by it.
    pub fn attached(&self) -> AttachedToken {
        AttachedToken(self.library.peek_token())
    }

    pub fn advance(&mut self) {
        self.library.advance_token();
    }

    /// How far ahead the token is that follows the bracket which opens `ahead` places from here.
    pub fn after_bracket(&self, ahead: usize) -> usize {
        self.closers[self.library.index() + ahead] + 1 - self.library.index()
    }

    pub fn at_offset(&self, ahead: usize, words: &str) -> bool {
        words.split(' ').zip(ahead..).all(|(word, ahead)| is(self.peek(ahead), word))
    }

    /// Whether the token `ahead` places from here is any one of `words`.
    pub fn at_one_of(&self, ahead: usize, words: &str) -> bool {
        words.split(' ').any(|word| is(self.peek(ahead), word))
    }

    pub fn at(&self, words: &str) -> bool {
        self.at_offset(0, words)
    }

    pub fn at_end(&self, ahead: usize) -> bool {
        matches!(self.peek(ahead), Token::EOF | Token::SemiColon)
    }

    /// Reads `words` if they all come next, and says whether they did.
    pub fn eat(&mut self, words: &str) -> bool {
        let found = self.at(words);
        if found {
            words.split(' ').for_each(|_| self.advance());
        }
        found
    }

    /// Reads the first of `choices` that comes next, and returns its value.
    pub fn choose<T, const COUNT: usize>(&mut self, choices: [(&str, T); COUNT]) -> Option<T> {
        choices.into_iter().find(|(words, _)| self.eat(words)).map(|(_, value)| value)
    }

    pub fn expect(&mut self, words: &str) -> Result<()> {
        words.split(' ').try_for_each(|word| match self.eat(word) {
            true => Ok(()),
            false => Err(self.expected(&word.to_uppercase())),
        })
    }

    /// Applies `rule` if `words` come next.
    pub fn after<T>(&mut self, words: &str, rule: impl FnOnce(&mut Self) -> Result<T>) -> Result<Option<T>> {
        if self.eat(words) { rule(self).map(Some) } else { Ok(None) }
    }

    /// One or more of `rule`, separated by commas.
    pub fn list<T>(&mut self, mut rule: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![rule(self)?];
        while self.eat(",") {
            items.push(rule(self)?);
        }
        Ok(items)
    }

    /// The keys of a clause that sorts or groups. Planning compares each with every other.
    pub fn keys<T>(&mut self, rule: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let keys = self.list(rule)?;
        if keys.len() > MAX_SELECTED_COLUMNS {
            let message = format!("a clause may sort or group by at most {MAX_SELECTED_COLUMNS} keys");
            return Err(ErrorKind::TooComplex.with(message));
        }
        Ok(keys)
    }

    /// Any number of `rule`, separated by commas, and then `closer`.
    pub fn list_until<T>(
        &mut self,
        closer: &str,
        rule: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let items = if self.at(closer) { Vec::new() } else { self.list(rule)? };
        self.expect(closer)?;
        Ok(items)
    }

    pub fn bracketed<T>(&mut self, rule: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.expect("(")?;
        let inner = rule(self)?;
        self.expect(")")?;
        Ok(inner)
    }

    pub fn bracketed_list<T>(&mut self, rule: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.bracketed(|grammar| grammar.list(rule))
    }

    /// Every rule that can reach itself passes through here.
    pub fn nested<T>(&mut self, rule: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth >= MAX_NESTING {
            return Err(too_deep());
        }
        self.depth += 1;
        let result = rule(self);
        self.depth -= 1;
        result
    }

    /// Whether a word that can name a column or a table is `ahead` places from here.
    pub fn at_name(&self, ahead: usize) -> bool {
        let token = self.peek(ahead);
        let is_reserved = |word: &str| match self.dialect {
            Dialect::Postgres => keywords::is_reserved(word),
            Dialect::Trino => RESERVED_IN_TRINO.split(' ').any(|reserved| reserved == word),
        };
        matches!(token, Token::Word(_)) && !spelling(token).is_some_and(is_reserved)
    }

    pub fn name(&mut self) -> Result<Ident> {
        if self.at_name(0) { self.label() } else { Err(self.expected("a name")) }
    }

    /// Any word, reserved or not, as after `AS` or a dot.
    pub fn label(&mut self) -> Result<Ident> {
        let Token::Word(word) = self.peek(0) else { return Err(self.expected("a name")) };
        let label = word.to_ident(self.span());
        self.advance();
        Ok(label)
    }

    pub fn qualified_name(&mut self) -> Result<ObjectName> {
        let mut parts = vec![self.name()?];
        while self.eat(".") {
            parts.push(self.label()?);
        }
        Ok(parts.into())
    }

    /// See [`super::written_text`].
    pub fn expression_as_written(&mut self) -> Result<Expr> {
        if self.is_trino() {
            return Err(self.unsupported("in Trino's dialect, a column's default or a policy"));
        }
        let start = self.offsets.advance_to(self.span().start);
        self.expression()?;
        let end = self.offsets.advance_to(self.library.get_current_token().span.end);
        Ok(Expr::value(Value::Placeholder(self.offsets.text[start..end].to_owned())))
    }

    /// Applies one of the library's rules.
    pub fn borrow<T>(
        &mut self,
        rule: impl FnOnce(&mut Parser<'static>) -> Result<T, ParserError>,
    ) -> Result<T> {
        rule(&mut self.library).map_err(|error| self.library_error(error))
    }

    /// The library gives an error's place only as the end of its message.
    pub fn library_error(&self, error: ParserError) -> Error {
        let (ParserError::ParserError(message) | ParserError::TokenizerError(message)) = error else {
            return too_deep();
        };
        let (reason, column) = message.rsplit_once(" at Line: 1, Column: ").unwrap_or((&message, ""));
        let error = match reason.strip_prefix("Expected: ").and_then(|rest| rest.rsplit_once(", found: ")) {
            Some((expected, found)) => mismatch(expected, (found != "EOF").then_some(found)),
            None => ErrorKind::Syntax.with(format!("syntax error: {reason}")),
        };
        Error { position: Some(column.parse().unwrap_or(self.end)), ..error }
    }

    pub fn expected(&self, what: &str) -> Error {
        let found = (*self.peek(0) != Token::EOF).then(|| self.peek(0).to_string());
        self.locate(mismatch(what, found.as_deref()))
    }

    pub fn unsupported(&self, what: &str) -> Error {
        self.locate(ErrorKind::Unsupported.with(format!("{what} is not supported")))
    }

    /// Refuses the valid SQL that begins with `words`, if they come next.
    pub fn refuse(&self, words: &str, what: &str) -> Result<()> {
        if self.at(words) { Err(self.unsupported(what)) } else { Ok(()) }
    }

    /// Points an error at the next token.
    pub fn locate(&self, error: Error) -> Error {
        let position = if *self.peek(0) == Token::EOF { self.end } else { self.span().start.column as u32 };
        Error { position: Some(position), ..error }
    }
}

fn mismatch(expected: &str, found: Option<&str>) -> Error {
    let message = match found {
        Some(found) => format!("syntax error at or near \"{found:.100}\""),
        None => "syntax error at end of input".to_owned(),
    };
    ErrorKind::Syntax.with(message).with_hint(format!("Expected {expected}."))
}
