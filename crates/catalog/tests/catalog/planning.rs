//! A scan is planned from as little metadata as its filter allows.

use arrow::datatypes::DataType;
use crossdock_catalog::Catalog;
use crossdock_plan::{BinaryOperator, Expression, FileSplit, Scan, SourceId};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::Storage;

use crate::fixture::*;

pub async fn splits(catalog: &Catalog, table: &str, equal_to: Option<i64>) -> Vec<FileSplit> {
    try_splits(catalog, table, equal_to).await.unwrap()
}

async fn try_splits(catalog: &Catalog, table: &str, equal_to: Option<i64>) -> Result<Vec<FileSplit>> {
    let pinned = catalog.pin(&name(table)).await.unwrap().unwrap();
    let column = || Expression::column(0, DataType::Int64);
    let filter = equal_to.map(|value| {
        Expression::predicate(column(), BinaryOperator::Equal, Expression::literal(value.into()))
    });
    let scan = Scan {
        files: Default::default(),
        source: SourceId(0),
        table: name(table),
        columns: pinned.columns().to_vec(),
        filter,
        output: vec![0],
    };
    pinned.splits(&scan, Vec::new()).await
}

#[tokio::test]
async fn a_cold_query_opens_only_the_manifests_and_files_that_it_needs() {
    let storage = Storage::in_memory();
    let catalog = open(&storage).await;
    stage(&catalog, &storage, "t", (0..2500).map(|file| file * 10..file * 10 + 10))
        .await
        .commit()
        .await
        .unwrap();
    let others = [files(&storage, ".parquet").await, files(&storage, ".avro").await].concat();
    stage(&catalog, &storage, "t", [50_000..50_010, 50_010..50_020]).await.commit().await.unwrap();
    let everything = splits(&catalog, "t", None).await;
    assert_eq!((everything.len(), everything.iter().map(|split| split.rows).sum::<u64>()), (2502, 25_020));

    for path in others {
        storage.delete(&path).await.unwrap();
    }
    let cold = open(&storage).await;
    let [split] = &splits(&cold, "t", Some(50_010)).await[..] else { panic!("one file holds it") };
    assert!(split.file.url.ends_with("00001.parquet"));
    let statistics = cold.pin(&name("t")).await.unwrap().unwrap().statistics().clone();
    assert_eq!((statistics.rows, &statistics.columns[0].max), (25_020, &Some(50_019i64.into())));
}

#[tokio::test]
async fn a_damaged_outline_is_made_again() {
    let storage = Storage::in_memory();
    load(&open(&storage).await, &storage, "t", 0..10).await;
    let [outline] = &files(&storage, ".outline").await[..] else { panic!("there is one snapshot") };
    let sound = storage.get(outline).await.unwrap();
    let mut damaged = sound.to_vec();
    damaged[sound.len() - 15] ^= 0x7f;
    storage.put(outline, damaged.into()).await.unwrap();
    assert_eq!(splits(&open(&storage).await, "t", Some(9)).await.len(), 1);
    assert_eq!(storage.get(outline).await.unwrap(), sound);
}

#[tokio::test]
async fn a_manifest_that_is_cut_anywhere_is_an_error_and_never_a_smaller_table() {
    let storage = Storage::in_memory();
    stage(&open(&storage).await, &storage, "t", (0..300).map(|file| file..file + 1))
        .await
        .commit()
        .await
        .unwrap();
    let path = files(&storage, ".avro").await.into_iter().find(|path| path.contains("manifest")).unwrap();
    let whole = storage.get(&path).await.unwrap();
    // Each block ends with the same 16 bytes.
    let block_ends: Vec<_> =
        (16..whole.len()).filter(|&end| whole[end - 16..end] == whole[whole.len() - 16..]).collect();
    assert!(block_ends.len() > 1);
    for length in block_ends.into_iter().chain((0..whole.len()).step_by(997)) {
        storage.put(&path, whole.slice(..length)).await.unwrap();
        let error = try_splits(&open(&storage).await, "t", None).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Corrupt, "{error}");
    }
}
