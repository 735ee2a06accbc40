//! What each kind of partitioning promises, with much memory and with little.

use std::sync::Arc;

use arrow::array::*;
use arrow::compute::{concat_batches, take_record_batch};
use arrow::datatypes::{DataType, Int64Type};
use crossdock_exchange::{Destination, Exchange, Source, Writer, read, spool};
use crossdock_keys::KeyEncoder;
use crossdock_plan::{BATCH_ROWS, Partitioning, SortKey, batch_of, schema_of};
use crossdock_protocol::{ErrorKind, Layout, Winner};
use crossdock_resources::Resources;
use crossdock_storage::Storage;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{ROOMY, STAGE, attempt, batch, columns, read_like, types, write};

fn numbers(values: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

#[test]
fn whole_output_keeps_its_order_across_segments() {
    let (storage, resources) = (Storage::in_memory(), Resources::standalone(48 << 20));
    let rows = batch(columns::every_type(&mut SmallRng::seed_from_u64(1), 120_000));
    let manifest = write(attempt(0), &rows, &Partitioning::Whole, &storage, &resources);
    assert!(manifest.location.segments > 1);
    assert!(manifest.decoded_bytes > 120_000 * 100);
    assert!(read_like(&rows, manifest.whole(), &storage).unwrap() == rows);
}

#[test]
fn hashing_keeps_every_row_once_and_equal_keys_together() {
    for (seed, (count, hot_share, memory)) in
        [(1, 0.0, ROOMY), (7, 0.15, 6 << 20), (256, 0.15, ROOMY), (256, 1.0, 6 << 20), (4096, 0.0, 8 << 20)]
            .into_iter()
            .enumerate()
    {
        let (random, storage) = (&mut SmallRng::seed_from_u64(seed as u64), Storage::in_memory());
        let keys = (0..60_000)
            .map(|_| if random.random_bool(hot_share) { 0 } else { random.random_range(0..20_000) });
        let rows = batch([vec![numbers(0..60_000), numbers(keys)], columns::flat(random, 60_000)].concat());
        let partitioning = Partitioning::Hash { columns: vec![1], count };
        let manifest = write(attempt(0), &rows, &partitioning, &storage, &Resources::standalone(memory));
        assert_eq!(manifest.partition_rows.len(), count as usize);
        assert!(count != 256 || manifest.hot.len() == 1);
        assert!(memory == ROOMY || manifest.location.segments > 1);

        let (mut seen, mut homes) = (vec![false; 60_000], vec![None; 20_000]);
        for number in 0..count as usize {
            let found = read_like(&rows, manifest.partition(number), &storage).unwrap();
            assert!(found == take_record_batch(&rows, found.column(0)).unwrap());
            assert_eq!(found.num_rows() as u64, manifest.partition_rows[number]);
            let column = |column: usize| found.column(column).as_primitive::<Int64Type>().values().iter();
            assert!(column(0).all(|&row| !std::mem::replace(&mut seen[row as usize], true)));
            assert!(column(1).all(|&key| *homes[key as usize].get_or_insert(number) == number));
        }
        assert!(seen.iter().all(|&seen| seen));
    }
}

#[test]
fn nested_columns_are_partitioned_too() {
    let (random, storage) = (&mut SmallRng::seed_from_u64(9), Storage::in_memory());
    let rows = batch([vec![numbers(0..9000)], columns::unusual(random, 9000)].concat());
    let partitioning = Partitioning::Hash { columns: vec![1, 0], count: 16 };
    let manifest = write(attempt(0), &rows, &partitioning, &storage, &Resources::standalone(ROOMY));
    let found = read_like(&rows, manifest.whole(), &storage).unwrap();
    assert_eq!(found.num_rows(), 9000);
    assert!(found == take_record_batch(&rows, found.column(0)).unwrap());
}

#[test]
fn sampled_keys_divide_the_rows_into_even_ranges() {
    // The keys descend, and runs of a thousand agree in their first 74 bytes.
    let key = |row: i64| format!("{:04}{}{:03}", 999 - row / 1000, "-".repeat(70), 999 - row % 1000);
    let text = StringViewArray::from_iter_values((0..200_000).map(key));
    let rows = batch(vec![numbers(0..200_000), Arc::new(text)]);
    let keys = vec![SortKey { column: 1, descending: true, nulls_first: false }];
    let storage = Storage::in_memory();
    let resources = Resources::standalone(12 << 20);
    let sampled = Partitioning::Sampled { keys: keys.clone(), size: 300 };
    let bounds = write(attempt(0), &rows, &sampled, &storage, &resources).manifest.sample;
    assert!((300..=600).contains(&bounds.len()) && bounds.is_sorted());

    let encoder = KeyEncoder::sorting(&keys, &types(&rows)).unwrap();
    let manifest =
        write(attempt(1), &rows, &Partitioning::Range { keys, bounds: bounds.clone() }, &storage, &resources);
    let ranges: Vec<_> = (0..=bounds.len())
        .map(|range| read_like(&rows, manifest.partition(range), &storage).unwrap())
        .collect();
    for (range, bound) in ranges[1..].iter().zip(&bounds) {
        assert_eq!(encoder.encode(range.columns()).unwrap().row(0).data(), &bound[..]);
        assert!(range.num_rows() < 2 * 200_000 / 300);
    }
    assert!(concat_batches(rows.schema_ref(), &ranges).unwrap() == rows);
}

/// Trap 7: empty stages, and rows that have no columns.
#[test]
fn no_rows_make_no_segments_and_no_columns_still_count() {
    let (storage, resources) = (Storage::in_memory(), Resources::standalone(ROOMY));
    let keys = vec![SortKey { column: 0, descending: false, nulls_first: false }];
    let empty = batch(vec![numbers(0..0)]);
    for partitioning in [
        Partitioning::Whole,
        Partitioning::Hash { columns: vec![0], count: 8 },
        Partitioning::Sampled { keys, size: 8 },
    ] {
        let mut writer = Writer::new(
            attempt(0),
            &types(&empty),
            &partitioning,
            Destination::store(99, partitioning.partitions().unwrap_or(1)),
            Exchange::new(storage.clone()),
            resources.clone(),
        )
        .unwrap();
        writer.write(&empty).unwrap();
        let manifest = writer.finish().unwrap();
        assert_eq!((manifest.location.segments, manifest.decoded_bytes), (0, 0));
    }
    assert_eq!(resources.wait(storage.list("")).unwrap(), []);
    assert_eq!(
        read(
            write(attempt(0), &empty, &Partitioning::Whole, &storage, &resources).whole(),
            &types(&empty),
            Exchange::new(storage.clone()),
            resources.clone()
        )
        .count(),
        0
    );

    let counted = batch_of(&schema_of([]), Vec::new(), 100_000).unwrap();
    let manifest = write(attempt(0), &counted, &Partitioning::Whole, &storage, &resources);
    assert_eq!(read_like(&counted, manifest.whole(), &storage).unwrap().num_rows(), 100_000);
}

#[test]
fn small_outputs_skip_the_store_and_small_pieces_join_into_full_batches() {
    let (storage, resources) = (Storage::in_memory(), Resources::standalone(ROOMY));
    let (all, mut winners) = (batch(vec![numbers(0..20_000)]), Vec::new());
    for number in 0..200 {
        let inline_bytes = if number % 4 == 0 { 0 } else { 4096 };
        let (storage, resources) = (storage.clone(), resources.clone());
        let mut writer = Writer::new(
            attempt(number),
            &types(&all),
            &Partitioning::Whole,
            Destination::store(inline_bytes, 1),
            Exchange::new(storage),
            resources,
        )
        .unwrap();
        writer.write(all.slice(number as usize * 100, 100)).unwrap();
        winners.push(Winner::new(attempt(number), writer.finish().unwrap().location));
    }
    let stored = resources.wait(storage.list(spool::ROOT)).unwrap();
    assert_eq!(stored.len(), 50);
    assert_eq!(spool::parse(&stored[0].path), Some(spool::Spooled::Segment(attempt(0).segment(0))));

    let batches: Vec<_> = read(
        Source::of_winners(STAGE, Layout::WHOLE, winners, Vec::new()),
        &types(&all),
        Exchange::new(storage),
        resources,
    )
    .map(Result::unwrap)
    .collect();
    assert!(batches.len() == 3 && batches.iter().all(|batch| batch.num_rows() <= BATCH_ROWS));
    assert!(concat_batches(all.schema_ref(), &batches).unwrap() == all);
}

#[test]
fn wide_rows_come_back_in_small_batches() {
    let (storage, resources) = (Storage::in_memory(), Resources::standalone(ROOMY));
    // Equal values take almost no room in a block, but must not be mistaken for narrow ones.
    let wide = (0..3000).map(|row| format!("{}", row % 1500).repeat(2000));
    let rows = batch(vec![Arc::new(StringViewArray::from_iter_values(wide))]);
    let manifest = write(attempt(0), &rows, &Partitioning::Whole, &storage, &resources);
    for batch in read(manifest.whole(), &types(&rows), Exchange::new(storage), resources) {
        assert!(batch.unwrap().get_array_memory_size() < 5 << 20);
    }
}

#[test]
fn a_stop_ends_writing_and_reading_and_wrong_types_are_refused() {
    let (storage, resources) = (Storage::in_memory(), Resources::standalone(ROOMY));
    let rows = batch(vec![numbers(0..50_000)]);
    let manifest = write(attempt(0), &rows, &Partitioning::Whole, &storage, &resources);
    let writer = |of| {
        Writer::new(
            attempt(1),
            &[of],
            &Partitioning::Whole,
            Destination::store(0, 1),
            Exchange::new(storage.clone()),
            resources.clone(),
        )
        .unwrap()
    };
    assert!(writer(DataType::Float64).write(&rows).is_err());

    let mut batches =
        read(manifest.whole(), &types(&rows), Exchange::new(storage.clone()), resources.clone());
    batches.next().unwrap().unwrap();
    resources.stop(ErrorKind::Cancelled.with("stop"));
    assert_eq!(batches.next().unwrap().unwrap_err().kind, ErrorKind::Cancelled);
    assert_eq!(writer(DataType::Int64).write(&rows).unwrap_err().kind, ErrorKind::Cancelled);
}

#[test]
fn a_writer_left_only_its_floor_still_makes_segments_of_a_useful_size() {
    let (storage, resources) = (Storage::in_memory(), Resources::standalone(48 << 20));
    let random = &mut SmallRng::seed_from_u64(4);
    let mut columns = vec![numbers((0..600_000).map(|_| random.random()))];
    columns.extend((0..11).map(|_| numbers((0..600_000).map(|_| random.random_range(0..4)))));
    let (rows, partitioning) = (batch(columns), Partitioning::Hash { columns: vec![0], count: 64 });
    let mut writer = Writer::new(
        attempt(0),
        &types(&rows),
        &partitioning,
        Destination::store(0, 64),
        Exchange::new(storage.clone()),
        resources.clone(),
    )
    .unwrap();
    let mut others: Vec<_> = (0..11).map(|_| resources.reservation("a greedy operator")).collect();
    others.iter_mut().for_each(|other| assert!(other.try_resize(other.available())));
    assert_eq!(others.iter().map(|other| other.bytes()).sum::<usize>(), 46 << 20);

    writer.write(&rows).unwrap();
    let manifest = writer.finish().unwrap();
    assert!((3..10).contains(&manifest.location.segments), "{} segments", manifest.location.segments);
    let winners = vec![Winner::new(attempt(0), manifest.location)];
    let source = Source::of_winners(STAGE, Layout { partitions: 64, shards: 1 }, winners, Vec::new());
    assert_eq!(read_like(&rows, source, &storage).unwrap().num_rows(), 600_000);
}
