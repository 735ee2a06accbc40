//! Turns lists into rows. A row whose lists are all null or empty gives none.

use arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch, UInt32Array};
use arrow::datatypes::SchemaRef;
use crossdock_expression::take;
use crossdock_plan::{BATCH_ROWS, Batches, batch_of};
use crossdock_protocol::{ErrorKind, Result};

use crate::batch::{BATCH_BYTES, column_bytes};
use crate::pipeline::stream;

pub(crate) fn open(mut input: Batches, lists: &[usize], schema: SchemaRef) -> Result<Batches> {
    let lists = lists.to_vec();
    let mut cursor: Option<Cursor> = None;
    Ok(stream(move || {
        let cursor = match &mut cursor {
            Some(cursor) if cursor.row < cursor.batch.num_rows() => cursor,
            finished => {
                let Some(batch) = input.next().transpose()? else { return Ok(None) };
                finished.insert(Cursor::new(batch, &lists)?)
            }
        };
        let positions = cursor.advance();
        batch_of(&schema, cursor.columns_at(&positions)?, positions.len()).map(Some)
    }))
}

struct Cursor {
    batch: RecordBatch,
    /// For each column, its lists if it is being unnested.
    lists: Vec<Option<ListArray>>,
    row: usize,
    element: usize,
}

impl Cursor {
    fn new(batch: RecordBatch, columns: &[usize]) -> Result<Self> {
        let mut lists = vec![None; batch.num_columns()];
        for &column in columns {
            let list = batch.column(column).as_list_opt();
            lists[column] =
                Some(list.ok_or_else(|| ErrorKind::Internal.with("only lists can be unnested"))?.clone());
        }
        Ok(Self { batch, lists, row: 0, element: 0 })
    }

    /// The rows and elements of the next batch, which is short if it repeats wide values.
    fn advance(&mut self) -> Vec<(usize, usize)> {
        let (mut positions, mut bytes) = (Vec::new(), 0);
        while self.row < self.batch.num_rows() && positions.len() < BATCH_ROWS && bytes < BATCH_BYTES {
            let longest = self.lists.iter().flatten().map(|lists| length(lists, self.row)).max().unwrap_or(0);
            let row_bytes = if longest > 1 { self.repeated_bytes() } else { 0 };
            let room = (BATCH_BYTES - bytes).div_ceil(row_bytes.max(1)).min(BATCH_ROWS - positions.len());
            let end = longest.min(self.element + room);
            positions.extend((self.element..end).map(|element| (self.row, element)));
            bytes += (end - self.element) * row_bytes;
            (self.row, self.element) = if end == longest { (self.row + 1, 0) } else { (self.row, end) };
        }
        positions
    }

    fn repeated_bytes(&self) -> usize {
        let repeated = self.batch.columns().iter().zip(&self.lists).filter(|(_, lists)| lists.is_none());
        let bytes = |(column, _): (&ArrayRef, _)| {
            column.data_type().primitive_width().unwrap_or_else(|| column_bytes(&column.slice(self.row, 1)))
        };
        repeated.map(bytes).sum()
    }

    fn columns_at(&self, positions: &[(usize, usize)]) -> Result<Vec<ArrayRef>> {
        let rows: UInt32Array = positions.iter().map(|&(row, _)| row as u32).collect();
        let column = |(column, lists): (&ArrayRef, &Option<ListArray>)| {
            let Some(lists) = lists else { return take(column, &rows) };
            let index = |&(row, element): &(usize, usize)| {
                (element < length(lists, row)).then(|| lists.offsets()[row] as u32 + element as u32)
            };
            take(lists.values(), &positions.iter().map(index).collect::<UInt32Array>())
        };
        Ok(self.batch.columns().iter().zip(&self.lists).map(column).collect::<Result<_, _>>()?)
    }
}

fn length(lists: &ListArray, row: usize) -> usize {
    if lists.is_valid(row) { lists.value_length(row) as usize } else { 0 }
}
