//! Runs a query on workers: plans each stage as the ones before it end, then reads the result.
//!
//! The result is read from the winners of the last stage, in task order, as soon as each is known.
//! Rows are sent only from committed output, so no retry can repeat or withdraw one.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use crossdock_plan::Query;
use crossdock_planner::{ClusterShape, Stage, StageGraph};
use crossdock_protocol::{Manifest, QueryId, Result, StageId};
use crossdock_resources::Resources;
use crossdock_scheduler::Capacity;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::record::Record;
use crate::rows::Rows;
use crate::run::{Delivery, Run};
use crate::scouting::{self, files};
use crate::{Coordinator, Pinned, QueryHandle};

/// What to plan for while no worker is connected.
const ASSUMED_CAPACITY: Capacity = Capacity { workers: 1, cores: 8, share_bytes: 48 << 20 };

/// The usual limit on what one query has in the spool. It grows with the cluster, as honest queries do.
const SPOOL_BYTES_PER_CORE: u64 = 4 << 30;
const LEAST_SPOOL_BYTES: u64 = 64 << 30;

/// For reading one client's result. It sizes the reader's buffers, and only a huge row needs it all.
const READER_MEMORY_BYTES: usize = 48 << 20;

/// About how much of a result waits in the spool for its client. It is seconds' worth for the fastest.
const AHEAD_BYTES: u64 = 2 << 30;

/// Result tasks that are read together, so that the reads overlap.
const TASKS_AT_ONCE: u32 = 8;

/// The stages that would run if every estimate came true.
pub(crate) async fn preview(handle: &QueryHandle, query: Query, tables: &Pinned) -> Result<Vec<Arc<Stage>>> {
    let files = files(&query, tables).await?;
    StageGraph::new(handle.id(), query, files, shape(handle)).preview()
}

/// Returns once the last stage has been planned.
pub(crate) async fn run(handle: &QueryHandle, query: Query, tables: Pinned) -> Result<Delivering> {
    handle.coordinator.confirm_epoch().await?;
    let (files, shape) = (files(&query, &tables).await?, shape(handle));
    let plan_bytes = files.values().map(|splits| size_of_val(splits.as_slice()) as u64).sum();
    let usual_limit = (u64::from(shape.cores) * SPOOL_BYTES_PER_CORE).max(LEAST_SPOOL_BYTES);
    let run = Run::new(
        handle.record.clone(),
        plan_bytes,
        handle.coordinator.0.spool_limit_bytes.unwrap_or(usual_limit),
        handle.tuning.first_attempt_bytes.unwrap_or(u64::MAX),
    );
    let watch = Watch {
        coordinator: handle.coordinator.clone(),
        record: handle.record.clone(),
        news: run.news.clone(),
        cores: shape.cores,
    };
    handle.coordinator.0.control.admit(run)?;
    handle.record.set_queued(true);
    let result = watch.plan(scouting::plan(&watch, query, files, &tables, shape).await?).await?;
    let (stage, types) = (result.id, result.fragment.types());
    Ok(Delivering { watch, stage, types, next_task: 0, read_bytes: 0, reading: None, _tables: tables })
}

fn shape(handle: &QueryHandle) -> ClusterShape {
    let capacity = Some(handle.coordinator.0.control.capacity()).filter(|capacity| capacity.workers > 0);
    let Capacity { cores, share_bytes, .. } = capacity.unwrap_or(ASSUMED_CAPACITY);
    let mut shape = ClusterShape::new(cores, share_bytes);
    shape.task_bytes = handle.tuning.task_bytes.unwrap_or(shape.task_bytes);
    shape.broadcast_bytes = handle.tuning.broadcast_bytes.unwrap_or(shape.broadcast_bytes);
    shape
}

/// The client's end of a `Run`.
pub(crate) struct Watch {
    coordinator: Coordinator,
    record: Arc<Record>,
    news: Arc<Notify>,
    cores: u32,
}

impl Watch {
    pub(crate) fn query(&self) -> QueryId {
        self.record.id
    }

