//! Powers, roots and logarithms of numbers that fit 128 bits, without allocating.
//!
//! This is Ziv's strategy. A result is computed in 128-bit fixed point, with a bound on its error. If both ends of that
//! interval round to the same digits, those are the digits that [`super::powers`] gives. Otherwise a function here
//! returns `None`, as it does for every argument that is an error.

use std::f64::consts::LOG10_E;
use std::sync::LazyLock;

use arrow::datatypes::i256;
use crossdock_plan::number::{Number, Rounding, Small, power_of_ten, scale_for};
use num_bigint::BigInt;

use super::powers::{Precision, size_of_far_logarithm};

/// The bits after the point. Errors are counted in units of the last of them.
const BITS: u32 = 112;
const ONE: u128 = 1 << BITS;
/// A table takes out an argument's first bits, so each term of a series gains this many.
const TABLE_BITS: u32 = 8;
const TERMS: usize = (BITS / TABLE_BITS) as usize;
/// A logarithm adds up to 127 times ln 2 and 38 times ln 10, each a unit off, to a series that is a few off.
const LN_ERROR: u128 = 256;
/// The powers of e beyond this have more digits than are computed here.
const MAX_EXPONENT: u128 = 64;

struct Tables {
    ln_2: i128,
    ln_10: i128,
    /// For each step from 1 to 2, a factor that takes it to just above 1, and minus that factor's logarithm.
    reciprocals: Vec<(u128, u128)>,
    /// The power of e for each step from 0 to 1.
    powers: Vec<u128>,
    /// The coefficients of the two series, with the last term first.
    ln_series: [u128; TERMS],
    exp_series: [u128; TERMS],
}

static TABLES: LazyLock<Tables> = LazyLock::new(|| {
    let fine = Precision { bits: BITS + 32 };
    let cut = |value: BigInt| u128::try_from(value.magnitude() >> 32).expect("the constants are small");
    let ln = |value: u8| cut(fine.ln(&Number::whole(value)).expect("it is positive")) as i128;
    let reciprocal = |step: u128| {
        let factor = (ONE << TABLE_BITS).div_ceil((1 << TABLE_BITS) + step);
        (factor, cut(fine.ln_near_one(BigInt::from(factor) << 32)))
    };
    let power = |step: u128| cut(fine.exp(BigInt::from(step) << (fine.bits - TABLE_BITS)));
    Tables {
        ln_2: ln(2),
        ln_10: ln(10),
        reciprocals: (0..1 << TABLE_BITS).map(reciprocal).collect(),
        powers: (0..1 << TABLE_BITS).map(power).collect(),
        ln_series: std::array::from_fn(|index| ONE / (TERMS - index) as u128),
        exp_series: std::array::from_fn(|index| ONE / (1..(TERMS - index) as u128).product::<u128>()),
    }
});

pub(super) fn sqrt(value: Small) -> Option<Small> {
    value.root(scale_for(2 * size(value)?.div_euclid(4) + 1, value.scale))
}

pub(super) fn ln(value: Small) -> Option<Small> {
    let logarithm = fixed_ln(value)?;
    let scale = scale_for(size_of_logarithm(value)?, value.scale);
    let units = digits(logarithm.unsigned_abs(), LN_ERROR, BITS, scale)?;
    Some(Small { units: units * logarithm.signum(), scale })
}

pub(super) fn log(base: Small, value: Small) -> Option<Small> {
    let of_base = fixed_ln(base).filter(|logarithm| logarithm.unsigned_abs() > 2 * LN_ERROR)?;
    let of_value = fixed_ln(value)?;
    let scale = scale_for(size_of_logarithm(value)? - size_of_logarithm(base)?, base.scale.max(value.scale));
    let halves = power_of_ten(scale as i32)?.checked_mul(2)?;
    let rounded = |error: i128| {
        Some(times_ratio(of_value.abs() + error, halves, of_base.abs() - error)?.checked_add(1)? / 2)
    };
    let units = rounded(LN_ERROR as i128).filter(|&most| rounded(-(LN_ERROR as i128)) == Some(most))?;
    Some(Small { units: units * of_value.signum() * of_base.signum(), scale })
}

