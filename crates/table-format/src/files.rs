//! Iceberg's metadata files, read from and written to the store.

use std::collections::{HashMap, HashSet};
use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crossdock_datafile::{Cache, Footer, Reader, WrittenFile};
use crossdock_measurements::{Measurements, table_folder};
use crossdock_protocol::{Access, Deletion, ErrorKind, FileId, FileTag, FileVersion, Grant, Result};
use crossdock_storage::{Storage, TABLES_FOLDER};
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use iceberg::io::FileIO;
use iceberg::spec::{
    FormatVersion, ManifestFile, ManifestListWriter, PartitionField, SchemaRef, Snapshot, TableMetadata,
};
use parking_lot::Mutex;
use serde_json::Value;
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_128;

use crate::avro::Container;
use crate::cache_sizes::CacheSizes;
use crate::errors::{damaged, refused};
use crate::limits::{CONCURRENT_READS, LARGEST_METADATA_BYTES};
use crate::locations::{Locations, NoLocations};
use crate::manifest::Manifest;
use crate::manifest_list::{self, LiveCounts};
use crate::manifest_schema::ManifestSchema;
use crate::manifest_writer::{self, Entry, Header};
use crate::outline::SUFFIX as OUTLINE_SUFFIX;
use crate::partitions::PartitionBounds;
use crate::{checksum, delete_ranges, entry, metadata};

pub const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
pub const METADATA_SUFFIX: &str = "metadata.json";
/// What even the smallest cached manifest holds, with its key.
const MANIFEST_ENTRY_BYTES: usize = 2 << 10;
const CONCURRENT_DELETIONS: usize = 16;
const COMMIT_BUFFER_BYTES: usize = 2 << 20;

/// A manifest's version and URL, and the fingerprint of the schema that it was decoded by. That is inverted once its
/// position deletes have been measured.
type ManifestKey = (FileVersion, String, u128);

#[derive(Clone)]
pub struct Files {
    pub storage: Storage,
    pub reader: Reader,
    /// What the ids of the table's files have in common.
    pub version: FileVersion,
    /// Whether the table's location or catalog has `trust_statistics`.
    pub trusts_statistics: bool,
    pub measurements: Measurements,
    /// The [`table_folder`] of the table's measurements. Without one, nothing is measured.
    pub measured_in: Option<Arc<str>>,
    pub manifests: Arc<Cache<ManifestKey, Arc<Manifest>>>,
    /// The true bounds of the partitions in other programs' manifests. They stay long after the manifests have been evicted.
    pub(crate) partition_summaries: Arc<Cache<ManifestKey, Arc<[PartitionBounds]>>>,
    /// The locations in which any table may have files.
    pub locations: Arc<dyn Locations>,
    /// By path, the small files that commits have written lately. A busy table's next commit and reads need them at once.
    pub recent: Arc<Cache<String, Bytes>>,
    /// By path. Every append to a busy table begins from the same metadata as many others.
    pub parsed: Arc<Cache<String, Arc<ParsedMetadata>>>,
    /// The files that have been deleted or discarded, and may still be in a cache.
    stale: Arc<Mutex<HashSet<FileTag>>>,
    /// Only a view for a table's current files uses `recent`. The others must find out which files are gone.
    uses_recent: bool,
    buffer: Option<Arc<Mutex<WriteBuffer>>>,
}

pub struct ParsedMetadata {
    metadata: TableMetadata,
    memory_bytes: usize,
}

/// The writes of one commit, or those by which a transaction reads its own changes.
struct WriteBuffer {
    /// By path, what has not been sent to the store.
    unsent: HashMap<String, Bytes>,
    /// A file that does not fit is sent at once.
    free_bytes: usize,
    paths: Vec<String>,
    /// Present if writes outside the cluster stay in memory too. They are kept by URL.
    outside: Option<HashMap<String, Bytes>>,
    /// See [`Files::stale`].
    stale: Arc<Mutex<HashSet<FileTag>>>,
}

