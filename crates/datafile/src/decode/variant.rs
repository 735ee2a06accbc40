//! Reads Parquet's variants, shredded or not, as the text of JSON.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewArray};
use arrow::datatypes::DataType;
use crossdock_expression::cast;
use crossdock_plan::{Extension, TableColumn};
use crossdock_protocol::{ErrorKind, Result};
use parquet_variant_compute::{VariantArray, unshred_variant, variant_to_json};

/// Whether `column` is to be decoded from a variant. Not every writer marks one, so it is known by its members.
pub(crate) fn is_read_from(stored: &DataType, column: &TableColumn) -> bool {
    let DataType::Struct(members) = stored else { return false };
    members.find("metadata").is_some()
        && Extension::of(&column.input_type()) == Some(Extension::Jsonb)
        && members.iter().all(|member| ["metadata", "value", "typed_value"].contains(&member.name().as_str()))
}

pub(super) fn as_json(stored: &ArrayRef, column: &TableColumn) -> Result<ArrayRef> {
    let convert = || variant_to_json(&unshred_variant(&VariantArray::try_new(stored)?)?.into());
    let damaged = |reason: String| {
        ErrorKind::BadFile
            .with(format!("column \"{}\" holds a variant that cannot be read: {reason}", column.name))
    };
    // The crate panics on some values that make no sense.
    let texts = catch_unwind(AssertUnwindSafe(convert)).map_err(|_| damaged("it is damaged".into()))?;
    let texts = StringViewArray::from(&texts.map_err(|error| damaged(error.to_string()))?);
    cast(&(Arc::new(texts) as ArrayRef), &column.data_type)
}
