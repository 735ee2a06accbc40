//! Lists keys in byte order, reading only the folders that a page reaches.

use std::fs;

use super::{Disk, Key, Outcome, Stamp, ignore_missing};

pub enum Entry {
    Object {
        key: String,
        stamp: Stamp,
    },
    /// Ends with `/`.
    Folder {
        prefix: String,
    },
}

impl Entry {
    pub fn name(&self) -> &str {
        match self {
            Self::Object { key: name, .. } | Self::Folder { prefix: name } => name,
        }
    }
}

impl Disk {
    /// Up to `limit` entries that begin with `prefix` and sort after `after`. Unless `recursive`, a
    /// folder stands for all that it holds.
    pub fn list(&self, prefix: &str, after: &str, recursive: bool, limit: usize) -> Outcome<Vec<Entry>> {
        let top = match prefix.rsplit_once('/') {
            Some((folder, _)) if Key::parse(folder.to_owned()).is_err() => return Ok(Vec::new()),
            Some((folder, _)) => &prefix[..=folder.len()],
            None => "",
        };
        // A stack, with the least name on top.
        let mut pending = self.names_in(top)?;
        pending.retain(|name| name.starts_with(prefix));
        let mut entries = Vec::new();
        while let Some(name) = pending.pop().filter(|_| entries.len() < limit) {
            let (is_folder, is_later) = (name.ends_with('/'), name.as_str() > after);
            if is_folder && recursive {
                if is_later || after.starts_with(&name) {
                    pending.extend(self.names_in(&name)?);
                }
            } else if is_folder && is_later {
                entries.push(Entry::Folder { prefix: name });
            } else if is_later && let Some(stamp) = self.stamp_of(&name)? {
                entries.push(Entry::Object { key: name, stamp });
            }
        }
        Ok(entries)
    }

    /// The full names of what `folder` holds, greatest first. Those of folders end with `/`, which
    /// makes each sort where its keys do.
    pub(super) fn names_in(&self, folder: &str) -> Outcome<Vec<String>> {
        let mut names = Vec::new();
        for entry in ignore_missing(fs::read_dir(self.objects.join(folder)))?.into_iter().flatten() {
            let Some(entry) = ignore_missing(entry)? else { break };
            if let (Some(kind), Some(name)) = (ignore_missing(entry.file_type())?, entry.file_name().to_str())
            {
                names.push(format!("{folder}{name}{}", if kind.is_dir() { "/" } else { "" }));
            }
        }
        names.sort_unstable_by(|left, right| right.cmp(left));
        Ok(names)
    }
}
