//! Numeric functions. An argument outside a function's domain is an error, not a NaN.

use std::f64::consts::{FRAC_PI_4, PI};
use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNativeTypeOp, ArrowPrimitiveType, PrimitiveArray, downcast_integer_array};
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type, Int32Type, Int64Type};
use crossdock_plan::number::{Number, Rounding, Small, checked_product, power_of_ten};
use crossdock_plan::{BinaryOperator, Exactness};
use crossdock_protocol::{Error, ErrorKind, Result};
use datafusion_common::ScalarValue;

use super::arguments::Arguments;
use super::numeric::{self, INEXACT, WHOLE, apply, invalid_buckets};
use super::signature::Parameter::{Decimal, Exact, Float, Integer, Numeric, Real, SizedInteger};
use super::signature::{Function, Returns, builtin, overload};
use super::{powers, small_powers};
use crate::kernels::decimal::{Shape, rounded_quotient};
use crate::kernels::{self, Room, division_by_zero, out_of_range};

const DOUBLE: Returns = Returns::Always(DataType::Float64);
const ROUNDED: Returns = Returns::Computed(rounded_type);

/// In radians.
const DEGREE: f64 = PI / 180.0;

/// A double holds the powers of ten up to this one exactly.
const MAX_EXACT_POWER: i64 = 22;

pub(super) fn all() -> Vec<Function> {
    [roundings(), signs(), quotients(), powers(), angles()].into_iter().flatten().collect()
}

/// A function of one double.
fn of_one(names: &'static str, kernel: fn(&Arguments) -> Result<ArrayRef>) -> Function {
    builtin(names, [overload(&[Float], DOUBLE, kernel)])
}

fn signs() -> Vec<Function> {
    let sign = [
        overload(&[Numeric], Returns::Always(DataType::Decimal128(1, 0)), |arguments| {
            let value = arguments.read::<Decimal128Type>(0);
            arguments.map::<Decimal128Type>(|row| Ok(value(row).signum()))
        }),
        overload(&[Exact], WHOLE, numeric::sign),
        overload(&[Float], DOUBLE, |arguments| {
            doubles(arguments, |value, _| {
                Ok(if value == 0.0 || value.is_nan() { 0.0 } else { value.signum() })
            })
        }),
    ];
    let abs = [
        overload(&[SizedInteger], Returns::SameAs(0), magnitude),
        overload(&[Numeric], Returns::SameAs(0), magnitude),
        overload(&[Exact], Returns::SameAs(0), numeric::abs),
        overload(&[Real], Returns::SameAs(0), |arguments| {
            let value = arguments.read::<Float32Type>(0);
            arguments.map::<Float32Type>(|row| Ok(value(row).abs()))
        }),
        overload(&[Float], DOUBLE, |arguments| doubles(arguments, |value, _| Ok(value.abs()))),
    ];
    vec![builtin("sign signum", sign), builtin("abs", abs)]
}

fn quotients() -> Vec<Function> {
    let modulo = [
        overload(&[SizedInteger, SizedInteger], Returns::Always(DataType::Int64), remainder),
        overload(&[Exact, Exact], Returns::Computed(remainder_type), remainder),
        overload(&[Float, Float], DOUBLE, remainder),
    ];
    let bucket = [
        overload(&[Exact, Exact, Exact, Integer], Returns::Always(DataType::Int32), numeric::width_bucket),
        overload(&[Float, Float, Float, Integer], Returns::Always(DataType::Int32), width_bucket),
    ];
    vec![
        builtin("mod", modulo),
        builtin(
            "div",
            [overload(&[Exact, Exact], WHOLE, |arguments| {
                apply(arguments, Small::whole_quotient, Number::whole_quotient)
            })],
        ),
        builtin("width_bucket", bucket),
    ]
}

