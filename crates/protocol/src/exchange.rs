//! Names for the parts of a stage's output, and for who holds them.
//!
//! The output is a matrix. A row is one winner's output, which its producer keeps. A column is a *shard*: a fixed
//! run of partitions, which its home keeps. Rows are numbered by their positions in the stage's *log* of winners.
//! Every commit appends to the log, nothing ever leaves it, and its length is its *version*. At a given version,
//! a task's output is that of its latest entry.

use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::{AttemptId, Location, StageId, WorkerId};

/// How a stage's partitions are grouped into shards. There are at least as many partitions as shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub partitions: u32,
    pub shards: u32,
}

/// One entry of a stage's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Winner {
    pub task: u32,
    pub attempt: u32,
    /// The task's other attempts up to this number have lost. A later one may yet win, if this output is lost.
    pub last_attempt: u32,
    pub location: Location,
}

/// Some entries of a stage's log, which a worker is to get from another that has been told of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    pub stage: StageId,
    pub positions: Range<u32>,
    pub from: WorkerId,
    /// The sum of the entries' checksums.
    pub checksum: u64,
}

/// What has changed among the homes of a stage's shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HomeChanges {
    shards: u32,
    moves: Vec<Move>,
}

/// Gives equal runs of shards to workers with successive ids. Every worker is sent a stage's first homes, and those
/// take one of these for each gap in the cluster's ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Move {
    first_shard: u32,
    first_home: WorkerId,
    shards_per_home: u32,
    homes: u32,
}

/// Positions in a stage's log. Clones share their memory until one is changed.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct WinnerSet(Arc<RoaringBitmap>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Holder {
    Worker(WorkerId),
    /// The object that the stage's [`CopyOrder`] with this id wrote.
    Object(u64),
}

/// Says that a holder has these shards of these winners. It may promise too much: a reader then turns to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub holder: Holder,
    pub shards: Range<u32>,
    pub winners: WinnerSet,
}

/// Which winners of a stage to read, and where to look for them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    pub stage: StageId,
    /// The worker has been sent at least this many entries of the log.
    pub version: u32,
    /// The output is that of this many leading tasks. Under a `LIMIT`, the number can change when one of them is
    /// computed again. An order to copy names its winners itself, and leaves this zero.
    pub tasks: u32,
    pub layout: Layout,
    /// Best first. They need not repeat what a winner's own [`Location`] says.
    pub holdings: Vec<Holding>,
}

/// The part of a stage's output that a task reads. It is the same for each of the task's attempts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub stage: StageId,
    pub partitions: Range<u32>,
    /// Rows come in this order, then by segment, then by partition, wherever they are read from.
    pub producers: Vec<Producers>,
}

/// Some consecutive tasks' share of a query's result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResultPart {
    pub stage: StageId,
    pub winners: Vec<Winner>,
    pub rows: u64,
}

/// Some segments of each of a run of tasks. Every one of those tasks must have a winner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Producers {
    /// An end of `u32::MAX` stands for the end of the output, wherever that is for the attempt.
    pub tasks: Range<u32>,
    /// It may reach past a winner's last segment.
    pub segments: Range<u32>,
}

/// A part of the output of the stage with the number `input`. A task prefers the worker that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Near {
    Partition { input: u32, partition: u32 },
    Task { input: u32, task: u32 },
}

/// Has a worker collect some shards of some winners, from itself or from wherever they are, and make one more copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyOrder {
    /// No other order of the stage has the same.
    pub id: u64,
    pub input: Input,
    pub shards: Range<u32>,
    pub winners: WinnerSet,
    pub target: CopyTarget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyTarget {
    /// The worker keeps the copy.
    Keep,
    /// The worker writes one object that is laid out by partition, and may then evict its own copy.
    Store,
}

impl Layout {
    /// The layout of an output that is not partitioned.
    pub const WHOLE: Self = Self { partitions: 1, shards: 1 };

    pub fn partitions_of(self, shards: Range<u32>) -> Range<u32> {
        let first_of = |shard: u32| {
            let shard = u64::from(shard.min(self.shards));
            (shard * u64::from(self.partitions) / u64::from(self.shards)) as u32
        };
        first_of(shards.start)..first_of(shards.end)
    }

    pub fn shard_of(self, partition: u32) -> u32 {
        (((u64::from(partition) + 1) * u64::from(self.shards) - 1) / u64::from(self.partitions)) as u32
    }

    /// The shards that have any of these partitions.
    pub fn shards_of(self, partitions: Range<u32>) -> Range<u32> {
        if partitions.is_empty() {
            return 0..0;
        }
        self.shard_of(partitions.start)..self.shard_of(partitions.end - 1) + 1
    }
}

impl Winner {
    pub fn new(attempt: AttemptId, location: Location) -> Self {
        Self { task: attempt.task.number, attempt: attempt.number, last_attempt: attempt.number, location }
    }

    pub fn attempt_in(&self, stage: StageId) -> AttemptId {
        stage.task(self.task).attempt(self.attempt)
    }
}

