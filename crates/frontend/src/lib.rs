//! The doors that clients come in by: the PostgreSQL wire protocol, Arrow Flight SQL and HTTP.
//!
//! Each finds out who is asking, opens a `crossdock_session::Session` for them, and translates.
//! What a statement means, and who may run it, is decided there and not here.

// A connection's future nests every layer down to a store's socket, and the compiler must prove it `Send`.
#![recursion_limit = "256"]

mod bodies;
mod flight;
mod handover;
mod http;
mod portable;
mod postgres;
mod presence;
mod relay;
mod sockets;
mod tunnel;

use std::net::{IpAddr, SocketAddr};

use crossdock_coordinator::Coordinator;
use crossdock_protocol::{Result, Secret};
use crossdock_session::Database;
pub use crossdock_session::{Directories, without_inserted_values, without_literals};
pub use flight::serve_parts;
use futures::future::BoxFuture;
pub use handover::Handover;
pub use sockets::Tls;

pub struct FrontendConfig {
    pub host: IpAddr,
    pub postgres_port: u16,
    pub http_port: u16,
    pub flight_port: u16,
    /// Needed, and used, only by a cluster's first coordinator.
    pub admin_password: Option<Secret>,
    /// With a certificate, every port requires TLS.
    pub tls: Option<Tls>,
    /// Coordinators that share one accept each other's tokens. Without it, tokens end with this process.
    pub token_secret: Option<Secret>,
    /// Whether other hosts may send passwords and tokens without TLS.
    pub allows_plain_passwords: bool,
    pub directories: Directories,
    /// How long the audit trail is kept.
    pub history_retention: std::time::Duration,
    /// How many PostgreSQL clients may be logged in at once.
    pub max_sessions: usize,
    pub handover: Handover,
    /// The cluster's.
    pub secret: Secret,
}

/// Serves until the handover closes its ports, or until it is dropped, which closes every connection and so cancels their queries.
///
/// Boxed, as at a few other doors between crates: an `async fn` is compiled again, with all that it
/// awaits, in each crate that awaits it.
pub fn serve(config: FrontendConfig, coordinator: Coordinator) -> BoxFuture<'static, Result<()>> {
    Box::pin(async move {
        let database = Database::open(
            coordinator,
            config.admin_password.as_ref(),
            config.token_secret.as_ref(),
            config.history_retention,
            config.directories,
        )
        .await?
        .taking_remote_passwords(config.tls.is_some() || config.allows_plain_passwords);
        *config.handover.audit.lock() = Some(database.audit().clone());
        let listen = |port| crossdock_link::listen(SocketAddr::new(config.host, port));
        let (postgres, http) = (listen(config.postgres_port).await?, listen(config.http_port).await?);
        let flight = listen(config.flight_port).await?;
        let FrontendConfig { host, postgres_port, http_port, flight_port, tls, handover, secret, .. } =
            config;
        tracing::info!(%host, postgres_port, http_port, flight_port, tls = tls.is_some(), "serving clients");
        tokio::join!(
            postgres::serve(postgres, database.clone(), tls.clone(), &handover.postgres, config.max_sessions),
            flight::serve(flight, flight_port, database.clone(), tls.clone(), &secret, &handover.flight),
            http::serve(http, database, tls, &handover),
        );
        Ok(())
    })
}
