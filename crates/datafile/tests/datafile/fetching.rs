//! What a scan takes from the store, and what the table cache saves it.

use std::path::Path;
use std::time::Duration;

use arrow::array::RecordBatch;
use crossdock_datafile::{Reader, TableCache};
use crossdock_plan::BinaryOperator::*;
use crossdock_plan::{Expression, Scan};
use crossdock_protocol::messages::Usage;
use crossdock_protocol::{Access, ErrorKind};
use crossdock_resources::Resources;
use datafusion_common::ScalarValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder};

use crate::fixture::*;

const GROUP_ROWS: usize = 10_000;

/// Without compression, dictionaries or indexes.
fn plain() -> WriterPropertiesBuilder {
    WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_max_row_group_row_count(Some(GROUP_ROWS))
}

fn file_of(groups: usize, properties: WriterPropertiesBuilder) -> File {
    let rows = random_rows(21, groups * GROUP_ROWS);
    File::new(&rows, encode(&rows, properties))
}

/// Asserts that the scan is exact.
fn usage_of(file: &File, scan: &Scan, memory_bytes: usize) -> Usage {
    let resources = Resources::standalone(memory_bytes);
    assert_eq!(file.read(scan, &resources).unwrap(), file.expected(scan));
    resources.usage()
}

fn lookup(file: &File, column: &str, row: usize) -> Expression {
    let all: RecordBatch = file.expected(&file.scan(None));
    let index = file.rows.schema_ref().index_of(column).unwrap();
    compare(file.column(column), Equal, ScalarValue::try_from_array(all.column(index), row).unwrap())
}

/// As a worker does when it starts.
fn open_cache(file: &mut File, folder: &Path) -> TableCache {
    let cache = TableCache::in_memory(64 << 20).with_disk(folder.into(), None);
    file.reader = Reader::with_cache(file.storage.clone(), cache.clone());
    cache
}

