//! What each kind of partitioning promises, with much memory and with little.

use std::sync::Arc;

use arrow::array::*;
use arrow::compute::{concat_batches, take_record_batch};
use arrow::datatypes::{DataType, Int64Type};
use crossdock_exchange::{Exchange, FENCE_BYTES, Writer, read, spool};
use crossdock_keys::KeyEncoder;
use crossdock_plan::{BATCH_ROWS, KeyRange, Partitioning, SortKey, batch_of, schema_of};
use crossdock_protocol::{ErrorKind, Manifest, Piece};
use crossdock_resources::Resources;
use crossdock_storage::Storage;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{ROOMY, attempt, batch, columns, read_like, to_store, types, write};

fn numbers(values: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

fn partition(manifest: &Manifest, number: usize) -> impl Iterator<Item = Piece> {
    manifest.segments.iter().filter_map(move |segment| segment.piece(number..number + 1))
}

#[test]
fn whole_output_keeps_its_order_across_segments() {
    let (storage, resources) = (Storage::in_memory(), Resources::standalone(48 << 20));
    let rows = batch(columns::every_type(&mut SmallRng::seed_from_u64(1), 120_000));
    let manifest = write(attempt(0), &rows, &Partitioning::Whole, &storage, &resources);
    assert!(manifest.segments.len() > 1);
    assert!(manifest.decoded_bytes > 120_000 * 100);
    assert!(read_like(&rows, manifest.pieces(), None, &storage).unwrap() == rows);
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
        assert!(manifest.segments.iter().all(|segment| segment.ends.len() == count as usize));
        assert!(memory == ROOMY || manifest.segments.len() > 1);

        let (mut seen, mut homes) = (vec![false; 60_000], vec![None; 20_000]);
        for number in 0..count as usize {
            let found = read_like(&rows, partition(&manifest, number), None, &storage).unwrap();
            assert!(found == take_record_batch(&rows, found.column(0)).unwrap());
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
    let found = read_like(&rows, manifest.pieces(), None, &storage).unwrap();
    assert_eq!(found.num_rows(), 9000);
    assert!(found == take_record_batch(&rows, found.column(0)).unwrap());
}

#[test]
fn fences_bound_their_extents_and_ranges_divide_the_rows() {
    // Runs of a thousand keys differ only beyond the length of a fence.
    let key = |row: i64| format!("{:04}{}{:03}", 999 - row / 1000, "-".repeat(70), 999 - row % 1000);
    let text = StringViewArray::from_iter_values((0..200_000).map(key));
    let rows = batch(vec![numbers(0..200_000), Arc::new(text)]);
    let (keys, storage) =
        (vec![SortKey { column: 1, descending: true, nulls_first: false }], Storage::in_memory());
    let partitioning = Partitioning::Sorted { keys: keys.clone(), count: 10 };
    let manifest = write(attempt(0), &rows, &partitioning, &storage, &Resources::standalone(12 << 20));
    assert!(manifest.segments.len() > 1 && manifest.segments[0].ends.len() >= 9);

    let encoded = KeyEncoder::sorting(&keys, &types(&rows)).unwrap().encode(rows.columns()).unwrap();
    let (fence, mut row) = (|row: usize| &encoded.row(row).data()[..FENCE_BYTES], 0);
    for segment in &manifest.segments {
        assert!(segment.ends.len() <= 10 && segment.fences.len() == segment.ends.len() + 1);
        for extent in 0..segment.ends.len() {
            assert_eq!(segment.fences[extent], fence(row));
            row += segment.size_of(extent..extent + 1).rows as usize;
        }
        assert_eq!(segment.fences.last().unwrap(), fence(row - 1));
    }

    let middle = manifest.segments[0].fences[4].clone();
    let ranges = [(Default::default(), Some(middle.clone())), (middle, None)];
    let halves = ranges.map(|(start, end)| KeyRange { keys: keys.clone(), start, end });
    let halves = halves.map(|range| read_like(&rows, manifest.pieces(), Some(range), &storage).unwrap());
    assert!(halves.iter().all(|half| half.num_rows() > 0));
    assert!(concat_batches(rows.schema_ref(), &halves).unwrap() == rows);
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
        Partitioning::Sorted { keys, count: 8 },
    ] {
        let mut writer = Writer::new(
            attempt(0),
            &types(&empty),
            &partitioning,
            to_store(99),
            Exchange::new(storage.clone()),
            resources.clone(),
        )
        .unwrap();
        writer.write(&empty).unwrap();
        let manifest = writer.finish().unwrap();
        assert_eq!((manifest.segments.len(), manifest.decoded_bytes), (0, 0));
    }
    assert_eq!(resources.wait(storage.list("")).unwrap(), []);
    assert_eq!(
        read(Vec::new(), None, &types(&empty), Exchange::new(storage.clone()), resources.clone()).count(),
        0
    );

    let counted = batch_of(&schema_of([]), Vec::new(), 100_000).unwrap();
    let manifest = write(attempt(0), &counted, &Partitioning::Whole, &storage, &resources);
    assert_eq!(read_like(&counted, manifest.pieces(), None, &storage).unwrap().num_rows(), 100_000);
}

#[test]
fn small_outputs_skip_the_store_and_small_pieces_join_into_full_batches() {
    let (storage, resources) = (Storage::in_memory(), Resources::standalone(ROOMY));
    let (all, mut pieces) = (batch(vec![numbers(0..20_000)]), Vec::new());
    for number in 0..200 {
        let inline_bytes = if number % 4 == 0 { 0 } else { 4096 };
        let (storage, resources) = (storage.clone(), resources.clone());
        let mut writer = Writer::new(
            attempt(number),
            &types(&all),
            &Partitioning::Whole,
            to_store(inline_bytes),
            Exchange::new(storage),
            resources,
        )
        .unwrap();
        writer.write(all.slice(number as usize * 100, 100)).unwrap();
        pieces.extend(writer.finish().unwrap().pieces());
    }
    let stored = resources.wait(storage.list(spool::ROOT)).unwrap();
    assert_eq!(stored.len(), 50);
    assert_eq!(spool::parse(&stored[0].path), Some(attempt(0).segment(0)));

    let batches: Vec<_> =
        read(pieces, None, &types(&all), Exchange::new(storage), resources).map(Result::unwrap).collect();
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
    for batch in read(manifest.pieces().collect(), None, &types(&rows), Exchange::new(storage), resources) {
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
            to_store(0),
            Exchange::new(storage.clone()),
            resources.clone(),
        )
        .unwrap()
    };
    assert!(writer(DataType::Float64).write(&rows).is_err());

    let mut batches = read(
        manifest.pieces().collect(),
        None,
        &types(&rows),
        Exchange::new(storage.clone()),
        resources.clone(),
    );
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
        to_store(0),
        Exchange::new(storage.clone()),
        resources.clone(),
    )
    .unwrap();
    let mut others: Vec<_> = (0..11).map(|_| resources.reservation("a greedy operator")).collect();
    others.iter_mut().for_each(|other| assert!(other.try_resize(other.available())));
    assert_eq!(others.iter().map(|other| other.bytes()).sum::<usize>(), 46 << 20);

    writer.write(&rows).unwrap();
    let manifest = writer.finish().unwrap();
    assert!((3..10).contains(&manifest.segments.len()), "{} segments", manifest.segments.len());
    assert_eq!(read_like(&rows, manifest.pieces(), None, &storage).unwrap().num_rows(), 600_000);
}
