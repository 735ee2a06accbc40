//! The shell at a terminal. Its prompt shows the state of the transaction.

use std::time::Instant;

use anyhow::{Result, bail};
use clap::ValueEnum;
use crossdock_sql::split;
use rustyline::{CompletionType, Editor, error::ReadlineError, history::DefaultHistory};
use tokio::runtime::Runtime;

use super::completion::Names;
use super::output::Format;
use super::session::{Outcome, Session};
use crate::client::{Client, Reply, Transaction};
use crate::local::Home;

const HELP: &str = r"End a statement with ;. Ctrl-C cancels it. Tab completes a name.
Long results go through $PAGER, or less. Leaving it ends the query.
  \d                      list the tables
  \d TABLE                list a table's columns
  \format table|csv|json  choose how rows are shown
  \q                      quit (or Ctrl-D)";

struct Shell {
    session: Session,
    /// A transaction went with its connection. What was meant to be a part of it must not run on the new one,
    /// so statements are refused until the user ends it.
    has_lost_transaction: bool,
}

pub fn run(client: Client, format: Format, runtime: &Runtime, home: &Home) -> Result<()> {
    let settings = rustyline::Config::builder().completion_type(CompletionType::List).build();
    let mut editor: Editor<Names, DefaultHistory> = Editor::with_config(settings)?;
    // The editor installs a handler for Ctrl-C, which would replace the session's if it came later.
    let session = runtime.block_on(async { Session::new(client, format, true) })?;
    let mut shell = Shell { session, has_lost_transaction: false };
    // The shell is still useful where its history cannot be kept.
    let history = home.history_file().unwrap_or_default();
    let _ = editor.load_history(&history);
    println!("Crossdock {}. Type \\? for help.", env!("CARGO_PKG_VERSION"));
    let mut input = String::new();
    let mut are_names_stale = true;
    loop {
        // Inside a transaction this query could take its snapshot, or abort it.
        if are_names_stale && shell.transaction() == Transaction::None {
            editor.set_helper(Some(runtime.block_on(Names::fetch(&mut shell.session.client))));
            are_names_stale = false;
        }
        match editor.readline(if input.is_empty() { shell.prompt() } else { "        -> " }) {
            Ok(line) => input = format!("{input}{line}\n"),
            Err(ReadlineError::Interrupted) => input.clear(),
            Err(ReadlineError::Eof) => break,
            Err(error) => return Err(error.into()),
        }
        if matches!(input.trim(), r"\q" | "quit" | "exit") {
            break;
        }
        if !input.trim_start().starts_with('\\') && split(&input).unfinished.is_some() {
            continue;
        }
        let input = std::mem::take(&mut input);
        if !may_hold_a_secret(&input) && editor.add_history_entry(input.trim())? {
            let _ = editor.append_history(&history);
        }
        are_names_stale |= has_any_word(&input, &["create", "alter", "drop"]);
        if let Err(error) = runtime.block_on(shell.answer(input.trim())) {
            eprintln!("{} {error:#}", console::style("error:").for_stderr().red().bold());
        }
    }
    if shell.transaction() != Transaction::None {
        eprintln!("The open transaction was rolled back.");
    }
    Ok(())
}

impl Shell {
    fn transaction(&self) -> Transaction {
        if self.has_lost_transaction { Transaction::Failed } else { self.session.client.transaction() }
    }

