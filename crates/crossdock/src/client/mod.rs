//! The PostgreSQL client behind the shell, the demo and the benchmarks. It has no special access.
//!
//! It speaks only the simple query protocol. It is our own because libraries hide what a shell must know: the
//! tag that tells a commit from a rollback, the state of the transaction, and how the server asked for the password.

mod login;
mod sign_in;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use postgres_protocol::message::backend::{DataRowBody, ErrorFields, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_postgres::Config;
use tokio_postgres::fallible_iterator::FallibleIterator;
use tokio_postgres::types::Type;

use self::login::Stream;
pub use self::login::{config_for, config_of_person};
use crate::progress;

/// A query that ends sooner than this never costs a second connection.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
const CANCEL_TIMEOUT: Duration = Duration::from_secs(10);
const READ_BYTES: usize = 64 << 10;
const CONNECTION_LOST: &str = "the connection to the server was lost";

pub struct Client {
    stream: Box<dyn Stream>,
    unread: BytesMut,
    backend: Backend,
    transaction: Transaction,
    /// The statement's error, which is held back until the server is ready for the next.
    error: Option<ServerError>,
    is_lost: bool,
}

/// What it takes to reach a client's server while the client is busy.
#[derive(Clone)]
pub struct Backend {
    config: Arc<Config>,
    /// Which of the configured hosts answered.
    host: usize,
    process_id: i32,
    cancel_key: i32,
}

/// The state of the session, as the server last reported it.
#[derive(Clone, Copy, PartialEq)]
pub enum Transaction {
    None,
    Open,
    Failed,
}

/// One part of the answer to a statement.
pub enum Reply {
    Columns(Vec<Column>),
    Row(Row),
    CopyData(Bytes),
    Notice(String),
    /// The command's tag, such as `INSERT 0 1`.
    Complete(String),
}

pub struct Column {
    pub name: String,
    pub data_type: Type,
}

pub struct Row(DataRowBody);

#[derive(Debug)]
pub struct ServerError {
    pub sqlstate: String,
    pub message: String,
    pub hint: Option<String>,
    /// In the statement, counted in characters from 1.
    pub position: Option<usize>,
}

impl Client {
    pub fn backend(&self) -> Backend {
        self.backend.clone()
    }

    pub fn transaction(&self) -> Transaction {
        self.transaction
    }

    /// Whether the server has closed the connection. To be asked only between statements.
    pub fn is_lost(&mut self) -> bool {
        while !self.is_lost && self.receive().now_or_never().is_some() {}
        self.is_lost
    }

    /// Cancels the running statement. If the server does not take the request, the connection counts as lost from now on.
    pub async fn cancel(&mut self) -> Result<()> {
        let cancelled = async { tokio::time::timeout(CANCEL_TIMEOUT, self.backend.cancel()).await? }.await;
        if cancelled.is_err() {
            self.stream = Box::new(tokio::io::empty());
            self.is_lost = true;
        }
        cancelled.context("cannot reach the server to cancel the statement")
    }

    /// For a connection that was lost while its transaction was being ended.
    pub fn forget_transaction(&mut self) {
        self.transaction = Transaction::None;
    }

    /// Starts a statement. Its replies must be read to their end before the next.
    pub async fn send(&mut self, sql: &str) -> Result<()> {
        let mut message = BytesMut::new();
        frontend::query(sql, &mut message).context("a statement cannot hold a zero byte")?;
        self.write(&message).await
    }

    /// `None` once the statement has succeeded. Dropping this future loses nothing.
    pub async fn next(&mut self) -> Result<Option<Reply>> {
        loop {
            let reply = match self.receive().await? {
                Message::DataRow(row) => Reply::Row(Row::checked(row)?),
                Message::RowDescription(description) => {
                    let columns = description.fields().map(|field| {
                        let data_type = Type::from_oid(field.type_oid()).unwrap_or(Type::TEXT);
                        Ok(Column { name: field.name().to_owned(), data_type })
                    });
                    Reply::Columns(columns.collect()?)
                }
                Message::CopyData(data) => Reply::CopyData(data.into_bytes()),
                Message::NoticeResponse(notice) => {
                    Reply::Notice(ServerError::parse(notice.fields())?.message)
                }
                Message::CommandComplete(command) => Reply::Complete(command.tag()?.to_owned()),
                Message::CopyInResponse(_) => {
                    let mut refusal = BytesMut::new();
                    frontend::copy_fail(
                        "this shell sends no rows: use psql or `crossdock load`",
                        &mut refusal,
                    )?;
                    self.write(&refusal).await?;
                    continue;
                }
                Message::ReadyForQuery(ready) => {
                    self.transaction = match ready.status() {
                        b'I' => Transaction::None,
                        b'T' => Transaction::Open,
                        _ => Transaction::Failed,
                    };
                    return self.error.take().map_or(Ok(None), |error| Err(error.into()));
                }
                _ => continue,
            };
            return Ok(Some(reply));
        }
    }

    /// Succeeds only if the end-of-result record came.
    pub async fn rows(&mut self, sql: &str) -> Result<Vec<Row>> {
        self.send(sql).await?;
        let mut rows = Vec::new();
        while let Some(reply) = self.next().await? {
            if let Reply::Row(row) = reply {
                rows.push(row);
            }
        }
        Ok(rows)
    }

    /// How many workers can take tasks.
    pub async fn active_workers(&mut self) -> Result<usize> {
        let rows = self.rows("SELECT count(*) FROM system.workers WHERE state = 'active'").await?;
        rows.first().context("the count of workers is missing")?.parse(0)
    }

