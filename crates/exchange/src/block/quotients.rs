//! A partition function for integer keys that can be inverted, so that a block need not store what its partition implies.
//!
//! With `count` partitions, a key is split into `quotient * count + remainder`, and goes to partition
//! `(remainder + hash(quotient)) % count`. Keys with the same quotient never meet, and others meet at random, so this
//! spreads keys at least as evenly as a plain hash. Within one partition the quotient determines the key, which saves
//! `log2(count)` bits in each row. Quotient filters store their keys in the same way.
//!
//! ```text
//! count: LEB128, partition: LEB128, `runs`, the quotients as `integers`
//! ```

use crossdock_batch::{Bounds, Width, extend_mapped, map_values};
use crossdock_protocol::Result;

use super::wire::{Input, damaged, put_number};
use super::{integers, runs};

/// Flipping this bit turns signed keys into unsigned ones in the same order.
const SIGN: u64 = 1 << 63;
/// A double holds a number of this many bits exactly, and its quotient to well within a half.
const MAX_BITS_FOR_DOUBLES: u32 = 49;

#[derive(Clone, Copy)]
pub struct Partitioner {
    count: u64,
    /// `2^64 / count`, rounded down, for dividing by multiplication.
    reciprocal: u64,
}

impl Partitioner {
    /// `None` for fewer than two partitions.
    pub fn new(count: u32) -> Option<Self> {
        (count >= 2)
            .then(|| Self { count: count.into(), reciprocal: ((1u128 << 64) / u128::from(count)) as u64 })
    }

    /// The key's partition, and its quotient. Quotients are in the order of their keys.
    pub fn split(self, key: i64) -> (u32, u64) {
        let key = key as u64 ^ SIGN;
        // This is the quotient, or one less.
        let estimate = ((u128::from(key) * u128::from(self.reciprocal)) >> 64) as u64;
        self.correct(estimate, key - estimate * self.count)
    }

    /// Gives `finish` what [`Self::split`] gives for each key. The keys are within `bounds`.
    pub fn split_all<T: Width, U>(
        self,
        keys: &[T],
        bounds: Bounds,
        finish: impl Fn((u32, u64)) -> U,
    ) -> Vec<U> {
        /// Adding this to a smaller number rounds it to an integer, which is then in the low bits.
        const ROUNDER: f64 = (1u64 << 52) as f64;
        if bounds.bits() > MAX_BITS_FOR_DOUBLES {
            return keys.iter().map(|&key| finish(self.split(Width::widen(key)))).collect();
        }
        // No vector instruction gives the high half of a product, so keys that lie close together are divided as doubles.
        let least_quotient = self.split(bounds.min).1;
        let base = least_quotient * self.count;
        let reciprocal = 1.0 / self.count as f64;
        map_values(
            keys,
            #[inline(always)]
            move |key| {
                let offset = (Width::widen(key) as u64 ^ SIGN) - base;
                let rounded = (f64::from_bits(ROUNDER.to_bits() | offset) - ROUNDER) * reciprocal + ROUNDER;
                // This is the offset's quotient, or one more.
                let estimate = rounded.to_bits() - ROUNDER.to_bits();
                let rest = offset + self.count - estimate * self.count;
                finish(self.correct((least_quotient + estimate).wrapping_sub(1), rest))
            },
        )
    }

    /// Finishes a split, given the quotient or one less, and what that leaves of the key.
    #[inline(always)]
    fn correct(self, estimate: u64, rest: u64) -> (u32, u64) {
        let remainder = self.wrap(rest);
        let quotient = estimate.wrapping_add(u64::from(remainder != rest));
        (self.wrap(remainder + self.rotation(quotient)) as u32, quotient)
    }

    #[inline(always)]
    fn join(self, partition: u32, quotient: u64) -> i64 {
        let remainder = self.wrap(u64::from(partition) + self.count - self.rotation(quotient));
        (quotient.wrapping_mul(self.count).wrapping_add(remainder) ^ SIGN) as i64
    }

    /// A hash of the quotient, below `count`. Every product is of two 32-bit numbers, which AVX2 can multiply.
    #[inline(always)]
    fn rotation(self, quotient: u64) -> u64 {
        let product = |left: u64, right: u64| u64::from(left as u32) * u64::from(right as u32);
        let fold = |word: u64| word ^ word >> 32;
        let high = fold(product(quotient >> 32 ^ 0x6578_6368, 0x85eb_ca6b));
        let both = fold(product(quotient ^ high, 0x9e37_79b1));
        product(fold(product(both, 0xc2b2_ae35)), self.count) >> 32
    }

