//! Keeps the memory that is granted to a role's attempts within the role's limit.
//!
//! A role may always run one attempt, so a limit slows its queries and fails none.

use std::collections::{BTreeMap, BTreeSet};

use crossdock_protocol::{AttemptId, QueryId, UserId};

#[derive(Default)]
pub(super) struct Quotas {
    by_role: BTreeMap<UserId, Quota>,
    roles_of: BTreeMap<QueryId, Vec<UserId>>,
}

#[derive(Default)]
struct Quota {
    /// As of the role's latest query.
    limit_bytes: u64,
    queries: BTreeSet<QueryId>,
    grants: BTreeMap<AttemptId, u64>,
    granted_bytes: u64,
    /// The next grant is taken to be as large as the latest, and as a heavy query's.
    next_bytes: u64,
}

impl Quotas {
    /// Each of these methods returns the queries for which the answer of [`Self::is_spent`] may have changed.
    pub(super) fn join(&mut self, id: QueryId, limits: &[(UserId, u64)]) -> Vec<QueryId> {
        if limits.is_empty() {
            return Vec::new();
        }
        self.roles_of.insert(id, limits.iter().map(|&(role, _)| role).collect());
        let join = |&(role, limit_bytes)| {
            self.by_role.entry(role).or_default().change(|quota| {
                quota.limit_bytes = limit_bytes;
                quota.queries.insert(id);
            })
        };
        limits.iter().flat_map(join).collect()
    }

    pub(super) fn grant(&mut self, attempt: AttemptId, bytes: u64, usual_bytes: u64) -> Vec<QueryId> {
        self.change(attempt.query(), |quota| {
            quota.grants.insert(attempt, bytes);
            quota.granted_bytes += bytes;
            quota.next_bytes = bytes.max(usual_bytes);
        })
    }

    pub(super) fn take_back(&mut self, attempt: AttemptId) -> Vec<QueryId> {
        self.change(attempt.query(), |quota| {
            quota.granted_bytes -= quota.grants.remove(&attempt).unwrap_or(0)
        })
    }

    /// Due once the query has no attempt left.
    pub(super) fn forget(&mut self, id: QueryId) {
        self.change(id, |quota| _ = quota.queries.remove(&id));
        if self.roles_of.remove(&id).is_some() {
            self.by_role.retain(|_, quota| !quota.queries.is_empty());
        }
    }

    pub(super) fn is_spent(&self, id: QueryId) -> bool {
        self.roles_of.get(&id).into_iter().flatten().any(|role| self.by_role[role].is_spent())
    }

    fn change(&mut self, id: QueryId, change: impl Fn(&mut Quota)) -> Vec<QueryId> {
        let roles = self.roles_of.get(&id).into_iter().flatten();
        roles.flat_map(|role| self.by_role.get_mut(role).expect("it has a query").change(&change)).collect()
    }
}

impl Quota {
    fn is_spent(&self) -> bool {
        !self.grants.is_empty() && self.granted_bytes + self.next_bytes > self.limit_bytes
    }

    fn change(&mut self, change: impl FnOnce(&mut Self)) -> Vec<QueryId> {
        let was_spent = self.is_spent();
        change(self);
        if self.is_spent() == was_spent { Vec::new() } else { self.queries.iter().copied().collect() }
    }
}
