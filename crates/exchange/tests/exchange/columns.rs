//! Random columns of every type, in the shapes that the encodings tell apart.

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::*;
use rand::{Rng, rngs::SmallRng};

/// Integers with a random base, step and range, which may change half way down. Some are in order.
fn integers(random: &mut SmallRng, rows: usize) -> Vec<i128> {
    let mut values = Vec::new();
    while values.len() < rows {
        let base = [0, -1, i64::MIN.into(), i64::MAX.into(), random.random::<i64>().into(), i128::MIN]
            [random.random_range(0..6)];
        let step = [1, 1, 1, 100, 1000, 1_000_000][random.random_range(0..6)];
        let bits =
            [0, 1, random.random_range(0..=64), random.random_range(0..=64), 128][random.random_range(0..5)];
        let mask = u128::MAX.checked_shr(128 - bits).unwrap_or(0);
        for _ in 0..[rows, rows, 1, rows / 2 + 1][random.random_range(0..4)] {
            values.push(base.wrapping_add(((random.random::<u128>() & mask) as i128).wrapping_mul(step)));
        }
    }
    values.truncate(rows);
    match random.random_range(0..6) {
        0 => values.sort_unstable(),
        1 => values.sort_unstable_by_key(|&value| std::cmp::Reverse(value as u64)),
        _ => {}
    }
    with_runs(random, values)
}

/// Strings of few or many values, of one length or many, from a small or a large alphabet.
fn strings(random: &mut SmallRng, rows: usize) -> Vec<String> {
    let mut values = Vec::new();
    while values.len() < rows {
        let alphabet: Vec<char> =
            ["x", "0123456789", "0123456789ABCDEF", "abcdefghijklmnopqrstuvwxyz \0", "aé€😀"]
                [random.random_range(0..5)]
            .chars()
            .collect();
        let prefix = ["", "", "ID-", "a prefix longer than a view/"][random.random_range(0..4)];
        let shortest = [0, random.random_range(0..40)][random.random_range(0..2)];
        let longest = shortest + [0, 0, 5, 30][random.random_range(0..4)];
        let distinct = [1, 5, 200, 300, rows][random.random_range(0..5)];
        let mut word = || {
            let letters = (0..random.random_range(shortest..=longest))
                .map(|_| alphabet[random.random_range(0..alphabet.len())]);
            prefix.chars().chain(letters).collect::<String>()
        };
        let words: Vec<String> = (0..distinct).map(|_| word()).collect();
        for _ in 0..[rows, rows, 1, rows / 2 + 1][random.random_range(0..4)] {
            values.push(words[random.random_range(0..distinct)].clone());
        }
    }
    values.truncate(rows);
    with_runs(random, values)
}

fn with_runs<T: Clone>(random: &mut SmallRng, mut values: Vec<T>) -> Vec<T> {
    let repeats = [0.0, 0.0, 0.7, 0.99][random.random_range(0..4)];
    for row in (1..values.len()).filter(|_| random.random_bool(repeats)) {
        values[row] = values[row - 1].clone();
    }
    values
}

fn nulls(random: &mut SmallRng, rows: usize) -> Option<NullBuffer> {
    let (share, from) = [(0.0, 0), (0.0, 0), (0.1, 0), (1.0, 0), (0.5, rows / 2)][random.random_range(0..5)];
    (share > 0.0).then(|| (0..rows).map(|row| row < from || !random.random_bool(share)).collect())
}

fn primitive<T: ArrowPrimitiveType>(
    random: &mut SmallRng,
    rows: usize,
    from: fn(i128) -> T::Native,
) -> PrimitiveArray<T> {
    PrimitiveArray::new(integers(random, rows).into_iter().map(from).collect(), nulls(random, rows))
}

/// Whatever lies under a null stays there.
fn text(random: &mut SmallRng, rows: usize) -> StringViewArray {
    let (views, buffers, _) = StringViewArray::from_iter_values(strings(random, rows)).into_parts();
    StringViewArray::new(views, buffers, nulls(random, rows))
}

pub fn flat(random: &mut SmallRng, rows: usize) -> Vec<ArrayRef> {
    let interval =
        |bits: i128| IntervalMonthDayNano::new(bits as i32, (bits >> 32) as i32, (bits >> 64) as i64);
    let truths = integers(random, rows).into_iter().map(|value| value % 2 == 0).collect();
    vec![
        Arc::new(BooleanArray::new(truths, nulls(random, rows))),
        Arc::new(primitive::<Int8Type>(random, rows, |value| value as _)),
        Arc::new(primitive::<Int16Type>(random, rows, |value| value as _)),
        Arc::new(primitive::<Int32Type>(random, rows, |value| value as _)),
        Arc::new(primitive::<Int64Type>(random, rows, |value| value as _)),
        Arc::new(primitive::<UInt8Type>(random, rows, |value| value as _)),
        Arc::new(primitive::<UInt32Type>(random, rows, |value| value as _)),
        Arc::new(primitive::<UInt64Type>(random, rows, |value| value as _)),
        Arc::new(primitive::<Float32Type>(random, rows, |value| f32::from_bits(value as _))),
        Arc::new(primitive::<Float64Type>(random, rows, |value| f64::from_bits(value as _))),
        Arc::new(primitive::<Date32Type>(random, rows, |value| value as _)),
        Arc::new(
            primitive::<TimestampMicrosecondType>(random, rows, |value| value as _).with_timezone("UTC"),
        ),
        Arc::new(
            primitive::<Decimal128Type>(random, rows, |value| value).with_precision_and_scale(38, 3).unwrap(),
        ),
        Arc::new(primitive::<IntervalMonthDayNanoType>(random, rows, interval)),
        Arc::new(text(random, rows)),
        Arc::new(text(random, rows)),
        Arc::new(text(random, rows).to_binary_view()),
    ]
}

/// The types that have no encoding of their own.
pub fn unusual(random: &mut SmallRng, rows: usize) -> Vec<ArrayRef> {
    let offsets = OffsetBuffer::from_lengths((0..rows).map(|_| random.random_range(0..3)));
    let elements = Arc::new(text(random, offsets[rows] as usize));
    let element = Arc::new(Field::new("item", DataType::Utf8View, true));
    let list: ArrayRef = Arc::new(ListArray::new(element, offsets, elements, nulls(random, rows)));
    let fields = vec![
        Field::new("list", list.data_type().clone(), true),
        Field::new("text", DataType::Utf8View, true),
    ];
    let members = vec![list.clone(), Arc::new(text(random, rows))];
    vec![
        list,
        Arc::new(StructArray::new(fields.into(), members, nulls(random, rows))),
        Arc::new(NullArray::new(rows)),
        Arc::new(StringArray::from(strings(random, rows))),
        Arc::new(primitive::<Decimal256Type>(random, rows, i256::from_i128)),
    ]
}

pub fn every_type(random: &mut SmallRng, rows: usize) -> Vec<ArrayRef> {
    [flat(random, rows), unusual(random, rows)].concat()
}
