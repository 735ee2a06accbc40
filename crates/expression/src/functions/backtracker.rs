//! Finds the groups of a usual regular expression, several times as fast as the library's general engines.
//!
//! A pattern suits it if only single characters are repeated. Such a repetition is one scan, and the only choices are
//! how much of it to give back, and which branch to take. A search gets steps in proportion to its text. If it runs out
//! of them, or meets a character that it cannot classify by one byte, the library does that search instead.

use regex_automata::util::{captures::Captures, primitives::NonMaxUsize};
use regex_automata::{Input, PatternID, meta};
use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, HirKind, Look, Repetition};

/// A search recurses once for each.
const MAX_INSTRUCTIONS: usize = 128;
const STEPS_FOR_EACH_BYTE: usize = 8;
const SPARE_STEPS: usize = 4 * MAX_INSTRUCTIONS;

#[derive(Default)]
pub(super) struct Backtracker {
    /// Empty if the pattern does not suit.
    program: Vec<Instruction>,
    is_anchored: bool,
}

enum Instruction {
    Literal(Box<[u8]>),
    Run(Box<Run>),
    /// Notes the place in a slot of the groups.
    Save(usize),
    /// Goes on at the first instruction, and if that fails at the second.
    Either(usize, usize),
    Jump(usize),
    Start,
    End,
}

/// A repeated class.
struct Run {
    members: [Membership; 256],
    least: usize,
    most: usize,
    is_greedy: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Membership {
    In,
    Out,
    /// The byte is part of a longer character, which may be either.
    Unknown,
}

struct GaveUp;

struct Search<'a> {
    program: &'a [Instruction],
    text: &'a [u8],
    slots: &'a mut [Option<NonMaxUsize>],
    steps_left: usize,
}

impl Backtracker {
    pub fn new(pattern: &Hir) -> Self {
        let is_anchored = pattern.properties().look_set_prefix().contains(Look::Start);
        let mut compiled = Self { program: Vec::new(), is_anchored };
        let has_groups = pattern.properties().explicit_captures_len() > 0;
        if has_groups && compiled.add(pattern).is_some() { compiled } else { Self::default() }
    }

    pub fn memory_bytes(&self) -> usize {
        self.program.len() * size_of::<Run>()
    }

    /// Does what `library` would, which is the same pattern with Perl's preferences. `input` reaches to its text's end.
    #[inline]
    pub fn search(
        &self,
        library: &meta::Regex,
        cache: &mut meta::Cache,
        input: &Input,
        groups: &mut Captures,
    ) {
        if !self.program.is_empty() {
            let start = match self.is_anchored {
                true => Some(input.start()),
                false => library.search_with(cache, input).map(|found| found.start()),
            };
            let Some(start) = start else { return groups.set_pattern(None) };
            if self.match_at(input.haystack(), start, groups).is_ok() {
                return;
            }
        }
        library.search_captures_with(cache, input, groups);
    }

    fn match_at(&self, text: &[u8], start: usize, groups: &mut Captures) -> Result<(), GaveUp> {
        let slots = groups.slots_mut();
        slots.fill(None);
        slots[0] = NonMaxUsize::new(start);
        let steps_left = STEPS_FOR_EACH_BYTE * (text.len() - start) + SPARE_STEPS;
        let is_match = Search { program: &self.program, text, slots, steps_left }.matches(0, start)?;
        groups.set_pattern(is_match.then_some(PatternID::ZERO));
        Ok(())
    }

    fn add(&mut self, pattern: &Hir) -> Option<()> {
        match pattern.kind() {
            HirKind::Empty => {}
            HirKind::Literal(literal) => self.program.push(Instruction::Literal(literal.0.clone())),
            HirKind::Class(_) => self.program.push(Run::of(pattern, 1, Some(1), true)?),
            HirKind::Look(Look::Start) => self.program.push(Instruction::Start),
            HirKind::Look(Look::End) => self.program.push(Instruction::End),
            HirKind::Look(_) => return None,
            HirKind::Repetition(repetition) => self.add_repetition(repetition)?,
            HirKind::Capture(group) => {
                self.program.push(Instruction::Save(2 * group.index as usize));
                self.add(&group.sub)?;
                self.program.push(Instruction::Save(2 * group.index as usize + 1));
            }
            HirKind::Concat(parts) => parts.iter().try_for_each(|part| self.add(part))?,
            HirKind::Alternation(branches) => {
                let (last, others) = branches.split_last()?;
                let mut jumps = Vec::new();
                for branch in others {
                    let choice = self.add_placeholder();
                    self.add(branch)?;
                    jumps.push(self.add_placeholder());
                    self.program[choice] = Instruction::Either(choice + 1, self.program.len());
                }
                self.add(last)?;
                let end = self.program.len();
                jumps.into_iter().for_each(|jump| self.program[jump] = Instruction::Jump(end));
            }
        }
        (self.program.len() <= MAX_INSTRUCTIONS).then_some(())
    }

