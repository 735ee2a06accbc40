//! Lets a running task go on with the keys that a catalog has vended since it began.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use crossdock_protocol::{Grant, KeyVersion};
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;

/// Keys that are in use are renewed every few minutes.
const KEPT_FOR: Duration = Duration::from_secs(3600);

/// By [`KeyVersion::series`], the latest keys and when they arrived.
#[derive(Default)]
pub(crate) struct RenewedKeys(Mutex<HashMap<u128, (Keys, Instant)>>);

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
        let mut latest = self.0.lock();
        latest.retain(|_, (_, arrived)| arrived.elapsed() < KEPT_FOR);
        for keys in grants.iter().filter_map(|grant| Keys::of(grant)) {
            if latest.get(&keys.version.series).is_none_or(|(known, _)| keys.is_later_than(known)) {
                latest.insert(keys.version.series, (keys, Instant::now()));
            }
        }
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
        let latest = self.renewed.0.lock();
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
