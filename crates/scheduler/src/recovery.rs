//! Decides which outputs are still needed, and has those that were lost computed again.
//!
//! A lost output's task goes back in line, and runs if a reader still needs it. That may in turn need
//! an input that was deleted, and so on back to the tables. A stage starts no task while any of its
//! inputs is incomplete.
//!
//! A second run of a task may write other rows than the first, because of `random()`, a `LIMIT`
//! without an order, or a partial aggregate. If one reader had read the old rows and another read the
//! new, rows would be lost or doubled. So when the new output is committed it is compared with the
//! old. Unless it is provably equivalent, every stage that depends on it starts over.
//!
//! Rows that a client has cannot be taken back. So the client gets none until the result is complete
//! or its inputs are in the store. After that, only damage in the store or a lost store can call for a new
//! start. If rows have been sent, the query then goes back to the outputs on the lost store, and waits for it.
//! If there are none, it fails.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crossdock_protocol::{
    AttemptId, Error, ErrorKind, Fingerprint, QueryId, Result, StageId, TaskId, Weight,
};
use roaring::RoaringBitmap;

use crate::query::Query;
use crate::stage::{Demand, Stage};
use crate::task::Outage;
use crate::worker::{Attempt, Need, Worker};
use crate::{Command, Scheduler};

/// A store that damages one task's output more often than this will go on doing so.
const MAX_DAMAGES: u32 = 3;

/// How long spooled output is waited for on a store that is lost. Computing it again may mean starting
/// from the tables, which is not worth it for a restart.
pub const LOST_STORE_PATIENCE: Duration = Duration::from_secs(20);

/// Workers remember for less than this that an object was not in the store.
const ABSENCE_MARGIN: Duration = Duration::from_secs(1);

/// A reader that fails within that margin waits this long. At once, it could use up all of its attempts.
const ABSENCE_PAUSE: Duration = Duration::from_millis(100);

/// A reader may have failed only because its holdings were out of date.
const RETRIES_BEFORE_DOUBT: u32 = 2;

/// This many rounds of failed fetches are put down to the outputs that they name, whose holders may have just died.
const SINGLE_DOUBT_ROUNDS: u32 = 2;

impl Scheduler {
    /// Works out afresh what each stage is needed for and may do. It is due after any change to a
    /// query's outputs.
    pub(crate) fn review(&mut self, id: QueryId) {
        let now = self.now;
        // An output that was only kept has not been repaired. Once it is needed again it may prove lost, and so on.
        loop {
            let Some(query) = self.live_query(id) else { return };
            update_demand(query);
            if !self.protect(id) {
                break;
            }
        }
        let query = self.live_query(id).expect("a survey ends no query");
        let mut readable = BTreeSet::new();
        let mut unneeded = Vec::new();
        for (&number, stage) in &mut query.stages {
            let has_inputs = stage.spec.inputs.iter().all(|input| readable.contains(input));
            if has_inputs && !stage.has_inputs {
                stage.last_begun = now;
            }
            stage.has_inputs = has_inputs;
            if stage.demand == Demand::Needed && stage.is_readable() {
                readable.insert(number);
            }
            if stage.demand == Demand::Unneeded && stage.has_output() {
                unneeded.push(stage.spec.id);
            }
        }
        if !query.is_delivering && may_deliver(query) {
            query.is_delivering = true;
            self.commands.push(Command::Deliver(id));
        }
        unneeded.into_iter().for_each(|stage| self.discard(stage));
        self.requeue(id);
    }

    /// Gives up a task's output. The caller must [`Self::review`] the query.
    pub(crate) fn withdraw(&mut self, task: TaskId) {
        self.stage(task.stage).expect("the task has a winner").withdraw(task.number);
        self.live_query(task.stage.query).expect("the query is live").reopen_inputs(task.stage.number);
        self.commands.push(Command::Withdraw(task));
    }

