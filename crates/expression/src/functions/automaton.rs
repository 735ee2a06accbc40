//! Runs a regular expression so that it can be stopped.
//!
//! A search may take as many steps as the text's length times the pattern's, and the library cannot
//! be interrupted. So it gets only the searches that are sure to be short, which is nearly all. For
//! the others its automata are stepped from here: a DFA finds where the match is, and if that is
//! long too, or the DFA cannot tell, its groups are found by following every path of the NFA at once.

use std::ops::Range;
use std::rc::Rc;

use crossdock_protocol::{Error, ErrorKind, Result};
use regex_automata::hybrid::{self, LazyStateID, dfa::DFA};
use regex_automata::nfa::thompson::{self, NFA, State};
use regex_automata::util::primitives::{NonMaxUsize, PatternID, StateID};
use regex_automata::util::{captures::Captures, syntax};
use regex_automata::{Anchored, Input, MatchKind, meta};
use regex_syntax::hir::{Hir, HirKind};

use super::backtracker::Backtracker;
use super::words;
use crate::stop::{self, MAX_UNCHECKED_STEPS};

/// Compiling cannot be stopped either, so its cost is bounded: in bytes of pattern, or their like.
const MAX_COMPILING_COST: usize = 256 << 10;
/// A class may stand for hundreds of ranges, and ignoring case visits every character in them.
const CLASS_COST: usize = 100;
const CASELESS_CLASS_COST: usize = 1500;
/// Each state of the NFA keeps a place for each group.
const MAX_GROUPS_TIMES_BYTES: usize = 64 << 20;
pub(super) const BYTES_BETWEEN_CHECKS: usize = 32;

pub(super) struct Automaton {
    library: meta::Regex,
    cache: meta::Cache,
    backtracker: Backtracker,
    /// What it takes before it is used.
    fixed_bytes: usize,
    /// The longest text that the library searches.
    short_bytes: usize,
    has_word_boundaries: bool,
    /// Whether the library is kept from the present text, since it would [misplace](words) the boundaries of its words.
    must_step: bool,
    /// Searched since the last check for a stop, which would add a sixth to a search of 50 bytes.
    unchecked_bytes: usize,
    source: (String, syntax::Config),
    kind: MatchKind,
    stepped: Option<Box<Stepped>>,
}

struct Stepped {
    dfas: hybrid::regex::Regex,
    cache: hybrid::regex::Cache,
    nfa: NFA,
}

/// The DFA knows the boundaries of words only in ASCII.
struct CannotTell;

type Slots = Rc<[Option<NonMaxUsize>]>;

impl Automaton {
    /// `source` is in the library's syntax.
    pub fn new(source: &str, syntax: syntax::Config, kind: MatchKind) -> Result<Self> {
        stop::check()?;
        if compiling_cost(source, &syntax) > MAX_COMPILING_COST {
            return Err(too_complex(()));
        }
        let tree = syntax::parse_with(source, &syntax)
            .map_err(|reason| invalid(reason.to_string().rsplit("error: ").next().unwrap_or_default()))?;
        let library =
            meta::Builder::new().configure(meta::Config::new().match_kind(kind)).build_from_hir(&tree);
        let library = library.map_err(too_complex)?;
        if library.captures_len() * library.memory_usage() > MAX_GROUPS_TIMES_BYTES {
            return Err(too_complex(()));
        }
        let short_bytes = MAX_UNCHECKED_STEPS / positions(&tree) / (2 + library.captures_len() / 4);
        let backtracker =
            if kind == MatchKind::LeftmostFirst { Backtracker::new(&tree) } else { Backtracker::default() };
        Ok(Self {
            cache: library.create_cache(),
            fixed_bytes: size_of::<Self>()
                + library.memory_usage()
                + backtracker.memory_bytes()
                + source.len(),
            backtracker,
            library,
            short_bytes,
            has_word_boundaries: tree.properties().look_set().contains_word(),
            must_step: false,
            unchecked_bytes: 0,
            source: (source.to_owned(), syntax),
            kind,
            stepped: None,
        })
    }

