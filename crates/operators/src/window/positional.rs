//! Window functions that depend on where a row stands: ranks, and the values of other rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Float64Array, Int64Array};
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::{DataType, Int64Type};
use crossdock_expression::cast;
use crossdock_plan::{Exclusion, Expression, Frame};
use crossdock_protocol::{ErrorKind, Result};

use super::Current;
use super::derived::{Column, Derived};
use super::frames::{Frames, Search, remaining_parts};
use super::tape::Tape;

pub(super) struct Positional {
    function: Function,
    /// Their columns on the tape.
    arguments: Vec<usize>,
    data_type: DataType,
}

enum Function {
    RowNumber,
    Rank(Frames),
    PercentRank(Frames),
    CumulativeDistribution(Frames),
    DenseRank(Search),
    /// `ntile`, which starts at a partition's first row whose argument is not null.
    Tile(Counting),
    /// `lead`, or with a direction of -1, `lag`.
    Neighbour {
        direction: i64,
        counting: Counting,
    },
    /// `nth_value`, of which `first_value` and `last_value` are the first from either end.
    Nth {
        frames: Frames,
        /// With the frames of the rows' peers.
        exclusion: Option<(Exclusion, Box<Frames>)>,
        from_end: bool,
        counting: Counting,
    },
}

impl Positional {
    pub fn new(
        name: &str,
        arguments: &[Expression],
        ignore_nulls: bool,
        data_type: &DataType,
        frame: &Frame,
        derived: &mut Derived,
    ) -> Result<Self> {
        let column = |(position, argument): (usize, &Expression)| match position {
            0 if !ignore_nulls && name != "ntile" => Column::Optional(argument.clone()),
            2 => Column::Optional(argument.clone()),
            _ => Column::Value(argument.clone()),
        };
        let arguments: Vec<_> =
            arguments.iter().enumerate().map(|argument| derived.add(column(argument))).collect();
        let counting = match arguments.first() {
            Some(&value) if ignore_nulls || name == "ntile" => {
                let column = derived.add(Column::ValuesSoFar(value));
                Counting::Values(Box::new([column; 3].map(Search::new)))
            }
            _ => Counting::Rows,
        };
        let function = match (name, arguments.len()) {
            ("row_number", _) => Function::RowNumber,
            ("rank", _) => Function::Rank(Frames::of_peers(derived)?),
            ("percent_rank", _) => Function::PercentRank(Frames::of_peers(derived)?),
            ("cume_dist", _) => Function::CumulativeDistribution(Frames::of_peers(derived)?),
            ("dense_rank", _) => Function::DenseRank(Search::new(derived.add(Column::PeerGroup))),
            ("ntile", 1) => Function::Tile(counting),
            ("lead", 1..) => Function::Neighbour { direction: 1, counting },
            ("lag", 1..) => Function::Neighbour { direction: -1, counting },
            ("first_value" | "last_value", 1) | ("nth_value", 2) => Function::Nth {
                frames: Frames::new(frame, derived)?,
                exclusion: match frame.exclusion {
                    Some(exclusion) => Some((exclusion, Box::new(Frames::of_peers(derived)?))),
                    None => None,
                },
                from_end: name == "last_value",
                counting,
            },
            _ => {
                return Err(
                    ErrorKind::Unsupported.with(format!("the window function {name} is not supported"))
                );
            }
        };
        Ok(Self { function, arguments, data_type: data_type.clone() })
    }

