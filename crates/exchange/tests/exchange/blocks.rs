//! Single blocks, as spill files use them.

use std::sync::Arc;

use arrow::array::*;
use bytes::Bytes;
use crossdock_exchange::block;
use crossdock_plan::{batch_of, schema_of};
use crossdock_protocol::ErrorKind;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{batch, columns};

fn encoded(batch: &RecordBatch) -> Vec<u8> {
    let mut bytes = vec![1, 2, 3];
    block::encode(batch, &mut bytes).unwrap();
    bytes.split_off(3)
}

#[test]
fn every_type_comes_back_bit_for_bit() {
    for seed in 0..600 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let rows = [0, 1, 7, 8, 9, 64, 300, 2000][seed as usize % 8];
        let written = batch(columns::every_type(random, rows + 5)).slice(3, rows);
        let read = block::decode(encoded(&written).into(), written.schema_ref()).unwrap();
        for (number, (read, written)) in read.columns().iter().zip(written.columns()).enumerate() {
            read.to_data().validate_full().unwrap();
            assert!(read == written, "seed {seed}, column {number}: {read:?} is not {written:?}");
        }
    }
}

#[test]
fn rows_without_columns_are_counted() {
    let written = batch_of(&schema_of([]), Vec::new(), 100_000).unwrap();
    assert_eq!(block::decode(encoded(&written).into(), written.schema_ref()).unwrap().num_rows(), 100_000);
}

#[test]
fn a_slice_does_not_carry_its_parents_bytes() {
    let random = &mut SmallRng::seed_from_u64(1);
    let mut all = columns::every_type(random, 50_000);
    all.push(Arc::new(StringViewArray::from_iter_values(
        (0..50_000).map(|_| format!("{}", random.random::<u128>())),
    )));
    assert!(encoded(&batch(all).slice(20_000, 3)).len() < 12_000);
}

#[test]
fn any_flipped_bit_or_missing_byte_is_noticed() {
    let written = batch(columns::flat(&mut SmallRng::seed_from_u64(2), 10));
    let sound = encoded(&written);
    let flipped = (0..sound.len() * 8).map(|bit| {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    });
    let cut = (0..sound.len()).map(|length| sound[..length].to_vec());
    for bytes in flipped.chain(cut).chain([sound.repeat(2)]) {
        assert_eq!(
            block::decode(Bytes::from(bytes), written.schema_ref()).unwrap_err().kind,
            ErrorKind::Corrupt
        );
    }
}

/// A checksum stops accidents. This is about what gets past it: a bug, or a forgery.
#[test]
fn the_decoder_survives_any_bytes_that_have_a_good_checksum() {
    let (mut refused, mut accepted) = (0, 0);
    for seed in 0..400 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let serials = text((0..70).map(|_| Some(format!("ID-{:016x}", random.random::<u64>()))));
        let columns = columns::flat(random, [1, 9, 70][seed as usize % 3]);
        let uuids = text(
            (0..70).map(|_| Some(format!("{:08x}-0000-4000-8000-00000000000a", random.random::<u32>()))),
        );
        let skewed = (0..70).map(|_| (random.random::<u32>() >> random.random_range(0..32)) as f64 / 100.0);
        let others = [
            serials.column(0).clone(),
            uuids.column(0).clone(),
            Arc::new(Float64Array::from_iter_values(skewed)),
        ];
        for column in columns.into_iter().chain(others) {
            let written = batch(vec![column]);
            let sound = encoded(&written);
            for _ in 0..40 {
                match block::decode(forged(sound.clone(), random).into(), written.schema_ref()) {
                    Ok(read) => accepted += read.column(0).to_data().validate_full().map(|()| 1).unwrap(),
                    Err(error) => {
                        assert!(matches!(error.kind, ErrorKind::Corrupt | ErrorKind::OutOfRange), "{error}");
                        refused += 1;
                    }
                }
            }
        }
    }
    assert!(refused > 10_000 && accepted > 10_000, "{refused} refused, {accepted} accepted");
}

fn forged(mut block: Vec<u8>, random: &mut SmallRng) -> Vec<u8> {
    for _ in 0..random.random_range(1..4) {
        // Most of the structure is near the start.
        let end = [block.len().min(32), block.len()][random.random_range(0..2)];
        let position = random.random_range(16..=end);
        match random.random_range(0..6) {
            0 => block.insert(position, random.random()),
            1 => block.truncate(position),
            2 => block[12..14].copy_from_slice(&random.random_range(0..300u16).to_le_bytes()),
            3 if position < block.len() => block[position] ^= 1 << random.random_range(0..8),
            _ if position < block.len() => {
                block[position] = [0, 0xff, random.random()][random.random_range(0..3)]
            }
            _ => {}
        }
    }
    let length = block.len() as u32;
    block[8..12].copy_from_slice(&length.to_le_bytes());
    let checksum = xxhash_rust::xxh3::xxh3_64(&block[8..]);
    block[..8].copy_from_slice(&checksum.to_le_bytes());
    block
}

