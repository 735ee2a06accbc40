//! The text of `EXPLAIN` and `EXPLAIN ANALYZE`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crossdock_plan::Query;
use crossdock_planner::Stage;
use crossdock_protocol::describe_bytes;

use crate::{AttemptCause, QueryDetail, StageStatus};

pub(crate) fn local(query: &Query) -> Vec<String> {
    let shared =
        query.shared.iter().enumerate().map(|(index, relation)| (format!("Shared {index}"), relation));
    let mut lines = Vec::new();
    for (heading, relation) in shared.chain([("On the coordinator".into(), &query.root)]) {
        lines.push(heading);
        lines.extend(relation.to_string().lines().map(|line| format!("  {line}")));
    }
    lines
}

pub(crate) fn stages(stages: &[Arc<Stage>]) -> Vec<String> {
    stages.iter().flat_map(|stage| stage.to_string().lines().map(String::from).collect::<Vec<_>>()).collect()
}

pub(crate) fn analysis(QueryDetail { status, stages }: &QueryDetail) -> Vec<String> {
    let mut lines = Vec::new();
    for stage in stages {
        let mut plan = stage.plan.lines().map(String::from);
        lines.extend(plan.next().into_iter().chain(measures(stage)).chain(plan));
    }
    lines.push(format!(
        "Query {}: rows {}, time {}, queued {}, CPU {}, spooled {}, spilled {}",
        status.id,
        status.result_rows,
        time(status.elapsed),
        time(status.queued),
        time(status.usage.cpu),
        describe_bytes(status.spooled_bytes),
        describe_bytes(status.usage.spilled_bytes),
    ));
    lines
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
