//! Checks JSON text and finds its members in one pass.
//!
//! It knows only *ordinary* JSON: valid, and with nothing that `jsonb` or an operator might refuse, such as deep
//! nesting, a long exponent or `\u0000`. It says nothing of other text, which the caller hands to the general code.
//!
//! Each function is given the position of a part's first byte, and returns the position after its last.

use std::ops::Range;

use super::as_text;

const MAX_ORDINARY_DEPTH: usize = 64;

/// Whether `text` is ordinary JSON. If it is an object, `visit` is given each key and member on the way.
#[inline]
pub(crate) fn visit_if_ordinary<'a>(text: &'a str, mut visit: impl FnMut(&str, &'a str)) -> bool {
    let bytes = text.as_bytes();
    let end = match token(bytes, 0) {
        Some((b'{', start)) => object(bytes, start, 1, |key, is_escaped, member| match is_escaped {
            true => visit(&as_text(&text[key]).unwrap_or_default(), &text[member]),
            false => visit(&text[key.start + 1..key.end - 1], &text[member]),
        }),
        Some((first, start)) => value(bytes, first, start, 0),
        None => None,
    };
    end.is_some_and(|end| token(bytes, end).is_none())
}

/// The length of the ordinary object with which `bytes` begin, unless a key has an escape. `visit` is given where each
/// key is, without its quotes, and where its member is. The bytes are not checked to be UTF-8.
#[inline]
pub fn visit_leading_object(
    bytes: &[u8],
    mut visit: impl FnMut(Range<usize>, Range<usize>),
) -> Option<usize> {
    let mut has_escaped_key = false;
    let end = object(bytes.starts_with(b"{").then_some(bytes)?, 0, 1, |key, is_escaped, member| {
        has_escaped_key |= is_escaped;
        visit(key.start + 1..key.end - 1, member);
    });
    end.filter(|_| !has_escaped_key)
}

/// Like [`visit_leading_object`], for an object that differs from the `last` only in its members' values. It moves the
/// spans of the last one's keys and `members`, which mean nothing after `None`.
#[inline]
pub fn follow_object(bytes: &[u8], last: &[u8], members: &mut [[Range<usize>; 2]]) -> Option<usize> {
    let (mut at, mut last_at) = (0, 0);
    for [key, member] in members.iter_mut() {
        let start = after(bytes, at, last.get(last_at..member.start)?)?;
        let end = value(bytes, *bytes.get(start)?, start, 1)?;
        *key = key.start - last_at + at..key.end - last_at + at;
        (at, last_at) = (end, member.end);
        *member = start..end;
    }
    after(bytes, at, last.get(last_at..).filter(|_| !members.is_empty())?)
}

/// Where `expected` ends, if `bytes` have it there. What lies between two values is too short to pay for a call.
#[inline(always)]
fn after(bytes: &[u8], at: usize, expected: &[u8]) -> Option<usize> {
    #[inline(always)]
    fn same_ends<const BYTES: usize>(left: &[u8], right: &[u8]) -> bool {
        (left.first_chunk::<BYTES>() == right.first_chunk())
            & (left.last_chunk::<BYTES>() == right.last_chunk())
    }
    let found = bytes.get(at..at + expected.len())?;
    let is_same = match expected.len() {
        1 => same_ends::<1>(found, expected),
        4..8 => same_ends::<4>(found, expected),
        8..16 => same_ends::<8>(found, expected),
        16..32 => same_ends::<16>(found, expected),
        _ => found == expected,
    };
    is_same.then_some(at + expected.len())
}

/// The next byte that is not white space, and its position.
#[inline(always)]
fn token(bytes: &[u8], mut at: usize) -> Option<(u8, usize)> {
    loop {
        match *bytes.get(at)? {
            byte @ b'!'.. => return Some((byte, at)),
            b' ' | b'\n' | b'\t' | b'\r' => at += 1,
            byte => return Some((byte, at)),
        }
    }
}

#[inline(always)]
fn value(bytes: &[u8], first: u8, at: usize, depth: usize) -> Option<usize> {
    let word = |word: &[u8]| bytes[at..].starts_with(word).then_some(at + word.len());
    match first {
        b'"' => string(bytes, at).map(|(end, _)| end),
        b'-' | b'0'..=b'9' => number(bytes, at + usize::from(first == b'-')),
        b'{' if depth < MAX_ORDINARY_DEPTH => inner_object(bytes, at, depth + 1),
        b'[' if depth < MAX_ORDINARY_DEPTH => array(bytes, at, depth + 1),
        b't' => word(b"true"),
        b'f' => word(b"false"),
        _ => word(b"null"),
    }
}

