//! The three kinds of node. Each is one process in the foreground, which logs to standard error,
//! writes only under its folder, and leaves in good order on SIGTERM.

use std::ffi::OsStr;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use crossdock_coordinator::{CoordinatorConfig, MakingRoom};
use crossdock_frontend::{FrontendConfig, Handover, Tls};
use crossdock_link::RUNNING_EXECUTABLE;
use crossdock_protocol::{Error, ErrorKind, Secret};
use crossdock_resources::{AbortOnDropHandle, CheckpointFile, is_marked_folder, mark_folder};
use crossdock_store::StoreConfig;
use crossdock_worker::{Ending, WorkerConfig};
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;

use crate::coordinate;
use crate::directories::DirectoryOptions;
use crate::operate::Stores;
use crate::process::{self, LogFormat};
use crate::settings::{self, parse_bytes};

const SECRET_HELP: &str = "Every node needs the same CROSSDOCK_SECRET in its environment.";

/// One step of a statement may allocate what one user may hold, but at least this, which a query that reads no table can need.
const MIN_STATEMENT_BYTES: usize = 512 << 20;

#[derive(Args)]
struct NodeOptions {
    /// The address to listen on, and by which others know this node
    #[arg(long, env = "CROSSDOCK_HOST", value_name = "IP", default_value = "127.0.0.1")]
    host: IpAddr,
    /// The only folder that this node writes to
    #[arg(long, env = "CROSSDOCK_DIR")]
    dir: PathBuf,
    /// What to log: a level, or a list such as info,crossdock_worker=debug
    #[arg(long, env = "CROSSDOCK_LOG", value_name = "FILTER", default_value = "info")]
    log: String,
    #[arg(long, env = "CROSSDOCK_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Args)]
#[command(after_help = SECRET_HELP)]
pub struct StoreOptions {
    #[command(flatten)]
    node: NodeOptions,
    /// The port of the S3 API
    #[arg(long, env = "CROSSDOCK_STORE_PORT", default_value_t = 9000)]
    port: u16,
    // Keeps plain S3 clients out, whose requests can be replayed. Off because loads and other engines then go through
    // the coordinator. Turn it on unless the whole network is trusted. See journal/locks-on-the-doors.md.
    /// Refuse unencrypted connections. The coordinator must then name this store as https://IP:PORT
    #[arg(long, env = "CROSSDOCK_REQUIRE_TLS")]
    require_tls: bool,
}

#[derive(Args)]
#[command(after_help = format!("{SECRET_HELP} A cluster's first coordinator also needs CROSSDOCK_PASSWORD, \
    which becomes the password of the user admin."))]
pub struct CoordinatorOptions {
    #[command(flatten)]
    node: NodeOptions,
    #[command(flatten)]
    stores: Stores,
    /// For PostgreSQL clients
    #[arg(long, env = "CROSSDOCK_POSTGRES_PORT", value_name = "PORT", default_value_t = 5432)]
    postgres_port: u16,
    /// For the console, loading, metrics and health checks
    #[arg(long, env = "CROSSDOCK_HTTP_PORT", value_name = "PORT", default_value_t = 8080)]
    http_port: u16,
    /// For Arrow Flight SQL clients
    #[arg(long, env = "CROSSDOCK_FLIGHT_PORT", value_name = "PORT", default_value_t = 8815)]
    flight_port: u16,
    /// For workers
    #[arg(long, env = "CROSSDOCK_WORKER_PORT", value_name = "PORT", default_value_t = 7400)]
    worker_port: u16,
    // Hides clients' logins, SQL and rows from the network, at a cost that was not measured. Off because only
    // the operator can supply a certificate. Turn it on unless the whole network is trusted.
    // journal/locks-on-the-doors.md has the other uses of TLS, and no entry covers this one.
    /// A PEM certificate chain. With one, every port for clients requires TLS
    #[arg(long, env = "CROSSDOCK_TLS_CERTIFICATE", value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's private key, as PEM
    #[arg(long, env = "CROSSDOCK_TLS_KEY", value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    // Spares a certificate. Off because passwords can then be overheard. Turn it on behind a proxy that ends TLS, or
    // if the whole network is trusted. See journal/bugs/plain-by-default.md.
    /// Without TLS, take passwords and tokens over HTTP and Flight from other hosts too
    #[arg(long, env = "CROSSDOCK_PLAIN_PASSWORDS")]
    plain_passwords: bool,
    // TLS cost the main job 9% more CPU, and the store 55%. Off because rows can then be read and altered on their way.
    // Turn it on if the whole network is trusted. See journal/bugs/plain-by-default.md.
    /// Let rows travel unencrypted between hosts, unless a store's URL asks for TLS
    #[arg(long, env = "CROSSDOCK_PLAIN_ROWS")]
    plain_rows: bool,
    /// What one query may have in the spool at a time [default: 32 times what it reads, and at least 64GiB and 4GiB for each core]
    #[arg(long, env = "CROSSDOCK_SPOOL_LIMIT", value_name = "SIZE", value_parser = parse_bytes)]
    spool_limit: Option<u64>,
    /// What clients' statements and unread rows may take together, and one user half of [default: half of the machine's]
    #[arg(long, env = "CROSSDOCK_CLIENT_MEMORY", value_name = "SIZE", value_parser = parse_bytes)]
    client_memory: Option<u64>,
    /// How many PostgreSQL clients may be logged in at once
    #[arg(long, env = "CROSSDOCK_MAX_SESSIONS", value_name = "COUNT", default_value_t = 4096, value_parser = clap::value_parser!(u32).range(1..))]
    max_sessions: u32,
    /// How many queries may be running or queued. A user who has fewer than four is let in regardless
    #[arg(long, env = "CROSSDOCK_MAX_QUERIES", value_name = "COUNT", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    max_queries: u32,
    // A smaller query gets full grants of memory at once. Off because the stopped tasks' work is lost. Turn it on if
    // workers are too small to keep a reserve of memory. See journal/one-rule-for-sharing.md.
    /// Make room for smaller queries by stopping larger ones' tasks, not by pausing them
    #[arg(long, env = "CROSSDOCK_STOP_TO_MAKE_ROOM")]
    stop_to_make_room: bool,
    /// Whether queries reuse each other's results and partial aggregates, unless their session sets result_cache
    #[arg(long, env = "CROSSDOCK_RESULT_CACHE", value_name = "on|off", default_value = "on", hide_possible_values = true,
        action = clap::ArgAction::Set, value_parser = clap::builder::BoolishValueParser::new())]
    result_cache: bool,
    // Writes resume a median of 4.8 s after a coordinator fails, with nobody there to restart it. Off because
    // it needs a second coordinator, and its lease costs about $1.40 a day on S3. Turn it on when two
    // coordinators run on different machines. See journal/the-standby.md.
    /// Serve only while holding a lease in the store, and otherwise stand by to take over. Give it to every coordinator
    #[arg(long, env = "CROSSDOCK_STANDBY")]
    standby: bool,
    /// With --standby, how long SIGTERM lets statements and transactions go on before a standby takes over
    #[arg(long, env = "CROSSDOCK_DRAIN_SECONDS", value_name = "SECONDS", default_value_t = 25)]
    drain_seconds: u64,
    /// With --standby, a port that accepts connections once the stores have answered, whether or not this coordinator serves
    #[arg(long, env = "CROSSDOCK_PROBE_PORT", value_name = "PORT", requires = "standby")]
    probe_port: Option<u16>,
    /// How long queries wait while there is no worker, as when the first is being started for them
    #[arg(long, env = "CROSSDOCK_WORKER_WAIT_SECONDS", value_name = "SECONDS", default_value_t = 600)]
    worker_wait_seconds: u32,
    /// The metric crossdock_wanted_cores asks for enough cores to finish the work within this time
    #[arg(long, env = "CROSSDOCK_SCALING_HORIZON_SECONDS", value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    scaling_horizon_seconds: u32,
    /// How long the audit trail and the history of queries are kept
    #[arg(long, env = "CROSSDOCK_HISTORY_DAYS", value_name = "DAYS", default_value_t = 90, value_parser = clap::value_parser!(u32).range(1..))]
    history_days: u32,
    // Lets statements be run again from the history. Off because a literal may be a secret, or a value that is later
    // erased. Turn it on where neither matters. See journal/bugs/literals-that-last.md.
    /// Keep statements' strings and numbers in the audit trail and the log, but for marked secrets and those of an INSERT
    #[arg(long, env = "CROSSDOCK_RECORD_LITERALS")]
    record_literals: bool,
    // Lets a backup be served, which is no gain to measure. Off because it gives up acknowledged writes. Give
    // it only for the first start after a restore. See
    // journal/bugs/restore-option-excuses-a-later-accident.md.
    /// Accept stores that were put back to a backup, and give up later writes. The refusal without it names the revision
    #[arg(long, env = "CROSSDOCK_RESTORE_REVISION", value_name = "NUMBER")]
    restore_revision: Option<u64>,
    #[command(flatten)]
    directories: DirectoryOptions,
}

