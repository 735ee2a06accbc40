//! The types of calls, from the signatures in the function registry.

use arrow::datatypes::DataType;
use crossdock_expression::{Function, fold, functions};
use crossdock_plan::{
    AggregateCall, BinaryOperator, Expression, ExpressionKind, Extension, Numeric, WindowFunction,
    is_decimal_or_numeric, type_name,
};
use crossdock_protocol::{Error, ErrorKind, Result};
use itertools::Itertools;

use super::missing::{is_missing, is_missing_form};
use super::{
    INTERVAL, TIME, TIMESTAMP, arrays, convert, digits, extensions, is_row, is_untyped, literals, numeric,
    operators, strings, suggest, time_tz, timestamp_with_zone, unify, unify_moments, untyped_text, zone,
};
use crate::tree::scalar;

pub fn scalar_call(name: &str, arguments: Vec<Expression>) -> Result<Expression> {
    if let Some(call) = extensions::call(name, &arguments)?.or(time_tz::call(name, &arguments)?) {
        return Ok(call);
    }
    if name == "struct" {
        crate::limits::check_types(arguments.iter().map(|argument| &argument.data_type))?;
    }
    let (name, arguments) = arrays::resolve(name, arguments)?;
    let arguments = match (name, arguments.as_slice()) {
        ("coalesce", [_, ..]) | ("nvl" | "ifnull", [_, _]) => {
            let values = unify(arguments, "COALESCE")?;
            let data_type = values[0].data_type.clone();
            return Ok(scalar::call("coalesce", values, data_type));
        }
        ("nullif", [value, other]) if !value.is_volatile() => return null_if(value.clone(), other),
        ("greatest" | "least", [_, ..]) => {
            let values = unify(arguments, &name.to_uppercase())?;
            refuse_json(name, &values)?;
            let data_type = values[0].data_type.clone();
            return Ok(scalar::call(name, values, data_type));
        }
        ("age" | "date_bin" | "date_diff" | "datediff", [others @ .., one, other])
            if others.len() == usize::from(name != "age") && (!is_untyped(one) || !is_untyped(other)) =>
        {
            let moments = unify_moments(vec![one.clone(), other.clone()], name).map_err(|error| {
                if error.kind == ErrorKind::TypeMismatch { undefined(name, &arguments) } else { error }
            })?;
            [others.to_vec(), moments].concat()
        }
        ("date_part" | "datepart", [field, day]) if day.data_type == DataType::Date32 => {
            vec![field.clone(), scalar::cast(day.clone(), &TIMESTAMP)]
        }
        // PostgreSQL takes integers as doubles, which decides the bucket of a value on an edge.
        ("width_bucket", [value, low, high, count])
            if [value, low, high].iter().all(|number| number.data_type.is_integer()) =>
        {
            vec![scalar::cast(value.clone(), &DataType::Float64), low.clone(), high.clone(), count.clone()]
        }
        ("octet_length", [value]) => vec![strings::with_padding(value.clone())],
        ("quote_literal" | "quote_nullable", [value]) => vec![convert(value.clone(), &super::TEXT)?],
        // PostgreSQL can round only a numeric to some digits.
        ("round" | "trunc", [value, digits]) if is_untyped(value) => {
            let mut value = value.clone();
            literals::read_as_number(&mut value)?;
            vec![
                if value.data_type.is_null() { convert(value, &Numeric::EXACT.data_type())? } else { value },
                digits.clone(),
            ]
        }
        ("sha224" | "sha256" | "sha384" | "sha512", [value]) if is_untyped(value) => {
            vec![convert(value.clone(), &DataType::BinaryView)?]
        }
        ("element_at", [value, key]) if arrays::dimensions(&value.data_type) == 0 => {
            return super::subscript(value.clone(), key.clone());
        }
        ("extension", _) => return Err(undefined(name, &arguments)),
        ("date_trunc", [field, moment, zone]) => {
            vec![field.clone(), convert(moment.clone(), &timestamp_with_zone())?, zone.clone()]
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
        _ => arguments,
    };
    let function = functions().scalar.get(name).ok_or_else(|| undefined(name, &arguments))?;
    let (operands, data_type) = resolve(name, function, arguments.into_iter().map(zone::local).collect())?;
    let kind = ExpressionKind::Call { function: function.name().to_owned(), volatile: function.is_volatile };
    Ok(Expression { kind, operands, data_type: zone::local_type(&data_type) })
}

/// The result has the type that it was compared as, and integers of any two widths compare as they are.
fn null_if(value: Expression, other: &Expression) -> Result<Expression> {
    let other = &strings::beside(&value.data_type, other.clone());
    let is_same = operators::binary(value.clone(), BinaryOperator::Equal, other.clone())?;
    let value = match (digits(&value.data_type), strings::kind_of(&value.data_type)) {
        (Some((precision, scale)), _) if is_decimal_or_numeric(&other.data_type) => {
            scalar::cast(value, &DataType::Decimal128(precision, scale))
        }
        _ if numeric::is_exact(&value.data_type) && other.data_type.is_floating() => {
            is_same.operands[0].clone()
        }
        (_, Some(Extension::Char(_))) if other.data_type != super::TEXT || is_untyped(other) => value,
        (_, Some(_)) if strings::is_char(&other.data_type) => {
            scalar::cast(value, &strings::without_lengths(&other.data_type))
        }
        (_, Some(_)) => strings::as_text(value),
        _ if is_untyped(&value) && !other.data_type.is_nested() => is_same.operands[0].clone(),
        _ if is_untyped(&value) => convert(value, &strings::without_lengths(&other.data_type))?,
        _ => value,
    };
    Ok(scalar::when(is_same, scalar::null(&value.data_type), value))
}

/// Asked before a call's arguments are read, since they may be of types that we lack too.
pub fn check_is_supported(name: &str) -> Result<()> {
    if is_missing(name) && !name.starts_with("json") {
        Err(ErrorKind::Unsupported.with(format!("function {name} is not supported")))
    } else {
        Ok(())
    }
}

pub fn is_aggregate(name: &str) -> bool {
    functions().aggregate.contains_key(name)
}

pub fn aggregate_call(name: &str, arguments: Vec<Expression>) -> Result<AggregateCall> {
    if let Some(call) = extensions::aggregate(name, &arguments)? {
        return Ok(call);
    }
    if name == "count" && arguments.len() <= 1 {
        return Ok(scalar::aggregate(name, arguments, DataType::Int64));
    }
    let arguments = match (name, arguments.as_slice()) {
        ("min" | "max", [text]) if strings::kind_of(&text.data_type) == Some(Extension::Varchar) => {
            vec![strings::as_text(text.clone())]
        }
        ("sum" | "avg", [time]) if time.data_type == TIME => vec![scalar::cast(time.clone(), &INTERVAL)],
        _ => arguments,
    };
    let function = functions().aggregate.get(name).ok_or_else(|| undefined(name, &arguments))?;
    if ["min", "max", "mode", "percentile_disc"].contains(&name) {
        refuse_json(name, &arguments)?;
    }
    let (arguments, data_type) = resolve(name, function, arguments)?;
    Ok(scalar::aggregate(function.name(), arguments, data_type))
}

pub fn positional_call(name: &str, arguments: &[Expression], ignore_nulls: bool) -> Result<WindowFunction> {
    let function = functions().window.get(name).ok_or_else(|| undefined(name, arguments))?;
    let mut arguments = arguments.to_vec();
    if let ("lag" | "lead", [value, offset, default]) = (name, &arguments[..]) {
        let offset = offset.clone();
        arguments = unify(vec![value.clone(), default.clone()], name)?;
        arguments.insert(1, offset);
    }
    let (arguments, data_type) = resolve(name, function, arguments)?;
    Ok(WindowFunction::Positional { function: name.to_owned(), arguments, ignore_nulls, data_type })
}

/// For the functions that would otherwise put JSON in the order of its text.
fn refuse_json(name: &str, arguments: &[Expression]) -> Result<()> {
    match arguments.first().and_then(|first| Extension::of(&first.data_type)) {
        Some(Extension::Json | Extension::Jsonb) => {
            Err(ErrorKind::Unsupported.with(format!("{name} of JSON is not supported")))
        }
        _ => Ok(()),
    }
}

/// Chooses an overload, converts the arguments for it, and returns them with the type of the result.
fn resolve(
    name: &str,
    function: &Function,
    mut arguments: Vec<Expression>,
) -> Result<(Vec<Expression>, DataType)> {
    let known_type =
        |value: &Expression| if is_untyped(value) { DataType::Null } else { value.data_type.clone() };
    let choose = |arguments: &[Expression]| {
        let resolved = function.resolve(&arguments.iter().map(known_type).collect_vec());
        resolved.filter(|_| !is_missing_form(name, arguments)).ok_or_else(|| undefined(name, arguments))
    };
    let parameters = choose(&arguments)?.parameters;
    for (argument, parameter) in arguments.iter_mut().zip(parameters) {
        if parameter.is_decimal() {
            literals::read_as_number(argument)?;
        } else if parameter.is_null() && untyped_text(argument).is_some() {
            *argument = super::settled(argument.clone());
        }
    }
    let resolved = choose(&arguments)?;
    let convert = |(argument, parameter): (Expression, &DataType)| match argument.data_type == *parameter {
        true => Ok(fold(&argument)),
        false => convert(argument, &zone::local_type(parameter)).map(|converted| fold(&converted)),
    };
    let arguments: Vec<_> = arguments.into_iter().zip(&resolved.parameters).map(convert).try_collect()?;
    let data_type = resolved.result(&arguments.iter().map(Expression::as_literal).collect_vec());
    Ok((arguments, data_type))
}

pub fn undefined(name: &str, arguments: &[Expression]) -> Error {
    let types = arguments.iter().map(|argument| type_name(&argument.data_type)).join(", ");
    // PostgreSQL reads `name(row)` as `row.name`.
    let may_be_field = matches!(arguments, [value] if is_row(&value.data_type));
    match is_missing(name) && !extensions::is_known(name) || is_missing_form(name, arguments) || may_be_field
    {
        true => ErrorKind::Unsupported.with(format!("function {name}({types}) is not supported")),
        false => {
            let error = ErrorKind::UndefinedFunction.with(format!("function {name}({types}) does not exist"));
            let known = || functions().scalar.keys().chain(functions().aggregate.keys()).map(String::as_str);
            match known().contains(&name) {
                true => error.with_hint("You might need to add explicit type casts."),
                false => suggest(error, "function", name, known()),
            }
        }
    }
}