pub(super) fn exp(value: Small) -> Option<Small> {
    let exponent = times_ratio(ONE as i128, value.units, power_of_ten(value.scale as i32)?)?;
    power_of_e(exponent, 1, |size| scale_for(size, value.scale))
}

pub(super) fn power(base: Small, exponent: Small) -> Option<Small> {
    let whole = Some(exponent.trimmed()?).filter(|whole| whole.scale == 0);
    let times = whole.map(|whole| i32::try_from(whole.units)).transpose().ok()?;
    let scale = |size| scale_for(size, base.scale.max(exponent.scale));
    if let Some(times @ 0..128) = times
        && let Some(units) = base.units.checked_pow(times as u32)
    {
        let product = Small { units, scale: base.scale * times as u32 };
        let size = f64::from(times) * ((base.units.unsigned_abs() as f64).log10() - f64::from(base.scale));
        let size = if base.units == 0 { 0 } else { certain_size(size)? };
        return product.rounded(scale(size).into(), Rounding::Nearest);
    }
    let sign = if base.units < 0 && times? % 2 != 0 { -1 } else { 1 };
    let unit = power_of_ten(exponent.scale as i32)?;
    let logarithm = fixed_ln(Small { units: base.units.checked_abs()?, ..base })?;
    let error = u128::from(u32::try_from((exponent.units / unit).unsigned_abs() + 2).ok()?) * LN_ERROR;
    let magnitude = power_of_e(times_ratio(logarithm, exponent.units, unit)?, error, scale)?;
    Some(Small { units: magnitude.units * sign, ..magnitude })
}

/// The whole part of a result's power of ten. `None` if PostgreSQL's rough estimate of it might have another.
fn certain_size(size: f64) -> Option<i64> {
    const MARGIN: f64 = 1e-4;
    ((size - MARGIN) as i64 == (size + MARGIN) as i64).then_some(size as i64)
}

/// `exponent` is off by at most `error`. `scale` is told the power of ten that the result is near.
fn power_of_e(exponent: i128, error: u128, scale: impl Fn(i64) -> u32) -> Option<Small> {
    let size = (exponent >> 64) as i64 as f64 / (ONE >> 64) as f64 * LOG10_E;
    if exponent.unsigned_abs() > MAX_EXPONENT * ONE {
        return None;
    }
    let scale = scale(certain_size(size)?);
    let tables = &*TABLES;
    let doublings = exponent.div_euclid(tables.ln_2);
    let rest = (exponent - doublings * tables.ln_2) as u128;
    let tiny = rest % (ONE >> TABLE_BITS);
    let series = tables.exp_series.iter().fold(0, |sum, coefficient| coefficient + product(sum, tiny));
    let mantissa = product(series, tables.powers[(rest >> (BITS - TABLE_BITS)) as usize]);
    // The mantissa is below 2, so it has at most twice the error of what is left of the exponent.
    let error = 2 * (error + doublings.unsigned_abs()) + 16;
    Some(Small { units: digits(mantissa, error, (i128::from(BITS) - doublings) as u32, scale)?, scale })
}

/// The natural logarithm, within [`LN_ERROR`].
fn fixed_ln(value: Small) -> Option<i128> {
    let doublings = value.units.checked_ilog2().filter(|_| value.scale <= 38)?;
    let mantissa = (value.units as u128) << (127 - doublings) >> (127 - BITS);
    let tables = &*TABLES;
    let (factor, of_step) = tables.reciprocals[((mantissa - ONE) >> (BITS - TABLE_BITS)) as usize];
    let tiny = product(mantissa, factor) - ONE;
    let series = tables.ln_series.iter().fold(0, |sum, coefficient| product(coefficient - sum, tiny));
    let of_powers = tables.ln_2 * i128::from(doublings) - tables.ln_10 * i128::from(value.scale);
    Some((of_step + series) as i128 + of_powers)
}

