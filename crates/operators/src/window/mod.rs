//! Window functions over sorted rows, in bounded memory however large a partition is.
//!
//! Batches go onto a [`Tape`], with a few derived columns. A batch is answered as soon as the
//! partition of its last row has ended, and forgotten when no unanswered row shares a partition with
//! it. So with small partitions the tape is a few batches long, and a batch of thousands of
//! partitions is answered at once. A large partition overflows to disk, and is read back in order.

mod aggregate;
mod coordinates;
mod derived;
mod frames;
mod positional;
mod tape;

use std::collections::VecDeque;
use std::ops::Range;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use crossdock_plan::{BATCH_ROWS, Batches, Window, WindowCall, WindowFunction, batch_of};
use crossdock_protocol::Result;
use crossdock_resources::{Reservation, Resources};

use self::aggregate::Aggregate;
use self::derived::Derived;
use self::positional::Positional;
use self::tape::Tape;
use crate::batch;
use crate::large_rows::{LARGE_ROW_BYTES, LargeRows};
use crate::pipeline::stream;
use crate::project::Computation;

pub(crate) fn open(
    input: Batches,
    plan: &Window,
    schema: SchemaRef,
    resources: &Resources,
) -> Result<Batches> {
    let mut derived = Derived::new(plan);
    let calls =
        plan.calls.iter().map(|call| Call::new(call, &mut derived, resources)).collect::<Result<_>>()?;
    let rows_ahead = plan.calls.iter().try_fold(0, |most, call| Some(call.rows_ahead()?.max(most)));
    let limit_bytes = batch::batch_bytes(resources) / 2;
    let is_eager = rows_ahead.is_some() && plan.partition.is_empty() && plan.order.is_empty();
    let input = LargeRows::encoded(resources).checking(input);
    let mut window = Windowing {
        input: if is_eager {
            batch::evened_gradually(input, limit_bytes)
        } else {
            batch::evened(input, limit_bytes)
        },
        arguments: Computation::new(&derived.arguments(), resources)?,
        tape: Tape::new(derived.schema(), resources),
        derived,
        calls,
        schema,
        resources: resources.clone(),
        partition_starts: VecDeque::new(),
        next_row: 0,
        early_rows: 0,
        rows_ahead,
        variable_answers: plan.calls.iter().filter(|call| !call.data_type().is_primitive()).count(),
        deferred_rows: 1,
        large_answers: None,
    };
    Ok(stream(move || window.next()))
}

/// Consecutive rows that are being answered. Rows are numbered from the start of the input.
struct Current {
    /// With the derived columns.
    batch: RecordBatch,
    first_row: usize,
    /// The partition of each row.
    partitions: Vec<Range<usize>>,
}

impl Current {
    /// Each row's number and partition.
    fn rows(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        (self.first_row..).zip(self.partitions.iter().cloned())
    }
}

enum Call {
    Aggregate(Box<Aggregate>),
    Positional(Box<Positional>),
}

impl Call {
    fn new(call: &WindowCall, derived: &mut Derived, resources: &Resources) -> Result<Self> {
        Ok(match &call.function {
            WindowFunction::Aggregate(aggregate) => {
                Self::Aggregate(Box::new(Aggregate::new(aggregate, &call.frame, derived, resources)?))
            }
            WindowFunction::Positional { function, arguments, ignore_nulls, data_type } => {
                let positional =
                    Positional::new(function, arguments, *ignore_nulls, data_type, &call.frame, derived)?;
                Self::Positional(Box::new(positional))
            }
        })
    }

    fn evaluate(&mut self, current: &Current, derived: &Derived, tape: &mut Tape) -> Result<ArrayRef> {
        match self {
            Self::Aggregate(aggregate) => aggregate.evaluate(current, derived, tape),
            Self::Positional(positional) => positional.evaluate(current, derived, tape),
        }
    }
}

struct Windowing {
    input: Batches,
    arguments: Computation,
    derived: Derived,
    calls: Vec<Call>,
    schema: SchemaRef,
    resources: Resources,
    tape: Tape,
    /// From the partition of `next_row` on. Once the input has ended, its length is the last of them.
    partition_starts: VecDeque<usize>,
    next_row: usize,
    /// If it is known, rows can be answered before their partition ends, which that of a recursion may never do.
    rows_ahead: Option<usize>,
    /// The rows that are answered so. Past the first batch it doubles each time, since an aggregate starts afresh
    /// when its partition grows.
    early_rows: usize,
    /// How many of the calls give strings or nested values.
    variable_answers: usize,
    /// How many rows may be answered next if arguments are deferred. Their size is known only from the last answers.
    deferred_rows: usize,
    /// Held only while the latest answers are larger than a batch.
    large_answers: Option<Reservation>,
}

