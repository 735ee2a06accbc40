//! A mark on every store that says whose it is, where in the list it belongs, and whether it has all its files.
//!
//! Objects are spread by their store's position, so an added, removed or moved store would make tables look
//! damaged or gone. A store may change its address.
//!
//! With several stores, a commit that adds files first raises every mark to a new [`Sequence`], then checks that
//! the files are there, and then names that sequence in the root. So a disk whose mark has reached the root's
//! sequence has every committed file, and any other is behind. It is put right by [`crate::catch_up`].
//! The marks are also raised after files have been deleted for good, so a disk that still has those is behind too.
//!
//! A mark speaks only for the folder in which it was written, and for the history of that time. A copy of the folder may
//! have been cut short, and a restored root may name files that the store has since deleted. Then the mark is in doubt.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crossdock_commit::errors::{foreign, is_worth_repeating, lost, wrong_stores};
use crossdock_protocol::{Checkpoint, ClusterId, Epoch, Error, ErrorKind, Result};
use crossdock_storage::wire::Restart;
use crossdock_storage::{Storage, Version};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use uuid::Uuid;

use crate::checksum;
use crate::expiry::unless_gone;
use crate::root::Root;

const PATH: &str = "catalog/store.json";
const CONCURRENT_LOOKUPS: usize = 32;
const MAX_REPAIRS: u32 = 3;

/// Orders the raisings of the marks. No two have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Sequence(Epoch, u64);

