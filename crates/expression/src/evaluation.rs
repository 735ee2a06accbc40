//! Runs a program over one batch.
//!
//! A branch of `CASE`, `COALESCE`, `AND` or `OR` must behave as if it ran only on the rows that
//! reach it. Picking those rows out costs more than most branches do, so a cheap branch is first
//! tried on every row, and only if that fails is it run again on its own rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, BooleanBufferBuilder};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use crossdock_batch::{Batch, Column, Entries, set_rows};
use crossdock_plan::UnaryOperator;
use crossdock_protocol::{Error, ErrorKind, Result};
use hashbrown::HashMap;
use itertools::Itertools;

use crate::cast::{cast, cast_bytes, try_cast};
use crate::day_tables::DayTables;
use crate::dictionaries::{self, Verdicts};
use crate::functions::measured_bytes;
use crate::kernels::{self, Room, choose::choose, narrow, text::variable_bytes};
use crate::program::{Inputs, Node, NodeId, Operation, Program};
use crate::repeats::Repeats;
use crate::stop;
use crate::value::{Value, valid_rows};

/// Even a cheap branch is run on its own rows when fewer than one in this many reach it.
const SPARSE: usize = 16;

/// Fewer rows than this are not worth a table of days.
const MIN_TABULATED_ROWS: usize = 64;

/// What a program keeps from one batch for the next.
#[derive(Default)]
pub(crate) struct Memory {
    verdicts: Verdicts,
    day_tables: DayTables,
}

pub(crate) struct Evaluation<'a> {
    program: &'a Program,
    memory: &'a Memory,
    source: Source<'a>,
    rows: usize,
    /// The values of nodes that are read more than once.
    computed: HashMap<NodeId, Column>,
    /// The flat forms of those values, once a kernel has needed them.
    flattened: HashMap<NodeId, Value>,
    room: &'a Room,
    /// Some caller will run this again if it fails, so nothing below needs to.
    speculating: bool,
}

enum Source<'a> {
    Batch(&'a Batch),
    Subset {
        parent: &'a Evaluation<'a>,
        rows: &'a [u32],
    },
    /// Some entries of the only column that an expression reads.
    Entries(&'a Column),
}

impl Source<'_> {
    /// The entries of an input column, if it is dictionary-encoded.
    fn entries(&self, column: usize) -> Option<&Entries> {
        match self {
            Self::Batch(batch) => match batch.stored_columns().get(column)? {
                Column::Dictionary(dictionary) => Some(dictionary.entries()),
                _ => None,
            },
            Self::Subset { parent, .. } => parent.source.entries(column),
            Self::Entries(_) => None,
        }
    }

    fn column(&self, index: usize) -> Result<Column> {
        match self {
            Self::Batch(batch) if index < batch.stored_columns().len() => batch.column(index),
            Self::Batch(_) => Err(misfit()),
            Self::Subset { parent, rows } => parent.source.column(index)?.take(rows),
            Self::Entries(column) => Ok((*column).clone()),
        }
    }
}

impl<'a> Evaluation<'a> {
    pub fn new(program: &'a Program, memory: &'a Memory, batch: &'a Batch, room: &'a Room) -> Self {
        Self {
            program,
            memory,
            source: Source::Batch(batch),
            rows: batch.rows(),
            computed: HashMap::new(),
            flattened: HashMap::new(),
            room,
            speculating: false,
        }
    }

    /// An evaluation of the same program over other rows.
    fn over<'b>(&'b self, source: Source<'b>, rows: usize) -> Evaluation<'b> {
        Evaluation { source, rows, computed: HashMap::new(), flattened: HashMap::new(), ..*self }
    }

    fn subset<'b>(&'b self, rows: &'b [u32]) -> Evaluation<'b> {
        self.over(Source::Subset { parent: self, rows }, rows.len())
    }

    pub fn value(&mut self, id: NodeId) -> Result<Column> {
        let node = &self.program.nodes[id.0];
        let value = match (self.known(id)?, self.only_dictionary(node)) {
            (Some(value), _) => Ok(value),
            (None, Some(input)) => self.compute_on_entries(id, input),
            (None, None) => self.compute(id),
        };
        self.remember(id, value?)
    }

    /// Gives a value its node's type, and keeps it if it will be read again.
    #[inline(never)]
    fn remember(&mut self, id: NodeId, value: Column) -> Result<Column> {
        let node = &self.program.nodes[id.0];
        let value = converted(value, &node.data_type)?;
        if node.uses > 1 {
            self.computed.entry(id).or_insert_with(|| value.clone());
        }
        Ok(value)
    }

