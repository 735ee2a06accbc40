//! Measures the scheduler at the size of a 10 TB shuffle on 2,000 workers, with and without faults.
//! The deep runs give that shuffle to 600 smaller workers, whose disks it may outgrow.
//!
//!     cargo run --release -p crossdock-scheduler --example long_shuffle [WORKERS [WORD_OF_A_RUNS_NAME]]

mod disk;
mod model;
mod setup;

use model::Model;
use setup::{Fault, Setup};

fn main() {
    let workers = std::env::args().nth(1).map_or(2000, |text| text.parse().expect("a number of workers"));
    let setup = Setup::new(workers);
    let unrepeatable = Setup { is_reproducible: false, ..setup };
    let pairs = Fault::crash(2, 15.0).every(20);
    let deep = |disk_gb: f64| Setup::deep(workers * 3 / 10, disk_gb * 1e9);
    let reclaims = vec![Fault::crash(1, 30.0).every(60), Fault::reclaim(workers * 3 / 40, 400.0)];
    let runs = [
        ("No faults", setup, vec![]),
        ("A crash every minute", setup, vec![Fault::crash(1, 30.0).every(60)]),
        (
            "A crash every 10 s, and a quarter reclaimed",
            setup,
            vec![Fault::crash(1, 5.0).every(10), Fault::reclaim(workers / 4, 40.0)],
        ),
        ("Two crashes every 20 s", setup, vec![pairs]),
        ("The same, with unrepeatable output", unrepeatable, vec![pairs]),
        ("Half crash", setup, vec![Fault::crash(workers / 2, 45.0)]),
        ("Deep, on disks of 110 GB", deep(110.0), vec![]),
        ("Deep, on disks of 25 GB", deep(25.0), vec![]),
        ("Deep, on disks of 10 GB", deep(10.0), vec![]),
        (
            "Deep, on disks of 110 GB, with a crash every minute and a quarter reclaimed",
            deep(110.0),
            reclaims.clone(),
        ),
        ("Deep, on disks of 25 GB, with those faults", deep(25.0), reclaims),
    ];
    println!(
        "| Run | Seconds | Machines lost | Tasks | Saved, GB | Read back, GB | Gathered, GB | Orders | GETs \
         | Sent, MB: orders, holdings, homes, logs | Logs awaited, MB | Scheduler, s | Longest step, ms |"
    );
    let word = std::env::args().nth(2).unwrap_or_default();
    for (name, setup, faults) in runs.into_iter().filter(|(name, ..)| name.contains(&word)) {
        let run = Model::run(setup, &faults);
        let sent = [run.order_bytes, run.holdings_bytes, run.homes_bytes, run.log_bytes]
            .map(|bytes| bytes / 1_000_000);
        println!(
            "| {name} | {:.0} | {} | {} | {} | {} | {} | {} | {} | {sent:?} | {} | {:.1} | {} |",
            run.seconds,
            run.lost_machines,
            run.winners,
            run.saved_bytes / 1_000_000_000,
            run.read_back_bytes / 1_000_000_000,
            run.gathered_bytes / 1_000_000_000,
            run.orders,
            run.gets,
            run.awaited_log_bytes / 1_000_000,
            run.scheduler_time.as_secs_f64(),
            run.longest_step.as_millis(),
        );
    }
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    if let Some(peak) = status.lines().find_map(|line| line.strip_prefix("VmHWM:")) {
        println!("Peak memory of the scheduler and the model: {}", peak.trim());
    }
}
