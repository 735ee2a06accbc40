//! Turns the collected rows of groups, already in order and without duplicates, into results.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Float64Array, IntervalMonthDayNanoArray, ListArray,
    StringViewBuilder, UInt32Array, make_comparator,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::nullif;
use arrow::datatypes::{DataType, Field, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType};
use crossdock_plan::AggregateCall;
use crossdock_protocol::{ErrorKind, Result};

use super::streaming;
use super::words::WordTable;
use crate::cast::cast;
use crate::functions;
use crate::kernels::out_of_range;
use crate::kernels::temporal::{INTERVAL, scale_interval};
use crate::take;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Finish {
    List,
    Join,
    Mode,
    Percentile {
        interpolate: bool,
    },
    /// Any other function, which is fed the rows.
    Replay,
}

/// The arguments of consecutive groups' rows. Group `n` has rows `offsets[n]..offsets[n + 1]`.
pub(super) struct Members {
    pub arguments: Vec<ArrayRef>,
    pub offsets: Vec<usize>,
}

impl Members {
    fn groups(&self) -> impl ExactSizeIterator<Item = Range<usize>> {
        self.offsets.windows(2).map(|bounds| bounds[0]..bounds[1])
    }
}

impl Finish {
    /// `None` if the call can do without keeping its rows.
    pub fn of(call: &AggregateCall) -> Result<Option<Self>> {
        if [super::SUM_LOW_BITS, super::SUM_CARRY, crate::ROUGH_AVERAGE].contains(&call.function.as_str()) {
            return Ok(None);
        }
        let unknown =
            || ErrorKind::UndefinedFunction.with(format!("function {} does not exist", call.function));
        Ok(match functions().aggregate.get(&call.function).ok_or_else(unknown)?.name() {
            _ if call.arguments.is_empty() => None,
            "array_agg" => Some(Self::List),
            "string_agg" => Some(Self::Join),
            "mode" => Some(Self::Mode),
            "median" | "percentile_cont" => Some(Self::Percentile { interpolate: true }),
            "percentile_disc" => Some(Self::Percentile { interpolate: false }),
            "min" | "max" | "bool_and" | "bool_or" | "first_value" | "last_value" | "any_value" => None,
            _ => call.distinct.then_some(Self::Replay),
        })
    }

    pub fn skips_nulls(self) -> bool {
        !matches!(self, Self::List | Self::Replay)
    }

    pub fn ranks_values(self) -> bool {
        matches!(self, Self::Mode | Self::Percentile { .. })
    }

    pub fn apply(self, call: &AggregateCall, members: &Members) -> Result<ArrayRef> {
        match self {
            Self::List => {
                list(members.groups().map(|rows| rows.len()), members.arguments[0].clone(), members)
            }
            Self::Join => join(members),
            Self::Mode => mode(members),
            Self::Percentile { interpolate } => percentiles(members, interpolate),
            Self::Replay => {
                let types: Vec<_> =
                    members.arguments.iter().map(|column| column.data_type().clone()).collect();
                let (mut function, mut words) = (streaming(call, &types)?, WordTable::default());
                let groups = members.groups().zip(0..).flat_map(|(rows, group)| rows.map(move |_| group));
                words.add_words(function.empty_words());
                words.grow(members.groups().len());
                function.grow(members.groups().len());
                function.update(
                    words.starting_at(0),
                    &members.arguments,
                    &groups.collect::<Vec<_>>(),
                    None,
                )?;
                function.results(words.starting_at(0), 0..members.groups().len())
            }
        }
    }
}

/// A list for each group, which is null if the group is empty.
fn list(lengths: impl Iterator<Item = usize>, elements: ArrayRef, members: &Members) -> Result<ArrayRef> {
    let field = Arc::new(Field::new_list_field(elements.data_type().clone(), true));
    let nulls: NullBuffer = members.groups().map(|rows| !rows.is_empty()).collect();
    Ok(Arc::new(ListArray::try_new(field, OffsetBuffer::from_lengths(lengths), elements, Some(nulls))?))
}

fn join(members: &Members) -> Result<ArrayRef> {
    let texts = members.arguments.iter().take(2).map(|argument| cast(argument, &DataType::Utf8View));
    let texts = texts.collect::<Result<Vec<_>>>()?;
    let (values, separators) = (texts[0].as_string_view(), texts.get(1).map(AsArray::as_string_view));
    let (mut builder, mut joined) = (StringViewBuilder::new(), String::new());
    for rows in members.groups() {
        joined.clear();
        for row in rows.clone() {
            if let Some(separators) =
                separators.filter(|separators| row > rows.start && separators.is_valid(row))
            {
                joined.push_str(separators.value(row));
            }
            joined.push_str(values.value(row));
        }
        if rows.is_empty() { builder.append_null() } else { builder.try_append_value(&joined)? }
    }
    Ok(Arc::new(builder.finish()))
}

