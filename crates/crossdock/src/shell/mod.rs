//! `crossdock sql`: a shell at a terminal, and a way to run scripts anywhere else.

mod completion;
mod output;
mod pager;
mod statements;

use std::cell::Cell;
use std::io::IsTerminal;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use clap::{Args, ValueEnum};
use futures::TryStreamExt;
use rustyline::{CompletionType, Editor, error::ReadlineError, history::DefaultHistory};
use tokio::runtime::Runtime;
use tokio_postgres::error::{DbError, ErrorPosition};
use tokio_postgres::{Config, SimpleQueryMessage};

use self::completion::Names;
use self::output::{Format, Printer};
use crate::{client::Client, local::Home};

const HELP: &str = r"End a statement with ;. Ctrl-C cancels it. Tab completes a name.
Long results go through $PAGER, or less. Leaving it ends the query.
  \d                      list the tables
  \d TABLE                list a table's columns
  \format table|csv|json  choose how rows are shown
  \q                      quit (or Ctrl-D)";

#[derive(Args)]
#[command(
    after_help = "The password comes from CROSSDOCK_PASSWORD. A local cluster needs neither it nor --url."
)]
pub struct Options {
    /// Statements to run. Without them, they are read from standard input
    sql: Option<String>,
    /// Such as postgresql://admin@10.0.0.1:5432/crossdock [default: the running local cluster]
    #[arg(long, env = "CROSSDOCK_URL", hide_env_values = true)]
    url: Option<String>,
    #[arg(long, default_value = "table")]
    format: Format,
    #[command(flatten)]
    home: Home,
}

pub fn run(options: Options) -> Result<()> {
    let runtime = Runtime::new()?;
    let client = runtime.block_on(Client::connect(connection_settings(&options)?))?;
    let mut shell = Shell { client, format: options.format, is_interactive: false };
    let script = match options.sql {
        Some(sql) => sql,
        None if std::io::stdin().is_terminal() => return shell.run_interactively(&runtime, &options.home),
        None => std::io::read_to_string(std::io::stdin())?,
    };
    let (statements, rest) = statements::split(&script);
    for sql in statements.into_iter().chain(rest) {
        match runtime.block_on(shell.execute(sql)) {
            Err(error) if output::is_closed_pipe(&error) => break,
            outcome => drop(outcome?),
        }
    }
    Ok(())
}

fn connection_settings(options: &Options) -> Result<Config> {
    let local = || anyhow::Ok(options.home.running_cluster("--url")?.postgres_url());
    let url = options.url.clone().map_or_else(local, Ok)?;
    crate::client::config_for(&url)
}

struct Shell {
    client: Client,
    format: Format,
    is_interactive: bool,
}

impl Shell {
    fn run_interactively(&mut self, runtime: &Runtime, home: &Home) -> Result<()> {
        self.is_interactive = true;
        let settings = rustyline::Config::builder().completion_type(CompletionType::List).build();
        let mut editor: Editor<Names, DefaultHistory> = Editor::with_config(settings)?;
        editor.set_helper(Some(runtime.block_on(Names::fetch(&self.client))));
        // The shell is still useful where its history cannot be kept.
        let history = home.history_file().unwrap_or_default();
        let _ = editor.load_history(&history);
        println!("Crossdock {}. Type \\? for help.", env!("CARGO_PKG_VERSION"));
        let mut input = String::new();
        loop {
            match editor.readline(if input.is_empty() { "crossdock> " } else { "        -> " }) {
                Ok(line) => input = format!("{input}{line}\n"),
                Err(ReadlineError::Interrupted) => input.clear(),
                Err(ReadlineError::Eof) => return Ok(()),
                Err(error) => return Err(error.into()),
            }
            if matches!(input.trim(), r"\q" | "quit" | "exit") {
                return Ok(());
            }
            if !input.trim_start().starts_with('\\') && statements::split(&input).1.is_some() {
                continue;
            }
            let input = std::mem::take(&mut input);
            if !input.to_ascii_lowercase().contains("password") && editor.add_history_entry(input.trim())? {
                let _ = editor.append_history(&history);
            }
            match runtime.block_on(self.answer(input.trim())) {
                Ok(()) if may_change_names(&input) => {
                    editor.set_helper(Some(runtime.block_on(Names::fetch(&self.client))))
                }
                Ok(()) => {}
                // The user has left the pager, and wants no more rows.
                Err(error) if output::is_closed_pipe(&error) => drop(runtime.block_on(self.client.cancel())),
                Err(error) => eprintln!("{} {error:#}", console::style("error:").for_stderr().red().bold()),
            }
        }
    }

