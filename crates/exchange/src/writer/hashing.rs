//! The partition function of joins and aggregates.

use arrow::compute::cast;
use arrow::datatypes::DataType;
use crossdock_batch::{Column, Integers, with_values};
use crossdock_keys::hash_encoded;
use crossdock_protocol::Result;

use crate::block::Partitioner;

/// No operator uses this seed, so the rows of one partition still spread over a hash table.
const SEED: u64 = 0x6578_6368_616e_6765;
/// Rows are sorted by this many bits of their hash.
const RANK_BITS: u32 = 22;

pub struct Hashing {
    columns: Vec<usize>,
    count: u32,
    /// Takes the place of a hash if the key is one integer.
    partitioner: Option<Partitioner>,
    hashes: Vec<u64>,
}

impl Hashing {
    pub fn new(columns: &[usize], count: u32, types: &[DataType]) -> Self {
        let is_one_integer = matches!(columns, &[key] if types[key].is_signed_integer());
        let partitioner = Partitioner::new(count).filter(|_| is_one_integer);
        Self { columns: columns.to_vec(), count, partitioner, hashes: Vec::new() }
    }

    /// The key column and its partitioner, if the partition of a block tells something about its keys.
    pub fn invertible_key(&self) -> Option<(usize, Partitioner)> {
        self.partitioner.map(|partitioner| (self.columns[0], partitioner))
    }

    /// Sets the partition of each row, which starts out as zero. Returns some other bits of each row's hash, if it has one.
    pub fn route(&mut self, columns: &[Column], partitions: &mut Vec<u32>) -> Result<Option<Vec<i32>>> {
        if self.count == 1 || self.columns.is_empty() {
            return Ok(None);
        }
        if let Some((key, partitioner)) = self.invertible_key() {
            route_integers(&columns[key], partitioner, partitions)?;
            return Ok(None);
        }
        let keys: Vec<_> = self.columns.iter().map(|&column| columns[column].clone()).collect();
        hash_encoded(&keys, SEED, &mut self.hashes)?;
        let count = u64::from(self.count);
        for (partition, hash) in partitions.iter_mut().zip(&self.hashes) {
            *partition = (((hash >> 32) * count) >> 32) as u32;
        }
        Ok(Some(self.hashes.iter().map(|&hash| hash as i32 & ((1 << RANK_BITS) - 1)).collect()))
    }
}

fn route_integers(keys: &Column, partitioner: Partitioner, partitions: &mut Vec<u32>) -> Result<()> {
    let keys = match keys.integers() {
        Some(keys) => keys,
        None => Integers::of(&cast(&keys.flatten()?, &DataType::Int64)?).expect("integers of 64 bits"),
    };
    *partitions =
        with_values!(keys, |values| partitioner.split_all(values, keys.bounds(), |(partition, _)| partition));
    if let Some(nulls) = keys.nulls() {
        // Nulls go with an arbitrary key.
        let partition = partitioner.split(-1).0;
        (!nulls.inner()).set_indices().for_each(|row| partitions[row] = partition);
    }
    Ok(())
}
