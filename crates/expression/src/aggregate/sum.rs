//! `sum` and `avg` of integers, decimals and intervals.
//!
//! Sums are kept wider than their results, and are checked only at the end. So whether a sum
//! overflows does not depend on the order of its rows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::slice;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Int64Array, IntervalMonthDayNanoArray, downcast_integer_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{
    DataType, Decimal128Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, i256,
};
use crossdock_protocol::{ErrorKind, Result};

use super::count::Count;
use super::{Accumulator, capacity_bytes, for_each_row, grow_to, moments, wanted_rows};
use crate::kernels::decimal::{Shape, scaled_quotient};
use crate::kernels::out_of_range;
use crate::kernels::temporal::{INTERVAL, scale_interval};

/// With no more digits than this, it takes over ten trillion rows to overflow 128 bits.
const NEVER_CARRIES_DIGITS: u8 = 25;

pub(super) fn summer(argument: &DataType, average: bool, result: &DataType) -> Option<Box<dyn Accumulator>> {
    let sum = match *argument {
        DataType::Null | DataType::Float32 | DataType::Float64 => return Some(moments::float_sum(average)),
        DataType::Interval(_) => {
            let parts = [(); 3].map(|()| Sum::new(0, false));
            return Some(Box::new(IntervalSum { parts, count: Count::new(1), average }));
        }
        DataType::Decimal128(precision, scale) => Sum::new(scale, precision > NEVER_CARRIES_DIGITS),
        _ if argument.is_integer() => Sum::new(0, false),
        _ => return None,
    };
    let scale = if let DataType::Decimal128(_, scale) = *result { scale } else { sum.scale.max(18) };
    Some(if average { Box::new(Average { sum, count: Count::new(1), scale }) } else { Box::new(sum) })
}

struct Sum {
    scale: i8,
    /// Each wraps around, and `carries` counts how often.
    sums: Vec<i128>,
    seen: Vec<bool>,
    carries: BTreeMap<usize, i64>,
    /// Whether the state has a second column, for the carry.
    may_carry: bool,
}

impl Sum {
    fn new(scale: i8, may_carry: bool) -> Self {
        Self { scale, sums: Vec::new(), seen: Vec::new(), carries: BTreeMap::new(), may_carry }
    }

    fn add<T: Copy + Into<i128>>(&mut self, values: &[T], groups: &[u32], wanted: Option<&BooleanBuffer>) {
        let (sums, carries) = (self.sums.as_mut_slice(), &mut self.carries);
        let seen = &mut self.seen[..sums.len()];
        for_each_row(groups, wanted, |row, group| {
            let (sum, wrapped) = sums[group].overflowing_add(values[row].into());
            (sums[group], seen[group]) = (sum, true);
            if wrapped {
                carry(carries, group, if sum < 0 { 1 } else { -1 });
            }
        });
    }

    fn total(&self, group: usize) -> i256 {
        let carry = self.carries.get(&group).copied().unwrap_or(0);
        i256::from_i128(self.sums[group]) + i256::from_parts(0, carry.into())
    }

    fn wrapped_sums(&self, groups: Range<usize>) -> Decimal128Array {
        let seen = &self.seen[groups.clone()];
        let nulls = seen.contains(&false).then(|| NullBuffer::from(seen));
        Decimal128Array::new(self.sums[groups].to_vec().into(), nulls)
            .with_data_type(DataType::Decimal128(38, self.scale))
    }
}

#[cold]
fn carry(carries: &mut BTreeMap<usize, i64>, group: usize, carry: i64) {
    *carries.entry(group).or_default() += carry;
}

impl Accumulator for Sum {
    fn grow(&mut self, groups: usize) {
        grow_to(&mut self.sums, groups, || 0);
        grow_to(&mut self.seen, groups, || false);
    }

    fn update(&mut self, inputs: &[ArrayRef], groups: &[u32], filter: Option<&BooleanBuffer>) -> Result<()> {
        let (values, wanted) = (inputs[0].as_ref(), wanted_rows(&inputs[..1], filter));
        downcast_integer_array!(
            values => self.add(values.values(), groups, wanted.as_ref()),
            DataType::Decimal128(..) => self.add(values.as_primitive::<Decimal128Type>().values(), groups, wanted.as_ref()),
            other => return Err(ErrorKind::Internal.with(format!("cannot sum {other}"))),
        );
        Ok(())
    }

    fn merge(&mut self, states: &[ArrayRef], groups: &[u32]) -> Result<()> {
        if self.may_carry {
            for (&group, count) in groups.iter().zip(states[1].as_primitive::<Int64Type>()) {
                if let Some(count) = count.filter(|&count| count != 0) {
                    carry(&mut self.carries, group as usize, count);
                }
            }
        }
        self.update(states, groups, None)
    }

    fn states(&mut self, groups: Range<usize>) -> Result<Vec<ArrayRef>> {
        let mut states: Vec<ArrayRef> = vec![Arc::new(self.wrapped_sums(groups.clone()))];
        if self.may_carry {
            let carries = groups.map(|group| self.carries.get(&group).copied().unwrap_or(0));
            states.push(Arc::new(Int64Array::from_iter_values(carries)));
        }
        Ok(states)
    }

