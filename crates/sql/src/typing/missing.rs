//! Tells a function that PostgreSQL has and we lack, which is refused, from a mistake.

use arrow::datatypes::DataType;
use crossdock_plan::Expression;

const NAMES: &str = "abbrev area array_sample array_shuffle array_to_json bit_count box broadcast center circle convert \
    currval cotd date_add date_subtract diameter erf erfc family get_bit get_byte hashtext height host hostmask \
    inet_merge isclosed isempty isfinite isopen lastval line lower_inc lower_inf lseg masklen min_scale netmask \
    network nextval normalize npoints numnode parse_ident path point polygon querytree radius random_normal \
    row_to_json scale set_bit set_byte set_masklen setseed setval setweight slope strip tand timeofday to_ascii \
    to_json to_jsonb trim_scale unistr upper_inc upper_inf width";
const PREFIXES: [&str; 9] =
    ["enum_", "json_", "jsonb_", "range_", "to_reg", "ts_", "tsvector_", "xml", "xpath"];
const SUFFIXES: [&str; 3] = ["range", "_tsquery", "_tsvector"];

pub fn is_missing(name: &str) -> bool {
    NAMES.split(' ').any(|missing| missing == name)
        || PREFIXES.iter().any(|prefix| name.starts_with(prefix))
        || SUFFIXES.iter().any(|suffix| name.len() > suffix.len() && name.ends_with(suffix))
}

/// The same for one form of a function that we have.
pub fn is_missing_form(name: &str, arguments: &[Expression]) -> bool {
    let has = |wanted: fn(&DataType) -> bool| arguments.iter().any(|argument| wanted(&argument.data_type));
    match name {
        "btrim" | "ltrim" | "rtrim" | "overlay" | "strpos" | "substr" | "substring" | "string_agg" => {
            has(|data_type| *data_type == DataType::BinaryView)
        }
        "sum" | "avg" | "date_trunc" => has(|data_type| matches!(data_type, DataType::Time64(_))),
        "gcd" | "lcm" => has(DataType::is_decimal),
        "array_fill" => arguments.len() == 3,
        "make_timestamptz" => arguments.len() == 7,
        _ => false,
    }
}
