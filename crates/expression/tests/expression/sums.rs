//! Sums do not depend on the order of their rows, or on how the rows were divided.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, Decimal128Array, Float64Array, Int64Array, StringViewArray, UInt32Array,
};
use arrow::compute::take;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use crossdock_expression::aggregate::Accumulators;
use crossdock_plan::{AggregateCall, Expression};
use crossdock_protocol::{ErrorKind, Result};
use num_bigint::BigInt;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

/// Shuffles the rows, aggregates them in a few parts, and merges those.
fn scattered(
    function: &str,
    columns: &[ArrayRef],
    data_type: DataType,
    random: &mut StdRng,
) -> Result<ArrayRef> {
    let arguments = columns
        .iter()
        .enumerate()
        .map(|(index, column)| Expression::column(index, column.data_type().clone()));
    let call = AggregateCall {
        function: function.into(),
        arguments: arguments.collect(),
        filter: None,
        distinct: false,
        order: vec![],
        data_type,
    };
    let mut rows: Vec<u32> = (0..columns[0].len() as u32).collect();
    rows.shuffle(random);
    let mut total = Accumulators::new(std::slice::from_ref(&call), &[])?;
    total.grow(1);
    for rows in rows.chunks(random.random_range(1..=rows.len())) {
        let inputs: Vec<_> = columns
            .iter()
            .map(|column| take(column, &UInt32Array::from(rows.to_vec()), None).unwrap())
            .collect();
        let mut part = Accumulators::new(std::slice::from_ref(&call), &[])?;
        part.grow(1);
        part.update(0, &inputs, &vec![0; rows.len()], None)?;
        total.merge(0, &part.states(0, 0..1)?, &[0])?;
    }
    total.results(0, 0..1)
}

fn float(function: &str, columns: &[&[f64]], random: &mut StdRng) -> Result<f64> {
    let columns: Vec<_> =
        columns.iter().map(|values| Arc::new(Float64Array::from(values.to_vec())) as ArrayRef).collect();
    Ok(scattered(function, &columns, DataType::Float64, random)?.as_primitive::<Float64Type>().value(0))
}

/// Adds every digit of every value in decimal, and lets the parser do the rounding.
fn exact_sum(values: &[f64]) -> f64 {
    let digits = |value: &f64| format!("{value:.1074}").replace('.', "").parse::<BigInt>().unwrap();
    format!("{}e-1074", values.iter().map(digits).sum::<BigInt>()).parse().unwrap()
}

fn draw_doubles(random: &mut StdRng) -> Vec<f64> {
    let spread = [1, 30, 80, 2040][random.random_range(0..4)];
    let lowest = random.random_range(0..=2040u64 - spread);
    let mut values: Vec<f64> = (0..random.random_range(2..60))
        .map(|_| {
            f64::from_bits(
                random.random::<u64>() & !(0x7ff << 52) | random.random_range(lowest..lowest + spread) << 52,
            )
        })
        .collect();
    // Most of the total cancels.
    values.extend(values.clone().iter().filter(|_| random.random_bool(0.8)).map(|value| -value));
    values
}

#[test]
fn a_float_sum_is_the_exact_sum_rounded_once() {
    let random = &mut StdRng::seed_from_u64(1);
    for _ in 0..1500 {
        let values = draw_doubles(random);
        let expected = exact_sum(&values);
        assert_eq!(float("sum", &[&values], random).unwrap().to_bits(), expected.to_bits(), "{values:?}");
        assert_eq!(float("avg", &[&values], random).unwrap(), expected / values.len() as f64);
    }
}

