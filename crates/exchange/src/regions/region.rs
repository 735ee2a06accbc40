//! A handle to stored bytes, wherever they are.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::Result;

use super::extent::{Extent, Location};

/// Some bytes of one append. They stay readable for as long as this is held, though they may move to the disk.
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
                file.read_vec_at(offset + self.range.start as u64, self.len()).map(Bytes::from)
            }
        }
    }

    /// Like [`Self::read`], but it never copies, and is `None` if it would need the disk. The result keeps the whole
    /// append in memory, so the caller must not hold it across a wait.
    pub(crate) fn borrow(&self) -> Option<Bytes> {
        self.whole_in_memory().map(|whole| whole.slice(self.range.clone()))
    }

    /// Fills `buffer` from `position` on. It may block on the disk.
    pub(crate) fn read_into(&self, position: usize, buffer: &mut [u8]) -> Result<()> {
        assert!(position + buffer.len() <= self.len(), "a read lies within its region");
        let start = self.range.start + position;
        match self.extent.location()? {
            Location::Memory(whole) => buffer.copy_from_slice(&whole[start..][..buffer.len()]),
            Location::Disk { file, offset } => file.read_at(offset + start as u64, buffer)?,
        }
        Ok(())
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
