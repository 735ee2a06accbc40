//! Replaces what another program's manifest says of the data files that each position delete file names.
//!
//! A false range would bring deleted rows back. With no range, each such file would be read for all of its partition.

use std::sync::Arc;

use crossdock_protocol::{FileId, Result};
use futures::{StreamExt, stream};
use uuid::Uuid;

use crate::files::Files;
use crate::manifest::{Content, File, Manifest};
use crate::provenance::Provenance;

const FILES_AT_ONCE: usize = 8;

pub(crate) fn has_unchecked_range(file: &File) -> bool {
    file.provenance != Provenance::Checked
        && matches!(&file.content, Content::Positions { first, last } if first.is_some() || last.is_some())
}

/// `added_by` is the snapshot that added the manifest.
pub(crate) async fn measure(files: &Files, manifest: &mut Manifest, added_by: i64) {
    let unchecked = manifest.files.iter_mut().filter(|file| has_unchecked_range(file));
    let measurements = unchecked.map(|file| async move {
        // A file that cannot be read here may name any. The scans that need it report its error.
        let (first, last) = range_of(files, file, added_by).await.unwrap_or_default().unzip();
        file.content = Content::Positions { first, last };
    });
    stream::iter(measurements.collect::<Vec<_>>()).buffer_unordered(FILES_AT_ONCE).collect().await
}

async fn range_of(files: &Files, file: &File, added_by: i64) -> Result<Option<(Arc<str>, Arc<str>)>> {
    files.admit(&file.url)?;
    let version = files.version_of(&file.url, Uuid::nil(), file.added_by.unwrap_or(added_by));
    files.reader.range_of_named_files(&FileId { url: file.url.clone(), bytes: file.bytes, version }).await
}
