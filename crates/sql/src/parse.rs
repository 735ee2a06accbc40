//! Text to syntax trees, with a bound on their size and depth.

use std::ops::ControlFlow;
use std::sync::Arc;

use crossdock_protocol::{Error, ErrorKind, Result};
use sqlparser::ast::{self, Visit, Visitor};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};

use crate::limits::too_deep;
use crate::tokens::{self, is_word};
use crate::users::{UserChange, parse_user_statement};

const MAX_TEXT_BYTES: usize = 4 << 20;
/// Brackets and subqueries inside each other.
const MAX_NESTING: usize = 200;
/// The height of a syntax tree. Chains such as `a OR b OR c` add to it without any nesting.
const MAX_HEIGHT: usize = 2000;
const MAX_DIMENSIONS: usize = 32;
const MAX_JOINS: usize = 1000;
/// For each byte of text, since each may be a token.
const TOKENIZING_BYTES: usize = 160;
/// Enough to drop the tallest tree that a token can add to.
const STACK_BYTES_PER_TOKEN: usize = 256;
/// The parser grows its own stack for expressions, but not for nested statements or joins.
const STACK_BYTES_PER_NESTING: usize = 48 << 10;

#[derive(Clone, Debug)]
pub struct Statement {
    pub kind: StatementKind,
    /// All that was given to [`parse`], since error positions count from its start.
    pub(crate) source: Arc<str>,
    text: std::ops::Range<usize>,
}

#[derive(Clone, Debug)]
pub enum StatementKind {
    Sql(Arc<ast::Statement>),
    /// `CANCEL QUERY 'id'`.
    CancelQuery(String),
    User {
        name: String,
        change: UserChange,
    },
}

impl Statement {
    /// This statement as it was written.
    pub fn text(&self) -> &str {
        self.source[self.text.clone()].trim_end()
    }

    /// The query of a `CREATE VIEW`, as it was written.
    pub fn view_text(&self) -> Option<&str> {
        let text = self.text();
        let mut tokens =
            Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location().ok()?.into_iter();
        let keyword = tokens.find(|token| is_word(&token.token, "as"))?;
        Some(text[ByteOffsets::new(text).advance_to(keyword.span.end)..].trim_start())
    }

    /// The query that this statement is, explains, stores or inserts.
    pub fn query(&self) -> Option<&ast::Query> {
        match &self.kind {
            StatementKind::Sql(statement) => query_of(statement),
            StatementKind::CancelQuery(_) | StatementKind::User { .. } => None,
        }
    }
}

fn query_of(statement: &ast::Statement) -> Option<&ast::Query> {
    match statement {
        ast::Statement::Query(query) | ast::Statement::Copy { source: ast::CopySource::Query(query), .. } => {
            Some(query)
        }
        ast::Statement::Explain { statement, .. } => query_of(statement),
        ast::Statement::CreateTable(create) => create.query.as_deref(),
        ast::Statement::Declare { stmts } => stmts.first()?.for_query.as_deref(),
        ast::Statement::CreateView(create) => Some(&create.query),
        ast::Statement::Insert(insert) => insert.source.as_deref(),
        _ => None,
    }
}

/// Parses any number of statements, separated by semicolons.
pub fn parse(text: &str) -> Result<Vec<Statement>> {
    parse_within(text, |_| Ok(()))
}

/// Tells `make_room`, before each step, the most bytes that it may then hold.
pub fn parse_within(text: &str, mut make_room: impl FnMut(usize) -> Result<()>) -> Result<Vec<Statement>> {
    if text.len() > MAX_TEXT_BYTES {
        return Err(ErrorKind::TooComplex.with(format!("statement is longer than {MAX_TEXT_BYTES} bytes")));
    }
    make_room(text.len() * TOKENIZING_BYTES)?;
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location().map_err(|error| {
        // The tokenizer reads a string's escapes before it has seen what their mark is.
        let failure = match error.message.contains("unicode") && text.to_ascii_lowercase().contains("uescape")
        {
            true => ErrorKind::Unsupported.with("UESCAPE is not supported"),
            false => ErrorKind::Syntax.with(error.message),
        };
        Error { position: position(text, error.location), ..failure }
    })?;
    make_room(4 * text.len() + tokens.iter().map(|token| most_tree_bytes(&token.token)).sum::<usize>())?;
    let tokens = tokens::rewrite(text, tokens)?;
    // `a JOIN b JOIN c ON .. ON ..` nests without brackets, and the parser does not count it.
    let joins = tokens.iter().filter(|token| is_word(&token.token, "join")).count();
    if joins > MAX_JOINS || has_too_many_dimensions(&tokens) {
        return Err(too_deep());
    }
    let nesting = tokens.len().min(MAX_NESTING) + joins;
    let stack_bytes = (256 << 10) + tokens.len() * STACK_BYTES_PER_TOKEN + nesting * STACK_BYTES_PER_NESTING;
    stacker::maybe_grow(stack_bytes, stack_bytes, || parse_tokens(text.into(), tokens))
}

/// As measured. The library's nodes are large, and a query's or a statement's much larger.
fn most_tree_bytes(token: &Token) -> usize {
    use Keyword::{JOIN, SELECT, TABLE, VALUES, WITH};
    match token {
        Token::Whitespace(_) => TOKENIZING_BYTES,
        Token::SemiColon => 8 << 10,
        Token::Word(word) if matches!(word.keyword, SELECT | VALUES | TABLE | WITH | JOIN) => 16 << 10,
        Token::Word(_) | Token::LParen => 2 << 10,
        _ => 512,
    }
}

