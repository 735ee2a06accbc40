//! Runs a program over one batch.
//!
//! A branch of `CASE`, `COALESCE`, `AND` or `OR` must behave as if it ran only on the rows that
//! reach it. Picking those rows out costs more than most branches do, so a cheap branch is first
//! tried on every row, and only if that fails is it run again on its own rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, BooleanBufferBuilder, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use crossdock_protocol::{ErrorKind, Result};
use itertools::Itertools;

use crate::cast::{cast, cast_bytes, try_cast};
use crate::kernels::{self, Room, choose::choose, text::variable_bytes};
use crate::program::{Node, NodeId, Operation, Program};
use crate::repeats::Repeats;
use crate::stop;
use crate::take;
use crate::value::Value;

/// Even a cheap branch is run on its own rows when fewer than one in this many reach it.
const SPARSE: usize = 16;

/// The class of SQLSTATEs for values that do not suit an expression.
const DATA_EXCEPTION: &str = "22";

pub(crate) struct Evaluation<'a> {
    program: &'a Program,
    source: Source<'a>,
    rows: usize,
    /// The values of nodes that are read more than once.
    computed: Vec<Option<Value>>,
    room: &'a Room,
    /// Some caller will run this again if it fails, so nothing below needs to.
    speculating: bool,
}

enum Source<'a> {
    Batch(&'a [ArrayRef]),
    Subset { parent: &'a Evaluation<'a>, rows: UInt32Array },
}

impl<'a> Evaluation<'a> {
    pub fn new(program: &'a Program, columns: &'a [ArrayRef], rows: usize, room: &'a Room) -> Self {
        let computed = vec![None; program.nodes.len()];
        Self { program, source: Source::Batch(columns), rows, computed, room, speculating: false }
    }

    pub fn value(&mut self, id: NodeId) -> Result<Value> {
        if let Some(value) = self.known(id)? {
            return Ok(value);
        }
        let node = &self.program.nodes[id.0];
        let mut value = self.compute(node)?;
        if *value.data_type() != node.data_type {
            value = value.map(|array| cast(array, &node.data_type))?;
        }
        if node.uses > 1 {
            self.computed[id.0] = Some(value.clone());
        }
        Ok(value)
    }

    /// A node's value if it is an input, or was computed here or for a superset of these rows.
    fn known(&self, id: NodeId) -> Result<Option<Value>> {
        if let Some(value) = &self.computed[id.0] {
            return Ok(Some(value.clone()));
        }
        let node = &self.program.nodes[id.0];
        match (&self.source, &node.operation) {
            (_, Operation::Literal(value)) => Ok(Some(value.clone())),
            (Source::Batch(columns), Operation::Column(index)) => {
                let column = columns.get(*index).map(|column| cast(column, &node.data_type));
                Ok(column.transpose()?.map(Value::column))
            }
            (Source::Batch(_), _) => Ok(None),
            (Source::Subset { parent, rows }, _) => {
                parent.known(id)?.map(|value| gather(value, rows)).transpose()
            }
        }
    }

    fn compute(&mut self, node: &Node) -> Result<Value> {
        match &node.operation {
            Operation::Connective { decisive } => return self.connective(&node.operands, *decisive),
            Operation::Case => return self.case(node),
            Operation::Coalesce => return self.coalesce(node),
            Operation::HoldsOrFails => {
                let mut verdicts = BooleanBufferBuilder::new(self.rows);
                self.holds_or_fails(node.operands[0], 0..self.rows as u32, &mut verdicts)?;
                return Ok(Value::column(Arc::new(BooleanArray::from(verdicts.finish()))));
            }
            _ => {}
        }
        let operands = node.operands.iter().map(|&id| self.value(id)).collect::<Result<Vec<_>>>()?;
        match self.apply_to_distinct_values(node, &operands)? {
            Some(value) => Ok(value),
            None => self.apply(node, &operands, self.rows),
        }
    }

