//! `crossdock demo`: runs the main job twice, kills a worker the second time, and stays up.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use console::style;
use crossdock_harrowgate::{DataSet, MAX_ORDERS, RECONCILIATION};
use indicatif::HumanCount;

use crate::bench::{MainJob, Run};
use crate::client::Row;
use crate::local::{self, Home, LocalCluster, Purpose, ShapeOptions};
use crate::process;

const MAX_KILLS: u32 = 8;

#[derive(Args)]
pub struct Options {
    /// Each million takes 0.8 GB of disk at the peak [default: 250,000 for each core, from 1 to 8 million]
    #[arg(long, value_parser = value_parser!(i64).range(1..=MAX_ORDERS))]
    orders: Option<i64>,
    // Ends without waiting for Ctrl-C, which is no gain to measure. Off so that a newcomer can look around.
    // Turn it on in scripts. It has no journal entry.
    /// Stop the cluster at the end, instead of leaving it up to be explored
    #[arg(long)]
    exit: bool,
    #[command(flatten)]
    shape: ShapeOptions,
    #[command(flatten)]
    home: Home,
}

pub fn run(options: Options) -> Result<()> {
    let mut has_verdict = false;
    process::run_until_signal(async {
        let orders = options.orders.unwrap_or(i64::from(process::cores().clamp(4, 32)) * 250_000);
        let (data, shape) = (DataSet { orders, seed: 1, without_hot_keys: false }, options.shape.resolve());
        ensure!(shape.workers >= 2, "the demo kills a worker, so it needs at least two");
        step(1, &format!("Starting a store, a coordinator and {shape}"));
        let cluster = LocalCluster::start(&options.home, Purpose::Demo, shape, None).await?;

        let [orders, events] = [orders, data.events()].map(|count| HumanCount(count as u64));
        step(
            2,
            &format!(
                "Making and loading {orders} orders and {events} events; one order has 15% of the events"
            ),
        );
        let started = Instant::now();
        let mut job = MainJob::prepare(cluster, data, None).await?;
        println!("   Ready after {:.1} s.", started.elapsed().as_secs_f64());

        step(3, "Reconciling every event with its order: a join, a grouping and a sort");
        let calm = job.run().await?;
        show_first_rows(&calm.rows);
        let rows = HumanCount(calm.rows.len() as u64);
        println!("   {rows} rows in {:.2} s.", calm.elapsed.as_secs_f64());

        step(4, "Again, while a worker is killed and its disk wiped");
        let (run, query) = kill_a_busy_worker(&mut job, calm.elapsed).await?;
        println!("   {} rows in {:.2} s.", HumanCount(run.rows.len() as u64), run.elapsed.as_secs_f64());
        let verdict = "Both answers are exact: every row equals one worked out without the engine.";
        println!("   {}", style(verdict).green().bold());
        has_verdict = true;

        if options.exit {
            return Ok(());
        }
        step(5, "The cluster is yours until you stop it, which deletes its tables");
        println!("   See the kill at {}/#/queries/{query}", job.cluster.access().http_url());
        println!("   Or try SELECT event_type, count(*) FROM events GROUP BY 1;");
        local::serve(&mut job.cluster, &options.home, Purpose::Demo).await
    })?;
    ensure!(has_verdict, "interrupted before the answers were compared");
    Ok(())
}

/// The victim is chosen at random, and may have no task just then. That shows little, so it is
/// tried again, a little earlier. Returns the last run, and its query's id.
async fn kill_a_busy_worker(job: &mut MainJob, calm: Duration) -> Result<(Run, String)> {
    let (mut after, mut kills) = (calm.mul_f64(0.4), 0);
    loop {
        let (run, kill) = job.run_with_kill(after).await?;
        let (query, lost, tasks) = last_run(&job.cluster).await?;
        let killed = format!("Worker {} was killed after {:.2} s.", kill.worker, kill.after.as_secs_f64());
        let cost = match lost {
            0 => "It had no task just then, so nothing was done again.".to_owned(),
            _ => format!("Only what it was running was done again: {lost} of {tasks} tasks."),
        };
        println!("   {} {cost}", style(killed).red());
        (after, kills) = (kill.after.mul_f64(0.8), kills + 1);
        if lost > 0 || kills == MAX_KILLS {
            return Ok((run, query));
        }
    }
}

fn step(number: u32, title: &str) {
    println!("\n{}", style(format!("{number}. {title}")).bold());
}

fn show_first_rows(rows: &[Row]) {
    const COLUMNS: [&str; 6] = ["customer_id", "service_level", "events", "charged", "late", "mislabelled"];
    /// Where those are among the job's columns.
    const PLACES: [usize; 6] = [0, 1, 3, 4, 6, 8];
    let line = |cells: Vec<&str>| {
        let cells: Vec<_> = cells.iter().map(|cell| format!("{cell:>13}")).collect();
        println!("   {}", cells.join(" "));
    };
    line(COLUMNS.into());
    for row in rows.iter().take(3) {
        let values: Vec<_> = row.values().map(|value| value.unwrap_or("NULL")).collect();
        line(PLACES.map(|place| values[place]).into());
    }
}

/// Its query's id, how many attempts were lost, and how many tasks it had.
async fn last_run(cluster: &LocalCluster) -> Result<(String, i64, i64)> {
    let counts = format!(
        "SELECT query_id, count(*) FILTER (WHERE state = 'lost'), count(*) FILTER (WHERE cause = 'first') \
         FROM system.tasks \
         WHERE query_id = (SELECT query_id FROM system.queries WHERE strpos($job${RECONCILIATION}$job$, sql) > 0 \
         ORDER BY submitted_at DESC LIMIT 1) \
         GROUP BY 1"
    );
    let row =
        cluster.connect().await?.rows(&counts).await?.pop().context("the last run is not in the history")?;
    Ok((row.parse(0)?, row.parse(1)?, row.parse(2)?))
}
