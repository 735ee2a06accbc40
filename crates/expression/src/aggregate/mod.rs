//! Aggregate functions, each holding the states of many groups.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use crossdock_plan::{AggregateCall, Expression};
use crossdock_protocol::{ErrorKind, Result};

/// One call's states for groups numbered from zero.
pub trait Accumulator: Send {
    /// Adds empty groups until there are `groups`. Call it before naming a new group.
    fn grow(&mut self, groups: usize);

    /// Adds row `n` of `inputs` to group `groups[n]`, unless `filter` is false for it.
    fn update(&mut self, inputs: &[ArrayRef], groups: &[u32], filter: Option<&BooleanBuffer>) -> Result<()>;

    /// Like `update`, for rows that came from `states`.
    fn merge(&mut self, states: &[ArrayRef], groups: &[u32]) -> Result<()>;

    /// The groups may be updated further afterwards.
    fn states(&mut self, groups: Range<usize>) -> Result<Vec<ArrayRef>>;

    /// Values of the call's type. The groups may be updated further afterwards.
    fn results(&mut self, groups: Range<usize>) -> Result<ArrayRef>;

    /// Forgets every group, and frees its memory.
    fn clear(&mut self);

    fn memory_bytes(&self) -> usize;
}

/// What [`Accumulator::update`] takes: the call's arguments, then the columns that order its rows.
pub fn inputs(call: &AggregateCall, input_types: &[DataType]) -> Vec<Expression> {
    let order = call.order.iter().map(|key| Expression::column(key.column, input_types[key.column].clone()));
    call.arguments.iter().cloned().chain(order).collect()
}

/// It honours `distinct` and `order`. Evaluating `filter` is left to the caller.
pub fn accumulator(call: &AggregateCall, _input_types: &[DataType]) -> Result<Box<dyn Accumulator>> {
    Err(ErrorKind::Unsupported.with(call.function.clone()))
}

/// The columns in which a call's partial state travels. `None` if the state would be as large as
/// the rows themselves, so that the call should not be split in two phases.
pub fn state_types(_call: &AggregateCall) -> Option<Vec<DataType>> {
    None
}
