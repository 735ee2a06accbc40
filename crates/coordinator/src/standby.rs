//! The lease by which several coordinators agree on which of them serves.
//!
//! The holder rewrites a small object on the first store several times a second. A standby reads it, and takes it
//! by compare-and-swap once it has stood still for long enough. No clocks are compared. The lease only
//! decides *when* to take over: what keeps two coordinators from both committing is the catalog's epoch.

use std::time::Duration;

use crossdock_protocol::{Error, ErrorKind, Result, Secret};
use crossdock_storage::{Storage, Version};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;

const PATH: &str = "catalog/lease.json";
const RENEWAL_INTERVAL: Duration = Duration::from_millis(400);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a standby must see the lease stand still.
const EXPIRY: Duration = Duration::from_secs(2);
/// The same after the store was away, since the holder may take longer than the standby to reach it again.
const EXPIRY_AFTER_AN_OUTAGE: Duration = Duration::from_secs(10);
/// A longer gap between two answers means that the store, or the standby itself, stood still too.
const LONGEST_GAP: Duration = Duration::from_millis(1200);
/// A request is given up and made afresh after this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Where a coordinator serves clients, each as `host:port`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientAddresses {
    pub postgres: String,
    pub flight: String,
    pub http: String,
}

#[derive(Serialize, Deserialize)]
struct Document {
    holder: Uuid,
    addresses: ClientAddresses,
    /// Makes each write differ from the last.
    renewals: u64,
    is_released: bool,
}

/// A lease that this process holds, or held when it last looked.
pub struct Lease {
    store: Storage,
    document: Document,
    /// Of our latest write that is known to have landed.
    version: Option<Version>,
}

/// What a standby has seen of another's lease.
struct Sighting {
    version: Version,
    expires_at: Instant,
}

impl Lease {
    /// Stands by until the lease is free, released or expired, and then takes it. It has connections of
    /// its own, so that it never waits behind a query's requests.
    pub async fn acquire(stores: &[String], secret: &Secret, addresses: ClientAddresses) -> Result<Self> {
        let store = Storage::connect_with_patience(&stores[..stores.len().min(1)], secret, Duration::ZERO)?;
        let document = Document { holder: Uuid::new_v4(), addresses, renewals: 0, is_released: false };
        let mut lease = Self { store, document, version: None };
        let mut sighting: Option<Sighting> = None;
        let mut last_answer = Instant::now();
        loop {
            let found = match lease.read().await {
                Ok(found) => found,
                Err(error) if error.kind == ErrorKind::StoreUnavailable => {
                    if let Some(sighting) = &mut sighting {
                        sighting.expires_at = Instant::now() + EXPIRY_AFTER_AN_OUTAGE;
                    }
                    sleep(POLL_INTERVAL).await;
                    continue;
                }
                Err(error) => return Err(error),
            };
            let now = Instant::now();
            let expiry = if now - last_answer > LONGEST_GAP { EXPIRY_AFTER_AN_OUTAGE } else { EXPIRY };
            last_answer = now;
            let is_free = match (&found, &mut sighting) {
                (None, _) => true,
                (Some((Some(seen), _)), _) if seen.is_released || seen.holder == lease.document.holder => {
                    true
                }
                (Some((_, version)), Some(sighting)) if sighting.version == *version && expiry == EXPIRY => {
                    now >= sighting.expires_at
                }
                (Some((seen, version)), _) => {
                    if sighting.is_none() {
                        let holder = seen.as_ref().map(|seen| seen.addresses.postgres.as_str());
                        tracing::info!(holder, "standing by");
                    }
                    sighting = Some(Sighting { version: version.clone(), expires_at: now + expiry });
                    false
                }
            };
            lease.version = found.map(|(_, version)| version);
            if is_free {
                match lease.write().await {
                    Ok(()) => return Ok(lease),
                    Err(error) if error.kind == ErrorKind::Configuration => return Err(error),
                    Err(_) => {}
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Renews the lease until another coordinator is seen to have taken it. A store that is away ends nothing.
    pub async fn keep(&mut self) -> Error {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            if let Err(error) = self.renew().await
                && error.kind == ErrorKind::Superseded
            {
                return error;
            }
        }
    }

    /// Lets a standby take over at once. Returns its addresses, unless none has within `patience`.
    pub async fn release(mut self, patience: Duration) -> Option<ClientAddresses> {
        self.document.is_released = true;
        let succession = async {
            while self.renew().await.is_err_and(|error| error.kind != ErrorKind::Superseded) {
                sleep(POLL_INTERVAL).await;
            }
            loop {
                match self.read().await {
                    Ok(Some((Some(found), _))) if found.holder != self.document.holder => {
                        return found.addresses;
                    }
                    _ => sleep(POLL_INTERVAL / 4).await,
                }
            }
        };
        timeout(patience, succession).await.ok()
    }

    async fn renew(&mut self) -> Result<()> {
        match self.write().await {
            Err(error) if error.kind != ErrorKind::StoreUnavailable => {}
            outcome => return outcome,
        }
        // An earlier write of our own may have landed unheard.
        match self.read().await? {
            Some((Some(found), _)) if found.holder != self.document.holder => {
                let message = format!("this coordinator has been replaced by {}", found.addresses.postgres);
                Err(ErrorKind::Superseded.with(message))
            }
            found => {
                self.version = found.map(|(_, version)| version);
                self.write().await
            }
        }
    }

    /// The document is `None` if it is damaged. It then expires like any other.
    async fn read(&self) -> Result<Option<(Option<Document>, Version)>> {
        let found = within_time(self.store.get_versioned(PATH)).await?;
        Ok(found.map(|(bytes, version)| (serde_json::from_slice(&bytes).ok(), version)))
    }

    async fn write(&mut self) -> Result<()> {
        self.document.renewals += 1;
        let bytes = serde_json::json!(self.document).to_string().into();
        self.version = Some(match &self.version {
            Some(version) => within_time(self.store.put_if_unchanged(PATH, bytes, version)).await?,
            None => within_time(self.store.put_if_absent(PATH, bytes)).await?,
        });
        Ok(())
    }
}

async fn within_time<T>(request: impl Future<Output = Result<T>>) -> Result<T> {
    let late = |_| ErrorKind::StoreUnavailable.with("the first store did not answer");
    timeout(REQUEST_TIMEOUT, request).await.map_err(late)?
}
