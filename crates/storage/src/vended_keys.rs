//! Lets a running task go on with the keys that a catalog has vended since it began, and asks for new ones when they are refused.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use crossdock_protocol::{Grant, KeyVersion};
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;
use tokio::sync::{Notify, broadcast};

/// Keys that are in use are renewed every few minutes.
const KEPT_FOR: Duration = Duration::from_secs(3600);
const QUEUED_REFUSALS: usize = 1024;

pub(crate) struct RenewedKeys {
    /// By [`KeyVersion::series`], the latest keys and when they arrived.
    latest: Mutex<HashMap<u128, (Keys, Instant)>>,
    arrivals: Notify,
    /// The series whose keys a store has refused.
    refusals: broadcast::Sender<u128>,
}

impl Default for RenewedKeys {
    fn default() -> Self {
        Self {
            latest: Mutex::default(),
            arrivals: Notify::new(),
            refusals: broadcast::Sender::new(QUEUED_REFUSALS),
        }
    }
}

/// A client's vended keys, with their renewals.
pub(crate) struct KeySeries {
    pub series: u128,
    pub renewed: Arc<RenewedKeys>,
}

impl KeySeries {
    /// Waits for the next keys. Only on the coordinator does that hasten them.
    pub async fn renew(&self) {
        let asked = Instant::now();
        self.renewed.refusals.send(self.series).ok();
        loop {
            let arrival = self.renewed.arrivals.notified();
            if self.renewed.latest.lock().get(&self.series).is_some_and(|(_, arrived)| *arrived >= asked) {
                return;
            }
            arrival.await;
        }
    }
}

struct Keys {
    version: KeyVersion,
    credential: Arc<AwsCredential>,
}

/// Gives a client its own keys, or later ones of their series.
struct Provider {
    own: Keys,
    renewed: Arc<RenewedKeys>,
}

impl RenewedKeys {
    pub fn add(&self, grants: &[Arc<Grant>]) {
        let mut latest = self.latest.lock();
        latest.retain(|_, (_, arrived)| arrived.elapsed() < KEPT_FOR);
        for keys in grants.iter().filter_map(|grant| Keys::of(grant)) {
            if latest.get(&keys.version.series).is_none_or(|(known, _)| keys.is_later_than(known)) {
                latest.insert(keys.version.series, (keys, Instant::now()));
            }
        }
        self.arrivals.notify_waiters();
    }

    /// It also returns if there were too many refusals to tell whose they were.
    pub async fn until_refused(&self, series: &[u128]) {
        let mut refusals = self.refusals.subscribe();
        while refusals.recv().await.is_ok_and(|refused| !series.contains(&refused)) {}
    }

    /// Returns `None` unless the grant's keys are vended.
    pub fn provider_for(self: &Arc<Self>, grant: &Grant) -> Option<AwsCredentialProvider> {
        Some(Arc::new(Provider { own: Keys::of(grant)?, renewed: self.clone() }))
    }
}

impl Keys {
    fn of(grant: &Grant) -> Option<Self> {
        let setting = |name: &str| grant.settings.get(name).cloned();
        let credential = AwsCredential {
            key_id: setting("access_key_id")?,
            secret_key: setting("secret_access_key")?,
            token: setting("session_token"),
        };
        Some(Self { version: grant.vended?, credential: Arc::new(credential) })
    }

    fn is_later_than(&self, other: &Self) -> bool {
        self.version.renewed_at_ms > other.version.renewed_at_ms
    }
}

#[async_trait]
impl CredentialProvider for Provider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let latest = self.renewed.latest.lock();
        let renewed = latest.get(&self.own.version.series).map(|(keys, _)| keys);
        Ok(renewed.filter(|keys| keys.is_later_than(&self.own)).unwrap_or(&self.own).credential.clone())
    }
}

/// Leaves out the keys.
impl std::fmt::Debug for Provider {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("vended keys")
    }
}
