//! Gives a turn to a query that has waited long, where there is no surplus to take back.
//!
//! This is the only way in which an attempt within its owner's share is stopped. Its work is then lost, and nobody
//! knows whether it would have ended. So there is one rule: the older half of the attempts runs on, and one in the
//! younger half yields to a task once it has run several times as long as that task is known to need. Long tasks thus
//! end however many queries arrive, and new ones get a try however many are endless. See journal/taking-turns.md.
//!
//! Time on a worker that is not sound counts as waiting, and turns are given only on sound ones. A query keeps its room
//! from task to task until its turn is over.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use crossdock_protocol::{AttemptId, QueryId, TaskId, Weight, WorkerId};
use itertools::Itertools;

use crate::preemption::{LONG_ATTEMPT, LONG_WAIT, Victim, candidates_on, holds_slot};
use crate::query::Query;
use crate::task::Task;
use crate::worker::{Claim, Worker};
use crate::{AttemptCause, Scheduler, TICK};

/// An attempt yields to a long task once it has run this many times as long as its own task has before, and up to this
/// many times as long as the other.
const TURN_GROWTH: u32 = 4;

/// A query looks for room at most this often.
const SEARCH_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Wait {
    /// It rises while the query has tasks to do and no attempt on a sound worker, and falls otherwise.
    length: Duration,
    last_search: Option<Instant>,
    /// The worker on which the query had its latest turn.
    turn_on: Option<WorkerId>,
    /// It runs down only while some query is overdue, or this one has more than the one slot.
    turn_left: Duration,
}

/// A worker, and the attempts that must stop to make room there.
type Room = (WorkerId, Vec<Victim>);

impl Scheduler {
    /// Due every tick. Looks for room for one query.
    pub(crate) fn serve_overdue(&mut self) {
        let sound = self.active_workers().filter(|host| host.is_sound(self.now));
        self.most_sound_bytes = sound.map(|host| host.spec.grantable_bytes).max().unwrap_or(0);
        for id in self.update_waits() {
            if let Some(task) = self.take_next_task(id).or_else(|| self.task_to_duplicate(id)) {
                self.live_query(id).expect("it has a task").wait.last_search = Some(self.now);
                return self.search_for(task);
            }
        }
    }

    /// Returns the queries that may look for room. The one that has not looked for longest comes first.
    fn update_waits(&mut self) -> Vec<QueryId> {
        let served = self.served_queries();
        let mut searching = Vec::new();
        let mut is_any_overdue = false;
        for (&id, query) in &mut self.queries {
            if served.contains_key(&id) || !could_run(query) {
                query.wait.length = query.wait.length.saturating_sub(TICK);
                continue;
            }
            query.wait.length += TICK;
            let wait = &query.wait;
            is_any_overdue |= wait.length >= LONG_WAIT.max(TURN_GROWTH * query.longest_preempted());
            let has_just_searched = wait.last_search.is_some_and(|at| self.now - at < SEARCH_PAUSE);
            // A query takes back the room that it has let go of in its turn, as between two stages.
            if (wait.length >= LONG_WAIT || !wait.turn_left.is_zero()) && !has_just_searched {
                searching.push(id);
            }
        }
        for (id, query) in &mut self.queries {
            if is_any_overdue || served.get(id).is_some_and(|&attempts| attempts > 1) {
                query.wait.turn_left = query.wait.turn_left.saturating_sub(TICK);
            }
        }
        searching.sort_by_key(|id| self.queries[id].wait.last_search);
        searching
    }

    /// Counts each query's attempts on sound workers.
    fn served_queries(&self) -> HashMap<QueryId, usize> {
        let hosts = self.pool.iter().filter(|host| host.is_responsive());
        let attempts = hosts.flat_map(|host| host.attempts.iter().map(move |attempt| (host, attempt.id)));
        let serves = |&(host, id): &(&Worker, AttemptId)| {
            let task = self.queries[&id.query()].unsettled(id.task);
            task.is_some_and(|task| !task.stalled.contains(&id) && self.is_sound_for(host, task))
        };
        attempts.filter(serves).map(|(_, id)| id.query()).counts()
    }

    /// A worker that lags must do for a task that no sound one is large enough for.
    pub(crate) fn is_sound_for(&self, host: &Worker, task: &Task) -> bool {
        let has_no_choice = task.outgrown_bytes.unwrap_or(0) >= self.most_sound_bytes;
        host.is_sound(self.now) || (has_no_choice && host.has_lasted(self.now))
    }