    pub fn create_captures(&self) -> Captures {
        self.library.create_captures()
    }

    pub fn memory_bytes(&self) -> usize {
        let stepped =
            self.stepped.as_ref().map_or(0, |it| it.cache.memory_usage() + 3 * it.nfa.memory_usage());
        self.fixed_bytes + self.cache.memory_usage() + stepped
    }

    fn library_matches(&mut self, text: &str) -> bool {
        self.library.search_half_with(&mut self.cache, &Input::new(text).earliest(true)).is_some()
    }

    /// Whether the library may search that many more bytes with no check in between.
    #[inline]
    fn has_time_for(&mut self, bytes: usize) -> bool {
        self.unchecked_bytes += bytes + 1;
        self.suits_library(self.unchecked_bytes)
    }

    #[inline]
    fn suits_library(&self, bytes: usize) -> bool {
        bytes <= self.short_bytes && !self.must_step
    }

    /// Must be called before each text is searched, if the pattern may have word boundaries.
    #[inline]
    pub fn prepare_for(&mut self, text: &str) {
        self.must_step = self.has_word_boundaries && words::mislead_the_library(text);
    }

    fn check_for_stop(&mut self) -> Result<()> {
        self.unchecked_bytes = 0;
        stop::check()
    }

    #[inline]
    pub fn is_match(&mut self, text: &str) -> Result<bool> {
        if self.has_time_for(text.len()) {
            Ok(self.library_matches(text))
        } else {
            self.is_match_with_checks(text)
        }
    }

    fn is_match_with_checks(&mut self, text: &str) -> Result<bool> {
        self.check_for_stop()?;
        if self.suits_library(text.len()) {
            return Ok(self.library_matches(text));
        }
        let (input, stepped) = (Input::new(text).earliest(true), self.stepped()?);
        match stepped.end(&input)? {
            Ok(end) => Ok(end.is_some()),
            Err(CannotTell) => Ok(follow_paths(&stepped.nfa, &input, MatchKind::LeftmostFirst)?.is_some()),
        }
    }

    /// Where the first match begins.
    pub fn start(&mut self, input: &Input) -> Result<Option<usize>> {
        if !self.has_time_for(input.get_span().len()) {
            self.check_for_stop()?;
        }
        if self.suits_library(input.get_span().len()) {
            return Ok(self.library.search_with(&mut self.cache, input).map(|found| found.start()));
        }
        let mut groups = self.create_captures();
        self.search(input, &mut groups)?;
        Ok(groups.get_match().map(|found| found.start()))
    }

    /// Where the match ends, which is found without its groups.
    pub fn end(&mut self, input: &Input) -> Result<Option<usize>> {
        if self.has_time_for(input.get_span().len()) {
            return Ok(self.library.search_half_with(&mut self.cache, input).map(|found| found.offset()));
        }
        let mut groups = self.create_captures();
        self.search_with_checks(input, &mut groups)?;
        Ok(groups.get_match().map(|found| found.end()))
    }

    /// The `input` must reach to the end of its text.
    #[inline]
    pub fn search(&mut self, input: &Input, groups: &mut Captures) -> Result<()> {
        if !self.has_time_for(input.get_span().len()) {
            return self.search_with_checks(input, groups);
        }
        self.backtracker.search(&self.library, &mut self.cache, input, groups);
        Ok(())
    }

    fn search_with_checks(&mut self, input: &Input, groups: &mut Captures) -> Result<()> {
        self.check_for_stop()?;
        let mut input = input.clone();
        if input.get_span().len() > self.short_bytes {
            match self.stepped()?.locate(&input)? {
                Ok(Some(found)) => input = input.range(found).anchored(Anchored::Yes),
                Ok(None) => input.set_range(input.end() + 1..input.end()),
                Err(CannotTell) => {}
            }
        }
        if self.suits_library(input.get_span().len()) {
            self.library.search_captures_with(&mut self.cache, &input, groups);
            return Ok(());
        }
        self.step_through(&input, groups)
    }

