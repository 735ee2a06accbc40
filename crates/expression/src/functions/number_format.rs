//! Templates such as `FM999,990.00`, for `to_char` of a number and for `to_number`.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use crossdock_plan::Numeric;
use crossdock_plan::number::{Numbers, Rounding};
use crossdock_protocol::{Error, ErrorKind, Result};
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
    Digit {
        keeps_zero: bool,
    },
    Separator,
    /// The C locale has no sign for its currency.
    Currency,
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

fn unsupported(source: &str) -> Error {
    ErrorKind::Unsupported.with(format!("the number format \"{source}\" is not supported"))
}

fn count_digits(pieces: &[Piece]) -> usize {
    pieces.iter().filter(|piece| matches!(piece, Piece::Digit { .. })).count()
}

impl Template {
    fn parse(source: &str) -> Result<Self> {
        let unsupported = || unsupported(source);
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

    /// A template for `to_char`. PostgreSQL drops or moves parts of the forms that this refuses.
    fn parse_for_writing(source: &str) -> Result<Self> {
        let template = Self::parse(source)?;
        let is_odd = match template.fraction.as_deref() {
            None => false,
            Some([]) => !matches!(template.sign, Sign::MinusBefore | Sign::AlwaysBefore),
            Some(pieces) => {
                !matches!(pieces[0], Piece::Digit { .. })
                    || template.sign == Sign::AlwaysBefore && count_digits(&template.whole) == 0
            }
        };
        if is_odd { Err(unsupported(source)) } else { Ok(template) }
    }

    fn push(&mut self, piece: Piece) {
        self.fraction.as_mut().unwrap_or(&mut self.whole).push(piece);
    }

    fn add(&mut self, code: &str, written: &str, is_last: bool) -> Option<()> {
        match code {
            "9" | "0" => self.push(Piece::Digit { keeps_zero: code == "0" }),
            "," | "G" => self.push(Piece::Separator),
            "." | "D" if self.fraction.is_none() => self.fraction = Some(Vec::new()),
            "L" => self.push(Piece::Currency),
            "S" | "MI" | "PR" if self.sign != Sign::MinusBefore => return None,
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
                (Piece::Currency, _) => text.push(' '),
                (Piece::Separator, _) if started => text.push(','),
                _ => text.extend((!self.is_tight).then_some(' ')),
            }
        }
        text.push_str(if started { "" } else { before });
        text.extend(fraction);
        text.extend((!fits && self.fraction.as_ref().is_some_and(Vec::is_empty)).then_some('.'));
        // Only `MI` stays where it is written. Other signs cling to the last digit.
        let pieces = self.fraction.as_ref().unwrap_or(&self.whole).iter().rev();
        let later =
            pieces.take_while(|piece| self.sign != Sign::MinusAfter && !matches!(piece, Piece::Digit { .. }));
        let later: usize =
            later.map(|piece| if let Piece::Letter(letter) = piece { letter.len_utf8() } else { 1 }).sum();
        text.insert_str(text.len() - later, after);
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
            Piece::Currency => Some(' '),
            Piece::Letter(letter) => Some(*letter),
        });
        point.into_iter().chain(letters).collect()
    }

    /// The number in `text`, plainly written. As in PostgreSQL, each piece takes one character, whatever that is.
    /// `number` is an empty string to write to.
    fn read(&self, text: &str, number: String) -> Result<String> {
        let mut reader = Reader { template: self, rest: text, sign: None, number };
        self.whole.iter().for_each(|&piece| reader.take(piece));
        if let Some(pieces) = &self.fraction {
            reader.take_digit(false);
            pieces.iter().for_each(|&piece| reader.take(piece));
        }
        if self.sign == Sign::MinusAfter && reader.rest.starts_with('-') {
            reader.sign = Some('-');
        }
        let whole = reader.number.split('.').next().unwrap_or_default();
        if whole.trim_start_matches('0').len() > count_digits(&self.whole) {
            return Err(ErrorKind::OutOfRange.with(format!("\"{text}\" has more digits than its format")));
        }
        if let Some(sign) = reader.sign {
            reader.number.insert(0, sign);
        }
        Ok(reader.number)
    }
}

