//! Recursive queries over a graph, against a search of it.

use std::collections::BTreeSet;

use arrow::datatypes::DataType::Int64;
use crossdock_plan::{Join, JoinKey, JoinKind, Recursion, Relation, Side};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::inputs::{Inputs, PLENTY, assert_same, scan, sorted};
use crate::table::{Cell, Row, Table};

/// The nodes that can be reached from those of input 0 along the edges of input 1.
fn reachable(distinct: bool) -> Relation {
    let step = Join {
        left: Relation::PreviousRound { types: vec![Int64] },
        right: scan(1, &[Int64, Int64]),
        kind: JoinKind::Inner,
        keys: vec![JoinKey { left: 0, right: 0, nulls_match: false }],
        residual: None,
        build: Side::Left,
        output: vec![2],
    };
    Relation::Recursion(Box::new(Recursion {
        may_repeat: false,
        seed: scan(0, &[Int64]),
        step: Relation::Join(Box::new(step)),
        distinct,
        is_numbered: false,
    }))
}

fn graph(seeds: Vec<Cell>, edges: Vec<Row>) -> std::sync::Arc<Inputs> {
    let random = &mut StdRng::seed_from_u64(1);
    let seeds = Table { types: vec![Int64], rows: seeds.into_iter().map(|seed| vec![seed]).collect() };
    Inputs::new(vec![
        seeds.batches(10, random),
        Table { types: vec![Int64, Int64], rows: edges }.batches(2000, random),
    ])
}

#[test]
fn union_emits_each_node_of_a_cyclic_graph_once() {
    (3..7).for_each(check_random_graph);
}

fn check_random_graph(seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut node =
        || if random.random_bool(0.01) { Cell::Null } else { Cell::of(random.random_range(0..20_000)) };
    let edges: Vec<Row> = (0..60_000).map(|_| vec![node(), node()]).collect();
    let seeds = vec![Cell::of(1), Cell::of(2), Cell::of(1), Cell::Null];
    let (mut expected, mut count) = (BTreeSet::from_iter(seeds.clone()), 0);
    while std::mem::replace(&mut count, expected.len()) < count {
        for edge in &edges {
            if edge[0] != Cell::Null && expected.contains(&edge[0]) {
                expected.insert(edge[1].clone());
            }
        }
    }
    let expected: Vec<Row> = expected.into_iter().map(|node| vec![node]).collect();
    let inputs = graph(seeds, edges);
    for memory_bytes in [PLENTY, 1 << 20] {
        let outcome = inputs.run(&reachable(true), memory_bytes).unwrap();
        assert_eq!(outcome.spilled_bytes > 0, memory_bytes < PLENTY);
        assert_same(&sorted(outcome.rows), &expected, &format!("seed {seed} in {memory_bytes} bytes"));
    }
}

#[test]
fn union_all_keeps_rounds_that_do_not_fit_on_disk() {
    let edges = (0..17).flat_map(|node| vec![vec![Cell::of(node), Cell::of(node + 1)]; 2]).collect();
    let outcome = graph(vec![Cell::of(0)], edges).run(&reachable(false), 256 << 10).unwrap();
    assert!(outcome.spilled_bytes > 0);
    let expected: Vec<Row> = (0..=17).flat_map(|node| vec![vec![Cell::of(node)]; 1 << node]).collect();
    assert_same(&outcome.rows, &expected, "two edges from each node");
}

#[test]
fn a_limit_ends_an_endless_recursion() {
    let plan = Relation::Limit { input: Box::new(reachable(false)), skip: 0, fetch: Some(1000) };
    let outcome = graph(vec![Cell::of(0)], vec![vec![Cell::of(0); 2]]).run(&plan, 256 << 10).unwrap();
    assert_eq!(outcome.rows.len(), 1000);
}
