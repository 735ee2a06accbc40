//! Streams the probe side past one indexed build side, or one chunk of it.
//!
//! Every kind of join takes the same steps. For each batch: find the candidate pairs, keep those
//! that pass the residual, note which rows matched, emit the pairs, and then emit the probe rows
//! that stand alone. After the last batch, emit the build rows that stand alone.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, BooleanArray, BooleanBufferBuilder, RecordBatch, UInt32Array, new_null_array,
};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use crossdock_expression::take;
use crossdock_plan::{BATCH_ROWS, Batches, JoinKind, Side, batch_of};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Resources;

use super::build::Build;
use super::candidates::{Candidates, Pairs, Wanted};
use super::index::Hits;
use super::ranges::Searches;
use super::shape::{Alone, Shape, Source, emits_pairs};
use super::swaps::hits_first;
use crate::{batch, gather};

const SHORT_STRING_BYTES: usize = 32;

/// What one chunk of a build side hands to the next.
pub(super) struct Chunk {
    pub is_last: bool,
    is_whole_side: bool,
    /// A bit for each probe row that matched in an earlier chunk. Empty in the first.
    probe_matched: BooleanBufferBuilder,
}

impl Chunk {
    pub fn whole_side() -> Self {
        Self { is_last: true, is_whole_side: true, probe_matched: BooleanBufferBuilder::new(0) }
    }

    pub fn first_of_partition() -> Self {
        Self { is_whole_side: false, ..Self::whole_side() }
    }

    /// The bits grow by doubling.
    pub fn memory_bytes(probe_rows: usize) -> usize {
        probe_rows / 4
    }

    fn recall(&self, first_row: usize, matched: &mut [bool]) {
        if first_row < self.probe_matched.len() {
            matched
                .iter_mut()
                .zip(first_row..)
                .for_each(|(matched, row)| *matched = self.probe_matched.get_bit(row));
        }
    }

    fn remember(&mut self, first_row: usize, matched: &[bool]) {
        self.probe_matched.resize(self.probe_matched.len().max(first_row + matched.len()));
        matched.iter().zip(first_row..).for_each(|(&matched, row)| self.probe_matched.set_bit(row, matched));
    }
}

pub(super) struct Probe {
    shape: Arc<Shape>,
    resources: Resources,
    build: Build,
    /// Empty if the kind does not ask. So too for the probe rows.
    build_matched: Vec<bool>,
    build_row_bytes: usize,
    has_short_build_strings: bool,
    input: Batches,
    current: Option<Current>,
    chunk: Chunk,
    probe_rows_done: usize,
    /// The first build row not yet considered for standing alone.
    next_build_row: usize,
}

struct Current {
    rows: RecordBatch,
    matched: Vec<bool>,
    listing: Listing,
    most_pairs: usize,
}

/// How the pairs for the residual to judge are found.
enum Listing {
    ByKey(Candidates),
    ByKeyAndRange(Searches),
}

impl Listing {
    fn next(&mut self, build: &mut Build, wanted: Wanted, limit: usize) -> Option<Pairs> {
        let groups = build.index.groups.as_mut();
        match self {
            Self::ByKey(candidates) => candidates.next(groups, wanted, limit),
            Self::ByKeyAndRange(searches) => searches.next(build.ranges.as_mut()?, groups?, wanted, limit),
        }
    }
}

impl Probe {
    pub fn new(shape: Arc<Shape>, build: Build, input: Batches, chunk: Chunk, resources: &Resources) -> Self {
        Self {
            build_matched: no_matches(&shape, build.side, &build.rows),
            build_row_bytes: gathered_row_bytes(&build.rows, build.bytes),
            has_short_build_strings: batch::largest_value(build.rows.columns()) <= SHORT_STRING_BYTES,
            resources: resources.clone(),
            shape,
            build,
            input: Box::new(input.fuse()),
            current: None,
            chunk,
            probe_rows_done: 0,
            next_build_row: 0,
        }
    }

    pub fn into_next_chunk(self) -> Option<Chunk> {
        (!self.chunk.is_last).then_some(self.chunk)
    }

    /// Whether a batch of output is sure to be near the size that was meant, and need not be measured.
    pub fn is_output_even(&self) -> bool {
        self.has_short_build_strings && self.build.index.groups.is_none() && self.build_matched.is_empty()
    }

