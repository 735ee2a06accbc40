//! Arithmetic on numbers that each have their own scale. It is done in 128 bits, and again without a limit for
//! the rows that overflow those.

use std::cmp::Ordering;

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use crossdock_plan::BinaryOperator::{self, *};
use crossdock_plan::Numeric;
use crossdock_plan::number::{Number, Numbers, NumbersBuilder, Small};
use crossdock_protocol::Result;

use super::division::Divided;
use super::marks;
use crate::value::Pair;

/// Builds an array of type `result`. A row that is not null has what `quick` gives, or else what `general` does.
#[inline(always)]
pub fn map_rows(
    rows: usize,
    nulls: Option<NullBuffer>,
    result: &DataType,
    quick: impl Fn(usize) -> Option<Small>,
    general: impl Fn(usize) -> Result<Number>,
) -> Result<ArrayRef> {
    let mut builder = NumbersBuilder::with_capacity(rows);
    for row in 0..rows {
        let is_null = nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
        match if is_null { Some(Small::default()) } else { quick(row) } {
            Some(small) => builder.push_small(small),
            None => builder.push(&general(row)?.bounded()?),
        }
    }
    Ok(builder.finish(Numeric::of_operand(result), nulls))
}

/// The same for a function of one array's values.
pub fn map_values(
    array: &ArrayRef,
    result: &DataType,
    quick: impl Fn(Small) -> Option<Small>,
    general: impl Fn(Number) -> Number,
) -> Result<ArrayRef> {
    let numbers = Numbers::of(array)?;
    let quick = |row| quick(numbers.small(row)?);
    map_rows(array.len(), array.nulls().cloned(), result, quick, |row| Ok(general(numbers.get(row))))
}

/// Builds an array of type `result`, and does not limit the numbers' digits.
pub fn collect(numbers: impl Iterator<Item = Result<Option<Number>>>, result: Numeric) -> Result<ArrayRef> {
    let mut builder = NumbersBuilder::with_capacity(numbers.size_hint().0);
    let mut nulls = arrow::array::NullBufferBuilder::new(0);
    for number in numbers {
        let number = number?;
        nulls.append(number.is_some());
        builder.push(&number.unwrap_or_default());
    }
    Ok(builder.finish(result, nulls.finish()))
}

pub fn negate(array: &ArrayRef) -> Result<ArrayRef> {
    let quick = |value| Small::default().minus(value);
    let negated = map_values(array, array.data_type(), quick, |value| Number::default().minus(&value))?;
    marks::inherit(negated, array)
}

/// Each operand is a decimal or a [`Numeric`].
pub fn arithmetic(operator: BinaryOperator, pair: Pair, result: &DataType) -> Result<ArrayRef> {
    let sources = [&pair.left.array, &pair.right.array];
    let computed = match operator {
        Add => combine(pair, result, Small::plus, |left, right| Ok(left.plus(right))),
        Subtract => combine(pair, result, Small::minus, |left, right| Ok(left.minus(right))),
        Multiply => combine(pair, result, Small::times, |left, right| Ok(left.times(right))),
        Divide if let Some(divided) = Divided::of(pair.left, pair.right, pair.rows()) => {
            combine_rest(pair, result, |row| divided.get(row), Small::quotient, Number::quotient)
        }
        Divide => combine(pair, result, Small::quotient, Number::quotient),
        _ => combine(pair, result, Small::remainder, Number::remainder),
    }?;
    marks::of_arithmetic(computed, operator, sources)
}

fn combine(
    pair: Pair,
    result: &DataType,
    quick: impl Fn(Small, Small) -> Option<Small>,
    general: fn(&Number, &Number) -> Result<Number>,
) -> Result<ArrayRef> {
    combine_rest(pair, result, |_| None, quick, general)
}

/// Combines only the rows whose result is not `known`.
#[inline(always)]
fn combine_rest(
    pair: Pair,
    result: &DataType,
    known: impl Fn(usize) -> Option<Small>,
    quick: impl Fn(Small, Small) -> Option<Small>,
    general: fn(&Number, &Number) -> Result<Number>,
) -> Result<ArrayRef> {
    let left = Numbers::of(&pair.left.array)?;
    let right = Numbers::of(&pair.right.array)?;
    let quick = |row| quick(left.small(pair.left.index(row))?, right.small(pair.right.index(row))?);
    map_rows(
        pair.rows(),
        pair.nulls(),
        result,
        #[inline(always)]
        |row| known(row).or_else(|| quick(row)),
        |row| general(&left.get(pair.left.index(row)), &right.get(pair.right.index(row))),
    )
}

/// The rows in which the left number has the `wanted` order to the right one.
pub fn compare(pair: Pair, wanted: Ordering) -> Result<BooleanBuffer> {
    let left = Numbers::of(&pair.left.array)?;
    let right = Numbers::of(&pair.right.array)?;
    Ok(BooleanBuffer::collect_bool(pair.rows(), |row| {
        let [ours, theirs] = [pair.left.index(row), pair.right.index(row)];
        let quick = left.small(ours).zip(right.small(theirs)).and_then(|(left, right)| left.compare(right));
        quick.unwrap_or_else(|| left.get(ours).compare(&right.get(theirs))) == wanted
    }))
}
