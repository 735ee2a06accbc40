//! The one form in which exchange data is pushed, kept and stored.
//!
//! A *part* is a range of partitions of one segment, and an *extent* is one partition of one segment. A *run* holds
//! any number of parts, merged by partition, so that one read gets a partition of all of them:
//!
//! ```text
//! heads      for each part: its segment, its partitions, and how many entries it has
//! entries    part after part: each of its boundaries, and where the extent behind that lies in the data
//! data       the extents, by partition and then by segment
//! ```
//!
//! A worker keeps only the heads in its own structures. The entries stay with the data, in memory or on disk.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use crossdock_protocol::Result;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::boundary::{Boundary, SegmentKey, damaged_index};
use crate::range_set::RangeSet;
use crate::regions::Region;

const ENTRY_BYTES: usize = 24;

/// A search reads single entries until this few are left, and then reads those at once.
const ENTRIES_READ_AT_ONCE: usize = 128;

pub(crate) struct Part<'a> {
    pub(crate) segment: SegmentKey,
    pub(crate) partitions: Range<u32>,
    /// Every boundary from the start of the partitions to their end.
    pub(crate) boundaries: &'a [Boundary],
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PartHead {
    pub(crate) segment: SegmentKey,
    pub(crate) partitions: Range<u32>,
    pub(crate) entries: u32,
}

#[derive(Clone, Copy)]
pub(crate) struct Entry {
    pub(crate) boundary: Boundary,
    pub(crate) position: u64,
}

#[derive(Clone)]
pub(crate) struct Extent {
    /// The position of its part among those that were laid out.
    pub(crate) part: u32,
    pub(crate) partition: u32,
    /// Where it lies in its segment.
    pub(crate) bytes: Range<u32>,
    entry: u32,
}

/// A run that is being put together.
pub(crate) struct NewRun {
    pub(crate) heads: Vec<PartHead>,
    /// The entries, and then as much of the data as has been added.
    pub(crate) body: Vec<Bytes>,
    pub(crate) data_bytes: u64,
}

/// A run that can be read.
pub(crate) struct Run {
    pub(crate) entries: Region,
    pub(crate) data: Data,
    /// The partitions that a worker no longer has of it.
    pub(crate) evicted: Mutex<RangeSet<u32>>,
}

pub(crate) enum Data {
    Local(Region),
    Object { path: String, start: u64 },
}

/// What a run begins with when it stands alone, as an object or in a report. The heads and the body follow.
pub(crate) struct Prefix {
    head_bytes: u64,
    /// The size of the heads and the entries together.
    pub(crate) index_bytes: u64,
    pub(crate) data_bytes: u64,
    index_checksum: u64,
}

impl NewRun {
    /// Also returns the extents, in the order in which the caller must add their bytes to the body.
    pub(crate) fn lay_out<'a>(parts: impl IntoIterator<Item = Part<'a>>) -> (Self, Vec<Extent>) {
        let mut heads = Vec::new();
        let mut entries = Vec::new();
        let mut extents = Vec::new();
        for (Part { segment, partitions, boundaries }, part) in parts.into_iter().zip(0..) {
            let first_entry = (entries.len() / ENTRY_BYTES) as u32;
            for (pair, entry) in boundaries.windows(2).zip(first_entry..) {
                extents.push(Extent {
                    part,
                    partition: pair[0].last,
                    bytes: pair[0].offset..pair[1].offset,
                    entry,
                });
            }
            for &Boundary { first, last, offset, seal } in boundaries {
                entries.put_u64_le(0);
                entries.put_slice([first, last, offset, seal].map(u32::to_le_bytes).as_flattened());
            }
            heads.push(PartHead { segment, partitions, entries: boundaries.len() as u32 });
        }
        extents.sort_unstable_by_key(|extent| (extent.partition, heads[extent.part as usize].segment));
        let mut data_bytes = 0;
        for extent in &extents {
            (&mut entries[extent.entry as usize * ENTRY_BYTES..]).put_u64_le(data_bytes);
            data_bytes += extent.bytes.len() as u64;
        }
        (Self { heads, body: vec![entries.into()], data_bytes }, extents)
    }

    pub(crate) fn body_bytes(&self) -> usize {
        self.body[0].len() + self.data_bytes as usize
    }

    /// The prefix, the heads and the body.
    pub(crate) fn standalone(&self) -> Vec<Bytes> {
        let heads = postcard::to_stdvec(&self.heads).expect("numbers can be encoded");
        let entries = &self.body[0];
        let mut front = Vec::new();
        front.put_u64_le(heads.len() as u64);
        front.put_u64_le((heads.len() + entries.len()) as u64);
        front.put_u64_le(self.data_bytes);
        front.put_u64_le(index_checksum(&heads, entries));
        front.put_u64_le(xxh3_64(&front));
        front.extend(heads);
        [front.into()].into_iter().chain(self.body.iter().cloned()).collect()
    }
}

impl Prefix {
    pub(crate) const BYTES: u64 = 40;

