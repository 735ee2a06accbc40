//! Numbers, bytes and intervals as Trino writes them.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use crossdock_plan::Expression;
use crossdock_protocol::{Error, ErrorKind, Result};
use datafusion_common::ScalarValue;
use sqlparser::ast::DateTimeField;

use crate::tree::scalar;
use crate::typing::{self, INTERVAL, calls::scalar_call};

pub fn invalid(text: &str, what: impl std::fmt::Display) -> Error {
    ErrorKind::Syntax.with(format!("'{text:.100}' is not a valid {what} literal"))
}

/// One with an exponent is a double, and one with a point is a decimal.
pub fn number(written: &str) -> Result<Expression> {
    let value = match written {
        _ if written.contains(['e', 'E']) => {
            written.parse().ok().map(|number| ScalarValue::Float64(Some(number)))
        }
        _ if written.contains('.') => return decimal(written),
        _ => (written.parse().map(|number| ScalarValue::Int32(Some(number))).ok())
            .or_else(|| written.parse().map(|number| ScalarValue::Int64(Some(number))).ok()),
    };
    value.map(Expression::literal).ok_or_else(|| invalid(written, "numeric"))
}

pub fn decimal(written: &str) -> Result<Expression> {
    let (whole, fraction) = written.split_once('.').unwrap_or((written, ""));
    let precision = (whole.trim_start_matches(['+', '-', '0']).len() + fraction.len()).max(1);
    match format!("{whole}{fraction}").parse() {
        Ok(units) if precision <= DECIMAL128_MAX_PRECISION.into() && !fraction.starts_with(['+', '-']) => Ok(
            Expression::literal(ScalarValue::Decimal128(Some(units), precision as u8, fraction.len() as i8)),
        ),
        _ => Err(invalid(written, "decimal")),
    }
}

pub fn bytes(digits: &str) -> Result<Expression> {
    let decoded = scalar_call("decode", vec![scalar::text(digits.replace(' ', "")), scalar::text("hex")])?;
    typing::evaluate(&decoded).map(Expression::literal).map_err(|_| invalid(digits, "binary"))
}

/// `INTERVAL '1 2:03' DAY TO MINUTE`. The later fields may be left out.
pub fn interval(text: &str, first: &DateTimeField, last: &DateTimeField) -> Result<Expression> {
    use DateTimeField::{Day, Hour, Minute, Month, Second, Year};
    // Each with what precedes it, and its length in months or milliseconds.
    let fields: &[_] = match first {
        Year | Month => &[(Year, ' ', 12), (Month, '-', 1)],
        _ => &[(Day, ' ', 86_400_000), (Hour, ' ', 3_600_000), (Minute, ':', 60_000), (Second, ':', 1000)],
    };
    let length = || {
        let place = |unit| fields.iter().position(|(field, ..)| field == unit);
        let fields = fields.get(place(first)?..=place(last)?)?;
        let (mut rest, mut total) = (text.strip_prefix(['-', '+']).unwrap_or(text), 0_i64);
        for (index, (field, separator, unit)) in fields.iter().enumerate() {
            if index > 0 && rest.is_empty() {
                break;
            }
            rest = if index > 0 { rest.strip_prefix(*separator)? } else { rest };
            let digits;
            (digits, rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
            total = total.checked_add(i64::from(digits.parse::<i32>().ok()?) * unit)?;
            if let Some(fraction) = rest.strip_prefix('.').filter(|_| *field == Second) {
                fraction.bytes().all(|digit| digit.is_ascii_digit()).then_some(())?;
                (total, rest) = (total + format!("{fraction:0<3.3}").parse::<i64>().ok()?, "");
            }
        }
        rest.is_empty().then_some(if text.starts_with('-') { -total } else { total })
    };
    let length = length().ok_or_else(|| invalid(text, format_args!("INTERVAL {first}")))?;
    let parts = if matches!(first, Year | Month) { [length, 0] } else { [0, length] };
    typing::evaluate(&scalar::call("trino.interval", parts.map(scalar::bigint).into(), INTERVAL))
        .map(Expression::literal)
}

/// The type of a `TIMESTAMP` or a `TIME` literal has as many digits as its text.
pub fn digits_of_time(text: &str) -> usize {
    text.split_once('.').map_or(0, |(_, fraction)| fraction.bytes().take_while(u8::is_ascii_digit).count())
}

pub fn has_zone(timestamp: &str) -> Result<bool> {
    let zone = scalar::call("trino.written_zone", vec![scalar::text(timestamp)], DataType::Utf8View);
    Ok(typing::evaluate(&zone)?.try_as_str().flatten().is_some_and(|zone| !zone.is_empty()))
}