    pub fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            self.resources.check()?;
            let output = if let Some(mut current) = self.current.take() {
                let wanted = wanted(&self.shape, self.build.side, &self.build_matched, &current.matched);
                match current.listing.next(&mut self.build, wanted, current.most_pairs) {
                    Some(pairs) => {
                        let output = self.join_pairs(&mut current, pairs)?;
                        self.current = Some(current);
                        output
                    }
                    None => self.finish_batch(current)?,
                }
            } else if let Some(rows) = self.input.next().transpose()? {
                self.current = Some(self.start_batch(rows)?);
                None
            } else if self.next_build_row < self.build_matched.len() {
                let start = self.next_build_row;
                self.next_build_row = self.build_matched.len().min(start + BATCH_ROWS);
                let rows = self.build.rows.slice(start, self.next_build_row - start);
                self.alone(self.build.side, &rows, &self.build_matched[start..self.next_build_row])?
            } else {
                return Ok(None);
            };
            if output.is_some() {
                return Ok(output);
            }
        }
    }

    fn start_batch(&mut self, rows: RecordBatch) -> Result<Current> {
        let side = self.build.side.other();
        let mut matched = no_matches(&self.shape, side, &rows);
        self.chunk.recall(self.probe_rows_done, &mut matched);
        let found = self.build.index.find(&self.shape.keys(side, &rows), rows.num_rows())?;
        let repeated = self.build.index.groups.is_some();
        // From one chunk to the next, a probe row is known by its place.
        let may_reorder = self.chunk.is_last && self.chunk.probe_matched.is_empty();
        let (rows, mut hits) = if may_reorder && !repeated && emits_pairs(self.shape.kind) {
            hits_first(rows, found)?
        } else {
            (rows, Hits::among(&found))
        };
        if !emits_pairs(self.shape.kind) && self.shape.residual.is_none() {
            self.note_hits(&std::mem::take(&mut hits), &mut matched);
        }
        // A probe row that is gathered at most once makes the output no larger than the input.
        let row_bytes = if repeated { gathered_row_bytes(&rows, batch::bytes_of(&rows)) } else { 0 };
        let most_pairs =
            batch::rows_within(batch::batch_bytes(&self.resources), self.build_row_bytes + row_bytes, 1);
        let listing = match self.build.ranges.as_ref().zip(self.build.index.groups.as_ref()) {
            Some((ranges, groups)) => {
                Listing::ByKeyAndRange(ranges.search(&self.shape.lines, side, &rows, &hits, groups))
            }
            None => Listing::ByKey(Candidates::new(hits, wanted(&self.shape, self.build.side, &[], &[]))),
        };
        Ok(Current { rows, matched, listing, most_pairs })
    }

    /// With no residual, a key that is found is a match, and no pair need be listed.
    fn note_hits(&mut self, hits: &Hits, probe_matched: &mut [bool]) {
        if self.build.side == Side::Right {
            return hits.probe.iter().for_each(|&row| probe_matched[row as usize] = true);
        }
        for &first in &hits.first {
            let was_matched = std::mem::replace(&mut self.build_matched[first as usize], true);
            if let (Some(groups), false) = (&self.build.index.groups, was_matched) {
                groups.of(first).iter().for_each(|&row| self.build_matched[row as usize] = true);
            }
        }
    }

    fn join_pairs(&mut self, current: &mut Current, pairs: Pairs) -> Result<Option<RecordBatch>> {
        let (mut probe, mut build) = (UInt32Array::from(pairs.probe), UInt32Array::from(pairs.build));
        if let Some(residual) = &self.shape.residual {
            let operands = self.gather(&residual.columns, &residual.schema, &current.rows, &probe, &build)?;
            let passed = residual.evaluator.select(&operands)?;
            if passed.true_count() < passed.len() {
                let passed: Vec<usize> = passed.values().set_indices().collect();
                let keep = |rows: &UInt32Array| {
                    UInt32Array::from_iter_values(passed.iter().map(|&pair| rows.value(pair)))
                };
                (probe, build) = (keep(&probe), keep(&build));
            }
        }
        note_matches(self.shape.kind, probe.values(), &mut current.matched)?;
        note_matches(self.shape.kind, build.values(), &mut self.build_matched)?;
        if probe.is_empty() || !emits_pairs(self.shape.kind) {
            return Ok(None);
        }
        self.gather(&self.shape.output, &self.shape.schema, &current.rows, &probe, &build).map(Some)
    }

    fn gather(
        &self,
        sources: &[Source],
        schema: &SchemaRef,
        probe_rows: &RecordBatch,
        probe: &UInt32Array,
        build: &UInt32Array,
    ) -> Result<RecordBatch> {
        let count = probe.len();
        // Probe rows come in order, so if none repeats, the ends tell whether any is missing.
        let unbroken = self.build.index.groups.is_none()
            && count > 0
            && (probe.value(count - 1) - probe.value(0)) as usize == count - 1;
        let columns = sources.iter().map(|source| match *source {
            Source::Column(side, index) if side == self.build.side => {
                gather::column(&[self.build.rows.column(index)], build.values())
            }
            Source::Column(_, index) if unbroken => {
                Ok(probe_rows.column(index).slice(probe.value(0) as usize, count))
            }
            Source::Column(_, index) => Ok(take(probe_rows.column(index), probe)?),
            Source::BuildRowNumber if self.chunk.is_whole_side => Ok(Arc::new(build.clone()) as ArrayRef),
            Source::BuildRowNumber => Ok(Arc::new(UInt32Array::new_null(count)) as ArrayRef),
            Source::Mark => Err(ErrorKind::Internal.with("a pair of rows has no mark")),
        });
        batch_of(schema, columns.collect::<Result<_>>()?, count)
    }

    fn finish_batch(&mut self, current: Current) -> Result<Option<RecordBatch>> {
        let first_row = self.probe_rows_done;
        self.probe_rows_done += current.rows.num_rows();
        if current.matched.is_empty() {
            return Ok(None);
        }
        if !self.chunk.is_last {
            self.chunk.remember(first_row, &current.matched);
            return Ok(None);
        }
        self.alone(self.build.side.other(), &current.rows, &current.matched)
    }

    /// Those of `rows` that are emitted without a partner, with nulls in its place.
    fn alone(&self, side: Side, rows: &RecordBatch, matched: &[bool]) -> Result<Option<RecordBatch>> {
        let matched = BooleanBuffer::collect_bool(matched.len(), |row| matched[row]);
        let chosen = match self.shape.alone(side) {
            Alone::None => return Ok(None),
            Alone::Matched => matched.clone(),
            Alone::Unmatched => !&matched,
            Alone::All => BooleanBuffer::new_set(matched.len()),
        };
        let count = chosen.count_set_bits();
        if count == 0 {
            return Ok(None);
        }
        let chosen =
            (count < rows.num_rows()).then(|| UInt32Array::from_iter_values(chosen.set_indices_u32()));
        let columns = self.shape.output.iter().zip(self.shape.schema.fields()).map(|(source, field)| {
            Ok(match (*source, &chosen) {
                (Source::Column(from, _), _) if from != side => new_null_array(field.data_type(), count),
                (Source::Column(_, index), Some(chosen)) => take(rows.column(index), chosen)?,
                (Source::Column(_, index), None) => rows.column(index).clone(),
                (Source::BuildRowNumber, _) => new_null_array(field.data_type(), count),
                (Source::Mark, _) => Arc::new(BooleanArray::new(matched.clone(), None)) as ArrayRef,
            })
        });
        batch_of(&self.shape.schema, columns.collect::<Result<_>>()?, count).map(Some)
    }
}

