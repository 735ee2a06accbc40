//! PostgreSQL's three languages of patterns, in terms of automata that take linear time.

use std::iter::Peekable;
use std::ops::Range;
use std::str::Chars;
use std::sync::LazyLock;

use crossdock_protocol::{Error, ErrorKind, Result};
use itertools::Itertools;
use regex_automata::util::{captures::Captures, primitives::NonMaxUsize, syntax};
use regex_automata::{Anchored, Input, MatchKind, PatternID};
use regex_syntax::ast::parse::ParserBuilder;
use regex_syntax::ast::{AssertionKind, Ast, RepetitionKind};

use super::automaton::{self, Automaton, invalid};
use super::dissection::{self, Dissection};
use super::greed::{self, Greed};
use super::words::in_case;
use crate::stop;

/// A longer pattern is not worth the time to find out whether Perl divides its matches rightly.
const MAX_STUDIED_BYTES: usize = 4096;

/// What a node of a syntax tree takes, for each byte of its pattern.
const TREE_BYTES: usize = 256;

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
    /// Whether the groups are right already, if the match is the one that Perl finds.
    trusts_perl: bool,
    /// Made when a group first has to be put right. It comes with its size.
    dissection: Option<(Dissection, usize)>,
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

    /// What a character of the pattern matches.
    fn spelling(&self, letter: char) -> String {
        match cases(letter) {
            [small, capital] if self.ignore_case && small != capital => {
                format!("[{}{}]", literal(small), literal(capital))
            }
            _ => literal(letter),
        }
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
            source.chars().map(|letter| options.spelling(letter)).collect()
        } else {
            translate(source, &options)?
        };
        automaton::check_length(&text)?;
        let syntax = syntax::Config::new()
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
        let division = |pattern| {
            let trusts_perl =
                text.len() <= MAX_STUDIED_BYTES && greed::has_one_choice_in_each_part(&pattern, &syntax);
            Box::new(Division { pattern, syntax, trusts_perl, dissection: None, is_done: false })
        };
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

    pub fn memory_bytes(&self) -> usize {
        let ending = match &self.ending {
            Ending::Longest(other) | Ending::WithTheRest(other) => other.memory_bytes(),
            Ending::First | Ending::Shortest => 0,
        };
        let division = self.division.as_ref().map_or(0, |division| {
            TREE_BYTES * division.pattern.span().end.offset
                + division.dissection.as_ref().map_or(0, |(_, bytes)| *bytes)
        });
        self.first.memory_bytes() + ending + division
    }

    /// Must be called before each text is searched for a regular expression.
    #[inline]
    pub fn prepared_for(&mut self, text: &str) -> &mut Self {
        self.first.prepare_for(text);
        if let Ending::Longest(other) | Ending::WithTheRest(other) = &mut self.ending {
            other.prepare_for(text);
        }
        self
    }

    #[inline]
    pub fn is_match(&mut self, text: &str) -> Result<bool> {
        self.first.is_match(text)
    }

    /// The first match that begins at or after the byte `start`. If there is none, no group has a value.
    #[inline]
    pub fn find(&mut self, text: &str, start: usize) -> Result<Option<Range<usize>>> {
        self.groups.set_pattern(None);
        if start > text.len() {
            return Ok(None);
        }
        let input = Input::new(text).range(start..);
        let from = |start| input.clone().range(start..).anchored(Anchored::Yes);
        let mut is_perls = !matches!(self.ending, Ending::Shortest);
        match &mut self.ending {
            Ending::First => self.first.search(&input, &mut self.groups)?,
            Ending::Longest(longest) => {
                // Only a slow engine finds the groups of the longest match, and that is usually the first.
                self.first.search(&input, &mut self.groups)?;
                let Some(first) = self.groups.get_match() else { return Ok(None) };
                if first.end() < text.len() && longest.end(&from(first.start()))? != Some(first.end()) {
                    is_perls = false;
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
        self.division.iter_mut().for_each(|division| division.is_done = is_perls && division.trusts_perl);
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
            let (dissection, _) = match &mut division.dissection {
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

/// Its small letter and its capital. The library would add all that fold to the same, such as `ς` for `σ`.
fn cases(letter: char) -> [char; 2] {
    [in_case(letter, char::to_lowercase), in_case(letter, char::to_uppercase)]
}

static CASED_LETTERS: LazyLock<Vec<char>> =
    LazyLock::new(|| ('A'..'\u{20000}').filter(|&letter| cases(letter) != [letter; 2]).collect());

/// What an escape, or a member of a class, stands for.
enum Atom {
    Letter(char),
    /// In the library's syntax.
    Other(String),
}

/// From PostgreSQL's syntax to the library's.
fn translate(source: &str, options: &Options) -> Result<String> {
    let (mut text, mut letters) = (String::new(), source.chars().peekable());
    while let Some(letter) = letters.next() {
        let is_bound = |mut rest: Peekable<Chars>| {
            rest.find(|next| !options.ignore_whitespace || !next.is_whitespace())
                .is_some_and(|next| next.is_ascii_digit())
        };
        match letter {
            '\\' => match escape(&mut letters)? {
                Atom::Letter(letter) => text += &options.spelling(letter),
                Atom::Other(other) => text += &other,
            },
            '[' if eat(&mut letters, "[:<:]]") => text += "\\b{start}",
            '[' if eat(&mut letters, "[:>:]]") => text += "\\b{end}",
            '[' => text += &class(&mut letters, options)?,
            '{' if !is_bound(letters.clone()) => text += "\\{",
            '(' if ["?=", "?!", "?<=", "?<!"].iter().any(|kind| eat(&mut letters, kind)) => {
                return Err(unsupported("lookahead or lookbehind"));
            }
            '(' if eat(&mut letters, "?#") => _ = letters.find(|&letter| letter == ')'),
            // PostgreSQL has no flags here, and no names for groups. The library does.
            '(' if letters.peek() == Some(&'?') => {
                text.push(letter);
                text.extend(letters.by_ref().take_while_inclusive(|letter| !":)>".contains(*letter)));
            }
            '#' if options.ignore_whitespace => _ = letters.find(|&letter| letter == '\n'),
            _ if letter.is_alphabetic() => text += &options.spelling(letter),
            _ => text.push(letter),
        }
    }
    Ok(text)
}

fn escape(letters: &mut Peekable<Chars>) -> Result<Atom> {
    let other = |spelling: &str| Atom::Other(spelling.to_owned());
    Ok(match letters.next().ok_or_else(|| invalid("invalid escape \\ sequence"))? {
        'y' => other("\\b"),
        'Y' => other("\\B"),
        'm' => other("\\b{start}"),
        'M' => other("\\b{end}"),
        'Z' => other("\\z"),
        'd' => other("[0-9]"),
        'D' => other("[^0-9]"),
        's' => other(SPACE),
        'w' => other(WORD),
        'S' => Atom::Other(format!("[^{SPACE}]")),
        'W' => Atom::Other(format!("[^{WORD}]")),
        'x' => code_point(letters, 16, usize::MAX)?,
        'u' => code_point(letters, 16, 4)?,
        'U' => code_point(letters, 16, 8)?,
        '0' if letters.peek().is_some_and(|digit| digit.is_digit(8)) => code_point(letters, 8, 2)?,
        '0' => Atom::Letter('\0'),
        'c' if let Some(letter) = letters.next() => Atom::Letter(char::from(letter as u8 & 0x1f)),
        'b' => Atom::Letter('\x08'),
        'B' => Atom::Letter('\\'),
        'e' => Atom::Letter('\x1b'),
        't' => Atom::Letter('\t'),
        'n' => Atom::Letter('\n'),
        'v' => Atom::Letter('\x0b'),
        'f' => Atom::Letter('\x0c'),
        'r' => Atom::Letter('\r'),
        'a' => Atom::Letter('\x07'),
        '1'..='9' => return Err(unsupported("a back reference")),
        // A property of Unicode, which PostgreSQL lacks.
        kind @ ('p' | 'P') if let Some(name) = letters.next_if(char::is_ascii_alphabetic) => {
            Atom::Other(format!("\\{kind}{name}"))
        }
        letter if letter.is_ascii_alphanumeric() => Atom::Other(format!("\\{letter}")),
        letter => Atom::Letter(letter),
    })
}

/// The character whose number comes next, in up to `most` digits.
fn code_point(letters: &mut Peekable<Chars>, radix: u32, most: usize) -> Result<Atom> {
    let digits: String = letters.peeking_take_while(|digit| digit.is_digit(radix)).take(most).collect();
    let letter = u32::from_str_radix(&digits, radix).ok().and_then(char::from_u32);
    letter.map(Atom::Letter).ok_or_else(|| invalid("invalid escape \\ sequence"))
}

/// Spaces that do not break a line are not among these.
const SPACE: &str = r"[\s--[\x85\xa0\x{2007}\x{202f}]]";
const LETTER: &str = r"[\p{Alphabetic}\d--0-9]";
const WORD: &str = r"[\p{Alphabetic}\d_]";

/// The named classes, as PostgreSQL has them in a UTF-8 locale.
const CLASSES: [(&str, &str); 14] = [
    (":alpha:]", LETTER),
    (":alnum:]", r"[\p{Alphabetic}\d]"),
    (":upper:]", r"\p{Uppercase}\p{Lt}"),
    (":lower:]", r"\p{Lowercase}ǅǈǋǲ"),
    (":digit:]", "[0-9]"),
    (":xdigit:]", "[0-9a-fA-F]"),
    (":blank:]", r"[\x20\t]"),
    (":ascii:]", r"[\x00-\x7f]"),
    (":word:]", WORD),
    (":space:]", SPACE),
    (":cntrl:]", r"\p{Cc}"),
    (":print:]", r"[^\p{Cc}\p{Cn}\x{2028}\x{2029}]"),
    (":graph:]", r"[[^\p{Cc}\p{Cn}\s]\xa0\x{2007}\x{202f}]"),
    (":punct:]", r"[[^\p{Cc}\p{Cn}\s\p{Alphabetic}\d]\xa0\x{2007}\x{202f}]"),
];

/// What follows an opening square bracket.
fn class(letters: &mut Peekable<Chars>, options: &Options) -> Result<String> {
    let mut text = String::from(match eat(letters, "^") {
        true if options.stops_at_newline => r"[^[\n]",
        true => "[^",
        false => "[",
    });
    loop {
        match member(letters, options)? {
            Atom::Other(set) => text += &set,
            Atom::Letter(first) => {
                let is_range = !letters.clone().take(2).eq(['-', ']']) && eat(letters, "-");
                let Atom::Letter(last) =
                    (if is_range { member(letters, options)? } else { Atom::Letter(first) })
                else {
                    return Err(invalid("invalid character range"));
                };
                text +=
                    &if is_range { format!("{}-{}", literal(first), literal(last)) } else { literal(first) };
                if options.ignore_case {
                    stop::check()?;
                    automaton::check_length(&text)?;
                    let cased = &CASED_LETTERS[CASED_LETTERS.partition_point(|&letter| letter < first)..];
                    let others =
                        cased.iter().take_while(|&&letter| letter <= last).flat_map(|&letter| cases(letter));
                    text.extend(others.filter(|other| !(first..=last).contains(other)).map(literal));
                }
            }
        }
        if eat(letters, "]") {
            return Ok(text + "]");
        }
    }
}

fn member(letters: &mut Peekable<Chars>, options: &Options) -> Result<Atom> {
    Ok(match letters.next().ok_or_else(|| invalid("brackets [] not balanced"))? {
        '\\' => escape(letters)?,
        '[' if options.ignore_case && [":upper:]", ":lower:]"].iter().any(|name| eat(letters, name)) => {
            Atom::Other(LETTER.to_owned())
        }
        '[' if let Some((_, set)) = CLASSES.iter().find(|(name, _)| eat(letters, name)) => {
            Atom::Other((*set).to_owned())
        }
        '[' if letters.peek() == Some(&':') => return Err(invalid("invalid character class")),
        '[' if matches!(letters.peek(), Some('.' | '=')) => return Err(unsupported("a collating element")),
        letter => Atom::Letter(letter),
    })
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
    let last_escapes = pattern.chars().rev().take_while(|&character| escape.starts_with(character)).count();
    let unfinished = pattern.strip_suffix(escape).filter(|_| last_escapes % 2 == 1);
    let spelled = characters(unfinished.unwrap_or(pattern), escape)?.into_iter().flat_map(spell);
    Ok(spelled.chain(unfinished.map(|_| '\\')).collect())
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
    let mut class_start = None;
    for &(character, is_escaped) in characters {
        match character {
            _ if is_escaped || character == '\\' => expression.extend(['\\', character]),
            // A bracket that comes first in a class is one of its members.
            ']' if open_brackets == 1
                && class_start.is_some_and(|start| matches!(&expression[start..], "[" | "[^")) =>
            {
                expression.push(character)
            }
            '[' | ']' => {
                class_start = if open_brackets == 0 { Some(expression.len()) } else { class_start };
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

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::super::backtracker::tests::{draw_pattern, draw_text};
    use super::*;

    #[test]
    fn where_perl_is_trusted_a_dissection_finds_the_same_groups() {
        let random = &mut StdRng::seed_from_u64(1);
        let mut compared = 0;
        for ending in ["", "$", ".*$"].iter().cycle().take(6000) {
            let source = draw_pattern(random, 0) + ending;
            let Ok(mut trusting) = Pattern::new((&source, "")) else { continue };
            if !trusting.division.as_ref().is_some_and(|division| division.trusts_perl) {
                continue;
            }
            let mut dissecting = Pattern::new((&source, "")).unwrap();
            dissecting.division.as_mut().unwrap().trusts_perl = false;
            for text in (0..60).map(|_| draw_text(random)) {
                let [found, expected] = [&mut trusting, &mut dissecting].map(|pattern| {
                    compared += usize::from(pattern.find(&text, 0).unwrap().is_some());
                    Vec::from_iter(
                        pattern.reported_groups().map(|group| pattern.group(&text, group).unwrap()),
                    )
                });
                assert_eq!(found, expected, "{source} in {text}");
            }
        }
        assert!(compared > 3000, "{compared}");
    }
}
