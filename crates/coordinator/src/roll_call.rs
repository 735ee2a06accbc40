//! How the holder of a bucket's lease hears its standbys, whose addresses it cannot know after a redeployment.
//!
//! The lease carries a [`Roll`]: a random number, and the volumes that have answered it. A standby that is not among them
//! writes its answer to one object, which the holder reads. If another's answer overwrites it, it writes again. An answer
//! that came back with an old bucket is to another number, and does not count.
//!
//! A coordinator without a lease posts its roll as an object instead, so that a lone predecessor which still runs can answer.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use crossdock_catalog::Catalog;
use crossdock_commit::{PeerEvent, Volume};
use crossdock_protocol::Checkpoint;
use crossdock_resources::{AbortOnDropHandle, CheckpointFile, spawn};
use crossdock_storage::Storage;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

const PATH: &str = "catalog/standby.json";
const POSTED_PATH: &str = "catalog/roll.json";
/// Most starts have ended by then, and post nothing.
const POSTING_DELAY: Duration = Duration::from_secs(1);
/// A standby that misses a whole round is no longer listed, so that no start waits for one that was removed.
const ROUND: Duration = Duration::from_secs(15);
/// The holder looks for an answer this often, and a standby repeats its own half as often.
const INTERVAL: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The volume of each standby that answers, and what it remembered then.
pub(crate) type Standbys = watch::Receiver<Vec<(Volume, Option<Checkpoint>)>>;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Roll {
    round: Uuid,
    answered: Vec<Uuid>,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    round: Uuid,
    volume: Volume,
    remembered: Option<Checkpoint>,
    /// A damaged checkpoint would pass for a commit that the bucket has lost.
    hash: u64,
}

fn hash(remembered: Option<Checkpoint>) -> u64 {
    remembered.map_or(0, |checkpoint| xxh3_64(checkpoint.to_string().as_bytes()))
}

pub(crate) struct RollCall {
    store: Storage,
    roll: watch::Sender<Option<Roll>>,
    standbys: watch::Sender<Vec<(Volume, Option<Checkpoint>)>>,
    answering: Option<AbortOnDropHandle<()>>,
}

impl RollCall {
    pub fn new(store: Storage) -> Self {
        Self { store, roll: Default::default(), standbys: Default::default(), answering: None }
    }

    /// Answers another's `roll` in the background, so that a disk that hangs holds up no takeover.
    pub fn answer(&mut self, roll: &Roll, volume: &Volume, file: &CheckpointFile, is_for_a_start: bool) {
        let is_busy = self.answering.as_ref().is_some_and(|answering| !answering.is_finished());
        let remembered = file.latest();
        // Only a start has a use for the answer of an empty volume.
        if is_busy || roll.answered.contains(&volume.id) || remembered.is_none() && !is_for_a_start {
            return;
        }
        let answer = Answer { round: roll.round, volume: volume.clone(), remembered, hash: hash(remembered) };
        let (store, file) = (self.store.clone(), file.clone());
        self.answering = Some(spawn(async move {
            // A volume that lost its only memory with its power would come back under another id.
            if remembered.is_none() || file.sync().await {
                let bytes = serde_json::json!(answer).to_string().into();
                timeout(REQUEST_TIMEOUT, store.put(PATH, bytes)).await.ok();
            }
            sleep(2 * INTERVAL).await;
        }));
    }

    /// Calls the roll for as long as the handle is kept.
    pub fn begin(&self) -> AbortOnDropHandle<()> {
        spawn(keep_calling(self.store.clone(), self.roll.clone(), self.standbys.clone()))
    }

    /// Calls the roll without a lease, until this is dropped.
    pub async fn keep_posting(&self) -> Infallible {
        sleep(POSTING_DELAY).await;
        let _calling = self.begin();
        let mut posted = None;
        loop {
            sleep(INTERVAL).await;
            let Some(roll) = self.roll().filter(|roll| posted.as_ref() != Some(roll)) else { continue };
            let post = self.store.put(POSTED_PATH, serde_json::json!(roll).to_string().into());
            posted = matches!(timeout(REQUEST_TIMEOUT, post).await, Ok(Ok(()))).then_some(roll);
        }
    }

    /// Answers each new roll that is posted. It looks after each `pause`.
    pub async fn keep_answering<F: Future>(
        mut self,
        volume: Volume,
        file: CheckpointFile,
        pause: impl Fn() -> F,
    ) {
        let mut answered = None;
        loop {
            pause().await;
            let Some(roll) = read::<Roll>(&self.store, POSTED_PATH).await else { continue };
            // A successor that is still there begins another round.
            if answered.replace(roll.round) != Some(roll.round) {
                self.answer(&roll, &volume, &file, true);
            }
        }
    }

    /// What the next renewal of the lease is to carry.
    pub fn roll(&self) -> Option<Roll> {
        self.roll.borrow().clone()
    }

    pub fn standbys(&self) -> Standbys {
        self.standbys.subscribe()
    }
}

async fn keep_calling(
    store: Storage,
    roll: watch::Sender<Option<Roll>>,
    standbys: watch::Sender<Vec<(Volume, Option<Checkpoint>)>>,
) {
    let mut present = BTreeMap::new();
    loop {
        let (round, began) = (Uuid::new_v4(), Instant::now());
        let mut answered = Vec::new();
        while began.elapsed() < ROUND {
            roll.send_replace(Some(Roll { round, answered: answered.clone() }));
            sleep(INTERVAL).await;
            let is_current =
                |answer: &Answer| answer.round == round && answer.hash == hash(answer.remembered);
            let Some(answer) = read(&store, PATH).await.filter(is_current) else { continue };
            if !answered.contains(&answer.volume.id) {
                // An empty volume answers again, so that it is listed as soon as it remembers anything.
                answered.extend(answer.remembered.map(|_| answer.volume.id));
                present.insert(answer.volume.id, (answer.volume, answer.remembered));
                standbys.send_replace(present.values().cloned().collect());
            }
        }
        present.retain(|id, _| answered.contains(id));
        standbys.send_replace(present.values().cloned().collect());
    }
}

async fn read<T: DeserializeOwned>(store: &Storage, path: &str) -> Option<T> {
    let (bytes, _) = timeout(REQUEST_TIMEOUT, store.get_dispensable(path)).await.ok()?.ok()??;
    serde_json::from_slice(&bytes).ok()
}

/// Has the root list this coordinator's `own` volume, and those of its standbys.
pub(crate) async fn keep_listing(catalog: Catalog, own: Volume, mut standbys: Standbys) {
    standbys.mark_changed();
    while standbys.changed().await.is_ok() {
        let head = catalog.leadership().head();
        let present = standbys.borrow_and_update().clone().into_iter();
        let is_ours = |memory: Checkpoint| !head.is_stray(memory);
        let ours = present.filter(|(_, memory)| memory.is_some_and(is_ours)).map(|(volume, _)| volume);
        let volumes = ours.chain([own.clone()]).map(|volume| (volume.id, volume.name)).collect();
        catalog.leadership().note(PeerEvent::VolumesPresent(volumes));
    }
}
