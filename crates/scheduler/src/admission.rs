//! Lets only a few of each user's large queries run at a time. Nobody waits here for another user.
//!
//! A handful use all of their user's share. More would finish no sooner in total, each would finish later,
//! and all their exchanges would be in the spool together. Which queries are large is learned by
//! running them, so a short query never waits here, whatever its plan looked like.
//!
//! A query whose tasks never end would keep its place for ever, so a place counts only while tasks do end.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crossdock_protocol::{QueryId, UserId};
use itertools::Itertools;

const PLACES_PER_USER: usize = 4;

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

    /// Gives a place to the oldest query whose user has one free.
    pub(crate) fn place_next(&mut self, now: Instant) -> Option<QueryId> {
        if self.waiting.is_empty() {
            return None;
        }
        let moving = self.placed.values().filter(|(_, progress)| now - *progress < STANDSTILL);
        let taken = moving.map(|&(user, _)| user).counts();
        let has_room = |user: &UserId| taken.get(user).is_none_or(|&places| places < PLACES_PER_USER);
        let (&query, &user) = self.waiting.iter().find(|(_, user)| has_room(user))?;
        self.waiting.remove(&query);
        self.placed.insert(query, (user, now));
        Some(query)
    }
}
