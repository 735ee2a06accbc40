//! Runs a query on workers: chooses its files, has a `Driver` run its stages, then reads the result.
//!
//! The result is read from the winners of the last stage, in task order, as soon as each is known.
//! Rows are sent only from committed output, and only once the scheduler has said that
//! no loss of workers could call for it to be computed again. So no retry can repeat or withdraw one.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use crossdock_plan::Query;
use crossdock_planner::{ClusterShape, Describer, StageGraph};
use crossdock_protocol::{Manifest, Result, StageId};
use crossdock_resources::Resources;
use crossdock_scheduler::Capacity;
use tokio::runtime::Handle;

use crate::admission::{FEW_FILES, Turn};
use crate::driver::Driver;
use crate::limits::Permits;
use crate::rows::Rows;
use crate::run::{Delivery, Run};
use crate::scouting;
use crate::{Coordinator, Pinned, QueryHandle, StageStatus, explain, planning};

/// What to plan for while no worker is connected.
const ASSUMED_CAPACITY: Capacity = Capacity { workers: 1, cores: 8, share_bytes: 48 << 20 };

/// The usual limit on what one query has in the spool. It grows with the cluster, as honest queries do.
const SPOOL_BYTES_PER_CORE: u64 = 4 << 30;
const MIN_SPOOL_BYTES: u64 = 64 << 30;

/// For reading one client's result. Only a huge row needs it all, and gets more if `--client-memory` is large.
const READER_MEMORY_BYTES: usize = 48 << 20;
const FETCH_BYTES: usize = 1 << 20;

/// Result tasks that are read together, so that the reads overlap.
const TASKS_AT_ONCE: u32 = 8;

/// The stages that would run if every estimate came true.
pub(crate) async fn preview(handle: &QueryHandle, query: Query, tables: &Pinned) -> Result<Vec<StageStatus>> {
    let _turn = wait_for_turn(handle, &query, tables).await?;
    let files = scouting::files(&query, tables).await?;
    let (id, shape) = (handle.id(), shape(handle));
    let preview = planning(&handle.backlog.allowance, move || {
        let mut graph = StageGraph::new(id, query, files, shape);
        let mut describer = Describer::default();
        let mut statuses = Vec::new();
        while !graph.is_planned() {
            statuses.extend(graph.preview()?.iter().map(|stage| explain::planned(stage, &mut describer)));
        }
        Ok(statuses)
    });
    Ok(preview.await?.0)
}

/// Returns once the last stage has been planned.
pub(crate) async fn run(handle: &QueryHandle, query: Query, tables: Pinned) -> Result<Delivering> {
    handle.coordinator.confirm_epoch().await?;
    let permits = pass_gates(handle).await;
    let turn = wait_for_turn(handle, &query, &tables).await?;
    let (files, shape) = (scouting::files(&query, &tables).await?, shape(handle));
    let plan_bytes = files.values().map(|splits| size_of_val(splits.as_slice()) as u64).sum();
    let usual_limit = (u64::from(shape.cores) * SPOOL_BYTES_PER_CORE).max(MIN_SPOOL_BYTES);
    let run = Run::new(
        handle.record.clone(),
        plan_bytes,
        handle.coordinator.0.spool_limit_bytes.unwrap_or(usual_limit),
        handle.tuning.first_attempt_bytes.unwrap_or(u64::MAX),
    );
    let driver = Driver::admit(handle, run, shape.cores)?;
    let graph = scouting::plan(&driver, query, files, &tables, shape).await?;
    let (result, _) = driver.run_until_result(graph).await?;
    let (stage, types) = (result.id, result.fragment.types());
    Ok(Delivering {
        driver,
        stage,
        types,
        tasks: result.task_count(),
        enough_rows: result.enough_rows,
        next_task: 0,
        read_bytes: 0,
        reading: None,
        turn,
        _tables: tables,
        _permits: permits,
    })
}

/// `None` if none of the user's groups limits its queries at once.
async fn pass_gates(handle: &QueryHandle) -> Option<Permits> {
    let limits = handle.record.limits.get().filter(|limits| !limits.gates.is_empty())?;
    handle.record.set_queued(true);
    Some(limits.pass_gates().await)
}

