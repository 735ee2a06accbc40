//! Compiled expressions, as the rest of the engine uses them.

use std::slice;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch, new_empty_array};
use crossdock_plan::{Expression, ExpressionKind, batch_of, schema_of};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;

use crate::evaluation::Evaluation;
use crate::kernels::Room;
use crate::program::Program;
use crate::value::Value;

/// What an [`Evaluator`], which has no memory reserved for it, may allocate for growing values.
const UNRESERVED_BYTES: usize = 8 << 20;

/// A larger constant is computed where it is needed, rather than sent with every task.
const FOLDED_BYTES: usize = 64 << 10;

/// Several expressions over the same rows. What they have in common is computed once.
pub struct Projection(Program);

impl Projection {
    pub fn new(expressions: &[Expression]) -> Result<Self> {
        Program::compile(expressions).map(Self)
    }

    /// Functions whose results can far outgrow their arguments, such as `repeat`, share
    /// `room_bytes`. They fail with `OutOfMemory` before allocating more: try fewer rows.
    pub fn evaluate(&self, batch: &RecordBatch, room_bytes: usize) -> Result<Vec<ArrayRef>> {
        let (program, rows) = (&self.0, batch.num_rows());
        if rows == 0 {
            return Ok(program
                .outputs
                .iter()
                .map(|id| new_empty_array(&program.nodes[id.0].data_type))
                .collect());
        }
        let room = Room::new(room_bytes);
        let mut evaluation = Evaluation::new(program, batch.columns(), rows, &room);
        program.outputs.iter().map(|&id| room.broadcast(evaluation.value(id)?, rows)).collect()
    }
}

/// One expression, ready to run. It may be shared between threads.
pub struct Evaluator(Projection);

impl Evaluator {
    pub fn new(expression: &Expression) -> Result<Self> {
        Projection::new(slice::from_ref(expression)).map(Self)
    }

    pub fn evaluate(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        let rows = batch.num_rows();
        match self.0.evaluate(batch, UNRESERVED_BYTES) {
            Ok(mut columns) => Ok(columns.swap_remove(0)),
            Err(error) if error.kind == ErrorKind::OutOfMemory && rows > 1 => {
                let first = self.evaluate(&batch.slice(0, rows / 2))?;
                let second = self.evaluate(&batch.slice(rows / 2, rows - rows / 2))?;
                if first.get_buffer_memory_size() + second.get_buffer_memory_size() > UNRESERVED_BYTES {
                    return Err(error);
                }
                Ok(arrow::compute::concat(&[&first, &second])?)
            }
            Err(error) => Err(error),
        }
    }

    /// Which rows make a predicate true. Never null.
    pub fn select(&self, batch: &RecordBatch) -> Result<BooleanArray> {
        let value = Value::column(self.evaluate(batch)?);
        Ok(BooleanArray::new(value.rows_that_are(true, batch.num_rows()), None))
    }
}

/// Replaces constant parts by their values. A part that fails is left to fail if a row reaches it.
pub fn fold(expression: &Expression) -> Expression {
    let folded = Expression {
        kind: expression.kind.clone(),
        operands: expression.operands.iter().map(fold).collect(),
        data_type: expression.data_type.clone(),
    };
    let varies = matches!(
        folded.kind,
        ExpressionKind::Column(_) | ExpressionKind::Literal(_) | ExpressionKind::Call { volatile: true, .. }
    );
    if varies || folded.operands.iter().any(|operand| operand.as_literal().is_none()) {
        return folded;
    }
    constant_value(&folded).map_or(folded, Expression::literal)
}

fn constant_value(expression: &Expression) -> Result<ScalarValue> {
    let one_row = batch_of(&schema_of([]), Vec::new(), 1)?;
    let columns = Projection::new(slice::from_ref(expression))?.evaluate(&one_row, FOLDED_BYTES)?;
    Ok(ScalarValue::try_from_array(&columns[0], 0)?)
}
