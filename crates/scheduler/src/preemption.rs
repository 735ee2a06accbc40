//! Takes back the slots that a team, a user or a query holds beyond its share.
//!
//! Sharing normally happens as slots come free, many times a second. But some tasks cannot be cut
//! small, such as those of a runaway cross join, and their slots may not come free for hours.
//!
//! A preempted attempt's work is lost, so the youngest go first. The older ones are their owner's share, and are
//! never stopped here. A query that this leaves without a slot becomes `overdue`.

use std::time::{Duration, Instant};

use crossdock_protocol::{AttemptId, QueryId, Weight, WorkerId};
use itertools::Itertools;

use crate::task::Task;
use crate::worker::{Attempt, Place, Worker};
use crate::{MakingRoom, Scheduler, WorkerState};

/// An attempt that has run for this long counts as a slot's, wherever it began. Its time counts as its query's service.
pub(crate) const LONG_ATTEMPT: Duration = Duration::from_secs(2);

/// With no room for a weight coming free for this long, some is taken back. A short query waits for the second time.
pub(crate) const STANDSTILL: (Duration, Duration) = (Duration::from_secs(3), Duration::from_millis(250));

/// After this long, a query that has no slot is overdue. And a query that is this old gets its share from attempts
/// that are this old, even if a few other slots do come free.
pub(crate) const LONG_WAIT: Duration = Duration::from_secs(30);

/// An attempt that could be stopped. The youngest sorts last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Victim {
    pub(crate) started: Instant,
    pub(crate) attempt: AttemptId,
    pub(crate) worker: WorkerId,
    counted_bytes: u64,
}

impl Scheduler {
    /// Due every tick. A query's CPU is known only as its attempts end, and some never do.
    pub(crate) fn weigh_long_attempts(&mut self) {
        let now = self.now;
        let is_due = |attempt: &&Attempt| now - attempt.started > attempt.weighed + LONG_ATTEMPT;
        let due = self.pool.iter().flat_map(|host| {
            host.attempts
                .iter()
                .filter(is_due)
                .map(|attempt| (host.spec.id, host.is_responsive(), attempt.id))
        });
        for (worker, is_responsive, id) in due.collect_vec() {
            let query = self.queries.get_mut(&id.query()).expect("a query outlasts its attempts");
            let is_useful = query.unsettled(id.task).is_some_and(|task| !task.stalled.contains(&id));
            self.pool.change_attempt(worker, id, |attempt| {
                attempt.weighed += LONG_ATTEMPT;
                if is_responsive {
                    query.slot_time += LONG_ATTEMPT;
                    query.weight = query.weight.min(Weight::after(attempt.weighed));
                    attempt.grant.weight = query.weight;
                    attempt.grant.place = attempt.grant.place.max(Place::Slot);
                }
            });
            // Or a worker that hangs would cost the user their turns on the others.
            if !(is_responsive && is_useful) {
                self.stop_counting(worker, id);
            }
            self.requeue(id.query());
        }
    }

    /// For each weight that has no room, makes some for the query whose turn it is.
    pub(crate) fn preempt(&mut self) {
        for weight in Weight::all().rev() {
            let has_room = self.pool.has_room(if weight.is_short() { weight } else { Weight::LEAST });
            let Some(starved) = self.shares.next(|other| other == weight && !has_room) else { continue };
            if weight.is_short() {
                let overflow = self.active_workers().flat_map(|host| self.overflow(host)).collect_vec();
                if !overflow.is_empty() {
                    return overflow.into_iter().for_each(|victim| self.stop_victim(victim));
                }
            }
            if self.take_surplus(starved, weight) {
                return;
            }
        }
    }

