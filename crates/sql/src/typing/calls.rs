//! The types of calls, from the signatures in the function registry.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use crossdock_expression::{canonical_type, fold, functions};
use crossdock_plan::{AggregateCall, BinaryOperator, Expression, ExpressionKind, WindowFunction, type_name};
use crossdock_protocol::{Error, ErrorKind, Result};
use datafusion_expr::type_coercion::functions::{UDFCoercionExt, fields_with_udf};
use datafusion_expr::{ReturnFieldArgs, Volatility};
use itertools::Itertools;

use super::missing::{is_missing, is_missing_form};
use super::{
    INTERVAL, TEXT, TIME, arrays, convert, digits, is_row, is_untyped, operators, timestamp_with_zone, unify,
};
use crate::tree::scalar;

pub fn scalar_call(name: &str, arguments: Vec<Expression>) -> Result<Expression> {
    let (name, arguments) = arrays::resolve(name, arguments)?;
    let arguments = match (name, arguments.as_slice()) {
        ("coalesce", [_, ..]) | ("nvl" | "ifnull", [_, _]) => {
            let values = unify(arguments, "COALESCE")?;
            let data_type = values[0].data_type.clone();
            return Ok(scalar::call("coalesce", values, data_type));
        }
        ("nullif", [value, other]) if !value.is_volatile() => {
            let is_same = operators::binary(value.clone(), BinaryOperator::Equal, other.clone())?;
            // It has the type that it was compared as, and integers of any two widths compare as they are.
            let value = match digits(&value.data_type) {
                Some((precision, scale)) if other.data_type.is_decimal() => {
                    scalar::cast(value.clone(), &DataType::Decimal128(precision, scale))
                }
                Some(_) if other.data_type.is_floating() => is_same.operands[0].clone(),
                _ if is_untyped(value) => is_same.operands[0].clone(),
                _ => value.clone(),
            };
            return Ok(scalar::when(is_same, scalar::null(&value.data_type), value));
        }
        ("greatest" | "least", _) => unify(arguments, &name.to_uppercase())?,
        ("date_bin", [stride, moment, origin])
            if is_untyped(origin) && matches!(moment.data_type, DataType::Timestamp(..)) =>
        {
            vec![stride.clone(), moment.clone(), convert(origin.clone(), &moment.data_type)?]
        }
        ("timezone", [zone, day]) if day.data_type == DataType::Date32 => {
            vec![zone.clone(), convert(day.clone(), &timestamp_with_zone())?]
        }
        ("date_trunc", [field, moment, zone]) => {
            let local = scalar_call(
                "timezone",
                vec![zone.clone(), convert(moment.clone(), &timestamp_with_zone())?],
            )?;
            return scalar_call(
                "timezone",
                vec![zone.clone(), scalar_call(name, vec![field.clone(), local])?],
            );
        }
        ("date_trunc", [field, time]) if time.data_type == TIME => {
            vec![field.clone(), scalar::cast(time.clone(), &INTERVAL)]
        }
        // Its zone is read as in a timestamp's text, where `+02` is east of Greenwich.
        ("make_timestamptz", [parts @ .., zone]) if parts.len() == 6 => {
            let join = |left, right| operators::binary(left, BinaryOperator::Concatenate, right);
            let local = join(scalar_call("make_timestamp", parts.to_vec())?, scalar::text(" "))?;
            return convert(join(local, zone.clone())?, &timestamp_with_zone());
        }
        // No value here is infinite.
        ("isfinite", [value]) if value.data_type.is_temporal() => {
            let is_null = scalar::is_null(value.clone());
            return Ok(scalar::when(is_null, scalar::null(&DataType::Boolean), scalar::boolean(true)));
        }
        _ => arguments,
    };
    let function = functions().scalar.get(name).ok_or_else(|| undefined(name, &arguments))?;
    let operands: Vec<_> = coerce(name, function.as_ref(), arguments)?.iter().map(fold).collect();
    let constants: Vec<_> = operands.iter().map(Expression::as_literal).collect();
    let field = function.return_field_from_args(ReturnFieldArgs {
        arg_fields: &fields(&operands),
        scalar_arguments: &constants,
    });
    let data_type = canonical_type(field.map_err(|error| refused(name, &operands, error))?.data_type());
    let volatile = function.signature().volatility == Volatility::Volatile;
    Ok(signed(Expression {
        kind: ExpressionKind::Call { function: function.name().to_owned(), volatile },
        operands,
        data_type,
    }))
}

/// PostgreSQL has no unsigned types.
fn signed(value: Expression) -> Expression {
    if value.data_type.is_unsigned_integer() { scalar::cast(value, &DataType::Int64) } else { value }
}