    /// Stops a stage's attempts and gives up all of its output.
    fn discard(&mut self, id: StageId) {
        let next_object = self.last_copy_number + 1;
        let tasks = self.stage(id).expect("the query is live").reset(next_object);
        self.live_query(id.query).expect("the query is live").reopen_inputs(id.number);
        self.commands.push(Command::Discard(id));
        tasks.into_iter().for_each(|task| self.stop_attempts(task));
    }

    /// `reader` has failed because it could not read the output of `input`.
    pub(crate) fn doubt_input(&mut self, reader: &Attempt, input: AttemptId, error: Error) {
        let task = input.task;
        let retries = self.task(reader.id.task).map_or(0, |reader| reader.free_retries);
        let Some(stage) = self.stage(task.stage) else { return };
        let Some(winner) = stage.winner(task.number).filter(|winner| winner.attempt == input) else { return };
        match winner.stored_at {
            // A doubted output is saved whole or computed again, and its finished shards may have been let go.
            None if !stage.ledger.finished_shards.is_empty() && retries < RETRIES_BEFORE_DOUBT => {}
            None => self.doubt_after_failed_fetch(reader, task),
            // The reader may have looked in the store before the output was there.
            Some(stored_at) if stored_at + ABSENCE_MARGIN > reader.started => {}
            Some(_) => self.recompute_damaged(input, error),
        }
    }

    /// `reader` could fetch the output of `task` from none of the workers that hold it.
    ///
    /// If that keeps happening, the network is probably partitioned in a way that no heartbeat shows. A reader names
    /// only the first output that it misses, so finding them singly would take a round each. All of the reader's inputs
    /// then go to the store, which needs no link between workers. What no worker can save is computed again.
    fn doubt_after_failed_fetch(&mut self, reader: &Attempt, task: TaskId) {
        let now = self.now;
        let query = self.live_query(task.stage.query).expect("the task has a winner");
        // Readers that were running at the last doubt fail in the same round.
        query.doubt_rounds += u32::from(query.last_doubt < Some(reader.started));
        query.last_doubt = Some(now);
        if query.doubt_rounds <= SINGLE_DOUBT_ROUNDS {
            return self.doubt(task);
        }
        for input in query.stages[&reader.id.task.stage.number].spec.inputs.clone() {
            let stage = query.stages.get_mut(&input).expect("an input is added before its readers");
            stage.ledger.doubt(&stage.ledger.unstored.clone());
        }
    }

    /// The store has lost or damaged this attempt's output. The caller must [`Self::review`] the query.
    pub(crate) fn recompute_damaged(&mut self, damaged: AttemptId, error: Error) {
        let task = damaged.task;
        let Some(stage) = self.stage(task.stage) else { return };
        let Some(winner) = stage.winner(task.number).filter(|winner| winner.attempt == damaged) else {
            return;
        };
        if stage.history(task.number).damages == MAX_DAMAGES {
            return self.fail_query(task.stage.query, error);
        }
        stage.history(task.number).damages += 1;
        let was_damaged = std::mem::replace(&mut stage.is_damaged, true);
        // A second damage suggests that a whole object is lost. Finding its winners singly would take a round each.
        let suspects =
            if was_damaged { stage.ledger.saved_with(winner.position) } else { RoaringBitmap::new() };
        let lost = suspects
            .into_iter()
            .filter(|&position| stage.is_stored(position))
            .chain([winner.position])
            .collect();
        self.withdraw_all(task.stage, &lost);
    }

    /// A reader has looked for the output of `input` on a store that is lost, while others are left. Returns
    /// whether something is now done about that, so that the reader need not wait for the store.
    pub(crate) fn do_without_store(
        &mut self,
        input: AttemptId,
        outage: Outage,
        down_since: Option<Instant>,
    ) -> bool {
        let task = input.task;
        let gave_up_store = self.queries[&input.query()].gave_up_store;
        let Some(stage) = self.stage(task.stage) else { return false };
        let Some(winner) = stage.winner(task.number).filter(|winner| winner.attempt == input) else {
            return true;
        };
        if winner.stored_at.is_none() {
            self.doubt(task);
            return true;
        }
        // The query may have waited out this very outage for another of its stages.
        let has_waited = down_since.is_some() && down_since <= gave_up_store;
        // A reader that waits long for each slot finds every outage new.
        let is_due = has_waited || outage.length() >= LOST_STORE_PATIENCE || outage.earlier_outages > 0;
        // A stage's outputs are dealt to all stores, and finding the lost ones singly would take a round each.
        let tasks = stage.stored_tasks();
        is_due && self.give_up_store(input, tasks)
    }