    fn prompt(&self) -> &'static str {
        match self.transaction() {
            Transaction::None => "crossdock> ",
            Transaction::Open => "(in a transaction) crossdock> ",
            Transaction::Failed => "(transaction failed) crossdock> ",
        }
    }

    async fn answer(&mut self, input: &str) -> Result<()> {
        self.session.forget_interrupts();
        if let Some(command) = input.strip_prefix('\\') {
            self.check_connection().await?;
            return self.backslash_command(command).await;
        }
        for sql in split(input).statements {
            self.check_connection().await?;
            if self.has_lost_transaction {
                self.end_lost_transaction(sql)?;
                continue;
            }
            let started = Instant::now();
            let outcome = self.session.execute(sql).await;
            if self.session.client.is_lost() && ends_transaction(sql) {
                // A commit may have landed, so nothing may say that it was rolled back.
                self.session.client.forget_transaction();
            }
            eprintln!("{} in {:.3} s\n", describe(outcome?), started.elapsed().as_secs_f64());
        }
        Ok(())
    }

    /// If the connection is lost, this opens another and fails: the user's input assumed the old one's state.
    async fn check_connection(&mut self) -> Result<()> {
        if !self.session.client.is_lost() {
            return Ok(());
        }
        self.has_lost_transaction = self.transaction() != Transaction::None;
        self.session.client = self.session.client.backend().reconnect().await?;
        let transaction = if self.has_lost_transaction {
            " What it had not committed is undone: end with ROLLBACK."
        } else {
            ""
        };
        bail!(
            "the connection was lost, so this was not run.{transaction}\n\
             The new connection has the default settings, and no temporary tables."
        )
    }

    fn end_lost_transaction(&mut self, sql: &str) -> Result<()> {
        if !ends_transaction(sql) {
            bail!("the transaction was lost with its connection, so statements are refused until ROLLBACK");
        }
        self.has_lost_transaction = false;
        eprintln!("Rolled back\n");
        Ok(())
    }

    async fn backslash_command(&mut self, command: &str) -> Result<()> {
        match command.trim_end_matches(';').split_whitespace().collect::<Vec<_>>()[..] {
            ["?" | "h"] => println!("{HELP}"),
            ["format", name] => {
                self.session.format = Format::from_str(name, true).map_err(anyhow::Error::msg)?
            }
            ["d" | "dt"] => {
                let sql = "SELECT table_schema AS schema, table_name AS name, table_type AS type \
                    FROM information_schema.tables \
                    WHERE table_schema NOT IN ('pg_catalog', 'information_schema') ORDER BY 1, 2";
                self.session.execute(sql).await?;
            }
            ["d", table] => {
                let client = &mut self.session.client;
                client.send(&format!("SELECT * FROM {table} LIMIT 0")).await?;
                while let Some(reply) = client.next().await? {
                    let Reply::Columns(columns) = reply else { continue };
                    columns.iter().for_each(|column| println!("{:32} {}", column.name, column.data_type));
                }
            }
            _ => bail!(r"unknown command \{command}: try \?"),
        }
        Ok(())
    }
}

fn describe(outcome: Outcome) -> String {
    let Outcome::Done(tag) = outcome else { return "Stopped".into() };
    match tag.rsplit(' ').next().and_then(|count| count.parse::<u64>().ok()) {
        Some(1) => "1 row".into(),
        Some(rows) => format!("{rows} rows"),
        // A `COMMIT` has this tag too, if its transaction had failed.
        None if tag == "ROLLBACK" => "Rolled back".into(),
        None => "Done".into(),
    }
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric()).filter(|word| !word.is_empty())
}

fn has_any_word(text: &str, wanted: &[&str]) -> bool {
    words(text).any(|word| wanted.iter().any(|wanted| word.eq_ignore_ascii_case(wanted)))
}

fn ends_transaction(sql: &str) -> bool {
    let first = words(sql).next().unwrap_or_default();
    has_any_word(first, &["abort", "commit", "end", "rollback"]) && !has_any_word(sql, &["to", "chain"])
}

/// It goes by words and not by syntax, since a mistyped statement holds the secret all the same.
fn may_hold_a_secret(input: &str) -> bool {
    let input = input.to_ascii_lowercase();
    ["password", "secret", "token", "credential"].iter().any(|word| input.contains(word))
        || has_any_word(&input, &["catalog", "location"]) && has_any_word(&input, &["with"])
}
