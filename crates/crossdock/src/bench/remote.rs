//! The main job, or the mix, on a cluster that someone else runs, and harms.
//!
//! Runs start on the beat of the wall clock, so that a script on another machine can time a fault
//! without talking to this one.

use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use clap::{Args, value_parser};
use crossdock_harrowgate::{Answer, DataSet, MAX_ORDERS, MAX_SEED, RECONCILIATION};
use crossdock_resources::spawn;
use serde_json::json;
use tokio_postgres::Config;

use super::job::work_out_answer;
use super::{mix, seconds};
use crate::client::{Client, Reply};

#[derive(Args)]
pub struct Cluster {
    /// Such as postgresql://admin@10.0.0.1:5432/crossdock. The password comes from CROSSDOCK_PASSWORD
    #[arg(long, env = "CROSSDOCK_URL", hide_env_values = true)]
    url: String,
    #[command(flatten)]
    data: Data,
}

#[derive(Args)]
pub struct Data {
    /// As given to `crossdock generate` for the tables that are loaded
    #[arg(long, value_parser = value_parser!(i64).range(1..=MAX_ORDERS))]
    orders: i64,
    #[arg(long, default_value_t = 1, value_parser = value_parser!(i64).range(0..=MAX_SEED))]
    seed: i64,
}

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    cluster: Cluster,
    /// No run starts until this many workers are active
    #[arg(long)]
    workers: usize,
    #[arg(long, default_value_t = 5)]
    runs: u32,
    /// Each run starts when the Unix time is a multiple of this
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = value_parser!(u64).range(1..))]
    every: u64,
}

impl Data {
    fn set(&self) -> DataSet {
        DataSet { orders: self.orders, seed: self.seed, without_hot_keys: false }
    }
}

pub(super) async fn print_answer(data: Data) -> Result<()> {
    let answer = work_out_answer(data.set()).await?;
    Ok(std::io::stdout().write_all(answer.text().as_bytes())?)
}

pub(super) async fn run_mix(cluster: Cluster, traffic: mix::Traffic) -> Result<()> {
    let mut admin = Client::connect(crate::client::config_for(&cluster.url)?).await?;
    let backend = admin.backend();
    let answer =
        if traffic.alone { None } else { Some(Arc::new(work_out_answer(cluster.data.set()).await?)) };
    let run_job = async || {
        let answer = answer.clone().context("the job was not meant to run")?;
        let mut client = backend.reconnect().await?;
        super::set_reuse(&mut client, false).await?;
        let started = Instant::now();
        // Checking millions of rows takes a core, which the analysts' connections must not wait for.
        spawn(async move { reconcile(&mut client, &answer).await })
            .await?
            .context("the reconciliation failed")?;
        Ok(started.elapsed())
    };
    let curve = mix::curve(&mut admin, cluster.data.set(), &traffic, run_job).await?;
    println!("{}", json!({"orders": cluster.data.orders, "curve": curve}));
    Ok(())
}

pub(super) async fn run(options: Options) -> Result<()> {
    let config = crate::client::config_for(&options.cluster.url)?;
    let answer = work_out_answer(options.cluster.data.set()).await?;
    println!("Waiting for {} workers", options.workers);
    for _ in 0..options.runs {
        let (mut client, beat, workers) = wait_for_a_beat(&config, &options).await?;
        let started = Instant::now();
        let rows = reconcile(&mut client, &answer).await.context("the reconciliation failed")?;
        let (elapsed, left) = (seconds(started.elapsed()), client.active_workers().await?);
        println!(
            "At {beat}: {rows} rows, exact, in {elapsed:.2} s; {workers} workers before and {left} after"
        );
    }
    Ok(())
}

/// Rows are checked and dropped as they come. Keeping 22 million would take longer than the query.
async fn reconcile(client: &mut Client, answer: &Answer) -> Result<usize> {
    let mut check = answer.check();
    client.send(RECONCILIATION).await?;
    while let Some(reply) = client.next().await? {
        if let Reply::Row(row) = reply {
            check.row(row.values())?;
        }
    }
    check.end()
}

/// Returns a new connection, the beat's Unix time, and the number of active workers.
async fn wait_for_a_beat(config: &Config, options: &Options) -> Result<(Client, u64, usize)> {
    loop {
        #[expect(clippy::disallowed_methods, reason = "a client has only its own clock")]
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
        let beat = (now.as_secs() + 1).next_multiple_of(options.every);
        tokio::time::sleep(Duration::from_secs(beat) - now).await;
        let mut client = Client::connect(config.clone()).await?;
        super::set_reuse(&mut client, false).await?;
        let workers = client.active_workers().await?;
        if workers >= options.workers {
            return Ok((client, beat, workers));
        }
    }
}