fn powers() -> Vec<Function> {
    let log = [
        overload(&[Decimal], INEXACT, |arguments| {
            const TEN: Small = Small { units: 10, scale: 0 };
            apply(
                arguments,
                |value, _| small_powers::log(TEN, value),
                |value, _| powers::log(&TEN.into(), value),
            )
        }),
        overload(&[Float], DOUBLE, |arguments| doubles(arguments, |value, _| Ok(positive(value)?.log10()))),
        overload(&[Exact, Exact], INEXACT, |arguments| apply(arguments, small_powers::log, powers::log)),
        overload(&[Float, Float], DOUBLE, |arguments| doubles(arguments, logarithm)),
    ];
    let ln = [
        overload(&[Decimal], INEXACT, |arguments| {
            apply(arguments, |value, _| small_powers::ln(value), |value, _| powers::ln(value))
        }),
        overload(&[Float], DOUBLE, |arguments| doubles(arguments, |value, _| Ok(positive(value)?.ln()))),
    ];
    let exp = [
        overload(&[Decimal], INEXACT, |arguments| {
            apply(arguments, |value, _| small_powers::exp(value), |value, _| powers::exp(value))
        }),
        overload(&[Float], DOUBLE, |arguments| {
            doubles(arguments, |value, _| not_underflowed(value.exp(), &[value]))
        }),
    ];
    let sqrt = [
        overload(&[Decimal], INEXACT, |arguments| {
            apply(arguments, |value, _| small_powers::sqrt(value), |value, _| powers::sqrt(value))
        }),
        overload(&[Float], DOUBLE, |arguments| {
            doubles(arguments, |value, _| match value < 0.0 {
                true => Err(ErrorKind::InvalidPower.with("cannot take square root of a negative number")),
                false => Ok(value.sqrt()),
            })
        }),
    ];
    let powers = [
        overload(&[Decimal, Exact], INEXACT, |arguments| {
            apply(arguments, small_powers::power, powers::power)
        }),
        overload(&[Exact, Decimal], INEXACT, |arguments| {
            apply(arguments, small_powers::power, powers::power)
        }),
        overload(&[Float, Float], DOUBLE, |arguments| doubles(arguments, power)),
    ];
    vec![
        builtin("factorial", [overload(&[Integer], WHOLE, numeric::factorial)]),
        builtin("power pow", powers),
        builtin("log log10", log),
        builtin("ln", ln),
        builtin("exp", exp),
        of_one("log2", |arguments| doubles(arguments, |value, _| Ok(positive(value)?.log2()))),
        builtin("sqrt", sqrt),
    ]
}

fn angles() -> Vec<Function> {
    vec![
        of_one("sin", |arguments| doubles(arguments, |angle, _| Ok(bounded(angle)?.sin()))),
        of_one("cos", |arguments| doubles(arguments, |angle, _| Ok(bounded(angle)?.cos()))),
        of_one("tan", |arguments| doubles(arguments, |angle, _| Ok(bounded(angle)?.tan()))),
        of_one("cot", |arguments| {
            let angle = arguments.read::<Float64Type>(0);
            arguments.map::<Float64Type>(|row| Ok(1.0 / bounded(angle(row))?.tan()))
        }),
        of_one("degrees", |arguments| doubles(arguments, |angle, _| Ok(angle / DEGREE))),
        of_one("radians", |arguments| {
            doubles(arguments, |angle, _| {
                if angle == 0.0 { Ok(angle) } else { not_underflowed(angle * DEGREE, &[angle]) }
            })
        }),
        of_one("asin", |arguments| doubles(arguments, |value, _| Ok(within_one(value)?.asin()))),
        of_one("acos", |arguments| doubles(arguments, |value, _| Ok(within_one(value)?.acos()))),
        of_one("asinh", |arguments| doubles(arguments, |value, _| Ok(asinh(value)))),
        of_one("acosh", |arguments| {
            doubles(arguments, |value, _| if value < 1.0 { Err(outside_domain()) } else { Ok(acosh(value)) })
        }),
        of_one("atanh", |arguments| {
            let value = arguments.read::<Float64Type>(0);
            arguments.map::<Float64Type>(|row| Ok(atanh(within_one(value(row))?)))
        }),
        of_one("sind", |arguments| doubles(arguments, |angle, _| Ok(sine(bounded(angle)?)))),
        of_one("cosd", |arguments| doubles(arguments, |angle, _| Ok(cosine(bounded(angle)?)))),
        of_one("asind", |arguments| doubles(arguments, |value, _| Ok(arcsine(within_one(value)?)))),
        of_one("acosd", |arguments| doubles(arguments, |value, _| Ok(arccosine(within_one(value)?)))),
        of_one("atand", |arguments| doubles(arguments, |value, _| Ok(value.atan() / FRAC_PI_4 * 45.0))),
        builtin(
            "atan2d",
            [overload(&[Float, Float], DOUBLE, |arguments| {
                doubles(arguments, |rise, run| Ok(rise.atan2(run) / FRAC_PI_4 * 45.0))
            })],
        ),
    ]
}

