//! Divides columns of decimals exactly, with vector instructions.
//!
//! A quotient has up to about 20 digits, and a division of doubles gives the first 15. What that estimate leaves of the
//! dividend is small, so wrapping 64-bit arithmetic finds it exactly, and a second division gives the other digits.

use crossdock_batch::{map_values, vectorized};
use crossdock_plan::number::{Numbers, Small, quotient_scale};

use crate::value::Value;

/// Units, and both parts of a quotient, have fewer bits than this.
const PART_BITS: u32 = 50;
const PART: f64 = (1_u64 << PART_BITS) as f64;

/// Adding this to a whole number of under 51 bits leaves that number in the low bits of the double.
const WHOLE_BIAS: f64 = (3_u64 << 51) as f64;

/// Each power of ten, as the nearest double and modulo 2⁶⁴. Those that no dividend can take are infinite.
const POWERS_OF_TEN: ([f64; 32], [i64; 32]) = {
    let mut powers = ([f64::INFINITY; 32], [0; 32]);
    let mut exponent = 0;
    while exponent < 31 {
        powers.0[exponent] = 10_u128.pow(exponent as u32) as f64;
        powers.1[exponent] = 10_u128.pow(exponent as u32) as i64;
        exponent += 1;
    }
    powers
};

/// Stands in `scales` for a row that was not divided.
const UNDIVIDED: u32 = u32::MAX;

/// A row's units are `high << PART_BITS` plus `low`.
pub(super) struct Divided {
    high: Vec<i64>,
    low: Vec<i64>,
    scales: Vec<u32>,
}

impl Divided {
    /// `None` unless both operands are decimals.
    pub fn of(dividend: &Value, divisor: &Value, rows: usize) -> Option<Self> {
        let (dividends, dividend_scale) = units_as_doubles(dividend, rows)?;
        let (divisors, divisor_scale) = units_as_doubles(divisor, rows)?;
        let mut divided = Self { high: vec![0; rows], low: vec![0; rows], scales: vec![0; rows] };
        let Self { high, low, scales } = &mut divided;
        let digits = [Digits::new(dividend_scale), Digits::new(divisor_scale)];
        vectorized(
            #[inline(always)]
            || divide_all(&dividends, &divisors, digits, high, low, scales),
        );
        Some(divided)
    }

    /// What [`Small::quotient`] gives. `None` if an operand is too large, or the divisor is zero.
    #[inline(always)]
    pub fn get(&self, row: usize) -> Option<Small> {
        let units = (i128::from(self.high[row]) << PART_BITS) + i128::from(self.low[row]);
        (self.scales[row] != UNDIVIDED).then_some(Small { units, scale: self.scales[row] })
    }
}

/// A decimal's units in each row, and its scale. Units of too many bits become NaN.
pub(super) fn units_as_doubles(value: &Value, rows: usize) -> Option<(Vec<f64>, u32)> {
    let Ok(Numbers::Fixed { units, scale }) = Numbers::of(&value.array) else { return None };
    let doubles = map_values(units, |units| {
        let low = units as i64;
        let fits = ((units >> 64) as i64 == low >> 63) & (low.unsigned_abs() < 1 << PART_BITS);
        if fits { to_double(low) } else { f64::NAN }
    });
    Some((if value.constant { vec![doubles[0]; rows] } else { doubles }, scale))
}

/// Unlike `as`, these two conversions are vectorised without AVX-512. They are exact for up to 51 bits.
#[inline(always)]
fn to_double(whole: i64) -> f64 {
    f64::from_bits(WHOLE_BIAS.to_bits().wrapping_add_signed(whole)) - WHOLE_BIAS
}

#[inline(always)]
fn to_integer(whole: f64) -> i64 {
    (whole + WHOLE_BIAS).to_bits().wrapping_sub(WHOLE_BIAS.to_bits()) as i64
}

/// Where the units of decimals of one scale fall into digits of base 10,000, which start at the point.
#[derive(Clone, Copy)]
struct Digits {
    scale: u32,
    /// The factor that fills up the last digit.
    padding: f64,
    /// The least units that have two, three, four and five digits.
    thresholds: [f64; 4],
}

impl Digits {
    fn new(scale: u32) -> Self {
        let padding = (scale.next_multiple_of(4) - scale) as usize;
        let thresholds = [4, 8, 12, 16].map(|places| POWERS_OF_TEN.0[places - padding]);
        Self { scale, padding: POWERS_OF_TEN.0[padding], thresholds }
    }

