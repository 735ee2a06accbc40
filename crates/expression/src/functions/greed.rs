//! Which of the matches that start first a regular expression takes, when it has a lazy quantifier.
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
    match pattern {
        Ast::Alternation(_) => Some(Greed::Longest),
        _ => own_greed(pattern).or_else(|| parts(pattern).iter().find_map(of)),
    }
}

/// Whether it has quantifiers of both kinds.
pub(super) fn is_mixed(pattern: &Ast) -> bool {
    has(pattern, Greed::Longest) && has(pattern, Greed::Shortest)
}

/// Whether both kinds meet in one group, whose length PostgreSQL settles before it looks inside.
pub(super) fn has_mixed_group(pattern: &Ast) -> bool {
    match pattern {
        Ast::Group(_) | Ast::Repetition(_) => is_mixed(pattern),
        _ => parts(pattern).iter().any(has_mixed_group),
    }
}

fn has(pattern: &Ast, greed: Greed) -> bool {
    own_greed(pattern) == Some(greed) || parts(pattern).iter().any(|part| has(part, greed))
}

fn own_greed(pattern: &Ast) -> Option<Greed> {
    let Ast::Repetition(repetition) = pattern else { return None };
    let is_fixed = matches!(repetition.op.kind, RepetitionKind::Range(RepetitionRange::Exactly(_)));
    (!is_fixed).then_some(if repetition.greedy { Greed::Longest } else { Greed::Shortest })
}

fn parts(pattern: &Ast) -> &[Ast] {
    match pattern {
        Ast::Repetition(repetition) => std::slice::from_ref(&repetition.ast),
        Ast::Group(group) => std::slice::from_ref(&group.ast),
        Ast::Alternation(alternation) => &alternation.asts,
        Ast::Concat(sequence) => &sequence.asts,
        _ => &[],
    }
}
