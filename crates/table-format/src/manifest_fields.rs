//! The Avro schemas of the manifests that we write.

use std::collections::HashSet;

use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{FormatVersion, PrimitiveType, Type};
use serde_json::{Value, json};

use crate::errors::refused;

/// The fields by which we describe a file. `partition` is the Avro type of its partition.
pub(crate) fn file_fields(format: FormatVersion, partition: Value) -> Vec<Value> {
    vec![
        match format {
            FormatVersion::V1 => field("block_size_in_bytes", 105, json!("long")),
            _ => field("content", 134, json!("int")),
        },
        field("file_path", 100, json!("string")),
        field("file_format", 101, json!("string")),
        field("partition", 102, partition),
        field("record_count", 103, json!("long")),
        field("file_size_in_bytes", 104, json!("long")),
        map("column_sizes", 108, 117, "long"),
        map("value_counts", 109, 119, "long"),
        map("null_value_counts", 110, 121, "long"),
        map("nan_value_counts", 137, 138, "long"),
        map("lower_bounds", 125, 126, "bytes"),
        map("upper_bounds", 128, 129, "bytes"),
    ]
}

pub(crate) fn field(name: &str, id: i32, kind: Value) -> Value {
    json!({"name": name, "type": kind, "field-id": id})
}

pub(crate) fn optional(name: &str, id: i32, kind: Value) -> Value {
    json!({"name": name, "type": ["null", kind], "default": null, "field-id": id})
}

/// Iceberg writes a map by field id as an array of pairs. The value's id follows the key's.
fn map(name: &str, id: i32, key_id: i32, value: &str) -> Value {
    let fields = [field("key", key_id, json!("int")), field("value", key_id + 1, json!(value))];
    let pair = json!({"type": "record", "name": format!("k{key_id}_v{}", key_id + 1), "fields": fields});
    optional(name, id, json!({"type": "array", "items": pair, "logicalType": "map"}))
}

/// Avro lets a name be defined only once, so each fixed type is named after its field's `id`.
pub(crate) fn avro_type(kind: &Type, id: i32) -> Result<Value> {
    let fixed = |size: u64| json!({"type": "fixed", "name": format!("fixed_{id}"), "size": size});
    let timestamp = |has_zone: bool| json!({"type": "long", "logicalType": "timestamp-micros", "adjust-to-utc": has_zone});
    Ok(match kind.as_primitive_type() {
        Some(PrimitiveType::Boolean) => json!("boolean"),
        Some(PrimitiveType::Int) => json!("int"),
        Some(PrimitiveType::Long) => json!("long"),
        Some(PrimitiveType::Float) => json!("float"),
        Some(PrimitiveType::Double) => json!("double"),
        Some(PrimitiveType::String) => json!("string"),
        Some(PrimitiveType::Binary) => json!("bytes"),
        Some(PrimitiveType::Date) => json!({"type": "int", "logicalType": "date"}),
        Some(PrimitiveType::Time) => json!({"type": "long", "logicalType": "time-micros"}),
        Some(PrimitiveType::Timestamp) => timestamp(false),
        Some(PrimitiveType::Timestamptz) => timestamp(true),
        Some(&PrimitiveType::Fixed(size)) => fixed(size),
        Some(PrimitiveType::Uuid) => {
            let mut uuid = fixed(16);
            uuid["logicalType"] = "uuid".into();
            uuid
        }
        Some(&PrimitiveType::Decimal { precision, scale }) => {
            let mut decimal = fixed(Type::decimal_required_bytes(precision).map_err(refused)?.into());
            decimal["logicalType"] = "decimal".into();
            decimal["precision"] = precision.into();
            decimal["scale"] = scale.into();
            decimal
        }
        _ => return Err(ErrorKind::Unsupported.with(format!("a partition of type {kind} cannot be written"))),
    })
}

/// Avro's names have only letters, digits and underscores. Other characters are spelled as Iceberg's own
/// writers spell them.
pub(crate) fn avro_name(name: &str) -> String {
    let spelled = name.char_indices().map(|(place, letter)| match letter {
        '0'..='9' if place == 0 => format!("_{letter}"),
        _ if letter.is_ascii_alphanumeric() || letter == '_' => letter.to_string(),
        _ => format!("_x{:X}", u32::from(letter)),
    });
    spelled.collect()
}

/// Readers find the fields by their ids, so any distinct names will do.
pub(crate) fn name_for_avro(fields: &mut [Value]) {
    let mut taken = HashSet::new();
    for field in fields {
        let Some(Value::String(name)) = field.get_mut("name") else { continue };
        *name = avro_name(name);
        while !taken.insert(name.clone()) {
            name.push('_');
        }
    }
}
