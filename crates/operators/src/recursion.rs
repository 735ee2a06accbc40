//! `WITH RECURSIVE`: runs the step on each round's rows until a round adds none.
//!
//! Rows are emitted as they are made, so a limit above ends a recursion that would not end by
//! itself. A round is kept in a [`RowStore`]. For `UNION`, the rows seen so far are a set in memory
//! for as long as that fits, and then a spill against which each round is anti-joined. That takes time quadratic in the
//! number of rounds, so a recursion that may repeat rows forgets them instead.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use crossdock_batch::{BatchStream, from_flat};
use crossdock_keys::KeyEncoder;
use crossdock_plan::{
    Aggregate, AggregatePhase, Batches, Join, JoinKey, JoinKind, Recursion, Relation, Scan, Side, SourceId,
    WriteTarget, batch_of,
};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::{Reservation, Resources};

use crate::large_rows::LargeRows;
use crate::pipeline::{Pipeline, stream};
use crate::spill::{RowStore, Spill};
use crate::{KeyFilters, Leaves, batch};

/// A boxed key and its slot, with the set half full and being doubled.
const SET_BYTES_PER_ROW: usize = 72;

pub(crate) fn open(plan: &Recursion, output: SchemaRef, pipeline: &Pipeline) -> Result<Batches> {
    let schema = plan.seed.schema();
    let resources = &pipeline.resources;
    let mut rounds = Rounds {
        large_rows: LargeRows::held(resources),
        rows: pipeline.first_input().open_flat(&plan.seed)?,
        step: plan.step.clone(),
        round: RowStore::new(schema.clone(), "recursion", resources),
        seen: plan.distinct.then(|| Seen::new(plan.seed.types(), schema.clone(), resources)).transpose()?,
        may_repeat: plan.may_repeat,
        rows_are_new: false,
        pipeline: pipeline.first_input().after(&plan.seed),
        schema,
    };
    if !plan.is_numbered {
        return Ok(stream(move || rounds.next()));
    }
    let mut emitted = 0;
    Ok(stream(move || {
        let Some(batch) = rounds.next()? else { return Ok(None) };
        let (first, count) = (emitted, batch.num_rows());
        emitted += count as i64;
        let mut columns = batch.columns().to_vec();
        columns.push(Arc::new(Int64Array::from_iter_values(first..emitted)));
        batch_of(&output, columns, count).map(Some)
    }))
}

struct Rounds {
    large_rows: LargeRows,
    /// Opens the step.
    pipeline: Pipeline,
    schema: SchemaRef,
    step: Relation,
    /// The rest of this round, and what it has emitted so far.
    rows: Batches,
    round: RowStore,
    seen: Option<Seen>,
    may_repeat: bool,
    /// Whether `rows` have already been checked against those seen.
    rows_are_new: bool,
}

impl Rounds {
    fn next(&mut self) -> Result<Option<RecordBatch>> {
        while let Some(batch) = self.next_of_any_round()? {
            self.large_rows.check(batch.columns())?;
            let new = match &mut self.seen {
                Some(seen) if self.rows_are_new => seen.remember(batch)?,
                Some(seen) => match seen.keep_new(&batch)? {
                    Some(new) => new,
                    None if self.may_repeat => {
                        self.seen = None;
                        batch
                    }
                    None => {
                        let rest = std::mem::replace(&mut self.rows, Box::new(std::iter::empty()));
                        self.rows = seen.anti_join(std::iter::once(Ok(batch)).chain(rest))?;
                        self.rows_are_new = true;
                        continue;
                    }
                },
                None => batch,
            };
            if new.num_rows() > 0 {
                self.round.push(&new)?;
                return Ok(Some(new));
            }
        }
        Ok(None)
    }

    fn next_of_any_round(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            if let Some(batch) = self.rows.next() {
                return batch.map(Some);
            }
            if self.round.is_empty() {
                return Ok(None);
            }
            let next_round = RowStore::new(self.schema.clone(), "recursion", &self.pipeline.resources);
            let previous = Arc::new(std::mem::replace(&mut self.round, next_round));
            self.rows = self.pipeline.with_previous_round(previous).open_flat(&self.step)?;
            self.rows_are_new = false;
        }
    }
}

