//! Whose turn it is.
//!
//! Queries that need little CPU run in the express lane and the rest in the bulk lane. Every worker
//! keeps slots and memory for both, so neither waits behind the other. Within a lane the cluster is
//! shared evenly among users, and each user's part evenly among that user's queries.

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

/// One lane's waiting queries.
#[derive(Default)]
pub(crate) struct Turns {
    users: FairQueue<UserId>,
    queries: BTreeMap<UserId, FairQueue<QueryId>>,
}

impl Turns {
    pub(crate) fn is_empty(&self) -> bool {
        self.queries.is_empty()
    }

    /// The query that should start a task now.
    pub(crate) fn next(&mut self) -> Option<QueryId> {
        self.queries.get_mut(&self.users.next()?)?.next()
    }

    pub(crate) fn set_waiting(&mut self, user: UserId, query: QueryId, waiting: bool) {
        let queries = self.queries.entry(user).or_default();
        queries.set_waiting(query, waiting);
        self.users.set_waiting(user, !queries.waiting.is_empty());
    }

    /// Bills for `cpu`, of which `prepaid` was billed before.
    pub(crate) fn charge(&mut self, user: UserId, query: QueryId, cpu: Duration, prepaid: Duration) {
        if let Some(queries) = self.queries.get_mut(&user) {
            queries.charge(query, cpu, prepaid);
            self.users.charge(user, cpu, prepaid);
        }
    }

    pub(crate) fn remove(&mut self, user: UserId, query: QueryId) {
        let Some(queries) = self.queries.get_mut(&user) else { return };
        queries.remove(query);
        if queries.served.is_empty() {
            self.queries.remove(&user);
            self.users.remove(user);
        } else {
            self.users.set_waiting(user, !queries.waiting.is_empty());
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

    fn charge(&mut self, member: Member, cpu: Duration, prepaid: Duration) {
        let Some(served) = self.served.get_mut(&member) else { return };
        let was_waiting = self.waiting.remove(&(*served, member));
        *served = (*served + cpu).saturating_sub(prepaid);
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
