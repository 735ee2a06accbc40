//! Perl's regular expressions that no automaton can match: those that look ahead or behind, or refer back to a group.
//!
//! The library's parser lacks these constructs, so each is first written as a group with a name that says what it is.
//! The search backtracks, and so may take very long. It can be stopped, and its memory has a bound.

use crossdock_protocol::{Error, ErrorKind, Result};
use regex_automata::util::captures::{Captures, GroupInfo};
use regex_automata::util::look::LookMatcher;
use regex_automata::util::primitives::NonMaxUsize;
use regex_automata::{Input, PatternID};
use regex_syntax::hir::{Capture, Class, ClassUnicode, Hir, HirKind, Look, Repetition};

use crate::stop;

const MAX_INSTRUCTIONS: usize = 10_000;
const MAX_RANGES: usize = 100_000;
const MAX_CHOICES: usize = 100_000;
const STEPS_BETWEEN_CHECKS: usize = 4096;
/// Each opening, and how the name of the group that stands for it begins.
const OPENINGS: [(&str, &str); 4] =
    [("(?=", "_.ahead."), ("(?!", "_.not.ahead."), ("(?<=", "_.behind."), ("(?<!", "_.not.behind.")];
const REFERENCE: &str = "_.same.";

#[derive(Default)]
pub(super) struct Lookaround {
    program: Vec<Instruction>,
    /// For each of the pattern's own groups from the first on: its index in the parsed pattern, and its name.
    groups: Vec<(u32, Option<String>)>,
    ranges: usize,
}

enum Instruction {
    Literal(Box<[u8]>),
    Class(ClassUnicode),
    Look(Look),
    /// Notes the place in a slot of the groups.
    Save(usize),
    /// The text that a group has matched.
    Same(usize),
    /// Goes on at the first instruction, and if that fails at the second.
    Either(usize, usize),
    Jump(usize),
    /// Tries the instructions up to the next `Accept`, and goes on at `next`. `behind` is the most bytes that they match.
    Around {
        behind: Option<usize>,
        is_negated: bool,
        next: usize,
    },
    Accept,
}

/// What is left to try, or to undo on the way back to that.
enum Choice {
    Resume { instruction: usize, place: usize },
    Restore { slot: usize, place: Option<NonMaxUsize> },
}

fn unsupported(what: &str) -> Error {
    ErrorKind::Unsupported.with(format!("{what} in a regular expression is not supported"))
}

/// `source` with a named group for each of the constructs. `None` if it has none.
pub(super) fn as_groups(source: &str) -> Option<String> {
    let (mut out, mut rest, mut classes, mut count) = (String::new(), source, 0_usize, 0);
    while let Some(letter) = rest.chars().next() {
        let opening = OPENINGS.iter().find(|(opening, _)| classes == 0 && rest.starts_with(opening));
        let length = match (opening, rest.as_bytes()) {
            (Some((opening, name)), _) => {
                count += 1;
                out += &format!("(?P<{name}{count}>");
                opening.len()
            }
            (_, &[b'\\', digit @ b'1'..=b'9', ref after @ ..])
                if classes == 0
                    && !after.first().is_some_and(u8::is_ascii_digit)
                    && !source.contains("(?i") =>
            {
                count += 1;
                // The parser would drop the repetition of an empty group.
                out += &format!("(?P<{REFERENCE}{}.{count}>.+)", char::from(digit));
                2
            }
            _ => {
                let is_closing = letter == ']' && !out.ends_with('[') && !out.ends_with("[^");
                classes = (classes + usize::from(letter == '[')).saturating_sub(is_closing.into());
                let length = rest.chars().take(1 + usize::from(letter == '\\')).map(char::len_utf8).sum();
                out += &rest[..length];
                length
            }
        };
        rest = &rest[length..];
    }
    // The parser drops a group that is repeated no times, and the later ones would get other numbers.
    (count > 0 && !source.contains("){0}")).then_some(out)
}

