//! The table cache: bytes of table files, exactly as they are stored, in memory and on the local disk.
//!
//! - `lru` is the memory tier. It is small, and takes only what short queries read and small files.
//! - `disk` is the large tier, and outlasts the process. The kernel keeps its busiest files in whatever
//!   memory the machine has to spare.
//! - `columns` lies above both, and holds decoded columns in the memory that tasks leave.
//! - `ranking` decides what those two admit and evict, so that a large scan cannot flush them.
//!
//! Entries are named by a file's identity, so none can be out of date. No answer needs the cache:
//! whatever goes wrong with an entry, the caller sees a miss.

mod columns;
mod disk;
mod lru;
mod ranking;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use crossdock_plan::TableColumn;
use crossdock_protocol::{Deletion, FileId, FileTag};

pub use self::columns::ColumnCache;
pub(crate) use self::columns::Lookup;
use self::disk::Disk;
pub use self::lru::Cache;
use crate::Footer;
use crate::deleted_keys::DeletedKeys;
use crate::fetch::{Downloads, tail_of};

/// Change this when an entry's meaning changes. Entries on disk from before are then never found.
const FORMAT_VERSION: u8 = 1;

/// A file this small stays in memory whoever reads it, since every task of a join may read all of it.
const SMALL_FILE_BYTES: u64 = 16 << 20;

/// One for each process. Clones share everything.
#[derive(Clone)]
pub struct TableCache {
    pub(crate) footers: Arc<Cache<FileId, Arc<Footer>>>,
    /// By the digest of their list.
    pub(crate) deleted_keys: Arc<Cache<u128, ListedKeys>>,
    /// The tails from which planning has read footers. It stays empty on a worker.
    pub(crate) planning_tails: Arc<Cache<FileId, Bytes>>,
    pub(crate) downloads: Arc<Downloads>,
    memory: Arc<Cache<Key, Bytes>>,
    memory_bytes: usize,
    disk: Option<Arc<Disk>>,
}

type ListedKeys = (Arc<crossdock_plan::EqualityFiles>, Arc<DeletedKeys>);

/// The name of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Key([u8; 16], FileTag);

/// The kind of scan that reads an entry, which tells how likely the entry is to be read again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ScanKind {
    Short,
    /// A heavy query's scan that has a filter.
    Filtered,
    /// A heavy query's pass over a whole table.
    Full,
}

pub(crate) enum Found {
    InMemory(Bytes),
    /// It may be gone, or prove damaged, by the time that it is read.
    OnDisk,
}

impl TableCache {
    /// Takes at most `memory_bytes`, with the disk tier's index and its queue of writes.
    pub fn in_memory(memory_bytes: usize) -> Self {
        Self {
            footers: Arc::new(Cache::new(memory_bytes / 4, |footer| footer.memory_bytes())),
            planning_tails: Arc::new(Cache::new(memory_bytes / 16, Bytes::len)),
            downloads: Arc::default(),
            deleted_keys: Arc::new(Cache::new(memory_bytes / 8, |(list, keys)| {
                keys.memory_bytes()
                    + list.files.iter().map(|file| size_of::<FileId>() + file.url.len()).sum::<usize>()
            })),
            memory: Arc::new(Cache::new(memory_bytes / 8 * 3, Bytes::len)),
            memory_bytes,
            disk: None,
        }
    }

    /// Adds a disk tier, with whatever an earlier process left in `folder`. The default limit is half
    /// of the free disk. If the folder cannot be used, there is only a warning.
    pub fn with_disk(self, folder: PathBuf, limit_bytes: Option<u64>) -> Self {
        let opened = Disk::open(folder.clone(), limit_bytes, self.memory_bytes / 4);
        if let Err(error) = &opened {
            tracing::warn!(folder = %folder.display(), %error, "table data will not be cached on disk");
        }
        Self { disk: opened.ok(), ..self }
    }

    /// What the disk tier holds.
    pub fn disk_bytes(&self) -> u64 {
        self.disk.as_ref().map_or(0, |disk| disk.bytes())
    }

    /// Takes what another node's [`crate::Reader::kept_tail`] returned.
    pub fn add_tail(&self, file: &FileId, tail: Bytes) {
        let range = tail_of(file);
        if range.end - range.start == tail.len() as u64 {
            self.memory.insert(Key::of_block(file, &range), tail);
        }
    }

