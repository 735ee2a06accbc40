//! The operators that hold no rows: filter, project, expand, unnest, limit and series.

use arrow::datatypes::DataType::{self, Int64, Utf8View};
use crossdock_plan::{BinaryOperator, Expression, Relation};
use rand::{SeedableRng, rngs::StdRng};

use crate::inputs::{Inputs, PLENTY, assert_same, scan, sorted};
use crate::table::{Cell, Domain, Row, Table, draw_table};

fn run(plan: &Relation, table: &Table) -> Vec<Row> {
    Inputs::new(vec![table.batches(900, &mut StdRng::seed_from_u64(1))]).run(plan, PLENTY).unwrap().rows
}

fn numbers(rows: usize) -> Table {
    let random = &mut StdRng::seed_from_u64(2);
    draw_table(
        &[Domain { data_type: Int64, distinct: 5000, wide: false, null_share: 0.2, hot_share: 0.0 }],
        rows,
        random,
    )
}

#[test]
fn a_filter_drops_false_and_null_and_keeps_order() {
    let (table, column) = (numbers(5000), |index| Expression::column(index, Int64));
    let predicate = Expression::predicate(column(0), BinaryOperator::Less, column(1));
    let plan = Relation::Filter { input: Box::new(scan(0, &table.types)), predicate };
    let expected: Vec<_> =
        table.rows.iter().filter(|row| row[0] != Cell::Null && row[0] < row[1]).cloned().collect();
    assert_same(&run(&plan, &table), &expected, "filter");
}

#[test]
fn every_row_goes_through_every_projection() {
    let table = numbers(3000);
    let projections = [0, 1, 1].map(|index| vec![Expression::column(index, Int64)]).to_vec();
    let plan = Relation::Expand { input: Box::new(scan(0, &table.types)), projections };
    let expected =
        table.rows.iter().flat_map(|row| [0, 1, 1].map(|index| vec![row[index].clone()])).collect();
    assert_same(&sorted(run(&plan, &table)), &sorted(expected), "expand");
}

#[test]
fn lists_are_unnested_side_by_side() {
    let list = |length: usize| Cell::List((0..length).map(Cell::of).collect());
    let row = |name: &str, left, right| vec![left, Cell::Text(name.repeat(300).into()), right];
    let rows =
        vec![row("a", list(2), list(20_000)), row("b", Cell::Null, list(0)), row("c", list(1), Cell::Null)];
    let table = Table {
        types: vec![DataType::new_list(Int64, true), Utf8View, DataType::new_list(Int64, true)],
        rows,
    };
    let long = (0..20_000)
        .map(|index| row("a", if index < 2 { Cell::of(index) } else { Cell::Null }, Cell::of(index)));
    let expected: Vec<_> = long.chain([row("c", Cell::of(0), Cell::Null)]).collect();
    let plan = Relation::Unnest {
        input: Box::new(scan(0, &table.types)),
        lists: vec![0, 2],
        series: Vec::new(),
        ordinal: None,
    };
    assert_same(&run(&plan, &table), &expected, "unnest");
}

#[test]
fn a_limit_stops_pulling() {
    let endless = Relation::Series { start: i64::MAX, step: -2, count: 1 << 63 };
    let plan = Relation::Limit { input: Box::new(endless), skip: 10_000, fetch: Some(9000) };
    let expected: Vec<_> =
        (10_000..19_000).map(|index| vec![Cell::Integer((i64::MAX - 2 * index).into())]).collect();
    assert_same(&run(&plan, &numbers(0)), &expected, "limit");
}
