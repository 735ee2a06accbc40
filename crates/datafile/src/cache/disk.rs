//! The cache's disk tier: one file for each entry, named by its key and size, and ending in a checksum.
//!
//! Nothing is synced and there is no index on disk. After a restart the folder's listing is the index, and
//! an entry that a crash left torn fails its checksum when it is read.
//!
//! One thread does all the writing, so no query waits for it. What does not fit in its queue is not cached.
//! Summaries cost a whole scan to make, so they go first, have room of their own, and can be read while they wait.
//! That thread also watches the disk's free space, and evicts entries when spill files, exchange data or
//! other programs need the room.

use std::collections::hash_map::{Entry, HashMap};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossdock_protocol::{Deletion, FileTag};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::ranking::Ranking;
use super::{Key, ScanKind};

const CHECKSUM_BYTES: usize = 8;
const MAX_QUEUED_WRITES: usize = 1024;
/// One part in this many of the queue's bytes is kept for summaries.
const SUMMARY_SHARE: usize = 4;
const SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The cache leaves a tenth of the disk free, within these bounds. The least is more than a fast disk can
/// take between two checks.
const KEPT_FREE_BYTES: (u64, u64) = (256 << 20, 8 << 30);

pub(super) struct Disk {
    folder: PathBuf,
    ranking: Mutex<Ranking>,
    /// Held while an entry has been admitted, and the ranking does not yet have it as cached.
    writing: Mutex<()>,
    /// The same as the ranking's, for callers who must not wait for its lock.
    bytes: AtomicU64,
    opened: Instant,
    writes: SyncSender<(Key, Bytes)>,
    unwritten_summaries: Mutex<HashMap<Key, Bytes>>,
    /// Of both `writes` and `unwritten_summaries`.
    queued_bytes: AtomicUsize,
    max_queued_bytes: usize,
    failures: AtomicU64,
}

impl Disk {
    /// Half of `memory_bytes` is for the index, and half for the queue of writes.
    pub fn open(folder: PathBuf, limit_bytes: Option<u64>, memory_bytes: usize) -> io::Result<Arc<Self>> {
        fs::create_dir_all(&folder)?;
        let entries = list(&folder)?;
        let held_bytes: u64 = entries.iter().map(|&(_, bytes)| u64::from(bytes)).sum();
        let limit_bytes = limit_bytes.unwrap_or((Space::of(&folder)?.free_bytes + held_bytes) / 2);
        let (writes, queue) = sync_channel(MAX_QUEUED_WRITES);
        let disk = Arc::new(Self {
            folder,
            ranking: Mutex::new(Ranking::new(limit_bytes, memory_bytes / 2)),
            writing: Mutex::default(),
            bytes: AtomicU64::new(0),
            opened: Instant::now(),
            writes,
            unwritten_summaries: Mutex::default(),
            queued_bytes: AtomicUsize::new(0),
            max_queued_bytes: memory_bytes / 2,
            failures: AtomicU64::new(0),
        });
        for (key, bytes) in entries {
            disk.adopt(key, bytes);
        }
        let weak = Arc::downgrade(&disk);
        std::thread::Builder::new().name("cache".into()).spawn(move || Self::run_writer(&weak, &queue))?;
        Ok(disk)
    }

