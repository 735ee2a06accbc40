//! One hash join, for every kind of join, with or without keys.
//!
//! The build side is read into memory and indexed, and the probe side streams past it. If the build
//! side does not fit, both sides are partitioned to disk, and each pair of partitions is joined in
//! the same way, with whichever is smaller as its build side. A pair that still does not fit is
//! partitioned again on a fresh hash. When that stops helping, because one key is large on both
//! sides or there are no keys, the build side is taken a chunk at a time.
//!
//! Where many build rows share a key, or there are no keys, inequalities narrow them further: see `ranges`.
//! Tasks that have the same build side build it only once: see `shared`.

mod build;
mod candidates;
mod held;
mod index;
mod key_filter;
mod payload;
mod places;
mod probe;
mod ranges;
mod records;
mod shape;
mod shared;
mod swaps;
mod words;

use std::sync::Arc;

use crossdock_batch::{Batch, BatchStream};
use crossdock_plan::{Batches, Join, Side};
use crossdock_protocol::Result;
use crossdock_resources::{Reservation, Resources};

use self::build::{Build, BuildRows};
pub(crate) use self::index::Index;
pub(crate) use self::key_filter::BuildKeys;
use self::probe::{Chunk, Probe};
use self::shape::{Shape, Source, matchable};
use self::shared::{SharedTable, State, TableKey};
use crate::batch;
use crate::large_rows::LargeRows;
use crate::pipeline::{Pipeline, PromisedFilter, move_filters, stream};
use crate::spill::{Partitions, Spill};

/// The number of partitions when the size of the input is not known, and the most when it is.
const FAN_OUT: usize = 32;

/// More than this makes the blocks of a partition no more efficient.
const PARTITION_BUFFER_BYTES: usize = 8 << 20;

/// Whether there are some `columns` of the output, and the build row of a pair decides them all.
pub(crate) fn only_build_side_gives(plan: &Join, columns: &[usize]) -> bool {
    let left_width = plan.left.types().len();
    let is_built = |&column: &usize| (plan.output[column] < left_width) == (plan.build == Side::Left);
    shape::emits_pairs(plan.kind) && !columns.is_empty() && columns.iter().all(is_built)
}

/// With `number_build_rows`, there is one more column than the plan says: a `UInt32` that stands for
/// the pair's build row. It is null for a row alone, and for every row of a join that spills.
pub(crate) fn open(
    plan: &Join,
    filters: Vec<PromisedFilter>,
    number_build_rows: bool,
    pipeline: &Pipeline,
) -> Result<BatchStream> {
    let shape = Arc::new(Shape::new(plan, number_build_rows, &pipeline.resources)?);
    let (build_side, probe_side) = (plan.build, plan.build.other());
    // Dropping a row early must not turn a row of the other side into an unmatched one that is kept.
    let inherited = |side: Side| {
        move_filters(filters.clone(), |column| match shape.output[column] {
            Source::Column(from, index) if from == side && !plan.kind.keeps_unmatched(side.other()) => {
                Some(index)
            }
            _ => None,
        })
    };
    let filtering_keys =
        plan.keys.iter().filter(|key| !key.nulls_match && !plan.kind.keeps_unmatched(probe_side));
    let promises: Vec<_> = filtering_keys
        .map(|key| {
            (
                key.column(build_side),
                PromisedFilter { column: key.column(probe_side), filter: Arc::default() },
            )
        })
        .collect();
    let mut probe_filters = inherited(probe_side);
    probe_filters.extend(promises.iter().map(|(_, promise)| promise.clone()));

    let open_side = |side, filters| match side {
        Side::Left => pipeline.first_input().open_filtered(&plan.left, filters),
        Side::Right => pipeline.first_input().after(&plan.left).open_filtered(&plan.right, filters),
    };
    let inputs = Inputs {
        build_side,
        build: LargeRows::held(&pipeline.resources)
            .checking_encoded(open_side(build_side, inherited(build_side))?),
        probe: LargeRows::written(&pipeline.resources)
            .checking_encoded(open_side(probe_side, probe_filters)?),
        promises,
        table_key: table_key(plan, &shape, pipeline),
    };
    let mut join = HashJoin {
        memory: pipeline.resources.reservation("join"),
        resources: pipeline.resources.clone(),
        shape,
        inputs: Some(inputs),
        shared: None,
        pending: Vec::new(),
        pair: None,
        probe: None,
        ready: Box::new(std::iter::empty()),
    };
    Ok(stream(move || join.next()))
}

/// `None` if the table cannot be shared. A search among ranges changes it while probing, and so does a
/// join that marks its build rows.
fn table_key(plan: &Join, shape: &Shape, pipeline: &Pipeline) -> Option<TableKey> {
    if !shape.lines.is_empty() || !plan.kind.may_replicate(plan.build) {
        return None;
    }
    let rows = pipeline.leaves.fingerprint(shared::only_source(plan.side(plan.build))?)?;
    Some(TableKey::new(rows, pipeline.position?, plan.build))
}