/// Asked before a call's arguments are read, since they may be of types that we lack too.
pub fn check_is_supported(name: &str) -> Result<()> {
    if is_missing(name) {
        Err(ErrorKind::Unsupported.with(format!("function {name} is not supported")))
    } else {
        Ok(())
    }
}

pub fn is_aggregate(name: &str) -> bool {
    functions().aggregate.contains_key(name)
}

pub fn aggregate_call(name: &str, arguments: Vec<Expression>) -> Result<AggregateCall> {
    if name == "count" && arguments.len() <= 1 {
        return Ok(scalar::aggregate(name, arguments, DataType::Int64));
    }
    let arguments = match (name, arguments.as_slice()) {
        ("sum" | "avg", [time]) if time.data_type == TIME => vec![scalar::cast(time.clone(), &INTERVAL)],
        _ => arguments,
    };
    let function = functions().aggregate.get(name).ok_or_else(|| undefined(name, &arguments))?;
    let arguments: Vec<_> = coerce(name, function.as_ref(), arguments)?.iter().map(fold).collect();
    let field =
        function.return_field(&fields(&arguments)).map_err(|error| refused(name, &arguments, error))?;
    let data_type = if field.data_type().is_unsigned_integer()
        && !arguments.iter().any(|value| value.data_type.is_unsigned_integer())
    {
        DataType::Int64
    } else {
        canonical_type(field.data_type())
    };
    Ok(scalar::aggregate(function.name(), arguments, data_type))
}

pub fn positional_call(name: &str, arguments: &[Expression], ignore_nulls: bool) -> Result<WindowFunction> {
    let count = |value: &Expression| match value.data_type.is_integer() || is_untyped(value) {
        true => convert(value.clone(), &DataType::Int64).map(|count| fold(&count)),
        false => Err(undefined(name, arguments)),
    };
    let (arguments, data_type) = match (name, arguments) {
        ("row_number" | "rank" | "dense_rank", []) => (vec![], DataType::Int64),
        ("percent_rank" | "cume_dist", []) => (vec![], DataType::Float64),
        ("ntile", [tiles]) => (vec![count(tiles)?], DataType::Int64),
        ("lag" | "lead" | "first_value" | "last_value", [value]) => {
            (vec![value.clone()], value.data_type.clone())
        }
        ("lag" | "lead" | "nth_value", [value, offset]) => {
            (vec![value.clone(), count(offset)?], value.data_type.clone())
        }
        ("lag" | "lead", [value, offset, default]) => {
            let mut values = unify(vec![value.clone(), default.clone()], name)?;
            let data_type = values[0].data_type.clone();
            values.insert(1, count(offset)?);
            (values, data_type)
        }
        _ => return Err(undefined(name, arguments)),
    };
    Ok(WindowFunction::Positional { function: name.to_owned(), arguments, ignore_nulls, data_type })
}

fn fields(arguments: &[Expression]) -> Vec<FieldRef> {
    arguments.iter().map(|argument| Arc::new(Field::new("", argument.data_type.clone(), true))).collect()
}

fn coerce(name: &str, function: &impl UDFCoercionExt, arguments: Vec<Expression>) -> Result<Vec<Expression>> {
    if is_missing_form(name, &arguments) {
        return Err(undefined(name, &arguments));
    }
    // A literal or parameter without a type is tried as it is, and then as each likely type.
    let as_if = |guess: &DataType| {
        let typed =
            arguments.iter().map(|value| if is_untyped(value) { scalar::null(guess) } else { value.clone() });
        fields_with_udf(&fields(&typed.collect::<Vec<_>>()), function).ok()
    };
    let guesses = [TEXT, DataType::Float64, DataType::Int64, DataType::Null];
    let wanted =
        fields_with_udf(&fields(&arguments), function).ok().or_else(|| guesses.iter().find_map(as_if));
    let wanted = wanted.ok_or_else(|| undefined(name, &arguments))?;
    arguments
        .into_iter()
        .zip(wanted)
        .map(|(argument, field)| convert(argument, &canonical_type(field.data_type())))
        .collect()
}

pub fn undefined(name: &str, arguments: &[Expression]) -> Error {
    let types = arguments.iter().map(|argument| type_name(&argument.data_type)).join(", ");
    // PostgreSQL reads `name(row)` as `row.name`.
    let may_be_field = matches!(arguments, [value] if is_row(&value.data_type));
    match is_missing(name) || is_missing_form(name, arguments) || may_be_field {
        true => ErrorKind::Unsupported.with(format!("function {name}({types}) is not supported")),
        false => ErrorKind::UndefinedFunction.with(format!("function {name}({types}) does not exist")),
    }
}

fn refused(name: &str, arguments: &[Expression], reason: datafusion_common::DataFusionError) -> Error {
    undefined(name, arguments).with_hint(reason.message())
}
