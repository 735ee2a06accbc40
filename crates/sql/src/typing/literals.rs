//! The types of numbers as they are written.

use arrow::datatypes::DECIMAL128_MAX_PRECISION;
use crossdock_plan::Expression;
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;

/// The narrowest of `integer`, `bigint` and `numeric` that holds the number exactly. One with more
/// digits than a decimal has is `double precision`.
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
        *value = number(text)?;
    }
    Ok(())
}
