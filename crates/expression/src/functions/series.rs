//! `generate_series`, as a list for each row. The binder turns its elements into rows.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::array::{ArrayRef, PrimitiveArray};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Int64Type, IntervalMonthDayNanoType,
    TimestampMicrosecondType,
};
use crossdock_plan::number::NumbersBuilder;

use crossdock_protocol::{ErrorKind, Result};

use super::arguments::Arguments;
use super::signature::Parameter::{Exact, Integer, Interval, Numeric, Timestamp};
use super::signature::{Function, Overload, Returns, builtin, overload};
use crate::cast::Zone;
use crate::kernels::marks::{self, Source};
use crate::kernels::temporal::{interval_length, later_by};

const LIST: Returns = Returns::Computed(|types, _| DataType::new_list(types[0].clone(), true));

/// A whole series need not fit in memory. This function gives its first [`SERIES_PART_VALUES`] values and
/// then, if there is one, the value at which the next part starts.
pub const SERIES_PART: &str = "series.part";
pub const SERIES_PART_VALUES: usize = 1 << 13;

pub(super) fn all() -> Vec<Function> {
    vec![
        builtin("generate_series", overloads::<{ usize::MAX }>()),
        builtin(SERIES_PART, overloads::<{ SERIES_PART_VALUES + 1 }>()),
    ]
}

/// These give a series' first `COUNT` values.
fn overloads<const COUNT: usize>() -> [Overload; 4] {
    [
        overload(&[Integer, Integer, Integer], LIST, |arguments| {
            let step = arguments.read::<Int64Type>(2);
            let next = |value: i64, row| value.checked_add(step(row));
            series::<Int64Type, COUNT>(arguments, |row| step(row).into(), next)
        }),
        overload(&[Numeric, Numeric, Numeric], LIST, |arguments| {
            let step = arguments.read::<Decimal128Type>(2);
            series::<Decimal128Type, COUNT>(arguments, &step, |value, row| value.checked_add(step(row)))
        }),
        overload(&[Exact, Exact, Exact], LIST, numeric_series::<COUNT>),
        overload(&[Timestamp, Timestamp, Interval], LIST, |arguments| {
            let step = arguments.read::<IntervalMonthDayNanoType>(2);
            let length = |row| interval_length(step(row));
            let zone = Zone::of(arguments.values[0].data_type());
            series::<TimestampMicrosecondType, COUNT>(arguments, length, |value, row| {
                later_by(value, step(row).into(), zone)
            })
        }),
    ]
}

fn series<T: ArrowPrimitiveType<Native: Ord>, const COUNT: usize>(
    arguments: &Arguments,
    step_length: impl Fn(usize) -> i128,
    next: impl Fn(T::Native, usize) -> Option<T::Native>,
) -> Result<ArrayRef> {
    let [start, stop] = [0, 1].map(|index| arguments.read::<T>(index));
    let generate = |row, values: &mut Vec<T::Native>| {
        let (forward, mut value) = (step_length(row).cmp(&0), Some(start(row)));
        for index in 0..COUNT {
            let Some(current) = value.filter(|value| forward.is_eq() || value.cmp(&stop(row)) != forward)
            else {
                break;
            };
            values.push(current);
            if index % SERIES_PART_VALUES == 0 {
                crate::stop::check()?;
            }
            value = next(current, row);
            // A month less 29 days goes forward from most dates, but not from all.
            if forward.is_eq() || value.is_some_and(|value| value.cmp(&current) != forward) {
                return Err(zero_step());
            }
        }
        Ok(true)
    };
    let data_type = arguments.values[0].data_type().clone();
    arguments.map_lists(generate, |values| {
        Ok(Arc::new(PrimitiveArray::<T>::new(values.into(), None).with_data_type(data_type)))
    })
}

fn numeric_series<const COUNT: usize>(arguments: &Arguments) -> Result<ArrayRef> {
    let [start, stop, step] = [arguments.numbers(0)?, arguments.numbers(1)?, arguments.numbers(2)?];
    let terms = [Source::of(&arguments.values[0].array)?, Source::of(&arguments.values[2].array)?];
    let builder = RefCell::new(NumbersBuilder::with_capacity(0));
    let generate = |row: usize, places: &mut Vec<()>| {
        let mark = marks::of_sum(terms, row);
        let [mut value, stop, step] = [start(row), stop(row), step(row)];
        if step.is_zero() {
            return Err(zero_step());
        }
        for _ in 0..COUNT {
            if value.minus(&stop).sign() == step.sign() {
                break;
            }
            crate::stop::check()?;
            builder.borrow_mut().push_marked(&value, mark);
            places.push(());
            value = value.plus(&step);
        }
        Ok(true)
    };
    let numeric = crossdock_plan::Numeric::of_operand(arguments.values[0].data_type());
    arguments
        .map_lists(generate, |_| Ok(builder.replace(NumbersBuilder::with_capacity(0)).finish(numeric, None)))
}

fn zero_step() -> crossdock_protocol::Error {
    ErrorKind::InvalidArgument.with("step size cannot equal zero")
}
