//! Aggregation gives one answer whether it has plenty of memory, spills, or runs in two phases.

use std::collections::BTreeMap;

use arrow::datatypes::DataType::{self, *};
use crossdock_expression::aggregate::state_types;
use crossdock_plan::{
    Aggregate, AggregateCall, AggregatePhase, BinaryOperator, Counted, Expression, Relation, Shortlist,
    SortKey,
};
use crossdock_protocol::ErrorKind;
use datafusion_common::ScalarValue;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::inputs::{Inputs, PLENTY, assert_same, scan, sorted};
use crate::table::{Cell, Domain, Row, Table, compare, draw_table};

const TINY: usize = 96 << 10;

pub fn call(function: &str, argument: Option<Expression>, data_type: DataType) -> AggregateCall {
    let arguments = argument.into_iter().collect();
    AggregateCall {
        function: function.into(),
        arguments,
        filter: None,
        distinct: false,
        order: vec![],
        data_type,
    }
}

pub fn complete(input: Relation, keys: &[usize], calls: &[AggregateCall]) -> Relation {
    let (keys, calls) = (keys.to_vec(), calls.to_vec());
    Relation::Aggregate(Box::new(Aggregate { input, keys, calls, phase: AggregatePhase::Complete }))
}

pub fn partial(input: Relation, keys: &[usize], calls: &[AggregateCall]) -> Relation {
    let state_types = calls.iter().flat_map(|call| state_types(call).unwrap()).collect();
    let (keys, calls) = (keys.to_vec(), calls.to_vec());
    Relation::Aggregate(Box::new(Aggregate {
        input,
        keys,
        calls,
        phase: AggregatePhase::Partial { state_types },
    }))
}

pub fn in_two_phases(inputs: Vec<Relation>, keys: &[usize], calls: &[AggregateCall]) -> Relation {
    let input = Relation::Union(inputs.into_iter().map(|input| partial(input, keys, calls)).collect());
    let (keys, calls) = ((0..keys.len()).collect(), calls.to_vec());
    Relation::Aggregate(Box::new(Aggregate { input, keys, calls, phase: AggregatePhase::Final }))
}

/// The columns after the keys: a value of any type, a decimal, a flag, the row's number, and the value
/// again with lists of one length, as `array_agg` needs them.
pub struct Case {
    pub table: Table,
    pub keys: Vec<usize>,
    pub calls: Vec<AggregateCall>,
}

impl Case {
    fn draw(keeps_rows: bool, random: &mut StdRng) -> Self {
        let keys = random.random_range(usize::from(keeps_rows)..5);
        let mut domains: Vec<_> = (0..keys).map(|_| Domain::any(5000, random)).collect();
        if keeps_rows {
            // A group that keeps its rows has to fit in the tiny share by itself.
            domains[0] =
                Domain { data_type: Int64, distinct: 900, wide: true, null_share: 0.001, hot_share: 0.0 };
        }
        domains.extend([
            Domain::any(5000, random),
            Domain::of(Decimal128(30, 2), 5000, random),
            Domain::of(Boolean, 2, random),
        ]);
        let mut table = draw_table(&domains, *[0, 1, 300, 12_000, 12_000].choose(random).unwrap(), random);
        table.types.push(table.types[keys].clone());
        for row in &mut table.rows {
            row.push(match &row[keys] {
                Cell::List(items) => {
                    Cell::List(items.iter().cloned().chain(std::iter::repeat(Cell::Null)).take(4).collect())
                }
                Cell::Null if table.types[keys].is_nested() => Cell::List(vec![Cell::Null; 4]),
                other => other.clone(),
            });
        }
        let column = |index: usize| Some(Expression::column(index, table.types[index].clone()));
        let (value, value_type) = (column(keys), table.types[keys].clone());
        let latest_first = vec![SortKey { column: keys + 3, descending: true, nulls_first: false }];
        let mut calls = vec![
            call("count", None, Int64),
            call("count", value.clone(), Int64),
            call("sum", column(keys + 1), Decimal128(38, 2)),
            call("min", value.clone(), value_type.clone()),
            call("max", value.clone(), value_type.clone()),
            call("bool_or", column(keys + 2), Boolean),
            AggregateCall {
                order: latest_first.clone(),
                ..call("first_value", value.clone(), value_type.clone())
            },
        ];
        if keeps_rows {
            calls.extend([
                AggregateCall { distinct: true, ..call("count", value.clone(), Int64) },
                AggregateCall { distinct: true, ..call("sum", column(keys + 1), Decimal128(38, 2)) },
                AggregateCall {
                    order: latest_first,
                    ..call("array_agg", column(keys + 4), DataType::new_list(value_type, true))
                },
            ]);
        }
        calls.retain(|_| random.random_bool(0.7));
        calls.iter_mut().for_each(|call| call.filter = column(keys + 2).filter(|_| random.random_bool(0.3)));
        Self { keys: (0..keys).rev().collect(), calls, table }
    }