    pub fn evaluate(&mut self, current: &Current, derived: &Derived, tape: &mut Tape) -> Result<ArrayRef> {
        let argument =
            |position: usize| self.arguments.get(position).map(|&column| current.batch.column(column));
        let results = match &mut self.function {
            Function::RowNumber => counts(current.rows().map(|(row, partition)| row - partition.start + 1)),
            Function::Rank(peers) => {
                let peers = peers.of(current, tape)?.into_iter().zip(&current.partitions);
                counts(peers.map(|(peers, partition)| peers.start - partition.start + 1))
            }
            Function::PercentRank(peers) => {
                let peers = peers.of(current, tape)?.into_iter().zip(&current.partitions);
                fractions(
                    peers.map(|(peers, partition)| (peers.start - partition.start, partition.len() - 1)),
                )
            }
            Function::CumulativeDistribution(peers) => {
                let peers = peers.of(current, tape)?.into_iter().zip(&current.partitions);
                fractions(peers.map(|(peers, partition)| (peers.end - partition.start, partition.len())))
            }
            Function::DenseRank(search) => {
                let groups = search.values_in(current).iter().zip(&current.partitions);
                let ranks = groups.map(|(group, partition)| {
                    Ok((group - search.value(partition.start, tape)?) as usize + 1)
                });
                counts(ranks.collect::<Result<Vec<_>>>()?.into_iter())
            }
            Function::Tile(counting) => {
                let first =
                    |partition: &Range<usize>| counting.nth(partition.clone(), 1, false, partition, tape);
                let firsts = current.partitions.iter().map(first).collect::<Result<Vec<_>>>()?;
                tiles(&integers(Some(&tape.gather(self.arguments[0], &firsts)?), current)?, &firsts, current)?
            }
            Function::Neighbour { direction, counting } => {
                let distances = integers(argument(1), current)?;
                let rows = neighbours(&distances, *direction, counting, current, tape)?;
                let values = cast(&derived.gather(self.arguments[0], &rows, tape)?, &self.data_type)?;
                let Some(&default) = self.arguments.get(2) else { return Ok(values) };
                let outside =
                    rows.iter().zip(&distances).map(|(row, distance)| row.is_none() && distance.is_some());
                let own: Vec<_> =
                    outside.zip(current.first_row..).map(|(is, row)| is.then_some(row)).collect();
                let defaults = derived.gather(default, &own, tape)?;
                let outside: BooleanArray = own.iter().map(Option::is_some).collect();
                zip(&outside, &cast(&defaults, &self.data_type)?, &values)?
            }
            Function::Nth { frames, exclusion, from_end, counting } => {
                let frames = frames.of(current, tape)?;
                let mut parts = match exclusion {
                    Some((exclusion, peers)) => {
                        remaining_parts(&frames, *exclusion, &peers.of(current, tape)?, current.first_row)
                    }
                    None => vec![frames],
                };
                if *from_end {
                    parts.reverse();
                }
                let rows =
                    nths(&integers(argument(1), current)?, &parts, *from_end, counting, current, tape)?;
                derived.gather(self.arguments[0], &rows, tape)?
            }
        };
        cast(&results, &self.data_type)
    }
}

/// Which rows count when stepping from one row to another.
enum Counting {
    Rows,
    /// For `IGNORE NULLS`. The searches are for the two ends of a range, and for the row in between.
    Values(Box<[Search; 3]>),
}

impl Counting {
    fn count(&mut self, rows: Range<usize>, tape: &mut Tape) -> Result<u64> {
        match self {
            Self::Values(searches) if !rows.is_empty() => {
                let (before, through) = values_around(searches, rows, tape)?;
                Ok((through - before) as u64)
            }
            _ => Ok(rows.len() as u64),
        }
    }

    /// The `n`th row that counts in `rows`, which lie in `partition`, from one end and from one.
    fn nth(
        &mut self,
        rows: Range<usize>,
        n: u64,
        from_end: bool,
        partition: &Range<usize>,
        tape: &mut Tape,
    ) -> Result<Option<usize>> {
        if n > rows.len() as u64 {
            return Ok(None);
        }
        let Self::Values(searches) = self else {
            return Ok(Some(if from_end { rows.end - n as usize } else { rows.start + n as usize - 1 }));
        };
        let (before, through) = values_around(searches, rows, tape)?;
        let [.., between] = &mut **searches;
        let ordinal = if from_end { through + 1 - i128::from(n) } else { before + i128::from(n) };
        if ordinal <= before || ordinal > through {
            return Ok(None);
        }
        between.find(2 * ordinal - 1, partition.clone(), tape).map(Some)
    }
}

