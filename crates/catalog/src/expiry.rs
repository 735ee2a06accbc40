//! Finds and deletes the files that only a table's expired versions had.

use std::collections::{HashMap, HashSet};

use crossdock_protocol::{ErrorKind, FileTag, Result};
use iceberg::spec::ManifestFile;

use crate::files::{Files, METADATA_SUFFIX, beside};
use crate::foreign_snapshots::is_in;
use crate::ledger::Ledger;
use crate::outline;
use crate::reused_names;

/// The paths of the files that an expiry has made waste, and that are still there.
#[derive(Default)]
pub(crate) struct Expired {
    data: Vec<String>,
    manifests: Vec<String>,
    lists: Vec<String>,
}

impl Expired {
    /// `before` and `after` are the paths of the table's metadata on either side of the expiry. Files
    /// outside `table_folder` are not ours, and are left out.
    pub async fn find(files: &Files, table_folder: &str, before: &str, after: &str) -> Result<Self> {
        let Some(before) = unless_gone(files.metadata(before).await)? else { return Ok(Self::default()) };
        let after = files.metadata(after).await?;
        let by_url = |listed: ManifestFile| (listed.manifest_path.clone(), listed);
        let (mut kept_manifests, mut manifests, mut lists) = (HashMap::new(), HashMap::new(), Vec::new());
        for snapshot in after.snapshots() {
            // Another client may have expired this one too by now, and deleted files for itself.
            let Some(list) = unless_gone(files.manifest_list(snapshot).await)? else {
                return Ok(Self::default());
            };
            kept_manifests.extend(list.into_iter().map(by_url));
        }
        let kept_lists: HashSet<_> = after.snapshots().map(|snapshot| snapshot.manifest_list()).collect();
        for snapshot in before.snapshots().filter(|snapshot| !kept_lists.contains(snapshot.manifest_list())) {
            manifests
                .extend(unless_gone(files.manifest_list(snapshot).await)?.into_iter().flatten().map(by_url));
            let Some(path) = files.own_path(snapshot.manifest_list()) else { continue };
            lists.extend([path.to_owned(), beside(path, outline::SUFFIX), beside(path, METADATA_SUFFIX)]);
        }
        manifests.retain(|url, _| !kept_manifests.contains_key(url));
        let path_of = |url: &str| {
            files.storage.path_of(url).filter(|path| is_in(path, table_folder)).map(str::to_owned)
        };
        let mut data = HashSet::new();
        for listed in manifests.values() {
            if let Some(manifest) = unless_gone(files.manifest(listed).await)? {
                data.extend(manifest.files.iter().filter_map(|file| path_of(&file.url)));
            }
        }
        for listed in kept_manifests.values() {
            if !data.is_empty() {
                let manifest = files.manifest(listed).await?;
                manifest
                    .files
                    .iter()
                    .filter_map(|file| files.storage.path_of(&file.url))
                    .for_each(|path| _ = data.remove(path));
            }
        }
        lists.retain(|path| is_in(path, table_folder));
        Ok(Self {
            data: Vec::from_iter(data),
            manifests: manifests.keys().filter_map(|url| path_of(url)).collect(),
            lists,
        })
    }

    pub fn data_files(&self) -> impl Iterator<Item = FileTag> {
        self.data.iter().map(|path| FileTag::of(path))
    }

    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.data.iter().chain(&self.manifests).chain(&self.lists).map(String::as_str)
    }

    /// Files are deleted before whatever names them, so a run that is interrupted can be repeated: what
    /// it finds missing has been dealt with.
    pub async fn delete(self, files: &Files, ledger: &Ledger) -> Result<()> {
        for paths in [self.data, self.manifests, self.lists] {
            let (foreign, own): (Vec<_>, _) =
                paths.into_iter().partition(|path| crossdock_storage::may_be_reused(path));
            files.delete(own).await?;
            reused_names::delete_from_table(&files.storage, &foreign, ledger).await?;
        }
        Ok(())
    }
}

/// The store reports a missing file as `Corrupt`. Here that means that it has been deleted already.
pub(crate) fn unless_gone<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.kind == ErrorKind::Corrupt => Ok(None),
        read => read.map(Some),
    }
}