impl Drop for WriteBuffer {
    /// Files that never reached a store are never deleted from one, so nothing else would take them out of the caches.
    fn drop(&mut self) {
        let unsent = self.unsent.keys().chain(self.outside.iter().flat_map(HashMap::keys));
        self.stale.lock().extend(unsent.map(|path| FileTag::of(path)));
    }
}

impl Files {
    pub fn new(storage: Storage, reader: Reader, sizes: CacheSizes) -> Self {
        let manifests = Cache::new(sizes.manifests, |manifest: &Arc<Manifest>| {
            MANIFEST_ENTRY_BYTES + manifest.memory_bytes()
        });
        Self {
            measurements: Measurements::new(storage.clone(), sizes.measurements),
            measured_in: None,
            storage,
            reader,
            version: FileVersion::Unique,
            trusts_statistics: false,
            manifests: Arc::new(manifests),
            partition_summaries: Arc::new(Cache::new(sizes.partition_summaries, |fields| {
                fields.iter().map(|field| field.bounds.memory_bytes()).sum()
            })),
            locations: Arc::new(NoLocations),
            recent: Arc::new(Cache::new(sizes.recent_files, Bytes::len)),
            parsed: Arc::new(Cache::new(sizes.parsed_metadata, |parsed| parsed.memory_bytes)),
            stale: Arc::default(),
            uses_recent: false,
            buffer: None,
        }
    }

    /// A view of the files that `access` covers. It shares this one's caches.
    pub fn with_access(&self, access: &Access, version: FileVersion) -> Self {
        Self {
            storage: self.storage.with_access(access),
            reader: self.reader.with_access(access),
            version,
            measured_in: None,
            ..self.clone()
        }
    }

    /// A view whose access grows by the locations that one query turns out to need. See [`Self::admit`].
    pub fn for_own_table(&self, folder: &str) -> Self {
        let files = self.with_access(&Access::to_own_table(folder), FileVersion::Unique);
        Self { measured_in: Some(table_folder(folder, "")), uses_recent: true, ..files }
    }

    /// Fails unless tasks may read `url`. If a location is what allows that, its grant is added to their access.
    pub fn admit(&self, url: &str) -> Result<()> {
        self.storage.check_access(url).or_else(|refusal| {
            self.storage.access().add(self.location_of(url).ok_or(refusal)?);
            self.storage.check_access(url)
        })
    }

    /// Like [`Self::admit`], for a folder that is to be written. Only a writable location counts.
    pub fn admit_for_writing(&self, folder: &str) -> Result<()> {
        self.storage.check_access(folder).or_else(|refusal| {
            let Some(grant) = self.locations.grant_for_writing(folder) else {
                return Err(refusal
                    .with_hint("An administrator can allow it with CREATE LOCATION ... WITH (writable)."));
            };
            self.storage.access().add(grant);
            self.storage.check_access(folder)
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
        self.locations.grant_for_reading(url)
    }

    /// The path of `url`, if that is in the cluster's own tables.
    pub fn own_path<'a>(&self, url: &'a str) -> Option<&'a str> {
        path_of(&self.storage, url).ok().filter(|path| self.storage.access().covers_own(path))
    }

    pub fn using_recent(&self) -> Self {
        Self { uses_recent: true, ..self.clone() }
    }

    /// A view of the same files whose writes never reach the store.
    pub fn writing_to_memory(&self) -> Self {
        self.buffering(usize::MAX, Some(HashMap::new()))
    }

    /// A view whose writes are durable only after [`Self::flush`]. So they take one round trip, though each names the next.
    pub fn for_commit(&self) -> Self {
        self.buffering(COMMIT_BUFFER_BYTES, None).using_recent()
    }

    fn buffering(&self, free_bytes: usize, outside: Option<HashMap<String, Bytes>>) -> Self {
        let stale = self.stale.clone();
        let buffer = WriteBuffer { unsent: HashMap::new(), free_bytes, paths: Vec::new(), outside, stale };
        Self { buffer: Some(Arc::new(Mutex::new(buffer))), ..self.clone() }
    }

