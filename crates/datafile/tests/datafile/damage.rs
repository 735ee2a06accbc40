//! A damaged file gives an error that names it, and never a panic or fewer rows.

use crossdock_protocol::ErrorKind;
use crossdock_resources::Resources;
use parquet::basic::Compression;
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

/// Pages carry no checksum, so a changed value cannot be noticed. A changed structure must be.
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
