//! Decides whether a folder may hold a store. It may hold other people's files too, and those are never touched.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::{Duration, SystemTime};

use crossdock_storage::wire::new_incarnation;
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

use super::{Failure, Outcome, ignore_missing, sync_folder};

pub const SUBFOLDERS: [&str; 3] = ["objects", "incoming", "uploads"];
const IDENTITY_FILE: &str = "identity";
const DAMAGED_IDENTITY: &str =
    "its identity file is damaged. Write any number into that file, and restart the coordinator";

/// Returns the store's identity, which is chosen now if the folder has never held a store.
pub fn claim(folder: &Path) -> Outcome<u64> {
    let identity = match ignore_missing(fs::read_to_string(folder.join(IDENTITY_FILE)))? {
        Some(text) => text.trim().parse().map_err(|_| Failure::Invalid(DAMAGED_IDENTITY))?,
        None => found(folder)?,
    };
    crossdock_resources::mark_folder(folder)?;
    SUBFOLDERS.into_iter().try_for_each(|name| fs::create_dir_all(folder.join(name)))?;
    sync_folder(folder)?;
    check_times_are_exact(&File::open(folder.join(IDENTITY_FILE))?)?;
    Ok(identity)
}

pub fn incarnation(folder: &Path) -> Outcome<u64> {
    let file = xxh3_64(crossdock_resources::file_identity(&folder.join(IDENTITY_FILE))?.as_bytes());
    let path = xxh3_64(folder.as_os_str().as_encoded_bytes());
    Ok(new_incarnation(path as u16, file as u16, xxh3_64(uuid::Uuid::new_v4().as_bytes()) as u32))
}

fn found(folder: &Path) -> Outcome<u64> {
    let is_in_use = |name: &str| {
        let path = folder.join(name);
        fs::read_dir(&path).map_or_else(|_| path.exists(), |mut entries| entries.next().is_some())
    };
    if SUBFOLDERS.into_iter().chain(["ballast"]).any(is_in_use) {
        return Err(Failure::Invalid(
            "it has never held a store, and has files of its own under a name that a store needs: \
             objects, incoming, uploads or ballast. If it is a store's folder that has lost the file named identity, \
             write any number into that file, and restart the coordinator",
        ));
    }
    let identity = xxh3_64(uuid::Uuid::new_v4().as_bytes());
    let mut file = NamedTempFile::new_in(folder)?;
    writeln!(file, "{identity}")?;
    file.as_file().sync_all()?;
    file.persist(folder.join(IDENTITY_FILE)).map_err(|failed| failed.error)?;
    folder.ancestors().take(2).try_for_each(sync_folder)?;
    Ok(identity)
}

/// An object's tag is its file's time and inode, and inodes are used again. With coarser times than the
/// microsecond that separates two writes, a later version could get the tag of an earlier one.
fn check_times_are_exact(file: &File) -> Outcome<()> {
    let seconds =
        crossdock_storage::clock::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds) + Duration::from_micros(1);
    file.set_modified(time)?;
    if file.metadata()?.modified()? != time {
        return Err(Failure::Invalid("its file system does not keep files' times to the microsecond"));
    }
    Ok(())
}

/// Removes the files that an earlier process was still writing, which [`NamedTempFile`] named.
pub fn remove_drafts(incoming: &Path) -> Outcome<()> {
    for entry in fs::read_dir(incoming)? {
        let entry = entry?;
        let name = entry.file_name();
        let random_part = name.to_str().and_then(|name| name.strip_prefix(".tmp"));
        if random_part.is_some_and(|part| part.len() == 6) && entry.file_type()?.is_file() {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