    /// A search without the library. Only this is sure to give the shortest match if asked for the earliest.
    pub fn step_through(&mut self, input: &Input, groups: &mut Captures) -> Result<()> {
        let kind = self.kind;
        let slots = follow_paths(&self.stepped()?.nfa, input, kind)?;
        groups.set_pattern(slots.as_ref().map(|_| PatternID::ZERO));
        groups
            .slots_mut()
            .iter_mut()
            .zip(slots.iter().flat_map(|slots| slots.iter()))
            .for_each(|(to, from)| *to = *from);
        Ok(())
    }

    fn stepped(&mut self) -> Result<&mut Stepped> {
        let stepped = match self.stepped.take() {
            Some(stepped) => stepped,
            None => {
                let (source, syntax) = &self.source;
                let config = DFA::config()
                    .match_kind(self.kind)
                    .unicode_word_boundary(true)
                    .skip_cache_capacity_check(true);
                let dfas = hybrid::regex::Builder::new().syntax(*syntax).dfa(config).build(source);
                let (dfas, nfa) =
                    (dfas.map_err(too_complex)?, thompson::Compiler::new().syntax(*syntax).build(source));
                Box::new(Stepped { cache: dfas.create_cache(), dfas, nfa: nfa.map_err(too_complex)? })
            }
        };
        Ok(self.stepped.insert(stepped))
    }
}

pub(super) fn invalid(reason: &str) -> Error {
    ErrorKind::InvalidPattern.with(format!("invalid regular expression: {reason}"))
}

/// Call this before anything is made of a pattern. Its syntax tree takes hundreds of bytes for each of its own.
pub(super) fn check_length(source: &str) -> Result<()> {
    if source.len() > MAX_COMPILING_COST { Err(too_complex(())) } else { Ok(()) }
}

pub(super) fn too_complex<Reason>(_: Reason) -> Error {
    invalid("it is too complex")
}

fn compiling_cost(source: &str, syntax: &syntax::Config) -> usize {
    let sets_caseless =
        |group: &str| group.chars().take_while(char::is_ascii_alphabetic).any(|flag| flag == 'i');
    let is_caseless = syntax.get_case_insensitive() || source.split("(?").skip(1).any(sets_caseless);
    let count =
        |openings: &[&str]| openings.iter().map(|opening| source.matches(opening).count()).sum::<usize>();
    let folded = if is_caseless { count(&["[", "\\p", "\\P"]) - count(&["[0-9]"]) } else { 0 };
    source.len() + count(&["\\w", "\\W", "\\p", "\\P"]) * CLASS_COST + folded * CASELESS_CLASS_COST
}

/// At how many places in the pattern a search can be at once, with repetitions written out.
fn positions(tree: &Hir) -> usize {
    let own = if let HirKind::Literal(literal) = tree.kind() { literal.0.len() } else { 1 };
    let all = tree.kind().subs().iter().map(positions).fold(own, usize::saturating_add);
    match tree.kind() {
        HirKind::Repetition(repetition) => {
            all.saturating_mul(repetition.max.unwrap_or(repetition.min).max(1) as usize)
        }
        _ => all,
    }
}

impl Stepped {
    fn end(&mut self, input: &Input) -> Result<Result<Option<usize>, CannotTell>> {
        let (dfa, cache) = (self.dfas.forward(), self.cache.forward_mut());
        let Ok(state) = dfa.start_state_forward(cache, input) else { return Ok(Err(CannotTell)) };
        let bytes = input.haystack()[input.start()..].iter().copied().map(Some).chain([None]);
        Ok(match walk(dfa, cache, state, bytes, input.get_earliest())? {
            Ok(Some(length)) if !input.is_char_boundary(input.start() + length) => Err(CannotTell),
            walked => walked.map(|length| Some(input.start() + length?)),
        })
    }

