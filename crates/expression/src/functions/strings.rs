//! String functions. Positions and lengths count characters.

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use crossdock_protocol::{ErrorKind, Result};
use memchr::memmem::Finder;

use super::arguments::{Arguments, Compiled};
use super::signature::Parameter::{Bytes, Integer, Rest, SizedInteger, Text};
use super::signature::{Function, Returns, builtin, overload};
use super::words::in_case;
use super::words::is_alphanumeric;
use super::{matching, piecewise};
use crate::cast::{cast, shown};
use crate::kernels::joined_text::JoinedText;
use crate::kernels::out_of_range;
use crate::stop;
use crate::value::Value;

const TEXT: Returns = Returns::Always(DataType::Utf8View);
const COUNT: Returns = Returns::Always(DataType::Int32);

pub(super) fn all() -> Vec<Function> {
    vec![
        builtin("substr", [overload(&[Text, Integer, Integer], TEXT, substring).optional(1)]),
        builtin("upper", [overload(&[Text], TEXT, |arguments| to_uppercase(&arguments.first()?))]),
        builtin("lower", [overload(&[Text], TEXT, |arguments| to_lowercase(&arguments.first()?))]),
        builtin("initcap", [overload(&[Text], TEXT, capitalize_words)]),
        builtin("split_part", [overload(&[Text, Text, Integer], TEXT, split_part)]),
        builtin(
            "substring",
            [
                overload(&[Text, Integer, Integer], TEXT, substring).optional(1),
                overload(&[Text, Text, Text], TEXT, matching::substring).optional(1),
            ],
        ),
        builtin(
            "length char_length character_length",
            [
                overload(&[Text], COUNT, |arguments| {
                    let text = arguments.text(0);
                    arguments.map::<Int32Type>(|row| Ok(text(row).chars().count() as i32))
                }),
                overload(&[Bytes], COUNT, |arguments| count_bytes(arguments, 1)),
            ],
        ),
        builtin(
            "octet_length",
            [&[Text], &[Bytes]].map(|value| overload(value, COUNT, |arguments| count_bytes(arguments, 1))),
        ),
        builtin(
            "bit_length",
            [&[Text], &[Bytes]].map(|value| overload(value, COUNT, |arguments| count_bytes(arguments, 8))),
        ),
        builtin(
            "lpad",
            [overload(&[Text, Integer, Text], TEXT, |arguments| pad(arguments, true)).optional(1)],
        ),
        builtin(
            "rpad",
            [overload(&[Text, Integer, Text], TEXT, |arguments| pad(arguments, false)).optional(1)],
        ),
        builtin("strpos position instr", [overload(&[Text, Text], COUNT, position)]),
        builtin("chr", [overload(&[Integer], TEXT, character)]),
        builtin("to_hex", [overload(&[SizedInteger], TEXT, to_hex)]),
        builtin("concat", [overload(&[Rest], TEXT, |arguments| join(arguments, 0))]),
        builtin("concat_ws", [overload(&[Text, Rest], TEXT, |arguments| join(arguments, 1))]),
        builtin("format", [overload(&[Text, Rest], TEXT, format)]),
        builtin("quote_ident", [overload(&[Text], TEXT, |arguments| quote(arguments, 'I', false))]),
        builtin("quote_literal", [overload(&[Rest], TEXT, |arguments| quote(arguments, 'L', false))]),
        builtin("quote_nullable", [overload(&[Rest], TEXT, |arguments| quote(arguments, 'L', true))]),
        builtin("_unknown_setting", [overload(&[Text], TEXT, unknown_setting)]),
        builtin("_unknown_relation", [overload(&[Text], TEXT, unknown_relation)]),
        builtin("_unknown_type", [overload(&[Text], TEXT, unknown_type)]),
        builtin("_unknown_schema", [overload(&[Text], TEXT, unknown_schema)]),
        builtin("num_nulls", [overload(&[Rest], COUNT, |arguments| count_nulls(arguments, true))]),
        builtin("num_nonnulls", [overload(&[Rest], COUNT, |arguments| count_nulls(arguments, false))]),
    ]
}

/// Where the character after the first `count` begins, or the end.
#[inline]
pub(super) fn skip_characters(text: &str, count: usize) -> usize {
    let prefix = &text.as_bytes()[..count.min(text.len())];
    if prefix.is_ascii() {
        prefix.len()
    } else {
        text.char_indices().nth(count).map_or(text.len(), |(at, _)| at)
    }
}

