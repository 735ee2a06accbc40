//! The usual [`Number`], whose digits fit 128 bits. Each operation gives `None` where only a `Number` will do.

use std::cmp::Ordering;

use super::{MAX_DIGITS, Number, Rounding, quotient_scale};

const POWERS_OF_TEN: [i128; 39] = {
    let (mut powers, mut exponent) = ([1; 39], 1);
    while exponent < 39 {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

/// For each power of five: its inverse modulo 2¹²⁸, and the greatest quotient by it.
const EXACT_DIVISORS: [(u128, u128); 32] = {
    const INVERSE_OF_FIVE: u128 = u128::MAX / 5 * 4 + 1;
    let mut divisors = [(0, 0); 32];
    let mut zeros = 0;
    while zeros < 32 {
        divisors[zeros as usize] = (INVERSE_OF_FIVE.wrapping_pow(zeros), u128::MAX / 5_u128.pow(zeros));
        zeros += 1;
    }
    divisors
};

/// `None` unless `magnitude` ends in so many zeros.
#[inline(always)]
fn without_zeros(magnitude: u128, zeros: u32) -> Option<u128> {
    let &(inverse, greatest) = EXACT_DIVISORS.get(zeros as usize)?;
    let quotient = (magnitude >> zeros).wrapping_mul(inverse);
    ((zeros <= (magnitude as u64).trailing_zeros()) & (quotient <= greatest)).then_some(quotient)
}

/// `None` if the exponent is negative, or the power too large.
#[inline]
pub fn power_of_ten(exponent: i32) -> Option<i128> {
    POWERS_OF_TEN.get(usize::try_from(exponent).ok()?).copied()
}

/// Checking a product of 128-bit numbers is slow, and most factors are far smaller.
#[inline]
pub fn checked_product(left: i128, right: i128) -> Option<i128> {
    match (i64::try_from(left), i64::try_from(right)) {
        (Ok(left), Ok(right)) => Some(i128::from(left) * i128::from(right)),
        _ => left.checked_mul(right),
    }
}

/// `u128::isqrt`, but several times as fast. A double gives half of the bits, and a step of Newton's method the rest.
fn whole_root(square: u128) -> u128 {
    let approximate = |value: i128| (value >> 32) as i64 as f64 * 2_f64.powi(32) + f64::from(value as u32);
    let estimate = ((square >> 64) as u64 as f64 * 2_f64.powi(64) + square as u64 as f64).sqrt();
    let excess = square.wrapping_sub(u128::from(estimate as u64).pow(2)) as i128;
    let step = (approximate(excess) / (2.0 * estimate)).floor() as i64;
    let root = u128::from((estimate as u64).saturating_add_signed(step));
    if square.checked_sub(root * root).is_some_and(|rest| rest <= 2 * root) { root } else { square.isqrt() }
}

/// `units` divided by ten to the power of `scale`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Small {
    pub units: i128,
    pub scale: u32,
}

impl From<Small> for Number {
    fn from(Small { units, scale }: Small) -> Self {
        Self { units: units.into(), scale }
    }
}

impl Small {
    /// The units of both numbers at the larger of their scales, and that scale.
    #[inline(always)]
    fn aligned(self, other: Self) -> Option<(i128, i128, u32)> {
        let factor = || power_of_ten(self.scale.abs_diff(other.scale) as i32);
        Some(match self.scale.cmp(&other.scale) {
            Ordering::Equal => (self.units, other.units, self.scale),
            Ordering::Less => (checked_product(self.units, factor()?)?, other.units, other.scale),
            Ordering::Greater => (self.units, checked_product(other.units, factor()?)?, self.scale),
        })
    }

    #[inline(always)]
    pub fn compare(self, other: Self) -> Option<Ordering> {
        self.aligned(other).map(|(left, right, _)| left.cmp(&right))
    }

    #[inline(always)]
    pub fn plus(self, other: Self) -> Option<Self> {
        let (left, right, scale) = self.aligned(other)?;
        Some(Self { units: left.checked_add(right)?, scale })
    }

    /// A faster [`Self::plus`] for a running total. Terms have its scale or a slightly smaller one at random, so no
    /// branch tells those apart.
    #[inline(always)]
    pub fn plus_term(self, term: Self) -> Option<Self> {
        // These factors have under 30 bits.
        match POWERS_OF_TEN[..10].get(self.scale.wrapping_sub(term.scale) as usize) {
            Some(&factor) if i32::try_from(term.units >> 64).is_ok() => {
                let units = self.units.checked_add(term.units.wrapping_mul((factor as u64).into()))?;
                Some(Self { units, scale: self.scale })
            }
            _ => self.plus(term),
        }
    }

    #[inline(always)]
    pub fn minus(self, other: Self) -> Option<Self> {
        let (left, right, scale) = self.aligned(other)?;
        Some(Self { units: left.checked_sub(right)?, scale })
    }

    #[inline(always)]
    pub fn times(self, other: Self) -> Option<Self> {
        let scale = Some(self.scale + other.scale).filter(|&scale| scale <= MAX_DIGITS)?;
        Some(Self { units: checked_product(self.units, other.units)?, scale })
    }

    pub fn remainder(self, divisor: Self) -> Option<Self> {
        let (left, right, scale) = self.aligned(divisor)?;
        Some(Self { units: left.checked_rem(right)?, scale })
    }

    #[inline]
    pub fn whole_quotient(self, divisor: Self) -> Option<Self> {
        let (left, right, _) = self.aligned(divisor)?;
        Some(Self { units: left.checked_div(right)?, scale: 0 })
    }

    #[inline(always)]
    pub fn quotient(self, divisor: Self) -> Option<Self> {
        let scale = quotient_scale(self.first_digit(), divisor.first_digit(), self.scale.max(divisor.scale));
        let factor = power_of_ten((scale + divisor.scale) as i32 - self.scale as i32)?;
        let dividend = self.units.unsigned_abs().checked_mul(factor as u128)?;
        let size = divisor.units.unsigned_abs();
        let magnitude = i128::try_from(dividend.checked_add(size / 2)?.checked_div(size)?).ok()?;
        let is_negative = (self.units < 0) != (divisor.units < 0);
        Some(Self { units: if is_negative { -magnitude } else { magnitude }, scale })
    }

    /// See [`Number::root`].
    pub fn root(self, scale: u32) -> Option<Self> {
        let square = self.rounded(2 * (i64::from(scale) + 1), Rounding::Nearest)?;
        Some(Self { units: (whole_root(square.units.try_into().ok()?) as i128 + 5) / 10, scale })
    }

    /// See [`Number::first_digit`].
    #[inline(always)]
    fn first_digit(self) -> (i64, u32) {
        let magnitude = self.units.unsigned_abs();
        if magnitude == 0 {
            return (0, 0);
        }
        // 1233 / 4096 is just below the logarithm of two.
        let guess = ((128 - magnitude.leading_zeros() as usize) * 1233) >> 12;
        let last_place = guess - usize::from(magnitude < POWERS_OF_TEN[guess] as u128);
        let power = last_place as i64 - i64::from(self.scale);
        // The digit has up to three places more than the units, so these are multiplied by 1,000.
        let dropped = last_place + 3 - (power & 3) as usize;
        let digit = match last_place {
            ..16 => (magnitude as u64 * 1000 / POWERS_OF_TEN[dropped] as u64) as u32,
            _ => (magnitude / POWERS_OF_TEN[dropped - 3] as u128) as u32,
        };
        (power >> 2, digit)
    }

    #[inline]
    pub fn rounded(self, places: i64, rounding: Rounding) -> Option<Self> {
        let scale = u32::try_from(places).ok().filter(|&scale| scale <= MAX_DIGITS)?;
        let unit = power_of_ten(scale.abs_diff(self.scale) as i32)?;
        if scale >= self.scale {
            return Some(Self { units: checked_product(self.units, unit)?, scale });
        }
        let push = match rounding {
            Rounding::Nearest => unit / 2,
            Rounding::Down if self.units < 0 => unit - 1,
            Rounding::Up if self.units > 0 => unit - 1,
            _ => 0,
        };
        let magnitude = (self.units.unsigned_abs() + push as u128) / unit as u128;
        Some(Self { units: magnitude as i128 * self.units.signum(), scale })
    }

    /// Like [`Self::rounded`], but `places` may also lie before the point.
    #[inline]
    pub fn rounded_anywhere(self, places: i64, rounding: Rounding) -> Option<Self> {
        if places >= 0 {
            return self.rounded(places, rounding);
        }
        let zeros = i8::try_from(places.unsigned_abs()).ok()?;
        let multiple = Self { scale: self.scale + zeros as u32, ..self }.rounded(0, rounding)?;
        Some(Self { units: checked_product(multiple.units, power_of_ten(zeros.into())?)?, scale: 0 })
    }

    /// Drops the zeros that end the fraction. Every value of a plain `numeric` column comes here, so nothing is divided.
    #[inline]
    pub fn trimmed(self) -> Option<Self> {
        let mut magnitude = self.units.checked_abs().filter(|_| self.scale < 32)? as u128;
        let mut scale = self.scale;
        for zeros in [16, 8, 4, 2, 1] {
            if let Some(quotient) = without_zeros(magnitude, zeros).filter(|_| zeros <= scale) {
                magnitude = quotient;
                scale -= zeros;
            }
        }
        Some(Self { units: magnitude as i128 * self.units.signum(), scale })
    }

    /// A faster [`Self::trimmed`] for a number that is expected to need `scale` places, or a few less.
    /// `None` if it needs more, or more than 64 bits.
    #[inline(always)]
    pub fn trimmed_from(self, mut scale: u32) -> Option<Self> {
        let magnitude = without_zeros(self.units.unsigned_abs(), self.scale.checked_sub(scale)?)?;
        let mut magnitude = i64::try_from(magnitude).ok()?;
        while scale > 0 && magnitude % 10 == 0 {
            magnitude /= 10;
            scale -= 1;
        }
        Some(Self { units: if self.units < 0 { -magnitude } else { magnitude }.into(), scale })
    }
}
