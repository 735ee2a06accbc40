//! Queries of about one size: those that have begun, and those that wait to begin.
//!
//! The line is open unless the queries that have begun are delayed by a good part of their time limits. So it never
//! closes without a deadline, and its size follows the cluster's. While it is closed, those that have begun have the
//! slots to themselves, and end in time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use crossdock_protocol::{QueryId, UserId};
use itertools::Itertools;

use super::demand::{Demand, Need};

/// A query may be delayed by its time limit divided by this, and always by the second.
const DELAY_PART: u32 = 4;
const LEAST_DELAY: Duration = Duration::from_millis(1);

/// A shorter wait is no sign of overload, since any burst or hiccup makes one.
const LEAST_WAIT: Duration = Duration::from_millis(500);

/// How long a query with this time limit must have waited before it may be refused.
pub fn wait_before_refusal(limit: Duration) -> Duration {
    LEAST_WAIT.max(limit / 2)
}

/// How many of the latest queries' costs are remembered.
const SAMPLES: usize = 16;

/// A query that costs this many times the usual is not of the line's size after all, and holds up nobody.
const OUTLIER_RATIO: u32 = 4;

#[derive(Default)]
pub(super) struct Line {
    begun: BTreeMap<QueryId, Begun>,
    waiting: BTreeMap<QueryId, Waiter>,
    /// Of the queries of both kinds.
    limits: BTreeSet<(Duration, QueryId)>,
    costs: VecDeque<Duration>,
    /// How many queries have begun and ended.
    ended: usize,
    /// The cost of those that had to wait, by which lines take turns.
    pub(super) served: Duration,
}

struct Begun {
    since: Instant,
    limit: Option<Duration>,
    guess: Duration,
    demand: Demand,
}

struct Waiter {
    /// What it will be, but for `since`, which is when it joined.
    query: Begun,
    /// What [`Line::ended`] was then.
    ended_before: usize,
}

/// Those with most of their time left go first, the oldest of them ahead. Then come those who may yet be in time.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Early { begun_of_user: usize, since: Instant },
    Late { begun_of_user: usize, time_left: Reverse<Duration> },
}

/// Of the queries that have begun, and have a time limit.
#[derive(Clone, Copy)]
pub(super) struct Congestion {
    /// The median, with that of the queries that wait.
    pub(super) limit: Duration,
    /// Whether one that wants slots has been delayed by as much as it may.
    is_delayed: bool,
    /// How long the whole cluster would take to finish each, over the delay that it may have, summed. A burst has no
    /// past, so it takes this estimate to close the line. That can only make a query wait, and never has it refused.
    pub(super) load: f64,
}

impl Congestion {
    pub(super) fn is_open(self) -> bool {
        !self.is_delayed && self.load <= 1.0
    }
}

impl Line {
    /// Returns whether the query may begin at once. One without a limit waits only if others do.
    pub(super) fn join(
        &mut self,
        id: QueryId,
        demand: Demand,
        guess: Duration,
        limit: Option<Duration>,
        cores: u32,
        now: Instant,
    ) -> bool {
        self.limits.extend(limit.map(|limit| (limit, id)));
        let query = Begun { since: now, limit, guess, demand };
        let may_begin = self.waiting.is_empty() && (limit.is_none() || self.measure(cores, now).is_open());
        if may_begin {
            self.begun.insert(id, query);
        } else {
            self.waiting.insert(id, Waiter { query, ended_before: self.ended });
        }
        may_begin
    }

    /// Returns whether the query has begun.
    pub(super) fn update(&mut self, id: QueryId, demand: Demand) -> bool {
        self.begun.get_mut(&id).map(|query| query.demand = demand).is_some()
    }

    /// Returns whether the query was waiting.
    pub(super) fn leave(&mut self, id: QueryId) -> bool {
        let waiter = self.waiting.remove(&id).map(|waiter| waiter.query);
        let was_waiting = waiter.is_some();
        let Some(query) = waiter.or_else(|| self.begun.remove(&id)) else { return false };
        query.limit.map(|limit| self.limits.remove(&(limit, id)));
        if !was_waiting {
            self.ended += 1;
            self.costs.push_front(query.demand.cpu);
            self.costs.truncate(SAMPLES);
        }
        was_waiting
    }