impl Lookaround {
    /// `syntax` is what [`as_groups`] gave, once it is parsed.
    pub fn new(syntax: &Hir) -> Result<(Self, Captures)> {
        let mut matcher = Self::default();
        matcher.find_groups(syntax);
        matcher.compile(syntax)?;
        matcher.program.push(Instruction::Accept);
        let names = [None].into_iter().chain(matcher.groups.iter().map(|(_, name)| name.as_deref()));
        let groups = GroupInfo::new([names]).map_err(|_| unsupported("this use of groups"))?;
        Ok((matcher, Captures::all(groups)))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.program[..]) + self.ranges * 2 * size_of::<char>()
    }

    fn find_groups(&mut self, syntax: &Hir) {
        if let HirKind::Capture(group) = syntax.kind()
            && construct_of(group).is_none()
        {
            self.groups.push((group.index, group.name.as_deref().map(str::to_owned)));
        }
        syntax.kind().subs().iter().for_each(|part| self.find_groups(part));
    }

    /// Returns its place. One that leads to later instructions is put right once those are known.
    fn push(&mut self, instruction: Instruction) -> Result<usize> {
        if self.program.len() >= MAX_INSTRUCTIONS || self.ranges > MAX_RANGES {
            return Err(ErrorKind::TooComplex.with("the regular expression is too complex"));
        }
        self.program.push(instruction);
        Ok(self.program.len() - 1)
    }

    fn compile(&mut self, syntax: &Hir) -> Result<()> {
        match syntax.kind() {
            HirKind::Empty => Ok(()),
            HirKind::Literal(bytes) => self.push(Instruction::Literal(bytes.0.clone())).map(drop),
            HirKind::Class(class) => {
                let class = match class {
                    Class::Unicode(class) => class.clone(),
                    Class::Bytes(class) => {
                        class.to_unicode_class().ok_or_else(|| unsupported("a class of bytes"))?
                    }
                };
                self.ranges += class.ranges().len();
                self.push(Instruction::Class(class)).map(drop)
            }
            HirKind::Look(look) => self.push(Instruction::Look(*look)).map(drop),
            HirKind::Concat(parts) => parts.iter().try_for_each(|part| self.compile(part)),
            HirKind::Alternation(branches) => {
                let mut jumps = Vec::new();
                for branch in &branches[..branches.len() - 1] {
                    let choice = self.push(Instruction::Accept)?;
                    self.compile(branch)?;
                    jumps.push(self.push(Instruction::Accept)?);
                    self.program[choice] = Instruction::Either(choice + 1, self.program.len());
                }
                self.compile(&branches[branches.len() - 1])?;
                let end = self.program.len();
                jumps.into_iter().for_each(|jump| self.program[jump] = Instruction::Jump(end));
                Ok(())
            }
            HirKind::Repetition(repetition) => self.compile_repetition(repetition),
            HirKind::Capture(group) => self.compile_group(group),
        }
    }

    fn compile_repetition(&mut self, Repetition { min, max, greedy, sub }: &Repetition) -> Result<()> {
        (0..*min).try_for_each(|_| self.compile(sub))?;
        let mut choices = Vec::new();
        for _ in 0..max.map_or(1, |max| max - min) {
            choices.push(self.push(Instruction::Accept)?);
            self.compile(sub)?;
        }
        if max.is_none() {
            self.push(Instruction::Jump(choices[0]))?;
        }
        let end = self.program.len();
        for choice in choices {
            self.program[choice] = if *greedy {
                Instruction::Either(choice + 1, end)
            } else {
                Instruction::Either(end, choice + 1)
            };
        }
        Ok(())
    }

    fn compile_group(&mut self, group: &Capture) -> Result<()> {
        let Some(construct) = construct_of(group) else {
            let number = 1 + self.groups.partition_point(|(index, _)| *index < group.index);
            self.push(Instruction::Save(2 * number))?;
            self.compile(&group.sub)?;
            return self.push(Instruction::Save(2 * number + 1)).map(drop);
        };
        if let Some(rest) = construct.strip_prefix(REFERENCE) {
            let number = rest
                .get(..1)
                .and_then(|digit| digit.parse().ok())
                .filter(|&number| number <= self.groups.len());
            return self
                .push(Instruction::Same(number.ok_or_else(|| unsupported("a reference to no group"))?))
                .map(drop);
        }
        let length = || {
            group.sub.properties().maximum_len().ok_or_else(|| unsupported("looking behind without a bound"))
        };
        let behind = construct.contains("behind").then(length).transpose()?;
        let start = self.push(Instruction::Accept)?;
        self.compile(&group.sub)?;
        let next = self.push(Instruction::Accept)? + 1;
        self.program[start] = Instruction::Around { behind, is_negated: construct.contains("not"), next };
        Ok(())
    }

    /// Puts the first match in `groups`.
    pub fn search(&self, text: &str, input: &Input, groups: &mut Captures) -> Result<()> {
        groups.clear();
        let mut search =
            Search { program: &self.program, text, slots: groups.slots_mut(), choices: Vec::new(), steps: 0 };
        for start in (input.start()..=text.len()).filter(|&start| text.is_char_boundary(start)) {
            if let Some(end) = search.run(0, start, None)? {
                search.slots[..2].copy_from_slice(&[start, end].map(NonMaxUsize::new));
                groups.set_pattern(Some(PatternID::ZERO));
                break;
            }
        }
        Ok(())
    }
}