/// `None` for a query that is small enough to need no turn.
async fn wait_for_turn(handle: &QueryHandle, query: &Query, tables: &Pinned) -> Result<Option<Turn>> {
    let files = scouting::count_files(query, tables).await?;
    if files <= FEW_FILES {
        return Ok(None);
    }
    handle.record.set_queued(true);
    Ok(Some(handle.coordinator.0.admission.wait_for_turn(handle.record.user_id, files).await))
}

fn shape(handle: &QueryHandle) -> ClusterShape {
    let capacity = Some(handle.coordinator.0.control.capacity()).filter(|capacity| capacity.workers > 0);
    let Capacity { cores, share_bytes, .. } = capacity.unwrap_or(ASSUMED_CAPACITY);
    let mut shape = ClusterShape::new(cores, share_bytes);
    shape.task_bytes = handle.tuning.task_bytes.unwrap_or(shape.task_bytes);
    shape.broadcast_bytes = handle.tuning.broadcast_bytes.unwrap_or(shape.broadcast_bytes);
    shape
}

/// A query whose result stage is under way.
pub(crate) struct Delivering {
    driver: Driver,
    stage: StageId,
    types: Vec<DataType>,
    tasks: u32,
    enough_rows: Option<u64>,
    next_task: u32,
    read_bytes: u64,
    reading: Option<Reading>,
    /// It ends at the first rows. From then on the client sets the pace, and must not keep others waiting.
    turn: Option<Turn>,
    /// Keeps the files of the pinned versions from being deleted.
    _tables: Pinned,
    _permits: Option<Permits>,
}

impl Delivering {
    pub(crate) async fn next(&mut self) -> Result<Option<RecordBatch>> {
        let coordinator = &self.driver.coordinator;
        loop {
            if let Some(reading) = &mut self.reading {
                if let Some(batch) = reading.rows.next().await? {
                    return Ok(Some(batch));
                }
                self.read_bytes += reading.outputs.iter().map(|output| output.decoded_bytes).sum::<u64>();
                let lookahead = self.driver.lookahead(self.read_bytes / u64::from(self.next_task));
                coordinator.0.control.consume(self.stage, self.next_task, self.next_task + lookahead);
                self.reading = None;
            }
            let delivery = self.driver.until(|run| run.results(self.stage, self.next_task, TASKS_AT_ONCE));
            let Delivery::Outputs(outputs) = delivery.await? else { return Ok(None) };
            self.turn = None;
            self.next_task += outputs.len() as u32;
            self.charge_for(&outputs).await?;
            let rows = read(&self.driver, &outputs, &self.types);
            self.reading = Some(Reading { outputs, rows });
        }
    }

    /// The tasks still to come are taken to be like these.
    async fn charge_for(&self, outputs: &[Arc<Manifest>]) -> Result<()> {
        let rows = outputs.iter().map(|output| output.rows() as usize).sum::<usize>();
        let bytes = outputs.iter().map(|output| output.decoded_bytes as usize).sum::<usize>();
        let to_come = self.tasks.saturating_sub(self.next_task) as usize;
        let most_rows = self.enough_rows.map_or(usize::MAX, |rows| rows as usize);
        let rows_in_all = most_rows.min(rows + rows * to_come / outputs.len());
        self.driver.backlog.make_room(rows_in_all, self.types.len(), bytes / rows.max(1)).await?;
        self.driver.backlog.fetch(bytes)
    }
}

/// Some result tasks' output.
struct Reading {
    outputs: Vec<Arc<Manifest>>,
    rows: Rows,
}

pub(crate) fn read(driver: &Driver, outputs: &[Arc<Manifest>], types: &[DataType]) -> Rows {
    let Coordinator(parts) = &driver.coordinator;
    let memory_bytes = READER_MEMORY_BYTES.max(driver.backlog.allowance.most_in_turn());
    let resources = Resources::new(memory_bytes, parts.scratch.clone(), Handle::current());
    let pieces = outputs.iter().flat_map(|manifest| manifest.pieces()).collect();
    let batches = crossdock_exchange::read(
        pieces,
        None,
        types,
        parts.exchange.with_fetch_bytes(FETCH_BYTES),
        resources.clone(),
    );
    Rows::new(resources, &driver.backlog, || Ok(batches))
}
