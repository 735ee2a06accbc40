//! Trino's functions that take text apart.
//!
//! Their regular expressions are Perl's, in which the first alternative that matches wins and `\b` is a word's edge.
//! PostgreSQL's, in `pattern`, prefer the longest match.

use std::ops::Range;

use arrow::array::{ArrayRef, StringViewArray};
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use crossdock_protocol::{ErrorKind, Result};
use itertools::Itertools;
use regex_automata::Input;
use regex_automata::meta::{Cache, Regex};
use regex_automata::util::captures::Captures;

use super::arguments::{Arguments, Compiled};
use super::backtracker::Backtracker;
use super::lookaround::{self, Lookaround};
use super::matching::lists_of_text;
use super::signature::Parameter::{Integer, Text};
use super::signature::{Function, Returns, builtin, overload, restated};
use crate::stop;

const MAX_AUTOMATON_BYTES: usize = 2 << 20;
/// A search keeps each group's place for each state of its automaton.
const MAX_GROUPS: usize = 64;
const MAX_PATTERN_BYTES: usize = 1 << 16;

pub(super) fn all() -> Vec<Function> {
    let list = || Returns::Always(DataType::new_list(DataType::Utf8View, true));
    let text = Returns::Always(DataType::Utf8View);
    vec![
        builtin("split", [overload(&[Text, Text, Integer], list(), split).optional(1)])
            .example("split('HAM-KIE-OSL', '-', 2)", "Into at most so many parts, if that is given"),
        builtin("regexp_extract", [overload(&[Text, Text, Integer], text, extract).optional(1)]).example(
            r"regexp_extract('order 123', '(\w+) (\d+)', 2)",
            "The first match or its group, or null. Patterns are Perl's",
        ),
        builtin("regexp_extract_all", [overload(&[Text, Text, Integer], list(), extract_all).optional(1)])
            .example(r"regexp_extract_all('1a 2b 14m', '\d+')", ""),
        builtin("regexp_split", [overload(&[Text, Text], list(), split_at_matches)])
            .example(r"regexp_split('1a 2b', '[a-z]\s*')", ""),
        builtin("codepoint", [overload(&[Text], Returns::Always(DataType::Int32), codepoint)])
            .example("codepoint('ö')", ""),
        restated("levenshtein_distance").example("levenshtein_distance('Kiel', 'Keil')", ""),
    ]
}

fn split(arguments: &Arguments) -> Result<ArrayRef> {
    let ([text, delimiter], limit) =
        ([0, 1].map(|index| arguments.text(index)), arguments.read::<Int64Type>(2));
    lists_of_text(arguments, |row, parts| {
        let limit = if arguments.values.len() > 2 { limit(row) } else { i64::MAX };
        match (delimiter(row).as_bytes(), usize::try_from(limit)) {
            ([], _) => return Err(ErrorKind::InvalidArgument.with("the delimiter must not be empty")),
            (&[byte], Ok(limit @ 1..)) => {
                stop::extend(parts, text(row).splitn(limit, char::from(byte)).map(Some))?
            }
            (_, Ok(limit @ 1..)) => stop::extend(parts, text(row).splitn(limit, delimiter(row)).map(Some))?,
            _ => return Err(ErrorKind::InvalidArgument.with("the limit must be positive")),
        }
        Ok(true)
    })
}

fn codepoint(arguments: &Arguments) -> Result<ArrayRef> {
    let text = arguments.text(0);
    arguments.map::<Int32Type>(|row| match text(row).chars().exactly_one() {
        Ok(letter) => Ok(letter as i32),
        Err(_) => Err(ErrorKind::InvalidArgument.with("codepoint takes exactly one character")),
    })
}

pub(super) struct Matcher {
    engine: Engine,
    groups: Captures,
}

enum Engine {
    Automaton { regex: Regex, cache: Box<Cache>, backtracker: Backtracker },
    Lookaround(Lookaround),
}

impl Matcher {
    pub fn new(source: &str) -> Result<Self> {
        let too_complex = || ErrorKind::TooComplex.with("the regular expression is too complex");
        if source.len() > MAX_PATTERN_BYTES {
            return Err(too_complex());
        }
        // `try` must not hide a pattern that Trino could have run, so this is no error of the data.
        let restated = lookaround::as_groups(source);
        let syntax = regex_syntax::parse(restated.as_deref().unwrap_or(source)).map_err(|error| {
            let reason = error.to_string();
            let reason = reason.rsplit("error: ").next().unwrap_or_default();
            ErrorKind::Unsupported.with(format!("the regular expression is not supported: {reason}"))
        })?;
        if syntax.properties().explicit_captures_len() > MAX_GROUPS {
            return Err(too_complex());
        }
        if restated.is_some() {
            let (engine, groups) = Lookaround::new(&syntax)?;
            return Ok(Self { engine: Engine::Lookaround(engine), groups });
        }
        let limits = Regex::config().nfa_size_limit(Some(MAX_AUTOMATON_BYTES));
        let regex = Regex::builder().configure(limits).build_from_hir(&syntax).map_err(|_| too_complex())?;
        let (backtracker, cache) = (Backtracker::new(&syntax), Box::new(regex.create_cache()));
        Ok(Self { groups: regex.create_captures(), engine: Engine::Automaton { regex, cache, backtracker } })
    }

