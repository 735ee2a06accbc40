//! Finds the shards of an output that no task will read again, so that they are neither repaired nor computed again.
//!
//! A shard is finished once every task that reads it has a winner. If such a winner is withdrawn, the shard is
//! surveyed again, and what it has lost meanwhile is found then.

use roaring::RoaringBitmap;

use crate::query::Query;

/// Looking at this many tasks takes about as long as looking at one holder.
const TASKS_PER_EFFORT: usize = 256;

impl Query {
    pub(crate) fn update_finished_shards(&mut self, number: u32) {
        let stage = &self.stages[&number];
        // A client's first row waits until all of its input is in the store.
        if !stage.released || stage.is_awaited || stage.spec.partitions == 0 {
            return;
        }
        let layout = stage.ledger.layout;
        let mut finished = RoaringBitmap::new();
        finished.insert_range(0..layout.shards);
        let mut tasks = 0;
        for reader in self.stages.values().filter(|reader| reader.spec.inputs.contains(&number)) {
            let Some(by_task) = reader.spec.partitions_read.get(&number) else { return };
            for task in reader.tasks_without_winners() {
                finished.remove_range(layout.shards_of(by_task[task as usize].clone()));
            }
            tasks += by_task.len();
        }
        let ledger = &mut self.stages.get_mut(&number).expect("it has just been read").ledger;
        ledger.finished_shards = finished;
        ledger.backlog.effort += tasks / TASKS_PER_EFFORT;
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
