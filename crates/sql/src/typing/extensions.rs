//! `json`, `jsonb` and `uuid`: their operators and functions, restated as calls on the text or bytes inside.

use arrow::datatypes::DataType;
use crossdock_plan::Extension::{self, Json, Jsonb};
use crossdock_plan::{AggregateCall, BinaryOperator, Expression, ExpressionKind, type_name};
use crossdock_protocol::{ErrorKind, Result};

use super::calls::{scalar_call, undefined};
use super::{TEXT, arrays, convert, is_compound, is_untyped, list_of, operators, settled, strings};
use crate::tree::scalar;

/// Takes text or bytes that are known to be in the right form for a value of the type.
pub fn wrap(stored: Expression, extension: Extension) -> Expression {
    scalar::call("extension", vec![stored], extension.data_type())
}

/// The text or the bytes of a value. Any other value is handed back as it is.
pub fn unwrap(mut value: Expression) -> Expression {
    match (Extension::of(&value.data_type), &value.kind) {
        (None, _) => value,
        (_, ExpressionKind::Call { function, .. }) if function == "extension" => value.operands.remove(0),
        (Some(extension), _) => scalar::cast(value, &extension.storage()),
    }
}

/// A value that is equal and sorts as `value` does, in a type that operators and scans handle best.
pub fn comparable(value: Expression) -> Result<Expression> {
    match Extension::of(&value.data_type) {
        Some(Json) => Err(ErrorKind::TypeMismatch
            .with("values of type json cannot be compared")
            .with_hint("Cast them to jsonb.")),
        Some(Jsonb) => scalar_call("json.sort_key", vec![unwrap(value)]),
        Some(Extension::Char(_) | Extension::Varchar | Extension::Numeric(_)) => Ok(value),
        _ => Ok(unwrap(value)),
    }
}

fn flavour_of(value: &Expression) -> Option<Extension> {
    Extension::of(&value.data_type).filter(|extension| matches!(extension, Json | Jsonb))
}

/// The text of an argument that must have this type, or be a literal.
fn text_of(value: &Expression, flavour: Extension) -> Result<Expression> {
    if !is_untyped(value) && flavour_of(value) != Some(flavour) {
        return Err(ErrorKind::TypeMismatch.with(format!("expected {}", flavour.name())));
    }
    Ok(settled(unwrap(convert(value.clone(), &flavour.data_type())?)))
}

/// New JSON text as a value. It is valid already, but only a cast puts it in the form of `jsonb`.
fn built(text: Expression, flavour: Extension) -> Expression {
    if flavour == Json { wrap(text, Json) } else { scalar::cast(text, &flavour.data_type()) }
}

fn texts(value: &Expression) -> Result<Expression> {
    super::assign(value.clone(), &list_of(TEXT))
}

fn part(value: Expression, step: Expression, flavour: Extension, as_text: bool) -> Result<Expression> {
    let function =
        if flavour == Jsonb && step.data_type.is_integer() { "json.element_or_scalar" } else { "json.get" };
    let found = match keys_of_path(&step) {
        Some(keys) => {
            keys.into_iter().try_fold(value, |object, key| scalar_call(function, vec![object, key]))?
        }
        None => scalar_call(function, vec![value, step])?,
    };
    if as_text { scalar_call("json.text", vec![found]) } else { Ok(wrap(found, flavour)) }
}

/// The steps of a short constant path, if none could be an index. Such keys are all looked for in one pass.
fn keys_of_path(path: &Expression) -> Option<Vec<Expression>> {
    const MAX_KEYS: usize = 8;
    let is_key = |step: &Expression| {
        let text = step.as_literal().and_then(|literal| literal.try_as_str()?);
        text.is_some_and(|text| text.trim_ascii_start().parse::<i64>().is_err())
    };
    let steps = arrays::constant_elements(path).ok()??;
    ((1..=MAX_KEYS).contains(&steps.len()) && steps.iter().all(is_key)).then_some(steps)
}

