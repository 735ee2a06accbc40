//! Decides whether an export to a folder was completed, where the root cannot say.
//!
//! A coordinator whose root may be from a backup finds exports that were under way. Each may have failed, may have
//! been acknowledged since, or may still go on in a cluster that this one does not know to be its original. So
//! the two agree through small objects in the export's own folder:
//!
//! 1. Before it copies its first file into place, the export writes `_publishing-N`, where N counts its files.
//! 2. After the last, it writes `_published`. It succeeds only if it then finds no `_abandoned`.
//! 3. The other coordinator writes `_abandoned`.
//!    It deletes the files only if it then finds no `_published`.
//!
//! Each writes before it reads, so at most one of them goes ahead. Those two objects are deleted only after the
//! hidden folder, so the lack of one counts only if that folder is still there afterwards. Neither is ever
//! changed, so a request that lands late undoes nothing.
//!
//! Keys that may not list a bucket cannot tell a missing `_abandoned` from a refusal. So the other coordinator also
//! fills `_publishing-N`, and the export must find that still empty.

use std::collections::HashMap;

use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::{Object, Storage};
use uuid::Uuid;

use super::export::{author_of, success_marker};
use super::staging::file_name;

const PUBLISHING: &str = "_publishing-";
const PUBLISHED: &str = "_published";
const ABANDONED: &str = "_abandoned";

/// The members that are text are URLs.
pub(super) struct Publication<'a> {
    pub storage: &'a Storage,
    pub id: Uuid,
    pub hidden_folder: &'a str,
    pub destination: &'a str,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Progress {
    /// Its files are hidden, and it has not begun to place them.
    NotBegun,
    /// Some of the files may be in place, and the export has not been acknowledged.
    Unfinished,
    /// The files are in place, and `_SUCCESS` is not.
    Unmarked,
    /// The export is complete, or it has no file in place and is not placing any.
    AllOrNothing,
}

impl Publication<'_> {
    pub async fn begin(&self, file_count: usize) -> Result<()> {
        put_empty(self.storage, &self.publishing_marker(file_count)).await
    }

    /// Once this has succeeded, no coordinator that starts from a backup deletes the export.
    pub async fn complete(&self, file_count: usize) -> Result<()> {
        put_empty(self.storage, &self.outcome(PUBLISHED)).await?;
        let is_abandoned = match self.find(&self.outcome(ABANDONED)).await {
            // S3 tells keys that may not list a bucket that a missing object is forbidden.
            Err(error) if error.kind == ErrorKind::Configuration => false,
            found => found?.is_some(),
        };
        let marker = self.find(&self.publishing_marker(file_count)).await?;
        if is_abandoned || marker.is_none_or(|marker| marker.bytes > 0) {
            let message =
                "another coordinator, which may have been started from a backup, has given the export up";
            return Err(ErrorKind::Io.with(message));
        }
        Ok(())
    }

    /// If the export is still unfinished after this, it never will be acknowledged.
    pub async fn abandon(&self) -> Result<Progress> {
        put_empty(self.storage, &self.outcome(ABANDONED)).await?;
        let (store, path) = self.storage.resolve(self.hidden_folder)?;
        if let Some(marker) =
            store.list(path).await?.iter().find(|file| file_name(&file.path).starts_with(PUBLISHING))
        {
            store.put(&marker.path, ABANDONED.into()).await?;
        }
        self.progress().await
    }

    pub async fn progress(&self) -> Result<Progress> {
        let is_published = self.find(&self.outcome(PUBLISHED)).await?.is_some();
        let (store, path) = self.storage.resolve(self.destination)?;
        let listed = store.list(path).await?;
        let placed: Vec<_> = listed.iter().filter(|file| author_of(&file.path) == Some(self.id)).collect();
        let success_url = success_marker(self.destination);
        let (_, success_path) = self.storage.resolve(&success_url)?;
        let success = listed.iter().find(|file| file.path == success_path);
        let hidden_prefix = format!("{}/", self.storage.resolve(self.hidden_folder)?.1);
        let hidden = listed.iter().filter_map(|file| file.path.strip_prefix(&hidden_prefix));
        let (markers, sources): (Vec<_>, Vec<_>) = hidden.partition(|name| name.starts_with('_'));
        let announced = markers.iter().find_map(|name| name.strip_prefix(PUBLISHING)?.parse().ok());

        let has_begun = announced.is_some() || !placed.is_empty();
        // Earlier versions wrote no markers. And what lands late can fill a hidden folder that was emptied.
        let is_marked = |success: &Object| placed.iter().all(|file| file.modified <= success.modified);
        let looks_acknowledged = success.is_some_and(is_marked)
            && placed.len() >= announced.unwrap_or_else(|| fewest_winning_files(&sources));
        Ok(if has_begun && !sources.is_empty() && !is_published && !looks_acknowledged {
            Progress::Unfinished
        } else if !placed.is_empty() && success.is_none() {
            Progress::Unmarked
        } else if !has_begun && !sources.is_empty() && !is_published {
            Progress::NotBegun
        } else {
            Progress::AllOrNothing
        })
    }

    pub async fn count_placed_files(&self) -> Result<usize> {
        let (store, path) = self.storage.resolve(self.destination)?;
        Ok(store.list(path).await?.iter().filter(|file| author_of(&file.path) == Some(self.id)).count())
    }

    fn publishing_marker(&self, file_count: usize) -> String {
        format!("{}/{PUBLISHING}{file_count}", self.hidden_folder)
    }

    fn outcome(&self, name: &str) -> String {
        format!("{}/{name}", outcome_folder(self.hidden_folder))
    }

    async fn find(&self, url: &str) -> Result<Option<Object>> {
        let (store, path) = self.storage.resolve(url)?;
        store.find(path).await
    }
}

fn outcome_folder(hidden_folder: &str) -> String {
    format!("{hidden_folder}-outcome")
}

/// The order matters: see the module's description.
pub(super) async fn delete_hidden(storage: &Storage, hidden_folder: &str) -> Result<()> {
    storage.delete_folder(hidden_folder).await?;
    storage.delete_folder(&outcome_folder(hidden_folder)).await
}

pub(super) async fn put_empty(storage: &Storage, url: &str) -> Result<()> {
    let (store, path) = storage.resolve(url)?;
    store.put(path, Default::default()).await
}

/// How many files an export has at least, whichever attempt of each task has won. A hidden file's name begins with
/// its attempt's id, which is `query.stage.task.attempt`.
fn fewest_winning_files(names: &[&str]) -> usize {
    let mut tasks: HashMap<Vec<&str>, HashMap<_, usize>> = HashMap::new();
    for name in names {
        let mut parts = name.split(['.', '-']);
        let task = parts.by_ref().take(3).collect();
        *tasks.entry(task).or_default().entry(parts.next()).or_default() += 1;
    }
    tasks.values().filter_map(|attempts| attempts.values().min()).sum()
}
