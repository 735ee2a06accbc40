//! JSON as text: taking it apart without building a tree, putting it in `jsonb`'s form, and comparing it.
//!
//! A value is a slice of text that is known to be valid. A table's column is trusted to be so, but another
//! program may have written it, so nothing here panics on any text.

mod conversion;

use std::borrow::Cow;

pub use conversion::to_json;
use crossdock_keys::jsonb_key;
use crossdock_protocol::{Error, ErrorKind, Result};

use crate::stop;

/// Arrays and objects inside each other, which are walked by recursion.
const MAX_DEPTH: usize = 200;
/// `jsonb` writes a number out in full, so a short text could otherwise ask for any amount of memory.
const MAX_EXPONENT: u32 = 400;

/// In the order in which `jsonb` sorts them.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Kind {
    Null,
    String,
    Number,
    Boolean,
    Array,
    Object,
}

impl Kind {
    pub fn of(value: &str) -> Self {
        match value.trim_ascii_start().as_bytes().first() {
            Some(b'{') => Self::Object,
            Some(b'[') => Self::Array,
            Some(b'"') => Self::String,
            Some(b't' | b'f') => Self::Boolean,
            Some(b'n') | None => Self::Null,
            Some(_) => Self::Number,
        }
    }

    pub fn name(self) -> &'static str {
        ["null", "string", "number", "boolean", "array", "object"][self as usize]
    }
}

pub fn is_valid(text: &str) -> bool {
    serde_json::from_str::<serde::de::IgnoredAny>(text).is_ok()
}

/// The length of the value with which `text` begins.
fn value_length(text: &[u8]) -> usize {
    let mut depth = 0_usize;
    let mut index = 0;
    while let Some(&byte) = text.get(index) {
        match byte {
            b'"' => index += string_length(&text[index..]) - 1,
            b'{' | b'[' => depth += 1,
            b'}' | b']' | b',' | b':' if depth == 0 => return index,
            b'}' | b']' => depth -= 1,
            _ => {}
        }
        index += 1;
    }
    text.len()
}

fn string_length(text: &[u8]) -> usize {
    let mut index = 1;
    while let Some(found) = text.get(index..).and_then(|rest| memchr::memchr2(b'"', b'\\', rest)) {
        index += found + 1;
        if text[index - 1] == b'"' {
            return index;
        }
        index += 1;
    }
    text.len()
}

/// What lies between the commas and colons of a value of this `kind`. A value of another kind has nothing.
fn parts(value: &str, kind: Kind) -> impl Iterator<Item = &str> {
    let mut rest = value.trim_ascii_start().get(1..).filter(|_| Kind::of(value) == kind).unwrap_or_default();
    std::iter::from_fn(move || {
        let (part, after) = rest.split_at_checked(value_length(rest.as_bytes()))?;
        rest = after.strip_prefix([',', ':']).unwrap_or_default();
        Some(part.trim_ascii()).filter(|part| !part.is_empty())
    })
}

pub fn elements(array: &str) -> impl Iterator<Item = &str> {
    parts(array, Kind::Array)
}

pub fn members(object: &str) -> impl Iterator<Item = (Cow<'_, str>, &str)> {
    let mut parts = parts(object, Kind::Object);
    std::iter::from_fn(move || Some((as_text(parts.next()?)?, parts.next()?)))
}

/// Of several with the same key, the last.
pub(crate) fn member<'a>(object: &'a str, key: &str) -> Option<&'a str> {
    members(object).filter(|(name, _)| name == key).last().map(|(_, value)| value)
}

/// Counting from 0, or from the end if `index` is negative.
pub(crate) fn element(array: &str, index: i64) -> Option<&str> {
    let index = if index < 0 { index + elements(array).count() as i64 } else { index };
    elements(array).nth(index.try_into().ok()?)
}