    /// A node's value if it was computed here or for a superset of these rows.
    fn known(&self, id: NodeId) -> Result<Option<Column>> {
        match (self.computed.get(&id), &self.source) {
            (Some(value), _) => Ok(Some(value.clone())),
            (None, Source::Subset { parent, rows }) => {
                parent.known(id)?.map(|value| value.take(rows)).transpose()
            }
            (None, _) => Ok(None),
        }
    }

    /// The only column that a node depends on, if the node is best computed on that column's entries.
    fn only_dictionary(&self, node: &Node) -> Option<usize> {
        let Inputs::One(input) = node.inputs else { return None };
        let entries = self.source.entries(input).filter(|_| !node.operands.is_empty())?;
        dictionaries::are_cheaper_than_rows(entries, self.rows, &node.data_type).then_some(input)
    }

    #[inline(never)]
    fn compute_on_entries(&self, id: NodeId, input: usize) -> Result<Column> {
        let Column::Dictionary(input) = self.source.column(input)? else { return Err(misfit()) };
        let compute = |entries: Column| self.over(Source::Entries(&entries), entries.len()).value(id);
        match self.program.nodes[id.0].data_type {
            DataType::Boolean => self.memory.verdicts.test(id, &input, compute),
            _ => dictionaries::evaluate(&input, self.room, compute),
        }
    }

    fn compute(&mut self, id: NodeId) -> Result<Column> {
        let node = &self.program.nodes[id.0];
        match &node.operation {
            Operation::Column(index) => self.source.column(*index),
            Operation::Literal(value) => Ok(value.clone().into_column(self.rows)),
            Operation::Connective { decisive } => self.connective(&node.operands, *decisive),
            Operation::Case => self.case(node),
            Operation::Coalesce => self.coalesce(node),
            Operation::HoldsOrFails => self.holds_or_fails(node.operands[0]),
            Operation::Try => self.value_or_null(node.operands[0]),
            _ => {
                let mut operands = Vec::with_capacity(node.operands.len());
                for &id in &node.operands {
                    operands.push(self.value(id)?);
                }
                self.apply_in_any_encoding(id, operands)
            }
        }
    }

    /// This is kept out of line, so that its locals take no stack at each level of a deep expression.
    #[inline(never)]
    fn apply_in_any_encoding(&mut self, id: NodeId, mut operands: Vec<Column>) -> Result<Column> {
        let node = &self.program.nodes[id.0];
        stop::check()?;
        if let Operation::OverElements(query) = &node.operation {
            return query.run(&operands, self.rows, self.room);
        }
        for operand in &mut operands {
            if matches!(operand, Column::Dictionary(codes) if is_narrow(codes.entries().column())) {
                *operand = operand.without_dictionary()?;
            }
        }
        if let Some(result) = apply_encoded(node, &operands) {
            return Ok(result);
        }
        if let Some(result) = self.apply_to_each_day(id, &operands) {
            if !node.data_type.is_string() {
                return result.without_dictionary();
            }
            // Rows share their strings here, but whoever stores them will make copies.
            self.room.take(result.flat_bytes(), "an expression")?;
            return Ok(result);
        }
        let operands = node.operands.iter().zip(&operands).map(|(&id, operand)| self.flat(id, operand));
        let operands = operands.collect::<Result<Vec<_>>>()?;
        let result = match self.apply_to_distinct_values(node, &operands)? {
            Some(value) => value,
            None => self.apply(node, &operands, self.rows)?,
        };
        Ok(result.into_column(self.rows))
    }

    /// `None` unless the results can be looked up in a table of days.
    fn apply_to_each_day(&self, id: NodeId, operands: &[Column]) -> Option<Column> {
        let node = &self.program.nodes[id.0];
        let (varying, grain) = node.grain.filter(|_| self.rows >= MIN_TABULATED_ROWS)?;
        if !operands.iter().positions(|operand| !matches!(operand, Column::Constant(_))).eq([varying]) {
            return None;
        }
        self.memory.day_tables.look_up(id, grain, &operands[varying], |moments, room| {
            let rows = moments.len();
            let mut operands = operands.to_vec();
            operands[varying] = moments.clone();
            let operands = operands.iter().map(Value::of).collect::<Result<Vec<_>>>()?;
            let evaluation = Evaluation { room, ..self.over(Source::Entries(&moments), rows) };
            let results = evaluation.apply(node, &operands, rows)?.into_array(rows)?;
            Ok(Column::narrow_if_possible(cast(&results, &node.data_type)?))
        })
    }

    fn flat(&mut self, id: NodeId, column: &Column) -> Result<Value> {
        if let Some(value) = self.flattened.get(&id) {
            return Ok(value.clone());
        }
        let value = Value::of(column)?;
        if self.program.nodes[id.0].uses > 1 {
            self.flattened.insert(id, value.clone());
        }
        Ok(value)
    }

