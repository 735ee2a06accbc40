//! PostgreSQL syntax that the parser lacks, rewritten into forms that it has, or refused by name.

use crossdock_protocol::{Error, ErrorKind, Result};
use sqlparser::tokenizer::{Span, Token, TokenWithSpan};

use crate::parse::position;

/// `t FOR VERSION AS OF 3` reaches the binder as `t(marker, 3)`, by a name that no one would write.
pub const VERSION_MARKER: &str = "\0version";

const SET_OPERATORS: &str = "union|intersect|except";

/// Each is a sequence of words, with `|` between alternatives.
const REFUSED: [(&str, &str); 7] = [
    ("row|preceding|following exclude current|group|ties", "EXCLUDE in a window frame"),
    ("between symmetric", "BETWEEN SYMMETRIC"),
    ("group by distinct", "GROUP BY DISTINCT"),
    ("search depth|breadth first", "SEARCH in a recursive query"),
    (") cycle * set", "CYCLE in a recursive query"),
    ("rows from (", "ROWS FROM"),
    ("for no|key key|share", "locking rows"),
];

pub fn is_word(token: &Token, text: &str) -> bool {
    matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(text))
}

fn is_any_of(token: &Token, alternatives: &str) -> bool {
    alternatives.split('|').any(|text| match text {
        "*" => true,
        "(" => *token == Token::LParen,
        ")" => *token == Token::RParen,
        ";" => *token == Token::SemiColon,
        "0" => matches!(token, Token::Number(..)),
        _ => is_word(token, text),
    })
}

pub fn rewrite(text: &str, tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let mut rewriting = Rewriting::default();
    for token in tokens.into_iter().filter(|token| !matches!(token.token, Token::Whitespace(_))) {
        let span = token.span;
        rewriting.push(token);
        if let Some((_, feature)) = REFUSED.iter().find(|(pattern, _)| rewriting.ends_with(pattern)) {
            let error = ErrorKind::Unsupported.with(format!("{feature} is not supported"));
            return Err(Error { position: position(text, span.start), ..error });
        }
    }
    Ok(rewriting.finish())
}

#[derive(Default)]
struct Rewriting {
    tokens: Vec<TokenWithSpan>,
    /// Where each bracket that is still open is.
    open: Vec<usize>,
    last_closed: usize,
    /// The tokens that get `SELECT * FROM` before them.
    selected_from: Vec<usize>,
}

impl Rewriting {
    fn ends_with(&self, pattern: &str) -> bool {
        let mut tokens = self.tokens.iter().rev();
        pattern
            .rsplit(' ')
            .all(|word| is_any_of(tokens.next().map_or(&Token::SemiColon, |last| &last.token), word))
    }

    fn replace_last(&mut self, count: usize, replacement: impl IntoIterator<Item = Token>, span: Span) {
        self.tokens.truncate(self.tokens.len() - count);
        self.tokens.extend(replacement.into_iter().map(|token| TokenWithSpan::new(token, span)));
    }

    fn push(&mut self, token: TokenWithSpan) {
        let span = token.span;
        match token.token {
            Token::LParen => self.open.push(self.tokens.len()),
            Token::RParen => self.last_closed = self.open.pop().unwrap_or_default(),
            _ => {}
        }
        // In an expression, the parser takes `((SELECT 1) UNION ..` for a scalar subquery in brackets.
        if is_any_of(&token.token, SET_OPERATORS)
            && self.ends_with(")")
            && self.open.last().is_some_and(|open| open + 1 == self.last_closed)
        {
            self.selected_from.push(self.last_closed);
        }
        self.tokens.push(token);
        if self.ends_with("version as of 0") {
            let call = [
                Token::LParen,
                Token::make_word(VERSION_MARKER, Some('"')),
                Token::Comma,
                self.tokens[self.tokens.len() - 1].token.clone(),
                Token::RParen,
            ];
            self.replace_last(if self.ends_with("for * * * *") { 5 } else { 4 }, call, span);
        } else if self.ends_with(";|(|)|union|intersect|except|all table") {
            self.replace_last(1, select_from(), span);
        } else if self.ends_with("between asymmetric") || self.ends_with("from|join only") {
            self.replace_last(1, [], span);
        } else if self.ends_with("exclude no others") {
            self.replace_last(3, [], span);
        } else if self.ends_with("isnull") && !self.ends_with("as isnull") {
            self.replace_last(1, ["IS", "NULL"].map(Token::make_keyword), span);
        }
    }

    fn finish(mut self) -> Vec<TokenWithSpan> {
        if self.selected_from.is_empty() {
            return self.tokens;
        }
        self.selected_from.sort_unstable();
        let expand = |(index, token): (usize, TokenWithSpan)| {
            let (span, before) =
                (token.span, self.selected_from.binary_search(&index).ok().map(|_| select_from()));
            before.into_iter().flatten().map(move |word| TokenWithSpan::new(word, span)).chain([token])
        };
        self.tokens.into_iter().enumerate().flat_map(expand).collect()
    }
}

fn select_from() -> [Token; 3] {
    [Token::make_keyword("SELECT"), Token::Mul, Token::make_keyword("FROM")]
}
