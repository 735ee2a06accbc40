//! Iceberg's metadata files, read from and written to the store.
//!
//! The `iceberg` crate encodes them in memory, and never touches the store itself.

use std::sync::Arc;

use bytes::Bytes;
use crossdock_datafile::{Cache, Reader};
use crossdock_protocol::{Error, ErrorKind, FileVersion, Result};
use crossdock_storage::Storage;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::io::FileIO;
use iceberg::spec::{
    DataFile, FormatVersion, ManifestFile, ManifestList, ManifestListWriter, ManifestWriterBuilder,
    PartitionSpec, SchemaRef, Snapshot, TableMetadata,
};
use uuid::Uuid;

use crate::manifest::Manifest;

pub(crate) const METADATA_SUFFIX: &str = "metadata.json";
const CONCURRENT_DELETIONS: usize = 16;
const MANIFEST_CACHE_BYTES: usize = 1 << 30;

#[derive(Clone)]
pub(crate) struct Files {
    pub storage: Storage,
    pub reader: Reader,
    /// What the ids of the table's files have in common.
    pub version: FileVersion,
    manifests: Arc<Cache<(FileVersion, String), Arc<Manifest>>>,
}

impl Files {
    pub fn new(storage: Storage, reader: Reader) -> Self {
        let manifests = Cache::new(MANIFEST_CACHE_BYTES, |manifest: &Arc<Manifest>| manifest.memory_bytes());
        Self { storage, reader, version: FileVersion::Unique, manifests: Arc::new(manifests) }
    }

    /// The whole of a file that a table's metadata names.
    pub async fn read(&self, url: &str) -> Result<Bytes> {
        let (store, path) = self.storage.resolve(url)?;
        store.get(path).await
    }

    pub async fn metadata(&self, path: &str) -> Result<TableMetadata> {
        serde_json::from_slice(&self.storage.get(path).await?).map_err(|error| damaged(path, error))
    }

    pub async fn write_metadata(&self, path: &str, metadata: &TableMetadata) -> Result<()> {
        let bytes = serde_json::to_vec(metadata)
            .map_err(|error| ErrorKind::InvalidArgument.with(error.to_string()))?;
        self.storage.put(path, bytes.into()).await
    }

    /// For metadata that comes with no snapshot of ours. Returns the new file's path.
    pub async fn write_loose_metadata(&self, table_folder: &str, metadata: &TableMetadata) -> Result<String> {
        let path = format!("{table_folder}/metadata/{}.{METADATA_SUFFIX}", Uuid::new_v4().simple());
        self.write_metadata(&path, metadata).await.map(|()| path)
    }

    pub async fn delete(&self, paths: impl IntoIterator<Item = String>) -> Result<()> {
        let deletions: Vec<_> =
            paths.into_iter().map(|path| async move { self.storage.delete(&path).await }).collect();
        stream::iter(deletions).buffer_unordered(CONCURRENT_DELETIONS).try_collect().await
    }

    pub async fn manifest_list(
        &self,
        snapshot: &Snapshot,
        format: FormatVersion,
    ) -> Result<Vec<ManifestFile>> {
        let url = snapshot.manifest_list();
        let list = ManifestList::parse_with_version(&self.read(url).await?, format);
        Ok(list.map_err(|error| damaged(url, error))?.consume_entries().into_iter().collect())
    }

    pub async fn write_manifest_list(&self, snapshot: &Snapshot, manifests: Vec<ManifestFile>) -> Result<()> {
        let (memory, url) = (FileIO::new_with_memory(), snapshot.manifest_list());
        let encode = async {
            let output = memory.new_output(url)?.writer().await?;
            let (id, parent) = (snapshot.snapshot_id(), snapshot.parent_snapshot_id());
            let mut writer = ManifestListWriter::v2(output, id, parent, snapshot.sequence_number());
            writer.add_manifests(manifests.into_iter())?;
            writer.close().await?;
            memory.new_input(url)?.read().await
        };
        self.storage.put(path_of(&self.storage, url)?, encode.await.map_err(refused)?).await
    }

    pub async fn manifest(&self, url: &str) -> Result<Arc<Manifest>> {
        let load = async {
            let bytes = self.read(url).await?;
            let decoded = tokio::task::spawn_blocking(move || Manifest::decode(&bytes)).await;
            let decoded = decoded.map_err(|error| damaged(url, error))?;
            decoded.map(Arc::new).map_err(|error| error.context(format_args!("manifest {url}")))
        };
        self.manifests.get_or_load((self.version.clone(), url.to_owned()), load).await
    }

    /// Its files take their sequence number from whichever snapshot adds it.
    pub async fn write_manifest(
        &self,
        folder: &str,
        snapshot_id: i64,
        schema: &SchemaRef,
        spec: &PartitionSpec,
        files: Vec<DataFile>,
    ) -> Result<ManifestFile> {
        let path = format!("{folder}/manifest-{}.avro", Uuid::new_v4());
        let (memory, url) = (FileIO::new_with_memory(), self.storage.url_of(&path));
        let builder = ManifestWriterBuilder::new(
            memory.new_output(&url).map_err(refused)?,
            Some(snapshot_id),
            schema.clone(),
            spec.clone(),
        );
        let runtime = tokio::runtime::Handle::current();
        let encode = async move {
            let mut writer = builder.build_v2_data();
            files.into_iter().try_for_each(|file| writer.add_file(file, -1))?;
            Ok((writer.write_manifest_file().await?, memory.new_input(&url)?.read().await?))
        };
        let encoded = tokio::task::spawn_blocking(move || runtime.block_on(encode)).await;
        let (manifest, bytes) =
            encoded.map_err(|error| ErrorKind::Internal.with(error.to_string()))?.map_err(refused)?;
        self.storage.put(&path, bytes).await?;
        Ok(manifest)
    }
}

/// Only the tables' folder counts, or a client's manifest could name the spool or the root.
pub(crate) fn path_of<'a>(storage: &Storage, url: &'a str) -> Result<&'a str> {
    let path = storage.path_of(url).filter(|path| path.split('/').next() == Some(crate::TABLES_FOLDER));
    path.ok_or_else(|| ErrorKind::Unsupported.with(format!("{url} lies outside the cluster's tables")))
}

/// The path of a file that lives and dies with a manifest list.
pub(crate) fn beside(list: &str, suffix: &str) -> String {
    format!("{}.{suffix}", list.strip_suffix(".avro").unwrap_or(list))
}

/// For a change that Iceberg's rules do not allow.
pub(crate) fn refused(error: iceberg::Error) -> Error {
    ErrorKind::InvalidArgument.with(error.message())
}

fn damaged(path: &str, error: impl std::fmt::Display) -> Error {
    ErrorKind::Corrupt.with(format!("{path} is damaged: {error}"))
}
