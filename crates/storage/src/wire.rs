//! What our own stores and their clients agree on, beyond S3.

use aws_lc_rs::hmac;
use crossdock_protocol::Secret;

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
