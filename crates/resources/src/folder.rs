//! Marks a folder as belonging to a node or to a local cluster.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use crossdock_protocol::FOLDER_MARK;

/// Makes the folder if need be. A folder that has its mark is not written to, so this works on a full disk.
pub fn mark_folder(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let mark = folder.join(FOLDER_MARK);
    if !mark.try_exists()? {
        File::create(mark)?;
    }
    Ok(())
}

pub fn is_marked_folder(folder: &Path) -> bool {
    folder.join(FOLDER_MARK).is_file()
}

/// The file's inode and time of creation. No program that copies a file can keep both.
pub fn file_identity(path: &Path) -> io::Result<String> {
    let file = fs::metadata(path)?;
    let created = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{} {}", file.ino(), created.unwrap_or_default().as_nanos()))
}

/// Writes the mark's own identity into it. A failure is only logged.
pub fn note_folder_is_current(folder: &Path) {
    let mark = folder.join(FOLDER_MARK);
    if let Err(error) = file_identity(&mark).and_then(|identity| fs::write(&mark, identity)) {
        tracing::warn!(%error, path = %mark.display(), "cannot write the folder's mark");
    }
}

/// Whether the folder has been replaced by a copy since [`note_folder_is_current`].
pub fn is_copied_folder(folder: &Path) -> bool {
    let mark = folder.join(FOLDER_MARK);
    let noted = fs::read_to_string(&mark).unwrap_or_default();
    !noted.is_empty() && file_identity(&mark).is_ok_and(|identity| identity != noted)
}
