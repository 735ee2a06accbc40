//! Any aggregate function over any frames, with the same accumulators as `GROUP BY`.
//!
//! Each distinct frame of a batch is a group. Neighbouring frames mostly overlap, so they are paired
//! off into a tree, in which a node stands for the rows that all frames below it share. Going down,
//! a node's state is its parent's, merged with the few rows on either side that the parent lacks.
//! A level is computed for all its nodes at once, and a row is read about once for every two levels.
//! A stretch of many whole blocks is not read at all, but merged from a state kept for each block.
//!
//! The commonest functions need no tree, since one total can follow the frame: see [`Sliding`].

use std::collections::HashMap;
use std::ops::Range;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::concat;
use arrow::datatypes::DataType;
use crossdock_expression::aggregate::{Accumulators, Block, Sliding, inputs, sliding, state_types};
use crossdock_expression::{Evaluator, take};
use crossdock_plan::{AggregateCall, BATCH_ROWS, Exclusion, Expression, Frame, FrameBound};
use crossdock_protocol::Result;
use crossdock_resources::{Reservation, Resources};

use super::Current;
use super::derived::{Column, Derived};
use super::frames::{Frames, remaining_parts};
use super::tape::Tape;
use crate::batch;

/// What a function such as `median` or `array_agg` takes for each row that it keeps, beyond the row's strings and lists.
const BYTES_PER_KEPT_ROW: usize = 32;

/// Fewer shared rows than this are cheaper to read again than to merge.
const MIN_SHARED_ROWS: usize = 8;

const MIN_SUMMARISED_BLOCKS: usize = 4;

/// With the accumulator that makes it. All summaries together take about as much as one batch.
const BYTES_PER_SUMMARY: usize = 128;

pub(super) struct Aggregate {
    frames: Frames,
    /// What to leave out of each frame, and the frames of peers to find it by.
    exclusion: Option<(Exclusion, Frames)>,
    reader: Reader,
    /// It is given up for good once it meets a value that it cannot take.
    sliding: Option<Box<dyn Sliding>>,
    /// Whether a state is as large as its rows, so that sharing states would save nothing.
    keeps_rows: bool,
    data_type: DataType,
    summaries: Option<Summaries>,
    /// The latest partition with a row whose argument cannot be computed. That row may be in no frame.
    unsummarised: Range<usize>,
    /// The last frame and its result, which in a large partition often serves the next batch too.
    last: Option<(Range<usize>, ArrayRef)>,
    batch_bytes: usize,
}

/// A state for each block that lies wholly within one partition, or if they are very many, for each
/// few blocks.
struct Summaries {
    partition: Range<usize>,
    blocks: Vec<Range<usize>>,
    states: Vec<ArrayRef>,
}

impl Aggregate {
    pub fn new(
        call: &AggregateCall,
        frame: &Frame,
        derived: &mut Derived,
        resources: &Resources,
    ) -> Result<Self> {
        let may_skip_rows = matches!(frame.start, FrameBound::Following(_))
            || matches!(frame.end, FrameBound::Preceding(_))
            || frame.exclusion.is_some();
        let column = if may_skip_rows { Column::Optional } else { Column::Value };
        let columns = inputs(call, &derived.input_types).into_iter().map(|input| derived.add(column(input)));
        let reader = Reader {
            columns: columns.collect(),
            filter: call.filter.clone().map(|filter| derived.add(column(filter))),
            deferred: HashMap::new(),
            accumulator: Accumulators::new(std::slice::from_ref(call), &derived.input_types)?,
            memory: resources.reservation("window aggregate"),
            other_bytes: 0,
            block: None,
            most_rows: BATCH_ROWS,
            rows: Vec::new(),
            groups: Vec::new(),
        };
        Ok(Self {
            frames: Frames::new(frame, derived)?,
            exclusion: frame
                .exclusion
                .map(|exclusion| Frames::of_peers(derived).map(|peers| (exclusion, peers)))
                .transpose()?,
            reader,
            sliding: sliding(call, frame.start == FrameBound::Unbounded),
            keeps_rows: call.distinct || state_types(call).is_none(),
            data_type: call.data_type.clone(),
            summaries: None,
            unsummarised: 0..0,
            last: None,
            batch_bytes: batch::batch_bytes(resources),
        })
    }

    /// Whether one result may be as large as all the rows of its frame.
    pub fn result_grows(&self) -> bool {
        self.keeps_rows && self.data_type.primitive_width().is_none()
    }