    pub fn expected(&self) -> Vec<Row> {
        let mut groups: BTreeMap<Row, Vec<&Row>> = BTreeMap::new();
        if self.keys.is_empty() {
            groups.insert(Vec::new(), Vec::new());
        }
        for row in self.table.rows.iter().rev() {
            groups.entry(self.keys.iter().map(|&key| row[key].clone()).collect()).or_default().push(row);
        }
        let finish = |(key, rows): (Row, Vec<&Row>)| {
            key.into_iter().chain(self.calls.iter().map(|call| result(call, &rows))).collect()
        };
        groups.into_iter().map(finish).collect()
    }
}

/// `rows` come latest first.
fn result(call: &AggregateCall, rows: &[&Row]) -> Cell {
    let cell = |row: &Row, column: Option<&Expression>| {
        column.map_or(Cell::Boolean(true), |column| row[column.as_column().unwrap()].clone())
    };
    let wanted = rows.iter().filter(|row| cell(row, call.filter.as_ref()) == Cell::Boolean(true));
    let all: Vec<Cell> = wanted.map(|row| cell(row, call.arguments.first())).collect();
    let mut values: Vec<Cell> = all.iter().filter(|value| **value != Cell::Null).cloned().collect();
    values.sort();
    if call.distinct {
        values.dedup();
    }
    let found = match call.function.as_str() {
        "count" => Some(Cell::of(values.len())),
        "sum" => values.iter().filter_map(Cell::integer).reduce(|sum, value| sum + value).map(Cell::Integer),
        "min" => values.first().cloned(),
        "max" | "bool_or" => values.pop(),
        "first_value" => all.first().cloned(),
        _ => (!all.is_empty()).then_some(Cell::List(all)),
    };
    found.unwrap_or(Cell::Null)
}

#[test]
fn a_tiny_share_changes_nothing() {
    let mut spilled = 0;
    for seed in 0..120 {
        let random = &mut StdRng::seed_from_u64(seed);
        let case = Case::draw(seed % 2 == 0, random);
        let inputs = Inputs::new(vec![case.table.batches(700, random)]);
        let (plan, expected) =
            (complete(scan(0, &case.table.types), &case.keys, &case.calls), case.expected());
        let (roomy, cramped) = (inputs.run(&plan, PLENTY).unwrap(), inputs.run(&plan, TINY).unwrap());
        assert_eq!(roomy.spilled_bytes, 0);
        assert!(cramped.spilled_bytes > 0 || expected.len() < 4000, "seed {seed} did not spill");
        spilled += usize::from(cramped.spilled_bytes > 0);
        assert_same(&sorted(roomy.rows), &expected, &format!("seed {seed}"));
        assert_same(&sorted(cramped.rows), &expected, &format!("seed {seed}, spilled"));
    }
    assert!(spilled > 30, "only {spilled} cases spilled");
}

#[test]
fn the_first_groups_are_those_of_a_whole_sort() {
    let mut shortened = 0;
    for seed in 2000..2100 {
        let random = &mut StdRng::seed_from_u64(seed);
        let case = Case::draw(false, random);
        let inputs = Inputs::new(vec![case.table.batches(700, random)]);
        // Any column may come first. The keys follow, so that there is one right answer.
        let width = case.keys.len() + case.calls.len();
        let columns =
            (width > 0).then(|| random.random_range(0..width)).into_iter().chain(0..case.keys.len());
        let order = |column| SortKey { column, descending: random.random(), nulls_first: random.random() };
        let keys: Vec<_> = columns.map(order).collect();
        let rows = *[1, 3, 100].choose(random).unwrap();
        let mut input = scan(0, &case.table.types);
        if let Some(first) = keys.first()
            && let Some(&column) =
                case.keys.get(first.column).filter(|&&key| !case.table.types[key].is_nested())
        {
            let (key, counts) = (SortKey { column, ..*first }, Counted::DistinctValues);
            input =
                Relation::Shortlist(Box::new(Shortlist { input, partition: Vec::new(), key, rows, counts }));
            shortened +=
                usize::from(inputs.run(&input, PLENTY).unwrap().rows.len() < case.table.rows.len() / 2);
        }
        let mut expected = case.expected();
        expected.sort_by(|left, right| compare(left, right, &keys));
        expected.truncate(rows as usize);
        let input = Box::new(complete(input, &case.keys, &case.calls));
        let plan = Relation::Sort { input, keys, limit: Some(rows) };
        for memory_bytes in [PLENTY, 1 << 20] {
            assert_same(&inputs.run(&plan, memory_bytes).unwrap().rows, &expected, &format!("seed {seed}"));
        }
    }
    assert!(shortened > 0, "no shortlist dropped half of its rows");
}

