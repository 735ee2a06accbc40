//! Judges what clients were told. It sees only the numbers of their writes.

use crossdock_protocol::Checkpoint;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    StaleRead,
    ForkedWrite,
    /// A write shows although it ended in a plain error, or was to be made again.
    FailedWriteShows,
    /// A write was acknowledged that no worker had heard of, though the cluster has workers.
    UnwitnessedWrite,
    /// A coordinator could use a list with stores of both sides, or a copy that has no timeline of its own.
    CopyPassesForOriginal,
    /// A command that was meant for the copy has harmed the original's marks.
    OriginalWasChanged,
    /// A copy serves on, though a worker of the original has shown it a later commit.
    WitnessWasDismissed,
    NoProgress(&'static str),
}

#[derive(Default)]
pub struct Checker {
    pub acknowledged: Vec<u64>,
    pub failed: Vec<u64>,
    /// These writes' clients hear that they may have been saved. Even so, they must not show for as long as each
    /// coordinator has a store with the commit that withdrew them.
    pub withdrawn: Vec<(u64, Checkpoint)>,
    pub reads: usize,
    /// The first that was found.
    pub violation: Option<Violation>,
}

/// How many writes had been acknowledged when an operation began.
#[derive(Clone, Copy)]
pub struct Moment(usize);

impl Checker {
    pub fn now(&self) -> Moment {
        Moment(self.acknowledged.len())
    }

    pub fn read(&mut self, began: Moment, shown: &[u64]) {
        self.reads += 1;
        self.judge(began, shown, Violation::StaleRead);
    }

    pub fn acknowledge(&mut self, began: Moment, write: u64, shown: &[u64]) {
        assert!(shown.contains(&write), "a write shows before it is acknowledged");
        self.acknowledged.push(write);
        self.judge(began, shown, Violation::ForkedWrite);
    }

    fn judge(&mut self, began: Moment, shown: &[u64], if_stale: Violation) {
        let is_shown = |write| shown.binary_search(write).is_ok();
        if !self.acknowledged[..began.0].iter().all(is_shown) {
            self.violation.get_or_insert(if_stale);
        }
        let withdrawn = self.withdrawn.iter().map(|(write, _)| write);
        if self.failed.iter().chain(withdrawn).any(is_shown) {
            self.violation.get_or_insert(Violation::FailedWriteShows);
        }
    }
}