fn capitalize_words(arguments: &Arguments) -> Result<ArrayRef> {
    let text = arguments.text(0);
    arguments.map_text(|row, result| {
        let mut is_in_word = false;
        for piece in piecewise::pieces(text(row)) {
            stop::check()?;
            for letter in piece.chars() {
                result.push(if is_in_word {
                    in_case(letter, char::to_lowercase)
                } else {
                    in_case(letter, char::to_uppercase)
                });
                is_in_word = is_alphanumeric(letter);
            }
        }
        Ok(true)
    })
}

/// The text is split from its start, even if its fields are counted from the end.
fn split_part(arguments: &Arguments) -> Result<ArrayRef> {
    let ([text, separator], number) =
        ([0, 1].map(|index| arguments.text(index)), arguments.read::<Int64Type>(2));
    arguments.map_text(|row, result| {
        // Searching for a string first prepares a searcher, which costs more than most searches.
        if let (&[byte], number @ 1..) = (separator(row).as_bytes(), number(row)) {
            result.extend(text(row).split(char::from(byte)).nth(number as usize - 1));
            return Ok(true);
        }
        let most = if separator(row).is_empty() { 1 } else { usize::MAX };
        let mut fields = text(row).splitn(most, separator(row));
        let skipped = match number(row) {
            0 => return Err(ErrorKind::InvalidArgument.with("field position must not be zero")),
            from_end @ ..0 => fields.clone().count() as i64 + from_end,
            number => number - 1,
        };
        result.extend(usize::try_from(skipped).ok().and_then(|skipped| fields.nth(skipped)));
        Ok(true)
    })
}

pub(crate) fn to_lowercase(texts: &ArrayRef) -> Result<ArrayRef> {
    change_case(texts, <[u8]>::make_ascii_lowercase, |letter| in_case(letter, char::to_lowercase))
}

fn to_uppercase(texts: &ArrayRef) -> Result<ArrayRef> {
    change_case(texts, <[u8]>::make_ascii_uppercase, |letter| in_case(letter, char::to_uppercase))
}

fn change_case(
    texts: &ArrayRef,
    of_ascii: impl Fn(&mut [u8]),
    of_other: impl Fn(char) -> char,
) -> Result<ArrayRef> {
    let texts = texts.as_string_view();
    let bytes = texts.iter().flatten().map(str::len).sum();
    let copied = JoinedText::write(texts, bytes, |row, joined| joined.extend(texts.value(row).as_bytes()));
    // A few letters, such as the Turkish dotless i, have another length in the other case.
    let row_by_row = || {
        JoinedText::write(texts, bytes + bytes / 2, |row, joined| {
            write_in_case(texts.value(row), &of_ascii, &of_other, joined)
        })
    };
    copied.map_characters(&of_ascii, &of_other).unwrap_or_else(row_by_row).finish()
}

/// Runs of ASCII are copied whole, and changed together at the end.
fn write_in_case(
    mut text: &str,
    of_ascii: impl Fn(&mut [u8]),
    of_other: impl Fn(char) -> char,
    result: &mut Vec<u8>,
) {
    let first = result.len();
    while let Some(start) = text.bytes().position(|byte| !byte.is_ascii()) {
        result.extend(&text.as_bytes()[..start]);
        let mut rest = text[start..].chars();
        if let Some(letter) = rest.next() {
            result.extend(of_other(letter).encode_utf8(&mut [0; 4]).as_bytes());
        }
        text = rest.as_str();
    }
    result.extend(text.as_bytes());
    of_ascii(&mut result[first..]);
}

fn count_bytes(arguments: &Arguments, each: i32) -> Result<ArrayRef> {
    let value = &arguments.values[0];
    let views = value
        .array
        .as_string_view_opt()
        .map_or_else(|| value.array.as_binary_view().views(), |text| text.views());
    arguments.map::<Int32Type>(|row| {
        (views[value.index(row)] as i32).checked_mul(each).ok_or_else(|| out_of_range(&DataType::Int32))
    })
}

fn substring(arguments: &Arguments) -> Result<ArrayRef> {
    let (text, start, length) =
        (arguments.text(0), arguments.read::<Int64Type>(1), arguments.read::<Int64Type>(2));
    arguments.map_text(|row, result| {
        if length(row) < 0 {
            return Err(ErrorKind::InvalidSubstring.with("negative substring length not allowed"));
        }
        let first = start(row).max(1);
        let rest = &text(row)[skip_characters(text(row), first as usize - 1)..];
        let kept = start(row).saturating_add(length(row)).max(first) - first;
        result.push_str(if arguments.values.len() == 2 {
            rest
        } else {
            &rest[..skip_characters(rest, kept as usize)]
        });
        Ok(true)
    })
}