#[derive(Args)]
#[command(after_help = SECRET_HELP)]
pub struct WorkerOptions {
    #[command(flatten)]
    node: NodeOptions,
    /// The coordinator's port for workers, such as 10.0.0.1:7400, and those of its standbys
    #[arg(
        long,
        env = "CROSSDOCK_COORDINATOR",
        value_name = "HOST:PORT,...",
        value_delimiter = ',',
        required = true
    )]
    #[arg(value_parser = parse_host_and_port)]
    coordinator: Vec<String>,
    #[command(flatten)]
    results: crate::result_port::ResultPortOptions,
    /// The ceiling on this process's resident memory
    #[arg(long, env = "CROSSDOCK_MEMORY", value_name = "SIZE", default_value = "2GiB", value_parser = parse_bytes)]
    memory: u64,
    /// How many cores to keep busy [default: all]
    #[arg(long, env = "CROSSDOCK_CORES", value_parser = clap::value_parser!(u32).range(1..=1024))]
    cores: Option<u32>,
    /// Workers with the same label are taken to fail together, and never hold both copies of anything [default: --host]
    #[arg(long, env = "CROSSDOCK_MACHINE", value_name = "LABEL")]
    machine: Option<String>,
    /// What spill files and exchange data may take together [default: nine tenths of the free disk]
    #[arg(long, env = "CROSSDOCK_SPILL_LIMIT", value_name = "SIZE", value_parser = parse_bytes)]
    spill_limit: Option<u64>,
    /// What cached table data may take on disk. It gives way when the disk fills [default: half of the free disk]
    #[arg(long, env = "CROSSDOCK_CACHE_LIMIT", value_name = "SIZE", value_parser = parse_bytes_or_zero)]
    cache_limit: Option<u64>,
    /// What exchange data may take of --memory. The rest goes to disk [default: whatever tasks do not need]
    #[arg(long, env = "CROSSDOCK_COPY_MEMORY_LIMIT", value_name = "SIZE", value_parser = parse_bytes_or_zero)]
    copy_memory_limit: Option<u64>,
    /// How long SIGTERM leaves for finishing tasks and handing over exchange data. Keep it under a spot machine's notice
    #[arg(long, env = "CROSSDOCK_WORKER_DRAIN_SECONDS", value_name = "SECONDS", default_value_t = 25)]
    drain_seconds: u32,
}