    fn locate(&mut self, input: &Input) -> Result<Result<Option<Range<usize>>, CannotTell>> {
        let end = match self.end(input)? {
            Ok(Some(end)) if !input.get_anchored().is_anchored() => end,
            other => return Ok(other.map(|end| Some(input.start()..end?))),
        };
        let (dfa, cache) = (self.dfas.reverse(), self.cache.reverse_mut());
        let backwards = input.clone().range(input.start()..end).anchored(Anchored::Yes);
        let Ok(state) = dfa.start_state_reverse(cache, &backwards) else { return Ok(Err(CannotTell)) };
        let bytes = input.haystack()[..end].iter().rev().copied().map(Some).chain([None]);
        let length = walk(dfa, cache, state, bytes.take(end - input.start() + 1), false)?;
        Ok(length.map(|length| Some(end - length?..end)))
    }
}

/// The length of the match. A DFA reports it one byte late, and `None` stands for the text's edge.
fn walk(
    dfa: &DFA,
    cache: &mut hybrid::dfa::Cache,
    mut state: LazyStateID,
    bytes: impl Iterator<Item = Option<u8>>,
    any_will_do: bool,
) -> Result<Result<Option<usize>, CannotTell>> {
    let mut length = None;
    for (walked, byte) in bytes.enumerate() {
        if walked % BYTES_BETWEEN_CHECKS == 0 {
            stop::check()?;
        }
        let next = match byte {
            Some(byte) => dfa.next_state(cache, state, byte),
            None => dfa.next_eoi_state(cache, state),
        };
        state = match next {
            Ok(next) if !next.is_quit() => next,
            _ => return Ok(Err(CannotTell)),
        };
        if state.is_match() {
            length = Some(walked);
        }
        if state.is_dead() || (any_will_do && state.is_match()) {
            break;
        }
    }
    Ok(Ok(length))
}

/// The state that follows one which reads a byte.
pub(super) fn after(state: &State, byte: u8) -> Option<StateID> {
    match state {
        State::ByteRange { trans } => trans.matches_byte(byte).then_some(trans.next),
        State::Sparse(transitions) => transitions.matches_byte(byte),
        State::Dense(transitions) => transitions.matches_byte(byte),
        _ => None,
    }
}

/// Pike's method. Paths are kept in order of preference, and of those that meet, the first goes on.
fn follow_paths(nfa: &NFA, input: &Input, kind: MatchKind) -> Result<Option<Slots>> {
    let start =
        if input.get_anchored().is_anchored() { nfa.start_anchored() } else { nfa.start_unanchored() };
    let mut next: Vec<(StateID, Slots)> = vec![(start, vec![None; nfa.group_info().slot_len()].into())];
    let (mut pending, mut last_visit, mut found) = (Vec::new(), vec![usize::MAX; nfa.states().len()], None);
    for at in input.start()..=input.end() {
        stop::check()?;
        let byte = input.haystack()[..input.end()].get(at).copied();
        pending.extend(next.drain(..).rev());
        while let Some((id, mut slots)) = pending.pop() {
            if std::mem::replace(&mut last_visit[id], at) == at {
                continue;
            }
            match nfa.state(id) {
                State::Look { look, next } if words::holds(*look, input.haystack(), at) => {
                    pending.push((*next, slots))
                }
                State::Union { alternates } => {
                    pending.extend(alternates.iter().rev().map(|&to| (to, slots.clone())))
                }
                State::BinaryUnion { alt1, alt2 } => pending.extend([(*alt2, slots.clone()), (*alt1, slots)]),
                State::Capture { next, slot, .. } => {
                    Rc::make_mut(&mut slots)[slot.as_usize()] = NonMaxUsize::new(at);
                    pending.push((*next, slots));
                }
                State::Match { .. } if input.is_char_boundary(at) => {
                    found = Some(slots);
                    if kind == MatchKind::LeftmostFirst {
                        pending.clear();
                    }
                }
                state => next.extend(byte.and_then(|byte| after(state, byte)).map(|to| (to, slots))),
            }
        }
        if next.is_empty() || (input.get_earliest() && found.is_some()) {
            break;
        }
    }
    Ok(found)
}
