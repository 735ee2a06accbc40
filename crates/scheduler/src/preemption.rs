//! Keeps long attempts from holding the cluster against other queries.
//!
//! Sharing normally happens as slots come free, many times a second. But some tasks cannot be cut
//! small, such as those of a runaway cross join, and their slots may not come free for hours.
//!
//! A preempted attempt's work is lost, so the youngest go first. Evening out leaves each party its
//! oldest attempt. Where even a user's oldest must go, its task is then safe for twice as long as it had run.
//! So every finite task ends, however often it is asked to make room.
//!
//! Where there is nothing to even out, `starvation` has the queries take turns.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crossdock_protocol::{AttemptId, QueryId, UserId, WorkerId};

use crate::fairness::Lane;
use crate::task::Task;
use crate::worker::{Attempt, Claim, Grant, Need, Worker};
use crate::{Scheduler, WorkerState};

/// An attempt that has run this long since it was last billed is billed again. If it is in the
/// express lane it was misjudged, and gives its slot back.
pub(crate) const BILLING_PERIOD: Duration = Duration::from_secs(2);

/// With no slot of a lane coming free for this long, some are taken back.
const EXPRESS_STANDSTILL: Duration = Duration::from_millis(250);
pub(crate) const BULK_STANDSTILL: Duration = Duration::from_secs(3);

/// After this long, a user who has no slot takes even another's only one. And a query that is this
/// old gets its share from attempts that are this old, even if a few other slots do come free.
pub(crate) const LONG_WAIT: Duration = Duration::from_secs(30);

/// An attempt that could be stopped. The youngest sorts last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Victim {
    pub(crate) started: Instant,
    pub(crate) attempt: AttemptId,
    pub(crate) worker: WorkerId,
}

/// The bulk attempts of one user or one query, oldest first.
#[derive(Default)]
pub(crate) struct Party {
    pub(crate) attempts: Vec<Victim>,
    /// How many of them its floor guarantees.
    floor: usize,
}

impl Scheduler {
    pub(crate) fn bill_long_attempts(&mut self) {
        let now = self.now;
        let is_due = |attempt: &Attempt| now - attempt.started > attempt.prepaid + BILLING_PERIOD;
        let hosts = self.pool.iter().filter(|host| host.is_responsive() && host.attempts.iter().any(is_due));
        let mut bills = Vec::new();
        for id in hosts.map(|host| host.spec.id).collect::<Vec<_>>() {
            self.pool.change(id, |host| {
                for attempt in host.attempts.iter_mut().filter(|attempt| is_due(attempt)) {
                    attempt.grant.lane = Lane::Bulk;
                    attempt.prepaid += BILLING_PERIOD;
                    bills.push(attempt.id);
                }
            });
        }
        for attempt in bills {
            let id = attempt.query();
            self.make_bulk(id);
            // Or a worker that hangs would cost the user their turns on the others.
            if !self.is_useful(attempt) {
                continue;
            }
            let user = self.queries[&id].user;
            self.turns[Lane::Bulk as usize].charge(user, id, BILLING_PERIOD, Duration::ZERO);
        }
    }

    /// In each lane that has had no room for too long, makes some for the waiting user who is worst off.
    pub(crate) fn preempt(&mut self) {
        for (lane, patience) in [(Lane::Express, EXPRESS_STANDSTILL), (Lane::Bulk, BULK_STANDSTILL)] {
            if self.pool.has_room(lane) || self.now - self.last_preemption[lane as usize] < patience {
                continue;
            }
            let standstill = self.now - self.last_start[lane as usize];
            let is_due = |id: &QueryId| {
                standstill >= patience
                    || (lane == Lane::Bulk && self.now - self.queries[id].started >= LONG_WAIT)
            };
            let waiting: Vec<_> =
                self.turns[lane as usize].least_served_of_each_user().filter(is_due).collect();
            let Some(starved) = self.worst_off(waiting) else { continue };
            self.last_preemption[lane as usize] = self.now;
            let victims = self.victims_for(starved, lane, standstill);
            if !victims.is_empty() {
                self.turns[lane as usize].put_first(self.queries[&starved].user);
            }
            victims.into_iter().for_each(|victim| self.stop_victim(victim));
        }
    }

    /// The query whose user has a floor that is not met, or else the fewest attempts.
    fn worst_off(&self, waiting: Vec<QueryId>) -> Option<QueryId> {
        if waiting.len() < 2 {
            return waiting.first().copied();
        }
        let parties = self.parties();
        waiting.into_iter().min_by_key(|id| {
            let party = &parties[&self.queries[id].user];
            (party.attempts.len() >= party.floor, party.attempts.len(), *id)
        })
    }

    /// Takes the mildest of the measures that the length of the `standstill` allows.
    fn victims_for(&self, starved: QueryId, lane: Lane, standstill: Duration) -> Vec<Victim> {
        let mut victims = Vec::new();
        if lane == Lane::Express {
            victims.extend(self.active_workers().flat_map(|host| self.overflow(host)));
        }
        if victims.is_empty() && standstill >= BULK_STANDSTILL {
            victims = self.unfair_attempts(starved, BILLING_PERIOD);
        } else if lane == Lane::Bulk {
            victims = self.unfair_attempts(starved, LONG_WAIT);
        }
        let waited = standstill.min(self.now - self.queries[&starved].started);
        if victims.is_empty() && lane == Lane::Express && waited >= LONG_WAIT {
            victims = self.last_resort();
        }
        victims
    }

