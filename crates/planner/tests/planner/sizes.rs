//! Tasks stay even and within their memory when keys repeat, estimates are wrong or the cluster changes.

use std::collections::HashMap;

use crossdock_plan::*;
use crossdock_planner::{ClusterShape, StageGraph};
use crossdock_protocol::{Epoch, FileId, QueryId};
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
    let mut tables = Tables::default();
    let root = joined(join(unique(&mut tables, 0), JoinKind::Inner, unique(&mut tables, 0), &[(0, 0)]));
    let split = FileSplit::whole(FileId::unique("file", 1 << 20), 1_000_000);
    let files = HashMap::from([0, 1].map(|source| (SourceId(source), vec![split.clone(); splits])));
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
