//! Trap 13: keys that SQL calls equal must hash and encode alike.

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::NullBuffer;
use arrow::datatypes::Float64Type;
use crossdock_keys::{KeyEncoder, hash_columns};
use crossdock_plan::SortKey;

fn array(array: impl Array + 'static) -> ArrayRef {
    Arc::new(array)
}

fn hashes(columns: &[ArrayRef], seed: u64) -> Vec<u64> {
    let mut hashes = vec![7; 3];
    hash_columns(columns, seed, &mut hashes).unwrap();
    hashes
}

fn encoded(column: &ArrayRef) -> Vec<Vec<u8>> {
    let encoder = KeyEncoder::equality(&[column.data_type().clone()]).unwrap();
    encoder.encode(std::slice::from_ref(column)).unwrap().iter().map(|row| row.data().to_vec()).collect()
}

#[test]
fn equal_keys_with_different_bits_are_the_same() {
    let odd_nan = f64::from_bits(0xfff0_0000_0000_0001);
    let list = |values: [f64; 2]| {
        array(ListArray::from_iter_primitive::<Float64Type, _, _>([Some(values.map(Some))]))
    };
    let null_over = |value: i64| array(Int64Array::new(vec![value].into(), Some(NullBuffer::new_null(1))));
    let long = "a string too long to lie in its view";
    let pairs = [
        (array(Float64Array::from(vec![0.0, f64::NAN])), array(Float64Array::from(vec![-0.0, odd_nan]))),
        (array(Float32Array::from(vec![0.0, f32::NAN])), array(Float32Array::from(vec![-0.0, -f32::NAN]))),
        (list([0.0, f64::NAN]), list([-0.0, odd_nan])),
        (null_over(1), null_over(2)),
        (array(Int32Array::from(vec![5, 6])), array(Int32Array::from(vec![4, 5, 6]).slice(1, 2))),
        (array(BooleanArray::from(vec![true])), array(BooleanArray::from(vec![false, true]).slice(1, 1))),
        (
            array(StringViewArray::from(vec![long, "short"])),
            array(StringViewArray::from(vec!["another one that comes first", long, "short"]).slice(1, 2)),
        ),
    ];
    for (left, right) in pairs {
        assert_eq!(encoded(&left), encoded(&right), "{left:?}");
        assert_eq!(hashes(&[left], 1), hashes(&[right], 1));
    }
}

#[test]
fn a_number_hashes_alike_in_every_width() {
    let expected = hashes(&[array(Int64Array::from(vec![Some(-3), Some(100), None]))], 1);
    assert_eq!(hashes(&[array(Int8Array::from(vec![Some(-3), Some(100), None]))], 1), expected);
    assert_eq!(hashes(&[array(Int32Array::from(vec![Some(-3), Some(100), None]))], 1), expected);
    let (single, double) = (Float32Array::from(vec![1.5, f32::NAN]), Float64Array::from(vec![1.5, f64::NAN]));
    assert_eq!(hashes(&[array(single)], 1), hashes(&[array(double)], 1));
}

/// Trap 14: rows that one seed put in one partition must spread under another.
#[test]
fn every_byte_of_a_hash_is_even_whatever_another_seed_says() {
    let numbers = || 0..1i64 << 18;
    let inputs = [
        vec![array(Int64Array::from_iter_values(numbers()))],
        vec![array(Int64Array::from_iter_values(numbers().map(|number| number << 40)))],
        vec![array(Decimal128Array::from_iter_values(numbers().map(|number| i128::from(number) << 64)))],
        vec![array(StringViewArray::from_iter_values(numbers().map(|number| format!("{number:012}"))))],
        vec![
            array(Int64Array::from_iter_values(numbers().map(|number| number % 512))),
            array(Int64Array::from_iter_values(numbers().map(|number| number / 512))),
        ],
    ];
    for columns in inputs {
        let (first, second) = (hashes(&columns, 0), hashes(&columns, 1));
        for shift in (0..64).step_by(8) {
            let mut counts = [0; 256];
            let together = first.iter().zip(&second).filter(|(first, _)| (*first >> shift) % 4 == 0);
            together.for_each(|(_, second)| counts[usize::from((second >> shift) as u8)] += 1);
            assert!(counts.iter().all(|count| (170..350).contains(count)), "{shift}: {counts:?}");
        }
    }
}

#[test]
fn bytes_sort_as_sql_does() {
    let values = [f64::NEG_INFINITY, -1.0, -0.0, 1e-300, f64::INFINITY, -f64::NAN];
    let columns = [
        array(NullArray::new(7)),
        array(Float64Array::from_iter(values.map(Some).into_iter().chain([None]))),
    ];
    let types = columns.each_ref().map(|column| column.data_type().clone());
    for (descending, nulls_first, expected) in [
        (false, false, [0, 1, 2, 3, 4, 5, 6]),
        (false, true, [6, 0, 1, 2, 3, 4, 5]),
        (true, false, [5, 4, 3, 2, 1, 0, 6]),
    ] {
        let encoder = KeyEncoder::sorting(&[SortKey { column: 1, descending, nulls_first }], &types).unwrap();
        let (rows, mut order) = (encoder.encode(&columns).unwrap(), [0, 1, 2, 3, 4, 5, 6]);
        order.sort_by_key(|&row| rows.row(row));
        assert_eq!(order, expected);
    }
}

#[test]
fn a_hash_does_not_depend_on_the_encoding() {
    use arrow::datatypes::DataType::*;
    for seed in 0..300 {
        let mut scrambler = crossdock_batch::testing::Scrambler::new(seed);
        for data_type in
            [Boolean, Int16, Int32, Int64, Date32, Float64, Decimal128(12, 2), Decimal128(38, 0), Utf8View]
        {
            let array = scrambler.values(&data_type, 100);
            let [mut flat, mut encoded] = [Vec::new(), Vec::new()];
            crossdock_keys::hash_encoded(&[scrambler.column(&array)], seed, &mut encoded).unwrap();
            hash_columns(&[array], seed, &mut flat).unwrap();
            assert_eq!(encoded, flat, "seed {seed}, {data_type}");
        }
    }
}
