//! Columns come and go in the encodings of a `Batch`, and the bytes never depend on those.

use std::sync::Arc;

use arrow::array::*;
use arrow::compute::{concat_batches, take_record_batch};
use crossdock_batch::testing::Scrambler;
use crossdock_batch::{Batch, Column};
use crossdock_exchange::{Destination, Exchange, Writer, read_encoded};
use crossdock_plan::Partitioning;
use crossdock_protocol::{Layout, Winner};
use crossdock_resources::Resources;
use crossdock_storage::Storage;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{ROOMY, Written, attempt, batch, columns, read_like, types};

const PART_ROWS: usize = 1000;

/// Writes `rows` in parts, each of which `encode` may give another encoding.
fn write_encoded(
    rows: &RecordBatch,
    partitioning: &Partitioning,
    memory: usize,
    mut encode: impl FnMut(&RecordBatch) -> Batch,
) -> (Written, Storage) {
    let partitions = partitioning.partitions().unwrap_or(1);
    let storage = Storage::in_memory();
    let exchange = Exchange::new(storage.clone());
    let resources = Resources::standalone(memory);
    let mut writer = Writer::new(
        attempt(0),
        &types(rows),
        partitioning,
        Destination::store(0, partitions),
        exchange,
        resources,
    )
    .unwrap();
    for start in (0..rows.num_rows()).step_by(PART_ROWS) {
        writer.write(encode(&rows.slice(start, PART_ROWS))).unwrap();
    }
    let manifest = writer.finish().unwrap();
    let winner = Winner::new(attempt(0), manifest.location.clone());
    (Written { manifest, winner, layout: Layout { partitions, shards: 1 } }, storage)
}

/// Puts the rows' numbers in front of `columns`.
fn numbered(mut columns: Vec<ArrayRef>) -> RecordBatch {
    columns.insert(0, Arc::new(Int64Array::from_iter_values(0..columns[0].len() as i64)));
    batch(columns)
}

/// The rows must be [`numbered`].
#[track_caller]
fn assert_encodings_change_nothing(
    rows: &RecordBatch,
    partitioning: &Partitioning,
    memory: usize,
    seed: u64,
) {
    let (flat, _) = write_encoded(rows, partitioning, memory, |part| part.into());
    let mut scrambler = Scrambler::new(seed);
    let (scrambled, storage) = write_encoded(rows, partitioning, memory, |part| scrambler.batch(part));
    assert_eq!(scrambled.fingerprint, flat.fingerprint, "seed {seed}");
    assert_eq!(scrambled.decoded_bytes, flat.decoded_bytes, "seed {seed}");
    let found = read_like(rows, scrambled.whole(), &storage).unwrap();
    let order = arrow::compute::sort_to_indices(found.column(0), None, None).unwrap();
    assert!(take_record_batch(&found, &order).unwrap() == *rows, "seed {seed}");
}

#[test]
fn every_type_in_any_encoding_gives_the_same_bytes_as_key_and_as_value() {
    for seed in 0..72 {
        let mut columns = columns::flat(&mut SmallRng::seed_from_u64(seed), 6 * PART_ROWS);
        let mut scrambler = Scrambler::new(seed);
        columns.push(scrambler.values(&arrow::datatypes::DataType::Utf8View, 6 * PART_ROWS));
        let key = 1 + seed as usize % columns.len();
        let count = [1, 4, 50, 70_000][seed as usize / columns.len()];
        let memory = if seed % 3 == 0 && count < 1000 { 4 << 20 } else { ROOMY };
        let partitioning = Partitioning::Hash { columns: vec![key], count };
        assert_encodings_change_nothing(&numbered(columns), &partitioning, memory, seed);
    }
}

#[test]
fn records_are_packed_again_whenever_their_values_widen() {
    let random = &mut SmallRng::seed_from_u64(1);
    let mut column = |parts_for_each_bit: usize, first_part: usize| {
        let values = (0..100 * PART_ROWS).map(|row| {
            let bits = ((row / PART_ROWS).saturating_sub(first_part) * 4 / parts_for_each_bit).min(64);
            let value = if bits == 0 { 7 } else { random.random::<i64>() >> (64 - bits) };
            (bits < 20 || random.random_bool(0.9)).then_some(value)
        });
        Arc::new(Int64Array::from_iter(values)) as ArrayRef
    };
    let rows = numbered((0..12).map(|number| column(1 + number % 5, 7 * number)).collect());
    assert_encodings_change_nothing(&rows, &Partitioning::Hash { columns: vec![2], count: 30 }, ROOMY, 1);
}

fn string_of(kind: usize, number: u64) -> Option<String> {
    let string = match kind {
        0 => ["new", "paid", "waiting for the carrier"][number as usize % 3].to_owned(),
        1 => format!("ID-{:016X}", number % 5),
        2 => format!("ID-{number:016X}"),
        3 => format!("{:08x}-0000-4000-8000-00000000000a", number % 5),
        4 => format!("{:08x}-0000-4000-8000-00000000000a", number as u32),
        5 => format!("{} Église Road", number % 100_000),
        _ => return None,
    };
    (!number.is_multiple_of(19)).then_some(string)
}

#[test]
fn strings_may_change_their_look_anywhere_in_a_chunk() {
    const KINDS: usize = 7;
    for choice in 0..KINDS.pow(3) {
        let random = &mut SmallRng::seed_from_u64(choice as u64);
        let kind_of = |row: usize| choice / KINDS.pow((row / PART_ROWS) as u32) % KINDS;
        let strings = (0..3 * PART_ROWS).map(|row| string_of(kind_of(row), random.random()));
        let rows = numbered(vec![Arc::new(StringViewArray::from_iter(strings))]);
        // With little memory each part is a chunk, and the reader joins blocks of different forms.
        for memory in [ROOMY, 200 << 10] {
            let partitioning = Partitioning::Hash { columns: vec![choice % 2], count: 3 };
            assert_encodings_change_nothing(&rows, &partitioning, memory, choice as u64);
        }
    }
}

#[test]
fn the_reader_leaves_columns_encoded_and_shares_a_dictionary_among_batches() {
    let strings =
        |kind| Arc::new(StringViewArray::from_iter((0..40_000).map(|row| string_of(kind, row)))) as ArrayRef;
    let prices = Decimal128Array::from_iter_values(0..40_000).with_precision_and_scale(12, 2).unwrap();
    let rows = numbered(vec![Arc::new(prices), strings(2), strings(0)]);
    let (manifest, storage) = write_encoded(&rows, &Partitioning::Whole, ROOMY, |part| part.into());
    let resources = Resources::standalone(ROOMY);
    let batches = read_encoded(manifest.whole(), &types(&rows), Exchange::new(storage), resources);
    let mut dictionaries = Vec::new();
    let mut flat = Vec::new();
    for batch in batches.map(Result::unwrap) {
        let [Column::Narrow(_), Column::Narrow(_), Column::Templated(_), Column::Dictionary(coded)] =
            batch.stored_columns()
        else {
            panic!("other encodings: {batch:?}")
        };
        dictionaries.push(coded.entries().id());
        flat.push(batch.flatten().unwrap());
    }
    assert!(dictionaries.len() > 2 && dictionaries.iter().all(|&id| id == dictionaries[0]));
    assert!(concat_batches(rows.schema_ref(), &flat).unwrap() == rows);
}
