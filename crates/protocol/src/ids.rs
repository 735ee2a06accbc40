//! Names for everything that a cluster runs.
//!
//! Ids nest: an attempt's names its task, stage, query and coordinator epoch. No two attempts ever
//! share a name, even across restarts, so none can overwrite another's output.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{Error, ErrorKind};

macro_rules! identifiers {
    ($($item:item)*) => {$(
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        $item
    )*};
}

identifiers! {
    /// Chosen when a cluster's stores are first used, so that empty or foreign ones are noticed.
    pub struct ClusterId(pub Uuid);

    /// One history of a cluster. A copy of its stores at new addresses begins another, as in PostgreSQL.
    #[derive(Default)]
    pub struct Timeline(pub Uuid);

    /// One life of the coordinator. Each takes a higher epoch than all before it.
    pub struct Epoch(pub u64);

    /// One registration of a worker. A worker that reconnects gets a new id.
    pub struct WorkerId(pub u64);

    /// Unlike a name, it is not used again. The cluster is shared out by it.
    pub struct UserId(pub u32);

    pub struct QueryId {
        pub epoch: Epoch,
        pub number: u64,
    }

    pub struct StageId {
        pub query: QueryId,
        pub number: u32,
    }

    pub struct TaskId {
        pub stage: StageId,
        pub number: u32,
    }

    pub struct AttemptId {
        pub task: TaskId,
        pub number: u32,
    }

    /// One object of an attempt's output.
    pub struct SegmentId {
        pub attempt: AttemptId,
        pub number: u32,
    }
}

impl QueryId {
    pub fn stage(self, number: u32) -> StageId {
        StageId { query: self, number }
    }
}

impl StageId {
    pub fn task(self, number: u32) -> TaskId {
        TaskId { stage: self, number }
    }
}

impl TaskId {
    pub fn attempt(self, number: u32) -> AttemptId {
        AttemptId { task: self, number }
    }
}

impl AttemptId {
    pub fn query(self) -> QueryId {
        self.task.stage.query
    }

    pub fn segment(self, number: u32) -> SegmentId {
        SegmentId { attempt: self, number }
    }
}

macro_rules! display {
    ($($name:ident: |$id:ident| $format:literal, $($part:expr),+;)*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                let $id = self;
                write!(formatter, $format, $($part),+)
            }
        }
    )*};
}

display! {
    ClusterId: |id| "{}", id.0;
    Timeline: |id| "{}", id.0;
    Epoch: |id| "{}", id.0;
    WorkerId: |id| "w{}", id.0;
    QueryId: |id| "q{}_{}", id.epoch, id.number;
    StageId: |id| "{}.{}", id.query, id.number;
    TaskId: |id| "{}.{}", id.stage, id.number;
    AttemptId: |id| "{}.{}", id.task, id.number;
    SegmentId: |id| "{}.{}", id.attempt, id.number;
}

impl Timeline {
    /// The timeline on which every cluster begins. Whatever names none is of this one.
    pub const FIRST: Self = Self(Uuid::nil());

    pub fn is_first(&self) -> bool {
        *self == Self::FIRST
    }
}

impl FromStr for QueryId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (epoch, number) = text.strip_prefix('q')?.split_once('_')?;
            Some(Self { epoch: Epoch(epoch.parse().ok()?), number: number.parse().ok()? })
        };
        parse().ok_or_else(|| ErrorKind::InvalidText.with(format!("\"{text}\" is not a query id like q3_17")))
    }
}
