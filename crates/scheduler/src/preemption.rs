//! Takes back the slots that a user, a query or a lane holds beyond its share.
//!
//! Sharing normally happens as slots come free, many times a second. But some tasks cannot be cut
//! small, such as those of a runaway cross join, and their slots may not come free for hours.
//!
//! A preempted attempt's work is lost, so the youngest go first. The older ones are their owner's share, and are
//! never stopped here. A query that this leaves without a slot becomes `overdue`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crossdock_protocol::{AttemptId, QueryId, UserId, WorkerId};

use crate::fairness::Lane;
use crate::task::Task;
use crate::worker::{Attempt, Worker};
use crate::{Scheduler, WorkerState};

/// An attempt that has run this long since it was last billed is billed again. If it is in the
/// express lane it was misjudged, and gives its slot back.
pub(crate) const BILLING_PERIOD: Duration = Duration::from_secs(2);

/// With no slot of a lane coming free for this long, some are taken back.
const EXPRESS_STANDSTILL: Duration = Duration::from_millis(250);
const BULK_STANDSTILL: Duration = Duration::from_secs(3);

/// After this long, a query that has no slot is overdue. And a query that is this old gets its share from attempts
/// that are this old, even if a few other slots do come free.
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
struct Party {
    attempts: Vec<Victim>,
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
            let user = self.queries[&id].team.id;
            self.turns[Lane::Bulk as usize].charge(user, id, BILLING_PERIOD);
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
                self.turns[lane as usize].put_first(self.queries[&starved].team.id);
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
            let party = &parties[&self.queries[id].team.id];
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
        victims
    }

    /// Evens out the starved query's user with other users, or failing that, the query with its user's others.
    fn unfair_attempts(&self, starved: QueryId, least_age: Duration) -> Vec<Victim> {
        let query = &self.queries[&starved];
        let mut users = self.parties();
        let own = users.remove(&query.team.id).expect("the query is known");
        let mut siblings = BTreeMap::<QueryId, Party>::new();
        for victim in &own.attempts {
            siblings.entry(victim.attempt.query()).or_default().attempts.push(*victim);
        }
        let is_old = |victim: &Victim| self.now - victim.started > least_age && !self.is_in_its_turn(victim);
        let wanted = query.waiting_tasks() as usize;
        let mut victims = even_out(&own, users.into_values().collect(), wanted, is_old);
        if victims.is_empty() {
            let own = siblings.remove(&starved).unwrap_or_default();
            victims = even_out(&own, siblings.into_values().collect(), wanted, is_old);
        }
        self.with_overflow(victims)
    }

    /// On a worker whose bulk lane overflows, a slot is free only once the overflow has gone too.
    fn with_overflow(&self, mut victims: Vec<Victim>) -> Vec<Victim> {
        let hosts: BTreeSet<_> = victims.iter().map(|victim| victim.worker).collect();
        for host in hosts.into_iter().filter_map(|id| self.pool.get(id)) {
            let mut others = self.long_attempts_on(host);
            others.retain(|other| !victims.contains(other));
            victims.extend(others.into_iter().rev().take(self.overflow(host).len()));
        }
        victims
    }

    /// Misjudged express attempts join the bulk lane whether or not it has room, and so may fill the express
    /// reserve. These are the youngest attempts without which the lane is within its limits again.
    pub(crate) fn overflow(&self, host: &Worker) -> Vec<Victim> {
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
    fn parties(&self) -> BTreeMap<UserId, Party> {
        let is_useful = |victim: &Victim| self.is_useful(victim.attempt);
        let mut all: Vec<_> = self.active_workers().flat_map(candidates_on).filter(is_useful).collect();
        all.sort_unstable();
        let party = |user| {
            let percent = self.turns[Lane::Bulk as usize].floor(user) as usize;
            (user, Party { attempts: Vec::new(), floor: (all.len() * percent).div_ceil(100) })
        };
        let mut parties: BTreeMap<_, _> = self.queries.values().map(|query| party(query.team.id)).collect();
        for victim in all {
            parties.entry(self.queries[&victim.attempt.query()].team.id).or_default().attempts.push(victim);
        }
        parties
    }

    fn is_useful(&self, attempt: AttemptId) -> bool {
        let task = self.queries[&attempt.query()].unsettled(attempt.task);
        task.is_some_and(|task| !task.stalled.contains(&attempt))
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
pub(crate) fn holds_bulk_slot(attempt: &Attempt, victims: &[Victim]) -> bool {
    attempt.grant.lane == Lane::Bulk
        && !attempt.preempted
        && !attempt.is_flushing
        && victims.iter().all(|victim| victim.attempt != attempt.id)
}
