//! Single blocks, as spill files use them.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringViewArray};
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
