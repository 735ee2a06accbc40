//! Aggregates whose state is one fixed-width value: `min`, `max`, and the boolean and bit functions.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, PrimitiveArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::*;
use crossdock_protocol::Result;

use super::{Accumulator, capacity_bytes, for_each_row, grow_to, wanted_rows};
use crate::cast::cast;
use crate::kernels::temporal::interval_nanoseconds;

/// `None` if the type has no fixed width.
pub(super) fn extreme(argument: &DataType, greatest: bool) -> Option<Box<dyn Accumulator>> {
    fn ordered<T: ArrowPrimitiveType<Native: Ord>>(
        held_as: &DataType,
        greatest: bool,
    ) -> Box<dyn Accumulator> {
        match greatest {
            true => Fold::<T, _>::boxed(held_as, T::Native::MIN_TOTAL_ORDER, Ord::max),
            false => Fold::<T, _>::boxed(held_as, T::Native::MAX_TOTAL_ORDER, Ord::min),
        }
    }
    Some(match argument {
        DataType::Boolean => ordered::<Int8Type>(&DataType::Int8, greatest),
        DataType::Int64 => ordered::<Int64Type>(argument, greatest),
        DataType::UInt64 => ordered::<UInt64Type>(argument, greatest),
        DataType::UInt32 => ordered::<Int64Type>(&DataType::Int64, greatest),
        integer if integer.is_integer() => ordered::<Int32Type>(&DataType::Int32, greatest),
        DataType::Decimal128(..) => ordered::<Decimal128Type>(argument, greatest),
        DataType::Date32 => ordered::<Date32Type>(argument, greatest),
        DataType::Time64(_) => ordered::<Time64MicrosecondType>(argument, greatest),
        DataType::Timestamp(..) => ordered::<TimestampMicrosecondType>(argument, greatest),
        DataType::Float32 | DataType::Float64 => {
            let empty = if greatest { f64::NEG_INFINITY } else { f64::NAN };
            Fold::<Float64Type, _>::boxed(&DataType::Float64, empty, move |best: f64, value: f64| {
                // One NaN, and an order between the zeros, keep the result free of the rows' order.
                let value = if value.is_nan() { f64::NAN } else { value };
                if best.total_cmp(&value).is_lt() == greatest { value } else { best }
            })
        }
        DataType::Interval(_) => {
            let empty = if greatest { IntervalMonthDayNano::MIN } else { IntervalMonthDayNano::MAX };
            Fold::<IntervalMonthDayNanoType, _>::boxed(argument, empty, move |best, value| {
                let less = (interval_nanoseconds(best), best) < (interval_nanoseconds(value), value);
                if less == greatest { value } else { best }
            })
        }
        _ => return None,
    })
}

pub(super) fn bitwise(function: &str, argument: &DataType) -> Option<Box<dyn Accumulator>> {
    let (held_as, is_integer) = (&DataType::Int64, argument.is_integer() || argument.is_null());
    match function {
        "bool_and" | "bool_or" => extreme(&DataType::Boolean, function == "bool_or"),
        "bit_and" if is_integer => Some(Fold::<Int64Type, _>::boxed(held_as, -1, |bits, value| bits & value)),
        "bit_or" if is_integer => Some(Fold::<Int64Type, _>::boxed(held_as, 0, |bits, value| bits | value)),
        "bit_xor" if is_integer => Some(Fold::<Int64Type, _>::boxed(held_as, 0, |bits, value| bits ^ value)),
        _ => None,
    }
}

struct Fold<T: ArrowPrimitiveType, Combine> {
    /// Arguments are converted to this type, which spares a copy of the code for each rare one.
    held_as: DataType,
    empty: T::Native,
    combine: Combine,
    values: Vec<T::Native>,
    seen: Vec<bool>,
}

impl<T: ArrowPrimitiveType, Combine: Fn(T::Native, T::Native) -> T::Native + Send + 'static>
    Fold<T, Combine>
{
    fn boxed(held_as: &DataType, empty: T::Native, combine: Combine) -> Box<dyn Accumulator> {
        Box::new(Self { held_as: held_as.clone(), empty, combine, values: Vec::new(), seen: Vec::new() })
    }
}

impl<T: ArrowPrimitiveType, Combine: Fn(T::Native, T::Native) -> T::Native + Send> Accumulator
    for Fold<T, Combine>
{
    fn grow(&mut self, groups: usize) {
        grow_to(&mut self.values, groups, || self.empty);
        grow_to(&mut self.seen, groups, || false);
    }

    fn update(&mut self, inputs: &[ArrayRef], groups: &[u32], filter: Option<&BooleanBuffer>) -> Result<()> {
        let input = cast(&inputs[0], &self.held_as)?;
        let (input, values) = (&input.as_primitive::<T>().values()[..], self.values.as_mut_slice());
        let seen = &mut self.seen[..values.len()];
        for_each_row(groups, wanted_rows(&inputs[..1], filter).as_ref(), |row, group| {
            (values[group], seen[group]) = ((self.combine)(values[group], input[row]), true);
        });
        Ok(())
    }

    fn merge(&mut self, states: &[ArrayRef], groups: &[u32]) -> Result<()> {
        self.update(states, groups, None)
    }

    fn states(&mut self, groups: Range<usize>) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.results(groups)?])
    }

    fn results(&mut self, groups: Range<usize>) -> Result<ArrayRef> {
        let (mut values, seen) = (self.values[groups.clone()].to_vec(), &self.seen[groups]);
        let nulls = seen.contains(&false).then(|| {
            // An extreme value under a null would widen the column when it is packed.
            values
                .iter_mut()
                .zip(seen)
                .filter(|(_, seen)| !**seen)
                .for_each(|(value, _)| *value = T::Native::ZERO);
            NullBuffer::from(seen)
        });
        Ok(Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(self.held_as.clone())))
    }

    fn clear(&mut self) {
        (self.values, self.seen) = (Vec::new(), Vec::new());
    }

    fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.values) + capacity_bytes(&self.seen)
    }
}
