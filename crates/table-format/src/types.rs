//! Types and single values, between the engine's spelling and Iceberg's.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryViewArray, BooleanArray, PrimitiveArray, StringViewArray, new_null_array,
};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Field, Float32Type, Float64Type, Int32Type,
    Int64Type, Time64MicrosecondType, TimeUnit, TimestampMicrosecondType,
};
use crossdock_expression::{canonical_type, cast, shown};
use crossdock_plan::{Extension, TableColumn, has_part, is_marked_as_uuid};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;
use iceberg::spec::{
    Datum, ListType, Literal, MapType, NestedField, NestedFieldRef, PrimitiveLiteral, PrimitiveType,
    StructType, Type,
};

/// The narrowest Iceberg type that holds every value of `data_type`. Nested fields get ids after `last_id`.
pub(crate) fn to_iceberg(data_type: &DataType, last_id: &mut i32) -> Result<Type> {
    let mut field = |name: &str, part: &Field, required: bool| -> Result<_> {
        *last_id += 1;
        let id = *last_id;
        let stored = match is_marked_as_uuid(part) {
            true => Type::Primitive(PrimitiveType::Uuid),
            false => to_iceberg(part.data_type(), last_id)?,
        };
        Ok(Arc::new(NestedField::new(id, name, stored, required)))
    };
    let unsupported = || {
        ErrorKind::Unsupported
            .with(format!("a table cannot hold values of type {}", crossdock_plan::type_name(data_type)))
    };
    // The canonical type of a list or a struct would lose the marks of its UUIDs.
    let outermost = match data_type {
        DataType::List(element)
        | DataType::LargeList(element)
        | DataType::ListView(element)
        | DataType::LargeListView(element)
        | DataType::FixedSizeList(element, _) => DataType::List(element.clone()),
        DataType::Struct(_) => data_type.clone(),
        _ => canonical_type(data_type),
    };
    Ok(Type::Primitive(match outermost {
        DataType::Boolean => PrimitiveType::Boolean,
        DataType::Int8 | DataType::Int16 | DataType::Int32 | DataType::UInt8 | DataType::UInt16 => {
            PrimitiveType::Int
        }
        DataType::Int64 | DataType::UInt32 => PrimitiveType::Long,
        DataType::UInt64 => PrimitiveType::Decimal { precision: 20, scale: 0 },
        DataType::Float32 => PrimitiveType::Float,
        DataType::Float64 => PrimitiveType::Double,
        DataType::Decimal128(precision, scale) if scale >= 0 => {
            PrimitiveType::Decimal { precision: precision.into(), scale: scale as u32 }
        }
        DataType::Date32 => PrimitiveType::Date,
        DataType::Time64(_) => PrimitiveType::Time,
        DataType::Timestamp(_, None) => PrimitiveType::Timestamp,
        DataType::Timestamp(_, Some(_)) => PrimitiveType::Timestamptz,
        DataType::Utf8View | DataType::Null => PrimitiveType::String,
        DataType::BinaryView => PrimitiveType::Binary,
        DataType::List(element) => {
            return Ok(Type::List(ListType::new(field("element", &element, false)?)));
        }
        DataType::Struct(members) => {
            let members = members.iter().map(|member| field(member.name(), member, false));
            return Ok(Type::Struct(StructType::new(members.collect::<Result<_>>()?)));
        }
        DataType::Map(entries, _) => match entries.data_type() {
            DataType::Struct(pair) if pair.len() == 2 => {
                let key = field("key", &pair[0], true)?;
                return Ok(Type::Map(MapType::new(key, field("value", &pair[1], false)?)));
            }
            _ => return Err(unsupported()),
        },
        _ => return Err(unsupported()),
    }))
}

/// A `timetz` is stored as text, and only a whole column is converted. Other engines would misread its packed form.
pub fn refuse_nested_time_tz(name: &str, stored: &DataType) -> Result<()> {
    if !has_part(stored, &|part| Extension::of(part) == Some(Extension::TimeTz)) {
        return Ok(());
    }
    let message = format!("column \"{name}\": a timetz cannot be stored inside an array, a struct or a map");
    Err(ErrorKind::Unsupported.with(message).with_hint("Cast it to text, or give it a column of its own."))
}

