//! PostgreSQL's three languages of patterns, in terms of automata that take linear time.

use std::iter::Peekable;
use std::ops::Range;
use std::str::Chars;

use crossdock_protocol::{Error, ErrorKind, Result};
use itertools::Itertools;
use regex_automata::util::{captures::Captures, primitives::NonMaxUsize, syntax};
use regex_automata::{Anchored, Input, MatchKind, PatternID};
use regex_syntax::ast::parse::ParserBuilder;
use regex_syntax::ast::{AssertionKind, Ast, RepetitionKind};

use super::automaton::{self, Automaton, invalid};
use super::dissection::{self, Dissection};
use super::greed::{self, Greed};

/// A regular expression, and the groups of its last match.
pub(crate) struct Pattern {
    first: Automaton,
    ending: Ending,
    groups: Captures,
    /// For a pattern whose groups the automata may fill wrongly.
    division: Option<Box<Division>>,
}

struct Division {
    pattern: Ast,
    syntax: syntax::Config,
    /// Made when a group is first read.
    dissection: Option<Dissection>,
    /// Whether the groups of the last match have been put right.
    is_done: bool,
}

/// Which of the matches that start first is wanted.
enum Ending {
    /// Perl's, which for most patterns is PostgreSQL's too.
    First,
    Longest(Box<Automaton>),
    Shortest,
    /// The pattern ends in a `.*` that takes all the rest of the text. This is what comes before that.
    WithTheRest(Box<Automaton>),
}

/// What a pattern's flags come to. Of two that disagree, the later one counts.
#[derive(Default)]
struct Options {
    ignore_case: bool,
    ignore_whitespace: bool,
    is_literal: bool,
    /// Whether `^` and `$` match at every line.
    anchors_lines: bool,
    /// Whether `.` and negated classes leave out the newline.
    stops_at_newline: bool,
}

impl Options {
    fn set(&mut self, flags: &str) -> Result<()> {
        for flag in flags.chars() {
            match flag {
                'g' => {}
                'c' | 'i' => self.ignore_case = flag == 'i',
                't' | 'x' => self.ignore_whitespace = flag == 'x',
                'q' => self.is_literal = true,
                'm' | 'n' | 'p' | 's' | 'w' => {
                    self.anchors_lines = matches!(flag, 'm' | 'n' | 'w');
                    self.stops_at_newline = matches!(flag, 'm' | 'n' | 'p');
                }
                _ => {
                    let message = format!("invalid regular expression option: \"{flag}\"");
                    return Err(ErrorKind::InvalidArgument.with(message));
                }
            }
        }
        Ok(())
    }

    /// Obeys the options at the start of a pattern, such as `(?i)`, and returns what follows them.
    fn read_from<'a>(&mut self, source: &'a str) -> Result<&'a str> {
        if self.is_literal {
            return Ok(source);
        }
        if let Some(rest) = source.strip_prefix("***=") {
            self.is_literal = true;
            return Ok(rest);
        }
        let source = source.strip_prefix("***:").unwrap_or(source);
        match source.strip_prefix("(?").and_then(|rest| rest.split_once(')')) {
            Some((flags, rest)) if flags.chars().all(|flag| flag.is_ascii_alphabetic()) => {
                self.set(flags).map(|()| rest)
            }
            _ => Ok(source),
        }
    }
}

impl Pattern {
    pub fn new((source, flags): (&str, &str)) -> Result<Self> {
        automaton::check_length(source)?;
        let mut options = Options::default();
        options.set(flags)?;
        let source = options.read_from(source)?;
        let text = if options.is_literal {
            source.chars().map(literal).collect()
        } else {
            translate(source, options.stops_at_newline)?
        };
        automaton::check_length(&text)?;
        let syntax = syntax::Config::new()
            .case_insensitive(options.ignore_case)
            .ignore_whitespace(options.ignore_whitespace)
            .multi_line(options.anchors_lines)
            .dot_matches_new_line(!options.stops_at_newline);
        let build = |kind| Automaton::new(&text, syntax, kind);
        let first = build(MatchKind::LeftmostFirst)?;
        let has_choices = options.ignore_whitespace
            || ["|", "?", ")*", ")+", "){"].iter().any(|choice| text.contains(choice));
        let parse =
            || ParserBuilder::new().ignore_whitespace(options.ignore_whitespace).build().parse(&text).ok();
        let tree = has_choices.then(parse).flatten();
        let ending = match &tree {
            _ if let Some(head) = before_the_rest(&text, syntax) => {
                Ending::WithTheRest(Box::new(Automaton::new(head, syntax, MatchKind::LeftmostFirst)?))
            }
            None => Ending::First,
            Some(tree) if greed::divides_as_in_perl(tree) && !greed::is_mixed(tree) => Ending::First,
            Some(tree) if greed::of(tree) != Some(Greed::Shortest) => {
                Ending::Longest(Box::new(build(MatchKind::All)?))
            }
            // All its matches end in one place.
            Some(_) if text.ends_with('$') && !syntax.get_multi_line() && !options.ignore_whitespace => {
                Ending::First
            }
            Some(_) => Ending::Shortest,
        };
        let division = |pattern| Box::new(Division { pattern, syntax, dissection: None, is_done: false });
        let division = tree.filter(dissection::is_needed).map(division);
        Ok(Self { groups: first.create_captures(), first, ending, division })
    }

