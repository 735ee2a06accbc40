//! What a client may ask for with headers. Both are off unless asked for, because Flight SQL's JDBC driver cannot read
//! compressed batches, and takes endpoints in whatever order they answer.

use arrow_ipc::CompressionType;
use axum::http::{HeaderMap, Uri};
use crossdock_protocol::{Error, ErrorKind, Result};

const COMPRESSION_HEADER: &str = "crossdock-compression";
const CONNECTIONS_HEADER: &str = "crossdock-connections";
/// ADBC keeps 20 connections open, and closes the oldest even in the middle of a result.
const MAX_CONNECTIONS: usize = 16;

#[derive(Clone, Default)]
pub struct Options {
    pub compression: Option<CompressionType>,
    /// One location for each connection that a result is to be spread over. Empty for a plain single stream.
    pub locations: Vec<String>,
}

impl Options {
    pub fn of(uri: &Uri, headers: &HeaderMap) -> Result<Self> {
        let header = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
        let compression = match header(COMPRESSION_HEADER) {
            None | Some("none") => None,
            Some("zstd") => Some(CompressionType::ZSTD),
            Some("lz4") => Some(CompressionType::LZ4_FRAME),
            Some(_) => return Err(invalid(COMPRESSION_HEADER, "zstd, lz4 or none")),
        };
        let locations = match header(CONNECTIONS_HEADER).map(str::parse) {
            None | Some(Ok(1)) => Vec::new(),
            Some(Ok(count @ 2..=MAX_CONNECTIONS)) => locations(uri, count)?,
            Some(_) => return Err(invalid(CONNECTIONS_HEADER, &format!("from 1 to {MAX_CONNECTIONS}"))),
        };
        Ok(Self { compression, locations })
    }
}

/// Each is the address that the client itself used, which also holds behind a proxy. A driver opens one connection
/// for each distinct location, so they differ in a parameter that means nothing.
fn locations(uri: &Uri, count: usize) -> Result<Vec<String>> {
    let authority = uri.authority().ok_or_else(|| ErrorKind::Protocol.with("the request names no server"))?;
    let scheme = if uri.scheme_str() == Some("https") { "grpc+tls" } else { "grpc+tcp" };
    Ok((0..count).map(|number| format!("{scheme}://{authority}?connection={number}")).collect())
}

fn invalid(header: &str, expected: &str) -> Error {
    ErrorKind::InvalidArgument.with(format!("the header {header} must be {expected}"))
}
