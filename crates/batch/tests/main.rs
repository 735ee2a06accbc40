//! Every encoding must behave as the flat array that it stands for.

use std::collections::HashSet;
use std::mem::discriminant;

use arrow::array::{Array, ArrayRef, BooleanArray, StringViewArray, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat, filter, filter_record_batch, take};
use arrow::datatypes::DataType::{self, *};
use arrow::datatypes::TimeUnit::Microsecond;
use crossdock_batch::testing::Scrambler;
use crossdock_batch::{
    Column, Runs, Template, Templated, column_bytes, compress, compress_in_place, expand, extend_repeated,
};
use crossdock_plan::{batch_of, schema_of};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const TYPES: [DataType; 13] = [
    Null,
    Boolean,
    Int16,
    Int32,
    Int64,
    Float64,
    Date32,
    Time64(Microsecond),
    Timestamp(Microsecond, None),
    Decimal128(9, 3),
    Decimal128(38, 2),
    Utf8View,
    BinaryView,
];

#[track_caller]
fn assert_holds(column: &Column, expected: &ArrayRef) {
    let flat = column.flatten().unwrap();
    flat.to_data().validate_full().unwrap();
    assert_eq!(&flat, expected, "{column:?}");
    assert_eq!((column.len(), column.data_type()), (expected.len(), expected.data_type()));
    assert_eq!(column.nulls(), expected.logical_nulls().filter(|nulls| nulls.null_count() > 0));
    if let Some(integers) = column.integers() {
        assert_eq!(&Column::narrow(expected.data_type().clone(), integers).flatten().unwrap(), expected);
    }
    assert!(column.flat_bytes() <= column.most_flat_bytes());
    if column.nulls().is_none() {
        assert!(column.flat_bytes().abs_diff(column_bytes(expected)) <= expected.len() / 8);
    }
}

#[test]
fn columns_are_cut_picked_and_joined_as_flat_ones_are() {
    let mut encodings = HashSet::new();
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut scrambler = Scrambler::new(seed);
        for data_type in &TYPES {
            let rows = rng.random_range(1..300);
            let array = scrambler.values(data_type, rows);
            let column = scrambler.column(&array);
            encodings.insert(discriminant(&column));
            assert_holds(&column, &array);
            assert_holds(&column.without_dictionary().unwrap(), &array);

            let first = rng.random_range(0..=rows);
            let rest = column.slice(first, rows - first);
            assert_holds(&rest, &array.slice(first, rows - first));
            assert_holds(&Column::concat(&[column.slice(0, first), rest]).unwrap(), &array);

            let picks: Vec<_> = (0..first).map(|_| rng.random_range(0..rows as u32)).collect();
            assert_holds(
                &column.take(&picks).unwrap(),
                &take(&array, &UInt32Array::from(picks), None).unwrap(),
            );

            let share = [0.03, 0.5, 0.97][seed as usize % 3];
            let flags = BooleanBuffer::collect_bool(rows + 3, |_| rng.random_bool(share)).slice(3, rows);
            assert_holds(&column.filter(&flags).unwrap(), &filter(&array, &flags.into()).unwrap());

            let other = scrambler.values(data_type, first);
            let joined = Column::concat(&[column, scrambler.column(&other)]).unwrap();
            assert_holds(&joined, &concat(&[&array, &other]).unwrap());
        }
    }
    assert_eq!(encodings.len(), 6);
}

#[test]
fn selections_compose() {
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut scrambler = Scrambler::new(seed);
        let rows = rng.random_range(0..300);
        let arrays = TYPES.iter().map(|data_type| scrambler.values(data_type, rows)).collect();
        let mut expected = batch_of(&schema_of(TYPES), arrays, rows).unwrap();
        let mut batch = scrambler.batch(&expected);
        for share in [1.0, 0.9, 0.3, 0.0] {
            let first = batch.rows() / 10;
            let rows = batch.rows() - first;
            let passed =
                BooleanBuffer::collect_bool(batch.rows(), |_| rng.random_bool(share)).slice(first, rows);
            batch = batch.slice(first, rows).filter(&passed);
            expected =
                filter_record_batch(&expected.slice(first, rows), &BooleanArray::from(passed)).unwrap();
            assert_eq!(batch.flatten().unwrap(), expected);
        }
    }
}

