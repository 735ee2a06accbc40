//! The commands by which an operator tells a cluster what it cannot find out for itself.

use anyhow::Result;
use clap::Args;
use tokio::runtime::Runtime;

use crate::process::{self, LogFormat};
use crate::settings;

#[derive(Args)]
pub struct Stores {
    /// The stores, always in the same order: http://IP:9000, https://IP:9000 for TLS, or s3://bucket/prefix
    #[arg(long, env = "CROSSDOCK_STORE", value_name = "URL,...", value_delimiter = ',', required = true)]
    pub store: Vec<String>,
}

pub fn init(stores: Stores) -> Result<()> {
    let secret = settings::secret()?;
    process::start_logging("info", LogFormat::Text)?;
    let cluster = Runtime::new()?.block_on(crossdock_coordinator::init(&stores.store, &secret))?;
    println!("Created cluster {cluster}.");
    Ok(())
}

pub fn recover(stores: Stores) -> Result<()> {
    let secret = settings::secret()?;
    process::start_logging("info", LogFormat::Text)?;
    let head = Runtime::new()?.block_on(crossdock_coordinator::recover(&stores.store, &secret, true))?;
    println!(
        "Cluster {} goes on from revision {}, unless a node in reach remembers a later one.",
        head.cluster, head.revision
    );
    for worker in head.workers.keys() {
        println!("If the worker {worker} is absent, what it remembers is given up.");
    }
    for predecessor in &head.predecessors {
        println!("It does not wait for the coordinator at {}.", predecessor.address);
    }
    Ok(())
}
