//! Divides a match among the groups of its pattern, by PostgreSQL's rules.
//!
//! Perl lets each quantifier and each choice have its way in turn. PostgreSQL works from the outside in. The first part
//! of a sequence takes the most text that lets the rest match, or the least if it is lazy, however it has to match that.
//! Only then is that part's own text divided. So in `ab`, the first group of `(a|a.)(b?)` takes both letters.
//!
//! An automaton of the part, run forwards, finds where it can end. One of the rest, run backwards, finds where that
//! can begin.

use std::collections::HashMap;
use std::ops::Range;

use crossdock_protocol::Result;
use itertools::Itertools;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{self, NFA, State, WhichCaptures};
use regex_automata::util::primitives::{NonMaxUsize, StateID};
use regex_automata::util::syntax;
use regex_automata::{Anchored, Input, MatchKind};
use regex_syntax::ast::{Ast, Repetition};

use super::automaton::{BYTES_BETWEEN_CHECKS, after, too_complex};
use super::greed::{self, Greed, has_groups};
use super::words;
use crate::stop;

/// For all the automata of one pattern.
const MAX_BYTES: usize = 64 << 20;
/// For the states of one DFA. A larger automaton goes without.
const CACHE_BYTES: usize = 256 << 10;
/// A DFA is not stopped, so it gets no longer span.
const MAX_UNCHECKED_BYTES: usize = 1 << 10;

/// A pattern, or a part of one.
pub(super) enum Dissection {
    /// It has no group, so it does not matter how it matches.
    Whole,
    Group(usize, Box<Dissection>),
    /// Up to the last part that has a group.
    Sequence(Vec<Step>),
    /// The first branch that matches all the text takes it.
    Choice(Vec<Part>),
    /// From none to `most` times. Its groups are those of the last time.
    Loop {
        body: Box<Part>,
        most: Option<u32>,
    },
}

pub(super) struct Part {
    forwards: Scanner,
    is_lazy: bool,
    inside: Dissection,
}

pub(super) struct Step {
    part: Part,
    /// What follows the part, backwards.
    rest: Scanner,
}

/// Whether a pattern has groups that Perl's rules could fill wrongly.
pub(super) fn is_needed(pattern: &Ast) -> bool {
    // PostgreSQL has no flags inside a pattern, and a part would lose those that are set around it.
    let sets_flags = |part: &Ast| match part {
        Ast::Group(group) => group.flags().is_some_and(|flags| !flags.items.is_empty()),
        _ => matches!(part, Ast::Flags(_)),
    };
    has_groups(pattern) && !greed::divides_as_in_perl(pattern) && !greed::has_part(pattern, &sets_flags)
}

impl Dissection {
    /// It comes with the most memory that it will take.
    pub fn new(pattern: &Ast, syntax: syntax::Config) -> Result<(Self, usize)> {
        let mut compiler = Compiler { syntax, bytes: 0 };
        Ok((compiler.dissection(pattern)?, compiler.bytes))
    }

    /// Sets the `slots` of the groups that take part: two for each. `span` must be a match.
    pub fn divide(
        &mut self,
        text: &str,
        mut span: Range<usize>,
        slots: &mut [Option<NonMaxUsize>],
    ) -> Result<()> {
        match self {
            Self::Whole => {}
            Self::Group(number, inside) => {
                slots[2 * *number] = NonMaxUsize::new(span.start);
                slots[2 * *number + 1] = NonMaxUsize::new(span.end);
                inside.divide(text, span, slots)?;
            }
            Self::Sequence(steps) => {
                for step in steps {
                    let end = step.end(text, &span)?;
                    step.part.inside.divide(text, span.start..end, slots)?;
                    span.start = end;
                }
            }
            Self::Choice(branches) => {
                for branch in branches {
                    if branch.matches(text, &span)? {
                        return branch.inside.divide(text, span, slots);
                    }
                }
            }
            Self::Loop { body, most } => {
                if let Some(start) = body.start_of_last_time(text, &span, *most)? {
                    body.inside.divide(text, start..span.end, slots)?;
                }
            }
        }
        Ok(())
    }
}