    pub async fn flush(&self) -> Result<()> {
        let Some(buffer) = &self.buffer else { return Ok(()) };
        let unsent = std::mem::take(&mut buffer.lock().unsent);
        try_join_all(unsent.iter().map(|(path, bytes)| self.send(path, bytes.clone()))).await?;
        unsent.into_iter().for_each(|(path, bytes)| self.recent.insert(path, bytes));
        Ok(())
    }

    pub fn written_paths(&self) -> Vec<String> {
        self.buffer.as_ref().map_or_else(Vec::new, |buffer| buffer.lock().paths.clone())
    }

    pub fn in_memory(&self, path: &str) -> Option<Bytes> {
        let unsent = self.buffer.as_ref().and_then(|buffer| buffer.lock().unsent.get(path).cloned());
        unsent.or_else(|| self.recent.get(&self.uses_recent.then(|| path.to_owned())?))
    }

    pub async fn put(&self, path: &str, bytes: Bytes) -> Result<()> {
        if let Some(buffer) = &self.buffer {
            let mut buffer = buffer.lock();
            buffer.paths.push(path.to_owned());
            if let Some(free_bytes) = buffer.free_bytes.checked_sub(bytes.len()) {
                buffer.free_bytes = free_bytes;
                buffer.unsent.insert(path.to_owned(), bytes);
                return Ok(());
            }
        }
        self.send(path, bytes).await
    }

    /// An outline is only a cache, so nobody waits for a lost store, or fails, for its sake.
    async fn send(&self, path: &str, bytes: Bytes) -> Result<()> {
        if !path.ends_with(OUTLINE_SUFFIX) {
            return self.storage.put(path, bytes).await;
        }
        if let Err(error) =
            self.storage.clone().giving_up_on_lost_stores(Duration::ZERO).put(path, bytes).await
        {
            tracing::warn!(%error, "cannot save a snapshot's outline");
        }
        Ok(())
    }

    /// The whole of a file that a table's metadata names.
    pub async fn read(&self, url: &str) -> Result<Bytes> {
        self.read_with(url, |bytes| async { Ok(bytes) }).await
    }

    /// What `decode` makes of the first copy of that file which passes its checksum, and which it can decode.
    async fn read_with<T: Send, F: Future<Output = Result<T>> + Send>(
        &self,
        url: &str,
        decode: impl Fn(Bytes) -> F + Send + Sync,
    ) -> Result<T> {
        let (store, path) = self.resolve(url)?;
        let outside = || self.buffer.as_ref()?.lock().outside.as_ref()?.get(url).cloned();
        if let Some(bytes) = self.storage.path_of(url).and_then(|path| self.in_memory(path)).or_else(outside)
        {
            return decode(bytes).await;
        }
        let verified = |bytes| async { decode(checksum::verify(url, bytes)?).await };
        store.get_decoded(path, LARGEST_METADATA_BYTES, verified).await
    }

    async fn write(&self, url: &str, bytes: Bytes) -> Result<()> {
        if let Some(path) = self.own_path(url) {
            return self.put(path, bytes).await;
        }
        if let Some(buffer) = &self.buffer
            && let Some(outside) = &mut buffer.lock().outside
        {
            outside.insert(url.to_owned(), bytes);
            return Ok(());
        }
        let (store, path) = self.storage.resolve(url)?;
        store.put(path, bytes).await
    }

    pub fn url_in(&self, folder: &str, name: &str) -> String {
        self.storage.url_of(&format!("{folder}/{name}"))
    }

    pub fn id_of(&self, file: &WrittenFile) -> FileId {
        // With several stores, the URL of a folder need not begin as those of its files do.
        let url = self.own_path(&file.url).map_or_else(|| file.url.clone(), |path| self.storage.url_of(path));
        FileId { url: url.into(), bytes: file.bytes, version: self.version.clone() }
    }

