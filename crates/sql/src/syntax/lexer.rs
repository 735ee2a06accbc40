//! Splits text into tokens by PostgreSQL's rules. Spaces and comments leave no token.
//!
//! Every token is placed on line 1, and its column counts characters from the start of the text. That
//! count is the position which PostgreSQL's protocol reports with an error.

use crossdock_protocol::{Error, ErrorKind, Result};
use itertools::Itertools;
use sqlparser::ast::{Ident, ObjectName};
use sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan};

use crate::dialect::Dialect;

/// The binder copies a table's name for each of its columns, so a name must be short.
const MAX_NAME_BYTES: usize = 255;
const OPERATOR_CHARACTERS: &str = "+-*/<>=~!@#%^&|`?";

/// The tokens that have a variant of their own. Any other operator is a `CustomBinaryOperator`.
pub static SYMBOLS: [(&str, Token); 24] = [
    ("(", Token::LParen),
    (")", Token::RParen),
    (",", Token::Comma),
    (".", Token::Period),
    (";", Token::SemiColon),
    ("[", Token::LBracket),
    ("]", Token::RBracket),
    ("{", Token::LBrace),
    ("}", Token::RBrace),
    (":", Token::Colon),
    ("::", Token::DoubleColon),
    (":=", Token::Assignment),
    ("=>", Token::RArrow),
    ("=", Token::Eq),
    ("<>", Token::Neq),
    ("<", Token::Lt),
    (">", Token::Gt),
    ("<=", Token::LtEq),
    (">=", Token::GtEq),
    ("+", Token::Plus),
    ("-", Token::Minus),
    ("*", Token::Mul),
    ("/", Token::Div),
    ("%", Token::Mod),
];

pub fn tokenize(text: &str) -> Result<Vec<TokenWithSpan>> {
    tokenize_from(text, 0, Dialect::Postgres)
}

/// The tokens from the byte `start` on.
pub fn tokenize_from(text: &str, start: usize, dialect: Dialect) -> Result<Vec<TokenWithSpan>> {
    let mut lexer = Lexer { dialect, ..Lexer::new(text) };
    lexer.take(start);
    let mut tokens = Vec::new();
    loop {
        lexer.skip_blanks()?;
        let Some(first) = lexer.rest.chars().next() else { return Ok(tokens) };
        let start = Location::new(1, lexer.column);
        let token =
            lexer.token(first).map_err(|error| Error { position: Some(start.column as u32), ..error })?;
        tokens.push(TokenWithSpan::new(token, Span::new(start, Location::new(1, lexer.column))));
    }
}

/// Whether `text` has the word `pg_catalog` before a dot. Trino has no such schema.
pub fn names_pg_catalog(text: &str) -> bool {
    let is_schema =
        |token: &Token| matches!(token, Token::Word(word) if word.value.eq_ignore_ascii_case("pg_catalog"));
    tokens_with_bytes(text)
        .tuple_windows()
        .any(|((name, _), (next, _))| is_schema(&name) && next == Token::Period)
}

/// Each token with its place in `text`, up to the first that is malformed in both dialects.
pub fn tokens_with_bytes(text: &str) -> impl Iterator<Item = (Token, std::ops::Range<usize>)> {
    let mut lexer = Lexer::new(text);
    std::iter::from_fn(move || {
        let read = |dialect| {
            let mut ahead = Lexer { dialect, ..lexer.clone() };
            ahead.skip_blanks().ok()?;
            let start = text.len() - ahead.rest.len();
            let token = ahead.token(ahead.rest.chars().next()?).ok()?;
            Some((token, start, ahead))
        };
        // Text that only Trino's lexer can read is in that dialect from there on.
        let (token, start, ahead) = read(lexer.dialect).or_else(|| read(Dialect::Trino))?;
        lexer = ahead;
        Some((token, start..text.len() - lexer.rest.len()))
    })
}

