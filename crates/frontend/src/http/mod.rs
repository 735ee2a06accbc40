//! The HTTP port. A handler that takes [`LoggedIn`] is closed to strangers. Those that do not, the
//! health checks and the console's own files, say nothing of the cluster's data or queries.

mod console;
mod error;
mod iceberg;
mod load;
mod login;
mod metrics;
mod sql;
mod status;

use std::net::IpAddr;
use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderValue, Request, StatusCode, header};
use axum::middleware::{Next, from_fn, from_fn_with_state, map_response, map_response_with_state};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Router};
use crossdock_coordinator::WorkerState;
use crossdock_protocol::Result;
use crossdock_session::Database;
use crossdock_storage::wire::MAX_HEADER_BYTES;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

pub(crate) use self::error::HttpError;
use self::login::Peer;
pub(crate) use self::login::{LoggedIn, authenticate, bearer_token};
use crate::Handover;
use crate::handover::Gate;
use crate::sockets::{Socket, Tls, serve_each, too_late_to_log_in};

const HEADER_TIMEOUT: Duration = Duration::from_secs(30);

/// How the requests begin that are served during a drain: those by which the console watches and cancels queries, those
/// of loads that are open, and the checks without which a load balancer would bring none of them here.
const URGENT_REQUESTS: [&str; 11] = [
    "GET /health",
    "GET /ready",
    "GET / ",
    "GET /console/",
    "GET /api/queries",
    "GET /api/workers",
    "GET /api/load ",
    "POST /api/login",
    "POST /api/queries/",
    "POST /api/loads/",
    "PUT /api/loads/",
];

/// Only our own files may run, nothing may frame them, and no string can ever become markup.
const CONTENT_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

fn router(database: Database, has_tls: bool) -> Router {
    let from_the_catalog = Router::new()
        .merge(load::routes())
        .merge(iceberg::routes(&database, has_tls))
        .route("/api/tables", get(status::tables))
        .route_layer(from_fn_with_state(database.clone(), confirm_epoch));
    // The others show the cluster's state, or go through a session, which confirms for itself.
    from_the_catalog
        .merge(console::files())
        .route("/health", get(async || "ok\n"))
        .route("/ready", get(ready))
        .route("/metrics", get(metrics::render))
        .route("/api/login", post(login::issue_token))
        .route("/api/queries", get(status::queries))
        .route("/api/queries/{id}", get(status::query))
        .route("/api/queries/{id}/cancel", post(status::cancel))
        .route("/api/sql", post(sql::run))
        .route("/api/load", get(status::load))
        .route("/api/workers", get(status::workers))
        .layer(map_response_with_state(database.clone(), error::diagnose))
        .layer(from_fn(login::settle_answer))
        .layer(map_response(harden))
        .with_state(database)
}

/// Serves until dropped, which closes every connection.
pub async fn serve(listener: TcpListener, database: Database, tls: Option<Tls>, handover: &Handover) {
    let (gate, has_tls) = (handover.http.clone(), tls.is_some());
    let router = router(database, has_tls)
        .layer(Extension(gate.under_way.clone()))
        .layer(map_response_with_state(gate.clone(), close_if_draining));
    let attend = move |socket, peer, is_late| {
        let (router, gate) = (router.clone(), gate.clone());
        async move {
            match is_late {
                true => attend_latecomer(socket, peer, router, &gate, has_tls).await,
                false => attend(socket, peer, router, gate.closing).await,
            }
        }
    };
    serve_each(listener, tls, b"http/1.1", &handover.http, attend).await;
}

async fn attend_latecomer(
    socket: Socket,
    peer: IpAddr,
    router: Router,
    gate: &Gate,
    has_tls: bool,
) -> Result<()> {
    let mut socket = BufReader::new(socket);
    if gate.is_lingering() {
        gate.forward(|gate| pass_on_after_the_handover(socket, gate, has_tls));
        return Ok(());
    }
    let start = tokio::select! {
        biased;
        () = gate.until_drained() => &[],
        start = socket.fill_buf() => start?,
    };
    if !URGENT_REQUESTS.iter().any(|request| start.starts_with(request.as_bytes())) {
        gate.pass_on(Box::new(socket), has_tls);
        return Ok(());
    }
    let closing = CancellationToken::new();
    closing.cancel();
    attend(Box::new(socket), peer, router, closing).await
}

async fn pass_on_after_the_handover(mut socket: BufReader<Socket>, gate: Gate, has_tls: bool) -> Result<()> {
    let start = tokio::select! {
        start = socket.fill_buf() => start?,
        error = too_late_to_log_in() => return Err(error),
    };
    // A load balancer must send nobody else here.
    if start.starts_with(b"GET /health") || start.starts_with(b"GET /ready") {
        return Ok(());
    }
    let _until_the_end = start.starts_with(b"POST /api/loads?").then(|| gate.linger());
    gate.join(Box::new(socket), has_tls).await
}

async fn attend(socket: Socket, peer: IpAddr, router: Router, closing: CancellationToken) -> Result<()> {
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(Peer(peer));
        TowerToHyperService::new(router.clone()).call(request)
    });
    // One that is let in during a drain gets a single answer.
    let is_late = closing.is_cancelled();
    let closing = if is_late { CancellationToken::new() } else { closing };
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_header_size(MAX_HEADER_BYTES)
        .keep_alive(!is_late)
        .serve_connection(TokioIo::new(socket), service);
    let mut connection = std::pin::pin!(connection);
    let ended = match closing.run_until_cancelled(connection.as_mut()).await {
        Some(ended) => ended,
        None => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    Ok(ended.map_err(std::io::Error::other)?)
}

/// A coordinator that has been replaced serves no name, right or file that it knew.
async fn confirm_epoch(
    State(database): State<Database>,
    request: axum::extract::Request,
    next: Next,
) -> Result<Response, HttpError> {
    database.coordinator().confirm_epoch().await?;
    Ok(next.run(request).await)
}

/// Otherwise a connection that was open could go on beginning new loads, and the drain would never end.
async fn close_if_draining(State(gate): State<Gate>, mut response: Response) -> Response {
    if gate.is_draining() {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

async fn ready(State(database): State<Database>) -> (StatusCode, &'static str) {
    let coordinator = database.coordinator();
    if !coordinator.workers().iter().any(|worker| worker.state == WorkerState::Active) {
        return (StatusCode::SERVICE_UNAVAILABLE, "no worker can take tasks\n");
    }
    if coordinator.catalog().is_waiting_for_witnesses() {
        return (
            StatusCode::SERVICE_UNAVAILABLE,
            "a store has restarted, and workers must confirm its disk\n",
        );
    }
    if coordinator.may_lack_copies().await {
        return (StatusCode::SERVICE_UNAVAILABLE, "a store is away, or must catch up\n");
    }
    (StatusCode::OK, "ready\n")
}

async fn harden(mut response: Response) -> Response {
    response.headers_mut().extend([
        (header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(CONTENT_POLICY)),
        (header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
        (header::CACHE_CONTROL, HeaderValue::from_static("no-store")),
    ]);
    response
}