impl Step {
    /// Where the part ends, if it and the rest match `span`.
    fn end(&mut self, text: &str, span: &Range<usize>) -> Result<usize> {
        let (mut ends, mut first) = (Places::after(span.start), None);
        let last = self.part.forwards.last_stop(text, span, false, |end| {
            first.get_or_insert(end);
            ends.insert(end);
            true
        })?;
        let end = match first {
            Some(first) if Some(first) != last => {
                let is_greedy = !self.part.is_lazy;
                self.rest.last_stop(text, &(first..span.end), is_greedy, |start| ends.contains(start))?
            }
            only => only,
        };
        Ok(end.unwrap_or(span.end))
    }
}

impl Part {
    fn matches(&mut self, text: &str, span: &Range<usize>) -> Result<bool> {
        Ok(self.forwards.last_stop(text, span, false, |_| true)? == Some(span.end))
    }

    /// Each time takes as much or as little as lets the later ones take the rest, and none is empty unless the text is.
    fn start_of_last_time(
        &mut self,
        text: &str,
        span: &Range<usize>,
        most: Option<u32>,
    ) -> Result<Option<usize>> {
        if span.is_empty() {
            return Ok((!self.is_lazy && self.matches(text, span)?).then_some(span.start));
        }
        let (mut starts, mut used) = (Places::after(span.start), 1);
        starts.insert(span.start);
        // The places from which the end was out of reach and, if times are limited, how many had been used up by then.
        let (mut dead_ends, mut used_at) = (Places::after(span.start), HashMap::new());
        while let Some(start) = starts.last() {
            let may_go_on = most.is_none_or(|most| used < most as usize);
            let is_worth_trying =
                |end| !dead_ends.contains(end) || used_at.get(&end).is_some_and(|&dead| used + 1 < dead);
            let fits = |end: usize| end == span.end || may_go_on && end > start && is_worth_trying(end);
            match self.forwards.last_stop(text, &(start..span.end), self.is_lazy, fits)? {
                Some(end) if end == span.end => return Ok(Some(start)),
                Some(end) => {
                    starts.insert(end);
                    used += 1;
                }
                None => {
                    starts.remove(start);
                    dead_ends.insert(start);
                    used_at.extend(most.map(|_| (start, used)));
                    used -= 1;
                }
            }
        }
        Ok(None)
    }
}

/// A set of places in a text. Each takes one bit, because a part may be able to end at every byte of a long text.
struct Places {
    origin: usize,
    /// The last is never zero.
    words: Vec<u64>,
}

impl Places {
    fn after(origin: usize) -> Self {
        Self { origin, words: Vec::new() }
    }

    fn word_and_bit(&self, place: usize) -> (usize, u64) {
        ((place - self.origin) / 64, 1 << ((place - self.origin) % 64))
    }

    fn contains(&self, place: usize) -> bool {
        let (word, bit) = self.word_and_bit(place);
        self.words.get(word).is_some_and(|word| word & bit != 0)
    }

    fn last(&self) -> Option<usize> {
        let bit = self.words.last()?.ilog2() as usize;
        Some(self.origin + (self.words.len() - 1) * 64 + bit)
    }

    fn insert(&mut self, place: usize) {
        let (word, bit) = self.word_and_bit(place);
        self.words.resize(self.words.len().max(word + 1), 0);
        self.words[word] |= bit;
    }

    fn remove(&mut self, place: usize) {
        let (word, bit) = self.word_and_bit(place);
        self.words[word] &= !bit;
        while self.words.pop_if(|word| *word == 0).is_some() {}
    }
}

struct Compiler {
    syntax: syntax::Config,
    bytes: usize,
}

impl Compiler {
    fn dissection(&mut self, pattern: &Ast) -> Result<Dissection> {
        Ok(match pattern {
            _ if !has_groups(pattern) => Dissection::Whole,
            Ast::Group(group) => match group.capture_index() {
                Some(number) => Dissection::Group(number as usize, Box::new(self.dissection(&group.ast)?)),
                None => self.dissection(&group.ast)?,
            },
            Ast::Alternation(choice) => {
                Dissection::Choice(choice.asts.iter().map(|branch| self.part(branch)).try_collect()?)
            }
            Ast::Concat(sequence) => self.sequence(&sequence.asts)?,
            Ast::Repetition(repetition) => self.repetition(repetition, greed::of(pattern))?,
            _ => Dissection::Whole,
        })
    }

