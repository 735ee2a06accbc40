//! Reads objects. No byte of a table file leaves here unless it has passed the file's [checksums](super::checksums).

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use crossdock_storage::endings::{ends_of, ends_properly};
use crossdock_storage::{Fingerprint, TABLES_FOLDER, may_be_reused};
use rustix::io::Errno;

use super::checksums::{Builder, Checksums};
use super::{Disk, Failure, Key, Outcome, Stamp, ignore_missing};

/// Small enough to stay in cache from the read to the send.
const PIECE_BYTES: u64 = 256 << 10;
const FILES_AT_ONCE: usize = 1000;

/// One version of an object, whatever happens to its key.
pub struct OpenObject {
    key: Key,
    file: File,
    checksums: Option<Checksums>,
    pub stamp: Stamp,
}

impl Disk {
    pub fn read(&self, key: Key) -> Outcome<OpenObject> {
        let explain = |error| failure_to_read(&key, error);
        let file = ignore_missing(File::open(self.path_of(&key))).map_err(explain)?;
        let file = file.ok_or(Failure::NoSuchKey)?;
        let metadata = file.metadata().map_err(explain)?;
        if !metadata.is_file() {
            return Err(Failure::NoSuchKey);
        }
        let checksums = if key.is_of_a_table() { Checksums::of_file(&file).map_err(explain)? } else { None };
        if checksums.as_ref().is_some_and(|checksums| checksums.file_bytes != metadata.len()) {
            return Err(damaged(&key));
        }
        Ok(OpenObject { stamp: self.tagged(&key, Stamp::of(&metadata)), key, file, checksums })
    }

    /// Describes an object as it was written, also if it is damaged, and gives the fingerprint of its checksums.
    ///
    /// Another tool's file that has none gets them now. A reader compares its copies by their fingerprints, and
    /// cannot wait for [`Self::add_missing_checksums`].
    pub fn describe(&self, key: &Key) -> Outcome<(Stamp, Option<Fingerprint>)> {
        let path = self.path_of(key);
        let stamp = self.tagged(key, self.stamp_of(key.as_str())?.ok_or(Failure::NoSuchKey)?);
        // If the attribute cannot be read, a read of the object says so. Its repair needs the tag.
        Ok(match Checksums::at(&path).ok().flatten().or_else(|| self.add_checksums_if_foreign(key)) {
            Some(checksums) => {
                (Stamp { bytes: checksums.file_bytes, ..stamp }, Some(checksums.fingerprint()))
            }
            None => (stamp, None),
        })
    }

    fn add_checksums_if_foreign(&self, key: &Key) -> Option<Checksums> {
        let is_foreign = key.is_of_a_table() && may_be_reused(key.as_str());
        if !is_foreign || !Checksums::are_supported_at(&self.path_of(key)) {
            return None;
        }
        let object = self.read(key.clone()).ok()?;
        if object.checksums.is_some() {
            return object.checksums;
        }
        let checksums = object.late_checksums().ok()??;
        // They serve this reader even if the disk is full or read-only.
        checksums.attach_to(&object.file).ok();
        Some(checksums)
    }

    /// Gives checksums to the table files that have none: those of an earlier version, or of a folder that was copied
    /// without its attributes. Only a file that is seen to be finished gets them.
    pub async fn add_missing_checksums(self: &std::sync::Arc<Self>) -> Outcome<()> {
        let mut after = String::new();
        loop {
            let list =
                move |disk: &Self| disk.list(&format!("{TABLES_FOLDER}/"), &after, true, FILES_AT_ONCE);
            let entries = self.run(list).await?;
            let Some(last) = entries.last() else { return Ok(()) };
            after = last.name().to_owned();
            for entry in entries {
                let name = entry.name().to_owned();
                match self.run(move |disk| disk.read(Key::parse(name)?)?.ensure_checksums()).await {
                    Ok(true) | Err(Failure::NoSuchKey) => {}
                    Ok(false) => return Err(Failure::Invalid("the file system has no extended attributes")),
                    Err(error) => tracing::warn!(%error, key = entry.name(), "cannot check a file"),
                }
            }
        }
    }
}