/// One step of a path, which is a key or an index as the value needs.
pub(crate) fn step<'a>(value: &'a str, step: &str) -> Option<&'a str> {
    if Kind::of(value) == Kind::Array {
        element(value, step.trim_ascii_start().parse().ok()?)
    } else {
        member(value, step)
    }
}

/// What `->>` gives: a string without its quotes, nothing for a null, and any other value as it is.
pub fn as_text(value: &str) -> Option<Cow<'_, str>> {
    let value = value.trim_ascii();
    match Kind::of(value) {
        Kind::Null => None,
        Kind::String if value.contains('\\') => serde_json::from_str(value).ok().map(Cow::Owned),
        Kind::String => value.get(1..value.len() - 1).map(Cow::Borrowed),
        _ => Some(value.into()),
    }
}

pub fn write_string(text: &str, out: &mut String) {
    out.push_str(&serde_json::Value::from(text).to_string());
}

/// Writes each of `items`, with `separator` between them and `brackets` around them.
pub(crate) fn write_all<T>(
    items: impl IntoIterator<Item = T>,
    [open, separator, close]: [&str; 3],
    out: &mut String,
    mut write: impl FnMut(T, &mut String) -> Result<()>,
) -> Result<()> {
    out.push_str(open);
    for (index, item) in items.into_iter().enumerate() {
        out.push_str(if index > 0 { separator } else { "" });
        write(item, out)?;
    }
    out.push_str(close);
    Ok(())
}

fn deeper(depth: usize) -> Result<usize> {
    stop::check()?;
    if depth < MAX_DEPTH {
        Ok(depth + 1)
    } else {
        Err(ErrorKind::TooComplex.with("JSON is nested too deeply"))
    }
}

/// About the most that [`write_canonical`] makes of any text. What looks like an exponent in a string counts too.
pub(crate) fn most_canonical_bytes(text: &str) -> usize {
    let zeros = |place: usize| {
        let digits = text[place + 1..].trim_start_matches(['+', '-']);
        let (digits, rest) = digits.split_at(digits.bytes().take_while(u8::is_ascii_digit).count());
        let ends_number = rest.trim_ascii_start().bytes().next().is_none_or(|next| b",]}".contains(&next));
        digits
            .parse::<u32>()
            .ok()
            .filter(|_| ends_number)
            .map_or(0, |exponent| exponent.min(MAX_EXPONENT) as usize)
    };
    // Each comma and colon gains a space.
    text.len() * 3 / 2 + memchr::memchr2_iter(b'e', b'E', text.as_bytes()).map(zeros).sum::<usize>()
}

/// Writes a value as `jsonb` holds it.
pub(crate) fn write_canonical(value: &str, depth: usize, out: &mut String) -> Result<()> {
    let value = value.trim_ascii();
    match Kind::of(value) {
        Kind::Array => {
            let depth = deeper(depth)?;
            write_all(elements(value), ["[", ", ", "]"], out, |element, out| {
                write_canonical(element, depth, out)
            })?;
        }
        Kind::Object => {
            let depth = deeper(depth)?;
            let mut parts = parts(value, Kind::Object);
            let mut members = Vec::new();
            while let (Some(key), Some(member)) = (parts.next(), parts.next()) {
                members.push((checked_text(key)?, member));
            }
            // The sort is stable, so the last of equal keys is the one that stays.
            members.reverse();
            members.sort_by(|(left, _), (right, _)| (left.len(), left).cmp(&(right.len(), right)));
            members.dedup_by(|(left, _), (right, _)| left == right);
            write_all(members, ["{", ", ", "}"], out, |(key, member), out| {
                write_string(&key, out);
                out.push_str(": ");
                write_canonical(member, depth, out)
            })?;
        }
        Kind::String if value.contains('\\') => write_string(&checked_text(value)?, out),
        Kind::Number => Number::of(value)?.write(out),
        _ => out.push_str(value),
    }
    Ok(())
}

