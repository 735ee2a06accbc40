//! `crossdock sql`: a shell at a terminal, and a way to run scripts anywhere else.

mod completion;
mod interactive;
mod output;
mod pager;
mod session;

use std::io::IsTerminal;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use crossdock_resources::AbortOnDropHandle;
use tokio::runtime::Runtime;

use self::output::Format;
use self::session::{Outcome, Session};
use crate::client::{self, Client, Transaction};
use crate::local::Target;
use crate::settings::URL_VARIABLE;

#[derive(Args)]
#[command(
    after_help = "The password comes from CROSSDOCK_PASSWORD. Without one, you are sent to the cluster's identity provider. \
        A local cluster needs neither it nor --url."
)]
pub struct Options {
    /// Statements to run. Without them, they are read from standard input
    pub sql: Option<String>,
    #[command(flatten)]
    pub connection: Connection,
}

#[derive(Args)]
pub struct Connection {
    /// Such as postgresql://admin@10.0.0.1:5432/crossdock [default: the running local cluster]
    #[arg(long, env = URL_VARIABLE, hide_env_values = true)]
    url: Option<String>,
    #[arg(long, default_value = "table")]
    format: Format,
    #[command(flatten)]
    local: Target,
}

/// A command that has lost its coordinator looks for a successor for this long.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(300);
const RECONNECT_PAUSE: Duration = Duration::from_millis(500);

impl Connection {
    fn url(&self) -> Result<String> {
        Ok(match self.local.unless_local(self.url.clone(), URL_VARIABLE)? {
            Some(url) => url,
            None => self.local.access("--url")?.postgres_url(),
        })
    }
}

/// Runs a statement that is safe to repeat, and repeats it whenever the coordinator is lost.
pub fn run_through_failovers(connection: Connection, sql: &str) -> Result<()> {
    let url = connection.url()?;
    Runtime::new()?.block_on(async {
        let config = client::config_of_person(&url).await?;
        let mut client = Client::connect(config.clone()).await?;
        let _renewing = crossdock_resources::spawn(client.backend().keep_signed_in());
        loop {
            let mut session = Session::new(client, connection.format, false)?;
            match session.execute(sql).await {
                Err(_) if session.has_lost_the_coordinator() => {
                    crate::process::warn("the coordinator has gone: connecting again")
                }
                outcome => return outcome.map(drop),
            }
            let deadline = Instant::now() + RECONNECT_TIMEOUT;
            client = loop {
                tokio::select! {
                    () = tokio::time::sleep(RECONNECT_PAUSE) => {}
                    _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
                }
                match Client::connect(config.clone()).await {
                    Err(_) if Instant::now() < deadline => {}
                    outcome => break outcome?,
                }
            };
        }
    })
}

pub fn run(Options { sql, connection: options }: Options) -> Result<()> {
    let url = options.url()?;
    let runtime = Runtime::new()?;
    let client = runtime.block_on(async { Client::connect(client::config_of_person(&url).await?).await })?;
    let _renewing = AbortOnDropHandle::new(runtime.spawn(client.backend().keep_signed_in()));
    let script = match sql {
        Some(sql) => sql,
        None if std::io::stdin().is_terminal() => {
            return interactive::run(client, options.format, &runtime, &options.local.home);
        }
        None => std::io::read_to_string(std::io::stdin())?,
    };
    runtime.block_on(async { run_script(Session::new(client, options.format, false)?, &script).await })
}

/// Succeeds only if all that the script asks for was done.
async fn run_script(mut session: Session, script: &str) -> Result<()> {
    let script = crossdock_sql::split(script);
    let mut statements = script.statements.into_iter().chain(script.unfinished).peekable();
    while let Some(sql) = statements.next() {
        if let Outcome::ReaderLeft = session.execute(sql).await? {
            ensure!(
                statements.peek().is_none(),
                "the output was closed, so the remaining statements were not run"
            );
        }
    }
    let is_ended = session.client.transaction() == Transaction::None;
    ensure!(is_ended, "the script ended inside a transaction, which was rolled back");
    Ok(())
}