impl OpenObject {
    /// The file, if its bytes may be sent without being looked at.
    pub fn unchecked_file(&self) -> Option<&File> {
        self.checksums.is_none().then_some(&self.file)
    }

    /// Reads the first bytes of `range`, which lies within the object and is not empty, and takes them off it.
    pub fn read_piece<'a>(&self, range: &mut Range<u64>, buffer: &'a mut Vec<u8>) -> Outcome<&'a [u8]> {
        let block_bytes = self.checksums.as_ref().map_or(1, Checksums::block_bytes);
        let start = range.start - range.start % block_bytes;
        let end =
            range.end.min(range.start + PIECE_BYTES).next_multiple_of(block_bytes).min(self.stamp.bytes);
        let length = (end - start) as usize;
        buffer.resize(length.max(buffer.len()), 0);
        let blocks = &mut buffer[..length];
        self.file.read_exact_at(blocks, start).map_err(|error| failure_to_read(&self.key, error))?;
        if self.checksums.as_ref().is_some_and(|checksums| !checksums.accept(start, blocks)) {
            return Err(damaged(&self.key));
        }
        let piece = &blocks[(range.start - start) as usize..(end.min(range.end) - start) as usize];
        range.start += piece.len() as u64;
        Ok(piece)
    }

    /// Reads all of `range`, and shows each piece to `inspect`.
    pub fn read_through(&self, mut range: Range<u64>, mut inspect: impl FnMut(&[u8])) -> Outcome<()> {
        let mut buffer = Vec::new();
        while !range.is_empty() {
            inspect(self.read_piece(&mut range, &mut buffer)?);
        }
        Ok(())
    }

    /// Records that another store's copy has the fingerprint `hash`, if this one's late checksums have it too.
    pub fn confirm_checksums(self, hash: &str) -> Outcome<()> {
        if let Some(mut checksums) =
            self.checksums.filter(|own| own.is_late && own.fingerprint().hash == hash)
        {
            checksums.is_late = false;
            checksums.attach_to(&self.file)?;
        }
        Ok(())
    }

    /// Returns `false` if the file system has no extended attributes.
    fn ensure_checksums(&self) -> Outcome<bool> {
        if self.checksums.is_some() {
            return Ok(true);
        }
        Ok(self.late_checksums()?.map_or(Ok(true), |checksums| checksums.attach_to(&self.file))?)
    }

    /// Those of the file as it is now. Returns `None` if its format does not show whether it is finished.
    fn late_checksums(&self) -> Outcome<Option<Checksums>> {
        // The rest of an unfinished copy may yet be written into this file, which would keep the attribute.
        let [start, end] = ends_of(self.stamp.bytes).map(|range| {
            let mut bytes = Vec::new();
            self.read_through(range, |piece| bytes.extend(piece)).map(|()| bytes)
        });
        match ends_properly(&start?, &end?) {
            Some(true) => {}
            Some(false) => return Err(Failure::Invalid("the file does not end as its format demands")),
            None => return Ok(None),
        }
        let mut builder = Builder::new(self.stamp.bytes);
        self.read_through(0..self.stamp.bytes, |piece| builder.add(piece))?;
        let mut checksums = builder.finish();
        checksums.is_late = true;
        Ok(Some(checksums))
    }
}

fn damaged(key: &Key) -> Failure {
    tracing::warn!(key = key.as_str(), "a file fails its checksums");
    Failure::Damaged
}

/// Tells a fault of one file, such as a bad block, from one of the whole store.
pub(super) fn is_of_one_file(error: &io::Error) -> bool {
    match Errno::from_io_error(error) {
        Some(Errno::IO | Errno::BADMSG) => true,
        #[cfg(target_os = "linux")]
        Some(Errno::UCLEAN) => true,
        _ => false,
    }
}

/// Spooled data is made again whatever the fault.
fn failure_to_read(key: &Key, error: io::Error) -> Failure {
    if !is_of_one_file(&error) || key.is_spooled() {
        return error.into();
    }
    tracing::warn!(%error, key = key.as_str(), "the disk cannot read a file");
    Failure::Unreadable(error)
}
