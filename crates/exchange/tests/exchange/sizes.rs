//! How many bits common kinds of rows take in an exchange. Each test also reads its rows back.

use std::sync::Arc;

use arrow::array::*;
use arrow::compute::take_record_batch;
use crossdock_plan::Partitioning;
use crossdock_resources::Resources;
use crossdock_storage::Storage;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::{ROOMY, attempt, batch, read_like, write};

const ROWS: usize = 100_000;

/// The bits that a row takes in the given number of hash partitions, by its first column, or else unpartitioned.
fn bits_per_row(columns: Vec<ArrayRef>, partitions: Option<u32>) -> f64 {
    let partitioning =
        partitions.map_or(Partitioning::Whole, |count| Partitioning::Hash { columns: vec![0], count });
    let storage = Storage::in_memory();
    let resources = Resources::standalone(ROOMY);

    // Rows come back in another order, so they are checked with their numbers beside them.
    let numbers: ArrayRef = Arc::new(UInt32Array::from_iter_values(0..ROWS as u32));
    let numbered = batch([columns.clone(), vec![numbers]].concat());
    let manifest = write(attempt(0), &numbered, &partitioning, &storage, &resources);
    let found = read_like(&numbered, manifest.whole(), &storage).unwrap();
    assert_eq!(found.num_rows(), ROWS);
    assert!(found == take_record_batch(&numbered, found.column(columns.len())).unwrap());

    let rows = batch(columns);
    let manifest = write(attempt(1), &rows, &partitioning, &storage, &resources);
    let found = read_like(&rows, manifest.whole(), &storage).unwrap();
    assert_eq!(found.column(0).null_count(), rows.column(0).null_count());
    manifest.bytes as f64 * 8.0 / ROWS as f64
}

fn draw<T>(mut value: impl FnMut(&mut SmallRng) -> T) -> Vec<T> {
    let mut random = SmallRng::seed_from_u64(1);
    (0..ROWS).map(|_| value(&mut random)).collect()
}

fn uuid(seed: u64) -> String {
    let digits = format!("{:032x}", xxh3_128(&seed.to_le_bytes()));
    [&digits[..8], &digits[8..12], &digits[12..16], &digits[16..20], &digits[20..]].join("-")
}

#[track_caller]
fn assert_at_most(bits: f64, limit: f64) {
    assert!(bits <= limit, "{bits} bits a row");
}

#[test]
fn a_key_costs_only_what_its_partition_and_its_neighbour_do_not_imply() {
    // 40 bits, less 16.6 for the number of rows, and about 3 for the lengths of the gaps.
    let keys = draw(|random| random.random_bool(0.99).then(|| random.random_range(-1 << 39..1i64 << 39)));
    assert_at_most(bits_per_row(vec![Arc::new(Int64Array::from(keys))], Some(64)), 27.0);
}

#[test]
fn what_depends_on_a_repeated_key_is_sent_once() {
    let keys = draw(|random| random.random_range(0..ROWS as u64 / 10));
    let text_keys = StringViewArray::from_iter_values(keys.iter().map(|&key| uuid(key)));
    let details = UInt64Array::from_iter_values(keys.iter().map(|key| xxh3_64(&key.to_le_bytes())));
    assert_at_most(
        bits_per_row(vec![Arc::new(text_keys), Arc::new(details)], Some(16)),
        (128.0 + 64.0) / 10.0 + 3.0,
    );
}

#[test]
fn rows_keep_their_order_if_that_is_worth_more() {
    let keys = Int64Array::from(draw(|random| random.random_range(0..1 << 40)));
    let clock = || Arc::new(Int64Array::from_iter_values(0..ROWS as i64)) as ArrayRef;
    assert_at_most(
        bits_per_row(vec![Arc::new(keys), clock(), clock(), clock()], Some(16)),
        36.0 + 3.0 * 8.0 + 1.0,
    );
}

#[test]
fn nulls_and_rare_large_values_take_little_room() {
    let sparse = draw(|random| random.random_bool(0.1).then(|| random.random::<i64>()));
    assert_at_most(bits_per_row(vec![Arc::new(Int64Array::from(sparse))], None), 8.0);
    let skewed = draw(|random| 2f64.powf(random.random_range(0.0..30.0)) as i32);
    assert_at_most(bits_per_row(vec![Arc::new(Int32Array::from(skewed))], None), 20.0);
}

#[test]
fn doubles_that_were_decimals_take_the_bits_of_their_digits() {
    let odd = [f64::NAN, -0.0, f64::INFINITY, 1e300, 5e-324, 0.1 + 0.2];
    let prices = draw(|random| match random.random_bool(0.01) {
        true => odd[random.random_range(0..odd.len())],
        false => f64::from(random.random_range(-30_000..30_000)) / 100.0,
    });
    assert_at_most(bits_per_row(vec![Arc::new(Float64Array::from(prices))], None), 17.5);
    assert_at_most(
        bits_per_row(vec![Arc::new(Float64Array::from(draw(|random| random.random::<f64>())))], None),
        64.5,
    );
}

#[test]
fn uuids_take_sixteen_bytes_and_a_stranger_among_them_is_kept() {
    let mut uuids = draw(|random| uuid(random.random()));
    assert_at_most(bits_per_row(vec![Arc::new(StringViewArray::from_iter_values(&uuids))], None), 128.5);
    uuids[9000] = uuids[9000].to_uppercase();
    uuids[30_000] = uuids[30_000].replace('-', "0");
    uuids[70_000] = uuids[70_000].replace('-', "é");
    assert_at_most(bits_per_row(vec![Arc::new(StringViewArray::from_iter_values(&uuids))], None), 200.0);
}

#[test]
fn free_text_shrinks_to_less_than_half() {
    let words = [
        "the",
        "parcel",
        "was",
        "left",
        "with",
        "a",
        "neighbour",
        "près",
        "de",
        "l'église",
        "damaged",
        "late",
    ];
    let notes =
        draw(|random| Vec::from_iter((0..8).map(|_| words[random.random_range(0..words.len())])).join(" "));
    let raw_bits = notes.iter().map(String::len).sum::<usize>() as f64 * 8.0 / ROWS as f64;
    assert_at_most(
        bits_per_row(vec![Arc::new(StringViewArray::from_iter_values(notes))], Some(16)),
        raw_bits * 0.4,
    );
}

#[test]
fn keys_in_distant_clusters_are_sorted_too() {
    let keys = draw(|random| random.random_range(0..4i64) << 50 | random.random_range(0..ROWS as i64 / 40));
    let details = UInt64Array::from_iter_values(keys.iter().map(|key| xxh3_64(&key.to_le_bytes())));
    assert_at_most(bits_per_row(vec![Arc::new(Int64Array::from(keys)), Arc::new(details)], Some(16)), 14.0);
}
