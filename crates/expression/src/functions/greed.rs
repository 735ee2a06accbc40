//! Which of the matches that start first a regular expression takes, when it has a lazy quantifier.
//!
//! In Perl each quantifier has its way in turn. In PostgreSQL the first one decides for the whole
//! pattern, so `(.*?)(\d+)` is lazy and finds `ab1` in `ab123`. The others only divide that match.

use std::cmp::Reverse;

use itertools::Itertools;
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

/// The same pattern, with the longest first in each choice among plain words. A group in PostgreSQL takes the
/// longest of its alternatives that lets the rest match, and in Perl the first.
pub(super) fn with_longest_words_first(text: &str, pattern: &Ast) -> String {
    fn reorder(original: &str, pattern: &Ast, text: &mut String) {
        let word_length = |branch: &Ast| match branch {
            Ast::Empty(_) => Some(0),
            Ast::Literal(_) => Some(1),
            Ast::Concat(word) => {
                word.asts.iter().all(|part| matches!(part, Ast::Literal(_))).then_some(word.asts.len())
            }
            _ => None,
        };
        let place = |part: &Ast| part.span().start.offset..part.span().end.offset;
        match pattern {
            Ast::Alternation(choice) if choice.asts.iter().all(|branch| word_length(branch).is_some()) => {
                let branches = choice.asts.iter().sorted_by_key(|branch| Reverse(word_length(branch)));
                text.replace_range(
                    place(pattern),
                    &branches.map(|branch| &original[place(branch)]).join("|"),
                );
            }
            _ => parts(pattern).iter().rev().for_each(|part| reorder(original, part, text)),
        }
    }
    let mut reordered = text.to_owned();
    reorder(text, pattern, &mut reordered);
    reordered
}
