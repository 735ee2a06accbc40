//! Whose turn it is.
//!
//! Queries that need little CPU run in the express lane and the rest in the bulk lane. Every worker
//! keeps slots and memory for both, so neither waits behind the other. Within a lane the cluster is
//! shared evenly among users, and each user's part among that user's queries, the oldest first.
//! A short query that is much cheaper than the one whose turn it is may pass it, but never twice in a row.
//! A user with a floor is first made up to it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crossdock_protocol::{QueryId, UserId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Express,
    Bulk,
}

impl Lane {
    pub(crate) const ALL: [Self; 2] = [Self::Express, Self::Bulk];
}

/// How many of a user's oldest waiting queries are owed slots: a half, a quarter, an eighth.
const SENIORS: usize = 3;

/// A query passes those of its user's that are expected to take this many times as much CPU.
const PASSING_RATIO: u32 = 4;

/// One lane's queries.
#[derive(Default)]
pub(crate) struct Turns {
    /// A user's bill outlasts their queries, or cancelling and asking again would wipe it.
    users: FairQueue<UserId>,
    queries: BTreeMap<UserId, UsersQueries>,
    /// In percent of the running attempts.
    floors: BTreeMap<UserId, u32>,
}

impl Turns {
    pub(crate) fn is_empty(&self) -> bool {
        self.queries.is_empty()
    }

    /// The query that should start a task now.
    pub(crate) fn next(&mut self, lane: Lane) -> Option<QueryId> {
        let user = self.furthest_below_floor().or_else(|| self.users.next())?;
        self.queries.get_mut(&user)?.next(lane == Lane::Express)
    }

    /// For each user who waits, the waiting query that has the fewest attempts.
    pub(crate) fn least_served_of_each_user(&self) -> impl Iterator<Item = QueryId> {
        let least_served =
            |own: &UsersQueries| own.waiting_by_age.keys().copied().min_by_key(|id| own.running[id]);
        self.queries.values().filter_map(least_served)
    }

    /// Forgives as much of a waiting user's bill as gives them the next turn, since room is being made for them.
    pub(crate) fn put_first(&mut self, user: UserId) {
        let Some(&served) = self.users.served.get(&user) else { return };
        let least = self.users.waiting.first().map_or(served, |&(least, _)| least).min(self.users.clock);
        self.users.revise(user, |served| served.min(least.saturating_sub(Duration::from_nanos(1))));
    }

    pub(crate) fn set_floor(&mut self, user: UserId, percent: u32) {
        match percent {
            0 => self.floors.remove(&user),
            _ => self.floors.insert(user, percent),
        };
    }

    pub(crate) fn floor(&self, user: UserId) -> u32 {
        self.floors.get(&user).copied().unwrap_or(0)
    }

    fn furthest_below_floor(&self) -> Option<UserId> {
        let shortfalls = self.floors.iter().filter_map(|(user, &percent)| {
            let own = self.queries.get(user).filter(|own| own.any_waits())?;
            let slots = 1 + self.queries.values().map(|queries| queries.running_in_all).sum::<u32>();
            let shortfall = (slots * percent).saturating_sub(own.running_in_all * 100);
            (shortfall > 0).then_some((shortfall, *user))
        });
        shortfalls.max().map(|(_, user)| user)
    }

    /// Records how many attempts the query is running and, if it has a task to start, what it will cost in all.
    pub(crate) fn update(&mut self, user: UserId, query: QueryId, waiting: Option<Duration>, running: u32) {
        let queries = self.queries.entry(user).or_default();
        queries.update(query, waiting, running);
        self.users.set_waiting(user, queries.any_waits());
    }

    /// A bill is never refunded. Newcomers start level with whoever went last, so a refund to that
    /// user would put every newcomer behind them.
    pub(crate) fn charge(&mut self, user: UserId, query: QueryId, bill: Duration) {
        self.users.revise(user, |served| served + bill);
        if let Some(queries) = self.queries.get_mut(&user) {
            queries.by_service.revise(query, |served| served + bill);
        }
    }