    fn memory_bytes(&self) -> usize {
        match &self.engine {
            Engine::Automaton { regex, cache, backtracker } => {
                regex.memory_usage() + cache.memory_usage() + backtracker.memory_bytes()
            }
            Engine::Lookaround(engine) => engine.memory_bytes(),
        }
    }

    pub fn group_numbered(&self, number: i64) -> Result<usize> {
        let group =
            usize::try_from(number).ok().filter(|&group| group < self.groups.group_info().all_group_len());
        group.ok_or_else(|| ErrorKind::InvalidArgument.with(format!("the pattern has no group {number}")))
    }

    pub fn group_named(&self, name: &str) -> Option<usize> {
        self.groups.group_info().to_index(regex_automata::PatternID::ZERO, name)
    }

    /// The place of a group of the last match that was found with its groups, if it took part.
    pub fn group(&self, group: usize) -> Option<Range<usize>> {
        self.groups.get_group(group).map(|span| span.range())
    }

    /// Finds the next match from `start`, which it moves on, and gives the place of its `group` if that took part.
    pub fn next(
        &mut self,
        text: &str,
        start: &mut usize,
        group: usize,
    ) -> Result<Option<Option<Range<usize>>>> {
        match &mut self.engine {
            Engine::Automaton { regex, cache, .. } if group == 0 => {
                Ok(advance(text, start, |input| Ok(regex.search_with(cache, input)))?.map(Some))
            }
            _ => Ok(self.next_with_groups(text, start)?.map(|_| self.group(group))),
        }
    }

    pub fn next_with_groups(&mut self, text: &str, start: &mut usize) -> Result<Option<Range<usize>>> {
        advance(text, start, |input| {
            match &mut self.engine {
                Engine::Automaton { regex, cache, backtracker } => {
                    backtracker.search(regex, cache, input, &mut self.groups)
                }
                Engine::Lookaround(engine) => engine.search(text, input, &mut self.groups)?,
            }
            Ok(self.groups.get_match())
        })
    }
}

fn advance(
    text: &str,
    start: &mut usize,
    search: impl FnOnce(&Input) -> Result<Option<regex_automata::Match>>,
) -> Result<Option<Range<usize>>> {
    stop::check()?;
    if *start > text.len() {
        return Ok(None);
    }
    let Some(found) = search(&Input::new(text).range(*start..))? else { return Ok(None) };
    let next_letter = || text[found.end()..].chars().next().map_or(1, char::len_utf8);
    *start = found.end() + if found.is_empty() { next_letter() } else { 0 };
    Ok(Some(found.range()))
}

fn extract(arguments: &Arguments) -> Result<ArrayRef> {
    let ([text, source], number) =
        ([0, 1].map(|index| arguments.text(index)), arguments.read::<Int64Type>(2));
    let mut compiled = Compiled::weighed_by(Matcher::memory_bytes);
    arguments.collect::<_, StringViewArray>(|row| {
        let matcher = compiled.get(source(row), Matcher::new)?;
        let group = matcher.group_numbered(number(row))?;
        Ok(matcher.next(text(row), &mut 0, group)?.flatten().map(|found| &text(row)[found]))
    })
}

fn extract_all(arguments: &Arguments) -> Result<ArrayRef> {
    let ([text, source], number) =
        ([0, 1].map(|index| arguments.text(index)), arguments.read::<Int64Type>(2));
    let mut compiled = Compiled::weighed_by(Matcher::memory_bytes);
    lists_of_text(arguments, |row, parts| {
        let (matcher, mut start) = (compiled.get(source(row), Matcher::new)?, 0);
        let group = matcher.group_numbered(number(row))?;
        while let Some(found) = matcher.next(text(row), &mut start, group)? {
            parts.push(found.map(|found| &text(row)[found]));
        }
        Ok(true)
    })
}

fn split_at_matches(arguments: &Arguments) -> Result<ArrayRef> {
    let ([text, source], mut compiled) =
        ([0, 1].map(|index| arguments.text(index)), Compiled::weighed_by(Matcher::memory_bytes));
    lists_of_text(arguments, |row, parts| {
        let (matcher, mut start, mut part_start) = (compiled.get(source(row), Matcher::new)?, 0, 0);
        while let Some(found) = matcher.next(text(row), &mut start, 0)?.flatten() {
            parts.push(Some(&text(row)[part_start..found.start]));
            part_start = found.end;
        }
        parts.push(Some(&text(row)[part_start..]));
        Ok(true)
    })
}