    /// `None` unless the operation is costly, and its only varying operand has few distinct values.
    fn apply_to_distinct_values(&self, node: &Node, operands: &[Value]) -> Result<Option<Value>> {
        let Ok(varying) = operands.iter().positions(|operand| !operand.constant).exactly_one() else {
            return Ok(None);
        };
        let is_costly = match &node.operation {
            // Arithmetic on a timestamp costs less than finding its repeats.
            Operation::Call(_)
                if node.data_type.is_primitive()
                    && matches!(operands[varying].data_type(), DataType::Timestamp(..)) =>
            {
                false
            }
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
                    let replaced = &beaten.rows_that_are(true, rows)? | &!&best.valid(rows);
                    let best = converted(best.into_column(rows), data_type)?;
                    Value::of(&self.overlay(Some(best), &replaced, other.clone().into_column(rows), node)?)
                })
            }
            (Operation::OfQuotient(quotient_use), [dividend, divisor]) => {
                let value = quotient_use.apply(dividend, divisor, data_type)?;
                self.room.take(measured_bytes(&value.array), "arithmetic")?;
                Ok(value)
            }
            (&Operation::Member(position), [structs]) => {
                structs.map(|array| Ok(array.as_struct().column(position).clone()))
            }
            (Operation::InSet(set), [operand]) => operand.map(|array| set.contains(array)),
            (Operation::Like { ignore_case }, [text, pattern]) => {
                kernels::text::like(text, pattern, *ignore_case)
            }
            (Operation::Call(call), operands) => call.invoke(operands, rows, self.room),
            _ => Err(misfit()),
        }
    }

    /// A node's value for the `wanted` rows. What it holds for the others means nothing.
    fn value_where(&mut self, id: NodeId, wanted: &BooleanBuffer) -> Result<Column> {
        let (node, count) = (&self.program.nodes[id.0], wanted.count_set_bits());
        if count == 0 {
            return Ok(self.null(node));
        }
        if count == self.rows || self.computed.contains_key(&id) || (node.cheap && node.operands.is_empty()) {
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
        let rows = set_rows(wanted);
        spread(self.subset(&rows).value(id)?, &rows, wanted)
    }

    fn null(&self, node: &Node) -> Column {
        Value::null(&node.data_type).into_column(self.rows)
    }

    #[inline(never)]
    fn holds_or_fails(&self, condition: NodeId) -> Result<Column> {
        let mut verdicts = BooleanBufferBuilder::new(self.rows);
        self.around_failures(condition, 0..self.rows as u32, &mut |rows, value| {
            match value {
                Some(value) => verdicts.append_buffer(&value.rows_that_are(true)?),
                None => verdicts.append_n(rows, true),
            }
            Ok(())
        })?;
        Ok(booleans(verdicts.finish(), None))
    }

    #[inline(never)]
    fn value_or_null(&self, id: NodeId) -> Result<Column> {
        let (null, mut parts) = (Value::null(&self.program.nodes[id.0].data_type), Vec::new());
        self.around_failures(id, 0..self.rows as u32, &mut |rows, value| {
            parts.push(value.unwrap_or_else(|| null.clone().into_column(rows)));
            Ok(())
        })?;
        if parts.len() == 1 {
            return Ok(parts.remove(0));
        }
        for part in &parts {
            self.room.take_for_repeating(part, part.len())?;
        }
        Column::concat(&parts)
    }

    /// Halves `rows` until each one that fails is alone. `visit` is given the length of each run of rows in turn,
    /// with the node's values there unless they failed.
    fn around_failures(
        &self,
        id: NodeId,
        rows: Range<u32>,
        visit: &mut impl FnMut(usize, Option<Column>) -> Result<()>,
    ) -> Result<()> {
        let numbers: Vec<_> = rows.clone().collect();
        let used_bytes = self.room.used_bytes();
        let error = match (Evaluation { speculating: false, ..self.subset(&numbers) }).value(id) {
            Ok(value) => return visit(rows.len(), Some(value)),
            Err(error) => error,
        };
        if !is_caused_by_a_value(&error) {
            return Err(error);
        }
        self.room.free_down_to(used_bytes);
        if rows.len() <= 1 || self.program.nodes[id.0].inputs == Inputs::None {
            return visit(rows.len(), None);
        }
        let middle = rows.start.midpoint(rows.end);
        self.around_failures(id, rows.start..middle, visit)?;
        self.around_failures(id, middle..rows.end, visit)
    }

    fn connective(&mut self, operands: &[NodeId], decisive: bool) -> Result<Column> {
        let mut open = BooleanBuffer::new_set(self.rows);
        let mut nulls = None;
        for &operand in operands {
            let value = self.value_where(operand, &open)?;
            open &= &!&value.rows_that_are(decisive)?;
            nulls = NullBuffer::union(nulls.as_ref(), value.nulls().as_ref());
            if open.count_set_bits() == 0 {
                break;
            }
        }
        let nulls = nulls.map(|nulls| NullBuffer::new(nulls.inner() | &!&open));
        Ok(booleans(if decisive { !&open } else { open }, nulls))
    }

    fn case(&mut self, node: &Node) -> Result<Column> {
        let mut open = BooleanBuffer::new_set(self.rows);
        let mut result = None;
        for branch in node.operands.chunks(2) {
            let taken = match branch {
                [condition, _] => &self.value_where(*condition, &open)?.rows_that_are(true)? & &open,
                _ => open.clone(),
            };
            if taken.count_set_bits() > 0 {
                let value = self.value_where(branch[branch.len() - 1], &taken)?;
                result = Some(self.overlay(result, &taken, value, node)?);
                open ^= &taken;
            }
        }
        Ok(result.unwrap_or_else(|| self.null(node)))
    }

    fn coalesce(&mut self, node: &Node) -> Result<Column> {
        let mut open = BooleanBuffer::new_set(self.rows);
        let mut result = None;
        for &operand in &node.operands {
            let value = self.value_where(operand, &open)?;
            let nulls = value.nulls();
            result = Some(self.overlay(result, &open, value, node)?);
            let Some(nulls) = nulls else { break };
            open &= &!nulls.inner();
        }
        Ok(result.unwrap_or_else(|| self.null(node)))
    }

    /// Puts a branch's `value` into its `rows` of the result so far.
    fn overlay(
        &self,
        result: Option<Column>,
        rows: &BooleanBuffer,
        value: Column,
        node: &Node,
    ) -> Result<Column> {
        let value = converted(value, &node.data_type)?;
        let Some(result) = result else { return Ok(value) };
        let count = rows.count_set_bits();
        self.room.take_for_repeating(&value, count)?;
        self.room.take_for_repeating(&result, rows.len() - count)?;
        choose(rows, &value, &result)
    }
}

