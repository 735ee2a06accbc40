//! The SQL names of types.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
pub use crossdock_plan::NUMERIC;
use crossdock_plan::{
    Extension, InnerLimit, SqlType, TypeModifier, has_part, map_of, type_name, with_innermost,
};
use crossdock_protocol::{ErrorKind, Result};
use sqlparser::ast::{self, ArrayElemTypeDef, ExactNumberInfo, TimezoneInfo};

use super::{
    INTERVAL, TEXT, TIME, TIMESTAMP, list_of, strings, time_tz, timestamp_with_zone, written_struct,
};
use crate::references::{identifier, name_parts};

fn length(length: &ast::CharacterLength) -> Option<u64> {
    if let ast::CharacterLength::IntegerLength { length, .. } = length { Some(*length) } else { None }
}

fn varchar_length(name: &ast::DataType) -> Option<u64> {
    use ast::DataType::{CharVarying, CharacterVarying, Varchar};
    let (Varchar(written) | CharVarying(written) | CharacterVarying(written)) = name else { return None };
    length(written.as_ref()?)
}

/// The `n` of `char(n)`.
fn char_length(name: &ast::DataType) -> Option<u64> {
    let (ast::DataType::Char(written) | ast::DataType::Character(written)) = name else { return None };
    written.as_ref().map_or(Some(1), length)
}

/// The type that a name declares, with its modifier.
pub fn sql_type(name: &ast::DataType) -> Result<SqlType> {
    use ast::DataType::{Interval, Time, Timestamp};
    let mut data_type = data_type(name)?;
    if let Some(kind) = string_type(name) {
        data_type = with_innermost(&data_type, kind.data_type());
    }
    let modifier = match element_name(name) {
        Timestamp(digits, _) | Time(digits, _) | Interval { precision: digits, .. } => {
            digits.map(|digits| TypeModifier::SecondDigits(digits.min(6) as u8))
        }
        _ if has_part(&data_type, &DataType::is_decimal) => {
            (!has_plain_numeric(name)).then_some(TypeModifier::Scale)
        }
        element => varchar_length(element).or(char_length(element)).map(TypeModifier::Length),
    };
    Ok(SqlType { data_type, modifier })
}

/// The lengths and precisions that a name declares inside its structs and maps.
pub fn inner_limits(name: &ast::DataType) -> Result<Vec<InnerLimit>> {
    let parts: Vec<&ast::DataType> = match element_name(name) {
        ast::DataType::Struct(members, _) => members.iter().map(|member| &member.field_type).collect(),
        ast::DataType::Map(key, value, _) => vec![key, value],
        _ => return Ok(Vec::new()),
    };
    let elements = vec![0; super::arrays::dimensions(&data_type(name)?)];
    let mut limits = Vec::new();
    for (place, part) in parts.into_iter().enumerate() {
        let own = sql_type(part)?.modifier.filter(|modifier| !modifier.holds(None));
        let all = own.map(|limit| (Vec::new(), limit)).into_iter().chain(inner_limits(part)?);
        limits.extend(all.map(|(path, limit)| ([&elements[..], &[place], &path[..]].concat(), limit)));
    }
    Ok(limits)
}

/// The name of an array's elements. Any other name is handed back as it is.
pub fn element_name(name: &ast::DataType) -> &ast::DataType {
    match name {
        ast::DataType::Array(
            ArrayElemTypeDef::SquareBracket(element, _) | ArrayElemTypeDef::Qualified(element, _),
        ) => element_name(element),
        _ => name,
    }
}

/// The name of a type, or of its elements, if it is not one of SQL's keywords.
pub fn internal_type_name(name: &ast::DataType) -> Option<String> {
    let ast::DataType::Custom(custom, _) = element_name(name) else { return None };
    name_parts(custom).pop()
}

/// Whether a name is that of a `numeric` without a scale, or has one in it.
pub fn has_plain_numeric(name: &ast::DataType) -> bool {
    use ast::DataType::{Dec, Decimal, Map, Numeric, Struct};
    match element_name(name) {
        Numeric(digits) | Decimal(digits) | Dec(digits) => *digits == ExactNumberInfo::None,
        Map(key, value, _) => has_plain_numeric(key) || has_plain_numeric(value),
        Struct(members, _) => members.iter().any(|member| has_plain_numeric(&member.field_type)),
        _ => false,
    }
}

/// Which kind of `char` or `varchar` a name stands for, or is an array of. To [`data_type`] they are all text.
pub fn string_type(name: &ast::DataType) -> Option<Extension> {
    use ast::DataType::{CharVarying, CharacterVarying, Custom, Varchar};
    match element_name(name) {
        Varchar(_) | CharVarying(_) | CharacterVarying(_) => Some(Extension::Varchar),
        Custom(name, _) => Extension::labelled(name_parts(name).last()?).filter(|found| found.is_string()),
        other => Some(Extension::Char(Some(char_length(other)?))),
    }
}

