//! A handle to stored bytes, wherever they are.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result};

use super::extent::{Extent, Location};
use crate::range_set::RangeSet;

/// Some bytes of one append. They may move to the disk, and stay readable unless they are [evicted](Self::keep_only).
#[derive(Clone)]
pub(crate) struct Region {
    pub(super) extent: Arc<Extent>,
    range: Range<usize>,
}

impl Region {
    pub(super) fn new(extent: Arc<Extent>, bytes: usize) -> Self {
        Self { extent, range: 0..bytes }
    }

    pub(crate) fn len(&self) -> usize {
        self.range.len()
    }

    pub(crate) fn slice(&self, range: Range<usize>) -> Self {
        assert!(range.start <= range.end && range.end <= self.len(), "a slice lies within its region");
        let start = self.range.start;
        Self { extent: self.extent.clone(), range: start + range.start..start + range.end }
    }

    /// It may block on the disk.
    pub(crate) fn read(&self) -> Result<Bytes> {
        match self.extent.location()? {
            Location::Memory(whole) => Ok(self.cut(&whole)),
            Location::Disk { file, offset } => {
                let bytes = file.read_vec_at(offset + self.range.start as u64, self.len());
                if !self.extent.file_has(self.range.clone()) {
                    return Err(ErrorKind::Corrupt.with("the copy was evicted, since it is in the store"));
                }
                bytes.map(Bytes::from)
            }
        }
    }

    /// Like [`Self::read`], but it never copies, and is `None` if it would need the disk. The result keeps the whole
    /// append in memory, so the caller must not hold it across a wait.
    pub(crate) fn borrow(&self) -> Option<Bytes> {
        self.whole_in_memory().map(|whole| whole.slice(self.range.clone()))
    }

    /// Fills `buffer` from `position` on, for sending. It may block on the disk.
    ///
    /// An error would end the connection, and the receiver would avoid this worker. So bytes that have been evicted
    /// since their length was sent come as zeros, which are no block.
    pub(crate) fn read_into(&self, position: usize, buffer: &mut [u8]) -> Result<()> {
        assert!(position + buffer.len() <= self.len(), "a read lies within its region");
        let start = self.range.start + position;
        match self.extent.location()? {
            Location::Memory(whole) => buffer.copy_from_slice(&whole[start..][..buffer.len()]),
            Location::Disk { file, offset } => {
                let outcome = file.read_at(offset + start as u64, buffer);
                if self.extent.file_has(start..start + buffer.len()) {
                    return outcome;
                }
                buffer.fill(0);
            }
        }
        Ok(())
    }

    /// Frees the room of all but these bytes, whoever holds them, and returns how much that was. It may block on the disk.
    pub(crate) fn keep_only(&self, bytes: &RangeSet<usize>) -> usize {
        let in_extent = |range: Range<usize>| self.slice(range).range;
        let evicted = RangeSet::from(0..self.len()).without(bytes);
        self.extent.evict(&evicted.ranges().map(in_extent).collect())
    }

    fn whole_in_memory(&self) -> Option<Bytes> {
        match self.extent.location() {
            Ok(Location::Memory(whole)) => Some(whole),
            _ => None,
        }
    }

    /// A small part is copied. Decoded rows may go on pointing into it, and would keep the rest from giving way.
    fn cut(&self, whole: &Bytes) -> Bytes {
        if 2 * self.len() > whole.len() {
            whole.slice(self.range.clone())
        } else {
            Bytes::copy_from_slice(&whole[self.range.clone()])
        }
    }
}

/// For sending bytes that are not stored. They do not count as a copy.
impl From<Bytes> for Region {
    fn from(bytes: Bytes) -> Self {
        let length = bytes.len();
        Self::new(Extent::unstored(bytes), length)
    }
}
