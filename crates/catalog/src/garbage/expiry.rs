//! Finds and deletes the files that only a table's expired versions had.

use std::collections::{HashMap, HashSet};

use crossdock_protocol::{FileTag, Result};
use crossdock_table_format::archive::Archive;
use crossdock_table_format::errors::unless_gone;
use crossdock_table_format::files::{Files, METADATA_SUFFIX, beside};
use crossdock_table_format::limits::CONCURRENT_READS;
use crossdock_table_format::outline;
use futures::future::{join_all, try_join_all};
use iceberg::spec::{ManifestFile, SnapshotRef};

use crate::garbage::reused_names;
use crate::paths::{is_in, name_of};
use crate::root_driver::ledger::Ledger;

/// The paths of the files that an expiry has made waste, and that are still there.
#[derive(Default)]
pub(crate) struct Expired {
    data: Vec<String>,
    manifests: Vec<String>,
    lists: Vec<String>,
    segments: Vec<String>,
}

impl Expired {
    /// `before` and `after` are the paths of the table's metadata on either side of the expiry. Files
    /// outside `table_folder` are not ours, and are left out.
    pub async fn find(files: &Files, table_folder: &str, before: &str, after: &str) -> Result<Self> {
        let Some((before, before_json)) = unless_gone(files.metadata_with_json(before).await)? else {
            return Ok(Self::default());
        };
        let (after, after_json) = files.metadata_with_json(after).await?;
        let kept_segments = Archive::of(&after_json)?;
        let mut segments: Vec<_> = Archive::of(&before_json)?.paths().map(str::to_owned).collect();
        segments.retain(|path| is_in(path, table_folder) && kept_segments.paths().all(|kept| kept != path));
        let kept_lists: HashSet<_> = after.snapshots().map(|snapshot| snapshot.manifest_list()).collect();
        let expired: Vec<_> =
            before.snapshots().filter(|snapshot| !kept_lists.contains(snapshot.manifest_list())).collect();
        if expired.is_empty() {
            return Ok(Self { segments, ..Self::default() });
        }
        // Another client may have expired one of these too by now, and deleted files for itself.
        let (kept_manifests, true) = manifests_of(files, &Vec::from_iter(after.snapshots())).await? else {
            return Ok(Self::default());
        };
        let (mut manifests, _) = manifests_of(files, &expired).await?;
        let mut lists = Vec::new();
        for snapshot in expired {
            let Some(path) = files.own_path(snapshot.manifest_list()) else { continue };
            lists.extend([path.to_owned(), beside(path, outline::SUFFIX), beside(path, METADATA_SUFFIX)]);
        }
        manifests.retain(|url, _| !kept_manifests.contains_key(url));
        let path_of = |url: &str| {
            files.storage.path_of(url).filter(|path| is_in(path, table_folder)).map(str::to_owned)
        };
        let mut data = HashSet::new();
        for group in Vec::from_iter(manifests.values()).chunks(CONCURRENT_READS) {
            for manifest in join_all(group.iter().map(|listed| files.manifest(listed))).await {
                let Some(manifest) = unless_gone(manifest)? else { continue };
                data.extend(manifest.files.iter().filter_map(|file| path_of(&file.url)));
            }
        }
        for group in Vec::from_iter(kept_manifests.values()).chunks(CONCURRENT_READS) {
            if data.is_empty() {
                break;
            }
            for manifest in try_join_all(group.iter().map(|listed| files.manifest(listed))).await? {
                for file in manifest.files.iter() {
                    data.remove(files.storage.path_of(&file.url).unwrap_or_else(|| name_of(&file.url)));
                }
            }
        }
        lists.retain(|path| is_in(path, table_folder));
        Ok(Self {
            data: Vec::from_iter(data),
            manifests: manifests.keys().filter_map(|url| path_of(url)).collect(),
            lists,
            segments,
        })
    }

    /// Leaves out what [`Self::find`] must read for an earlier expiry, which left the metadata at `path`.
    pub async fn spare_metadata_of(&mut self, files: &Files, path: &str) -> Result<()> {
        let metadata = files.metadata(path).await?;
        let snapshots = Vec::from_iter(metadata.snapshots());
        let (manifests, _) = manifests_of(files, &snapshots).await?;
        let urls = snapshots
            .iter()
            .map(|snapshot| snapshot.manifest_list())
            .chain(manifests.keys().map(String::as_str));
        let needed: HashSet<_> = urls.filter_map(|url| files.storage.path_of(url)).collect();
        self.manifests.retain(|path| !needed.contains(path.as_str()));
        self.lists.retain(|path| !needed.contains(path.as_str()) && !path.ends_with(METADATA_SUFFIX));
        self.segments.clear();
        Ok(())
    }

    pub fn data_files(&self) -> impl Iterator<Item = FileTag> {
        self.data.iter().map(|path| FileTag::of(path))
    }

    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.data.iter().chain(&self.manifests).chain(&self.lists).chain(&self.segments).map(String::as_str)
    }

    /// Files are deleted before whatever names them, so a run that is interrupted can be repeated: what
    /// it finds missing has been dealt with.
    pub async fn delete(self, files: &Files, ledger: &Ledger) -> Result<()> {
        for paths in [self.data, self.manifests, self.lists, self.segments] {
            let (foreign, own): (Vec<_>, _) =
                paths.into_iter().partition(|path| crossdock_storage::may_be_reused(path));
            files.delete(own).await?;
            reused_names::delete_from_table(&files.storage, &foreign, ledger).await?;
        }
        Ok(())
    }
}

/// Returns the manifests of the `snapshots` by their URLs, and whether all their lists were there.
async fn manifests_of(
    files: &Files,
    snapshots: &[&SnapshotRef],
) -> Result<(HashMap<String, ManifestFile>, bool)> {
    let mut manifests = HashMap::new();
    let mut is_complete = true;
    for group in snapshots.chunks(CONCURRENT_READS) {
        for list in join_all(group.iter().map(|snapshot| files.manifest_list(snapshot))).await {
            let list = unless_gone(list)?;
            is_complete &= list.is_some();
            manifests.extend(list.into_iter().flatten().map(|listed| (listed.manifest_path.clone(), listed)));
        }
    }
    Ok((manifests, is_complete))
}
