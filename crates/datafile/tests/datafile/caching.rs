//! The page cache gives what the file would, and keeps only what scans come back to.

use std::hash::{Hash, Hasher};
use std::sync::Barrier;
use std::time::Duration;

use crossdock_datafile::{Cache, PageCache, Reader};
use crossdock_plan::BinaryOperator::*;
use crossdock_plan::Scan;
use crossdock_resources::Resources;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder, WriterVersion};

use crate::fixture::*;

/// Those that our own decoder reads.
const COLUMNS: [&str; 9] = ["id", "small", "wide", "rare", "float", "total", "code", "word", "text"];

fn cached_file(properties: WriterPropertiesBuilder) -> (File, PageCache) {
    let rows = random_rows(11, 30_000);
    let rows = rows.project(&COLUMNS.map(|name| rows.schema_ref().index_of(name).unwrap())).unwrap();
    let mut file = File::new(&rows, encode(&rows, properties.set_encoding(Encoding::PLAIN)));
    let (cache, filler) = PageCache::new(256 << 20);
    std::thread::spawn(move || filler.run(&Resources::standalone(ROOMY)));
    file.reader = file.reader.with_page_cache(cache.clone());
    (file, cache)
}

fn zstd() -> WriterPropertiesBuilder {
    WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()))
}

fn read_until_cached(file: &File, cache: &PageCache, chunks: usize) {
    for _ in 0..1000 {
        file.check(&file.scan(None));
        if cache.chunks() >= chunks {
            return;
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    panic!("only {} chunks were cached", cache.chunks());
}

#[test]
fn cached_pages_give_the_rows_that_were_written() {
    for codec in [Compression::SNAPPY, Compression::ZSTD(Default::default())] {
        for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
            for (dictionary_bytes, page_rows) in [(1 << 24, 1 << 20), (4000, 3001), (0, 1 << 20)] {
                let properties = WriterProperties::builder()
                    .set_compression(codec)
                    .set_writer_version(version)
                    .set_dictionary_enabled(dictionary_bytes > 0)
                    .set_dictionary_page_size_limit(dictionary_bytes.max(1))
                    .set_data_page_row_count_limit(page_rows)
                    .set_data_page_size_limit(1 << 30);
                let (file, cache) = cached_file(properties);
                read_until_cached(&file, &cache, COLUMNS.len());
                for filter in [
                    None,
                    Some(compare(file.column("small"), Equal, 3)),
                    Some(compare(file.column("id"), Greater, 20_011)),
                    Some(compare(file.column("id"), Equal, 29_999)),
                ] {
                    file.check(&file.scan(filter));
                }
            }
        }
    }
}

#[test]
fn cached_pages_are_read_without_the_store() {
    let (mut file, cache) = cached_file(zstd());
    file.reader = Reader::new(file.storage.clone(), 256 << 10).with_page_cache(cache.clone());
    read_until_cached(&file, &cache, COLUMNS.len());
    Resources::standalone(0).wait(file.storage.delete(crate::fixture::PATH)).unwrap();
    file.check(&file.scan(None));
    while cache.shed() {}
    assert!(
        file.read(&file.scan(None), &Resources::standalone(ROOMY)).is_err(),
        "another cache held the file"
    );
}

#[test]
fn what_is_read_only_once_is_not_kept() {
    let (file, cache) = cached_file(zstd());
    file.check(&file.scan(None));
    // Chunks are filled in the order that they were asked for, so any from the first scan would come before this.
    while cache.chunks() == 0 {
        file.check(&Scan { output: vec![COLUMNS.len() - 1], ..file.scan(None) });
    }
    assert_eq!(cache.chunks(), 1);
}

/// Stands for an attempt that waits at the memory ceiling in the middle of a look-up.
#[derive(Clone, PartialEq, Eq)]
struct Key {
    stalls: bool,
}

static STALL: Barrier = Barrier::new(2);

impl Hash for Key {
    fn hash<H: Hasher>(&self, _: &mut H) {
        if self.stalls {
            STALL.wait();
            STALL.wait();
        }
    }
}

#[test]
fn shedding_does_not_wait_for_a_thread_that_waits_for_memory() {
    let cache = std::sync::Arc::new(Cache::new(1 << 20, |_: &u8| 1));
    Resources::standalone(0).wait(cache.get_or_load(Key { stalls: false }, async { Ok(1) })).unwrap();
    let (attempts, watchdogs) = (cache.clone(), cache.clone());
    let attempt = std::thread::spawn(move || attempts.get(&Key { stalls: true }));
    STALL.wait();
    let (report, outcome) = std::sync::mpsc::sync_channel(1);
    std::thread::spawn(move || report.send(watchdogs.halve()));
    assert_eq!(outcome.recv_timeout(Duration::from_secs(30)), Ok(false));
    STALL.wait();
    attempt.join().unwrap();
    assert!(cache.halve());
}
