//! `crossdock bench`: times the Harrowgate workloads on a local cluster of its own.
//!
//! The last line of the output holds the figures as JSON.

mod job;
mod mix;
mod remote;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand, value_parser};
use crossdock_harrowgate::{DataSet, MAX_ORDERS};
pub use job::{MainJob, Run};
use serde_json::{Value, json};

use crate::local::{Home, LocalCluster, Purpose, ShapeOptions};
use crate::process;

#[derive(Args)]
pub struct Options {
    #[command(subcommand)]
    workload: Workload,
}

#[derive(Subcommand)]
enum Workload {
    /// The reconciliation, with and without a worker killed and its disk wiped; every answer is checked
    Job {
        #[command(flatten)]
        setup: Setup,
        /// Of each kind
        #[arg(long, default_value_t = 5, value_parser = value_parser!(u32).range(1..))]
        runs: u32,
    },
    /// The latency of interactive queries at rising rates, with bursts of 300, beside the reconciliation
    Mix {
        #[command(flatten)]
        setup: Setup,
        #[command(flatten)]
        traffic: mix::Traffic,
    },
    /// The reconciliation on a cluster that is already running and loaded; every answer is checked
    Remote(remote::Options),
    /// Like `mix`, on a cluster that is already running and loaded. Give a rate twice to see its caches warm up
    RemoteMix {
        #[command(flatten)]
        cluster: remote::Cluster,
        #[command(flatten)]
        traffic: mix::Traffic,
    },
    /// Prints the rows that the reconciliation must return, worked out without the engine
    Answer(remote::Data),
}

#[derive(Args)]
struct Setup {
    /// A folder written by `crossdock generate` [default: generate the data now]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    #[arg(long, default_value_t = 30_000_000, conflicts_with = "data", value_parser = value_parser!(i64).range(1..=MAX_ORDERS))]
    orders: i64,
    #[command(flatten)]
    shape: ShapeOptions,
    #[command(flatten)]
    home: Home,
}

pub fn run(options: Options) -> Result<()> {
    let has_ended = process::run_until_signal(async {
        let (mut figures, job) = match options.workload {
            Workload::Remote(options) => return remote::run(options).await,
            Workload::Answer(data) => return remote::print_answer(data).await,
            Workload::RemoteMix { cluster, traffic } => return remote::run_mix(cluster, traffic).await,
            Workload::Job { setup, runs } => {
                let mut job = setup.start().await?;
                (job::compare(&mut job, runs).await?, job)
            }
            Workload::Mix { setup, traffic } => {
                let mut job = setup.start().await?;
                (mix_beside(&mut job, &traffic).await?, job)
            }
        };
        figures["orders"] = json!(job.data.orders);
        figures["peak_worker_mib"] = json!(job.cluster.peak_worker_bytes() >> 20);
        println!("{figures}");
        Ok(())
    })?;
    anyhow::ensure!(has_ended, "interrupted");
    Ok(())
}

/// Each run of the job beside the mix loses a worker.
async fn mix_beside(job: &mut MainJob, traffic: &mix::Traffic) -> Result<Value> {
    let calm = job.run().await?.elapsed.min(job.run().await?.elapsed);
    println!("The reconciliation alone: {:.2} s", seconds(calm));
    let mut admin = job.cluster.connect().await?;
    let data = job.data;
    let run_job = async || Ok(job.run_with_kill(job::random_moment(calm)).await?.0.elapsed);
    Ok(json!({"job_alone_s": seconds(calm), "curve": mix::curve(&mut admin, data, traffic, run_job).await?}))
}

impl Setup {
    async fn start(self) -> Result<MainJob> {
        let shape = self.shape.resolve();
        let generated = DataSet { orders: self.orders, seed: 1, without_hot_keys: false };
        let data = self.data.as_deref().map_or(Ok(generated), DataSet::of_folder)?;
        println!("{} orders and {} events, on {shape}", data.orders, data.events());
        let cluster = LocalCluster::start(&self.home, Purpose::Bench, shape, None).await?;
        MainJob::prepare(cluster, data, self.data).await
    }
}

/// The value that `percent` of `times` are below. There must be at least one.
fn percentile(times: &[Duration], percent: usize) -> Duration {
    let mut sorted = times.to_vec();
    sorted.sort_unstable();
    sorted[(sorted.len() * percent / 100).min(sorted.len() - 1)]
}

/// To the millisecond.
/// Unless a benchmark says that it measures reuse, each of its queries must really run.
async fn set_reuse(client: &mut crate::client::Client, is_on: bool) -> Result<()> {
    client.rows(&format!("SET result_cache = {is_on}")).await.map(drop)
}

fn seconds(time: Duration) -> f64 {
    time.as_millis() as f64 / 1000.0
}
