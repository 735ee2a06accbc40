//! Where the root is kept: on the first store, and with several stores, in a copy on the second.
//!
//! The first store alone decides races, by compare-and-swap. The copy is written after it, and before the
//! commit is acknowledged or shown to anyone. So the copy is never ahead of a first store that is well, and it
//! never lacks a commit that a client knows of. If the root does not include the copy, the first store has
//! lost writes, and the copy takes its place at the next takeover. Either counts as lost if it is
//! damaged while the other is whole.

use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_storage::wire::Restart;
use crossdock_storage::{Storage, Version};

use crate::root::Root;
use crate::{checksum, rollback, stores};

const PATH: &str = "catalog/root.json";
const COPY_PATH: &str = "catalog/root-copy.json";
/// Written only to learn whether the copy could be. It is not empty, since a disk that takes no data may still take that.
const PROBE_PATH: &str = "catalog/root-probe.json";

pub(crate) struct RootStore {
    first: Storage,
    second: Option<Storage>,
}

/// The latest root that any store holds.
pub(crate) struct Latest {
    pub root: Root,
    /// Of what the first store holds, which may be an older root.
    pub version: Option<Version>,
    /// Whether no later root can have been lost: a store that holds this one has not restarted since it was written.
    pub is_certain: bool,
    /// If it is not certain: the least suspect of the ways in which those stores have restarted.
    pub restart: Restart,
}

/// What one store holds in the root's place.
#[derive(Default)]
struct Stored {
    root: Option<Root>,
    version: Option<Version>,
    /// Why there is a version, and no root.
    damage: Option<Error>,
}

impl Stored {
    fn whole(self) -> Option<(Root, Version)> {
        self.root.zip(self.version)
    }
}

impl RootStore {
    pub fn new(storage: &Storage) -> Self {
        Self { first: storage.store(0), second: storage.each_store().nth(1) }
    }

    pub async fn latest(&self) -> Result<Option<Latest>> {
        // The copy is read first, so that a commit between the two reads cannot put it ahead.
        let copy = self.read_copy().await?;
        let stored = read(&self.first, PATH).await?;
        let (version, damage) = (stored.version.clone(), stored.damage.clone().or(copy.damage.clone()));
        let (stored, copy) = (stored.whole(), copy.whole());
        let is_certain =
            stored.iter().chain(&copy).any(|(root, version)| root.incarnation == version.incarnation());
        let restart_of =
            |(root, version): &(Root, Version)| Restart::between(root.incarnation, version.incarnation());
        let restart = stored.iter().chain(&copy).map(restart_of).max().unwrap_or(Restart::InPlace);
        let root = match (stored.map(|(root, _)| root), copy) {
            (Some(root), Some((copy, _)))
                if copy.cluster != root.cluster || root.includes(copy.checkpoint()) =>
            {
                root
            }
            (_, Some((root, _))) | (Some(root), None) => root,
            (None, None) => return damage.map_or(Ok(None), Err),
        };
        Ok(Some(Latest { root, version, is_certain, restart }))
    }

    /// Reads the first store's root, and checks it as [`Self::check_ours`] does.
    pub async fn read_ours(&self, known: &Root) -> Result<(Version, bool)> {
        let (root, version) = self.read_first().await?.ok_or_else(|| stores::lost(0, known.cluster))?;
        let is_certain = self.check_ours(known, &root, &version).await?;
        Ok((version, is_certain))
    }

    pub async fn read_first(&self) -> Result<Option<(Root, Version)>> {
        let stored = read(&self.first, PATH).await?;
        match stored.damage {
            Some(damage) if self.read_copy().await?.root.is_none() => Err(damage),
            _ => Ok(stored.whole()),
        }
    }

    /// `root` and `version` are what the first store held at some moment after `known` had been stored. Fails unless that
    /// is `known` or a later commit of the same coordinator.
    ///
    /// A store that has restarted may have gone back to a time before we were replaced. So this also returns whether
    /// one that has not restarted says the same.
    pub async fn check_ours(&self, known: &Root, root: &Root, version: &Version) -> Result<bool> {
        if root.coordinator != known.coordinator || root.revision < known.revision {
            return Err(divergence(0, known, root));
        }
        if version.incarnation() == known.incarnation {
            return Ok(true);
        }
        Ok(self
            .read_our_copy(known)
            .await?
            .is_some_and(|(copy, version)| copy.incarnation == version.incarnation()))
    }