    /// The remainder of a number that is less than twice `count`.
    #[inline(always)]
    fn wrap(self, number: u64) -> u64 {
        let less = number.wrapping_sub(self.count);
        if (less as i64) < 0 { number } else { less }
    }

    /// About how many bits the keys' quotients take.
    fn sampled_width(self, keys: &[i64]) -> usize {
        let distances = keys.iter().step_by(keys.len() / 16 + 1).map(|key| key.abs_diff(keys[0]));
        (u64::BITS - (distances.max().unwrap_or(0) / self.count).leading_zeros()) as usize
    }

    /// Appends `keys`, which must all be of one partition, and leaves them changed.
    pub fn write(self, keys: &mut Vec<i64>, output: &mut Vec<u8>) {
        let partition = keys.first().map_or(0, |&key| self.split(key).0);
        debug_assert!(keys.iter().all(|&key| self.split(key).0 == partition));
        put_number(output, self.count);
        put_number(output, partition.into());
        // Runs are found first, so that each is divided and multiplied only once.
        runs::collapse(keys, self.sampled_width(keys), |left, right| left == right, output);
        // Counting from the quotient of zero keeps the numbers in the lane's header short.
        let origin = self.split(0).1;
        let from_origin = move |(_, quotient): (u32, u64)| quotient.wrapping_sub(origin) as i64;
        integers::write(&mut self.split_all(keys, Bounds::of(keys), from_origin), output);
    }
}

/// Appends `count` keys.
pub fn read<T: bytemuck::Pod>(
    input: &mut Input,
    count: usize,
    keys: &mut Vec<T>,
    convert: impl Fn(i64) -> T,
) -> Result<()> {
    let partitioner =
        Partitioner::new(input.number()? as u32).ok_or_else(|| damaged("it has no partitions"))?;
    let partition = input.number()? as u32;
    let origin = partitioner.split(0).1;
    runs::expand(input, count, keys, |input, count, keys| {
        extend_mapped(
            keys,
            &integers::read_new(input, count)?,
            #[inline(always)]
            move |quotient| convert(partitioner.join(partition, origin.wrapping_add(quotient as u64))),
        );
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_is_recovered_from_its_partition_and_quotient() {
        for count in [2, 3, 4, 197, 4096, u32::MAX] {
            let partitioner = Partitioner::new(count).unwrap();
            for start in [i64::MIN, -70_000, 1 << 40, i64::MAX - 140_000] {
                for key in start..=start + 140_000 {
                    let (partition, quotient) = partitioner.split(key);
                    assert!(partition < count);
                    assert_eq!(partitioner.join(partition, quotient), key);
                }
            }
        }
    }

    #[test]
    fn a_column_is_split_as_its_keys_are_one_by_one() {
        for count in [2, 3, 197, 4096, 65_535, u32::MAX] {
            let partitioner = Partitioner::new(count).unwrap();
            for span in [9000, (1 << MAX_BITS_FOR_DOUBLES) - 1, 1 << MAX_BITS_FOR_DOUBLES, 1 << 60] {
                for least in [i64::MIN, -span / 2, 12_345, i64::MAX - span] {
                    let offsets = (0..9000).flat_map(|step| [step, span / 9000 * step, span - step]);
                    let keys: Vec<i64> = offsets.map(|offset| least + offset).collect();
                    let expected: Vec<_> = keys.iter().map(|&key| partitioner.split(key)).collect();
                    assert!(partitioner.split_all(&keys, Bounds::of(&keys), |split| split) == expected);
                }
            }
        }
    }

    #[test]
    fn keys_with_any_stride_are_spread_evenly() {
        for count in [4, 64, 197] {
            let partitioner = Partitioner::new(count).unwrap();
            for stride in [1, 2, 64, 197, 1000, 86_400_000_000, 1 << 32, 1 << 45] {
                let mut sizes = vec![0; count as usize];
                (0..1000 * i64::from(count))
                    .for_each(|row| sizes[partitioner.split(row * stride).0 as usize] += 1);
                assert!(sizes.iter().all(|size| (850..1150).contains(size)), "{count}, {stride}: {sizes:?}");
            }
        }
    }
}
