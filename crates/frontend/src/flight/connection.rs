//! One gRPC connection, and an end of it that loses no answer.

use std::time::Duration;

use axum::Router;
use crossdock_protocol::Result;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::service::TowerToHyperService;
use tokio::time::timeout;

use crate::sockets::Rationed;

/// How long a client that has been sent everything, and told to leave, may take to close its connection.
const CLOSING_PATIENCE: Duration = Duration::from_secs(5);

/// Once `closing` has resolved, the calls that are open are the last.
pub async fn serve(
    mut socket: Rationed,
    router: Router,
    most_calls: u32,
    closing: impl Future,
) -> Result<()> {
    let mut connection = Box::pin(
        hyper::server::conn::http2::Builder::new(TokioExecutor::new())
            .max_concurrent_streams(most_calls)
            .serve_connection(TokioIo::new(&mut socket), TowerToHyperService::new(router)),
    );
    tokio::select! {
        ended = connection.as_mut() => return Ok(ended.map_err(std::io::Error::other)?),
        _ = closing => connection.as_mut().graceful_shutdown(),
    }
    connection.await.map_err(std::io::Error::other)?;
    // The end of a result may still be in the kernel's buffer. If we closed now, the client's next window update
    // would reset the connection, and that end would be lost.
    _ = timeout(CLOSING_PATIENCE, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await;
    Ok(())
}
