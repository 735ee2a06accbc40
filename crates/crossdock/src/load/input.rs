//! A file that a load reads more than once, and that must be the same file each time.

use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use crossdock_catalog::hive::{self, Key};
use crossdock_datafile::as_stored;
use crossdock_datafile::text::Conversion;
use crossdock_plan::{Literal, TableColumn};
use datafusion_common::ScalarValue;

pub const STANDARD_INPUT: &str = "-";

/// A file as it was when the load began.
#[derive(Clone)]
pub struct Input {
    pub path: PathBuf,
    pub bytes: u64,
    /// One for each column that the folders of any of the load's files give.
    pub keys: Vec<Key>,
    /// `None` for a pipe, which is read only once.
    version: Option<Version>,
}

/// A file's device, inode, length and time of last change. No program can set that time back.
#[derive(Clone, Copy, PartialEq)]
struct Version(u64, u64, u64, i64, i64);

impl Version {
    fn of(metadata: &Metadata) -> Self {
        Self(metadata.dev(), metadata.ino(), metadata.len(), metadata.ctime(), metadata.ctime_nsec())
    }
}

impl Input {
    pub fn new(path: &Path, metadata: Option<&Metadata>) -> Self {
        let metadata = metadata.filter(|metadata| metadata.is_file());
        Self {
            path: path.to_owned(),
            bytes: metadata.map_or(0, Metadata::len),
            keys: Vec::new(),
            version: metadata.map(Version::of),
        }
    }

    pub fn is_pipe(&self) -> bool {
        self.version.is_none()
    }

    /// Says which file an error is about.
    pub fn blame(&self) -> String {
        format!("cannot load {}", self.path.display())
    }

    /// The value that the file's folders give to `column`, as it is stored. `None` if the column is not theirs to give.
    pub fn folder_value(&self, column: &TableColumn) -> Result<Option<Literal>> {
        let Some(key) = self.keys.iter().find(|key| key.name.eq_ignore_ascii_case(&column.name)) else {
            return Ok(None);
        };
        let value =
            hive::values_of([Some(key)].into_iter(), &column.input_type(), Conversion::into_column(column));
        let folder = || format!("the folder {}={}", key.name, key.value.as_deref().unwrap_or_default());
        let stored = value.and_then(|value| as_stored(&value, column)).with_context(folder)?;
        Ok(Some(Literal(ScalarValue::try_from_array(&stored, 0)?)))
    }

    /// If this succeeds after the last read, every read saw the same contents.
    pub fn check_unchanged(&self) -> Result<()> {
        let Some(version) = self.version else { return Ok(()) };
        // Opening it makes a network file system ask its server.
        let now = File::open(&self.path).and_then(|file| file.metadata());
        if !now.is_ok_and(|metadata| Version::of(&metadata) == version) {
            bail!(
                "{} changed while it was being loaded, so nothing was saved. A new mode, owner or hard link \
                 counts too, since it cannot be told from a write that has restored the file's date",
                self.path.display()
            );
        }
        Ok(())
    }
}
