//! A shortlist keeps every row that could be among the first of its partition, and little else.

use std::collections::BTreeMap;

use arrow::datatypes::DataType::Int64;
use crossdock_plan::{Counted, Relation, Shortlist, SortKey};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::inputs::{Inputs, PLENTY, assert_same, scan, sorted};
use crate::table::{Cell, Domain, Row, Table, compare, draw_table};

/// The partition is the first column, and the key the second.
fn shortlisted(table: &Table, key: SortKey, rows: usize, memory_bytes: usize) -> Vec<Row> {
    let plan = Shortlist {
        input: scan(0, &table.types),
        partition: vec![0],
        key,
        rows: rows as u64,
        counts: Counted::Rows,
    };
    let inputs = Inputs::new(vec![table.batches(500, &mut StdRng::seed_from_u64(1))]);
    inputs.run(&Relation::Shortlist(Box::new(plan)), memory_bytes).unwrap().rows
}

fn ranked_within(mut all: Vec<Row>, key: SortKey, rows: usize) -> Vec<Row> {
    all.sort_by(|left, right| compare(left, right, &[key]));
    let mut partitions: BTreeMap<Cell, Vec<Row>> = BTreeMap::new();
    for row in all {
        let first = partitions.entry(row[0].clone()).or_default();
        if first.get(rows - 1).is_none_or(|last| compare(last, &row, &[key]).is_eq()) {
            first.push(row);
        }
    }
    sorted(partitions.into_values().flatten().collect())
}

#[test]
fn no_row_of_a_low_rank_is_lost_or_gained() {
    let mut shortened = 0;
    for seed in 0..200 {
        let random = &mut StdRng::seed_from_u64(seed);
        let table = draw_table(&[Domain::any(50, random), Domain::any(1000, random)], 3000, random);
        let key = SortKey { column: 1, descending: random.random(), nulls_first: random.random() };
        let rows = random.random_range(1..6);
        let kept = shortlisted(&table, key, rows, [PLENTY, 1 << 20, 64 << 10][seed as usize % 3]);
        shortened += usize::from(kept.len() < table.rows.len() / 2);
        assert_same(
            &ranked_within(kept, key, rows),
            &ranked_within(table.rows, key, rows),
            &format!("seed {seed}"),
        );
    }
    assert!(shortened > 30, "{shortened} tables were shortened");
}

/// Each row is the best so far, so a running cutoff would drop none.
#[test]
fn the_latest_rows_of_a_log_are_few() {
    let rows = (0..300_000).map(|number| vec![Cell::of(number % 100), Cell::of(number)]).collect();
    let key = SortKey { column: 1, descending: true, nulls_first: true };
    assert!(shortlisted(&Table { types: vec![Int64, Int64], rows }, key, 3, PLENTY).len() < 3000);
}