fn inner_object(bytes: &[u8], at: usize, depth: usize) -> Option<usize> {
    object(bytes, at, depth, |_, _, _| {})
}

/// `visit` is given where a key is, whether it has an escape, and where its member is.
#[inline(always)]
fn object(
    bytes: &[u8],
    at: usize,
    depth: usize,
    mut visit: impl FnMut(Range<usize>, bool, Range<usize>),
) -> Option<usize> {
    sequence(
        bytes,
        at,
        b'}',
        #[inline(always)]
        |first, key| {
            let (key_end, is_escaped) = string(bytes, key).filter(|_| first == b'"')?;
            let (first, start) = after_colon(bytes, key_end)?;
            let end = value(bytes, first, start, depth)?;
            visit(key..key_end, is_escaped, start..end);
            Some(end)
        },
    )
}

#[inline(always)]
fn after_colon(bytes: &[u8], at: usize) -> Option<(u8, usize)> {
    let (b':', colon) = token(bytes, at)? else { return None };
    token(bytes, colon + 1)
}

fn array(bytes: &[u8], at: usize, depth: usize) -> Option<usize> {
    sequence(
        bytes,
        at,
        b']',
        #[inline(always)]
        |first, start| value(bytes, first, start, depth),
    )
}

/// A bracket, items with commas between them, and the byte `close`.
#[inline(always)]
fn sequence(
    bytes: &[u8],
    at: usize,
    close: u8,
    mut item: impl FnMut(u8, usize) -> Option<usize>,
) -> Option<usize> {
    let (mut first, mut start) = token(bytes, at + 1)?;
    if first == close {
        return Some(start + 1);
    }
    loop {
        match token(bytes, item(first, start)?)? {
            (b',', comma) => (first, start) = token(bytes, comma + 1)?,
            (other, end) => return (other == close).then_some(end + 1),
        }
    }
}

/// A number after its sign. An exponent's third digit is left for the caller to trip over.
#[inline(always)]
fn number(bytes: &[u8], at: usize) -> Option<usize> {
    let digits = |at: usize, most: usize| {
        let count = bytes.get(at..)?.iter().take(most).take_while(|byte| byte.is_ascii_digit()).count();
        (count > 0).then_some(at + count)
    };
    let mut end = if *bytes.get(at)? == b'0' { at + 1 } else { digits(at, usize::MAX)? };
    if bytes.get(end) == Some(&b'.') {
        end = digits(end + 1, usize::MAX)?;
    }
    if let Some(b'e' | b'E') = bytes.get(end) {
        end = digits(end + 1 + usize::from(matches!(bytes.get(end + 1)?, b'+' | b'-')), 2)?;
    }
    Some(end)
}

/// It also says whether the string has an escape.
#[inline(always)]
fn string(bytes: &[u8], at: usize) -> Option<(usize, bool)> {
    let mut end = plain_text_end(bytes, at + 1);
    let mut is_escaped = false;
    while *bytes.get(end)? != b'"' {
        end = plain_text_end(bytes, escape(bytes, end)?);
        is_escaped = true;
    }
    Some((end + 1, is_escaped))
}

fn escape(bytes: &[u8], at: usize) -> Option<usize> {
    let code_unit = |at: usize| {
        let digits = bytes.get(at..at + 6)?.strip_prefix(b"\\u")?;
        digits.iter().try_fold(0, |unit, &digit| Some(unit << 4 | char::from(digit).to_digit(16)?))
    };
    if let [b'\\', b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't', ..] = bytes[at..] {
        return Some(at + 2);
    }
    match code_unit(at)? {
        0 | 0xdc00..0xe000 => None,
        0xd800..0xdc00 => matches!(code_unit(at + 6)?, 0xdc00..0xe000).then_some(at + 12),
        _ => Some(at + 6),
    }
}