    /// `None` unless the operation is costly, and its only varying operand has few distinct values.
    fn apply_to_distinct_values(&self, node: &Node, operands: &[Value]) -> Result<Option<Value>> {
        let Ok(varying) = operands.iter().positions(|operand| !operand.constant).exactly_one() else {
            return Ok(None);
        };
        let is_costly = match &node.operation {
            Operation::Call(call) => !call.is_volatile(),
            Operation::Like { .. } => true,
            Operation::Cast { .. } => operands[0].data_type().is_string() != node.data_type.is_string(),
            _ => false,
        };
        if !is_costly || node.data_type.is_nested() {
            return Ok(None);
        }
        let Some(repeats) = Repeats::of(&operands[varying].array)? else { return Ok(None) };
        let input_bytes = variable_bytes(&operands[varying], self.rows);
        let mut operands = operands.to_vec();
        operands[varying] = Value::column(repeats.values.clone());
        let results = self.apply(node, &operands, repeats.values.len())?;
        if results.constant {
            return Ok(Some(results));
        }
        let value = Value::column(repeats.spread(&results.array)?);
        // Rows share their strings here, but whoever stores them will make copies.
        self.room.take(variable_bytes(&value, self.rows).saturating_sub(input_bytes), "an expression")?;
        Ok(Some(value))
    }

    fn apply(&self, node: &Node, operands: &[Value], rows: usize) -> Result<Value> {
        let data_type = &node.data_type;
        stop::check()?;
        match (&node.operation, operands) {
            (Operation::Unary(operator), [operand]) => operand.map(|array| kernels::unary(*operator, array)),
            (Operation::Binary(operator), [left, right]) => {
                kernels::binary(*operator, left, right, data_type, self.room)
            }
            (&Operation::Cast { null_on_failure }, [operand]) => {
                self.room.take(cast_bytes(&operand.array, data_type), "a cast")?;
                operand.map(
                    |array| if null_on_failure { try_cast(array, data_type) } else { cast(array, data_type) },
                )
            }
            (Operation::Extreme(relation), [first, others @ ..]) => {
                others.iter().try_fold(first.clone(), |best, other| {
                    stop::check()?;
                    let beaten = kernels::binary(*relation, other, &best, &DataType::Boolean, self.room)?;
                    let replaced = &beaten.rows_that_are(true, rows) | &!&best.valid(rows);
                    self.overlay(
                        Some(best.map(|array| cast(array, data_type))?),
                        &replaced,
                        other.clone(),
                        node,
                    )
                })
            }
            (Operation::InSet(set), [operand]) => operand.map(|array| set.contains(array)),
            (Operation::Like { ignore_case }, [text, pattern]) => {
                kernels::text::like(text, pattern, *ignore_case)
            }
            (Operation::Call(call), operands) => call.invoke(operands, rows, self.room),
            _ => Err(ErrorKind::Internal.with("an expression does not fit its operands or its input")),
        }
    }

    /// A node's value for the `wanted` rows. What it holds for the others means nothing.
    fn value_where(&mut self, id: NodeId, wanted: &BooleanBuffer) -> Result<Value> {
        let (node, count) = (&self.program.nodes[id.0], wanted.count_set_bits());
        if count == 0 {
            return Ok(Value::null(&node.data_type));
        }
        if count == self.rows || self.computed[id.0].is_some() || (node.cheap && node.operands.is_empty()) {
            return self.value(id);
        }
        if node.cheap && count * SPARSE > self.rows {
            let outer = std::mem::replace(&mut self.speculating, true);
            let attempt = self.value(id);
            self.speculating = outer;
            if attempt.is_ok() || outer {
                return attempt;
            }
        }
        let rows: Vec<u32> = wanted.set_indices_u32().collect();
        let mut positions = vec![0; self.rows];
        for (position, &row) in rows.iter().enumerate() {
            positions[row as usize] = position as u32;
        }
        let source = Source::Subset { parent: self, rows: rows.into() };
        let value = Evaluation { source, rows: count, computed: vec![None; self.computed.len()], ..*self }
            .value(id)?;
        // Copying a nested value to rows that do not want it could take any amount of memory.
        let nulls = node.data_type.is_nested().then(|| NullBuffer::new(wanted.clone()));
        gather(value, &UInt32Array::new(positions.into(), nulls))
    }

