//! Comparisons. They agree with the order and the equality that sorts and joins use.

use arrow::array::{AsArray, BooleanArray, make_comparator};
use arrow::buffer::BooleanBuffer;
use arrow::compute::SortOptions;
use arrow::compute::kernels::cmp;
use arrow::datatypes::{DataType, Float32Type, Float64Type, IntervalMonthDayNanoType};
use crossdock_plan::BinaryOperator::{self, *};
use crossdock_protocol::Result;

use super::temporal::interval_nanoseconds;
use crate::cast::cast;
use crate::value::Pair;

pub fn compare(operator: BinaryOperator, pair: Pair) -> Result<BooleanArray> {
    if pair.left.data_type() != pair.right.data_type() {
        let right = pair.right.map(|array| cast(array, pair.left.data_type()))?;
        return compare(operator, Pair { left: pair.left, right: &right });
    }
    let swapped = Pair { left: pair.right, right: pair.left };
    let holds = match operator {
        Equal => equal(pair)?,
        NotEqual => !&equal(pair)?,
        Less => less(pair)?,
        GreaterOrEqual => !&less(pair)?,
        Greater => less(swapped)?,
        _ => !&less(swapped)?,
    };
    Ok(BooleanArray::new(holds, pair.nulls()))
}

#[inline]
pub fn float_less(left: f64, right: f64) -> bool {
    (left < right) | (!left.is_nan() & right.is_nan())
}

#[inline]
fn float_equal(left: f64, right: f64) -> bool {
    (left == right) | (left.is_nan() & right.is_nan())
}

fn equal(pair: Pair) -> Result<BooleanBuffer> {
    let Pair { left, right } = pair;
    Ok(match left.data_type() {
        DataType::Float64 => {
            test(pair, left.values::<Float64Type>()?, right.values::<Float64Type>()?, float_equal)
        }
        DataType::Float32 => {
            test(pair, left.values::<Float32Type>()?, right.values::<Float32Type>()?, |left, right| {
                float_equal(left.into(), right.into())
            })
        }
        DataType::Utf8View if right.constant && right.array.as_string_view().value(0).len() <= 12 => {
            // A short string is its own view, so no string needs to be looked at.
            let (left, right) = (left.array.as_string_view(), right.array.as_string_view());
            test(pair, left.views(), right.views(), |left, right| left == right)
        }
        DataType::Interval(_) => intervals(pair, |left, right| left == right)?,
        nested if nested.is_nested() => by_comparator(pair, std::cmp::Ordering::Equal)?,
        _ => cmp::eq(left, right)?.into_parts().0,
    })
}

fn less(pair: Pair) -> Result<BooleanBuffer> {
    let Pair { left, right } = pair;
    Ok(match left.data_type() {
        DataType::Float64 => {
            test(pair, left.values::<Float64Type>()?, right.values::<Float64Type>()?, float_less)
        }
        DataType::Float32 => {
            test(pair, left.values::<Float32Type>()?, right.values::<Float32Type>()?, |left, right| {
                float_less(left.into(), right.into())
            })
        }
        DataType::Interval(_) => intervals(pair, |left, right| left < right)?,
        nested if nested.is_nested() => by_comparator(pair, std::cmp::Ordering::Less)?,
        _ => cmp::lt(left, right)?.into_parts().0,
    })
}

fn intervals(pair: Pair, holds: impl Fn(i128, i128) -> bool) -> Result<BooleanBuffer> {
    let left = pair.left.values::<IntervalMonthDayNanoType>()?;
    let right = pair.right.values::<IntervalMonthDayNanoType>()?;
    Ok(test(pair, left, right, |left, right| holds(interval_nanoseconds(left), interval_nanoseconds(right))))
}

fn by_comparator(pair: Pair, wanted: std::cmp::Ordering) -> Result<BooleanBuffer> {
    let (left, right) =
        (crossdock_keys::normalize(&pair.left.array), crossdock_keys::normalize(&pair.right.array));
    let order = make_comparator(&left, &right, SortOptions { descending: false, nulls_first: false })?;
    Ok(BooleanBuffer::collect_bool(pair.rows(), |row| {
        order(pair.left.index(row), pair.right.index(row)) == wanted
    }))
}

#[inline]
fn test<T: Copy>(pair: Pair, left: &[T], right: &[T], holds: impl Fn(T, T) -> bool) -> BooleanBuffer {
    let words: Vec<u64> = match (pair.left.constant, pair.right.constant) {
        (true, false) => {
            right.chunks(64).map(|chunk| pack(chunk.iter().map(|&right| holds(left[0], right)))).collect()
        }
        (false, true) => {
            left.chunks(64).map(|chunk| pack(chunk.iter().map(|&left| holds(left, right[0])))).collect()
        }
        _ => (left.chunks(64).zip(right.chunks(64)))
            .map(|(left, right)| pack(left.iter().zip(right).map(|(&left, &right)| holds(left, right))))
            .collect(),
    };
    BooleanBuffer::new(words.into(), 0, pair.rows())
}

#[inline]
fn pack(bits: impl Iterator<Item = bool>) -> u64 {
    bits.enumerate().fold(0, |word, (position, bit)| word | u64::from(bit) << position)
}
