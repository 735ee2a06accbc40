//! Runs a query on workers: chooses its files, has a `Driver` run its stages, and hands the result to `delivery`.

use crossdock_plan::Query;
use crossdock_planner::{Describer, StageGraph};
use crossdock_protocol::Result;

use crate::admission::{FEW_FILES, Turn};
use crate::delivery::Delivering;
use crate::driver::{Driver, current_shape};
use crate::limits::Permits;
use crate::run::Run;
use crate::scouting;
use crate::{Pinned, QueryHandle, StageStatus, explain, planning};

/// The stages that would run if every estimate came true.
pub(crate) async fn preview(handle: &QueryHandle, query: Query, tables: &Pinned) -> Result<Vec<StageStatus>> {
    let _turn = wait_for_turn(handle, &query, tables).await?;
    let files = scouting::files(&query, tables).await?;
    let id = handle.id();
    let shape = current_shape(&handle.coordinator, &handle.tuning);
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
    run_holding(pass_gates(handle).await, handle, query, tables).await
}

/// Does the same for a query that has passed its gates.
pub(crate) async fn run_holding(
    permits: Option<Permits>,
    handle: &QueryHandle,
    mut query: Query,
    tables: Pinned,
) -> Result<Delivering> {
    for relation in query.shared.iter_mut().chain([&mut query.root]) {
        crate::reuse::files::renew_access(relation, &tables);
    }
    handle.coordinator.0.tenure.note_use();
    let turn = wait_for_turn(handle, &query, &tables).await?;
    let files = handle.files_of(&query, &tables).await?;
    let plan_bytes = files.values().map(|splits| size_of_val(splits.as_slice()) as u64).sum();
    let run = Run::new(
        handle.record.clone(),
        plan_bytes,
        handle.coordinator.0.spool_limit_bytes,
        handle.tuning.first_attempt_bytes.unwrap_or(u64::MAX),
    );
    let driver = Driver::admit(handle, run).await?;
    let graph = scouting::patiently(scouting::plan(&driver, query, files, &tables, driver.shape())).await?;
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
    let files = scouting::patiently(scouting::count_files(query, tables)).await?;
    if files <= FEW_FILES {
        return Ok(None);
    }
    handle.record.set_queued(true);
    Ok(Some(handle.coordinator.0.admission.wait_for_turn(handle.record.user_id, files).await))
}
