//! Which of the matches that start first a regular expression takes.
//!
//! In Perl each quantifier has its way in turn. In PostgreSQL the first one decides for the whole
//! pattern, so `(.*?)(\d+)` is lazy and finds `ab1` in `ab123`. The others only divide that match.

use regex_syntax::ast::{Ast, RepetitionKind, RepetitionRange};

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
        Ast::Repetition(repetition) => matches!(
            *repetition.ast,
            Ast::Literal(_) | Ast::Dot(_) | Ast::ClassBracketed(_) | Ast::ClassPerl(_) | Ast::ClassUnicode(_)
        ),
        Ast::Group(_) if is_mixed(pattern) => false,
        _ => parts(pattern).iter().all(divides_as_in_perl),
    }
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
