//! What a token or a key says of itself, and which of them have been ended early.

use std::collections::BTreeSet;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use chrono::{DateTime, Utc};
use crossdock_storage::clock;
use serde::{Deserialize, Serialize};

const TOKEN_SECONDS: i64 = 24 * 60 * 60;
/// For each user, since every commit rewrites the list.
const MAX_SIGN_OUTS: usize = 16;

/// One use of a password. All tokens and keys that descend from it share this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SignIn {
    /// In seconds after 1970.
    pub expiry: i64,
    /// Orders those of one second.
    serial: u32,
}

impl SignIn {
    pub fn now() -> Self {
        let now = DateTime::<Utc>::from(clock::now());
        Self { expiry: now.timestamp() + TOKEN_SECONDS, serial: now.timestamp_subsec_nanos() }
    }

    pub fn seconds_left(self) -> i64 {
        self.expiry.saturating_sub(DateTime::<Utc>::from(clock::now()).timestamp())
    }

    pub fn has_expired(self) -> bool {
        self.seconds_left() <= 0
    }

    pub fn claim(self, name: &str) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(format!("{}:{name}\0{}", self.expiry, self.serial))
    }

    /// With the user's name. Tokens of a3f88f76, which outlast a handover, have no serial.
    pub fn of_claim(claim: &str) -> Option<(Self, String)> {
        let claim = String::from_utf8(BASE64_URL_SAFE_NO_PAD.decode(claim).ok()?).ok()?;
        let (expiry, rest) = claim.split_once(':')?;
        let (name, serial) = rest.rsplit_once('\0').unwrap_or((rest, "0"));
        Some((Self { expiry: expiry.parse().ok()?, serial: serial.parse().ok()? }, name.to_owned()))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SignOuts(BTreeSet<SignIn>);

impl SignOuts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, sign_in: SignIn) {
        self.0.retain(|ended| !ended.has_expired());
        self.0.insert(sign_in);
        if self.0.len() > MAX_SIGN_OUTS {
            self.0.pop_first();
        }
    }

    /// A full list may have dropped any that is older than its first, so all those count as ended.
    pub fn contains(&self, sign_in: SignIn) -> bool {
        self.0.contains(&sign_in) || self.0.len() == MAX_SIGN_OUTS && Some(&sign_in) < self.0.first()
    }
}