/// The type that a table would give to values that a file stores so.
pub fn table_type(stored: &DataType) -> Result<DataType> {
    from_iceberg(&to_iceberg(stored, &mut 0)?)
}

pub(crate) fn from_iceberg(iceberg: &Type) -> Result<DataType> {
    let field = |name: &str, nested: &NestedField| {
        from_iceberg(&nested.field_type).map(|found| Field::new(name, found, true))
    };
    let unsupported =
        || ErrorKind::Unsupported.with(format!("the Iceberg type {iceberg} cannot be read exactly"));
    Ok(match iceberg {
        Type::Primitive(primitive) => match primitive {
            PrimitiveType::Boolean => DataType::Boolean,
            PrimitiveType::Int => DataType::Int32,
            PrimitiveType::Long => DataType::Int64,
            PrimitiveType::Float => DataType::Float32,
            PrimitiveType::Double => DataType::Float64,
            &PrimitiveType::Decimal { precision: precision @ 1..=38, scale } if scale <= precision => {
                DataType::Decimal128(precision as u8, scale as i8)
            }
            PrimitiveType::Date => DataType::Date32,
            PrimitiveType::Time => DataType::Time64(TimeUnit::Microsecond),
            PrimitiveType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            PrimitiveType::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
            PrimitiveType::String => DataType::Utf8View,
            PrimitiveType::Uuid | PrimitiveType::Fixed(_) | PrimitiveType::Binary => DataType::BinaryView,
            _ => return Err(unsupported()),
        },
        Type::List(list) => {
            DataType::List(Arc::new(field(Field::LIST_FIELD_DEFAULT_NAME, &list.element_field)?))
        }
        Type::Struct(members) => DataType::Struct(
            members.fields().iter().map(|member| field(&member.name, member)).collect::<Result<_>>()?,
        ),
        Type::Map(map) => {
            let pair =
                vec![field("key", &map.key_field)?.with_nullable(false), field("value", &map.value_field)?];
            DataType::Map(Arc::new(Field::new_struct("entries", pair, false)), false)
        }
        _ => return Err(unsupported()),
    })
}

/// Iceberg's binary form of one value.
pub(crate) fn encode_value(value: &ScalarValue) -> Option<Vec<u8>> {
    Some(match value {
        ScalarValue::Boolean(value) => vec![u8::from((*value)?)],
        ScalarValue::Int32(value) | ScalarValue::Date32(value) => (*value)?.to_le_bytes().into(),
        ScalarValue::Int64(value)
        | ScalarValue::Time64Microsecond(value)
        | ScalarValue::TimestampMicrosecond(value, _) => (*value)?.to_le_bytes().into(),
        ScalarValue::Float32(value) => (*value)?.to_le_bytes().into(),
        ScalarValue::Float64(value) => (*value)?.to_le_bytes().into(),
        ScalarValue::Decimal128(value, ..) => (*value)?.to_be_bytes().into(),
        ScalarValue::Utf8View(value) => value.as_ref()?.as_bytes().into(),
        ScalarValue::BinaryView(value) => value.clone()?,
        _ => return None,
    })
}

/// A column's default value.
pub(crate) fn from_literal(value: &Literal, data_type: &DataType) -> Result<ScalarValue> {
    let unsupported = || ErrorKind::Unsupported.with(format!("the default value {value:?} cannot be read"));
    let encoded = match value.as_primitive_literal().ok_or_else(unsupported)? {
        PrimitiveLiteral::Boolean(value) => vec![u8::from(value)],
        PrimitiveLiteral::Int(value) => value.to_le_bytes().into(),
        PrimitiveLiteral::Long(value) => value.to_le_bytes().into(),
        PrimitiveLiteral::Float(value) => value.to_le_bytes().into(),
        PrimitiveLiteral::Double(value) => value.to_le_bytes().into(),
        PrimitiveLiteral::String(value) => value.into_bytes(),
        PrimitiveLiteral::Binary(value) => value,
        PrimitiveLiteral::Int128(value) => value.to_be_bytes().into(),
        PrimitiveLiteral::UInt128(value) => value.to_be_bytes().into(),
        PrimitiveLiteral::AboveMax | PrimitiveLiteral::BelowMin => return Err(unsupported()),
    };
    let decoded =
        ScalarValue::try_from_array(&decode_values([Some(&encoded[..])].into_iter(), data_type), 0)?;
    if decoded.is_null() { Err(unsupported()) } else { Ok(decoded) }
}

