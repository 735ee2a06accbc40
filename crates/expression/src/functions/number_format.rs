//! Templates such as `FM999,990.00`, for `to_char` of a number.

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Decimal128Type};
use crossdock_protocol::{ErrorKind, Result};

use super::builtin::{Arguments, Compiled};
use crate::cast::cast;

struct Template {
    /// Digits (`9` or `0`), separators and plain text, on each side of the point.
    whole: String,
    fraction: Option<String>,
    padded: bool,
    sign: Sign,
}

#[derive(Clone, Copy, PartialEq)]
enum Sign {
    MinusBefore,
    AlwaysBefore,
    AlwaysAfter,
    MinusAfter,
}

fn is_digit(letter: char) -> bool {
    matches!(letter, '9' | '0')
}

impl Template {
    fn parse(source: &str) -> Result<Self> {
        let upper = source.to_ascii_uppercase();
        let body = upper.replace("FM", "");
        let (sign, digits) = match (body.strip_prefix('S'), body.strip_suffix('S'), body.strip_suffix("MI")) {
            (Some(digits), ..) => (Sign::AlwaysBefore, digits),
            (_, Some(digits), _) => (Sign::AlwaysAfter, digits),
            (.., Some(digits)) => (Sign::MinusAfter, digits),
            _ => (Sign::MinusBefore, body.as_str()),
        };
        let digits = digits.replace('G', ",").replace('D', ".");
        if digits.contains(|letter: char| letter.is_alphabetic() || letter == '"') || digits.len() > 38 {
            return Err(
                ErrorKind::Unsupported.with(format!("the number format \"{source}\" is not supported"))
            );
        }
        let (whole, fraction) = digits
            .split_once('.')
            .map_or((digits.as_str(), None), |(whole, fraction)| (whole, Some(fraction)));
        Ok(Self {
            whole: whole.to_owned(),
            fraction: fraction.map(str::to_owned),
            padded: body.len() == upper.len(),
            sign,
        })
    }

    fn scale(&self) -> usize {
        self.fraction.as_ref().map_or(0, |fraction| fraction.matches(is_digit).count())
    }

    /// `value` counts units of the template's last digit.
    fn write(&self, value: i128, text: &mut String) {
        let (places, scale) = (self.whole.matches(is_digit).count(), self.scale());
        let mut digits = format!("{:01$}", value.unsigned_abs(), places + scale);
        if digits.len() > places + scale {
            digits = "#".repeat(places + scale);
        }
        let (whole, fraction) = digits.split_at(places);
        let blank = if self.padded { " " } else { "" };
        let sign = match self.sign {
            _ if value < 0 => "-",
            Sign::AlwaysBefore | Sign::AlwaysAfter => "+",
            Sign::MinusBefore | Sign::MinusAfter => blank,
        };
        let (before, after) =
            if matches!(self.sign, Sign::MinusBefore | Sign::AlwaysBefore) { (sign, "") } else { ("", sign) };
        let fraction = self.fraction.as_ref().map(|template| self.fraction_text(template, fraction));
        // A zero is shown if nothing else would be.
        let needs_digit = !fraction
            .as_ref()
            .is_some_and(|fraction| fraction.contains(|letter: char| letter.is_ascii_digit()));
        let (mut started, mut digits) = (false, whole.chars().enumerate());
        for letter in self.whole.chars() {
            match is_digit(letter).then(|| digits.next()).flatten() {
                Some((_, digit)) if started => text.push(digit),
                Some((place, digit))
                    if digit != '0' || letter == '0' || (needs_digit && place + 1 == places) =>
                {
                    text.extend(before.chars().chain([digit]));
                    started = true;
                }
                None if started || letter != ',' => text.push(letter),
                _ => text.push_str(blank),
            }
        }
        text.push_str(if started { "" } else { before });
        text.extend(fraction);
        text.push_str(after);
    }

    fn fraction_text(&self, template: &str, digits: &str) -> String {
        let required = template.rfind('0').map_or(0, |last| template[..=last].matches(is_digit).count());
        let shown = if self.padded { digits.len() } else { digits.trim_end_matches('0').len().max(required) };
        let mut digits = digits[..shown].chars();
        let letters =
            template.chars().filter_map(|letter| if is_digit(letter) { digits.next() } else { Some(letter) });
        ['.'].into_iter().chain(letters).collect()
    }
}

pub(super) fn format(arguments: &Arguments) -> Result<ArrayRef> {
    let (numbers, source, mut templates) = (&arguments.values[0], arguments.text(1), Compiled::new());
    arguments.map_text(|row, text| {
        let template = templates.get(source(row), Template::parse)?;
        let rounded = DataType::Decimal128(38, template.scale() as i8);
        let number =
            numbers.map(|numbers| cast(&numbers.slice(arguments.values[0].index(row), 1), &rounded))?;
        template.write(number.values::<Decimal128Type>()?[0], text);
        Ok(true)
    })
}