    /// The coordinator could not read this output for the client. The caller must [`Self::review`] the query.
    pub(crate) fn recompute_result(&mut self, unreadable: AttemptId, error: Error) {
        if error.kind == ErrorKind::StoreUnavailable {
            self.give_up_store(unreadable, vec![unreadable.task.number]);
        } else {
            self.recompute_damaged(unreadable, error);
        }
    }

    /// The output of `lost` is on a lost store. Unless the query must wait for that, this withdraws the outputs
    /// of these `tasks` of its stage, and returns true.
    fn give_up_store(&mut self, lost: AttemptId, tasks: Vec<u32>) -> bool {
        let now = self.now;
        let id = lost.task.stage;
        let Some(query) = self.live_query(id.query).filter(|query| !query.waits_for_store) else {
            return false;
        };
        let Some(stage) = query.stages.get_mut(&id.number) else { return false };
        let is_winner = stage.winner(lost.task.number).is_some_and(|winner| winner.attempt == lost);
        if !is_winner || stage.history(lost.task.number).lost_stores == MAX_DAMAGES {
            return false;
        }
        stage.history(lost.task.number).lost_stores += 1;
        stage.is_damaged |= stage.spec.horizon.is_some();
        query.gave_up_store = Some(now);
        let is_delivering = query.is_delivering;
        for number in tasks {
            let stage = self.stage(id).expect("the query is live");
            let winner = stage.winner(number).expect("only a winner's output is given up");
            if is_delivering && stage.history(number).set_aside.is_none() {
                stage.history(number).set_aside = Some(winner);
                self.commands.push(Command::SetAside(winner.attempt));
            }
            self.withdraw(id.task(number));
        }
        true
    }

    /// The new output of `task` contradicts rows that the client has. The outputs that were given up with a store
    /// are taken back, so that nothing needs it any more. The caller must [`Self::review`] the query.
    pub(crate) fn reject_output(&mut self, task: TaskId, error: Error) {
        let Some(query) = self.live_query(task.stage.query) else { return };
        let mut earlier = Vec::new();
        for stage in query.stages.values() {
            let is_vacant = |other: TaskId| !stage.is_complete() && stage.winner(other.number).is_none();
            earlier
                .extend(stage.set_aside().filter(|attempt| attempt.task == task || is_vacant(attempt.task)));
        }
        // Attempts that were under way when the query went back may still report.
        if earlier.is_empty() && query.stages[&task.stage.number].demand == Demand::Needed {
            return self.fail_query(task.stage.query, error);
        }
        query.waits_for_store |= !earlier.is_empty();
        self.withdraw(task);
        for &attempt in &earlier {
            let tried =
                self.stage(attempt.task.stage).expect("the query is live").reinstate(attempt.task.number);
            self.commands.push(Command::Reinstate(attempt));
            tried.into_iter().for_each(|task| self.stop_attempts(task));
        }
        earlier.into_iter().for_each(|attempt| self.complete_if_due(attempt.task.stage));
    }

    /// Whether a reader of `input` should pause before it tries again, and for how long.
    pub(crate) fn pause_before_rereading(&mut self, input: AttemptId) -> Option<Duration> {
        let stored_at = self.stage(input.task.stage)?.winner(input.task.number)?.stored_at?;
        (self.now < stored_at + ABSENCE_MARGIN).then_some(ABSENCE_PAUSE)
    }

