//! The columns of a whole build side that pairs read: in [`Records`] if they are integers, and otherwise each by itself.

use arrow::array::new_null_array;
use arrow::buffer::NullBuffer;
use arrow::datatypes::SchemaRef;
use crossdock_batch::{Batch, Column, Integers, concat_nulls, take_nulls};
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use super::held::{Encoding, HeldColumn};
use super::records::Records;
use crate::gather;

pub(super) struct Payload {
    schema: SchemaRef,
    columns: Vec<Stored>,
    records: Records,
}

enum Stored {
    Whole(Column),
    /// Nulls take so little that they stay in the cache by themselves.
    Field {
        field: usize,
        encoding: Encoding,
        nulls: Option<NullBuffer>,
    },
}

pub(super) fn null_columns(schema: &SchemaRef, rows: usize) -> Vec<Column> {
    schema.fields().iter().map(|field| Column::constant(new_null_array(field.data_type(), 1), rows)).collect()
}

impl Payload {
    /// Every column is null until it is stored.
    pub fn new(schema: &SchemaRef, rows: usize) -> Self {
        let columns = null_columns(schema, rows).into_iter().map(Stored::Whole).collect();
        Self { schema: schema.clone(), columns, records: Records::default() }
    }

    pub fn store_whole(&mut self, index: usize, column: Column) {
        self.columns[index] = Stored::Whole(column);
    }

    /// Each of `columns` comes with its index, and has a field in the empty `records`. Call this at most once.
    pub fn store_as_records(
        &mut self,
        columns: Vec<(usize, HeldColumn)>,
        records: Records,
        rows: usize,
        resources: &Resources,
    ) -> Result<()> {
        self.records = records;
        self.records.reserve(rows);
        let mut unwritten = Vec::new();
        for (field, (index, mut column)) in columns.into_iter().enumerate() {
            let (encoding, parts) = column.take_encoded().expect("the column has bounds");
            let nulls = concat_nulls(parts.iter().map(|part| (part.len(), part.nulls().cloned())));
            self.columns[index] = Stored::Field { field, encoding, nulls };
            unwritten.push(parts.into_iter());
        }
        while let Some(batch) = unwritten.iter_mut().map(Iterator::next).collect::<Option<Vec<_>>>() {
            resources.check()?;
            self.records.push(&batch);
        }
        Ok(())
    }

    pub fn gather(&self, columns: &[usize], rows: &[u32]) -> Result<Vec<Column>> {
        let columns = columns.iter().map(|&index| &self.columns[index]);
        let fields = columns.clone().filter_map(|column| match column {
            Stored::Field { field, .. } => Some(*field),
            Stored::Whole(_) => None,
        });
        let mut values = self.records.gather(&fields.collect::<Vec<_>>(), rows).into_iter();
        let gather = |column: &Stored| match column {
            Stored::Whole(column) => gather::encoded(column, rows),
            Stored::Field { encoding, nulls, .. } => {
                let values = values.next().expect("every field was gathered");
                Ok(encoding.column(values.with_nulls(take_nulls(nulls.as_ref(), rows))))
            }
        };
        columns.map(gather).collect()
    }

    /// The given rows, in which all but the `wanted` columns are null.
    pub fn batch<'a>(&self, wanted: impl IntoIterator<Item = &'a usize>, rows: &[u32]) -> Result<Batch> {
        let wanted: Vec<_> = wanted.into_iter().copied().collect();
        let mut columns = null_columns(&self.schema, rows.len());
        wanted.iter().zip(self.gather(&wanted, rows)?).for_each(|(&index, column)| columns[index] = column);
        Ok(Batch::new(&self.schema, columns, rows.len()))
    }

    /// The most that a value of this column takes when it is flat.
    pub fn largest_value_bytes(&self, index: usize) -> usize {
        match &self.columns[index] {
            Stored::Whole(column) => column.largest_row_bytes(),
            Stored::Field { encoding, .. } => {
                encoding.column(Integers::repeated(None, 0)).largest_row_bytes()
            }
        }
    }
}
