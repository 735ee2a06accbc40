//! The `system` schema: the cluster's state as tables, as of the moment that a query is planned.

use arrow::array::RecordBatch;
use crossdock_catalog::{Connection, ConnectionKind, Object, PastVersion, Privilege, Transaction};
use crossdock_coordinator::{
    AttemptStatus, OperatorStatus, QueryDetail, QueryStatus, StageStatus, WorkerStatus,
};
use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, QueryId, Result};
use crossdock_table_builder::TableBuilder;

use crate::rights::listing::{grants_table, policies_table};
use crate::{Database, Role, User, Users};

pub(crate) fn table(
    name: &str,
    database: &Database,
    directory: &Users,
    user: &User,
) -> Result<Option<RecordBatch>> {
    let details = || -> Vec<QueryDetail> {
        database.queries(user).iter().filter_map(|query| database.query(user, query.id).ok()).collect()
    };
    let table = match name {
        "connections" if user.role == Role::Administer => {
            connections(&database.coordinator().catalog().list_connections())
        }
        "connections" => connections(&[]),
        "jobs" => crate::jobs::jobs_table(&database.jobs(user)),
        "operators" => operators(&details()),
        "queries" => queries(&database.queries(user)),
        "roles" => crossdock_users::roles_table(&directory.roles_visible_to(user), |role| {
            database.coordinator().cpu_spent_today(role)
        }),
        "stages" => stages(&details()),
        "tasks" => tasks(&details()),
        "users" => users(&directory.visible_to(user)),
        "workers" => workers(&database.coordinator().workers()),
        _ => return Ok(None),
    };
    table.map(Some)
}

/// The tables that are read from the catalog, and so may wait for the store.
pub(crate) async fn catalog_table(
    name: &str,
    database: &Database,
    rights: &Transaction,
) -> Result<Option<RecordBatch>> {
    if name == "attached_tables" {
        let catalog = database.coordinator().catalog();
        let mut tables = Vec::new();
        for attached in
            catalog.list_connections().into_iter().filter(|found| found.kind == ConnectionKind::Catalog)
        {
            let other = catalog.attached(&attached.name)?;
            let found = other.tables_in(&other.namespaces().await?).await?;
            tables.extend(found.into_iter().map(|(schema, table)| [attached.name.clone(), schema, table]));
        }
        tables.retain(|[catalog, schema, table]| {
            rights.may_partly(Privilege::Select, &Object::catalog(catalog).child(schema).child(table))
        });
        return attached_tables(&tables).map(Some);
    }
    if name != "table_versions" {
        return Ok(None);
    }
    let (catalog, mut versions) = (database.coordinator().catalog(), Vec::new());
    for table in catalog.tables().into_iter().filter(|table| rights.may_see(table)) {
        let may_count = rights.may(Privilege::Select, &Object::relation(&table));
        let shown = |version| match may_count {
            true => version,
            false => PastVersion { added_rows: None, total_rows: None, total_files: None, ..version },
        };
        match catalog.history(&table).await {
            Ok(history) => {
                versions.extend(history.into_iter().map(|version| (table.clone(), shown(version))))
            }
            Err(error) if error.kind == ErrorKind::UndefinedTable => {}
            Err(error) => return Err(error),
        }
    }
    table_versions(&versions).map(Some)
}

