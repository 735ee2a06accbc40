//! Sorts against the standard library's, in memory and spilled.

use arrow::datatypes::DataType::{Int64, Utf8View};
use crossdock_plan::{Relation, SortKey};
use crossdock_protocol::ErrorKind;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::inputs::{Inputs, PLENTY, assert_same, scan};
use crate::table::{Cell, Domain, Table, compare, draw_table};

fn sort_of(table: &Table, keys: &[SortKey], limit: Option<u64>) -> Relation {
    Relation::Sort { input: Box::new(scan(0, &table.types)), keys: keys.to_vec(), limit }
}

const FIRST_COLUMN: [SortKey; 1] = [SortKey { column: 0, descending: false, nulls_first: false }];

#[test]
fn random_sorts_equal_a_plain_sort() {
    let mut spills = 0;
    for seed in 0..150 {
        let random = &mut StdRng::seed_from_u64(seed);
        let domains: Vec<_> = (0..random.random_range(1..5)).map(|_| Domain::any(100_000, random)).collect();
        let mut table = draw_table(&domains, *[0, 1, 50, 3000, 3000, 20_000].choose(random).unwrap(), random);
        // The row's number is the last key, so that there is one right answer.
        let key = |column| SortKey { column, descending: random.random(), nulls_first: random.random() };
        let keys: Vec<_> = (0..table.types.len()).map(key).collect();
        let run_rows = *[1, 1, 700, usize::MAX].choose(random).unwrap();
        table
            .rows
            .chunks_mut(run_rows)
            .for_each(|run| run.sort_by(|left, right| compare(left, right, &keys)));
        let inputs = Inputs::new(vec![table.batches(*[30, 9000].choose(random).unwrap(), random)]);
        let limit = *[None, None, None, Some(0), Some(1), Some(100), Some(2500)].choose(random).unwrap();
        table.rows.sort_by(|left, right| compare(left, right, &keys));
        table.rows.truncate(limit.unwrap_or(u64::MAX) as usize);
        for memory_bytes in [PLENTY, 200 << 10] {
            let outcome = inputs.run(&sort_of(&table, &keys, limit), memory_bytes).unwrap();
            assert!(memory_bytes < PLENTY || outcome.spilled_bytes == 0);
            spills += usize::from(outcome.spilled_bytes > 0);
            assert_same(&outcome.rows, &table.rows, &format!("seed {seed} in {memory_bytes} bytes"));
        }
    }
    assert!(spills > 40, "only {spills} runs spilled");
}

#[test]
fn equal_keys_lose_no_rows_in_a_merge() {
    let rows = (0..30_000).map(|row| vec![Cell::of(row % 3), Cell::of(row)]).collect();
    let mut table = Table { types: vec![Int64, Int64], rows };
    let inputs = Inputs::new(vec![table.batches(1000, &mut StdRng::seed_from_u64(1))]);
    let mut outcome = inputs.run(&sort_of(&table, &FIRST_COLUMN, None), 200 << 10).unwrap();
    assert!(outcome.spilled_bytes > 0 && outcome.rows.is_sorted_by_key(|row| &row[0]));
    outcome.rows.sort();
    table.rows.sort();
    assert_same(&outcome.rows, &table.rows, "three keys");
}

fn wide_strings(rows: usize, bytes: usize) -> Table {
    let random = &mut StdRng::seed_from_u64(2);
    let filler: String = (0..bytes).map(|_| random.random_range('a'..='z')).collect();
    let row = |_| vec![Cell::Text(format!("{filler}{}", random.random::<u32>()).into())];
    Table { types: vec![Utf8View], rows: (0..rows).map(row).collect() }
}

#[test]
fn strings_too_wide_for_one_pass_are_merged_in_several() {
    let mut table = wide_strings(200, 100_000);
    let inputs = Inputs::new(vec![table.batches(50, &mut StdRng::seed_from_u64(1))]);
    let [one_pass, several] =
        [16 << 20, 1 << 20].map(|bytes| inputs.run(&sort_of(&table, &FIRST_COLUMN, None), bytes).unwrap());
    assert!(one_pass.spilled_bytes > 0 && several.spilled_bytes > 2 * one_pass.spilled_bytes);
    table.rows.sort();
    assert!(one_pass.rows == table.rows && several.rows == table.rows);
}

#[test]
fn a_row_larger_than_the_share_is_refused() {
    let table = wide_strings(3, 2 << 20);
    let inputs = Inputs::new(vec![table.batches(3, &mut StdRng::seed_from_u64(1))]);
    let error = inputs.run(&sort_of(&table, &FIRST_COLUMN, None), 1 << 20).err().unwrap();
    assert!(error.kind == ErrorKind::OutOfMemory && error.message.contains("sort"), "{error}");
}

#[test]
fn a_small_limit_needs_no_disk_even_if_every_row_is_the_best_so_far() {
    let table =
        Table { types: vec![Int64], rows: (0..200_000).rev().map(|row| vec![Cell::of(row)]).collect() };
    let inputs = Inputs::new(vec![table.batches(8192, &mut StdRng::seed_from_u64(1))]);
    let outcome = inputs.run(&sort_of(&table, &FIRST_COLUMN, Some(2)), 2 << 20).unwrap();
    assert_eq!((outcome.rows, outcome.spilled_bytes), (vec![vec![Cell::of(0)], vec![Cell::of(1)]], 0));
}
