//! Counts, sums, averages and running extremes over the frames of a window.
//!
//! One total follows the frame: it gains the rows that enter and loses those that leave. That is exact for doubles too,
//! since their sums are. So a row costs the same however long its frame is.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Float64Array, Int64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::{DataType, Float64Type};
use crossdock_batch::{Column, Integers, flags_of, is_narrowable};
use crossdock_plan::{AggregateCall, BinaryOperator, Numeric};
use crossdock_protocol::Result;

use super::exact_sum::ExactSum;
use super::wanted_rows;
use crate::cast::cast;
use crate::kernels::numeric;
use crate::value::{Pair, Value};

/// Consecutive rows of a window's input, as one call sees them.
pub struct Block {
    pub rows: Range<usize>,
    pub arguments: Vec<ArrayRef>,
    pub filter: Option<BooleanBuffer>,
}

/// Gives the block that has a row.
pub type Blocks<'a> = dyn FnMut(usize) -> Result<Block> + 'a;

pub trait Sliding: Send {
    /// The call's result for each frame. It is quick if no bound moves back, from one call to the next either.
    /// `None` if some value or total is too unusual, after which this must not be used again.
    fn results(&mut self, frames: &[Range<usize>], blocks: &mut Blocks) -> Result<Option<ArrayRef>>;
}

/// `None` if the call cannot be computed this way. Frames that `only_grow` start with their partition.
pub fn sliding(call: &AggregateCall, only_grow: bool) -> Option<Box<dyn Sliding>> {
    let argument = match &call.arguments[..] {
        _ if call.distinct || !call.order.is_empty() => return None,
        _ if call.function == "count" => return Some(Slider::boxed(NoTotal, call)),
        [argument] => &argument.data_type,
        _ => return None,
    };
    let is_average = call.function == "avg";
    Some(match (call.function.as_str(), argument) {
        ("sum" | "avg" | super::moments::UNCHECKED_SUM, DataType::Float32 | DataType::Float64) => {
            Slider::boxed(FloatSum { sum: ExactSum::default(), is_average }, call)
        }
        ("sum" | "avg", DataType::Int32 | DataType::Int64) => {
            Slider::boxed(Sum { units: 0, scale: 0, is_average }, call)
        }
        ("sum" | "avg", &DataType::Decimal128(_, scale @ 0..)) => {
            Slider::boxed(Sum { units: 0, scale, is_average }, call)
        }
        ("min" | "max", _) if only_grow && is_narrowable(argument) => {
            let is_greatest = call.function == "max";
            Slider::boxed(Extreme { best: None, is_greatest, data_type: argument.clone() }, call)
        }
        _ => return None,
    })
}

/// What a function keeps beside the count of its rows. A method gives `None` for what is too unusual.
trait Total: Send + 'static {
    type Values;
    type Reading: Default;

    fn values(arguments: &[ArrayRef]) -> Option<Self::Values>;

    /// Adds a row if it `enters`, and removes it otherwise.
    fn change(&mut self, values: &Self::Values, row: usize, enters: bool) -> Option<()>;

    fn clear(&mut self);

    fn read(&self) -> Option<Self::Reading>;

    /// `nulls` marks the frames whose count is zero.
    fn finish(
        &self,
        readings: Vec<Self::Reading>,
        counts: Vec<i64>,
        nulls: Option<NullBuffer>,
    ) -> Result<ArrayRef>;
}

struct Slider<T> {
    /// The rows that `total` and `count` cover.
    rows: Range<usize>,
    total: T,
    count: i64,
    data_type: DataType,
}

/// The block at one end of the frame.
struct Cursor<T: Total> {
    rows: Range<usize>,
    values: T::Values,
    wanted: Option<BooleanBuffer>,
}

impl<T: Total> Cursor<T> {
    #[cold]
    fn at(row: usize, blocks: &mut Blocks) -> Result<Option<Self>> {
        let Block { rows, arguments, filter } = blocks(row)?;
        let wanted = wanted_rows(&arguments, filter.as_ref());
        Ok(T::values(&arguments).map(|values| Self { rows, values, wanted }))
    }
}

impl<T: Total> Slider<T> {
    fn boxed(total: T, call: &AggregateCall) -> Box<dyn Sliding> {
        Box::new(Self { rows: 0..0, total, count: 0, data_type: call.data_type.clone() })
    }

    /// Lets `rows` enter or leave the frame. Returns whether they all could.
    #[inline(always)]
    fn pass(
        &mut self,
        rows: Range<usize>,
        enter: bool,
        cursor: &mut Option<Cursor<T>>,
        blocks: &mut Blocks,
    ) -> Result<bool> {
        for row in rows {
            if cursor.as_ref().is_none_or(|cursor| !cursor.rows.contains(&row)) {
                *cursor = Cursor::at(row, blocks)?;
            }
            let Some(Cursor { rows, values, wanted }) = cursor else { return Ok(false) };
            if wanted.as_ref().is_none_or(|wanted| wanted.value(row - rows.start)) {
                if self.total.change(values, row - rows.start, enter).is_none() {
                    return Ok(false);
                }
                self.count += if enter { 1 } else { -1 };
            }
        }
        Ok(true)
    }
}

