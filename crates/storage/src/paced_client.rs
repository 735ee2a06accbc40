//! An HTTP client for large downloads, whose connections draw on the node's [budget](crossdock_link::pacing).
//!
//! `reqwest` does not give access to its sockets, so this uses the libraries beneath it. It sends only direct GETs.
//! Proxies and redirects are left to `reqwest`.

use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use bytes::Bytes;
use crossdock_link::pacing::Paced;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use http::Uri;
use http_body_util::{BodyExt, Empty};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::rustls::{self, ClientConfig};
use tower_service::Service;

use crate::transport::{
    CONNECT_TIMEOUT, IDLE_LIMIT, KEEP_ALIVE_INTERVAL, MAX_IDLE_CONNECTIONS, SILENCE_LIMIT,
    UNACKNOWLEDGED_LIMIT,
};

/// Marks a GET as one to pace. Its sender must give up on a body that stays silent, since this client does not.
#[derive(Clone)]
pub(crate) struct BulkDownload;

#[derive(Debug)]
pub(crate) struct PacedClient {
    proxies: Matcher,
    /// It is made on first use, since that reads the system's certificates. `None` if they cannot be read.
    client: OnceLock<Option<Client<HttpsConnector<Connector>, Empty<Bytes>>>>,
}

#[derive(Clone)]
struct Connector(HttpConnector);

impl PacedClient {
    pub fn new() -> Self {
        Self { proxies: Matcher::from_system(), client: OnceLock::new() }
    }

    /// `None` if the request is for the usual client.
    pub async fn send(&self, request: &HttpRequest) -> Result<Option<HttpResponse>, HttpError> {
        if request.extensions().get::<BulkDownload>().is_none()
            || self.proxies.intercept(request.uri()).is_some()
        {
            return Ok(None);
        }
        let Some(client) = self.client.get_or_init(|| new_client().ok()) else { return Ok(None) };
        let sending = client.request(request.clone().map(|_| Empty::new()));
        let response = timeout(SILENCE_LIMIT, sending)
            .await
            .map_err(|error| HttpError::new(HttpErrorKind::Timeout, error))?
            .map_err(|error| HttpError::new(HttpErrorKind::Request, error))?;
        if response.status().is_redirection() {
            return Ok(None);
        }
        let interrupted = |error| HttpError::new(HttpErrorKind::Interrupted, error);
        Ok(Some(response.map(|body| HttpResponseBody::new(body.map_err(interrupted)))))
    }
}

fn new_client() -> Result<Client<HttpsConnector<Connector>, Empty<Bytes>>, rustls::Error> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let tls = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_platform_verifier()?
        .with_no_client_auth();
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
    tcp.set_keepalive(Some(KEEP_ALIVE_INTERVAL));
    tcp.set_keepalive_interval(Some(KEEP_ALIVE_INTERVAL));
    tcp.set_tcp_user_timeout(Some(UNACKNOWLEDGED_LIMIT));
    Ok(Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_LIMIT)
        .pool_max_idle_per_host(MAX_IDLE_CONNECTIONS)
        .build(HttpsConnector::from((Connector(tcp), tls))))
}

impl Service<Uri> for Connector {
    type Response = TokioIo<Paced<TcpStream>>;
    type Error = <HttpConnector as Service<Uri>>::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        self.0
            .call(uri)
            .map_ok(|socket| TokioIo::new(Paced::new(socket.into_inner(), |socket| socket)))
            .boxed()
    }
}
