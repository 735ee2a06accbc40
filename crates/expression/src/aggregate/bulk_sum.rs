//! Adds many doubles to one exact sum, with vector instructions and still with no rounding.
//!
//! Adding a large constant to a value and subtracting it again rounds the value to a multiple of a
//! fixed power of two. A few hundred such multiples add up exactly in a double, and what the rounding
//! left of each value is exact too. So each pass moves about 40 more bits of every value into the sum,
//! and real data is used up in two. This is Rump, Ogita and Oishi's extraction.

use crossdock_batch::vectorized;

use super::exact_sum::ExactSum;

const CHUNK_BITS: u64 = 9;
const CHUNK_VALUES: usize = 1 << CHUNK_BITS;

/// The sums that are kept side by side, to fill the vector registers.
const LANES: usize = 16;

/// What is left after this many passes is added one value at a time.
const MAX_PASSES: usize = 4;

/// The constant for a larger value would overflow.
const LARGEST_VALUE: f64 = 1e290;

/// For factors of these magnitudes, a product's rounding error is a double too.
const SAFE_FACTORS: std::ops::Range<f64> = 1e-120..1e120;

type Chunk = [f64; CHUNK_VALUES];

/// Like the methods of [`ExactSum`], this returns how much the sum's heap grew.
pub(super) fn add_values(sum: &mut ExactSum, values: &[f64]) -> usize {
    let mut grown = 0;
    for values in values.chunks(CHUNK_VALUES) {
        let mut chunk = [0.0; CHUNK_VALUES];
        chunk[..values.len()].copy_from_slice(values);
        grown += add_chunk(sum, &mut chunk);
    }
    grown
}

/// A product is the sum of its rounded value and the error, which a fused multiply-add gives exactly.
pub(super) fn add_products(sum: &mut ExactSum, left: &[f64], right: &[f64]) -> usize {
    let is_safe = |value: f64| {
        (value == 0.0) | ((value.abs() >= SAFE_FACTORS.start) & (value.abs() < SAFE_FACTORS.end))
    };
    let are_safe = |values: &[f64]| values.iter().fold(true, |all, &value| all & is_safe(value));
    let mut grown = 0;
    for (left, right) in left.chunks(CHUNK_VALUES).zip(right.chunks(CHUNK_VALUES)) {
        let pairs = left.iter().zip(right);
        if !are_safe(left) || !are_safe(right) {
            grown += pairs.map(|(&left, &right)| sum.add_product(left, right)).sum::<usize>();
            continue;
        }
        let mut products = [0.0; CHUNK_VALUES];
        let mut errors = [0.0; CHUNK_VALUES];
        for ((product, error), (&left, &right)) in products.iter_mut().zip(&mut errors).zip(pairs) {
            *product = left * right;
            *error = left.mul_add(right, -*product);
        }
        grown += add_chunk(sum, &mut products) + add_chunk(sum, &mut errors);
    }
    grown
}

fn add_chunk(sum: &mut ExactSum, values: &mut Chunk) -> usize {
    vectorized(
        #[inline(always)]
        || extract_all(sum, values),
    )
}

#[inline(always)]
fn extract_all(sum: &mut ExactSum, values: &mut Chunk) -> usize {
    let mut grown = 0;
    for _ in 0..MAX_PASSES {
        // The high halves are enough to find the largest exponent, and NaN's is the largest of all.
        let highest =
            values.iter().fold(0, |highest, value| highest.max((value.abs().to_bits() >> 32) as u32));
        let highest = u64::from(highest) << 32;
        if highest == 0 || highest > LARGEST_VALUE.to_bits() {
            break;
        }
        let exponent = (highest >> 52) + CHUNK_BITS + 2;
        grown += sum.add(extract(values, f64::from_bits(exponent << 52 | 1 << 51)));
    }
    if values.iter().fold(false, |any, &value| any | (value != 0.0)) {
        grown += values.iter().filter(|&&value| value != 0.0).map(|&value| sum.add(value)).sum::<usize>();
    }
    grown
}

/// Takes from each value its nearest multiple of the last place of `constant`, and returns their sum.
#[inline(always)]
fn extract(values: &mut Chunk, constant: f64) -> f64 {
    let mut totals = [0.0; LANES];
    for values in values.as_chunks_mut::<LANES>().0 {
        for (value, total) in values.iter_mut().zip(&mut totals) {
            let rounded = (*value + constant) - constant;
            *value -= rounded;
            *total += rounded;
        }
    }
    totals.iter().sum()
}

#[cfg(test)]
mod tests {
    use num_bigint::Sign;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_sum_in_bulk_is_exactly_the_sum_one_by_one() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..400 {
            let least = random.random_range(0..2046_u64);
            let greatest = (least + (1 << random.random_range(0..11))).min(2046);
            let mut draw = |count| -> Vec<f64> {
                let bits =
                    |_| random.random_range(least..=greatest) << 52 | random.random::<u64>() & !(0x7ff << 52);
                (0..count).map(bits).map(f64::from_bits).collect()
            };
            let (left, right) = (draw(1300), draw(1300));
            let [mut bulk, mut single] = [ExactSum::default(), ExactSum::default()];
            add_values(&mut bulk, &left);
            add_products(&mut bulk, &left, &right);
            for (&left, &right) in left.iter().zip(&right) {
                single.add(left);
                single.add_product(left, right);
            }
            assert_eq!((bulk.exact().unwrap() - single.exact().unwrap()).sign(), Sign::NoSign);
        }
    }
}
