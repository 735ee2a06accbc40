//! What an attempt reports of its output.
//!
//! A manifest has totals and exceptions, so its size does not grow with the output or with the cluster. Only the
//! workers that hold the bytes know where each partition lies in them.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::WorkerId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub rows: u64,
    /// What the rows take as blocks.
    pub bytes: u64,
    /// Roughly what the rows take once decoded.
    pub decoded_bytes: u64,
    pub fingerprint: Fingerprint,
    pub location: Location,
    /// A few partitions that have far more rows than the average, in order, each with its exact count of rows.
    pub hot: Vec<(u32, u64)>,
    /// The rows in each partition. It is empty unless the assignment asked for it.
    pub partition_rows: Vec<u64>,
    /// Encoded sort keys that were drawn evenly from the rows, if the plan asked for them.
    pub sample: Vec<Bytes>,
}

/// Tells whether two attempts at one task wrote the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// A hash of every block's checksum and position. If it is equal, so are the outputs, byte for byte.
    pub bytes: u64,
    /// A hash of the number of rows in each partition.
    pub partition_rows: u64,
}

/// Where an output was when its attempt reported. Each field holds for all of its segments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// An attempt closes a segment whenever its buffer is full. An output without rows has none.
    pub segments: u32,
    /// The output itself, if it was small enough to ride in the report.
    pub inline: Option<Bytes>,
    /// Whether each segment is an object in the store.
    pub is_stored: bool,
    /// The attempt's worker, if it kept the whole output.
    pub producer: Option<WorkerId>,
    /// The shards that did not go to the homes that the attempt was started with, in order. Every other shard is
    /// whole at its home, which is on another machine than the producer. If the attempt had no homes, one stray
    /// covers all shards. An inline or empty output has none.
    pub strays: Vec<Stray>,
}

/// Neighbouring shards of one output whose second copy is not at their homes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stray {
    pub shards: Range<u32>,
    /// The worker on another machine that has them whole. It is `None` only if the output is stored.
    pub holder: Option<WorkerId>,
}

impl Location {
    /// Whether only workers have the output.
    pub fn is_unstored(&self) -> bool {
        self.segments > 0 && !self.is_stored && self.inline.is_none()
    }
}
