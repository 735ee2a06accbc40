//! Decides from whom each worker gets the entries of a stage's log that it lacks.
//!
//! Every reader needs the whole log, so sending it to each would cost the coordinator producers times workers. Workers
//! relay it instead: each that has been told of some entries passes them on to a few more, which makes a tree.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use crossdock_protocol::WorkerId;

/// The coordinator sends this much of one stage's log itself, to all workers together, since that is quickest.
const DIRECT_BYTES: u64 = 16 << 20;

/// Fewer bytes than this are not worth a request to another worker.
const MIN_RELAYED_BYTES: u64 = 4 << 10;

const FAN_OUT: u32 = 4;

#[derive(Default)]
pub struct LogCursors {
    /// By position: the size of that entry and of all before it.
    running_bytes: Vec<u64>,
    /// How many entries each worker has been told of.
    versions: HashMap<WorkerId, u32>,
    /// The workers that relay next, each with the number that it may still serve.
    relayers: VecDeque<(WorkerId, u32)>,
    direct_bytes: u64,
}

/// How one worker gets what it lacks.
pub struct CatchUp {
    /// It asks this worker for these positions.
    pub relayed: Option<(WorkerId, Range<u32>)>,
    /// It is sent these, which reach to the end of the log.
    pub direct: Range<u32>,
}

impl LogCursors {
    pub fn append(&mut self, entry_bytes: u64) {
        self.running_bytes.push(self.running_bytes.last().unwrap_or(&0) + entry_bytes);
    }

    pub fn bytes_of(&self, positions: Range<u32>) -> u64 {
        let before = |position: u32| self.running_bytes[..position as usize].last().copied().unwrap_or(0);
        before(positions.end) - before(positions.start)
    }

    /// The caller must tell the worker what this returns.
    pub fn catch_up(&mut self, worker: WorkerId) -> CatchUp {
        let end = self.running_bytes.len() as u32;
        let known = self.versions.get(&worker).copied().unwrap_or(0);
        let mut plan = CatchUp { relayed: None, direct: known..end };
        if self.bytes_of(known..end) > MIN_RELAYED_BYTES {
            if let Some((from, version)) = self.next_relayer().filter(|_| self.direct_bytes >= DIRECT_BYTES) {
                plan = CatchUp { relayed: Some((from, known..version)), direct: version..end };
            }
            self.relayers.push_back((worker, FAN_OUT));
        }
        self.versions.insert(worker, end);
        self.direct_bytes += self.bytes_of(plan.direct.clone());
        plan
    }

    /// The worker has dropped the log.
    pub fn forget(&mut self, worker: WorkerId) {
        self.versions.remove(&worker);
    }

    /// Takes a turn from a worker that has nearly all of the log. Returns the worker and its version.
    fn next_relayer(&mut self) -> Option<(WorkerId, u32)> {
        loop {
            let (worker, turns) = self.relayers.pop_front()?;
            let version = self.versions.get(&worker).copied().unwrap_or(0);
            if self.bytes_of(version..self.running_bytes.len() as u32) <= MIN_RELAYED_BYTES {
                if turns > 1 {
                    self.relayers.push_front((worker, turns - 1));
                }
                return Some((worker, version));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_log_reaches_many_workers_in_few_hops_and_without_gaps() {
        let mut cursors = LogCursors::default();
        for round in 0..3 {
            (0..50_000).for_each(|_| cursors.append(20));
            let mut hops = Vec::<u32>::new();
            for worker in (0..2000).map(WorkerId) {
                let CatchUp { relayed, direct } = cursors.catch_up(worker);
                hops.push(relayed.as_ref().map_or(0, |(from, _)| hops[from.0 as usize] + 1));
                let relayed = relayed.map_or(direct.start..direct.start, |(_, positions)| positions);
                assert_eq!(
                    [relayed.start, relayed.end, direct.end],
                    [round * 50_000, direct.start, (round + 1) * 50_000]
                );
            }
            assert!(hops.into_iter().max() <= Some(6));
        }
        assert!(cursors.direct_bytes < DIRECT_BYTES + 3_000_000);
    }
}
