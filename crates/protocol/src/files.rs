//! How nodes name a table's file, and what entitles them to read it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, PoisonError, RwLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use uuid::Uuid;

/// One file with one content. Two equal ids always name the same bytes, so caches are keyed by it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileId {
    /// Such as `s3://bucket/key` or `file:///folder/name`. It is not percent-encoded.
    pub url: Arc<str>,
    pub bytes: u64,
    pub version: FileVersion,
}

/// What tells a file from others that have had the same URL.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileVersion {
    /// The cluster wrote the file to one of its own tables, and never uses a name twice.
    Unique,
    /// A hash of the Iceberg table that lists the file, the snapshot that added it and the service that holds
    /// it. Manifests have no ETags, but a file does not change while a table has it.
    OfTable(Uuid),
    /// From the listing of a folder. A read fails if the file no longer has this ETag.
    /// `service` tells apart the services that have a bucket of the same name.
    ETag { e_tag: Arc<str>, service: u64 },
}

impl FileId {
    /// A file of one of the cluster's own tables.
    pub fn unique(url: impl Into<Arc<str>>, bytes: u64) -> Self {
        Self { url: url.into(), bytes, version: FileVersion::Unique }
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.url)
    }
}

/// The right to use the files whose URLs begin with `prefix`, and the means to reach them.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    /// It ends with a slash.
    pub prefix: String,
    /// Folders that stay closed, spelt like `prefix`. Only those that lie at or under it count.
    pub exceptions: Vec<String>,
    /// The endpoint, the keys and so on, under the names that the `object_store` crate gives them.
    pub settings: BTreeMap<String, String>,
    /// Set if the keys came from a catalog, and will be renewed. If they are refused, another attempt may succeed.
    pub vended: Option<KeyVersion>,
}

/// The place of vended keys among their renewals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyVersion {
    /// Equal for keys that replace each other.
    pub series: u128,
    /// When the coordinator got them. Zero for the first keys of a series.
    pub renewed_at_ms: i64,
}

/// Leaves out the settings, which hold secrets.
impl fmt::Debug for Grant {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Grant({})", self.prefix)
    }
}

/// Which files a scan or a write may touch. The default covers the cluster's own tables and nothing else.
///
/// Credentials expire, and a task may be sent out again long after it was planned. So clones share their
/// grants, the catalog renews them in place, and a task carries those that are current when it is encoded.
/// Running tasks get later keys by [`RenewedKeys`](crate::messages::ToWorker::RenewedKeys).
#[derive(Clone, Debug, Default)]
pub struct Access(Option<Arc<RwLock<Grants>>>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Grants {
    /// The folder of one of the cluster's own tables, such as `tables/ID`.
    table_folder: Option<String>,
    covers_history: bool,
    grants: Vec<Arc<Grant>>,
}

impl Access {
    /// Covers only `grants`.
    pub fn to(grants: Vec<Grant>) -> Self {
        Self::new(Grants { grants: grants.into_iter().map(Arc::new).collect(), ..Grants::default() })
    }

    /// Covers the folder of one of the cluster's own tables. A manifest that names another's files opens nothing.
    pub fn to_own_table(folder: &str) -> Self {
        Self::new(Grants { table_folder: Some(folder.to_owned()), ..Grants::default() })
    }

    /// Covers only the cluster's audit trail.
    pub fn to_history() -> Self {
        Self::new(Grants { covers_history: true, ..Grants::default() })
    }

    fn new(grants: Grants) -> Self {
        Self(Some(Arc::new(RwLock::new(grants))))
    }

    /// Gives a grant to this value and all its clones, in place of any with the same prefix. The default
    /// value stays as it is.
    pub fn add(&self, grant: Grant) {
        if let Some(shared) = &self.0 {
            let mut current = shared.write().unwrap_or_else(PoisonError::into_inner);
            current.grants.retain(|known| known.prefix != grant.prefix);
            current.grants.push(Arc::new(grant));
        }
    }

    /// `path` is in the folder of the cluster's own tables.
    pub fn covers_own(&self, path: &str) -> bool {
        let is_in = |folder: &str| {
            path.strip_prefix(folder).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
        };
        self.read(|current| current.table_folder.as_deref().is_some_and(is_in)).unwrap_or(true)
    }

    pub fn is_to_same_own_table(&self, other: &Self) -> bool {
        let folder = |access: &Self| access.read(|current| current.table_folder.clone()).flatten();
        folder(self).is_some_and(|own| Some(own) == folder(other))
    }

    pub fn has_grants(&self) -> bool {
        self.read(|current| !current.grants.is_empty()).unwrap_or(false)
    }

    pub fn covers_history(&self) -> bool {
        self.read(|current| current.covers_history).unwrap_or(false)
    }

    /// The grants whose vended keys are no longer the first ones.
    pub fn renewed_grants(&self) -> Vec<Arc<Grant>> {
        let is_renewed = |grant: &&Arc<Grant>| grant.vended.is_some_and(|keys| keys.renewed_at_ms > 0);
        self.read(|current| current.grants.iter().filter(is_renewed).cloned().collect()).unwrap_or_default()
    }

    /// The most specific grant that covers `url`.
    pub fn grant_for(&self, url: &str) -> Option<Arc<Grant>> {
        self.read(|current| {
            let covering = current.grants.iter().filter(|grant| url.starts_with(&grant.prefix));
            covering.max_by_key(|grant| grant.prefix.len()).cloned()
        })?
    }

    fn read<T>(&self, look: impl FnOnce(&Grants) -> T) -> Option<T> {
        let shared = self.0.as_ref()?;
        Some(look(&shared.read().unwrap_or_else(PoisonError::into_inner)))
    }
}

/// Credentials are no part of what a plan means, so they never make two plans differ.
impl PartialEq for Access {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Serialize for Access {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.read(Grants::clone).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Access {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let grants = Option::<Grants>::deserialize(deserializer)?;
        Ok(Self(grants.map(|grants| Arc::new(RwLock::new(grants)))))
    }
}