/// Every table, with no rows.
pub(crate) fn layouts() -> Result<[(&'static str, RecordBatch); 15]> {
    Ok([
        ("attached_tables", attached_tables(&[])?),
        ("audit", crossdock_audit::empty_table()?),
        ("connections", connections(&[])?),
        ("grants", grants_table(&[])?),
        ("history", crossdock_audit::empty_history()?),
        ("jobs", crate::jobs::jobs_table(&[])?),
        ("operators", operators(&[])?),
        ("policies", policies_table(&[])?),
        ("queries", queries(&[])?),
        ("roles", crossdock_users::roles_table(&[], |_| Default::default())?),
        ("stages", stages(&[])?),
        ("table_versions", table_versions(&[])?),
        ("tasks", tasks(&[])?),
        ("users", users(&[])?),
        ("workers", workers(&[])?),
    ])
}

fn attached_tables(tables: &[[String; 3]]) -> Result<RecordBatch> {
    TableBuilder::new(tables)
        .text("catalog_name", |[catalog, ..]| catalog)
        .text("schema_name", |[_, schema, _]| schema)
        .text("table_name", |[.., table]| table)
        .finish()
}

fn connections(connections: &[Connection]) -> Result<RecordBatch> {
    let options = |connection: &Connection| {
        connection
            .options
            .iter()
            .map(|(name, value)| format!("{name} = {value}"))
            .collect::<Vec<_>>()
            .join(", ")
    };
    TableBuilder::new(connections)
        .text("kind", |connection| connection.kind)
        .text("name", |connection| &connection.name)
        .optional_text("url", |connection| Some(&connection.url).filter(|url| !url.is_empty()))
        .text("options", options)
        .finish()
}

pub(crate) fn workers(workers: &[WorkerStatus]) -> Result<RecordBatch> {
    TableBuilder::new(workers)
        .text("worker_id", |worker| worker.id)
        .text("host", |worker| &worker.host)
        .text("state", |worker| worker.state.name())
        .integer("cores", |worker| worker.cores)
        .integer("running_attempts", |worker| worker.running_attempts)
        .integer("budget_bytes", |worker| worker.budget_bytes)
        .integer("granted_bytes", |worker| worker.granted_bytes)
        .integer("resident_bytes", |worker| worker.resident_bytes)
        .time("joined_at", |worker| worker.joined)
        .integer("copy_memory_bytes", |worker| worker.copy_memory_bytes)
        .optional_text("slow_reason", |worker| worker.slow_reason.map(|reason| reason.name()))
        .finish()
}

pub(crate) fn queries(queries: &[QueryStatus]) -> Result<RecordBatch> {
    TableBuilder::new(queries)
        .text("query_id", |query| query.id)
        .text("user_name", |query| &query.user)
        .text("state", |query| query.state.name())
        .text("sql", |query| &query.sql)
        .time("submitted_at", |query| query.submitted)
        .seconds("queued_seconds", |query| query.queued)
        .seconds("elapsed_seconds", |query| query.elapsed)
        .seconds("cpu_seconds", |query| query.usage.cpu)
        .seconds("network_wait_seconds", |query| query.usage.network_wait)
        .float("progress", |query| Some((f64::from(query.progress) * 1000.0).round() / 1000.0))
        .integer("tasks", |query| query.tasks)
        .integer("committed_tasks", |query| query.committed_tasks)
        .integer("attempts", |query| query.attempts)
        .integer("input_rows", |query| query.usage.input_rows)
        .integer("input_bytes", |query| query.usage.input_bytes)
        .integer("cached_bytes", |query| query.usage.cached_bytes)
        .integer("fetched_bytes", |query| query.usage.fetched_bytes)
        .integer("spooled_bytes", |query| query.spooled_bytes)
        .integer("spilled_bytes", |query| query.usage.spilled_bytes)
        .integer("peak_memory_bytes", |query| query.usage.peak_memory_bytes)
        .integer("result_rows", |query| query.result_rows)
        .optional_text("sqlstate", |query| Some(query.error.as_ref()?.kind.sqlstate()))
        .optional_text("error", |query| query.error.as_ref())
        .optional_text("reused", |query| query.reuse.description())
        .optional_text("role_name", |query| query.payer.role.as_ref())
        .optional_text("application_name", |query| query.payer.application.as_ref())
        .float("memory_gib_seconds", |query| Some(query.memory_gib_seconds))
        .optional_text("waiting_for", |query| Some(query.wait?.name()))
        .seconds("seconds_left", |query| query.time_left)
        .finish()
}

pub(crate) fn stages(queries: &[QueryDetail]) -> Result<RecordBatch> {
    let stages: Vec<(QueryId, &StageStatus)> =
        queries.iter().flat_map(|query| query.stages.iter().map(|stage| (query.status.id, stage))).collect();
    TableBuilder::new(&stages)
        .text("query_id", |(query, _)| query)
        .integer("stage", |(_, stage)| stage.number)
        .integer("tasks", |(_, stage)| stage.tasks)
        .integer("committed_tasks", |(_, stage)| stage.committed_tasks)
        .integer("attempts", |(_, stage)| stage.attempts.len())
        .seconds("started_seconds", |(_, stage)| stage.started)
        .seconds("ended_seconds", |(_, stage)| stage.ended)
        .seconds("cpu_seconds", |(_, stage)| stage.usage.cpu)
        .integer("input_rows", |(_, stage)| stage.usage.input_rows)
        .integer("input_bytes", |(_, stage)| stage.usage.input_bytes)
        .integer("output_rows", |(_, stage)| stage.output_rows)
        .integer("output_bytes", |(_, stage)| stage.output_bytes)
        .integer("spilled_bytes", |(_, stage)| stage.usage.spilled_bytes)
        .text("plan", |(_, stage)| stage.plan())
        .finish()
}

/// One row for each operator of each stage. Operator 0 writes the stage's output.
pub(crate) fn operators(queries: &[QueryDetail]) -> Result<RecordBatch> {
    struct Row<'a> {
        query: QueryId,
        stage: u32,
        number: usize,
        operator: &'a OperatorStatus,
    }
    let mut rows = Vec::new();
    for query in queries {
        for stage in &query.stages {
            let row =
                |(number, operator)| Row { query: query.status.id, stage: stage.number, number, operator };
            rows.extend(stage.operators.iter().enumerate().map(row));
        }
    }
    TableBuilder::new(&rows)
        .text("query_id", |row| row.query)
        .integer("stage", |row| row.stage)
        .integer("operator", |row| row.number)
        .integer("depth", |row| row.operator.depth)
        .text("description", |row| &row.operator.description)
        .integer("estimated_rows", |row| row.operator.estimated_rows.unwrap_or(u64::MAX))
        .integer("output_rows", |row| row.operator.usage.output_rows)
        .seconds("busy_seconds", |row| row.operator.usage.busy)
        .seconds("waited_seconds", |row| row.operator.usage.waited)
        .integer("input_rows", |row| row.operator.usage.input_rows)
        .integer("input_bytes", |row| row.operator.usage.input_bytes)
        .integer("skipped_bytes", |row| row.operator.usage.skipped_bytes)
        .integer("peak_memory_bytes", |row| row.operator.usage.peak_memory_bytes)
        .integer("spilled_bytes", |row| row.operator.usage.spilled_bytes)
        .finish()
}