    /// Returns whether the copy, if there should be one, has reached `known`. Fails if it is a successor's.
    pub async fn check_copy(&self, known: &Root) -> Result<bool> {
        let copy = self.read_our_copy(known).await?;
        Ok(self.second.is_none() || copy.is_some_and(|(copy, _)| copy.revision >= known.revision))
    }

    /// `None` also if it is a predecessor's.
    async fn read_our_copy(&self, known: &Root) -> Result<Option<(Root, Version)>> {
        match self.read_copy().await?.whole() {
            Some((copy, version)) if copy.coordinator == known.coordinator => Ok(Some((copy, version))),
            Some((copy, _)) if !known.includes(copy.checkpoint()) => Err(divergence(1, known, &copy)),
            _ => Ok(None),
        }
    }

    /// Returns once the second store answers. A commit that found it away only after writing to the first
    /// would be left in doubt, and would hold up every read.
    pub async fn wait_for_second_store(&self) -> Result<()> {
        let Some(second) = &self.second else { return Ok(()) };
        second.find(COPY_PATH).await.map(drop)
    }

    /// Returns once the second store takes a write. One whose disk has gone read-only still answers.
    pub async fn wait_until_second_store_writes(&self) -> Result<()> {
        let Some(second) = &self.second else { return Ok(()) };
        second.put(PROBE_PATH, "{}".into()).await
    }

    /// The compare-and-swap on the first store. It must be followed by [`Self::write_copy`].
    pub async fn write_first(&self, root: &Root, expected: Option<&Version>) -> Result<Version> {
        write(&self.first, PATH, root, expected).await
    }

    /// Brings the copy up to `root`, which the first store has taken. It never puts the copy back.
    pub async fn write_copy(&self, root: &Root) -> Result<()> {
        let Some(second) = &self.second else { return Ok(()) };
        let mut tries = 0;
        loop {
            tries += 1;
            let Stored { root: copy, version, .. } = self.read_copy().await?;
            if let Some(copy) = copy.filter(|copy| !root.includes(copy.checkpoint())) {
                let is_ahead = copy.includes(root.checkpoint());
                return if is_ahead { Ok(()) } else { Err(divergence(1, root, &copy)) };
            }
            let incarnation = version.as_ref().and_then(Version::incarnation);
            match write(second, COPY_PATH, &root.written_in(incarnation), version.as_ref()).await {
                Err(error) if stores::is_worth_repeating(&error, tries) => {}
                outcome => return outcome.map(drop),
            }
        }
    }

    async fn read_copy(&self) -> Result<Stored> {
        let Some(second) = &self.second else { return Ok(Stored::default()) };
        read(second, COPY_PATH).await
    }
}

async fn read(store: &Storage, path: &str) -> Result<Stored> {
    let Some((bytes, version)) = store.get_versioned(path).await? else { return Ok(Stored::default()) };
    match Root::decode(path, bytes.clone()) {
        Ok(root) => Ok(Stored { root: Some(root), version: Some(version), damage: None }),
        // A later version wrote it, and it must not be replaced.
        Err(error) if checksum::proves_whole(bytes) => Err(error),
        Err(error) => {
            tracing::warn!(%error, "a store holds a damaged root");
            Ok(Stored { root: None, version: Some(version), damage: Some(error) })
        }
    }
}

async fn write(store: &Storage, path: &str, root: &Root, expected: Option<&Version>) -> Result<Version> {
    match expected {
        Some(version) => store.put_if_unchanged(path, root.encode()?, version).await,
        None => store.put_if_absent(path, root.encode()?).await,
    }
}

/// Why the store at `position` holds `found`, which does not follow from `known` by our own commits.
fn divergence(position: usize, known: &Root, found: &Root) -> Error {
    if found.cluster != known.cluster {
        stores::foreign(position, found.cluster, known.cluster)
    } else if found.epoch > known.epoch {
        let message =
            format!("this coordinator (epoch {}) has been replaced by epoch {}", known.epoch, found.epoch);
        ErrorKind::Superseded.with(message)
    } else {
        rollback::refusal(found.revision, known.revision)
    }
}
