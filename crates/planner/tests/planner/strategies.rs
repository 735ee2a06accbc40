//! Each way of distributing a query is chosen when it should be, and only then.

use arrow::datatypes::DataType;
use crossdock_plan::*;
use crossdock_planner::ClusterShape;
use itertools::Itertools;

use crate::cluster::{Run, Tables, tiny_shape};
use crate::relations::*;

/// Columns: a unique key, and the key modulo ten.
pub fn unique(tables: &mut Tables, rows: usize) -> Relation {
    tables.scan(rows, 2, |row, column| Some(if column == 0 { row } else { row % 10 } as i64))
}

/// Like `unique`, but half of the rows share one key.
pub fn skewed(tables: &mut Tables, rows: usize) -> Relation {
    tables.scan(rows, 2, |row, column| Some(if column == 0 && row % 2 == 0 { 7 } else { row as i64 }))
}

fn run(tables: &Tables, root: Relation, shape: ClusterShape) -> Run {
    let query = query(root);
    let run = tables.distributed(&query, shape);
    assert!(run.rows.iter().sorted().eq(tables.in_one_task(&query).iter().sorted()));
    run
}

#[test]
fn a_small_query_is_one_task() {
    let mut tables = Tables::default();
    let pairs = joined(join(unique(&mut tables, 500), JoinKind::Inner, unique(&mut tables, 500), &[(0, 0)]));
    let root = sort(aggregate(pairs, vec![1], vec![call("count", vec![])]), vec![ascending(0)], None);
    let run = run(&tables, root, ClusterShape::new(32, 400 << 20));
    assert_eq!(run.stages.iter().map(|stage| stage.task_count()).collect_vec(), [1]);
}

#[test]
fn a_side_that_turns_out_small_is_broadcast_and_the_other_never_moves() {
    let mut tables = Tables::default();
    let few = filter(unique(&mut tables, 1000), less(column(0), number(5)));
    let root = joined(join(unique(&mut tables, 2000), JoinKind::Inner, few, &[(0, 0)]));
    let run = run(&tables, root, tiny_shape(8, 2000));
    assert!(run.noted("broadcast"));
    assert_eq!(run.stages.len(), 2);
}

#[test]
fn a_side_that_turns_out_large_is_not() {
    let mut tables = Tables::default();
    let all = filter(unique(&mut tables, 1000), less(column(0), number(5000)));
    let root = joined(join(unique(&mut tables, 2000), JoinKind::Inner, all, &[(0, 0)]));
    let run = run(&tables, root, tiny_shape(8, 2000));
    assert!(!run.noted("broadcast"));
    assert_eq!(run.stages.len(), 3);
}

#[test]
fn a_hot_partition_is_split_only_on_a_side_whose_rows_are_judged_one_by_one() {
    use JoinKind::*;
    for (kind, left_splits, right_splits) in [
        (Inner, true, true),
        (Left, true, false),
        (Right, false, true),
        (Full, false, false),
        (Semi, true, false),
        (Anti, true, false),
        (Mark, true, false),
    ] {
        let mut tables = Tables::default();
        let (hot, even) = (skewed(&mut tables, 2000), unique(&mut tables, 1000));
        for (left, right, splits) in [(&hot, &even, left_splits), (&even, &hot, right_splits)] {
            let run =
                run(&tables, joined(join(left.clone(), kind, right.clone(), &[(0, 0)])), tiny_shape(8, 0));
            assert_eq!((run.noted("split hot"), run.noted("must stay whole")), (splits, !splits), "{kind:?}");
        }
    }
}

#[test]
fn grouping_by_the_join_key_takes_an_exchange_only_if_a_partition_was_split() {
    for (table, stages) in [(unique as fn(&mut Tables, usize) -> Relation, 3), (skewed, 4)] {
        let mut tables = Tables::default();
        let pairs =
            joined(join(table(&mut tables, 2000), JoinKind::Inner, unique(&mut tables, 1000), &[(0, 0)]));
        let run = run(&tables, aggregate(pairs, vec![0], vec![call("count", vec![])]), tiny_shape(8, 0));
        assert_eq!(run.stages.len(), stages);
    }
}

#[test]
fn groups_are_placed_by_the_keys_of_the_next_level_unless_that_proves_lopsided() {
    let shape = ClusterShape { task_bytes: 1 << 20, ..ClusterShape::new(8, 64 << 20) };
    let cases = [(unique as fn(&mut Tables, usize) -> Relation, &[1][..]), (skewed, &[1, 2, 1])];
    for (table, hashed_keys) in cases {
        let mut tables = Tables::default();
        let pairs = aggregate(table(&mut tables, 200_000), vec![0, 1], vec![]);
        let run = run(&tables, aggregate(pairs, vec![0], vec![call("count", vec![])]), shape);
        let found = run.stages.iter().filter_map(|stage| match &stage.output {
            Partitioning::Hash { columns, .. } => Some(columns.len()),
            _ => None,
        });
        assert_eq!(found.collect_vec(), hashed_keys);
    }
}

#[test]
fn an_unordered_limit_may_stop_early_and_is_not_computed_twice() {
    let mut tables = Tables::default();
    let some = Relation::Limit { input: Box::new(unique(&mut tables, 2000)), skip: 0, fetch: Some(3) };
    let root = joined(join(unique(&mut tables, 2000), JoinKind::Inner, some, &[(0, 0)]));
    let run = tables.distributed(&query(root), tiny_shape(8, 2000));
    assert_eq!(run.rows.len(), 3);
    assert_eq!(run.stages[0].enough_rows, Some(3));
    let result = run.stages.last().unwrap();
    assert!(!result.fragment.nodes().any(|node| matches!(node, Relation::Limit { .. })));
}