#[test]
fn two_phases_change_nothing() {
    for seed in 1000..1080 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut case = Case::draw(seed % 2 == 0, random);
        case.calls.retain(|call| state_types(call).is_some());
        let mut parts = vec![Vec::new(); 3];
        for batch in case.table.batches(700, random) {
            // The last part is always empty.
            parts[random.random_range(0..2)].push(batch);
        }
        let plan = in_two_phases(
            (0..3).map(|part| scan(part, &case.table.types)).collect(),
            &case.keys,
            &case.calls,
        );
        for memory_bytes in [PLENTY, 2 * TINY] {
            let outcome = Inputs::new(parts.clone()).run(&plan, memory_bytes).unwrap();
            assert_same(
                &sorted(outcome.rows),
                &case.expected(),
                &format!("seed {seed} in {memory_bytes} bytes"),
            );
        }
    }
}

fn series(count: u64) -> Relation {
    Relation::Series { start: 0, step: 1, count }
}

fn number(value: i64) -> Expression {
    Expression::literal(ScalarValue::Int64(Some(value)))
}

fn arithmetic(left: Expression, operator: BinaryOperator, right: Expression) -> Expression {
    Expression { data_type: Int64, ..Expression::predicate(left, operator, right) }
}

#[test]
fn partitions_that_are_still_too_large_are_divided_again() {
    let plan = complete(series(400_000), &[0], &[call("count", None, Int64)]);
    let (once, twice) =
        (Inputs::new(vec![]).run(&plan, 4 << 20).unwrap(), Inputs::new(vec![]).run(&plan, TINY).unwrap());
    assert!(once.spilled_bytes > 0 && twice.spilled_bytes > once.spilled_bytes * 3 / 2);
    let expected: Vec<Row> = (0..400_000).map(|key| vec![Cell::of(key), Cell::of(1)]).collect();
    assert_same(&sorted(twice.rows), &expected, "divided twice");
}

#[test]
fn a_partial_aggregate_that_reduces_nothing_stops_hashing_and_tries_again_later() {
    // Every key is new for a while, and after that there is only one.
    let repeated = Relation::Project { input: Box::new(series(3_000_000)), columns: vec![number(-1)] };
    let plan = partial(Relation::Union(vec![series(140_000), repeated]), &[0], &[call("count", None, Int64)]);
    let counted = complete(
        plan,
        &[],
        &[call("count", None, Int64), call("sum", Some(Expression::column(1, Int64)), Int64)],
    );
    let outcome = Inputs::new(vec![]).run(&counted, PLENTY).unwrap();
    assert!((1_000_000..2_500_000).contains(&outcome.rows[0][0].integer().unwrap()));
    assert_eq!(outcome.rows[0][1], Cell::of(3_140_000));
}

