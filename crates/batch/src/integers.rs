//! Integers of 32 or 64 bits with known bounds, and the columns that consist of them.

use std::hint::select_unpredictable;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, PrimitiveArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::{
    ArrowNativeType, ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Int32Type, Int64Type,
    Time64MicrosecondType, TimeUnit, TimestampMicrosecondType,
};

use crate::compress::{compress, filter_nulls};
use crate::flags::{only_if_any, slice_nulls, update_by_flags};
use crate::take::{take_nulls, take_values};
use crate::vectors::{map_values, vectorized};

/// Whether a column of this type can be [`Narrow`].
pub fn is_narrowable(data_type: &DataType) -> bool {
    use DataType::*;
    use TimeUnit::Microsecond;
    matches!(
        data_type,
        Int32 | Int64 | Date32 | Decimal128(..) | Time64(Microsecond) | Timestamp(Microsecond, _)
    )
}

/// An inclusive range. It need not be the tightest one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bounds {
    pub min: i64,
    pub max: i64,
}

impl Bounds {
    /// The tightest bounds of `values`, or zero if there are none.
    pub fn of<T: Width>(values: &[T]) -> Self {
        let first = values.first().copied().unwrap_or_default();
        vectorized(
            #[inline(always)]
            move || {
                let mut min = first;
                let mut max = first;
                for &value in values {
                    min = min.min(value);
                    max = max.max(value);
                }
                Self { min: min.widen(), max: max.widen() }
            },
        )
    }

    /// The tightest bounds of the values that are not null, if there are any.
    pub fn of_valid<T: Width>(values: &[T], nulls: Option<&NullBuffer>) -> Option<Self> {
        const STEP_ROWS: usize = 1024;
        let Some(nulls) = nulls else { return (!values.is_empty()).then(|| Self::of(values)) };
        let filler = values[nulls.valid_indices().next()?];
        let mut buffer = [filler; STEP_ROWS];
        let steps = values.chunks(STEP_ROWS).enumerate().map(|(step, values)| {
            let filled = &mut buffer[..values.len()];
            filled.copy_from_slice(values);
            fill_nulls(filled, nulls, step * STEP_ROWS, filler);
            Self::of(filled)
        });
        steps.reduce(Self::union)
    }

    pub fn contains(self, value: i64) -> bool {
        self.min <= value && value <= self.max
    }

    pub fn fits_i32(self) -> bool {
        i32::try_from(self.min).is_ok() && i32::try_from(self.max).is_ok()
    }

    pub fn union(self, other: Self) -> Self {
        Self { min: self.min.min(other.min), max: self.max.max(other.max) }
    }

    /// How many bits a value's distance from `min` can take.
    pub fn bits(self) -> u32 {
        u64::BITS - self.max.abs_diff(self.min).leading_zeros()
    }

    /// The greatest absolute value.
    pub fn magnitude(self) -> u64 {
        self.min.unsigned_abs().max(self.max.unsigned_abs())
    }
}

/// One of the types that [`Values`] are stored as.
pub trait Width: ArrowNativeType + Ord {
    fn widen(self) -> i64;

    fn truncate(value: i64) -> Self;

    fn values(buffer: ScalarBuffer<Self>) -> Values;
}

impl Width for i32 {
    #[inline(always)]
    fn widen(self) -> i64 {
        self.into()
    }

    #[inline(always)]
    fn truncate(value: i64) -> Self {
        value as Self
    }

    fn values(buffer: ScalarBuffer<Self>) -> Values {
        Values::I32(buffer)
    }
}

impl Width for i64 {
    #[inline(always)]
    fn widen(self) -> i64 {
        self
    }

    #[inline(always)]
    fn truncate(value: i64) -> Self {
        value
    }

    fn values(buffer: ScalarBuffer<Self>) -> Values {
        Values::I64(buffer)
    }
}

#[derive(Clone, Debug)]
pub enum Values {
    I32(ScalarBuffer<i32>),
    I64(ScalarBuffer<i64>),
}

impl<T: Width> From<ScalarBuffer<T>> for Values {
    fn from(buffer: ScalarBuffer<T>) -> Self {
        T::values(buffer)
    }
}

