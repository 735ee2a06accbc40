//! Tables of one integer column.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use crossdock_catalog::{Append, Catalog, TABLES_FOLDER};
use crossdock_plan::TableRef;
use crossdock_storage::Storage;

pub fn name(name: &str) -> TableRef {
    TableRef::current("public", name)
}

/// Creates the cluster first, unless it exists.
pub async fn open(storage: &Storage) -> Catalog {
    if let Err(error) = crossdock_catalog::bootstrap(storage).await {
        assert_eq!(error.kind, crossdock_protocol::ErrorKind::AlreadyExists, "{error}");
    }
    Catalog::open(storage.clone(), None).await.unwrap()
}

/// An append with one file for each range, not yet committed.
pub async fn stage(
    catalog: &Catalog,
    storage: &Storage,
    table: &str,
    files: impl IntoIterator<Item = Range<i64>>,
) -> Append {
    let mut append = catalog.begin_load(&name(table)).await.unwrap();
    for (number, values) in files.into_iter().enumerate() {
        let rows =
            RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from_iter_values(values)) as ArrayRef)])
                .unwrap();
        let mut writer = crossdock_datafile::parquet_writer(Vec::new(), rows.schema()).unwrap();
        writer.write(&rows).unwrap();
        writer.finish().unwrap();
        let path = format!("{}/{number:05}.parquet", append.folder());
        let bytes = std::mem::take(writer.output());
        let length = bytes.len() as u64;
        storage.put(&path, bytes.into()).await.unwrap();
        append.add_loaded_file(&path, length).await.unwrap();
    }
    append
}

pub async fn load(catalog: &Catalog, storage: &Storage, table: &str, values: Range<i64>) {
    stage(catalog, storage, table, [values]).await.commit().await.unwrap();
}

pub async fn rows(catalog: &Catalog, table: &str) -> Option<u64> {
    catalog.pin(&name(table)).await.unwrap().map(|table| table.statistics().rows)
}

/// The tables' files whose paths end in `suffix`.
pub async fn files(storage: &Storage, suffix: &str) -> Vec<String> {
    let objects = storage.list(TABLES_FOLDER).await.unwrap();
    objects.into_iter().map(|object| object.path).filter(|path| path.ends_with(suffix)).collect()
}

pub fn checkpoint(catalog: &Catalog) -> crossdock_protocol::Checkpoint {
    catalog.checkpoint()
}
