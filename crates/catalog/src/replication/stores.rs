//! A mark on every store that says whose it is, where in the list it belongs, and whether it has all its files.
//!
//! Objects are spread by their store's position, so an added, removed or moved store would make tables look
//! damaged or gone. A mark also has the timeline and the addresses by which [`crossdock_commit::StoreList`] tells a copy.
//!
//! With several stores, a commit that adds files first raises every mark to a new [`Sequence`], then checks that
//! the files are there, and then names that sequence in the root. So a disk whose mark has reached the root's
//! sequence has every committed file, and any other is behind. It is put right by [`crate::replication::catch_up`].
//! The marks are also raised after files have been deleted for good, so a disk that still has those is behind too.
//!
//! A store that holds no root, and is away, slow or empty, is *excluded*: files then go to their third place instead. The other marks
//! first record its absence, with the sequence that its own had reached. A disk that comes back with that sequence has
//! all the copies that were ever counted on it, and [`crate::replication::readmission`] gives it the rest.
//!
//! A mark speaks only for the folder in which it was written, and for the history of that time. A copy of the folder may
//! have been cut short, and a restored root may name files that the store has since deleted. Then the mark is in doubt.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use crossdock_commit::Record;
use crossdock_commit::errors::{foreign, is_worth_repeating, lost, wrong_stores};
use crossdock_protocol::{Checkpoint, ClusterId, Epoch, Error, ErrorKind, Result, Timeline};
use crossdock_storage::wire::{Restart, wrong_identity};
use crossdock_storage::{Copies, MAX_PLACES, ROOT_STORES, Storage, TABLES_FOLDER, Version, may_be_reused};
use crossdock_table_format::checksum;
use crossdock_table_format::errors::unless_gone;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use uuid::Uuid;

use crate::replication::lag::{Lags, Request, Round};
use crate::root::Root;

const PATH: &str = "catalog/store.json";
/// Written only to time a store's disk.
const PROBE_PATH: &str = "catalog/store-probe.json";
const CONCURRENT_LOOKUPS: usize = 32;
const MAX_REPAIRS: u32 = 5;
/// A store that answers probes is excluded too if it takes this long over its mark, however slow the others are.
const MARK_TIMEOUT: Duration = Duration::from_secs(10);

/// The stores that have been excluded and have yet to catch up, by position, with the sequence that each has reached.
pub(crate) type Absences = BTreeMap<usize, Sequence>;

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
    #[serde(default)]
    pub timeline: Timeline,
    position: usize,
    stores: usize,
    /// `None` until the store has been given its files.
    #[serde(default)]
    pub sequence: Option<Sequence>,
    /// Whether the store came back empty, and has since been given only copies of what other stores hold.
    #[serde(default)]
    is_refilling: bool,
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
    #[serde(default)]
    absences: Absences,
    /// What each store of the list calls its own address. Earlier versions recorded none.
    #[serde(default)]
    pub own_addresses: Option<Vec<Option<String>>>,
    /// The last of those versions recorded its coordinator's `--store` instead.
    #[serde(default, rename = "addresses", skip_serializing)]
    earlier_urls: Option<String>,
}

impl Mark {
    pub fn new(storage: &Storage, position: usize, sequence: Option<Sequence>, commit: Checkpoint) -> Self {
        let Checkpoint { cluster, timeline, revision, coordinator, .. } = commit;
        Self {
            cluster,
            timeline,
            position,
            stores: storage.store_count(),
            sequence,
            is_refilling: false,
            revision,
            coordinator,
            replaced: None,
            compared_in: None,
            absences: Absences::new(),
            own_addresses: Some(storage.own_addresses()),
            earlier_urls: None,
        }
    }

