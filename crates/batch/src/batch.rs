//! Columns of one length, and which of their rows count.

use arrow::array::RecordBatch;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::datatypes::SchemaRef;
use crossdock_plan::{Batches, batch_of};
use crossdock_protocol::Result;

use crate::column::Column;
use crate::flags::set_rows;
use crate::take::take_values;

/// A stream of rows, pulled by one thread. Nothing is pulled after an error.
pub type BatchStream = Box<dyn Iterator<Item = Result<Batch>> + Send>;

pub fn flattened(input: BatchStream) -> Batches {
    Box::new(input.map(|batch| batch?.flatten()))
}

pub fn from_flat(input: Batches) -> BatchStream {
    Box::new(input.map(|batch| batch.map(Batch::from)))
}

/// A filter copies no column: it only selects some of the stored rows. Every method that does not say "stored" sees
/// only the selected rows.
#[derive(Clone, Debug)]
pub struct Batch {
    schema: SchemaRef,
    columns: Vec<Column>,
    stored_rows: usize,
    /// Ascending numbers of stored rows. `None` selects them all.
    selection: Option<ScalarBuffer<u32>>,
}

impl From<RecordBatch> for Batch {
    fn from(batch: RecordBatch) -> Self {
        let (schema, arrays, stored_rows) = batch.into_parts();
        Self { schema, columns: arrays.into_iter().map(Column::Flat).collect(), stored_rows, selection: None }
    }
}

impl From<&RecordBatch> for Batch {
    fn from(batch: &RecordBatch) -> Self {
        batch.clone().into()
    }
}

impl Batch {
    /// The row count is explicit because a batch may have no columns, as under `count(*)`.
    pub fn new(schema: &SchemaRef, columns: Vec<Column>, rows: usize) -> Self {
        assert_eq!(columns.len(), schema.fields().len());
        for (column, field) in columns.iter().zip(schema.fields()) {
            assert_eq!(column.len(), rows);
            assert!(
                column.data_type().equals_datatype(field.data_type()),
                "{} is not {field}",
                column.data_type()
            );
        }
        Self { schema: schema.clone(), columns, stored_rows: rows, selection: None }
    }

    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    pub fn rows(&self) -> usize {
        self.selection().map_or(self.stored_rows, <[u32]>::len)
    }

    /// One column's selected rows, in its encoding. With a selection, each call gathers them anew.
    pub fn column(&self, index: usize) -> Result<Column> {
        match self.selection() {
            Some(rows) => self.columns[index].take(rows),
            None => Ok(self.columns[index].clone()),
        }
    }

    pub fn columns(&self) -> Result<Vec<Column>> {
        (0..self.columns.len()).map(|index| self.column(index)).collect()
    }

    /// Ascending numbers of stored rows. `None` selects them all.
    pub fn selection(&self) -> Option<&[u32]> {
        self.selection.as_deref()
    }

    pub fn stored_columns(&self) -> &[Column] {
        &self.columns
    }

    pub fn stored_rows(&self) -> usize {
        self.stored_rows
    }

    /// The same selection of other stored columns.
    pub fn with_stored_columns(&self, schema: &SchemaRef, columns: Vec<Column>) -> Self {
        Self { selection: self.selection.clone(), ..Self::new(schema, columns, self.stored_rows) }
    }

    /// `passed` has one flag for each selected row.
    pub fn filter(&self, passed: &BooleanBuffer) -> Self {
        assert_eq!(passed.len(), self.rows());
        if passed.count_set_bits() == passed.len() {
            return self.clone();
        }
        let rows = match self.selection() {
            Some(selected) => take_values(selected, &set_rows(passed)),
            None => set_rows(passed),
        };
        Self { selection: Some(rows.into()), ..self.clone() }
    }

    pub fn slice(&self, first: usize, rows: usize) -> Self {
        if let Some(selection) = &self.selection {
            return Self { selection: Some(selection.slice(first, rows)), ..self.clone() };
        }
        let columns = self.columns.iter().map(|column| column.slice(first, rows)).collect();
        Self { schema: self.schema.clone(), columns, stored_rows: rows, selection: None }
    }

    pub fn flatten(&self) -> Result<RecordBatch> {
        let arrays = (0..self.columns.len()).map(|index| self.column(index)?.flatten());
        batch_of(&self.schema, arrays.collect::<Result<_>>()?, self.rows())
    }

    /// The sum of the stored columns' [`Column::flat_bytes`], which the selected rows cannot exceed.
    pub fn flat_bytes(&self) -> usize {
        self.columns.iter().map(Column::flat_bytes).sum()
    }

    /// Compares [`Self::flat_bytes`] with a limit, mostly without having to compute it.
    pub fn flat_bytes_are_within(&self, limit_bytes: usize) -> bool {
        self.columns.iter().map(Column::most_flat_bytes).sum::<usize>() <= limit_bytes
            || self.flat_bytes() <= limit_bytes
    }
}