    pub async fn footer_of(&self, file: &WrittenFile) -> Result<Arc<Footer>> {
        self.reader.footer(&self.id_of(file)).await
    }

    /// Tells the file at `url` from others that have had that URL. `added_by` is the snapshot that added it
    /// to the table with the UUID `table`.
    pub fn version_of(&self, url: &str, table: Uuid, added_by: i64) -> FileVersion {
        // Each of our own writes has a new folder, named by a UUID. Other tools choose their files' names.
        let folder = self.own_path(url).and_then(|path| path.split('/').nth(2));
        if folder.is_some_and(|folder| Uuid::try_parse(folder).is_ok()) {
            return FileVersion::Unique;
        }
        self.version_in_log(url, table, added_by)
    }

    /// The same for a file that is not ours. `added_by` is whatever tells its commit from the table's others.
    pub fn version_in_log(&self, url: &str, table: Uuid, added_by: i64) -> FileVersion {
        let identity = format!("{:?} {table} {added_by} {}", self.version, self.storage.service_of(url));
        FileVersion::OfTable(Uuid::from_u128(xxh3_128(identity.as_bytes())))
    }

    /// Returns a table's metadata as it is stored, without the versions in its [archive](crate::archive). The JSON is
    /// needed to write its next metadata.
    pub async fn stored_metadata(&self, path: &str) -> Result<(TableMetadata, Value)> {
        let decode = |bytes| async {
            let bytes = checksum::verify(path, bytes)?;
            let json = checksum::parse_json(&bytes).map_err(|error| damaged(path, error))?;
            Ok((metadata::parse(&json).map_err(|error| damaged(path, error))?, json))
        };
        match self.in_memory(path) {
            Some(bytes) => decode(bytes).await,
            None => self.storage.get_decoded(path, u64::MAX, decode).await,
        }
    }

    /// As [`Self::stored_metadata`], for the metadata that a table's pointer names.
    pub async fn current_metadata(&self, path: &str) -> Result<TableMetadata> {
        /// A snapshot's summary is a map of short strings.
        const MEMORY_PER_JSON_BYTE: usize = 4;
        /// A schema indexes its columns in several ways.
        const MEMORY_PER_COLUMN: usize = 256;
        let load = async {
            let (metadata, json) = self.using_recent().stored_metadata(path).await?;
            let columns: usize =
                metadata.schemas_iter().map(|schema| schema.as_struct().fields().len()).sum();
            Ok(Arc::new(ParsedMetadata {
                metadata,
                memory_bytes: MEMORY_PER_JSON_BYTE * json.to_string().len() + MEMORY_PER_COLUMN * columns,
            }))
        };
        Ok(self.parsed.get_or_load(path.to_owned(), load).await?.metadata.clone())
    }

    /// The JSON of a table's metadata that another program has written, and perhaps compressed.
    pub async fn foreign_metadata(&self, url: &str) -> Result<Value> {
        let parse = |stored: &[u8]| {
            let mut inflated = Vec::new();
            if stored.starts_with(&GZIP_MAGIC) {
                flate2::read::GzDecoder::new(stored)
                    .take(LARGEST_METADATA_BYTES)
                    .read_to_end(&mut inflated)?;
            }
            let json = checksum::parse_json(if inflated.is_empty() { stored } else { &inflated });
            json.map_err(|error| ErrorKind::Corrupt.with(error.to_string()))
        };
        self.decode(url, parse).await
    }

    pub async fn write_json(&self, path: &str, json: &Value) -> Result<()> {
        self.put(path, checksum::add(json.to_string().as_bytes())).await
    }

    pub async fn delete(&self, paths: impl IntoIterator<Item = String>) -> Result<()> {
        let delete = |path: String| async move {
            self.storage.delete(&path).await?;
            self.stale.lock().insert(FileTag::of(&path));
            Ok(())
        };
        let deletions: Vec<_> = paths.into_iter().map(delete).collect();
        stream::iter(deletions).buffer_unordered(CONCURRENT_DELETIONS).try_collect().await
    }

