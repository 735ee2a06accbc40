//! Turns the collected rows of groups, already in order and without duplicates, into results.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Float64Array, IntervalMonthDayNanoArray, ListArray,
    StringViewArray, StringViewBuilder, UInt32Array, make_comparator,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::nullif;
use arrow::datatypes::{
    DataType, Field, Float64Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType,
};
use crossdock_plan::{AggregateCall, Interval};
use crossdock_protocol::{ErrorKind, Result};
use itertools::Itertools;

use super::words::WordTable;
use super::{GroupedRows, streaming};
use crate::cast::cast;
use crate::functions;
use crate::kernels::Room;
use crate::kernels::rectangular::accumulated;
use crate::kernels::temporal::{packed, scale_interval};
use crate::{take, unshared_bytes};

/// Many fractions may all pick one long value. Its copies are not reserved, so they may take only this much.
const MAX_REPEATED_BYTES: usize = 32 << 20;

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
        if [super::SUM_LOW_BITS, super::SUM_CARRY, super::SKETCH_DISTINCT, super::SKETCH_PERCENTILE]
            .contains(&call.function.as_str())
        {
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
                    .and_then(accumulated)
            }
            Self::Join => {
                join([Ok(members.arguments.clone())].into_iter(), members.groups().map(|rows| rows.len()), 0)
            }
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
                    GroupedRows::all(&members.arguments, &Vec::from_iter(groups)),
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