    /// Takes the prefix off the front of `bytes`.
    pub(crate) fn take(bytes: &mut Bytes) -> Result<Self> {
        let checksum = xxh3_64(&bytes.get(..Self::BYTES as usize).ok_or_else(damaged_index)?[..32]);
        let prefix = Self {
            head_bytes: bytes.get_u64_le(),
            index_bytes: bytes.get_u64_le(),
            data_bytes: bytes.get_u64_le(),
            index_checksum: bytes.get_u64_le(),
        };
        if bytes.get_u64_le() == checksum { Ok(prefix) } else { Err(damaged_index()) }
    }

    /// Takes the heads off what follows the prefix, which leaves the body. At least the entries must be there.
    pub(crate) fn take_heads(&self, bytes: &mut Bytes) -> Result<Vec<PartHead>> {
        let index = bytes.get(..self.index_bytes as usize).ok_or_else(damaged_index)?;
        let (heads, entries) = index.split_at_checked(self.head_bytes as usize).ok_or_else(damaged_index)?;
        if index_checksum(heads, entries) != self.index_checksum {
            return Err(damaged_index());
        }
        postcard::from_bytes(&bytes.split_to(self.head_bytes as usize)).map_err(|_| damaged_index())
    }
}

fn index_checksum(heads: &[u8], entries: &[u8]) -> u64 {
    xxh3_64_with_seed(entries, xxh3_64(heads))
}

impl Run {
    pub(crate) fn local(heads: &[PartHead], body: &Region) -> Result<Self> {
        let entry_bytes = heads.iter().map(|head| head.entries as usize * ENTRY_BYTES).sum();
        let entries = cut(body, 0, entry_bytes)?;
        Ok(Self::new(entries, Data::Local(body.slice(entry_bytes..body.len()))))
    }

    pub(crate) fn new(entries: Region, data: Data) -> Self {
        Self { entries, data, evicted: Mutex::default() }
    }

    /// Evicts the data of all other partitions, and returns how many bytes that freed. It may block on the disk.
    pub(crate) fn keep_only(&self, heads: &[PartHead], partitions: &RangeSet<u32>) -> usize {
        let Data::Local(data) = &self.data else { return 0 };
        *self.evicted.lock() = RangeSet::from(0..u32::MAX).without(partitions);
        if partitions.is_empty() {
            return data.keep_only(&RangeSet::default()) + self.entries.keep_only(&RangeSet::default());
        }
        // Without its entries, none of the data is of use.
        let entries = self.entries.read().unwrap_or_default();
        let mut entries = entries.chunks_exact(ENTRY_BYTES).map(Entry::decode);
        let mut kept = Vec::new();
        for head in heads {
            for (entry, next) in entries.by_ref().take(head.entries as usize).tuple_windows() {
                if partitions.contains(entry.boundary.last) {
                    let bytes = (entry.boundary.offset..next.boundary.offset).len();
                    kept.push(entry.position as usize..(entry.position as usize).saturating_add(bytes));
                }
            }
        }
        data.keep_only(&kept.into_iter().collect())
    }

    /// Of the entries `within`, which are one part's, those from the start of `partitions` to their end.
    /// It may block on the disk.
    pub(crate) fn entries_of(&self, within: Range<usize>, partitions: &Range<u32>) -> Result<Vec<Entry>> {
        let mut candidates = within.clone();
        while candidates.len() > ENTRIES_READ_AT_ONCE {
            let middle = candidates.start.midpoint(candidates.end);
            let entry = Entry::decode(&self.read_entries(middle..middle + 1)?);
            if entry.boundary.last < partitions.start {
                candidates.start = middle + 1;
            } else {
                candidates.end = middle + 1;
            }
        }
        let bytes = self.read_entries(candidates.start..within.end.min(candidates.end + partitions.len()))?;
        let entries = bytes.chunks_exact(ENTRY_BYTES).map(Entry::decode);
        let from_start = entries.skip_while(|entry| entry.boundary.last < partitions.start);
        Ok(from_start.take_while(|entry| entry.boundary.first <= partitions.end).collect())
    }

    fn read_entries(&self, entries: Range<usize>) -> Result<Bytes> {
        let region = cut(&self.entries, (entries.start * ENTRY_BYTES) as u64, entries.len() * ENTRY_BYTES)?;
        region.borrow().map_or_else(|| region.read(), Ok)
    }
}

impl Entry {
    fn decode(mut bytes: &[u8]) -> Self {
        let position = bytes.get_u64_le();
        let [first, last, offset, seal] = std::array::from_fn(|_| bytes.get_u32_le());
        Self { boundary: Boundary { first, last, offset, seal }, position }
    }
}

/// A slice of `region`, at a position that comes from an index and so may be wrong.
pub(crate) fn cut(region: &Region, position: u64, bytes: usize) -> Result<Region> {
    let start = position as usize;
    let end = start.checked_add(bytes).filter(|&end| end <= region.len()).ok_or_else(damaged_index)?;
    Ok(region.slice(start..end))
}