/// The type that stands for a SQL type name.
pub fn data_type(name: &ast::DataType) -> Result<DataType> {
    use ast::DataType as Sql;
    let unsupported = || ErrorKind::Unsupported.with(format!("type {name} is not supported"));
    Ok(match name {
        Sql::Bool | Sql::Boolean => DataType::Boolean,
        Sql::TinyInt(_) | Sql::SmallInt(_) | Sql::Int2(_) => DataType::Int16,
        Sql::Int(_) | Sql::Integer(_) | Sql::Int4(_) => DataType::Int32,
        Sql::BigInt(_) | Sql::Int8(_) => DataType::Int64,
        Sql::Real | Sql::Float4 | Sql::Float(ExactNumberInfo::Precision(..=24)) => DataType::Float32,
        Sql::Float(_) | Sql::Float8 | Sql::Double(_) | Sql::DoublePrecision => DataType::Float64,
        Sql::Numeric(digits) | Sql::Decimal(digits) | Sql::Dec(digits) => decimal(digits)?,
        _ if char_length(name).is_some_and(|length| !(1..=SqlType::MAX_LENGTH).contains(&length)) => {
            return Err(ErrorKind::InvalidArgument
                .with(format!("the length of {name} must be from 1 to {}", SqlType::MAX_LENGTH)));
        }
        Sql::Text
        | Sql::String(_)
        | Sql::Varchar(_)
        | Sql::CharacterVarying(_)
        | Sql::CharVarying(_)
        | Sql::Char(_)
        | Sql::Character(_) => TEXT,
        Sql::Bytea | Sql::Blob(_) => DataType::BinaryView,
        Sql::Date => DataType::Date32,
        Sql::Time(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => TIME,
        Sql::Time(..) => time_tz::data_type(),
        Sql::Timestamp(_, TimezoneInfo::WithTimeZone | TimezoneInfo::Tz) => timestamp_with_zone(),
        Sql::Timestamp(..) | Sql::Datetime(_) => TIMESTAMP,
        Sql::Interval { .. } => INTERVAL,
        Sql::Array(
            ArrayElemTypeDef::SquareBracket(element, _)
            | ArrayElemTypeDef::Qualified(element, _)
            | ArrayElemTypeDef::AngleBracket(element),
        ) => list_of(data_type(element)?),
        Sql::JSON => Extension::Json.data_type(),
        Sql::JSONB => Extension::Jsonb.data_type(),
        Sql::Uuid => Extension::Uuid.data_type(),
        Sql::Map(key, value, _) => map_of(data_type(key)?, data_type(value)?),
        Sql::Struct(members, _) => {
            let member = |member: &ast::StructField| {
                let name = member.field_name.as_ref().ok_or_else(unsupported)?;
                Ok((identifier(name), data_type(&member.field_type)?))
            };
            written_struct(members.iter().map(member).collect::<Result<_>>()?)?
        }
        Sql::Custom(custom, modifiers) if modifiers.is_empty() => {
            name_parts(custom).last().and_then(|name| by_internal_name(name)).ok_or_else(unsupported)?
        }
        _ => return Err(unsupported()),
    })
}

/// The names in PostgreSQL's catalog, each of which is also a function that casts.
pub fn by_internal_name(name: &str) -> Option<DataType> {
    Some(match name {
        "text" | "name" | "bpchar" | "varchar" => TEXT,
        "bool" => DataType::Boolean,
        "int2" => DataType::Int16,
        "int4" => DataType::Int32,
        "int8" | "oid" => DataType::Int64,
        "float4" => DataType::Float32,
        "float8" => DataType::Float64,
        "date" => DataType::Date32,
        "timestamptz" => timestamp_with_zone(),
        _ => return Extension::named(name).map(Extension::data_type),
    })
}

/// What `pg_typeof` answers.
pub fn formal_name(data_type: &DataType) -> String {
    match data_type {
        DataType::Null => "text".to_owned(),
        _ if strings::is_char(data_type) => "character".to_owned(),
        _ if strings::kind_of(data_type).is_some() => "character varying".to_owned(),
        DataType::Decimal128(..) => "numeric".to_owned(),

        _ if time_tz::is_time_tz(data_type) => "time with time zone".to_owned(),
        &TIME | &TIMESTAMP => format!("{} without time zone", type_name(data_type)),
        DataType::List(element) => format!("{}[]", formal_name(element.data_type()).trim_end_matches("[]")),
        _ => type_name(data_type),
    }
}

/// Whether a type's values are `text` here, but have a type of their own in PostgreSQL.
pub fn is_alias_of_text(name: &ast::DataType) -> bool {
    name.to_string().to_lowercase().starts_with("name")
}

fn decimal(digits: &ExactNumberInfo) -> Result<DataType> {
    let (precision, scale) = match *digits {
        ExactNumberInfo::None => return Ok(NUMERIC),
        ExactNumberInfo::Precision(precision) => (precision, 0),
        ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
    };
    if !(1..=DECIMAL128_MAX_PRECISION.into()).contains(&precision) || !(0..=precision as i64).contains(&scale)
    {
        return Err(ErrorKind::Unsupported
            .with(format!("type numeric({precision},{scale}) is not supported"))
            .with_hint("The precision may be from 1 to 38, and the scale from 0 to the precision."));
    }
    Ok(DataType::Decimal128(precision as u8, scale as i8))
}