/// Every row emitted so far.
struct Seen {
    types: Vec<DataType>,
    schema: SchemaRef,
    resources: Resources,
    encoder: KeyEncoder,
    memory: Reservation,
    /// Empty once anything is spilled.
    set: HashSet<Box<[u8]>>,
    spill: Spill,
    is_spilled: bool,
}

impl Seen {
    fn new(types: Vec<DataType>, schema: SchemaRef, resources: &Resources) -> Result<Self> {
        Ok(Self {
            encoder: KeyEncoder::equality(&types)?,
            memory: resources.reservation("recursion"),
            set: HashSet::new(),
            spill: Spill::new(schema.clone(), resources),
            is_spilled: false,
            resources: resources.clone(),
            types,
            schema,
        })
    }

    /// The rows not seen before, or `None` if the set has no room for them.
    fn keep_new(&mut self, rows: &RecordBatch) -> Result<Option<RecordBatch>> {
        if self.is_spilled {
            return Ok(None);
        }
        let keys = self.encoder.encode(rows.columns())?;
        let mut bytes = self.memory.bytes();
        if !self.memory.try_resize(bytes + keys.size() + SET_BYTES_PER_ROW * rows.num_rows()) {
            return Ok(None);
        }
        let mut new = Vec::new();
        for (key, row) in keys.iter().zip(0..) {
            if self.set.insert(key.data().into()) {
                bytes += key.data().len() + SET_BYTES_PER_ROW;
                new.push(row);
            }
        }
        self.memory.resize(bytes)?;
        batch::take_rows(rows, new).map(Some)
    }

    fn spill_set(&mut self) -> Result<()> {
        let parser = self.encoder.parser();
        let count =
            batch::rows_within(batch::batch_bytes(&self.resources), self.memory.bytes(), self.set.len());
        let keys: Vec<_> = std::mem::take(&mut self.set).into_iter().collect();
        for keys in keys.chunks(count) {
            let columns = self.encoder.decode(keys.iter().map(|key| parser.parse(key)))?;
            self.spill.push(&batch_of(&self.schema, columns, keys.len())?)?;
        }
        self.memory.release();
        self.is_spilled = true;
        Ok(())
    }

    fn remember(&mut self, new: RecordBatch) -> Result<RecordBatch> {
        self.spill.push(&new).map(|()| new)
    }

    /// The distinct rows of `round` that are not in the spill.
    fn anti_join(&mut self, round: impl Iterator<Item = Result<RecordBatch>>) -> Result<Batches> {
        if !self.is_spilled {
            self.spill_set()?;
        }
        let mut candidates = Spill::new(self.schema.clone(), &self.resources);
        round.into_iter().try_for_each(|batch| candidates.push(&batch?))?;
        let columns = || 0..self.types.len();
        let source = |source| Relation::Exchange { source: SourceId(source), types: self.types.clone() };
        let unseen = Join {
            left: source(0),
            right: source(1),
            kind: JoinKind::Anti,
            keys: columns()
                .map(|column| JoinKey { left: column, right: column, nulls_match: true })
                .collect(),
            residual: None,
            build: Side::Left,
            output: columns().collect(),
        };
        let input = Relation::Join(Box::new(unseen));
        let distinct = Aggregate {
            input,
            keys: columns().collect(),
            calls: Vec::new(),
            phase: AggregatePhase::Complete,
        };
        let leaves = SpilledLeaves([candidates, self.spill.clone()]);
        Pipeline::new(Arc::new(leaves), self.resources.clone())
            .open_flat(&Relation::Aggregate(Box::new(distinct)))
    }
}

struct SpilledLeaves([Spill; 2]);

impl Leaves for SpilledLeaves {
    fn exchange(&self, source: SourceId, _: &[DataType]) -> Result<BatchStream> {
        Ok(from_flat(self.0[source.0 as usize].read()))
    }

    fn scan(&self, _: &Scan, _: KeyFilters) -> Result<BatchStream> {
        Err(ErrorKind::Internal.with("spilled rows are not a table"))
    }

    fn write(&self, _: Batches, _: &WriteTarget) -> Result<Batches> {
        Err(ErrorKind::Internal.with("spilled rows are not a table"))
    }
}