/// One row for each attempt at each task.
pub(crate) fn tasks(queries: &[QueryDetail]) -> Result<RecordBatch> {
    let attempts: Vec<&AttemptStatus> =
        queries.iter().flat_map(|query| &query.stages).flat_map(|stage| &stage.attempts).collect();
    TableBuilder::new(&attempts)
        .text("query_id", |attempt| attempt.id.query())
        .integer("stage", |attempt| attempt.id.task.stage.number)
        .integer("task", |attempt| attempt.id.task.number)
        .integer("attempt", |attempt| attempt.id.number)
        .text("worker_id", |attempt| attempt.worker)
        .text("state", |attempt| attempt.state.name())
        .text("cause", |attempt| attempt.cause.name())
        .seconds("started_seconds", |attempt| attempt.started)
        .seconds("ended_seconds", |attempt| attempt.ended)
        .seconds("cpu_seconds", |attempt| attempt.usage.cpu)
        .integer("input_rows", |attempt| attempt.usage.input_rows)
        .integer("input_bytes", |attempt| attempt.usage.input_bytes)
        .integer("output_rows", |attempt| attempt.output_rows)
        .integer("output_bytes", |attempt| attempt.output_bytes)
        .integer("spilled_bytes", |attempt| attempt.usage.spilled_bytes)
        .integer("granted_bytes", |attempt| attempt.memory_bytes)
        .integer("peak_memory_bytes", |attempt| attempt.usage.peak_memory_bytes)
        .optional_text("error", |attempt| attempt.error.as_ref())
        .seconds("network_wait_seconds", |attempt| attempt.usage.network_wait)
        .finish()
}

fn users(users: &[User]) -> Result<RecordBatch> {
    TableBuilder::new(users)
        .text("user_name", |user| &user.name)
        .text("role", |user| user.role.name())
        .finish()
}

fn table_versions(versions: &[(TableRef, PastVersion)]) -> Result<RecordBatch> {
    // A count that another writer left out does not fit a bigint, and so shows as null.
    let count = |count: Option<u64>| count.unwrap_or(u64::MAX);
    TableBuilder::new(versions)
        .text("table_schema", |(table, _)| &table.schema)
        .text("table_name", |(table, _)| &table.name)
        .integer("version", |(_, version)| version.number)
        .time("committed_at", |(_, version)| version.committed)
        .text("operation", |(_, version)| &version.operation)
        .integer("added_rows", |(_, version)| count(version.added_rows))
        .integer("total_rows", |(_, version)| count(version.total_rows))
        .integer("total_files", |(_, version)| count(version.total_files))
        .integer("snapshot_id", |(_, version)| version.snapshot_id)
        .finish()
}
