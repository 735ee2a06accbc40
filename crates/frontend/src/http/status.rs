//! The cluster's state as JSON, for the console. Times are seconds, and a user gets only the
//! queries that they may see.

use std::time::SystemTime;

use axum::Json;
use axum::extract::{Path, Query, State};
use crossdock_coordinator::{AttemptStatus, QueryStatus, StageStatus};
use crossdock_plan::{Origin, TableRef};
use crossdock_session::{Column, Database, RelationKind, blocking};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{HttpError, LoggedIn};

const LISTED_ENDED_QUERIES: usize = 200;
const LISTED_SQL_BYTES: usize = 400;

type Answer = Result<Json<Value>, HttpError>;

/// Text that a query's id, state, user, role or whole SQL must contain, in any case.
#[derive(Deserialize)]
pub(super) struct Filter {
    #[serde(default)]
    search: String,
}

/// Newest first.
pub(super) async fn queries(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Query(filter): Query<Filter>,
) -> Answer {
    database.coordinator().confirm_epoch_or_doubt().await?;
    let lists = blocking(move || {
        let search = filter.search.to_lowercase();
        let is_found = |query: &&QueryStatus| {
            let (id, role) = (query.id.to_string(), query.payer.role.as_deref().unwrap_or_default());
            let texts = [&id, query.state.name(), &*query.user, role, &*query.sql];
            search.is_empty() || texts.iter().any(|text| text.to_lowercase().contains(&search))
        };
        let queries = database.queries(&user);
        let (in_flight, ended): (Vec<_>, Vec<_>) =
            queries.iter().rev().filter(is_found).partition(|query| query.state.is_in_flight());
        let summary = |query| query_json(query, LISTED_SQL_BYTES);
        let in_flight: Vec<_> = in_flight.into_iter().map(summary).collect();
        let ended: Vec<_> = ended.into_iter().take(LISTED_ENDED_QUERIES).map(summary).collect();
        Ok(Json(json!({"in_flight": in_flight, "ended": ended})))
    });
    Ok(lists.await?)
}

pub(super) async fn query(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Path(id): Path<String>,
) -> Answer {
    let id = id.parse()?;
    database.coordinator().confirm_epoch_or_doubt().await?;
    let detail = blocking(move || {
        let detail = database.query(&user, id)?;
        let mut query = query_json(&detail.status, usize::MAX);
        query["stages"] = detail.stages.iter().map(stage_json).collect();
        Ok(Json(query))
    });
    Ok(detail.await?)
}

pub(super) async fn cancel(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Path(id): Path<String>,
) -> Answer {
    Ok(Json(json!({"cancelled": database.cancel(&user, id.parse()?).await?})))
}

pub(super) async fn load(State(database): State<Database>, _: LoggedIn) -> Json<crossdock_coordinator::Load> {
    Json(database.coordinator().load())
}

pub(super) async fn workers(State(database): State<Database>, _: LoggedIn) -> Answer {
    let workers = database.coordinator().workers().into_iter().map(|worker| {
        json!({
            "id": worker.id.to_string(),
            "host": worker.host,
            "state": worker.state.name(),
            "slow_reason": worker.slow_reason,
            "cores": worker.cores,
            "attempts": worker.running_attempts,
            "budget_bytes": worker.budget_bytes,
            "granted_bytes": worker.granted_bytes,
            "resident_bytes": worker.resident_bytes,
            "joined": since_1970(worker.joined),
        })
    });
    Ok(Json(workers.collect()))
}

pub(super) async fn databases(State(database): State<Database>, LoggedIn(user): LoggedIn) -> Answer {
    Ok(Json(database.session(user).databases().into()))
}

/// An attached catalog, whose relations are listed without their columns, and perhaps the one to describe.
#[derive(Deserialize)]
pub(super) struct Choice {
    catalog: Option<String>,
    schema: Option<String>,
    name: Option<String>,
}