    /// `worker` has just done a task of the query. If the query has its turn there, its next task gets the room.
    pub(crate) fn continue_turn(&mut self, id: QueryId, worker: WorkerId) {
        let is_on = |wait: &Wait| wait.turn_on == Some(worker) && !wait.turn_left.is_zero();
        if !self.queries.get(&id).is_some_and(|query| is_on(&query.wait)) {
            return;
        }
        let Some(next) = self.take_next_task(id) else { return };
        let task = self.queries[&id].unsettled(next).expect("the task is wanted");
        let host = self.sound_workers_for(task).find(|host| host.spec.id == worker);
        let grant = host.map(|host| (host, host.grant_for(task.need(Weight::LEAST))));
        match grant.filter(|&(host, grant)| host.claim.is_none() && host.has_room(grant)) {
            Some((_, grant)) => self.start(next, worker, grant),
            None => self.enqueue(next),
        }
        self.requeue(id);
    }

    /// Whether the attempt is no surplus yet. A large task is in the way of many, and might never end otherwise.
    pub(crate) fn is_in_its_turn(&self, victim: &Victim) -> bool {
        let Some(task) = self.task_of(victim) else { return false };
        let age = self.now - victim.started;
        self.has_just_begun_turn(victim) || (task.is_large() && age < TURN_GROWTH * task.longest_preempted)
    }

    fn has_just_begun_turn(&self, victim: &Victim) -> bool {
        self.queries[&victim.attempt.query()].wait.turn_on == Some(victim.worker)
            && self.now - victim.started < LONG_WAIT
    }

    /// Takes the query's next task out of its line.
    fn take_next_task(&mut self, id: QueryId) -> Option<TaskId> {
        self.live_query(id).filter(|query| query.has_work() && could_run(query))?;
        // As for a short query, no task waits for its home.
        let task = self.take_work(id, Weight::GREATEST).filter(|&task| self.may_start(task));
        if let Some(task) = task {
            self.ask_for_winning_memory(task, Weight::LEAST);
        }
        self.requeue(id);
        task
    }

    /// Returns a task of a waiting query that has an attempt, which is therefore on a worker that is not sound.
    fn task_to_duplicate(&self, id: QueryId) -> Option<TaskId> {
        let stages = self.queries[&id].stages.values().filter(|stage| stage.is_runnable());
        let mut tasks = stages.flat_map(|stage| {
            let suitable = stage.unsettled.iter().filter(|(_, task)| task.may_be_duplicated());
            suitable.map(|(&number, _)| stage.spec.id.task(number))
        });
        tasks.next()
    }

    fn search_for(&mut self, id: TaskId) {
        let task = self.queries[&id.stage.query].unsettled(id).expect("the task is unsettled");
        let hosts: Vec<_> = self.sound_workers_for(task).collect();
        match self.room_for(id, &hosts) {
            Some(room) => self.begin_turn(id, room),
            None if task.wanted.is_some() => self.enqueue(id),
            None => {}
        }
    }

    /// Stops the attempts that are in the task's way, and keeps their room for it.
    pub(crate) fn begin_turn(&mut self, id: TaskId, (worker, victims): Room) {
        let now = self.now;
        let task = self.task(id).expect("the task is unsettled");
        if task.wanted.is_none() {
            task.wanted = Some(AttemptCause::Straggler);
            task.stalled.extend(task.running.iter().map(|&(attempt, _)| attempt));
        }
        let need = task.need(Weight::LEAST);
        let waiting_since = task.waiting_since.unwrap_or(now);
        let wait = &mut self.live_query(id.stage.query).expect("the task is unsettled").wait;
        wait.turn_on = Some(worker);
        if wait.turn_left.is_zero() {
            wait.turn_left = LONG_WAIT;
        }
        self.make_claim(worker, Claim { task: id, need, waiting_since, since: now, has_preempted: true });
        victims.into_iter().for_each(|victim| self.stop_victim(victim));
        self.review_claim(worker);
    }

    /// Finds the room on one of `hosts` that loses the least work.
    pub(crate) fn room_for(&self, id: TaskId, hosts: &[&Worker]) -> Option<Room> {
        let task = self.queries[&id.stage.query].unsettled(id)?;
        let mut exposed = self.exposed_to(id, task, hosts);
        exposed.retain(|victim| self.must_yield(victim, id.stage.query, task));
        let age = |victim: &Victim| self.now - victim.started;
        let open = hosts.iter().filter(|host| host.claim.is_none_or(|claim| !claim.has_preempted));
        let rooms = open.filter_map(|host| self.room_on(host, task, &exposed));
        let cheapest = rooms.min_by_key(|(_, victims)| victims.iter().map(age).sum::<Duration>());
        // It is better to wait a moment for an attempt that has only just begun than to stop an older one.
        cheapest.filter(|(_, victims)| victims.iter().all(|victim| age(victim) > LONG_ATTEMPT))
    }

