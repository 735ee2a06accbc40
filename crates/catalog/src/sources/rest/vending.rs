//! The credentials for the files of a table in another party's catalog.
//!
//! In order of preference they are: those that the catalog vends with the table, the keys that the catalog was
//! attached with, those of a location that holds the table, and the nodes' own. Vended ones expire, so they are
//! renewed for as long as the table is in use, and every task that is sent out carries the latest.

use std::sync::Arc;
use std::time::Duration;

use crossdock_protocol::{Access, Grant, Result};
use crossdock_resources::AbortOnDropHandle;
use crossdock_storage::{canonical_url, split_url};
use serde::Deserialize;
use tokio::time::Instant;

use super::client::Client;
use crate::history::now_ms;
use crate::sources::connections::{Connections, Options, storage_settings};

/// Iceberg's properties, and the storage client's names for them.
const SETTINGS: &[(&str, &str)] = &[
    ("s3.access-key-id", "access_key_id"),
    ("s3.secret-access-key", "secret_access_key"),
    ("s3.session-token", "session_token"),
    ("s3.endpoint", "endpoint"),
    ("s3.region", "region"),
    ("client.region", "region"),
];
const EXPIRY: &str = "s3.session-token-expires-at-ms";
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// Credentials that do not say when they expire are renewed after this long at first, and less often later.
const FIRST_BLIND_PAUSE: Duration = Duration::from_secs(4);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

/// The part of a catalog's answer about a table that says how to reach its files.
#[derive(Default, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct Vended {
    config: Option<Options>,
    storage_credentials: Option<Vec<Scoped>>,
}

#[derive(Deserialize)]
struct Scoped {
    prefix: String,
    config: Options,
}

/// Keeps an [`Access`] current until it is dropped.
pub(super) type Renewal = Option<AbortOnDropHandle<()>>;

pub(super) struct Vendor {
    pub client: Arc<Client>,
    pub connections: Arc<Connections>,
    /// That of the table.
    pub route: String,
    pub location: String,
}

impl Vendor {
    pub async fn open(self, vended: Vended) -> Result<(Access, Renewal)> {
        let grants = self.grants(&vended).await?;
        let is_vended = grants.iter().any(|grant| grant.is_vended);
        let access = Access::to(grants);
        let renewal = is_vended
            .then(|| crossdock_resources::spawn(self.keep_renewing(access.clone(), vended.half_life())));
        Ok((access, renewal))
    }

    async fn keep_renewing(self, access: Access, mut pause: Option<Duration>) {
        let began = Instant::now();
        loop {
            let blind_pause = (began.elapsed() / 4).max(FIRST_BLIND_PAUSE);
            tokio::time::sleep(pause.unwrap_or(blind_pause).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
            pause = self.renew(&access).await.unwrap_or_else(|error| {
                tracing::warn!(%error, table = self.route, "cannot renew a table's credentials");
                Some(PAUSE_AFTER_FAILURE)
            });
        }
    }

    /// Returns the time until the next renewal, if the catalog gives one.
    async fn renew(&self, access: &Access) -> Result<Option<Duration>> {
        let vended: Vended = match self.client.get(&format!("{}?snapshots=refs", self.route)).await {
            Ok(vended) => vended,
            // A table that is only staged cannot be loaded.
            Err(error) => self.client.get(&format!("{}/credentials", self.route)).await.or(Err(error))?,
        };
        self.grants(&vended).await?.into_iter().for_each(|grant| access.add(grant));
        Ok(vended.half_life())
    }

    async fn grants(&self, vended: &Vended) -> Result<Vec<Grant>> {
        let location = canonical_url(&self.location);
        // A catalog can send nodes to a bucket, but only a location can send them to their own disks.
        let Some((bucket, _)) = split_url(&location).filter(|(bucket, _)| *bucket != "file://") else {
            return Ok(Vec::from_iter(self.connections.grant_for(&location, false, true)));
        };
        let mut shared = settings_of(self.client.configuration().await?);
        shared.extend(vended.config.iter().flat_map(settings_of));
        let own = storage_settings(&self.client.options);
        let grant = |prefix: String, mut settings: Options| {
            let is_vended = settings.contains_key("access_key_id");
            let chosen =
                own.iter().filter(|(name, _)| !is_vended || matches!(name.as_str(), "endpoint" | "region"));
            settings.extend(chosen.map(|(name, value)| (name.clone(), value.clone())));
            Grant { prefix, exceptions: Vec::new(), settings, is_vended }
        };

        let mut of_bucket = grant(format!("{bucket}/"), shared.clone());
        if !of_bucket.settings.contains_key("access_key_id")
            && let Some(of_location) = self.connections.grant_for(&location, false, false)
        {
            of_bucket = of_location;
        }
        let mut grants = vec![of_bucket];
        for scoped in vended
            .storage_credentials
            .iter()
            .flatten()
            .filter(|scoped| !scoped.prefix.starts_with(['f', '/']))
        {
            let mut settings = shared.clone();
            settings.remove("session_token");
            settings.extend(settings_of(&scoped.config));
            // A prefix may be as short as `s3`.
            let prefix = canonical_url(&scoped.prefix).into_owned();
            grants.push(grant(
                if bucket.starts_with(&prefix) { format!("{bucket}/") } else { prefix },
                settings,
            ));
        }
        Ok(grants)
    }
}

impl Vended {
    fn half_life(&self) -> Option<Duration> {
        let configs =
            self.config.iter().chain(self.storage_credentials.iter().flatten().map(|scoped| &scoped.config));
        let expiry = configs.filter_map(|config| config.get(EXPIRY)?.parse::<i64>().ok()).min()?;
        Some(Duration::from_millis(expiry.saturating_sub(now_ms()).max(0) as u64 / 2))
    }
}

fn settings_of(properties: &Options) -> Options {
    SETTINGS
        .iter()
        .filter_map(|(property, name)| Some((name.to_string(), properties.get(*property)?.clone())))
        .collect()
}
