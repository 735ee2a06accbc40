//! Gives each shard of an exchange a home: the worker to which producers push it, and on which it is read.
//!
//! The shards are dealt again whenever workers come or go. A lost home's shards are spread over the
//! survivors, and a worker that joins takes its share from those that have most. As few move as possible.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use crossdock_protocol::{Layout, QueryId, WorkerId};
use itertools::{Itertools, izip};

use crate::pool::Pool;
use crate::worker::Worker;

/// Each worker gets this many shards, so that as many survivors can share them.
const SHARDS_PER_WORKER: u32 = 8;

/// An exchange that begins on a small cluster has at least this many, so that it can use a grown one.
const MIN_SHARDS: u32 = 64;

/// Dealing takes time for each shard. Once this many have been dealt, further changes wait for the next tick.
const SHARDS_PER_TICK: u32 = 4096;

pub(crate) struct Homes {
    pub(crate) layout: Layout,
    /// It is empty while no worker can be a home.
    pub(crate) by_shard: Arc<[WorkerId]>,
    /// Set when workers have come or gone since the shards were dealt.
    pub(crate) is_outdated: bool,
    /// By shard: the number of the deal in which it last moved.
    moved: Vec<u64>,
    deals: u64,
    dealt_since_tick: u32,
}

impl Homes {
    pub(crate) fn new(pool: &Pool, query: QueryId, partitions: u32) -> Self {
        let wanted = (pool.capacity().workers * SHARDS_PER_WORKER).max(MIN_SHARDS);
        // A query with very many partitions is one that workers may be added for.
        let shards = wanted.max(partitions / SHARDS_PER_WORKER).min(partitions);
        Self::restored(pool, query, Layout { partitions, shards }, &[])
    }

    /// The shards stay at their `former` homes as far as they can.
    pub(crate) fn restored(pool: &Pool, query: QueryId, layout: Layout, former: &[WorkerId]) -> Self {
        let mut homes = Self {
            layout,
            by_shard: former.into(),
            is_outdated: true,
            moved: vec![0; layout.shards as usize],
            deals: 0,
            dealt_since_tick: 0,
        };
        homes.update(pool, query);
        homes
    }

    pub(crate) fn of_partition(&self, partition: u32) -> Option<WorkerId> {
        self.by_shard.get(self.layout.shard_of(partition) as usize).copied()
    }

    pub(crate) fn tick(&mut self) {
        self.dealt_since_tick = 0;
    }

    /// Deals the shards again if that is due. Returns whether any has moved.
    pub(crate) fn update(&mut self, pool: &Pool, query: QueryId) -> bool {
        if !self.is_outdated || self.dealt_since_tick > SHARDS_PER_TICK {
            return false;
        }
        self.is_outdated = false;
        self.dealt_since_tick += self.layout.shards + pool.capacity().workers;
        let candidates: Vec<_> = pool.iter().filter(|worker| worker.can_be_home()).collect();
        let homes = match &self.by_shard[..] {
            _ if candidates.is_empty() => Vec::new(),
            [] => deal(&candidates, query, self.layout.shards as usize),
            before => rebalance(&candidates, before, &self.moved),
        };
        if *homes == *self.by_shard {
            return false;
        }
        self.deals += 1;
        for (moved, before, after) in izip!(&mut self.moved, &*self.by_shard, &homes) {
            if before != after {
                *moved = self.deals;
            }
        }
        self.by_shard = homes.into();
        true
    }
}

/// Each worker gets a run of neighbouring shards, in proportion to its cores. Queries begin at
/// different workers, so that small exchanges do not all use the same few.
fn deal(candidates: &[&Worker], query: QueryId, shards: usize) -> Vec<WorkerId> {
    let (earlier, later) = candidates.split_at(query.number as usize % candidates.len());
    let cores_of = |worker: &&Worker| std::iter::repeat_n(worker.spec.id, worker.spec.cores.max(1) as usize);
    let cores: Vec<_> = later.iter().chain(earlier).flat_map(cores_of).collect();
    (0..shards).map(|shard| cores[shard * cores.len() / shards]).collect()
}

/// The shards that moved last are the first to move again, since their homes hold least of them. So a worker
/// that replaces a lost one gets that one's shards.
fn rebalance(candidates: &[&Worker], before: &[WorkerId], moved: &[u64]) -> Vec<WorkerId> {
    let mut workers = before.to_vec();
    let mut vacancies = quotas(candidates, &workers);
    let mut homeless = Vec::new();
    for shard in (0..workers.len()).sorted_by_key(|&shard| moved[shard]) {
        match vacancies.get_mut(&workers[shard]) {
            Some(vacant) if *vacant > 0 => *vacant -= 1,
            _ => homeless.push(shard),
        }
    }
    homeless.sort_unstable();
    let takers = vacancies.into_iter().flat_map(|(worker, vacant)| std::iter::repeat_n(worker, vacant));
    for (shard, taker) in homeless.into_iter().zip_eq(takers) {
        workers[shard] = taker;
    }
    workers
}

/// How many shards each candidate should have. Those that division leaves over stay where they are, if they can.
fn quotas(candidates: &[&Worker], homes: &[WorkerId]) -> BTreeMap<WorkerId, usize> {
    let cores_of = |worker: &&Worker| worker.spec.cores.max(1) as usize;
    let all_cores: usize = candidates.iter().map(cores_of).sum();
    let quota = |worker: &&Worker| (worker.spec.id, homes.len() * cores_of(worker) / all_cores);
    let mut quotas: BTreeMap<_, _> = candidates.iter().map(quota).collect();
    let left_over = homes.len() - quotas.values().sum::<usize>();
    let counts = homes.iter().counts();
    let has_more =
        |(worker, quota): &(&WorkerId, &mut usize)| counts.get(worker).is_some_and(|count| count > quota);
    for (_, quota) in quotas.iter_mut().sorted_by_key(|entry| Reverse(has_more(entry))).take(left_over) {
        *quota += 1;
    }
    quotas
}