/// `text` with one space for each run of comments and blanks. It ends with the token that reaches `enough_bytes`.
pub fn without_comments(text: &str, enough_bytes: usize) -> String {
    let mut kept = String::new();
    let mut end = 0;
    for (_, bytes) in tokens_with_bytes(text) {
        if kept.len() >= enough_bytes {
            break;
        }
        if bytes.start > end && end > 0 {
            kept.push(' ');
        }
        end = bytes.end;
        kept.push_str(&text[bytes]);
    }
    kept
}

/// A script, cut at its semicolons. The parts have no comments before them.
#[derive(Debug, PartialEq)]
pub struct Script<'a> {
    pub statements: Vec<&'a str>,
    /// What follows the last semicolon, if that is more than blanks and whole comments.
    pub unfinished: Option<&'a str>,
}

/// Nothing after a malformed token can be cut with certainty, so all the rest is one statement, which will not parse.
pub fn split(text: &str) -> Script<'_> {
    let mut lexer = Lexer::new(text);
    let mut statements = Vec::new();
    let mut start = None;
    loop {
        let before_blanks = lexer.rest;
        if lexer.skip_blanks().is_err() {
            return Script { statements, unfinished: start.or(Some(before_blanks)) };
        }
        let rest = lexer.rest;
        let Some(first) = rest.chars().next() else { return Script { statements, unfinished: start } };
        match lexer.token(first) {
            Ok(Token::SemiColon) => {
                statements
                    .extend(start.take().map(|start: &str| start[..start.len() - rest.len()].trim_end()));
            }
            Ok(_) => start = start.or(Some(rest)),
            Err(_) => {
                let last = start.unwrap_or(rest);
                let needs_more = lexer.rest.is_empty() || !last.trim_end().ends_with(';');
                statements.extend((!needs_more).then_some(last));
                return Script { statements, unfinished: needs_more.then_some(last) };
            }
        }
    }
}

/// A name that is given outside any statement, such as `sales."Order Lines"`. Nothing else can be meant there, so a
/// part needs quotes only to keep its case or a dot: `order`, `2024_sales` and `orders--old` are all names.
pub fn parse_name(text: &str) -> Result<ObjectName> {
    let mut is_quoted = false;
    let parts = text.split(|letter| {
        is_quoted ^= letter == '"';
        letter == '.' && !is_quoted
    });
    let parts = parts.map(|part| {
        let quoted = part.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
        let name = match quoted {
            Some(inner) if !inner.replace("\"\"", "").contains('"') => {
                Ident::with_quote('"', inner.replace("\"\"", "\""))
            }
            _ if part.contains('"') => return None,
            _ => Ident::new(part),
        };
        (1..=MAX_NAME_BYTES).contains(&name.value.len()).then_some(name)
    });
    let parts = parts.collect::<Option<Vec<_>>>();
    parts
        .map(ObjectName::from)
        .ok_or_else(|| invalid(format!("{text} is not a name like orders or sales.orders")))
}

/// `text`, with `$1`, `$2` and so on for the question marks that JDBC writes for parameters. What does not tokenize
/// is left as it is, for the parser to report.
pub fn with_numbered_parameters(text: &str) -> String {
    let mut lexer = Lexer::new(text);
    let mut numbered = String::new();
    let mut copied = 0;
    let mut count = 0;
    while lexer.skip_blanks().is_ok()
        && let Some(first) = lexer.rest.chars().next()
    {
        let position = text.len() - lexer.rest.len();
        if first == '?' {
            count += 1;
            numbered += &format!("{} ${count} ", &text[copied..position]);
            copied = position + 1;
        }
        // A question mark may stand right after an operator, as in `a>?`.
        if OPERATOR_CHARACTERS.contains(first) {
            lexer.take(1);
            continue;
        }
        match lexer.token(first) {
            // The two kinds cannot be mixed, or the first `?` and `$1` would be one parameter.
            Ok(Token::Placeholder(_)) => return text.to_owned(),
            Ok(_) => {}
            Err(_) => break,
        }
    }
    numbered + &text[copied..]
}

