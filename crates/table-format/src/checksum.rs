//! A CRC-32 inside each metadata file that we write, in a place that other Iceberg readers pass over.
//!
//! In JSON it is the first member of the document. In Avro it is the first entry of the header's map.
//! It covers everything after itself. Files that other programs wrote have none, and are taken as they are.

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result};

/// How a file with a checksum begins: `before`, eight hexadecimal digits, then `after`.
struct Envelope {
    /// How the same file begins without one.
    opening: &'static [u8],
    before: &'static [u8],
    after: &'static [u8],
}

const JSON: Envelope = Envelope { opening: b"{", before: b"{\"crossdock-crc32\":\"", after: b"\"," };
/// Avro's maps come in blocks. This is a block of one entry, with a key of 15 bytes and a value of 8.
const AVRO: Envelope =
    Envelope { opening: b"Obj\x01", before: b"Obj\x01\x02\x1ecrossdock.crc32\x10", after: b"" };
const DIGITS: usize = 8;

/// `file` is a JSON object with at least one member, or an Avro container.
pub fn add(file: &[u8]) -> Bytes {
    let envelope = if file.starts_with(AVRO.opening) { AVRO } else { JSON };
    let body = file.strip_prefix(envelope.opening).expect("metadata is JSON or Avro");
    [envelope.before, digits_of(body).as_bytes(), envelope.after, body].concat().into()
}

/// Returns `file` unchanged, unless it has a checksum and that is wrong.
pub fn verify(path: &str, file: Bytes) -> Result<Bytes> {
    for envelope in [JSON, AVRO] {
        let Some(rest) = file.strip_prefix(envelope.before) else { continue };
        let body = rest.get(DIGITS..).and_then(|rest| rest.strip_prefix(envelope.after));
        if !body.is_some_and(|body| rest.starts_with(digits_of(body).as_bytes())) {
            return Err(ErrorKind::Corrupt.with(format!("{path} is damaged: it fails its checksum")));
        }
    }
    Ok(file)
}

/// Whether a file has a checksum, and that is right.
pub fn proves_whole(file: Bytes) -> bool {
    (file.starts_with(JSON.before) || file.starts_with(AVRO.before)) && verify("", file).is_ok()
}

/// A JSON document without its checksum, which would be wrong for any document that is derived from it.
pub fn parse_json(file: &[u8]) -> serde_json::Result<serde_json::Value> {
    let mut members: serde_json::Map<_, _> = serde_json::from_slice(file)?;
    members.remove("crossdock-crc32");
    Ok(members.into())
}

fn digits_of(body: &[u8]) -> String {
    format!("{:08x}", crc32fast::hash(body))
}
