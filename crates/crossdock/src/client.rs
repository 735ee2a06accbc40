//! The PostgreSQL client behind the shell, the demo and the benchmarks. It has no special access.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result};
use crossdock_resources::{AbortOnDropHandle, spawn};
use futures::future::BoxFuture;
use rustls_platform_verifier::BuilderVerifierExt;
use tokio_postgres::config::Host;
use tokio_postgres::types::Type;
use tokio_postgres::{Config, SimpleQueryMessage, SimpleQueryRow};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs};

use crate::{progress, settings};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A coordinator whose machine loses power closes nothing, and by default we would ask after two hours.
const KEEPALIVE: Duration = Duration::from_secs(10);

/// A query that ends sooner than this never costs a second connection.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

/// Fills in what `url` leaves out.
pub fn config_for(url: &str) -> Result<Config> {
    let mut config: Config =
        url.parse().context("--url must be like postgresql://admin@10.0.0.1:5432/crossdock")?;
    config.user(config.get_user().unwrap_or("admin").to_owned());
    config.dbname(config.get_dbname().unwrap_or("crossdock").to_owned());
    if config.get_password().is_none() {
        config.password(settings::required_password()?.reveal());
    }
    Ok(config)
}

pub struct Client {
    pub postgres: tokio_postgres::Client,
    config: Config,
    _connection: AbortOnDropHandle<Result<(), tokio_postgres::Error>>,
}

impl Client {
    pub fn connect(mut config: Config) -> BoxFuture<'static, Result<Self>> {
        Box::pin(async move {
            config.application_name("crossdock").connect_timeout(CONNECT_TIMEOUT);
            config.keepalives_idle(KEEPALIVE).keepalives_interval(KEEPALIVE).keepalives_retries(3);
            let (postgres, connection) =
                config.connect(tls()).await.map_err(|error| cannot_connect(&config, error))?;
            Ok(Self { postgres, config, _connection: spawn(connection) })
        })
    }

    /// Another connection like this one.
    pub async fn reconnect(&self) -> Result<Self> {
        Self::connect(self.config.clone()).await
    }

    pub async fn reconnect_as(&self, user: &str, password: &str) -> Result<Self> {
        let mut config = self.config.clone();
        config.user(user).password(password);
        Self::connect(config).await
    }

    /// Succeeds only if the end-of-result record came.
    pub async fn rows(&self, sql: &str) -> Result<Vec<SimpleQueryRow>> {
        let messages = self.postgres.simple_query(sql).await?.into_iter();
        let rows = messages.filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some(row),
            _ => None,
        });
        Ok(rows.collect())
    }

    /// How many workers can take tasks.
    pub async fn active_workers(&self) -> Result<usize> {
        const COUNT: &str = "SELECT count(*) FROM system.workers WHERE state = 'active'";
        let rows = self.rows(COUNT).await?;
        let count = rows.first().and_then(|row| row.get(0)?.parse().ok());
        count.with_context(|| format!("unexpected answer to {COUNT}"))
    }

    pub async fn cancel(&self) -> Result<()> {
        Ok(self.postgres.cancel_token().cancel_query(tls()).await?)
    }

    /// Awaits `running`, which is this client running `sql`, with a progress bar if it takes a while.
    pub async fn with_progress<T>(
        &self,
        label: &'static str,
        sql: &str,
        running: impl Future<Output = T>,
    ) -> T {
        tokio::select! {
            outcome = running => outcome,
            // Progress is a nicety: if it cannot be had, the query goes on without it.
            never = async { self.show_progress(label, sql).await.ok(); std::future::pending().await } => never,
        }
    }

    async fn show_progress(&self, label: &'static str, sql: &str) -> Result<()> {
        const STEPS: f64 = 1000.0;
        const STATUS: &str = "SELECT progress, state, committed_tasks, tasks FROM system.queries \
            WHERE state IN ('planning', 'queued', 'running') AND strpos($1, sql) > 0 AND user_name = current_user \
            ORDER BY submitted_at DESC LIMIT 1";
        if !console::Term::stderr().is_term() {
            return Ok(());
        }
        tokio::time::sleep(PROGRESS_INTERVAL).await;
        let watcher = self.reconnect().await?;
        let bar = progress::bar(label, STEPS as u64);
        loop {
            if let Some(row) = watcher.postgres.query_typed_opt(STATUS, &[(&sql, Type::TEXT)]).await? {
                let (state, done, tasks): (&str, i64, i64) =
                    (row.try_get(1)?, row.try_get(2)?, row.try_get(3)?);
                bar.set_message(format!("{state}, {done} of {tasks} tasks"));
                bar.set_position((row.try_get::<_, f64>(0)? * STEPS) as u64);
            }
            // Each look enters the query history, which a long query must not flush.
            tokio::time::sleep(PROGRESS_INTERVAL.max(bar.elapsed() / 20)).await;
        }
    }
}

fn cannot_connect(config: &Config, error: tokio_postgres::Error) -> anyhow::Error {
    let cause = error.as_db_error().map(|refusal| anyhow::Error::msg(refusal.message().to_owned()));
    let Some(Host::Tcp(host)) = config.get_hosts().first() else { return error.into() };
    let port = config.get_ports().first().unwrap_or(&5432);
    cause.unwrap_or_else(|| error.into()).context(format!("cannot connect to {host}:{port}"))
}

/// Used whenever the server offers it. The server is checked against the system's authorities, or
/// those in `SSL_CERT_FILE`; a machine with none can still reach a server without TLS.
fn tls() -> MakeRustlsConnect {
    static CONFIG: LazyLock<MakeRustlsConnect> = LazyLock::new(|| {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let builder = builder.expect("the provider speaks the default versions");
        let trust_nobody = |_| builder.clone().with_root_certificates(RootCertStore::empty());
        let builder = builder.clone().with_platform_verifier().unwrap_or_else(trust_nobody);
        MakeRustlsConnect::new(builder.with_no_client_auth())
    });
    CONFIG.clone()
}