    pub fn evaluate(&mut self, current: &Current, derived: &Derived, tape: &mut Tape) -> Result<ArrayRef> {
        let read = self.reader.columns.iter().chain(&self.reader.filter);
        self.reader.deferred =
            read.filter_map(|&column| Some((column, derived.deferred(column)?.clone()))).collect();
        let mut frames = self.frames.of(current, tape)?;
        if let Some((exclusion, peers)) = &mut self.exclusion {
            let parts = remaining_parts(&frames, *exclusion, &peers.of(current, tape)?, current.first_row);
            return match self.keeps_rows {
                true => self.results_separately(&parts, tape),
                false => self.results_of_parts(&parts, current, tape),
            };
        }
        let mut choices = vec![0; frames.len()];
        let mut distinct = 0;
        for position in 1..frames.len() {
            distinct += usize::from(frames[position] != frames[distinct]);
            frames[distinct] = frames[position].clone();
            choices[position] = distinct as u32;
        }
        frames.truncate(distinct + 1);
        let results = match self.last.take() {
            Some((frame, result)) if distinct == 0 && frame == frames[0] => result,
            _ if self.keeps_rows => self.results_separately(std::slice::from_ref(&frames), tape)?,
            _ if let Some(results) = self.results_by_sliding(&frames, current, tape)? => results,
            _ => self.results_shared(&frames, current, tape)?,
        };
        self.last = Some((frames[distinct].clone(), results.slice(distinct, 1)));
        Ok(if results.len() == choices.len() {
            results
        } else {
            take(&results, &UInt32Array::from(choices))?
        })
    }