pub(super) async fn tables(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Query(choice): Query<Choice>,
) -> Answer {
    let session = database.session(user);
    let relations = match (choice.catalog, choice.schema.zip(choice.name)) {
        (None, _) => session.relations().await?,
        (Some(catalog), None) => session.attached_relations(&catalog).await?,
        (Some(catalog), Some((schema, name))) => {
            let name = TableRef { origin: Origin::Catalog(catalog), ..TableRef::current(schema, name) };
            Vec::from_iter(session.described_relation(&name).await?)
        }
    };
    let relations = relations.into_iter().map(|relation| {
        let mut table = match &relation.kind {
            RelationKind::Table { rows, files, bytes } => {
                let has_size = session.tells_size_of(&relation);
                json!({"kind": "table", "has_size": has_size, "rows": rows, "files": files, "bytes": bytes})
            }
            RelationKind::View { definition } => json!({"kind": "view", "definition": definition}),
            RelationKind::System => json!({"kind": "system"}),
        };
        let columns = relation.columns.iter().enumerate().map(|(position, Column { name, sql_type, .. })| {
            json!({"name": name, "type": sql_type.to_string(), "not_null": relation.is_not_null(position)})
        });
        if let Some(status) = session.maintenance_of(&relation) {
            table["maintenance"] = json!({
                "state": status.state,
                "last_compaction": status.last_compaction.map(since_1970),
                "rewritten_files": status.rewritten_files,
            });
        }
        table["columns"] = columns.collect();
        (table["schema"], table["name"]) = (relation.schema.into(), relation.name.into());
        table
    });
    Ok(Json(relations.collect()))
}

pub(super) fn query_json(query: &QueryStatus, sql_bytes: usize) -> Value {
    json!({
        "id": query.id.to_string(),
        "user": query.user,
        "sql": query.sql[..query.sql.floor_char_boundary(sql_bytes)],
        "state": query.state.name(),
        "submitted": since_1970(query.submitted),
        "queued": query.queued.as_secs_f64(),
        "elapsed": query.elapsed.as_secs_f64(),
        "cpu": query.usage.cpu.as_secs_f64(),
        "memory_gib_seconds": query.memory_gib_seconds,
        "role": query.payer.role,
        "application": query.payer.application,
        "waiting_for": query.wait,
        "is_confidential": query.is_confidential,
        "progress": query.progress,
        "seconds_left": query.time_left.map(|left| left.as_secs_f64()),
        "tasks": query.tasks,
        "committed_tasks": query.committed_tasks,
        "attempts": query.attempts,
        "input_bytes": query.usage.input_bytes,
        "cached_bytes": query.usage.cached_bytes,
        "fetched_bytes": query.usage.fetched_bytes,
        "network_wait": query.usage.network_wait.as_secs_f64(),
        "reused": query.reuse.description(),
        "spooled_bytes": query.spooled_bytes,
        "spilled_bytes": query.usage.spilled_bytes,
        "result_rows": query.result_rows,
        "error": query.error.as_ref().map(error_json),
    })
}

fn stage_json(stage: &StageStatus) -> Value {
    json!({
        "number": stage.number,
        "inputs": stage.inputs,
        "notes": stage.notes,
        "operators": stage.operators.iter().map(|operator| operator.to_json(true)).collect::<Value>(),
        "tasks": stage.tasks,
        "committed_tasks": stage.committed_tasks,
        "started": stage.started.as_secs_f64(),
        "ended": stage.ended.map(|ended| ended.as_secs_f64()),
        "cpu": stage.usage.cpu.as_secs_f64(),
        "input_rows": stage.usage.input_rows,
        "input_bytes": stage.usage.input_bytes,
        "output_rows": stage.output_rows,
        "output_bytes": stage.output_bytes,
        "spilled_bytes": stage.usage.spilled_bytes,
        "attempts": stage.attempts.iter().map(attempt_json).collect::<Value>(),
    })
}

/// There may be tens of thousands, so each is an array. `api.js` names its places.
fn attempt_json(attempt: &AttemptStatus) -> Value {
    json!([
        attempt.id.task.number,
        attempt.id.number,
        attempt.worker.0,
        attempt.state.name(),
        attempt.cause.name(),
        attempt.started.as_millis() as f64 / 1000.0,
        attempt.ended.map(|ended| ended.as_millis() as f64 / 1000.0),
        attempt.usage.input_rows,
        attempt.usage.spilled_bytes,
        attempt.error.as_ref().map(|error| &error.message),
        attempt.usage.cpu.as_millis() as f64 / 1000.0,
        attempt.usage.network_wait.as_millis() as f64 / 1000.0,
    ])
}

pub(super) fn error_json(error: &crossdock_protocol::Error) -> Value {
    json!({"message": error.message, "sqlstate": error.kind.sqlstate(), "hint": error.hint})
}

pub(super) fn since_1970(time: SystemTime) -> f64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}
