//! Comparisons. They agree with the order and the equality that sorts and joins use.

use arrow::array::{AsArray, BooleanArray, ByteView, MAX_INLINE_VIEW_LEN, StringViewArray, make_comparator};
use arrow::buffer::BooleanBuffer;
use arrow::compute::SortOptions;
use arrow::compute::kernels::cmp;
use arrow::datatypes::{DataType, Float32Type, Float64Type, IntervalMonthDayNanoType};
use crossdock_keys::{prefetch, same_bytes};
use crossdock_plan::BinaryOperator::{self, *};
use crossdock_plan::Numeric;
use crossdock_protocol::Result;

use super::temporal::interval_length;
use crate::cast::cast;
use crate::trimmed;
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
fn float_less(left: f64, right: f64) -> bool {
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
        DataType::Utf8View
            if right.constant
                && right.array.as_string_view().value(0).len() <= MAX_INLINE_VIEW_LEN as usize =>
        {
            // A short string is its own view, so no string needs to be looked at.
            let (left, right) = (left.array.as_string_view(), right.array.as_string_view());
            test(pair, left.views(), right.views(), |left, right| left == right)
        }
        DataType::Utf8View if !left.constant && !right.constant => {
            equal_strings(left.array.as_string_view(), right.array.as_string_view())
        }
        DataType::Interval(_) => intervals(pair, |left, right| left == right)?,
        number if Numeric::of(number).is_some() => super::numeric::compare(pair, std::cmp::Ordering::Equal)?,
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
        number if Numeric::of(number).is_some() => super::numeric::compare(pair, std::cmp::Ordering::Less)?,
        nested if nested.is_nested() => by_comparator(pair, std::cmp::Ordering::Less)?,
        _ => cmp::lt(left, right)?.into_parts().0,
    })
}

fn equal_strings(left: &StringViewArray, right: &StringViewArray) -> BooleanBuffer {
    let (left, right) = (Strings::of(left), Strings::of(right));
    let blocks = left.views.chunks(64).zip(right.views.chunks(64)).enumerate();
    let words = blocks.map(|(block, (left_views, right_views))| {
        left.prefetch_block(block + 1);
        right.prefetch_block(block + 1);
        left_views.iter().zip(right_views).rev().fold(0, |word, (&ours, &theirs)| {
            // The low word of a view is the string's length and its first four bytes.
            let same = match ours as u32 > MAX_INLINE_VIEW_LEN && ours as u64 == theirs as u64 {
                // SAFETY: each view is its array's own, and both are long.
                true => unsafe { same_bytes(left.long(ours), right.long(theirs)) },
                false => ours == theirs,
            };
            word << 1 | u64::from(same)
        })
    });
    BooleanBuffer::new(words.collect::<Vec<_>>().into(), 0, left.views.len())
}

struct Strings<'a> {
    views: &'a [u128],
    buffers: Vec<&'a [u8]>,
    /// After a join, one side's strings lie all over more memory than the cache holds.
    is_scattered: bool,
}

impl<'a> Strings<'a> {
    fn of(strings: &'a StringViewArray) -> Self {
        let buffers: Vec<_> = strings.data_buffers().iter().map(|buffer| buffer.as_slice()).collect();
        let is_scattered = buffers.iter().map(|buffer| buffer.len()).sum::<usize>() > 1 << 20;
        Self { views: strings.views(), buffers, is_scattered }
    }

    /// What a short string's view seems to point at is asked for too, which is harmless.
    #[inline]
    fn prefetch_block(&self, block: usize) {
        let Some(views) = self.views.chunks(64).nth(block).filter(|_| self.is_scattered) else { return };
        for view in views.iter().map(|&view| ByteView::from(view)) {
            let buffer = self.buffers[(view.buffer_index as usize).min(self.buffers.len() - 1)];
            prefetch(buffer, view.offset as usize);
            prefetch(buffer, view.offset as usize + 16);
        }
    }

    /// # Safety
    /// `view` must be one of `self.views`, and of a string that is not inline.
    #[inline]
    unsafe fn long(&self, view: u128) -> &'a [u8] {
        let view = ByteView::from(view);
        let start = view.offset as usize;
        // SAFETY: in a valid array every long view, even a null's, lies within its buffer.
        unsafe {
            self.buffers
                .get_unchecked(view.buffer_index as usize)
                .get_unchecked(start..start + view.length as usize)
        }
    }
}

fn intervals(pair: Pair, holds: impl Fn(i128, i128) -> bool) -> Result<BooleanBuffer> {
    let left = pair.left.values::<IntervalMonthDayNanoType>()?;
    let right = pair.right.values::<IntervalMonthDayNanoType>()?;
    Ok(test(pair, left, right, |left, right| holds(interval_length(left), interval_length(right))))
}

fn by_comparator(pair: Pair, wanted: std::cmp::Ordering) -> Result<BooleanBuffer> {
    let [left, right] = [pair.left, pair.right].map(|side| crossdock_keys::normalize(&trimmed(&side.array)));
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
