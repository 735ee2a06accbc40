//! `crossdock sql`: a shell at a terminal, and a way to run scripts anywhere else.

mod completion;
mod interactive;
mod output;
mod pager;
mod session;

use std::io::IsTerminal;

use anyhow::{Result, ensure};
use clap::Args;
use tokio::runtime::Runtime;

use self::output::Format;
use self::session::{Outcome, Session};
use crate::client::{self, Client, Transaction};
use crate::local::Target;
use crate::settings::URL_VARIABLE;

#[derive(Args)]
#[command(
    after_help = "The password comes from CROSSDOCK_PASSWORD. A local cluster needs neither it nor --url."
)]
pub struct Options {
    /// Statements to run. Without them, they are read from standard input
    sql: Option<String>,
    /// Such as postgresql://admin@10.0.0.1:5432/crossdock [default: the running local cluster]
    #[arg(long, env = URL_VARIABLE, hide_env_values = true)]
    url: Option<String>,
    #[arg(long, default_value = "table")]
    format: Format,
    #[command(flatten)]
    local: Target,
}

pub fn run(options: Options) -> Result<()> {
    let url = match options.local.unless_local(options.url, URL_VARIABLE)? {
        Some(url) => url,
        None => options.local.access("--url")?.postgres_url(),
    };
    let runtime = Runtime::new()?;
    let client = runtime.block_on(Client::connect(client::config_for(&url)?))?;
    let script = match options.sql {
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
