//! `/metrics`, in Prometheus's text format. Only an administrator gets labels that users wrote.

use std::collections::BTreeMap;
use std::fmt::Display;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use crossdock_coordinator::{
    Bill, Payer, QueryState, QueryStatus, Symptom, Totals, WorkerState, WorkerStatus,
};
use crossdock_session::{Database, Role};

use super::LoggedIn;

pub(super) async fn render(State(database): State<Database>, LoggedIn(user): LoggedIn) -> impl IntoResponse {
    let (coordinator, mut page) = (database.coordinator(), Page::default());
    page.family("epoch", "gauge", "Rises each time that a coordinator starts.");
    page.sample("", coordinator.epoch());
    let (queries, totals) = match user.role {
        Role::Administer => (coordinator.queries(), coordinator.totals()),
        _ => (
            coordinator.queries().into_iter().map(QueryStatus::redacted).collect(),
            coordinator.redacted_totals(),
        ),
    };
    page.queries(&queries, &totals);
    page.work(&totals);
    if user.role == Role::Administer {
        page.bills(&totals.bills);
    }
    page.workers(&coordinator.workers());
    page.family(
        "wanted_cores",
        "gauge",
        "The workers' cores that the work calls for. Scale workers on this.",
    );
    page.sample("", coordinator.wanted_cores());
    page.family("departed_workers_total", "counter", "Workers that have left or been lost.");
    page.sample("", coordinator.load().departures.departed_workers);
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], page.text)
}

/// For an autoscaler. Like `/ready`, it needs no login, and so works while the store is away.
pub(super) async fn demand(State(database): State<Database>) -> impl IntoResponse {
    axum::Json(serde_json::json!({"wanted_cores": database.coordinator().wanted_cores()}))
}

#[derive(Default)]
struct Page {
    text: String,
    family: &'static str,
}

impl Page {
    fn family(&mut self, name: &'static str, kind: &str, help: &str) {
        self.family = name;
        self.text += &format!("# HELP crossdock_{name} {help}\n# TYPE crossdock_{name} {kind}\n");
    }

    fn sample(&mut self, suffix: impl Display, value: impl Display) {
        self.text += &format!("crossdock_{}{suffix} {value}\n", self.family);
    }

    fn by_state(&mut self, state: &str, count: impl Display) {
        self.sample(format_args!("{{state=\"{state}\"}}"), count);
    }

    fn queries(&mut self, queries: &[QueryStatus], totals: &Totals) {
        self.family("queries", "gauge", "Queries in flight.");
        for state in [QueryState::Planning, QueryState::Queued, QueryState::Running] {
            self.by_state(state.name(), queries.iter().filter(|query| query.state == state).count());
        }
        self.family("unfinished_tasks", "gauge", "Tasks that are running or wait for a worker.");
        let in_flight =
            queries.iter().filter(|query| matches!(query.state, QueryState::Queued | QueryState::Running));
        self.sample(
            "",
            in_flight.map(|query| query.tasks.saturating_sub(query.committed_tasks)).sum::<u32>(),
        );
        self.family("queries_ended_total", "counter", "Queries that have ended.");
        self.by_state(QueryState::Finished.name(), totals.finished);
        self.by_state(QueryState::Failed.name(), totals.failed);
        self.by_state(QueryState::Cancelled.name(), totals.cancelled);

        let ended = totals.finished + totals.failed + totals.cancelled;
        self.family("query_seconds", "histogram", "From submission to the end.");
        for (bound, count) in Totals::ELAPSED_BOUNDS_SECONDS.iter().zip(totals.elapsed_within) {
            self.sample(format_args!("_bucket{{le=\"{bound}\"}}"), count);
        }
        self.sample("_bucket{le=\"+Inf\"}", ended);
        self.sample("_sum", totals.elapsed.as_secs_f64());
        self.sample("_count", ended);
    }