/// `None` unless the operator is one of JSON's.
pub fn operator(left: &Expression, symbol: &str, right: &Expression) -> Result<Option<Expression>> {
    let is_text = |value: &Expression| strings::is_string(&value.data_type) && !is_untyped(value);
    // A subquery's column of bare nulls is text in PostgreSQL.
    let is_null_column = right.data_type == DataType::Null
        && right.as_literal().is_none()
        && !scalar::is_untyped_parameter(right);
    let is_key = is_text(right) || is_null_column && left.data_type != DataType::Null;
    // No other type has these operators, so a literal before one is `jsonb`.
    let is_implied =
        is_untyped(left) && (matches!(symbol, "?" | "?|" | "?&" | "@?") || symbol == "-" && is_key);
    let Some(flavour) = flavour_of(left).or(flavour_of(right)).or(is_implied.then_some(Jsonb)) else {
        return Ok(None);
    };
    if symbol == "||"
        && (flavour == Json || is_text(left) || is_text(right) || is_array(left) || is_array(right))
    {
        return Ok(None);
    }
    let restated = || {
        let right = &strings::as_text(right.clone());
        let value = text_of(left, flavour)?;
        let has_keys =
            |keys, all| scalar_call("json.has_keys", vec![value.clone(), keys, scalar::boolean(all)]);
        let edited = |function, other| Ok(wrap(scalar_call(function, vec![value.clone(), other])?, Jsonb));
        match (symbol, flavour) {
            ("->" | "->>", _) if !is_array(right) => part(value, right.clone(), flavour, symbol == "->>"),
            ("#>" | "#>>", _) => part(value, texts(right)?, flavour, symbol == "#>>"),
            ("@>", Jsonb) => scalar_call("json.contains", vec![value, text_of(right, Jsonb)?]),
            ("<@", Jsonb) => scalar_call("json.contains", vec![text_of(right, Jsonb)?, value]),
            ("?", Jsonb) => {
                let found = has_keys(texts(&scalar_call("make_array", vec![right.clone()])?)?, false)?;
                Ok(scalar::when(scalar::is_null(right.clone()), scalar::null(&DataType::Boolean), found))
            }
            ("?|" | "?&", Jsonb) => has_keys(texts(right)?, symbol == "?&"),
            ("||", Jsonb) => {
                Ok(built(scalar_call("json.concat", vec![value, text_of(right, Jsonb)?])?, Jsonb))
            }
            ("-", Jsonb) => {
                edited("json.delete", if is_array(right) { texts(right)? } else { right.clone() })
            }
            ("#-", Jsonb) => edited("json.delete_path", texts(right)?),
            ("@?" | "@@", Jsonb) => {
                let arguments = [left.clone(), right.clone(), scalar::text("{}"), scalar::boolean(true)];
                path_call(if symbol == "@?" { "path_exists" } else { "path_match" }, &arguments)
            }
            _ => Err(ErrorKind::TypeMismatch.with("no such operator")),
        }
    };
    restated().map(Some).map_err(|error| match error.kind {
        ErrorKind::TypeMismatch | ErrorKind::UndefinedFunction => operators::undefined(format!(
            "{} {symbol} {}",
            type_name(&left.data_type),
            type_name(&right.data_type)
        )),
        _ => error,
    })
}

fn is_array(value: &Expression) -> bool {
    matches!(value.data_type, DataType::List(_))
}

/// `jsonb_typeof` is `Jsonb` and `typeof`.
fn split_name(name: &str) -> Option<(Extension, &str)> {
    match name {
        "to_json" | "row_to_json" | "array_to_json" => Some((Json, "of")),
        "to_jsonb" => Some((Jsonb, "of")),
        _ => name
            .strip_prefix("json_")
            .map(|rest| (Json, rest))
            .or(name.strip_prefix("jsonb_").map(|rest| (Jsonb, rest))),
    }
}

pub fn is_known(name: &str) -> bool {
    const ACTIONS: &str = "of build_array build_object typeof array_length pretty strip_nulls extract_path set \
        array_elements object_keys each agg object_agg path_exists path_match path_query path_query_array path_query_first";
    split_name(name)
        .is_some_and(|(_, action)| ACTIONS.split(' ').any(|known| known == action.trim_end_matches("_text")))
}

/// `None` unless `name` is one of JSON's scalar functions.
pub fn call(name: &str, arguments: &[Expression]) -> Result<Option<Expression>> {
    let Some((flavour, action)) = split_name(name) else { return Ok(None) };
    let kernel = |arguments: Vec<Expression>| scalar_call(&format!("json.{action}"), arguments);
    let restated = || match (action, arguments) {
        ("of", [_]) | ("build_array" | "build_object", _) => Ok(built(kernel(arguments.to_vec())?, flavour)),
        ("typeof" | "array_length" | "pretty", [value]) => kernel(vec![text_of(value, flavour)?]),
        ("strip_nulls", [value]) => Ok(built(kernel(vec![text_of(value, flavour)?])?, flavour)),
        ("extract_path" | "extract_path_text", [value, steps @ ..]) => {
            let path = texts(&scalar_call("make_array", steps.to_vec())?)?;
            part(text_of(value, flavour)?, path, flavour, action.ends_with("text"))
        }
        ("set", [value, path, new, may_add @ ..]) if flavour == Jsonb && may_add.len() <= 1 => {
            let may_add = may_add.first().cloned().unwrap_or(scalar::boolean(true));
            Ok(wrap(
                kernel(vec![text_of(value, Jsonb)?, texts(path)?, text_of(new, Jsonb)?, may_add])?,
                Jsonb,
            ))
        }
        ("path_exists" | "path_match", _) if flavour == Jsonb => path_call(action, arguments),
        ("path_query_array" | "path_query_first", _) if flavour == Jsonb => {
            Ok(wrap(path_call(action, arguments)?, Jsonb))
        }
        _ => Err(undefined(name, arguments)),
    };
    let restated = restated().map_err(|error| {
        if error.kind == ErrorKind::TypeMismatch { undefined(name, arguments) } else { error }
    });
    restated.map(Some)
}

