//! Refuses the spellings that PostgreSQL takes for a value, and that Hive reads as null.

use arrow::datatypes::DataType;
use crossdock_protocol::{ErrorKind, Result};

/// A `tinyint` is `declared` as [`DataType::Int8`]. Text that passes must still be converted.
pub(super) fn check_spelling(text: &str, declared: &DataType) -> Result<()> {
    let is_digit_or = |marks: &[u8]| text.bytes().all(|byte| byte.is_ascii_digit() || marks.contains(&byte));
    let is_hives = match declared {
        DataType::Boolean => text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false"),
        DataType::Int8 => text.parse::<i8>().is_ok(),
        DataType::Int16 | DataType::Int32 | DataType::Int64 => is_digit_or(b"+-"),
        DataType::Decimal128(..) => is_digit_or(b"+-.eE"),
        DataType::Float32 | DataType::Float64 => {
            is_digit_or(b"+-.eE ") || ["NaN", "Infinity", "+Infinity", "-Infinity"].contains(&text)
        }
        DataType::Date32 => is_date(text),
        DataType::Timestamp(..) => text.split_once(' ').is_some_and(|(date, time)| {
            let (clock, fraction) = time.split_once('.').unwrap_or((time, "0"));
            is_date(date) && has_numbers(clock, ':', [(1, 2); 3]) && has_numbers(fraction, '.', [(1, 9)])
        }),
        _ => true,
    };
    match is_hives {
        true => Ok(()),
        false => Err(ErrorKind::InvalidText.with(format!("\"{text:.200}\" is no value of its type in Hive"))),
    }
}

fn is_date(text: &str) -> bool {
    has_numbers(text, '-', [(4, 4), (1, 2), (1, 2)])
}

/// `digits` has the fewest and the most of each number.
fn has_numbers<const COUNT: usize>(text: &str, separator: char, digits: [(usize, usize); COUNT]) -> bool {
    let mut numbers = text.split(separator);
    let is_next = |(fewest, most)| {
        numbers.next().is_some_and(|number| {
            (fewest..=most).contains(&number.len()) && number.bytes().all(|byte| byte.is_ascii_digit())
        })
    };
    digits.into_iter().all(is_next) && numbers.next().is_none()
}