    /// The next message that is not an error. If the server closes the connection, its last error says why.
    async fn receive(&mut self) -> Result<Message> {
        loop {
            match Message::parse(&mut self.unread)? {
                Some(Message::ErrorResponse(error)) => self.error = Some(ServerError::parse(error.fields())?),
                Some(message) => return Ok(message),
                None => {
                    self.unread.reserve(READ_BYTES);
                    if !matches!(self.stream.read_buf(&mut self.unread).await, Ok(1..)) {
                        self.is_lost = true;
                        return self
                            .error
                            .take()
                            .map_or_else(|| bail!(CONNECTION_LOST), |error| Err(error.into()));
                    }
                }
            }
        }
    }

    async fn write(&mut self, message: &[u8]) -> Result<()> {
        let written = async {
            self.stream.write_all(message).await?;
            self.stream.flush().await
        };
        written.await.inspect_err(|_| self.is_lost = true).context(CONNECTION_LOST)
    }
}

impl Backend {
    /// Another connection like this one.
    pub async fn reconnect(&self) -> Result<Client> {
        Client::connect(Config::clone(&self.config)).await
    }

    /// Shows the server fresh tokens of a person who has signed in at a provider, so that their roles last.
    pub async fn keep_signed_in(self) {
        while let Some(interval) = sign_in::renewal_interval().await {
            tokio::time::sleep(interval).await;
            // If these go on failing, the server ends the session, and says why.
            self.reconnect().await.ok();
        }
    }

    /// Later connections also have these settings, which are given as in libpq's `options`.
    pub fn with_options(mut self, options: &str) -> Self {
        let options = format!("{} {options}", self.config.get_options().unwrap_or_default());
        Arc::make_mut(&mut self.config).options(options.trim_start());
        self
    }

    pub async fn reconnect_as(&self, user: &str, password: &str) -> Result<Client> {
        let mut config = Config::clone(&self.config);
        config.user(user).password(password);
        Client::connect(config).await
    }

    /// Returns once the server has acted on the request, so that it cannot hit a later statement.
    async fn cancel(&self) -> Result<()> {
        let (mut stream, _) = login::open(&self.config, self.host).await?;
        let mut request = BytesMut::new();
        frontend::cancel_request(self.process_id, self.cancel_key, &mut request);
        stream.write_all(&request).await?;
        stream.flush().await?;
        // The only answer is that the connection closes, and it does not matter how.
        let _ = stream.read_u8().await;
        Ok(())
    }

    /// Shows a progress bar, after a while and until this is dropped, for the query that the client is running.
    pub async fn show_progress<Never>(&self, label: &'static str) -> Never {
        // Progress is a nicety: if it cannot be had, the query goes on without it.
        let _ = self.watch(label).await;
        std::future::pending().await
    }

    async fn watch(&self, label: &'static str) -> Result<()> {
        const STEPS: f64 = 1000.0;
        if !console::Term::stderr().is_term() {
            return Ok(());
        }
        tokio::time::sleep(PROGRESS_INTERVAL).await;
        let status = format!(
            "SELECT progress, state, committed_tasks, tasks FROM system.queries \
             WHERE state IN ('planning', 'queued', 'running') \
             AND query_id IN (SELECT query_id FROM pg_stat_activity WHERE pid = {})",
            self.process_id
        );
        let mut watcher = self.reconnect().await?;
        let bar = progress::bar(label, STEPS as u64);
        loop {
            if let Some(row) = watcher.rows(&status).await?.first() {
                let (state, done, tasks): (String, u64, u64) = (row.parse(1)?, row.parse(2)?, row.parse(3)?);
                bar.set_message(format!("{state}, {done} of {tasks} tasks"));
                bar.set_position((row.parse::<f64>(0)? * STEPS) as u64);
            }
            // Each look enters the query history, which a long query must not flush.
            tokio::time::sleep(PROGRESS_INTERVAL.max(bar.elapsed() / 20)).await;
        }
    }
}

impl Row {
    fn checked(row: DataRowBody) -> Result<Self> {
        let mut ranges = row.ranges();
        while let Some(range) = ranges.next()? {
            str::from_utf8(&row.buffer()[range.unwrap_or_default()]).context("a value is not UTF-8")?;
        }
        Ok(Self(row))
    }

    /// `None` is a null.
    pub fn values(&self) -> impl Iterator<Item = Option<&str>> {
        let ranges = self.0.ranges().iterator().map_while(Result::ok);
        ranges.map(|range| str::from_utf8(&self.0.buffer()[range?]).ok())
    }

    pub fn parse<T: std::str::FromStr>(&self, column: usize) -> Result<T> {
        let value = self.values().nth(column).flatten().and_then(|text| text.parse().ok());
        value.with_context(|| format!("column {} of the answer has an unexpected value", column + 1))
    }
}

impl ServerError {
    pub const CANCELLED: &str = "57014";
    pub const WRONG_PASSWORD: &str = "28P01";

    /// Whether `error` is the server's, and has that SQLSTATE.
    pub fn is(error: &anyhow::Error, sqlstate: &str) -> bool {
        error.downcast_ref::<Self>().is_some_and(|error| error.sqlstate == sqlstate)
    }

    fn parse(mut fields: ErrorFields) -> Result<Self> {
        let mut error = Self { sqlstate: String::new(), message: String::new(), hint: None, position: None };
        while let Some(field) = fields.next()? {
            let value = String::from_utf8_lossy(field.value_bytes()).into_owned();
            match field.type_() {
                b'C' => error.sqlstate = value,
                b'M' => error.message = value,
                b'H' => error.hint = Some(value),
                b'P' => error.position = value.parse().ok(),
                _ => {}
            }
        }
        Ok(error)
    }
}

impl std::fmt::Display for ServerError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} [{}]", self.message, self.sqlstate)
    }
}

impl std::error::Error for ServerError {}
