//! Tasks stay even and within their memory when keys repeat, estimates are wrong or the cluster changes.

use std::collections::HashMap;
use std::sync::Arc;

use crossdock_plan::*;
use crossdock_planner::{ClusterShape, Stage, StageGraph};
use crossdock_protocol::{Epoch, FileId, Location, Manifest, QueryId, Stray, WorkerId};
use itertools::{Itertools, iproduct};

use crate::cluster::{Run, Tables, describe, tiny_shape};
use crate::relations::*;
use crate::strategies::{skewed, unique};

#[test]
fn a_large_sort_is_even_and_stable_whatever_its_keys() {
    let patterns: [fn(i64) -> Option<i64>; 7] = [
        Some,
        |row| Some(-row),
        |row| Some(row * 7919 % 4001),
        |row| Some(row % 3),
        |row| (row % 10 == 0).then_some(row),
        |row| Some(if row % 2 == 0 { 2000 } else { row }),
        |_| None,
    ];
    for (index, pattern) in patterns.into_iter().enumerate() {
        for (descending, is_filtered) in iproduct!([false, true], [false, true]) {
            let mut tables = Tables::default();
            let rows = tables.scan(4000, 2, |row, column| [pattern(row as i64), Some(row as i64)][column]);
            // A filter makes the sort sample the rows as it computes them, and not ahead.
            let rows = if is_filtered { filter(rows, less(column(1), number(5000))) } else { rows };
            let query = query(sort(
                rows,
                vec![SortKey { column: 0, descending, nulls_first: descending != is_filtered }],
                None,
            ));
            let run = tables.distributed(&query, ClusterShape { task_bytes: 3200, ..tiny_shape(8, 0) });
            assert_eq!(run.rows, tables.in_one_task(&query), "pattern {index}");
            assert!(run.largest_task_rows <= 4000 / 10, "pattern {index}: {}", run.largest_task_rows);
        }
    }
}

#[test]
fn rows_that_turn_out_to_be_few_are_sorted_by_one_task() {
    let mut tables = Tables::default();
    let few = filter(unique(&mut tables, 2000), less(column(0), number(3)));
    let run = tables.distributed(&query(sort(few, vec![ascending(0)], None)), tiny_shape(8, 0));
    assert_eq!(run.rows.len(), 3);
    assert_eq!(run.stages[1..].iter().map(|stage| stage.task_count()).collect_vec(), [1]);
}

/// Plans the first stages for two cores with much memory, and the others for `later`.
fn outgrown(tables: &Tables, root: Relation, later: ClusterShape) -> Run {
    let query = query(root);
    let first = ClusterShape { task_bytes: 48_000, ..tiny_shape(2, 0) };
    let run = tables.on_changing_cluster(&query, first, later);
    assert!(run.stages[0].output.partitions() <= Some(6));
    assert!(run.rows.iter().sorted().eq(tables.in_one_task(&query).iter().sorted()));
    run
}

fn joins_and_an_aggregate(tables: &mut Tables) -> Vec<Relation> {
    use JoinKind::*;
    let left = tables.scan(3000, 2, |row, _| (row % 100 != 0).then_some(row as i64 + 500));
    let right = unique(tables, 3000);
    let joins =
        [Inner, Left, Full, Anti].map(|kind| joined(join(left.clone(), kind, right.clone(), &[(0, 0)])));
    joins.into_iter().chain([aggregate(left, vec![0], vec![call("count", vec![])])]).collect()
}

fn with_memory(attempt_memory_bytes: u64) -> ClusterShape {
    ClusterShape { attempt_memory_bytes, task_bytes: 48_000, ..tiny_shape(2, 0) }
}

#[test]
fn partitions_that_are_somewhat_too_large_are_subdivided() {
    let mut tables = Tables::default();
    let hot = joined(join(skewed(&mut tables, 6000), JoinKind::Inner, unique(&mut tables, 3000), &[(0, 0)]));
    for root in joins_and_an_aggregate(&mut tables).into_iter().chain([hot]) {
        let run = outgrown(&tables, root, with_memory(36_000));
        assert!(run.noted("subdivided"), "{}", describe(&run.stages));
    }
}

#[test]
fn partitions_that_are_far_too_large_or_too_few_are_exchanged_again() {
    let mut tables = Tables::default();
    for root in joins_and_an_aggregate(&mut tables) {
        for later in [with_memory(6000), tiny_shape(32, 0)] {
            let run = outgrown(&tables, root.clone(), later);
            let tasks = run.stages.last().unwrap().task_count();
            assert!(tasks >= 32 && !run.noted("subdivided"), "{}", describe(&run.stages));
        }
    }
}

/// The graph of a join of two tables that exist only as `splits` splits of 16 MB each.
fn huge_join(splits: usize, shape: ClusterShape) -> StageGraph {
    lopsided_join([splits; 2], shape)
}

