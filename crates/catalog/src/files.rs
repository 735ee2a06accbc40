//! Iceberg's metadata files, read from and written to the store.
//!
//! The `iceberg` crate encodes them in memory, and never touches the store itself.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_datafile::{Cache, Footer, Reader, WrittenFile};
use crossdock_protocol::{Error, ErrorKind, FileId, FileVersion, Result};
use crossdock_storage::Storage;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::io::FileIO;
use iceberg::spec::{
    FormatVersion, ManifestEntry, ManifestFile, ManifestList, ManifestListWriter, ManifestMetadata,
    ManifestStatus, ManifestWriter, ManifestWriterBuilder, PartitionSpec, SchemaRef, Snapshot, TableMetadata,
    Type,
};
use parking_lot::Mutex;
use uuid::Uuid;

use crate::avro::check_lengths;
use crate::checksum;
use crate::manifest::Manifest;

pub(crate) const METADATA_SUFFIX: &str = "metadata.json";
/// Deeper types make JSON that we could write but not read back.
const DEEPEST_TYPE: usize = 32;
const CONCURRENT_DELETIONS: usize = 16;
const MANIFEST_CACHE_BYTES: usize = 1 << 30;

#[derive(Clone)]
pub(crate) struct Files {
    pub storage: Storage,
    pub reader: Reader,
    /// What the ids of the table's files have in common.
    pub version: FileVersion,
    manifests: Arc<Cache<(FileVersion, String), Arc<Manifest>>>,
    /// If set, what is written stays here, by path. It is how a transaction reads its own writes.
    memory: Option<Arc<Mutex<HashMap<String, Bytes>>>>,
}

impl Files {
    pub fn new(storage: Storage, reader: Reader) -> Self {
        let manifests = Cache::new(MANIFEST_CACHE_BYTES, |manifest: &Arc<Manifest>| manifest.memory_bytes());
        Self { storage, reader, version: FileVersion::Unique, manifests: Arc::new(manifests), memory: None }
    }

    /// A view of the same files whose writes never reach the store.
    pub fn writing_to_memory(&self) -> Self {
        Self { memory: Some(Arc::default()), ..self.clone() }
    }

    pub fn in_memory(&self, path: &str) -> Option<Bytes> {
        self.memory.as_ref()?.lock().get(path).cloned()
    }

    async fn get(&self, path: &str) -> Result<Bytes> {
        match self.in_memory(path) {
            Some(bytes) => Ok(bytes),
            None => self.storage.get(path).await,
        }
    }

    pub async fn put(&self, path: &str, bytes: Bytes) -> Result<()> {
        let Some(memory) = &self.memory else { return self.storage.put(path, bytes).await };
        memory.lock().insert(path.to_owned(), bytes);
        Ok(())
    }

    /// The whole of a file that a table's metadata names.
    pub async fn read(&self, url: &str) -> Result<Bytes> {
        if let Some(bytes) = self.storage.path_of(url).and_then(|path| self.in_memory(path)) {
            return Ok(bytes);
        }
        let (store, path) = self.storage.resolve(url)?;
        checksum::verify(url, store.get(path).await?)
    }

    pub async fn footer_of(&self, file: &WrittenFile) -> Result<Arc<Footer>> {
        self.reader.footer(&FileId::unique(self.storage.url_of(&file.path), file.bytes)).await
    }

    pub async fn metadata(&self, path: &str) -> Result<TableMetadata> {
        serde_json::from_slice(&checksum::verify(path, self.get(path).await?)?)
            .map_err(|error| damaged(path, error))
    }