    /// Counts as one read of the entry, whether or not it is there.
    pub(crate) fn find(&self, key: Key, kind: ScanKind) -> Option<Found> {
        let is_on_disk = self.disk.as_ref().is_some_and(|disk| disk.record_read(key, kind));
        let Some(bytes) = self.memory.get(&key) else { return is_on_disk.then_some(Found::OnDisk) };
        if let Some(disk) = self.disk.as_ref().filter(|_| !is_on_disk) {
            disk.offer(key, &bytes);
        }
        Some(Found::InMemory(bytes))
    }

    /// Blocks on the disk.
    pub(crate) fn read_from_disk(&self, key: Key) -> Option<Bytes> {
        self.disk.as_ref()?.read(key)
    }

    /// Each tier takes the entry or not, as it sees fit. This never waits for the disk.
    pub(crate) fn offer(&self, key: Key, bytes: &Bytes, file: &FileId, kind: ScanKind) {
        self.offer_to_memory(key, bytes, file, kind);
        if let Some(disk) = &self.disk {
            disk.offer(key, bytes);
        }
    }

    /// Unlike a block, a summary that is taken can be found at once, however slow the disk is.
    pub(crate) fn offer_summary(&self, key: Key, bytes: &Bytes, file: &FileId, kind: ScanKind) {
        self.offer_to_memory(key, bytes, file, kind);
        if let Some(disk) = &self.disk {
            disk.offer_summary(key, bytes);
        }
    }

    fn offer_to_memory(&self, key: Key, bytes: &Bytes, file: &FileId, kind: ScanKind) {
        if self.suits_memory(bytes.len(), file, kind) {
            // The caller's bytes may be a slice, which would keep a larger buffer alive uncounted.
            self.memory.insert(key, Bytes::copy_from_slice(bytes));
        }
    }

    /// Whether [`Self::offer`] is likely to keep an entry of that size.
    pub(crate) fn would_keep(&self, key: Key, bytes: usize, file: &FileId, kind: ScanKind) -> bool {
        self.suits_memory(bytes, file, kind)
            || self.disk.as_ref().is_some_and(|disk| disk.would_keep(key, bytes))
    }

    fn suits_memory(&self, bytes: usize, file: &FileId, kind: ScanKind) -> bool {
        (kind == ScanKind::Short || file.bytes <= SMALL_FILE_BYTES) && bytes <= self.memory_bytes / 4
    }

    /// Drops all that is kept of files which have been deleted. It blocks on the disk.
    pub fn forget_files(&self, files: &Deletion) {
        self.footers.remove_where(|file| files.includes(FileTag::of(&file.url)));
        self.planning_tails.remove_where(|file| files.includes(FileTag::of(&file.url)));
        self.memory.remove_where(|key| key.is_of(files));
        if let Some(disk) = &self.disk {
            disk.forget_files(files);
        }
    }

    pub(crate) fn forget(&self, key: Key) {
        self.memory.remove(&key);
        if let Some(disk) = &self.disk {
            disk.remove(key);
        }
    }
}

impl Key {
    fn is_of(&self, files: &Deletion) -> bool {
        files.includes(self.1)
    }

    /// The bytes of a file in `range`.
    pub fn of_block(file: &FileId, range: &Range<u64>) -> Self {
        Self::of(file, range, "")
    }

    /// A Bloom filter of the column chunk in `range`, read as the type that `data_type` names.
    pub fn of_summary(file: &FileId, range: &Range<u64>, data_type: &str) -> Self {
        Self::of(file, range, data_type)
    }

    /// A column of one row group, as a scan gives it. All that can change its decoding is in `column`.
    pub fn of_column(file: &FileId, group: usize, column: &TableColumn) -> Option<Self> {
        postcard::to_stdvec(&(file, group, column)).ok().map(|name| Self::hash_of(file, &name))
    }

    fn of(file: &FileId, range: &Range<u64>, variant: &str) -> Self {
        let name = postcard::to_stdvec(&(FORMAT_VERSION, file, range, variant));
        Self::hash_of(file, &name.expect("strings and numbers can always be encoded"))
    }

    /// Users choose the names of files, so the hash must be one for which nobody can make a collision.
    fn hash_of(file: &FileId, name: &[u8]) -> Self {
        Self(
            *digest(&SHA256, name).as_ref().first_chunk().expect("SHA-256 gives 32 bytes"),
            FileTag::of(&file.url),
        )
    }
}
