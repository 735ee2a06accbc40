//! Keys as byte strings that compare as SQL compares the values.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::compute::{SortOptions, is_null};
use arrow::datatypes::DataType;
use arrow::row::{Row, RowConverter, RowParser, Rows, SortField};
use crossdock_plan::SortKey;
use crossdock_protocol::Result;

use crate::normalize;

/// The bytes depend only on the types, the directions and the values, so those made on different
/// nodes can be compared. There must be at least one key.
#[derive(Debug)]
pub struct KeyEncoder {
    parts: Vec<Part>,
    converter: RowConverter,
}

/// What one field of the bytes is made from.
#[derive(Debug)]
enum Part {
    Value(usize),
    IsNull(usize),
}

impl KeyEncoder {
    /// Byte order is the order of `keys`, which pick from columns of `input_types`.
    pub fn sorting(keys: &[SortKey], input_types: &[DataType]) -> Result<Self> {
        let (mut parts, mut fields) = (Vec::new(), Vec::new());
        for &SortKey { column, descending, mut nulls_first } in keys {
            // A null inside an array or a row is the greatest value, wherever the key puts its own nulls.
            if input_types[column].is_nested() && nulls_first != descending {
                let options = SortOptions { descending: nulls_first, nulls_first };
                parts.push(Part::IsNull(column));
                fields.push(SortField::new_with_options(DataType::Boolean, options));
                nulls_first = descending;
            }
            let options = SortOptions { descending, nulls_first };
            parts.push(Part::Value(column));
            fields.push(SortField::new_with_options(input_types[column].clone(), options));
        }
        Ok(Self { parts, converter: RowConverter::new(fields)? })
    }

    /// Every column is a key. Bytes are equal exactly when no column is distinct.
    pub fn equality(key_types: &[DataType]) -> Result<Self> {
        let key = |column| SortKey { column, descending: false, nulls_first: false };
        Self::sorting(&(0..key_types.len()).map(key).collect::<Vec<_>>(), key_types)
    }

    /// `columns` are all those whose types this encoder was made with, keys or not.
    pub fn encode(&self, columns: &[ArrayRef]) -> Result<Rows> {
        let array = |part: &Part| match *part {
            Part::Value(column) => Ok(normalize(&columns[column])),
            Part::IsNull(column) => is_null(&columns[column]).map(|nulls| Arc::new(nulls) as ArrayRef),
        };
        Ok(self.converter.convert_columns(&self.parts.iter().map(array).collect::<Result<Vec<_>, _>>()?)?)
    }

    /// Makes rows, for [`Self::decode`], of bytes that this encoder gave earlier.
    pub fn parser(&self) -> RowParser {
        self.converter.parser()
    }

    /// One normalised array for each key of an encoder for [`Self::equality`].
    pub fn decode<'a>(&self, rows: impl IntoIterator<Item = Row<'a>>) -> Result<Vec<ArrayRef>> {
        Ok(self.converter.convert_rows(rows)?)
    }
}