#[test]
fn long_exact_totals_are_counted_at_their_size() {
    let numeric = crossdock_plan::Numeric::EXACT.data_type();
    let call = AggregateCall {
        function: "sum".into(),
        arguments: vec![Expression::column(0, numeric.clone())],
        filter: None,
        distinct: false,
        order: vec![],
        data_type: numeric.clone(),
    };
    let mut totals = Accumulators::new(&[call], &[]).unwrap();
    totals.grow(1000);
    let texts: ArrayRef = Arc::new(StringViewArray::from(vec!["7".repeat(350); 1000]));
    let terms = crossdock_expression::cast(&texts, &numeric).unwrap();
    totals.update(0, &[terms], &Vec::from_iter(0..1000), None).unwrap();
    // 350 digits take 146 bytes.
    assert!(totals.memory_bytes() >= 1000 * 146);
    assert!(totals.groups_within(0..1000, 100 * 146).len() <= 100);
}

#[test]
fn only_the_total_of_a_float_sum_can_overflow() {
    let random = &mut StdRng::seed_from_u64(2);
    for _ in 0..20 {
        assert_eq!(float("sum", &[&[f64::MAX, f64::MAX, -f64::MAX, 5e-324, -f64::MAX]], random), Ok(5e-324));
        assert_eq!(float("sum", &[&[f64::MAX, f64::MAX]], random).unwrap_err().kind, ErrorKind::OutOfRange);
        assert_eq!(float("sum", &[&[1.0, f64::NEG_INFINITY]], random), Ok(f64::NEG_INFINITY));
        assert!(float("sum", &[&[f64::INFINITY, 1.0, f64::NEG_INFINITY]], random).unwrap().is_nan());
    }
}

#[test]
fn statistics_have_the_same_bits_in_any_order() {
    let random = &mut StdRng::seed_from_u64(3);
    for _ in 0..200 {
        let x = draw_doubles(random);
        let y: Vec<f64> = x.iter().map(|_| random.random_range(-1e3..1e3)).collect();
        for (function, columns) in [
            ("var_samp", &[&x[..]][..]),
            ("stddev_pop", &[&y]),
            ("corr", &[&y, &x]),
            ("regr_intercept", &[&y, &x]),
        ] {
            assert_eq!(
                float(function, columns, random).map(f64::to_bits),
                float(function, columns, random).map(f64::to_bits)
            );
        }
    }
}

#[test]
fn a_large_mean_does_not_blur_a_small_variance() {
    let (random, values) = (&mut StdRng::seed_from_u64(4), [4.0, 7.0, 13.0, 16.0].map(|value| 1e15 + value));
    assert_eq!(float("var_samp", &[&values], random), Ok(30.0));
    assert_eq!(float("corr", &[&values, &values.map(|value| -value)], random), Ok(-1.0));
    assert_eq!(float("stddev", &[&[0.1; 7]], random), Ok(0.0));
}

#[test]
fn only_the_total_of_an_exact_sum_can_overflow() {
    let (random, most) = (&mut StdRng::seed_from_u64(5), 10i128.pow(38) - 1);
    let wide = DataType::Decimal128(38, 0);
    let mut total = |function, values: Vec<i128>| {
        let column: ArrayRef = Arc::new(Decimal128Array::from(values).with_data_type(wide.clone()));
        let result = scattered(function, &[column], wide.clone(), random).map_err(|error| error.kind)?;
        Ok(result.as_primitive::<Decimal128Type>().value(0))
    };
    for _ in 0..50 {
        assert_eq!(total("sum", [vec![most; 9], vec![-most; 9], vec![7]].concat()), Ok(7));
        assert_eq!(total("sum", vec![most, 1]), Err(ErrorKind::OutOfRange));
        // This wraps around to a small number.
        assert_eq!(total("sum", vec![1 << 126; 4]), Err(ErrorKind::OutOfRange));
        assert_eq!(total("avg", vec![-most; 9]), Ok(-most));
    }
    let narrow = |values: Vec<i64>| {
        scattered(
            "sum",
            &[Arc::new(Int64Array::from(values))],
            DataType::Int64,
            &mut StdRng::seed_from_u64(6),
        )
    };
    assert!(narrow(vec![i64::MAX, i64::MAX, -i64::MAX]).is_ok());
    assert_eq!(narrow(vec![i64::MAX, 1]).unwrap_err().kind, ErrorKind::OutOfRange);
}
