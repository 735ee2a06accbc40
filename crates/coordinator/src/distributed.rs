//! Runs a query on workers: chooses its files, has a `Driver` run its stages, and hands the result to `delivery`.

use crossdock_plan::Query;
use crossdock_planner::{ClusterShape, Describer, StageGraph};
use crossdock_protocol::Result;
use crossdock_scheduler::Capacity;

use crate::admission::{FEW_FILES, Turn};
use crate::delivery::Delivering;
use crate::driver::Driver;
use crate::limits::Permits;
use crate::run::Run;
use crate::scouting;
use crate::{Pinned, QueryHandle, StageStatus, explain, planning};

/// What to plan for while no worker is connected.
const ASSUMED_CAPACITY: Capacity = Capacity { workers: 1, cores: 8, share_bytes: 48 << 20 };

/// The usual limit on what one query has in the spool. It grows with the cluster, as honest queries do.
const SPOOL_BYTES_PER_CORE: u64 = 4 << 30;
const MIN_SPOOL_BYTES: u64 = 64 << 30;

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
    handle.coordinator.0.tenure.note_use();
    let permits = pass_gates(handle).await;
    let turn = wait_for_turn(handle, &query, &tables).await?;
    let (files, shape) = (handle.files_of(&query, &tables).await?, shape(handle));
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
    Ok(Delivering::new(driver, &result, turn, tables, permits))
}

/// `None` if none of the user's groups limits its queries at once.
pub(crate) async fn pass_gates(handle: &QueryHandle) -> Option<Permits> {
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