    /// Stops what keeps the claim's task off the worker. Returns false, and stops nothing, if some of that must stay.
    pub(crate) fn preempt_for_claim(&mut self, worker: WorkerId, claim: Claim) -> bool {
        let Some(host) = self.pool.get(worker) else { return false };
        let mut protected = self.protected_attempts();
        // Or attempts that take turns, each protected, could keep the claim waiting for ever.
        protected.retain(|victim| victim.started <= claim.waiting_since);
        protected.extend(candidates_on(host).into_iter().filter(|victim| self.is_always_spared(victim)));
        let Some(victims) = self.obstacles(host, host.grant_for(claim.need), &protected) else {
            return false;
        };
        victims.into_iter().for_each(|victim| self.stop_victim(victim));
        true
    }

    /// Evens out the starved query's user with other users, or failing that, the query with its user's others.
    fn unfair_attempts(&self, starved: QueryId, least_age: Duration) -> Vec<Victim> {
        let query = &self.queries[&starved];
        let mut users = self.parties();
        let own = users.remove(&query.user).expect("the query is known");
        let mut siblings = BTreeMap::<QueryId, Party>::new();
        for victim in &own.attempts {
            siblings.entry(victim.attempt.query()).or_default().attempts.push(*victim);
        }
        let is_old =
            |victim: &Victim| self.now - victim.started > least_age && !self.is_always_spared(victim);
        let wanted = query.waiting_tasks() as usize;
        let mut victims = even_out(&own, users.into_values().collect(), wanted, is_old);
        if victims.is_empty() {
            let own = siblings.remove(&starved).unwrap_or_default();
            victims = even_out(&own, siblings.into_values().collect(), wanted, is_old);
        }
        self.with_overflow(victims)
    }

    /// On a worker whose bulk lane overflows, a slot is free only once the overflow has gone too.
    pub(crate) fn with_overflow(&self, mut victims: Vec<Victim>) -> Vec<Victim> {
        let hosts: BTreeSet<_> = victims.iter().map(|victim| victim.worker).collect();
        for host in hosts.into_iter().filter_map(|id| self.pool.get(id)) {
            let mut others = self.long_attempts_on(host);
            others.retain(|other| !victims.contains(other));
            victims.extend(others.into_iter().rev().take(self.overflow(host).len()));
        }
        victims
    }

    /// One slot for a short query, on the worker where that loses the least work.
    fn last_resort(&self) -> Vec<Victim> {
        let mut protected = self.protected_attempts();
        protected.extend(self.active_workers().flat_map(candidates_on).filter(|it| self.is_in_its_turn(it)));
        let unclaimed = self.active_workers().filter(|host| host.claim.is_none());
        let need = Need::Usual(Lane::Express);
        self.cheapest(unclaimed.filter_map(|host| self.obstacles(host, host.grant_for(need), &protected)))
    }

    pub(crate) fn cheapest(&self, choices: impl Iterator<Item = Vec<Victim>>) -> Vec<Victim> {
        choices.min_by_key(|victims| self.lost_work(victims)).unwrap_or_default()
    }

    pub(crate) fn lost_work(&self, victims: &[Victim]) -> Duration {
        victims.iter().map(|victim| self.now - victim.started).sum()
    }

    /// The youngest attempts without which `host` has room for `grant`. `None` if too few may be stopped.
    pub(crate) fn obstacles(&self, host: &Worker, grant: Grant, protected: &[Victim]) -> Option<Vec<Victim>> {
        let mut candidates = self.long_attempts_on(host);
        candidates.retain(|victim| !protected.contains(victim));
        let mut victims = Vec::new();
        // Express attempts are no obstacle, since they end or are billed as bulk within seconds.
        while !host.has_room_beside(grant, |attempt| holds_bulk_slot(attempt, &victims)) {
            victims.push(candidates.pop()?);
        }
        Some(victims)
    }

    /// Misjudged express attempts join the bulk lane whether or not it has room, and so may fill the express
    /// reserve. These are the youngest attempts without which the lane is within its limits again.
    fn overflow(&self, host: &Worker) -> Vec<Victim> {
        let mut candidates = self.long_attempts_on(host);
        let mut victims = Vec::new();
        while host.bulk_lane_overflows(|attempt| holds_bulk_slot(attempt, &victims))
            && let Some(youngest) = candidates.pop()
        {
            victims.push(youngest);
        }
        victims
    }

    fn long_attempts_on(&self, host: &Worker) -> Vec<Victim> {
        let mut candidates = candidates_on(host);
        candidates.retain(|victim| self.now - victim.started > BILLING_PERIOD);
        candidates
    }

