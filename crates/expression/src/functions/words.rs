//! What a word is made of, as PostgreSQL has it in a UTF-8 locale.
//!
//! The library of regular expressions also counts combining marks, joiners and all kinds of underscore. So it sees no
//! boundary between an emoji that ends in such a mark and the word that follows.

use std::sync::LazyLock;

use regex_automata::util::look::{Look, LookMatcher};
use regex_syntax::hir::{Class, ClassUnicodeRange, HirKind};

/// As in PostgreSQL, a letter is always changed to one letter, so `ß` has no capital.
pub(super) fn in_case<Letters: ExactSizeIterator<Item = char>>(
    letter: char,
    change: impl Fn(char) -> Letters,
) -> char {
    match change(letter) {
        mut changed if changed.len() == 1 || letter == 'İ' => changed.next().unwrap_or(letter),
        // A Greek vowel over a small iota has a capital of its own, besides the two letters of the full mapping.
        changed if changed.len() > 1 && letter.is_lowercase() => match u32::from(letter) {
            code @ 0x1f80..0x1fb0 => char::from_u32(code + 8).unwrap_or(letter),
            code @ (0x1fb3 | 0x1fc3 | 0x1ff3) => char::from_u32(code + 9).unwrap_or(letter),
            _ => letter,
        },
        _ => letter,
    }
}

/// A letter, or a digit of any script.
pub(super) fn is_alphanumeric(letter: char) -> bool {
    static DIGITS: LazyLock<Vec<ClassUnicodeRange>> =
        LazyLock::new(|| match regex_syntax::parse(r"\d").map(|digits| digits.into_kind()) {
            Ok(HirKind::Class(Class::Unicode(digits))) => digits.ranges().to_vec(),
            _ => unreachable!("the digits are a class"),
        });
    letter.is_alphabetic()
        || letter.is_numeric() && DIGITS.iter().any(|range| (range.start()..=range.end()).contains(&letter))
}

fn is_in_word(letter: char) -> bool {
    letter == '_' || is_alphanumeric(letter)
}

/// Whether the library could be wrong about the boundaries of the words in `text`.
pub(super) fn mislead_the_library(text: &str) -> bool {
    !text.is_ascii()
        && text.chars().any(|letter| regex_syntax::is_word_character(letter) != is_in_word(letter))
}

/// Whether an assertion holds at the byte `at`.
pub(super) fn holds(look: Look, text: &[u8], at: usize) -> bool {
    let first = |bytes: &[u8]| bytes.utf8_chunks().next()?.valid().chars().next();
    let last = |bytes: &[u8]| {
        bytes.utf8_chunks().last().filter(|chunk| chunk.invalid().is_empty())?.valid().chars().last()
    };
    let sides = || {
        [last(&text[at.saturating_sub(4)..at]), first(&text[at..text.len().min(at + 4)])]
            .map(|letter| letter.is_some_and(is_in_word))
    };
    match look {
        Look::WordUnicode => matches!(sides(), [true, false] | [false, true]),
        Look::WordUnicodeNegate => matches!(sides(), [true, true] | [false, false]),
        Look::WordStartUnicode => sides() == [false, true],
        Look::WordEndUnicode => sides() == [true, false],
        _ => LookMatcher::new().matches(look, text, at),
    }
}