    /// Halves `rows` until each one that fails is alone.
    fn holds_or_fails(
        &self,
        condition: NodeId,
        rows: Range<u32>,
        verdicts: &mut BooleanBufferBuilder,
    ) -> Result<()> {
        let source = Source::Subset { parent: self, rows: UInt32Array::from_iter_values(rows.clone()) };
        let computed = vec![None; self.computed.len()];
        match (Evaluation { source, rows: rows.len(), computed, speculating: false, ..*self })
            .value(condition)
        {
            Ok(value) => verdicts.append_buffer(&value.rows_that_are(true, rows.len())),
            Err(error) if !error.kind.sqlstate().starts_with(DATA_EXCEPTION) => return Err(error),
            Err(_) if rows.len() <= 1 => verdicts.append_n(rows.len(), true),
            Err(_) => {
                let middle = rows.start.midpoint(rows.end);
                self.holds_or_fails(condition, rows.start..middle, verdicts)?;
                self.holds_or_fails(condition, middle..rows.end, verdicts)?;
            }
        }
        Ok(())
    }

    fn connective(&mut self, operands: &[NodeId], decisive: bool) -> Result<Value> {
        let mut open = BooleanBuffer::new_set(self.rows);
        let mut nulls = None;
        for &operand in operands {
            let value = self.value_where(operand, &open)?;
            open &= &!&value.rows_that_are(decisive, self.rows);
            nulls = NullBuffer::union(nulls.as_ref(), value.nulls(self.rows).as_ref());
            if open.count_set_bits() == 0 {
                break;
            }
        }
        let nulls = nulls.map(|nulls| NullBuffer::new(nulls.inner() | &!&open));
        Ok(Value::column(Arc::new(BooleanArray::new(if decisive { !&open } else { open }, nulls))))
    }

    fn case(&mut self, node: &Node) -> Result<Value> {
        let mut open = BooleanBuffer::new_set(self.rows);
        let mut result = None;
        for branch in node.operands.chunks(2) {
            let taken = match branch {
                [condition, _] => {
                    &self.value_where(*condition, &open)?.rows_that_are(true, self.rows) & &open
                }
                _ => open.clone(),
            };
            if taken.count_set_bits() > 0 {
                let value = self.value_where(branch[branch.len() - 1], &taken)?;
                result = Some(self.overlay(result, &taken, value, node)?);
                open ^= &taken;
            }
        }
        Ok(result.unwrap_or_else(|| Value::null(&node.data_type)))
    }

    fn coalesce(&mut self, node: &Node) -> Result<Value> {
        let mut open = BooleanBuffer::new_set(self.rows);
        let mut result = None;
        for &operand in &node.operands {
            let value = self.value_where(operand, &open)?;
            let nulls = value.nulls(self.rows);
            result = Some(self.overlay(result, &open, value, node)?);
            let Some(nulls) = nulls else { break };
            open &= &!nulls.inner();
        }
        Ok(result.unwrap_or_else(|| Value::null(&node.data_type)))
    }

    /// Puts a branch's `value` into its `rows` of the result so far.
    fn overlay(
        &self,
        result: Option<Value>,
        rows: &BooleanBuffer,
        value: Value,
        node: &Node,
    ) -> Result<Value> {
        let value = value.map(|array| cast(array, &node.data_type))?;
        let Some(result) = result else { return Ok(value) };
        let count = rows.count_set_bits();
        self.room.take_for_repeating(&value, count)?;
        self.room.take_for_repeating(&result, rows.len() - count)?;
        choose(rows, &value, &result).map(Value::column)
    }
}

fn gather(value: Value, rows: &UInt32Array) -> Result<Value> {
    if value.constant { Ok(value) } else { Ok(Value::column(take(&value.array, rows)?)) }
}
