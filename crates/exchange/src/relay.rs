//! Receives stages' logs of winners, from the coordinator or from other workers, and passes them on.
//!
//! An entry never changes, so entries may arrive from anyone, in any order and more than once. Those that another worker
//! relays must match the coordinator's checksum. Whoever reads a log waits until it has the version that they were given.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Location, Relay, Result, StageId, Winner};
use crossdock_resources::Resources;
use futures::FutureExt;
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

use crate::Exchange;
use crate::source::Log;

/// The logs that a worker has. Each lasts as long as some [`LogFeed`] of it does.
#[derive(Clone, Default)]
pub struct Logs(watch::Sender<HashMap<StageId, Weak<watch::Sender<Received>>>>);

/// Takes in the entries of one log.
#[derive(Clone)]
pub struct LogFeed(Arc<watch::Sender<Received>>);

/// A log whose entries may still be on their way.
#[derive(Clone)]
pub struct ArrivingLog(watch::Receiver<Received>);

#[derive(Default)]
struct Received {
    log: Log,
    /// The runs of entries that lie beyond a gap, by their first positions.
    early: BTreeMap<u32, Vec<Winner>>,
}

impl Logs {
    pub fn feed(&self, stage: StageId) -> LogFeed {
        let known = self.0.borrow().get(&stage).and_then(Weak::upgrade);
        LogFeed(known.unwrap_or_else(|| {
            let feed = Arc::default();
            self.0.send_modify(|logs| {
                logs.retain(|_, log| log.strong_count() > 0);
                logs.insert(stage, Arc::downgrade(&feed));
            });
            feed
        }))
    }

    pub fn memory_bytes(&self) -> u64 {
        let logs: Vec<_> = self.0.borrow().values().filter_map(Weak::upgrade).collect();
        logs.iter().map(|log| u64::from(log.borrow().log.version()) * Log::ENTRY_BYTES).sum()
    }

    /// Encodes these entries for another worker, once they are here. That worker may have been told of them first.
    pub(crate) async fn encode(&self, stage: StageId, positions: Range<u32>) -> Option<Bytes> {
        let has_it = |logs: &HashMap<_, Weak<_>>| logs.get(&stage).is_some_and(|log| log.strong_count() > 0);
        let feed = self.0.subscribe().wait_for(has_it).await.ok()?[&stage].upgrade()?;
        let log = LogFeed(feed).subscribe().at(positions.end).await.ok()?;
        let winners: Vec<_> = positions.map(|position| log.get(position).ok()).collect::<Option<_>>()?;
        postcard::to_stdvec(&winners).ok().map(Bytes::from)
    }
}

impl LogFeed {
    pub fn insert(&self, first: u32, winners: Vec<Winner>) {
        self.0.send_modify(|Received { log, early }| {
            let run = early.entry(first).or_default();
            if winners.len() > run.len() {
                *run = winners;
            }
            while let Some(next) = early.first_entry().filter(|next| *next.key() <= log.version()) {
                let known = log.version() - next.key();
                log.extend(next.remove().into_iter().skip(known as usize));
            }
        });
    }

    pub fn subscribe(&self) -> ArrivingLog {
        ArrivingLog(self.0.subscribe())
    }
}

impl ArrivingLog {
    /// Waits until the log has at least `version` entries. It fails if every feed is dropped first.
    pub async fn at(mut self, version: u32) -> Result<Log> {
        let received = self.0.wait_for(|received| received.log.version() >= version).await;
        let received = received.map_err(|_| ErrorKind::Cancelled.with("the log of winners was dropped"))?;
        Ok(received.log.clone())
    }

    /// The same, on an attempt's thread.
    pub fn wait(&self, version: u32, resources: &Resources) -> Result<Log> {
        let at_once = self.clone().at(version).now_or_never();
        at_once.unwrap_or_else(|| resources.join(resources.spawn(self.clone().at(version))))
    }
}

impl Exchange {
    /// Returns `None` if the other worker does not give exactly those entries.
    pub async fn fetch_winners(&self, relay: &Relay) -> Option<Vec<Winner>> {
        let encoded = self.peers.as_ref()?.winners(relay).await?;
        let winners: Vec<Winner> = postcard::from_bytes(&encoded).ok()?;
        let entries = (relay.positions.start..).zip(&winners);
        let checksums = entries.map(|(position, winner)| checksum_of_entry(relay.stage, position, winner));
        (checksums.fold(0, u64::wrapping_add) == relay.checksum).then_some(winners)
    }
}

/// It leaves out an inline output, which is sealed already, and which the coordinator drops when its winner is withdrawn.
pub fn checksum_of_entry(stage: StageId, position: u32, winner: &Winner) -> u64 {
    let Winner { task, attempt, last_attempt, location } = winner;
    let Location { segments, inline: _, is_stored, producer, strays } = location;
    let fields = (stage, position, task, attempt, last_attempt, segments, is_stored, producer, strays);
    xxh3_64(&postcard::to_stdvec(&fields).expect("plain data can be encoded"))
}
