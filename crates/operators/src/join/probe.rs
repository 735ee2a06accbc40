//! Streams the probe side past one indexed build side, or one chunk of it.
//!
//! Every kind of join takes the same steps. For each batch: find the candidate pairs, keep those
//! that pass the residual, note which rows matched, emit the pairs, and then emit the probe rows
//! that stand alone. After the last batch, emit the build rows that stand alone.

use std::sync::Arc;

use arrow::array::{BooleanArray, BooleanBufferBuilder, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use crossdock_batch::{Batch, BatchStream, Column, flags_of, set_rows, take_values};
use crossdock_plan::{JoinKind, Side};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Resources;

use super::build::Build;
use super::candidates::{Candidates, Pairs, Wanted};
use super::index::Hits;
use super::payload::null_columns;
use super::ranges::Searches;
use super::shape::{Alone, Shape, Source, emits_pairs};
use super::swaps::hits_first;
use crate::batch;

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
    input: BatchStream,
    current: Option<Current>,
    chunk: Chunk,
    probe_rows_done: usize,
    /// The first build row not yet considered for standing alone.
    next_build_row: usize,
}

struct Current {
    rows: Batch,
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
    pub fn new(
        shape: Arc<Shape>,
        build: Build,
        input: BatchStream,
        chunk: Chunk,
        resources: &Resources,
    ) -> Self {
        Self {
            build_matched: no_matches(&shape, build.side, build.rows),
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
        self.build.has_only_short_values && self.build.index.groups.is_none() && self.build_matched.is_empty()
    }

    pub fn next(&mut self) -> Result<Option<Batch>> {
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
                self.next_build_rows_alone()?
            } else {
                return Ok(None);
            };
            if output.is_some() {
                return Ok(output);
            }
        }
    }

    fn start_batch(&mut self, rows: Batch) -> Result<Current> {
        let side = self.build.side.other();
        let mut matched = no_matches(&self.shape, side, rows.rows());
        self.chunk.recall(self.probe_rows_done, &mut matched);
        let found = self.build.index.find(&self.shape.keys(side, &rows)?, rows.rows())?;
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
        let row_bytes = if repeated { gathered_row_bytes(&rows) } else { 0 };
        let most_pairs = batch::rows_within(
            batch::batch_bytes(&self.resources),
            self.build.gathered_row_bytes + row_bytes,
            1,
        );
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

    fn join_pairs(&mut self, current: &mut Current, mut pairs: Pairs) -> Result<Option<Batch>> {
        if let Some(residual) = &self.shape.residual {
            let operands = self.gather(&residual.columns, &residual.schema, &current.rows, &pairs)?;
            let passed = residual.evaluator.select_batch(&operands)?;
            if passed.count_set_bits() < passed.len() {
                let passed = set_rows(&passed);
                pairs = Pairs {
                    probe: take_values(&pairs.probe, &passed),
                    build: take_values(&pairs.build, &passed),
                };
            }
        }
        note_matches(self.shape.kind, &pairs.probe, &mut current.matched)?;
        note_matches(self.shape.kind, &pairs.build, &mut self.build_matched)?;
        if pairs.probe.is_empty() || !emits_pairs(self.shape.kind) {
            return Ok(None);
        }
        self.gather(&self.shape.output, &self.shape.schema, &current.rows, &pairs).map(Some)
    }

    fn gather(
        &self,
        sources: &[Source],
        schema: &SchemaRef,
        probe_rows: &Batch,
        pairs: &Pairs,
    ) -> Result<Batch> {
        let count = pairs.probe.len();
        let selected = probe_rows.selection().map(|selection| take_values(selection, &pairs.probe));
        let stored = selected.as_ref().unwrap_or(&pairs.probe);
        // Probe rows come in order, so if none repeats, the ends tell whether any is missing.
        let unbroken = self.build.index.groups.is_none()
            && count > 0
            && (stored[count - 1] - stored[0]) as usize == count - 1;
        let built = sources.iter().filter_map(|source| source.column_of(self.build.side));
        let mut built = self.build.payload.gather(&built.collect::<Vec<_>>(), &pairs.build)?.into_iter();
        let columns = sources.iter().map(|source| match *source {
            Source::Column(side, _) if side == self.build.side => {
                Ok(built.next().expect("each was gathered"))
            }
            Source::Column(_, index) if unbroken => {
                Ok(probe_rows.stored_columns()[index].slice(stored[0] as usize, count))
            }
            Source::Column(_, index) => probe_rows.stored_columns()[index].take(stored),
            Source::BuildRowNumber if self.chunk.is_whole_side => {
                Ok(Column::Flat(Arc::new(UInt32Array::from(pairs.build.clone()))))
            }
            Source::BuildRowNumber => Ok(Column::Flat(Arc::new(UInt32Array::new_null(count)))),
            Source::Mark => Err(ErrorKind::Internal.with("a pair of rows has no mark")),
        });
        Ok(Batch::new(schema, columns.collect::<Result<_>>()?, count))
    }

    fn finish_batch(&mut self, current: Current) -> Result<Option<Batch>> {
        let first_row = self.probe_rows_done;
        self.probe_rows_done += current.rows.rows();
        if current.matched.is_empty() {
            return Ok(None);
        }
        if !self.chunk.is_last {
            self.chunk.remember(first_row, &current.matched);
            return Ok(None);
        }
        let side = self.build.side.other();
        let chosen = self.chosen_alone(side, &current.matched);
        self.alone(side, current.rows.filter(&chosen), &current.matched)
    }

    fn next_build_rows_alone(&mut self) -> Result<Option<Batch>> {
        let side = self.build.side;
        let start = self.next_build_row;
        let count = batch::rows_within(batch::batch_bytes(&self.resources), self.build.gathered_row_bytes, 1);
        self.next_build_row = self.build_matched.len().min(start + count);
        let matched = &self.build_matched[start..self.next_build_row];
        let mut rows = set_rows(&self.chosen_alone(side, matched));
        rows.iter_mut().for_each(|row| *row += start as u32);
        let wanted: Vec<_> = self.shape.output.iter().filter_map(|source| source.column_of(side)).collect();
        self.alone(side, self.build.payload.batch(&wanted, &rows)?, matched)
    }

    /// Which rows are emitted without a partner.
    fn chosen_alone(&self, side: Side, matched: &[bool]) -> BooleanBuffer {
        match self.shape.alone(side) {
            Alone::None => BooleanBuffer::new_unset(matched.len()),
            Alone::Matched => flags_of(matched, |matched| matched),
            Alone::Unmatched => flags_of(matched, |matched| !matched),
            Alone::All => BooleanBuffer::new_set(matched.len()),
        }
    }

    /// The output for the chosen `rows`, with nulls in place of a partner. A join that marks rows chooses them all.
    fn alone(&self, side: Side, mut rows: Batch, matched: &[bool]) -> Result<Option<Batch>> {
        if rows.rows() == 0 {
            return Ok(None);
        }
        if self.shape.kind == JoinKind::Mark {
            // Only the selected rows have marks.
            rows = Batch::new(rows.schema(), rows.columns()?, rows.rows());
        }
        let mut columns = null_columns(&self.shape.schema, rows.stored_rows());
        for (column, source) in columns.iter_mut().zip(&self.shape.output) {
            if let Some(index) = source.column_of(side) {
                *column = rows.stored_columns()[index].clone();
            } else if matches!(source, Source::Mark) {
                *column =
                    Column::Flat(Arc::new(BooleanArray::new(flags_of(matched, |matched| matched), None)));
            }
        }
        Ok(Some(rows.with_stored_columns(&self.shape.schema, columns)))
    }
}

fn no_matches(shape: &Shape, side: Side, rows: usize) -> Vec<bool> {
    vec![false; if shape.alone(side) == Alone::None { 0 } else { rows }]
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
fn gathered_row_bytes(rows: &Batch) -> usize {
    let columns = rows.stored_columns();
    let nested = columns.iter().filter(|column| column.data_type().is_nested());
    let value_bytes = rows.flat_bytes().saturating_sub(batch::overhead_bytes(columns.len()));
    value_bytes / rows.stored_rows().max(1) + nested.map(Column::largest_row_bytes).sum::<usize>()
}
