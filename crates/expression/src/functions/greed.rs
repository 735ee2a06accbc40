//! Which of the matches that start first a regular expression takes.
//!
//! In Perl each quantifier has its way in turn. In PostgreSQL the first one decides for the whole
//! pattern, so `(.*?)(\d+)` is lazy and finds `ab1` in `ab123`. The others only divide that match.

use regex_automata::util::syntax;
use regex_syntax::ast::{Ast, RepetitionKind, RepetitionRange};
use regex_syntax::hir::{Class, HirKind};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Greed {
    Longest,
    Shortest,
}

/// `None` if all the pattern's matches have one length.
pub(super) fn of(pattern: &Ast) -> Option<Greed> {
    own_greed(pattern).or_else(|| parts(pattern).iter().find_map(of))
}

/// Whether it has quantifiers of both kinds.
pub(super) fn is_mixed(pattern: &Ast) -> bool {
    has(pattern, Greed::Longest) && has(pattern, Greed::Shortest)
}

/// Whether Perl's rules and PostgreSQL's divide any match in the same way. They do if only single characters are
/// repeated, since each quantifier can then have its way without taking from the others of its kind.
pub(super) fn divides_as_in_perl(pattern: &Ast) -> bool {
    match pattern {
        Ast::Alternation(_) => false,
        Ast::Repetition(repetition) => is_one_character(&repetition.ast),
        Ast::Group(_) if is_mixed(pattern) => false,
        _ => parts(pattern).iter().all(divides_as_in_perl),
    }
}

/// Whether PostgreSQL divides a match as Perl does, if it is the match that Perl finds.
///
/// PostgreSQL gives each group, and each stretch between groups, as much as it can. So does Perl, if such a part has
/// only one choice to make, and tries the longer way first.
pub(super) fn has_one_choice_in_each_part(pattern: &Ast, syntax: &syntax::Config) -> bool {
    let items =
        if let Ast::Concat(sequence) = pattern { &sequence.asts[..] } else { std::slice::from_ref(pattern) };
    let deciding = &items[..items.iter().rposition(has_groups).map_or(0, |last| last + 1)];
    let has_one_choice = |part: &[Ast]| {
        let mut flat = Vec::new();
        part.iter().for_each(|item| flatten(item, &mut flat));
        let counts =
            flat.iter().enumerate().map(|(place, item)| choices(item, flat.get(place + 1).copied(), syntax));
        counts.sum::<Option<usize>>().is_some_and(|count| count <= 1)
    };
    !has(pattern, Greed::Shortest)
        && deciding.chunk_by(|left, right| !has_groups(left) && !has_groups(right)).all(has_one_choice)
}

fn flatten<'a>(pattern: &'a Ast, items: &mut Vec<&'a Ast>) {
    match pattern {
        Ast::Group(_) | Ast::Concat(_) => parts(pattern).iter().for_each(|part| flatten(part, items)),
        _ => items.push(pattern),
    }
}

/// How many choices a greedy `item` makes before the one that is `next`. `None` if it may try a shorter way first.
fn choices(item: &Ast, next: Option<&Ast>, syntax: &syntax::Config) -> Option<usize> {
    let Ast::Repetition(repetition) = item else {
        return (!matches!(item, Ast::Alternation(_))).then_some(0);
    };
    if is_one_character(&repetition.ast) {
        // It has to take all that it can if the next character is not one of its own.
        let is_forced =
            matches!(next, Some(Ast::Literal(next)) if !may_match(&repetition.ast, next.c, syntax));
        return Some(usize::from(!is_forced));
    }
    let mut body = Vec::new();
    flatten(&repetition.ast, &mut body);
    let is_optional_word =
        bounds(&repetition.op.kind) == (0, Some(1)) && body.into_iter().all(is_one_character);
    is_optional_word.then_some(1)
}

fn may_match(single: &Ast, letter: char, syntax: &syntax::Config) -> bool {
    match syntax::parse_with(&single.to_string(), syntax).map(|single| single.into_kind()) {
        Ok(HirKind::Literal(own)) => *own.0 == *letter.to_string().as_bytes(),
        Ok(HirKind::Class(Class::Unicode(class))) => {
            class.iter().any(|range| (range.start()..=range.end()).contains(&letter))
        }
        _ => true,
    }
}

fn is_one_character(pattern: &Ast) -> bool {
    matches!(
        pattern,
        Ast::Literal(_) | Ast::Dot(_) | Ast::ClassBracketed(_) | Ast::ClassPerl(_) | Ast::ClassUnicode(_)
    )
}

pub(super) fn has_groups(pattern: &Ast) -> bool {
    has_part(pattern, &|part| matches!(part, Ast::Group(group) if group.is_capturing()))
}

/// Whether the pattern, or any part of it, passes `test`.
pub(super) fn has_part(pattern: &Ast, test: &dyn Fn(&Ast) -> bool) -> bool {
    test(pattern) || parts(pattern).iter().any(|part| has_part(part, test))
}

/// The least and the most repetitions.
pub(super) fn bounds(kind: &RepetitionKind) -> (u32, Option<u32>) {
    match *kind {
        RepetitionKind::ZeroOrOne => (0, Some(1)),
        RepetitionKind::ZeroOrMore => (0, None),
        RepetitionKind::OneOrMore => (1, None),
        RepetitionKind::Range(RepetitionRange::Exactly(count)) => (count, Some(count)),
        RepetitionKind::Range(RepetitionRange::AtLeast(least)) => (least, None),
        RepetitionKind::Range(RepetitionRange::Bounded(least, most)) => (least, Some(most)),
    }
}

fn has(pattern: &Ast, greed: Greed) -> bool {
    has_part(pattern, &|part| own_greed(part) == Some(greed))
}

fn own_greed(pattern: &Ast) -> Option<Greed> {
    match pattern {
        Ast::Alternation(_) => Some(Greed::Longest),
        Ast::Repetition(repetition) if !parts(pattern).is_empty() => {
            let is_fixed = matches!(repetition.op.kind, RepetitionKind::Range(RepetitionRange::Exactly(_)));
            (!is_fixed).then_some(if repetition.greedy { Greed::Longest } else { Greed::Shortest })
        }
        _ => None,
    }
}

fn parts(pattern: &Ast) -> &[Ast] {
    match pattern {
        Ast::Repetition(repetition) if bounds(&repetition.op.kind).1 == Some(0) => &[],
        Ast::Repetition(repetition) => std::slice::from_ref(&repetition.ast),
        Ast::Group(group) => std::slice::from_ref(&group.ast),
        Ast::Alternation(alternation) => &alternation.asts,
        Ast::Concat(sequence) => &sequence.asts,
        _ => &[],
    }
}
