//! How large tasks, partitions and broadcasts should be on a given cluster.
//!
//! Work is measured in decoded bytes read, which tracks CPU time well enough to size tasks.

const MIB: u64 = 1 << 20;

/// Past this, an exchange's pieces are too small to be worth a read each.
const MAX_PARTITIONS: u64 = 4096;

/// Bounds what the coordinator holds for one stage.
const MAX_TASKS: u64 = 50_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterShape {
    pub workers: u32,
    /// Of all workers together.
    pub cores: u32,
    /// What an attempt usually gets.
    pub attempt_memory_bytes: u64,
    /// The work in one task of a large stage. It is what a lost worker costs, for each of its cores.
    pub task_bytes: u64,
    /// The most that one task holds of relations that every task reads.
    pub broadcast_bytes: u64,
}

impl ClusterShape {
    pub fn new(cores: u32, attempt_memory_bytes: u64) -> Self {
        let broadcast_bytes = (attempt_memory_bytes / 4).min(256 * MIB);
        Self { workers: 1, cores: cores.max(1), attempt_memory_bytes, task_bytes: 96 * MIB, broadcast_bytes }
    }

    /// Below this, starting a task costs more than it saves.
    pub(crate) fn least_task_bytes(&self) -> u64 {
        (self.task_bytes / 12).max(1)
    }

    pub(crate) fn tasks_for(&self, work_bytes: u64) -> u64 {
        let cores = u64::from(self.cores);
        let to_fill_the_cores = (work_bytes / self.least_task_bytes()).min(cores);
        // An exchange costs producers times consumers, so tasks grow before they multiply further.
        let usual = (work_bytes / self.task_bytes.max(1)).min((2 * cores).max(512));
        let to_bound_a_retry = work_bytes / self.task_bytes.max(96 * MIB).saturating_mul(32);
        // A few waves of tasks even out the differences between them, and between workers.
        let to_balance = (work_bytes / (4 * self.least_task_bytes())).min((3 * cores).min(512));
        to_fill_the_cores.max(to_balance).max(usual).max(to_bound_a_retry).clamp(1, MAX_TASKS)
    }

    /// Partitions for an exchange whose consumers do `work_bytes` and hold `held_bytes` in memory.
    /// Too many are merged later, while too few cannot be mended, so this errs upward.
    pub(crate) fn partitions_for(&self, work_bytes: u64, held_bytes: u64) -> u32 {
        let to_fit = held_bytes / (self.attempt_memory_bytes / 4).max(1);
        let if_underestimated = self.tasks_for(work_bytes.saturating_mul(8)).min(2 * u64::from(self.cores));
        self.even_for_workers(self.tasks_for(work_bytes).max(to_fit).max(if_underestimated).max(4))
    }

    /// About that many partitions. If most workers will be home to some, all get the same number.
    pub(crate) fn even_for_workers(&self, partitions: u64) -> u32 {
        let workers = u64::from(self.workers).clamp(1, MAX_PARTITIONS);
        let step = if 2 * partitions > workers { workers } else { 1 };
        partitions.next_multiple_of(step).min(MAX_PARTITIONS / step * step) as u32
    }

    /// Extents for each sorted run. A range's two end extents are also read by its neighbours.
    pub(crate) fn extents_for(&self, work_bytes: u64) -> u32 {
        (4 * self.tasks_for(work_bytes)).clamp(32, 1024) as u32
    }
}
