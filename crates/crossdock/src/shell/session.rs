//! Runs statements one at a time, and prints what they give.

use anyhow::{Context, Result, anyhow, ensure};
use futures::FutureExt;
use tokio::signal::unix::{Signal, SignalKind, signal};

use super::output::{Format, Printer};
use crate::client::{Client, Reply, ServerError, Transaction};

pub struct Session {
    pub client: Client,
    pub format: Format,
    /// Whether someone is at the terminal to turn pages.
    is_interactive: bool,
    interrupts: Signal,
    /// Ctrl-C has been pressed since [`Self::forget_interrupts`].
    is_interrupted: bool,
    /// Whether the last statement failed because the coordinator has stopped serving.
    is_superseded: bool,
}

/// How a statement ended, if not in an error.
pub enum Outcome {
    /// With its command's tag.
    Done(String),
    /// Whoever was reading its rows has left, as `head` does. No statement that is still giving rows changes anything.
    ReaderLeft,
}

impl Session {
    /// From now on Ctrl-C does not end the process.
    pub fn new(client: Client, format: Format, is_interactive: bool) -> Result<Self> {
        let interrupts = signal(SignalKind::interrupt())?;
        Ok(Self { client, format, is_interactive, interrupts, is_interrupted: false, is_superseded: false })
    }

    pub fn forget_interrupts(&mut self) {
        self.interrupts.recv().now_or_never();
        self.is_interrupted = false;
    }

    /// After Ctrl-C, this refuses every statement.
    pub async fn execute(&mut self, sql: &str) -> Result<Outcome> {
        self.is_interrupted |= self.interrupts.recv().now_or_never().is_some();
        ensure!(!self.is_interrupted, "interrupted: the remaining statements were not run");
        self.client.send(sql).await?;
        let outcome = self.print_result().await;
        self.is_superseded = outcome
            .as_ref()
            .is_err_and(|error| ServerError::is(error, crossdock_protocol::ErrorKind::Superseded.sqlstate()));
        outcome.map_err(|error| match error.downcast_ref() {
            Some(error) => explain(error, sql),
            None if self.client.is_lost() => {
                anyhow!("{error:#}, so a change may have been saved: look before you repeat it")
            }
            None => error,
        })
    }

    pub fn has_lost_the_coordinator(&mut self) -> bool {
        self.is_superseded || self.client.is_lost()
    }

    /// After Ctrl-C, rows that were already on their way are not shown.
    async fn print_result(&mut self) -> Result<Outcome> {
        let mut printer = Printer::new(self.format, self.is_interactive);
        let backend = self.client.backend();
        let until_first_row = async {
            loop {
                match self.next_reply().await? {
                    Some(Reply::Columns(columns)) => printer.set_columns(columns),
                    other => return anyhow::Ok(other),
                }
            }
        };
        let mut next = tokio::select! {
            first = until_first_row => first?,
            never = backend.show_progress("Running") => never,
        };
        let mut tag = String::new();
        let mut is_whole = true;
        while let Some(reply) = next {
            let mut printed = Ok(());
            match reply {
                Reply::Row(_) | Reply::CopyData(_) if self.is_interrupted => is_whole = false,
                Reply::Row(row) => printed = printer.row(row),
                Reply::CopyData(bytes) => printed = printer.bytes(&bytes),
                Reply::Columns(columns) => printer.set_columns(columns),
                Reply::Notice(message) => crate::process::warn(message),
                Reply::Complete(completed) => tag = completed,
            }
            if let Err(error) = printed {
                drop(printer);
                self.discard_result().await?;
                return output_failed(error);
            }
            next = self.next_reply().await?;
        }
        if let Err(error) = printer.finish() {
            return output_failed(error);
        }
        ensure!(is_whole, "interrupted: not every row was shown");
        Ok(Outcome::Done(tag))
    }

    /// Cancels the statement, unless that would abort a transaction which the user may still want to commit.
    async fn discard_result(&mut self) -> Result<()> {
        let must_finish = self.is_interactive && self.client.transaction() == Transaction::Open;
        if must_finish {
            eprintln!(
                "Letting the query finish, since cancelling it would abort the transaction. Ctrl-C does that."
            );
        } else {
            self.client.cancel().await?;
        }
        loop {
            match self.next_reply().await {
                Ok(Some(_)) => {}
                Ok(None) => return Ok(()),
                Err(error) if !must_finish && ServerError::is(&error, ServerError::CANCELLED) => {
                    return Ok(());
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Each Ctrl-C meanwhile asks the server to cancel the statement.
    async fn next_reply(&mut self) -> Result<Option<Reply>> {
        loop {
            tokio::select! {
                biased;
                _ = self.interrupts.recv() => self.is_interrupted = true,
                reply = self.client.next() => return reply,
            }
            self.client.cancel().await?;
        }
    }
}

fn output_failed(error: std::io::Error) -> Result<Outcome> {
    match error.kind() {
        std::io::ErrorKind::BrokenPipe => Ok(Outcome::ReaderLeft),
        _ => Err(error).context("cannot print the result"),
    }
}

/// Sets out the server's error with its SQLSTATE, a pointer into `sql`, and its hint.
fn explain(error: &ServerError, sql: &str) -> anyhow::Error {
    let mut text = error.to_string();
    if let Some(position) = error.position {
        let before: String = sql.chars().take(position.saturating_sub(1)).collect();
        let line_start = before.rfind('\n').map_or(0, |newline| newline + 1);
        let line = sql[line_start..].lines().next().unwrap_or_default();
        let indent = " ".repeat(console::measure_text_width(&before[line_start..]));
        text += &format!("\n  {line}\n  {indent}^");
    }
    if let Some(hint) = &error.hint {
        text += &format!("\nhint: {hint}");
    }
    anyhow::Error::msg(text)
}
