//! Trino's types that only its functions can look into. A value is a struct whose one member is named for its type.

use arrow::datatypes::{DataType, Field};

use crate::typing::list_of;

/// A geometry is a point's two coordinates, and a tile is its column, its row and its zoom level.
pub fn named(name: &str) -> Option<DataType> {
    let content = match name {
        "ipaddress" => DataType::BinaryView,
        "geometry" | "sphericalgeography" => list_of(DataType::Float64),
        "bingtile" => list_of(DataType::Int32),
        _ => return None,
    };
    Some(DataType::Struct([Field::new(format!("${name}"), content, true)].into_iter().collect()))
}

/// The name of the type, and its member.
pub fn parts(data_type: &DataType) -> Option<(&str, &Field)> {
    let DataType::Struct(members) = data_type else { return None };
    let name = members.first()?.name().strip_prefix('$')?;
    (named(name)? == *data_type).then(|| (name, &*members[0]))
}

pub fn is_in(data_type: &DataType) -> bool {
    crossdock_plan::has_part(data_type, &|part| parts(part).is_some())
}