    /// Once a client has rows, a lost output must come out the same again, and that may take the same memory.
    /// Asks for it if there are workers that would grant less, and one that need not.
    pub(crate) fn ask_for_winning_memory(&mut self, id: TaskId, weight: Weight) {
        if !self.queries[&id.stage.query].has_sent_rows {
            return;
        }
        let bytes = self.stage(id.stage).expect("the task is wanted").history(id.number).winning_bytes;
        let grants_less = |worker: &Worker| worker.grant_for(Need::Usual(weight)).bytes < bytes;
        if (1..=self.largest_worker.0).contains(&bytes) && self.pool.iter().any(grants_less) {
            self.task(id).expect("the task is wanted").winning_bytes = Some(bytes);
        }
    }

    /// Compares a task's new output with the one that its readers may have read.
    pub(crate) fn compare_output(&mut self, task: TaskId, new: Fingerprint) {
        let stage = self.stage(task.stage).expect("the task has a winner");
        let Some(old) = stage.history(task.number).fingerprint.replace(new) else { return };
        if old == new {
            return;
        }
        // If each partition has the same rows, they may still be cut into other segments.
        let has_same_rows = stage.spec.is_reproducible && old.partition_rows == new.partition_rows;
        let restarted =
            self.restart_readers(task.stage, |reader| !has_same_rows || reader.spec.splits_input_tasks);
        let has_sent_rows = self.queries[&task.stage.query].has_sent_rows;
        let history = self.stage(task.stage).expect("the query is live").history(task.number);
        if let Err(error) = restarted {
            history.fingerprint = Some(old);
            self.reject_output(task, error);
        } else if !has_sent_rows {
            // The client's rows will come from the new output, which the old one may contradict.
            history.set_aside = None;
        }
    }

    /// Discards all that was made from `changed` by those of its readers that are `affected`.
    /// If the client has such rows, it fails and changes nothing.
    pub(crate) fn restart_readers(
        &mut self,
        changed: StageId,
        affected: impl Fn(&Stage) -> bool,
    ) -> Result<()> {
        let id = changed.query;
        let Some(query) = self.live_query(id) else { return Ok(()) };
        let mut stale = BTreeSet::new();
        for (&number, stage) in &query.stages {
            let inputs = &stage.spec.inputs;
            let reads_it = inputs.contains(&changed.number) && affected(stage);
            if reads_it || inputs.iter().any(|input| stale.contains(input)) {
                stale.insert(number);
            }
        }
        let result = query.result().map(|result| result.spec.id.number);
        let is_result_stale = result.is_some_and(|result| stale.contains(&result));
        if is_result_stale && query.has_sent_rows {
            let message = format!(
                "the output of stage {} is damaged in the store, and cannot be computed again with the same rows",
                changed.number
            );
            return Err(ErrorKind::Corrupt.with(message).with_hint("Send the query again."));
        }
        let ends_delivery = is_result_stale && std::mem::take(&mut query.is_delivering);
        for number in stale {
            let stage = self.stage(id.stage(number)).expect("the query is live");
            stage.forget_fingerprints();
            if stage.has_output() || (ends_delivery && Some(number) == result) {
                self.discard(id.stage(number));
            }
        }
        Ok(())
    }
}

/// Goes from readers to their inputs, so each stage's demand is final before it is passed on.
///
/// A damaged stage keeps its inputs. Otherwise they would be computed again for each output that proves to be lost.
fn update_demand(query: &mut Query) {
    let mut needed = BTreeSet::new();
    let mut kept = BTreeSet::new();
    for (number, stage) in query.stages.iter_mut().rev() {
        stage.demand = if !stage.released || needed.contains(number) {
            Demand::Needed
        } else if kept.contains(number) {
            Demand::Kept
        } else {
            Demand::Unneeded
        };
        if stage.demand == Demand::Needed && !stage.is_complete() {
            needed.extend(stage.spec.inputs.iter().copied());
        } else if stage.demand != Demand::Unneeded && (!stage.is_safe() || stage.is_damaged) {
            kept.extend(stage.spec.inputs.iter().copied());
        }
    }
}

/// A result's own output always goes to the store or the coordinator, so it cannot be lost with workers.
fn may_deliver(query: &Query) -> bool {
    let is_safe = |input: &u32| query.stages[input].is_safe();
    query.result().is_some_and(|result| result.is_complete() || result.spec.inputs.iter().all(is_safe))
}