    /// `None` if no query waits.
    pub(super) fn congestion(&self, cores: u32, now: Instant) -> Option<Congestion> {
        (!self.waiting.is_empty()).then(|| self.measure(cores, now))
    }

    /// Returns the query whose turn it is, and what it is expected to cost.
    pub(super) fn admit_next(&mut self, now: Instant) -> Option<(QueryId, Duration)> {
        let (_, id) = self.turns(now).min()?;
        let query = self.waiting.remove(&id)?.query;
        let cost = self.usual_cost().unwrap_or(query.guess);
        self.begun.insert(id, Begun { since: now, ..query });
        Some((id, cost))
    }

    /// The queries that have waited for half of their time, and would not end in the rest at the pace that the line
    /// has kept meanwhile. Each comes with how long it has waited.
    pub(super) fn hopeless(&self, now: Instant) -> Vec<(QueryId, Duration)> {
        if self.waiting.values().all(|waiter| waiter.time_left_after(wait_before_refusal, now).is_none()) {
            return Vec::new();
        }
        let mut ahead = self
            .begun
            .values()
            .filter(|query| query.limit.is_some() && query.demand.need != Need::Nothing)
            .count();
        let mut hopeless = Vec::new();
        for (_, id) in self.turns(now).sorted() {
            let waiter = &self.waiting[&id];
            let (waited, ended) = (now - waiter.query.since, self.ended - waiter.ended_before);
            match waiter.time_left_after(wait_before_refusal, now) {
                Some(left) if waited * (ahead + 1) as u32 > left * ended as u32 => {
                    hopeless.push((id, waited))
                }
                _ => ahead += 1,
            }
        }
        hopeless
    }

    /// Users take turns, so one user's crowd is never ahead of another's query.
    fn turns(&self, now: Instant) -> impl Iterator<Item = (Turn, QueryId)> {
        let begun = self.begun.values().map(|query| query.demand.user).counts();
        let begun_of = move |user: UserId| begun.get(&user).copied().unwrap_or(0);
        self.waiting.iter().map(move |(&id, waiter)| {
            let begun_of_user = begun_of(waiter.query.demand.user);
            match waiter.time_left_after(|limit| limit / DELAY_PART, now) {
                None => (Turn::Early { begun_of_user, since: waiter.query.since }, id),
                Some(left) => (Turn::Late { begun_of_user, time_left: Reverse(left) }, id),
            }
        })
    }

    fn measure(&self, cores: u32, now: Instant) -> Congestion {
        let mut congestion = Congestion { limit: Duration::MAX, is_delayed: false, load: 0.0 };
        let Some(&(median, _)) = self.limits.iter().rev().nth(self.limits.len() / 2) else {
            return congestion;
        };
        congestion.limit = median;
        let (usual, cores) = (self.usual_cost(), cores.max(1));
        for Begun { since, guess, demand, limit } in self.begun.values() {
            let Some(limit) = limit.filter(|_| demand.need != Need::Nothing) else { continue };
            let (expected, most_delay) = (usual.unwrap_or(*guess), (limit / DELAY_PART).max(LEAST_DELAY));
            // Nobody gains by waiting for a query that the whole cluster could not finish within the limit.
            let cost = demand.cpu.max(demand.fruitless_time);
            if cost > (expected * OUTLIER_RATIO).min(limit.min(median).saturating_mul(cores)) {
                continue;
            }
            let work = demand.cpu.max(expected).saturating_sub(demand.used_cpu) / cores;
            congestion.load += work.div_duration_f64(most_delay);
            congestion.is_delayed |= demand.wants_slots() && now - *since > most_delay;
        }
        congestion
    }

    /// The upper quartile, since the costlier queries are the ones that overload a cluster.
    fn usual_cost(&self) -> Option<Duration> {
        self.costs.iter().copied().sorted_unstable().nth(self.costs.len() * 3 / 4)
    }
}

impl Waiter {
    /// `None` until it has waited for the `wait` that its time limit gives.
    fn time_left_after(&self, wait: fn(Duration) -> Duration, now: Instant) -> Option<Duration> {
        let (limit, waited) = (self.query.limit?, now - self.query.since);
        (waited >= wait(limit)).then(|| limit.saturating_sub(waited))
    }
}
