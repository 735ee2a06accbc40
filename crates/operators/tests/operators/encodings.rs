//! Joins and aggregations against their oracles, on values at the edges of each width and on identifiers.
//!
//! Each table has a few stretches with values and encodings of their own, and each stretch comes as several batches.

use arrow::array::RecordBatch;
use arrow::datatypes::DataType::{self, *};
use crossdock_batch::testing::Scrambler;
use crossdock_plan::{AggregateCall, Expression, Join, Side, batch_of, schema_of};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::aggregate::{Case, call, complete, in_two_phases};
use crate::inputs::{Inputs, PLENTY, assert_same, scan, sorted};
use crate::join::{KINDS, join_of, nested_loop, relation};
use crate::table::{Cell, Row, Table, rows_of};

const TYPES: [DataType; 8] =
    [Int32, Int64, Decimal128(18, 2), Decimal128(30, 2), Float64, Utf8View, Utf8View, Boolean];

fn draw_types(count: usize, random: &mut StdRng) -> Vec<DataType> {
    (0..count).map(|_| TYPES.choose(random).unwrap().clone()).collect()
}

fn draw_stretches(types: &[DataType], rows: usize, random: &mut StdRng) -> Vec<Vec<Row>> {
    let mut scrambler = Scrambler::new(random.random());
    let stretch = |_| {
        let columns = types.iter().map(|data_type| scrambler.values(data_type, rows)).collect();
        rows_of(&batch_of(&schema_of(types.to_vec()), columns, rows).unwrap()).collect()
    };
    (0..*[1, 1, 2, 3].choose(random).unwrap()).map(stretch).collect()
}

fn batches_of(types: &[DataType], stretches: &[Vec<Row>]) -> Vec<RecordBatch> {
    stretches.iter().map(|rows| Table { types: types.to_vec(), rows: rows.clone() }.batch()).collect()
}

#[test]
fn joins_equal_a_nested_loop() {
    let mut spills = 0;
    for seed in 0..420 {
        let random = &mut StdRng::seed_from_u64(seed);
        let keys = *[1, 1, 2].choose(random).unwrap();
        let types = draw_types(keys + 5, random);
        // The longer batches take several passes of a lookup or a gather.
        let (left_rows, right_rows, slice_rows) =
            if seed % 12 == 0 { (300, 300, 290) } else { (40, 150, 37) };
        let right = draw_stretches(&types, right_rows, random);
        let mut left = draw_stretches(&types, left_rows, random);
        for stretch in &mut left {
            let share = *[0.5, 0.95, 1.0].choose(random).unwrap();
            for row in stretch {
                if random.random_bool(share) {
                    row[..keys].clone_from_slice(&right[0].choose(random).unwrap()[..keys]);
                }
            }
        }
        let inputs =
            Inputs::in_slices(vec![batches_of(&types, &left), batches_of(&types, &right)], slice_rows);
        let [left, right] =
            [left, right].map(|stretches| Table { types: types.clone(), rows: stretches.concat() });
        let nulls_match: Vec<_> = (0..keys).map(|_| random.random_bool(0.3)).collect();
        let join = join_of(
            &left,
            &right,
            KINDS[seed as usize % 7],
            Side::Left,
            &nulls_match,
            random.random_bool(0.3),
        );
        let expected = nested_loop(&join, &left.rows, &right.rows).unwrap();
        for (build, memory_bytes) in [(Side::Left, PLENTY), (Side::Right, PLENTY), (Side::Right, 24 << 10)] {
            let outcome = inputs.run(&relation(Join { build, ..join.clone() }), memory_bytes).unwrap();
            spills += usize::from(outcome.spilled_bytes > 0);
            assert_same(
                &sorted(outcome.rows),
                &expected,
                &format!("seed {seed}, building {build:?} in {memory_bytes} bytes"),
            );
        }
    }
    assert!(spills > 150, "only {spills} joins spilled");
}

/// The last four columns are an integer, a long integer, a decimal and a flag.
fn draw_calls(types: &[DataType], random: &mut StdRng) -> Vec<AggregateCall> {
    let column = |index: usize| Some(Expression::column(index, types[index].clone()));
    let flag = types.len() - 1;
    let mut calls = vec![call("count", None, Int64)];
    for (index, data_type) in types[..flag].iter().enumerate().skip(flag - 3) {
        let scale = if data_type.is_decimal() { 2 } else { 0 };
        let sum = call("sum", column(index), Decimal128(38, scale));
        calls.extend([sum.clone(), sum, call("count", column(index), Int64)]);
        calls.extend(["min", "max"].map(|function| call(function, column(index), data_type.clone())));
    }
    calls.shuffle(random);
    calls.truncate(random.random_range(1..=calls.len()));
    calls.iter_mut().for_each(|call| call.filter = column(flag).filter(|_| random.random_bool(0.3)));
    calls
}

#[test]
fn aggregations_equal_a_map_of_groups() {
    let mut spills = 0;
    for seed in 0..300 {
        let random = &mut StdRng::seed_from_u64(seed);
        let keys: Vec<_> = (0..random.random_range(0..3)).collect();
        let mut types = draw_types(keys.len(), random);
        types.extend([Int32, Int64, TYPES[random.random_range(2..4)].clone(), Boolean]);
        let mut stretches = draw_stretches(&types, 2500, random);
        let share = *[0.01, 0.5, 0.99].choose(random).unwrap();
        stretches[0]
            .iter_mut()
            .for_each(|row| row[types.len() - 1] = Cell::Boolean(random.random_bool(share)));
        let inputs = Inputs::in_slices(vec![batches_of(&types, &stretches)], 777);
        let calls = draw_calls(&types, random);
        let plans =
            [complete(scan(0, &types), &keys, &calls), in_two_phases(vec![scan(0, &types)], &keys, &calls)];
        let expected = Case { table: Table { types, rows: stretches.concat() }, keys, calls }.expected();
        for (plan, memory_bytes) in plans.iter().flat_map(|plan| [(plan, PLENTY), (plan, 160 << 10)]) {
            let outcome = inputs.run(plan, memory_bytes).unwrap();
            spills += usize::from(outcome.spilled_bytes > 0);
            assert_same(&sorted(outcome.rows), &expected, &format!("seed {seed} in {memory_bytes} bytes"));
        }
    }
    assert!(spills > 40, "only {spills} aggregations spilled");
}
