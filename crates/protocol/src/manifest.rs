//! The index of an attempt's output.
//!
//! An attempt writes one segment, or several if its output outgrows its buffer. A segment holds
//! its extents back to back, so a run of neighbouring extents is one ranged read. Consumers are
//! handed pieces cut from winners' manifests, and never look for anything themselves.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{SegmentId, WorkerId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// In the order written. Empty if there were no rows.
    pub segments: Vec<Segment>,
    /// Roughly what the rows take once decoded.
    pub decoded_bytes: u64,
    pub fingerprint: Fingerprint,
    /// The encoded sort keys of some rows drawn at random, if the task asked for them.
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub id: SegmentId,
    /// Where each extent ends. Hash-partitioned output has one extent for each partition.
    pub ends: Vec<Extent>,
    /// The segment itself, if it was small enough to skip the spool.
    pub inline: Option<Bytes>,
    /// Whether it was in the object store when its attempt reported.
    pub is_stored: bool,
    /// Its producer, if that kept a copy of the whole.
    pub producer: Option<WorkerId>,
    /// A second copy, in parts on other machines. They cover every extent, in order, or there are none.
    pub replicas: Vec<Replica>,
}

/// A worker that holds a run of a segment's extents. The run begins where the one before it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    /// The number of the first extent after the run.
    pub end: u32,
    pub worker: WorkerId,
}

/// A size, or a position counted from a segment's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub bytes: u32,
    pub rows: u32,
}

/// Whole, neighbouring extents of one segment. Reading it must give exactly `size`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub segment: SegmentId,
    pub offset: u32,
    pub size: Extent,
    /// Just this piece's bytes, if its segment skipped the spool.
    pub inline: Option<Bytes>,
    /// The workers that were given a copy, in the order in which to ask them. Either may be gone.
    pub holders: [Option<WorkerId>; 2],
    /// The size of the whole segment.
    pub segment_bytes: u32,
}

impl Manifest {
    pub fn rows(&self) -> u64 {
        self.segments.iter().map(|segment| u64::from(segment.size().rows)).sum()
    }

    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|segment| u64::from(segment.size().bytes)).sum()
    }

    /// The whole output, in order.
    pub fn pieces(&self) -> impl Iterator<Item = Piece> {
        self.segments.iter().filter_map(|segment| segment.piece(0..segment.ends.len()))
    }
}

impl Piece {
    /// Where it lies in its segment.
    pub fn range(&self) -> Range<u32> {
        self.offset..self.offset + self.size.bytes
    }
}

impl Segment {
    /// Whether only workers have it.
    pub fn is_unstored(&self) -> bool {
        !self.is_stored && self.inline.is_none()
    }

    pub fn size(&self) -> Extent {
        self.start_of(self.ends.len())
    }

    pub fn size_of(&self, extents: Range<usize>) -> Extent {
        let (start, end) = (self.start_of(extents.start), self.start_of(extents.end));
        Extent { bytes: end.bytes - start.bytes, rows: end.rows - start.rows }
    }

    /// To be read from the producer. `None` if those extents hold no rows.
    pub fn piece(&self, extents: Range<usize>) -> Option<Piece> {
        let (offset, size) = (self.start_of(extents.start).bytes, self.size_of(extents));
        let span = offset as usize..(offset + size.bytes) as usize;
        let inline = self.inline.as_ref().map(|bytes| bytes.slice(span));
        let holders = [self.producer, None];
        let segment_bytes = self.size().bytes;
        (size.rows > 0).then_some(Piece { segment: self.id, offset, size, inline, holders, segment_bytes })
    }

    /// The same rows as [`Self::piece`], cut so that each piece can be read from a replica too.
    pub fn pieces_by_replica(&self, extents: Range<usize>) -> Vec<Piece> {
        if self.replicas.is_empty() {
            return self.piece(extents).into_iter().collect();
        }
        let mut start = extents.start;
        let mut pieces = Vec::new();
        for replica in self.replicas_of(extents.clone()) {
            let end = extents.end.min(replica.end as usize);
            let holders = [self.producer, Some(replica.worker)];
            pieces.extend(self.piece(start..end).map(|piece| Piece { holders, ..piece }));
            start = end;
        }
        pieces
    }

    /// The replicas that hold any of those extents.
    pub fn replicas_of(&self, extents: Range<usize>) -> &[Replica] {
        if extents.is_empty() || self.replicas.is_empty() {
            return &[];
        }
        &self.replicas[self.replica_of(extents.start)..=self.replica_of(extents.end - 1)]
    }

    /// Runs are about equally long, so the search begins where that would put the extent. A wide stage
    /// asks this millions of times, and a binary search would miss the processor's cache at every step.
    fn replica_of(&self, extent: usize) -> usize {
        let ends_before = |index: usize| self.replicas[index].end as usize <= extent;
        let mut index = extent * self.replicas.len() / self.ends.len();
        while ends_before(index) {
            index += 1;
        }
        while index > 0 && !ends_before(index - 1) {
            index -= 1;
        }
        index
    }

    pub fn start_of(&self, extent: usize) -> Extent {
        extent.checked_sub(1).map_or_else(Extent::default, |previous| self.ends[previous])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, QueryId};

    #[test]
    fn replicas_are_found_however_uneven_their_runs() {
        let attempt = QueryId { epoch: Epoch(1), number: 1 }.stage(1).task(0).attempt(0);
        for run_ends in [&[9][..], &[1, 2, 3, 9], &[6, 7, 8, 9], &[3, 6, 9]] {
            let segment = Segment {
                id: attempt.segment(0),
                ends: vec![Extent::default(); 9],
                inline: None,
                is_stored: false,
                producer: None,
                replicas: run_ends.iter().map(|&end| Replica { end, worker: WorkerId(end.into()) }).collect(),
            };
            for extent in 0..9 {
                let holder = segment.replicas.iter().find(|replica| replica.end as usize > extent);
                assert_eq!(segment.replicas_of(extent..extent + 1), [*holder.unwrap()]);
            }
            assert_eq!(segment.replicas_of(0..9), segment.replicas);
        }
    }
}