    /// `version` is that of this mark, on its store in `storage`.
    pub fn record(&self, storage: &Storage, version: &Version) -> Record {
        if let Some(addresses) = &self.own_addresses {
            return Record::Addresses(addresses.clone());
        }
        let has_new_url =
            |urls: &String| urls.split(',').nth(self.position) != storage.urls().nth(self.position);
        let has_new_folder =
            |earlier| Restart::between(Some(earlier), version.incarnation()) != Restart::InPlace;
        let by_url = self.earlier_urls.as_ref().map(has_new_url);
        Record::Earlier { looks_copied: by_url.or(self.compared_in.map(has_new_folder)) }
    }

    /// Adds the addresses that were not known, as of a store that has just been upgraded. Only an operator changes one.
    fn with_addresses_of(self, storage: &Storage) -> Self {
        let mut recorded = self.own_addresses.into_iter().flatten();
        let addresses = storage.own_addresses().into_iter().map(|now| recorded.next().flatten().or(now));
        Self { own_addresses: Some(addresses.collect()), ..self }
    }

    /// Stores [`Self::with_addresses_of`], if that adds any. After a failure, the next check of the marks tries again.
    pub async fn complete_addresses(&self, storage: &Storage, version: &Version) {
        let completed = self.clone().with_addresses_of(storage);
        if completed.own_addresses != self.own_addresses {
            completed.write(&storage.store(self.position), Some(version)).await.ok();
        }
    }

    /// For a store that has just been given its files, and whose mark has that `version`.
    pub fn compared(self, version: &Version) -> Self {
        Self { compared_in: Some(version.incarnation().unwrap_or(0)), ..self }
    }

    fn checkpoint(&self) -> Checkpoint {
        let epoch = self.sequence.map_or(Epoch(0), |Sequence(epoch, _)| epoch);
        let Self { cluster, timeline, revision, coordinator, .. } = *self;
        Checkpoint { cluster, timeline, epoch, revision, coordinator }
    }

    pub async fn write(&self, store: &Storage, expected: Option<&Version>) -> Result<Version> {
        let bytes = checksum::add(serde_json::json!(self).to_string().as_bytes());
        match expected {
            Some(version) => store.put_if_unchanged(PATH, bytes, version).await,
            None => store.put_if_absent(PATH, bytes).await,
        }
    }

    /// Writes the mark of a store that has none, or a damaged one.
    pub async fn write_first(&self, store: &Storage) -> Result<Version> {
        let damaged = store.get_again(PATH, None).await?.filter(|(bytes, _)| Self::decode(bytes).is_err());
        self.write(store, damaged.as_ref().map(|(_, version)| version)).await
    }

    /// A damaged mark counts as none if there are other stores, from which this one then catches up.
    async fn read(store: &Storage) -> Result<Option<(Self, Version)>> {
        let Some((bytes, version)) = store.get_again(PATH, None).await? else { return Ok(None) };
        match Self::decode(&bytes) {
            Err(error) if store.is_replicated() && !checksum::proves_whole(bytes) => {
                tracing::warn!(%error, store = store.urls().next(), "a store's mark cannot be read");
                Ok(None)
            }
            mark => Ok(Some((mark?, version))),
        }
    }

