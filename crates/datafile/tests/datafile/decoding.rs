//! Every way of storing rows gives the same rows back, in bounded memory.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::{DataType, Int64Type};
use crossdock_batch::Column;
use crossdock_plan::BinaryOperator::*;
use crossdock_plan::{Expression, FileSplit, KeyFilter, TableColumn};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Resources;
use datafusion_common::ScalarValue;
use parquet::basic::Compression;
use parquet::file::properties::{WriterProperties, WriterVersion};

use crate::fixture::*;

#[test]
fn every_codec_page_format_and_selection_gives_the_rows_that_were_written() {
    let rows = random_rows(1, 30_000);
    let codecs = [
        Compression::UNCOMPRESSED,
        Compression::SNAPPY,
        Compression::ZSTD(Default::default()),
        Compression::LZ4_RAW,
    ];
    for codec in codecs {
        for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
            // A small dictionary overflows, so that its column turns to plain pages part-way.
            for (dictionary_bytes, page_rows) in [(1 << 24, 1 << 20), (4000, 3001), (0, 1 << 20)] {
                let properties = WriterProperties::builder()
                    .set_compression(codec)
                    .set_writer_version(version)
                    .set_encoding(parquet::basic::Encoding::PLAIN)
                    .set_dictionary_enabled(dictionary_bytes > 0)
                    .set_dictionary_page_size_limit(dictionary_bytes.max(1))
                    .set_data_page_row_count_limit(page_rows)
                    .set_data_page_size_limit(1 << 30)
                    .set_write_page_header_statistics(true)
                    .set_max_row_group_row_count(Some(27_000));
                let file = File::new(&rows, encode(&rows, properties));
                let small = compare(file.column("small"), Greater, 10);
                let late = compare(file.column("id"), Greater, 20_011);
                let one_row = compare(
                    file.column("wide"),
                    Equal,
                    rows["wide"].as_primitive::<Int64Type>().value(17_000),
                );
                for filter in [None, Some(one_row), Expression::all_of([late, small, file.column("flag")])] {
                    file.check(&file.scan(filter));
                }
            }
        }
    }
}

#[test]
fn columns_keep_an_encoding_for_as_long_as_their_values_allow() {
    const ROWS: i64 = 70_000;
    let serial = |row: i64| (row % 7 != 0).then(|| format!("parcel-{:012X}", row * 0x9e37_79b9));
    // These have a serial number's length on average, so the size of their page does not give them away.
    let with_misfits = |row: i64| match row {
        40_001 => Some("shorter than 19".to_owned()),
        40_002 => Some("much longer than 19 ...".to_owned()),
        _ => serial(row),
    };
    let prices =
        Decimal128Array::from_iter((0..ROWS).map(|row| (row % 5 != 0).then_some(i128::from(row - 900))));
    let columns: [(&str, ArrayRef); 4] = [
        ("serial", Arc::new(StringArray::from_iter((0..ROWS).map(serial)))),
        ("misfits", Arc::new(StringArray::from_iter((0..ROWS).map(with_misfits)))),
        ("few", Arc::new(StringArray::from_iter((0..ROWS).map(|row| serial(row % 100))))),
        ("price", Arc::new(prices.with_precision_and_scale(30, 2).unwrap())),
    ];
    let rows = RecordBatch::try_from_iter(columns).unwrap();
    // A large page is read whole under Snappy, and as a stream under zstd.
    for codec in [Compression::SNAPPY, Compression::ZSTD(Default::default())] {
        for has_dictionaries in [false, true] {
            let properties = WriterProperties::builder()
                .set_compression(codec)
                .set_dictionary_enabled(has_dictionaries)
                .set_dictionary_page_size_limit(1 << 30)
                .set_data_page_row_count_limit(1 << 20)
                .set_data_page_size_limit(1 << 30);
            let file = File::new(&rows, encode(&rows, properties));
            let scan = file.scan(None);
            file.check(&scan);
            file.check(&file.scan(Some(compare(file.column("serial"), Equal, serial(50_000).as_deref()))));

            let batches =
                file.reader.scan(&scan, vec![file.whole.clone()], Vec::new(), Resources::standalone(ROOMY));
            let first = batches.unwrap().next().unwrap().unwrap();
            match (has_dictionaries, first.stored_columns()) {
                (
                    false,
                    [Column::Templated(_), Column::Templated(_), Column::Templated(_), Column::Narrow(_)],
                ) => {}
                (
                    true,
                    [Column::Templated(_), Column::Dictionary(_), Column::Dictionary(_), Column::Narrow(_)],
                ) => {}
                _ => panic!("unexpected encodings in {:?}", first.slice(0, 1)),
            }
        }
    }
}

