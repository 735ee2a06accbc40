//! Puts the values of an inequality on one line of floats, whatever their type.
//!
//! Values that differ may share a place, but their order is never turned round. So comparing places
//! lets some pairs through that do not match, which the residual then drops, and loses none that do.

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, RecordBatch};
use arrow::datatypes::{
    DataType, Decimal128Type, Float32Type, Float64Type, IntervalMonthDayNanoType, IntervalUnit,
};
use crossdock_expression::{Evaluator, interval_nanoseconds};
use crossdock_plan::{Inequality, Margin, Side};
use crossdock_protocol::Result;

use super::words::integers;

/// The place of a build row that can match nothing. Its negation is that of such a probe row.
pub(super) const NOWHERE: f64 = f64::INFINITY;

/// A larger one could move the place of an infinite value, so it is taken to rule nothing out.
const MAX_MARGIN: f64 = 1e200;
/// Covers the rounding of a `real` difference.
const MARGIN_ERROR: f64 = 1e-6;
/// Covers the rounding of two places and of their sum with a margin.
const PLACE_ERROR: f64 = 16.0 * f64::EPSILON;

/// An inequality, restated so that a pair can match only if the build row's place is at most the probe row's.
pub(super) struct Line {
    lesser: Side,
    left: Evaluator,
    right: Evaluator,
    margin: Option<f64>,
}

impl Line {
    pub fn new(inequality: &Inequality) -> Result<Self> {
        let measure = |value: ArrayRef| places(&value).map_or(f64::MAX, |places| places[0]);
        let margin = match &inequality.margin {
            Margin::None => None,
            Margin::Plus(value) => Some(measure(value.to_array()?)),
            Margin::Minus(value) => Some(-measure(value.to_array()?)),
        };
        Ok(Self {
            lesser: inequality.lesser,
            left: Evaluator::new(inequality.value(Side::Left))?,
            right: Evaluator::new(inequality.value(Side::Right))?,
            margin: margin.map(|margin| if margin.abs() <= MAX_MARGIN { margin } else { f64::INFINITY }),
        })
    }

    pub fn of_build_rows(&self, side: Side, rows: &RecordBatch) -> Vec<f64> {
        self.of_rows(side, rows, if side == self.lesser { 1.0 } else { -1.0 }, NOWHERE)
    }

    pub fn of_probe_rows(&self, side: Side, rows: &RecordBatch) -> Vec<f64> {
        self.of_rows(side, rows, if side == self.lesser { -1.0 } else { 1.0 }, -NOWHERE)
    }

    fn of_rows(&self, side: Side, rows: &RecordBatch, sign: f64, of_null: f64) -> Vec<f64> {
        // A value that fails is an error only in a pair that gets as far as the residual.
        let values = if side == Side::Left { &self.left } else { &self.right }.evaluate(rows);
        let Some((mut places, values)) = values.ok().and_then(|values| Some((places(&values)?, values)))
        else {
            return vec![-of_null.clamp(f64::MIN, f64::MAX); rows.num_rows()];
        };
        if let Some(margin) = self.margin.filter(|_| side != self.lesser) {
            for place in &mut places {
                let error = margin.abs() * MARGIN_ERROR + place.abs() * PLACE_ERROR;
                *place = finite(*place + margin + error);
            }
        }
        places.iter_mut().for_each(|place| *place *= sign);
        if let Some(nulls) = values.logical_nulls() {
            (!nulls.inner()).set_indices().for_each(|row| places[row] = of_null);
        }
        places
    }
}

/// Numbers stand for themselves, dates for days, and timestamps and intervals for microseconds.
pub(crate) fn places(values: &ArrayRef) -> Option<Vec<f64>> {
    fn each<T: ArrowPrimitiveType>(values: &ArrayRef, place: impl Fn(T::Native) -> f64) -> Vec<f64> {
        values.as_primitive::<T>().values().iter().map(|&value| place(value)).collect()
    }
    Some(match values.data_type() {
        DataType::Float32 => each::<Float32Type>(values, |value| finite(value.into())),
        DataType::Float64 => each::<Float64Type>(values, finite),
        DataType::Decimal128(_, scale) => {
            let unit = 10_i128.checked_pow(u32::try_from(*scale).ok()?)? as f64;
            each::<Decimal128Type>(values, |value| match i64::try_from(value) {
                Ok(narrow) => narrow as f64 / unit,
                Err(_) => wide_float(value) / unit,
            })
        }
        DataType::Interval(IntervalUnit::MonthDayNano) => {
            each::<IntervalMonthDayNanoType>(values, |value| interval_nanoseconds(value) as f64 / 1e3)
        }
        DataType::Utf8View => values.as_string_view().bytes_iter().map(first_bytes).collect(),
        _ => integers(values)?.iter().map(|&value| value as f64).collect(),
    })
}

/// Out of line, or the compiler uses this slow conversion for narrow values too.
#[inline(never)]
fn wide_float(value: i128) -> f64 {
    value as f64
}

/// NaN is the greatest number.
fn finite(value: f64) -> f64 {
    if value.is_nan() { f64::MAX } else { value.clamp(f64::MIN, f64::MAX) }
}

fn first_bytes(text: &[u8]) -> f64 {
    u64::from_be_bytes(std::array::from_fn(|index| text.get(index).copied().unwrap_or(0))) as f64
}
