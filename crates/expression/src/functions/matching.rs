//! Functions that search text for a pattern, or split it.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, ListBuilder, StringViewArray, StringViewBuilder};
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use crossdock_protocol::{ErrorKind, Result};

use super::arguments::{Arguments, Compiled};
use super::pattern::{self, Pattern};
use super::pattern_cache::CachedPattern;
use super::signature::Parameter::{Any, Boolean, Integer, Text};
use super::signature::{Function, Returns, builtin, overload};
use super::strings::skip_characters;
use crate::stop;

const TEXT: Returns = Returns::Always(DataType::Utf8View);
const COUNT: Returns = Returns::Always(DataType::Int32);

pub(super) fn all() -> Vec<Function> {
    let texts = || DataType::new_list(DataType::Utf8View, true);
    let (list, lists) = (|| Returns::Always(texts()), Returns::Always(DataType::new_list(texts(), true)));
    let replacements = [
        overload(&[Text, Text, Text, Text], TEXT, replace).optional(1),
        overload(&[Text, Text, Text, Integer, Integer, Text], TEXT, replace).optional(2),
    ];
    vec![
        builtin(
            "regexp_like",
            [overload(&[Text; 3], Returns::Always(DataType::Boolean), is_match).optional(1)],
        ),
        builtin("regexp_count", [overload(&[Text, Text, Integer, Text], COUNT, count).optional(2)]),
        builtin(
            "regexp_instr",
            [overload(&[Text, Text, Integer, Integer, Integer, Text, Integer], COUNT, locate).optional(5)],
        ),
        builtin(
            "regexp_substr",
            [overload(&[Text, Text, Integer, Integer, Text, Integer], TEXT, nth_match).optional(4)],
        ),
        builtin("regexp_replace", replacements),
        builtin("regexp_match", [overload(&[Text; 3], list(), first_groups).optional(1)]),
        builtin("regexp_matches", [overload(&[Text; 3], lists, all_groups).optional(1)]),
        builtin("regexp_split_to_array", [overload(&[Text; 3], list(), split).optional(1)]),
        builtin("string_to_array", [overload(&[Text, Any, Any], list(), split_plainly).optional(1)]),
        builtin("parse_ident", [overload(&[Text, Boolean], list(), split_name).optional(1)]),
        builtin("like_escape", [overload(&[Text; 2], TEXT, |both| rewrite(both, pattern::with_backslashes))]),
        builtin("similar_to_escape", [overload(&[Text; 2], TEXT, |both| rewrite(both, pattern::similar_to))]),
    ]
}

/// The first two arguments are always the text and the pattern.
struct Search<'a> {
    arguments: &'a Arguments,
    flags: usize,
    /// Whether the flag `g` has a meaning.
    may_be_global: bool,
    /// The text, the pattern and the flags.
    texts: [Box<dyn Fn(usize) -> &'a str + 'a>; 3],
    compiled: Compiled<(&'a str, &'a str), CachedPattern>,
}

impl<'a> Search<'a> {
    /// `flags` is the index of that argument.
    fn new(arguments: &'a Arguments, flags: usize) -> Self {
        let texts = [0, 1, flags].map(|index| Box::new(arguments.text(index)) as _);
        Self {
            arguments,
            flags,
            may_be_global: false,
            texts,
            compiled: Compiled::weighed_by(CachedPattern::memory_bytes),
        }
    }

    fn global(arguments: &'a Arguments, flags: usize) -> Self {
        Self { may_be_global: true, ..Self::new(arguments, flags) }
    }

    fn row(&mut self, row: usize) -> Result<(&'a str, &mut Pattern)> {
        let [text, source, flags] = self.texts.each_ref().map(|text| text(row));
        if !self.may_be_global && flags.contains('g') {
            let error =
                ErrorKind::InvalidArgument.with("this function does not support the \"global\" option");
            return Err(error.with_hint("Only regexp_matches and regexp_replace do."));
        }
        Ok((text, self.compiled.get((source, flags), CachedPattern::new)?.prepared_for(text)))
    }
}

/// An argument that may not be below `least`, which it is if it was left out.
fn at_least(arguments: &Arguments, index: usize, row: usize, least: usize) -> Result<usize> {
    let number =
        if index < arguments.values.len() { arguments.read::<Int64Type>(index)(row) } else { least as i64 };
    let valid = usize::try_from(number).ok().filter(|&number| number >= least);
    valid.ok_or_else(|| ErrorKind::InvalidArgument.with(format!("invalid value for a parameter: {number}")))
}

/// The byte at which the character that an argument counts begins. It may be past the end.
fn start_byte(arguments: &Arguments, index: usize, row: usize, text: &str) -> Result<usize> {
    let skipped = at_least(arguments, index, row, 1)? - 1;
    Ok(skip_characters(text, skipped) + usize::from(skipped > 0 && skipped > text.chars().count()))
}

