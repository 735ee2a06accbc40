//! Written files hold every row once, each in its own partition.

use std::sync::Arc;

use arrow::array::*;
use arrow::compute::{concat_batches, sort_to_indices, take_record_batch};
use crossdock_batch::flattened;
use crossdock_datafile::{Reader, WrittenFile, transform, write};
use crossdock_plan::BinaryOperator::Equal;
use crossdock_plan::{FileLayout, FileSplit, PartitionKey, Transform, WriteTarget};
use crossdock_protocol::{Epoch, QueryId};
use crossdock_resources::Resources;
use crossdock_storage::Storage;
use datafusion_common::ScalarValue;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::properties::WriterProperties;

use crate::fixture::*;

/// Returns the number of files.
fn write_and_read_back(partitioning: Vec<PartitionKey>, memory_bytes: usize) -> usize {
    let rows = random_rows(3, 40_000);
    let source = File::new(&rows, encode(&rows, WriterProperties::builder()));
    let (scan, storage, resources) =
        (source.scan(None), Storage::in_memory(), Resources::standalone(memory_bytes));
    let batches = source
        .reader
        .scan(&scan, vec![source.whole.clone()], Vec::new(), Resources::standalone(ROOMY))
        .map(flattened)
        .unwrap();
    let target = WriteTarget {
        folder: storage.url_of("tables"),
        files: Default::default(),
        layout: FileLayout::Many,
        columns: scan.columns.clone(),
        partitioning,
    };
    let attempt = QueryId { epoch: Epoch(1), number: 1 }.stage(0).task(0).attempt(0);
    let report = write(batches, &target, attempt, storage.clone(), resources.clone())
        .unwrap()
        .next()
        .unwrap()
        .unwrap();

    let (reader, mut parts) = (Reader::new(storage.clone(), 1 << 20), Vec::new());
    for description in report.column(0).as_binary_view() {
        let file = WrittenFile::decode(description.unwrap()).unwrap();
        let split = FileSplit::whole(crossdock_protocol::FileId::unique(file.url, file.bytes), 0);
        let part =
            gather(&scan, reader.scan(&scan, vec![split], Vec::new(), Resources::standalone(ROOMY)).unwrap())
                .unwrap();
        for (key, value) in target.partitioning.iter().zip(&file.partition) {
            assert!(
                transform(part.column(key.column), key.transform).unwrap()
                    == value.0.to_array_of_size(part.num_rows()).unwrap()
            );
        }
        parts.push(part);
    }
    let found = concat_batches(&parts[0].schema(), &parts).unwrap();
    let found = take_record_batch(&found, &sort_to_indices(found.column(0), None, None).unwrap()).unwrap();
    assert!(found == source.expected(&scan));
    parts.len()
}

#[test]
fn an_unpartitioned_write_is_one_file() {
    assert_eq!(write_and_read_back(Vec::new(), ROOMY), 1);
}

#[test]
fn partitions_that_outgrow_memory_are_written_in_more_files() {
    let by_bucket = || vec![PartitionKey { column: 14, transform: Transform::Bucket(100) }];
    assert_eq!(write_and_read_back(by_bucket(), ROOMY), 100);
    assert!(write_and_read_back(by_bucket(), 4 << 20) > 100);
}

#[test]
fn nulls_have_a_partition_of_their_own() {
    assert_eq!(
        write_and_read_back(vec![PartitionKey { column: 8, transform: Transform::Identity }], ROOMY),
        3
    );
}

#[test]
fn transforms_give_the_examples_of_the_iceberg_specification() {
    let of = |value: ScalarValue, how| {
        ScalarValue::try_from_array(&transform(&value.to_array().unwrap(), how).unwrap(), 0).unwrap()
    };
    let hash = |value| of(value, Transform::Bucket(1 << 31));
    let positive = |hash: i32| ScalarValue::from(hash & i32::MAX);
    let text = |text: &str| ScalarValue::Utf8View(Some(text.into()));
    assert_eq!(hash(34.into()), positive(2017239379));
    assert_eq!(hash(ScalarValue::Decimal128(Some(1420), 9, 2)), positive(-500754589));
    assert_eq!(hash(ScalarValue::Date32(Some(17486))), positive(-653330422));
    assert_eq!(
        hash(ScalarValue::TimestampMicrosecond(Some(1_510_871_468_000_000), None)),
        positive(-2047944441)
    );
    assert_eq!(hash(text("iceberg")), positive(1210000089));
    assert_eq!(of((-1).into(), Transform::Truncate(10)), (-10).into());
    assert_eq!(of(text("iceberg"), Transform::Truncate(3)), text("ice"));
    let just_before_1970 = || ScalarValue::TimestampMicrosecond(Some(-1), None);
    for how in [Transform::Year, Transform::Month, Transform::Hour] {
        assert_eq!(of(just_before_1970(), how), (-1).into());
    }
    assert_eq!(of(just_before_1970(), Transform::Day), ScalarValue::Date32(Some(-1)));
    assert!(transform(&(Arc::new(Float64Array::from(vec![1.0])) as ArrayRef), Transform::Day).is_err());
}

#[test]
fn columns_that_look_like_ids_get_bloom_filters_that_lose_no_row() {
    let scattered = |row: i64| row * 2_654_435_761 % (1 << 40);
    let code = |row: i64| format!("{:x}", scattered(row)).repeat(1 + row as usize % 2);
    let rows = || 0..30_000;
    let columns: [(&str, ArrayRef); 5] = [
        ("sorted", Arc::new(Int64Array::from_iter_values(rows()))),
        ("few", Arc::new(Int64Array::from_iter_values(rows().map(|row| scattered(row) % 7)))),
        ("prose", Arc::new(StringViewArray::from_iter_values(rows().map(|row| format!("a {}", code(row)))))),
        ("id", Arc::new(Int64Array::from_iter(rows().map(|row| (row % 9 > 0).then(|| scattered(row)))))),
        ("code", Arc::new(StringViewArray::from_iter_values(rows().map(code)))),
    ];
    let rows = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = crossdock_datafile::parquet_writer(Vec::new(), rows.schema()).unwrap();
    for start in (0..30_000).step_by(5000) {
        writer.write(&rows.slice(start, 5000)).unwrap();
        if start % 10_000 > 0 {
            writer.end_row_group().unwrap();
        }
    }
    writer.finish().unwrap();
    let bytes = std::mem::take(writer.output());

    let footer = ParquetMetaDataReader::new().parse_and_finish(&bytes::Bytes::from(bytes.clone())).unwrap();
    let has_filter = footer.row_group(1).columns().iter().map(|chunk| chunk.bloom_filter_offset().is_some());
    assert_eq!(has_filter.collect::<Vec<_>>(), [false, false, false, true, true]);
    let file = File::new(&rows, bytes);
    let mut rows_read = 0;
    for row in (1..30_000).step_by(999) {
        rows_read += file.check(&file.scan(Some(compare(file.column("id"), Equal, scattered(row)))));
        rows_read += file.check(&file.scan(Some(compare(file.column("code"), Equal, code(row).as_str()))));
    }
    assert!(rows_read < 62 * 12_000);
}
