//! PostgreSQL syntax that the parser lacks, rewritten into forms that it has, or refused by name.

use crossdock_protocol::{Error, ErrorKind, Result};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Span, Token, TokenWithSpan};

use crate::identifier;
use crate::parse::position;

// What has no other form reaches the binder under a name that no one would write.
/// `t FOR VERSION AS OF 3` becomes `t(marker, 3)`.
pub const VERSION_MARKER: &str = "\0version";
/// `GROUP BY DISTINCT a` becomes `GROUP BY marker, a`.
pub const DISTINCT_MARKER: &str = "\0distinct";
/// `BETWEEN SYMMETRIC a AND b` becomes `BETWEEN marker(a) AND b`.
pub const SYMMETRIC_MARKER: &str = "\0symmetric";
/// A frame's `EXCLUDE` becomes the window's last sort key: this, followed by the clause's last word.
pub const EXCLUSION_MARKER: &str = "\0exclude ";
/// `USING (a) AS x` becomes `USING (a, name)`, where the name is this, followed by the alias.
pub const USING_ALIAS_MARKER: &str = "\0alias ";

/// For each token in turn, what it may be. No alternatives at all means anything.
type Pattern = &'static [&'static [&'static str]];

const BOUND_ENDS: &[&str] = &["row", "preceding", "following"];
/// The empty one stands for any other operator.
const BEFORE_A_VALUE: &[&str] =
    &["", "*", "&", "(", ",", "any", "some", "select", "where", "and", "or", "when", "then", "else"];
const SET_OPERATORS: &[&str] = &["union", "intersect", "except"];
const EMPTY_SELECT: &str = "an empty select list without FROM";
const REFUSED: [(Pattern, &str); 15] = [
    (&[&["search"], &["depth", "breadth"], &["first"]], "SEARCH in a recursive query"),
    (&[&[")"], &["cycle"], &[], &["set", ","]], "CYCLE in a recursive query"),
    (&[&["from", "join"], &["rows"], &["from"]], "ROWS FROM"),
    (&[&["(", ","], &["variadic"]], "VARIADIC"),
    (&[&["'"], &["uescape"]], "UESCAPE"),
    (&[&["fetch"], &["first", "next"], &["("]], "an expression in FETCH"),
    (&[&["interval"], &["("], &["0"], &[")"], &["'"]], "a precision before an interval's text"),
    (&[&["for"], &["no", "key"], &["key", "share"]], "locking rows"),
    (&[&["select"], &["union", "intersect", "except", ")", ";"]], EMPTY_SELECT),
    (&[&[")"], &["."], &["*"]], "expanding a value with .*"),
    (&[&["collation"], &["for"], &["("]], "COLLATION FOR"),
    (&[&["u"], &["&"], &["\""]], "a name with Unicode escapes"),
    (&[&["select", "("], &["@"]], "this prefix operator"),
    (&[&[")"], &["repeatable"], &["("]], "TABLESAMPLE with REPEATABLE"),
    (&[&["group"], &["by"], &["all"], &["rollup", "cube", "grouping"]], "ALL before grouping sets"),
];

/// Other dialects' keywords, which within a query are ordinary names in PostgreSQL's.
const ORDINARY: &str =
    "cluster connect distribute global minus open output pivot sample settings sort start top unpivot view";

pub fn is_word(token: &Token, text: &str) -> bool {
    matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(text))
}

fn is_any_of(token: &Token, alternatives: &[&str]) -> bool {
    let spelling = match token {
        Token::Word(word) if word.quote_style.is_none() => &word.value,
        Token::Word(_) => "\"",
        Token::Period => ".",
        Token::Mul => "*",
        Token::Ampersand => "&",
        Token::CustomBinaryOperator(_) => "@",
        Token::LParen => "(",
        Token::RParen => ")",
        Token::SemiColon => ";",
        Token::Comma => ",",
        Token::DoubleColon => "::",
        Token::SingleQuotedString(_) | Token::UnicodeStringLiteral(_) => "'",
        Token::Number(..) => "0",
        _ => "",
    };
    alternatives.is_empty() || alternatives.iter().any(|text| spelling.eq_ignore_ascii_case(text))
}

fn marker(name: &str) -> Token {
    Token::make_word(name, Some('"'))
}

fn select_from() -> Vec<Token> {
    vec![Token::make_keyword("SELECT"), Token::Mul, Token::make_keyword("FROM")]
}

