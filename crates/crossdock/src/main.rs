//! The command line: starts nodes and local clusters, and is their simplest client.
//!
//! `main` names the function behind each command, and its options are defined beside it. The modules
//! `client`, `process`, `progress` and `settings` are shared by them. None knows how queries run.

mod bench;
mod client;
mod coordinate;
mod demo;
mod directories;
mod generate;
mod job;
mod load;
mod local;
mod node;
mod operate;
mod process;
mod progress;
mod result_port;
mod settings;
mod shell;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: crossdock_worker::Allocator = crossdock_worker::Allocator;

/// A distributed SQL engine that is always fault-tolerant.
#[derive(Parser)]
#[command(name = "crossdock", version = env!("CROSSDOCK_VERSION"))]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// See a query survive the loss of a worker, on a local cluster with made-up data
    Demo(demo::Options),
    /// Run a whole cluster on this machine, until Ctrl-C or `down`
    Up(local::UpOptions),
    /// Stop the clusters that run on this machine
    Down(local::Target),
    /// Run SQL, in a shell or from a script
    Sql(shell::Options),
    /// Submit, wait for, show or cancel a statement that runs detached
    #[command(subcommand)]
    Job(job::Command),
    /// Run a store, which keeps tables and the exchange spool
    Store(node::StoreOptions),
    /// Create a cluster on empty stores. Run it once, with the nodes' CROSSDOCK_SECRET
    Init(operate::Stores),
    /// Take the stores as they are, without the nodes that are gone for good. If all have new addresses, they are a copy
    Recover(operate::RecoverOptions),
    /// Run the coordinator, which serves clients and schedules their queries
    Coordinator(Box<node::CoordinatorOptions>),
    /// Run a worker
    Worker(node::WorkerOptions),
    /// Append Parquet or CSV files to a table, as one new version
    Load(load::Options),
    /// Write the Harrowgate data set as Parquet files
    Generate(generate::Options),
    /// Time the Harrowgate workloads on a local cluster
    Bench(bench::Options),
}

fn main() {
    if std::env::var_os(settings::RESERVED_PORTS_VARIABLE).is_some() {
        crossdock_link::use_reserved_ports();
    }
    let outcome = match CommandLine::parse().command {
        Command::Demo(options) => demo::run(options),
        Command::Up(options) => local::up(options),
        Command::Down(options) => local::down(options),
        Command::Sql(options) => shell::run(options),
        Command::Job(command) => job::run(command),
        Command::Store(options) => node::store(options),
        Command::Init(stores) => operate::init(stores),
        Command::Recover(options) => operate::recover(options),
        Command::Coordinator(options) => node::coordinator(*options),
        Command::Worker(options) => node::worker(options),
        Command::Load(options) => load::run(options),
        Command::Generate(options) => generate::run(options),
        Command::Bench(options) => bench::run(options),
    };
    let Err(error) = outcome else { return };
    // Held until the exit, so that no thread that is still running logs after the last word.
    let _stderr = std::io::stderr().lock();
    eprintln!("error: {error:#}");
    if let Some(hint) =
        error.downcast_ref::<crossdock_protocol::Error>().and_then(|error| error.hint.as_ref())
    {
        eprintln!("hint: {hint}");
    }
    std::process::exit(1);
}