pub fn store(options: StoreOptions) -> Result<()> {
    let node = Node::prepare(&options.node, "store")?;
    let address = SocketAddr::new(options.node.host, options.port);
    let config = StoreConfig {
        address,
        host_name: coordinate::host_name(options.node.host),
        folder: options.node.dir,
        secret: node.secret.clone(),
        require_tls: options.require_tls,
    };
    Ok(Runtime::new()?.block_on(crossdock_store::serve(config, node.shutdown.clone()))?)
}

pub fn coordinator(options: CoordinatorOptions) -> Result<()> {
    let node = Node::prepare(&options.node, "coordinator")?;
    let CoordinatorOptions {
        node: NodeOptions { host, dir, .. }, postgres_port, http_port, flight_port, ..
    } = options;
    // Starting deposes the coordinator before this one, so a start that is bound to fail must not.
    check_ports(
        host,
        [postgres_port, http_port, flight_port, options.worker_port].into_iter().chain(options.probe_port),
    )?;
    let address = SocketAddr::new(host, options.worker_port);
    let admin_password = settings::password();
    let checkpoint_file = CheckpointFile::open(&dir)?;
    let is_on_a_bucket = matches!(&options.stores.store[..], [url] if url.starts_with("s3://"));
    let volume = || crossdock_coordinator::open_volume(&dir, &checkpoint_file, &coordinate::host_name(host));
    let config = CoordinatorConfig {
        address,
        volume: is_on_a_bucket.then(volume).flatten(),
        checkpoint_file,
        folder: dir,
        stores: options.stores.store,
        secret: node.secret.clone(),
        max_queries: options.max_queries as usize,
        making_room: if options.stop_to_make_room { MakingRoom::Stop } else { MakingRoom::Pause },
        worker_wait: Duration::from_secs(options.worker_wait_seconds.into()),
        scaling_horizon: Duration::from_secs(options.scaling_horizon_seconds.into()),
        reuses_results: options.result_cache,
        allows_plain_rows: options.plain_rows,
        redactor: match options.record_literals {
            true => crossdock_frontend::without_inserted_values,
            false => crossdock_frontend::without_literals,
        },
        spool_limit_bytes: options.spool_limit,
        restore_revision: options.restore_revision,
        host_name: coordinate::host_name(host),
        client_memory_bytes: options.client_memory.unwrap_or_else(|| process::memory_bytes() / 2) as usize,
    };
    let tls_files = options.tls_certificate.zip(options.tls_key);
    let tls = tls_files.map(|(certificate, key)| Tls::load(&certificate, &key)).transpose()?;
    let frontend = FrontendConfig {
        host,
        postgres_port,
        http_port,
        flight_port,
        admin_password,
        tls,
        allows_plain_passwords: options.plain_passwords,
        directories: options.directories.checked()?,
        token_secret: options.standby.then(|| node.secret.clone()),
        history_retention: Duration::from_hours(24 * u64::from(options.history_days)),
        max_sessions: options.max_sessions as usize,
        handover: Handover::new(&node.secret),
        secret: node.secret.clone(),
    };
    crossdock_resources::limit_blocking_work(MIN_STATEMENT_BYTES.max(config.client_memory_bytes / 2));
    let runtime = Builder::new_multi_thread()
        .enable_all()
        .thread_stack_size(crossdock_coordinator::STATEMENT_STACK_BYTES)
        .build()?;
    let leave = node.shutdown.child_token();
    let _watch = AbortOnDropHandle::new(runtime.spawn(leave_if_starved(leave.clone())));
    let outcome = if options.standby {
        let lease_thread =
            Builder::new_multi_thread().worker_threads(1).thread_name("lease").enable_all().build()?;
        let drain_limit = Duration::from_secs(options.drain_seconds);
        let life = coordinate::with_standbys(
            config,
            frontend,
            drain_limit,
            options.probe_port,
            lease_thread.handle(),
            &leave,
        );
        let outcome = runtime.block_on(life);
        lease_thread.shutdown_background();
        outcome
    } else {
        runtime.block_on(coordinate::alone(config, frontend, &leave))
    };
    // The process is about to end. Shutting the runtime down would cancel its tasks one by one, and a statement that
    // outlived another task by a moment would report that to its client as an internal error.
    std::mem::forget(runtime);
    match outcome {
        outcome if node.shutdown.is_cancelled() => outcome,
        Err(error) => start_again_after(error, options.standby),
        Ok(()) if leave.is_cancelled() => restart(RUNNING_EXECUTABLE),
        Ok(()) => Ok(()),
    }
}