    /// Runs a stage that no other will read, while no other runs. Returns its winners' manifests.
    pub(crate) async fn run_aside(&self, stage: Arc<Stage>) -> Result<Vec<Arc<Manifest>>> {
        let control = &self.coordinator.0.control;
        self.record.stage_added(&stage);
        control.add_stage(stage.clone(), None);
        self.record.describe_stage(&stage);
        let completed = self.until(Run::take_completed).await?;
        control.release(stage.id);
        Ok(completed.into_iter().flat_map(|(_, manifests)| manifests).collect())
    }

    /// Waits until `take` finds something.
    async fn until<T>(&self, mut take: impl FnMut(&mut Run) -> Option<T>) -> Result<T> {
        loop {
            match self.coordinator.0.control.with_run(self.record.id, &mut take) {
                Some(Some(taken)) => return Ok(taken),
                Some(None) => self.news.notified().await,
                None => return Err(self.record.failed().await),
            }
        }
    }

    /// How many result tasks may run ahead of the client, if each yields `task_bytes`.
    fn lookahead(&self, task_bytes: u64) -> u32 {
        let to_fill_the_cores = (4 * u64::from(self.cores)).max(16);
        (AHEAD_BYTES / task_bytes.max(1)).clamp(2, to_fill_the_cores) as u32
    }

    /// Returns the result stage.
    async fn plan(&self, mut graph: StageGraph) -> Result<Arc<Stage>> {
        let (control, mut unreleased) = (&self.coordinator.0.control, BTreeSet::new());
        loop {
            let stages = graph.advance()?;
            for stage in &stages {
                self.record.stage_added(stage);
                let task_bytes = || stage.output_bytes() / u64::from(stage.task_count());
                control.add_stage(stage.clone(), stage.is_result.then(|| self.lookahead(task_bytes())));
            }
            stages.iter().for_each(|stage| self.record.describe_stage(stage));
            unreleased.extend(stages.iter().filter(|stage| !stage.is_result).map(|stage| stage.id));
            if let Some(result) = stages.into_iter().find(|stage| stage.is_result) {
                // No more will be planned. The scheduler keeps what the result stage still reads.
                unreleased.into_iter().for_each(|stage| control.release(stage));
                return Ok(result);
            }
            for stage in graph.release() {
                unreleased.remove(&stage);
                control.release(stage);
            }
            for (stage, manifests) in self.until(Run::take_completed).await? {
                graph.finish(stage, manifests);
            }
        }
    }
}

/// A query whose result stage is under way.
pub(crate) struct Delivering {
    watch: Watch,
    stage: StageId,
    types: Vec<DataType>,
    next_task: u32,
    read_bytes: u64,
    reading: Option<Reading>,
    /// Keeps the files of the pinned versions from being deleted.
    _tables: Pinned,
}

impl Delivering {
    pub(crate) async fn next(&mut self) -> Result<Option<RecordBatch>> {
        let coordinator = &self.watch.coordinator;
        loop {
            if let Some(reading) = &mut self.reading {
                if let Some(batch) = reading.rows.next().await? {
                    return Ok(Some(batch));
                }
                self.read_bytes += reading.outputs.iter().map(|output| output.decoded_bytes).sum::<u64>();
                let lookahead = self.watch.lookahead(self.read_bytes / u64::from(self.next_task));
                coordinator.0.control.consume(self.stage, &reading.outputs, self.next_task + lookahead);
                self.reading = None;
            }
            let delivery =
                self.watch.until(|run| run.take_results(self.stage, self.next_task, TASKS_AT_ONCE));
            let Delivery::Outputs(outputs) = delivery.await? else { return Ok(None) };
            self.next_task += outputs.len() as u32;
            let rows = read(coordinator, &outputs, &self.types);
            self.reading = Some(Reading { outputs, rows });
        }
    }
}

/// Some result tasks' output.
struct Reading {
    outputs: Vec<Arc<Manifest>>,
    rows: Rows,
}

fn read(Coordinator(parts): &Coordinator, outputs: &[Arc<Manifest>], types: &[DataType]) -> Rows {
    let resources = Resources::new(READER_MEMORY_BYTES, parts.scratch.clone(), Handle::current());
    let pieces = outputs.iter().flat_map(|manifest| manifest.pieces()).collect();
    let batches = crossdock_exchange::read(pieces, None, types, parts.storage.clone(), resources.clone());
    Rows::new(resources, || Ok(batches))
}