// The standard library's formulas for these overflow for the largest doubles, and lose digits near 1 or -1.
// SAFETY: These are the C library's signatures, and each takes any double.
unsafe extern "C" {
    safe fn asinh(value: f64) -> f64;
    safe fn acosh(value: f64) -> f64;
    safe fn atanh(value: f64) -> f64;
}

// The functions of degrees are scaled, as PostgreSQL's are, so that they are exact at 30, 60 and 90.

fn sine(degrees: f64) -> f64 {
    let turn = degrees.abs() % 360.0;
    let acute = acute_angle(turn);
    let size = if acute <= 30.0 { small_sine(acute) } else { small_cosine(90.0 - acute) };
    if (turn > 180.0) == (degrees < 0.0) { size } else { -size }
}

fn cosine(degrees: f64) -> f64 {
    let turn = degrees.abs() % 360.0;
    let acute = acute_angle(turn);
    let size = if acute <= 60.0 { small_cosine(acute) } else { small_sine(90.0 - acute) };
    if turn > 90.0 && turn < 270.0 { -size } else { size }
}

/// The angle with the horizontal of one between 0 and 360 degrees.
fn acute_angle(turn: f64) -> f64 {
    let half_turn = turn.min(360.0 - turn);
    half_turn.min(180.0 - half_turn)
}

/// Of up to 30 degrees.
fn small_sine(degrees: f64) -> f64 {
    (degrees * DEGREE).sin() / (30.0 * DEGREE).sin() / 2.0
}

/// Of up to 60 degrees.
fn small_cosine(degrees: f64) -> f64 {
    1.0 - (1.0 - (degrees * DEGREE).cos()) / (1.0 - (60.0 * DEGREE).cos()) / 2.0
}

fn arcsine(value: f64) -> f64 {
    if value.abs() <= 0.5 {
        value.asin() / 0.5_f64.asin() * 30.0
    } else {
        (90.0 - value.abs().acos() / 0.5_f64.acos() * 60.0).copysign(value)
    }
}

fn arccosine(value: f64) -> f64 {
    if value > 0.5 { value.acos() / 0.5_f64.acos() * 60.0 } else { 90.0 - arcsine(value) }
}

fn roundings() -> Vec<Function> {
    let round = [
        overload(&[Exact, Integer], ROUNDED, |arguments| {
            round_decimals(arguments, Rounding::Nearest, |value, unit| {
                rounded_quotient(value, unit).unwrap_or(0)
            })
        })
        .optional(1),
        overload(&[Float], DOUBLE, |arguments| doubles(arguments, |value, _| Ok(value.round_ties_even()))),
        overload(&[Float, Integer], DOUBLE, |arguments| round_doubles(arguments, f64::round)),
    ];
    let trunc = [
        overload(&[Exact, Integer], ROUNDED, |arguments| {
            round_decimals(arguments, Rounding::TowardZero, |value, unit| value / unit)
        })
        .optional(1),
        overload(&[Float, Integer], DOUBLE, |arguments| round_doubles(arguments, f64::trunc)).optional(1),
    ];
    let floor = [
        overload(&[Exact], ROUNDED, |arguments| round_decimals(arguments, Rounding::Down, i128::div_euclid)),
        overload(&[Float], DOUBLE, |arguments| round_doubles(arguments, f64::floor)),
    ];
    let ceil = [
        overload(&[Exact], ROUNDED, |arguments| {
            round_decimals(arguments, Rounding::Up, |value, unit| -(-value).div_euclid(unit))
        }),
        overload(&[Float], DOUBLE, |arguments| round_doubles(arguments, f64::ceil)),
    ];
    vec![
        builtin("round", round),
        builtin("trunc", trunc),
        builtin("floor", floor),
        builtin("ceil ceiling", ceil),
    ]
}