    /// A `LIKE` pattern whose escape character is the backslash.
    pub fn like(pattern: &str, ignore_case: bool) -> Result<Self> {
        automaton::check_length(pattern)?;
        let (mut text, mut letters) = (String::from("^"), pattern.chars());
        while let Some(letter) = letters.next() {
            match letter {
                '%' => text += ".*",
                '_' => text += ".",
                '\\' => text += &literal(letters.next().unwrap_or(letter)),
                _ => text += &literal(letter),
            }
        }
        let syntax = syntax::Config::new().case_insensitive(ignore_case).dot_matches_new_line(true);
        let first = Automaton::new(&(text + "$"), syntax, MatchKind::LeftmostFirst)?;
        Ok(Self { groups: first.create_captures(), first, ending: Ending::First, division: None })
    }

    #[inline]
    pub fn is_match(&mut self, text: &str) -> Result<bool> {
        self.first.is_match(text)
    }

    /// The first match that begins at or after the byte `start`.
    #[inline]
    pub fn find(&mut self, text: &str, start: usize) -> Result<Option<Range<usize>>> {
        if start > text.len() {
            return Ok(None);
        }
        let input = Input::new(text).range(start..);
        let from = |start| input.clone().range(start..).anchored(Anchored::Yes);
        match &mut self.ending {
            Ending::First => self.first.search(&input, &mut self.groups)?,
            Ending::Longest(longest) => {
                // Only a slow engine finds the groups of the longest match, and that is usually the first.
                self.first.search(&input, &mut self.groups)?;
                let Some(first) = self.groups.get_match() else { return Ok(None) };
                if first.end() < text.len() && longest.end(&from(first.start()))? != Some(first.end()) {
                    longest.search(&from(first.start()), &mut self.groups)?
                }
            }
            Ending::WithTheRest(head) => {
                head.search(&input, &mut self.groups)?;
                if self.groups.is_match() {
                    self.groups.slots_mut()[1] = NonMaxUsize::new(text.len());
                }
            }
            Ending::Shortest => {
                let Some(start) = self.first.start(&input)? else { return Ok(None) };
                self.first.step_through(&from(start).earliest(true), &mut self.groups)?
            }
        }
        self.division.iter_mut().for_each(|division| division.is_done = false);
        Ok(self.groups.get_match().map(|found| found.range()))
    }

    /// Like `find`, but moves `start` to where the next search must begin.
    #[inline]
    pub fn next(&mut self, text: &str, start: &mut usize) -> Result<Option<Range<usize>>> {
        let Some(found) = self.find(text, *start)? else { return Ok(None) };
        let next_letter = || text[found.end..].chars().next().map_or(1, char::len_utf8);
        *start = found.end + if found.is_empty() { next_letter() } else { 0 };
        Ok(Some(found))
    }

    /// Goes through up to `most` matches from the byte `start` on, and says how many there were.
    pub fn count(&mut self, text: &str, mut start: usize, most: usize) -> Result<usize> {
        let mut count = 0;
        while count < most && self.next(text, &mut start)?.is_some() {
            count += 1;
        }
        Ok(count)
    }

    /// A group of the last match, which was in `text`. Group 0 is the whole match.
    pub fn group(&mut self, text: &str, number: usize) -> Result<Option<Range<usize>>> {
        if let Some(division) = self.division.as_mut().filter(|division| number > 0 && !division.is_done)
            && let Some(found) = self.groups.get_match()
        {
            let dissection = match &mut division.dissection {
                Some(dissection) => dissection,
                unmade => unmade.insert(Dissection::new(&division.pattern, division.syntax)?),
            };
            self.groups.slots_mut()[2..].fill(None);
            dissection.divide(text, found.range(), self.groups.slots_mut())?;
            division.is_done = true;
        }
        Ok(self.groups.get_group(number).map(|span| span.range()))
    }

    /// The numbers of the groups in brackets, or of the whole match if there are none.
    pub fn reported_groups(&self) -> Range<usize> {
        let count = self.groups.group_info().group_len(PatternID::ZERO);
        usize::from(count > 1)..count
    }
}