    /// Neighbours without groups are one part, for as long as they are all greedy or all lazy.
    fn sequence(&mut self, mut rest: &[Ast]) -> Result<Dissection> {
        let mut steps = Vec::new();
        while rest.iter().any(has_groups) {
            let first_greed = rest.iter().find_map(greed::of);
            let is_alike = |next: &&Ast| {
                !has_groups(next) && !greed::is_mixed(next) && [None, first_greed].contains(&greed::of(next))
            };
            let part = match rest.iter().take_while(is_alike).count() {
                0 => self.part(rest.split_off_first().expect("a part with a group is left"))?,
                count => {
                    let run = rest.split_off(..count).unwrap_or_default();
                    self.whole(&run.iter().join(""), first_greed)?
                }
            };
            steps.push(Step { part, rest: self.scanner(&rest.iter().join(""), true)? });
        }
        Ok(Dissection::Sequence(steps))
    }

    /// What must match at least once is all its earlier times, as one part, and then its last.
    fn repetition(&mut self, repetition: &Repetition, greed: Option<Greed>) -> Result<Dissection> {
        let body = self.part(&repetition.ast)?;
        let (least, most) = greed::bounds(&repetition.op.kind);
        if least == 0 {
            return Ok(Dissection::Loop { body: Box::new(body), most });
        }
        let (source, most) = (repetition.ast.to_string(), most.map(|most| most - 1));
        let earlier =
            self.whole(&format!("(?:{source}){{{},{}}}", least - 1, most.iter().join("")), greed)?;
        Ok(Dissection::Sequence(vec![
            Step { part: earlier, rest: self.scanner(&source, true)? },
            Step { part: body, rest: self.scanner("", true)? },
        ]))
    }

    fn part(&mut self, pattern: &Ast) -> Result<Part> {
        Ok(Part {
            inside: self.dissection(pattern)?,
            ..self.whole(&pattern.to_string(), greed::of(pattern))?
        })
    }

    fn whole(&mut self, source: &str, greed: Option<Greed>) -> Result<Part> {
        let forwards = self.scanner(source, false)?;
        Ok(Part { forwards, is_lazy: greed == Some(Greed::Shortest), inside: Dissection::Whole })
    }

    fn scanner(&mut self, source: &str, is_backwards: bool) -> Result<Scanner> {
        stop::check()?;
        let config = NFA::config()
            .reverse(is_backwards)
            .which_captures(WhichCaptures::None)
            .nfa_size_limit(Some(MAX_BYTES.saturating_sub(self.bytes)));
        let nfa = thompson::Compiler::new().syntax(self.syntax).configure(config).build(source);
        let nfa = nfa.map_err(too_complex)?;
        let config =
            DFA::config().match_kind(MatchKind::All).unicode_word_boundary(true).cache_capacity(CACHE_BYTES);
        let has_room = self.bytes < MAX_BYTES / 4;
        let dfa =
            has_room.then(|| DFA::builder().configure(config).build_from_nfa(nfa.clone()).ok()).flatten();
        self.bytes += nfa.memory_usage() + if dfa.is_some() { CACHE_BYTES } else { 0 };
        let dfa = dfa.map(|dfa| Box::new((dfa.clone(), dfa.create_cache())));
        Ok(Scanner { last_visit: vec![0; nfa.states().len()], nfa, dfa, steps: 0 })
    }
}

/// Finds the places at which a part of a pattern has a match, going from one edge of a span towards the other.
struct Scanner {
    nfa: NFA,
    /// Much quicker, but it knows the boundaries of words only in ASCII.
    dfa: Option<Box<(DFA, Cache)>>,
    /// For each state of the NFA, the number of the step that last reached it.
    last_visit: Vec<usize>,
    steps: usize,
}