fn lopsided_join(splits: [usize; 2], shape: ClusterShape) -> StageGraph {
    let mut tables = Tables::default();
    let root = joined(join(unique(&mut tables, 0), JoinKind::Inner, unique(&mut tables, 0), &[(0, 0)]));
    let split = FileSplit::whole(FileId::unique("file", 1 << 20), 1_000_000);
    let files =
        HashMap::from([0, 1].map(|source| (SourceId(source), vec![split.clone(); splits[source as usize]])));
    StageGraph::new(QueryId { epoch: Epoch(1), number: 1 }, query(root), files, shape)
}

#[test]
fn a_join_gets_as_many_partitions_as_its_memory_calls_for() {
    let stages = huge_join(100_000, ClusterShape::new(1200, 1 << 30)).advance().unwrap();
    let partitions = u64::from(stages[0].output.partitions().unwrap());
    assert!(100_000 * 1_000_000 * (16 + 36) / partitions < (1 << 30) / 3, "{partitions}");
}

#[test]
fn the_last_tasks_of_a_long_scan_are_small() {
    let stage = huge_join(100_000, ClusterShape::new(64, 1 << 30)).advance().unwrap().remove(0);
    let splits = (0..stage.task_count()).map(|task| stage.split_count(task)).collect_vec();
    assert_eq!(splits.iter().sum::<usize>(), 100_000);
    assert!(splits.iter().rev().take(64).all(|&last| 6 * last <= splits[0]), "{splits:?}");
}

fn cluster_of(workers: u32) -> ClusterShape {
    ClusterShape { workers, ..ClusterShape::new(2 * workers, 2 << 30) }
}

#[test]
fn an_exchange_is_no_wider_than_its_bytes_pay_for() {
    let partitions = |splits, workers| {
        huge_join(splits, cluster_of(workers)).advance().unwrap()[0].output.partitions().unwrap()
    };
    // A home gets two partitions for each core. The inputs have 2, 32 and 640 GB.
    assert_eq!([60, 1000, 20_000].map(|splits| partitions(splits, 600) / 4), [32, 123, 600]);
    assert_eq!(partitions(1000, 2000), partitions(1000, 600));
    assert!(partitions(60, 32) >= 4 * 32);
}

#[test]
fn a_scan_has_enough_for_each_home_unless_it_is_small_enough_to_be_collected() {
    let tasks = |splits| lopsided_join([splits, 20_000], cluster_of(600)).advance().unwrap()[0].task_count();
    // These have 1.6 and 48 GB. Each of 600 homes should get 256 KiB from a task.
    assert_eq!([100, 3000].map(tasks), [100, 305]);
}

/// Finishes a stage as if each of its tasks had run on a worker of its own, as far as there are enough.
/// `manifest` is given the number of partitions and the task's worker.
fn pretend(
    graph: &mut StageGraph,
    stage: &Stage,
    at_homes: bool,
    manifest: impl Fn(u64, WorkerId) -> Manifest,
) {
    let partitions = stage.output.partitions().unwrap();
    let worker = |number: u32| WorkerId(u64::from(number % 600));
    let manifests = (0..stage.task_count()).map(|task| Arc::new(manifest(partitions.into(), worker(task))));
    let homes = (0..partitions).filter(|_| at_homes).map(|partition| worker(partition / 4));
    graph.finish(stage.id, manifests.collect(), homes.collect());
}

fn written(rows: u64, producer: WorkerId) -> Manifest {
    let location = Location { segments: 1, producer: Some(producer), ..Location::default() };
    Manifest { rows, decoded_bytes: 16 * rows, location, ..Manifest::default() }
}

#[test]
fn the_parts_of_a_hot_partition_pay_for_asking_every_producer_of_the_other_side() {
    let mut graph = huge_join(20_000, cluster_of(600));
    let stages = graph.advance().unwrap();
    let hot_rows = 1_500_000;
    pretend(&mut graph, &stages[0], true, |_, worker| written(5_000_000, worker));
    pretend(&mut graph, &stages[1], true, |_, worker| Manifest {
        hot: vec![(7, hot_rows)],
        ..written(5_000_000, worker)
    });
    let join = graph.advance().unwrap().remove(0);
    let parts =
        (0..join.task_count()).filter(|&task| join.reads(task)[&stages[1].id] == (7..8)).count() as u64;
    let hot_bytes = 16 * hot_rows * u64::from(stages[1].task_count());
    assert!(parts > 50 && hot_bytes / (parts * 600) > 800 << 10, "{parts} parts of {hot_bytes} bytes");
}

#[test]
fn readers_of_many_collectors_are_fewer() {
    let readers = |collectors: u64| {
        let mut graph = huge_join(20_000, cluster_of(600));
        for stage in graph.advance().unwrap() {
            pretend(&mut graph, &stage, false, |partitions, worker| {
                let mut manifest = written(150_000, worker);
                let holder = Some(WorkerId(worker.0 % collectors));
                manifest.location.strays = vec![Stray { shards: 0..partitions as u32, holder }];
                manifest
            });
        }
        graph.advance().unwrap()[0].task_count()
    };
    assert!(readers(16) >= 1000 && (25..100).contains(&readers(150)), "{} {}", readers(16), readers(150));
}
