//! What the scheduler is told, and what it asks for.

use std::time::Duration;

use crossdock_protocol::messages::Priority;
use crossdock_protocol::{AttemptId, Error, QueryId, StageId, UserId, WorkerId};
use serde::{Serialize, Serializer};

#[derive(Clone, Debug)]
pub enum Event {
    /// Due every [`crate::TICK`]. No healthy query waits for one.
    Tick,
    WorkerJoined(WorkerSpec),
    /// Its connection closed.
    WorkerLeft(WorkerId),
    Heartbeat {
        worker: WorkerId,
        reaches_stores: bool,
        draining: bool,
    },
    /// Success carries the number of rows, and means that they are durable.
    Finished {
        worker: WorkerId,
        attempt: AttemptId,
        outcome: Result<u64, Error>,
        cpu: Duration,
    },
    QueryStarted {
        query: QueryId,
        user: UserId,
    },
    /// Its inputs are complete.
    StageAdded(StageSpec),
    /// No stage that is added from now on reads this one.
    StageReleased(StageId),
    /// A client has read on. A horizon never moves back.
    HorizonMoved {
        stage: StageId,
        horizon: u32,
    },
    /// It succeeded, failed or was cancelled.
    QueryEnded(QueryId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    Start {
        worker: WorkerId,
        attempt: AttemptId,
        cause: AttemptCause,
        memory_bytes: u64,
        priority: Priority,
    },
    Stop {
        worker: WorkerId,
        attempt: AttemptId,
    },
    /// Close this worker's connection. The scheduler has already forgotten it.
    Expel(WorkerId),
    /// Issued once for every `Start`.
    Ended {
        attempt: AttemptId,
        state: AttemptState,
    },
    /// The stage's output is that of the winners of its first `tasks` tasks.
    StageComplete {
        stage: StageId,
        tasks: u32,
    },
    /// Nothing needs this stage's output any more.
    Delete(StageId),
    /// The query has proved large, and starts nothing more until other large ones have ended.
    Queued(QueryId),
    /// The scheduler has ended the query.
    Fail {
        query: QueryId,
        error: Error,
    },
    /// The query has ended, and every attempt of it has reported or been lost.
    Drained(QueryId),
}

#[derive(Clone, Debug)]
pub struct WorkerSpec {
    pub id: WorkerId,
    /// The same after a restart, so that tasks find the files that it has cached.
    pub home: u64,
    pub cores: u32,
    pub grantable_bytes: u64,
}

#[derive(Clone, Debug)]
pub struct StageSpec {
    pub id: StageId,
    pub tasks: u32,
    /// A guess at what a task costs, used until one has finished.
    pub task_cpu: Duration,
    /// The numbers of the stages that it reads.
    pub inputs: Vec<u32>,
    /// The stage is complete as soon as its first few tasks hold this many rows.
    pub enough_rows: Option<u64>,
    /// Set if a client reads the tasks' output. Tasks from this one on wait until it has read more.
    pub horizon: Option<u32>,
    /// By task, and may be empty. Tasks with the same number prefer the same worker.
    pub affinity: Vec<Option<u64>>,
}

/// What the connected workers add up to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capacity {
    pub workers: u32,
    pub cores: u32,
    /// What a heavy query's attempt is granted, on average.
    pub share_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkerLoad {
    pub id: WorkerId,
    pub state: WorkerState,
    pub attempts: u32,
    pub granted_bytes: u64,
}

/// Declares enums whose variants have one lower-case name each, in tables and in JSON alike.
macro_rules! named {
    ($($(#[$about:meta])* $name:ident { $($(#[$note:meta])* $variant:ident = $text:literal,)* })*) => {$(
        $(#[$about])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum $name {
            $($(#[$note])* $variant,)*
        }

        impl $name {
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $text,)*
                }
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(self.name())
            }
        }
    )*};
}

named! {
    WorkerState {
        /// It can take tasks.
        Active = "active",
        /// Its heartbeats are overdue.
        Silent = "silent",
        /// It answers, but cannot reach the stores.
        CutOff = "cut off",
        /// It is finishing what it has.
        Draining = "draining",
    }

    AttemptState {
        Running = "running",
        /// It is its task's winner.
        Committed = "committed",
        Failed = "failed",
        /// Its worker went away, or lost its lease.
        Lost = "lost",
        /// It was no longer needed, or had to make room.
        Stopped = "stopped",
    }

    /// Why an attempt was started.
    AttemptCause {
        First = "first",
        WorkerLost = "worker lost",
        WorkerSilent = "worker silent",
        StoreUnreachable = "store unreachable",
        Straggler = "straggler",
        /// The one before was stopped to make room for another query.
        Preempted = "preemption",
        OutOfMemory = "out of memory",
        Failure = "failure",
    }
}