#[test]
fn common_shapes_take_few_bits() {
    let random = &mut SmallRng::seed_from_u64(3);
    let mut draw =
        |below: u64| (0..8000).map(|_| random.random_range(0..below)).collect::<Vec<_>>().into_iter();
    let seconds = draw(4096).map(|second| (1_800_000_000 + second as i64) * 1_000_000);
    let prices = draw(1024).map(|cents| (cents > 99).then_some(1_000_000 + i128::from(cents)));
    let statuses = draw(4).map(|code| ["new", "paid", "waiting for the carrier", "lost"][code as usize]);
    let codes = draw(u64::MAX).map(|code| format!("ID-{code:016x}"));
    let shapes: [(ArrayRef, usize); 6] = [
        (
            Arc::new(TimestampMicrosecondArray::from_iter_values(
                (0..8000).map(|row| row * 2 / 3 * 1_000_000),
            )),
            1,
        ),
        (Arc::new(Int64Array::from_iter_values((0..8000).map(|row| (row / 49i64).pow(7)))), 1),
        (Arc::new(TimestampMicrosecondArray::from_iter_values(seconds)), 12),
        (Arc::new(Decimal128Array::from_iter(prices)), 9 + 1),
        (Arc::new(StringViewArray::from_iter_values(statuses)), 2),
        (Arc::new(StringViewArray::from_iter_values(codes)), 64),
    ];
    for (column, bits) in shapes {
        assert_eq!(encoded(&batch(vec![column])).len() / 1000, bits);
    }
}

#[test]
fn distances_that_overflow_lose_nothing() {
    for step in [1, 3, 1 << 40, (1 << 56) + 1, i64::MAX / 100] {
        for start in [i64::MIN, -1, i64::MAX - 50] {
            let values = (0..200i64).map(|row| start.wrapping_add((row + row % 3).wrapping_mul(step)));
            let written = batch(vec![Arc::new(Int64Array::from_iter_values(values))]);
            assert_eq!(block::decode(encoded(&written).into(), written.schema_ref()).unwrap(), written);
        }
    }
}

#[test]
fn a_value_that_outgrows_32_bits_may_come_at_any_point_of_a_chunk() {
    let (least, most) = (i64::from(i32::MIN), i64::from(i32::MAX));
    let parts = [
        vec![None, None],
        vec![Some(least), None, Some(most)],
        vec![Some(most + 1)],
        vec![None, Some(least - 1)],
    ];
    let parts = parts.map(|values| {
        let decimals = Decimal128Array::from_iter(values.iter().map(|value| value.map(i128::from)));
        batch(vec![Arc::new(decimals), Arc::new(Int64Array::from(values))])
    });
    let schema = parts[0].schema();
    for choice in 0..4usize.pow(4) {
        let mut encoder = block::Encoder::new(&schema);
        for chunk in [[choice % 4, choice / 4 % 4, choice / 16 % 4], [choice / 64, 1, 0]] {
            let chunk = chunk.map(|part| &parts[part]);
            chunk.iter().for_each(|part| encoder.push(part).unwrap());
            let (written, mut bytes) = (arrow::compute::concat_batches(&schema, chunk).unwrap(), Vec::new());
            encoder.encode(&[&Vec::from_iter(0..written.num_rows() as u32)], &mut bytes).unwrap();
            assert_eq!(block::decode(bytes.into(), &schema).unwrap(), written);
        }
    }
}

fn text(values: impl IntoIterator<Item = Option<String>>) -> RecordBatch {
    batch(vec![Arc::new(StringViewArray::from_iter(values))])
}

/// Two chunks, so that the second finds whatever the first left behind.
fn assert_chunks_come_back(parts: &[&RecordBatch]) {
    let schema = parts[0].schema();
    let (mut encoder, written) =
        (block::Encoder::new(&schema), arrow::compute::concat_batches(&schema, parts.to_vec()).unwrap());
    for _ in 0..2 {
        parts.iter().for_each(|part| encoder.push(part).unwrap());
        let mut bytes = Vec::new();
        encoder.encode(&[&Vec::from_iter(0..written.num_rows() as u32)], &mut bytes).unwrap();
        let read = block::decode(bytes.into(), &schema).unwrap();
        read.column(0).to_data().validate_full().unwrap();
        assert_eq!(read, written);
    }
}

#[test]
fn serial_numbers_of_any_length_take_the_bits_of_their_numbers() {
    for prefix in ["", "#", "é-", "INV", "Order", "sixteen bytes of"] {
        let written =
            text((0..8000).map(|row| Some(format!("{prefix}9c-é/{:010x}", row * 2_654_435_761u64 % 4096))));
        assert_eq!(encoded(&written).len() / 1000, 12);
        assert_chunks_come_back(&[&written]);
    }
    assert!(encoded(&text((0..8000).map(|row| Some(format!("{row:020X}"))))).len() < 100);
}

#[test]
fn nulls_among_serial_numbers_take_few_bits() {
    let random = &mut SmallRng::seed_from_u64(4);
    let serials = (0..8000).map(|row| (row % 4 == 0).then(|| format!("ID-{:016x}", random.random::<u64>())));
    assert!(encoded(&text(serials)).len() / 1000 <= 64 / 4 + 6);
}

#[test]
fn a_string_that_is_no_serial_number_may_come_at_any_point_of_a_chunk() {
    let serial = |row: u64| format!("ID-{:016X}", row.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let serials = || (1..300).map(|row| (row % 20 != 1).then(|| serial(row)));
    let (sound, only_nulls) = (text(serials()), text([None, None]));
    let changed = (0..serial(0).len()).flat_map(|place| {
        ["/", ":", "@", "G", "a", "\0", "", "00", "é"].map(|other| {
            let mut stranger = serial(5);
            stranger.replace_range(place..=place, other);
            stranger
        })
    });
    for stranger in changed.chain([String::new(), serial(5).repeat(2)]).map(Some) {
        let (last, first) =
            (text(serials().chain([stranger.clone()])), text([stranger].into_iter().chain(serials())));
        for parts in [
            [&sound, &sound, &last],
            [&sound, &only_nulls, &sound],
            [&last, &sound, &sound],
            [&first, &sound, &only_nulls],
        ] {
            assert_chunks_come_back(&parts);
        }
    }
}