    pub async fn delete_folder(&self, folder: &str) -> Result<()> {
        self.storage.delete_prefix(folder).await?;
        self.stale.lock().insert(FileTag::of_folder(folder));
        Ok(())
    }

    /// Returns the files that have been deleted or discarded since the last call.
    pub fn take_stale(&self) -> HashSet<FileTag> {
        std::mem::take(&mut *self.stale.lock())
    }

    /// Takes deleted files out of the caches.
    pub fn forget(&self, deletion: &Deletion) {
        let is_stale = |path: &String| deletion.includes(FileTag::of(path));
        self.manifests.remove_where(|(_, url, _)| is_stale(url));
        self.partition_summaries.remove_where(|(_, url, _)| is_stale(url));
        self.parsed.remove_where(is_stale);
        self.recent.remove_where(is_stale);
        self.reader.forget_files(deletion);
    }

    pub async fn manifest_list(&self, snapshot: &Snapshot) -> Result<Vec<ManifestFile>> {
        let manifests = self.decode(snapshot.manifest_list(), manifest_list::decode).await?;
        if manifest_list::is_cut_short(&manifests, snapshot) {
            return Err(damaged(snapshot.manifest_list(), "it names fewer files than its snapshot has"));
        }
        Ok(manifests)
    }

    /// The same, for a list that is to be written again. Version 1 may leave out the counts of files and
    /// rows, which later versions require, so those are taken from the manifests.
    pub async fn counted_manifest_list(&self, snapshot: &Snapshot) -> Result<Vec<ManifestFile>> {
        let counted = self.manifest_list(snapshot).await?.into_iter().map(|mut listed| async move {
            let files = [listed.added_files_count, listed.existing_files_count, listed.deleted_files_count];
            let rows = [listed.added_rows_count, listed.existing_rows_count, listed.deleted_rows_count];
            if !files.contains(&None) && !rows.contains(&None) {
                return Ok(listed);
            }
            let url = listed.manifest_path.clone();
            let count = move |bytes: &[u8]| {
                manifest_writer::count(&entry::entries(&Container::decode(bytes)?, &[])?, &mut listed);
                Ok(listed)
            };
            self.decode(&url, count).await
        });
        stream::iter(counted.collect::<Vec<_>>()).buffered(CONCURRENT_READS).try_collect().await
    }