/// The rest of a pattern that ends in `.*$`, or in `.*` if it is greedy as a whole. That ending always
/// matches, and up to the text's end, so there is no need to walk it.
fn before_the_rest(text: &str, syntax: syntax::Config) -> Option<&str> {
    if !syntax.get_dot_matches_new_line() || syntax.get_multi_line() || syntax.get_ignore_whitespace() {
        return None;
    }
    let tree = text.contains(".*").then(|| ParserBuilder::new().build().parse(text).ok())??;
    let Ast::Concat(sequence) = &tree else { return None };
    let rest = match &sequence.asts[..] {
        parts if parts.iter().any(|part| matches!(part, Ast::Flags(_))) => return None,
        [_, .., rest, Ast::Assertion(end)] if end.kind == AssertionKind::EndLine => rest,
        [_, .., rest] if greed::of(&tree) == Some(Greed::Longest) => rest,
        _ => return None,
    };
    let Ast::Repetition(rest) = rest else { return None };
    let takes_all =
        rest.greedy && rest.op.kind == RepetitionKind::ZeroOrMore && matches!(*rest.ast, Ast::Dot(_));
    takes_all.then(|| &text[..rest.span.start.offset])
}

/// No automaton can match these, and backtracking could not be stopped in time.
fn unsupported(what: &str) -> Error {
    ErrorKind::Unsupported.with(format!("{what} in a regular expression is not supported"))
}

fn literal(letter: char) -> String {
    if letter.is_alphanumeric() { letter.into() } else { format!("\\x{{{:x}}}", u32::from(letter)) }
}

fn eat(letters: &mut Peekable<Chars>, wanted: &str) -> bool {
    let found = letters.clone().take(wanted.len()).eq(wanted.chars());
    if found {
        letters.nth(wanted.len() - 1);
    }
    found
}

/// From PostgreSQL's syntax to the library's.
fn translate(source: &str, stops_at_newline: bool) -> Result<String> {
    let (mut text, mut letters) = (String::new(), source.chars().peekable());
    while let Some(letter) = letters.next() {
        match letter {
            '\\' => text += &escape(&mut letters)?,
            '[' if eat(&mut letters, "[:<:]]") => text += "\\b{start}",
            '[' if eat(&mut letters, "[:>:]]") => text += "\\b{end}",
            '[' => text += &class(&mut letters, stops_at_newline)?,
            '{' if !letters.peek().is_some_and(char::is_ascii_digit) => text += "\\{",
            '(' if ["?=", "?!", "?<=", "?<!"].iter().any(|kind| eat(&mut letters, kind)) => {
                return Err(unsupported("lookahead or lookbehind"));
            }
            _ => text.push(letter),
        }
    }
    Ok(text)
}

fn escape(letters: &mut Peekable<Chars>) -> Result<String> {
    let spelling = match letters.next().ok_or_else(|| invalid("invalid escape \\ sequence"))? {
        'y' => "\\b",
        'Y' => "\\B",
        'm' => "\\b{start}",
        'M' => "\\b{end}",
        'Z' => "\\z",
        'd' => "[0-9]",
        'D' => "[^0-9]",
        's' => SPACE,
        'w' => WORD,
        'S' => return Ok(format!("[^{SPACE}]")),
        'W' => return Ok(format!("[^{WORD}]")),
        'x' => return code_point(letters, 16, usize::MAX),
        '0' if letters.peek().is_some_and(|digit| digit.is_digit(8)) => return code_point(letters, 8, 2),
        '0' => "\\x00",
        'c' if let Some(letter) = letters.next() => {
            return Ok(format!("\\x{:02x}", u32::from(letter) & 0x1f));
        }
        'b' => "\\x08",
        'B' => "\\\\",
        'e' => "\\x1b",
        '1'..='9' => return Err(unsupported("a back reference")),
        letter if letter.is_ascii_alphanumeric() => return Ok(format!("\\{letter}")),
        letter => return Ok(literal(letter)),
    };
    Ok(spelling.to_owned())
}

/// The character whose number comes next, in up to `most` digits.
fn code_point(letters: &mut Peekable<Chars>, radix: u32, most: usize) -> Result<String> {
    let digits: String = letters.peeking_take_while(|digit| digit.is_digit(radix)).take(most).collect();
    let letter = u32::from_str_radix(&digits, radix).ok().and_then(char::from_u32);
    letter.map(literal).ok_or_else(|| invalid("invalid escape \\ sequence"))
}

/// Spaces that do not break a line are not among these.
const SPACE: &str = r"[\s--[\x85\xa0\x{2007}\x{202f}]]";
const WORD: &str = r"[\p{Alphabetic}\d_]";

