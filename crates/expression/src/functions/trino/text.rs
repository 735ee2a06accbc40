//! Trino's functions of text.

use arrow::array::{ArrayRef, BooleanArray, StringViewArray};
use arrow::datatypes::{DataType, Int64Type};
use crossdock_protocol::Result;
use itertools::{EitherOrBoth, Itertools};
use unicode_normalization::UnicodeNormalization;

use super::guards::{invalid, plain};
use crate::functions::arguments::Arguments;
use crate::functions::signature::Parameter::{Integer, Text};
use crate::functions::signature::{Function, Returns, builtin, overload};

const TEXT: DataType = DataType::Utf8View;

pub(super) fn all() -> Vec<Function> {
    vec![
        builtin(
            "trino.substr",
            [overload(&[Text, Integer, Integer], Returns::Always(TEXT), substring).optional(1)],
        ),
        builtin(
            "trino.like_pattern",
            [overload(&[Text, Text], Returns::Always(TEXT), like_pattern).optional(1)],
        ),
        plain("trino.strpos", &[Text, Text, Integer], DataType::Int64, position),
        plain("trino.split_part", &[Text, Text, Integer], TEXT, split_part),
        plain("trino.hamming_distance", &[Text, Text], DataType::Int64, hamming_distance),
        plain("trino.normalize", &[Text, Text], TEXT, normalize),
        plain("trino.soundex", &[Text], TEXT, soundex),
        plain("trino.luhn_check", &[Text], DataType::Boolean, luhn_check),
    ]
}

/// Where the character begins that has `count` others before it.
fn offset(text: &str, count: u64) -> usize {
    let count = count.min(text.len() as u64) as usize;
    if text.as_bytes()[..count].is_ascii() {
        return count;
    }
    text.char_indices().nth(count).map_or(text.len(), |(offset, _)| offset)
}

fn substring(arguments: &Arguments) -> Result<ArrayRef> {
    let (text, [start, length]) = (arguments.text(0), [1, 2].map(|index| arguments.read::<Int64Type>(index)));
    arguments.collect::<_, StringViewArray>(|row| {
        let text = text(row);
        let skipped = match start(row) {
            start @ ..0 => u64::try_from(start + text.chars().count() as i64).ok(),
            start => (start as u64).checked_sub(1),
        };
        let rest = skipped.map_or("", |skipped| &text[offset(text, skipped)..]);
        let has_length = arguments.values.len() > 2;
        Ok(Some(if has_length { &rest[..offset(rest, length(row).max(0) as u64)] } else { rest }))
    })
}

/// The same pattern, with a backslash as its escape. Trino's has none unless one is given.
fn like_pattern(arguments: &Arguments) -> Result<ArrayRef> {
    let [pattern, escape] = [0, 1].map(|index| arguments.text(index));
    arguments.map_text(|row, out| {
        let escape = (arguments.values.len() > 1).then(|| escape(row).chars().exactly_one()).transpose();
        let escape = escape.map_err(|_| invalid("the escape of LIKE must be one character"))?;
        let mut letters = pattern(row).chars();
        while let Some(mut letter) = letters.next() {
            let is_escaped = Some(letter) == escape;
            if is_escaped {
                let next = letters.next().filter(|&next| ['%', '_', letter].contains(&next));
                letter =
                    next.ok_or_else(|| invalid("the escape of LIKE must be followed by %, _ or itself"))?;
            }
            out.extend((is_escaped || letter == '\\').then_some('\\').into_iter().chain([letter]));
        }
        Ok(true)
    })
}