    async fn decode<T: Send + 'static>(
        &self,
        url: &str,
        decode: impl FnOnce(&[u8]) -> Result<T> + Clone + Send + Sync + 'static,
    ) -> Result<T> {
        let decode_copy = |bytes: Bytes| async {
            let decode = decode.clone();
            let decoded = crossdock_resources::blocking(move || Ok(decode(&bytes))).await;
            decoded
                .map_err(|error| if error.kind == ErrorKind::Internal { damaged(url, error) } else { error })?
                .map_err(|error| match error.kind {
                    ErrorKind::OutOfMemory => error.context(url),
                    _ => error.context(format_args!("{url} is damaged")),
                })
        };
        self.read_with(url, decode_copy).await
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

    /// A manifest without its bounds and partitions, for those who ask only which files it names.
    pub async fn manifest(&self, listed: &ManifestFile) -> Result<Arc<Manifest>> {
        self.manifest_at(&listed.manifest_path, listed.added_snapshot_id, &Arc::default()).await
    }

    pub(crate) fn manifest_key(&self, url: &str, added_by: i64, schema: &ManifestSchema) -> ManifestKey {
        (self.version_of(url, Uuid::nil(), added_by), url.to_owned(), schema.fingerprint)
    }

    /// `added_by` is the snapshot that added it. That does not matter for a manifest that we wrote ourselves.
    pub async fn manifest_at(
        &self,
        url: &str,
        added_by: i64,
        schema: &Arc<ManifestSchema>,
    ) -> Result<Arc<Manifest>> {
        let key = self.manifest_key(url, added_by, schema);
        let schema = schema.clone();
        let load = self.decode(url, move |bytes| Manifest::decode(bytes, &schema).map(Arc::new));
        self.manifests.get_or_load(key, load).await
    }

    /// Like [`Self::manifest_at`], for those who ask which data files a delete file applies to.
    pub async fn measured_manifest_at(
        &self,
        url: &str,
        added_by: i64,
        schema: &Arc<ManifestSchema>,
    ) -> Result<Arc<Manifest>> {
        let stated = self.manifest_at(url, added_by, schema).await?;
        if self.trusts_statistics || !stated.files.iter().any(delete_ranges::has_unchecked_range) {
            return Ok(stated);
        }
        let key = (self.version_of(url, Uuid::nil(), added_by), url.to_owned(), !schema.fingerprint);
        let schema = schema.clone();
        let load = async {
            let mut manifest = self.decode(url, move |bytes| Manifest::decode(bytes, &schema)).await?;
            delete_ranges::measure(self, &mut manifest, added_by).await;
            Ok(Arc::new(manifest))
        };
        self.manifests.get_or_load(key, load.boxed()).await
    }

    /// The whole entries of a manifest's live files, for rewriting them.
    pub async fn live_entries(
        &self,
        listed: &ManifestFile,
        schema: SchemaRef,
        spec: Vec<PartitionField>,
    ) -> Result<(Header, Vec<Entry>)> {
        let url = &listed.manifest_path;
        let inherited = listed.clone();
        let decode = move |bytes: &[u8]| manifest_writer::existing_entries(bytes, &inherited, &schema, spec);
        let (header, entries) = self.decode(url, decode).await?;
        let rows = entries.iter().map(|entry| entry.rows).fold(0, u64::saturating_add);
        LiveCounts::of(listed).check(url, entries.len() as u64, rows)?;
        Ok((header, entries))
    }

    /// Returns `listed` with the summary of partitions that its manifest's entries give.
    pub async fn summarized(
        &self,
        listed: &ManifestFile,
        schema: SchemaRef,
        spec: Vec<PartitionField>,
    ) -> Result<ManifestFile> {
        let stated = listed.clone();
        let summarize = move |bytes: &[u8]| {
            let (header, _) = manifest_writer::existing_entries(bytes, &stated, &schema, spec)?;
            Ok(ManifestFile { partitions: header.summaries(bytes)?, ..stated })
        };
        self.decode(&listed.manifest_path, summarize).await
    }

    pub async fn write_manifest(
        &self,
        url: String,
        format: FormatVersion,
        snapshot_id: i64,
        (header, entries): (Header, Vec<Entry>),
    ) -> Result<ManifestFile> {
        let encoded =
            tokio::task::spawn_blocking(move || header.encode(&entries, url, format, snapshot_id)).await;
        let (mut manifest, bytes) =
            encoded.map_err(|error| ErrorKind::Internal.with(error.to_string()))??;
        let bytes = checksum::add(&bytes);
        manifest.manifest_length = bytes.len() as i64;
        self.write(&manifest.manifest_path, bytes).await?;
        Ok(manifest)
    }
}

/// For metadata that comes with no snapshot of ours.
pub fn loose_metadata_path(table_folder: &str) -> String {
    format!("{table_folder}/metadata/{}.{METADATA_SUFFIX}", Uuid::new_v4().simple())
}

/// Only the tables' folder counts, or a client's manifest could name the spool or the root.
pub(crate) fn path_of<'a>(storage: &Storage, url: &'a str) -> Result<&'a str> {
    let path = storage.path_of(url).filter(|path| path.split('/').next() == Some(TABLES_FOLDER));
    path.ok_or_else(|| ErrorKind::Unsupported.with(format!("{url} lies outside the cluster's tables")))
}

/// The path of a file that lives and dies with a manifest list.
pub fn beside(list: &str, suffix: &str) -> String {
    format!("{}.{suffix}", list.strip_suffix(".avro").unwrap_or(list))
}
