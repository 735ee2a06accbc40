//! Where in a file the cache's blocks lie, and when they are checked against the file's checksums.
//!
//! Most blocks are checked once, as they come from the store. The file's tail cannot be, since it holds the
//! checksums themselves. It is cached as it came, and whatever is taken from it is checked each time.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, FileId, Result};
use crossdock_storage::Storage;

use crate::Footer;
use crate::checksums::BlockChecksums;

/// Most footers fit in this, often with their page indexes.
const TAIL_BYTES: u64 = 64 << 10;
/// A file up to this size is read whole, in one request.
const TINY_FILE_BYTES: u64 = 128 << 10;

/// A file that blocks are read from.
#[derive(Clone)]
pub(crate) enum Origin {
    /// Only the footer's own bytes are read this way, and `EncodedFooter` checks those.
    Unopened(FileId),
    Opened(Arc<Footer>),
}

/// The part of a file that is read first.
pub(crate) fn tail_of(file: &FileId) -> Range<u64> {
    let tail_bytes = TAIL_BYTES + BlockChecksums::overhead_bytes(file.bytes);
    let start = if file.bytes <= TINY_FILE_BYTES { 0 } else { file.bytes.saturating_sub(tail_bytes) };
    start..file.bytes
}

/// Reads a `range` that reaches the end of the file. Of two copies, it takes one in which that range is whole. If there
/// is none, the damage may still lie where no reader looks, so each part is checked again when it is used.
pub(crate) async fn read_tail(storage: &Storage, file: &FileId, range: Range<u64>) -> Result<Bytes> {
    if storage.store_count() > 1 {
        let check = |tail: Bytes| BlockChecksums::verify_tail(&tail, file.bytes).map(|()| tail);
        match storage.read_file_checked(file, range.clone(), &check).await {
            Err(error) if error.kind == ErrorKind::Corrupt => {}
            outcome => return outcome,
        }
    }
    storage.read_file(file, range).await
}

impl Origin {
    pub fn file(&self) -> &FileId {
        match self {
            Self::Unopened(file) => file,
            Self::Opened(footer) => &footer.file,
        }
    }

    /// The block that holds `range`: the tail if it lies there, and otherwise just that range.
    pub fn block_of(&self, range: &Range<u64>) -> Range<u64> {
        let tail = tail_of(self.file());
        let is_in_tail = self.widen(range).is_ok_and(|widened| widened.start >= tail.start);
        if is_in_tail { tail } else { range.clone() }
    }

    pub async fn read(&self, storage: &Storage, range: Range<u64>) -> Result<Bytes> {
        match self {
            Self::Opened(footer) if range != tail_of(&footer.file) => footer.read_range(storage, range).await,
            _ => read_tail(storage, self.file(), range).await,
        }
    }

    /// Cuts `range` out of the bytes of its block.
    pub fn cut(&self, range: &Range<u64>, block: Bytes) -> Result<Bytes> {
        let tail = tail_of(self.file());
        if self.block_of(range) != tail {
            return Ok(block);
        }
        let widened = self.widen(range)?;
        let bytes = block.slice((widened.start - tail.start) as usize..(widened.end - tail.start) as usize);
        match self.checksums() {
            Some(checksums) => checksums.verify(range, bytes),
            None => Ok(bytes),
        }
    }

    fn widen(&self, range: &Range<u64>) -> Result<Range<u64>> {
        self.checksums().map_or(Ok(range.clone()), |checksums| checksums.widen(range))
    }

    fn checksums(&self) -> Option<&BlockChecksums> {
        match self {
            Self::Unopened(_) => None,
            Self::Opened(footer) => footer.checksums.as_ref(),
        }
    }
}