/// `json` may hold an escape that stands for no text, such as half a surrogate pair. Such a value cannot be taken apart.
pub(crate) fn check_escapes(value: &str) -> Result<()> {
    let mut rest = if value.contains("\\u") { value } else { "" };
    while let Some(start) = rest.find('"') {
        let (string, after) = rest[start..].split_at(string_length(&rest.as_bytes()[start..]));
        checked_text(string)?;
        rest = after;
    }
    Ok(())
}

fn checked_text(string: &str) -> Result<Cow<'_, str>> {
    let text = as_text(string).filter(|text| !text.contains('\0'));
    text.ok_or_else(|| ErrorKind::InvalidText.with("unsupported Unicode escape sequence"))
}

/// The value `0.digits` times ten to the power of `point`.
struct Number {
    is_negative: bool,
    /// With no zeros at the start, but with those that were written at the end.
    digits: String,
    point: i64,
}

impl Number {
    fn of(text: &str) -> Result<Self> {
        let too_large =
            || -> Error { ErrorKind::OutOfRange.with(format!("the JSON number {text:.50} is out of range")) };
        let (mantissa, exponent) =
            text.trim_ascii().split_once(['e', 'E']).unwrap_or((text.trim_ascii(), "0"));
        let exponent =
            exponent.parse::<i32>().ok().filter(|exponent| exponent.unsigned_abs() <= MAX_EXPONENT);
        let unsigned = mantissa.trim_start_matches('-');
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let digits: String = whole
            .chars()
            .chain(fraction.chars())
            .filter(char::is_ascii_digit)
            .skip_while(|&digit| digit == '0')
            .collect();
        let point = digits.len() as i64 - fraction.len() as i64 + i64::from(exponent.ok_or_else(too_large)?);
        Ok(Self { is_negative: unsigned.len() < mantissa.len() && !digits.is_empty(), digits, point })
    }

    fn write(&self, out: &mut String) {
        let zeros = |count: i64| std::iter::repeat_n('0', count.max(0) as usize);
        let (whole, fraction) = self.digits.split_at(self.point.clamp(0, self.digits.len() as i64) as usize);
        out.extend(self.is_negative.then_some('-'));
        out.push_str(whole);
        out.extend(zeros(if whole.is_empty() { 1 } else { self.point - whole.len() as i64 }));
        if self.point < self.digits.len() as i64 {
            out.push('.');
            out.extend(zeros(-self.point));
            out.push_str(fraction);
        }
    }
}

/// `@>`. At the top, an array also contains each of its own scalars.
pub(crate) fn contains(outer: &str, inner: &str, depth: usize) -> Result<bool> {
    let below = deeper(depth)?;
    let has_element = |wanted: &str| {
        let mut found = elements(outer).map(|element| contains(element, wanted, below));
        found.find(|outcome| *outcome != Ok(false)).unwrap_or(Ok(false))
    };
    let all = |outcomes: &mut dyn Iterator<Item = Result<bool>>| {
        for outcome in outcomes {
            if !outcome? {
                return Ok(false);
            }
        }
        Ok(true)
    };
    match (Kind::of(outer), Kind::of(inner)) {
        (Kind::Object, Kind::Object) => all(&mut members(inner).map(|(key, wanted)| {
            member(outer, &key).map_or(Ok(false), |found| contains(found, wanted, below))
        })),
        (Kind::Array, Kind::Array) => all(&mut elements(inner).map(has_element)),
        (Kind::Array, scalar) if depth == 0 && scalar != Kind::Object => has_element(inner),
        (Kind::Number, Kind::Number) => Ok(jsonb_key(outer) == jsonb_key(inner)),
        _ => Ok(outer.trim_ascii() == inner.trim_ascii()),
    }
}