    fn add_repetition(&mut self, &Repetition { min, max, greedy, ref sub }: &Repetition) -> Option<()> {
        if let Some(run) = Run::of(sub, min, max, greedy) {
            self.program.push(run);
            return Some(());
        }
        let choice = ((min, max) == (0, Some(1))).then(|| self.add_placeholder())?;
        self.add(sub)?;
        let (with, without) = (choice + 1, self.program.len());
        self.program[choice] =
            if greedy { Instruction::Either(with, without) } else { Instruction::Either(without, with) };
        Some(())
    }

    fn add_placeholder(&mut self) -> usize {
        self.program.push(Instruction::Jump(0));
        self.program.len() - 1
    }
}

impl Run {
    /// `None` unless `single` matches one character.
    fn of(single: &Hir, least: u32, most: Option<u32>, is_greedy: bool) -> Option<Instruction> {
        let class = match single.kind() {
            HirKind::Class(Class::Unicode(class)) => class.clone(),
            HirKind::Literal(literal) if let [byte @ ..0x80] = *literal.0 => {
                ClassUnicode::new([ClassUnicodeRange::new(byte.into(), byte.into())])
            }
            _ => return None,
        };
        let last = class.ranges().last()?;
        let beyond_ascii = match (last.start(), last.end()) {
            (_, ..='\x7f') => Membership::Out,
            // Bytes can stand for characters as long as they are not counted.
            (..='\u{80}', char::MAX) if least <= 1 && most.is_none() => Membership::In,
            _ => Membership::Unknown,
        };
        let mut members = [beyond_ascii; 256];
        members[..0x80].fill(Membership::Out);
        for range in class.ranges().iter().take_while(|range| range.start().is_ascii()) {
            members[range.start() as usize..=(range.end() as usize).min(0x7f)].fill(Membership::In);
        }
        let most = most.map_or(usize::MAX, |most| most as usize);
        Some(Instruction::Run(Box::new(Self { members, least: least as usize, most, is_greedy })))
    }

    /// How many of the first bytes of `text` it can take.
    #[inline]
    fn longest(&self, text: &[u8]) -> Result<usize, GaveUp> {
        let text = &text[..text.len().min(self.most)];
        match text.iter().position(|&byte| self.members[usize::from(byte)] != Membership::In) {
            Some(end) if self.members[usize::from(text[end])] == Membership::Unknown => Err(GaveUp),
            end => Ok(end.unwrap_or(text.len())),
        }
    }
}