#[test]
fn uuids_are_parsed_and_strings_that_only_resemble_them_come_back_unchanged() {
    let uuid = |row: u32| format!("{:08x}-00ab-4000-8000-{row:012x}", row.wrapping_mul(0x9e37_79b1));
    let spoilers: [fn(String) -> String; 4] = [
        |text| text,
        |text| text.to_uppercase(),
        |text| text.replace('-', "_"),
        |text| text.replace("ab", "é"),
    ];
    let columns = spoilers.iter().zip(["whole", "case", "dashes", "letters"]).map(|(spoil, name)| {
        let string = |row| (row % 7 != 0).then(|| if row == 30_000 { spoil(uuid(row)) } else { uuid(row) });
        (name, Arc::new(StringArray::from_iter((0..60_000).map(string))) as ArrayRef)
    });
    let rows = RecordBatch::try_from_iter(columns).unwrap();
    for (codec, dictionary_bytes) in
        [(Compression::SNAPPY, 1), (Compression::ZSTD(Default::default()), 400_000)]
    {
        let properties = WriterProperties::builder()
            .set_compression(codec)
            .set_dictionary_page_size_limit(dictionary_bytes)
            .set_data_page_row_count_limit(1 << 20)
            .set_data_page_size_limit(1 << 30);
        let file = File::new(&rows, encode(&rows, properties));
        let scan = file.scan(None);
        file.check(&scan);
        for wanted in [uuid(30_000), uuid(30_000).to_uppercase(), uuid(5).to_uppercase()] {
            file.check(&file.scan(Some(compare(file.column("case"), Equal, Some(wanted.as_str())))));
        }
        let batches =
            file.reader.scan(&scan, vec![file.whole.clone()], Vec::new(), Resources::standalone(ROOMY));
        let last = batches.unwrap().last().unwrap().unwrap();
        assert!(matches!(last.stored_columns()[0], Column::Uuids(_)));
    }
}

#[test]
fn delta_encodings_are_read_too() {
    let rows = random_rows(2, 20_000);
    let properties = WriterProperties::builder()
        .set_writer_version(WriterVersion::PARQUET_2_0)
        .set_dictionary_enabled(false);
    let file = File::new(&rows, encode(&rows, properties));
    file.check(&file.scan(Some(compare(file.column("id"), Greater, 17_000))));
}

#[test]
fn a_scan_of_no_columns_counts_rows_without_fetching() {
    let rows = random_rows(3, 20_000);
    let file = File::new(&rows, encode(&rows, WriterProperties::builder()));
    let (mut scan, resources) = (file.scan(None), Resources::standalone(ROOMY));
    scan.output.clear();
    assert_eq!(file.read(&scan, &resources).unwrap().num_rows(), 20_000);
    assert_eq!(resources.usage().input_bytes, 0);
    scan.filter = Some(compare(file.column("small"), Equal, 3));
    file.check(&scan);
}

#[test]
fn splits_cut_anywhere_cover_each_row_once() {
    let rows = random_rows(4, 5000);
    let file =
        File::new(&rows, encode(&rows, WriterProperties::builder().set_max_row_group_row_count(Some(700))));
    let step = file.whole.file.bytes.div_ceil(11);
    let splits =
        (0..11).map(|index| FileSplit { range: index * step..(index + 1) * step, ..file.whole.clone() });
    let scan = file.scan(None);
    let batches =
        file.reader.scan(&scan, splits.collect(), Vec::new(), Resources::standalone(ROOMY)).unwrap();
    assert!(gather(&scan, batches).unwrap() == file.expected(&scan));
}

#[test]
fn renamed_widened_and_added_columns_are_read() {
    let rows =
        RecordBatch::try_from_iter([("old", Arc::new(Int32Array::from(vec![1, 2])) as ArrayRef)]).unwrap();
    let file = File::new(&rows, encode(&rows, WriterProperties::builder()));
    let renamed = TableColumn {
        stored_names: vec!["old".into(), "new".into()],
        ..TableColumn::new(1, "new", DataType::Int64)
    };
    let filter = compare(Expression::column(0, DataType::Int64), Equal, 2);
    let scan = scan_of(vec![renamed, TableColumn::new(2, "added", DataType::Utf8View)], Some(filter));
    let found = file.read(&scan, &Resources::standalone(ROOMY)).unwrap();
    assert_eq!(found.column(0).as_primitive::<Int64Type>().values(), &[2]);
    assert!(found.column(1).is_null(0));
}

