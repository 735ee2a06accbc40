//! A sketch is close to the exact answer, and the same however its rows are ordered and divided.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::datatypes::DataType::Float64;
use arrow::datatypes::Float64Type;
use crossdock_expression::aggregate::{Accumulators, SKETCH_DISTINCT, SKETCH_PERCENTILE};
use crossdock_plan::{AggregateCall, Expression};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

/// The answer, which must be the same for parts of several sizes.
fn estimate(function: &str, values: &[f64], fraction: f64) -> f64 {
    let arguments = vec![Expression::column(0, Float64), Expression::column(1, Float64)];
    let calls = [AggregateCall {
        function: function.into(),
        arguments,
        filter: None,
        distinct: false,
        order: Vec::new(),
        data_type: Float64,
    }];
    let empty = || {
        let mut accumulators = Accumulators::new(&calls, &[Float64, Float64]).unwrap();
        accumulators.grow(1);
        accumulators
    };
    let mut values = values.to_vec();
    let answers = [values.len(), 30_000, 2500, 70].map(|rows| {
        let mut whole = empty();
        for part in values.chunks(rows).chain([&[][..]]) {
            let inputs = [part.to_vec(), vec![fraction; part.len()]]
                .map(|column| Arc::new(Float64Array::from(column)) as ArrayRef);
            let mut partial = empty();
            partial.update(0, &inputs, &vec![0; part.len()], None).unwrap();
            whole.merge(0, &partial.states(0, 0..1).unwrap(), &[0]).unwrap();
        }
        match rows {
            2500 => values.shuffle(&mut StdRng::seed_from_u64(1)),
            _ => values.sort_by(f64::total_cmp),
        }
        whole.results(0, 0..1).unwrap().as_primitive::<Float64Type>().value(0)
    });
    assert_eq!(answers.map(f64::to_bits), [answers[0].to_bits(); 4]);
    answers[0]
}

#[test]
fn distinct_values_are_counted_exactly_and_then_closely() {
    for count in [1, 200, 201, 5000, 40_000, 300_000] {
        let values: Vec<_> = (0..2 * count).map(|value| f64::from(value % count)).collect();
        let error = estimate(SKETCH_DISTINCT, &values, 0.0) / f64::from(count) - 1.0;
        assert!(error.abs() <= if count <= 200 { 0.0 } else { 0.025 }, "{error} for {count}");
    }
}

#[test]
fn a_percentile_has_nearly_the_right_rank_in_any_distribution() {
    let shapes: [fn(f64) -> f64; 6] = [
        |unit| unit - 0.3,
        |unit| (40.0 * unit).exp(),
        |unit| if unit < 0.001 { 0.0 } else { 1.7e9 + unit },
        |unit| (unit - 0.6).max(0.0),
        |unit| (unit * 100.0).floor(),
        |unit| if unit < 0.005 { f64::NEG_INFINITY } else { unit * 1e300 },
    ];
    let mut random = StdRng::seed_from_u64(2);
    for shape in shapes {
        let values: Vec<_> = (0..100_000).map(|_| shape(random.random())).collect();
        let mut sorted = values.clone();
        sorted.sort_by(f64::total_cmp);
        for fraction in [0.01, 0.5, 0.99] {
            let rank = (fraction * 100_000.0) as usize;
            let answer = estimate(SKETCH_PERCENTILE, &values, fraction);
            assert!(
                (sorted[rank - 100]..=sorted[rank + 100]).contains(&answer),
                "{answer} for {}",
                sorted[rank]
            );
        }
        assert_eq!(
            [0.0, 1.0].map(|end| estimate(SKETCH_PERCENTILE, &values, end)),
            [sorted[0], sorted[99_999]]
        );
    }
}
