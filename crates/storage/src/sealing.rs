//! Encrypts what must be kept in the store, and yet stay hidden from others who can read the same bucket.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use crossdock_protocol::{ErrorKind, Result, Secret};

use crate::Storage;

impl Storage {
    /// Only a node with the same cluster secret can undo this.
    pub fn seal(&self, text: &str) -> Result<String> {
        let nonce: [u8; NONCE_LEN] = rand::random();
        let mut sealed = text.as_bytes().to_vec();
        let outcome = key_of(&self.secret).seal_in_place_append_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::empty(),
            &mut sealed,
        );
        outcome.map_err(|_| ErrorKind::Internal.with("cannot encrypt"))?;
        Ok(hex::encode([&nonce[..], &sealed].concat()))
    }

    /// `None` if `sealed` is damaged, or was made under another cluster secret.
    pub fn unseal(&self, sealed: &str) -> Option<String> {
        let mut bytes = hex::decode(sealed).ok()?;
        let (nonce, rest) = bytes.split_first_chunk_mut()?;
        let text = key_of(&self.secret)
            .open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), rest)
            .ok()?;
        String::from_utf8(text.to_vec()).ok()
    }
}

fn key_of(secret: &Secret) -> LessSafeKey {
    let derived = hmac::sign(
        &hmac::Key::new(hmac::HMAC_SHA256, secret.reveal().as_bytes()),
        b"crossdock sealed values",
    );
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, derived.as_ref()).expect("the digest is as long as a key"))
}