/// Whether an error is in the class of SQLSTATEs for values that do not suit an expression.
pub fn is_caused_by_a_value(error: &Error) -> bool {
    error.kind.sqlstate().starts_with("22")
}

fn is_narrow(column: &Column) -> bool {
    matches!(column, Column::Narrow(_) | Column::Templated(_) | Column::Uuids(_))
}

/// `None` if the operands have to be flattened.
fn apply_encoded(node: &Node, operands: &[Column]) -> Option<Column> {
    match (&node.operation, operands) {
        _ if !operands.iter().any(is_narrow) => None,
        (Operation::Unary(UnaryOperator::IsNull), [operand]) => Some(booleans(!&valid_rows(operand), None)),
        (Operation::Unary(UnaryOperator::IsNotNull), [operand]) => Some(booleans(valid_rows(operand), None)),
        (Operation::Unary(UnaryOperator::Negate), [operand]) => narrow::negate(operand),
        (Operation::Binary(operator), [left, right]) => {
            narrow::binary(*operator, left, right, &node.data_type)
        }
        (Operation::Cast { .. }, [operand]) => narrow::cast(operand, &node.data_type),
        _ => None,
    }
}

/// Moves each of `values` to its place among `rows`, which are those set in `wanted`.
#[inline(never)]
fn spread(values: Column, rows: &[u32], wanted: &BooleanBuffer) -> Result<Column> {
    let mut positions = vec![0; wanted.len()];
    for (position, &row) in rows.iter().enumerate() {
        positions[row as usize] = position as u32;
    }
    if !values.data_type().is_nested() || matches!(values, Column::Constant(_)) {
        return values.take(&positions);
    }
    // Copying a nested value to rows that do not want it could take any amount of memory.
    let entries = Entries::new(values.without_dictionary()?);
    Column::dictionary(entries, positions.into(), Some(NullBuffer::new(wanted.clone()))).without_dictionary()
}

fn converted(column: Column, data_type: &DataType) -> Result<Column> {
    if column.data_type() == data_type {
        return Ok(column);
    }
    Ok(Value::of(&column)?.map(|array| cast(array, data_type))?.into_column(column.len()))
}

fn booleans(values: BooleanBuffer, nulls: Option<NullBuffer>) -> Column {
    Column::Flat(Arc::new(BooleanArray::new(values, nulls)))
}

fn misfit() -> Error {
    ErrorKind::Internal.with("an expression does not fit its operands or its input")
}