/// Only a new process gets back what abandoned work holds. This one leaves as it would on SIGTERM.
async fn leave_if_starved(leave: CancellationToken) {
    crossdock_resources::too_much_abandoned().await;
    tracing::error!("restarting, to get back the memory and the threads of abandoned work");
    leave.cancel();
}

/// The ports are held all at once, so that one which is given twice is found too.
fn check_ports(host: IpAddr, ports: impl Iterator<Item = u16>) -> Result<()> {
    let mut held = Vec::new();
    for port in ports {
        let address = SocketAddr::new(host, port);
        held.push(crossdock_link::bind(address)?);
    }
    Ok(())
}

/// Returns the error if a new start would not help.
fn start_again_after(error: anyhow::Error, has_standby: bool) -> Result<()> {
    match error.downcast_ref::<Error>() {
        Some(cause) if error.is::<coordinate::MustStartAgain>() => {
            tracing::warn!(error = %cause, "restarting, so that the stores are checked again and can catch up");
        }
        Some(cause) if cause.kind == ErrorKind::Superseded && has_standby => {
            tracing::warn!(error = %cause, "restarting as a standby");
        }
        _ => return Err(error),
    }
    restart(RUNNING_EXECUTABLE)
}

pub fn worker(options: WorkerOptions) -> Result<()> {
    let node = Node::prepare(&options.node, "worker")?;
    let folder = std::path::absolute(&options.node.dir)?;
    let results = options.results.open(options.node.host, &node.secret)?;
    let drain_limit = Duration::from_secs(options.drain_seconds.into());
    let config = WorkerConfig {
        host: options.node.host.to_string(),
        name: format!("{}:{}", coordinate::host_name(options.node.host), folder.display()),
        machine: options.machine.unwrap_or_else(|| options.node.host.to_string()),
        folder: options.node.dir,
        coordinators: options.coordinator,
        memory_bytes: options.memory,
        spill_bytes: options.spill_limit,
        cache_bytes: options.cache_limit,
        copy_memory_bytes: options.copy_memory_limit,
        drain_limit,
        cores: options.cores.unwrap_or_else(process::cores),
        result_port: results.as_ref().map(|results| results.port.clone()),
        secret: node.secret.clone(),
    };
    let shutdown = node.shutdown.clone();
    std::thread::Builder::new().name("last resort".into()).spawn(move || {
        crossdock_worker::wait_until_stuck_after_a_crash();
        if shutdown.is_cancelled() { Ok(()) } else { restart(RUNNING_EXECUTABLE) }
    })?;
    match crossdock_worker::run(config, &node.shutdown)? {
        Ending::Drained => {
            results.into_iter().for_each(|results| results.close(drain_limit));
            Ok(())
        }
        Ending::MustRestart => restart(RUNNING_EXECUTABLE),
        Ending::MustUpgrade => {
            tracing::info!("the coordinator runs another build: restarting as the one that is installed now");
            restart(std::env::args_os().next().unwrap_or_default())
        }
    }
}