impl Windowing {
    fn next(&mut self) -> Result<Option<RecordBatch>> {
        self.large_answers = None;
        while !self.is_ready() {
            let Some((batch, arguments)) = self.read()? else {
                if self.next_row == self.tape.end() {
                    return Ok(None);
                }
                self.partition_starts.push_back(self.tape.end());
                break;
            };
            let (extended, starts) = self.derived.extend(&batch, arguments)?;
            self.partition_starts.extend(starts.set_indices().map(|row| self.tape.end() + row));
            self.tape.push(extended)?;
            let known_rows = self.rows_ahead.map_or(0, |ahead| self.tape.end().saturating_sub(ahead));
            if known_rows <= BATCH_ROWS || known_rows >= 2 * self.early_rows {
                self.early_rows = known_rows;
            }
        }
        let current = self.take_current()?;
        let mut columns = current.batch.columns()[..self.schema.fields().len() - self.calls.len()].to_vec();
        columns.extend(self.answer(&current)?);
        self.tape.forget_before(self.partition_starts[0])?;
        batch_of(&self.schema, columns, current.partitions.len()).map(Some)
    }

    /// A column for each call. Even one row's answers may not fit, if each of many calls gives a long value.
    fn answer(&mut self, current: &Current) -> Result<Vec<ArrayRef>> {
        let mut answers = Vec::new();
        let (mut bytes, mut largest_bytes) = (0, 0);
        for call in &mut self.calls {
            let answer = call.evaluate(current, &self.derived, &mut self.tape)?;
            let own_bytes = if answer.data_type().is_primitive() { 0 } else { batch::column_bytes(&answer) };
            bytes += own_bytes;
            largest_bytes = largest_bytes.max(own_bytes);
            // One copy of a long value was allowed for when its row came in.
            if bytes - largest_bytes > LARGE_ROW_BYTES {
                let reserve = || self.resources.reservation("a window's row");
                self.large_answers.get_or_insert_with(reserve).resize(bytes)?;
            }
            answers.push(answer);
        }
        let fitting =
            batch::rows_within(batch::batch_bytes(&self.resources), bytes, current.partitions.len());
        self.deferred_rows = fitting.min(2 * self.deferred_rows);
        Ok(answers)
    }

    /// The next rows, and their arguments.
    fn read(&mut self) -> Result<Option<(RecordBatch, Vec<ArrayRef>)>> {
        match self.arguments.next_flat(&mut self.input) {
            Err(_) if self.arguments.has_unread_rows() && !self.derived.is_deferring => {
                self.derived.is_deferring = true;
                self.arguments.retry_with(&self.derived.arguments())?;
                self.arguments.next_flat(&mut self.input)
            }
            outcome => outcome,
        }
    }

    fn is_ready(&self) -> bool {
        self.next_row < self.tape.end()
            && (self.next_row < self.early_rows
                || self.tape.rows_of_block(self.next_row).end <= self.last_start())
    }

    /// The rows before this one are in partitions that have ended.
    fn last_start(&self) -> usize {
        self.partition_starts.back().copied().unwrap_or(0)
    }

    fn take_current(&mut self) -> Result<Current> {
        let (block_start, block) = self.tape.block(self.next_row)?;
        let first_row = self.next_row;
        let mut end = (block_start + block.num_rows()).min(self.early_rows.max(self.last_start()));
        if self.calls.iter().any(|call| matches!(call, Call::Aggregate(call) if call.result_grows())) {
            end = first_row + self.rows_with_growing_results(end);
        }
        // One large value may be the answer of every call for every row.
        let answer_bytes = self.variable_answers * self.tape.largest_value();
        end =
            end.min(first_row + batch::rows_within(2 * batch::batch_bytes(&self.resources), answer_bytes, 1));
        if self.derived.is_deferring {
            end = end.min(first_row + self.deferred_rows);
        }
        let mut partitions = Vec::with_capacity(end - first_row);
        while self.next_row < end {
            let next_start = self.partition_starts.get(1).copied();
            let partition = self.partition_starts[0]..next_start.unwrap_or(self.tape.end());
            self.next_row = partition.end.min(end);
            if Some(self.next_row) == next_start {
                self.partition_starts.pop_front();
            }
            partitions.resize(self.next_row - first_row, partition);
        }
        Ok(Current { batch: block.slice(first_row - block_start, end - first_row), first_row, partitions })
    }

    /// How many rows to answer at once, when each answer may be as large as its partition.
    fn rows_with_growing_results(&self, end: usize) -> usize {
        let ends = self.partition_starts.iter().copied().skip(1).chain([self.tape.end()]);
        let bounds = self.partition_starts.iter().zip(ends);
        let longest = bounds.take_while(|&(&start, _)| start < end).map(|(start, next)| next - start).max();
        let row_bytes = self.variable_answers * longest.unwrap_or(1) * aggregate::kept_row_bytes(&self.tape);
        batch::rows_within(batch::batch_bytes(&self.resources), row_bytes, 1).min(end - self.next_row)
    }
}