/// Calls the kernel of one of the `jsonb_path` functions. A path is text, since there is no type `jsonpath`.
fn path_call(action: &str, arguments: &[Expression]) -> Result<Expression> {
    let restated = || match arguments {
        [value, path, options @ ..] if options.len() <= 2 => {
            let variables = text_of(options.first().unwrap_or(&scalar::text("{}")), Jsonb)?;
            let is_silent = options.get(1).cloned().unwrap_or(scalar::boolean(false));
            scalar_call(
                &format!("json.{action}"),
                vec![text_of(value, Jsonb)?, path.clone(), variables, is_silent],
            )
        }
        _ => Err(ErrorKind::TypeMismatch.with("wrong number of arguments")),
    };
    restated().map_err(|error| match error.kind {
        ErrorKind::TypeMismatch | ErrorKind::UndefinedFunction => {
            undefined(&format!("jsonb_{action}"), arguments)
        }
        _ => error,
    })
}

/// The lists whose elements one of JSON's set-returning functions gives. `None` if `name` is not one.
pub fn lists_of(name: &str, arguments: &[Expression]) -> Result<Option<Vec<Expression>>> {
    if name == "jsonb_path_query" {
        let found = path_call("path_query", arguments)?;
        return Ok(Some(vec![scalar::call("extension", vec![found], list_of(Jsonb.data_type()))]));
    }
    let (Some((flavour, action)), [value]) = (split_name(name), arguments) else { return Ok(None) };
    let value = || {
        text_of(value, flavour).map_err(|error| {
            if error.kind == ErrorKind::TypeMismatch { undefined(name, arguments) } else { error }
        })
    };
    let as_text = action.ends_with("_text");
    let parts = |function| -> Result<Expression> {
        let parts = scalar_call(function, vec![value()?, scalar::boolean(as_text)])?;
        Ok(if as_text { parts } else { scalar::call("extension", vec![parts], list_of(flavour.data_type())) })
    };
    Ok(Some(match action.trim_end_matches("_text") {
        "array_elements" => vec![parts("json.elements")?],
        "object_keys" => vec![scalar_call("json.keys", vec![value()?])?],
        "each" => vec![scalar_call("json.keys", vec![value()?])?, parts("json.values")?],
        _ => return Ok(None),
    }))
}

/// The names that a set-returning function gives its columns, if it has any for them.
pub fn column_names(function: &str) -> Option<&'static [&'static str]> {
    match split_name(function)?.1.trim_end_matches("_text") {
        "array_elements" => Some(&["value"]),
        "each" => Some(&["key", "value"]),
        _ => None,
    }
}

/// Restates `json_agg` and `json_object_agg` as `string_agg`. [`finish_aggregate`] adds the brackets.
pub fn aggregate(name: &str, arguments: &[Expression]) -> Result<Option<AggregateCall>> {
    let json = |value: &Expression| -> Result<Expression> {
        Ok(scalar::coalesce(scalar_call("json.of", vec![value.clone()])?, scalar::text("null")))
    };
    let comma = scalar::text(", ");
    let (item, separator) = match (split_name(name), arguments) {
        // An array or a row begins a new line.
        (Some((_, "agg")), [value]) if is_compound(&value.data_type) && !value.is_volatile() => {
            (json(value)?, scalar::when(scalar::is_null(value.clone()), comma, scalar::text(", \n ")))
        }
        (Some((_, "agg")), [value]) => {
            (json(value)?, if is_compound(&value.data_type) { scalar::text(", \n ") } else { comma })
        }
        (Some((_, "object_agg")), [key, value]) => {
            (joined([scalar_call("json.key", vec![key.clone()])?, scalar::text(" : "), json(value)?])?, comma)
        }
        _ => return Ok(None),
    };
    Ok(Some(scalar::aggregate("string_agg", vec![item, separator], TEXT)))
}

/// The result of the aggregate `name`, given that of the call which it was restated as.
pub fn finish_aggregate(name: &str, result: Expression) -> Result<Expression> {
    let (flavour, [open, close]) = match split_name(name) {
        Some((flavour, "agg")) => (flavour, ["[", "]"]),
        Some((flavour, "object_agg")) => (flavour, ["{ ", " }"]),
        _ => return Ok(result),
    };
    Ok(built(joined([scalar::text(open), result, scalar::text(close)])?, flavour))
}

fn joined([first, second, third]: [Expression; 3]) -> Result<Expression> {
    let start = operators::binary(first, BinaryOperator::Concatenate, second)?;
    operators::binary(start, BinaryOperator::Concatenate, third)
}