/// The power of ten of the first digit. `None` for zero.
fn size(value: Small) -> Option<i64> {
    Some(i64::from(value.units.unsigned_abs().checked_ilog10()?) - i64::from(value.scale))
}

/// PostgreSQL's estimate of the power of ten of a natural logarithm.
fn size_of_logarithm(value: Small) -> Option<i64> {
    let one = power_of_ten(value.scale as i32)?;
    if (value.units - one).abs().checked_mul(10)? <= one {
        return Some(size(Small { units: value.units - one, ..value }).unwrap_or(0));
    }
    let power = 4 * (size(value)?.div_euclid(4) - 1);
    let leading = match value.scale as i32 + power as i32 {
        dropped @ 0.. => value.units / power_of_ten(dropped)?,
        added => value.units * power_of_ten(-added)?,
    };
    Some(size_of_far_logarithm(leading as u32, power))
}

/// A binary fraction of so many `bits`, rounded to `scale`. `None` if its `error` could change a digit.
fn digits(magnitude: u128, error: u128, bits: u32, scale: u32) -> Option<i128> {
    let unit = i256::from_i128(power_of_ten(scale as i32)?);
    let rounded = |value: u128| {
        let halves = i256::from_parts(value, 0).wrapping_mul(unit) >> (bits - 1) as u8;
        Some(halves.to_i128()?.checked_add(1)? / 2)
    };
    rounded(magnitude + error).filter(|&most| rounded(magnitude.saturating_sub(error)) == Some(most))
}

#[inline]
fn product(left: u128, right: u128) -> u128 {
    let (low, high) = left.carrying_mul(right, 0);
    high << (128 - BITS) | low >> BITS
}

fn times_ratio(value: i128, numerator: i128, denominator: i128) -> Option<i128> {
    let product = i256::from_i128(value).wrapping_mul(i256::from_i128(numerator));
    product.checked_div(i256::from_i128(denominator))?.to_i128()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::super::powers;
    use super::*;

    fn draw(random: &mut StdRng) -> Small {
        let scale = *[0, 1, 2, 2, 4, 6, 16, 20, 30, 38].choose(random).unwrap();
        let one = 10_i128.pow(scale);
        let limit = 10_i128.pow(random.random_range(0..=38.min(scale + 12)));
        let near = [one, one / 10 * 9, one / 10 * 11, limit, 1 << random.random_range(0..126)];
        let near = near.choose(random).unwrap() + random.random_range(-1..=1);
        let whole = one.saturating_mul(random.random_range(0..40));
        let choices = [near, whole, random.random_range(0..=limit), random.random_range(0..=whole)];
        Small { units: choices.choose(random).unwrap() * [1, 1, 1, -1].choose(random).unwrap(), scale }
    }

    #[test]
    fn each_function_gives_up_or_has_the_digits_of_the_general_one() {
        type General<'a> = &'a dyn Fn() -> crossdock_protocol::Result<Number>;
        let random = &mut StdRng::seed_from_u64(1);
        let mut answered = [0; 5];
        for _ in 0..20_000 {
            let [left, right] = [draw(random), draw(random)];
            let [first, second] = &[left, right].map(Number::from);
            let pairs: [(_, General); 5] = [
                (sqrt(left), &|| powers::sqrt(first)),
                (ln(left), &|| powers::ln(first)),
                (exp(left), &|| powers::exp(first)),
                (log(left, right), &|| powers::log(first, second)),
                (power(left, right), &|| powers::power(first, second)),
            ];
            for (function, (quick, general)) in pairs.into_iter().enumerate() {
                let Some(quick) = quick else { continue };
                answered[function] += 1;
                let expected = general().map(|number| number.to_string());
                assert_eq!(
                    Ok(Number::from(quick).to_string()),
                    expected,
                    "{function} of {first} and {second}"
                );
            }
        }
        assert!(answered.iter().all(|&count| count > 3000), "{answered:?}");
    }
}
