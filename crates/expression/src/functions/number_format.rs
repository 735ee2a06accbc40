//! Templates such as `FM999,990.00`, for `to_char` of a number and for `to_number`.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;

use super::arguments::{Arguments, Compiled};
use super::date_format::{in_case_of, ordinal_suffix};
use crate::cast::cast;

const MAX_DIGITS: usize = 38;

#[derive(Default)]
struct Template {
    whole: Vec<Piece>,
    /// What follows the point, if there is one.
    fraction: Option<Vec<Piece>>,
    /// `FM`: no spaces, and no optional zeros.
    is_tight: bool,
    sign: Sign,
    /// `TH` or `th`.
    ordinal: Option<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Piece {
    Digit { keeps_zero: bool },
    Separator,
    Letter(char),
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Sign {
    #[default]
    MinusBefore,
    AlwaysBefore,
    AlwaysAfter,
    MinusAfter,
    Brackets,
}

fn count_digits(pieces: &[Piece]) -> usize {
    pieces.iter().filter(|piece| matches!(piece, Piece::Digit { .. })).count()
}

impl Template {
    fn parse(source: &str) -> Result<Self> {
        let unsupported =
            || ErrorKind::Unsupported.with(format!("the number format \"{source}\" is not supported"));
        let (mut template, mut rest, mut quoted) = (Self::default(), source, false);
        while let Some(letter) = rest.chars().next() {
            let codes = ["EEEE", "FM", "MI", "PL", "PR", "RN", "SG", "TH"].into_iter();
            let mut codes =
                codes.filter_map(|code| rest.get(..code.len()).filter(|it| it.eq_ignore_ascii_case(code)));
            let written = codes.next().filter(|_| !quoted).unwrap_or(&rest[..letter.len_utf8()]);
            rest = &rest[written.len()..];
            match written.to_ascii_uppercase().as_str() {
                "\"" => quoted = !quoted,
                "\\" => return Err(unsupported()),
                _ if quoted => template.push(Piece::Letter(letter)),
                code => template.add(code, written, rest.is_empty()).ok_or_else(unsupported)?,
            }
        }
        let digits = count_digits(&template.whole) + template.scale();
        if (1..=MAX_DIGITS).contains(&digits) { Ok(template) } else { Err(unsupported()) }
    }

    fn push(&mut self, piece: Piece) {
        self.fraction.as_mut().unwrap_or(&mut self.whole).push(piece);
    }

    fn add(&mut self, code: &str, written: &str, is_last: bool) -> Option<()> {
        match code {
            "9" | "0" => self.push(Piece::Digit { keeps_zero: code == "0" }),
            "," | "G" => self.push(Piece::Separator),
            "." | "D" if self.fraction.is_none() => self.fraction = Some(Vec::new()),
            // The C locale has no sign for its currency.
            "L" => self.push(Piece::Letter(' ')),
            "FM" => self.is_tight = true,
            "S" if count_digits(&self.whole) == 0 && self.fraction.is_none() => {
                self.sign = Sign::AlwaysBefore
            }
            "S" if is_last => self.sign = Sign::AlwaysAfter,
            "MI" if is_last => self.sign = Sign::MinusAfter,
            "PR" if is_last => self.sign = Sign::Brackets,
            "TH" if is_last => self.ordinal = Some(written.to_owned()),
            "." | "D" | "S" | "V" | "B" | "C" => return None,
            _ if code.is_ascii() && code.len() > 1 => return None,
            _ => self.push(Piece::Letter(written.chars().next()?)),
        }
        Some(())
    }

    fn scale(&self) -> usize {
        self.fraction.as_deref().map_or(0, count_digits)
    }

    /// What comes right before the first digit, and what comes last.
    fn signs(&self, is_negative: bool) -> (&'static str, &'static str) {
        let blank = if self.is_tight { "" } else { " " };
        match (self.sign, is_negative) {
            (Sign::MinusBefore | Sign::AlwaysBefore, true) => ("-", ""),
            (Sign::MinusAfter | Sign::AlwaysAfter, true) => ("", "-"),
            (Sign::Brackets, true) => ("<", ">"),
            (Sign::MinusBefore, false) => (blank, ""),
            (Sign::AlwaysBefore, false) => ("+", ""),
            (Sign::MinusAfter, false) => ("", blank),
            (Sign::AlwaysAfter, false) => ("", "+"),
            (Sign::Brackets, false) => (blank, blank),
        }
    }

    /// No digit after the point is shown beyond the `sure_digits` that the number's type always has right.
    fn write_float(&self, number: f64, sure_digits: u32, text: &mut String) -> Result<()> {
        if number.is_nan() {
            return Err(ErrorKind::Unsupported.with("to_char of NaN is not supported"));
        }
        let whole_digits = format!("{:.0}", number.abs()).len();
        let scale = self.scale().min((sure_digits as usize).saturating_sub(whole_digits));
        self.write(&format!("{number:.scale$}"), text);
        Ok(())
    }

    /// `number` is plainly written, and already rounded to the template's scale or less.
    fn write(&self, number: &str, text: &mut String) {
        let (places, is_negative) = (count_digits(&self.whole), number.starts_with('-'));
        let magnitude = number.trim_start_matches('-');
        let (whole, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
        let fits = whole.len() <= places && whole != "inf";
        let digits = if fits {
            format!("{whole:0>places$}{fraction}")
        } else {
            "#".repeat(places + if whole == "inf" { self.scale() } else { fraction.len() })
        };
        let (whole, fraction) = digits.split_at(places);
        let (before, after) = self.signs(is_negative);
        let fraction = self.fraction.as_ref().map(|pieces| self.fraction_text(pieces, fraction));
        // A zero is shown if nothing else would be.
        let needs_digit =
            !fraction.as_ref().is_some_and(|text| text.contains(|letter: char| letter.is_ascii_digit()));
        let (mut started, mut digits) = (false, whole.chars().enumerate());
        for piece in &self.whole {
            match (*piece, matches!(piece, Piece::Digit { .. }).then(|| digits.next()).flatten()) {
                (_, Some((_, digit))) if started => text.push(digit),
                (Piece::Digit { keeps_zero }, Some((place, digit)))
                    if digit != '0' || keeps_zero || (needs_digit && place + 1 == places) =>
                {
                    text.extend(before.chars().chain([digit]));
                    started = true;
                }
                (Piece::Letter(letter), _) => text.push(letter),
                (Piece::Separator, _) if started => text.push(','),
                _ => text.extend((!self.is_tight).then_some(' ')),
            }
        }
        text.push_str(if started { "" } else { before });
        text.extend(fraction);
        text.push_str(after);
        if let Some(spelling) =
            self.ordinal.as_ref().filter(|_| fits && !is_negative && self.fraction.is_none())
        {
            text.push_str(&in_case_of(
                spelling,
                ordinal_suffix(whole[places.saturating_sub(2)..].parse().unwrap_or(0)),
            ));
        }
    }

    fn fraction_text(&self, pieces: &[Piece], digits: &str) -> String {
        let last_zero = pieces.iter().rposition(|piece| *piece == Piece::Digit { keeps_zero: true });
        let required = last_zero.map_or(0, |last| count_digits(&pieces[..=last])).min(digits.len());
        let shown =
            if self.is_tight { digits.trim_end_matches('0').len().max(required) } else { digits.len() };
        let point = (!digits.is_empty()).then_some('.');
        let mut digits = digits[..shown].chars();
        let letters = pieces.iter().filter_map(|piece| match piece {
            Piece::Digit { .. } => digits.next(),
            Piece::Separator => Some(','),
            Piece::Letter(letter) => Some(*letter),
        });
        point.into_iter().chain(letters).collect()
    }

    /// The number in `text`, plainly written. Text that has more digits than the template is
    /// refused, since PostgreSQL's answer then depends on how the two happen to line up.
    fn read(&self, text: &str) -> Result<String> {
        let number: String = text.matches(|letter: char| letter.is_ascii_digit() || letter == '.').collect();
        let (whole, fraction) = number.split_once('.').unwrap_or((&number, ""));
        let body = text.trim_matches(|letter: char| !letter.is_ascii_digit() && letter != '.');
        let others =
            |text: &str| text.matches(|letter: char| !letter.is_ascii_digit() && letter != '.').count();
        let separators = self.whole.len() - count_digits(&self.whole);
        if whole.len() + others(body).saturating_sub(separators) > count_digits(&self.whole)
            || (self.fraction.is_none() && !fraction.is_empty())
            || body.contains(['-', '+'])
        {
            return Err(ErrorKind::Unsupported
                .with(format!("to_number is not supported for \"{text}\" in this format")));
        }
        let sign =
            if text.contains('-') || (self.sign == Sign::Brackets && text.contains('<')) { "-" } else { "" };
        Ok(format!("{sign}{whole}.{}", &fraction[..fraction.len().min(self.scale())]))
    }
}

pub(super) fn format(arguments: &Arguments) -> Result<ArrayRef> {
    let (numbers, source, mut templates) = (&arguments.values[0], arguments.text(1), Compiled::new());
    arguments.map_text(|row, text| {
        let template = templates.get(source(row), Template::parse)?;
        let number = numbers.array.slice(numbers.index(row), 1);
        match number.data_type() {
            DataType::Float32 => template.write_float(
                number.as_primitive::<Float32Type>().value(0).into(),
                f32::DIGITS,
                text,
            )?,
            DataType::Float64 => {
                template.write_float(number.as_primitive::<Float64Type>().value(0), f64::DIGITS, text)?
            }
            _ => {
                let rounded = cast(&number, &DataType::Decimal128(38, template.scale() as i8))?;
                template.write(&rounded.as_primitive::<Decimal128Type>().value_as_string(0), text)
            }
        }
        Ok(true)
    })
}

/// The template's own scale, if it is a constant.
pub(super) fn parsed_type(_: &[DataType], constants: &[Option<&ScalarValue>]) -> DataType {
    let template = constants[1].and_then(|source| Template::parse(source.try_as_str()??).ok());
    DataType::Decimal128(38, template.map_or(16, |template| template.scale() as i8))
}

pub(super) fn parse(arguments: &Arguments) -> Result<ArrayRef> {
    let ([text, source], mut templates) = ([0, 1].map(|index| arguments.text(index)), Compiled::new());
    let plain = arguments.map_text(|row, plain| {
        *plain = templates.get(source(row), Template::parse)?.read(text(row))?;
        Ok(true)
    })?;
    cast(&plain, &arguments.result)
}
