//! Gives a turn on a sound worker to a query that the other rules have left waiting for a minute.
//!
//! Those rules count slots as if all were worth the same, and hand them over for one task at a time. If endless tasks
//! fill the sound workers, a query's share may then lie on one that is slow or fails every task, or the query may have
//! to wait out the endless ones' turns for each task that it has.
//!
//! So a query's wait is measured directly, and time on a worker that is not sound counts as waiting. An overdue
//! query takes the room of tasks that have run long, for a task that has not proved long itself. They are its own user's
//! if that user has any there. It keeps that room from task to task until its turn is over.
//!
//! A long task that is finite must still end. So each time that it is stopped, it is owed a turn twice as long as before.
//! Of the tasks that are in such a turn, the one that began first is spared, except by a query that has already waited
//! through its previous turn. Only a fixed set of queries have, so it gets the whole turn in the end.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crossdock_protocol::{AttemptId, QueryId, TaskId, WorkerId};

use crate::admission::Standing;
use crate::fairness::Lane;
use crate::preemption::{LONG_WAIT, Victim, candidates_on};
use crate::query::Query;
use crate::task::Task;
use crate::worker::{Claim, Need, Worker};
use crate::{AttemptCause, Scheduler, TICK};

const OVERDUE_AFTER: Duration = Duration::from_secs(60);

/// Between two searches for room for one query.
const SEARCH_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Wait {
    /// Rises while the query has tasks to do and no attempt on a sound worker, and falls otherwise.
    length: Duration,
    last_search: Option<Instant>,
    /// Where its latest turn is, and when that ends.
    turn: Option<(WorkerId, Instant)>,
}

impl Scheduler {
    /// Due every tick. Looks for room for one query.
    pub(crate) fn serve_overdue(&mut self) {
        let sound = self.active_workers().filter(|host| host.is_sound(self.now));
        self.most_sound_bytes = sound.map(|host| host.spec.grantable_bytes).max().unwrap_or(0);
        let served = self.served_queries();
        let mut overdue = Vec::new();
        for (&id, query) in &mut self.queries {
            if served.contains(&id) || !could_run(query) {
                query.wait.length = query.wait.length.saturating_sub(TICK);
                continue;
            }
            query.wait.length += TICK;
            let has_just_searched = query.wait.last_search.is_some_and(|at| self.now - at < SEARCH_PAUSE);
            if query.wait.length >= OVERDUE_AFTER && !has_just_searched {
                overdue.push((query.wait.last_search, id));
            }
        }
        overdue.sort_unstable();
        for (_, id) in overdue {
            if let Some(task) = self.take_short_task(id).or_else(|| self.task_to_duplicate(id)) {
                self.live_query(id).expect("it has a task").wait.last_search = Some(self.now);
                return self.begin_turn(task);
            }
        }
    }

    fn served_queries(&self) -> BTreeSet<QueryId> {
        let hosts = self.pool.iter().filter(|host| host.is_responsive());
        let attempts = hosts.flat_map(|host| host.attempts.iter().map(move |attempt| (host, attempt.id)));
        let serves = |&(host, id): &(&Worker, AttemptId)| {
            let task = self.queries[&id.query()].unsettled(id.task);
            task.is_some_and(|task| !task.stalled.contains(&id) && self.is_sound_for(host, task))
        };
        attempts.filter(serves).map(|(_, id)| id.query()).collect()
    }

    /// A worker that lags must do for a task that no sound one is large enough for.
    pub(crate) fn is_sound_for(&self, host: &Worker, task: &Task) -> bool {
        let has_no_choice = task.outgrown_bytes.unwrap_or(0) >= self.most_sound_bytes;
        host.is_sound(self.now) || (has_no_choice && host.has_lasted(self.now))
    }

    /// `worker` has just done a task of the query. If the query has its turn there, its next task gets the room.
    pub(crate) fn continue_turn(&mut self, id: QueryId, worker: WorkerId) {
        let is_on = |(host, end): (WorkerId, Instant)| host == worker && self.now < end;
        if !self.queries.get(&id).is_some_and(|query| query.wait.turn.is_some_and(is_on)) {
            return;
        }
        let Some(next) = self.take_short_task(id) else { return };
        let task = self.queries[&id].unsettled(next).expect("the task is wanted");
        let host = self.sound_workers_for(task).find(|host| host.spec.id == worker);
        let grant = host.map(|host| (host, host.grant_for(task.need(Lane::Bulk))));
        match grant.filter(|&(host, grant)| host.has_room(grant)) {
            Some((_, grant)) => self.start(next, worker, grant),
            None => self.enqueue(next),
        }
        self.requeue(id);
    }

    /// Whether the attempt began in its query's turn, and has not yet run long.
    pub(crate) fn is_in_its_turn(&self, victim: &Victim) -> bool {
        let turn = self.queries[&victim.attempt.query()].wait.turn;
        turn.is_some_and(|(host, end)| host == victim.worker && victim.started < end)
            && self.now - victim.started < LONG_WAIT
    }

    /// Takes the query's next task out of its line, unless that has proved long.
    fn take_short_task(&mut self, id: QueryId) -> Option<TaskId> {
        let query = self.live_query(id).filter(|query| query.has_work() && could_run(query))?;
        if query.next_retry().is_some_and(Task::has_proved_long) {
            return None;
        }
        // As in the express lane, no task waits for its home.
        let task = self.take_work(id, Lane::Express).filter(|&task| self.may_start(task));
        if let Some(task) = task {
            self.ask_for_winning_memory(task, Lane::Bulk);
        }
        self.requeue(id);
        task
    }

