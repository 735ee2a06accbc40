//! Finds a slot for a heavy query that has had none for a long time, where there is nothing to even out.
//!
//! If its user has no slot that it could use, the query takes another user's. Otherwise it takes one of its own user's,
//! from a task that has proved very long. The query is then *favoured*. It has its user's turn for that slot, and if it
//! lets go of the slot, as between two stages, it may take it back without waiting again.
//!
//! A query takes a slot only from an attempt that has run twice as long as any that its own task has lost. So long
//! tasks that keep taking each other's slot get ever longer turns.

use crossdock_protocol::{QueryId, UserId};

use crate::Scheduler;
use crate::fairness::Lane;
use crate::preemption::{BILLING_PERIOD, BULK_STANDSTILL, LONG_WAIT, Party, Victim, candidates_on};
use crate::worker::{Need, Worker};

impl Scheduler {
    /// Due every tick. Makes room for one query at a time.
    pub(crate) fn relieve_starvation(&mut self) {
        if self.pool.has_room(Lane::Bulk) || self.now - self.last_relief < BULK_STANDSTILL {
            return;
        }
        self.last_relief = self.now;
        let (parties, protected) = (self.parties(), self.protected_attempts());
        let mut starved: Vec<_> =
            parties.iter().filter_map(|(&user, party)| self.starved_query(user, party)).collect();
        starved.sort_by_key(|id| (self.queries[id].longest_preempted(), *id));
        for id in starved {
            let user = self.queries[&id].user;
            let hosts = self.hosts_for(id);
            let mut own = parties[&user].attempts.clone();
            own.retain(|victim| hosts.iter().any(|host| host.spec.id == victim.worker));
            let victims = match own.is_empty() {
                true => self.another_users_slot(id, &hosts, &protected),
                false => self.own_users_slot(id, &own),
            };
            if !victims.is_empty() {
                self.turns[Lane::Bulk as usize].favour(user, id);
                return victims.into_iter().for_each(|victim| self.stop_victim(victim));
            }
        }
    }

    /// Of the user's old queries that have no attempt, the one that is least likely to be endless itself.
    fn starved_query(&self, user: UserId, party: &Party) -> Option<QueryId> {
        let is_starved = |id: &QueryId| {
            self.now - self.queries[id].started >= LONG_WAIT
                && party.attempts.iter().all(|victim| victim.attempt.query() != *id)
        };
        let starved = self.turns[Lane::Bulk as usize].waiting_queries(user).filter(is_starved);
        starved.min_by_key(|&id| (self.queries[&id].longest_preempted(), !self.is_favoured(id)))
    }

    fn another_users_slot(&self, starved: QueryId, hosts: &[&Worker], protected: &[Victim]) -> Vec<Victim> {
        let is_favoured = self.is_favoured(starved);
        let patience = if is_favoured { BULK_STANDSTILL } else { LONG_WAIT };
        if self.now - self.last_start[Lane::Bulk as usize] < patience {
            return Vec::new();
        }
        let obstacles = |host: &Worker| {
            let mut spared = candidates_on(host);
            spared.retain(|victim| {
                !self.has_had_its_turn(victim, starved) || (!is_favoured && protected.contains(victim))
            });
            self.obstacles(host, host.grant_for(Need::Usual(Lane::Bulk)), &spared)
        };
        self.cheapest(hosts.iter().copied().filter_map(obstacles))
    }

    /// The youngest of the user's attempts that will do. The oldest goes only if there is no other.
    fn own_users_slot(&self, starved: QueryId, own: &[Victim]) -> Vec<Victim> {
        let spares_oldest = own.len() > 1 || (self.is_protected(&own[0]) && !self.is_favoured(starved));
        let may_stop = |victim: &&Victim| {
            let longest_run = (self.now - victim.started).max(self.longest_preempted(victim));
            longest_run >= LONG_WAIT && self.has_had_its_turn(victim, starved)
        };
        let victim = own[usize::from(spares_oldest)..].iter().rfind(may_stop);
        self.with_overflow(victim.copied().into_iter().collect())
    }

    fn has_had_its_turn(&self, victim: &Victim, starved: QueryId) -> bool {
        self.now - victim.started > BILLING_PERIOD.max(2 * self.queries[&starved].longest_preempted())
            && !self.is_in_its_turn(victim)
    }

    /// The workers on which the query's next task would take a slot.
    fn hosts_for(&self, id: QueryId) -> Vec<&Worker> {
        let mut hosts = match self.queries[&id].next_retry() {
            Some(task) => self.best_workers_for(task),
            None => self.active_workers().collect(),
        };
        hosts.retain(|host| host.claim.is_none());
        hosts
    }

    fn is_favoured(&self, id: QueryId) -> bool {
        self.turns[Lane::Bulk as usize].is_favoured(self.queries[&id].user, id)
    }
}
