//! Finds the parts of an output that no task will read again. They are neither repaired nor computed again, and
//! their homes evict them first.
//!
//! A partition is finished once every task that reads it has a winner. If such a winner is withdrawn, the shard is
//! surveyed again, and what it has lost meanwhile is found then. Homes evict only what is in the store, so they need
//! not hear of that.

use std::ops::Range;

use crossdock_protocol::WorkerId;
use itertools::Itertools;
use roaring::RoaringBitmap;

use crate::query::Query;
use crate::stage::Stage;

/// Looking at this many tasks takes about as long as looking at one holder.
const TASKS_PER_EFFORT: usize = 256;

/// Each announcement looks at all of an output's readers, so there are only about this many while they run.
const ANNOUNCEMENTS: u32 = 64;

impl Query {
    fn readers_of(&self, number: u32) -> impl Iterator<Item = &Stage> {
        self.stages.values().filter(move |reader| reader.spec.inputs.contains(&number))
    }

    /// The partitions of a stage that are still to be read. The ranges may overlap.
    fn unread_partitions(&self, number: u32) -> impl Iterator<Item = Range<u32>> {
        let all = 0..self.stages[&number].spec.partitions;
        self.readers_of(number).flat_map(move |reader| {
            let (by_task, all) = (reader.spec.partitions_read.get(&number), all.clone());
            let read_by = move |task: u32| by_task.map_or(&all, |by_task| &by_task[task as usize]).clone();
            reader.tasks_without_winners().map(read_by)
        })
    }

    pub(crate) fn update_finished_shards(&mut self, number: u32) {
        let stage = &self.stages[&number];
        // A client's first row waits until all of its input is in the store.
        let is_read_whole = |reader: &Stage| !reader.spec.partitions_read.contains_key(&number);
        if !stage.released
            || stage.is_awaited
            || stage.spec.partitions == 0
            || self.readers_of(number).any(is_read_whole)
        {
            return;
        }
        let layout = stage.ledger.layout;
        let finished =
            all_but(layout.shards, self.unread_partitions(number).map(|unread| layout.shards_of(unread)));
        let tasks: u32 = self.readers_of(number).map(|reader| reader.spec.tasks).sum();
        let ledger = &mut self.stages.get_mut(&number).expect("it has just been read").ledger;
        ledger.finished_shards = finished;
        ledger.backlog.effort += tasks as usize / TASKS_PER_EFFORT;
    }

    /// The finished partitions of an overflowed stage that their homes have yet to hear of.
    pub(crate) fn take_newly_finished(&mut self, number: u32) -> Vec<(WorkerId, Vec<Range<u32>>)> {
        let stage = &self.stages[&number];
        if !stage.released || !stage.ledger.has_overflowed {
            return Vec::new();
        }
        let tasks: u32 = self.readers_of(number).map(|reader| reader.spec.tasks).sum();
        let winners: u32 = self.readers_of(number).map(Stage::winner_count).sum();
        let progress = winners.abs_diff(stage.ledger.announced_readers);
        if progress == 0 || (progress < tasks / ANNOUNCEMENTS && winners < tasks) {
            return Vec::new();
        }
        let finished = all_but(stage.spec.partitions, self.unread_partitions(number));
        let homes = self.homes_of(number);
        let ledger = &mut self.stages.get_mut(&number).expect("it has just been read").ledger;
        let new = finished - &ledger.announced_partitions;
        ledger.announced_partitions |= &new;
        ledger.announced_readers = winners;
        let at_home = |partition| {
            Some((*homes.get(ledger.layout.shard_of(partition) as usize)?, partition..partition + 1))
        };
        let join = |left: (WorkerId, Range<u32>), right: (WorkerId, Range<u32>)| {
            let is_next = left.0 == right.0 && left.1.end == right.1.start;
            if is_next { Ok((left.0, left.1.start..right.1.end)) } else { Err((left, right)) }
        };
        let by_home = new.iter().filter_map(at_home).coalesce(join).into_group_map();
        by_home.into_iter().sorted_by_key(|&(home, _)| home).collect()
    }

    /// Some task of `reader` may have to run again.
    pub(crate) fn reopen_inputs(&mut self, reader: u32) {
        for input in self.stages[&reader].spec.inputs.clone() {
            let ledger =
                &mut self.stages.get_mut(&input).expect("an input is added before its readers").ledger;
            ledger.backlog.everything |= !std::mem::take(&mut ledger.finished_shards).is_empty();
        }
    }
}

/// The numbers below `count` that are in none of `ranges`.
fn all_but(count: u32, ranges: impl Iterator<Item = Range<u32>>) -> RoaringBitmap {
    let mut rest = RoaringBitmap::new();
    rest.insert_range(0..count);
    ranges.for_each(|range| _ = rest.remove_range(range));
    rest
}