/// The scale is the number of digits asked for, if that is a constant.
fn rounded_type(types: &[DataType], constants: &[Option<&ScalarValue>]) -> DataType {
    let places = match constants.get(1) {
        None => 0,
        Some(&Some(&ScalarValue::Int64(Some(places @ ..=38)))) => places.max(0) as i8,
        Some(_) => return crossdock_plan::Numeric::of_operand(&types[0]).data_type(),
    };
    match types[0] {
        DataType::Decimal128(precision, scale) if precision as i8 - scale + places <= 38 || places <= 20 => {
            DataType::Decimal128((precision as i8 - scale + 1 + places).clamp(1, 38) as u8, places)
        }
        _ => crossdock_plan::Numeric::new(places, Exactness::Exact).data_type(),
    }
}

/// `divide` gives the number of whole units in a value, by the same `rounding`.
fn round_decimals(
    arguments: &Arguments,
    rounding: Rounding,
    divide: impl Fn(i128, i128) -> i128,
) -> Result<ArrayRef> {
    if !arguments.result.is_decimal() {
        return numeric::round(arguments, rounding);
    }
    let (value, digits) = (arguments.read::<Decimal128Type>(0), arguments.read::<Int64Type>(1));
    let (from, to) = (Shape::of(arguments.values[0].data_type())?, Shape::of(&arguments.result)?);
    arguments.map::<Decimal128Type>(|row| {
        let digits = digits(row).clamp(-100, from.scale.min(to.scale).into()) as i32;
        let units = power_of_ten(from.scale - digits).map_or(0, |unit| divide(value(row), unit));
        let result = if units == 0 {
            Some(0)
        } else {
            power_of_ten(to.scale - digits).and_then(|unit| checked_product(units, unit))
        };
        result.filter(|&result| to.holds(result)).ok_or_else(|| out_of_range(&arguments.result))
    })
}

fn round_doubles(arguments: &Arguments, round: impl Fn(f64) -> f64) -> Result<ArrayRef> {
    let (value, digits) = (arguments.read::<Float64Type>(0), arguments.read::<Int64Type>(1));
    arguments.map::<Float64Type>(|row| {
        let unit = || 10f64.powi(digits(row).unsigned_abs() as i32);
        let rounded = match digits(row) {
            0 => round(value(row)),
            1..=MAX_EXACT_POWER => round(value(row) * unit()) / unit(),
            digits @ ..0 if digits >= -MAX_EXACT_POWER => round(value(row) / unit()) * unit(),
            digits => shifted(round(shifted(value(row), digits)), digits.saturating_neg()),
        };
        Ok(if rounded.is_finite() { rounded } else { value(row) })
    })
}

/// Moves the point in the shortest decimal that reads back as `value`.
fn shifted(value: f64, digits: i64) -> f64 {
    let text = format!("{value:e}");
    let moved = text.split_once('e').and_then(|(mantissa, exponent)| {
        format!("{mantissa}e{}", exponent.parse::<i64>().ok()?.saturating_add(digits)).parse().ok()
    });
    moved.unwrap_or(value)
}

/// A function of one argument is given zero for the second. Overflowing to infinity is an error.
fn doubles(arguments: &Arguments, kernel: impl Fn(f64, f64) -> Result<f64>) -> Result<ArrayRef> {
    let (first, second) = (arguments.read::<Float64Type>(0), arguments.read::<Float64Type>(1));
    arguments.map::<Float64Type>(|row| match kernel(first(row), second(row))? {
        result if result.is_infinite() && first(row).is_finite() && second(row).is_finite() => {
            Err(out_of_range(&DataType::Float64))
        }
        result => Ok(result),
    })
}

fn power(base: f64, exponent: f64) -> Result<f64> {
    if base == 0.0 && exponent < 0.0 {
        return Err(ErrorKind::InvalidPower.with("zero raised to a negative power is undefined"));
    }
    if base < 0.0 && exponent.is_finite() && exponent.fract() != 0.0 {
        return Err(ErrorKind::InvalidPower
            .with("a negative number raised to a non-integer power yields a complex result"));
    }
    if base == 0.0 {
        Ok(base.powf(exponent))
    } else {
        not_underflowed(base.powf(exponent), &[base, exponent])
    }
}