/// Joins the texts of consecutive groups with so many rows. `chunks` has the rows' arguments, cut anywhere.
/// No result is expected to have more than `most_bytes`.
pub(super) fn join(
    chunks: impl Iterator<Item = Result<Vec<ArrayRef>>>,
    lengths: impl Iterator<Item = usize>,
    most_bytes: usize,
) -> Result<ArrayRef> {
    let mut chunks = chunks.map(|arguments| -> Result<Vec<StringViewArray>> {
        let text = |argument| Ok(cast(argument, &DataType::Utf8View)?.as_string_view().clone());
        arguments?.iter().take(2).map(text).collect()
    });
    let (mut builder, mut joined) = (StringViewBuilder::new(), String::with_capacity(most_bytes));
    let (mut texts, mut row) = (Vec::<StringViewArray>::new(), 0);
    for length in lengths {
        joined.clear();
        for place in 0..length {
            if texts.first().is_none_or(|values| row == values.len()) {
                texts = chunks.next().expect("the chunks have every group's rows")?;
                row = 0;
            }
            if let Some(separators) = texts.get(1).filter(|separators| place > 0 && separators.is_valid(row))
            {
                joined.push_str(separators.value(row));
            }
            joined.push_str(texts[0].value(row));
            row += 1;
        }
        if length == 0 { builder.append_null() } else { builder.try_append_value(&joined)? }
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

/// The second argument is a fraction, a list of them, or absent for the median. If there are two more, the rows are
/// only some of their group's, and those are each row's number among all and their count.
fn percentiles(members: &Members, interpolate: bool) -> Result<ArrayRef> {
    let several = members.arguments.get(1).and_then(|fractions| fractions.as_list_opt::<i32>());
    let (mut wanted, mut lengths, mut has_no_fractions) = (Vec::new(), Vec::new(), Vec::new());
    for rows in members.groups() {
        let ranks = Ranks::of(members, &rows);
        let first = if rows.is_empty() { rows.start } else { ranks.row(0)? };
        let fractions = match (members.arguments.get(1), several) {
            _ if rows.is_empty() => Arc::new(Float64Array::new_null(usize::from(several.is_none()))),
            (_, Some(lists)) if lists.is_null(first) => Arc::new(Float64Array::new_null(0)),
            (_, Some(lists)) => lists.value(first),
            (Some(fractions), _) => fractions.slice(first, 1),
            (None, _) => Arc::new(Float64Array::from(vec![0.5])),
        };
        lengths.push(fractions.len());
        has_no_fractions.push(!rows.is_empty() && several.is_some_and(|lists| lists.is_null(first)));
        for fraction in cast(&fractions, &DataType::Float64)?.as_primitive::<Float64Type>() {
            wanted.push(fraction.map(|fraction| ranks.position(fraction, interpolate)).transpose()?);
        }
    }
    let values = &members.arguments[0];
    let results = match interpolate {
        true => interpolated(values, &wanted)?,
        false => discrete(values, &wanted)?,
    };
    if several.is_none() {
        return Ok(results);
    }
    Ok(nullif(&list(lengths.into_iter(), results, members)?, &BooleanArray::from(has_no_fractions))?)
}

/// A percentile lies this `share` of the way from one row to another.
#[derive(Clone, Copy)]
struct Position {
    low: usize,
    high: usize,
    share: f64,
}

/// Where the values of a group are, by their rank from zero.
enum Ranks {
    All(Range<usize>),
    /// Ranks and their rows, in order.
    Some {
        rows: Vec<(usize, usize)>,
        count: usize,
    },
}

impl Ranks {
    fn of(members: &Members, rows: &Range<usize>) -> Self {
        let ([_, _, numbers, counts], false) = (&members.arguments[..], rows.is_empty()) else {
            return Self::All(rows.clone());
        };
        let [numbers, counts] = [numbers, counts].map(|column| column.as_primitive::<Int64Type>());
        let count = counts.value(rows.start) as usize;
        let rows = rows.clone().map(|row| (numbers.value(row) as usize - 1, row)).sorted().collect();
        Self::Some { rows, count }
    }

    fn row(&self, rank: usize) -> Result<usize> {
        match self {
            Self::All(rows) => Ok(rows.start + rank),
            Self::Some { rows, .. } => match rows.binary_search_by_key(&rank, |&(rank, _)| rank) {
                Ok(found) => Ok(rows[found].1),
                Err(_) => Err(ErrorKind::Internal.with("a percentile lacks one of its rows")),
            },
        }
    }

    fn position(&self, fraction: f64, interpolate: bool) -> Result<Position> {
        if !(0.0..=1.0).contains(&fraction) {
            let message = format!("percentile value {fraction} is not between 0 and 1");
            return Err(ErrorKind::OutOfRange.with(message));
        }
        let count = match self {
            Self::All(rows) => rows.len(),
            Self::Some { count, .. } => *count,
        };
        let rank = match interpolate {
            true => fraction * (count - 1) as f64,
            false => ((fraction * count as f64).ceil() - 1.0).max(0.0),
        };
        Ok(Position {
            low: self.row(rank as usize)?,
            high: self.row(rank.ceil() as usize)?,
            share: rank.fract(),
        })
    }
}

fn discrete(values: &ArrayRef, wanted: &[Option<Position>]) -> Result<ArrayRef> {
    if !values.data_type().is_primitive() {
        let bytes: usize = wanted.iter().flatten().map(|at| unshared_bytes(&values.slice(at.low, 1))).sum();
        Room::new(unshared_bytes(values) + MAX_REPEATED_BYTES).take(bytes, "percentile_disc")?;
    }
    Ok(take(values, &wanted.iter().map(|found| found.map(|at| at.low as u32)).collect::<UInt32Array>())?)
}

fn interpolated(values: &ArrayRef, wanted: &[Option<Position>]) -> Result<ArrayRef> {
    if let Some(intervals) = values.as_primitive_opt::<IntervalMonthDayNanoType>() {
        let between = |Position { low, high, share }| -> Result<IntervalMonthDayNano> {
            let (low, high) = (Interval::from(intervals.value(low)), Interval::from(intervals.value(high)));
            let step = high.checked_sub(low).and_then(|gap| scale_interval(gap, |part| part * share));
            packed(step.and_then(|step| low.checked_add(step)))
        };
        let results = wanted.iter().map(|found| found.map(between).transpose());
        return Ok(Arc::new(results.collect::<Result<IntervalMonthDayNanoArray>>()?));
    }
    let values = cast(values, &DataType::Float64)?;
    let values = values.as_primitive::<Float64Type>().values();
    let between = |Position { low, high, share }| interpolate(values[low], values[high], share);
    Ok(Arc::new(wanted.iter().map(|found| found.map(between)).collect::<Float64Array>()))
}

/// The value that lies this `share` of the way from one to the next.
pub(super) fn interpolate(low: f64, high: f64, share: f64) -> f64 {
    if share > 0.0 { low + share * (high - low) } else { low }
}