    /// One for each user who has a query. Stalled attempts serve nobody, and count for nobody.
    pub(crate) fn parties(&self) -> BTreeMap<UserId, Party> {
        let is_useful = |victim: &Victim| self.is_useful(victim.attempt);
        let mut all: Vec<_> = self.active_workers().flat_map(candidates_on).filter(is_useful).collect();
        all.sort_unstable();
        let party = |user| {
            let percent = self.turns[Lane::Bulk as usize].floor(user) as usize;
            (user, Party { attempts: Vec::new(), floor: (all.len() * percent).div_ceil(100) })
        };
        let mut parties: BTreeMap<_, _> = self.queries.values().map(|query| party(query.user)).collect();
        for victim in all {
            parties.entry(self.queries[&victim.attempt.query()].user).or_default().attempts.push(victim);
        }
        parties
    }

    fn is_useful(&self, attempt: AttemptId) -> bool {
        let task = self.queries[&attempt.query()].unsettled(attempt.task);
        task.is_some_and(|task| !task.stalled.contains(&attempt))
    }

    /// Each user's oldest attempt, if its task has been preempted before and it has not yet run for twice as long.
    pub(crate) fn protected_attempts(&self) -> Vec<Victim> {
        let oldest = self.parties().into_values().filter_map(|party| party.attempts.first().copied());
        oldest.filter(|victim| self.is_protected(victim)).collect()
    }

    pub(crate) fn is_protected(&self, victim: &Victim) -> bool {
        self.now - victim.started <= 2 * self.longest_preempted(victim)
    }

    /// Even if it is not its user's oldest. A task that needs more than a slot is in the way of many, and might never end otherwise.
    pub(crate) fn is_always_spared(&self, victim: &Victim) -> bool {
        let is_large =
            self.task_of(victim).is_some_and(|task| task.need(Lane::Bulk) != Need::Usual(Lane::Bulk));
        (is_large && self.is_protected(victim)) || self.is_in_its_turn(victim)
    }

    /// Of the victim's task.
    pub(crate) fn longest_preempted(&self, victim: &Victim) -> Duration {
        self.task_of(victim).map_or(Duration::ZERO, |task| task.longest_preempted)
    }

    /// `None` if the attempt can no longer win.
    pub(crate) fn task_of(&self, victim: &Victim) -> Option<&Task> {
        self.queries[&victim.attempt.query()].unsettled(victim.attempt.task)
    }

    pub(crate) fn stop_victim(&mut self, Victim { started, attempt, worker }: Victim) {
        self.pool.change(worker, |host| {
            host.attempts
                .iter_mut()
                .filter(|running| running.id == attempt)
                .for_each(|running| running.preempted = true);
        });
        let both = self.pool.get(worker).zip(self.queries[&attempt.query()].unsettled(attempt.task));
        let is_sound = both.is_some_and(|(host, task)| self.is_sound_for(host, task));
        let task = self.queries.get_mut(&attempt.query()).and_then(|query| query.task(attempt.task));
        if let (Some(task), Some(host)) = (task, self.pool.get(worker)) {
            task.note_preemption(attempt, &host.spec, is_sound, self.now - started, self.now);
        }
        self.stop(attempt, worker);
    }

    pub(crate) fn active_workers(&self) -> impl Iterator<Item = &Worker> {
        self.pool.iter().filter(|worker| worker.state == WorkerState::Active)
    }
}

/// Takes up to `wanted` attempts from the largest rivals, until `own` would have its floor and as many as any.
fn even_out(
    own: &Party,
    mut rivals: Vec<Party>,
    wanted: usize,
    is_old: impl Fn(&Victim) -> bool,
) -> Vec<Victim> {
    let mut victims = Vec::new();
    while victims.len() < wanted {
        let held = own.attempts.len() + victims.len();
        let least_kept = if held < own.floor { 0 } else { held + 1 };
        let has_spare = |rival: &&mut Party| {
            rival.attempts.len() > least_kept.max(rival.floor)
                && rival.attempts[least_kept.min(1)..].iter().any(&is_old)
        };
        let Some(rival) = rivals.iter_mut().filter(has_spare).max_by_key(|rival| rival.attempts.len()) else {
            break;
        };
        let youngest = rival.attempts.iter().rposition(&is_old).expect("the rival has an old attempt");
        victims.push(rival.attempts.remove(youngest));
    }
    victims
}

/// Oldest first.
pub(crate) fn candidates_on(host: &Worker) -> Vec<Victim> {
    let attempts = host.attempts.iter().filter(|attempt| holds_bulk_slot(attempt, &[]));
    let victim =
        |attempt: &Attempt| Victim { started: attempt.started, attempt: attempt.id, worker: host.spec.id };
    let mut candidates: Vec<_> = attempts.map(victim).collect();
    candidates.sort_unstable();
    candidates
}

/// Whether it will still do so once `victims`, and those preempted before, have ended.
fn holds_bulk_slot(attempt: &Attempt, victims: &[Victim]) -> bool {
    attempt.grant.lane == Lane::Bulk
        && !attempt.preempted
        && !attempt.is_flushing
        && victims.iter().all(|victim| victim.attempt != attempt.id)
}