struct Reader<'a> {
    template: &'a Template,
    rest: &'a str,
    sign: Option<char>,
    /// The digits so far, and the point.
    number: String,
}

impl Reader<'_> {
    fn next_if(&mut self, is_wanted: impl Fn(char) -> bool) -> Option<char> {
        let letter = self.rest.chars().next().filter(|&letter| is_wanted(letter))?;
        self.rest = &self.rest[letter.len_utf8()..];
        Some(letter)
    }

    fn take(&mut self, piece: Piece) {
        match piece {
            Piece::Digit { .. } => self.take_digit(true),
            Piece::Separator if self.template.is_tight => {}
            Piece::Separator => _ = self.next_if(|letter| letter == ','),
            Piece::Currency => _ = self.next_if(|letter| !"0123456789.,+-".contains(letter)),
            Piece::Letter(_) => _ = self.next_if(|_| true),
        }
    }

    /// A space or a sign may come before the first digit, and the point in the place of any.
    fn take_digit(&mut self, may_have_sign: bool) {
        let is_sign = |letter| letter == '-' || letter == '+';
        let has_digits = |number: &str| !matches!(number, "" | ".");
        let style = self.template.sign;
        self.next_if(|letter| letter == ' ');
        if may_have_sign && self.sign.is_none() && !has_digits(&self.number) {
            let sign = self.next_if(|letter| is_sign(letter) || letter == '<' && style == Sign::Brackets);
            self.sign = sign.map(|sign| if sign == '+' { sign } else { '-' });
        }
        let decimals = self.number.bytes().rev().position(|byte| byte == b'.');
        let Some(letter) = self.next_if(|_| true) else { return };
        if letter.is_ascii_digit() && decimals == Some(self.template.scale()) {
            return;
        }
        let counts = letter.is_ascii_digit()
            || letter == '.' && decimals.is_none() && self.template.fraction.is_some();
        if counts {
            self.number.push(letter);
        }
        if self.sign.is_none() && has_digits(&self.number) {
            self.sign = match style {
                Sign::AlwaysBefore | Sign::AlwaysAfter if counts => self.next_if(is_sign),
                Sign::MinusAfter => Some(letter).filter(|&letter| is_sign(letter)),
                _ => None,
            };
        }
    }
}

pub(super) fn format(arguments: &Arguments) -> Result<ArrayRef> {
    let (numbers, source, mut templates) = (&arguments.values[0], arguments.text(1), Compiled::new());
    arguments.map_text(|row, text| {
        let template = templates.get(source(row), Template::parse_for_writing)?;
        let index = numbers.index(row);
        match numbers.data_type() {
            DataType::Float32 => template.write_float(
                numbers.array.as_primitive::<Float32Type>().value(index).into(),
                f32::DIGITS,
                text,
            )?,
            DataType::Float64 => template.write_float(
                numbers.array.as_primitive::<Float64Type>().value(index),
                f64::DIGITS,
                text,
            )?,
            _ => {
                let rounded = Numbers::of(&numbers.array)?
                    .get(index)
                    .rounded(template.scale() as i64, Rounding::Nearest);
                template.write(&rounded.to_string(), text)
            }
        }
        Ok(true)
    })
}

/// Each value has the places that were read. A column of them has the template's, if that is a constant.
pub(super) fn parsed_type(_: &[DataType], constants: &[Option<&ScalarValue>]) -> DataType {
    let template = constants[1].and_then(|source| Template::parse(source.try_as_str()??).ok());
    let scale = template.map_or(Numeric::EXACT.scale, |template| template.scale().min(38) as i8);
    Numeric::EXACT.with_scale(scale).data_type()
}

pub(super) fn parse(arguments: &Arguments) -> Result<ArrayRef> {
    let ([text, source], mut templates) = ([0, 1].map(|index| arguments.text(index)), Compiled::new());
    let plain = arguments.map_text(|row, plain| {
        *plain = templates.get(source(row), Template::parse)?.read(text(row), std::mem::take(plain))?;
        Ok(true)
    })?;
    cast(&plain, &arguments.result)
}
