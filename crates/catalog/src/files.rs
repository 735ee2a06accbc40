//! Iceberg's metadata files, read from and written to the store.
//!
//! The `iceberg` crate encodes them in memory, and never touches the store itself.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_datafile::{Cache, Footer, Reader, WrittenFile};
use crossdock_protocol::{Access, Error, ErrorKind, FileId, FileVersion, Grant, Result};
use crossdock_storage::Storage;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::io::FileIO;
use iceberg::spec::{
    FormatVersion, ManifestEntry, ManifestFile, ManifestList, ManifestListWriter, ManifestMetadata,
    ManifestStatus, ManifestWriter, ManifestWriterBuilder, PartitionSpec, SchemaRef, Snapshot, TableMetadata,
    Type,
};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value;
use uuid::Uuid;

use crate::avro::check_lengths;
use crate::checksum;
use crate::manifest::Manifest;
use crate::sources::connections::Connections;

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
    /// The locations in which any table may have files. `Catalog::connections` keeps this current.
    pub connections: Arc<Mutex<Arc<Connections>>>,
    /// If set, what is written stays here, by path. It is how a transaction reads its own writes.
    memory: Option<Arc<Mutex<HashMap<String, Bytes>>>>,
    /// If set, the paths of the files that have been written through this view.
    written: Option<Arc<Mutex<Vec<String>>>>,
}

impl Files {
    pub fn new(storage: Storage, reader: Reader) -> Self {
        let manifests = Cache::new(MANIFEST_CACHE_BYTES, |manifest: &Arc<Manifest>| manifest.memory_bytes());
        Self {
            storage,
            reader,
            version: FileVersion::Unique,
            manifests: Arc::new(manifests),
            connections: Arc::default(),
            memory: None,
            written: None,
        }
    }

    /// A view of the files that `access` covers. It shares this one's caches.
    pub fn with_access(&self, access: &Access, version: FileVersion) -> Self {
        Self {
            storage: self.storage.with_access(access),
            reader: self.reader.with_access(access),
            version,
            ..self.clone()
        }
    }

    /// A view whose access grows by the locations that one query turns out to need. See [`Self::admit`].
    pub fn for_own_table(&self) -> Self {
        self.with_access(&Access::to_own_tables(), FileVersion::Unique)
    }

    /// Fails unless tasks may read `url`. If a location is what allows that, its grant is added to their access.
    pub fn admit(&self, url: &str) -> Result<()> {
        self.storage.check_access(url).or_else(|refusal| {
            self.storage.access().add(self.location_of(url).ok_or(refusal)?);
            self.storage.check_access(url)
        })
    }

