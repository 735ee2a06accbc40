//! Decides which copy of a segment to try next.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use crossdock_protocol::{Holder, Holding, Stray, WorkerId};
use crossdock_storage::Priority;
use itertools::{Itertools, chain};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Exchange;
use crate::peers::Peers;
use crate::source::{Source, Want};
use crate::spool::Object;

/// A reader whose partitions are spread over more homes than this asks the producers, which have them in one piece.
const FEW_HOMES: usize = 4;

/// A large query's task runs away from its home when that is behind, and then others do too. They spare the home's
/// link by asking the producers, unless that takes requests to more workers than this.
const FEW_PRODUCERS: usize = 128;

/// A partition with many readers and more producers than the first number is forwarded, by the second number of workers.
const MIN_FORWARDED_PRODUCERS: usize = 48;
const STRIPES: usize = 24;

/// One copy of some part of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Origin {
    /// The entry at this position of the log.
    Inline(u32),
    Worker(WorkerId),
    /// A worker that is first asked to download an object.
    Restorer(WorkerId),
    /// A worker that asks the `home` on behalf of all readers.
    Forwarder {
        worker: WorkerId,
        home: WorkerId,
    },
    Object(Object),
}

impl From<Holder> for Origin {
    fn from(holder: Holder) -> Self {
        match holder {
            Holder::Worker(worker) => Self::Worker(worker),
            Holder::Object(id) => Self::Object(Object::Copy(id)),
        }
    }
}

pub(super) struct Origins {
    own: Option<WorkerId>,
    own_holdings: Vec<Holding>,
    other_workers: Vec<Holding>,
    objects: Vec<Holding>,
    prefers_producers: bool,
    /// An object has a partition of many producers in one piece. Asking those that are left would cut it into many.
    prefers_objects: bool,
    /// It is `None` if the reader does better to ask the store itself.
    restoring_peers: Option<Arc<Peers>>,
    restorers: OnceLock<Vec<WorkerId>>,
    /// By stripe. It is empty unless the partition is forwarded.
    forwarders: Vec<WorkerId>,
    /// These are slow or have failed us once, and so are tried last.
    suspects: HashSet<Origin>,
}

impl Origins {
    pub(super) fn new(source: &Source, exchange: &Exchange) -> Self {
        let own = exchange.own_id();
        let is_object = |holding: &Holding| matches!(holding.holder, Holder::Object(_));
        let (objects, workers): (Vec<_>, Vec<_>) = source.holdings.iter().cloned().partition(is_object);
        let (own_holdings, other_workers): (Vec<_>, Vec<_>) =
            workers.into_iter().partition(|holding| Some(holding.holder) == own.map(Holder::Worker));
        let homes = other_workers.iter().unique_by(|holding| holding.shards.start);
        let is_wide = source.partitions == (0..source.layout.partitions)
            || homes.unique_by(|holding| holding.holder).count() > FEW_HOMES;
        let is_away_from_home = exchange.priority == Priority::Bulk && own_holdings.is_empty();
        let relieves_home = is_away_from_home
            && (exchange.spares_homes || source.producers().unique().nth(FEW_PRODUCERS).is_none());
        let is_one_of_many = 4 * source.partitions.len() < source.layout.partitions as usize;
        let pays_for_each_range = !exchange.storage.reads_many_ranges_at_once();
        let restoring_peers = exchange
            .peers
            .clone()
            .filter(|_| exchange.uses_restorers && is_one_of_many && pays_for_each_range);
        let is_forwarded = source.has_many_readers
            && own_holdings.is_empty()
            && source.producers().unique().nth(MIN_FORWARDED_PRODUCERS).is_some();
        let forwarding_peers = exchange.peers.as_ref().filter(|_| is_forwarded);
        Self {
            forwarders: forwarding_peers.map(|peers| choose_forwarders(source, peers)).unwrap_or_default(),
            own,
            own_holdings,
            other_workers,
            objects,
            prefers_producers: is_wide || source.has_many_readers || relieves_home,
            prefers_objects: exchange.priority == Priority::Bulk
                && !is_wide
                && exchange.storage.unreadable_store_count() == 0,
            restoring_peers,
            restorers: OnceLock::new(),
            suspects: exchange
                .peers
                .iter()
                .flat_map(|peers| peers.slow_workers())
                .map(Origin::Worker)
                .collect(),
        }
    }

    /// Adds objects that were written after the reader was given its holdings.
    pub(super) fn add_objects(&mut self, objects: Vec<Holding>) {
        for object in objects {
            if self.objects.iter().all(|known| known.holder != object.holder) {
                self.objects.push(object);
            }
        }
    }

    /// Returns whether the suspicion is new.
    pub(super) fn suspect(&mut self, origin: Origin) -> bool {
        self.suspects.insert(origin)
    }

