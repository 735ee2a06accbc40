//! The interactive latency curve, on a local cluster or on one that is already running.
//!
//! Traffic is open-loop: a query's latency counts from when it was due, so a slow cluster cannot hide behind
//! clients that wait. A lookup's answer is checked against the definition of the rows. Any other query must
//! give the same answer each time that it is asked, and `benchmarks/soak.py` checks those against DuckDB.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use crossdock_harrowgate::{DataSet, Mix, Request};
use crossdock_resources::spawn;
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use super::{percentile, seconds};
use crate::client::{Client, Row};

/// About what a short query takes, so that giving up catches it at any point of its life.
const PATIENCE: Duration = Duration::from_millis(20);

#[derive(Args)]
pub(super) struct Traffic {
    /// Queries a second, bursts aside: one point of the curve for each
    #[arg(long, value_delimiter = ',', default_value = "16,32,64,128,256", value_parser = value_parser!(u32).range(1..=10_000))]
    rates: Vec<u32>,
    /// At each rate. The first burst comes after 10 s, and then one every 20 s
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u32).range(1..=3600))]
    seconds: u32,
    // This and the next four change what is measured, and have no gain of their own. They are off so that
    // the plain command is the mix of docs/benchmarks.md. Turn this one on to test the caches. See
    // journal/the-table-cache.md.
    /// Add lookups by ids that no table is sorted by, text search and month-wide joins
    #[arg(long)]
    heavier: bool,
    // Turn it on to test sharing among users. See journal/fair-sharing.md.
    /// Send the queries as this many users, who are created first and dropped afterwards [default: send all as one]
    #[arg(long, value_parser = value_parser!(u32).range(1..=1000))]
    users: Option<u32>,
    // Turn it on to learn the latencies of an otherwise idle cluster. See journal/fair-sharing.md.
    /// Without the reconciliation, which otherwise runs again and again
    #[arg(long)]
    pub alone: bool,
    // Turn it on to test cancelling under load. It has no journal entry.
    /// The share of queries that are cancelled or abandoned on the way. They are left out of the latencies
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = value_parser!(u32).range(0..=90))]
    give_up: u32,
    // Turn it on to measure dashboards, for which it saves most of the work. See journal/reusing-work.md.
    /// Let the queries reuse each other's results, as they do by default outside benchmarks
    #[arg(long)]
    reuse: bool,
}

/// A query that was answered.
struct Served {
    request: Request,
    latency: Duration,
    /// A line for each row.
    answer: String,
}

/// `run_job` runs the reconciliation once, and returns how long it took.
pub(super) async fn curve(
    admin: &mut Client,
    data: DataSet,
    traffic: &Traffic,
    mut run_job: impl AsyncFnMut() -> Result<Duration>,
) -> Result<Value> {
    let analysts = Arc::new(Mutex::new(connect_analysts(admin, traffic).await?));
    let mut mix = if traffic.heavier { Mix::heavier(data, 1) } else { Mix::new(data, 1) };
    let mut answers = HashMap::new();
    let mut points = Vec::new();
    for &rate in &traffic.rates {
        let is_over = Cell::new(traffic.alone);
        // On a task of their own, or the analysts would stand still while the job's answer is checked.
        let sending = spawn(send(analysts.clone(), mix.schedule(rate, traffic.seconds), traffic.give_up));
        let interactive = async {
            let served = sending.await;
            is_over.set(true);
            served?
        };
        let nightly = async {
            let mut times = Vec::new();
            while !is_over.get() {
                times.push(run_job().await?);
            }
            Ok(times)
        };
        let (served, jobs) = tokio::try_join!(interactive, nightly)?;
        check_answers(&served, &mut answers)?;
        points.push(report(rate, &served, &jobs, hit_rate(admin, traffic).await?));
    }
    for number in 0..traffic.users.unwrap_or(0) {
        admin.rows(&format!("DROP USER {}", user_name(number))).await?;
    }
    Ok(points.into())
}

async fn connect_analysts(admin: &mut Client, traffic: &Traffic) -> Result<Vec<Client>> {
    let users = traffic.users;
    let server = admin.backend().with_options(&format!("-c result_cache={}", traffic.reuse));
    let password = format!("{:032x}", rand::random::<u128>());
    for number in 0..users.unwrap_or(0) {
        let name = user_name(number);
        admin.rows(&format!("DROP USER IF EXISTS {name}; CREATE USER {name} PASSWORD '{password}'")).await?;
    }
    let mut analysts = Vec::new();
    for number in 0..users.unwrap_or(0).max(Mix::CONNECTIONS as u32) {
        analysts.push(match users {
            Some(users) => server.reconnect_as(&user_name(number % users), &password).await?,
            None => server.reconnect().await?,
        });
    }
    Ok(analysts)
}

