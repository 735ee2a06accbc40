//! Aggregate functions, each holding the states of many groups.
//!
//! No result depends on how rows were divided among attempts or spills, except for the functions
//! whose meaning is that of an arbitrary order, and the approximate ones.

mod best;
mod collected;
mod count;
mod exact_sum;
mod finish;
mod fold;
mod library;
mod moments;
mod sum;

use std::ops::Range;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use crossdock_plan::{AggregateCall, Expression, type_name};
use crossdock_protocol::{ErrorKind, Result};

use self::collected::Collected;
use self::finish::Finish;
use crate::cast::cast;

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
pub fn accumulator(call: &AggregateCall, input_types: &[DataType]) -> Result<Box<dyn Accumulator>> {
    let types: Vec<_> = inputs(call, input_types).into_iter().map(|input| input.data_type).collect();
    let inner = match Finish::of(call)? {
        Some(finish) => Box::new(Collected::new(call, &types, finish)?),
        None => streaming(call, &types)?,
    };
    Ok(Box::new(Typed { inner, data_type: call.data_type.clone() }))
}

/// The columns in which a call's partial state travels. `None` if the state would be as large as
/// the rows themselves, so that the call should not be split in two phases.
pub fn state_types(call: &AggregateCall) -> Option<Vec<DataType>> {
    if Finish::of(call).ok()?.is_some() {
        return None;
    }
    // No state's type depends on the types of the columns that order the rows.
    let unordered = AggregateCall { order: Vec::new(), ..call.clone() };
    let states = accumulator(&unordered, &[]).ok()?.states(0..0).ok()?;
    Some(states.iter().map(|state| state.data_type().clone()).collect())
}

/// An accumulator that does not keep its rows, and so cannot honour `distinct`.
fn streaming(call: &AggregateCall, types: &[DataType]) -> Result<Box<dyn Accumulator>> {
    let function = call.function.as_str();
    let accumulator = match (function, call.arguments.first().map(|first| &first.data_type)) {
        ("count", _) => Some(count::counter(call.arguments.len())),
        (_, None) => None,
        ("sum" | "avg" | "mean", Some(argument)) => sum::summer(argument, function != "sum", &call.data_type),
        ("min" | "max", Some(argument)) => match fold::extreme(argument, function == "max") {
            Some(primitive) => Some(primitive),
            None => Some(best::extreme(argument, function == "max")?),
        },
        ("bool_and" | "bool_or" | "bit_and" | "bit_or" | "bit_xor", Some(argument)) => {
            fold::bitwise(function, argument)
        }
        ("first_value" | "last_value" | "any_value", Some(_)) => Some(best::positional(call, types)?),
        _ => match moments::statistic(function) {
            Some(statistic) => Some(statistic),
            None => Some(library::accumulator(call)?),
        },
    };
    accumulator.ok_or_else(|| {
        let argument = types.first().map(type_name).unwrap_or_default();
        ErrorKind::UndefinedFunction.with(format!("function {function}({argument}) does not exist"))
    })
}

/// Converts results to the type that the plan asks for.
struct Typed {
    inner: Box<dyn Accumulator>,
    data_type: DataType,
}

impl Accumulator for Typed {
    fn grow(&mut self, groups: usize) {
        self.inner.grow(groups);
    }

    fn update(&mut self, inputs: &[ArrayRef], groups: &[u32], filter: Option<&BooleanBuffer>) -> Result<()> {
        self.inner.update(inputs, groups, filter)
    }

    fn merge(&mut self, states: &[ArrayRef], groups: &[u32]) -> Result<()> {
        self.inner.merge(states, groups)
    }

    fn states(&mut self, groups: Range<usize>) -> Result<Vec<ArrayRef>> {
        self.inner.states(groups)
    }

    fn results(&mut self, groups: Range<usize>) -> Result<ArrayRef> {
        cast(&self.inner.results(groups)?, &self.data_type)
    }

    fn clear(&mut self) {
        self.inner.clear();
    }

    fn memory_bytes(&self) -> usize {
        self.inner.memory_bytes()
    }
}

/// The rows that pass `filter` and are null in none of `columns`. `None` means all.
fn wanted_rows(columns: &[ArrayRef], filter: Option<&BooleanBuffer>) -> Option<BooleanBuffer> {
    let nulls = columns.iter().filter_map(Array::logical_nulls).filter(|nulls| nulls.null_count() > 0);
    nulls.map(|nulls| nulls.into_inner()).chain(filter.cloned()).reduce(|left, right| &left & &right)
}

/// Calls `visit` with each wanted row and its group.
#[inline(always)]
fn for_each_row(groups: &[u32], wanted: Option<&BooleanBuffer>, mut visit: impl FnMut(usize, usize)) {
    match wanted {
        None => groups.iter().enumerate().for_each(|(row, &group)| visit(row, group as usize)),
        Some(wanted) => {
            for (chunk, mut bits) in wanted.bit_chunks().iter_padded().enumerate() {
                while bits != 0 {
                    let row = chunk * 64 + bits.trailing_zeros() as usize;
                    visit(row, groups[row] as usize);
                    bits &= bits - 1;
                }
            }
        }
    }
}

/// Takes no more memory than was asked for, since the caller has reserved just that.
fn grow_to<T>(states: &mut Vec<T>, groups: usize, empty: impl FnMut() -> T) {
    if groups > states.len() {
        states.reserve_exact(groups - states.len());
        states.resize_with(groups, empty);
    }
}

fn capacity_bytes<T>(states: &Vec<T>) -> usize {
    states.capacity() * size_of::<T>()
}