#[derive(Clone)]
struct Lexer<'a> {
    rest: &'a str,
    column: u64,
    dialect: Dialect,
    /// In Trino's dialect, each is a parameter.
    question_marks: usize,
}

fn starts_word(character: char) -> bool {
    character.is_ascii_alphabetic() || character == '_' || !character.is_ascii()
}

fn continues_word(character: char) -> bool {
    starts_word(character) || character.is_ascii_digit() || character == '$'
}

fn is_blank(character: char) -> bool {
    character.is_ascii_whitespace() || character == '\x0b'
}

fn invalid(message: impl Into<String>) -> Error {
    ErrorKind::Syntax.with(message.into())
}

impl<'a> Lexer<'a> {
    fn new(text: &'a str) -> Self {
        Self { rest: text, column: 1, dialect: Dialect::Postgres, question_marks: 0 }
    }

    fn take(&mut self, bytes: usize) -> &'a str {
        let (taken, rest) = self.rest.split_at(bytes);
        self.rest = rest;
        self.column += taken.chars().count() as u64;
        taken
    }

    fn take_while(&mut self, test: impl Fn(char) -> bool) -> &'a str {
        self.take(self.rest.find(|character| !test(character)).unwrap_or(self.rest.len()))
    }

    fn take_character(&mut self) -> Option<char> {
        let character = self.rest.chars().next()?;
        self.take(character.len_utf8());
        Some(character)
    }

    fn eat(&mut self, prefix: &str) -> bool {
        let found = self.rest.get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix));
        if found {
            self.take(prefix.len());
        }
        found
    }

    fn skip_blanks(&mut self) -> Result<()> {
        loop {
            self.take_while(is_blank);
            if self.rest.starts_with("--") {
                self.take_while(|character| character != '\n' && character != '\r');
            } else if self.rest.starts_with("/*") {
                self.skip_nested_comment()?;
            } else {
                return Ok(());
            }
        }
    }

    fn skip_nested_comment(&mut self) -> Result<()> {
        let position = Some(self.column as u32);
        let mut depth = 0_usize;
        loop {
            if (depth == 0 || self.dialect == Dialect::Postgres) && self.eat("/*") {
                depth += 1;
            } else if self.eat("*/") {
                depth -= 1;
            } else if self.take_character().is_none() {
                return Err(Error { position, ..invalid("unterminated /* comment") });
            }
            if depth == 0 {
                return Ok(());
            }
        }
    }

    /// Trino folds every name, quoted or not, and has a fixed set of operators.
    fn trino_token(&mut self, first: char) -> Result<Token> {
        const LONG_SYMBOLS: [&str; 7] = ["<>", "!=", "<=", ">=", "||", "->", "=>"];
        let rest = self.rest;
        let begins =
            |prefix: &str| rest.get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix));
        let is_parameter = first == '$' && self.rest[1..].starts_with(|next: char| next.is_ascii_digit());
        match first {
            _ if begins("u&'") || is_parameter => self.postgres_token(first),
            '\'' | '0'..='9' | '.' => self.postgres_token(first),
            _ if self.eat("x'") => self.string(false).map(Token::HexStringLiteral),
            _ if self.eat("\"") => name(&self.quoted_name()?.to_lowercase(), Some('"')),
            'a'..='z' | 'A'..='Z' | '_' => name(
                &self.take_while(|next| next.is_ascii_alphanumeric() || next == '_').to_ascii_lowercase(),
                None,
            ),
            _ if self.eat("?") => {
                self.question_marks += 1;
                Ok(Token::Placeholder(format!("${}", self.question_marks)))
            }
            _ => match self.take(if LONG_SYMBOLS.into_iter().any(begins) { 2 } else { first.len_utf8() }) {
                "!=" => Ok(Token::Neq),
                text @ ("||" | "->" | "|" | "^") => Ok(Token::CustomBinaryOperator(text.to_owned())),
                text => symbol(text).ok_or_else(|| invalid(format!("syntax error at or near \"{text}\""))),
            },
        }
    }

    fn token(&mut self, first: char) -> Result<Token> {
        match self.dialect {
            Dialect::Postgres => self.postgres_token(first),
            Dialect::Trino => self.trino_token(first),
        }
    }

    fn postgres_token(&mut self, first: char) -> Result<Token> {
        let digit_follows = self.rest[first.len_utf8()..].starts_with(|next: char| next.is_ascii_digit());
        match first {
            _ if self.eat("'") => self.string(false).map(Token::SingleQuotedString),
            // This is a `char`, which differs from other strings only by its trailing spaces.
            _ if self.eat("n'") => self.string(false).map(|text| match text.ends_with(' ') {
                true => Token::NationalStringLiteral(text),
                false => Token::SingleQuotedString(text),
            }),
            _ if self.eat("e'") => self.string(true).map(Token::SingleQuotedString),
            _ if self.eat("\"") => name(&self.quoted_name()?, Some('"')),
            _ if self.eat("u&'") => {
                let text = self.string(false)?;
                self.unicode_escapes(&text).map(Token::SingleQuotedString)
            }
            _ if self.eat("u&\"") => {
                let text = self.quoted_name()?;
                name(&self.unicode_escapes(&text)?, Some('"'))
            }
            _ if self.eat("b'") || self.eat("x'") => {
                Err(ErrorKind::Unsupported.with("bit strings are not supported"))
            }
            _ if starts_word(first) => name(self.take_while(continues_word), None),
            '0'..='9' => self.number(),
            '.' if digit_follows => self.number(),
            '$' if digit_follows => {
                self.take(1);
                let number = self.take_while(|character| character.is_ascii_digit());
                Ok(Token::Placeholder(format!("${number}")))
            }
            '$' => self.dollar_quoted().map(Token::SingleQuotedString),
            _ if OPERATOR_CHARACTERS.contains(first) => Ok(self.operator()),
            _ => {
                let is_double = self.rest.starts_with("::") || self.rest.starts_with(":=");
                let text = self.take(if is_double { 2 } else { 1 });
                symbol(text).ok_or_else(|| invalid(format!("syntax error at or near \"{text}\"")))
            }
        }
    }

    /// An operator is as long as possible, but `a>-1` compares with minus one. Only an operator that has
    /// a character which the SQL standard's operators lack may end in a sign.
    fn operator(&mut self) -> Token {
        const MAX_BYTES: usize = 63;
        let bytes = self.rest.as_bytes();
        let is_part = |index: usize| {
            let starts_comment = bytes[index..].starts_with(b"--") || bytes[index..].starts_with(b"/*");
            !starts_comment && OPERATOR_CHARACTERS.contains(char::from(bytes[index]))
        };
        let length = (0..bytes.len().min(MAX_BYTES)).take_while(|&index| is_part(index)).count();
        let run = &self.rest[..length];
        let may_end_in_sign = run.contains(|character| "~!@#%^&|`?".contains(character));
        let length = if may_end_in_sign { length } else { run.trim_end_matches(['+', '-']).len().max(1) };
        match self.take(length) {
            "!=" => Token::Neq,
            text => symbol(text).unwrap_or_else(|| Token::CustomBinaryOperator(text.to_owned())),
        }
    }

    fn number(&mut self) -> Result<Token> {
        if let [b'0', b'x' | b'X' | b'o' | b'O' | b'b' | b'B', ..] = self.rest.as_bytes() {
            let written = self.take_while(|character| character.is_ascii_digit() || starts_word(character));
            return match crossdock_expression::plain_spelling(written) {
                plain if plain != written => Ok(Token::Number(plain.into_owned(), false)),
                _ => Err(invalid("trailing junk after numeric literal")),
            };
        }
        let start = self.rest;
        self.digits();
        if !self.rest.starts_with("..") && self.eat(".") {
            self.digits();
        }
        let exponent = self.rest.strip_prefix(['e', 'E']);
        let exponent = exponent.map(|signed| signed.strip_prefix(['+', '-']).unwrap_or(signed));
        if let Some(digits) = exponent.filter(|digits| digits.starts_with(|next: char| next.is_ascii_digit()))
        {
            self.take(self.rest.len() - digits.len());
            self.digits();
        }
        if self.rest.starts_with(starts_word) {
            return Err(invalid("trailing junk after numeric literal"));
        }
        Ok(Token::Number(start[..start.len() - self.rest.len()].replace('_', ""), false))
    }

    /// Digits, which single underscores may separate.
    fn digits(&mut self) {
        while !self.take_while(|character| character.is_ascii_digit()).is_empty() {
            if let [b'_', b'0'..=b'9', ..] = self.rest.as_bytes() {
                self.take(1);
            }
        }
    }

    fn quoted_name(&mut self) -> Result<String> {
        let mut name = String::new();
        loop {
            name.push_str(self.take_while(|character| character != '"'));
            if self.eat("\"\"") {
                name.push('"');
            } else if self.eat("\"") {
                return Ok(name);
            } else {
                return Err(invalid("unterminated quoted identifier"));
            }
        }
    }

    /// The rest of a string whose opening quote has been read.
    fn string(&mut self, has_escapes: bool) -> Result<String> {
        let mut bytes = Vec::new();
        loop {
            let is_plain = |character| character != '\'' && !(has_escapes && character == '\\');
            bytes.extend(self.take_while(is_plain).as_bytes());
            if self.eat("''") {
                bytes.push(b'\'');
            } else if self.eat("\\") {
                self.escape(&mut bytes)?;
            } else if !self.eat("'") {
                return Err(invalid("unterminated quoted string"));
            } else if !self.eat_continuation() {
                let text = String::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
                return text.ok_or_else(|| {
                    ErrorKind::InvalidText.with("invalid byte sequence for encoding \"UTF8\"")
                });
            }
        }
    }

    /// Two strings are one if a line ends between them.
    fn eat_continuation(&mut self) -> bool {
        let mut ahead = self.rest.trim_start_matches(is_blank);
        while ahead.starts_with("--") {
            ahead = ahead
                .trim_start_matches(|character| character != '\n' && character != '\r')
                .trim_start_matches(is_blank);
        }
        let gap = &self.rest[..self.rest.len() - ahead.len()];
        let continues =
            ahead.starts_with('\'') && gap.contains(['\n', '\r']) && self.dialect == Dialect::Postgres;
        if continues {
            self.take(gap.len() + 1);
        }
        continues
    }

    /// What follows a backslash in `E'...'`.
    fn escape(&mut self, bytes: &mut Vec<u8>) -> Result<()> {
        let character = match self.rest.as_bytes() {
            [b'0'..=b'7', ..] => {
                bytes.push(self.code(8, 3).unwrap_or_default() as u8);
                return Ok(());
            }
            [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
                self.take(1);
                bytes.push(self.code(16, 2).unwrap_or_default() as u8);
                return Ok(());
            }
            [b'u' | b'U', ..] => self.code_point(["u", "U"], 8, "\\")?,
            _ => match self.take_character().ok_or_else(|| invalid("unterminated quoted string"))? {
                'b' => '\x08',
                'f' => '\x0c',
                'n' => '\n',
                'r' => '\r',
                't' => '\t',
                other => other,
            },
        };
        bytes.extend(character.encode_utf8(&mut [0; 4]).as_bytes());
        Ok(())
    }

    fn code(&mut self, radix: u32, most_digits: usize) -> Option<u32> {
        let digits = self.rest.chars().take(most_digits).take_while(|digit| digit.is_digit(radix)).count();
        u32::from_str_radix(self.take(digits), radix).ok()
    }

    /// A character's number in hexadecimal: four digits after the first of `marks`, or `long_digits` after
    /// the second. The first half of a surrogate pair must be followed by `escape` and the other half.
    fn code_point(&mut self, marks: [&str; 2], long_digits: usize, escape: &str) -> Result<char> {
        let unit = |lexer: &mut Self| {
            let (mark, digits) =
                if lexer.rest.starts_with(marks[1]) { (marks[1], long_digits) } else { (marks[0], 4) };
            let text = lexer.rest.strip_prefix(mark)?.get(..digits)?;
            text.bytes().all(|digit| digit.is_ascii_hexdigit()).then_some(())?;
            lexer.take(mark.len() + digits);
            u32::from_str_radix(text, 16).ok()
        };
        let code = unit(self).and_then(|first| match first {
            0xD800..0xDC00 if self.eat(escape) => {
                let second = unit(self).filter(|second| (0xDC00..0xE000).contains(second))?;
                Some(0x10000 + ((first - 0xD800) << 10) + (second - 0xDC00))
            }
            _ => Some(first),
        });
        code.filter(|&code| code != 0)
            .and_then(char::from_u32)
            .ok_or_else(|| invalid("invalid Unicode escape"))
    }

    /// Reads the `UESCAPE` that may follow `U&'text'`, and replaces the escapes in `text`.
    fn unicode_escapes(&mut self, text: &str) -> Result<String> {
        let mut ahead = self.clone();
        let mut escape = "\\".to_owned();
        if ahead.skip_blanks().is_ok() && ahead.eat("uescape") {
            *self = ahead;
            self.skip_blanks()?;
            escape = if self.eat("'") { self.string(false)? } else { String::new() };
        }
        if !matches!(escape.as_bytes(), [mark] if !mark.is_ascii_hexdigit() && !b"+'\" ".contains(mark)) {
            return Err(invalid("invalid Unicode escape character"));
        }
        let mut inner = Lexer::new(text);
        let mut result = String::new();
        while let Some(character) = inner.take_character() {
            let is_escape = escape.starts_with(character) && !inner.eat(&escape);
            result.push(if is_escape { inner.code_point(["", "+"], 6, &escape)? } else { character });
        }
        Ok(result)
    }

    fn dollar_quoted(&mut self) -> Result<String> {
        let after_tag = self.rest[1..].trim_start_matches(|next| continues_word(next) && next != '$');
        if !after_tag.starts_with('$') {
            return Err(invalid("syntax error at or near \"$\""));
        }
        let delimiter = self.take(self.rest.len() - after_tag.len() + 1);
        let text = self.take(self.rest.find(delimiter).unwrap_or(self.rest.len()));
        if self.rest.is_empty() {
            return Err(invalid("unterminated dollar-quoted string"));
        }
        self.take(delimiter.len());
        Ok(text.to_owned())
    }
}

fn symbol(text: &str) -> Option<Token> {
    SYMBOLS.iter().find(|(spelling, _)| *spelling == text).map(|(_, token)| token.clone())
}

fn name(text: &str, quote: Option<char>) -> Result<Token> {
    match text.len() {
        0 => Err(invalid("zero-length delimited identifier")),
        1..=MAX_NAME_BYTES => Ok(Token::make_word(text, quote)),
        _ => Err(ErrorKind::TooComplex.with(format!("a name may have at most {MAX_NAME_BYTES} bytes"))),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_bare_question_marks_are_numbered() {
        let quoted = r#"SELECT 'é?''?', "?", $t$why?$t$, E'it\'s so?' /* /* */ ? */ FROM t"#;
        assert_eq!(
            super::with_numbered_parameters(&format!("{quoted} WHERE a>? -- ?\nAND b=?")),
            format!("{quoted} WHERE a> $1  -- ?\nAND b= $2 ")
        );
    }
}