    /// The store that holds `url`, and the path within it. Unlike [`Self::admit`], it gives tasks nothing.
    pub fn resolve<'a>(&self, url: &'a str) -> Result<(Storage, &'a str)> {
        self.storage.resolve(url).or_else(|refusal| {
            self.storage.with_access(&Access::to(vec![self.location_of(url).ok_or(refusal)?])).resolve(url)
        })
    }

    /// Any user may read a table, so the locations that are for administrators do not count.
    fn location_of(&self, url: &str) -> Option<Grant> {
        self.connections.lock().grant_for(url, false, false)
    }

    /// The path of `url`, if that is in the cluster's own tables.
    pub fn own_path<'a>(&self, url: &'a str) -> Option<&'a str> {
        path_of(&self.storage, url).ok().filter(|_| self.storage.access().covers_own_tables())
    }

    /// A view of the same files whose writes never reach the store.
    pub fn writing_to_memory(&self) -> Self {
        Self { memory: Some(Arc::default()), ..self.clone() }
    }

    /// A view of the same files that notes its writes, for [`Self::written_paths`].
    pub fn noting_writes(&self) -> Self {
        Self { written: Some(Arc::default()), ..self.clone() }
    }

    pub fn written_paths(&self) -> Vec<String> {
        self.written.as_ref().map_or_else(Vec::new, |written| written.lock().clone())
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
        if let Some(written) = &self.written {
            written.lock().push(path.to_owned());
        }
        let Some(memory) = &self.memory else { return self.storage.put(path, bytes).await };
        memory.lock().insert(path.to_owned(), bytes);
        Ok(())
    }

    /// The whole of a file that a table's metadata names.
    pub async fn read(&self, url: &str) -> Result<Bytes> {
        if let Some(bytes) = self.storage.path_of(url).and_then(|path| self.in_memory(path)) {
            return Ok(bytes);
        }
        let (store, path) = self.resolve(url)?;
        checksum::verify(url, store.get(path).await?)
    }

    async fn write(&self, url: &str, bytes: Bytes) -> Result<()> {
        if let Some(path) = self.own_path(url) {
            return self.put(path, bytes).await;
        }
        let (store, path) = self.storage.resolve(url)?;
        store.put(path, bytes).await
    }

    pub async fn footer_of(&self, file: &WrittenFile) -> Result<Arc<Footer>> {
        // With several stores, the URL of a folder need not begin as those of its files do.
        let url = self.own_path(&file.url).map_or_else(|| file.url.clone(), |path| self.storage.url_of(path));
        self.reader
            .footer(&FileId { url: url.into(), bytes: file.bytes, version: self.version.clone() })
            .await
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
        // The Avro library panics at some damaged schemas.
        let list = std::panic::catch_unwind(|| ManifestList::parse_with_version(&bytes, format));
        let list = list.map_err(|_| damaged(url, "its Avro schema is not valid"))?;
        Ok(list.map_err(|error| damaged(url, error))?.consume_entries().into_iter().collect())
    }

    pub async fn write_manifest_list(
        &self,
        snapshot: &Snapshot,
        format: FormatVersion,
        manifests: Vec<ManifestFile>,
    ) -> Result<()> {
        let (memory, url) = (FileIO::new_with_memory(), snapshot.manifest_list());
        let encode = async {
            let output = memory.new_output(url)?.writer().await?;
            let (id, parent) = (snapshot.snapshot_id(), snapshot.parent_snapshot_id());
            let sequence = snapshot.sequence_number();
            let mut writer = match format {
                FormatVersion::V1 => ManifestListWriter::v1(output, id, parent),
                FormatVersion::V2 => ManifestListWriter::v2(output, id, parent, sequence),
                FormatVersion::V3 => {
                    ManifestListWriter::v3(output, id, parent, sequence, snapshot.first_row_id())
                }
            };
            writer.add_manifests(manifests.into_iter())?;
            writer.close().await?;
            memory.new_input(url)?.read().await
        };
        self.write(url, checksum::add(&encode.await.map_err(refused)?)).await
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
        url: String,
        format: FormatVersion,
        snapshot_id: i64,
        schema: &SchemaRef,
        spec: &PartitionSpec,
        entries: Vec<ManifestEntry>,
    ) -> Result<ManifestFile> {
        let memory = FileIO::new_with_memory();
        let builder = ManifestWriterBuilder::new(
            memory.new_output(&url).map_err(refused)?,
            Some(snapshot_id),
            schema.clone(),
            spec.clone(),
        );
        let runtime = tokio::runtime::Handle::current();
        let encode = async move {
            let mut writer = match format {
                FormatVersion::V1 => builder.build_v1(),
                FormatVersion::V2 => builder.build_v2_data(),
                FormatVersion::V3 => builder.build_v3_data(),
            };
            entries.into_iter().try_for_each(|entry| add_entry(&mut writer, entry))?;
            Ok((writer.write_manifest_file().await?, memory.new_input(&url)?.read().await?))
        };
        let encoded = tokio::task::spawn_blocking(move || runtime.block_on(encode)).await;
        let (mut manifest, bytes): (ManifestFile, Bytes) =
            encoded.map_err(|error| ErrorKind::Internal.with(error.to_string()))?.map_err(refused)?;
        let bytes = checksum::add(&bytes);
        manifest.manifest_length = bytes.len() as i64;
        self.write(&manifest.manifest_path, bytes).await?;
        Ok(manifest)
    }
}

/// For metadata that another party wrote, which may use parts of Iceberg that we do not know.
pub(crate) fn parse_metadata(json: &Value) -> Result<TableMetadata> {
    TableMetadata::deserialize(json).map_err(|error| match unknown_type(&json["schemas"]) {
        Some(name) => ErrorKind::Unsupported.with(format!("the Iceberg type {name} cannot be read")),
        None => ErrorKind::Unsupported.with(format!(
            "its metadata, of format version {}, cannot be read: {error}",
            json["format-version"]
        )),
    })
}

fn unknown_type(schema: &Value) -> Option<&str> {
    match schema {
        Value::Array(items) => items.iter().find_map(unknown_type),
        Value::Object(members) => ["fields", "type", "element", "key", "value"]
            .iter()
            .find_map(|key| unknown_type(members.get(*key)?)),
        Value::String(name) => Some(name.as_str())
            .filter(|name| ["unknown", "geometry", "geography"].iter().any(|new| name.starts_with(new))),
        _ => None,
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