/// The named classes that reach beyond ASCII, as PostgreSQL has them in a UTF-8 locale.
const CLASSES: [(&str, &str); 10] = [
    (":alpha:]", r"[\p{Alphabetic}\d--0-9]"),
    (":alnum:]", r"[\p{Alphabetic}\d]"),
    (":upper:]", r"\p{Uppercase}\p{Lt}"),
    (":lower:]", r"\p{Lowercase}"),
    (":word:]", WORD),
    (":space:]", SPACE),
    (":cntrl:]", r"\p{Cc}"),
    (":print:]", r"[^\p{Cc}\p{Cn}\x{2028}\x{2029}]"),
    (":graph:]", r"[[^\p{Cc}\p{Cn}\s]\xa0\x{2007}\x{202f}]"),
    (":punct:]", r"[[^\p{Cc}\p{Cn}\s\p{Alphabetic}\d]\xa0\x{2007}\x{202f}]"),
];

/// What follows an opening square bracket.
fn class(letters: &mut Peekable<Chars>, stops_at_newline: bool) -> Result<String> {
    let mut text = String::from(match eat(letters, "^") {
        true if stops_at_newline => r"[^[\n]",
        true => "[^",
        false => "[",
    });
    let empty = text.len();
    loop {
        match letters.next().ok_or_else(|| invalid("brackets [] not balanced"))? {
            ']' if text.len() > empty => return Ok(text + "]"),
            '\\' => text += &escape(letters)?,
            '[' if let Some((_, set)) = CLASSES.iter().find(|(name, _)| eat(letters, name)) => text += set,
            '[' if letters.peek() == Some(&':') => {
                text.extend(['['].into_iter().chain(letters.take_while(|letter| *letter != ']')).chain([']']))
            }
            '[' if matches!(letters.peek(), Some('.' | '=')) => {
                return Err(unsupported("a collating element"));
            }
            '-' if text.len() > empty && !text.ends_with('-') && letters.peek() != Some(&']') => {
                text.push('-')
            }
            letter if letter.is_alphanumeric() => text.push(letter),
            letter => text += &literal(letter),
        }
    }
}

/// Each character of a `LIKE` or `SIMILAR TO` pattern, and whether it was escaped.
fn characters(pattern: &str, escape: &str) -> Result<Vec<(char, bool)>> {
    if escape.chars().count() > 1 {
        let hint = "Escape string must be empty or one character.";
        return Err(ErrorKind::InvalidArgument.with("invalid escape string").with_hint(hint));
    }
    let mut remaining = pattern.chars();
    let next = || match remaining.next()? {
        character if escape.starts_with(character) => Some(remaining.next().map(|escaped| (escaped, true))),
        character => Some(Some((character, false))),
    };
    let characters: Option<_> = std::iter::from_fn(next).collect();
    characters.ok_or_else(|| ErrorKind::InvalidArgument.with("pattern must not end with escape character"))
}

/// The same `LIKE` pattern, with a backslash for its escape character.
pub(super) fn with_backslashes(pattern: &str, escape: &str) -> Result<String> {
    let spell = |(character, is_escaped)| {
        (is_escaped || character == '\\').then_some('\\').into_iter().chain([character])
    };
    Ok(characters(pattern, escape)?.into_iter().flat_map(spell).collect())
}

/// The regular expression that a `SIMILAR TO` pattern stands for. Its only group is the part
/// between escaped quotes. What precedes that takes as little as it can, and the group then as much.
pub(super) fn similar_to(pattern: &str, escape: &str) -> Result<String> {
    automaton::check_length(pattern)?;
    let characters = characters(pattern, escape)?;
    let parts: Vec<_> = characters.split(|character| *character == ('"', true)).collect();
    Ok(match parts[..] {
        [whole] => format!("^(?:{})$", similar_part(whole)),
        [before, wanted, ref after @ ..] if after.len() < 2 => {
            let after = after.first().map_or(String::new(), |after| similar_part(after));
            format!("^(?:{}){{1,1}}?({}){{1,1}}(?:{after})$", similar_part(before), similar_part(wanted))
        }
        _ => return Err(invalid("it has more than two escaped quotes")),
    })
}

fn similar_part(characters: &[(char, bool)]) -> String {
    let (mut expression, mut open_brackets) = (String::new(), 0_usize);
    for &(character, is_escaped) in characters {
        match character {
            _ if is_escaped || character == '\\' => expression.extend(['\\', character]),
            '[' | ']' => {
                open_brackets =
                    if character == '[' { open_brackets + 1 } else { open_brackets.saturating_sub(1) };
                expression.push(character);
            }
            _ if open_brackets > 0 => expression.push(character),
            '%' => expression.push_str(".*"),
            '_' => expression.push('.'),
            '(' => expression.push_str("(?:"),
            '.' | '^' | '$' => expression.extend(['\\', character]),
            _ => expression.push(character),
        }
    }
    expression
}
