//! Writes the Iceberg files of one append: manifests, a manifest list and the table's next metadata.

use std::time::{SystemTime, UNIX_EPOCH};

use crossdock_protocol::Result;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{
    DataFile, MAIN_BRANCH, ManifestFile, Operation, PartitionSpec, SchemaRef, Snapshot, Summary,
    TableMetadata,
};
use uuid::Uuid;

use crate::files::{Files, METADATA_SUFFIX, beside};
use crate::layout::built;
use crate::outline;
use crate::root::Pointer;

/// A query that wants one file decodes its whole manifest.
const FILES_IN_A_MANIFEST: usize = 2000;
const CONCURRENT_WRITES: usize = 4;

pub(crate) struct NewSnapshot<'a> {
    files: &'a Files,
    folder: &'a str,
    id: i64,
    manifests: Vec<ManifestFile>,
}

impl<'a> NewSnapshot<'a> {
    /// Writes the manifests, which do not depend on what else is committed meanwhile.
    pub async fn write(
        files: &'a Files,
        folder: &'a str,
        schema: &SchemaRef,
        spec: &PartitionSpec,
        mut added: Vec<DataFile>,
    ) -> Result<Self> {
        let id = (Uuid::new_v4().as_u64_pair().1 >> 2) as i64 + 1;
        added.sort_by(|left, right| left.file_path().cmp(right.file_path()));
        let mut added = added.into_iter().filter(|file| file.record_count() > 0).peekable();
        let mut writes = Vec::new();
        while added.peek().is_some() {
            writes.push(files.write_manifest(
                folder,
                id,
                schema,
                spec,
                added.by_ref().take(FILES_IN_A_MANIFEST).collect(),
            ));
        }
        let manifests = stream::iter(writes).buffered(CONCURRENT_WRITES).try_collect().await?;
        Ok(Self { files, folder, id, manifests })
    }

    pub fn manifest_urls(&self) -> Vec<String> {
        self.manifests.iter().map(|manifest| manifest.manifest_path.clone()).collect()
    }

    /// Returns the path of metadata in which this follows the current snapshot of `base`.
    pub async fn add_to(self, base: TableMetadata, pointer: Option<&Pointer>) -> Result<String> {
        let Self { files, folder, id, manifests: added } = self;
        let mut manifests = match base.current_snapshot() {
            Some(parent) => files.manifest_list(parent, base.format_version()).await?,
            None => Vec::new(),
        };
        let summary = summary_of(&manifests, &added);
        manifests.extend(added);
        let list = format!("{folder}/snapshot-{id}.avro");
        let now =
            SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as i64);
        let snapshot = Snapshot::builder()
            .with_snapshot_id(id)
            .with_parent_snapshot_id(base.current_snapshot_id())
            .with_sequence_number(base.next_sequence_number())
            .with_timestamp_ms(now.max(base.last_updated_ms()))
            .with_manifest_list(files.storage.url_of(&list))
            .with_summary(summary)
            .with_schema_id(base.current_schema_id())
            .build();
        let previous = pointer.map(|pointer| files.storage.url_of(&pointer.metadata));
        let metadata = built(base.into_builder(previous).set_branch_snapshot(snapshot.clone(), MAIN_BRANCH))?;
        let path = beside(&list, METADATA_SUFFIX);
        tokio::try_join!(
            files.write_manifest_list(&snapshot, manifests.clone()),
            files.write_metadata(&path, &metadata),
            outline::of_snapshot(files, &metadata, &snapshot, &manifests),
        )?;
        Ok(path)
    }
}

fn summary_of(kept: &[ManifestFile], added: &[ManifestFile]) -> Summary {
    let files = |manifests: &[ManifestFile]| -> u64 {
        manifests
            .iter()
            .flat_map(|manifest| [manifest.added_files_count, manifest.existing_files_count])
            .flatten()
            .map(u64::from)
            .sum()
    };
    let rows = |manifests: &[ManifestFile]| -> u64 {
        manifests
            .iter()
            .flat_map(|manifest| [manifest.added_rows_count, manifest.existing_rows_count])
            .flatten()
            .sum()
    };
    let counts = [
        ("added-data-files", files(added)),
        ("added-records", rows(added)),
        ("total-data-files", files(kept) + files(added)),
        ("total-records", rows(kept) + rows(added)),
    ];
    let additional_properties =
        counts.into_iter().map(|(name, count)| (name.to_owned(), count.to_string())).collect();
    Summary { operation: Operation::Append, additional_properties }
}