    async fn answer(&mut self, input: &str) -> Result<()> {
        if self.client.postgres.is_closed() {
            self.client = self.client.reconnect().await?;
            eprintln!("The connection was lost. This is a new one, with the default settings.");
        }
        if let Some(command) = input.strip_prefix('\\') {
            return self.backslash_command(command).await;
        }
        for sql in statements::split(input).0 {
            let started = Instant::now();
            let outcome = match self.execute(sql).await? {
                None => "Done".into(),
                Some(1) => "1 row".into(),
                Some(rows) => format!("{rows} rows"),
            };
            eprintln!("{outcome} in {:.3} s\n", started.elapsed().as_secs_f64());
        }
        Ok(())
    }

    async fn backslash_command(&mut self, command: &str) -> Result<()> {
        match command.trim_end_matches(';').split_whitespace().collect::<Vec<_>>()[..] {
            ["?" | "h"] => println!("{HELP}"),
            ["format", name] => self.format = Format::from_str(name, true).map_err(anyhow::Error::msg)?,
            ["d" | "dt"] => {
                let sql = "SELECT table_schema AS schema, table_name AS name, table_type AS type \
                    FROM information_schema.tables \
                    WHERE table_schema NOT IN ('pg_catalog', 'information_schema') ORDER BY 1, 2";
                self.execute(sql).await?;
            }
            ["d", table] => {
                let statement = self.client.postgres.prepare(&format!("SELECT * FROM {table}")).await;
                for column in statement.map_err(|error| explain(error.into(), ""))?.columns() {
                    println!("{:32} {}", column.name(), column.type_());
                }
            }
            _ => bail!(r"unknown command \{command}: try \?"),
        }
        Ok(())
    }

    /// Returns how many rows the statement returned or changed, if it is of such a kind.
    async fn execute(&self, sql: &str) -> Result<Option<u64>> {
        let interrupted = Cell::new(false);
        let cancel_on_interrupt = async {
            while tokio::signal::ctrl_c().await.is_ok() {
                interrupted.set(true);
                if self.client.cancel().await.is_err() {
                    break;
                }
            }
        };
        tokio::select! {
            outcome = self.print_result(sql, &interrupted) => outcome.map_err(|error| explain(error, sql)),
            () = cancel_on_interrupt => bail!("cannot reach the server to cancel the statement"),
        }
    }

    /// Once `interrupted`, rows that were already on their way are not shown.
    async fn print_result(&self, sql: &str, interrupted: &Cell<bool>) -> Result<Option<u64>> {
        // The simple protocol gives every type as text, but this library does not pass on which.
        let description = self.client.postgres.prepare(sql).await?;
        let mut printer = Printer::new(self.format, description.columns(), self.is_interactive);
        let mut messages = std::pin::pin!(self.client.postgres.simple_query_raw(sql).await?);
        let (mut count, mut is_whole) = (0, true);
        let until_first_row = async {
            while let Some(message) = messages.try_next().await? {
                if !matches!(message, SimpleQueryMessage::RowDescription(_)) {
                    return anyhow::Ok(Some(message));
                }
            }
            Ok(None)
        };
        let mut next = self.client.with_progress("Running", sql, until_first_row).await?;
        while let Some(message) = next {
            match message {
                SimpleQueryMessage::Row(_) if interrupted.get() => is_whole = false,
                SimpleQueryMessage::Row(row) => printer.row(row)?,
                SimpleQueryMessage::CommandComplete(rows) => count = rows,
                _ => {}
            }
            // Before a slow terminal a row is always ready, and Ctrl-C would never get its turn.
            tokio::task::consume_budget().await;
            next = messages.try_next().await?;
        }
        printer.finish()?;
        ensure!(is_whole, "interrupted: not every row was shown");
        Ok((count > 0 || !description.columns().is_empty()).then_some(count))
    }
}

fn may_change_names(input: &str) -> bool {
    let mut words = input.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    words.any(|word| {
        ["create", "alter", "drop", "rollback"].iter().any(|verb| word.eq_ignore_ascii_case(verb))
    })
}

/// Sets out the server's error with its SQLSTATE, a pointer into `sql`, and its hint.
fn explain(error: anyhow::Error, sql: &str) -> anyhow::Error {
    let Some(server) = error.chain().find_map(|cause| cause.downcast_ref::<DbError>()) else { return error };
    let mut text = format!("{} [{}]", server.message(), server.code().code());
    if let Some(&ErrorPosition::Original(position)) = server.position()
        && !sql.is_empty()
    {
        let before: String = sql.chars().take((position as usize).saturating_sub(1)).collect();
        let line_start = before.rfind('\n').map_or(0, |newline| newline + 1);
        let line = sql[line_start..].lines().next().unwrap_or_default();
        let indent = " ".repeat(console::measure_text_width(&before[line_start..]));
        text += &format!("\n  {line}\n  {indent}^");
    }
    if let Some(hint) = server.hint() {
        text += &format!("\nhint: {hint}");
    }
    anyhow::Error::msg(text)
}
