//! Computes columns, a few rows at a time if they are much wider than their input.

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use crossdock_batch::{Batch, BatchStream, Column, flatten_all};
use crossdock_expression::Projection;
use crossdock_plan::{Batches, Expression};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::{Reservation, Resources};

use crate::batch::BATCH_BYTES;
use crate::pipeline::stream;

pub(crate) fn open(
    mut input: BatchStream,
    columns: &[Expression],
    schema: SchemaRef,
    resources: &Resources,
) -> Result<BatchStream> {
    let mut computation = Computation::new(columns, resources)?;
    Ok(stream(move || {
        let Some((rows, columns)) = computation.next(&mut input)? else { return Ok(None) };
        Ok(Some(Batch::new(&schema, columns, rows.rows())))
    }))
}

/// Evaluates expressions over a stream, in slices whose results are no larger than a batch.
///
/// The rows before one that fails are given first, since a limit above may want no more than those.
pub(crate) struct Computation {
    projection: Projection,
    resources: Resources,
    unread: Option<Batch>,
    /// A volatile expression is not tried again after it has failed, or it would be drawn until it passes.
    is_volatile: bool,
    /// Halved when a slice proves too wide or fails, and slowly raised again.
    slice_rows: usize,
    /// Fewer than a batch has if there are very many expressions.
    most_rows: usize,
    /// Held only while the latest result is one row that is larger than a batch.
    large_row: Option<Reservation>,
}

impl Computation {
    pub fn new(expressions: &[Expression], resources: &Resources) -> Result<Self> {
        let (projection, resources) = (Projection::new(expressions)?, resources.clone());
        let computed = expressions.iter().filter(|expression| expression.as_column().is_none()).count();
        let most_rows =
            (2 * BATCH_BYTES).checked_div(size_of::<u128>() * computed).unwrap_or(usize::MAX).max(1);
        Ok(Self {
            projection,
            resources,
            unread: None,
            is_volatile: expressions.iter().any(Expression::is_volatile),
            slice_rows: usize::MAX,
            most_rows,
            large_row: None,
        })
    }

    /// Goes on with other expressions, from the rows that the last ones failed on.
    pub fn retry_with(&mut self, expressions: &[Expression]) -> Result<()> {
        self.projection = Projection::new(expressions)?;
        self.slice_rows = usize::MAX;
        Ok(())
    }

    /// Whether [`Self::next`] failed in an expression, and not in reading its input.
    pub fn has_unread_rows(&self) -> bool {
        self.unread.is_some()
    }

    /// The next few rows of `input`, and the expressions' values for them.
    pub fn next(
        &mut self,
        input: &mut impl Iterator<Item = Result<Batch>>,
    ) -> Result<Option<(Batch, Vec<Column>)>> {
        self.large_row = None;
        let Some(batch) = self.unread.take().map(Ok).or_else(|| input.next()).transpose()? else {
            return Ok(None);
        };
        loop {
            self.resources.check()?;
            let (rows, all_rows) = (batch.rows().min(self.slice_rows).min(self.most_rows), batch.rows());
            let slice = if rows == all_rows { batch.clone() } else { batch.slice(0, rows) };
            let columns = match self.projection.evaluate(&slice, BATCH_BYTES) {
                Err(error) if rows > 1 && (error.kind == ErrorKind::OutOfMemory || !self.is_volatile) => {
                    self.slice_rows = rows / 2;
                    continue;
                }
                Err(error) if error.kind == ErrorKind::OutOfMemory => self.evaluate_large_row(&slice)?,
                outcome => outcome.inspect_err(|_| self.unread = Some(batch.clone()))?,
            };
            self.slice_rows = self.slice_rows.saturating_add(self.slice_rows.div_ceil(16));
            self.unread = (rows < all_rows).then(|| batch.slice(rows, all_rows - rows));
            return Ok(Some((slice, columns)));
        }
    }

    /// [`Self::next`] for an operator that works only on flat columns.
    pub fn next_flat(&mut self, input: &mut Batches) -> Result<Option<(RecordBatch, Vec<ArrayRef>)>> {
        let next = self.next(&mut input.map(|batch| batch.map(Batch::from)))?;
        next.map(|(rows, columns)| Ok((rows.flatten()?, flatten_all(&columns)?))).transpose()
    }

    fn evaluate_large_row(&mut self, row: &Batch) -> Result<Vec<Column>> {
        let memory = self.large_row.insert(self.resources.reservation("an expression"));
        let columns = self.projection.evaluate_large_row(row, memory)?;
        memory.resize(columns.iter().map(Column::flat_bytes).sum())?;
        Ok(columns)
    }
}