    pub async fn write_metadata(&self, path: &str, metadata: &TableMetadata) -> Result<()> {
        let mut fields = metadata.schemas_iter().flat_map(|schema| schema.as_struct().fields());
        if fields.any(|field| depth_of(&field.field_type) > DEEPEST_TYPE) {
            return Err(
                ErrorKind::TooComplex.with(format!("a column may be nested at most {DEEPEST_TYPE} deep"))
            );
        }
        let bytes = serde_json::to_vec(metadata)
            .map_err(|error| ErrorKind::InvalidArgument.with(error.to_string()))?;
        self.put(path, checksum::add(&bytes)).await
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
        let bytes = self.read(url).await?;
        check_lengths(&bytes).map_err(|error| error.context(url))?;
        let list = ManifestList::parse_with_version(&bytes, format);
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
        self.put(path_of(&self.storage, url)?, checksum::add(&encode.await.map_err(refused)?)).await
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

    /// The whole entries of a manifest's live files, with what they inherit from `listed` filled in.
    /// This is far slower than [`Self::manifest`], and only for rewriting them.
    pub async fn live_entries(
        &self,
        listed: &ManifestFile,
    ) -> Result<(ManifestMetadata, Vec<ManifestEntry>)> {
        let url = listed.manifest_path.as_str();
        let bytes = self.read(url).await?;
        let decode = move || check_lengths(&bytes).map(|()| iceberg::spec::Manifest::parse_avro(&bytes));
        let decoded = tokio::task::spawn_blocking(decode).await.map_err(|error| damaged(url, error))?;
        let decoded = decoded.map_err(|error| error.context(url))?;
        let (entries, metadata) = decoded.map_err(|error| damaged(url, error))?.into_parts();
        let mut entries: Vec<_> =
            entries.into_iter().filter(|entry| entry.is_alive()).map(Arc::unwrap_or_clone).collect();
        for entry in &mut entries {
            entry.snapshot_id.get_or_insert(listed.added_snapshot_id);
            let sequence_number = *entry.sequence_number.get_or_insert(listed.sequence_number);
            entry.file_sequence_number.get_or_insert(sequence_number);
        }
        let counts = listed.added_files_count.zip(listed.existing_files_count);
        if counts.is_some_and(|(added, existing)| added as usize + existing as usize != entries.len()) {
            return Err(damaged(url, "it names fewer or more files than its list says"));
        }
        Ok((metadata, entries))
    }

    /// Added files take their sequence number from whichever snapshot adds the manifest.
    pub async fn write_manifest(
        &self,
        folder: &str,
        snapshot_id: i64,
        schema: &SchemaRef,
        spec: &PartitionSpec,
        entries: Vec<ManifestEntry>,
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
            entries.into_iter().try_for_each(|entry| add_entry(&mut writer, entry))?;
            Ok((writer.write_manifest_file().await?, memory.new_input(&url)?.read().await?))
        };
        let encoded = tokio::task::spawn_blocking(move || runtime.block_on(encode)).await;
        let (mut manifest, bytes): (ManifestFile, Bytes) =
            encoded.map_err(|error| ErrorKind::Internal.with(error.to_string()))?.map_err(refused)?;
        let bytes = checksum::add(&bytes);
        manifest.manifest_length = bytes.len() as i64;
        self.put(&path, bytes).await?;
        Ok(manifest)
    }
}

fn add_entry(writer: &mut ManifestWriter, entry: ManifestEntry) -> iceberg::Result<()> {
    let ManifestEntry { status, snapshot_id, sequence_number, file_sequence_number, data_file } = entry;
    match (status, snapshot_id.zip(sequence_number)) {
        (ManifestStatus::Existing, Some((snapshot_id, sequence_number))) => {
            writer.add_existing_file(data_file, snapshot_id, sequence_number, file_sequence_number)
        }
        (ManifestStatus::Deleted, Some((_, sequence_number))) => {
            writer.add_delete_file(data_file, sequence_number, file_sequence_number)
        }
        (ManifestStatus::Added, _) => writer.add_file(data_file, -1),
        (_, None) => {
            Err(iceberg::Error::new(iceberg::ErrorKind::DataInvalid, "a file has no sequence number"))
        }
    }
}

fn depth_of(stored: &Type) -> usize {
    1 + match stored {
        Type::Struct(members) => {
            members.fields().iter().map(|member| depth_of(&member.field_type)).max().unwrap_or(0)
        }
        Type::List(list) => depth_of(&list.element_field.field_type),
        Type::Map(map) => depth_of(&map.key_field.field_type).max(depth_of(&map.value_field.field_type)),
        _ => 0,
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