/// How many values come before `rows`, and how many up to their end.
fn values_around(
    [at_start, at_end, _]: &mut [Search; 3],
    rows: Range<usize>,
    tape: &mut Tape,
) -> Result<(i128, i128)> {
    Ok((at_start.value(rows.start, tape)? >> 1, (at_end.value(rows.end - 1, tape)? + 1) >> 1))
}

fn neighbours(
    distances: &Int64Array,
    direction: i64,
    counting: &mut Counting,
    current: &Current,
    tape: &mut Tape,
) -> Result<Vec<Option<usize>>> {
    let mut rows = Vec::with_capacity(distances.len());
    for ((row, partition), distance) in current.rows().zip(distances) {
        rows.push(match distance.map(|distance| distance.saturating_mul(direction)) {
            None => None,
            Some(0) => Some(row),
            Some(back @ ..0) => {
                counting.nth(partition.start..row, back.unsigned_abs(), true, &partition, tape)?
            }
            Some(ahead) => {
                counting.nth(row + 1..partition.end, ahead.unsigned_abs(), false, &partition, tape)?
            }
        });
    }
    Ok(rows)
}

/// Each of `parts` has a stretch of every row's frame. They come in the order in which they are counted.
fn nths(
    ordinals: &Int64Array,
    parts: &[Vec<Range<usize>>],
    from_end: bool,
    counting: &mut Counting,
    current: &Current,
    tape: &mut Tape,
) -> Result<Vec<Option<usize>>> {
    let mut rows = vec![None; ordinals.len()];
    for (index, (partition, ordinal)) in current.partitions.iter().zip(ordinals).enumerate() {
        let Some(ordinal) = ordinal else { continue };
        let mut n = positive(ordinal, "nth_value")?;
        for stretches in parts {
            rows[index] = counting.nth(stretches[index].clone(), n, from_end, partition, tape)?;
            if rows[index].is_some() {
                break;
            }
            n -= counting.count(stretches[index].clone(), tape)?;
        }
    }
    Ok(rows)
}

/// The first tiles each take one of the rows that are left over.
fn tiles(counts: &Int64Array, firsts: &[Option<usize>], current: &Current) -> Result<ArrayRef> {
    let tile = |count: i64, position: usize, partition: Range<usize>| -> Result<i64> {
        let count = positive(count, "ntile")? as usize;
        let (size, left_over) = (partition.len() / count, partition.len() % count);
        let in_larger_tiles = left_over * (size + 1);
        let tile = match position.checked_sub(in_larger_tiles) {
            None => position / (size + 1),
            Some(beyond) => left_over + beyond / size,
        };
        Ok(tile as i64 + 1)
    };
    let tiles = counts.iter().zip(firsts).zip(current.rows()).map(|((count, first), (row, partition))| {
        let position = first.and_then(|first| row.checked_sub(first));
        count.zip(position).map(|(count, position)| tile(count, position, partition)).transpose()
    });
    Ok(Arc::new(tiles.collect::<Result<Int64Array>>()?))
}

fn positive(value: i64, function: &str) -> Result<u64> {
    let error =
        || ErrorKind::InvalidArgument.with(format!("argument of {function} must be greater than zero"));
    u64::try_from(value).ok().filter(|&value| value > 0).ok_or_else(error)
}

/// An argument that is one if it is left out.
fn integers(argument: Option<&ArrayRef>, current: &Current) -> Result<Int64Array> {
    match argument {
        Some(argument) => Ok(cast(argument, &DataType::Int64)?.as_primitive::<Int64Type>().clone()),
        None => Ok(Int64Array::from_value(1, current.partitions.len())),
    }
}

fn counts(counts: impl Iterator<Item = usize>) -> ArrayRef {
    Arc::new(Int64Array::from(counts.map(|count| count as i64).collect::<Vec<_>>()))
}

fn fractions(fractions: impl Iterator<Item = (usize, usize)>) -> ArrayRef {
    Arc::new(Float64Array::from_iter_values(fractions.map(|(part, whole)| part as f64 / whole.max(1) as f64)))
}
