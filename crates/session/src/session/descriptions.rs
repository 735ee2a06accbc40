//! Trino's `DESCRIBE INPUT` and `DESCRIBE OUTPUT`, which its drivers send for a prepared statement's metadata.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, RecordBatch, StringViewArray};
use arrow::datatypes::DataType;
use crossdock_protocol::Result;
use crossdock_sql::{Described, trino_result_type};

use crate::outcome::Description;
use crate::rows::Column;

/// Where a column comes from is not known, so its catalog, schema and table are empty.
pub(crate) fn table_of(what: Described, description: Description) -> Result<RecordBatch> {
    let texts = |texts: Vec<String>| Arc::new(StringViewArray::from(texts)) as ArrayRef;
    if what == Described::Input {
        let types = description.parameters.into_iter().map(|data_type| trino_result_type(&data_type.into()));
        let positions = Arc::new(Int64Array::from_iter_values(0..types.len() as i64)) as ArrayRef;
        return Ok(RecordBatch::try_from_iter([("Position", positions), ("Type", texts(types.collect()))])?);
    }
    let columns = description.columns.unwrap_or_default();
    let each = |text: fn(&Column) -> String| texts(columns.iter().map(text).collect());
    let sizes = columns.iter().map(|column| match &column.data_type {
        DataType::Boolean => 1,
        other => other.primitive_width().unwrap_or(0) as i64,
    });
    Ok(RecordBatch::try_from_iter([
        ("Column Name", each(|column| column.name.clone())),
        ("Catalog", each(|_| String::new())),
        ("Schema", each(|_| String::new())),
        ("Table", each(|_| String::new())),
        ("Type", each(|column| trino_result_type(&column.sql_type))),
        ("Type Size", Arc::new(Int64Array::from_iter_values(sizes))),
        ("Aliased", Arc::new(BooleanArray::from(vec![false; columns.len()]))),
    ])?)
}