#[test]
fn rows_that_pass_unhashed_give_the_states_that_groups_would() {
    const UNIQUE_ROWS: usize = 140_000;
    for (seed, data_type) in (0..).zip([Int32, Int64, Decimal128(20, 2), Decimal128(30, 2), Float64, Float64])
    {
        let random = &mut StdRng::seed_from_u64(seed);
        let values = Domain {
            wide: seed == 1 || seed == 3,
            null_share: 0.1,
            ..Domain::of(data_type.clone(), 5000, random)
        };
        let mut table = draw_table(&[values, Domain::of(Boolean, 2, random)], UNIQUE_ROWS + 20_000, random);
        table.rows[UNIQUE_ROWS..].iter_mut().for_each(|row| row[2] = Cell::of(random.random_range(0..5000)));
        let total = match data_type {
            Float64 => Float64,
            Decimal128(_, scale) => Decimal128(38, scale),
            _ => Decimal128(38, 0),
        };
        let value = Some(Expression::column(0, data_type.clone()));
        let functions = [
            ("count", Int64),
            ("sum", total),
            ("avg", Float64),
            ("min", data_type.clone()),
            ("max", data_type),
        ];
        let mut calls = vec![call("count", None, Int64)];
        calls.extend(functions.map(|(function, result)| call(function, value.clone(), result)));
        let filter = Some(Expression::column(1, Boolean));
        calls.extend(calls.clone().into_iter().map(|call| AggregateCall { filter: filter.clone(), ..call }));

        let (inputs, input) = (Inputs::new(vec![table.batches(5000, random)]), scan(0, &table.types));
        let run = |plan: Relation| sorted(inputs.run(&plan, PLENTY).unwrap().rows);
        let states = run(complete(partial(input.clone(), &[2], &calls), &[], &calls[..1]));
        assert_eq!(states, [[Cell::of(table.rows.len())]], "seed {seed} hashed the repeated keys");
        let expected = run(complete(input.clone(), &[2], &calls));
        assert_same(&run(in_two_phases(vec![input], &[2], &calls)), &expected, &format!("seed {seed}"));
    }
}

#[test]
fn a_lone_key_of_short_and_long_strings_has_one_group_for_each_value() {
    let random = &mut StdRng::seed_from_u64(1);
    let domain =
        Domain { data_type: Utf8View, distinct: 20_000, wide: false, null_share: 0.05, hot_share: 0.1 };
    let mut table = draw_table(&[domain], 60_000, random);
    // The first long string comes to a table that has groups already.
    table.rows[..20_000].sort_by_key(|row| matches!(&row[0], Cell::Text(text) if text.len() > 12));
    let case = Case { table, keys: vec![0], calls: vec![call("count", None, Int64)] };
    let inputs = Inputs::new(vec![case.table.batches(3000, random)]);
    let plan = complete(scan(0, &case.table.types), &case.keys, &case.calls);
    for memory_bytes in [PLENTY, 4 * TINY] {
        let outcome = inputs.run(&plan, memory_bytes).unwrap();
        assert_eq!(outcome.spilled_bytes > 0, memory_bytes != PLENTY);
        assert_same(&sorted(outcome.rows), &case.expected(), &format!("in {memory_bytes} bytes"));
    }
}

#[test]
fn one_group_that_cannot_fit_is_refused_rather_than_divided_for_ever() {
    let value = Expression::column(0, Int64);
    let columns = vec![value.clone(), arithmetic(value.clone(), BinaryOperator::Remainder, number(3))];
    let input = Relation::Project { input: Box::new(series(1_000_000)), columns };
    let list = [call("array_agg", Some(value), DataType::new_list(Int64, true))];
    for keys in [&[][..], &[1]] {
        let error = Inputs::new(vec![]).run(&complete(input.clone(), keys, &list), 4 << 20).err().unwrap();
        assert_eq!(error.kind, ErrorKind::OutOfMemory);
        assert!(error.message.contains("aggregation needs") && error.hint.is_some(), "{error}");
    }
}

#[test]
fn an_argument_does_not_fail_on_rows_that_its_filter_leaves_out() {
    let value = Expression::column(0, Int64);
    let filter = Some(Expression::predicate(value.clone(), BinaryOperator::NotEqual, number(0)));
    let quotients = call("sum", Some(arithmetic(number(6), BinaryOperator::Divide, value)), Int64);
    let run = |call| Inputs::new(vec![]).run(&complete(series(4), &[], &[call]), PLENTY);
    assert_eq!(run(AggregateCall { filter, ..quotients.clone() }).unwrap().rows, [[Cell::of(11)]]);
    assert_eq!(run(quotients).err().unwrap().kind, ErrorKind::DivisionByZero);
}

#[test]
fn a_large_ordered_list_keeps_ties_in_their_order_of_arrival() {
    let value = Expression::column(0, Int64);
    let columns = vec![value.clone(), arithmetic(value.clone(), BinaryOperator::Remainder, number(3))];
    let input = Relation::Project { input: Box::new(series(300_000)), columns };
    let order = vec![SortKey { column: 1, descending: true, nulls_first: false }];
    let list = AggregateCall { order, ..call("array_agg", Some(value), DataType::new_list(Int64, true)) };
    let expected =
        [2, 1, 0].into_iter().flat_map(|first| (first..300_000).step_by(3)).map(Cell::of).collect();
    assert!(
        Inputs::new(vec![]).run(&complete(input, &[], &[list]), PLENTY).unwrap().rows
            == [[Cell::List(expected)]]
    );
}