impl Search<'_> {
    /// Whether the program matches from instruction `next` and byte `at` on. If not, the slots are as they were.
    fn matches(&mut self, mut next: usize, mut at: usize) -> Result<bool, GaveUp> {
        loop {
            self.spend(1)?;
            match self.program.get(next) {
                None => {
                    self.slots[1] = NonMaxUsize::new(at);
                    return Ok(true);
                }
                Some(Instruction::Literal(bytes)) => {
                    let rest = &self.text[at..];
                    if rest.len() < bytes.len() || bytes.iter().zip(rest).any(|(left, right)| left != right) {
                        return Ok(false);
                    }
                    at += bytes.len();
                }
                Some(Instruction::Run(run)) => return self.matches_after_run(run, next + 1, at),
                Some(&Instruction::Save(slot)) => {
                    let old = std::mem::replace(&mut self.slots[slot], NonMaxUsize::new(at));
                    let is_match = self.matches(next + 1, at)?;
                    if !is_match {
                        self.slots[slot] = old;
                    }
                    return Ok(is_match);
                }
                Some(&Instruction::Either(first, second)) => {
                    return Ok(self.matches(first, at)? || self.matches(second, at)?);
                }
                Some(&Instruction::Jump(target)) => {
                    next = target;
                    continue;
                }
                Some(Instruction::Start) if at == 0 => {}
                Some(Instruction::End) if at == self.text.len() => {}
                Some(Instruction::Start | Instruction::End) => return Ok(false),
            }
            next += 1;
        }
    }

    fn matches_after_run(&mut self, run: &Run, next: usize, at: usize) -> Result<bool, GaveUp> {
        let longest = run.longest(&self.text[at..])?;
        self.spend(longest)?;
        let next_byte = match self.program[next..].iter().find(|next| !matches!(next, Instruction::Save(_))) {
            Some(Instruction::Literal(bytes)) => bytes.first(),
            _ => None,
        };
        for tried in 0..(longest + 1).saturating_sub(run.least) {
            let end = at + if run.is_greedy { longest - tried } else { run.least + tried };
            let may_go_on = match next_byte {
                Some(_) => self.text.get(end) == next_byte,
                None => self.text.get(end).is_none_or(|byte| byte & 0xc0 != 0x80),
            };
            if may_go_on && self.matches(next, end)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    #[inline(always)]
    fn spend(&mut self, steps: usize) -> Result<(), GaveUp> {
        self.steps_left = self.steps_left.checked_sub(steps).ok_or(GaveUp)?;
        Ok(())
    }
}

#[cfg(test)]
pub(super) mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    pub fn draw_pattern(random: &mut StdRng, depth: usize) -> String {
        let item = |random: &mut StdRng| {
            let single = *["a", "b", "/", "é", ".", "[ab]", "[^/]", "[aé]"].choose(random).unwrap();
            let inner = |random: &mut StdRng| draw_pattern(random, depth + 1);
            match random.random_range(0..if depth < 2 { 12 } else { 7 }) {
                0..3 => single.to_owned(),
                3..6 => format!(
                    "{single}{}",
                    ["*", "+", "?", "*", "+", "{1,2}", "{2,}", "*?", "+?"].choose(random).unwrap()
                ),
                6 => {
                    ["(?:ab)?", "(?:a/)?", "(ba)?", "(?:ab)??", "^", "$"].choose(random).unwrap().to_string()
                }
                7..10 => format!("({})", inner(random)),
                10 => format!("(?:{})?", inner(random)),
                _ => format!("({}|{})", inner(random), inner(random)),
            }
        };
        (0..random.random_range(1..5 - depth)).map(|_| item(random)).collect()
    }

    pub fn draw_text(random: &mut StdRng) -> String {
        (0..random.random_range(0..9))
            .map(|_| *['a', 'a', 'a', 'b', 'b', '/', '/', 'é'].choose(random).unwrap())
            .collect()
    }

    #[test]
    fn the_groups_are_those_that_the_library_finds() {
        let random = &mut StdRng::seed_from_u64(1);
        let mut matched = 0;
        for _ in 0..3000 {
            let source = format!("{}{}", ["", "^"].choose(random).unwrap(), draw_pattern(random, 0));
            let pattern = regex_syntax::parse(&source).unwrap();
            let (own, library) =
                (Backtracker::new(&pattern), meta::Builder::new().build_from_hir(&pattern).unwrap());
            let (mut cache, mut found, mut expected) =
                (library.create_cache(), library.create_captures(), library.create_captures());
            for _ in 0..20 {
                let text = draw_text(random);
                let input =
                    Input::new(&text).range(text.floor_char_boundary(random.random_range(0..6) / 3)..);
                own.search(&library, &mut cache, &input, &mut found);
                library.search_captures(&input, &mut expected);
                assert_eq!(
                    Vec::from_iter(found.iter()),
                    Vec::from_iter(expected.iter()),
                    "{source} in {text}"
                );
                matched += usize::from(found.is_match() && !own.program.is_empty());
            }
        }
        assert!(matched > 3000, "{matched}");
    }

    #[test]
    fn a_search_that_would_take_long_is_given_up() {
        let pattern = regex_syntax::parse("^(a*)a*a*a*a*a*b").unwrap();
        let mut groups = meta::Builder::new().build_from_hir(&pattern).unwrap().create_captures();
        assert!(Backtracker::new(&pattern).match_at(&[b'a'; 1000], 0, &mut groups).is_err());
    }
}
