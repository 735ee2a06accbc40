//! Parses an SQL/JSON path, by recursive descent.

use std::cell::RefCell;

use crossdock_plan::BinaryOperator::{self, *};
use crossdock_plan::number::Number;
use crossdock_protocol::{Error, ErrorKind, Result};

use super::{Method, Mode, Path, Step, Term, Test};
use crate::functions::Pattern;
use crate::json;

/// A path is parsed and followed by recursion, at worst one level for each token.
const MAX_TOKENS: usize = 1000;
const MAX_NESTING: usize = 50;
/// These end a key that has no quotes.
const SPECIAL: &str = "?%$.[]{}()|&!=<>@#,*:-+/\\\"";
const COMPARISONS: [(&str, BinaryOperator); 7] = [
    ("==", Equal),
    ("!=", NotEqual),
    ("<>", NotEqual),
    ("<=", LessOrEqual),
    (">=", GreaterOrEqual),
    ("<", Less),
    (">", Greater),
];

pub(super) fn parse(text: &str) -> Result<Path> {
    let mut parser =
        Parser { rest: text.trim_ascii_start(), tokens: 0, nesting: 0, filters: 0, subscripts: 0 };
    let mode = parser.choose(&[("strict", Mode::Strict), ("lax", Mode::Lax)]).unwrap_or(Mode::Lax);
    let term = parser.any()?;
    if parser.rest.is_empty() { Ok(Path { mode, term }) } else { Err(parser.unexpected()) }
}

struct Parser<'a> {
    /// It never begins with white space.
    rest: &'a str,
    tokens: usize,
    nesting: usize,
    /// How many of each enclose this place, which decides whether `@` and `last` have a meaning.
    filters: usize,
    subscripts: usize,
}

impl<'a> Parser<'a> {
    fn unexpected(&self) -> Error {
        ErrorKind::Syntax.with(match self.rest {
            "" => "syntax error at end of jsonpath input".to_owned(),
            rest => format!("syntax error at or near \"{rest:.20}\" of jsonpath input"),
        })
    }

