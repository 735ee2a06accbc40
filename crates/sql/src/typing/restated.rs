//! Functions of Trino and DuckDB that come to calls of our own. The registry has their names, but no kernels under them.

use arrow::datatypes::DataType;
use crossdock_plan::{BinaryOperator, Expression, Extension};
use crossdock_protocol::Result;
use datafusion_common::ScalarValue;

use super::arrays::{dimensions, nested};
use super::calls::{scalar_call, undefined};
use super::operators::binary;
use super::{
    INTERVAL, TEXT, TIMESTAMP, convert, extensions, is_untyped, settled, strings, timestamp_with_zone, unify,
    unify_moments,
};
use crate::tree::scalar;

/// `None` unless the call is one of these.
pub fn call(name: &str, arguments: &[Expression]) -> Result<Option<Expression>> {
    for restate in [of_moments, of_collections, of_text, of_numbers, of_json] {
        if let Some(call) = restate(name, arguments)? {
            return Ok(Some(call));
        }
    }
    Ok(None)
}

fn of_moments(name: &str, arguments: &[Expression]) -> Result<Option<Expression>> {
    let is_moment = |value: &Expression| {
        is_untyped(value) || matches!(value.data_type, DataType::Date32 | DataType::Timestamp(..))
    };
    let is_text = |value: &Expression| is_untyped(value) || strings::is_string(&value.data_type);
    Ok(Some(match (name, arguments) {
        (_, [source])
            if let Some(field) = field_named(name)
                && (is_untyped(source) || source.data_type.is_temporal()) =>
        {
            field_of(source.clone(), field)?
        }
        ("date_add", [unit, count, moment]) => {
            scalar_call(name, vec![unit.clone(), count.clone(), typed_moment(moment)?])?
        }
        ("time_bucket", [width, moments @ ..]) if !moments.is_empty() && moments.iter().all(is_moment) => {
            let moments = [&[typed_moment(&moments[0])?], &moments[1..]].concat();
            scalar_call(name, [vec![width.clone()], unify_moments(moments, name)?].concat())?
        }
        ("sequence", [start, stop, step @ ..])
            if start.data_type.is_temporal() || stop.data_type.is_temporal() =>
        {
            scalar_call(name, [unify(vec![start.clone(), stop.clone()], name)?, step.to_vec()].concat())?
        }
        ("last_day_of_month" | "last_day", [moment]) if is_moment(moment) => {
            scalar_call(name, vec![convert(moment.clone(), &DataType::Date32)?])?
        }
        ("from_unixtime", [seconds])
            if is_untyped(seconds) || crossdock_plan::is_number(&seconds.data_type) =>
        {
            scalar_call(
                "round_seconds",
                vec![scalar_call("to_timestamp", arguments.to_vec())?, scalar::bigint(3)],
            )?
        }
        ("to_unixtime", [moment]) if is_moment(moment) => scalar_call(
            "date_part",
            vec![scalar::text("epoch"), convert(moment.clone(), &timestamp_with_zone())?],
        )?,
        ("from_iso8601_date", [text]) if is_text(text) => convert(settled(text.clone()), &DataType::Date32)?,
        ("from_iso8601_timestamp", [text]) if is_text(text) => {
            convert(settled(text.clone()), &timestamp_with_zone())?
        }
        // DuckDB takes these in either order.
        ("strftime", [pattern, moment]) if moment.data_type.is_temporal() => {
            scalar_call(name, vec![moment.clone(), pattern.clone()])?
        }
        _ => return Ok(None),
    }))
}

/// A quoted literal keeps its time of day.
fn typed_moment(moment: &Expression) -> Result<Expression> {
    if is_untyped(moment) { convert(moment.clone(), &TIMESTAMP) } else { Ok(moment.clone()) }
}

/// What `extract` calls the field that a function gives.
fn field_named(function: &str) -> Option<&str> {
    Some(match function {
        "year" | "quarter" | "month" | "week" | "day" | "hour" | "minute" | "second" | "millisecond" => {
            function
        }
        "day_of_month" => "day",
        "day_of_week" | "dow" => "isodow",
        "day_of_year" | "doy" => "doy",
        "week_of_year" => "week",
        "year_of_week" | "yow" => "isoyear",
        _ => return None,
    })
}

fn field_of(source: Expression, field: &str) -> Result<Expression> {
    let source = match (&source.data_type, field) {
        (DataType::Date32, "hour" | "minute" | "second" | "millisecond") => convert(source, &TIMESTAMP)?,
        // Trino's intervals carry hours over into days.
        (&INTERVAL, _) => scalar_call("justify_hours", vec![source])?,
        _ => typed_moment(&source)?,
    };
    let exact = scalar_call("extract", vec![scalar::text(field), source])?;
    let whole = || Ok(scalar::cast(scalar_call("trunc", vec![exact.clone()])?, &DataType::Int64));
    match field {
        "second" => whole(),
        "millisecond" => binary(whole()?, BinaryOperator::Remainder, scalar::bigint(1000)),
        _ => Ok(scalar::cast(exact, &DataType::Int64)),
    }
}

