//! The blocks of exchanges and spills. The first byte chooses the column's type.

use std::sync::LazyLock;

use arrow::datatypes::SchemaRef;
use crossdock_exchange::block;
use crossdock_plan::{batch_of, schema_of};
use xxhash_rust::xxh3::xxh3_64;

use crate::rows;

/// The frame's checksum and length, which are left out of an input.
const DERIVED_BYTES: usize = 12;
/// A block of equal values may claim millions of rows in a few bytes. Those only slow the search.
const MAX_ROWS: u32 = 10_000;

static SCHEMAS: LazyLock<Vec<SchemaRef>> =
    LazyLock::new(|| rows::columns().iter().map(|column| schema_of([column.data_type().clone()])).collect());

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds = rows::columns().into_iter().enumerate().map(|(kind, column)| {
        let rows = column.len();
        let mut encoded = Vec::new();
        block::encode(&batch_of(&SCHEMAS[kind], vec![column], rows).unwrap(), &mut encoded).unwrap();
        [&[kind as u8], &encoded[DERIVED_BYTES..]].concat()
    });
    seeds.collect()
}

pub fn run(input: &[u8]) -> bool {
    let Some((&kind, rest)) = input.split_first() else { return false };
    if rest.first_chunk().is_some_and(|&rows| u32::from_le_bytes(rows) > MAX_ROWS) {
        return false;
    }
    let checked = [&((DERIVED_BYTES + rest.len()) as u32).to_le_bytes(), rest].concat();
    let framed = [&xxh3_64(&checked).to_le_bytes(), checked.as_slice()].concat();
    block::decode(framed.into(), &SCHEMAS[usize::from(kind) % SCHEMAS.len()])
        .inspect(rows::check_valid)
        .is_ok()
}
