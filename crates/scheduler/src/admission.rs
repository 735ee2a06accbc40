//! Lets only a few large queries run at a time.
//!
//! A handful keep every core busy. More would finish no sooner in total, each would finish later,
//! and all their exchanges would be in the spool together. Which queries are large is learned by
//! running them, so a short query never waits here, whatever its plan looked like.
//!
//! A query whose tasks never end would keep its place for ever, so a place counts only while tasks do end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crossdock_protocol::{QueryId, UserId};

const PLACES: usize = 4;

/// A user who has no place gets one anyway, up to this many in all.
const PLACES_WITH_NEWCOMERS: usize = 16;

/// A query that has finished no task for this long goes on, but no longer keeps another out.
const STANDSTILL: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    /// It has not proved large.
    Small,
    Waiting,
    Placed,
    /// It has had to wait for its client, who sets its pace from now on.
    Paced,
    /// It waits for a store, and leaves its place to others meanwhile.
    Parked,
}

#[derive(Default)]
pub(crate) struct Admission {
    /// With when each got its place, or last finished a task.
    placed: BTreeMap<QueryId, (UserId, Instant)>,
    waiting: BTreeMap<QueryId, UserId>,
    /// Each of these gets one place, however many are taken.
    pub(crate) users_with_floors: BTreeSet<UserId>,
}

impl Admission {
    pub(crate) fn join(&mut self, query: QueryId, user: UserId) {
        self.waiting.insert(query, user);
    }

    /// Returns whether that freed a place.
    pub(crate) fn leave(&mut self, query: QueryId) -> bool {
        self.waiting.remove(&query);
        self.placed.remove(&query).is_some()
    }

    pub(crate) fn note_progress(&mut self, query: QueryId, now: Instant) {
        self.placed.entry(query).and_modify(|(_, progress)| *progress = now);
    }

    /// Gives a free place to the oldest query of the user who has the fewest.
    pub(crate) fn place_next(&mut self, now: Instant) -> Option<QueryId> {
        let moving = self.placed.values().filter(|(_, progress)| now - *progress < STANDSTILL);
        let holders: Vec<_> = moving.map(|&(user, _)| user).collect();
        let places_of = |user: &UserId| holders.iter().filter(|&holder| holder == user).count();
        let limit_for = |user| match places_of(user) {
            0 if self.users_with_floors.contains(user) => usize::MAX,
            0 => PLACES_WITH_NEWCOMERS,
            _ => PLACES,
        };
        let eligible = self.waiting.iter().filter(|(_, user)| holders.len() < limit_for(user));
        let (_, query, user) = eligible.map(|(&query, &user)| (places_of(&user), query, user)).min()?;
        self.waiting.remove(&query);
        self.placed.insert(query, (user, now));
        Some(query)
    }
}
