//! Finds and deletes the files that only a table's expired versions had.

use std::collections::HashSet;

use crossdock_protocol::{ErrorKind, Result};

use crate::files::{Files, METADATA_SUFFIX, beside};
use crate::outline;

/// `before` and `after` are the paths of the table's metadata on either side of the expiry.
///
/// Files are deleted before whatever names them, so a run that is interrupted can be repeated: what
/// it finds missing has been dealt with. Files outside `table_folder` are not ours, and stay.
pub(crate) async fn delete_expired(
    files: &Files,
    table_folder: &str,
    before: &str,
    after: &str,
) -> Result<()> {
    let Some(before) = unless_gone(files.metadata(before).await)? else { return Ok(()) };
    let after = files.metadata(after).await?;
    let (mut kept_manifests, mut manifests, mut lists) = (HashSet::new(), HashSet::new(), Vec::new());
    for snapshot in after.snapshots() {
        // Another client may have expired this one too by now, and deleted files for itself.
        let Some(list) = unless_gone(files.manifest_list(snapshot, after.format_version()).await)? else {
            return Ok(());
        };
        kept_manifests.extend(list.into_iter().map(|manifest| manifest.manifest_path));
    }
    for snapshot in
        before.snapshots().filter(|snapshot| after.snapshot_by_id(snapshot.snapshot_id()).is_none())
    {
        let list = unless_gone(files.manifest_list(snapshot, before.format_version()).await)?;
        manifests.extend(
            list.into_iter()
                .flatten()
                .map(|manifest| manifest.manifest_path)
                .filter(|url| !kept_manifests.contains(url)),
        );
        let Some(path) = files.own_path(snapshot.manifest_list()) else { continue };
        lists.extend([path.to_owned(), beside(path, outline::SUFFIX), beside(path, METADATA_SUFFIX)]);
    }
    let mut data = HashSet::new();
    for url in &manifests {
        if let Some(manifest) = unless_gone(files.manifest(url).await)? {
            data.extend(manifest.files.iter().map(|file| file.url.clone()));
        }
    }
    for url in &kept_manifests {
        if !data.is_empty() {
            files.manifest(url).await?.files.iter().for_each(|file| _ = data.remove(&file.url));
        }
    }
    let manifests: Vec<_> =
        manifests.iter().filter_map(|url| files.storage.path_of(url)).map(str::to_owned).collect();
    let data = data.iter().filter_map(|url| files.storage.path_of(url)).map(str::to_owned).collect();
    for mut paths in [data, manifests, lists] {
        paths.retain(|path| path.strip_prefix(table_folder).is_some_and(|rest| rest.starts_with('/')));
        files.delete(paths).await?;
    }
    Ok(())
}

/// The store reports a missing file as `Corrupt`. Here that means that it has been deleted already.
pub(crate) fn unless_gone<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.kind == ErrorKind::Corrupt => Ok(None),
        read => read.map(Some),
    }
}
