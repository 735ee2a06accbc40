//! Keys as byte strings that compare as SQL compares the values.

use arrow::array::ArrayRef;
use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use arrow::row::{Row, RowConverter, RowParser, Rows, SortField};
use crossdock_plan::SortKey;
use crossdock_protocol::Result;

use crate::normalize;

/// The bytes depend only on the types, the directions and the values, so those made on different
/// nodes can be compared. There must be at least one key.
#[derive(Debug)]
pub struct KeyEncoder {
    columns: Vec<usize>,
    converter: RowConverter,
}

impl KeyEncoder {
    /// Byte order is the order of `keys`, which pick from columns of `input_types`.
    pub fn sorting(keys: &[SortKey], input_types: &[DataType]) -> Result<Self> {
        let fields = keys.iter().map(|key| {
            let options = SortOptions { descending: key.descending, nulls_first: key.nulls_first };
            SortField::new_with_options(input_types[key.column].clone(), options)
        });
        let converter = RowConverter::new(fields.collect())?;
        Ok(Self { columns: keys.iter().map(|key| key.column).collect(), converter })
    }

    /// Every column is a key. Bytes are equal exactly when no column is distinct.
    pub fn equality(key_types: &[DataType]) -> Result<Self> {
        let key = |column| SortKey { column, descending: false, nulls_first: false };
        Self::sorting(&(0..key_types.len()).map(key).collect::<Vec<_>>(), key_types)
    }

    /// `columns` are all those whose types this encoder was made with, keys or not.
    pub fn encode(&self, columns: &[ArrayRef]) -> Result<Rows> {
        Ok(self.converter.convert_columns(&self.keys_of(columns))?)
    }

    /// Makes rows, for [`Self::decode`], of bytes that this encoder gave earlier.
    pub fn parser(&self) -> RowParser {
        self.converter.parser()
    }

    /// One normalised array for each key.
    pub fn decode<'a>(&self, rows: impl IntoIterator<Item = Row<'a>>) -> Result<Vec<ArrayRef>> {
        Ok(self.converter.convert_rows(rows)?)
    }

    fn keys_of(&self, columns: &[ArrayRef]) -> Vec<ArrayRef> {
        self.columns.iter().map(|&column| normalize(&columns[column])).collect()
    }
}