/// For a result that is truly zero only if one of `arguments` is infinite.
fn not_underflowed(result: f64, arguments: &[f64]) -> Result<f64> {
    let has_underflowed = result == 0.0 && arguments.iter().all(|argument| argument.is_finite());
    if has_underflowed { Err(out_of_range(&DataType::Float64)) } else { Ok(result) }
}

fn positive(value: f64) -> Result<f64> {
    if value <= 0.0 {
        let what = if value == 0.0 { "zero" } else { "a negative number" };
        return Err(ErrorKind::InvalidLogarithm.with(format!("cannot take logarithm of {what}")));
    }
    Ok(value)
}

fn logarithm(base: f64, value: f64) -> Result<f64> {
    match positive(base)? {
        1.0 => Err(division_by_zero()),
        2.0 => Ok(positive(value)?.log2()),
        _ => Ok(positive(value)?.log10() / base.log10()),
    }
}

fn bounded(angle: f64) -> Result<f64> {
    if angle.is_infinite() { Err(outside_domain()) } else { Ok(angle) }
}

fn within_one(value: f64) -> Result<f64> {
    if value.abs() > 1.0 { Err(outside_domain()) } else { Ok(value) }
}

fn outside_domain() -> Error {
    ErrorKind::OutOfRange.with("input is out of range")
}

fn remainder_type(types: &[DataType], _: &[Option<&ScalarValue>]) -> DataType {
    let [left, right] = [0, 1].map(|index| crossdock_plan::Numeric::of_operand(&types[index]));
    if types.iter().all(DataType::is_decimal) {
        left.plus(right).fixed_type()
    } else {
        left.plus(right).data_type()
    }
}

fn remainder(arguments: &Arguments) -> Result<ArrayRef> {
    let [left, right] = [0, 1].map(|index| &arguments.values[index]);
    kernels::binary(BinaryOperator::Remainder, left, right, &arguments.result, &Room::new(0))?
        .into_array(arguments.rows)
}

fn magnitude(arguments: &Arguments) -> Result<ArrayRef> {
    let values = arguments.values[0].clone().into_array(arguments.rows)?;
    let values = values.as_ref();
    downcast_integer_array!(
        values => Ok(Arc::new(integer_magnitudes(values)?)),
        _ => {
            let value = arguments.read::<Decimal128Type>(0);
            arguments.map::<Decimal128Type>(|row| Ok(value(row).wrapping_abs()))
        }
    )
}

fn integer_magnitudes<T: ArrowPrimitiveType>(values: &PrimitiveArray<T>) -> Result<PrimitiveArray<T>> {
    let magnitude =
        |value: T::Native| if value.is_lt(T::Native::ZERO) { value.neg_checked() } else { Ok(value) };
    values.try_unary(magnitude).map_err(|_| out_of_range(&T::DATA_TYPE))
}

fn width_bucket(arguments: &Arguments) -> Result<ArrayRef> {
    let ([value, low, high], count) =
        ([0, 1, 2].map(|index| arguments.read::<Float64Type>(index)), arguments.read::<Int64Type>(3));
    arguments.map::<Int32Type>(|row| {
        let count = count(row);
        // Halves keep the distance between two finite bounds finite.
        let factor = if (high(row) - low(row)).is_finite() { 1.0 } else { 0.5 };
        let [value, low, high] = [value(row), low(row), high(row)].map(|number| number * factor);
        let width = high - low;
        if !(1..i64::from(i32::MAX)).contains(&count) || width == 0.0 || !width.is_finite() || value.is_nan()
        {
            return Err(invalid_buckets());
        }
        let precedes = |bound| if width > 0.0 { value < bound } else { value > bound };
        let count = count as i32;
        Ok(match (precedes(low), precedes(high)) {
            (true, _) => 0,
            // The quotient may be rounded up to one.
            (false, true) => ((f64::from(count) * ((value - low) / width)) as i32 + 1).min(count),
            (false, false) => count + 1,
        })
    })
}
