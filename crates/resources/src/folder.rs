//! Marks a folder as belonging to a node or to a local cluster.

use std::fs::{self, File};
use std::io;
use std::path::Path;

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