/// The library's can take as many steps as the product of the two lengths.
fn position(arguments: &Arguments) -> Result<ArrayRef> {
    let ([text, wanted], mut finder) = ([0, 1].map(|index| arguments.text(index)), Compiled::new());
    arguments.map::<Int32Type>(|row| {
        let (text, finder) = (text(row), finder.get(wanted(row), |wanted| Ok(Finder::new(wanted)))?);
        Ok(finder.find(text.as_bytes()).map_or(0, |byte| text[..byte].chars().count() as i32 + 1))
    })
}

/// A text that is too long is cut at its end, whichever side is padded.
fn pad(arguments: &Arguments, is_before: bool) -> Result<ArrayRef> {
    let ([text, fill], width) = ([0, 2].map(|index| arguments.text(index)), arguments.read::<Int64Type>(1));
    arguments.map_text(|row, result| {
        let width = usize::try_from(width(row)).unwrap_or(0);
        let kept = &text(row)[..skip_characters(text(row), width)];
        let fill = if arguments.values.len() == 2 { " " } else { fill(row) };
        let (before, after) = if is_before { ("", kept) } else { (kept, "") };
        result.push_str(before);
        result.extend(fill.chars().cycle().take(width - kept.chars().count()));
        result.push_str(after);
        Ok(true)
    })
}

/// Text never holds a zero byte, which clients in C would take for its end.
fn character(arguments: &Arguments) -> Result<ArrayRef> {
    let code = arguments.read::<Int64Type>(0);
    arguments.map_text(|row, text| {
        let character = u32::try_from(code(row)).ok().filter(|&code| code != 0).and_then(char::from_u32);
        let invalid =
            || ErrorKind::InvalidArgument.with(format!("text cannot hold the character {}", code(row)));
        text.push(character.ok_or_else(invalid)?);
        Ok(true)
    })
}

fn to_hex(arguments: &Arguments) -> Result<ArrayRef> {
    let integers = arguments.values[0].map(|array| cast(array, &DataType::Int64))?;
    let (values, is_wide) =
        (integers.values::<Int64Type>()?, arguments.values[0].data_type().primitive_width() == Some(8));
    arguments.map_text(|row, result| {
        *result = format!("{:x}", values[integers.index(row)] & if is_wide { -1 } else { 0xffff_ffff });
        Ok(true)
    })
}

/// The arguments from `first` on, as a client would be shown them.
fn as_text(arguments: &Arguments, first: usize) -> Result<Vec<StringViewArray>> {
    let convert = |value: &Value| shown(&value.clone().into_array(arguments.rows)?);
    arguments.values[first..].iter().map(convert).collect()
}

fn at(column: &StringViewArray, row: usize) -> Option<&str> {
    column.is_valid(row).then(|| column.value(row))
}

/// Nulls are left out. The separator, if there is one, comes before the `first` part.
fn join(arguments: &Arguments, first: usize) -> Result<ArrayRef> {
    let (parts, separator) = (as_text(arguments, first)?, (first > 0).then(|| arguments.text(0)));
    arguments.map_text(|row, result| {
        for (position, part) in parts.iter().filter_map(|part| at(part, row)).enumerate() {
            result.extend(separator.as_ref().filter(|_| position > 0).map(|separator| separator(row)));
            result.push_str(part);
        }
        Ok(true)
    })
}

fn quoted(value: Option<&str>, style: char) -> Result<String> {
    let is_plain = |name: &str| {
        let is_word =
            name.bytes().all(|byte| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'_');
        is_word
            && name.starts_with(|first: char| !first.is_ascii_digit())
            && !crate::keywords::is_quoted_in_output(name)
    };
    Ok(match (style, value) {
        ('s', value) => value.unwrap_or_default().to_owned(),
        ('I', Some(name)) if is_plain(name) => name.to_owned(),
        ('I', Some(name)) => format!("\"{}\"", name.replace('"', "\"\"")),
        ('I', None) => {
            return Err(
                ErrorKind::InvalidArgument.with("null values cannot be formatted as an SQL identifier")
            );
        }
        ('L', None) => "NULL".to_owned(),
        ('L', Some(text)) => {
            format!(
                "{}'{}'",
                if text.contains('\\') { "E" } else { "" },
                text.replace('\'', "''").replace('\\', "\\\\")
            )
        }
        _ => {
            return Err(
                ErrorKind::InvalidArgument.with(format!("unrecognized format() type specifier \"{style}\""))
            );
        }
    })
}

