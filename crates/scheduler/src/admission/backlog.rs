//! Lets each user's large queries end one after another. Nobody waits here for another user.
//!
//! A few use all of their user's share. More would finish no sooner in total, each would finish later, and all their
//! exchanges would be in the spool together. Which queries are large is learned by running them, so a short query
//! never waits here, whatever its plan looked like.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crossdock_protocol::{QueryId, UserId};

use super::demand::Demand;

/// A query is large if it would have the whole cluster busy for this long.
const LARGE_CPU_PER_CORE: Duration = Duration::from_millis(250);
const MIN_LARGE_CPU: Duration = Duration::from_secs(5);

/// A query waits if sharing the whole cluster with its user's others would delay it by this many times its own time,
/// and by this much besides.
const MOST_DELAY: (u32, Duration) = (3, Duration::from_secs(10));

/// A query that has finished no task for this long goes on, but no longer keeps another out. It may never end.
const STANDSTILL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Backlogs {
    /// With when each was admitted, or last finished a task.
    running: BTreeMap<QueryId, (Demand, Instant)>,
    waiting: BTreeMap<QueryId, Demand>,
    /// Whether a query that waits may have got room since they were last looked at.
    has_changed: bool,
}

impl Backlogs {
    /// Returns whether the query may go on.
    pub(super) fn update(&mut self, id: QueryId, demand: Demand, cores: u32, now: Instant) -> bool {
        if let Some((known, _)) = self.running.get_mut(&id) {
            self.has_changed |= known.wants_slots() && !demand.wants_slots();
            *known = demand;
            return true;
        }
        if !demand.wants_slots() {
            self.waiting.remove(&id);
            return true;
        }
        if let Some(known) = self.waiting.get_mut(&id) {
            *known = demand;
            return false;
        }
        if demand.cpu <= (LARGE_CPU_PER_CORE * cores).max(MIN_LARGE_CPU) {
            return true;
        }
        let has_room = has_room(&self.rivals(now), demand, cores);
        if has_room {
            self.running.insert(id, (demand, now));
        } else {
            self.waiting.insert(id, demand);
        }
        has_room
    }

    pub(super) fn note_progress(&mut self, id: QueryId, now: Instant) {
        self.running.entry(id).and_modify(|(_, progress)| *progress = now);
    }

    pub(super) fn tick(&mut self) {
        self.has_changed = true;
    }

    pub(super) fn leave(&mut self, id: QueryId) {
        self.waiting.remove(&id);
        self.has_changed |= self.running.remove(&id).is_some();
    }

    /// Admits the oldest query that has room.
    pub(super) fn admit_next(&mut self, cores: u32, now: Instant) -> Option<QueryId> {
        if self.waiting.is_empty() || !std::mem::take(&mut self.has_changed) {
            return None;
        }
        let rivals = self.rivals(now);
        let (&id, &demand) = self.waiting.iter().find(|&(_, &demand)| has_room(&rivals, demand, cores))?;
        self.waiting.remove(&id);
        self.running.insert(id, (demand, now));
        self.has_changed = true;
        Some(id)
    }

    /// The costs of each user's queries that compete for slots.
    fn rivals(&self, now: Instant) -> BTreeMap<UserId, Vec<Duration>> {
        let mut rivals = BTreeMap::<_, Vec<_>>::new();
        for (demand, progress) in self.running.values() {
            if demand.wants_slots() && now - *progress < STANDSTILL {
                rivals.entry(demand.user).or_default().push(demand.cpu);
            }
        }
        rivals
    }
}

/// With even shares, a rival delays a query by the smaller of their costs.
fn has_room(rivals: &BTreeMap<UserId, Vec<Duration>>, query: Demand, cores: u32) -> bool {
    let costs = rivals.get(&query.user).into_iter().flatten();
    let delay = costs.map(|&cost| cost.min(query.cpu)).fold(Duration::ZERO, Duration::saturating_add);
    delay <= query.cpu.saturating_mul(MOST_DELAY.0).saturating_add(MOST_DELAY.1 * cores)
}