    /// A task of an overdue query that has an attempt, which is therefore on a worker that is not sound.
    fn task_to_duplicate(&self, id: QueryId) -> Option<TaskId> {
        let stages = self.queries[&id].stages.values().filter(|stage| stage.is_runnable());
        let mut tasks = stages.flat_map(|stage| {
            let suitable = stage.unsettled.iter().filter(|(_, task)| task.may_be_duplicated());
            suitable
                .filter(|(_, task)| !task.has_proved_long())
                .map(|(&number, _)| stage.spec.id.task(number))
        });
        tasks.next()
    }

    fn begin_turn(&mut self, id: TaskId) {
        let (now, query) = (self.now, id.stage.query);
        let room = self.room_for(id);
        let task = self.task(id).expect("the task is unsettled");
        let Some((worker, victims)) = room else {
            if task.wanted.is_some() {
                self.enqueue(id);
            }
            return;
        };
        if task.wanted.is_none() {
            task.wanted = Some(AttemptCause::Straggler);
            task.stalled.extend(task.running.iter().map(|&(attempt, _)| attempt));
        }
        let (need, waiting_since) = (task.need(Lane::Bulk), task.waiting_since.unwrap_or(now));
        self.live_query(query).expect("the task is unsettled").wait.turn = Some((worker, now + LONG_WAIT));
        self.make_claim(worker, Claim { task: id, need, waiting_since, since: now, has_preempted: true });
        victims.into_iter().for_each(|victim| self.stop_victim(victim));
        self.review_claim(worker);
    }

    /// A sound worker, and the long attempts that are in the task's way there.
    fn room_for(&self, id: TaskId) -> Option<(WorkerId, Vec<Victim>)> {
        let query = &self.queries[&id.stage.query];
        let task = query.unsettled(id)?;
        let need = task.need(Lane::Bulk);
        let hosts: Vec<_> = self.sound_workers_for(task).collect();
        let is_own = |victim: &Victim| self.queries[&victim.attempt.query()].user == query.user;
        // Or a user's crowd of waiting queries would take every other user's share.
        let stays_within_user = matches!(need, Need::Usual(_))
            && hosts.iter().flat_map(|host| candidates_on(host)).any(|victim| is_own(&victim));
        let attempts = self.active_workers().flat_map(candidates_on);
        let senior = attempts.filter(|victim| self.is_in_long_turn(victim)).min();
        let must_stay = |victim: &Victim| {
            let turn_ended = self.task_of(victim).and_then(|task| task.long_turn_ended);
            let is_owed_its_turn = senior == Some(*victim) && turn_ended < Some(query.started);
            is_owed_its_turn || victim.attempt.query() == id.stage.query || !self.has_run_longer(victim, task)
        };
        let open = hosts.iter().filter(|host| host.claim.is_none_or(|claim| !claim.has_preempted));
        let choices = open.filter_map(|host| {
            // An overflow has to go first, whoever's it is.
            let spares_others = stays_within_user && !host.bulk_lane_overflows(|_| true);
            let mut spared = candidates_on(host);
            spared.retain(|victim| must_stay(victim) || (spares_others && !is_own(victim)));
            Some((host.spec.id, self.obstacles(host, host.grant_for(need), &spared)?))
        });
        choices.min_by_key(|(_, victims)| self.lost_work(victims))
    }

    fn is_in_long_turn(&self, victim: &Victim) -> bool {
        let task = self.task_of(victim).filter(|task| task.long_turn_ended.is_some());
        task.is_some_and(|task| self.now - victim.started < task.long_turn())
    }

    /// Whether the victim's task has run long, in one attempt or in many, and may make way for `task`.
    fn has_run_longer(&self, victim: &Victim, task: &Task) -> bool {
        let Some(other) = self.task_of(victim) else { return true };
        // Equals must respect each other's turns, or they would take each other's room for ever.
        let is_spared = match task.long_on.is_empty() {
            true => other.long_on.is_empty() && self.is_in_its_turn(victim),
            false => self.is_always_spared(victim),
        };
        !is_spared && other.preempted_in_all + (self.now - victim.started) >= LONG_WAIT
    }

    fn sound_workers_for<'a>(&'a self, task: &'a Task) -> impl Iterator<Item = &'a Worker> {
        let has_untried = self.large_enough_for(task).any(|host| !task.has_failed_on(host.spec.id));
        self.large_enough_for(task).filter(move |host| {
            let has_failed =
                (has_untried && task.has_failed_on(host.spec.id)) || task.hangs_on(&host.spec, self.now);
            let is_too_small =
                task.winning_bytes > Some(host.spec.grantable_bytes) && !task.has_had_setback();
            let has_had_its_chance = task.runs_on(host.spec.id) || task.long_on.contains(&host.spec.id);
            self.is_sound_for(host, task) && !has_failed && !is_too_small && !has_had_its_chance
        })
    }
}

/// Whether it has tasks that need nothing but workers.
fn could_run(query: &Query) -> bool {
    let has_tasks = query.has_work() || query.stages.values().any(|stage| !stage.unsettled.is_empty());
    has_tasks && query.standing != Standing::Waiting && query.parked_until.is_none()
}