fn of_collections(name: &str, arguments: &[Expression]) -> Result<Option<Expression>> {
    let depth = arguments.first().map_or(0, |first| dimensions(&first.data_type));
    let is_list = depth > 0 || arguments.first().is_some_and(is_untyped);
    Ok(Some(match (name, arguments) {
        ("contains", [_, _]) if depth > 0 => scalar_call("array.contains", arguments.to_vec())?,
        ("reverse", [_]) if depth > 0 => scalar_call("array_reverse", arguments.to_vec())?,
        ("flatten", [_]) if depth > 1 => scalar_call("array_flatten", arguments.to_vec())?,
        ("array_first" | "array_last", [list]) if is_list => scalar_call(
            "array_extract",
            vec![list.clone(), scalar::bigint(if name == "array_first" { 1 } else { -1 })],
        )?,
        // The cast spells a boolean out, which `array_to_string` does not.
        ("array_join", [list, others @ ..]) if is_list && (1..=2).contains(&others.len()) => {
            let texts = convert(list.clone(), &nested(TEXT, depth.max(1)))?;
            scalar_call("array_to_string", [&[texts], others].concat())?
        }
        ("map_concat", [_, _, ..]) => {
            let maps = unify(arguments.to_vec(), name)?;
            if !matches!(maps[0].data_type, DataType::Map(..)) {
                return Err(undefined(name, arguments));
            }
            scalar_call(name, maps)?
        }
        ("map_from_entries", [_]) => {
            let map = scalar_call(name, arguments.to_vec())?;
            Some(map).filter(|map| !map.data_type.is_null()).ok_or_else(|| undefined(name, arguments))?
        }
        _ => return Ok(None),
    }))
}

fn of_text(name: &str, arguments: &[Expression]) -> Result<Option<Expression>> {
    let with = |function, last| scalar_call(function, [arguments, &[scalar::text(last)]].concat());
    Ok(Some(match (name, arguments) {
        ("replace", [_, _]) => with(name, "")?,
        ("from_base64", [_]) => with("decode", "base64")?,
        ("from_hex", [_]) => with("decode", "hex")?,
        ("to_hex", [bytes]) if bytes.data_type == DataType::BinaryView => {
            scalar_call("upper", vec![with("encode", "hex")?])?
        }
        ("levenshtein_distance", [_, _]) => {
            scalar::cast(scalar_call("levenshtein", arguments.to_vec())?, &DataType::Int64)
        }
        _ => return Ok(None),
    }))
}

fn of_numbers(name: &str, arguments: &[Expression]) -> Result<Option<Expression>> {
    let all_are = |test: fn(&DataType) -> bool| {
        arguments.iter().all(|value| is_untyped(value) || test(&value.data_type))
    };
    let bitwise = |left: &Expression, operator, right: &Expression| {
        binary(convert(left.clone(), &DataType::Int64)?, operator, convert(right.clone(), &DataType::Int64)?)
    };
    let beside_infinity = |number: &Expression, operator| {
        let size = scalar_call("abs", vec![convert(number.clone(), &DataType::Float64)?])?;
        binary(size, operator, Expression::literal(ScalarValue::Float64(Some(f64::INFINITY))))
    };
    let (are_integers, are_numbers) =
        (|| all_are(DataType::is_integer), || all_are(crossdock_plan::is_number));
    Ok(Some(match (name, arguments) {
        ("truncate", [_] | [_, _]) => scalar_call("trunc", arguments.to_vec())?,
        ("bitwise_and", [left, right]) if are_integers() => bitwise(left, BinaryOperator::BitwiseAnd, right)?,
        ("bitwise_or", [left, right]) if are_integers() => bitwise(left, BinaryOperator::BitwiseOr, right)?,
        ("bitwise_xor", [left, right]) if are_integers() => bitwise(left, BinaryOperator::BitwiseXor, right)?,
        ("bitwise_not", [bits]) if are_integers() => {
            bitwise(bits, BinaryOperator::BitwiseXor, &scalar::bigint(-1))?
        }
        ("is_nan", [_]) => scalar_call("isnan", arguments.to_vec())?,
        // NaN is greater than infinity.
        ("is_finite", [number]) if are_numbers() => beside_infinity(number, BinaryOperator::Less)?,
        ("is_infinite", [number]) if are_numbers() => beside_infinity(number, BinaryOperator::Equal)?,
        _ => return Ok(None),
    }))
}

/// These take text as well as `json` and `jsonb`.
fn of_json(name: &str, arguments: &[Expression]) -> Result<Option<Expression>> {
    let (Some(action), [value, others @ ..]) = (name.strip_prefix("json_"), arguments) else {
        return Ok(None);
    };
    let is_json = matches!(Extension::of(&value.data_type), Some(Extension::Json | Extension::Jsonb));
    if !is_json && !is_untyped(value) && !strings::is_string(&value.data_type) {
        return Ok(None);
    }
    let json = || convert(settled(value.clone()), &Extension::Json.data_type());
    let at_path = || {
        let text = if is_json { extensions::unwrap(value.clone()) } else { value.clone() };
        scalar_call(&format!("json.{action}"), [&[text], others].concat())
    };
    Ok(Some(match (action, others) {
        ("extract_scalar" | "size", [_]) => at_path()?,
        ("extract", [_]) => extensions::wrap(at_path()?, Extension::Json),
        ("parse", []) => json()?,
        ("format", []) => scalar_call("json.format", vec![extensions::unwrap(json()?)])?,
        _ => return Ok(None),
    }))
}