/// The position of the next quote, backslash or control character, or else the end. Most strings are too short to
/// pay for a call of `memchr`, so this tests 16 bytes at once, or the eight of a word.
#[inline(always)]
pub(super) fn plain_text_end(bytes: &[u8], mut at: usize) -> usize {
    const ONES: u64 = u64::MAX / 255;
    #[cfg(target_arch = "x86_64")]
    while let Some(chunk) = bytes.get(at..).and_then(<[u8]>::first_chunk::<16>) {
        // SAFETY: every x86-64 processor has these instructions, and the chunk has a vector's size.
        let found = unsafe {
            use std::arch::x86_64::*;
            let chunk = _mm_loadu_si128(chunk.as_ptr().cast());
            let [quotes, backslashes] =
                [b'"', b'\\'].map(|byte| _mm_cmpeq_epi8(chunk, _mm_set1_epi8(byte as i8)));
            let controls = _mm_cmpeq_epi8(chunk, _mm_min_epu8(chunk, _mm_set1_epi8(0x1f)));
            _mm_movemask_epi8(_mm_or_si128(_mm_or_si128(quotes, backslashes), controls))
        };
        if found != 0 {
            return at + found.trailing_zeros() as usize;
        }
        at += 16;
    }
    while let Some(&word) = bytes.get(at..).and_then(<[u8]>::first_chunk) {
        let word = u64::from_le_bytes(word);
        let equal = |byte: u8| (word ^ (ONES * u64::from(byte))).wrapping_sub(ONES);
        let found = (equal(b'"') | equal(b'\\') | word.wrapping_sub(ONES * 0x20)) & !word & (ONES << 7);
        if found != 0 {
            return at + found.trailing_zeros() as usize / 8;
        }
        at += 8;
    }
    while bytes.get(at).is_some_and(|byte| !matches!(byte, b'"' | b'\\' | ..b' ')) {
        at += 1;
    }
    at.min(bytes.len())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
    use serde_json::Value;

    use super::super::{check_escapes, members, write_canonical};
    use super::*;

    const SCALARS: [&str; 9] = [
        "0",
        "-12",
        "2.5",
        "1.25e-3",
        "true",
        "false",
        "null",
        r#""a long é string""#,
        r#""\ud83d\ude00\\""#,
    ];
    const KEYS: [&str; 5] = [r#""a""#, r#""\u0061""#, r#""""#, r#""bb""#, r#""\"é""#];

    fn draw(random: &mut StdRng, depth: usize) -> String {
        let kind = random.random_range(0..if depth < 3 { 3 } else { 1 });
        let count = random.random_range(0..4);
        let mut items = |key: fn(&mut StdRng) -> String| {
            (0..count)
                .map(|_| key(random) + &draw(random, depth + 1))
                .collect::<Vec<_>>()
                .join([",", " ,\n"][count % 2])
        };
        match kind {
            1 => format!("[{}]", items(|_| String::new())),
            2 => format!("{{{} }}", items(|random| format!("{}:", KEYS.choose(random).unwrap()))),
            _ => SCALARS.choose(random).unwrap().to_string(),
        }
    }

    #[test]
    fn following_an_object_finds_what_reading_it_does() {
        let random = &mut StdRng::seed_from_u64(1);
        let read = |text: &[u8]| {
            let mut spans = Vec::new();
            visit_leading_object(text, |key, member| spans.push([key, member])).map(|end| (end, spans))
        };
        for _ in 0..20_000 {
            let keys: Vec<_> = (0..3).map(|_| "k".repeat(random.random_range(0..40))).collect();
            let [last, mut next] = [(); 2].map(|()| {
                let members: Vec<_> =
                    keys.iter().map(|key| format!("\"{key}\":{}", draw(random, 2))).collect();
                format!("{{{}}}", members.join(",")).into_bytes()
            });
            let is_damaged = random.random();
            if is_damaged {
                let place = random.random_range(0..next.len());
                next[place] = *b"\"\\{}[],:0-.e \n".choose(random).unwrap();
            }
            let (_, mut spans) = read(&last).unwrap();
            match follow_object(&next, &last, &mut spans) {
                Some(end) => {
                    assert!(
                        spans.iter().zip(&keys).all(|([span, _], key)| next[span.clone()] == *key.as_bytes())
                    );
                    assert_eq!(Some((end, spans)), read(&next));
                }
                None => assert!(is_damaged),
            }
        }
    }

    #[test]
    fn ordinary_text_is_valid_and_has_the_members_that_the_general_code_finds() {
        let random = &mut StdRng::seed_from_u64(1);
        let damage: Vec<_> = "\"\\{}[],:0-.eué \t\x01\x0c".chars().collect();
        for _ in 0..50_000 {
            let mut text = draw(random, 0);
            let is_damaged = random.random();
            if is_damaged {
                let start = text.floor_char_boundary(random.random_range(0..=text.len()));
                let end = text.ceil_char_boundary(start + random.random_range(0..2));
                text.replace_range(start..end, &damage.choose(random).unwrap().to_string());
            }
            let mut canonical = String::new();
            let outcome = write_canonical(&text, &mut canonical).and(check_escapes(&text));
            let mut found = Vec::new();
            if !visit_if_ordinary(&text, |key, member| found.push((key.to_owned().into(), member))) {
                assert!(is_damaged, "{text}");
                continue;
            }
            assert_eq!(outcome, Ok(()), "{text}");
            assert_eq!(found, members(&text).collect::<Vec<_>>(), "{text}");
            let tree: Value = serde_json::from_str(&text).expect(&text);
            assert!(is_damaged || tree == serde_json::from_str::<Value>(&canonical).unwrap(), "{text}");
        }
    }
}
