//! JSON as text: taking it apart without building a tree, putting it in `jsonb`'s form, and comparing it.
//!
//! A value is a slice of text that is known to be valid. A table's column is trusted to be so, but another
//! program may have written it, so nothing here panics on any text.

mod canonical;
mod conversion;
pub(crate) mod path;
mod scanner;

use std::borrow::Cow;

pub use conversion::to_json;
use crossdock_keys::jsonb_key;
use crossdock_protocol::{ErrorKind, Result};

pub(crate) use self::canonical::{most_canonical_bytes, write_canonical};
use self::scanner::plain_text_end;
pub(crate) use self::scanner::visit_if_ordinary;
pub use self::scanner::{follow_object, visit_leading_object};
use crate::stop;

/// Arrays and objects inside each other, which are walked by recursion.
const MAX_DEPTH: usize = 200;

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
    visit_if_ordinary(text, |_, _| {}) || serde_json::from_str::<serde::de::IgnoredAny>(text).is_ok()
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

#[inline(always)]
pub(crate) fn string_length(text: &[u8]) -> usize {
    let mut index = plain_text_end(text, 1);
    while let Some(&byte) = text.get(index) {
        if byte == b'"' {
            return index + 1;
        }
        index = plain_text_end(text, index + 1 + usize::from(byte == b'\\'));
    }
    text.len()
}

/// Whether a string in its quotes may have an escape.
#[inline(always)]
fn has_escape(string: &str) -> bool {
    plain_text_end(string.as_bytes(), 1) + 1 < string.len()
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
        Kind::String if has_escape(value) => serde_json::from_str(value).ok().map(Cow::Owned),
        Kind::String => value.get(1..value.len() - 1).map(Cow::Borrowed),
        _ => Some(value.into()),
    }
}

pub fn write_string(text: &str, out: &mut String) {
    if plain_text_end(text.as_bytes(), 0) < text.len() {
        return out.push_str(&serde_json::Value::from(text).to_string());
    }
    out.push('"');
    out.push_str(text);
    out.push('"');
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

/// `json` may hold an escape that stands for no text, such as half a surrogate pair. Such a value cannot be taken apart.
pub(crate) fn check_escapes(value: &str) -> Result<()> {
    let mut rest =
        if memchr::memchr(b'\\', value.as_bytes()).is_some() && value.contains("\\u") { value } else { "" };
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
    let new_line = |depth, out: &mut String| {
        out.push('\n');
        (0..depth).for_each(|_| out.push_str("    "));
    };
    let close = match Kind::of(value) {
        Kind::Array => {
            write_all(elements(value), ["[", ",", ""], out, |element, out| {
                new_line(below, out);
                write_pretty(element, below, out)
            })?;
            ']'
        }
        Kind::Object => {
            write_all(members(value), ["{", ",", ""], out, |(key, member), out| {
                new_line(below, out);
                write_string(&key, out);
                out.push_str(": ");
                write_pretty(member, below, out)
            })?;
            '}'
        }
        _ => {
            out.push_str(value.trim_ascii());
            return Ok(());
        }
    };
    new_line(depth, out);
    out.push(close);
    Ok(())
}

/// The value with what is at `path` replaced by `new`, or taken out if there is no `new`. The last step may add
/// a member or an element if `may_add`. The result is canonical if `value` and `new` are.
pub(crate) fn edited(value: &str, path: &[&str], new: Option<&str>, may_add: bool) -> Result<String> {
    deeper(path.len())?;
    let Some((first, rest)) = path.split_first() else { return Ok(value.to_owned()) };
    let replacement = |old: Option<&str>| match old {
        Some(old) if !rest.is_empty() => edited(old, rest, new, may_add).map(Some),
        None if !rest.is_empty() || !may_add => Ok(None),
        _ => Ok(new.map(str::to_owned)),
    };
    let mut out = String::with_capacity(value.len());
    match Kind::of(value) {
        Kind::Object => {
            let mut all: Vec<_> = members(value).collect();
            let place = all.partition_point(|(key, _)| (key.len(), &**key) < (first.len(), *first));
            let old = all.extract_if(.., |(key, _)| key == first).last();
            let new = replacement(old.map(|(_, member)| member))?;
            if let Some(new) = &new {
                all.insert(place.min(all.len()), ((*first).into(), new));
            }
            write_all(all, ["{", ", ", "}"], &mut out, |(key, member), out| {
                write_string(&key, out);
                out.extend([": ", member]);
                Ok(())
            })?;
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
            out = format!("[{}]", all.join(", "));
        }
        _ => out.push_str(value),
    }
    Ok(out)
}