/// `integer[][]` is parsed in a loop and is no expression, so neither other bound sees its depth.
fn has_too_many_dimensions(tokens: &[TokenWithSpan]) -> bool {
    let opens = |token: &Token| *token == Token::LBracket || is_word(token, "array");
    let continues =
        |token: &Token| opens(token) || matches!(token, Token::RBracket | Token::Number(..) | Token::Lt);
    let mut runs = tokens.split(|token| !continues(&token.token));
    runs.any(|run| run.iter().filter(|token| opens(&token.token)).count() > MAX_DIMENSIONS)
}

fn parse_tokens(source: Arc<str>, tokens: Vec<TokenWithSpan>) -> Result<Vec<Statement>> {
    let mut parser = Parser::new(&PostgreSqlDialect {})
        .with_recursion_limit(MAX_NESTING)
        .with_tokens_with_locations(tokens);
    let mut offsets = ByteOffsets::new(&source);
    let mut statements = Vec::new();
    loop {
        while parser.consume_token(&Token::SemiColon) {}
        if parser.peek_token_ref().token == Token::EOF {
            return Ok(statements);
        }
        let start = offsets.advance_to(parser.peek_token_ref().span.start);
        let kind = parse_statement(&mut parser).map_err(|error| syntax_error(&source, error))?;
        if let StatementKind::Sql(statement) = &kind
            && statement.visit(&mut Height(0)).is_break()
        {
            return Err(too_deep());
        }
        let end = offsets.advance_to(parser.peek_token_ref().span.start);
        statements.push(Statement { kind, source: source.clone(), text: start..end });
    }
}

fn parse_statement(parser: &mut Parser) -> Result<StatementKind, ParserError> {
    let kind = if is_word(&parser.peek_token_ref().token, "cancel") {
        parser.next_token();
        parser.expect_keyword_is(Keyword::QUERY)?;
        StatementKind::CancelQuery(parser.parse_literal_string()?)
    } else if let Some(kind) = parse_user_statement(parser)? {
        kind
    } else {
        StatementKind::Sql(Arc::new(parser.parse_statement()?))
    };
    match parser.peek_token_ref().token {
        Token::SemiColon | Token::EOF => Ok(kind),
        _ => parser.expected("end of statement", parser.peek_token()),
    }
}

/// The parser gives an error's place only as the end of its message.
fn syntax_error(text: &str, error: ParserError) -> Error {
    let (ParserError::ParserError(message) | ParserError::TokenizerError(message)) = error else {
        return too_deep();
    };
    let place = message.rsplit_once(" at Line: ").and_then(|(reason, place)| {
        let (line, column) = place.split_once(", Column: ")?;
        Some((reason, Location::new(line.parse().ok()?, column.parse().ok()?)))
    });
    let (reason, position) = match place {
        Some((reason, location)) => (reason, position(text, location)),
        None => (message.as_str(), Some(text.chars().count() as u32 + 1)),
    };
    let Some((expected, found)) =
        reason.strip_prefix("Expected: ").and_then(|rest| rest.rsplit_once(", found: "))
    else {
        return Error { position, ..ErrorKind::Syntax.with(format!("syntax error: {reason}")) };
    };
    let message = match found {
        "EOF" => "syntax error at end of input".to_owned(),
        _ => format!("syntax error at or near \"{found}\""),
    };
    Error { position, ..ErrorKind::Syntax.with(message).with_hint(format!("Expected {expected}.")) }
}

/// A line and column as a count of characters from 1. Line 0 means that the place is not known.
pub(crate) fn position(text: &str, location: Location) -> Option<u32> {
    let bytes = (location.line > 0).then(|| ByteOffsets::new(text).advance_to(location))?;
    Some(text[..bytes].chars().count() as u32 + 1)
}

/// Turns ascending lines and columns into byte offsets.
struct ByteOffsets<'a> {
    characters: std::str::CharIndices<'a>,
    location: Location,
}

impl<'a> ByteOffsets<'a> {
    fn new(text: &'a str) -> Self {
        Self { characters: text.char_indices(), location: Location::new(1, 1) }
    }

    /// The end of the input has no location, so looking for it runs to the end.
    fn advance_to(&mut self, target: Location) -> usize {
        while self.location != target {
            match self.characters.next() {
                Some((_, '\n')) => self.location = Location::new(self.location.line + 1, 1),
                Some(_) => self.location.column += 1,
                None => break,
            }
        }
        self.characters.offset()
    }
}

/// Stops at a tree that is too tall for the code that clones, prints and drops it by recursion.
struct Height(usize);

impl Height {
    fn climb(&mut self, levels: usize) -> ControlFlow<()> {
        self.0 += levels;
        if self.0 > MAX_HEIGHT { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn descend(&mut self, levels: usize) -> ControlFlow<()> {
        self.0 -= levels;
        ControlFlow::Continue(())
    }
}

fn set_operations(query: &ast::Query) -> usize {
    let chain = std::iter::successors(Some(&*query.body), |body| match body {
        ast::SetExpr::SetOperation { left, right, .. } => {
            Some(if matches!(**left, ast::SetExpr::SetOperation { .. }) { left } else { right })
        }
        _ => None,
    });
    chain.count()
}

impl Visitor for Height {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        self.climb(set_operations(query))
    }

    fn post_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        self.descend(set_operations(query))
    }

    fn pre_visit_table_factor(&mut self, _: &ast::TableFactor) -> ControlFlow<()> {
        self.climb(1)
    }

    fn post_visit_table_factor(&mut self, _: &ast::TableFactor) -> ControlFlow<()> {
        self.descend(1)
    }

    fn pre_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
        self.climb(1)
    }

    fn post_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
        self.descend(1)
    }
}