fn user_name(number: u32) -> String {
    format!("bench_analyst_{number}")
}

/// Each analyst takes the next request as soon as it is free. Any error ends the benchmark.
async fn send(
    analysts: Arc<Mutex<Vec<Client>>>,
    requests: Vec<Request>,
    give_up_percent: u32,
) -> Result<Vec<Served>> {
    let started = Instant::now();
    let taken = AtomicUsize::new(0);
    let next = &|| {
        let number = taken.fetch_add(1, Relaxed);
        Some((number as u32, requests.get(number)?))
    };
    let mut analysts = analysts.lock().await;
    let served = analysts.iter_mut().map(|analyst| async move {
        let mut served = Vec::new();
        while let Some((number, request)) = next() {
            sleep_until(started + request.due).await;
            // Those that are given up are spread evenly: one each time that their share reaches a whole query.
            let given_up_among = |requests: u32| requests * give_up_percent / 100;
            if given_up_among(number + 1) > given_up_among(number) {
                give_up(analyst, &request.sql).await?;
                continue;
            }
            let rows =
                analyst.rows(&request.sql).await.with_context(|| format!("{} failed", request.template))?;
            let latency = (started + request.due).elapsed();
            let line = |row: &Row| {
                row.values().map(|value| value.unwrap_or("NULL")).collect::<Vec<_>>().join(", ") + "\n"
            };
            served.push(Served {
                request: request.clone(),
                latency,
                answer: rows.iter().map(line).collect(),
            });
        }
        anyhow::Ok(served)
    });
    Ok(try_join_all(served.collect::<Vec<_>>()).await?.into_iter().flatten().collect())
}

/// On a connection of its own, since a cancel that came late could hit the analyst's next query.
async fn give_up(analyst: &Client, sql: &str) -> Result<()> {
    let mut client = analyst.backend().reconnect().await?;
    match timeout(PATIENCE.mul_f64(rand::random()), client.rows(sql)).await {
        Ok(rows) => rows.map(drop),
        Err(_) if rand::random() => client.cancel().await,
        Err(_) => Ok(()),
    }
}

/// `earlier` has the first answer that each statement got.
fn check_answers(served: &[Served], earlier: &mut HashMap<String, String>) -> Result<()> {
    for Served { request, answer, .. } in served {
        let first = earlier.entry(request.sql.clone()).or_insert_with(|| answer.clone());
        let expected = request.answer.as_ref().unwrap_or(first);
        ensure!(answer == expected, "WRONG ANSWER to {}:\n{answer}It should be:\n{expected}", request.sql);
    }
    Ok(())
}

/// The share of table data that came from caches, over the analysts' queries that the history still holds.
async fn hit_rate(admin: &mut Client, traffic: &Traffic) -> Result<Option<f64>> {
    let is_analysts = if traffic.users.is_some() {
        "user_name LIKE 'bench_analyst_%'"
    } else {
        "sql NOT LIKE '%mislabelled%'"
    };
    let sql = format!(
        "SELECT round(sum(cached_bytes) / nullif(sum(cached_bytes + fetched_bytes), 0), 3) \
         FROM system.queries WHERE {is_analysts}"
    );
    Ok(admin.rows(&sql).await?.first().and_then(|row| row.parse(0).ok()))
}

/// Prints one point of the curve, and returns its figures.
fn report(rate: u32, served: &[Served], jobs: &[Duration], hit_rate: Option<f64>) -> Value {
    let mut by_template = BTreeMap::<_, Vec<_>>::new();
    for query in served {
        by_template.entry(query.request.template).or_default().push(query.latency);
    }
    let all: Vec<_> = served.iter().map(|query| query.latency).collect();
    let heading = format!("{rate} a second");
    println!("{heading:20} {:>8} {:>8} {:>8} {:>8} {:>8}", "queries", "p50 s", "p90 s", "p99 s", "worst s");
    for (name, latencies) in by_template.iter().chain([(&"all", &all)]) {
        let [p50, p90, p99, worst] = [50, 90, 99, 100].map(|percent| seconds(percentile(latencies, percent)));
        println!("  {name:18} {:8} {p50:8.3} {p90:8.3} {p99:8.3} {worst:8.3}", latencies.len());
    }
    let job_seconds = (!jobs.is_empty()).then(|| seconds(percentile(jobs, 50)));
    if let Some(time) = job_seconds {
        println!("  The reconciliation beside them: {time:.2} s, the median of {}", jobs.len());
    }
    json!({
        "rate": rate, "queries": all.len(), "p50_s": seconds(percentile(&all, 50)),
        "p99_s": seconds(percentile(&all, 99)), "job_s": job_seconds, "hit_rate": hit_rate,
    })
}
