//! Attributes a task's time and I/O to its operators.
//!
//! A task runs on one thread, so exactly one of its operators is running at any moment. Whenever that
//! changes, all that the task's totals have grown by is charged to the operator that was running.

use std::time::Duration;

use crossdock_protocol::{OperatorUsage, Profile};

/// A task's totals so far. They only grow.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    pub elapsed: Duration,
    pub waited: Duration,
    pub spilled_bytes: u64,
    pub input_rows: u64,
    pub input_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Profiler {
    operators: Profile,
    running: usize,
    /// The totals when the running operator took over.
    charged: Totals,
}

impl Profiler {
    pub fn running(&self) -> usize {
        self.running
    }

    pub fn usage_of_running(&mut self) -> &mut OperatorUsage {
        if self.operators.len() <= self.running {
            self.operators.resize(self.running + 1, OperatorUsage::default());
        }
        &mut self.operators[self.running]
    }

    /// Returns the operator that was running.
    pub fn switch_to(&mut self, operator: usize, now: Totals) -> usize {
        let before = std::mem::replace(&mut self.charged, now);
        let waited = now.waited.saturating_sub(before.waited);
        let usage = self.usage_of_running();
        usage.waited += waited;
        usage.busy += now.elapsed.saturating_sub(before.elapsed + waited);
        usage.spilled_bytes += now.spilled_bytes.saturating_sub(before.spilled_bytes);
        usage.input_rows += now.input_rows.saturating_sub(before.input_rows);
        usage.input_bytes += now.input_bytes.saturating_sub(before.input_bytes);
        std::mem::replace(&mut self.running, operator)
    }

    pub fn profile(&mut self, now: Totals) -> Profile {
        self.switch_to(self.running, now);
        self.operators.clone()
    }
}
