//! Each of the catalog's caches is charged about what the allocator gets back when it is emptied.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch, StringViewArray};
use bytes::Bytes;
use crossdock_datafile::Cache;
use crossdock_plan::TableRef;
use crossdock_storage::Storage;

use crate::{Append, Catalog, TABLES_FOLDER};

/// Counts for each thread, so that tests beside this one do not disturb it.
struct CountingFrees;

thread_local! {
    static FREED_BYTES: Cell<usize> = const { Cell::new(0) };
}

// SAFETY: every call is passed on unchanged to the system's allocator.
unsafe impl GlobalAlloc for CountingFrees {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        FREED_BYTES.set(FREED_BYTES.get() + layout.size());
        // SAFETY: the caller's promises are the same.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingFrees = CountingFrees;

/// Empties the cache. Returns what it was charged, and what that has freed.
fn empty<K: Clone + Eq + Hash, V: Clone>(cache: &Cache<K, V>) -> (usize, usize) {
    let (charged, freed_before) = (cache.charged_bytes(), FREED_BYTES.get());
    cache.set_limit(0);
    (charged, FREED_BYTES.get() - freed_before)
}

async fn append_texts(catalog: &Catalog, table: &TableRef, columns: usize, letters: usize) {
    load_texts(catalog, table, columns, letters).await.commit().await.unwrap();
}

async fn load_texts(catalog: &Catalog, table: &TableRef, columns: usize, letters: usize) -> Append {
    let texts: ArrayRef = Arc::new(StringViewArray::from(vec!["a".repeat(letters), "z".repeat(letters)]));
    let rows =
        RecordBatch::try_from_iter((0..columns).map(|column| (format!("c{column}"), texts.clone()))).unwrap();
    let mut writer = crossdock_datafile::parquet_writer(Vec::new(), rows.schema()).unwrap();
    writer.write(&rows).unwrap();
    writer.finish().unwrap();
    let bytes = Bytes::from(std::mem::take(writer.output()));
    let mut append = catalog.begin_load(table).await.unwrap();
    let path = format!("{}/0.parquet", append.folder());
    catalog.shared.files.storage.put(&path, bytes.clone()).await.unwrap();
    append.add_loaded_file(&path, bytes.len() as u64).await.unwrap();
    append
}

#[tokio::test]
async fn no_cache_holds_much_more_than_it_is_charged() {
    let mut counts = Vec::new();
    for (columns, letters) in [(1, 1), (20, 32), (200, 300)] {
        let (storage, table) = (Storage::in_memory(), TableRef::current("public", "t"));
        crate::bootstrap(&storage).await.unwrap();
        let catalog = Catalog::open(storage.clone(), None).await.unwrap();
        for _ in 0..30 {
            append_texts(&catalog, &table, columns, letters).await;
            catalog.pin(&table).await.unwrap();
            catalog.live_files_in(&catalog.transaction().folder_of(&table).unwrap()).await.unwrap();
        }
        // A store in memory shares its bytes with the caches.
        for object in storage.list(TABLES_FOLDER).await.unwrap() {
            storage.delete(&object.path).await.unwrap();
        }
        let (shared, files) = (&catalog.shared, &catalog.shared.files);
        counts.extend([
            ("versions", columns, empty(&shared.versions)),
            ("file sets", columns, empty(&shared.live_files)),
            ("manifests", columns, empty(&files.manifests)),
            ("parsed metadata", columns, empty(&files.parsed)),
            ("recent files", columns, empty(&files.recent)),
        ]);
    }
    assert!(counts.iter().all(|&(.., (charged, freed))| freed > 0 && freed <= charged / 4 * 5), "{counts:?}");
}

#[tokio::test]
async fn no_cache_keeps_anything_of_a_dropped_table() {
    let (storage, table) = (Storage::in_memory(), TableRef::current("public", "t"));
    crate::bootstrap(&storage).await.unwrap();
    let catalog = Catalog::open(storage, None).await.unwrap();
    for _ in 0..5 {
        append_texts(&catalog, &table, 20, 32).await;
        catalog.pin(&table).await.unwrap();
        catalog.live_files_in(&catalog.transaction().folder_of(&table).unwrap()).await.unwrap();
    }
    let (shared, files) = (&catalog.shared, &catalog.shared.files);
    let charges = || {
        [
            shared.versions.charged_bytes(),
            shared.live_files.charged_bytes(),
            files.manifests.charged_bytes(),
            files.parsed.charged_bytes(),
            files.recent.charged_bytes(),
        ]
    };
    assert!(!charges().contains(&0));
    catalog.drop(crate::Kind::Table, &[table], false).await.unwrap();
    let emptied = async {
        while charges() != [0; 5] {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    assert!(tokio::time::timeout(Duration::from_secs(60), emptied).await.is_ok(), "{:?}", charges());
}

#[tokio::test]
async fn no_manifest_of_uncommitted_changes_outlasts_its_readers() {
    let (storage, table) = (Storage::in_memory(), TableRef::current("public", "t"));
    crate::bootstrap(&storage).await.unwrap();
    let catalog = Catalog::open(storage.clone(), None).await.unwrap();
    append_texts(&catalog, &table, 20, 32).await;
    let mut transaction = catalog.transaction();
    transaction.add(load_texts(&catalog, &table, 20, 32).await).unwrap();
    let preview = transaction.pin(&table).await.unwrap().unwrap();
    let stored = storage.list(TABLES_FOLDER).await.unwrap();
    let has_unstored_manifest = || {
        let is_found = Cell::new(false);
        catalog.shared.files.manifests.remove_where(|(_, url, _)| {
            is_found.set(is_found.get() || !stored.iter().any(|object| url.ends_with(&object.path)));
            false
        });
        is_found.get()
    };
    assert!(has_unstored_manifest());
    drop((transaction, preview));
    let emptied = async {
        while has_unstored_manifest() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    assert!(tokio::time::timeout(Duration::from_secs(60), emptied).await.is_ok());
}
