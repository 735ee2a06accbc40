//! The HTTP client under `object_store`: it notices a dead path quickly and keeps errors typed.
//!
//! A timer on the request cannot tell lost packets from a busy or paused store, but the kernel can:
//! a live machine acknowledges data and keep-alives whatever its processes do. So the short limit
//! is TCP's, and the request's own is generous.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use crossdock_protocol::{Error, ErrorKind, Result, Secret};
use http::{HeaderValue, Method, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use tokio_rustls::rustls;

use crate::clock::{self, Reading};
use crate::hedge::Hedger;
use crate::identity::Identity;
use crate::odd_keys::{MarksOddKeys, marked_listing};
use crate::paced_client::PacedClient;
use crate::watch::Contact;
use crate::wire::{
    ADDRESS_HEADER, DAMAGED_CODE, IDENTITY_HEADER, UNREADABLE_CODE, unproven, wrong_credentials,
    wrong_identity,
};

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long sent data or a keep-alive may go unacknowledged.
pub(crate) const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(3);
pub(crate) const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a store whose machine is alive may say nothing.
pub(crate) const SILENCE_LIMIT: Duration = Duration::from_secs(60);
/// Less than our stores allow, so that a connection is not reused just as they close it.
pub(crate) const IDLE_LIMIT: Duration = Duration::from_secs(10);
pub(crate) const MAX_IDLE_CONNECTIONS: usize = 32;
pub(crate) const COPY_SOURCE_HEADER: &str = "x-amz-copy-source";
pub(crate) const COPY_RESULT: &str = "CopyObjectResult";

#[derive(Clone, Debug)]
pub(crate) struct Transport {
    client: reqwest::Client,
    identity: Identity,
    contact: Arc<Contact>,
    /// Only another party's service has one. Ours are late only when they are busy, and a second request would not help.
    hedger: Option<Arc<Hedger>>,
    /// Only another party's service has one, since ours send large reads over [`crate::bulk`] connections.
    paced: Option<Arc<PacedClient>>,
}

impl Transport {
    /// For our own stores, which need neither a proxy nor the system's certificates.
    pub fn direct(secret: &Secret, identity: Identity, contact: Arc<Contact>) -> Result<Self> {
        let tls = Arc::unwrap_or_clone(crossdock_link::tls::client_config(secret));
        Self::new(
            reqwest::Client::builder().no_proxy().tls_backend_preconfigured(tls),
            identity,
            contact,
            None,
        )
    }

    pub fn public(contact: Arc<Contact>, hedger: Arc<Hedger>) -> Result<Self> {
        Self::new(reqwest::Client::builder(), Identity::default(), contact, Some(hedger))
    }

    fn new(
        builder: reqwest::ClientBuilder,
        identity: Identity,
        contact: Arc<Contact>,
        hedger: Option<Arc<Hedger>>,
    ) -> Result<Self> {
        let builder = builder
            .http1_only()
            .connect_timeout(CONNECT_TIMEOUT)
            .read_timeout(SILENCE_LIMIT)
            .pool_idle_timeout(IDLE_LIMIT)
            .pool_max_idle_per_host(MAX_IDLE_CONNECTIONS)
            .tcp_keepalive(KEEP_ALIVE_INTERVAL)
            .tcp_keepalive_interval(KEEP_ALIVE_INTERVAL);
        #[cfg(target_os = "linux")]
        let builder = builder.tcp_user_timeout(UNACKNOWLEDGED_LIMIT);
        let failed = |error| ErrorKind::Configuration.with(format!("cannot make an HTTP client: {error}"));
        let paced = hedger.is_some().then(|| Arc::new(PacedClient::new()));
        Ok(Self { client: builder.build().map_err(failed)?, identity, contact, hedger, paced })
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        match &self.hedger {
            Some(hedger) if matches!(*request.method(), Method::GET | Method::HEAD) => {
                let urgency = request.extensions().get().copied().unwrap_or_default();
                hedger.race(urgency, || self.send(request.clone())).await
            }
            _ => self.send(request).await,
        }
    }
}

impl Transport {
    async fn send_by_either_client(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(paced) = &self.paced
            && let Some(response) = paced.send(&request).await?
        {
            return Ok(response);
        }
        self.client.call(request).await
    }

    /// Returns when the head of the answer has come, unless that is an error.
    async fn send(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_ours = self.hedger.is_none();
        if let Some(identity) = self.identity.get() {
            request.headers_mut().insert(IDENTITY_HEADER, HeaderValue::from(identity));
        }
        let expected = expected_result(&request);
        let marks_keys = request.extensions().get::<MarksOddKeys>().is_some();
        let response = self.send_by_either_client(request).await.map_err(|error| {
            match is_ours && has_wrong_key(&error) {
                true => HttpError::new(HttpErrorKind::Unknown, unproven(self.identity.get().is_some())),
                false => error,
            }
        })?;
        let identity =
            response.headers().get(IDENTITY_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
        if let Some(identity) = identity {
            self.identity.check(identity).map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        }
        if let Some(address) = response.headers().get(ADDRESS_HEADER).and_then(|value| value.to_str().ok()) {
            self.identity
                .check_own_address(address)
                .map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        }
        let reading = Reading::of_answer(response.headers());
        if let Some(reading) = reading.filter(|_| self.contact.tells_time.load(Relaxed)) {
            clock::note_answer(reading);
        }
        let status = response.status();
        if !status.is_client_error() && !status.is_server_error() {
            self.contact.hear();
            return match expected {
                Some(result) if status.is_success() => checked(response, result, marks_keys).await,
                _ => Ok(response),
            };
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        let Some(mut error) = refusal(status, &String::from_utf8_lossy(&body), is_ours) else {
            self.contact.hear();
            return Ok(HttpResponse::from_parts(head, body.into()));
        };
        // A gateway may say this after it has passed a copy on, and throttling must prove that no copy was made.
        if expected == Some(COPY_RESULT) && status == StatusCode::SERVICE_UNAVAILABLE && body.is_empty() {
            error.kind = ErrorKind::StoreUnavailable;
        }
        if error.kind == ErrorKind::Overloaded {
            self.contact.hear();
            self.hedger.iter().for_each(|hedger| hedger.hold_back());
        }
        Err(HttpError::new(HttpErrorKind::Unknown, error))
    }
}

/// The XML element that says that a request has succeeded, if its status does not. S3 sends the status 200 as soon as
/// it begins a long operation, and may follow that with an error or with nothing.
fn expected_result(request: &HttpRequest) -> Option<&'static str> {
    let query = request.uri().query().unwrap_or_default();
    let has = |name: &str| query.split('&').any(|pair| pair.split('=').next() == Some(name));
    match *request.method() {
        Method::GET if has("list-type") => Some("ListBucketResult"),
        Method::PUT if request.headers().contains_key(COPY_SOURCE_HEADER) => Some(COPY_RESULT),
        // Some services end this element's name in `Response`.
        Method::POST if has("uploadId") => Some("CompleteMultipartUploadRes"),
        Method::POST if has("delete") => Some("DeleteResult"),
        _ => None,
    }
}

/// `object_store` takes any answer for a finished copy, any XML for a listing or a deletion, and any listing without a
/// continuation token for the last.
async fn checked(response: HttpResponse, result: &str, marks_keys: bool) -> Result<HttpResponse, HttpError> {
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    let text = String::from_utf8_lossy(&body);
    let is_truncated =
        element(&text, "IsTruncated").is_some_and(|flag| flag.trim().eq_ignore_ascii_case("true"));
    let is_empty_copy = result == COPY_RESULT && !text.contains("ETag");
    let error = if is_empty_copy || !ends_with_element(&text, result) {
        let is_throttled = element(&text, "Code") == Some("SlowDown");
        let kind = if is_throttled { ErrorKind::Overloaded } else { ErrorKind::StoreUnavailable };
        kind.with(element(&text, "Message").unwrap_or("its answer ended without a result"))
    } else if is_truncated && element(&text, "NextContinuationToken").is_none_or(str::is_empty) {
        ErrorKind::Unsupported.with("it gives only the start of a listing, since it lacks ListObjectsV2")
    } else if marks_keys {
        return Ok(HttpResponse::from_parts(head, marked_listing(&text).into()));
    } else {
        return Ok(HttpResponse::from_parts(head, body.into()));
    };
    Err(HttpError::new(HttpErrorKind::Unknown, error))
}

/// Whether the last tag closes an element of that name. An answer that was cut short has another.
fn ends_with_element(xml: &str, name: &str) -> bool {
    let Some((_, tag)) = xml.trim_end().strip_suffix('>').and_then(|xml| xml.rsplit_once('<')) else {
        return false;
    };
    tag.strip_prefix('/').or(tag.strip_suffix('/')).is_some_and(|closed| closed.contains(name))
}

/// The text of the first XML element of that name.
fn element<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    Some(xml.split_once(&format!("<{name}>"))?.1.split_once('<')?.0)
}

fn has_wrong_key(error: &(dyn std::error::Error + 'static)) -> bool {
    // An I/O error's `source` skips the error that it wraps.
    let cause = match error.downcast_ref::<std::io::Error>() {
        Some(wrapper) => wrapper.get_ref().map(|inner| inner as _),
        None => error.source(),
    };
    matches!(error.downcast_ref(), Some(rustls::Error::InvalidCertificate(_)))
        || cause.is_some_and(has_wrong_key)
}

/// `None` for the answers that `object_store` has a type for: no such object, and a failed condition.
fn refusal(status: StatusCode, body: &str, is_ours: bool) -> Option<Error> {
    let code = element(body, "Code").unwrap_or_default();
    let detail = element(body, "Message").or(element(body, "Code")).unwrap_or(status.as_str());
    Some(match status {
        // So says a proxy that has lost its route. It would otherwise pass for proof that the object is gone.
        StatusCode::NOT_FOUND if code.is_empty() && !body.is_empty() => {
            ErrorKind::Configuration.with("something that does not speak S3 answered 404")
        }
        StatusCode::NOT_FOUND if !matches!(code, "NoSuchBucket" | "ContainerNotFound") => return None,
        StatusCode::PRECONDITION_FAILED => return None,
        StatusCode::GONE if is_ours => wrong_identity(),
        _ if is_ours && code == DAMAGED_CODE => ErrorKind::Corrupt.with(detail),
        _ if is_ours && code == UNREADABLE_CODE => ErrorKind::Io.with(detail),
        StatusCode::INSUFFICIENT_STORAGE => ErrorKind::DiskFull.with(detail),
        StatusCode::RANGE_NOT_SATISFIABLE => ErrorKind::Corrupt.with("the object is shorter than expected"),
        // Nothing is wrong with the settings. Other nodes can do this one's work until its clock is put right.
        _ if code == "RequestTimeTooSkewed" => ErrorKind::StoreUnavailable
            .with("this machine's clock is more than 15 minutes from the service's"),
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN if is_ours => wrong_credentials(detail),
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => wrong_credentials(detail)
            .with_hint("Check the keys for this bucket, and what their policy allows."),
        StatusCode::TOO_MANY_REQUESTS => ErrorKind::Overloaded.with(detail),
        // A load balancer with nothing behind it also says 503, but not in S3's XML. The answer to a HEAD has no body.
        StatusCode::SERVICE_UNAVAILABLE if !code.is_empty() || body.is_empty() => {
            ErrorKind::Overloaded.with(detail)
        }
        StatusCode::REQUEST_TIMEOUT | StatusCode::CONFLICT => ErrorKind::StoreUnavailable.with(detail),
        StatusCode::NOT_IMPLEMENTED if code == "NotImplemented" => ErrorKind::Configuration.with(detail),
        _ if status.is_server_error() || matches!(code, "RequestTimeout" | "IncompleteBody") => {
            ErrorKind::StoreUnavailable.with(detail)
        }
        _ if code == "InvalidPart" => ErrorKind::Corrupt.with(detail),
        _ => ErrorKind::Configuration.with(detail),
    })
}
