//! The interactive latency curve.
//!
//! Traffic is open-loop: a query's latency counts from when it was due, so a slow cluster cannot
//! hide behind clients that wait. Answers are not checked here; `benchmarks/soak.py` does that.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, value_parser};
use crossdock_harrowgate::{Mix, Request};
use crossdock_resources::spawn;
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep_until, timeout};

use super::job::{MainJob, random_moment};
use super::{percentile, seconds};
use crate::client::Client;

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
    /// Without the reconciliation, which otherwise runs again and again and loses a worker each time
    #[arg(long)]
    alone: bool,
    /// The share of queries that are cancelled or abandoned on the way. They are left out of the latencies
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = value_parser!(u32).range(0..=90))]
    give_up: u32,
}

pub(super) async fn curve(job: &mut MainJob, traffic: &Traffic) -> Result<Value> {
    let mut analysts = Vec::new();
    for _ in 0..Mix::CONNECTIONS {
        analysts.push(job.cluster.connect().await?);
    }
    let analysts: Arc<[Client]> = analysts.into();
    let calm = job.run().await?.elapsed.min(job.run().await?.elapsed);
    println!("The reconciliation alone: {:.2} s", seconds(calm));
    println!(
        "{:>9} {:>8} {:>8} {:>8} {:>8} {:>8} {:>15}",
        "a second", "queries", "p50 s", "p90 s", "p99 s", "worst s", "reconciliation"
    );
    let (mut mix, mut points) = (Mix::new(job.data, 1), Vec::new());
    for &rate in &traffic.rates {
        let requests = mix.schedule(rate, traffic.seconds);
        let is_over = Cell::new(traffic.alone);
        // On a task of their own, or the analysts would stand still while the job's answer is checked.
        let sending = spawn(send(analysts.clone(), requests, traffic.give_up));
        let interactive = async {
            let latencies = sending.await;
            is_over.set(true);
            latencies?
        };
        let nightly = async {
            let mut times = Vec::new();
            while !is_over.get() {
                times.push(job.run_with_kill(random_moment(calm)).await?.0.elapsed);
            }
            Ok(times)
        };
        let (latencies, jobs) = tokio::try_join!(interactive, nightly)?;
        let [p50, p90, p99, worst] =
            [50, 90, 99, 100].map(|percent| seconds(percentile(&latencies, percent)));
        let job_seconds = (!jobs.is_empty()).then(|| seconds(percentile(&jobs, 50)));
        let (queries, beside) =
            (latencies.len(), job_seconds.map_or("-".into(), |time| format!("{time:.2} s")));
        println!("{rate:9} {queries:8} {p50:8.3} {p90:8.3} {p99:8.3} {worst:8.3} {beside:>15}");
        points.push(
            json!({"rate": rate, "queries": queries, "p50_s": p50, "p99_s": p99, "job_s": job_seconds}),
        );
    }
    Ok(json!({"job_alone_s": seconds(calm), "curve": points}))
}

/// Each analyst takes the next request as soon as it is free. Any error ends the benchmark.
async fn send(
    analysts: Arc<[Client]>,
    requests: Vec<Request>,
    give_up_percent: u32,
) -> Result<Vec<Duration>> {
    let (started, taken) = (Instant::now(), AtomicUsize::new(0));
    let next = &|| {
        let number = taken.fetch_add(1, Relaxed);
        Some((number as u32, requests.get(number)?))
    };
    let served = analysts.iter().map(|analyst| async move {
        let mut latencies = Vec::new();
        while let Some((number, Request { due, template, sql })) = next() {
            sleep_until(started + *due).await;
            // Those that are given up are spread evenly: one each time that their share reaches a whole query.
            let given_up_among = |requests: u32| requests * give_up_percent / 100;
            if given_up_among(number + 1) > given_up_among(number) {
                give_up(analyst, sql).await?;
                continue;
            }
            analyst.rows(sql).await.with_context(|| format!("{template} failed"))?;
            latencies.push((started + *due).elapsed());
        }
        anyhow::Ok(latencies)
    });
    Ok(try_join_all(served.collect::<Vec<_>>()).await?.concat())
}

/// On a connection of its own, since a cancel that came late could hit the analyst's next query.
async fn give_up(analyst: &Client, sql: &str) -> Result<()> {
    let client = analyst.reconnect().await?;
    match timeout(PATIENCE.mul_f64(rand::random()), client.rows(sql)).await {
        Ok(rows) => rows.map(drop),
        Err(_) if rand::random() => client.cancel().await,
        Err(_) => Ok(()),
    }
}