    /// Takes the mildest measure that the length of the wait allows. Returns whether it stopped any attempt.
    fn take_surplus(&mut self, starved: QueryId, weight: Weight) -> bool {
        let since = |time: Instant| self.now - time;
        let standstill = if weight.is_short() { STANDSTILL.1 } else { STANDSTILL.0 };
        let least_age = match self.last_room[weight.index()] {
            _ if since(self.last_preemption[weight.index()]) < standstill => None,
            last_room if since(last_room) >= standstill => Some(LONG_ATTEMPT),
            _ => (since(self.queries[&starved].started) >= LONG_WAIT).then_some(LONG_WAIT),
        };
        let stops_at_once = self.making_room == MakingRoom::Stop && weight > Weight::LEAST;
        if least_age.is_some() {
            self.last_preemption[weight.index()] = self.now;
        } else if !stops_at_once {
            return false;
        }
        let wanted = self.queries[&starved].waiting_tasks();
        let (mut taken, mut taken_bytes) = (0, 0);
        for victim in self.active_workers().flat_map(candidates_on).sorted().rev() {
            let (holder, bytes) = (victim.attempt.query(), victim.counted_bytes);
            let is_exposed = least_age.is_some_and(|age| self.now - victim.started > age)
                || (stops_at_once && self.queries[&holder].weight < weight);
            if taken < wanted
                && is_exposed
                && bytes > 0
                && !self.is_in_its_turn(&victim)
                && self.shares.can_spare(holder, bytes, starved, taken_bytes)
                && self.stop_with_overflow(victim)
            {
                (taken, taken_bytes) = (taken + 1, taken_bytes + bytes);
            }
        }
        if taken > 0 {
            self.last_preemption.fill(self.now);
        }
        taken > 0
    }

    /// On a worker whose slots overflow, one is free only once the overflow has gone too.
    /// Returns false if the victim has already gone in that way.
    fn stop_with_overflow(&mut self, victim: Victim) -> bool {
        let host = self.pool.get(victim.worker).expect("a victim's worker is active");
        let (mut others, overflow) = (self.long_attempts_on(host), self.overflow(host).len());
        others.retain(|other| *other != victim);
        let is_running = candidates_on(host).contains(&victim);
        if is_running {
            [victim]
                .into_iter()
                .chain(others.into_iter().rev().take(overflow))
                .for_each(|it| self.stop_victim(it));
        }
        is_running
    }

    /// A long attempt that began in the reserve counts as a slot's whether or not one is free, and so may fill the
    /// reserve. These are the youngest attempts without which the slots are within their limits again.
    pub(crate) fn overflow(&self, host: &Worker) -> Vec<Victim> {
        let mut victims = Vec::new();
        while host.slots_overflow(|attempt| holds_slot(attempt, &victims))
            && let Some(youngest) = self.long_attempts_on(host).into_iter().rev().nth(victims.len())
        {
            victims.push(youngest);
        }
        victims
    }

    fn long_attempts_on(&self, host: &Worker) -> Vec<Victim> {
        let mut candidates = candidates_on(host);
        candidates.retain(|victim| self.now - victim.started > LONG_ATTEMPT);
        candidates
    }

    /// `None` if the attempt can no longer win.
    pub(crate) fn task_of(&self, victim: &Victim) -> Option<&Task> {
        self.queries[&victim.attempt.query()].unsettled(victim.attempt.task)
    }

    pub(crate) fn stop_victim(&mut self, Victim { started, attempt, worker, .. }: Victim) {
        self.pool.change_attempt(worker, attempt, |running| running.preempted = true);
        self.stop_counting(worker, attempt);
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

/// Oldest first.
pub(crate) fn candidates_on(host: &Worker) -> Vec<Victim> {
    let victim = |&Attempt { started, id, counted_bytes, .. }: &Attempt| Victim {
        started,
        attempt: id,
        worker: host.spec.id,
        counted_bytes,
    };
    host.attempts.iter().filter(|attempt| holds_slot(attempt, &[])).map(victim).sorted().collect()
}

/// Whether it will still do so once `victims`, and those preempted before, have ended.
pub(crate) fn holds_slot(attempt: &Attempt, victims: &[Victim]) -> bool {
    attempt.grant.place != Place::Reserve
        && !attempt.preempted
        && !attempt.is_flushing()
        && victims.iter().all(|victim| victim.attempt != attempt.id)
}