    fn advance(&mut self, bytes: usize) -> &'a str {
        let (token, rest) = self.rest.split_at(bytes);
        self.rest = rest.trim_ascii_start();
        self.tokens += 1;
        token
    }

    fn next_word(&self) -> &'a str {
        let ends = |letter: char| letter.is_ascii_whitespace() || SPECIAL.contains(letter);
        self.rest.split(ends).next().unwrap_or_default()
    }

    /// Reads a symbol, or a whole word in either case.
    fn eat(&mut self, token: &str) -> bool {
        let is_next = match token.starts_with(char::is_alphabetic) {
            true => self.next_word().eq_ignore_ascii_case(token),
            false => self.rest.starts_with(token),
        };
        is_next.then(|| self.advance(token.len())).is_some()
    }

    fn expect(&mut self, token: &str) -> Result<()> {
        if self.eat(token) { Ok(()) } else { Err(self.unexpected()) }
    }

    fn choose<T: Copy>(&mut self, choices: &[(&str, T)]) -> Option<T> {
        choices.iter().find(|(token, _)| self.eat(token)).map(|(_, choice)| *choice)
    }

    fn string(&mut self) -> Result<String> {
        let bytes = if self.rest.starts_with('"') { json::string_length(self.rest.as_bytes()) } else { 0 };
        let string = self.rest.get(..bytes).and_then(|quoted| serde_json::from_str::<String>(quoted).ok());
        let string = string.filter(|string| !string.contains('\0')).ok_or_else(|| self.unexpected())?;
        self.advance(bytes);
        Ok(string)
    }

    fn name(&mut self) -> Result<String> {
        match self.next_word() {
            "" => self.string(),
            word => Ok(self.advance(word.len()).to_owned()),
        }
    }

    fn as_test(&self, term: Term) -> Result<Test> {
        if let Term::Test(test) = term { Ok(*test) } else { Err(self.unexpected()) }
    }

    fn as_value(&self, term: Term) -> Result<Term> {
        if let Term::Test(_) = term { Err(self.unexpected()) } else { Ok(term) }
    }

    /// A value or a predicate.
    fn any(&mut self) -> Result<Term> {
        self.chain("||", true, |parser| parser.chain("&&", false, Self::predicate))
    }

    fn value(&mut self) -> Result<Term> {
        self.arithmetic(&[("+", Add), ("-", Subtract)], Self::product).and_then(|term| self.as_value(term))
    }

    /// What `rule` reads, and then a closing bracket.
    fn closed(&mut self, rule: fn(&mut Self) -> Result<Term>) -> Result<Term> {
        let term = rule(self)?;
        self.expect(")").map(|()| term)
    }

    fn chain(
        &mut self,
        symbol: &str,
        decisive: bool,
        operand: fn(&mut Self) -> Result<Term>,
    ) -> Result<Term> {
        let first = operand(self)?;
        if !self.rest.starts_with(symbol) {
            return Ok(first);
        }
        let mut tests = vec![self.as_test(first)?];
        while self.eat(symbol) {
            tests.push(operand(self).and_then(|term| self.as_test(term))?);
        }
        Ok(Term::Test(Box::new(Test::Connective { decisive, tests })))
    }

    fn predicate(&mut self) -> Result<Term> {
        if self.eat("!") {
            let test = self.signed().and_then(|term| self.as_test(term))?;
            return Ok(Term::Test(Box::new(Test::Not(Box::new(test)))));
        }
        let left = self.arithmetic(&[("+", Add), ("-", Subtract)], Self::product)?;
        let test = if let Some(operator) = self.choose(&COMPARISONS) {
            Test::Compare(self.as_value(left)?, operator, self.value()?)
        } else if self.eat("starts") {
            self.expect("with")?;
            match self.start()? {
                prefix @ (Term::Variable(_) | Term::Literal(_)) => {
                    Test::StartsWith(self.as_value(left)?, prefix)
                }
                _ => return Err(self.unexpected()),
            }
        } else if self.eat("like_regex") {
            Test::Matches(self.as_value(left)?, Box::new(RefCell::new(self.pattern()?)))
        } else if self.eat("is") {
            self.expect("unknown")?;
            Test::IsUnknown(Box::new(self.as_test(left)?))
        } else {
            return Ok(left);
        };
        Ok(Term::Test(Box::new(test)))
    }

    /// The flags are XQuery's, and become those of PostgreSQL's functions.
    fn pattern(&mut self) -> Result<Pattern> {
        let source = self.string()?;
        let written = if self.eat("flag") { self.string()? } else { String::new() };
        if let Some(flag) = written.chars().find(|flag| !"ismq".contains(*flag)) {
            return Err(
                ErrorKind::Unsupported.with(format!("the flag \"{flag}\" of like_regex is not supported"))
            );
        }
        let lines = match ['q', 's', 'm'].map(|flag| written.contains(flag)) {
            [true, ..] => "q",
            [_, true, true] => "w",
            [_, true, false] => "s",
            [_, false, true] => "n",
            [_, false, false] => "p",
        };
        Pattern::new((&source, &format!("{lines}{}", if written.contains('i') { "i" } else { "" })))
    }

    fn product(&mut self) -> Result<Term> {
        self.arithmetic(&[("*", Multiply), ("/", Divide), ("%", Remainder)], Self::signed)
    }

    fn arithmetic(
        &mut self,
        operators: &[(&str, BinaryOperator)],
        operand: fn(&mut Self) -> Result<Term>,
    ) -> Result<Term> {
        let mut left = operand(self)?;
        while let Some(operator) = self.choose(operators) {
            let right = operand(self)?;
            left = Term::Arithmetic(Box::new([self.as_value(left)?, self.as_value(right)?]), operator);
        }
        Ok(left)
    }

    /// Every recursion and every repetition comes through here.
    fn signed(&mut self) -> Result<Term> {
        self.nesting += 1;
        self.check_size()?;
        let term = match self.choose(&[("+", Method::Plus), ("-", Method::Minus)]) {
            Some(sign) => Term::Signed(Box::new(self.signed().and_then(|term| self.as_value(term))?), sign),
            None => self.start().and_then(|start| self.steps(start))?,
        };
        self.nesting -= 1;
        Ok(term)
    }

    fn check_size(&self) -> Result<()> {
        if self.nesting > MAX_NESTING || self.tokens > MAX_TOKENS {
            return Err(ErrorKind::TooComplex.with("the JSON path is too complex"));
        }
        Ok(())
    }

    fn start(&mut self) -> Result<Term> {
        if let Some(after) = self.rest.strip_prefix('$') {
            let is_named = after.starts_with(|next: char| {
                next == '"' || !next.is_ascii_whitespace() && !SPECIAL.contains(next)
            });
            self.advance(1);
            return if is_named { self.name().map(Term::Variable) } else { Ok(Term::Root) };
        }
        Ok(match self.next_word() {
            word @ ("true" | "false" | "null") => Term::Literal(self.advance(word.len()).to_owned()),
            word if word.starts_with(|first: char| first.is_ascii_digit()) => self.number()?,
            _ if self.filters > 0 && self.eat("@") => Term::Current,
            _ if self.subscripts > 0 && self.eat("last") => Term::Last,
            _ if self.eat("(") => self.closed(Self::any)?,
            _ if self.eat("exists") => {
                self.expect("(")?;
                Term::Test(Box::new(Test::Exists(self.closed(Self::value)?)))
            }
            _ => {
                let mut quoted = String::new();
                json::write_string(&self.string()?, &mut quoted);
                Term::Literal(quoted)
            }
        })
    }

    fn number(&mut self) -> Result<Term> {
        let bytes = self.rest.as_bytes();
        let after_digits =
            |at: usize| at + bytes[at..].iter().take_while(|byte| byte.is_ascii_digit()).count();
        let mut end = after_digits(0);
        if bytes.get(end) == Some(&b'.') {
            end = after_digits(end + 1);
        }
        if let Some(b'e' | b'E') = bytes.get(end) {
            end = after_digits(end + 1 + usize::from(matches!(bytes.get(end + 1), Some(b'+' | b'-'))));
        }
        let number = Number::parse(&self.rest[..end]).ok_or_else(|| self.unexpected())?;
        self.advance(end);
        Ok(Term::Literal(number.to_string()))
    }

    fn steps(&mut self, start: Term) -> Result<Term> {
        let (start, mut steps) = match start {
            Term::Steps(start, steps) => (*start, steps),
            start => (start, Vec::new()),
        };
        loop {
            self.check_size()?;
            steps.push(match self.rest.as_bytes().first() {
                Some(b'.') => self.member()?,
                Some(b'[') => self.subscripts()?,
                Some(b'?') => self.filter()?,
                _ if steps.is_empty() => return Ok(start),
                _ => return Ok(Term::Steps(Box::new(start), steps)),
            });
        }
    }

    fn member(&mut self) -> Result<Step> {
        self.expect(".")?;
        if self.eat("**") {
            return self.levels().map(Step::Descendants);
        }
        if self.eat("*") {
            return Ok(Step::Members);
        }
        let name = self.name()?;
        if !self.eat("(") {
            return Ok(Step::Member(name));
        }
        let step = match name.to_ascii_lowercase().as_str() {
            "type" => Step::Type,
            "size" => Step::Size,
            "abs" => Step::Method(Method::Abs),
            "floor" => Step::Method(Method::Floor),
            "ceiling" => Step::Method(Method::Ceiling),
            "double" => Step::Method(Method::Double),
            _ => {
                return Err(ErrorKind::Unsupported
                    .with(format!("the method .{name:.50}() of a JSON path is not supported")));
            }
        };
        self.expect(")").map(|()| step)
    }

    /// The first and the last level of `.**`.
    fn levels(&mut self) -> Result<[u32; 2]> {
        if !self.eat("{") {
            return Ok([0, u32::MAX]);
        }
        let level = |parser: &mut Self| match parser.next_word() {
            _ if parser.eat("last") => Ok(u32::MAX),
            word => parser.advance(word.len()).parse().map_err(|_| parser.unexpected()),
        };
        let first = level(self)?;
        let last = if self.eat("to") { level(self)? } else { first };
        self.expect("}").map(|()| [first, last])
    }

    fn subscripts(&mut self) -> Result<Step> {
        self.expect("[")?;
        if self.eat("*") {
            return self.expect("]").map(|()| Step::Elements);
        }
        self.subscripts += 1;
        let mut ranges = Vec::new();
        while ranges.is_empty() || self.eat(",") {
            ranges.push((self.value()?, self.eat("to").then(|| self.value()).transpose()?));
        }
        self.subscripts -= 1;
        self.expect("]").map(|()| Step::Subscripts(ranges))
    }

    fn filter(&mut self) -> Result<Step> {
        self.expect("?")?;
        self.expect("(")?;
        self.filters += 1;
        let test = self.closed(Self::any)?;
        self.filters -= 1;
        self.as_test(test).map(Step::Filter)
    }
}
