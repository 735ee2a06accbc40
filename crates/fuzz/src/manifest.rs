//! An Iceberg manifest or manifest list, as the first byte says, put in the place of a small table's own.

use std::sync::LazyLock;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, Field};
use bytes::Bytes;
use crossdock_catalog::{Catalog, TABLES_FOLDER};
use crossdock_plan::TableRef;
use crossdock_protocol::Result;
use crossdock_resources::Resources;
use crossdock_storage::Storage;

use crate::{parquet_file, rows};

/// The kinds of input, by a part of their file's name.
const KINDS: [&str; 2] = ["/manifest-", "/snapshot-"];
/// Where the name of a file's checksum begins. Another name makes it a file without one.
const CHECKSUM_NAME_OFFSET: usize = 6;

/// Every object of a store that holds one table, but for the outlines, which would stand in for its manifest.
static OBJECTS: LazyLock<Vec<(String, Bytes)>> =
    LazyLock::new(|| Resources::standalone(0).wait(make_table()).unwrap());

fn table() -> TableRef {
    TableRef::current("public", "t")
}

async fn make_table() -> Result<Vec<(String, Bytes)>> {
    let storage = Storage::in_memory();
    crossdock_catalog::bootstrap(&storage).await?;
    let mut load = Catalog::open(storage.clone(), None).await?.begin_load(&table()).await?;
    let batch = RecordBatch::try_from_iter(
        rows::columns()
            .into_iter()
            .enumerate()
            .map(|(number, column)| (format!("c{number}"), as_in_iceberg(column))),
    )?;
    let mut writer = crossdock_datafile::parquet_writer(Vec::new(), batch.schema())?;
    writer.write(&batch)?;
    writer.finish()?;
    let path = format!("{}/0.parquet", load.folder());
    storage.put(&path, writer.output().clone().into()).await?;
    load.add_loaded_file(&path, writer.output().len() as u64).await?;
    load.commit().await?;
    let mut objects = Vec::new();
    for object in [storage.list("catalog").await?, storage.list(TABLES_FOLDER).await?].concat() {
        objects.push((object.path.clone(), storage.get(&object.path).await?));
    }
    objects.retain(|(path, _)| !path.ends_with(".outline"));
    Ok(objects)
}

/// Iceberg has a name of its own for a list's element, and a table takes no file with another.
fn as_in_iceberg(column: ArrayRef) -> ArrayRef {
    let DataType::List(item) = column.data_type() else { return column };
    let element = Field::new("element", item.data_type().clone(), true);
    arrow::compute::cast(&column, &DataType::List(element.into())).expect("only a name changes")
}

fn original(kind: usize) -> &'static (String, Bytes) {
    OBJECTS.iter().find(|(path, _)| path.contains(KINDS[kind]) && path.ends_with(".avro")).unwrap()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seed = |kind| {
        let mut file = original(kind).1.to_vec();
        file[CHECKSUM_NAME_OFFSET] = b'x';
        [vec![kind as u8], file].concat()
    };
    (0..KINDS.len()).map(seed).collect()
}

pub fn run(input: &[u8]) -> bool {
    let Some((&kind, file)) = input.split_first() else { return false };
    let replaced = &original(usize::from(kind) % KINDS.len()).0;
    let plan = async {
        let storage = Storage::in_memory();
        for (path, bytes) in OBJECTS.iter() {
            storage
                .put(path, if path == replaced { Bytes::copy_from_slice(file) } else { bytes.clone() })
                .await?;
        }
        let table = Catalog::open(storage, None).await?.pin(&table()).await?.unwrap();
        table.splits(&parquet_file::scan_of(table.columns().to_vec()), Vec::new()).await
    };
    Resources::standalone(0).wait(plan).is_ok()
}
