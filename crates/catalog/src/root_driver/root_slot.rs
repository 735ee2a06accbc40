//! The root on one store, with the [`Base`] that it needs there.
//!
//! A root names either the base of the root that it replaces, or one that was written just before it. So a store
//! never has a root without its base, whichever disk it comes back with, and a base that was given up is never named again.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_resources::{AbortOnDropHandle, spawn};
use crossdock_storage::{Storage, Version};
use crossdock_table_format::checksum;
use parking_lot::Mutex;
use uuid::Uuid;

use crate::garbage::reused_names;
use crate::root::Root;
use crate::root_driver::root_base::Base;

/// A root that would be larger than this gets a new base. S3 takes a tenth longer to write this much than to write nothing.
const LARGE_ROOT_BYTES: usize = 256 << 10;
pub(crate) const BASES_FOLDER: &str = "catalog/bases";
const SCRUBBED_BYTES_PER_SECOND: usize = 1 << 20;

pub(crate) struct RootSlot {
    pub store: Storage,
    path: &'static str,
    /// What was last read or written. Every statement reads the root, and most find it unchanged.
    known: Mutex<Option<Arc<Known>>>,
    sweeping: Mutex<Option<AbortOnDropHandle<()>>>,
}

struct Known {
    object: (Bytes, Version),
    root: Arc<Root>,
    base: Option<Arc<Base>>,
}

/// The store's root or its base is unreadable, and the other store's may replace it.
pub(crate) struct Damage(pub Error);

type Undamaged<T> = std::result::Result<T, Damage>;

impl RootSlot {
    pub fn new(store: Storage, path: &'static str) -> Self {
        Self { store, path, known: Mutex::default(), sweeping: Mutex::default() }
    }

    pub async fn read(&self) -> Result<Option<(Undamaged<Arc<Root>>, Version)>> {
        let mut damaged = None;
        loop {
            let before = self.known.lock().clone();
            let object = self.store.get_again(self.path, before.as_ref().map(|known| &known.object)).await?;
            let Some((bytes, version)) = object else { return Ok(None) };
            if let Some(known) =
                self.known_as(&version).or(before.clone()).filter(|known| known.object.1 == version)
            {
                return Ok(Some((Ok(known.root.clone()), version)));
            }
            match self.decode(bytes, version.clone(), before.as_deref()).await? {
                Ok(found) => {
                    let root = found.root.clone();
                    // A write may have ended during this read, and what it left is newer.
                    let mut known = self.known.lock();
                    if known.as_ref().map(Arc::as_ptr) == before.as_ref().map(Arc::as_ptr) {
                        *known = Some(Arc::new(found));
                    }
                    return Ok(Some((Ok(root), version)));
                }
                Err(damage) if damaged.as_ref() == Some(&version) => return Ok(Some((Err(damage), version))),
                // A base is also missing if a later root has given it up.
                Err(_) => damaged = Some(version),
            }
        }
    }

    /// Compare-and-swap. The root is stored as having been written in `incarnation`.
    pub async fn write(
        &self,
        root: &Root,
        incarnation: Option<u64>,
        expected: Option<&Version>,
    ) -> Result<Version> {
        let root = Arc::new(root.written_in(incarnation));
        let mut base = expected.and_then(|version| self.known_as(version)?.base.clone());
        let mut bytes =
            base.as_ref().map_or_else(|| root.encode(), |base| base.subtract_from(&root).encode())?;
        let mut new_base_version = None;
        if let Some((new_base, smaller)) = worthwhile_base(&root, bytes.len())? {
            new_base_version = Some(self.store.put_if_absent(&new_base.path, new_base.encode()?).await?);
            (base, bytes) = (Some(Arc::new(new_base)), smaller);
        }
        let version = match expected {
            Some(version) => self.store.put_if_unchanged(self.path, bytes.clone(), version).await?,
            None => self.store.put_if_absent(self.path, bytes.clone()).await?,
        };
        if let Some(base_version) = new_base_version {
            if base_version.incarnation() != version.incarnation() {
                return Err(
                    ErrorKind::StoreUnavailable.with("the store restarted while the catalog was written")
                );
            }
            *self.sweeping.lock() = Some(spawn(sweep(self.store.clone(), self.path)));
        }
        *self.known.lock() = Some(Arc::new(Known { object: (bytes, version.clone()), root, base }));
        Ok(version)
    }