/// Reads the file until a new process would find all of it on disk.
fn fill_disk(file: &mut File, folder: &Path) {
    let scan = file.scan(Some(compare(file.column("id"), GreaterOrEqual, 0)));
    for _ in 0..500 {
        open_cache(file, folder);
        if usage_of(file, &scan, ROOMY).fetched_bytes == 0 {
            return;
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    panic!("the disk never held the whole file");
}

#[test]
fn a_row_group_larger_than_the_share_is_fetched_once_and_within_it() {
    let file = file_of(20, plain().set_max_row_group_row_count(None).set_data_page_size_limit(64 << 10));
    let usage = usage_of(&file, &file.scan(None), 16 << 20);
    assert!(file.whole.file.bytes > 32 << 20);
    assert!(usage.fetched_bytes < file.whole.file.bytes + (1 << 20));
    assert!(usage.peak_memory_bytes < 8 << 20);
}

#[test]
fn later_row_groups_are_fetched_while_the_first_is_decoded() {
    let file = file_of(4, plain());
    let resources = Resources::standalone(ROOMY);
    let mut batches =
        file.reader.scan(&file.scan(None), vec![file.whole.clone()], Vec::new(), resources.clone());
    batches.as_mut().unwrap().next().unwrap().unwrap();
    for _ in 0..3000 {
        if resources.usage().fetched_bytes >= file.whole.file.bytes - 4 {
            return;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    panic!("only {} bytes were fetched", resources.usage().fetched_bytes);
}

#[test]
fn a_tiny_file_takes_one_request() {
    let rows = random_rows(22, 400);
    let file = File::new(&rows, encode(&rows, WriterProperties::builder()));
    assert_eq!(usage_of(&file, &file.scan(None), ROOMY).fetched_bytes, file.whole.file.bytes);
}

#[test]
fn scans_that_want_the_same_blocks_at_once_share_their_requests() {
    let mut file = file_of(4, plain());
    // No block fits in this cache, so all that is saved comes from sharing.
    file.reader = Reader::new(file.storage.clone(), 1 << 10);
    let scan = file.scan(None);
    let (first, second) = (Resources::standalone(ROOMY), Resources::standalone(ROOMY));
    let mut unfinished =
        file.reader.scan(&scan, vec![file.whole.clone()], Vec::new(), first.clone()).unwrap();
    unfinished.next().unwrap().unwrap();
    assert_eq!(file.read(&scan, &second).unwrap(), file.expected(&scan));
    assert!(second.usage().fetched_bytes < file.whole.file.bytes / 3);
}

#[test]
fn a_lookup_fetches_other_columns_only_where_a_row_passes() {
    let file = file_of(8, plain());
    let usage = usage_of(&file, &file.scan(Some(lookup(&file, "wide", 7 * GROUP_ROWS + 500))), ROOMY);
    assert!(usage.fetched_bytes < file.whole.file.bytes / 4);
}

#[test]
fn a_lookup_leaves_summaries_that_let_others_skip_row_groups() {
    let columns = ["wide", "code", "total", "bytes", "time"];
    let rows = random_rows(23, 8 * GROUP_ROWS);
    let rows = rows.project(&columns.map(|name| rows.schema_ref().index_of(name).unwrap())).unwrap();
    let file = File::new(&rows, encode(&rows, plain().set_statistics_enabled(EnabledStatistics::None)));
    for column in columns {
        let rows_read = |row| {
            let scan = Scan { output: vec![0], ..file.scan(Some(lookup(&file, column, row))) };
            usage_of(&file, &scan, ROOMY).input_rows as usize
        };
        let mut rows = (0..8 * GROUP_ROWS).step_by(3331).filter(|&row| file.rows[column].is_valid(row));
        assert_eq!(rows_read(rows.next().unwrap()), 8 * GROUP_ROWS);
        for row in rows {
            assert!(rows_read(row) <= 3 * GROUP_ROWS, "{column}");
        }
    }
}

#[test]
fn a_scan_that_skips_rows_leaves_no_summary_of_them() {
    let properties =
        plain().set_statistics_enabled(EnabledStatistics::Page).set_data_page_row_count_limit(1000);
    let file = file_of(3, properties.set_max_row_group_row_count(None));
    let early = compare(file.column("id"), Less, 100);
    let partial = file.scan(Expression::all_of([early, lookup(&file, "wide", 50)]));
    assert!(usage_of(&file, &partial, ROOMY).input_rows < 2 * GROUP_ROWS as u64);
    file.check(&file.scan(Some(lookup(&file, "wide", 29_000))));
}

#[test]
fn the_disk_outlasts_the_process_and_serves_without_the_store() {
    let (mut file, folder) = (file_of(2, plain()), tempfile::tempdir().unwrap());
    fill_disk(&mut file, folder.path());
    Resources::standalone(0).wait(file.storage.delete(PATH)).unwrap();
    open_cache(&mut file, folder.path());
    assert!(usage_of(&file, &file.scan(None), ROOMY).cached_bytes >= file.whole.file.bytes / 2);
}

#[test]
fn damaged_shortened_and_vanished_entries_are_read_from_the_store() {
    let (mut file, folder) = (file_of(2, plain()), tempfile::tempdir().unwrap());
    fill_disk(&mut file, folder.path());
    open_cache(&mut file, folder.path());
    for (number, entry) in std::fs::read_dir(folder.path()).unwrap().enumerate() {
        let path = entry.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        match number % 3 {
            0 => std::fs::write(&path, &bytes),
            1 => std::fs::write(&path, &bytes[..middle]),
            _ => std::fs::remove_file(&path),
        }
        .unwrap();
    }
    assert!(usage_of(&file, &file.scan(None), ROOMY).fetched_bytes >= file.whole.file.bytes - 4);
}

#[test]
fn a_lower_limit_is_kept_after_a_restart() {
    let (mut file, folder) = (file_of(2, plain()), tempfile::tempdir().unwrap());
    fill_disk(&mut file, folder.path());
    let cache = TableCache::in_memory(64 << 20).with_disk(folder.path().into(), Some(1 << 20));
    let files = std::fs::read_dir(folder.path()).unwrap();
    let file_bytes: u64 = files.map(|entry| entry.unwrap().metadata().unwrap().len()).sum();
    assert!((1..=1 << 20).contains(&cache.disk_bytes()) && file_bytes < (1 << 20) + 1024);
}

#[test]
fn the_cache_gives_nothing_to_a_scan_that_has_no_access() {
    let file = file_of(1, plain());
    let mut scan = file.scan(None);
    file.check(&scan);
    scan.files.access = Access::to(Vec::new());
    assert_eq!(file.read(&scan, &Resources::standalone(ROOMY)).unwrap_err().kind, ErrorKind::Forbidden);
}

#[test]
fn a_tail_that_planning_has_read_is_not_fetched_again() {
    let mut file = file_of(1, plain());
    let id = file.whole.file.clone();
    let planner = Reader::new(file.storage.clone(), 64 << 20).with_access(&file.scan(None).files.access);
    Resources::standalone(ROOMY).wait(planner.footer(&id)).unwrap();
    let tail = planner.kept_tail(&id).unwrap();
    let mut fetched_given = |tail| {
        let cache = TableCache::in_memory(64 << 20);
        cache.add_tail(&id, tail);
        file.reader = Reader::with_cache(file.storage.clone(), cache);
        usage_of(&file, &file.scan(None), ROOMY).fetched_bytes
    };
    assert_eq!(fetched_given(tail.slice(1..)) - fetched_given(tail.clone()), tail.len() as u64);
}