impl<T: Width> From<Vec<T>> for Values {
    fn from(values: Vec<T>) -> Self {
        T::values(values.into())
    }
}

/// Compiles `$body` once for each [`Width`], with `$slice` bound to the values of some [`Integers`].
#[macro_export]
macro_rules! with_values {
    ($integers:expr, |$slice:ident| $body:expr) => {
        match $integers.values() {
            $crate::Values::I32(values) => {
                let $slice: &[i32] = values;
                $body
            }
            $crate::Values::I64(values) => {
                let $slice: &[i64] = values;
                $body
            }
        }
    };
}

/// The bounds hold for the slots under nulls too, so a kernel can rule out overflow without looking at nulls.
#[derive(Clone, Debug)]
pub struct Integers {
    values: Values,
    nulls: Option<NullBuffer>,
    bounds: Bounds,
}

impl Integers {
    /// The caller vouches for the bounds.
    pub fn new(values: impl Into<Values>, nulls: Option<NullBuffer>, bounds: Bounds) -> Self {
        let integers = Self { values: values.into(), nulls: only_if_any(nulls), bounds };
        debug_assert!(integers.nulls().is_none_or(|nulls| nulls.len() == integers.len()));
        debug_assert!(with_values!(integers, |values| values
            .iter()
            .all(|&value| bounds.contains(Width::widen(value)))));
        integers
    }

    /// Finds the tightest bounds of the values that are not null, and moves the slots under nulls into them.
    pub fn measured(values: impl Into<Values>, nulls: Option<NullBuffer>) -> Self {
        match values.into() {
            Values::I32(values) => Self::measure(values, only_if_any(nulls)),
            Values::I64(values) => Self::measure(values, only_if_any(nulls)),
        }
    }

    fn measure<T: Width>(mut values: ScalarBuffer<T>, nulls: Option<NullBuffer>) -> Self {
        if let Some(nulls) = &nulls {
            let filler = nulls.valid_indices().next().map_or_else(T::default, |row| values[row]);
            let mut filled = Vec::from(values);
            fill_nulls(&mut filled, nulls, 0, filler);
            values = filled.into();
        }
        Self { bounds: Bounds::of(&values), values: values.into(), nulls }
    }

    /// The values of a flat array. `None` unless its type [`is_narrowable`] and they all fit in 64 bits.
    pub fn of(array: &dyn Array) -> Option<Self> {
        fn shared<T: ArrowPrimitiveType<Native: Width>>(array: &dyn Array) -> Option<Values> {
            Some(array.as_primitive_opt::<T>()?.values().clone().into())
        }
        let values = match array.data_type() {
            DataType::Int32 => shared::<Int32Type>(array),
            DataType::Date32 => shared::<Date32Type>(array),
            DataType::Int64 => shared::<Int64Type>(array),
            DataType::Time64(_) => shared::<Time64MicrosecondType>(array),
            DataType::Timestamp(..) => shared::<TimestampMicrosecondType>(array),
            DataType::Decimal128(..) => narrowed(array.as_primitive()),
            _ => None,
        };
        Some(Self::measured(values?, array.nulls().cloned()))
    }

    /// One value, or null, for every row.
    pub fn repeated(value: Option<i64>, rows: usize) -> Self {
        let nulls = value.is_none().then(|| NullBuffer::new_null(rows));
        let value = value.unwrap_or(0);
        let bounds = Bounds { min: value, max: value };
        match i32::try_from(value) {
            Ok(value) => Self::new(vec![value; rows], nulls, bounds),
            Err(_) => Self::new(vec![value; rows], nulls, bounds),
        }
    }

    #[inline]
    pub fn values(&self) -> &Values {
        &self.values
    }

    /// `None` if no row is null.
    #[inline]
    pub fn nulls(&self) -> Option<&NullBuffer> {
        self.nulls.as_ref()
    }

    #[inline]
    pub fn bounds(&self) -> Bounds {
        self.bounds
    }

