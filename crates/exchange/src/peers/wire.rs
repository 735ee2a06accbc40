//! What workers say to each other. A connection carries one request at a time.
//!
//! ```text
//! Push    the request, then the bytes of its ranges    ->  one status
//! Fetch   the request                                  ->  a status for each part, then the bytes of those found
//! Ping    the request                                  ->  one status
//! ```
//!
//! A request is a 32-bit length and that many bytes of postcard. A status is one byte. A worker that
//! needs time before its statuses sends [`WAIT`] meanwhile.

use std::io;
use std::ops::Range;
use std::time::Duration;

use crossdock_protocol::SegmentId;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

/// A transfer that moves no byte for this long has failed. It allows for a few lost packets in a row.
pub(super) const STALL_LIMIT: Duration = Duration::from_millis(2500);

const MAX_REQUEST_BYTES: usize = 1 << 20;

pub(super) const DONE: u8 = 1;
/// The worker lacks the part, or has no room for it.
pub(super) const DECLINED: u8 = 2;
/// The worker was asked to restore the part's segment, and the store lacks it.
pub(super) const NOT_IN_STORE: u8 = 3;
pub(super) const WAIT: u8 = 4;

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    Push { segment: SegmentId, ranges: Vec<Range<u32>> },
    Fetch(Vec<Part>),
    Ping,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) segment: SegmentId,
    pub(crate) range: Range<u32>,
    /// The size of the segment, if the worker should get it from the store rather than decline.
    pub(crate) restore_bytes: Option<u32>,
}

impl Request {
    pub(super) fn encode(&self) -> io::Result<Vec<u8>> {
        let mut bytes = postcard::to_extend(self, vec![0; size_of::<u32>()]).map_err(io::Error::other)?;
        let length = (bytes.len() - size_of::<u32>()) as u32;
        bytes[..size_of::<u32>()].copy_from_slice(&length.to_be_bytes());
        Ok(bytes)
    }

    /// Waits for as long as the connection is idle.
    pub(super) async fn receive(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let length = stream.read_u32().await? as usize;
        if length > MAX_REQUEST_BYTES {
            return Err(io::Error::other("the request is too long"));
        }
        let mut bytes = vec![0; length];
        unless_stalled(stream.read_exact(&mut bytes)).await?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }
}

pub(super) async fn unless_stalled<T>(step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(STALL_LIMIT, step).await.map_err(|_| io::ErrorKind::TimedOut)?
}
