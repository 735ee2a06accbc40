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
//! client: a nonce, a seal     store: Admission
//! and then, any number of times, one of
//! client: Read, a seal        store: the bytes of every range, back to back, and a Verdict
//! client: Write, a seal, data store: Verdict
//! ```
//!
//! The first seal of each end proves the secret. The later ones keep whoever has passed those proofs
//! along from making requests of their own: see [`Sealer`].
//!
//! Each message is a 32-bit length and then postcard. The bytes of a transfer always have the
//! length that was asked for: after a failure they are zeros, and the verdict says why.

use std::io;
use std::ops::Range;

use aws_lc_rs::{constant_time, hmac};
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

/// In a response, the store's own `--host` and port, which no alias or proxy changes. Earlier versions sent none.
pub const ADDRESS_HEADER: &str = "x-crossdock-address";

/// The S3 error code for an object that fails the store's checksums. Its kind is `Corrupt`.
pub const DAMAGED_CODE: &str = "ObjectDamaged";
/// The same for one that the disk cannot read. Its kind is `Io`: it is neither gone nor known to be damaged.
pub const UNREADABLE_CODE: &str = "ObjectUnreadable";
/// The user metadata in which a `HEAD` gives [`crate::Storage::fingerprint`].
pub const FINGERPRINT_METADATA: &str = "crossdock-fingerprint";
/// Is present if [`crate::Fingerprint::is_late`].
pub const LATE_METADATA: &str = "crossdock-late";

/// The most that an HTTP port takes for a request's line and headers, which it holds before it knows who sent them.
pub const MAX_HEADER_BYTES: usize = 16 << 10;

/// The number that a store chooses each time it starts. Its first 16 bits stand for the path of its folder, and the
/// next 16 for that folder's files as the file system knows them, which differ in a copy. The rest is random.
pub fn new_incarnation(path: u16, files: u16, random: u32) -> u64 {
    u64::from(path) << 48 | u64::from(files) << 32 | u64::from(random)
}

/// What two incarnations of a store tell of what happened between them, from the most suspect to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Restart {
    /// Its folder has been replaced by a copy.
    OnACopy,
    /// Nothing shows, as after a loss of power, or after a whole volume was put back to a snapshot.
    InPlace,
    /// It has been given a folder at another path.
    Elsewhere,
}

impl Restart {
    pub fn between(earlier: Option<u64>, later: Option<u64>) -> Self {
        match earlier.zip(later) {
            Some((earlier, later)) if earlier >> 48 != later >> 48 => Self::Elsewhere,
            Some((earlier, later)) if earlier >> 32 != later >> 32 => Self::OnACopy,
            _ => Self::InPlace,
        }
    }
}

/// The ETag of an object under `catalog/` begins with the store's incarnation.
/// So a conditional write fails if the store has restarted since the object was read.
pub fn tag_in_incarnation(incarnation: u64, tag: &str) -> String {
    format!("{incarnation:016x}@{tag}")
}

pub(crate) fn incarnation_of(tag: &str) -> Option<u64> {
    u64::from_str_radix(tag.trim_matches('"').split_once('@')?.0, 16).ok()
}

/// Whether a request to one of our S3 endpoints may be shown to the S3 library at all. That library
/// gathers a browser's form upload, of up to 5 GiB, before it looks at any signature, and waits without end for the
/// body of a request that claims to be for AWS's token service. It reads no other body before access is checked.
pub fn may_be_parsed(headers: &http::HeaderMap, method: &http::Method) -> bool {
    let is_form = |value: &http::HeaderValue| {
        value
            .as_bytes()
            .trim_ascii_start()
            .get(..9)
            .is_some_and(|kind| kind.eq_ignore_ascii_case(b"multipart"))
    };
    let is_for_tokens =
        |value: &http::HeaderValue| String::from_utf8_lossy(value.as_bytes()).contains("/sts/aws4_request");
    let posts_a_form =
        method == http::Method::POST && headers.get_all(http::header::CONTENT_TYPE).iter().any(is_form);
    !posts_a_form && !headers.get_all(http::header::AUTHORIZATION).iter().any(is_for_tokens)
}

/// The S3 secret key. It does not give away the secret that the nodes share.
pub fn secret_key(secret: &Secret) -> Secret {
    let key = hmac::Key::new(hmac::HMAC_SHA256, secret.reveal().as_bytes());
    Secret::new(&hex::encode(hmac::sign(&key, b"crossdock store credentials")))
}

/// No HTTP request begins with this byte. The rest is the protocol's version.
pub const BULK_GREETING: [u8; 8] = *b"\xc7bulk/2\n";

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
    pub nonce: Nonce,
}

pub type Nonce = [u8; 16];
pub type Seal = [u8; 32];

/// The store's first seal, unless the client's was wrong.
pub type Admission = Result<Seal, Error>;

#[derive(Serialize, Deserialize)]
pub enum BulkRequest {
    Read(Vec<(String, Range<u64>)>),
    Write {
        path: String,
        bytes: u64,
    },
    /// Another store's copy of the file has the fingerprint `hash`. If this one's has too, its checksums are no longer late.
    Confirm {
        path: String,
        hash: String,
    },
}

pub type Verdict = Result<(), Error>;

/// What each connection's own key is derived from.
pub fn proof_key(secret: &Secret) -> hmac::Key {
    let key = hmac::Key::new(hmac::HMAC_SHA256, secret.reveal().as_bytes());
    hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&key, b"crossdock bulk connections").as_ref())
}

/// HMAC-SHA256 under a key that belongs to one connection to one store, over a message and its number.
/// So a seal is of no use at another store, on another connection, for another request or a second time.
pub struct Sealer {
    key: hmac::Key,
    count: u64,
}

impl Sealer {
    pub fn new(proof_key: &hmac::Key, challenge: &Challenge, client_nonce: &Nonce) -> Self {
        let connection = [&challenge.identity.to_le_bytes()[..], &challenge.nonce, client_nonce].concat();
        Self { key: hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(proof_key, &connection).as_ref()), count: 0 }
    }

    pub fn seal(&mut self, message: &[u8]) -> Seal {
        let mut context = hmac::Context::with_key(&self.key);
        context.update(&self.count.to_le_bytes());
        context.update(message);
        self.count += 1;
        context.sign().as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    pub fn accepts(&mut self, message: &[u8], seal: &Seal) -> bool {
        constant_time::verify_slices_are_equal(&self.seal(message), seal).is_ok()
    }
}

pub fn nonce() -> Nonce {
    let mut nonce = Nonce::default();
    aws_lc_rs::rand::fill(&mut nonce).expect("the system has random numbers");
    nonce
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
        .with_hint("All nodes need the same CROSSDOCK_SECRET.")
}

/// The only [`Admission`] of this kind.
pub fn tls_is_required() -> Error {
    ErrorKind::Unsupported
        .with("it runs with --require-tls, and refuses connections without TLS")
        .with_hint("Name it as https:// in the coordinator's --store.")
}

/// Where one of our stores `has_answered` before, the secret is right, and the store is away.
pub(crate) fn unproven(has_answered: bool) -> Error {
    match has_answered {
        true => {
            ErrorKind::StoreUnavailable.with("whoever answers at its address does not hold CROSSDOCK_SECRET")
        }
        false => wrong_credentials("the secret is wrong"),
    }
}

pub fn wrong_identity() -> Error {
    ErrorKind::StoreLostData
        .with("it has come back empty, or with another store's disk")
        .with_hint("Start that store again with its own --dir.")
}
