//! Whole clusters on this machine, as real processes on loopback: `crossdock up` and `down`.

mod cluster;
mod home;

use std::time::Duration;

use anyhow::Result;
use clap::{Args, value_parser};
pub use cluster::LocalCluster;
pub use home::{GENERATED_FOLDER, Home, Purpose, Target};

use crate::process::{self, say};
use crate::settings::{PASSWORD_VARIABLE, parse_bytes};

/// The size of a local cluster. What is not given is chosen to suit the machine.
#[derive(Args, Clone, Copy)]
pub struct ShapeOptions {
    /// [default: one for every four cores, and at least two]
    #[arg(long, value_parser = value_parser!(u8).range(1..=250))]
    workers: Option<u8>,
    /// Of each worker [default: an even share of the machine's]
    #[arg(long, value_parser = value_parser!(u32).range(1..=1024))]
    cores: Option<u32>,
    /// Of each worker [default: an even share of half the machine's, up to 2GiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_bytes)]
    memory: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct Shape {
    pub workers: u8,
    pub cores: u32,
    pub memory_bytes: u64,
}

impl ShapeOptions {
    pub fn resolve(self) -> Shape {
        let spare_bytes = process::memory_bytes() / 2;
        let workers = self.workers.unwrap_or((process::cores() / 4).clamp(2, 64) as u8);
        let cores = self.cores.unwrap_or((process::cores() / u32::from(workers)).max(1));
        let memory_bytes =
            self.memory.unwrap_or((spare_bytes / u64::from(workers)).clamp(256 << 20, 2 << 30));
        Shape { workers, cores, memory_bytes }
    }
}

impl std::fmt::Display for Shape {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { workers, cores, memory_bytes } = self;
        let plural = |count| if count == 1 { "" } else { "s" };
        let (s_workers, s_cores) = (plural(u32::from(*workers)), plural(*cores));
        write!(
            formatter,
            "{workers} worker{s_workers} of {cores} core{s_cores} and {} MiB",
            memory_bytes >> 20
        )
    }
}

#[derive(Args)]
pub struct UpOptions {
    #[command(flatten)]
    shape: ShapeOptions,
    #[command(flatten)]
    home: Home,
    /// Accept a store that was put back to a backup, and give up later writes. The refusal without it names the revision
    #[arg(long, env = "CROSSDOCK_RESTORE_REVISION", value_name = "NUMBER")]
    restore_revision: Option<u64>,
}

pub fn up(options: UpOptions) -> Result<()> {
    let stopped = process::run_until_signal(async {
        let shape = options.shape.resolve();
        let mut cluster =
            LocalCluster::start(&options.home, Purpose::Local, shape, options.restore_revision).await?;
        say(format!("Crossdock is up: {shape}. Its tables are kept in {}.", cluster.folder().display()));
        serve(&mut cluster, &options.home, Purpose::Local).await
    });
    stopped.map(drop)
}

/// Says how to connect, and keeps the cluster whole until this is dropped.
pub async fn serve(cluster: &mut LocalCluster, home: &Home, purpose: Purpose) -> Result<()> {
    let access = cluster.access();
    let (url, password) = match cluster.has_generated_password() {
        true => (access.postgres_url(), format!("password {}", access.password)),
        false => (
            access.postgres_url().replace(&format!(":{}@", access.password), "@"),
            format!(
                "with the password that you gave it; the shell and loads take it from {PASSWORD_VARIABLE}"
            ),
        ),
    };
    say(format!("\n   psql     psql {url}"));
    say(format!("   Shell    {}", home.command_line("sql", purpose)));
    say(format!("   Load     {} TABLE FILE_OR_FOLDER...", home.command_line("load", purpose)));
    say(format!("   Flight   {}", access.flight_url()));
    say(format!("   Console  {}  (user admin, {password})", access.http_url()));
    say(format!("\nCtrl-C or `{}` stops it.", home.command_line("down", purpose)));
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        for name in cluster.start_missing_nodes()? {
            say(format!("{name} had ended, and was started again."));
        }
    }
}

pub fn down(target: Target) -> Result<()> {
    let all = [Purpose::Local, Purpose::Demo, Purpose::Bench];
    let stopped = target.home.stop_clusters(if target.demo { &[Purpose::Demo] } else { &all })?;
    say(if stopped == 0 { "No local cluster is running." } else { "Crossdock is down." });
    Ok(())
}