fn construct_of(group: &Capture) -> Option<&str> {
    group.name.as_deref().filter(|name| name.starts_with("_."))
}

struct Search<'a> {
    program: &'a [Instruction],
    text: &'a str,
    slots: &'a mut [Option<NonMaxUsize>],
    choices: Vec<Choice>,
    steps: usize,
}

impl Search<'_> {
    /// Where the first match from `place` ends, which must be at `end` if that is given.
    fn run(&mut self, instruction: usize, place: usize, end: Option<usize>) -> Result<Option<usize>> {
        let earlier = self.choices.len();
        self.choices.push(Choice::Resume { instruction, place });
        while self.choices.len() > earlier {
            match self.choices.pop().expect("there is one") {
                Choice::Restore { slot, place } => self.slots[slot] = place,
                Choice::Resume { instruction, place } => {
                    let found = self.follow(instruction, place)?;
                    if found.is_some() && (end.is_none() || end == found) {
                        // A lookaround is never tried in another way, but its groups may yet have to be forgotten.
                        let is_resumption = |choice: &mut Choice| matches!(choice, Choice::Resume { .. });
                        self.choices.extract_if(earlier.., is_resumption).for_each(drop);
                        return Ok(found);
                    }
                }
            }
        }
        Ok(None)
    }

    /// Takes the first way at each choice, and notes the other.
    fn follow(&mut self, mut instruction: usize, mut place: usize) -> Result<Option<usize>> {
        loop {
            self.steps += 1;
            if self.steps.is_multiple_of(STEPS_BETWEEN_CHECKS) {
                stop::check()?;
                if self.choices.len() > MAX_CHOICES {
                    return Err(
                        ErrorKind::TooComplex.with("a regular expression has too many ways to match a text")
                    );
                }
            }
            let rest = &self.text[place..];
            let taken = |part: &[u8]| rest.as_bytes().starts_with(part).then_some(part.len());
            instruction += 1;
            let length = match &self.program[instruction - 1] {
                Instruction::Accept => return Ok(Some(place)),
                Instruction::Literal(bytes) => taken(bytes),
                Instruction::Class(class) => {
                    rest.chars().next().filter(|&next| holds(class, next)).map(char::len_utf8)
                }
                Instruction::Look(look) => regex_automata::util::look::Look::from_repr(look.as_repr())
                    .is_some_and(|look| LookMatcher::new().matches(look, self.text.as_bytes(), place))
                    .then_some(0),
                &Instruction::Same(group) => self.slots[2 * group]
                    .zip(self.slots[2 * group + 1])
                    .and_then(|(start, end)| taken(self.text.as_bytes().get(start.get()..end.get())?)),
                &Instruction::Save(slot) => {
                    let place = std::mem::replace(&mut self.slots[slot], NonMaxUsize::new(place));
                    self.choices.push(Choice::Restore { slot, place });
                    Some(0)
                }
                &Instruction::Either(first, second) => {
                    self.choices.push(Choice::Resume { instruction: second, place });
                    instruction = first;
                    Some(0)
                }
                &Instruction::Jump(next) => {
                    instruction = next;
                    Some(0)
                }
                &Instruction::Around { behind, is_negated, next } => {
                    let is_found =
                        self.look_around(std::mem::replace(&mut instruction, next), place, behind)?;
                    (is_found != is_negated).then_some(0)
                }
            };
            let Some(length) = length else { return Ok(None) };
            place += length;
        }
    }

    fn look_around(&mut self, instruction: usize, place: usize, behind: Option<usize>) -> Result<bool> {
        for start in (place.saturating_sub(behind.unwrap_or(0))..=place).rev() {
            if self.text.is_char_boundary(start)
                && self.run(instruction, start, behind.map(|_| place))?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn holds(class: &ClassUnicode, letter: char) -> bool {
    let place = class.ranges().partition_point(|range| range.end() < letter);
    class.ranges().get(place).is_some_and(|range| range.start() <= letter)
}