    fn decode(bytes: &Bytes) -> Result<Self> {
        let mark = serde_json::from_slice(&checksum::verify(PATH, bytes.clone())?);
        mark.map_err(|error| ErrorKind::Corrupt.with(format!("{PATH} is damaged: {error}")))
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

    /// As the latest mark has them.
    pub fn absences(&self) -> Absences {
        let latest = self.0.iter().flatten().max_by_key(|(mark, _)| mark.sequence);
        latest.map(|(mark, _)| mark.absences.clone()).unwrap_or_default()
    }

    /// The absences, if each is that of a store which is being refilled.
    pub fn refills(&self) -> Option<Absences> {
        let is_refilling =
            |&position: &usize| self.0[position].as_ref().is_some_and(|(mark, _)| mark.is_refilling);
        Some(self.absences()).filter(|absences| !absences.is_empty() && absences.keys().all(is_refilling))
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

    /// Makes one `change` to every mark, in turn. It fails with `Conflict` if one has changed since it was read.
    pub async fn amend(&mut self, storage: &Storage, change: impl Fn(&mut Mark)) -> Result<()> {
        for (mark, version) in self.0.iter_mut().flatten() {
            let before = (mark.timeline, mark.own_addresses.clone());
            change(mark);
            if before != (mark.timeline, mark.own_addresses.clone()) {
                *version = mark.write(&storage.store(mark.position), Some(version)).await?;
            }
        }
        Ok(())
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

/// How a takeover leaves the marks.
pub(crate) struct Progress {
    /// The mark of every store that is not absent has reached this sequence.
    pub reached: Sequence,
    pub absences: Absences,
}

/// What an absent store has come back with.
pub(crate) enum Comeback {
    OwnDisk,
    /// It is being refilled, and its mark has this version.
    NewDisk(Version),
}

/// A serving coordinator's hold on the marks.
pub(crate) struct Stores {
    storage: Storage,
    /// The mark of every store that is not absent has been seen at this sequence or a later one.
    reached: Mutex<Sequence>,
    absences: Mutex<Absences>,
    lags: Lags,
    /// Set once an excluded store has come back without its data.
    loss: Mutex<Option<Error>>,
    /// Counts the commits that have asked for the marks to be raised.
    requests: AtomicU64,
    raising: tokio::sync::Mutex<()>,
    /// Which life of each store answered the last check.
    incarnations: Mutex<BTreeMap<usize, Option<u64>>>,
    /// Told when those change, and at the first check.
    pub has_restarted: Notify,
    /// Counts the same events. A store that restarts may have lost files, though its mark is up to date.
    pub restarts: watch::Sender<u64>,
    /// How many of the `restarts` had been seen when the latest complete comparison of the stores' files began.
    pub compared_restarts: AtomicU64,
    /// Told when a store that was absent has caught up.
    pub has_readmitted: Notify,
    /// The stores that have been given another folder, whose files are yet to be checked: their incarnations, by position.
    pub moved: Mutex<BTreeMap<usize, Option<u64>>>,
}

impl Stores {
    pub fn new(storage: Storage, Progress { reached, absences }: Progress) -> Self {
        absences.keys().for_each(|&position| storage.set_excluded(position, true));
        Self {
            storage: storage.outlasting_new_disks(),
            reached: Mutex::new(reached),
            absences: Mutex::new(absences),
            lags: Lags::default(),
            loss: Mutex::default(),
            requests: 0.into(),
            raising: Default::default(),
            incarnations: Mutex::default(),
            has_restarted: Notify::new(),
            restarts: watch::Sender::new(0),
            compared_restarts: 0.into(),
            has_readmitted: Notify::new(),
            moved: Mutex::default(),
        }
    }

    pub fn reached(&self) -> Sequence {
        *self.reached.lock()
    }

    /// Fails with `StoreLostData` if a store is not as we left it, and with `Superseded` if we are asked to yield.
    /// It excludes a store that is away, so that listings and deletions go on without it.
    pub async fn check(&self, ours: Checkpoint) -> Result<()> {
        self.loss.lock().clone().map_or(Ok(()), Err)?;
        let absences = &self.absences.lock().clone();
        let round = &Round::begin(Request::Read);
        let checks = self.included().into_iter().map(|position| {
            self.unless_away(position, absences, round, async move {
                let (mark, version) = self.read_mark(position, ours).await?;
                self.note_incarnation(position, version.incarnation());
                mark.complete_addresses(&self.storage, &version).await;
                Ok(())
            })
        });
        if try_join_all(checks).await?.iter().any(Option::is_some) {
            self.raise(ours).await?;
        }
        Ok(())
    }

    fn note_incarnation(&self, position: usize, found: Option<u64>) {
        // The lock is held to the end, so that no other check passes before the restart is counted.
        let mut incarnations = self.incarnations.lock();
        let known = incarnations.insert(position, found);
        if Restart::between(known.flatten(), found) != Restart::InPlace {
            self.moved.lock().insert(position, found);
        }
        if known != Some(found) {
            self.ask_for_comparison();
            self.has_restarted.notify_one();
        }
    }

    /// Has the stores' files compared, as after a restart.
    pub fn ask_for_comparison(&self) {
        self.restarts.send_modify(|restarts| *restarts += 1);
    }

    pub fn has_absences(&self) -> bool {
        !self.absences.lock().is_empty()
    }

    /// Whether the stores' files have been compared since the latest restart that a check has seen.
    pub fn are_compared(&self) -> bool {
        self.compared_restarts.load(SeqCst) == *self.restarts.borrow()
    }

    pub fn is_absent(&self, position: usize) -> bool {
        self.absences.lock().contains_key(&position)
    }

    /// Waits for an absent store, and says whether it is back and takes writes. If its disk is neither its own nor
    /// empty, every later [`Self::check`] fails.
    pub async fn comeback(&self, position: usize, ours: Checkpoint) -> Option<Comeback> {
        let comeback = tokio::select! {
            biased;
            () = self.storage.until_disk_is_replaced(position) => self.accept_new_disk(position, ours).await,
            comeback = self.probe_absent(position, ours) => comeback,
        };
        match comeback {
            Ok(comeback) => comeback.filter(|_| !self.storage.unreachable_stores().contains(&position)),
            Err(error) if error.kind == ErrorKind::StoreLostData => {
                *self.loss.lock() = Some(error);
                None
            }
            Err(error) => {
                tracing::warn!(%error, "a store stays excluded");
                None
            }
        }
    }

    async fn probe_absent(&self, position: usize, ours: Checkpoint) -> Result<Option<Comeback>> {
        let store = self.storage.store(position);
        if let Some((mark, version)) = Mark::read(&store).await?.filter(|(mark, _)| mark.is_refilling) {
            mark.check_place(ours.cluster, position, self.storage.store_count())?;
            return Ok(Some(Comeback::NewDisk(version)));
        }
        let (mark, version) = self.read_mark(position, ours).await?;
        if !self.lags.is_slow(position) || !self.storage.is_excluded(position) {
            return mark.write(&store, Some(&version)).await.map(|_| Some(Comeback::OwnDisk));
        }
        let round = &Round::begin(Request::Write);
        let probes = self.storage.each_store().take(ROOT_STORES);
        let probes =
            probes.map(|store| round.measure(async move { store.put(PROBE_PATH, "{}".into()).await }));
        let probe = self.lags.unless_slow(position, round, store.put(PROBE_PATH, "{}".into()));
        let (references, probe) = tokio::join!(try_join_all(probes), probe);
        // If the store was prompt, the next look takes it back.
        references.and(probe.transpose()).map(|_| None)
    }

    /// Returns the identity of the disk that the store at `position` has been given. It fails unless that disk is new: it
    /// has no mark, and no file that might be an earlier one of its name.
    async fn check_new_disk(&self, position: usize) -> Result<u64> {
        let disk = self.storage.present_disk(position)?;
        let is_new = disk.find(PATH).await?.is_none()
            && !disk.list(TABLES_FOLDER).await?.iter().any(|file| may_be_reused(&file.path))
            && disk.own_addresses()[0] == self.storage.own_addresses()[position];
        disk.identities()[0].filter(|_| is_new).ok_or_else(|| wrong_disk(position))
    }

    async fn accept_new_disk(&self, position: usize, ours: Checkpoint) -> Result<Option<Comeback>> {
        if !self.storage.is_excluded(position) {
            // It was being readmitted. The next check excludes it again.
            return Ok(None);
        }
        self.storage.accept_disk(position, self.check_new_disk(position).await?);
        let mark = Mark { is_refilling: true, ..Mark::new(&self.storage, position, None, ours) };
        let version = mark.write_first(&self.storage.store(position)).await?;
        tracing::warn!(store = position + 1, "a store has a new disk, which is refilled in the background");
        Ok(Some(Comeback::NewDisk(version)))
    }

    /// Call it once a new disk has all that its store held when it was excluded. It then counts as that store's own.
    /// It fails if the store has restarted since its mark had that `version`.
    pub async fn end_refill(&self, position: usize, version: &Version, ours: Checkpoint) -> Result<()> {
        let mark =
            Mark::new(&self.storage, position, Some(self.reached_by(position)), ours).compared(version);
        mark.write(&self.storage.store(position), Some(version)).await?;
        self.incarnations.lock().remove(&position);
        Ok(())
    }

    /// Call it once the store at `position` has all its files. If it has been excluded again, it stays absent.
    pub async fn end_absence(&self, position: usize, ours: Checkpoint) -> Result<()> {
        let _turn = self.raising.lock().await;
        let mut absences = self.absences.lock().clone();
        if !self.storage.is_excluded(position) {
            absences.remove(&position);
        }
        self.raise_marks(absences, ours).await
    }

    /// Says which of the files at `paths` is missing. If none is, each is on two disks whose marks have been raised
    /// since it was written. A copy that a store lacks is made again from the other.
    pub async fn find_loss(&self, paths: &[String], ours: Checkpoint) -> Result<Option<Error>> {
        let loss = |message| {
            ErrorKind::StoreUnavailable.with(message).with_hint("Nothing was saved. Repeat the write.")
        };
        for _ in 0..=MAX_REPAIRS {
            let included = self.included();
            // Again after a repair, since a disk may have had the last mark without the new copies.
            self.raise(ours).await?;
            let lookups = paths.iter().map(|path| async move {
                // A copy fails as corrupt if its source is deleted meanwhile. The next round finds that out.
                let copies = unless_gone(self.storage.complete_copies(path).await)?;
                Result::<_>::Ok((path, copies.unwrap_or(Copies::Changed)))
            });
            let mut lookups = stream::iter(lookups.collect::<Vec<_>>()).buffer_unordered(CONCURRENT_LOOKUPS);
            let mut is_complete = true;
            while let Some((path, copies)) = lookups.try_next().await? {
                if let Copies::LostBy(holder) = copies {
                    return Ok(Some(loss(format!(
                        "store {} has lost {path} since it was written",
                        holder + 1
                    ))));
                }
                is_complete &= copies == Copies::Complete;
            }
            // The mark of a store that was readmitted meanwhile may not have been raised.
            if is_complete && self.included().iter().all(|position| included.contains(position)) {
                return Ok(None);
            }
        }
        Ok(Some(loss("the stores keep losing the files of a write".to_owned())))
    }

    /// One raising serves all who asked before it began.
    pub async fn raise(&self, ours: Checkpoint) -> Result<()> {
        if self.storage.store_count() == 1 {
            return Ok(());
        }
        let needed = self.next_sequence(ours);
        let _turn = self.raising.lock().await;
        if self.reached() >= needed {
            return Ok(());
        }
        let absences = self.absences.lock().clone();
        self.raise_marks(absences, ours).await
    }

    fn next_sequence(&self, ours: Checkpoint) -> Sequence {
        Sequence(ours.epoch, self.requests.fetch_add(1, SeqCst) + 1)
    }

    fn included(&self) -> Vec<usize> {
        (0..self.storage.store_count()).filter(|&position| !self.storage.is_excluded(position)).collect()
    }

    /// The sequence at which the mark of the store at `position` has last been seen.
    fn reached_by(&self, position: usize) -> Sequence {
        let reached = self.reached();
        self.absences.lock().get(&position).copied().unwrap_or(reached)
    }

    /// Raises the mark of each store that is not excluded. One that is found away is excluded, but only once all the
    /// others have recorded that. The caller holds `raising`.
    async fn raise_marks(&self, mut absences: Absences, ours: Checkpoint) -> Result<()> {
        let mut leaving = Vec::new();
        loop {
            let next = self.next_sequence(ours);
            let mut included = self.included();
            included.retain(|position| !leaving.contains(position));
            for position in &included {
                absences.entry(*position).and_modify(|reached| *reached = next);
            }
            let round = &Round::begin(Request::Write);
            let raisings = included.iter().map(|&position| {
                self.unless_away(position, &absences, round, self.raise_mark(position, next, &absences, ours))
            });
            if let Some(away) = try_join_all(raisings).await?.into_iter().flatten().next() {
                absences.insert(away, self.reached_by(away));
                leaving.push(away);
                continue;
            }
            *self.absences.lock() = absences;
            for position in leaving {
                tracing::warn!(store = position + 1, "going on without a store");
                self.storage.set_excluded(position, true);
            }
            *self.reached.lock() = next;
            return Ok(());
        }
    }

    /// Runs a `request` to the store at `position`. If that store is away, slow or empty, and may be excluded, it gives the request up
    /// and returns the position. Every file must be left with two places that have missed nothing.
    async fn unless_away(
        &self,
        position: usize,
        absences: &Absences,
        round: &Round,
        request: impl Future<Output = Result<()>>,
    ) -> Result<Option<usize>> {
        let shares_files = |other: &usize| {
            let distance = position.abs_diff(*other);
            (1..MAX_PLACES).contains(&distance.min(self.storage.store_count() - distance))
        };
        if position < ROOT_STORES {
            return round.measure(request).await.map(|()| None);
        }
        if absences.keys().any(shares_files) {
            return tokio::select! {
                biased;
                outcome = request => outcome.map(|()| None),
                () = self.storage.until_disk_is_replaced(position) => Err(wrong_disk(position)),
            };
        }
        let request = self.lags.unless_slow(position, round, request);
        let outcome = tokio::select! {
            biased;
            outcome = crossdock_resources::timeout_unpaused(MARK_TIMEOUT, request) => outcome.flatten(),
            () = self.storage.until_disk_is_replaced(position) => None,
            () = self.storage.until_unreachable(position) => None,
        };
        outcome.map_or(Ok(Some(position)), |outcome| outcome.map(|()| None))
    }

    async fn raise_mark(
        &self,
        position: usize,
        next: Sequence,
        absences: &Absences,
        ours: Checkpoint,
    ) -> Result<()> {
        let mut tries = 0;
        loop {
            tries += 1;
            let (mark, version) = self.read_mark(position, ours).await?;
            if mark.sequence >= Some(next) {
                return Ok(());
            }
            let raised = Mark {
                compared_in: mark.compared_in,
                absences: absences.clone(),
                own_addresses: mark.with_addresses_of(&self.storage).own_addresses,
                ..Mark::new(&self.storage, position, Some(next), ours)
            };
            match raised.write(&self.storage.store(position), Some(&version)).await {
                Err(error) if is_worth_repeating(&error, tries) => {}
                outcome => return outcome.map(drop),
            }
        }
    }

    async fn read_mark(&self, position: usize, ours: Checkpoint) -> Result<(Mark, Version)> {
        let reached = self.reached_by(position);
        let found = Mark::read(&self.storage.store(position)).await?;
        let (mark, version) = found.ok_or_else(|| lost(position, ours.cluster))?;
        mark.check_place(ours.cluster, position, self.storage.store_count())?;
        if mark.replaced == Some(ours.coordinator) {
            let message =
                format!("this coordinator (epoch {}) has been replaced by one that is starting", ours.epoch);
            return Err(ErrorKind::Superseded.with(message));
        }
        if mark.sequence < Some(reached) || mark.timeline != ours.timeline {
            return Err(gone_back(position));
        }
        Ok((mark, version))
    }
}

fn wrong_disk(position: usize) -> Error {
    wrong_identity().context(format_args!("store {}", position + 1))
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