/// Writes a value without the members that are null, at any depth, and without spaces.
pub(crate) fn write_without_nulls(value: &str, depth: usize, out: &mut String) -> Result<()> {
    let below = deeper(depth)?;
    match Kind::of(value) {
        Kind::Array => write_all(elements(value), ["[", ",", "]"], out, |element, out| {
            write_without_nulls(element, below, out)
        }),
        Kind::Object => {
            let kept = members(value).filter(|(_, member)| Kind::of(member) != Kind::Null);
            write_all(kept, ["{", ",", "}"], out, |(key, member), out| {
                write_string(&key, out);
                out.push(':');
                write_without_nulls(member, below, out)
            })
        }
        Kind::String => checked_text(value).map(|text| write_string(&text, out)),
        _ => {
            out.push_str(value.trim_ascii());
            Ok(())
        }
    }
}

/// The most that [`write_pretty`] makes of a value. Each bracket and comma begins an indented line.
pub(crate) fn pretty_bytes(value: &str) -> usize {
    let text = value.as_bytes();
    let mut bytes = 2 * text.len();
    let mut depth = 0_usize;
    let mut index = 0;
    while let Some(&byte) = text.get(index) {
        match byte {
            b'"' => index += string_length(&text[index..]) - 1,
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth = depth.saturating_sub(1),
            _ => {}
        }
        if b"{[]},".contains(&byte) {
            bytes += 4 * depth.min(MAX_DEPTH);
        }
        index += 1;
    }
    bytes
}

/// Writes each element and member on a line of its own.
pub(crate) fn write_pretty(value: &str, depth: usize, out: &mut String) -> Result<()> {
    let below = deeper(depth)?;
    let line = |depth| format!("\n{}", "    ".repeat(depth));
    match Kind::of(value) {
        Kind::Array => write_all(elements(value), ["[", ",", &(line(depth) + "]")], out, |element, out| {
            out.push_str(&line(below));
            write_pretty(element, below, out)
        }),
        Kind::Object => {
            write_all(members(value), ["{", ",", &(line(depth) + "}")], out, |(key, member), out| {
                out.push_str(&line(below));
                write_string(&key, out);
                out.push_str(": ");
                write_pretty(member, below, out)
            })
        }
        _ => {
            out.push_str(value.trim_ascii());
            Ok(())
        }
    }
}

/// The value with what is at `path` replaced by `new`, or taken out if there is no `new`. The last step may add
/// a member or an element if `may_add`. The result is valid, but not in canonical form.
pub(crate) fn edited(value: &str, path: &[&str], new: Option<&str>, may_add: bool) -> Result<String> {
    deeper(path.len())?;
    let Some((first, rest)) = path.split_first() else { return Ok(value.to_owned()) };
    let replacement = |old: Option<&str>| match old {
        Some(old) if !rest.is_empty() => edited(old, rest, new, may_add).map(Some),
        None if !rest.is_empty() || !may_add => Ok(None),
        _ => Ok(new.map(str::to_owned)),
    };
    let mut out = String::new();
    match Kind::of(value) {
        Kind::Object => {
            let new = replacement(member(value, first))?;
            let others = members(value).filter(|(key, _)| key != first);
            write_all(
                others.chain(new.as_deref().map(|new| ((*first).into(), new))),
                ["{", ",", "}"],
                &mut out,
                |(key, member), out| {
                    write_string(&key, out);
                    out.extend([":", member]);
                    Ok(())
                },
            )?;
        }
        Kind::Array => {
            let invalid =
                |_| ErrorKind::InvalidText.with(format!("path element is not an integer: \"{first}\""));
            let mut all: Vec<_> = elements(value).collect();
            let index = first.trim_ascii_start().parse::<i32>().map(i64::from).map_err(invalid)?;
            let index = if index < 0 { index + all.len() as i64 } else { index };
            let place = index.clamp(0, all.len() as i64) as usize;
            let new = replacement((0..all.len() as i64).contains(&index).then(|| all.remove(place)))?;
            all.splice(place..place, new.as_deref());
            out = format!("[{}]", all.join(","));
        }
        _ => out.push_str(value),
    }
    Ok(out)
}
