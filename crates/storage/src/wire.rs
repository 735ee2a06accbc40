//! What our own stores and their clients agree on, beyond S3.
//!
//! # Bulk connections
//!
//! S3 costs a signed request for every range, and an exchange reads millions of small ones. So the
//! store's port also speaks a protocol for just the two operations that move nearly all bytes.
//! It adds nothing that S3 cannot do, and other services are used without it.
//!
//! ```text
//! client: BULK_GREETING       store: Challenge
//! client: proof               store: Verdict
//! and then, any number of times, one of
//! client: Read                store: the bytes of every range, back to back, and a Verdict
//! client: Write, its bytes    store: Verdict
//! ```
//!
//! Each message is a 32-bit length and then postcard. The bytes of a transfer always have the
//! length that was asked for: after a failure they are zeros, and the verdict says why.

use std::io;
use std::ops::Range;
use std::os::fd::AsFd;

use aws_lc_rs::hmac;
use crossdock_protocol::{Error, ErrorKind, Secret};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The only bucket, and the only access key.
pub const BUCKET: &str = "crossdock";

/// The folder whose objects need not outlast their store's machine.
pub const SPOOL: &str = "spool";

/// In a response, the random number that the store chose when it first used its disk. In a request,
/// the one that the client saw first. A store answers `410 Gone` to a request that was meant for
/// another, so one that comes back empty is neither read nor written.
pub const IDENTITY_HEADER: &str = "x-crossdock-store";

/// The S3 secret key. It does not give away the secret that the nodes share.
pub fn secret_key(secret: &Secret) -> Secret {
    let key = hmac::Key::new(hmac::HMAC_SHA256, secret.reveal().as_bytes());
    Secret::new(&hex::encode(hmac::sign(&key, b"crossdock store credentials")))
}

/// No HTTP request begins with this byte. The rest is the protocol's version.
pub const BULK_GREETING: [u8; 8] = *b"\xc7bulk/1\n";

/// Inside TLS, a bulk connection is told from HTTP by naming this as its protocol.
pub const BULK_PROTOCOL: &[u8] = b"crossdock-bulk";

/// The most that one `Read` may ask for. That many paths of any length fit one message.
pub const MAX_READ_BYTES: u64 = 64 << 20;
pub const MAX_READ_RANGES: usize = 1000;
const MAX_MESSAGE_BYTES: usize = 2 << 20;

#[derive(Serialize, Deserialize)]
pub struct Challenge {
    /// As in [`IDENTITY_HEADER`]. Here it is for the client to compare.
    pub identity: u64,
    pub nonce: [u8; 16],
}

#[derive(Serialize, Deserialize)]
pub enum BulkRequest {
    Read(Vec<(String, Range<u64>)>),
    Write { path: String, bytes: u64 },
}

pub type Verdict = Result<(), Error>;

/// What a client signs a challenge's nonce with.
pub fn proof_key(secret: &Secret) -> hmac::Key {
    let key = hmac::Key::new(hmac::HMAC_SHA256, secret.reveal().as_bytes());
    hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&key, b"crossdock bulk connections").as_ref())
}

/// Asks for Linux's usual congestion control, on a socket that is yet to connect or accept. Where BBR
/// is the default, its pacing took a quarter of the kernel's time for moving our bytes, and gained
/// nothing between nodes so close (`journal/the-store.md`). A system that refuses keeps its own.
pub fn send_unpaced(socket: &impl AsFd) {
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(socket).set_tcp_congestion(b"cubic");
}

pub fn encode(message: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut bytes = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
    let length = bytes.len() as u32 - 4;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    Ok(bytes)
}

/// A buffer for the message that begins with `header`.
pub fn buffer_for(header: [u8; 4]) -> io::Result<Vec<u8>> {
    match u32::from_le_bytes(header) as usize {
        length @ ..=MAX_MESSAGE_BYTES => Ok(vec![0; length]),
        _ => Err(io::Error::other("the peer does not speak this version of the store's protocol")),
    }
}

pub fn decode<T: DeserializeOwned>(buffer: &[u8]) -> io::Result<T> {
    postcard::from_bytes(buffer).map_err(io::Error::other)
}

pub fn wrong_credentials(detail: &str) -> Error {
    ErrorKind::Configuration
        .with(format!("the credentials were refused: {detail}"))
        .with_hint("All nodes need the same CROSSDOCK_SECRET, and clocks within 15 minutes of each other.")
}

pub(crate) fn wrong_identity() -> Error {
    ErrorKind::Configuration
        .with("it has come back empty, or with another store's disk")
        .with_hint("Start that store again with its own --dir.")
}