    /// Each of `parts` has a stretch of every frame.
    fn results_separately(&mut self, parts: &[Vec<Range<usize>>], tape: &mut Tape) -> Result<ArrayRef> {
        let stretches = |frame: usize| parts.iter().map(move |stretches| stretches[frame].clone());
        let (mut frames, mut results) = (0..parts[0].len(), Vec::new());
        while !frames.is_empty() {
            let mut bytes = 0;
            let fitting = frames.clone().take_while(|&frame| {
                bytes += stretches(frame).map(|rows| rows.len()).sum::<usize>() * kept_row_bytes(tape);
                bytes <= self.batch_bytes
            });
            let count = fitting.count().max(1);
            self.reader.start(count);
            for (frame, group) in frames.by_ref().take(count).zip(0..) {
                stretches(frame).try_for_each(|rows| self.reader.add(rows, group, tape))?;
            }
            results.push(self.reader.finish()?.results(0, 0..count)?);
        }
        self.reader.release();
        Ok(concat(&results.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }

    fn results_by_sliding(
        &mut self,
        frames: &[Range<usize>],
        current: &Current,
        tape: &mut Tape,
    ) -> Result<Option<ArrayRef>> {
        // The accumulators add long stretches faster, so they take frames that many rows share, unless those overlap.
        let are_few = frames.len() * MIN_SHARED_ROWS < current.partitions.len();
        if are_few && self.frames.are_whole_partitions() {
            return Ok(None);
        }
        let Reader { columns, filter, deferred, .. } = &self.reader;
        let Some(mut sliding) = self.sliding.take().filter(|_| deferred.is_empty()) else { return Ok(None) };
        let results = sliding.results(frames, &mut |row| {
            let (start, block) = tape.block(row)?;
            Ok(Block {
                rows: start..start + block.num_rows(),
                arguments: columns.iter().map(|&column| block.column(column).clone()).collect(),
                filter: filter.map(|filter| true_rows(block.column(filter))),
            })
        })?;
        self.sliding = results.is_some().then_some(sliding);
        Ok(results)
    }

    fn results_shared(
        &mut self,
        frames: &[Range<usize>],
        current: &Current,
        tape: &mut Tape,
    ) -> Result<ArrayRef> {
        self.accumulate_shared(frames, current, tape)?;
        let results = self.reader.finish()?.results(0, 0..frames.len());
        self.reader.release();
        results
    }

    /// Each part of a frame is accumulated like a whole one, and the parts are then merged in order.
    fn results_of_parts(
        &mut self,
        parts: &[Vec<Range<usize>>],
        current: &Current,
        tape: &mut Tape,
    ) -> Result<ArrayRef> {
        let rows = current.partitions.len();
        let mut states = Vec::new();
        for frames in parts {
            self.accumulate_shared(frames, current, tape)?;
            states.push(self.reader.finish()?.states(0, 0..rows)?);
        }
        self.reader.start(rows);
        let groups: Vec<u32> = (0..rows as u32).collect();
        for states in states {
            self.reader.finish()?.merge(0, &states, &groups)?;
        }
        let results = self.reader.finish()?.results(0, 0..rows);
        self.reader.release();
        results
    }

    fn accumulate_shared(
        &mut self,
        frames: &[Range<usize>],
        current: &Current,
        tape: &mut Tape,
    ) -> Result<()> {
        self.summarise(frames, current, tape)?;
        let mut levels = vec![frames.to_vec()];
        while let Some(parents) = levels.last().and_then(|nodes| parents_of(nodes)) {
            levels.push(parents);
        }
        let (mut parents, mut parent_states): (&[Range<usize>], _) = (&[], Vec::new());
        for (depth, nodes) in levels.iter().enumerate().rev() {
            self.accumulate_level(nodes, parents, &parent_states, tape)?;
            if depth > 0 {
                (parents, parent_states) = (nodes, self.reader.finish()?.states(0, 0..nodes.len())?);
            }
        }
        Ok(())
    }

    /// Each node takes its rows in order: those before its parent's, its parent's, and those after.
    fn accumulate_level(
        &mut self,
        nodes: &[Range<usize>],
        parents: &[Range<usize>],
        parent_states: &[ArrayRef],
        tape: &mut Tape,
    ) -> Result<()> {
        let parent_of = |group: u32| parents.get(group as usize / 2).filter(|parent| !parent.is_empty());
        self.reader.start(nodes.len());
        for (node, group) in nodes.iter().zip(0..) {
            self.add(node.start..parent_of(group).map_or(node.end, |parent| parent.start), group, tape)?;
        }
        if parents.is_empty() {
            return Ok(());
        }
        let heirs: Vec<u32> = (0..nodes.len() as u32).filter(|&group| parent_of(group).is_some()).collect();
        let theirs = UInt32Array::from_iter_values(heirs.iter().map(|group| group / 2));
        let inherited = parent_states.iter().map(|state| take(state, &theirs));
        self.reader.finish()?.merge(0, &inherited.collect::<Result<Vec<_>, _>>()?, &heirs)?;
        for group in heirs {
            self.add(parents[group as usize / 2].end..nodes[group as usize].end, group, tape)?;
        }
        Ok(())
    }

    #[inline]
    fn add(&mut self, rows: Range<usize>, group: u32, tape: &mut Tape) -> Result<()> {
        let Some(Summaries { blocks, states, .. }) =
            self.summaries.as_ref().filter(|_| rows.len() > MIN_SHARED_ROWS)
        else {
            return self.reader.add(rows, group, tape);
        };
        let first = blocks.partition_point(|block| block.start < rows.start);
        let count = blocks.partition_point(|block| block.end <= rows.end).saturating_sub(first);
        if count == 0 {
            return self.reader.add(rows, group, tape);
        }
        self.reader.add(rows.start..blocks[first].start, group, tape)?;
        let states: Vec<_> = states.iter().map(|state| state.slice(first, count)).collect();
        self.reader.finish()?.merge(0, &states, &vec![group; count])?;
        self.reader.add(blocks[first + count - 1].end..rows.end, group, tape)
    }

    /// Makes summaries for the partition of the longest frame, if that is long enough to need them.
    fn summarise(&mut self, frames: &[Range<usize>], current: &Current, tape: &mut Tape) -> Result<()> {
        let longest = frames.iter().max_by_key(|frame| frame.len()).cloned().unwrap_or_default();
        self.summaries.take_if(|summaries| summaries.partition.end <= current.first_row);
        if tape.blocks_within(longest.clone()).len() < MIN_SUMMARISED_BLOCKS {
            return Ok(());
        }
        let position = current.partitions.partition_point(|partition| partition.end <= longest.start);
        let partition = current.partitions[position].clone();
        let is_summarised = self.summaries.as_ref().is_some_and(|summaries| summaries.partition == partition);
        if is_summarised || self.unsummarised == partition {
            return Ok(());
        }
        let blocks: Vec<_> = tape.blocks_within(partition.clone()).collect();
        let joined = blocks.chunks(blocks.len().div_ceil((self.batch_bytes / BYTES_PER_SUMMARY).max(1)));
        let mut blocks: Vec<_> = joined.map(|blocks| blocks[0].start..blocks[blocks.len() - 1].end).collect();
        let mut states = match self.reader.states_of(&blocks, tape) {
            // If a frame has the row that failed, reading it fails again.
            Err(_) if !self.reader.deferred.is_empty() => {
                self.unsummarised = partition;
                return Ok(());
            }
            states => states?,
        };
        // Those of an earlier partition are still needed for this batch's first rows.
        if let Some(earlier) =
            self.summaries.take().filter(|earlier| earlier.partition.end <= partition.start)
        {
            let kept = earlier.blocks.partition_point(|block| block.start < current.partitions[0].start);
            let count = earlier.blocks.len() - kept;
            blocks.splice(0..0, earlier.blocks.into_iter().skip(kept));
            for (state, earlier) in states.iter_mut().zip(&earlier.states) {
                *state = concat(&[&earlier.slice(kept, count), state])?;
            }
        }
        let state_bytes: usize = states.iter().map(|state| batch::column_bytes(state)).sum();
        self.reader.other_bytes = state_bytes + size_of_val(blocks.as_slice());
        self.summaries = Some(Summaries { partition, blocks, states });
        Ok(())
    }
}

fn true_rows(filter: &ArrayRef) -> BooleanBuffer {
    match filter.nulls() {
        Some(nulls) => filter.as_boolean().values() & nulls.inner(),
        None => filter.as_boolean().values().clone(),
    }
}

/// The most that one of the tape's rows takes in a function that keeps it.
pub(super) fn kept_row_bytes(tape: &Tape) -> usize {
    BYTES_PER_KEPT_ROW + tape.largest_value()
}

/// For each two neighbours, the rows that they share. `None` if no two share enough.
fn parents_of(nodes: &[Range<usize>]) -> Option<Vec<Range<usize>>> {
    let shared = |pair: &[Range<usize>]| {
        let (first, last) = (&pair[0], &pair[pair.len() - 1]);
        let shared = first.start.max(last.start)..first.end.min(last.end);
        if shared.len() < MIN_SHARED_ROWS { 0..0 } else { shared }
    };
    nodes.chunks_exact(2).any(|pair| !shared(pair).is_empty()).then(|| nodes.chunks(2).map(shared).collect())
}

/// Feeds stretches of the tape to an accumulator's groups, many stretches to a call.
struct Reader {
    columns: Vec<usize>,
    filter: Option<usize>,
    /// Those of these columns that are computed only as they are read.
    deferred: HashMap<usize, Expression>,
    accumulator: Accumulators,
    memory: Reservation,
    other_bytes: usize,
    /// The block being read, and its first row's number.
    block: Option<(usize, RecordBatch)>,
    /// How many rows of that block may wait. Nested values are copied for every frame that has them.
    most_rows: usize,
    /// The rows of it that wait, and their groups.
    rows: Vec<u32>,
    groups: Vec<u32>,
}

impl Reader {
    fn start(&mut self, groups: usize) {
        self.accumulator.clear();
        self.accumulator.grow(groups);
        self.rows.clear();
        self.groups.clear();
    }

    fn states_of(&mut self, stretches: &[Range<usize>], tape: &mut Tape) -> Result<Vec<ArrayRef>> {
        self.start(stretches.len());
        for (rows, group) in stretches.iter().zip(0..) {
            self.add(rows.clone(), group, tape)?;
        }
        self.finish()?.states(0, 0..stretches.len())
    }

    #[inline]
    fn add(&mut self, mut rows: Range<usize>, group: u32, tape: &mut Tape) -> Result<()> {
        while !rows.is_empty() {
            let within = self.block.as_ref().map_or(0..0, |(start, block)| *start..start + block.num_rows());
            if !within.contains(&rows.start) || self.rows.len() >= self.most_rows {
                self.finish()?;
                let (_, block) = self.block.insert(tape.block(rows.start)?);
                let is_nested =
                    self.columns.iter().any(|&column| block.column(column).data_type().is_nested());
                let copied_bytes = if is_nested { tape.largest_value() } else { 0 };
                self.most_rows = batch::rows_within(batch::BATCH_BYTES, copied_bytes, 1);
                continue;
            }
            let end = rows.end.min(within.end);
            self.rows.extend((rows.start - within.start) as u32..(end - within.start) as u32);
            self.groups.resize(self.rows.len(), group);
            rows.start = end;
        }
        Ok(())
    }

    /// The accumulator, once it has seen every row added so far.
    fn finish(&mut self) -> Result<&mut Accumulators> {
        if let (Some((_, block)), Some(&first)) = (&self.block, self.rows.first()) {
            let unbroken = self.rows.iter().zip(first..).fold(true, |all, (&row, next)| all & (row == next));
            let scattered = (!unbroken).then(|| UInt32Array::from(self.rows.clone()));
            let read = |column: &usize| match (self.deferred.get(column), &scattered) {
                (Some(value), _) => {
                    Evaluator::new(value)?.evaluate(&batch::take_rows(block, self.rows.clone())?)
                }
                (None, Some(rows)) => Ok(take(block.column(*column), rows)?),
                (None, None) => Ok(block.column(*column).slice(first as usize, self.rows.len())),
            };
            let inputs: Vec<_> = self.columns.iter().map(read).collect::<Result<_, _>>()?;
            let filter = self.filter.as_ref().map(read).transpose()?.map(|filter| true_rows(&filter));
            self.accumulator.update(0, &inputs, &self.groups, filter.as_ref())?;
            self.rows.clear();
            self.groups.clear();
            self.memory.resize(self.other_bytes + self.accumulator.memory_bytes())?;
        }
        Ok(&mut self.accumulator)
    }

    fn release(&mut self) {
        self.accumulator.clear();
        self.block = None;
        let _shrinks = self.memory.try_resize(self.other_bytes);
    }
}