impl Scanner {
    /// The last place reached that `fits`, or the first if `one_is_enough`. `fits` may be asked twice about a place.
    fn last_stop(
        &mut self,
        text: &str,
        span: &Range<usize>,
        one_is_enough: bool,
        mut fits: impl FnMut(usize) -> bool,
    ) -> Result<Option<usize>> {
        let mut last = None;
        self.scan(text, span, |at| {
            last = fits(at).then_some(at).or(last);
            one_is_enough && last.is_some()
        })?;
        Ok(last)
    }

    /// Goes through the places until one `is_enough`. If the DFA gives up, it begins again.
    fn scan(
        &mut self,
        text: &str,
        span: &Range<usize>,
        mut is_enough: impl FnMut(usize) -> bool,
    ) -> Result<()> {
        let is_backwards = self.nfa.is_reverse();
        if let Some((dfa, cache)) = self.dfa.as_deref_mut().filter(|_| span.len() < MAX_UNCHECKED_BYTES) {
            stop::check()?;
            let input = Input::new(text).range(span.clone()).anchored(Anchored::Yes);
            if scan_by_dfa(dfa, cache, &input, &mut is_enough).is_some() {
                return Ok(());
            }
        }
        let (mut pending, mut next) = (vec![self.nfa.start_anchored()], Vec::new());
        for (at, byte) in places(text.as_bytes(), span.clone(), is_backwards) {
            self.steps += 1;
            if self.steps.is_multiple_of(BYTES_BETWEEN_CHECKS) {
                stop::check()?;
            }
            let is_match = self.step(&mut pending, &mut next, byte, text.as_bytes(), at);
            if is_match && is_enough(at) || next.is_empty() {
                break;
            }
            std::mem::swap(&mut pending, &mut next);
        }
        Ok(())
    }

    /// Takes the `pending` states over `byte` to the `next`, and says whether there is a match before that byte.
    fn step(
        &mut self,
        pending: &mut Vec<StateID>,
        next: &mut Vec<StateID>,
        byte: Option<u8>,
        text: &[u8],
        at: usize,
    ) -> bool {
        let mut is_match = false;
        while let Some(id) = pending.pop() {
            if std::mem::replace(&mut self.last_visit[id], self.steps) == self.steps {
                continue;
            }
            match self.nfa.state(id) {
                State::Look { look, next } => {
                    let look = if self.nfa.is_reverse() { look.reversed() } else { *look };
                    pending.extend(words::holds(look, text, at).then_some(next));
                }
                State::Union { alternates } => pending.extend(alternates),
                State::BinaryUnion { alt1, alt2 } => pending.extend([alt1, alt2]),
                State::Match { .. } => is_match = true,
                state => next.extend(byte.and_then(|byte| after(state, byte))),
            }
        }
        is_match
    }
}

/// `None` if the DFA cannot tell. It reports a match once it has seen the byte that follows.
fn scan_by_dfa(
    dfa: &DFA,
    cache: &mut Cache,
    input: &Input,
    is_enough: &mut impl FnMut(usize) -> bool,
) -> Option<()> {
    let is_backwards = dfa.get_nfa().is_reverse();
    let start = if is_backwards {
        dfa.start_state_reverse(cache, input)
    } else {
        dfa.start_state_forward(cache, input)
    };
    let mut state = start.ok()?;
    for (at, byte) in places(input.haystack(), input.get_range(), is_backwards) {
        let next = match byte {
            Some(byte) => dfa.next_state(cache, state, byte),
            None => dfa.next_eoi_state(cache, state),
        };
        state = next.ok().filter(|next| !next.is_quit())?;
        if state.is_match() && is_enough(at) || state.is_dead() {
            break;
        }
    }
    Some(())
}

/// Each place in `span`, with the byte that comes next in that direction.
fn places(text: &[u8], span: Range<usize>, is_backwards: bool) -> impl Iterator<Item = (usize, Option<u8>)> {
    (0..span.len() + 1).map(move |walked| {
        let at = if is_backwards { span.end - walked } else { span.start + walked };
        (at, text.get(at.wrapping_sub(is_backwards.into())).copied())
    })
}
