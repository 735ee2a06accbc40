//! One store: where it is and how we prove who we are.

use std::sync::Arc;
use std::time::Duration;

use crossdock_protocol::{ErrorKind, Result, Secret};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::memory::InMemory;
use object_store::multipart::MultipartStore;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};
use url::Url;

use crate::bulk::Bulk;
use crate::transport::{Identity, Transport};
use crate::watch::Contact;
use crate::wire::{BUCKET, secret_key};

pub(crate) trait Objects: ObjectStore + MultipartStore {}

impl<T: ObjectStore + MultipartStore> Objects for T {}

pub(crate) struct Shard {
    /// As the operator wrote it.
    pub url: String,
    /// The `s3://` address of the cluster's root.
    pub root_url: String,
    pub objects: Arc<dyn Objects>,
    /// Only our own stores have it.
    pub bulk: Option<Bulk>,
    pub contact: Arc<Contact>,
    /// How long a request is tried again, counted from its first failure.
    pub patience: Duration,
}

impl Shard {
    pub fn connect(url: &str, secret: &Secret, patience: Duration) -> Result<Self> {
        let invalid = |reason: &dyn std::fmt::Display| {
            let error = ErrorKind::Configuration.with(format!("cannot use the store \"{url}\": {reason}"));
            error
                .with_hint("A store is http://HOST:PORT, https://HOST:PORT, or s3://BUCKET/PREFIX with the AWS_* variables set.")
        };
        let parsed = Url::parse(url).map_err(|error| invalid(&error))?;
        let prefix = parsed.path().trim_matches('/');
        let contact = Arc::new(Contact::new());
        let (bucket, builder, bulk) = match (parsed.scheme(), parsed.host_str()) {
            (scheme @ ("http" | "https"), Some(host)) if prefix.is_empty() => {
                let (address, identity) = (
                    format!("{host}:{}", parsed.port_or_known_default().unwrap_or_default()),
                    Identity::default(),
                );
                (
                    BUCKET,
                    our_store(&address, secret, identity.clone())?,
                    Some(Bulk::new(address, secret, identity, contact.clone(), scheme == "https")),
                )
            }
            ("s3", Some(bucket)) => (bucket, other_service()?, None),
            _ => return Err(invalid(&"it is not an address of a known form")),
        };
        // We retry for ourselves, because we must know whether a conditional write was sent twice.
        let no_retries = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        let service = builder.with_bucket_name(bucket).with_allow_http(true).with_retry(no_retries);
        let service = service.build().map_err(|error| invalid(&error))?;
        Ok(Self {
            url: url.to_owned(),
            root_url: format!("s3://{bucket}/{prefix}").trim_end_matches('/').to_owned(),
            objects: Arc::new(PrefixStore::new(service, crate::parse(prefix)?)),
            bulk,
            contact,
            patience,
        })
    }

    pub fn in_memory() -> Self {
        Self {
            url: "memory".into(),
            root_url: format!("s3://{BUCKET}"),
            objects: Arc::new(InMemory::new()),
            bulk: None,
            contact: Arc::new(Contact::new()),
            patience: Duration::ZERO,
        }
    }
}

/// Always over TLS, whatever the URL says of bulk connections. The catalog and the users travel this way,
/// S3 does not sign answers, and whoever got hold of a signed request could send it again with another body.
fn our_store(address: &str, secret: &Secret, identity: Identity) -> Result<AmazonS3Builder> {
    Ok(AmazonS3Builder::new()
        .with_endpoint(format!("https://{address}"))
        .with_access_key_id(BUCKET)
        .with_secret_access_key(secret_key(secret).reveal())
        .with_unsigned_payload(true)
        .with_http_connector(Transport::direct(secret, identity)?))
}

fn other_service() -> Result<AmazonS3Builder> {
    let builder = AmazonS3Builder::from_env();
    let plain_http = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint]
        .iter()
        .any(|key| builder.get_config_value(key).is_some_and(|endpoint| endpoint.starts_with("http://")));
    Ok(builder.with_unsigned_payload(!plain_http).with_http_connector(Transport::public()?))
}

/// Leaves out the client, which holds credentials.
impl std::fmt::Debug for Shard {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.url)
    }
}
