//! Compiled expressions, as the rest of the engine uses them.

use std::slice;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, new_empty_array};
use arrow::buffer::BooleanBuffer;
use crossdock_batch::{Batch, Column};
use crossdock_plan::{Expression, ExpressionKind, schema_of};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::{Reservation, Resources};
use datafusion_common::ScalarValue;

use crate::evaluation::{Evaluation, Memory};
use crate::kernels::text::variable_bytes;
use crate::kernels::{Room, UNRESERVED_BYTES};
use crate::program::{NodeId, Operation, Program};
use crate::value::Value;

/// What one row may allocate where there is no share to reserve from: a statement's constants, and rows that a client sends.
const LONE_ROW_BYTES: usize = 64 << 20;

/// A value is copied on its way out of a function, and again by whoever sends or stores it.
const COPIES_OF_A_VALUE: usize = 3;

/// A larger constant is computed where it is needed, rather than sent with every task.
const FOLDED_BYTES: usize = 64 << 10;

/// Several expressions over the same rows. What they have in common is computed once.
pub struct Projection {
    program: Program,
    memory: Memory,
}

impl Projection {
    pub fn new(expressions: &[Expression]) -> Result<Self> {
        Ok(Self { program: Program::compile(expressions)?, memory: Memory::default() })
    }

    /// Functions whose results can far outgrow their arguments, such as `repeat`, share
    /// `room_bytes`. They fail with `OutOfMemory` before allocating more: try fewer rows.
    pub fn evaluate(&self, batch: &Batch, room_bytes: usize) -> Result<Vec<Column>> {
        let program = &self.program;
        let rows = batch.rows();
        if rows == 0 {
            return Ok(program
                .outputs
                .iter()
                .map(|id| new_empty_array(&program.nodes[id.0].data_type).into())
                .collect());
        }
        let room = Room::new(room_bytes);

        let mut evaluation = Evaluation::new(program, &self.memory, batch, &room);
        let mut is_given = vec![false; program.nodes.len()];
        // Results may share their bytes, as when many a `CASE` picks one long text, but whoever stores them copies each.
        // So all but the largest must fit here. An input column is free the first time.
        let copies = Room::new(room_bytes.max(UNRESERVED_BYTES));
        let mut largest_bytes = 0;
        let output = |&id: &NodeId| {
            let value = evaluation.value(id)?;
            let is_repeated = std::mem::replace(&mut is_given[id.0], true);
            if is_repeated || !matches!(program.nodes[id.0].operation, Operation::Column(_)) {
                let bytes = match &value {
                    Column::Flat(_) | Column::Constant(_) => variable_bytes(&Value::of(&value)?, 1),
                    encoded if encoded.data_type().is_primitive() => 0,
                    encoded => encoded.flat_bytes().saturating_sub(rows * size_of::<u128>()),
                };
                copies.take(bytes.min(largest_bytes), "a row of long values")?;
                largest_bytes = largest_bytes.max(bytes);
            }
            room.take_for_repeating(&value, rows)?;
            Ok(value)
        };
        program.outputs.iter().map(output).collect()
    }

    /// For one row that needs more room than a whole batch is given. It may have whatever `memory` can.
    pub fn evaluate_large_row(&self, row: &Batch, memory: &Reservation) -> Result<Vec<Column>> {
        self.evaluate(row, memory.most() / COPIES_OF_A_VALUE)
    }
}

/// One expression, ready to run. It may be shared between threads.
pub struct Evaluator {
    projection: Projection,
    resources: Option<Resources>,
}

impl Evaluator {
    pub fn new(expression: &Expression) -> Result<Self> {
        Ok(Self { projection: Projection::new(slice::from_ref(expression))?, resources: None })
    }

    /// A row that needs much memory may then use what is free of the task's share.
    pub fn with_resources(self, resources: &Resources) -> Self {
        Self { resources: Some(resources.clone()), ..self }
    }

    pub fn evaluate(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        self.evaluate_batch(&batch.clone().into())?.flatten()
    }

    pub fn evaluate_batch(&self, batch: &Batch) -> Result<Column> {
        let rows = batch.rows();
        match self.projection.evaluate(batch, UNRESERVED_BYTES) {
            Ok(mut columns) => Ok(columns.swap_remove(0)),
            Err(error) if error.kind == ErrorKind::OutOfMemory && rows > 1 => {
                let first = self.evaluate_batch(&batch.slice(0, rows / 2))?;
                let second = self.evaluate_batch(&batch.slice(rows / 2, rows - rows / 2))?;
                if first.memory_bytes() + second.memory_bytes() > UNRESERVED_BYTES {
                    return Err(error);
                }
                Column::concat(&[first, second])
            }
            Err(error) if error.kind == ErrorKind::OutOfMemory => {
                Ok(self.evaluate_large_row(batch)?.swap_remove(0))
            }
            Err(error) => Err(error),
        }
    }

    fn evaluate_large_row(&self, row: &Batch) -> Result<Vec<Column>> {
        match &self.resources {
            Some(resources) => self.projection.evaluate_large_row(row, &resources.reservation("a condition")),
            None => self.projection.evaluate(row, LONE_ROW_BYTES),
        }
    }

    /// Which rows make a predicate true. Never null.
    pub fn select(&self, batch: &RecordBatch) -> Result<BooleanArray> {
        Ok(self.select_batch(&batch.clone().into())?.into())
    }

    /// For each selected row, whether it makes a predicate true.
    pub fn select_batch(&self, batch: &Batch) -> Result<BooleanBuffer> {
        self.evaluate_batch(batch)?.rows_that_are(true)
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
    let one_row = Batch::new(&schema_of([]), Vec::new(), 1);
    // The result of a cast takes the place of a constant that is about as large.
    let is_cast = matches!(expression.kind, ExpressionKind::Cast { .. });
    let room_bytes = if is_cast { LONE_ROW_BYTES } else { FOLDED_BYTES };
    let mut columns = Projection::new(slice::from_ref(expression))?.evaluate(&one_row, room_bytes)?;
    let value = columns.swap_remove(0).flatten()?;
    only_value(value)
}

/// A column of one row as a constant. A nested one keeps the column's buffers, which were made for many rows.
pub fn only_value(mut column: ArrayRef) -> Result<ScalarValue> {
    column.shrink_to_fit();
    Ok(ScalarValue::try_from_array(&column, 0)?)
}