/// Replaces this process with `program` under the same id, so no supervisor is needed.
fn restart(program: impl AsRef<OsStr>) -> Result<()> {
    let mut arguments = std::env::args_os();
    let name = arguments.next().unwrap_or_default();
    let error = std::process::Command::new(program).arg0(name).args(arguments).exec();
    Err(error).context("cannot restart")
}

/// What every kind of node sets up first.
struct Node {
    secret: Secret,
    shutdown: CancellationToken,
}

/// A folder may hold other people's files, but none that the node would write over.
fn claim_folder(folder: &Path) -> Result<()> {
    if !is_marked_folder(folder) {
        CheckpointFile::open(folder)?.check_is_ours()?;
    }
    Ok(mark_folder(folder)?)
}

impl Node {
    fn prepare(options: &NodeOptions, role: &str) -> Result<Self> {
        // The rest can take seconds, and a SIGTERM meanwhile must end the node in good order too.
        let shutdown = process::shutdown_signal()?;
        let secret = settings::secret()?;
        process::start_logging(&options.log, options.log_format)?;
        process::raise_open_file_limit()?;
        let folder = options.dir.display();
        // A store marks its folder only once it has accepted it.
        if role != "store" {
            claim_folder(&options.dir).with_context(|| format!("cannot use the folder {folder}"))?;
        }
        let build = crossdock_link::build_fingerprint()?;
        tracing::info!(role, build, host = %options.host, %folder, "starting");
        Ok(Self { secret, shutdown })
    }
}

fn parse_bytes_or_zero(text: &str) -> Result<u64, String> {
    if text == "0" { Ok(0) } else { parse_bytes(text) }
}

fn parse_host_and_port(text: &str) -> Result<String, &'static str> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
            Ok(text.into())
        }
        _ => Err("expected a host and a port, such as 10.0.0.1:7400"),
    }
}