#[test]
fn a_column_that_is_only_tested_travels_as_a_boolean() {
    let mut tables = Tables::default();
    let pairs =
        joined(join(unique(&mut tables, 2000), JoinKind::Inner, unique(&mut tables, 1000), &[(0, 0)]));
    let count_below =
        |limit| AggregateCall { filter: Some(less(column(1), number(limit))), ..call("count", vec![]) };
    let run = run(&tables, aggregate(pairs, vec![3], vec![count_below(3), count_below(8)]), tiny_shape(8, 0));
    let narrowed = [DataType::Int64, DataType::Boolean, DataType::Boolean];
    assert!(run.stages.iter().any(|stage| stage.fragment.types() == narrowed));
}

#[test]
fn a_value_that_only_a_filtered_aggregate_reads_is_blanked_below_the_join() {
    for has_other_reader in [false, true] {
        let mut tables = Tables::default();
        let flagged = Relation::Project {
            input: Box::new(unique(&mut tables, 2000)),
            columns: vec![column(0), column(1), column(0)],
        };
        let pairs = joined(join(flagged, JoinKind::Inner, unique(&mut tables, 1000), &[(0, 0)]));
        let mut calls =
            vec![AggregateCall { filter: Some(less(column(1), number(3))), ..call("max", vec![column(2)]) }];
        calls.extend(has_other_reader.then(|| call("min", vec![column(2)])));
        let run = run(&tables, aggregate(pairs, vec![4], calls), tiny_shape(8, 0));
        assert_eq!(
            run.stages.iter().any(|stage| format!("{:?}", stage.fragment).contains("Case")),
            !has_other_reader
        );
    }
}

#[test]
fn an_empty_table_still_counts_to_zero() {
    let mut tables = Tables::default();
    let root = aggregate(unique(&mut tables, 0), vec![], vec![call("count", vec![])]);
    assert_eq!(run(&tables, root, tiny_shape(8, 0)).rows, [[Some(0)]]);
}

#[test]
fn a_selective_side_filters_the_scan_below_the_other_sides_aggregate() {
    let mut tables = Tables::default();
    let few =
        filter(filter(unique(&mut tables, 200), less(column(0), number(9))), less(column(1), number(3)));
    let groups = aggregate(unique(&mut tables, 4000), vec![0], vec![call("count", vec![])]);
    let run = run(&tables, joined(join(few, JoinKind::Left, groups, &[(0, 0)])), tiny_shape(8, 2000));
    assert!(has_filtered_scan(&run));
}

fn has_filtered_scan(run: &Run) -> bool {
    let is_scan = |node: &Relation| matches!(node, Relation::Scan(_));
    let is_filtered_scan = |node: &Relation| matches!(node, Relation::Join(join) if join.kind == JoinKind::Semi && is_scan(&join.left));
    run.stages.iter().flat_map(|stage| stage.fragment.nodes()).any(is_filtered_scan)
}

#[test]
fn a_filter_crosses_an_inner_join_to_the_larger_input_but_no_full_join() {
    for (kind, is_filtered) in [(JoinKind::Inner, true), (JoinKind::Full, false)] {
        let mut tables = Tables::default();
        let few =
            filter(filter(unique(&mut tables, 40), less(column(0), number(9))), less(column(1), number(3)));
        let groups = aggregate(unique(&mut tables, 4000), vec![0], vec![call("count", vec![])]);
        let pairs = joined(join(unique(&mut tables, 50), kind, groups, &[(0, 0)]));
        let run = run(&tables, joined(join(few, JoinKind::Left, pairs, &[(0, 0)])), tiny_shape(8, 2000));
        assert_eq!(has_filtered_scan(&run), is_filtered);
        let partial = run.stages.iter().find(|stage| stage.writes_partial_states());
        assert_eq!(!partial.unwrap().inputs.is_empty(), is_filtered);
    }
}

#[test]
fn groups_that_were_underestimated_still_spread_over_the_cores() {
    let mut tables = Tables::default();
    let keep_all = |rows, _| filter(rows, less(column(0), number(5000)));
    let all = (0..12).fold(unique(&mut tables, 4000), keep_all);
    let run = run(&tables, aggregate(all, vec![0], vec![call("count", vec![])]), tiny_shape(8, 0));
    assert!(run.stages[1].task_count() >= 8);
}

/// One reader may take its first rows and another the rest, so the same rows in another order will not do.
#[test]
fn the_readers_of_a_shared_relation_start_over_if_its_order_changes() {
    let mut tables = Tables::default();
    let rows = unique(&mut tables, 2000);
    let reader = Relation::Shared { id: SharedId(0), types: rows.types() };
    let part = |skip, fetch| Relation::Limit { input: Box::new(reader.clone()), skip, fetch };
    let root = Relation::Union(vec![part(0, Some(10)), part(10, None)]);
    let run = tables.distributed(&Query { shared: vec![rows], ..Query::of(root) }, tiny_shape(8, 2000));
    assert_eq!(run.rows.len(), 2000);
    assert!(!run.stages[0].is_reproducible());
}

/// Several tasks may each finish the aggregate. If some had read the old states and some the new, they would disagree.
#[test]
fn the_readers_of_partial_states_start_over_if_those_were_drawn_at_random() {
    let is_reproducible = |volatile| {
        let mut tables = Tables::default();
        let kind = ExpressionKind::Call { function: "abs".into(), volatile };
        let largest = call("max", vec![Expression { kind, operands: vec![column(0)], ..column(0) }]);
        let root = aggregate(unique(&mut tables, 2000), vec![1], vec![largest]);
        let run = run(&tables, root, tiny_shape(8, 0));
        assert!(run.stages[0].writes_partial_states());
        run.stages[0].is_reproducible()
    };
    assert!(is_reproducible(false) && !is_reproducible(true));
}
