//! The column cache gives what the file would, and keeps only what scans come back to.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::datatypes::DataType;
use crossdock_datafile::{CacheFiller, CachedColumns, ColumnCache, Reader};
use crossdock_plan::BinaryOperator::*;
use crossdock_plan::{Scan, TableColumn};
use crossdock_protocol::ErrorKind;
use crossdock_resources::Resources;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder};

use crate::fixture::*;

fn cached(rows: &RecordBatch, properties: WriterPropertiesBuilder) -> (File, Arc<ColumnCache>, CacheFiller) {
    let mut file = File::new(rows, encode(rows, properties.set_encoding(Encoding::PLAIN)));
    let cache = ColumnCache::new(256 << 20);
    let (columns, filler) = CachedColumns::new(cache.clone());
    // This reader's own cache has room for the footer, and for little else.
    file.reader = Reader::new(file.storage.clone(), 512 << 10).with_column_cache(columns);
    (file, cache, filler)
}

fn zstd() -> WriterPropertiesBuilder {
    WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()))
}

#[test]
fn cached_columns_give_the_rows_that_were_written() {
    let rows = random_rows(11, 30_000);
    for codec in [Compression::SNAPPY, Compression::LZ4_RAW] {
        for (round, (dictionary_bytes, page_rows)) in
            [(1 << 24, 1 << 20), (4000, 3001), (0, 1 << 20)].into_iter().enumerate()
        {
            let properties = WriterProperties::builder()
                .set_compression(codec)
                .set_dictionary_enabled(dictionary_bytes > 0)
                .set_dictionary_page_size_limit(dictionary_bytes.max(1))
                .set_data_page_row_count_limit(page_rows)
                .set_data_page_size_limit(1 << 30);
            let (file, cache, _) = cached(&rows, properties);
            let scans = [
                file.scan(Some(compare(file.column("id"), Equal, 29_999))),
                file.scan(None),
                file.scan(Some(compare(file.column("small"), Equal, 3))),
                file.scan(Some(compare(file.column("id"), Greater, 10_011))),
                Scan { output: vec![0, 3, 15], ..file.scan(Some(compare(file.column("small"), Greater, 0))) },
            ];
            // The second scan records the columns, and it is another one in each round.
            for scan in scans.iter().cycle().skip(round).take(2 + scans.len()) {
                file.check(scan);
            }
            assert_eq!(cache.chunks(), rows.num_columns());
        }
    }
}

#[test]
fn columns_are_kept_at_their_second_read_and_then_need_no_store() {
    let (file, cache, filler) = cached(&random_rows(11, 30_000), zstd());
    file.check(&file.scan(None));
    filler.catch_up(&Resources::standalone(ROOMY));
    assert_eq!(cache.chunks(), 0);
    file.check(&file.scan(None));
    Resources::standalone(0).wait(file.storage.delete(PATH)).unwrap();
    file.check(&file.scan(None));
    while cache.shed() {}
    assert!(
        file.read(&file.scan(None), &Resources::standalone(ROOMY)).is_err(),
        "another cache held the file"
    );
}

#[test]
fn a_lookup_leaves_its_columns_to_the_filler() {
    let (file, cache, filler) = cached(&random_rows(11, 30_000), zstd());
    let lookup = file.scan(Some(compare(file.column("id"), Equal, 29_999)));
    file.check(&lookup);
    file.check(&lookup);
    assert_eq!(cache.chunks(), 1, "only the tested column was read through");
    filler.catch_up(&Resources::standalone(ROOMY));
    assert_eq!(cache.chunks(), file.rows.num_columns());
    file.check(&lookup);
}

#[test]
fn the_cache_stays_within_the_room_that_it_is_left() {
    let (file, cache, _) = cached(&random_rows(11, 30_000), zstd());
    file.check(&file.scan(None));
    file.check(&file.scan(None));
    let room_bytes = cache.bytes() / 3;
    cache.set_room(room_bytes);
    for _ in 0..3 {
        file.check(&file.scan(None));
        assert!((1..=room_bytes).contains(&cache.bytes()));
    }
}

#[test]
fn a_heavy_scan_does_not_refill_room_that_was_lately_needed() {
    let (file, cache, _) = cached(&random_rows(11, 30_000), zstd());
    file.check(&file.scan(None));
    file.check(&file.scan(None));
    let room_bytes = cache.bytes() / 3;
    cache.set_room(room_bytes);
    cache.set_room(u64::MAX);
    file.check(&file.scan(None));
    assert!((1..=room_bytes).contains(&cache.bytes()));
}

#[test]
fn a_bad_value_fails_only_the_scans_that_want_it_and_no_type_gets_the_entry_of_another() {
    let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..20_000));
    let values: ArrayRef =
        Arc::new(Int64Array::from_iter_values((0..20_000).map(|id| if id == 5 { 1 << 40 } else { id })));
    let (file, cache, filler) =
        cached(&RecordBatch::try_from_iter([("id", ids), ("n", values)]).unwrap(), zstd());
    let read = |data_type, after: i64| {
        let columns =
            vec![TableColumn::by_name(0, "id", &DataType::Int64), TableColumn::by_name(1, "n", &data_type)];
        let scan = scan_of(columns, Some(compare(file.column("id"), Greater, after)));
        let rows = file.read(&scan, &Resources::standalone(ROOMY));
        filler.catch_up(&Resources::standalone(ROOMY));
        rows.map(|rows| rows.num_rows()).map_err(|error| error.kind)
    };
    for _ in 0..3 {
        assert_eq!(read(DataType::Int64, 0), Ok(19_999));
        assert_eq!(read(DataType::Int32, 5), Ok(19_994));
        assert_eq!(read(DataType::Int32, 0), Err(ErrorKind::TypeMismatch));
    }
    assert_eq!(cache.chunks(), 2);
}
