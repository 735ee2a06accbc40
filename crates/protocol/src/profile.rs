//! What each operator of a task did, as `EXPLAIN ANALYZE` and the console report it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// One entry for each operator. The first is the writer of the task's output, and the nodes of its
/// fragment follow, parents first. Operators at the end that never ran may be left out.
pub type Profile = Vec<OperatorUsage>;

/// An operator's own share of the work, without that of its inputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorUsage {
    pub output_rows: u64,
    /// Elapsed time on the attempt's thread, apart from `waited`.
    pub busy: Duration,
    /// Time spent blocked on the network.
    pub waited: Duration,
    pub peak_memory_bytes: u64,
    pub spilled_bytes: u64,
    /// What a scan or an exchange read, before any filter.
    pub input_rows: u64,
    pub input_bytes: u64,
    /// The compressed size of the wanted columns in row groups that a scan ruled out by their statistics.
    pub skipped_bytes: u64,
}

impl OperatorUsage {
    /// Sums everything but memory, of which the larger peak is kept.
    pub fn add(&mut self, other: &Self) {
        self.output_rows += other.output_rows;
        self.busy += other.busy;
        self.waited += other.waited;
        self.peak_memory_bytes = self.peak_memory_bytes.max(other.peak_memory_bytes);
        self.spilled_bytes += other.spilled_bytes;
        self.input_rows += other.input_rows;
        self.input_bytes += other.input_bytes;
        self.skipped_bytes += other.skipped_bytes;
    }
}
