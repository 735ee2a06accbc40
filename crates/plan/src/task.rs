//! The unit of work that a worker is given: a fragment of a plan, its inputs and its output.

use std::collections::BTreeMap;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Piece, Result, StageId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::{FileSplit, Relation, SortKey, SourceId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Task {
    pub fragment: Relation,
    /// One for each `Scan` and `Exchange` in the fragment.
    pub sources: BTreeMap<SourceId, Source>,
    pub output: Partitioning,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    Files(Vec<FileSplit>),
    /// Read in the order given. With a `range`, rows outside it are dropped.
    Pieces {
        pieces: Vec<Piece>,
        range: Option<KeyRange>,
    },
}

/// Rows whose encoded sort key is at least `start` and less than `end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub keys: Vec<SortKey>,
    pub start: Bytes,
    pub end: Option<Bytes>,
}

/// How an attempt divides its output into extents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Partitioning {
    /// One extent for each segment, keeping the rows' order.
    Whole,
    /// Exactly `count` extents in each segment. Equal keys meet in the same one.
    Hash { columns: Vec<usize>, count: u32 },
    /// The rows arrive sorted by `keys`. Each segment is cut into at most `count` extents of about
    /// equal size, and their first keys are reported. From those the planner picks the ranges of a
    /// distributed sort, with no pass to sample the data.
    Sorted { keys: Vec<SortKey>, count: u32 },
}

impl Source {
    /// A digest of exactly which rows this gives a task of `stage`.
    pub fn fingerprint(&self, stage: StageId) -> Option<u128> {
        postcard::to_stdvec(&(stage, self)).ok().map(|bytes| xxh3_128(&bytes))
    }
}

impl Task {
    pub fn encode(&self) -> Result<Bytes> {
        let bytes = postcard::to_stdvec(self);
        bytes
            .map(Bytes::from)
            .map_err(|error| ErrorKind::Internal.with(format!("cannot encode a task: {error}")))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        postcard::from_bytes(bytes)
            .map_err(|error| ErrorKind::Protocol.with(format!("cannot decode a task: {error}")))
    }
}
