//! Comparisons. They agree with the order and the equality that sorts and joins use.

use arrow::array::{
    Array, AsArray, BooleanArray, ByteView, MAX_INLINE_VIEW_LEN, StringViewArray, make_comparator,
};
use arrow::buffer::BooleanBuffer;
use arrow::compute::SortOptions;
use arrow::compute::kernels::cmp;
use arrow::datatypes::{DataType, Float32Type, Float64Type, IntervalMonthDayNanoType};
use crossdock_keys::prefetch;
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
        DataType::Utf8View if !left.constant && !right.constant => {
            equal_strings(left.array.as_string_view(), right.array.as_string_view())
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

/// After a join, one side's strings lie all over memory, so they are asked for a block ahead.
fn equal_strings(left: &StringViewArray, right: &StringViewArray) -> BooleanBuffer {
    let [left_buffers, right_buffers] = [left, right]
        .map(|strings| strings.data_buffers().iter().map(|buffer| buffer.as_slice()).collect::<Vec<_>>());
    let is_long = |view: u128| view as u32 > MAX_INLINE_VIEW_LEN;
    let ask_for = |buffers: &[&[u8]], views: &[u128], block: usize| {
        for &view in views.iter().skip(64 * block).take(64).filter(|&&view| is_long(view)) {
            let string = long_string(buffers, view);
            prefetch(string, 0);
            prefetch(string, string.len() - 1);
        }
    };
    let blocks = left.views().chunks(64).zip(right.views().chunks(64)).enumerate();
    let words = blocks.map(|(block, (left_views, right_views))| {
        ask_for(&left_buffers, left.views(), block + 1);
        ask_for(&right_buffers, right.views(), block + 1);
        pack(left_views.iter().zip(right_views).map(|(&left, &right)| {
            // The low word of a view is the string's length and its first four bytes.
            match is_long(left) && left as u64 == right as u64 {
                true => same_bytes(long_string(&left_buffers, left), long_string(&right_buffers, right)),
                false => left == right,
            }
        }))
    });
    BooleanBuffer::new(words.collect::<Vec<_>>().into(), 0, left.len())
}

#[inline]
fn long_string<'a>(buffers: &[&'a [u8]], view: u128) -> &'a [u8] {
    let view = ByteView::from(view);
    &buffers[view.buffer_index as usize][view.offset as usize..][..view.length as usize]
}

/// The strings have the same length. Short ones are compared without a call.
#[inline]
fn same_bytes(left: &[u8], right: &[u8]) -> bool {
    match left.len() {
        16..=32 => {
            (left.first_chunk::<16>() == right.first_chunk())
                & (left.last_chunk::<16>() == right.last_chunk())
        }
        _ => left == right,
    }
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