#[test]
fn a_template_accepts_only_strings_that_it_spells_back() {
    let samples = [
        ["Customer#000012345", "Customer#000099991"],
        ["café-00000000001", "café-00000000002"],
        ["25-989-741-2988", "13-761-547-5974"],
        ["ZZ00A9F3B2C4D5E6F7", "ZZFFFFFFFFFFFFFFFF"],
        ["00af.part.of.thirty.two.long.txt", "b3c9.part.of.thirty.two.long.txt"],
        ["12345678901234567890123456789012", "12345678901234569999999999999999"],
    ];
    for sample in samples {
        let sample = sample.map(str::as_bytes);
        let template = Template::infer(&sample).unwrap();
        assert_eq!(Template::from_bytes(&template.to_bytes()).as_ref(), Some(&template));
        let original = template.parse(sample[0]).unwrap();
        assert_eq!(template.parse(&sample[0][1..]), None);
        for (at, byte) in (0..sample[0].len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
            let mut changed = sample[0].to_vec();
            changed[at] = byte;
            let Some(number) = template.parse(&changed) else { continue };
            assert_eq!(template.spell_bytes(&[number]), changed);
            assert_eq!((number as u64).cmp(&(original as u64)), changed[..].cmp(sample[0]));
        }
    }
}

#[test]
fn strings_that_differ_in_more_than_a_window_of_digits_have_no_template() {
    let pairs = [
        ["short-1", "short-2"],
        ["order-0000000001", "order-00000000002"],
        ["north-0000000001", "south-0000000001"],
        ["mixed-case-00aB", "mixed-case-00Ab"],
        ["10000000000000001", "20000000000000002"],
        ["café-00000000001", "cafè-00000000002"],
    ];
    for pair in pairs {
        assert!(Templated::of(&StringViewArray::from_iter_values(pair)).is_none(), "{pair:?}");
    }
}

#[test]
fn values_move_by_their_flags_at_every_width_length_and_density() {
    fn check<T: bytemuck::Pod + PartialEq + From<u16>>(flags: &[bool]) {
        // The flags start within a byte.
        let bitmap = BooleanBuffer::from([&[true; 3], flags].concat()).slice(3, flags.len());
        let values: Vec<T> = (1..=flags.len() as u16).map(T::from).collect();
        let rows = || values.iter().copied().zip(flags.iter().copied());
        let kept: Vec<T> = rows().filter_map(|(value, flag)| flag.then_some(value)).collect();
        assert!(compress(&values, &bitmap) == kept);
        let mut in_place = values.clone();
        compress_in_place(&mut in_place, &bitmap);
        assert!(in_place == kept);

        let zeroed = rows().map(|(value, flag)| if flag { value } else { T::from(0) });
        assert!(zeroed.eq(expand(kept.clone(), &bitmap)));

        let mut repeated = Vec::new();
        extend_repeated(&mut repeated, &kept, BooleanBuffer::from(flags).values(), flags.len());
        assert_eq!(repeated.len(), flags.len());
        let mut next = 0;
        for (&value, &flag) in repeated.iter().zip(flags) {
            assert!(value == kept.get(next).or(kept.last()).copied().unwrap_or(T::from(0)));
            next += usize::from(flag);
        }
    }
    let mut random = StdRng::seed_from_u64(1);
    for rows in (0..200).chain([1023, 1024, 5000]) {
        for share in [0.0, 0.02, 0.3, 0.95, 1.0] {
            let flags: Vec<_> = (0..rows).map(|_| random.random_bool(share)).collect();
            check::<u32>(&flags);
            check::<u64>(&flags);
            check::<u128>(&flags);
        }
    }
}

#[test]
fn one_row_of_each_run_stands_for_all_of_its_rows() {
    let mut with_runs = 0;
    for seed in 0..300 {
        let mut scrambler = Scrambler::new(seed);
        let mut random = StdRng::seed_from_u64(seed);
        let mut key = |data_type| {
            let values = scrambler.values(&data_type, 600);
            let rows = (0..600).flat_map(|row| vec![row; random.random_range(1..12)]);
            scrambler.column(&values).take(&Vec::from_iter(rows.take(600))).unwrap()
        };
        let keys = [key(Int64), key(Utf8View)];
        let Some(runs) = Runs::of(&keys) else { continue };
        let collapsed = runs.collapse(&keys).unwrap();
        let numbers = runs.expand(&Vec::from_iter(0..collapsed[0].len() as u32));
        for (key, collapsed) in keys.iter().zip(collapsed) {
            assert_eq!(&collapsed.take(&numbers).unwrap().flatten().unwrap(), &key.flatten().unwrap());
        }
        with_runs += 1;
    }
    assert!(with_runs > 100, "{with_runs}");
}
