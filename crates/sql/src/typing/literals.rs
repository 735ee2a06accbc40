//! The types of numbers as they are written.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use crossdock_expression::fold;
use crossdock_plan::Expression;
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;

use super::{TEXT, arrays, convert, digits, list_of, unify};
use crate::tree::scalar;

const MAX_DOUBLE_DIGITS: usize = 17;

/// The narrowest of `integer`, `bigint` and `numeric` that holds the number exactly. One with more
/// digits than a decimal has is `double precision` if that keeps its digits, as for `1e100`, and otherwise an error.
pub fn number(written: &str) -> Result<Expression> {
    let text = written.trim().replace('_', "");
    let value = (text.parse().map(|value| ScalarValue::Int32(Some(value))).ok())
        .or_else(|| text.parse().map(|value| ScalarValue::Int64(Some(value))).ok())
        .or_else(|| exact(&text))
        .or_else(|| text.parse().map(|value| ScalarValue::Float64(Some(value))).ok());
    let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
    match value {
        Some(ScalarValue::Float64(Some(value)))
            if (value.is_infinite() || value == 0.0) && mantissa.contains(|c| matches!(c, '1'..='9')) =>
        {
            Err(ErrorKind::OutOfRange.with(format!("{written} is out of range")))
        }
        Some(ScalarValue::Float64(_))
            if mantissa.replace(['.', '-', '+'], "").trim_matches('0').len() > MAX_DOUBLE_DIGITS =>
        {
            let error =
                ErrorKind::OutOfRange.with(format!("{written:.100} has more digits than a numeric can hold"));
            Err(error.with_hint("A numeric has at most 38. Cast the number to double precision to round it."))
        }
        Some(value) => Ok(Expression::literal(value)),
        None => {
            Err(ErrorKind::InvalidText.with(format!("invalid input syntax for type numeric: \"{written}\"")))
        }
    }
}

fn exact(text: &str) -> Option<ScalarValue> {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let scale = i32::try_from(fraction.len()).ok()?.checked_sub(exponent.parse().ok()?)?;
    let unscaled: i128 = format!("{whole}{fraction}").parse().ok()?;
    let unscaled = unscaled.checked_mul(10_i128.checked_pow(scale.min(0).unsigned_abs())?)?;
    let scale = u8::try_from(scale.max(0)).ok()?;
    let precision = scale.max(unscaled.unsigned_abs().checked_ilog10().unwrap_or(0) as u8 + 1);
    (precision <= DECIMAL128_MAX_PRECISION).then_some(ScalarValue::Decimal128(
        Some(unscaled),
        precision,
        scale as i8,
    ))
}

/// A quoted number keeps all its digits, whatever the scale of the decimal beside it.
pub fn read_as_number(value: &mut Expression) -> Result<()> {
    if let Some(text) = super::untyped_text(value) {
        if text.trim().parse::<f64>().is_ok_and(|number| !number.is_finite()) {
            return Err(ErrorKind::Unsupported
                .with(format!("the value \"{text}\" is not supported for type numeric")));
        }
        let number = number(text)?;
        let exact =
            digits(&number.data_type).map(|(precision, scale)| DataType::Decimal128(precision, scale));
        *value = exact.map_or(number.clone(), |exact| fold(&scalar::cast(number, &exact)));
    }
    Ok(())
}

/// The same for the numbers in a quoted array.
pub fn read_as_numbers(value: &mut Expression) -> Result<()> {
    if super::untyped_text(value).is_some()
        && let Some(mut elements) = arrays::constant_elements(&convert(value.clone(), &list_of(TEXT))?)?
        && elements.iter().any(|element| super::untyped_text(element).is_some())
    {
        elements.retain(|element| super::untyped_text(element).is_some());
        elements.iter_mut().try_for_each(read_as_number)?;
        let element_type = unify(elements, "ARRAY")?.remove(0).data_type;
        *value = convert(value.clone(), &list_of(element_type))?;
    }
    Ok(())
}

/// A constant float as the decimal that has its 15 digits, as many as PostgreSQL keeps.
pub fn decimal_of_float(value: &Expression) -> Option<Expression> {
    let text = match *fold(value).as_literal()? {
        ScalarValue::Float64(Some(value)) => format!("{value:.14e}"),
        ScalarValue::Float32(Some(value)) => format!("{value:.5e}"),
        _ => return None,
    };
    let (mantissa, exponent) = text.split_once('e')?;
    exact(&format!("{}e{exponent}", mantissa.trim_end_matches('0'))).map(Expression::literal)
}

/// A constant's value, roughly.
pub fn magnitude(value: &Expression) -> Option<f64> {
    super::is_constant(value).then_some(())?;
    match fold(&scalar::cast(value.clone(), &DataType::Float64)).as_literal()? {
        ScalarValue::Float64(number) => number.map(f64::abs),
        _ => None,
    }
}

/// A constant decimal whose usual scale would leave it few significant digits, or none, is computed with
/// `scale` instead. Any other value is handed back as it is.
pub fn with_significant_digits(value: Expression, scale: impl FnOnce() -> i32) -> Expression {
    const SMALL: f64 = 1e-8;
    let DataType::Decimal128(_, usual @ 16..) = value.data_type else { return value };
    let at = |scale: i8| Expression {
        data_type: DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale),
        ..value.clone()
    };
    if !super::is_constant(&value) || !magnitude(&at(38)).is_some_and(|size| 0.0 < size && size < SMALL) {
        return value;
    }
    let precise = fold(&at(scale().clamp(usual.into(), 38) as i8));
    let Some(&ScalarValue::Decimal128(Some(mut units), _, mut scale)) = precise.as_literal() else {
        return value;
    };
    while scale > 16 && units % 10 == 0 {
        units /= 10;
        scale -= 1;
    }
    Expression::literal(ScalarValue::Decimal128(Some(units), scale as u8, scale))
}
