//! The main job, timed from submission to the end-of-result record and checked row by row.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use crossdock_harrowgate::{Answer, DataSet, RECONCILIATION, Share, Table};
use serde_json::{Value, json};
use tokio::task::{block_in_place, spawn_blocking};

use super::{percentile, seconds};
use crate::{client::Row, generate, local::LocalCluster, progress};

/// A run that ends before its kill proves nothing, and is tried again with an earlier kill.
const KILL_TRIES: u32 = 8;

/// A cluster with the data loaded, and the answer that it must give.
pub struct MainJob {
    pub cluster: LocalCluster,
    pub data: DataSet,
    answer: Answer,
}

/// A run whose answer was right.
pub struct Run {
    pub elapsed: Duration,
    pub rows: Vec<Row>,
}

#[derive(Clone, Copy)]
pub struct Kill {
    /// Counted from 1.
    pub worker: usize,
    pub after: Duration,
}

impl MainJob {
    /// Loads `data` from `folder`, or generates it if there is none.
    pub async fn prepare(cluster: LocalCluster, data: DataSet, folder: Option<PathBuf>) -> Result<Self> {
        let generated = cluster.folder().join(crate::local::GENERATED_FOLDER);
        if folder.is_none() {
            let generated = generated.clone();
            spawn_blocking(move || generate::write(data, &generated, Share::ALL)).await??;
        }
        for table in Table::ALL {
            cluster.load(table.name(), folder.as_ref().unwrap_or(&generated).join(table.name())).await?;
        }
        if folder.is_none() {
            std::fs::remove_dir_all(generated)?;
        }
        Ok(Self { cluster, data, answer: work_out_answer(data).await? })
    }

    pub async fn run(&mut self) -> Result<Run> {
        Ok(self.run_and_maybe_kill(None).await?.0)
    }

    /// Kills a random worker and wipes its disk while the job runs, at about `after`. The worker is
    /// replaced once the job has ended.
    pub async fn run_with_kill(&mut self, after: Duration) -> Result<(Run, Kill)> {
        anyhow::ensure!(self.cluster.workers() >= 2, "a worker can be killed only if another is left");
        let mut kill = Kill { worker: rand::random_range(1..=self.cluster.workers()), after };
        for _ in 0..KILL_TRIES {
            if let (run, true) = self.run_and_maybe_kill(Some(kill)).await? {
                self.cluster.restore().await?;
                return Ok((run, kill));
            }
            kill.after /= 2;
        }
        bail!("the job keeps ending before the kill: use more orders")
    }

    /// Also returns whether the kill came in time.
    async fn run_and_maybe_kill(&mut self, kill: Option<Kill>) -> Result<(Run, bool)> {
        let mut client = self.cluster.connect().await?;
        super::set_reuse(&mut client, false).await?;
        let backend = client.backend();
        let (started, mut has_killed) = (Instant::now(), false);
        let strike = async {
            if let Some(Kill { worker, after }) = kill {
                tokio::time::sleep(after).await;
                self.cluster.destroy_worker(worker)?;
                has_killed = true;
            }
            std::future::pending().await
        };
        let rows = tokio::select! {
            biased;
            rows = client.rows(RECONCILIATION) => rows,
            never = backend.show_progress("Reconciling") => never,
            failure = strike => failure,
        };
        let (elapsed, rows) = (started.elapsed(), rows.context("the reconciliation failed")?);
        let mut check = self.answer.check();
        block_in_place(|| rows.iter().try_for_each(|row| check.row(row.values())))?;
        check.end()?;
        Ok((Run { elapsed, rows }, has_killed))
    }
}

pub(super) async fn work_out_answer(data: DataSet) -> Result<Answer> {
    let bar = progress::bar("Working out the answer without the engine", data.events() as u64);
    spawn_blocking(move || Answer::compute(data, |events| bar.inc(events))).await?
}

/// When to kill, in a job that takes `calm` without faults.
pub(super) fn random_moment(calm: Duration) -> Duration {
    calm.mul_f64(rand::random_range(0.2..0.9))
}

/// Runs with and without a kill take turns, so that a drift in the machine's speed affects both.
pub(super) async fn compare(job: &mut MainJob, runs: u32) -> Result<Value> {
    let first = job.run().await?.elapsed;
    println!("First run: {:.2} s", seconds(first));
    let (mut calm, mut cpu, mut killed) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..runs {
        let cpu_before = job.cluster.cpu_time();
        let elapsed = job.run().await?.elapsed;
        let used = job.cluster.cpu_time().saturating_sub(cpu_before);
        calm.push(elapsed);
        cpu.push(used);
        let (run, kill) = job.run_with_kill(random_moment(percentile(&calm, 50))).await?;
        killed.push(run.elapsed);
        let [elapsed, used, after, with_kill] = [elapsed, used, kill.after, run.elapsed].map(seconds);
        println!(
            "No faults: {elapsed:.2} s ({used:.1} CPU s).  Worker {} killed at {after:.2} s: {with_kill:.2} s.",
            kill.worker
        );
    }
    let [calm, cpu, median] = [&calm, &cpu, &killed].map(|times| percentile(times, 50));
    let (worst, ratio) = (seconds(percentile(&killed, 100)), median.div_duration_f64(calm));
    let [calm, cpu, median] = [calm, cpu, median].map(seconds);
    println!("Every answer was exact. Median without faults: {calm:.2} s.");
    println!("With a kill: median {median:.2} s ({ratio:.2} times as long), worst {worst:.2} s.");
    Ok(json!({
        "first_s": seconds(first), "no_faults_s": calm, "cpu_s": cpu, "killed_s": median, "killed_worst_s": worst,
        "killed_over_no_faults": (ratio * 1000.0).round() / 1000.0,
    }))
}