    /// Takes over an entry from an earlier process, unless the limit has been lowered since.
    fn adopt(&self, key: Key, bytes: u32) {
        let mut ranking = self.ranking.lock();
        ranking.record_read(key, ScanKind::Filtered, Duration::ZERO);
        if ranking.price_of(key, bytes, u64::MAX, Duration::ZERO).is_some() {
            ranking.mark_cached(key, bytes, Duration::ZERO);
            self.bytes.store(ranking.bytes(), Relaxed);
        } else {
            self.delete_file(key, bytes);
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// Returns whether the entry is here.
    pub fn record_read(&self, key: Key, kind: ScanKind) -> bool {
        let is_unwritten = self.unwritten_summaries.lock().contains_key(&key);
        let mut ranking = self.ranking.lock();
        ranking.record_read(key, kind, self.opened.elapsed());
        is_unwritten || ranking.bytes_of(key).is_some()
    }

    pub fn read(&self, key: Key) -> Option<Bytes> {
        if let Some(summary) = self.unwritten_summaries.lock().get(&key) {
            return Some(summary.clone());
        }
        let bytes = self.ranking.lock().bytes_of(key)?;
        match self.read_file(key, bytes) {
            Ok(contents) => Some(contents),
            Err(error) => {
                // An entry that was evicted a moment ago is no failure.
                if self.remove(key) {
                    self.report(&error);
                }
                None
            }
        }
    }

    fn read_file(&self, key: Key, bytes: u32) -> io::Result<Bytes> {
        let length = bytes as usize + CHECKSUM_BYTES;
        let mut contents = Vec::with_capacity(length);
        File::open(self.path_of(key, bytes))?.take(length as u64).read_to_end(&mut contents)?;
        if contents.len() != length
            || contents[bytes as usize..] != checksum(key, &contents[..bytes as usize])
        {
            return Err(io::Error::other("an entry does not match its checksum"));
        }
        contents.truncate(bytes as usize);
        Ok(contents.into())
    }

    /// Queues the entry for writing, if it is worth its room and the writer is keeping up.
    pub fn offer(&self, key: Key, contents: &Bytes) {
        if !self.would_keep(key, contents.len()) {
            return;
        }
        let queued_bytes = self.queued_bytes.fetch_add(contents.len(), Relaxed);
        let has_room = queued_bytes < self.max_queued_bytes - self.max_queued_bytes / SUMMARY_SHARE;
        let sent = has_room.then(|| self.writes.try_send((key, contents.clone())));
        if !matches!(sent, Some(Ok(()))) {
            self.queued_bytes.fetch_sub(contents.len(), Relaxed);
        }
    }

    pub fn offer_summary(&self, key: Key, contents: &Bytes) {
        if !self.would_keep(key, contents.len()) {
            return;
        }
        let mut summaries = self.unwritten_summaries.lock();
        // Blocks do not count here, since the last one to be queued may overshoot by all of the summaries' room.
        let has_room = summaries.values().map(Bytes::len).sum::<usize>() < self.max_queued_bytes;
        if has_room && let Entry::Vacant(place) = summaries.entry(key) {
            self.queued_bytes.fetch_add(contents.len(), Relaxed);
            place.insert(contents.clone());
        }
    }

    /// Returns whether the entry was here.
    pub fn remove(&self, key: Key) -> bool {
        let mut ranking = self.ranking.lock();
        let Some(bytes) = ranking.evict(key) else { return false };
        self.bytes.store(ranking.bytes(), Relaxed);
        drop(ranking);
        self.delete_file(key, bytes);
        true
    }

    pub fn forget_files(&self, files: &Deletion) {
        let _no_write = self.writing.lock();
        let mut ranking = self.ranking.lock();
        let forgotten = ranking.forget_files(files);
        self.bytes.store(ranking.bytes(), Relaxed);
        drop(ranking);
        forgotten.into_iter().for_each(|(key, bytes)| self.delete_file(key, bytes));
    }

    /// Returns once the cache has been dropped.
    fn run_writer(disk: &Weak<Self>, queue: &Receiver<(Key, Bytes)>) {
        loop {
            let write = queue.recv_timeout(SPACE_CHECK_INTERVAL);
            let Some(disk) = disk.upgrade() else { return };
            disk.write_summaries();
            let spare_bytes = disk.give_way();
            match write {
                Ok((key, contents)) => {
                    disk.write(key, &contents, spare_bytes);
                    disk.queued_bytes.fetch_sub(contents.len(), Relaxed);
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn write_summaries(&self) {
        let summaries = self.unwritten_summaries.lock().clone();
        for (key, contents) in summaries {
            self.write(key, &contents, self.give_way());
            self.unwritten_summaries.lock().remove(&key);
            self.queued_bytes.fetch_sub(contents.len(), Relaxed);
        }
    }

    /// Evicts entries until enough of the disk is free. Returns how much more than that is free.
    fn give_way(&self) -> u64 {
        // If somebody has deleted the folder, the next write makes it again.
        let Ok(space) = Space::of(&self.folder) else { return u64::MAX };
        let kept_free_bytes = (space.total_bytes / 10).clamp(KEPT_FREE_BYTES.0, KEPT_FREE_BYTES.1);
        self.shrink_to(self.bytes().saturating_sub(kept_free_bytes.saturating_sub(space.free_bytes)));
        space.free_bytes.saturating_sub(kept_free_bytes)
    }

    fn shrink_to(&self, bytes: u64) {
        while self.bytes() > bytes {
            let Some(lowest) = self.ranking.lock().lowest() else { return };
            self.remove(lowest);
        }
    }

    fn write(&self, key: Key, contents: &Bytes, spare_bytes: u64) {
        let _writing = self.writing.lock();
        let bytes = contents.len() as u32;
        // On a crowded disk the cache may not grow, but better entries must still replace worse ones.
        let room_bytes = self.bytes().saturating_add(spare_bytes);
        let Some(victims) = self.ranking.lock().price_of(key, bytes, room_bytes, self.opened.elapsed())
        else {
            return;
        };
        for victim in victims {
            self.remove(victim);
        }
        if let Err(error) = self.write_file(key, contents) {
            self.delete_file(key, bytes);
            return self.report(&error);
        }
        let mut ranking = self.ranking.lock();
        ranking.mark_cached(key, bytes, self.opened.elapsed());
        self.bytes.store(ranking.bytes(), Relaxed);
    }

    fn write_file(&self, key: Key, contents: &[u8]) -> io::Result<()> {
        let path = self.path_of(key, contents.len() as u32);
        let mut file = File::create(&path).or_else(|_| {
            fs::create_dir_all(&self.folder)?;
            File::create(&path)
        })?;
        file.write_all(contents)?;
        file.write_all(&checksum(key, contents))
    }

    pub fn would_keep(&self, key: Key, bytes: usize) -> bool {
        let Ok(bytes) = u32::try_from(bytes) else { return false };
        self.ranking.lock().price_of(key, bytes, u64::MAX, self.opened.elapsed()).is_some()
    }

    /// A file that cannot be deleted is found again by the next process.
    fn delete_file(&self, key: Key, bytes: u32) {
        fs::remove_file(self.path_of(key, bytes)).ok();
    }

    fn path_of(&self, key: Key, bytes: u32) -> PathBuf {
        self.folder.join(name_of(key, bytes))
    }

    /// A dying disk fails at every turn, so the warnings grow rarer.
    fn report(&self, error: &io::Error) {
        let failures = self.failures.fetch_add(1, Relaxed) + 1;
        if failures.is_power_of_two() {
            tracing::warn!(%error, failures, "the cache's disk failed, so the store is read instead");
        }
    }
}

struct Space {
    free_bytes: u64,
    total_bytes: u64,
}

impl Space {
    fn of(folder: &Path) -> io::Result<Self> {
        let disk = rustix::fs::statvfs(folder)?;
        Ok(Self { free_bytes: disk.f_bavail * disk.f_frsize, total_bytes: disk.f_blocks * disk.f_frsize })
    }
}

/// Files of other names are not ours, and are left alone. An earlier version's entries have no tag, so nothing could
/// erase them later, and they are deleted now.
fn list(folder: &Path) -> io::Result<Vec<(Key, u32)>> {
    let mut entries = Vec::new();
    for file in fs::read_dir(folder)? {
        let file = file?;
        match file.file_name().to_str().and_then(parse_name) {
            Some((Key(_, FileTag(0)), _)) => _ = fs::remove_file(file.path()),
            entry => entries.extend(entry),
        }
    }
    Ok(entries)
}

fn name_of(Key(hash, FileTag(tag)): Key, bytes: u32) -> String {
    format!("{:032x}{tag:016x}-{bytes}", u128::from_le_bytes(hash))
}

fn parse_name(name: &str) -> Option<(Key, u32)> {
    let (key, bytes) = name.split_once('-')?;
    let (hash, tag) = key.split_at_checked(32)?;
    let tag = if tag.is_empty() { 0 } else { u64::from_str_radix(tag, 16).ok()? };
    Some((Key(u128::from_str_radix(hash, 16).ok()?.to_le_bytes(), FileTag(tag)), bytes.parse().ok()?))
}

/// The key is part of it, so that one entry's contents under another's name do not pass.
fn checksum(key: Key, contents: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(contents, u128::from_le_bytes(key.0) as u64).to_le_bytes()
}
