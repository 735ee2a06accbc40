//! Multipart uploads. They outlast a restart of the store, but not their writer.
//!
//! Parts are not synced. Instead a part's tag is a hash of its bytes, which is checked when the
//! parts are joined, so one that a power cut damaged cannot get into an object.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use uuid::Uuid;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::{Condition, Disk, Draft, Failure, Key, Outcome, Stamp, ignore_missing};

/// An upload that gets no part while the store runs for this long may be taken to be abandoned.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(40);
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
        fs::create_dir(self.upload_folder(key, &id)?)?;
        Ok(id)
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
            handle.set_modified(SystemTime::now())?;
            let mut part = ignore_missing(File::open(path_of(number)))?.ok_or(Failure::BadPart)?;
            let mut hash = Xxh3Default::new();
            while let length @ 1.. = part.read(&mut buffer)? {
                hash.update(&buffer[..length]);
                draft.file.write_all(&buffer[..length])?;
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

    /// `elapsed` is for how long the store has run since the last call, and `was_reached` whether any request came.
    /// The time of day is not used: it may jump, and it runs on while the store is down or paused.
    pub fn expire_uploads(&self, elapsed: Duration, was_reached: bool) -> Outcome<()> {
        let mut idle_uploads = self.idle_uploads.lock();
        let mut earlier = std::mem::take(&mut *idle_uploads);
        for entry in fs::read_dir(&self.uploads)? {
            let folder = entry?.path();
            let touched = ignore_missing(fs::metadata(&folder).and_then(|folder| folder.modified()))?;
            let Some(touched) = touched.filter(|_| is_upload_folder(&folder)) else { continue };
            let mut upload = match earlier.remove(&folder) {
                Some(upload) if upload.touched == touched => {
                    IdleUpload { idle: upload.idle + elapsed, ..upload }
                }
                _ => IdleUpload { touched, idle: Duration::ZERO, limit: None },
            };
            if was_reached && upload.idle >= TOUCH_OVERDUE {
                upload.limit.get_or_insert(UPLOAD_PATIENCE.max(upload.idle + TOUCH_OVERDUE));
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
        Ok(self.uploads.join(format!("{}-{:016x}", id.simple(), xxh3_64(key.as_str().as_bytes()))))
    }
}

/// Whether the name is one that [`Disk::upload_folder`] makes.
fn is_upload_folder(path: &Path) -> bool {
    let parts = path.file_name().and_then(|name| name.to_str()?.split_once('-'));
    parts.is_some_and(|(id, key_hash)| Uuid::try_parse(id).is_ok() && key_hash.len() == 16)
}

fn part_tag(hash: &Xxh3Default) -> String {
    format!("{:016x}-1", hash.digest())
}