impl HomeChanges {
    /// Each list has the home of every shard, or is empty. Returns `None` if they are the same.
    pub fn between(old: &Arc<[WorkerId]>, new: &Arc<[WorkerId]>) -> Option<Self> {
        if Arc::ptr_eq(old, new) {
            return None;
        }
        let mut runs = Vec::<(Range<u32>, WorkerId)>::new();
        for (shard, &home) in (0..).zip(&**new).filter(|&(shard, home)| old.get(shard as usize) != Some(home))
        {
            match runs.last_mut() {
                Some((shards, theirs)) if shards.end == shard && *theirs == home => shards.end += 1,
                _ => runs.push((shard..shard + 1, home)),
            }
        }
        let mut moves = Vec::<Move>::new();
        for (shards, home) in runs {
            match moves.last_mut() {
                Some(last) if last.run(last.homes) == (shards.clone(), home) => last.homes += 1,
                _ => moves.push(Move {
                    first_shard: shards.start,
                    first_home: home,
                    shards_per_home: shards.len() as u32,
                    homes: 1,
                }),
            }
        }
        (!moves.is_empty() || old.len() != new.len()).then_some(Self { shards: new.len() as u32, moves })
    }

    pub fn apply_to(&self, old: &[WorkerId]) -> Arc<[WorkerId]> {
        let mut homes = old.to_vec();
        homes.resize(self.shards as usize, WorkerId(0));
        for moved in &self.moves {
            for (shards, home) in (0..moved.homes).map(|number| moved.run(number)) {
                homes[shards.start as usize..shards.end as usize].fill(home);
            }
        }
        homes.into()
    }
}

impl Move {
    fn run(&self, number: u32) -> (Range<u32>, WorkerId) {
        let first_shard = self.first_shard + number * self.shards_per_home;
        (first_shard..first_shard + self.shards_per_home, WorkerId(self.first_home.0 + u64::from(number)))
    }
}

impl Producers {
    pub const EVERY: Self = Self::whole(0..u32::MAX);

    /// The tasks that this names, in an output of `count` tasks.
    pub fn tasks_among(&self, count: u32) -> Range<u32> {
        self.tasks.start..if self.tasks.end == u32::MAX { count } else { self.tasks.end }
    }

    /// Every segment of these tasks.
    pub const fn whole(tasks: Range<u32>) -> Self {
        Self { tasks, segments: 0..u32::MAX }
    }
}

impl Eq for WinnerSet {}

impl Deref for WinnerSet {
    type Target = RoaringBitmap;

    fn deref(&self) -> &RoaringBitmap {
        &self.0
    }
}

impl DerefMut for WinnerSet {
    fn deref_mut(&mut self) -> &mut RoaringBitmap {
        Arc::make_mut(&mut self.0)
    }
}

impl From<RoaringBitmap> for WinnerSet {
    fn from(positions: RoaringBitmap) -> Self {
        Self(Arc::new(positions))
    }
}

impl FromIterator<u32> for WinnerSet {
    fn from_iter<I: IntoIterator<Item = u32>>(positions: I) -> Self {
        RoaringBitmap::from_iter(positions).into()
    }
}

impl Serialize for WinnerSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Most sets are a few runs of the log, which take a few bytes once they are encoded as runs.
        let mut compact = RoaringBitmap::clone(self);
        compact.optimize();
        let mut bytes = Vec::with_capacity(compact.serialized_size());
        compact.serialize_into(&mut bytes).map_err(ser::Error::custom)?;
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for WinnerSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = Bytes::deserialize(deserializer)?;
        RoaringBitmap::deserialize_from(&bytes[..]).map(Self::from).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_turn_any_homes_into_any_others() {
        let lists = [&[][..], &[1, 1, 2, 2], &[1, 3, 3, 2], &[3, 1, 3, 3]];
        let lists = lists.map(|ids| Arc::from_iter(ids.iter().copied().map(WorkerId)));
        for old in &lists {
            for new in &lists {
                let changed = HomeChanges::between(old, new).map(|changes| changes.apply_to(old));
                assert_eq!(changed.as_ref(), (old != new).then_some(new));
            }
        }
    }

    #[test]
    fn the_first_homes_of_a_large_cluster_take_an_entry_for_each_gap_in_its_ids() {
        let ids = (700..2000).chain(1..700).filter(|&id| id != 900);
        let homes: Arc<[_]> = ids.flat_map(|id| [WorkerId(id); 8]).collect();
        let changes = HomeChanges::between(&Arc::default(), &homes).unwrap();
        assert_eq!(changes.moves.len(), 3);
        assert_eq!(changes.apply_to(&[]), homes);
    }

    #[test]
    fn every_partition_lies_in_the_shard_that_is_named_for_it() {
        for partitions in 1..40 {
            for shards in 1..=partitions {
                let layout = Layout { partitions, shards };
                assert_eq!(layout.partitions_of(0..shards), 0..partitions);
                for partition in 0..partitions {
                    let shard = layout.shard_of(partition);
                    assert!(layout.partitions_of(shard..shard + 1).contains(&partition));
                }
            }
        }
    }
}
