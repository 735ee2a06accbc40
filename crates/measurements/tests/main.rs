//! Whatever has been saved is found by the next coordinator, in few objects and in bounded memory.

use std::collections::{BTreeMap, BTreeSet};

use crossdock_datafile::measure::{ColumnKey, Extremes, FileKey, FileMeasurement, GroupMeasurement, Report};
use crossdock_measurements::{Measurements, table_folder};
use crossdock_protocol::{Deletion, FileId};
use crossdock_storage::Storage;
use rand::prelude::*;

const ROOMY: usize = 1 << 30;
const GROUPS: u64 = 3;

fn file(number: u64) -> FileKey {
    FileKey::of(&FileId::unique(format!("s3://crossdock/tables/{:032}/data/{number}.parquet", 0), 1))
}

fn report(measurements: &Measurements, table: &str, number: u64, group: u64) {
    let groups = vec![GroupMeasurement {
        range: group..group + 1,
        extremes: Extremes { rows: number, ..Extremes::default() },
    }];
    let files = vec![(file(number), FileMeasurement { group_count: GROUPS as u32, groups })];
    let report = Report { folder: table_folder("owner", table), column: ColumnKey::ROWS, files };
    measurements.receive(postcard::to_stdvec(&[report][..]).unwrap().into());
}

/// The row groups that are known of each of the first `files`.
async fn known(measurements: &Measurements, table: &str, files: u64) -> BTreeMap<u64, BTreeSet<u64>> {
    let column = measurements.column(&table_folder("owner", table), ColumnKey::ROWS).await;
    let groups_of = |number| {
        let groups = column.of_file(&file(number), None)?.groups;
        assert!(groups.iter().all(|group| group.extremes.rows == number));
        Some((number, groups.iter().map(|group| group.range.start).collect()))
    };
    (0..files).filter_map(groups_of).collect()
}

#[tokio::test]
async fn saves_erasures_and_restarts_lose_nothing_and_leave_few_objects() {
    const FILES: u64 = 500;
    let (storage, mut random) = (Storage::in_memory(), StdRng::seed_from_u64(1));
    let mut measurements = Measurements::new(storage.clone(), ROOMY);
    let mut model = BTreeMap::<u64, BTreeSet<u64>>::new();
    for _ in 0..400 {
        for _ in 0..random.random_range(1..8) {
            let (number, group) = (random.random_range(0..FILES), random.random_range(0..GROUPS));
            report(&measurements, "t", number, group);
            model.entry(number).or_default().insert(group);
        }
        if random.random_bool(0.05) {
            let number = random.random_range(0..FILES);
            measurements.erase("owner", &Deletion::Of([file(number).tag].into())).await.unwrap();
            model.remove(&number);
        }
        measurements.save().await.unwrap();
        assert!(storage.list("measured-bounds").await.unwrap().len() <= FILES.ilog2() as usize + 1);
        assert_eq!(known(&Measurements::new(storage.clone(), ROOMY), "t", FILES).await, model);
        if random.random_bool(0.1) {
            measurements = Measurements::new(storage.clone(), ROOMY);
        }
    }
}

#[tokio::test]
async fn a_column_that_is_crowded_out_comes_back_and_one_that_is_too_large_stops_growing() {
    let measurements = Measurements::new(Storage::in_memory(), 100 << 10);
    for table in ["a", "b", "c"] {
        (0..400).for_each(|number| report(&measurements, table, number, 0));
        measurements.save().await.unwrap();
        assert_eq!(known(&measurements, table, 400).await.len(), 400);
        measurements.save().await.unwrap();
    }
    assert_eq!(known(&measurements, "a", 400).await.len(), 400);
    (0..5000).for_each(|number| report(&measurements, "a", number, 0));
    assert!((400..1000).contains(&known(&measurements, "a", 5000).await.len()));
}
