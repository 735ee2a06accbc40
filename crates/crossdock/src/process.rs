//! This process's dealings with the operating system: logs, signals and limits.

use std::fmt::Display;
use std::io::{IsTerminal, Write};

use anyhow::{Context, Result};
use clap::ValueEnum;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tracing_subscriber::EnvFilter;

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    /// One line of `key=value` fields for each event
    Text,
    /// One JSON object for each event
    Json,
}

pub fn start_logging(filter: &str, format: LogFormat) -> Result<()> {
    let filter = EnvFilter::try_new(filter).with_context(|| format!("cannot understand --log {filter}"))?;
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    // A full disk must not take a node down through its log.
    let logger = logger.log_internal_errors(false);
    match format {
        LogFormat::Text => logger.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
    Ok(())
}

/// Prints a line that the command can do without. Unlike `println!`, it does not panic if nobody can read it.
pub fn say(line: impl Display) {
    let _ = writeln!(std::io::stdout(), "{line}");
}

/// The same, on standard error.
pub fn warn(line: impl Display) {
    let _ = writeln!(std::io::stderr(), "{} {line}", console::style("warning:").for_stderr().bold());
}

/// Runs a command until it ends, or until a [`shutdown_signal`] drops it. Returns whether it got to its end.
pub fn run_until_signal(command: impl Future<Output = Result<()>>) -> Result<bool> {
    let shutdown = shutdown_signal()?;
    let runtime = tokio::runtime::Runtime::new()?;
    let outcome = runtime.block_on(shutdown.run_until_cancelled(command));
    runtime.shutdown_background();
    Ok(outcome.transpose()?.is_some())
}

/// A token that SIGTERM, Ctrl-C or the closing of the terminal cancels. A further SIGTERM or Ctrl-C ends the
/// process at once.
pub fn shutdown_signal() -> Result<CancellationToken> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let (mut terminate, mut interrupt, hangup) = {
        let _on_runtime = runtime.enter();
        let hangup = (!ignores_hangups()).then(|| signal(SignalKind::hangup())).transpose()?;
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?, hangup)
    };
    let shutdown = CancellationToken::new();
    let signalled = shutdown.clone();
    let mut next_signal = move |hangup: Option<Signal>| {
        runtime.block_on(async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
                Some(()) = async { hangup?.recv().await } => {}
            }
        })
    };
    std::thread::Builder::new().name("signals".into()).spawn(move || {
        next_signal(hangup);
        signalled.cancel();
        // A terminal that closes may send more than one hangup.
        next_signal(None);
        std::process::exit(1);
    })?;
    Ok(shutdown)
}

/// As under `nohup`.
fn ignores_hangups() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    // SIGHUP is the lowest bit.
    mask.is_none_or(|mask| mask & 1 == 1)
}

/// The usual soft limit of 1024 is too few for 600 workers' sockets, or one sort's spill files.
pub fn raise_open_file_limit() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the open-file limit")
}

/// Those that this process may run on.
pub fn cores() -> u32 {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32)
}

/// The machine's, or its container's if that is less.
pub fn memory_bytes() -> u64 {
    let machine = rustix::system::sysinfo();
    let container =
        std::fs::read_to_string("/sys/fs/cgroup/memory.max").ok().and_then(|text| text.trim().parse().ok());
    (machine.totalram * u64::from(machine.mem_unit)).min(container.unwrap_or(u64::MAX))
}