    /// Finds the youngest of the `exposed` attempts without which `host` has room for the task.
    fn room_on(&self, host: &Worker, task: &Task, exposed: &BTreeSet<Victim>) -> Option<Room> {
        // An overflow has to go first, whoever's it is.
        let overflow = self.overflow(host);
        let mut candidates = candidates_on(host);
        candidates.retain(|victim| exposed.contains(victim) || overflow.contains(victim));
        let grant = host.grant_for(task.need(Weight::LEAST));
        let mut victims = Vec::new();
        // Attempts in the reserve are no obstacle, since within seconds they end or count as slots'.
        while !host.has_room_beside(grant, |attempt| holds_slot(attempt, &victims)) {
            victims.push(candidates.pop()?);
        }
        Some((host.spec.id, victims))
    }

    /// Returns the attempts on `hosts` whose room the task may take once they have had their turns. They are its own
    /// user's, or a crowd of waiting queries would take every other user's share. And they are only the younger half.
    /// Either limit is dropped if the task could never fit within it.
    fn exposed_to(&self, id: TaskId, task: &Task, hosts: &[&Worker]) -> BTreeSet<Victim> {
        let query = &self.queries[&id.stage.query];
        let has_room = |exposed: &_| hosts.iter().any(|host| self.room_on(host, task, exposed).is_some());
        let mut all: BTreeSet<_> = hosts.iter().flat_map(|host| candidates_on(host)).collect();
        all.retain(|victim| task.is_large() || victim.attempt.query() != id.stage.query);
        let mut own = all.clone();
        own.retain(|victim| self.queries[&victim.attempt.query()].user == query.user);
        let mut exposed = if has_room(&own) { own } else { all };
        let younger = exposed.iter().skip(exposed.len() / 2).copied().collect();
        if exposed.len() > 1 && has_room(&younger) {
            return younger;
        }
        if let Some(&senior) = exposed.iter().find(|victim| self.is_owed_long_turn(victim, query)) {
            exposed.remove(&senior);
        }
        exposed
    }

    /// Each time that a task is stopped after a whole turn, it is owed one twice as long. A query waits through only
    /// one of those. Since only a fixed set of queries have done so, the task gets its whole turn in the end.
    fn is_owed_long_turn(&self, victim: &Victim, by: &Query) -> bool {
        self.task_of(victim).is_some_and(|task| {
            let is_new_to_query = task.long_turn_ended.is_some_and(|ended| ended < by.started);
            is_new_to_query && self.now - victim.started < task.long_turn()
        })
    }

    /// Whether the attempt has run for long enough to make way for a task of `query`.
    fn must_yield(&self, victim: &Victim, query: QueryId, task: &Task) -> bool {
        let Some(other) = self.task_of(victim) else { return true };
        let age = self.now - victim.started;
        if task.is_long_on(victim.worker) {
            // A query that has fewer tasks left is likely to end sooner, and so waits less.
            let [own, others] = [query, victim.attempt.query()].map(|id| self.queries[&id].tasks_left());
            let growth = (TURN_GROWTH.saturating_mul(own) / others).clamp(1, TURN_GROWTH);
            return age >= (growth * task.longest_preempted).max(TURN_GROWTH * other.longest_preempted);
        }
        // A task that keeps being stopped early gets longer tries, until it has ended or proved long.
        let trial = (2 * other.longest_preempted).clamp(task.patience(), LONG_WAIT);
        other.is_long_on(victim.worker) || (age >= trial && !self.has_just_begun_turn(victim))
    }

    fn sound_workers_for<'a>(&'a self, task: &'a Task) -> impl Iterator<Item = &'a Worker> {
        let has_untried = self.large_enough_for(task).any(|host| !task.has_failed_on(host.spec.id));
        self.large_enough_for(task).filter(move |host| {
            let has_failed =
                (has_untried && task.has_failed_on(host.spec.id)) || task.hangs_on(&host.spec, self.now);
            let is_too_small =
                task.winning_bytes > Some(host.spec.grantable_bytes) && !task.has_had_setback();
            self.is_sound_for(host, task) && !has_failed && !is_too_small && !task.runs_on(host.spec.id)
        })
    }
}

/// Whether it has tasks that need nothing but workers.
fn could_run(query: &Query) -> bool {
    let has_tasks = query.has_work() || query.stages.values().any(|stage| !stage.unsettled.is_empty());
    has_tasks && query.hold.is_none() && query.parked_until.is_none()
}
