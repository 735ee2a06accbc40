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
    /// Read in the order given.
    Pieces {
        pieces: Vec<Piece>,
        subdivision: Option<Subdivision>,
    },
}

/// One of `count` parts of some partitions, by a second hash of the `columns` that they were partitioned by.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subdivision {
    pub columns: Vec<usize>,
    pub number: u32,
    pub count: u32,
}

/// How an attempt divides its output into extents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Partitioning {
    /// One extent for each segment, keeping the rows' order.
    Whole,
    /// Exactly `count` extents in each segment. Equal keys meet in the same one.
    Hash { columns: Vec<usize>, count: u32 },
    /// Like `Whole`, and the manifest reports the encoded sort keys of at least `size` rows drawn at random.
    Sampled { keys: Vec<SortKey>, size: u32 },
    /// A row's partition is the number of `bounds` that are not greater than its encoded sort key. They ascend.
    Range { keys: Vec<SortKey>, bounds: Vec<Bytes> },
}

impl Partitioning {
    /// `None` if the output is not partitioned.
    pub fn partitions(&self) -> Option<u32> {
        match self {
            Self::Whole | Self::Sampled { .. } => None,
            Self::Hash { count, .. } => Some(*count),
            Self::Range { bounds, .. } => Some(bounds.len() as u32 + 1),
        }
    }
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