struct HashJoin {
    shape: Arc<Shape>,
    resources: Resources,
    memory: Reservation,
    inputs: Option<Inputs>,
    /// Keeps the table that is being probed available to other tasks.
    shared: Option<Arc<SharedTable>>,
    /// Partitions on disk that are yet to be joined.
    pending: Vec<Pair>,
    /// The pair whose build side is being taken in chunks, and its first block not yet taken.
    pair: Option<(Pair, usize)>,
    probe: Option<Probe>,
    ready: Batches,
}

struct Inputs {
    build_side: Side,
    build: BatchStream,
    probe: BatchStream,
    /// Filters for the probe side, each with the build column that it is to be made from.
    promises: Vec<(usize, PromisedFilter)>,
    /// Set if other tasks may need the same table.
    table_key: Option<TableKey>,
}

enum BuildOutcome {
    NothingToJoin,
    InMemory(Box<Build>),
    /// All the rows of the build side, which must be partitioned to disk.
    TooLarge(BatchStream),
}

/// The rows of both sides that have some range of hashes.
struct Pair {
    build_side: Side,
    build: Spill,
    probe: Spill,
    /// How often these rows have been partitioned.
    level: u32,
    /// Whether the last partitioning made the build side clearly smaller.
    shrank: bool,
}

impl HashJoin {
    fn next(&mut self) -> Result<Option<Batch>> {
        loop {
            if let Some(batch) = self.ready.next().transpose()? {
                return Ok(Some(batch.into()));
            }
            if let Some(probe) = &mut self.probe
                && let Some(batch) = probe.next()?
            {
                let limit_bytes = batch::batch_bytes(&self.resources);
                let overhead_bytes = batch::overhead_bytes(batch.stored_columns().len());
                if probe.is_output_even() || batch.flat_bytes_are_within(limit_bytes + overhead_bytes) {
                    return Ok(Some(batch));
                }
                self.ready = batch::flat_slices(batch, limit_bytes);
                continue;
            }
            let chunk = self.probe.take().and_then(Probe::into_next_chunk);
            if let Some(inputs) = self.inputs.take() {
                self.start(inputs)?;
            } else if let Some(((pair, block), chunk)) = self.pair.take().zip(chunk) {
                self.start_chunk(pair, block, chunk)?;
            } else if let Some(pair) = self.pending.pop() {
                self.start_pair(pair)?;
            } else {
                return Ok(None);
            }
        }
    }

    fn start(&mut self, Inputs { build_side, build, probe, promises, table_key }: Inputs) -> Result<()> {
        let read = |join: &mut Self| join.read_build_side(build_side, build, &promises);
        let outcome = match table_key {
            Some(key) => self.find_or_build(key, read)?,
            None => read(self)?,
        };
        match outcome {
            BuildOutcome::NothingToJoin => Ok(()),
            BuildOutcome::InMemory(built) => self.start_probing(*built, probe, &promises),
            BuildOutcome::TooLarge(build) => {
                let count = if self.shape.nulls_match.is_empty() { 1 } else { FAN_OUT };
                self.partition(build_side, build, probe, count, 0, usize::MAX)
            }
        }
    }

    /// Takes the table that another task has built, or calls `read` and offers the result to the others.
    fn find_or_build(
        &mut self,
        key: TableKey,
        read: impl FnOnce(&mut Self) -> Result<BuildOutcome>,
    ) -> Result<BuildOutcome> {
        let table = SharedTable::find_or_add(key);
        let mut state = table.lock(&self.resources)?;
        if let State::Built(built) = &*state
            && self.memory.try_resize(built.memory_bytes())
        {
            self.shared = Some(table.clone());
            return Ok(BuildOutcome::InMemory(built.clone()));
        }
        if !matches!(*state, State::Unbuilt) {
            // This task must neither hold up the others, nor keep a table alive that it has not reserved.
            drop(state);
            drop(table);
            return read(self);
        }
        let outcome = read(self)?;
        match &outcome {
            BuildOutcome::NothingToJoin => {}
            BuildOutcome::InMemory(built) => {
                *state = State::Built(built.clone());
                self.shared = Some(table.clone());
            }
            BuildOutcome::TooLarge(_) => *state = State::TooLarge,
        }
        Ok(outcome)
    }

    fn read_build_side(
        &mut self,
        side: Side,
        mut build: BatchStream,
        promises: &[(usize, PromisedFilter)],
    ) -> Result<BuildOutcome> {
        let mut rows = BuildRows::new(&self.shape, side);
        rows.keep_spare(self.partition_buffer_bytes());
        while let Some(batch) = build.next().transpose()? {
            if !rows.try_push(&batch, &mut self.memory)? {
                let all = rows.into_batches().into_iter().chain([batch]).map(Ok).chain(build);
                return Ok(BuildOutcome::TooLarge(Box::new(all)));
            }
        }
        if rows.is_empty() && !self.shape.kind.keeps_unmatched(side.other()) {
            return Ok(BuildOutcome::NothingToJoin);
        }
        // A promise that nobody else holds did not reach a scan.
        let awaited = promises.iter().filter(|(_, promise)| Arc::strong_count(&promise.filter) > 1);
        let filtering: Vec<_> = awaited.map(|&(column, _)| column).collect();
        Ok(BuildOutcome::InMemory(Box::new(rows.finish(&filtering, &mut self.memory, &self.resources)?)))
    }

