//! Statistics and indexes skip what they can, and never a row that passes.

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type, IntervalMonthDayNano, TimeUnit};
use crossdock_plan::BinaryOperator::*;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, UnaryOperator};
use datafusion_common::ScalarValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use rand::prelude::*;

use crate::fixture::*;

const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

fn cast_to(operand: Expression, data_type: DataType) -> Expression {
    apply(ExpressionKind::Cast { null_on_failure: false }, vec![operand], data_type)
}

fn call(function: &str, part: &str, operand: Expression, data_type: DataType) -> Expression {
    apply(
        ExpressionKind::Call { function: function.into(), volatile: false },
        vec![text(part), operand],
        data_type,
    )
}

fn zoned() -> DataType {
    DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
}

fn formatted(operand: Expression, format: &str) -> Expression {
    let kind = ExpressionKind::Call { function: "to_char".into(), volatile: false };
    apply(kind, vec![operand, text(format)], DataType::Utf8View)
}

fn number(value: i32) -> Expression {
    Expression::literal(value.into())
}

fn arithmetic(left: Expression, operator: BinaryOperator, right: Expression) -> Expression {
    apply(ExpressionKind::Binary(operator), vec![left, right], DataType::Int32)
}

fn unary(operator: UnaryOperator, operand: Expression) -> Expression {
    apply(ExpressionKind::Unary(operator), vec![operand], DataType::Boolean)
}

fn plus(operand: Expression, months: i32, days: i32) -> Expression {
    let span = ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano::new(months, days, 0)));
    apply(ExpressionKind::Binary(Add), vec![operand, Expression::literal(span)], TIMESTAMP)
}

/// Row groups of a few rows give bounds that are often exactly on a predicate's edge.
#[test]
fn random_predicates_lose_no_row() {
    let rows = random_rows(7, 1500);
    let file =
        File::new(&rows, encode(&rows, WriterProperties::builder().set_max_row_group_row_count(Some(5))));
    let time = || file.column("time");
    let mut terms: Vec<_> =
        (0..rows.num_columns() - 1).map(|index| file.column(rows.schema_ref().field(index).name())).collect();
    terms.extend([
        cast_to(time(), DataType::Date32),
        cast_to(file.column("price"), DataType::Int32),
        cast_to(file.column("small"), DataType::Utf8View),
        call("date_trunc", "week", time(), TIMESTAMP),
        call("date_part", "day", time(), DataType::Int32),
        call("date_part", "hour", time(), DataType::Int32),
        call("date_part", "month", file.column("day"), DataType::Int32),
        call("date_part", "week", file.column("day"), DataType::Int32),
        call("timezone", "America/Nuuk", cast_to(time(), zoned()), TIMESTAMP),
        call("timezone", "UTC", time(), zoned()),
        cast_to(time(), DataType::Utf8View),
        cast_to(file.column("day"), DataType::Utf8View),
        formatted(time(), "YYYY-MM"),
        formatted(time(), "DD/MM"),
        arithmetic(file.column("small"), Divide, number(3)),
        arithmetic(file.column("small"), Multiply, number(-3)),
        arithmetic(number(5), Subtract, file.column("small")),
        plus(time(), 1, 0),
        plus(time(), -1, 1),
        plus(time(), 0, -3),
    ]);
    let random = &mut StdRng::seed_from_u64(7);
    let all = file.expected(&file.scan(None));
    let (mut looked_at, rounds) = (0, 600);
    for _ in 0..rounds {
        let filter = random_predicate(random, &terms, &all, 2);
        looked_at += file.check(&crossdock_plan::Scan { output: vec![0], ..file.scan(Some(filter)) });
    }
    assert!(looked_at < rounds * 1500 * 9 / 10, "hardly anything was pruned");
}