fn rewrite(arguments: &Arguments, rewrite: fn(&str, &str) -> Result<String>) -> Result<ArrayRef> {
    let [pattern, escape] = [0, 1].map(|index| arguments.text(index));
    arguments.collect::<_, StringViewArray>(|row| rewrite(pattern(row), escape(row)).map(Some))
}

fn is_match(arguments: &Arguments) -> Result<ArrayRef> {
    let mut search = Search::new(arguments, 2);
    arguments.collect::<_, BooleanArray>(|row| {
        let (text, pattern) = search.row(row)?;
        pattern.is_match(text).map(Some)
    })
}

fn count(arguments: &Arguments) -> Result<ArrayRef> {
    let mut search = Search::new(arguments, 3);
    arguments.map::<Int32Type>(|row| {
        let (text, pattern) = search.row(row)?;
        Ok(pattern.count(text, start_byte(arguments, 2, row, text)?, usize::MAX)? as i32)
    })
}

/// The third argument says where to start, the fourth which match, and the one after the flags which group.
fn chosen_group<'a>(search: &mut Search<'a>, row: usize) -> Result<(&'a str, Option<Range<usize>>)> {
    let (arguments, group) = (search.arguments, at_least(search.arguments, search.flags + 1, row, 0)?);
    let (text, pattern) = search.row(row)?;
    let (start, number) = (start_byte(arguments, 2, row, text)?, at_least(arguments, 3, row, 1)?);
    let is_found = pattern.count(text, start, number)? == number;
    let group = if group == 1 { pattern.reported_groups().start } else { group };
    Ok((text, if is_found { pattern.group(text, group)? } else { None }))
}

fn locate(arguments: &Arguments) -> Result<ArrayRef> {
    let mut search = Search::new(arguments, 5);
    arguments.map::<Int32Type>(|row| {
        let ((text, found), wants_end) =
            (chosen_group(&mut search, row)?, at_least(arguments, 4, row, 0)? > 0);
        let byte = found.map(|found| if wants_end { found.end } else { found.start });
        Ok(byte.map_or(0, |byte| text[..byte].chars().count() as i32 + 1))
    })
}

fn nth_match(arguments: &Arguments) -> Result<ArrayRef> {
    let mut search = Search::new(arguments, 4);
    arguments.collect::<_, StringViewArray>(|row| {
        chosen_group(&mut search, row).map(|(text, found)| found.map(|found| &text[found]))
    })
}

/// `substring(text FROM pattern)`, or with a third argument `substring(text SIMILAR pattern ESCAPE escape)`.
pub(super) fn substring(arguments: &Arguments) -> Result<ArrayRef> {
    let ([text, source, escape], mut compiled) =
        ([0, 1, 2].map(|index| arguments.text(index)), Compiled::weighed_by(CachedPattern::memory_bytes));
    let compile = |(source, escape)| match arguments.values.len() {
        2 => CachedPattern::new((source, "")),
        _ => CachedPattern::new((&pattern::similar_to(source, escape)?, "")),
    };
    arguments.collect::<_, StringViewArray>(|row| {
        let pattern = compiled.get((source(row), escape(row)), compile)?.prepared_for(text(row));
        pattern.find(text(row), 0)?;
        Ok(pattern.group(text(row), pattern.reported_groups().start)?.map(|found| &text(row)[found]))
    })
}

fn replace(arguments: &Arguments) -> Result<ArrayRef> {
    let has_start = arguments.values.get(3).is_some_and(|value| value.data_type().is_integer());
    let flags = if has_start { 5 } else { 3 };
    let (mut search, [replacement, flags]) =
        (Search::global(arguments, flags), [2, flags].map(|index| arguments.text(index)));
    arguments.map_text(|row, result| {
        let (text, pattern) = search.row(row)?;
        let mut start = if has_start { start_byte(arguments, 3, row, text)? } else { 0 };
        // The number of the one match to replace, or zero for all.
        let wanted = match arguments.values.len() {
            5.. => at_least(arguments, 4, row, 0)?,
            _ => usize::from(!flags(row).contains('g')),
        };
        let (mut copied, mut number) = (0, 0);
        while (wanted == 0 || number < wanted)
            && let Some(found) = pattern.next(text, &mut start)?
        {
            number += 1;
            if number >= wanted {
                result.push_str(&text[copied..found.start]);
                expand(replacement(row), pattern, text, result)?;
                copied = found.end;
            }
        }
        result.push_str(&text[copied..]);
        Ok(true)
    })
}

/// In a replacement, `\1` stands for a group and `\&` for the whole match.
fn expand(replacement: &str, pattern: &mut Pattern, text: &str, result: &mut String) -> Result<()> {
    let mut letters = replacement.chars().peekable();
    while let Some(letter) = letters.next() {
        match letters.next_if(|next| letter == '\\' && matches!(next, '1'..='9' | '&' | '\\')) {
            None | Some('\\') => result.push(letter),
            Some(name) => result
                .extend(pattern.group(text, name.to_digit(10).unwrap_or(0) as usize)?.map(|at| &text[at])),
        }
    }
    Ok(())
}

