//! When bucketed tables are joined in place, and the wrong answers that other engines have given then.

use crossdock_plan::*;
use crossdock_planner::ClusterShape;
use itertools::Itertools;

use crate::cluster::{CLAIMED_PER_ROW, Run, Tables, Write, Writer, describe};
use crate::relations::*;

fn shape(cores: u32) -> ClusterShape {
    ClusterShape {
        task_bytes: 600 * CLAIMED_PER_ROW,
        broadcast_bytes: 0,
        ..ClusterShape::new(cores, 1 << 30)
    }
}

/// Each row has its key and its number.
fn write(keys: impl IntoIterator<Item = i64>, buckets: Option<u32>, writer: Writer) -> Write {
    Write {
        rows: keys.into_iter().zip(0..).map(|(key, row)| vec![Some(key), Some(row)]).collect(),
        buckets,
        writer,
    }
}

fn orders(buckets: u32) -> Write {
    write(0..200, Some(buckets), Writer::Ours)
}

fn events(buckets: u32) -> Write {
    write((0..1200).map(|row| row % 210), Some(buckets), Writer::Ours)
}

fn hot_events(buckets: u32) -> Write {
    write((0..1200).map(|row| if row % 2 == 0 { 7 } else { row % 211 }), Some(buckets), Writer::Ours)
}

fn join_of(tables: &mut Tables, left: Vec<Write>, kind: JoinKind, right: Vec<Write>) -> Relation {
    joined(join(tables.bucketed_scan(2, left), kind, tables.bucketed_scan(2, right), &[(0, 0)]))
}

/// Also checks the answer.
fn run(tables: &Tables, root: Relation, shape: ClusterShape) -> Run {
    let query = query(root);
    let run = tables.distributed(&query, shape);
    let expected = tables.in_one_task(&query).into_iter().sorted();
    assert!(run.rows.iter().cloned().sorted().eq(expected), "{}", describe(&run.stages));
    run
}

fn run_join(left: Vec<Write>, kind: JoinKind, right: Vec<Write>, shape: ClusterShape) -> Run {
    let mut tables = Tables::default();
    let root = join_of(&mut tables, left, kind, right);
    run(&tables, root, shape)
}

#[track_caller]
fn assert_in_place(run: &Run, buckets: u32, stages: usize) {
    let is_in_place = run.noted(&format!("read {buckets} buckets in place"));
    assert!(is_in_place && run.stages.len() == stages, "{}", describe(&run.stages));
}

#[test]
fn every_kind_of_join_takes_one_stage() {
    use JoinKind::*;
    for kind in [Inner, Left, Right, Full, Semi, Anti, Mark, Single] {
        assert_in_place(&run_join(vec![events(16)], kind, vec![orders(16)], shape(4)), 16, 1);
    }
}

#[test]
fn counts_that_divide_each_other_meet_in_the_coarser_buckets() {
    assert_in_place(&run_join(vec![events(32)], JoinKind::Inner, vec![orders(8)], shape(2)), 8, 1);
    assert_in_place(&run_join(vec![events(8), events(16)], JoinKind::Full, vec![orders(24)], shape(2)), 8, 1);
}

#[test]
fn only_what_is_not_in_the_buckets_is_moved() {
    let plain = |rows| write(0..rows, None, Writer::Ours);
    assert_in_place(&run_join(vec![events(16)], JoinKind::Full, vec![plain(200)], shape(1)), 16, 2);
    assert_in_place(&run_join(vec![events(16)], JoinKind::Full, vec![orders(15)], shape(1)), 16, 2);
    let changed = run_join(vec![plain(90), hot_events(16)], JoinKind::Inner, vec![orders(16)], shape(8));
    assert_in_place(&changed, 16, 2);
    assert!(changed.noted("of the buckets among several tasks"));
}

#[test]
fn a_hot_bucket_is_split_unless_the_join_forbids_it() {
    let split = run_join(vec![hot_events(16)], JoinKind::Left, vec![orders(16)], shape(8));
    assert_in_place(&split, 16, 1);
    assert!(split.largest_task_rows < 300, "the hot key's 600 rows stayed together");
    assert!(!run_join(vec![hot_events(16)], JoinKind::Full, vec![orders(16)], shape(8)).noted("in place"));
}

#[test]
fn buckets_that_are_too_few_or_too_large_are_shuffled() {
    assert!(!run_join(vec![events(2)], JoinKind::Inner, vec![orders(2)], shape(64)).noted("in place"));
    let small_memory = ClusterShape { attempt_memory_bytes: 2 << 20, ..shape(4) };
    assert!(!run_join(vec![events(16)], JoinKind::Inner, vec![orders(16)], small_memory).noted("in place"));
}

#[test]
fn a_grouping_on_the_key_stays_in_the_buckets() {
    let mut tables = Tables::default();
    let rows = join_of(&mut tables, vec![events(16)], JoinKind::Inner, vec![orders(16)]);
    let grouped = aggregate(rows, vec![2, 1], vec![call("count", vec![column(1)])]);
    assert_in_place(&run(&tables, grouped, shape(2)), 16, 1);
}

/// SPARK-58968.
#[test]
fn a_key_that_a_window_needs_whole_is_not_split() {
    for cores in [1, 2, 8] {
        let mut tables = Tables::default();
        let rows = join_of(&mut tables, vec![hot_events(16)], JoinKind::Inner, vec![orders(16)]);
        let frame = Frame {
            units: FrameUnits::Range,
            start: FrameBound::Unbounded,
            end: FrameBound::Unbounded,
            exclusion: None,
        };
        let calls =
            vec![WindowCall { function: WindowFunction::Aggregate(call("count", vec![column(1)])), frame }];
        let window = Window {
            input: sort(rows, vec![ascending(0)], None),
            partition: vec![0],
            order: Vec::new(),
            calls,
        };
        assert!(run(&tables, Relation::Window(Box::new(window)), shape(cores)).noted("in place"));
    }
}

/// SPARK-59050. The side with three keys has no file in most buckets, and the nulls that pad it are in all of them.
#[test]
fn keys_that_an_outer_join_has_padded_are_in_no_bucket() {
    for kind in [JoinKind::Left, JoinKind::Full] {
        let mut tables = Tables::default();
        let rows = join_of(&mut tables, vec![events(16)], kind, vec![write(0..3, Some(16), Writer::Ours)]);
        let grouped = aggregate(rows.clone(), vec![2], vec![call("count", vec![column(1)])]);
        assert!(run(&tables, grouped, shape(1)).noted("in place"));

        let nulls = Write { rows: vec![vec![None, Some(0)]], ..orders(16) };
        let mut again =
            join(rows, JoinKind::Inner, tables.bucketed_scan(2, vec![orders(16), nulls]), &[(2, 0)]);
        again.keys[0].nulls_match = true;
        assert!(run(&tables, joined(again), shape(1)).noted("in place"));
    }
}

#[test]
fn another_programs_buckets_are_checked_once_and_dropped_if_wrong() {
    for (writer, is_in_place) in [(Writer::Foreign, true), (Writer::Faulty, false)] {
        let mut tables = Tables::default();
        let root =
            join_of(&mut tables, vec![events(16)], JoinKind::Left, vec![Write { writer, ..orders(16) }]);
        let runs = [(); 2].map(|()| run(&tables, root.clone(), shape(4)));
        assert_eq!(runs.each_ref().map(|run| run.noted("checks the buckets")), [true, !is_in_place]);
        assert_eq!(runs.map(|run| run.stages.len() <= 2), [is_in_place; 2]);
    }
}
