//! The index of an attempt's output.
//!
//! An attempt writes one segment, or several if its output outgrows its buffer. A segment holds
//! its extents back to back, so a run of neighbouring extents is one ranged read. Consumers are
//! handed pieces cut from winners' manifests, and never look for anything themselves.

use std::net::SocketAddr;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::SegmentId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// In the order written. Empty if there were no rows.
    pub segments: Vec<Segment>,
    /// Roughly what the rows take once decoded.
    pub decoded_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub id: SegmentId,
    /// Where each extent ends. Hash-partitioned output has one extent for each partition.
    pub ends: Vec<Extent>,
    /// Sorted output only: the sort key of each extent's first row, then that of the very last row.
    pub fences: Vec<Bytes>,
    /// The segment itself, if it was small enough to skip the spool.
    pub inline: Option<Bytes>,
    /// Its producer, if that kept a copy after the store had it.
    pub holder: Option<Holder>,
}

/// Where a worker serves its copies. It may be gone at any time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder {
    pub address: SocketAddr,
    /// Random for each registration, so that a successor at the same address is not mistaken for it.
    pub identity: u64,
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
    pub holder: Option<Holder>,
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

impl Segment {
    pub fn size(&self) -> Extent {
        self.start_of(self.ends.len())
    }

    pub fn size_of(&self, extents: Range<usize>) -> Extent {
        let (start, end) = (self.start_of(extents.start), self.start_of(extents.end));
        Extent { bytes: end.bytes - start.bytes, rows: end.rows - start.rows }
    }

    /// `None` if those extents hold no rows.
    pub fn piece(&self, extents: Range<usize>) -> Option<Piece> {
        let (offset, size) = (self.start_of(extents.start).bytes, self.size_of(extents));
        let span = offset as usize..(offset + size.bytes) as usize;
        let inline = self.inline.as_ref().map(|bytes| bytes.slice(span));
        (size.rows > 0).then_some(Piece { segment: self.id, offset, size, inline, holder: self.holder })
    }

    fn start_of(&self, extent: usize) -> Extent {
        extent.checked_sub(1).map_or_else(Extent::default, |previous| self.ends[previous])
    }
}
