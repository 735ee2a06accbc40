//! A load's check finds every false statistic that a scan would rely on, and unchecked ones are not used.

use std::io::Write;
use std::ops::Range;

use arrow::array::RecordBatch;
use bytes::Bytes;
use crossdock_datafile::{ChecksumWriter, LocalFile, StatisticsCheck};
use crossdock_expression::{canonical_type, cast};
use crossdock_plan::BinaryOperator;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaDataReader};
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder};

use crate::fixture::{File, compare, encode, random_rows};

/// Row groups have 1,000 rows, and pages 100.
fn indexed() -> WriterPropertiesBuilder {
    WriterProperties::builder()
        .set_max_row_group_row_count(Some(1000))
        .set_data_page_row_count_limit(100)
        .set_write_batch_size(100)
        .set_bloom_filter_enabled(true)
}

/// The batches straddle the row groups and the pages.
fn passes(rows: &RecordBatch, bytes: &[u8]) -> bool {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(bytes).unwrap();
    let local = LocalFile::open(file, "file").unwrap();
    let mut check = StatisticsCheck::new(&local.file, &local.footer);
    for start in (0..rows.num_rows()).step_by(730) {
        let batch = rows.slice(start, 730.min(rows.num_rows() - start));
        let columns =
            batch.columns().iter().map(|values| cast(values, &canonical_type(values.data_type())).unwrap());
        check.add(&columns.collect::<Vec<_>>()).unwrap();
    }
    check.passed()
}

fn last_chunk_of_ids(bytes: &[u8]) -> ColumnChunkMetaData {
    let metadata = ParquetMetaDataReader::new().parse_and_finish(&Bytes::copy_from_slice(bytes)).unwrap();
    metadata.row_groups().last().unwrap().column(0).clone()
}

/// Changes the first `old` number within `range`.
fn with_number(bytes: &[u8], range: Range<u64>, old: i64, new: i64) -> Vec<u8> {
    let mut changed = bytes.to_vec();
    let part = &mut changed[range.start as usize..range.end as usize];
    let place = part.windows(8).position(|found| found == old.to_le_bytes()).unwrap();
    part[place..place + 8].copy_from_slice(&new.to_le_bytes());
    changed
}

#[test]
fn true_statistics_of_every_type_pass() {
    for seed in 0..5 {
        let rows = random_rows(seed, 3000);
        assert!(passes(&rows, &encode(&rows, indexed())));
    }
}

#[test]
fn the_statistics_of_other_values_fail_in_a_column_of_any_type() {
    let rows = random_rows(1, 4000);
    for (column, field) in rows.schema_ref().fields().iter().enumerate() {
        let values = rows.project(&[column]).unwrap();
        let has_the_same_statistics = matches!(field.name().as_str(), "nothing" | "list");
        let shifted = encode(&values.slice(1000, 3000), indexed());
        assert_eq!(passes(&values.slice(0, 3000), &shifted), has_the_same_statistics, "{}", field.name());
    }
}

#[test]
fn a_false_page_bound_fails_and_a_loose_one_passes() {
    let rows = random_rows(1, 3000);
    let bytes = encode(&rows, indexed());
    let index = last_chunk_of_ids(&bytes).column_index_range().unwrap();
    assert!(!passes(&rows, &with_number(&bytes, index.clone(), 2199, 2198)));
    assert!(passes(&rows, &with_number(&bytes, index, 2199, 2200)));
}

#[test]
fn a_bloom_filter_that_lacks_a_value_fails() {
    let rows = random_rows(1, 3000);
    let mut bytes = encode(&rows, indexed());
    let chunk = last_chunk_of_ids(&bytes);
    let end = chunk.bloom_filter_offset().unwrap() as usize + chunk.bloom_filter_length().unwrap() as usize;
    bytes[end - 64..end].fill(0);
    assert!(!passes(&rows, &bytes));
}

#[test]
fn a_file_that_an_earlier_load_copied_is_read_whole() {
    let rows = random_rows(1, 3000);
    let rows_read = |properties, magic: &[u8]| {
        let mut writer = ChecksumWriter::new(Vec::new());
        writer.write_all(&encode(&rows, properties)).unwrap();
        writer.finish().unwrap();
        let mut bytes = std::mem::take(writer.output());
        let end = bytes.len() - 8;
        bytes[end - 8..end].copy_from_slice(magic);
        let file = File::new(&rows, bytes);
        file.check(&file.scan(Some(compare(file.column("id"), BinaryOperator::Less, 5))))
    };
    let copied = || indexed().set_created_by("DuckDB version v1.4.3".into());
    assert_eq!(rows_read(copied(), b"XDCKCRC1"), 3000);
    assert_eq!(rows_read(copied(), b"XDCKCRC2"), 1000);
    assert_eq!(rows_read(indexed().set_created_by("parquet-rs version 60.3.0".into()), b"XDCKCRC1"), 1000);
}
