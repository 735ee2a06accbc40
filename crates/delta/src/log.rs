//! The end of a table's log as one query finds it, and the URLs of the files that it names.
//!
//! The kernel is told that every table lies at [`kernel_root`]. So the odd characters and schemes of real locations never
//! pass through its handling of URLs.

use bytes::Bytes;
use crossdock_datafile::measure::digest_of;
use crossdock_protocol::{ErrorKind, FileId, Result};
use crossdock_storage::{ListedFile, canonical_url, odd_keys, split_url};
use crossdock_table_format::files::Files;
use percent_encoding::percent_decode_str;
use url::Url;

const KERNEL_ROOT: &str = "delta://table/";
pub const FOLDER: &str = "_delta_log";
pub const HINT: &str = "_last_checkpoint";
/// Writers keep 30 days of their log, with two files for each commit.
const MAX_LISTED: usize = 1_000_000;

pub fn kernel_root() -> Url {
    Url::parse(KERNEL_ROOT).expect("it is a URL")
}

pub struct Log {
    /// The table's folder.
    pub root: String,
    /// The file that names a recent checkpoint.
    pub hint: Option<Bytes>,
    /// How the names of that checkpoint's version begin. It is empty without a hint.
    pub start: String,
    /// All the versions' files from `start` on, in order.
    pub tail: Vec<ListedFile>,
    /// The contents of the `tail`, if the log is not stored.
    pub held: Vec<Bytes>,
}

impl Log {
    pub async fn list(files: &Files, root: &str) -> Result<Self> {
        let url = format!("{root}/{FOLDER}/{HINT}");
        files.admit(&url)?;
        let (store, path) = files.storage.resolve(&url)?;
        let hint = store.get_versioned(path).await?.map(|(bytes, _)| bytes);
        let version =
            |hint: &Bytes| serde_json::from_slice::<serde_json::Value>(hint).ok()?["version"].as_u64();
        let start =
            hint.as_ref().and_then(version).map(|version| format!("{version:020}")).unwrap_or_default();
        let tail = list_after(files, root, &start).await?;
        if tail.is_empty() && hint.is_none() {
            return Err(ErrorKind::UndefinedTable.with(format!("there is no Delta Lake table at {root}")));
        }
        Ok(Self { root: root.to_owned(), hint, start, tail, held: Vec::new() })
    }

    /// A log that has only these `commits`, from version 0 on.
    pub fn of_commits(root: &str, commits: Vec<Bytes>) -> Self {
        let file = |(version, bytes): (usize, &Bytes)| ListedFile {
            id: FileId::unique(commit_url(root, version as u64), bytes.len() as u64),
            modified: 0,
        };
        let tail = commits.iter().enumerate().map(file).collect();
        Self { root: root.to_owned(), hint: None, start: String::new(), tail, held: commits }
    }

    /// It changes with every commit, and if the table is made again.
    pub fn digest(&self) -> u128 {
        let ids: Vec<_> = self.tail.iter().map(|file| &file.id).collect();
        u128::from_le_bytes(digest_of(&(&self.start, ids)))
    }

    /// The URL of the file that the log or the kernel calls `name`. That is percent-encoded, and absolute or relative.
    pub fn url_of(&self, name: &str) -> Result<String> {
        let decoded = percent_decode_str(name.strip_prefix(KERNEL_ROOT).unwrap_or(name)).decode_utf8();
        let invalid = || ErrorKind::Corrupt.with(format!("its log names a file \"{name}\", which is no URL"));
        let decoded = decoded.map_err(|_| invalid())?;
        let has_scheme = name.split_once(":/").is_some_and(|(scheme, _)| !scheme.contains(['/', '=', '%']));
        Ok(if has_scheme && !name.starts_with(KERNEL_ROOT) {
            canonical_url(&decoded).into_owned()
        } else if name.starts_with('/') {
            format!("{}{decoded}", split_url(&self.root).ok_or_else(invalid)?.0)
        } else {
            format!("{}/{}", self.root, odd_keys::marked(&decoded))
        })
    }

    /// A message of the kernel's, with the table's true folder.
    pub fn reworded(&self, message: &str) -> String {
        message.replace(KERNEL_ROOT, &format!("{}/", self.root))
    }
}

/// The files of the log's versions whose names come after `start`, in order.
pub async fn list_after(files: &Files, root: &str, start: &str) -> Result<Vec<ListedFile>> {
    let folder = format!("{root}/{FOLDER}");
    // Every such name begins with a digit.
    let mut found = files.storage.list_files_after(&folder, start.max("0"), MAX_LISTED).await?;
    if found.len() == MAX_LISTED {
        return Err(ErrorKind::TooComplex.with(format!("{folder} has {MAX_LISTED} files or more")));
    }
    found.retain(|file| {
        let name = &file.id.url[folder.len() + 1..];
        name.starts_with(|first: char| first.is_ascii_digit()) && !name.contains('/') && name > start
    });
    found.sort_unstable_by(|left, right| left.id.url.cmp(&right.id.url));
    Ok(found)
}

pub fn commit_url(root: &str, version: u64) -> String {
    format!("{root}/{FOLDER}/{version:020}.json")
}

/// `listed` is in order.
pub fn place_in(listed: &[ListedFile], url: &str) -> Option<usize> {
    listed.binary_search_by(|file| (*file.id.url).cmp(url)).ok()
}

pub fn name_of(file: &ListedFile) -> &str {
    file.id.url.rsplit('/').next().unwrap_or_default()
}