fn no_matches(shape: &Shape, side: Side, rows: &RecordBatch) -> Vec<bool> {
    vec![false; if shape.alone(side) == Alone::None { 0 } else { rows.num_rows() }]
}

/// Of a scalar subquery only the left rows are tracked, and each may match once.
fn note_matches(kind: JoinKind, rows: &[u32], matched: &mut [bool]) -> Result<()> {
    if matched.is_empty() {
        return Ok(());
    }
    let mut again = false;
    for &row in rows {
        again |= std::mem::replace(&mut matched[row as usize], true);
    }
    if again && kind == JoinKind::Single {
        return Err(
            ErrorKind::Cardinality.with("more than one row returned by a subquery used as an expression")
        );
    }
    Ok(())
}

fn wanted<'a>(
    shape: &Shape,
    build_side: Side,
    build_matched: &'a [bool],
    probe_matched: &'a [bool],
) -> Wanted<'a> {
    match build_side {
        _ if emits_pairs(shape.kind) => Wanted::All,
        Side::Left => Wanted::OfUnmatchedBuildRows(build_matched),
        Side::Right => Wanted::OfUnmatchedProbeRows(probe_matched),
    }
}

/// What to expect a gathered row to take. A long string is shared, and the batch can be cut up
/// afterwards, but a long list is copied each time, so for those the largest counts.
fn gathered_row_bytes(rows: &RecordBatch, bytes: usize) -> usize {
    let nested = rows.columns().iter().filter(|column| column.data_type().is_nested());
    let largest =
        |column: &ArrayRef| (0..column.len()).map(|row| batch::column_bytes(&column.slice(row, 1))).max();
    batch::value_bytes(rows, bytes) / rows.num_rows().max(1) + nested.filter_map(largest).sum::<usize>()
}