    /// Reads the base again and again, and writes it anew if it is damaged. Checks and commits never touch it.
    pub async fn keep_scrubbing(&self) {
        // A service mends its own disks.
        while !self.store.is_service() {
            let bytes = self.scrub().await.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot check the catalog's base");
                0
            });
            tokio::time::sleep(Duration::from_secs(1 + (bytes / SCRUBBED_BYTES_PER_SECOND) as u64)).await;
        }
    }

    /// Returns how many bytes it has read.
    async fn scrub(&self) -> Result<usize> {
        let known_base = || self.known.lock().as_ref()?.base.clone();
        let Some(base) = known_base() else { return Ok(0) };
        let stored =
            self.store.get_again(&base.path, None).await?.map(|(bytes, _)| bytes).unwrap_or_default();
        if checksum::proves_whole(stored.clone()) {
            return Ok(stored.len());
        }
        // The base may have been given up meanwhile, or the store may have another disk.
        let has_root = matches!(self.read().await?, Some((Ok(_), _)));
        if has_root && known_base().is_some_and(|current| Arc::ptr_eq(&current, &base)) {
            tracing::warn!(
                path = base.path,
                "the catalog's base is damaged or missing, and is written again"
            );
            self.store.put(&base.path, base.encode()?).await?;
        }
        Ok(stored.len())
    }

    fn known_as(&self, version: &Version) -> Option<Arc<Known>> {
        self.known.lock().clone().filter(|known| known.object.1 == *version)
    }

    async fn decode(
        &self,
        bytes: Bytes,
        version: Version,
        before: Option<&Known>,
    ) -> Result<Undamaged<Known>> {
        let mut root = match Root::decode(self.path, bytes.clone()) {
            Ok(root) => root,
            // A later version wrote it, and it must not be replaced.
            Err(error) if checksum::proves_whole(bytes.clone()) => return Err(error),
            Err(error) => return Ok(Err(Damage(error))),
        };
        let mut base = None;
        if let Some(reference) = root.base.take() {
            // A store that has restarted must show that it still has the base.
            let before = before.filter(|before| before.object.1.incarnation() == version.incarnation());
            let found = match before
                .and_then(|before| before.base.clone())
                .filter(|base| base.path == reference.path)
            {
                Some(same) => same,
                None => match self.read_base(&reference.path).await? {
                    Ok(found) => Arc::new(found),
                    Err(damage) => return Ok(Err(damage)),
                },
            };
            base.insert(found).add_to(&mut root, reference);
        }
        Ok(Ok(Known { object: (bytes, version), root: Arc::new(root), base }))
    }

    async fn read_base(&self, path: &str) -> Result<Undamaged<Base>> {
        let missing = || ErrorKind::Corrupt.with(format!("{path} is missing, and {} needs it", self.path));
        let found = self.store.get_again(path, None).await?.ok_or_else(missing);
        Ok(found.and_then(|(bytes, _)| Base::decode(path, bytes)).map_err(Damage))
    }
}

/// Returns a new base and the root's bytes with it, if they are much fewer than `bytes`. Users and workers stay in the
/// root, and can make it large by themselves.
fn worthwhile_base(root: &Root, bytes: usize) -> Result<Option<(Base, Bytes)>> {
    if bytes <= LARGE_ROOT_BYTES {
        return Ok(None);
    }
    let base = Base::of(root, format!("{BASES_FOLDER}/{:020}-{}.json", root.revision, Uuid::new_v4()));
    let smaller = base.subtract_from(root).encode()?;
    Ok((smaller.len() + LARGE_ROOT_BYTES / 2 < bytes).then_some((base, smaller)))
}

async fn sweep(store: Storage, root_path: &'static str) {
    if let Err(error) = delete_unused_bases(&store, root_path).await {
        tracing::warn!(%error, "old bases of the catalog stay until the next is written");
    }
}

async fn delete_unused_bases(store: &Storage, root_path: &str) -> Result<()> {
    let read_root = async || {
        let Some((bytes, _)) = store.get_versioned(root_path).await? else { return Ok(None) };
        Root::decode(root_path, bytes).map(|root| root.base.map(|base| base.path))
    };
    let Some(current) = read_root().await? else { return Ok(()) };
    // Paths sort by revision. A base with a later one may belong to a root that is about to be written.
    let (revision, _) = current.split_once('-').unwrap_or_default();
    let older = store.list(BASES_FOLDER).await?.into_iter().filter(|object| object.path.as_str() < revision);
    let files = older.map(|object| (store.clone(), object.path)).collect();
    // The store may have gone back since the first read, to a root that needs one of these.
    let confirm = async {
        match read_root().await?.as_ref() == Some(&current) {
            true => Ok(()),
            false => Err(ErrorKind::Conflict.with("the catalog has another base")),
        }
    };
    reused_names::delete(files, confirm).await.map(drop)
}
