//! The HTTP port. A handler that takes [`LoggedIn`] is closed to strangers; only health checks do not.

mod error;
mod load;
mod login;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::routing::get;
use crossdock_protocol::Result;
use crossdock_session::Database;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

pub(crate) use self::error::HttpError;
pub(crate) use self::login::LoggedIn;
use crate::sockets::{Socket, Tls, accept};

const MAX_CONNECTIONS: usize = 2048;
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);

fn router(database: Database) -> Router {
    Router::new()
        .route("/health", get(async || "ok\n"))
        .route("/api/me", get(async |LoggedIn(user)| user.name.to_string()))
        .merge(load::routes())
        .with_state(database)
}

/// Serves until dropped, which closes every connection.
pub async fn serve(listener: TcpListener, database: Database, tls: Option<Tls>) {
    let router = router(database);
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let mut connections = JoinSet::new();
    while let Ok(place) = places.clone().acquire_owned().await {
        let (socket, peer) = accept(&listener).await;
        while connections.try_join_next().is_some() {}
        let (router, tls) = (router.clone(), tls.clone());
        connections.spawn(async move {
            if let Err(error) = attend(Box::new(socket), router, tls).await {
                tracing::debug!(%peer, %error, "an HTTP connection ended");
            }
            drop(place);
        });
    }
}

async fn attend(mut socket: Socket, router: Router, tls: Option<Tls>) -> Result<()> {
    if let Some(tls) = tls {
        socket = tls.encrypt(socket, b"http/1.1").await?;
    }
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .serve_connection(TokioIo::new(socket), TowerToHyperService::new(router));
    Ok(connection.await.map_err(std::io::Error::other)?)
}