    fn start_probing(
        &mut self,
        built: Build,
        probe: BatchStream,
        promises: &[(usize, PromisedFilter)],
    ) -> Result<()> {
        for (column, promise) in promises {
            if let Some((_, filter)) = built.filters.iter().find(|(other, _)| other == column) {
                promise.filter.get_or_init(|| Arc::new(filter.clone()));
            }
        }
        let output_bytes = self.shape.usual_output_bytes().min(batch::batch_bytes(&self.resources));
        self.memory.resize((built.memory_bytes() + output_bytes).min(self.memory.available()))?;
        self.probe = Some(Probe::new(self.shape.clone(), built, probe, Chunk::whole_side(), &self.resources));
        Ok(())
    }

    fn start_pair(&mut self, pair: Pair) -> Result<()> {
        let needed = BuildRows::bytes_for(&self.shape, &pair.build);
        let available = self.memory.available();
        if needed <= available || !pair.shrank || pair.build.blocks() <= 1 {
            return self.start_chunk(pair, 0, Chunk::first_of_partition());
        }
        let count = (2 * needed / available.max(1)).clamp(2, FAN_OUT);
        self.partition(
            pair.build_side,
            pair.build.read_encoded(),
            pair.probe.read_encoded(),
            count,
            pair.level,
            pair.build.bytes(),
        )
    }

    /// Joins as much of the build side as fits, from `block` on, with the whole probe side.
    fn start_chunk(&mut self, pair: Pair, mut block: usize, mut chunk: Chunk) -> Result<()> {
        let mut rows = BuildRows::new(&self.shape, pair.build_side);
        if BuildRows::bytes_for(&self.shape, &pair.build) > self.memory.available() {
            rows.set_aside(Chunk::memory_bytes(pair.probe.rows()));
        }
        while block < pair.build.blocks() {
            let batch = pair.build.encoded_block(block)?;
            if rows.is_empty() {
                rows.push(&batch, &mut self.memory)?;
            } else if !rows.try_push(&batch, &mut self.memory)? {
                break;
            }
            block += 1;
        }
        chunk.is_last = block == pair.build.blocks();
        let build = rows.finish(&[], &mut self.memory, &self.resources)?;
        self.probe =
            Some(Probe::new(self.shape.clone(), build, pair.probe.read_encoded(), chunk, &self.resources));
        self.pair = Some((pair, block));
        Ok(())
    }

    fn partition(
        &mut self,
        build_side: Side,
        build: BatchStream,
        probe: BatchStream,
        count: usize,
        level: u32,
        build_bytes: usize,
    ) -> Result<()> {
        let build = self.partition_side(build_side, build, count, level)?;
        let probe = self.partition_side(build_side.other(), probe, count, level)?;
        for (build, probe) in build.into_iter().zip(probe) {
            let (build_side, build, probe) =
                if BuildRows::bytes_for(&self.shape, &build) <= BuildRows::bytes_for(&self.shape, &probe) {
                    (build_side, build, probe)
                } else {
                    (build_side.other(), probe, build)
                };
            if build.rows() > 0 || (probe.rows() > 0 && self.shape.kind.keeps_unmatched(build_side.other())) {
                let shrank = count > 1 && build.bytes() < build_bytes / 4 * 3;
                self.pending.push(Pair { build_side, build, probe, level: level + 1, shrank });
            }
        }
        Ok(())
    }

    fn partition_buffer_bytes(&self) -> usize {
        PARTITION_BUFFER_BYTES.min(self.memory.available() / 8)
    }

    fn partition_side(
        &mut self,
        side: Side,
        rows: BatchStream,
        count: usize,
        level: u32,
    ) -> Result<Vec<Spill>> {
        let buffer_bytes = self.partition_buffer_bytes();
        let schema = self.shape.side(side).schema.clone();
        // Null keys are often very many. Left in, they would all meet in one partition for nothing.
        let mut hopeless = Spill::new(schema.clone(), &self.resources);
        let mut partitions = Partitions::new(schema, count, level, buffer_bytes, &self.resources);
        self.memory.resize(self.memory.available().min(self.memory.bytes() + 2 * buffer_bytes))?;
        for batch in rows {
            let mut batch = batch?;
            if let Some(matchable) = matchable(&self.shape.keys(side, &batch)?, &self.shape.nulls_match) {
                if self.shape.kind.keeps_unmatched(side) {
                    hopeless.push(&batch.filter(&!matchable.inner()).flatten()?)?;
                }
                batch = batch.filter(matchable.inner());
            }
            partitions.push_encoded(&batch, &self.shape.keys(side, &batch)?)?;
        }
        if hopeless.rows() > 0 {
            let build = Spill::new(self.shape.side(side.other()).schema.clone(), &self.resources);
            self.pending.push(Pair {
                build_side: side.other(),
                build,
                probe: hopeless,
                level,
                shrank: false,
            });
        }
        // What the build rows took is now free for the operators that make the other side.
        self.memory.resize(2 * buffer_bytes)?;
        partitions.finish()
    }
}