fn random_predicate(
    random: &mut StdRng,
    terms: &[Expression],
    rows: &arrow::array::RecordBatch,
    depth: usize,
) -> Expression {
    let term = terms.choose(random).unwrap().clone();
    let values = crossdock_expression::Evaluator::new(&term).unwrap().evaluate(rows).unwrap();
    let value = |random: &mut StdRng| {
        Expression::literal(
            ScalarValue::try_from_array(&values, random.random_range(0..values.len())).unwrap(),
        )
    };
    let inner = |random: &mut StdRng| random_predicate(random, terms, rows, depth - 1);
    match random.random_range(0..if depth == 0 { 6 } else { 10 }) {
        0 => unary(UnaryOperator::IsNull, term),
        1 => {
            let length = *[2, 150].choose(random).unwrap();
            apply(
                ExpressionKind::InList,
                [term].into_iter().chain((0..length).map(|_| value(random))).collect(),
                DataType::Boolean,
            )
        }
        2..=5 => Expression::predicate(
            term,
            *[Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual].choose(random).unwrap(),
            value(random),
        ),
        6 | 7 => unary(UnaryOperator::Not, inner(random)),
        8 => Expression::predicate(inner(random), And, inner(random)),
        _ => Expression::predicate(inner(random), Or, inner(random)),
    }
}

#[test]
fn row_groups_are_skipped_through_casts_and_date_functions() {
    let rows = random_rows(8, 10_000);
    let file =
        File::new(&rows, encode(&rows, WriterProperties::builder().set_max_row_group_row_count(Some(200))));
    let time = || file.column("time");
    let like = apply(
        ExpressionKind::Like { ignore_case: false },
        vec![file.column("code"), text("z%")],
        DataType::Boolean,
    );
    let filters = [
        compare(cast_to(time(), DataType::Date32), Equal, "1970-03-01"),
        compare(call("date_trunc", "day", time(), TIMESTAMP), Equal, "1970-03-01"),
        compare(call("date_part", "year", time(), DataType::Int32), Equal, 1969),
        compare(call("date_part", "month", time(), DataType::Int32), Equal, 3),
        compare(plus(time(), 0, 2), Less, "1969-12-20"),
        unary(UnaryOperator::IsNotNull, file.column("nothing")),
        compare(formatted(time(), "YYYY-MM-DD"), Equal, "1970-03-01"),
        compare(call("timezone", "Asia/Tokyo", cast_to(time(), zoned()), TIMESTAMP), Less, "1969-12-20"),
        like,
    ];
    for filter in filters {
        assert!(file.check(&file.scan(Some(filter.clone()))) <= 2000, "{filter:?} was not pruned");
    }
}

#[test]
fn a_bloom_filter_skips_row_groups_that_bounds_cannot() {
    let rows = random_rows(9, 10_000);
    let key = rows["wide"].as_primitive::<Int64Type>().value(4321);
    let looked_at = |bloom_filters| {
        let properties = WriterProperties::builder()
            .set_max_row_group_row_count(Some(1000))
            .set_bloom_filter_enabled(bloom_filters);
        let file = File::new(&rows, encode(&rows, properties));
        let by_text = compare(file.column("code"), Equal, rows["code"].as_string::<i32>().value(77));
        file.check(&file.scan(Some(compare(file.column("wide"), Equal, key))))
            + file.check(&file.scan(Some(by_text)))
    };
    assert!(looked_at(true) <= 4000 && looked_at(false) >= 15_000);
}

#[test]
fn a_page_index_skips_most_of_a_row_group() {
    let rows = random_rows(10, 60_000);
    let looked_at = |statistics| {
        let properties = WriterProperties::builder()
            .set_data_page_row_count_limit(2000)
            .set_statistics_enabled(statistics);
        let file = File::new(&rows, encode(&rows, properties));
        file.check(&file.scan(Expression::all_of([
            compare(file.column("id"), Greater, 40_000),
            compare(file.column("id"), Less, 43_000),
        ])))
    };
    assert!(looked_at(EnabledStatistics::Page) < 20_000);
    assert_eq!(looked_at(EnabledStatistics::Chunk), 60_000);
}
