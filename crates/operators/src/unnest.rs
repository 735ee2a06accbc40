//! Turns lists into rows. A row whose lists are all null or empty gives none.
//!
//! A series arrives as its first part. Each later part is made only when the one before has been used up, so a
//! series need not fit in memory, and a limit can end it.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int64Array, ListArray, RecordBatch, UInt32Array, new_null_array,
};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::error::ArrowError;
use crossdock_batch::{Batch, BatchStream, Column, Entries};
use crossdock_expression::{Evaluator, SERIES_PART, SERIES_PART_VALUES, take};
use crossdock_plan::{BATCH_ROWS, Batches, Expression, ExpressionKind, SeriesColumns, batch_of, schema_of};
use crossdock_protocol::{ErrorKind, Result};

use crate::batch::{BATCH_BYTES, bytes_of_each_row};
use crate::pipeline::stream;

pub(crate) fn open(
    mut input: Batches,
    lists: &[usize],
    series: &[SeriesColumns],
    ordinal: Option<usize>,
    schema: SchemaRef,
) -> Result<BatchStream> {
    let (lists, series) = (lists.to_vec(), series.to_vec());
    // The cursor of a batch, and above it perhaps that of the next part of one of its rows.
    let mut cursors: Vec<Cursor> = Vec::new();
    Ok(stream(move || {
        let mut cursor = match cursors.pop() {
            Some(cursor) => cursor,
            None => {
                let Some(batch) = input.next().transpose()? else { return Ok(None) };
                Cursor::new(batch, &lists, &series, 0)?
            }
        };
        let (runs, unfinished_row) = cursor.advance();
        let count = runs.iter().map(|run| run.elements.len()).sum();
        let mut columns = cursor.columns_at(&runs, count)?;
        if let Some(ordinal) = ordinal {
            let places = runs
                .iter()
                .flat_map(|run| run.elements.clone())
                .map(|element| (cursor.earlier + element + 1) as i64);
            columns[ordinal] = Column::Flat(Arc::new(Int64Array::from(places.collect::<Vec<_>>())));
        }
        let next_part = match unfinished_row {
            Some(row) => Some(Cursor::new(
                cursor.next_part(row)?,
                &lists,
                &series,
                cursor.earlier + SERIES_PART_VALUES,
            )?),
            None => None,
        };
        if cursor.row < cursor.batch.num_rows() {
            cursors.push(cursor);
        }
        cursors.extend(next_part);
        Ok(Some(Batch::new(&schema, columns, count)))
    }))
}

struct Cursor {
    batch: RecordBatch,
    /// For each column, its lists if it is being unnested.
    lists: Vec<Option<Lists>>,
    series: Vec<SeriesColumns>,
    /// For each row, the size of the values that are repeated for its elements.
    repeated_bytes: Vec<usize>,
    /// How many elements the earlier parts of the row had.
    earlier: usize,
    row: usize,
    element: usize,
}

/// Some elements of one row. There is at least one.
struct Run {
    row: usize,
    elements: Range<usize>,
}

#[derive(Clone)]
struct Lists {
    array: ListArray,
    /// The elements that were given beside earlier parts of a series.
    skipped: usize,
}

impl Lists {
    fn length(&self, row: usize) -> usize {
        let length = if self.array.is_valid(row) { self.array.value_length(row) as usize } else { 0 };
        length.saturating_sub(self.skipped)
    }

    fn index(&self, row: usize, element: usize) -> Option<u32> {
        (element < self.length(row))
            .then(|| self.array.offsets()[row] as u32 + (self.skipped + element) as u32)
    }

    /// The elements of whole rows usually lie together, and are not copied then.
    fn elements_at(&self, runs: &[Run], count: usize) -> Result<ArrayRef, ArrowError> {
        let first = runs.first().and_then(|run| self.index(run.row, run.elements.start));
        let end_if_next = |next: u32, run: &Run| {
            let last = self.index(run.row, run.elements.end - 1)?;
            (last + 1 == next + run.elements.len() as u32).then_some(last + 1)
        };
        if let Some(first) = first.filter(|&first| runs.iter().try_fold(first, end_if_next).is_some()) {
            return Ok(self.array.values().slice(first as usize, count));
        }
        let indices =
            runs.iter().flat_map(|run| run.elements.clone().map(|element| self.index(run.row, element)));
        take(self.array.values(), &indices.collect::<UInt32Array>())
    }
}