    pub(crate) fn remove(&mut self, user: UserId, query: QueryId) {
        let Some(queries) = self.queries.get_mut(&user) else { return };
        queries.remove(query);
        self.users.set_waiting(user, queries.any_waits());
        if queries.running.is_empty() {
            self.queries.remove(&user);
        }
        if self.queries.is_empty() {
            self.users = FairQueue::default();
        }
    }
}

/// One user's queries in one lane.
///
/// A newcomer has been served least, so a stream of newcomers would take every turn. Hence the
/// oldest queries are first made up to their part of the user's slots.
#[derive(Default)]
struct UsersQueries {
    by_service: FairQueue<QueryId>,
    /// With the cost of each.
    waiting_by_age: BTreeMap<QueryId, Duration>,
    waiting_by_cost: BTreeSet<(Duration, QueryId)>,
    /// Whether the latest turn went to a query that passed others.
    was_passed: bool,
    running: BTreeMap<QueryId, u32>,
    running_in_all: u32,
}

impl UsersQueries {
    fn next(&mut self, allows_passing: bool) -> Option<QueryId> {
        let slots = self.running_in_all + 1;
        let mut seniors = self.waiting_by_age.keys().take(SENIORS).zip(1..);
        let owed = seniors.find(|&(query, rank)| self.running[query] < slots >> rank);
        let due = owed.map(|(&query, _)| query).or_else(|| self.by_service.next())?;
        let &(least_cost, cheapest) = self.waiting_by_cost.first()?;
        let may_pass = allows_passing && !self.was_passed;
        self.was_passed = may_pass && least_cost * PASSING_RATIO < self.waiting_by_age[&due];
        Some(if self.was_passed { cheapest } else { due })
    }

    fn any_waits(&self) -> bool {
        !self.waiting_by_age.is_empty()
    }

    fn update(&mut self, query: QueryId, waiting: Option<Duration>, running: u32) {
        self.by_service.set_waiting(query, waiting.is_some());
        self.leave_line(query);
        if let Some(cost) = waiting {
            self.waiting_by_age.insert(query, cost);
            self.waiting_by_cost.insert((cost, query));
        }
        self.running_in_all += running;
        self.running_in_all -= self.running.insert(query, running).unwrap_or(0);
    }

    fn remove(&mut self, query: QueryId) {
        self.by_service.remove(query);
        self.leave_line(query);
        self.running_in_all -= self.running.remove(&query).unwrap_or(0);
    }

    fn leave_line(&mut self, query: QueryId) {
        if let Some(cost) = self.waiting_by_age.remove(&query) {
            self.waiting_by_cost.remove(&(cost, query));
        }
    }
}

/// Start-time fair queueing: the member that has been served least goes next. One that starts to
/// wait counts as served no less than the last to go, so it goes soon but has no credit saved up.
struct FairQueue<Member> {
    clock: Duration,
    served: BTreeMap<Member, Duration>,
    waiting: BTreeSet<(Duration, Member)>,
}

impl<Member> Default for FairQueue<Member> {
    fn default() -> Self {
        Self { clock: Duration::ZERO, served: BTreeMap::new(), waiting: BTreeSet::new() }
    }
}

impl<Member: Copy + Ord> FairQueue<Member> {
    fn next(&mut self) -> Option<Member> {
        let &(served, member) = self.waiting.first()?;
        self.clock = self.clock.max(served);
        Some(member)
    }

    fn set_waiting(&mut self, member: Member, waiting: bool) {
        let served = self.served.entry(member).or_default();
        if !waiting {
            self.waiting.remove(&(*served, member));
        } else if !self.waiting.contains(&(*served, member)) {
            *served = self.clock.max(*served);
            self.waiting.insert((*served, member));
        }
    }

    fn revise(&mut self, member: Member, revised: impl FnOnce(Duration) -> Duration) {
        let Some(served) = self.served.get_mut(&member) else { return };
        let was_waiting = self.waiting.remove(&(*served, member));
        *served = revised(*served);
        if was_waiting {
            self.waiting.insert((*served, member));
        }
    }

    fn remove(&mut self, member: Member) {
        if let Some(served) = self.served.remove(&member) {
            self.waiting.remove(&(served, member));
        }
    }
}
