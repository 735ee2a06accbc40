//! Lets only a few large queries run at a time.
//!
//! A handful keep every core busy. More would finish no sooner in total, each would finish later,
//! and all their exchanges would be in the spool together. Which queries are large is learned by
//! running them, so a short query never waits here, whatever its plan looked like.

use std::collections::{BTreeMap, BTreeSet};

use crossdock_protocol::{QueryId, UserId};

const PLACES: usize = 4;

/// A user who has no place gets one anyway, up to this many in all.
const PLACES_WITH_NEWCOMERS: usize = 16;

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
    placed: BTreeMap<QueryId, UserId>,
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

    /// Gives a free place to the oldest query of the user who has the fewest.
    pub(crate) fn place_next(&mut self) -> Option<QueryId> {
        let places_of = |user: &UserId| self.placed.values().filter(|&holder| holder == user).count();
        let limit_for = |user| match places_of(user) {
            0 if self.users_with_floors.contains(user) => usize::MAX,
            0 => PLACES_WITH_NEWCOMERS,
            _ => PLACES,
        };
        let eligible = self.waiting.iter().filter(|(_, user)| self.placed.len() < limit_for(user));
        let (_, &query) = eligible.map(|(query, user)| (places_of(user), query)).min()?;
        self.placed.extend(self.waiting.remove_entry(&query));
        Some(query)
    }
}