    /// The best copy of the first wanted partition that has not been tried, and where its partitions end.
    pub(super) fn next(
        &self,
        source: &Source,
        want: &Want,
        is_tried: impl Fn(Origin) -> bool,
    ) -> Option<(Origin, u32)> {
        let untried = self.best_first(source, want).filter(|(origin, _)| !is_tried(*origin));
        let (origin, shards) = untried.find_or_first(|(origin, _)| !self.suspects.contains(origin))?;
        Some((origin, source.layout.partitions_of(shards).end))
    }

    /// An object that has every shard of the wanted segment.
    pub(super) fn restorable(&self, source: &Source, want: &Want) -> Option<Object> {
        let has_all = |object: &&Holding| {
            object.shards == (0..source.layout.shards) && object.winners.contains(want.winner)
        };
        match self.objects.iter().find(has_all) {
            Some(&Holding { holder: Holder::Object(id), .. }) => Some(Object::Copy(id)),
            _ => source.winner(want.winner).location.is_stored.then_some(Object::Segment(want.segment)),
        }
    }

    /// All readers choose the same worker, by rendezvous hashing.
    fn restorer(&self, source: &Source, want: &Want) -> Option<Origin> {
        let peers = self.restoring_peers.as_ref()?;
        let seed = xxh3_64(self.restorable(source, want)?.path(source.stage).as_bytes());
        let workers = self.restorers.get_or_init(|| peers.well_workers()).iter().copied();
        workers.max_by_key(|worker| xxh3_64_with_seed(&worker.0.to_le_bytes(), seed)).map(Origin::Restorer)
    }

    /// Each copy comes with the shards that it has. A copy may come twice.
    fn best_first(&self, source: &Source, want: &Want) -> impl Iterator<Item = (Origin, Range<u32>)> {
        let &Want { winner, segment, .. } = want;
        let location = &source.winner(winner).location;
        let shard = source.layout.shard_of(want.partitions.start);
        let all = 0..source.layout.shards;
        let on_worker = |worker, shards: &Range<u32>| (Origin::Worker(worker), shards.clone());

        let stray = location.strays.iter().find(|stray| stray.shards.contains(&shard));
        let mut row = [
            location.producer.map(|producer| on_worker(producer, &all)),
            stray.and_then(|Stray { shards, holder }| Some(on_worker((*holder)?, shards))),
        ];
        // A collector has the small outputs of many producers, so one request gets them all.
        if source.layout.partitions > 1 && stray.is_some_and(|stray| stray.shards == all) {
            row.reverse();
        }
        let row = row.into_iter().flatten();
        let own = self.own.map(Origin::Worker);
        let prefers_row = self.prefers_producers || stray.is_some();
        let held = move |holding: &Holding| {
            let has_it = holding.shards.contains(&shard) && holding.winners.contains(winner);
            has_it.then(|| (holding.holder.into(), holding.shards.clone()))
        };
        // An object that has every shard is read by every task, so a restorer should serve it.
        let is_preferred = move |object: &&Holding| {
            self.prefers_objects && object.shards.len() < source.layout.shards as usize
        };
        let homes = self.other_workers.iter().filter_map(held);
        let spares_home = prefers_row && homes.clone().next().is_some();
        // It comes even before this worker's own rows, so that all readers ask it for the same.
        let forwarder = self.forwarders.get(segment.task as usize % STRIPES).filter(|_| stray.is_none());
        let forwarder = forwarder.and_then(|&worker| match homes.clone().next()? {
            (Origin::Worker(home), shards) => Some((Origin::Forwarder { worker, home }, shards)),
            _ => None,
        });
        // A push that its producer gave up has often arrived after all.
        let late_push =
            self.own_holdings.iter().find(|holding| stray.is_some() && holding.shards.contains(&shard));
        chain!(
            location.inline.is_some().then(|| (Origin::Inline(winner), all.clone())),
            forwarder,
            row.clone().filter(move |(origin, _)| Some(*origin) == own),
            self.own_holdings.iter().filter_map(held),
            late_push.map(|holding| (holding.holder.into(), holding.shards.clone())),
            row.clone().filter(move |_| spares_home),
            homes,
            self.objects.iter().filter(is_preferred).filter_map(held),
            row,
            std::iter::once_with(|| Some((self.restorer(source, want)?, 0..source.layout.shards))).flatten(),
            self.objects.iter().filter_map(held),
            location.is_stored.then_some((Origin::Object(Object::Segment(segment)), all)),
        )
    }
}

/// All readers choose the same, by rendezvous hashing.
fn choose_forwarders(source: &Source, peers: &Peers) -> Vec<WorkerId> {
    let stage = source.stage;
    let seed = stage.query.number << 40 ^ u64::from(stage.number) << 24 ^ u64::from(source.partitions.start);
    let is_weak = peers.weak_link_test();
    let rank = |worker: &WorkerId| (is_weak(*worker), xxh3_64_with_seed(&worker.0.to_le_bytes(), seed));
    peers.well_workers().into_iter().k_smallest_by_key(STRIPES, rank).collect()
}
