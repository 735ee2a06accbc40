//! `EXPLAIN` and `EXPLAIN ANALYZE`, as text and as JSON.

use std::collections::BTreeMap;
use std::time::Duration;

use crossdock_plan::{Names, NodeDescription, Query, without_constants};
use crossdock_planner::{Describer, Stage};
use crossdock_protocol::{OperatorUsage, describe_bytes};
use serde_json::{Value, json};

use crate::{AttemptCause, OperatorStatus, QueryDetail, QueryStatus, StageStatus};

/// What the descriptions of one stage's operators may take, unless that leaves each with too little.
const STAGE_TEXT_BYTES: usize = 64 << 10;
const LEAST_OPERATOR_TEXT_BYTES: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExplainFormat {
    /// A row for each line.
    Text,
    /// One row.
    Json,
}

impl ExplainFormat {
    /// With a `status`, the query has run, and what was measured is shown too.
    pub(crate) fn render(self, stages: &[StageStatus], status: Option<&QueryStatus>) -> Vec<String> {
        match self {
            Self::Text => text(stages, status),
            Self::Json => vec![format!("{:#}", json(stages, status))],
        }
    }
}

impl QueryDetail {
    /// Returns the text of `EXPLAIN ANALYZE`.
    pub fn profile(&self) -> String {
        text(&self.stages, Some(&self.status)).join("\n")
    }
}

/// A stage of which nothing has run yet.
pub(crate) fn planned(stage: &Stage, describer: &mut Describer) -> StageStatus {
    let description = describer.describe(stage);
    let nodes =
        description.operators.into_iter().map(|operator| (operator.node, Some(operator.estimated_rows)));
    StageStatus {
        number: stage.id.number,
        inputs: stage.inputs.iter().map(|input| input.number).collect(),
        heading: description.heading,
        notes: stage.notes.clone(),
        operators: operators(nodes),
        work_bytes: stage.work_bytes,
        tasks: stage.task_count(),
        may_end_early: stage.enough_rows.is_some(),
        ..StageStatus::default()
    }
}

/// The parts of a query that needs no workers, as if each were a stage with no tasks.
pub(crate) fn on_the_coordinator(query: &Query) -> Vec<StageStatus> {
    let shared =
        query.shared.iter().enumerate().map(|(index, relation)| (format!("Shared {index}"), relation));
    let parts = shared.chain([("On the coordinator".into(), &query.root)]).map(|(heading, relation)| {
        let (nodes, _) = relation.describe(&|_| Names::default());
        let operators = operators(nodes.into_iter().map(|node| (node, None)));
        StageStatus { heading, operators, ..StageStatus::default() }
    });
    parts.collect()
}

/// Each node comes with its estimated rows.
fn operators(nodes: impl ExactSizeIterator<Item = (NodeDescription, Option<u64>)>) -> Vec<OperatorStatus> {
    let most_bytes = (STAGE_TEXT_BYTES / nodes.len()).max(LEAST_OPERATOR_TEXT_BYTES);
    let operator = |(node, estimated_rows): (NodeDescription, _)| OperatorStatus {
        depth: node.depth,
        description: node.text[..node.text.floor_char_boundary(most_bytes)].to_owned(),
        estimated_rows,
        usage: OperatorUsage::default(),
    };
    nodes.map(operator).collect()
}

impl StageStatus {
    /// As `EXPLAIN` shows it.
    pub fn plan(&self) -> String {
        self.lines(false).join("\n")
    }

    /// Removes the constants of its plan, and the messages of its attempts' errors.
    pub fn hide_values(&mut self) {
        for operator in &mut self.operators {
            operator.description = without_constants(&operator.description);
        }
        for error in self.attempts.iter_mut().filter_map(|attempt| attempt.error.as_deref_mut()) {
            *error = error.withheld();
        }
    }

    fn lines(&self, is_measured: bool) -> Vec<String> {
        let mut lines = vec![self.heading.clone()];
        if is_measured {
            lines.extend(measures(self));
        }
        lines.extend(self.notes.iter().map(|note| format!("  ({note})")));
        for operator in &self.operators {
            let indent = "  ".repeat(operator.depth + 1);
            let description = &operator.description;
            match operator.estimated_rows {
                _ if is_measured => {
                    lines.push(format!("{indent}{description}"));
                    lines.push(format!("{indent}  | {}", operator.measures()));
                }
                Some(rows) => lines.push(format!("{indent}{description}  (about {rows} rows)")),
                None => lines.push(format!("{indent}{description}")),
            }
        }
        lines
    }
}

impl OperatorStatus {
    /// Leaves out what is zero.
    fn measures(&self) -> String {
        let usage = &self.usage;
        let mut parts = vec![format!("rows {}", usage.output_rows)];
        parts.extend(self.estimated_rows.map(|rows| format!("estimated {rows}")));
        parts.push(format!("time {}", time(usage.busy)));
        if !usage.waited.is_zero() {
            parts.push(format!("waited {}", time(usage.waited)));
        }
        if usage.input_rows > 0 || usage.input_bytes > 0 {
            parts.push(format!("read {} rows in {}", usage.input_rows, describe_bytes(usage.input_bytes)));
        }
        let sizes = [
            ("skipped", usage.skipped_bytes),
            ("memory", usage.peak_memory_bytes),
            ("spilled", usage.spilled_bytes),
        ];
        let sizes = sizes.into_iter().filter(|&(_, bytes)| bytes > 0);
        parts.extend(sizes.map(|(name, bytes)| format!("{name} {}", describe_bytes(bytes))));
        parts.join(", ")
    }