fn quote(arguments: &Arguments, style: char, spells_null: bool) -> Result<ArrayRef> {
    let [values] = &as_text(arguments, 0)?[..] else {
        return Err(ErrorKind::UndefinedFunction.with("exactly one value can be quoted"));
    };
    arguments.map_text(|row, result| {
        *result = quoted(at(values, row), style)?;
        Ok(spells_null || values.is_valid(row))
    })
}

/// Raises the error of `current_setting`, whose lookup is a query of the catalog.
fn unknown_setting(arguments: &Arguments) -> Result<ArrayRef> {
    let name = arguments.text(0);
    arguments.map_text(|row, _| {
        Err(ErrorKind::UndefinedObject
            .with(format!("unrecognized configuration parameter \"{}\"", name(row))))
    })
}

/// The same for a cast to `regclass`.
fn unknown_relation(arguments: &Arguments) -> Result<ArrayRef> {
    does_not_exist(arguments, ErrorKind::UndefinedTable, "relation")
}

fn unknown_type(arguments: &Arguments) -> Result<ArrayRef> {
    does_not_exist(arguments, ErrorKind::UndefinedObject, "type")
}

fn unknown_schema(arguments: &Arguments) -> Result<ArrayRef> {
    does_not_exist(arguments, ErrorKind::UndefinedObject, "schema")
}

fn does_not_exist(arguments: &Arguments, kind: ErrorKind, noun: &str) -> Result<ArrayRef> {
    let name = arguments.text(0);
    arguments.map_text(|row, _| Err(kind.with(format!("{noun} \"{}\" does not exist", name(row)))))
}

/// The position and the width that follow a `%`, and the rest.
fn split_options(specifier: &str) -> (&str, &str) {
    let rest = specifier.trim_start_matches(|letter: char| letter.is_ascii_digit() || "$-*".contains(letter));
    specifier.split_at(specifier.len() - rest.len())
}

/// No less than the spaces that `format` may add to its values. It gives up if the work is stopped, as `format` then does.
pub(super) fn format_padding(template: &str) -> i128 {
    let specifiers = template.split('%').skip(1).take_while(|_| stop::check().is_ok());
    let numbers = specifiers.flat_map(|specifier| split_options(specifier).0.split('$'));
    numbers.filter_map(|number| number.parse::<i32>().ok()).map(|width| i128::from(width).abs()).sum()
}

/// A specifier is `%`, perhaps a position such as `2$`, perhaps a width, and `s`, `I` or `L`.
fn format(arguments: &Arguments) -> Result<ArrayRef> {
    let (template, values) = (arguments.text(0), as_text(arguments, 1)?);
    let invalid = |message: &str| ErrorKind::InvalidArgument.with(format!("{message} format()"));
    arguments.map_text(|row, result| {
        let (mut rest, mut next) = (template(row), 0);
        while let Some((plain, specifier)) = rest.split_once('%') {
            stop::check()?;
            result.push_str(plain);
            let (options, after_options) = split_options(specifier);
            let style =
                after_options.chars().next().ok_or_else(|| invalid("unterminated type specifier in"))?;
            rest = &after_options[style.len_utf8()..];
            if style == '%' {
                result.push('%');
                continue;
            }
            let (position, width) = options.split_once('$').unwrap_or(("", options));
            next = position.parse().unwrap_or(next + 1);
            let value =
                values.get(usize::wrapping_sub(next, 1)).ok_or_else(|| invalid("too few arguments for"))?;
            if options.contains('*') {
                return Err(ErrorKind::Unsupported.with("a width of * in format() is not supported"));
            }
            let width: i32 = if matches!(width, "" | "-") {
                0
            } else {
                width.parse().map_err(|_| invalid("width is out of range in"))?
            };
            let text = quoted(at(value, row), style)?;
            let padding = " ".repeat((width.unsigned_abs() as usize).saturating_sub(text.chars().count()));
            result.extend(if width < 0 { [text, padding] } else { [padding, text] });
        }
        result.push_str(rest);
        Ok(true)
    })
}

fn count_nulls(arguments: &Arguments, null: bool) -> Result<ArrayRef> {
    let valid: Vec<_> = arguments.values.iter().map(|value| value.valid(arguments.rows)).collect();
    arguments.map::<Int32Type>(|row| Ok(valid.iter().filter(|valid| valid.value(row) != null).count() as i32))
}