    fn work(&mut self, totals: &Totals) {
        let counters: [(_, _, &dyn Display); _] = [
            ("queued_seconds_total", "Time that ended queries spent queued.", &totals.queued.as_secs_f64()),
            ("cpu_seconds_total", "Workers' CPU time for ended queries.", &totals.cpu.as_secs_f64()),
            ("attempts_total", "Attempts of ended queries.", &totals.attempts),
            ("committed_tasks_total", "Those attempts that won their task.", &totals.committed_tasks),
            ("input_bytes_total", "Read from tables and exchanges by ended queries.", &totals.input_bytes),
            ("cache_hit_bytes_total", "Table data that workers' caches supplied.", &totals.cached_bytes),
            ("cache_miss_bytes_total", "Table data that came from the store.", &totals.fetched_bytes),
            (
                "network_wait_seconds_total",
                "Time that attempts waited for the network.",
                &totals.network_wait.as_secs_f64(),
            ),
            ("spooled_bytes_total", "Written to the spool by ended queries.", &totals.spooled_bytes),
            ("spilled_bytes_total", "Spilled to workers' disks by ended queries.", &totals.spilled_bytes),
            ("result_rows_total", "Rows that ended queries returned.", &totals.result_rows),
        ];
        for (name, help, value) in counters {
            self.family(name, "counter", help);
            self.sample("", value);
        }
    }

    fn bills(&mut self, bills: &BTreeMap<Payer, Bill>) {
        let mut counter = |name, help, value: fn(&Bill) -> f64| {
            self.family(name, "counter", help);
            for (payer, bill) in bills {
                let [role, application] = [&payer.role, &payer.application]
                    .map(|name| escaped(name.as_deref().unwrap_or_default()));
                self.sample(format_args!("{{role=\"{role}\",application=\"{application}\"}}"), value(bill));
            }
        };
        counter("role_queries_total", "A role's queries that have ended.", |bill| bill.queries as f64);
        counter("role_queued_seconds_total", "Time that they spent queued.", |bill| {
            bill.queued.as_secs_f64()
        });
        counter("role_cpu_seconds_total", "Workers' CPU time for them.", |bill| bill.cpu.as_secs_f64());
        counter("role_memory_gib_seconds_total", "Their attempts' peak memory times their time.", |bill| {
            bill.memory_gib_seconds
        });
    }

    fn workers(&mut self, workers: &[WorkerStatus]) {
        self.family("workers", "gauge", "Connected workers. Only active ones take tasks.");
        for state in [
            WorkerState::Active,
            WorkerState::Silent,
            WorkerState::CutOff,
            WorkerState::Hanging,
            WorkerState::Slow,
            WorkerState::Draining,
        ] {
            self.by_state(state.name(), workers.iter().filter(|worker| worker.state == state).count());
        }
        self.family("slow_workers", "gauge", "The workers that are left out as slow, by the reason.");
        for reason in Symptom::ALL {
            let count = workers.iter().filter(|worker| worker.slow_reason == Some(reason)).count();
            self.sample(format!("{{reason=\"{}\"}}", reason.name()), count);
        }
        self.family("worker_cpu_seconds_total", "counter", "A worker's CPU time, running attempts included.");
        for worker in workers {
            self.sample(labels_of(worker), worker.cpu.as_secs_f64());
        }
        let mut gauge = |name, help, value: fn(&WorkerStatus) -> u64| {
            self.family(name, "gauge", help);
            for worker in workers {
                self.sample(labels_of(worker), value(worker));
            }
        };
        gauge("worker_cores", "Cores that a worker keeps busy.", |worker| worker.cores.into());
        gauge("worker_attempts", "Attempts that a worker is running.", |worker| {
            worker.running_attempts.into()
        });
        gauge("worker_budget_bytes", "The ceiling on a worker's resident memory.", |worker| {
            worker.budget_bytes
        });
        gauge("worker_granted_bytes", "Memory granted to a worker's attempts.", |worker| {
            worker.granted_bytes
        });
        gauge("worker_resident_bytes", "A worker's resident memory.", |worker| worker.resident_bytes);
        gauge("worker_copy_memory_bytes", "The copies of exchange data in a worker's memory.", |worker| {
            worker.copy_memory_bytes
        });
        gauge("worker_scratch_bytes", "A worker's spill files and copies of exchange data.", |worker| {
            worker.scratch_bytes
        });
    }
}

fn labels_of(worker: &WorkerStatus) -> String {
    format!("{{worker=\"{}\",host=\"{}\"}}", worker.id, escaped(&worker.host))
}

/// The format has only these three escapes, and one unknown to it fails the whole scrape.
fn escaped(label: &str) -> String {
    label.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n")
}