impl Sequence {
    pub const fn first_of(epoch: Epoch) -> Self {
        Self(epoch, 0)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Mark {
    cluster: ClusterId,
    position: usize,
    stores: usize,
    /// `None` until the store has been given its files.
    #[serde(default)]
    pub sequence: Option<Sequence>,
    /// With `coordinator`, a commit that was durable when the mark was written.
    #[serde(default)]
    pub revision: u64,
    #[serde(default)]
    coordinator: Uuid,
    /// On the first store, a coordinator that is to stop, because its commits keep a successor from taking over.
    #[serde(default)]
    replaced: Option<Uuid>,
    /// The incarnation in which the store's files were last compared with its neighbours', or 0 on S3.
    #[serde(default)]
    compared_in: Option<u64>,
}

impl Mark {
    pub fn new(position: usize, stores: usize, sequence: Option<Sequence>, commit: Checkpoint) -> Self {
        let Checkpoint { cluster, revision, coordinator, .. } = commit;
        Self { cluster, position, stores, sequence, revision, coordinator, replaced: None, compared_in: None }
    }

    /// For a store that has just been given its files, and whose mark has that `version`.
    pub fn compared(self, version: &Version) -> Self {
        Self { compared_in: Some(version.incarnation().unwrap_or(0)), ..self }
    }

    fn checkpoint(&self) -> Checkpoint {
        let epoch = self.sequence.map_or(Epoch(0), |Sequence(epoch, _)| epoch);
        Checkpoint { cluster: self.cluster, epoch, revision: self.revision, coordinator: self.coordinator }
    }

    pub async fn write(&self, store: &Storage, expected: Option<&Version>) -> Result<Version> {
        let bytes = checksum::add(serde_json::json!(self).to_string().as_bytes());
        match expected {
            Some(version) => store.put_if_unchanged(PATH, bytes, version).await,
            None => store.put_if_absent(PATH, bytes).await,
        }
    }

    async fn read(store: &Storage) -> Result<Option<(Self, Version)>> {
        let Some((bytes, version)) = store.get_versioned(PATH).await? else { return Ok(None) };
        let mark = serde_json::from_slice(&checksum::verify(PATH, bytes)?);
        let mark = mark.map_err(|error| ErrorKind::Corrupt.with(format!("{PATH} is damaged: {error}")))?;
        Ok(Some((mark, version)))
    }

    fn check_place(&self, cluster: ClusterId, position: usize, stores: usize) -> Result<()> {
        if self.cluster != cluster {
            return Err(foreign(position, self.cluster, cluster));
        }
        if (self.position, self.stores) != (position, stores) {
            return Err(wrong_stores(format!(
                "the list of stores has changed: store {} of {stores} was store {} of {}",
                position + 1,
                self.position + 1,
                self.stores
            )));
        }
        Ok(())
    }
}

/// What each store held when it was asked, by position.
pub(crate) struct Marks(pub Vec<Option<(Mark, Version)>>);

impl Marks {
    pub async fn read(storage: &Storage) -> Result<Self> {
        try_join_all(storage.each_store().map(|store| async move { Mark::read(&store).await }))
            .await
            .map(Self)
    }

    /// The commits that the marks remember.
    pub fn checkpoints(&self) -> impl Iterator<Item = Checkpoint> {
        self.0.iter().flatten().map(|(mark, _)| mark.checkpoint())
    }

    /// The positions of the stores that remember a commit which `root` lacks.
    pub fn ahead_of(&self, root: &Root) -> Vec<usize> {
        let is_ahead = |&position: &usize| {
            self.0[position].as_ref().is_some_and(|(mark, _)| !root.includes(mark.checkpoint()))
        };
        (0..self.0.len()).filter(is_ahead).collect()
    }

    /// Which life of each store answered.
    pub fn incarnations(&self) -> Vec<Option<u64>> {
        self.0.iter().map(|found| found.as_ref()?.1.incarnation()).collect()
    }

    /// Says of each store whether it may lack files, whatever its mark's sequence.
    pub fn in_doubt(&self) -> Vec<bool> {
        let is_in_doubt = |(mark, version): &(Mark, Version)| {
            mark.compared_in.is_none()
                || Restart::between(mark.compared_in, version.incarnation()) != Restart::InPlace
        };
        self.0.iter().map(|found| self.0.len() > 1 && found.as_ref().is_some_and(is_in_doubt)).collect()
    }

    /// Has the next takeover compare the files of all the stores, now that `root` is restored.
    ///
    /// A store that remembers a later commit may hold later files under names that `root` uses. It counts as behind from
    /// now on, so that those are replaced, unless a neighbour could not stand in for it.
    pub async fn cast_doubt(&self, storage: &Storage, root: &Root) -> Result<()> {
        let count = self.0.len();
        let is_as_restored = |position: usize| {
            let found = self.0[position % count].as_ref();
            found.is_some_and(|(mark, _)| mark.sequence >= root.sequence && root.includes(mark.checkpoint()))
        };
        for (position, found) in self.0.iter().enumerate() {
            let Some((mark, version)) = found else { continue };
            let mut mark = Mark { compared_in: None, ..mark.clone() };
            if !is_as_restored(position)
                && is_as_restored(position + count - 1)
                && is_as_restored(position + 1)
            {
                mark.sequence = None;
            }
            mark.write(&storage.store(position), Some(version)).await?;
        }
        Ok(())
    }

    /// Fails if any mark is that of another cluster, or of another place in the list.
    pub fn check_places(&self, cluster: ClusterId) -> Result<()> {
        let mut marks =
            self.0.iter().enumerate().filter_map(|(position, found)| Some((position, found.as_ref()?)));
        marks.try_for_each(|(position, (mark, _))| mark.check_place(cluster, position, self.0.len()))
    }
}

/// Asks the coordinator of `root` to stop committing.
pub(crate) async fn ask_to_yield(storage: &Storage, root: &Root) -> Result<()> {
    let first = storage.store(0);
    let Some((mark, version)) = Mark::read(&first).await? else { return Ok(()) };
    if mark.replaced != Some(root.coordinator) {
        Mark { replaced: Some(root.coordinator), ..mark }.write(&first, Some(&version)).await?;
    }
    Ok(())
}

/// A serving coordinator's hold on the marks.
pub(crate) struct Stores {
    storage: Storage,
    /// Every mark has been seen at this sequence or a later one.
    reached: Mutex<Sequence>,
    /// Counts the commits that have asked for the marks to be raised.
    requests: AtomicU64,
    raising: tokio::sync::Mutex<()>,
    /// Which life of each store answered the last check.
    incarnations: Mutex<Vec<Option<u64>>>,
    /// Told when those change, and at the first check.
    pub has_restarted: Notify,
    /// The stores that have been given another folder, whose files are yet to be checked: their incarnations, by position.
    pub moved: Mutex<BTreeMap<usize, Option<u64>>>,
}

impl Stores {
    pub fn new(storage: Storage, reached: Sequence) -> Self {
        Self {
            storage,
            reached: Mutex::new(reached),
            requests: 0.into(),
            raising: Default::default(),
            incarnations: Mutex::default(),
            has_restarted: Notify::new(),
            moved: Mutex::default(),
        }
    }

    pub fn reached(&self) -> Sequence {
        *self.reached.lock()
    }

    /// Fails with `StoreLostData` if a store is not as we left it, and with `Superseded` if we are asked to yield.
    pub async fn check(&self, ours: Checkpoint) -> Result<()> {
        let marks = (0..self.storage.store_count()).map(|position| self.read_mark(position, ours));
        let found: Vec<_> =
            try_join_all(marks).await?.iter().map(|(_, version)| version.incarnation()).collect();
        let mut known = self.incarnations.lock();
        for (position, (&earlier, &later)) in known.iter().zip(&found).enumerate() {
            if Restart::between(earlier, later) != Restart::InPlace {
                self.moved.lock().insert(position, later);
            }
        }
        if *known != found {
            *known = found;
            self.has_restarted.notify_one();
        }
        Ok(())
    }

    /// Says which of the files at `paths` is missing. If none is, every copy of each is on a disk whose mark has got
    /// to [`Self::reached`]. A copy that a store has lost is made again from the other.
    pub async fn find_loss(&self, paths: &[String], ours: Checkpoint) -> Result<Option<Error>> {
        let mut repairs = 0;
        loop {
            // Again after a repair, since a disk may have had the last mark without the new copies.
            self.raise(ours).await?;
            let missing = self.missing_copies(paths).await?;
            if missing.is_empty() {
                return Ok(None);
            }
            repairs += 1;
            for (path, holder) in missing {
                if repairs > MAX_REPAIRS || !self.copy_again(path, holder).await? {
                    let message = format!("store {} has lost {path} since it was written", holder + 1);
                    let loss = ErrorKind::StoreUnavailable.with(message);
                    return Ok(Some(loss.with_hint("Nothing was saved. Repeat the write.")));
                }
            }
        }
    }

    /// Each with the position of the store that lacks it.
    async fn missing_copies<'a>(&self, paths: &'a [String]) -> Result<Vec<(&'a String, usize)>> {
        let copies =
            paths.iter().flat_map(|path| self.storage.holders_of(path).map(move |holder| (path, holder)));
        let lookups = copies.map(|(path, holder)| async move {
            let found = self.storage.store(holder).find(path).await?;
            Result::<_>::Ok(found.is_none().then_some((path, holder)))
        });
        let lookups = stream::iter(lookups.collect::<Vec<_>>()).buffer_unordered(CONCURRENT_LOOKUPS);
        Ok(lookups.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Returns whether another store had the file.
    async fn copy_again(&self, path: &str, to: usize) -> Result<bool> {
        let Some(from) = self.storage.holders_of(path).find(|&holder| holder != to) else { return Ok(false) };
        let Some(file) = self.storage.store(from).find(path).await? else { return Ok(false) };
        Ok(unless_gone(self.storage.copy_between(from, to, path, file.bytes).await)?.is_some())
    }

    /// One raising serves all who asked before it began.
    pub async fn raise(&self, ours: Checkpoint) -> Result<()> {
        if self.storage.store_count() == 1 {
            return Ok(());
        }
        let needed = Sequence(ours.epoch, self.requests.fetch_add(1, SeqCst) + 1);
        let _turn = self.raising.lock().await;
        if self.reached() >= needed {
            return Ok(());
        }
        let next = Sequence(ours.epoch, self.requests.load(SeqCst));
        try_join_all((0..self.storage.store_count()).map(|position| self.raise_mark(position, next, ours)))
            .await?;
        *self.reached.lock() = next;
        Ok(())
    }

    async fn raise_mark(&self, position: usize, next: Sequence, ours: Checkpoint) -> Result<()> {
        let mut tries = 0;
        loop {
            tries += 1;
            let (mark, version) = self.read_mark(position, ours).await?;
            if mark.sequence >= Some(next) {
                return Ok(());
            }
            let raised =
                Mark { compared_in: mark.compared_in, ..Mark::new(position, mark.stores, Some(next), ours) };
            match raised.write(&self.storage.store(position), Some(&version)).await {
                Err(error) if is_worth_repeating(&error, tries) => {}
                outcome => return outcome.map(drop),
            }
        }
    }

    async fn read_mark(&self, position: usize, ours: Checkpoint) -> Result<(Mark, Version)> {
        let reached = self.reached();
        let found = Mark::read(&self.storage.store(position)).await?;
        let (mark, version) = found.ok_or_else(|| lost(position, ours.cluster))?;
        mark.check_place(ours.cluster, position, self.storage.store_count())?;
        if mark.replaced == Some(ours.coordinator) {
            let message =
                format!("this coordinator (epoch {}) has been replaced by one that is starting", ours.epoch);
            return Err(ErrorKind::Superseded.with(message));
        }
        if mark.sequence < Some(reached) {
            return Err(gone_back(position));
        }
        Ok((mark, version))
    }
}

/// No option excuses this, since the root would name files that are nowhere.
pub(crate) fn gone_back(position: usize) -> Error {
    let message = format!(
        "store {} has gone back to an older copy, and lacks files that the catalog names",
        position + 1
    );
    ErrorKind::StoreLostData.with(message).with_hint(
        "Give that store its latest disk. To restore a backup instead, put every store back to it.",
    )
}
