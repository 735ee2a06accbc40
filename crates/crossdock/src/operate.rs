//! The commands by which an operator tells a cluster what it cannot find out for itself.

use anyhow::Result;
use clap::Args;
use crossdock_coordinator::{Recovered, RecoveryPlan, Relocation};
use tokio::runtime::Runtime;

use crate::process::{self, LogFormat};
use crate::settings;

#[derive(Args)]
pub struct Stores {
    /// The stores, always in the same order: http://IP:9000, https://IP:9000 for TLS, or s3://bucket/prefix
    #[arg(long, env = "CROSSDOCK_STORE", value_name = "URL,...", value_delimiter = ',', required = true)]
    pub store: Vec<String>,
}

#[derive(Args)]
pub struct RecoverOptions {
    #[command(flatten)]
    stores: Stores,
    /// Only record new addresses: these are the cluster's own stores, and have stopped at their old ones
    #[arg(long)]
    moved: bool,
    /// The stores are a copy, though no address shows it: a bucket, or the backup of a version that recorded none
    #[arg(long, conflicts_with = "moved")]
    copy: bool,
}

pub fn init(stores: Stores) -> Result<()> {
    let secret = settings::secret()?;
    process::start_logging("info", LogFormat::Text)?;
    let cluster = Runtime::new()?.block_on(crossdock_coordinator::init(&stores.store, &secret))?;
    println!("Created cluster {cluster}.");
    Ok(())
}

pub fn recover(options: RecoverOptions) -> Result<()> {
    let secret = settings::secret()?;
    process::start_logging("info", LogFormat::Text)?;
    let relocation = match options {
        RecoverOptions { moved: true, .. } => Relocation::Moved,
        RecoverOptions { copy: true, .. } => Relocation::Copied,
        _ => Relocation::Unsaid,
    };
    let recovery = crossdock_coordinator::recover(&options.stores.store, &secret, relocation, true);
    let Recovered { head, plan } = Runtime::new()?.block_on(recovery)?;
    match plan {
        RecoveryPlan::Move => {
            println!("Cluster {} has its stores at these addresses. No worker is given up.", head.cluster);
            return Ok(());
        }
        RecoveryPlan::Fork | RecoveryPlan::FinishFork => {
            println!("These stores are a copy, and begin a new timeline. The original refuses its nodes.")
        }
        RecoveryPlan::Accept => {}
    }
    println!(
        "Cluster {} goes on from revision {}, unless a node in reach remembers a later one.",
        head.cluster, head.revision
    );
    for worker in head.workers.keys() {
        println!("If the worker {worker} is absent, what it remembers is given up.");
    }
    for volume in head.volumes().values() {
        println!("If the coordinator's volume {volume} is absent, what it remembers is given up.");
    }
    for predecessor in &head.predecessors {
        println!("It does not wait for the coordinator at {}.", predecessor.address);
    }
    Ok(())
}