impl Cursor {
    fn new(batch: RecordBatch, columns: &[usize], series: &[SeriesColumns], earlier: usize) -> Result<Self> {
        let mut lists = vec![None; batch.num_columns()];
        for &column in columns {
            let array = batch.column(column).as_list_opt().cloned();
            let array = array.ok_or_else(|| ErrorKind::Internal.with("only lists can be unnested"))?;
            let skipped = if series.iter().any(|series| series.list == column) { 0 } else { earlier };
            lists[column] = Some(Lists { array, skipped });
        }
        let repeated: Vec<_> = (0..lists.len()).filter(|&column| lists[column].is_none()).collect();
        let repeated_bytes = bytes_of_each_row(&batch.project(&repeated)?);
        Ok(Self { batch, lists, series: series.to_vec(), repeated_bytes, earlier, row: 0, element: 0 })
    }

    /// The rows and elements of the next batch, which is short if it repeats wide values. If its last row is
    /// to be continued by another part, that row is returned too.
    fn advance(&mut self) -> (Vec<Run>, Option<usize>) {
        let mut runs = Vec::new();
        let mut count = 0;
        let mut bytes = 0;
        while self.row < self.batch.num_rows() && count < BATCH_ROWS && bytes < BATCH_BYTES {
            let row = self.row;
            let goes_on = self.series.iter().any(|series| self.next_start(series, row).is_some());
            let longest = match goes_on {
                true => SERIES_PART_VALUES,
                false => self.lists.iter().flatten().map(|lists| lists.length(row)).max().unwrap_or(0),
            };
            let row_bytes = if longest > 1 { self.repeated_bytes[row] } else { 0 };
            let mut end = longest.min(self.element + BATCH_ROWS - count);
            if (end - self.element) * row_bytes > BATCH_BYTES - bytes {
                end = self.element + (BATCH_BYTES - bytes).div_ceil(row_bytes);
            }
            if end > self.element {
                runs.push(Run { row, elements: self.element..end });
            }
            count += end - self.element;
            bytes += (end - self.element) * row_bytes;
            (self.row, self.element) = if end == longest { (row + 1, 0) } else { (row, end) };
            if goes_on && end == longest {
                return (runs, Some(row));
            }
        }
        (runs, None)
    }

    fn next_start(&self, series: &SeriesColumns, row: usize) -> Option<ArrayRef> {
        let lists = self.lists[series.list].as_ref()?;
        Some(lists.array.values().slice(lists.index(row, SERIES_PART_VALUES)? as usize, 1))
    }

    /// That row alone, with the next part of each series, or null for one that has ended.
    fn next_part(&self, row: usize) -> Result<RecordBatch> {
        let mut columns = self.batch.slice(row, 1).columns().to_vec();
        for series in &self.series {
            let data_type = columns[series.list].data_type().clone();
            let Some(start) = self.next_start(series, row) else {
                columns[series.list] = new_null_array(&data_type, 1);
                continue;
            };
            let arguments = [start, columns[series.stop].clone(), columns[series.step].clone()];
            let types = arguments.each_ref().map(|argument| argument.data_type().clone());
            let part = Expression {
                kind: ExpressionKind::Call { function: SERIES_PART.to_owned(), volatile: false },
                operands: types
                    .iter()
                    .enumerate()
                    .map(|(index, of)| Expression::column(index, of.clone()))
                    .collect(),
                data_type,
            };
            let arguments = batch_of(&schema_of(types), arguments.into(), 1)?;
            columns[series.list] = Evaluator::new(&part)?.evaluate(&arguments)?;
        }
        batch_of(self.batch.schema_ref(), columns, 1)
    }

    /// A repeated string or struct is dictionary-encoded, so that what is computed from it is computed once for its row.
    fn columns_at(&self, runs: &[Run], count: usize) -> Result<Vec<Column>> {
        let first = runs.first().map_or(0, |run| run.row);
        let spanned = runs.last().map_or(0, |run| run.row + 1 - first);
        let mut owners = Vec::with_capacity(count);
        runs.iter()
            .for_each(|run| owners.extend(std::iter::repeat_n((run.row - first) as u32, run.elements.len())));
        let column = |(column, lists): (&ArrayRef, &Option<Lists>)| {
            if let Some(lists) = lists {
                return Ok(lists.elements_at(runs, count)?.into());
            }
            let values = Column::Flat(column.slice(first, spanned));
            let may_be_encoded = matches!(column.data_type(), DataType::Utf8View | DataType::Struct(_));
            match may_be_encoded && count > 2 * spanned {
                true => Ok(Column::dictionary(Entries::new(values), owners.clone().into(), None)),
                false => values.take(&owners),
            }
        };
        self.batch.columns().iter().zip(&self.lists).map(column).collect()
    }
}