    pub fn to_json(&self, is_measured: bool) -> Value {
        let mut operator = json!({"depth": self.depth, "description": self.description, "estimated_rows": self.estimated_rows});
        if is_measured {
            operator["rows"] = self.usage.output_rows.into();
            operator["seconds"] = self.usage.busy.as_secs_f64().into();
            operator["waited_seconds"] = self.usage.waited.as_secs_f64().into();
            operator["input_rows"] = self.usage.input_rows.into();
            operator["input_bytes"] = self.usage.input_bytes.into();
            operator["skipped_bytes"] = self.usage.skipped_bytes.into();
            operator["peak_memory_bytes"] = self.usage.peak_memory_bytes.into();
            operator["spilled_bytes"] = self.usage.spilled_bytes.into();
        }
        operator
    }
}

fn text(stages: &[StageStatus], status: Option<&QueryStatus>) -> Vec<String> {
    let mut lines: Vec<_> =
        stages.iter().flat_map(|stage| stage.lines(status.is_some() && stage.tasks > 0)).collect();
    lines.extend(
        status
            .and_then(|status| status.reuse.description())
            .map(|reused| format!("Reused {reused}. SET result_cache = off to measure all the work")),
    );
    lines.extend(status.and_then(QueryStatus::advice));
    lines.extend(status.map(|status| {
        format!(
            "Query {}: rows {}, time {}, queued {}, CPU {}, spooled {}, spilled {}",
            status.id,
            status.result_rows,
            time(status.elapsed),
            time(status.queued),
            time(status.usage.cpu),
            describe_bytes(status.spooled_bytes),
            describe_bytes(status.usage.spilled_bytes),
        )
    }));
    lines
}

fn json(stages: &[StageStatus], status: Option<&QueryStatus>) -> Value {
    let stages = stages.iter().map(|stage| stage_json(stage, status.is_some() && stage.tasks > 0));
    let mut query = json!({"stages": stages.collect::<Value>()});
    if let Some(status) = status {
        query["query_id"] = status.id.to_string().into();
        query["reused"] = status.reuse.description().into();
        query["rows"] = status.result_rows.into();
        query["elapsed_seconds"] = status.elapsed.as_secs_f64().into();
        query["queued_seconds"] = status.queued.as_secs_f64().into();
        query["cpu_seconds"] = status.usage.cpu.as_secs_f64().into();
        query["network_wait_seconds"] = status.usage.network_wait.as_secs_f64().into();
        query["avoidable_bytes"] = status.usage.avoidable_bytes.into();
        query["cached_bytes"] = status.usage.cached_bytes.into();
        query["fetched_bytes"] = status.usage.fetched_bytes.into();
        query["spooled_bytes"] = status.spooled_bytes.into();
        query["spilled_bytes"] = status.usage.spilled_bytes.into();
    }
    query
}

fn stage_json(stage: &StageStatus, is_measured: bool) -> Value {
    let mut value = json!({
        "stage": stage.number,
        "description": stage.heading,
        "inputs": stage.inputs,
        "notes": stage.notes,
        "tasks": stage.tasks,
        "operators": stage.operators.iter().map(|operator| operator.to_json(is_measured)).collect::<Value>(),
    });
    if is_measured {
        value["attempts"] = stage.started_attempts.into();
        value["started_seconds"] = stage.started.as_secs_f64().into();
        value["ended_seconds"] = stage.ended.map(|ended| ended.as_secs_f64()).into();
        value["cpu_seconds"] = stage.usage.cpu.as_secs_f64().into();
        value["output_bytes"] = stage.output_bytes.into();
    }
    value
}

fn measures(stage: &StageStatus) -> [String; 3] {
    let mut repeats = BTreeMap::new();
    for attempt in stage.attempts.iter().filter(|attempt| attempt.cause != AttemptCause::First) {
        *repeats.entry(attempt.cause.name()).or_insert(0) += 1;
    }
    let repeats: String = repeats.iter().map(|(cause, count)| format!(", {count} after {cause}")).collect();
    let longest = stage.attempts.iter().filter_map(|attempt| Some(attempt.ended? - attempt.started)).max();
    let StageStatus { usage, committed_tasks, started_attempts, output_rows, .. } = stage;
    [
        format!(
            "  | tasks {committed_tasks}, attempts {started_attempts}{repeats}; time {}, longest attempt {}, CPU {}",
            time(stage.ended.unwrap_or(stage.started) - stage.started),
            time(longest.unwrap_or_default()),
            time(usage.cpu),
        ),
        format!(
            "  | read {} rows, {}; wrote {output_rows} rows, {}",
            usage.input_rows,
            describe_bytes(usage.input_bytes),
            describe_bytes(stage.output_bytes),
        ),
        format!(
            "  | peak memory {}, spilled {}",
            describe_bytes(usage.peak_memory_bytes),
            describe_bytes(usage.spilled_bytes)
        ),
    ]
}

fn time(duration: Duration) -> String {
    match duration.as_secs_f64() {
        seconds @ 1.0.. => format!("{seconds:.2} s"),
        seconds => format!("{:.1} ms", seconds * 1e3),
    }
}