#[test]
fn a_page_far_larger_than_the_share_is_streamed() {
    let texts = StringArray::from_iter_values(
        (0..600_000u64).map(|row| format!("{:050}", row.wrapping_mul(0x9e37_79b9_7f4a_7c15))),
    );
    let rows = RecordBatch::try_from_iter([("text", Arc::new(texts) as ArrayRef)]).unwrap();
    let one_page = |codec| {
        let properties = WriterProperties::builder().set_compression(codec).set_dictionary_enabled(false);
        File::new(
            &rows,
            encode(
                &rows,
                properties.set_data_page_size_limit(1 << 30).set_data_page_row_count_limit(1 << 30),
            ),
        )
    };
    let (file, resources) = (one_page(Compression::ZSTD(Default::default())), Resources::standalone(4 << 20));
    assert!(file.whole.file.bytes > 4 << 20);
    assert!(file.read(&file.scan(None), &resources).unwrap() == file.expected(&file.scan(None)));

    // Snappy cannot stream, so its page is refused rather than held beyond the share.
    let file = one_page(Compression::SNAPPY);
    assert_eq!(file.read(&file.scan(None), &resources).unwrap_err().kind, ErrorKind::OutOfMemory);
}

#[derive(Debug)]
struct EvenKeys;

impl KeyFilter for EvenKeys {
    fn bounds(&self) -> Option<(ScalarValue, ScalarValue)> {
        Some((1000i64.into(), 1999i64.into()))
    }

    fn may_match(&self, keys: &ArrayRef) -> Result<BooleanArray> {
        Ok(keys
            .as_primitive::<Int64Type>()
            .iter()
            .map(|key| Some(key.is_some_and(|key| key % 2 == 0)))
            .collect())
    }
}

#[test]
fn key_filters_skip_row_groups_and_rows() {
    let rows = random_rows(5, 5000);
    let file =
        File::new(&rows, encode(&rows, WriterProperties::builder().set_max_row_group_row_count(Some(1000))));
    let scan = crossdock_plan::Scan { output: vec![2, 0], ..file.scan(None) };
    let batches = file.reader.scan(
        &scan,
        vec![file.whole.clone()],
        vec![(1, Arc::new(EvenKeys))],
        Resources::standalone(ROOMY),
    );
    let found = gather(&scan, batches.unwrap()).unwrap();
    assert_eq!(
        found.column(1).as_primitive::<Int64Type>().values().to_vec(),
        (1000..2000).step_by(2).collect::<Vec<_>>()
    );
}

/// Passes nulls, and strings of under ten bytes.
#[derive(Debug)]
struct ShortKeys;

impl KeyFilter for ShortKeys {
    fn bounds(&self) -> Option<(ScalarValue, ScalarValue)> {
        None
    }

    fn may_match(&self, keys: &ArrayRef) -> Result<BooleanArray> {
        Ok(keys.as_string_view().iter().map(|key| Some(key.is_none_or(|key| key.len() < 10))).collect())
    }
}

#[test]
fn a_key_filter_follows_each_row_groups_own_dictionary() {
    let rows = random_rows(5, 30_000);
    let file = File::new(
        &rows,
        encode(&rows, WriterProperties::builder().set_max_row_group_row_count(Some(10_000))),
    );
    let scan = file.scan(Some(compare(file.column("small"), crossdock_plan::BinaryOperator::NotEqual, 3)));
    let word = rows.schema_ref().index_of("word").unwrap();
    let filters = vec![(word, Arc::new(ShortKeys) as _)];
    let batches = file.reader.scan(&scan, vec![file.whole.clone()], filters, Resources::standalone(ROOMY));
    let unfiltered = file.expected(&scan);
    let passed = ShortKeys.may_match(unfiltered.column(word)).unwrap();
    assert!(
        gather(&scan, batches.unwrap()).unwrap()
            == arrow::compute::filter_record_batch(&unfiltered, &passed).unwrap()
    );
}
