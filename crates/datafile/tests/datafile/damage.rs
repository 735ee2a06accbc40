//! A damaged file gives an error that names it, and never a panic or fewer rows.

use std::io::Write;

use arrow::array::RecordBatch;
use bytes::Bytes;
use crossdock_datafile::ChecksumWriter;
use crossdock_plan::BinaryOperator;
use crossdock_protocol::{Error, ErrorKind};
use crossdock_resources::Resources;
use parquet::basic::Compression;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::properties::WriterProperties;
use rand::prelude::*;

use crate::fixture::*;

#[test]
fn what_is_not_a_whole_parquet_file_is_refused() {
    let rows = random_rows(1, 100);
    let whole = encode(&rows, WriterProperties::builder());
    let no_middle = [&whole[..4], &whole[2000..]].concat();
    for bytes in [
        Vec::new(),
        b"PAR1".to_vec(),
        b"PAR1\xff\xff\xff\x7fPAR1".to_vec(),
        whole[..whole.len() - 1].to_vec(),
        no_middle,
    ] {
        let file = File::new(&rows, bytes);
        let error = file.read(&file.scan(None), &Resources::standalone(ROOMY)).unwrap_err();
        assert!(
            matches!(error.kind, ErrorKind::BadFile | ErrorKind::Corrupt) && error.message.contains("file"),
            "{error}"
        );
    }
}

fn with_checksums(file: &[u8]) -> Vec<u8> {
    let mut writer = ChecksumWriter::new(Vec::new());
    writer.write_all(file).unwrap();
    writer.finish().unwrap();
    std::mem::take(writer.output())
}

/// Returns the error, unless the flip did no harm. The filter makes the scan use the file's indexes.
fn read_with_flip(rows: &RecordBatch, file: &[u8], bit: usize) -> Option<Error> {
    let mut bytes = file.to_vec();
    bytes[bit / 8] ^= 1 << (bit % 8);
    let file = File::new(rows, bytes);
    let scan = file.scan(Some(compare(file.column("id"), BinaryOperator::Greater, 10i64)));
    let found = file.read(&scan, &Resources::standalone(ROOMY));
    found.map(|found| assert!(found == file.expected(&scan), "flipping bit {bit} changed the rows")).err()
}

#[test]
fn no_flipped_bit_of_a_file_with_checksums_changes_its_rows() {
    let rows = random_rows(3, 300);
    let properties = WriterProperties::builder().set_bloom_filter_enabled(true).set_bloom_filter_max_ndv(300);
    let file = with_checksums(&encode(&rows, properties.set_max_row_group_row_count(Some(100))));
    let bits = file.len() * 8;
    let errors: Vec<_> = (0..bits)
        .step_by(bits / 700)
        .chain(bits - 300..bits)
        .filter_map(|bit| read_with_flip(&rows, &file, bit))
        .collect();
    assert!(errors.len() > 800);
    for error in errors {
        assert!(error.kind == ErrorKind::Corrupt && error.message.contains("file"), "{error}");
    }
}

/// Ours have block checksums too, so those are hidden, by spoiling the word that announces them.
#[test]
fn pages_are_checked_against_their_crcs_by_both_decoders() {
    let rows = random_rows(4, 80_000).project(&[0, 16, 18]).unwrap();
    let mut writer = crossdock_datafile::parquet_writer(Vec::new(), rows.schema()).unwrap();
    writer.write(&rows).unwrap();
    writer.finish().unwrap();
    let mut file = std::mem::take(writer.output());
    *file.iter_mut().nth_back(8).unwrap() = 0;
    assert!(read_with_flip(&rows, &file, 0).is_none());
    let footer = ParquetMetaDataReader::new().parse_and_finish(&Bytes::from(file.clone())).unwrap();
    for chunk in footer.row_group(0).columns() {
        let (start, length) = chunk.byte_range();
        for byte in [chunk.data_page_offset() as u64 - 1, start + length - 1] {
            let error = read_with_flip(&rows, &file, byte as usize * 8).unwrap();
            assert!(error.kind == ErrorKind::Corrupt && error.message.contains("checksum"), "{error}");
        }
    }
}

/// These pages carry no checksum, so a changed value cannot be noticed. A changed structure must be.
#[test]
fn random_damage_to_pages_gives_an_error_or_a_valid_array_of_every_row() {
    let rows = random_rows(2, 600);
    let rows = rows.project(&[1, 2, 3, 11, 13, 14, 15, 16]).unwrap();
    let random = &mut StdRng::seed_from_u64(2);
    let mut errors = 0;
    for (codec, dictionary) in [
        (Compression::UNCOMPRESSED, true),
        (Compression::UNCOMPRESSED, false),
        (Compression::SNAPPY, true),
        (Compression::ZSTD(Default::default()), false),
    ] {
        let properties =
            WriterProperties::builder().set_compression(codec).set_dictionary_enabled(dictionary);
        let whole = encode(&rows, properties.set_write_batch_size(50).set_data_page_row_count_limit(50));
        let footer_bytes = u32::from_le_bytes(*whole[..whole.len() - 4].last_chunk().unwrap()) as usize + 8;
        for _ in 0..1000 {
            let mut bytes = whole.clone();
            (0..3).for_each(|_| bytes[random.random_range(0..whole.len() - footer_bytes)] = random.random());
            let file = File::new(&rows, bytes);
            match file.read(&file.scan(None), &Resources::standalone(ROOMY)) {
                Ok(found) => {
                    assert_eq!(found.num_rows(), 600);
                    found.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
                }
                Err(_) => errors += 1,
            }
        }
    }
    assert!(errors > 500);
}
