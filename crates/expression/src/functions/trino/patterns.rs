//! Trino's regular expressions, which are Java's. `trino.pattern` restates one for the matcher that the others use.

use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::{DataType, Int64Type};
use crossdock_protocol::{ErrorKind, Result};

use super::guards::{invalid, plain, unsupported};
use crate::functions::arguments::{Arguments, Compiled};
use crate::functions::extraction::Matcher;
use crate::functions::matching::lists_of_text;
use crate::functions::signature::Function;
use crate::functions::signature::Parameter::{Integer, Text};
use crate::kernels::UNRESERVED_BYTES;

const TEXT: DataType = DataType::Utf8View;

pub(super) fn all() -> Vec<Function> {
    vec![
        plain("trino.pattern", &[Text, Text], TEXT, pattern),
        plain("trino.regexp_like", &[Text, Text], DataType::Boolean, is_match),
        plain("trino.regexp_replace", &[Text; 3], TEXT, replace),
        plain("trino.regexp_position", &[Text, Text, Integer, Integer], DataType::Int64, position),
        plain("trino.regexp_groups", &[Text, Text], DataType::new_list(TEXT, true), groups),
    ]
}

/// Java's `$` also matches before a line break that ends the text, which is the second argument. Looking ahead
/// is slow, so that is left for a text that has other breaks too.
fn pattern(arguments: &Arguments) -> Result<ArrayRef> {
    let ([source, text], mut compiled) = ([0, 1].map(|index| arguments.text(index)), Compiled::new());
    arguments.map_text(|row, out| {
        let end = match text(row).strip_suffix('\n') {
            None => "$",
            Some(rest) if rest.contains('\n') => r"(?:$|(?=\n\z))",
            Some(_) => "(?m:$)",
        };
        out.push_str(compiled.get((source(row), end), |(source, end)| restated(source, end))?);
        Ok(true)
    })
}

/// `end` is what stands for `$`.
fn restated(source: &str, end: &str) -> Result<String> {
    let refusal = |what| Err(unsupported(&format!("{what} in a regular expression")));
    let (mut out, mut rest, mut classes, mut follows_quantifier) = (String::new(), source, 0, false);
    while let Some(letter) = rest.chars().next() {
        rest = &rest[letter.len_utf8()..];
        let was_quantified =
            std::mem::replace(&mut follows_quantifier, classes == 0 && "*+?".contains(letter));
        match letter {
            '\\' => rest = restate_escape(rest, &mut out)?,
            '+' if was_quantified => return refusal("a possessive quantifier"),
            '[' if classes > 0 && rest.starts_with(':') => {
                let class =
                    rest[1..].split_once(":]").and_then(|(name, after)| Some((posix_class(name)?, after)));
                let Some((class, after)) = class else { return refusal("this POSIX class") };
                out.push_str(class);
                rest = after;
            }
            '{' if classes == 0 => match rest.split_once('}').filter(|(counts, _)| are_counts(counts)) {
                Some((counts, after)) => {
                    out.extend(["{", counts, "}"]);
                    (rest, follows_quantifier) = (after, true);
                }
                None => out.push_str(r"\{"),
            },
            '-' if classes > 0 && rest.starts_with('-') => return refusal("-- in a class"),
            '~' => out.push_str(r"\~"),
            '[' => (classes, _) = (classes + 1, out.push(letter)),
            ']' if classes > 0 && !out.ends_with('[') => (classes, _) = (classes - 1, out.push(letter)),
            '$' if classes == 0 => out.push_str(end),
            _ => out.push(letter),
        }
    }
    Ok(out)
}

/// Whether these make a quantifier between braces. Any other brace stands for itself.
fn are_counts(text: &str) -> bool {
    let (fewest, most) = text.split_once(',').unwrap_or((text, ""));
    !fewest.is_empty() && fewest.bytes().chain(most.bytes()).all(|byte| byte.is_ascii_digit())
}

/// Unlike `\d` and its kin, these know all scripts.
fn posix_class(name: &str) -> Option<&'static str> {
    Some(match name {
        "alpha" => r"\p{Alphabetic}",
        "alnum" => r"\p{Alphabetic}\p{Nd}",
        "digit" => r"\p{Nd}",
        "lower" => r"\p{Lowercase}",
        "upper" => r"\p{Uppercase}",
        "space" => r"\p{White_Space}",
        "punct" => r"\p{P}",
        "cntrl" => r"\p{Cc}",
        "xdigit" => "[0-9A-Fa-f]",
        _ => return None,
    })
}

/// Takes what follows a backslash, and returns what follows the escape.
fn restate_escape<'a>(text: &'a str, out: &mut String) -> Result<&'a str> {
    let mut letters = text.chars();
    match letters.next().ok_or_else(|| invalid("a regular expression ends with a backslash"))? {
        'd' => out.push_str("[0-9]"),
        'D' => out.push_str("[^0-9]"),
        'w' => out.push_str("[0-9A-Za-z_]"),
        'W' => out.push_str("[^0-9A-Za-z_]"),
        's' => out.push_str(r"[\x20\t-\r]"),
        'S' => out.push_str(r"[^\x20\t-\r]"),
        'Z' => out.push_str(r"(?=\n?\z)"),
        'Q' => {
            let (quoted, rest) = letters.as_str().split_once(r"\E").unwrap_or((letters.as_str(), ""));
            regex_syntax::escape_into(quoted, out);
            return Ok(rest);
        }
        letter if letter.is_ascii_alphanumeric() => {
            // The closing brace of `\p{Lu}` is no quantifier.
            let braces = letters.as_str().strip_prefix('{').filter(|_| "pPx".contains(letter));
            out.extend(['\\', letter]);
            if let Some((name, rest)) = braces.and_then(|inner| inner.split_once('}')) {
                out.extend(["{", name, "}"]);
                return Ok(rest);
            }
        }
        other => regex_syntax::escape_into(other.encode_utf8(&mut [0; 4]), out),
    }
    Ok(letters.as_str())
}