pub fn rewrite(text: &str, tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let mut rewriting = Rewriting::default();
    for token in tokens.into_iter().filter(|token| !matches!(token.token, Token::Whitespace(_))) {
        let span = token.span;
        rewriting.push(token);
        if rewriting.has_junk_after_number() {
            let error = ErrorKind::Syntax.with("trailing junk after numeric literal");
            return Err(Error { position: position(text, span.start), ..error });
        }
        if let Some(feature) = rewriting.refused() {
            let error = ErrorKind::Unsupported.with(format!("{feature} is not supported"));
            return Err(Error { position: position(text, span.start), ..error });
        }
        rewriting.rewrite_last();
        rewriting.respell_last();
    }
    if rewriting.ends_with(&[&[";"], &["select"]]) {
        return Err(ErrorKind::Unsupported.with(format!("{EMPTY_SELECT} is not supported")));
    }
    Ok(rewriting.finish())
}

#[derive(Default)]
struct Rewriting {
    tokens: Vec<TokenWithSpan>,
    /// The brackets that are still open, innermost last, and what is outside them all.
    open: Vec<Bracket>,
    outside: Bracket,
    /// A `SELECT` or `WITH` has been seen since the statement began.
    is_in_query: bool,
    /// Where the bracket that closed last had opened.
    last_closed: usize,
    last_closed_has_comma: bool,
    /// Tokens to put before the one at an index.
    insertions: Vec<(usize, Vec<Token>)>,
}

#[derive(Default)]
struct Bracket {
    start: usize,
    has_comma: bool,
    has_order: bool,
    frame_start: Option<usize>,
    awaits_symmetric_and: bool,
    holds_grouping_sets: bool,
    closing: Closing,
}

/// What becomes of a bracket's end.
#[derive(Default)]
enum Closing {
    #[default]
    Kept,
    Dropped,
    Doubled,
}

impl Rewriting {
    fn ends_with(&self, pattern: Pattern) -> bool {
        let mut tokens = self.tokens.iter().rev();
        pattern
            .iter()
            .rev()
            .all(|words| is_any_of(tokens.next().map_or(&Token::SemiColon, |last| &last.token), words))
    }