    fn results(&mut self, groups: Range<usize>) -> Result<ArrayRef> {
        let sums = self.wrapped_sums(groups.clone());
        let shape = Shape::of(sums.data_type())?;
        if self.carries.range(groups).any(|(_, &carry)| carry != 0)
            || !sums.values().iter().all(|&sum| shape.holds(sum))
        {
            return Err(out_of_range(sums.data_type()));
        }
        Ok(Arc::new(sums))
    }

    fn clear(&mut self) {
        *self = Self::new(self.scale, self.may_carry);
    }

    fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.sums) + capacity_bytes(&self.seen) + 32 * self.carries.len()
    }
}

struct Average {
    sum: Sum,
    count: Count,
    scale: i8,
}

impl Accumulator for Average {
    fn grow(&mut self, groups: usize) {
        self.count.grow(groups);
        self.sum.grow(groups);
    }

    fn update(&mut self, inputs: &[ArrayRef], groups: &[u32], filter: Option<&BooleanBuffer>) -> Result<()> {
        self.count.update(inputs, groups, filter)?;
        self.sum.update(inputs, groups, filter)
    }

    fn merge(&mut self, states: &[ArrayRef], groups: &[u32]) -> Result<()> {
        self.count.merge(states, groups)?;
        self.sum.merge(&states[1..], groups)
    }

    fn states(&mut self, groups: Range<usize>) -> Result<Vec<ArrayRef>> {
        Ok([self.count.states(groups.clone())?, self.sum.states(groups)?].concat())
    }

    fn results(&mut self, groups: Range<usize>) -> Result<ArrayRef> {
        let data_type = DataType::Decimal128(38, self.scale);
        let (shape, exponent) = (Shape::of(&data_type)?, i32::from(self.scale) - i32::from(self.sum.scale));
        let average = |group: usize| match self.count.counts[group] {
            0 => Ok(None),
            count => match scaled_quotient(self.sum.total(group), exponent, count.into()) {
                Some(average) if shape.holds(average) => Ok(Some(average)),
                _ => Err(out_of_range(&data_type)),
            },
        };
        Ok(Arc::new(groups.map(average).collect::<Result<Decimal128Array>>()?.with_data_type(data_type)))
    }

    fn clear(&mut self) {
        self.count.clear();
        self.sum.clear();
    }

    fn memory_bytes(&self) -> usize {
        self.count.memory_bytes() + self.sum.memory_bytes()
    }
}

struct IntervalSum {
    /// Months, days and nanoseconds.
    parts: [Sum; 3],
    count: Count,
    average: bool,
}

impl IntervalSum {
    fn result(&self, group: usize) -> Option<IntervalMonthDayNano> {
        let [months, days, nanoseconds] = self.parts.each_ref().map(|part| part.sums[group]);
        let (months, days) = (months.try_into().ok()?, days.try_into().ok()?);
        if !self.average {
            return Some(IntervalMonthDayNano::new(months, days, nanoseconds.try_into().ok()?));
        }
        let count = self.count.counts[group];
        let calendar =
            scale_interval(IntervalMonthDayNano::new(months, days, 0), |part| part / count as f64).ok()?;
        let microseconds = scaled_quotient(i256::from_i128(nanoseconds), -3, count.into())?;
        calendar.checked_add(IntervalMonthDayNano::new(0, 0, (microseconds * 1000).try_into().ok()?))
    }
}

impl Accumulator for IntervalSum {
    fn grow(&mut self, groups: usize) {
        self.count.grow(groups);
        self.parts.iter_mut().for_each(|part| part.grow(groups));
    }

    fn update(&mut self, inputs: &[ArrayRef], groups: &[u32], filter: Option<&BooleanBuffer>) -> Result<()> {
        let (intervals, wanted) =
            (inputs[0].as_primitive::<IntervalMonthDayNanoType>(), wanted_rows(&inputs[..1], filter));
        for (index, part) in self.parts.iter_mut().enumerate() {
            let pick = |value: &IntervalMonthDayNano| {
                [value.months.into(), value.days.into(), value.nanoseconds][index]
            };
            part.add(&intervals.values().iter().map(pick).collect::<Vec<i64>>(), groups, wanted.as_ref());
        }
        self.count.update(inputs, groups, filter)
    }

    fn merge(&mut self, states: &[ArrayRef], groups: &[u32]) -> Result<()> {
        for (part, state) in self.parts.iter_mut().zip(&states[1..]) {
            part.merge(slice::from_ref(state), groups)?;
        }
        self.count.merge(states, groups)
    }

    fn states(&mut self, groups: Range<usize>) -> Result<Vec<ArrayRef>> {
        let mut states = self.count.states(groups.clone())?;
        for part in &mut self.parts {
            states.extend(part.states(groups.clone())?);
        }
        Ok(states)
    }

    fn results(&mut self, groups: Range<usize>) -> Result<ArrayRef> {
        let result = |group: usize| match self.count.counts[group] {
            0 => Ok(None),
            _ => self.result(group).map(Some).ok_or_else(|| out_of_range(&INTERVAL)),
        };
        Ok(Arc::new(groups.map(result).collect::<Result<IntervalMonthDayNanoArray>>()?))
    }

    fn clear(&mut self) {
        self.count.clear();
        self.parts.iter_mut().for_each(Sum::clear);
    }

    fn memory_bytes(&self) -> usize {
        self.count.memory_bytes() + self.parts.iter().map(Sum::memory_bytes).sum::<usize>()
    }
}
