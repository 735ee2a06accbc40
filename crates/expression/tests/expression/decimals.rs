//! Decimal arithmetic and casts at every precision and scale, against integers of any size.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use crossdock_expression::cast;
use crossdock_plan::BinaryOperator::{self, *};
use crossdock_plan::Expression;
use crossdock_protocol::ErrorKind;
use num_bigint::{BigInt, Sign};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::evaluate;

type Shape = (u8, i8);

fn draw_shape(random: &mut StdRng) -> Shape {
    let precision = *[3, 9, 12, 18, 19, 20, 37, 38, 38].choose(random).unwrap();
    (precision, (*[0, 2, 2, 4, 16, 38].choose(random).unwrap()).min(precision as i8))
}

fn draw_value((precision, _): Shape, random: &mut StdRng) -> i128 {
    let limit = 10i128.pow(random.random_range(0..=precision).into());
    let magnitude = *[limit - 1, limit / 2, random.random_range(0..limit)].choose(random).unwrap();
    if random.random() { magnitude } else { -magnitude }
}

fn column(value: i128, (precision, scale): Shape) -> ArrayRef {
    // What lies under a null must not cause an error.
    let values = Decimal128Array::new(
        vec![value, if value % 2 == 0 { 0 } else { i128::MAX }].into(),
        Some(vec![true, false].into()),
    );
    Arc::new(values.with_data_type(DataType::Decimal128(precision, scale)))
}

fn ten(exponent: i8) -> BigInt {
    BigInt::from(10).pow(exponent as u32)
}

fn rounded(numerator: BigInt, denominator: BigInt, (precision, scale): Shape) -> Result<i128, ErrorKind> {
    if denominator.sign() == Sign::NoSign {
        return Err(ErrorKind::DivisionByZero);
    }
    let doubled: BigInt = numerator * ten(scale) * 2 / denominator;
    let result = (&doubled + if doubled.sign() == Sign::Minus { -1 } else { 1 }) / 2;
    let fits = |result: &i128| result.unsigned_abs() < 10u128.pow(precision.into());
    i128::try_from(result).ok().filter(fits).ok_or(ErrorKind::OutOfRange)
}

fn expected(operator: BinaryOperator, values: [i128; 2], shapes: [Shape; 3]) -> Result<i128, ErrorKind> {
    let (left, right) = (values[0] * ten(shapes[1].1), values[1] * ten(shapes[0].1));
    let unit = ten(shapes[0].1) * ten(shapes[1].1);
    match operator {
        Add => rounded(left + right, unit, shapes[2]),
        Subtract => rounded(left - right, unit, shapes[2]),
        Multiply => rounded(left * right, &unit * &unit, shapes[2]),
        Remainder if values[1] != 0 => rounded(left % right, unit, shapes[2]),
        _ => rounded(left, right, shapes[2]),
    }
}

fn first(outcome: crossdock_protocol::Result<ArrayRef>) -> Result<i128, ErrorKind> {
    outcome.map(|array| array.as_primitive::<Decimal128Type>().value(0)).map_err(|error| error.kind)
}

#[test]
fn results_are_rounded_once_or_are_errors() {
    let random = &mut StdRng::seed_from_u64(1);
    for _ in 0..100_000 {
        let shapes = [(); 3].map(|()| draw_shape(random));
        let values = [draw_value(shapes[0], random), draw_value(shapes[1], random)];
        let operator = *[Add, Subtract, Multiply, Remainder].choose(random).unwrap();
        let [left, right, data_type] =
            shapes.map(|(precision, scale)| DataType::Decimal128(precision, scale));
        let columns = [column(values[0], shapes[0]), column(values[1], shapes[1])];
        let converted = rounded(values[0].into(), ten(shapes[0].1), shapes[2]);
        assert_eq!(first(cast(&columns[0], &data_type)), converted, "cast of {values:?} as {shapes:?}");
        let nearest: f64 = format!("{}e-{}", values[0], shapes[0].1).parse().unwrap();
        assert_eq!(
            cast(&columns[0], &DataType::Float64).unwrap().as_primitive::<Float64Type>().value(0),
            nearest
        );
        let expression = Expression {
            data_type,
            ..Expression::predicate(Expression::column(0, left), operator, Expression::column(1, right))
        };
        let actual = first(evaluate(&expression, &columns));
        assert_eq!(actual, expected(operator, values, shapes), "{operator:?} of {values:?} as {shapes:?}");
    }
}
