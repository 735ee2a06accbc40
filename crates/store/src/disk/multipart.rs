//! Multipart uploads. They outlast a restart of the store, but not their writer.
//!
//! Parts are not synced. Instead a part's tag is a hash of its bytes, which is checked when the
//! parts are joined, so one that a power cut damaged cannot get into an object.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use crossdock_storage::TABLES_FOLDER;
use uuid::Uuid;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::{Condition, Disk, Draft, Failure, Key, Outcome, Stamp, ignore_missing};

/// An upload that gets no part while the store runs for this long may be taken to be abandoned.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(40);
/// The same for a table's file. Its writer waits for the store for longer than that, and cannot always begin again.
/// If the writer dies, the coordinator aborts the upload long before.
const TABLE_UPLOAD_PATIENCE: Duration = Duration::from_mins(15);
/// In an upload's folder, beside the parts.
const KEY_FILE: &str = "key";
/// A writer that can reach the store touches its upload more often than this.
const TOUCH_OVERDUE: Duration = Duration::from_secs(15);
const COPY_BYTES: usize = 256 << 10;

/// An upload that has not been touched since the last look.
pub(super) struct IdleUpload {
    touched: SystemTime,
    idle: Duration,
    /// At what value of `idle` it goes. Until others have reached the store while a touch was overdue there is none,
    /// since it may be the store that is cut off.
    limit: Option<Duration>,
}

impl Disk {
    pub fn begin_upload(&self, key: &Key) -> Outcome<String> {
        let id = Uuid::new_v4().simple().to_string();
        let folder = self.upload_folder(key, &id)?;
        fs::create_dir(&folder)?;
        if let Err(error) = fs::write(folder.join(KEY_FILE), key.as_str()) {
            drop(fs::remove_dir_all(folder));
            return Err(error.into());
        }
        Ok(id)
    }

    /// The key and the id of each unfinished upload whose key begins with `prefix`.
    pub fn list_uploads(&self, prefix: &str) -> Outcome<Vec<(String, String)>> {
        let mut uploads = Vec::new();
        for entry in fs::read_dir(&self.uploads)? {
            let folder = entry?.path();
            if let Some((key, id)) = key_of_upload(&folder).zip(id_of_upload(&folder))
                && key.starts_with(prefix)
            {
                uploads.push((key, id.to_owned()));
            }
        }
        Ok(uploads)
    }

    /// Takes `draft` as a part. Its bytes went through `hash`, from which comes the tag returned.
    pub fn keep_part(&self, draft: Draft, id: &str, number: i32, hash: &Xxh3Default) -> Outcome<String> {
        let path = self.upload_folder(&draft.key, id)?.join(number.to_string());
        let kept = draft.file.persist(path).map_err(|failed| failed.error);
        ignore_missing(kept)?.ok_or(Failure::NoSuchUpload)?;
        Ok(part_tag(hash))
    }

    /// `parts` are numbers and tags, in order.
    pub fn complete_upload(
        &self,
        key: Key,
        id: &str,
        parts: &[(i32, String)],
        condition: &Condition,
    ) -> Outcome<Stamp> {
        let folder = self.upload_folder(&key, id)?;
        let handle = ignore_missing(File::open(&folder))?.ok_or(Failure::NoSuchUpload)?;
        let path_of = |number: &i32| folder.join(number.to_string());
        let size_of = |number| {
            ignore_missing(fs::metadata(path_of(number)))?.map(|part| part.len()).ok_or(Failure::BadPart)
        };
        let bytes = parts.iter().map(|(number, _)| size_of(number)).sum::<Outcome<u64>>()?;
        let (mut draft, mut buffer) = (self.draft(key, bytes)?, vec![0; COPY_BYTES]);
        for (number, tag) in parts {
            handle.set_modified(crossdock_storage::clock::now())?;
            let mut part = ignore_missing(File::open(path_of(number)))?.ok_or(Failure::BadPart)?;
            let mut hash = Xxh3Default::new();
            while let length @ 1.. = part.read(&mut buffer)? {
                hash.update(&buffer[..length]);
                draft = draft.append(&buffer[..length])?;
            }
            if part_tag(&hash) != *tag {
                return Err(Failure::BadPart);
            }
        }
        let stamp = self.publish(draft, condition)?;
        // The object is published whatever happens here, and what is left will expire.
        drop(fs::remove_dir_all(folder));
        Ok(stamp)
    }

    pub fn abort_upload(&self, key: &Key, id: &str) -> Outcome<()> {
        ignore_missing(fs::remove_dir_all(self.upload_folder(key, id)?))?.ok_or(Failure::NoSuchUpload)
    }

    /// `elapsed` is for how long the store has run since the last call, and `was_reached` whether any node's request came.
    /// The time of day is not used: it may jump, and it runs on while the store is down or paused.
    pub fn expire_uploads(&self, elapsed: Duration, was_reached: bool) -> Outcome<()> {
        let mut idle_uploads = self.idle_uploads.lock();
        let mut earlier = std::mem::take(&mut *idle_uploads);
        for entry in fs::read_dir(&self.uploads)? {
            let folder = entry?.path();
            let touched = ignore_missing(fs::metadata(&folder).and_then(|folder| folder.modified()))?;
            let Some(touched) = touched.filter(|_| id_of_upload(&folder).is_some()) else { continue };
            let mut upload = match earlier.remove(&folder) {
                Some(upload) if upload.touched == touched => {
                    IdleUpload { idle: upload.idle + elapsed, ..upload }
                }
                _ => IdleUpload { touched, idle: Duration::ZERO, limit: None },
            };
            if was_reached && upload.idle >= TOUCH_OVERDUE {
                let is_of_a_table =
                    key_of_upload(&folder).is_some_and(|key| key.split('/').next() == Some(TABLES_FOLDER));
                let patience = if is_of_a_table { TABLE_UPLOAD_PATIENCE } else { UPLOAD_PATIENCE };
                upload.limit.get_or_insert(patience.max(upload.idle + TOUCH_OVERDUE));
            }
            if upload.limit.is_some_and(|limit| upload.idle >= limit) {
                ignore_missing(fs::remove_dir_all(folder))?;
            } else {
                idle_uploads.insert(folder, upload);
            }
        }
        Ok(())
    }

    /// The key is part of the name, so an upload cannot be completed under another.
    fn upload_folder(&self, key: &Key, id: &str) -> Outcome<PathBuf> {
        let id = Uuid::try_parse(id).map_err(|_| Failure::NoSuchUpload)?;
        Ok(self.uploads.join(format!("{}-{}", id.simple(), key_hash(key.as_str()))))
    }
}

/// `None` unless the name is one that [`Disk::upload_folder`] makes.
fn id_of_upload(folder: &Path) -> Option<&str> {
    let (id, key_hash) = folder.file_name()?.to_str()?.split_once('-')?;
    (Uuid::try_parse(id).is_ok() && key_hash.len() == 16).then_some(id)
}

/// `None` if an earlier version began it, or a power cut has lost the file. The upload then expires by itself.
fn key_of_upload(folder: &Path) -> Option<String> {
    let key = fs::read_to_string(folder.join(KEY_FILE)).ok()?;
    folder.to_str()?.ends_with(&key_hash(&key)).then_some(key)
}

fn key_hash(key: &str) -> String {
    format!("{:016x}", xxh3_64(key.as_bytes()))
}

fn part_tag(hash: &Xxh3Default) -> String {
    format!("{:016x}-1", hash.digest())
}