/// Occurrences may overlap.
fn position(arguments: &Arguments) -> Result<ArrayRef> {
    let ([text, part], instance) =
        ([0, 1].map(|index| arguments.text(index)), arguments.read::<Int64Type>(2));
    arguments.map::<Int64Type>(|row| {
        let (text, part) = (text(row), part(row));
        let skipped = instance(row).unsigned_abs().checked_sub(1);
        let skipped = skipped.ok_or_else(|| invalid("the instance of strpos must not be zero"))? as usize;
        let mut starts =
            text.char_indices().map(|(start, _)| start).filter(|&start| text[start..].starts_with(part));
        let found = match instance(row) {
            _ if part.is_empty() => Some(0),
            1.. => starts.nth(skipped),
            _ => starts.nth_back(skipped),
        };
        Ok(found.map_or(0, |start| text[..start].chars().count() as i64 + 1))
    })
}

fn split_part(arguments: &Arguments) -> Result<ArrayRef> {
    let ([text, delimiter], place) =
        ([0, 1].map(|index| arguments.text(index)), arguments.read::<Int64Type>(2));
    arguments.collect::<_, StringViewArray>(|row| match (place(row), delimiter(row).as_bytes()) {
        (..=0, _) => Err(invalid("the index of split_part must be positive")),
        (place, []) => Ok(text(row).split_inclusive(|_| true).nth(place as usize - 1)),
        (place, &[byte]) => Ok(text(row).split(char::from(byte)).nth(place as usize - 1)),
        (place, _) => Ok(text(row).split(delimiter(row)).nth(place as usize - 1)),
    })
}

fn hamming_distance(arguments: &Arguments) -> Result<ArrayRef> {
    let [left, right] = [0, 1].map(|index| arguments.text(index));
    arguments.map::<Int64Type>(|row| {
        let differences = left(row).chars().zip_longest(right(row).chars()).map(|pair| match pair {
            EitherOrBoth::Both(left, right) => Ok(i64::from(left != right)),
            _ => Err(invalid("the texts of hamming_distance must have the same length")),
        });
        differences.sum()
    })
}

fn normalize(arguments: &Arguments) -> Result<ArrayRef> {
    let [text, form] = [0, 1].map(|index| arguments.text(index));
    arguments.map_text(|row, out| {
        match form(row) {
            "nfc" => out.extend(text(row).nfc()),
            "nfd" => out.extend(text(row).nfd()),
            "nfkc" => out.extend(text(row).nfkc()),
            "nfkd" => out.extend(text(row).nfkd()),
            _ => return Err(invalid("the form of normalize must be NFC, NFD, NFKC or NFKD")),
        }
        Ok(true)
    })
}

fn soundex(arguments: &Arguments) -> Result<ArrayRef> {
    const CODES: &[u8; 26] = b"0123012-02245501262301-202";
    let text = arguments.text(0);
    arguments.map_text(|row, out| {
        let mut last = b'0';
        for letter in text(row).chars().filter(|letter| letter.is_alphabetic()).flat_map(char::to_uppercase) {
            if out.len() == 4 {
                break;
            }
            let code = CODES.get(letter as usize - 'A' as usize);
            match *code.ok_or_else(|| invalid(&format!("soundex has no code for {letter}")))? {
                code if out.is_empty() => (last, _) = (code, out.push(letter)),
                b'-' => {}
                code => {
                    (_, last) = (out.extend((code != b'0' && code != last).then_some(char::from(code))), code)
                }
            }
        }
        if !out.is_empty() {
            out.push_str(&"000"[out.len() - 1..]);
        }
        Ok(true)
    })
}

fn luhn_check(arguments: &Arguments) -> Result<ArrayRef> {
    let text = arguments.text(0);
    arguments.collect::<_, BooleanArray>(|row| {
        let terms = text(row).chars().rev().zip([1, 2].into_iter().cycle()).map(|(letter, weight)| {
            letter.to_digit(10).map(|digit| u64::from(digit * weight % 10 + digit * weight / 10))
        });
        let sum = terms.sum::<Option<u64>>().ok_or_else(|| invalid("luhn_check takes only digits"))?;
        Ok(Some(sum % 10 == 0 && !text(row).is_empty()))
    })
}