fn groups<'a>(pattern: &mut Pattern, text: &'a str) -> Result<Vec<Option<&'a str>>> {
    pattern
        .reported_groups()
        .map(|number| Ok(pattern.group(text, number)?.map(|found| &text[found])))
        .collect()
}

pub(super) fn lists_of_text<'a>(
    arguments: &Arguments,
    add: impl FnMut(usize, &mut Vec<Option<&'a str>>) -> Result<bool>,
) -> Result<ArrayRef> {
    arguments.map_lists(add, |texts| {
        let mut builder = StringViewBuilder::with_capacity(texts.len());
        stop::extend(&mut builder, texts)?;
        Ok(Arc::new(builder.finish()))
    })
}

fn first_groups(arguments: &Arguments) -> Result<ArrayRef> {
    let mut search = Search::new(arguments, 2);
    lists_of_text(arguments, |row, texts| {
        let (text, pattern) = search.row(row)?;
        let is_found = pattern.find(text, 0)?.is_some();
        if is_found {
            texts.extend(groups(pattern, text)?);
        }
        Ok(is_found)
    })
}

fn all_groups(arguments: &Arguments) -> Result<ArrayRef> {
    let (mut search, flags) = (Search::global(arguments, 2), arguments.text(2));
    let mut rows = ListBuilder::new(ListBuilder::new(StringViewBuilder::new()));
    for row in 0..arguments.rows {
        if !arguments.is_null(row) {
            let ((text, pattern), mut start) = (search.row(row)?, 0);
            while (start == 0 || flags(row).contains('g')) && pattern.next(text, &mut start)?.is_some() {
                rows.values().append_value(groups(pattern, text)?);
            }
        }
        rows.append(true);
    }
    Ok(Arc::new(rows.finish()))
}

fn split(arguments: &Arguments) -> Result<ArrayRef> {
    let mut search = Search::new(arguments, 2);
    lists_of_text(arguments, |row, parts| {
        let ((text, pattern), mut start, mut part_start) = (search.row(row)?, 0, 0);
        while let Some(found) = pattern.next(text, &mut start)? {
            // An empty match divides nothing at either end, or right after another match.
            if !found.is_empty() || (found.start > part_start && found.start < text.len()) {
                parts.push(Some(&text[part_start..found.start]));
                part_start = found.end;
            }
        }
        parts.push(Some(&text[part_start..]));
        Ok(true)
    })
}

/// A null separator comes between all characters. A part that equals the third argument is null.
fn split_plainly(arguments: &Arguments) -> Result<ArrayRef> {
    let (text, separator, null) =
        (arguments.text(0), arguments.nullable_text(1)?, arguments.nullable_text(2)?);
    lists_of_text(arguments, |row, parts| {
        let unless_null = |part| Some(part).filter(|&part| Some(part) != null.get(row));
        match (text(row), separator.get(row)) {
            ("", _) => {}
            (text, None) => stop::extend(parts, text.split_inclusive(|_| true).map(unless_null))?,
            (text, Some("")) => parts.push(unless_null(text)),
            (text, Some(separator)) => stop::extend(parts, text.split(separator).map(unless_null))?,
        }
        Ok(true)
    })
}

/// The identifiers of a qualified name. Anything after them is an error, unless the second argument is false.
fn split_name(arguments: &Arguments) -> Result<ArrayRef> {
    let text = arguments.text(0);
    let add = |row, parts: &mut Vec<String>| {
        let invalid = || {
            ErrorKind::InvalidArgument.with(format!("string is not a valid identifier: \"{}\"", text(row)))
        };
        let (mut next, is_strict) = (Some(text(row)), arguments.values.len() == 1 || arguments.flag(1, row));
        while let Some(name) = next {
            let (part, rest) = leading_identifier(name.trim_ascii_start()).ok_or_else(invalid)?;
            parts.push(part);
            next = rest.trim_ascii_start().strip_prefix('.');
            if next.is_none() && is_strict && !rest.trim_ascii().is_empty() {
                return Err(invalid());
            }
        }
        Ok(true)
    };
    arguments.map_lists(add, |parts| Ok(Arc::new(StringViewArray::from(parts))))
}

/// The identifier that `text` begins with, and what follows it.
fn leading_identifier(text: &str) -> Option<(String, &str)> {
    if let Some(quoted) = text.strip_prefix('"') {
        let mut end = quoted.find('"')?;
        while quoted[end..].starts_with("\"\"") {
            end += 2 + quoted[end + 2..].find('"')?;
        }
        return (end > 0).then(|| (quoted[..end].replace("\"\"", "\""), &quoted[end + 1..]));
    }
    let may_begin = |letter: char| letter.is_ascii_alphabetic() || letter == '_' || !letter.is_ascii();
    let rest = text.trim_start_matches(|letter: char| may_begin(letter) || matches!(letter, '0'..='9' | '$'));
    text.starts_with(may_begin).then(|| (text[..text.len() - rest.len()].to_ascii_lowercase(), rest))
}