    pub fn len(&self) -> usize {
        with_values!(self, |values| values.len())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// What a row's slot holds, even if the row is null.
    #[inline]
    pub fn value(&self, row: usize) -> i64 {
        with_values!(self, |values| Width::widen(values[row]))
    }

    pub fn with_nulls(self, nulls: Option<NullBuffer>) -> Self {
        Self { nulls: only_if_any(nulls), ..self }
    }

    pub fn to_i64(&self) -> ScalarBuffer<i64> {
        match &self.values {
            Values::I32(values) => map_values(values, i64::from).into(),
            Values::I64(values) => values.clone(),
        }
    }

    /// Truncates values that do not fit.
    pub fn to_i32(&self) -> ScalarBuffer<i32> {
        match &self.values {
            Values::I32(values) => values.clone(),
            Values::I64(values) => map_values(values, |value| value as i32).into(),
        }
    }

    /// The same values, in 32 bits if their bounds allow.
    pub fn narrowest(self) -> Self {
        if self.bounds.fits_i32() { Self { values: self.to_i32().into(), ..self } } else { self }
    }

    pub fn take(&self, rows: &[u32]) -> Self {
        self.take_with_nulls(rows, take_nulls(self.nulls(), rows))
    }

    pub(crate) fn take_with_nulls(&self, rows: &[u32], nulls: Option<NullBuffer>) -> Self {
        Self {
            values: with_values!(self, |values| take_values(values, rows).into()),
            nulls,
            bounds: self.bounds,
        }
    }

    pub fn filter(&self, flags: &BooleanBuffer) -> Self {
        let values = with_values!(self, |values| compress(values, flags).into());
        Self { values, nulls: filter_nulls(self.nulls(), flags), bounds: self.bounds }
    }

    pub fn slice(&self, first: usize, rows: usize) -> Self {
        let values = match &self.values {
            Values::I32(values) => values.slice(first, rows).into(),
            Values::I64(values) => values.slice(first, rows).into(),
        };
        Self { values, nulls: slice_nulls(self.nulls(), first, rows), bounds: self.bounds }
    }

    /// What these keep alive, which for a slice is more than it shows.
    pub fn memory_bytes(&self) -> usize {
        let values = match &self.values {
            Values::I32(values) => values.inner(),
            Values::I64(values) => values.inner(),
        };
        values.capacity() + self.nulls().map_or(0, |nulls| nulls.buffer().capacity())
    }
}

fn fill_nulls<T: Width>(values: &mut [T], nulls: &NullBuffer, first_row: usize, filler: T) {
    let fill = move |value, is_valid| select_unpredictable(is_valid, value, filler);
    update_by_flags(values, nulls.inner(), first_row, fill);
}

/// What lies under a null need not fit.
fn narrowed(decimals: &PrimitiveArray<Decimal128Type>) -> Option<Values> {
    let excess = |value: i128| (value >> 64) as i64 ^ (value as i64) >> 63;
    let values = decimals.values();
    let all_fit = values.iter().fold(0, |any, &value| any | excess(value)) == 0
        || decimals.iter().flatten().all(|value| excess(value) == 0);
    all_fit.then(|| Values::I64(values.iter().map(|&value| value as i64).collect()))
}

/// Integers, dates, times or unscaled decimals, at a width that does not depend on their type.
#[derive(Clone, Debug)]
pub struct Narrow {
    pub(crate) data_type: DataType,
    pub(crate) integers: Integers,
}

impl Narrow {
    pub fn integers(&self) -> &Integers {
        &self.integers
    }

    pub(crate) fn flatten(&self) -> ArrayRef {
        let integers = &self.integers;
        match &self.data_type {
            DataType::Int32 => self.array::<Int32Type>(integers.to_i32()),
            DataType::Date32 => self.array::<Date32Type>(integers.to_i32()),
            DataType::Int64 => self.array::<Int64Type>(integers.to_i64()),
            DataType::Time64(_) => self.array::<Time64MicrosecondType>(integers.to_i64()),
            DataType::Timestamp(..) => self.array::<TimestampMicrosecondType>(integers.to_i64()),
            _ => {
                let wide =
                    with_values!(integers, |values| values.iter().map(|&value| i128::from(value)).collect());
                self.array::<Decimal128Type>(wide)
            }
        }
    }

    fn array<T: ArrowPrimitiveType>(&self, values: ScalarBuffer<T::Native>) -> ArrayRef {
        let array = PrimitiveArray::<T>::new(values, self.integers.nulls.clone());
        Arc::new(array.with_data_type(self.data_type.clone()))
    }
}