fn mode(members: &Members) -> Result<ArrayRef> {
    let values = &members.arguments[0];
    let keys = crossdock_keys::normalize(values);
    let order = make_comparator(&keys, &keys, Default::default())?;
    let commonest = |rows: Range<usize>| {
        let (mut best, mut best_length, mut start) = (None, 0, rows.start);
        for row in rows {
            if order(start, row).is_ne() {
                start = row;
            }
            if row + 1 - start > best_length {
                (best, best_length) = (Some(start as u32), row + 1 - start);
            }
        }
        best
    };
    Ok(take(values, &members.groups().map(commonest).collect::<UInt32Array>())?)
}

/// The second argument is a fraction, a list of them, or absent for the median.
fn percentiles(members: &Members, interpolate: bool) -> Result<ArrayRef> {
    let several = members.arguments.get(1).and_then(|fractions| fractions.as_list_opt::<i32>());
    let (mut wanted, mut lengths) = (Vec::new(), Vec::new());
    for rows in members.groups() {
        let fractions = match (members.arguments.get(1), several) {
            _ if rows.is_empty() => Arc::new(Float64Array::new_null(usize::from(several.is_none()))),
            (_, Some(lists)) if lists.is_null(rows.start) => Arc::new(Float64Array::new_null(0)),
            (_, Some(lists)) => lists.value(rows.start),
            (Some(fractions), _) => fractions.slice(rows.start, 1),
            (None, _) => Arc::new(Float64Array::from(vec![0.5])),
        };
        lengths.push(fractions.len());
        for fraction in cast(&fractions, &DataType::Float64)?.as_primitive::<Float64Type>() {
            wanted.push(fraction.map(|fraction| position(&rows, fraction, interpolate)).transpose()?);
        }
    }
    let values = &members.arguments[0];
    let results = match interpolate {
        true => interpolated(values, &wanted)?,
        false => take(
            values,
            &wanted.iter().map(|found| found.map(|(row, _)| row as u32)).collect::<UInt32Array>(),
        )?,
    };
    let Some(fractions) = several else { return Ok(results) };
    let has_no_fractions = members.groups().map(|rows| !rows.is_empty() && fractions.is_null(rows.start));
    Ok(nullif(
        &list(lengths.into_iter(), results, members)?,
        &BooleanArray::from(has_no_fractions.collect::<Vec<_>>()),
    )?)
}

/// A row, and how far beyond it toward the next the percentile lies.
fn position(rows: &Range<usize>, fraction: f64, interpolate: bool) -> Result<(usize, f64)> {
    if !(0.0..=1.0).contains(&fraction) {
        return Err(ErrorKind::OutOfRange.with(format!("percentile value {fraction} is not between 0 and 1")));
    }
    let offset = match interpolate {
        true => fraction * (rows.len() - 1) as f64,
        false => ((fraction * rows.len() as f64).ceil() - 1.0).max(0.0),
    };
    Ok((rows.start + offset as usize, offset.fract()))
}

fn interpolated(values: &ArrayRef, wanted: &[Option<(usize, f64)>]) -> Result<ArrayRef> {
    if let Some(intervals) = values.as_primitive_opt::<IntervalMonthDayNanoType>() {
        let between = |(row, share): (usize, f64)| -> Result<IntervalMonthDayNano> {
            let (low, high) = (intervals.value(row), intervals.value(row + usize::from(share > 0.0)));
            let gap = high.checked_sub(low).ok_or_else(|| out_of_range(&INTERVAL))?;
            Ok(low.wrapping_add(scale_interval(gap, |part| part * share)?))
        };
        let results = wanted.iter().map(|found| found.map(between).transpose());
        return Ok(Arc::new(results.collect::<Result<IntervalMonthDayNanoArray>>()?));
    }
    let values = cast(values, &DataType::Float64)?;
    let values = values.as_primitive::<Float64Type>().values();
    let between = |(row, share): (usize, f64)| match share > 0.0 {
        true => values[row] + share * (values[row + 1] - values[row]),
        false => values[row],
    };
    Ok(Arc::new(wanted.iter().map(|found| found.map(between)).collect::<Float64Array>()))
}