impl<T: Total> Sliding for Slider<T> {
    fn results(&mut self, frames: &[Range<usize>], blocks: &mut Blocks) -> Result<Option<ArrayRef>> {
        let mut readings = Vec::with_capacity(frames.len());
        let mut counts = Vec::with_capacity(frames.len());
        let mut leaving = None;
        let mut entering = None;
        for frame in frames {
            if !self.rows.contains(&frame.start) || frame.end < self.rows.end {
                self.rows = frame.start..frame.start;
                self.total.clear();
                self.count = 0;
            }
            if !self.pass(self.rows.start..frame.start, false, &mut leaving, blocks)?
                || !self.pass(self.rows.end..frame.end, true, &mut entering, blocks)?
            {
                return Ok(None);
            }
            self.rows = frame.clone();
            let reading = if self.count == 0 { Some(T::Reading::default()) } else { self.total.read() };
            let Some(reading) = reading else { return Ok(None) };
            readings.push(reading);
            counts.push(self.count);
        }
        let nulls = Some(NullBuffer::new(flags_of(&counts, |count| count > 0)))
            .filter(|nulls| nulls.null_count() > 0);
        // The accumulators report a total that overflows its type.
        Ok(cast(&self.total.finish(readings, counts, nulls)?, &self.data_type).ok())
    }
}

fn integers(array: &dyn Array) -> Option<ScalarBuffer<i64>> {
    Some(Integers::of(array)?.to_i64())
}

struct NoTotal;

impl Total for NoTotal {
    type Values = ();
    type Reading = ();

    fn values(_: &[ArrayRef]) -> Option<()> {
        Some(())
    }

    fn change(&mut self, (): &(), _: usize, _: bool) -> Option<()> {
        Some(())
    }

    fn clear(&mut self) {}

    fn read(&self) -> Option<()> {
        Some(())
    }

    fn finish(&self, _: Vec<()>, counts: Vec<i64>, _: Option<NullBuffer>) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from(counts)))
    }
}

/// Its terms have 64 bits, so no number of them overflows it.
struct Sum {
    units: i128,
    scale: i8,
    is_average: bool,
}

impl Total for Sum {
    type Values = ScalarBuffer<i64>;
    type Reading = i128;

    fn values(arguments: &[ArrayRef]) -> Option<Self::Values> {
        integers(&arguments[0])
    }

    #[inline(always)]
    fn change(&mut self, values: &Self::Values, row: usize, enters: bool) -> Option<()> {
        let term = i128::from(values[row]);
        self.units += if enters { term } else { -term };
        Some(())
    }

    fn clear(&mut self) {
        self.units = 0;
    }

    fn read(&self) -> Option<i128> {
        Some(self.units)
    }

    fn finish(&self, sums: Vec<i128>, counts: Vec<i64>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let decimals = |units: Vec<i128>, scale| {
            let array = Decimal128Array::new(units.into(), nulls.clone());
            Value::column(Arc::new(array.with_data_type(DataType::Decimal128(38, scale))))
        };
        let sums = decimals(sums, self.scale);
        if !self.is_average {
            return Ok(sums.array);
        }
        let counts = decimals(counts.into_iter().map(i128::from).collect(), 0);
        numeric::arithmetic(
            BinaryOperator::Divide,
            Pair { left: &sums, right: &counts },
            &Numeric::INEXACT.data_type(),
        )
    }
}

struct FloatSum {
    sum: ExactSum,
    is_average: bool,
}

impl Total for FloatSum {
    type Values = ScalarBuffer<f64>;
    type Reading = f64;

    fn values(arguments: &[ArrayRef]) -> Option<Self::Values> {
        Some(cast(&arguments[0], &DataType::Float64).ok()?.as_primitive::<Float64Type>().values().clone())
    }

    /// An infinity could not be removed again, and a sum that has grown onto the heap is slow to round.
    #[inline(always)]
    fn change(&mut self, values: &Self::Values, row: usize, enters: bool) -> Option<()> {
        let term = if enters { values[row] } else { -values[row] };
        (term.is_finite() && self.sum.add(term) == 0).then_some(())
    }

    fn clear(&mut self) {
        self.sum = ExactSum::default();
    }

    fn read(&self) -> Option<f64> {
        self.sum.rounded()
    }

    fn finish(&self, mut sums: Vec<f64>, counts: Vec<i64>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        if self.is_average {
            sums.iter_mut().zip(counts).for_each(|(sum, count)| *sum /= count as f64);
        }
        Ok(Arc::new(Float64Array::new(sums.into(), nulls)))
    }
}

struct Extreme {
    best: Option<i64>,
    is_greatest: bool,
    data_type: DataType,
}

impl Total for Extreme {
    type Values = ScalarBuffer<i64>;
    type Reading = i64;

    fn values(arguments: &[ArrayRef]) -> Option<Self::Values> {
        integers(&arguments[0])
    }

    #[inline(always)]
    fn change(&mut self, values: &Self::Values, row: usize, enters: bool) -> Option<()> {
        let best = self.best.get_or_insert(values[row]);
        *best = if self.is_greatest { values[row].max(*best) } else { values[row].min(*best) };
        enters.then_some(())
    }

    fn clear(&mut self) {
        self.best = None;
    }

    fn read(&self) -> Option<i64> {
        self.best
    }

    fn finish(&self, extremes: Vec<i64>, _: Vec<i64>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        Column::narrow(self.data_type.clone(), Integers::measured(extremes, nulls)).flatten()
    }
}