    fn refused(&self) -> Option<&'static str> {
        REFUSED.iter().find(|(pattern, _)| self.ends_with(pattern)).map(|(_, feature)| *feature)
    }

    /// The parser would take `2x` or `1e` for a number and its alias.
    fn has_junk_after_number(&self) -> bool {
        self.is_in_query
            && matches!(&self.tokens[..], [.., number, TokenWithSpan { token: Token::Word(word), span }]
                if matches!(number.token, Token::Number(..))
                    && word.quote_style.is_none()
                    && number.span.end == span.start)
    }

    /// `FROM t*` asks for the tables that inherit from `t` too, and none does.
    fn ends_with_descendants(&self) -> bool {
        self.ends_with(&[&["from", "join"], &[], &["*"]])
            && !self.ends_with(&[&["distinct", "as", "."], &[], &[], &[]])
            && !["extract", "overlay", "substring", "trim"].iter().any(|function| self.is_in_call(function))
    }

    /// Whether the innermost bracket holds the arguments of this function.
    fn is_in_call(&self, function: &str) -> bool {
        let name = self.open.last().and_then(|open| self.tokens.get(open.start.checked_sub(1)?));
        name.is_some_and(|name| is_word(&name.token, function))
    }

    /// If the innermost bracket stands directly in `ROLLUP`, `CUBE` or `GROUPING SETS`, the parser takes it
    /// for a list of keys. It holds a query, so it gets a second one.
    fn double_bracket_of_key(&mut self) {
        let [.., list, own] = &mut self.open[..] else { return };
        let is_before = |index: usize, words| index > 0 && is_any_of(&self.tokens[index - 1].token, words);
        if is_before(list.start, &["rollup", "cube", "sets"])
            && is_before(own.start, &["(", ","])
            && matches!(own.closing, Closing::Kept)
        {
            own.closing = Closing::Doubled;
            self.insertions.push((own.start + 1, vec![Token::LParen]));
        }
    }

    fn bracket(&mut self) -> &mut Bracket {
        self.open.last_mut().unwrap_or(&mut self.outside)
    }

    fn replace_last(&mut self, count: usize, replacement: impl IntoIterator<Item = Token>) {
        let span = self.tokens[self.tokens.len() - 1].span;
        self.tokens.truncate(self.tokens.len() - count);
        self.tokens.extend(replacement.into_iter().map(|token| TokenWithSpan::new(token, span)));
    }

    fn push(&mut self, token: TokenWithSpan) {
        let index = self.tokens.len();
        match &token.token {
            Token::LParen => self.open.push(Bracket { start: index, ..Bracket::default() }),
            Token::RParen => {
                let bracket = self.open.pop().unwrap_or_default();
                (self.last_closed, self.last_closed_has_comma) = (bracket.start, bracket.has_comma);
                match bracket.closing {
                    Closing::Kept => {}
                    Closing::Dropped => return,
                    Closing::Doubled => self.insertions.push((index, vec![Token::RParen])),
                }
            }
            Token::Comma => self.bracket().has_comma = true,
            Token::SemiColon => self.is_in_query = false,
            word if is_word(word, "select")
                || is_word(word, "with") && self.open.is_empty() && self.ends_with(&[&[";"]]) =>
            {
                self.is_in_query = true
            }
            word if is_word(word, "order") => self.bracket().has_order = true,
            word if is_any_of(word, &["rows", "range", "groups"]) => self.bracket().frame_start = Some(index),
            word if is_word(word, "and") && std::mem::take(&mut self.bracket().awaits_symmetric_and) => {
                self.insertions.push((index, vec![Token::RParen]));
            }
            _ => {}
        }
        self.tokens.push(token);
    }

    fn rewrite_last(&mut self) {
        if self.ends_with(&[&["("], &["select", "with"]])
            || self.ends_with(&[&[")"], &["union", "intersect", "except"]])
        {
            self.double_bracket_of_key();
        }
        let last = &self.tokens[self.tokens.len() - 1].token;
        if self.ends_with(&[&["version"], &["as"], &["of"], &["0"]]) {
            let call = [Token::LParen, marker(VERSION_MARKER), Token::Comma, last.clone(), Token::RParen];
            self.replace_last(if self.ends_with(&[&["for"], &[], &[], &[], &[]]) { 5 } else { 4 }, call);
        } else if self.ends_with(&[&[";", "(", ")", "union", "intersect", "except", "all"], &["table"]]) {
            self.replace_last(1, select_from());
        } else if self.ends_with(&[&[")"], SET_OPERATORS]) {
            // In an expression, the parser takes `((SELECT 1) UNION ..` for a scalar subquery in brackets.
            if self.open.last().is_some_and(|open| open.start + 1 == self.last_closed) {
                self.insertions.push((self.last_closed, select_from()));
            }
        } else if self.ends_with(&[BEFORE_A_VALUE, &["("], &["values"]]) {
            self.bracket().closing = Closing::Doubled;
            self.insertions.push((self.tokens.len() - 1, [select_from(), vec![Token::LParen]].concat()));
        } else if self.ends_with(&[&["like", "ilike"], &["all"], &["("], &["select", "with"]]) {
            // The parser takes it for a call, whose argument needs brackets of its own.
            self.bracket().closing = Closing::Doubled;
            self.insertions.push((self.tokens.len() - 1, vec![Token::LParen]));
        } else if self.ends_with(&[&["grouping"], &["sets"], &["("]]) {
            self.open_grouping_sets();
        } else if self.ends_with(&[&["'"], &["::"], &[], &["preceding", "following"]]) {
            // The parser takes a frame's offset that begins with a quote to be nothing else.
            let last = self.tokens.len() - 1;
            self.insertions.extend([(last - 3, vec![Token::LParen]), (last, vec![Token::RParen])]);
        } else if let Token::Word(alias) = last
            && self.ends_with(&[&[")"], &["as"], &[]])
            && self.tokens.get(self.last_closed.wrapping_sub(1)).is_some_and(|it| is_word(&it.token, "using"))
        {
            let alias =
                marker(&format!("{USING_ALIAS_MARKER}{}", identifier(&alias.to_ident(Span::empty()))));
            self.replace_last(3, [Token::Comma, alias, Token::RParen]);
        } else if self.is_in_query && self.ends_with(&[&["name", "bpchar"], &["'"]]) {
            self.replace_last(2, [Token::make_keyword("TEXT"), last.clone()]);
        } else if self.follows_misleading_bracket() {
            // A plus sign changes no value, and shows the parser that one begins here.
            self.insertions.push((self.last_closed, vec![Token::Plus]));
        } else if self.ends_with(&[&["group"], &["by"], &["distinct"]]) {
            self.replace_last(1, [marker(DISTINCT_MARKER), Token::Comma]);
        } else if self.ends_with(&[&["between"], &["symmetric"]]) {
            self.bracket().awaits_symmetric_and = true;
            self.replace_last(1, [marker(SYMMETRIC_MARKER), Token::LParen]);
        } else if self.ends_with(&[&["between"], &["asymmetric"]])
            || self.ends_with(&[&["from", "join"], &["only"]])
            || self.ends_with_descendants()
        {
            self.replace_last(1, []);
        } else if self.ends_with(&[&["isnull"]]) && !self.ends_with(&[&["as"], &[]]) {
            self.replace_last(1, ["IS", "NULL"].map(Token::make_keyword));
        } else if self.ends_with(&[BOUND_ENDS, &["exclude"], &["no"], &["others"]]) {
            self.replace_last(3, []);
        } else if self.ends_with(&[BOUND_ENDS, &["exclude"], &["current"], &["row"]]) {
            self.move_exclusion(3);
        } else if self.ends_with(&[BOUND_ENDS, &["exclude"], &["group", "ties"]]) {
            self.move_exclusion(2);
        }
    }

    /// The changes that need no marker.
    fn respell_last(&mut self) {
        let is_substring = self.is_in_call("substring");
        if self.ends_with(&[&["trim"], &["("], &["from"]])
            || self.ends_with(&[&["trim"], &["("], &["both", "leading", "trailing"], &["from"]])
        {
            return self.replace_last(1, []);
        }
        match &mut self.tokens[..] {
            [
                ..,
                TokenWithSpan { token: Token::SingleQuotedString(start), span },
                TokenWithSpan { token: Token::SingleQuotedString(rest), span: next },
            ] if next.start.line > span.end.line => {
                start.push_str(rest);
                span.end = next.end;
                self.tokens.pop();
            }
            // The parser does not expect it after `::`, and it is the only collation anyway.
            [.., collate, TokenWithSpan { token: Token::Word(name), .. }]
                if is_word(&collate.token, "collate") && name.value == "C" =>
            {
                self.replace_last(2, [])
            }
            [.., last] if last.token == Token::Assignment => last.token = Token::RArrow,
            [.., last] if is_substring && is_word(&last.token, "similar") => {
                last.token = Token::make_keyword("FROM")
            }
            [.., last] if is_substring && is_word(&last.token, "escape") => {
                last.token = Token::make_keyword("FOR")
            }
            [.., last] if self.is_in_query && ORDINARY.split(' ').any(|name| is_word(&last.token, name)) => {
                if let Token::Word(word) = &mut last.token {
                    word.keyword = Keyword::NoKeyword;
                }
            }
            _ => {}
        }
    }

    /// `GROUPING SETS` inside another only adds its sets to that one's.
    fn open_grouping_sets(&mut self) {
        self.bracket().holds_grouping_sets = true;
        if let [.., outer, inner] = &mut self.open[..]
            && outer.holds_grouping_sets
        {
            inner.closing = Closing::Dropped;
            self.replace_last(3, []);
        }
    }

    /// Whether the last token shows that the bracket before it only began a value. The parser takes
    /// the one in `IN ((SELECT 1), 2)` for the whole list, and the one in `ROLLUP ((a) + 1)` for a list of keys.
    fn follows_misleading_bracket(&self) -> bool {
        let is =
            |index: usize, words| self.tokens.get(index).is_some_and(|token| is_any_of(&token.token, words));
        let (first, last) = (self.last_closed, self.tokens.len() - 1);
        let Some(list) = self.open.iter().rev().map(|bracket| bracket.start).find(|&start| start < last)
        else {
            return false;
        };
        if list == 0 || !self.ends_with(&[&[")"], &[]]) || is(last, &[")"]) {
            return false;
        }
        if is(list - 1, &["rollup", "cube", "sets"]) {
            return (first == list + 1 || is(first - 1, &[","])) && !is(last, &[","]);
        }
        if !is(list - 1, &["in"]) || first != list + 1 {
            return false;
        }
        let first_word = (first..last).find(|&index| !is(index, &["("])).unwrap_or(last);
        let is_row = first_word > first + 1 && self.last_closed_has_comma;
        is(first_word, &["select", "with", "values"])
            && !is_row
            && !is(last, &["order", "limit", "offset", "fetch"])
    }

    fn move_exclusion(&mut self, words: usize) {
        let key =
            marker(&format!("{EXCLUSION_MARKER}{}", self.tokens[self.tokens.len() - 1].token).to_lowercase());
        if let Some(frame_start) = self.bracket().frame_start.take() {
            let lead = if self.bracket().has_order {
                vec![Token::Comma]
            } else {
                ["ORDER", "BY"].map(Token::make_keyword).into()
            };
            self.insertions.push((frame_start, [lead, vec![key]].concat()));
            self.replace_last(words, []);
        }
    }

    fn finish(mut self) -> Vec<TokenWithSpan> {
        self.insertions.sort_by_key(|(index, _)| *index);
        let mut insertions = self.insertions.into_iter().peekable();
        let mut tokens = Vec::with_capacity(self.tokens.len());
        for (index, token) in self.tokens.into_iter().enumerate() {
            while let Some((_, inserted)) = insertions.next_if(|(before, _)| *before == index) {
                tokens.extend(inserted.into_iter().map(|inserted| TokenWithSpan::new(inserted, token.span)));
            }
            tokens.push(token);
        }
        tokens
    }
}
