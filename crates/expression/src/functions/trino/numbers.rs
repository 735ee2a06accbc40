//! Trino's arithmetic. That of floats is IEEE's, which gives an infinity or a NaN and never an error.

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type, Int64Type, i256};
use crossdock_protocol::Result;

use super::guards::{Kernel, invalid, plain};
use super::spelling::Digits;
use crate::functions::arguments::Arguments;
use crate::functions::signature::Parameter::{Float, Integer, Numeric, Real, Text};
use crate::functions::signature::{Function, Returns, builtin, overload};
use crate::kernels::decimal::{Shape, scaled_quotient};
use crate::kernels::{division_by_zero, out_of_range};

// SAFETY: These are the C library's signatures, and each takes any double.
unsafe extern "C" {
    safe fn erfc(value: f64) -> f64;
}

pub(super) fn all() -> Vec<Function> {
    let operator = |name, kernel: Kernel| {
        builtin(
            name,
            [&[Real, Real], &[Float, Float]].map(|sides| overload(sides, Returns::SameAs(0), kernel)),
        )
    };
    let of_one = |name, kernel| plain(name, &[Float], DataType::Float64, kernel);
    vec![
        operator("trino.add", |sides| floats(sides, |left, right| left + right)),
        operator("trino.subtract", |sides| floats(sides, |left, right| left - right)),
        operator("trino.multiply", |sides| floats(sides, |left, right| left * right)),
        operator("trino.divide", |sides| floats(sides, |left, right| left / right)),
        operator("trino.remainder", |sides| floats(sides, |left, right| left % right)),
        plain("trino.power", &[Float, Float], DataType::Float64, |sides| floats(sides, power)),
        // The binder gives this call its type.
        builtin("trino.quotient", [overload(&[Numeric, Numeric], Returns::SameAs(0), quotient)]),
        of_one("trino.sqrt", |numbers| floats(numbers, |number, _| number.sqrt())),
        of_one("trino.exp", |numbers| floats(numbers, |number, _| number.exp())),
        of_one("trino.ln", |numbers| floats(numbers, |number, _| number.ln())),
        of_one("trino.log10", |numbers| floats(numbers, |number, _| number.log10())),
        of_one("trino.sin", |numbers| floats(numbers, |number, _| number.sin())),
        of_one("trino.cos", |numbers| floats(numbers, |number, _| number.cos())),
        of_one("trino.tan", |numbers| floats(numbers, |number, _| number.tan())),
        of_one("trino.asin", |numbers| floats(numbers, |number, _| number.asin())),
        of_one("trino.acos", |numbers| floats(numbers, |number, _| number.acos())),
        of_one("trino.erfc", |numbers| floats(numbers, |number, _| erfc(number))),
        plain("trino.round", &[Float, Float], DataType::Float64, |sides| floats(sides, round)),
        plain("trino.bit_count", &[Integer, Integer], DataType::Int64, bit_count),
        plain("trino.to_base", &[Integer, Integer], DataType::Utf8View, to_base),
        plain("trino.from_base", &[Text, Integer], DataType::Int64, from_base),
        plain("trino.format_number", &[Float], DataType::Utf8View, format_number),
    ]
}

/// A double holds the exact result for two reals closely enough to round it only once.
#[inline]
fn floats(arguments: &Arguments, kernel: impl Fn(f64, f64) -> f64) -> Result<ArrayRef> {
    if arguments.result == DataType::Float32 {
        let [left, right] = [0, 1].map(|index| arguments.read::<Float32Type>(index));
        return arguments.map::<Float32Type>(|row| Ok(kernel(left(row).into(), right(row).into()) as f32));
    }
    let [left, right] = [0, 1].map(|index| arguments.read::<Float64Type>(index));
    arguments.map::<Float64Type>(|row| Ok(kernel(left(row), right(row))))
}

fn power(base: f64, exponent: f64) -> f64 {
    if base.abs() == 1.0 && !exponent.is_finite() { f64::NAN } else { base.powf(exponent) }
}

fn round(number: f64, places: f64) -> f64 {
    let factor = 10_f64.powf(places);
    match number * factor {
        _ if factor == 0.0 && number.is_finite() => 0.0_f64.copysign(number),
        scaled if scaled.is_finite() => scaled.round() / factor,
        _ => number,
    }
}

fn quotient(arguments: &Arguments) -> Result<ArrayRef> {
    let [dividend, divisor] = [0, 1].map(|index| arguments.read::<Decimal128Type>(index));
    let scale_of = |index: usize| Shape::of(arguments.values[index].data_type()).map(|shape| shape.scale);
    let result = Shape::of(&arguments.result)?;
    let exponent = result.scale - scale_of(0)? + scale_of(1)?;
    arguments.map::<Decimal128Type>(|row| match divisor(row) {
        0 => Err(division_by_zero()),
        divisor => scaled_quotient(i256::from_i128(dividend(row)), exponent, divisor)
            .filter(|&units| result.holds(units))
            .ok_or_else(|| out_of_range(&arguments.result)),
    })
}

fn bit_count(arguments: &Arguments) -> Result<ArrayRef> {
    let [number, bits] = [0, 1].map(|index| arguments.read::<Int64Type>(index));
    arguments.map::<Int64Type>(|row| match (number(row), bits(row)) {
        (number, bits @ 2..=64) if number << (64 - bits) >> (64 - bits) == number => {
            Ok((number << (64 - bits)).count_ones().into())
        }
        _ => Err(invalid("bit_count takes from 2 to 64 bits, which must hold the number")),
    })
}

fn radix_of(radix: i64) -> Result<u32> {
    if (2..=36).contains(&radix) { Ok(radix as u32) } else { Err(invalid("a radix must be from 2 to 36")) }
}

fn to_base(arguments: &Arguments) -> Result<ArrayRef> {
    let [number, radix] = [0, 1].map(|index| arguments.read::<Int64Type>(index));
    arguments.map_text(|row, text| {
        text.push_str(&num_bigint::BigInt::from(number(row)).to_str_radix(radix_of(radix(row))?));
        Ok(true)
    })
}

fn from_base(arguments: &Arguments) -> Result<ArrayRef> {
    let (text, radix) = (arguments.text(0), arguments.read::<Int64Type>(1));
    arguments.collect::<_, Int64Array>(|row| {
        let number = i64::from_str_radix(text(row), radix_of(radix(row))?);
        number.map(Some).map_err(|_| invalid(&format!("not a number in base {}: {}", radix(row), text(row))))
    })
}

fn format_number(arguments: &Arguments) -> Result<ArrayRef> {
    let number = arguments.read::<Float64Type>(0);
    arguments.map_text(|row, text| {
        let (mut size, mut unit) = (number(row) as i64 as f64, "");
        for larger in ["K", "M", "B", "T", "Q"] {
            if size.abs() >= 1000.0 {
                (size, unit) = (size / 1000.0, larger);
            }
        }
        let places = [10.0, 100.0].iter().filter(|&&bound| size < bound).count();
        let digits = Digits::of(size).fixed(places as i32);
        let digits = if places > 0 { digits.trim_end_matches('0').trim_end_matches('.') } else { &digits };
        text.extend([if size < 0.0 { "-" } else { "" }, digits, unit]);
        Ok(true)
    })
}