fn is_match(arguments: &Arguments) -> Result<ArrayRef> {
    let ([text, source], mut compiled) = ([0, 1].map(|index| arguments.text(index)), Compiled::new());
    arguments.collect::<_, BooleanArray>(|row| {
        Ok(Some(compiled.get(source(row), Matcher::new)?.next(text(row), &mut 0, 0)?.is_some()))
    })
}

fn replace(arguments: &Arguments) -> Result<ArrayRef> {
    let [text, source, replacement] = [0, 1, 2].map(|index| arguments.text(index));
    let (mut compiled, mut excess_bytes) = (Compiled::new(), 0);
    arguments.map_text(|row, out| {
        let (matcher, text) = (compiled.get(source(row), Matcher::new)?, text(row));
        let (mut start, mut copied, has_groups) = (0, 0, replacement(row).contains(['$', '\\']));
        loop {
            let found = if has_groups {
                matcher.next_with_groups(text, &mut start)?
            } else {
                matcher.next(text, &mut start, 0)?.flatten()
            };
            let Some(found) = found else { break };
            out.push_str(&text[copied..found.start]);
            copied = found.end;
            if has_groups {
                expand(replacement(row), matcher, text, out)?
            } else {
                out.push_str(replacement(row))
            }
            check_growth(excess_bytes + out.len().saturating_sub(text.len()))?;
        }
        out.push_str(&text[copied..]);
        excess_bytes += out.len().saturating_sub(text.len());
        Ok(true)
    })
}

/// How much a result outgrows its arguments cannot be foreseen, so nothing was reserved for that.
fn check_growth(bytes: usize) -> Result<()> {
    if bytes > 4 * UNRESERVED_BYTES {
        return Err(ErrorKind::OutOfMemory.with("the results of regexp_replace are too long"));
    }
    Ok(())
}

/// Writes `replacement` with the groups of the last match for `$1` and `${name}`.
fn expand(replacement: &str, matcher: &Matcher, text: &str, out: &mut String) -> Result<()> {
    let illegal = || invalid(&format!("illegal replacement: {replacement}"));
    let mut letters = replacement.chars();
    while let Some(letter) = letters.next() {
        if letter != '$' {
            out.push(if letter == '\\' { letters.next().ok_or_else(illegal)? } else { letter });
            continue;
        }
        let rest = letters.as_str();
        let (group, after) = match rest.strip_prefix('{').and_then(|inner| inner.split_once('}')) {
            Some((name, after)) => (matcher.group_named(name).ok_or_else(illegal)?, after),
            None => {
                // As many digits as name a group.
                let digits = rest.bytes().take(2).take_while(u8::is_ascii_digit).count();
                let group =
                    |count| Some((matcher.group_numbered(rest[..count].parse().ok()?).ok()?, &rest[count..]));
                (1..=digits).rev().find_map(group).ok_or_else(illegal)?
            }
        };
        out.push_str(matcher.group(group).map_or("", |found| &text[found]));
        check_growth(out.len().saturating_sub(text.len()))?;
        letters = after.chars();
    }
    Ok(())
}

fn position(arguments: &Arguments) -> Result<ArrayRef> {
    let ([text, source], mut compiled) = ([0, 1].map(|index| arguments.text(index)), Compiled::new());
    let [first, occurrence] = [2, 3].map(|index| arguments.read::<Int64Type>(index));
    arguments.map::<Int64Type>(|row| {
        if first(row) < 1 || occurrence(row) < 1 {
            return Err(invalid("the start and the occurrence of regexp_position must be positive"));
        }
        let (matcher, text) = (compiled.get(source(row), Matcher::new)?, text(row));
        let Some((mut start, _)) = text.char_indices().nth(first(row) as usize - 1) else { return Ok(-1) };
        let mut place = 0;
        for _ in 0..occurrence(row) {
            let Some(found) = matcher.next(text, &mut start, 0)?.flatten() else { return Ok(-1) };
            place = found.start;
        }
        Ok(text[..place].chars().count() as i64 + 1)
    })
}

/// The groups of the first match, then those of the second, and so on.
fn groups(arguments: &Arguments) -> Result<ArrayRef> {
    let ([text, source], mut compiled) = ([0, 1].map(|index| arguments.text(index)), Compiled::new());
    lists_of_text(arguments, |row, parts| {
        let (matcher, mut start) = (compiled.get(source(row), Matcher::new)?, 0);
        while matcher.next_with_groups(text(row), &mut start)?.is_some() {
            let numbers = (1..).map_while(|number| matcher.group_numbered(number).ok());
            parts.extend(numbers.map(|group| matcher.group(group).map(|found| &text(row)[found])));
            check_growth(size_of_val(&parts[..]))?;
        }
        Ok(true)
    })
}