    /// The power and the value of a magnitude's first digit.
    #[inline(always)]
    fn first(self, magnitude: f64) -> (i64, u32) {
        let mut power = -i64::from(self.scale.div_ceil(4));
        let mut unit = 1.0;
        for threshold in self.thresholds {
            power += i64::from(magnitude >= threshold);
            unit = if magnitude >= threshold { threshold } else { unit };
        }
        let digit = (magnitude / unit).floor() * if unit == 1.0 { self.padding } else { 1.0 };
        (if magnitude == 0.0 { 0 } else { power }, to_integer(digit) as u32)
    }
}

#[inline(always)]
fn divide_all(
    dividends: &[f64],
    divisors: &[f64],
    [above, below]: [Digits; 2],
    high: &mut [i64],
    low: &mut [i64],
    scales: &mut [u32],
) {
    let rows = dividends.len().min(divisors.len()).min(high.len()).min(low.len()).min(scales.len());
    for row in 0..rows {
        let dividend = dividends[row].abs();
        let divisor = divisors[row].abs();
        let scale = quotient_scale(above.first(dividend), below.first(divisor), above.scale.max(below.scale));
        let shift = (scale + below.scale - above.scale).min(31) as usize;
        // Three roundings put the estimate within 2⁻⁵¹ of the quotient, so the remainder has at most 51 bits.
        let shifted = dividend * POWERS_OF_TEN.0[shift];
        let estimate = (shifted / divisor).floor();
        let upper = (estimate / PART).floor();
        let lower = to_integer(estimate - upper * PART);
        let upper = to_integer(upper);
        let taken = (upper << PART_BITS).wrapping_add(lower).wrapping_mul(to_integer(divisor));
        let remainder = to_integer(dividend).wrapping_mul(POWERS_OF_TEN.1[shift]).wrapping_sub(taken);
        let correction = (to_double(remainder.wrapping_add(to_integer(divisor) >> 1)) / divisor).floor();
        let lower = lower.wrapping_add(to_integer(correction));
        let is_negative = (dividends[row] < 0.0) != (divisors[row] < 0.0);
        high[row] = if is_negative { upper.wrapping_neg() } else { upper };
        low[row] = if is_negative { lower.wrapping_neg() } else { lower };
        scales[row] = if (shifted < PART * PART) & (divisor > 0.0) { scale } else { UNDIVIDED };
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Decimal128Array;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// Often next to a power of ten or of two, where digits and parts change, and where quotients tie.
    fn draw(random: &mut StdRng) -> i128 {
        let magnitude = match random.random_range(0..4) {
            0 => 10_i128.pow(random.random_range(0..17)) + random.random_range(-1..=1),
            1 => (1 << random.random_range(0..66)) + random.random_range(-1..=1),
            _ => i128::from(random.random::<u64>() >> random.random_range(12..64)),
        };
        if random.random() { magnitude } else { -magnitude }
    }

    #[test]
    fn a_quotient_by_doubles_is_the_one_that_integers_give() {
        const ROWS: usize = 2000;
        let random = &mut StdRng::seed_from_u64(1);
        let mut answered = 0;
        for scales in itertools::iproduct!(0..20, 0..20).map(<[u32; 2]>::from) {
            let units = [(); 2].map(|()| (0..ROWS).map(|_| draw(random)).collect::<Vec<_>>());
            let [dividend, divisor] = [0, 1].map(|side| {
                let array = Decimal128Array::from(units[side].clone());
                Value::column(Arc::new(array.with_precision_and_scale(38, scales[side] as i8).unwrap()))
            });
            let divided = Divided::of(&dividend, &divisor, ROWS).unwrap();
            for (row, found) in (0..ROWS).filter_map(|row| Some((row, divided.get(row)?))) {
                let [dividend, divisor] =
                    [0, 1].map(|side| Small { units: units[side][row], scale: scales[side] });
                let expected = dividend.quotient(divisor).unwrap();
                assert_eq!(
                    (found.units, found.scale),
                    (expected.units, expected.scale),
                    "{dividend:?} / {divisor:?}"
                );
                answered += 1;
            }
        }
        assert!(answered > 300_000, "{answered}");
    }
}