pub(crate) fn sql_literal(value: &Literal, column: &TableColumn) -> Result<String> {
    let mut value = from_literal(value, &column.data_type)?.to_array()?;
    if column.extension() == Some(Extension::Uuid) {
        value = cast(&value, &column.input_type())?;
    }
    let text = shown(&value)?;
    Ok(format!("'{}'", text.value(0).replace('\'', "''")))
}

pub(crate) fn to_datum(value: &ScalarValue, iceberg: &Type) -> Option<Datum> {
    Datum::try_from_bytes(&encode_value(value)?, iceberg.as_primitive_type()?.clone()).ok()
}

/// Values in Iceberg's binary form, which may be that of a narrower type. What does not parse is null.
pub(crate) fn decode_values<'a>(
    values: impl ExactSizeIterator<Item = Option<&'a [u8]>>,
    data_type: &DataType,
) -> ArrayRef {
    fn primitives<'a, T: ArrowPrimitiveType>(
        values: impl Iterator<Item = Option<&'a [u8]>>,
        data_type: &DataType,
        decode: impl Fn(&[u8]) -> Option<T::Native>,
    ) -> ArrayRef {
        Arc::new(
            values
                .map(|bytes| decode(bytes?))
                .collect::<PrimitiveArray<T>>()
                .with_data_type(data_type.clone()),
        )
    }
    let compact = |strings: ArrayRef| crossdock_datafile::with_compact_strings(&strings);
    let int = |bytes: &[u8]| bytes.try_into().ok().map(i32::from_le_bytes);
    let long = |bytes: &[u8]| bytes.try_into().ok().map(i64::from_le_bytes);
    let float = |bytes: &[u8]| bytes.try_into().ok().map(f32::from_le_bytes);
    let double = |bytes: &[u8]| bytes.try_into().ok().map(f64::from_le_bytes).or(float(bytes).map(f64::from));
    let decimal = |bytes: &[u8]| {
        let (first, rest) = bytes.split_first().filter(|_| bytes.len() <= 16)?;
        Some(rest.iter().fold(i128::from(*first as i8), |value, &byte| value << 8 | i128::from(byte)))
    };
    match data_type {
        DataType::Boolean => {
            Arc::new(values.map(|bytes| Some(*bytes?.first()? != 0)).collect::<BooleanArray>())
        }
        DataType::Int32 => primitives::<Int32Type>(values, data_type, int),
        DataType::Date32 => primitives::<Date32Type>(values, data_type, int),
        DataType::Int64 => {
            primitives::<Int64Type>(values, data_type, |bytes| long(bytes).or(int(bytes).map(i64::from)))
        }
        DataType::Time64(_) => primitives::<Time64MicrosecondType>(values, data_type, long),
        DataType::Timestamp(..) => primitives::<TimestampMicrosecondType>(values, data_type, long),
        DataType::Float32 => primitives::<Float32Type>(values, data_type, float),
        DataType::Float64 => primitives::<Float64Type>(values, data_type, double),
        DataType::Decimal128(..) => primitives::<Decimal128Type>(values, data_type, decimal),
        DataType::Utf8View => {
            compact(Arc::new(values.map(|bytes| str::from_utf8(bytes?).ok()).collect::<StringViewArray>()))
        }
        DataType::BinaryView => compact(Arc::new(values.collect::<BinaryViewArray>())),
        _ => new_null_array(data_type, values.len()),
    }
}

pub(crate) fn children_of(field: &NestedField) -> Vec<&NestedFieldRef> {
    match &*field.field_type {
        Type::Struct(members) => members.fields().iter().collect(),
        Type::List(list) => vec![&list.element_field],
        Type::Map(map) => vec![&map.key_field, &map.value_field],
        _ => Vec::new(),
    }
}
