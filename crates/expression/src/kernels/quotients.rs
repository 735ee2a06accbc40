//! Rounds a quotient of exact numbers, or compares it with a constant, mostly without computing its digits.
//!
//! The quotient that SQL defines has at least 16 significant digits, and a division of doubles is nearly as close to
//! the true ratio. So if all numbers near that double give one answer, it is the answer. Other rows are divided exactly.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::DataType;
use crossdock_batch::{flags_of, map_pairs, map_values, update_values};
use crossdock_plan::BinaryOperator::{self, *};
use crossdock_plan::number::{Number, Numbers, Rounding, Small};
use crossdock_protocol::Result;

use super::division::units_as_doubles;
use super::numeric::map_rows;
use crate::cast::{cast, nearest_double};
use crate::value::{Pair, Value};

/// Over five times the relative error of ten operations on doubles and of the quotient's own rounding together.
const TOLERANCE: f64 = 1e-14;

/// Those that a double holds exactly.
const POWERS_OF_TEN: [f64; 23] = {
    let mut powers = [1.0; 23];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10.0;
        exponent += 1;
    }
    powers
};

/// What is done with a quotient.
pub enum QuotientUse {
    Round {
        places: u8,
        rounding: Rounding,
    },
    /// The constant is on the right, and is not null.
    Compare {
        operator: BinaryOperator,
        constant: ArrayRef,
    },
}

impl QuotientUse {
    /// Each operand is an integer, a decimal or a `Numeric`.
    pub fn apply(&self, dividend: &Value, divisor: &Value, result: &DataType) -> Result<Value> {
        if dividend.is_null_constant() || divisor.is_null_constant() {
            return Ok(Value::null(result));
        }
        let exact = |value: &Value| match value.data_type().is_integer() {
            true => value.map(|integers| cast(integers, &DataType::Decimal128(20, 0))),
            false => Ok(value.clone()),
        };
        let pair = Pair { left: &exact(dividend)?, right: &exact(divisor)? };
        let quotients = Quotients {
            pair,
            dividends: Numbers::of(&pair.left.array)?,
            divisors: Numbers::of(&pair.right.array)?,
        };
        let array = match self {
            Self::Round { places, rounding } => quotients.round(*places, *rounding, result)?,
            Self::Compare { operator, constant } => quotients.compare(*operator, Numbers::of(constant)?)?,
        };
        Ok(Value { array, constant: dividend.constant && divisor.constant })
    }
}

/// Leaves NaN where numbers near the estimate round differently. They agree only under 10¹⁴, where every whole number
/// is a double.
fn round_estimates(estimates: &mut [f64], whole: impl Fn(f64) -> f64) {
    update_values(estimates, move |estimate| {
        let rounded = whole(estimate * (1.0 - TOLERANCE));
        if rounded == whole(estimate * (1.0 + TOLERANCE)) { rounded } else { f64::NAN }
    });
}

struct Quotients<'a> {
    pair: Pair<'a>,
    dividends: Numbers<'a>,
    divisors: Numbers<'a>,
}

impl Quotients<'_> {
    #[inline(always)]
    fn operands(&self, row: usize) -> Option<(Small, Small)> {
        Some((
            self.dividends.small(self.pair.left.index(row))?,
            self.divisors.small(self.pair.right.index(row))?,
        ))
    }

    /// About each row's quotient, once its point is moved right by `places`. It is not finite where that is not known.
    fn estimates(&self, places: u8) -> Vec<f64> {
        let rows = self.pair.rows();
        let power = |digits: u32| POWERS_OF_TEN.get(digits as usize).copied().unwrap_or(f64::NAN);
        let doubles = |value: &Value, numbers: Numbers| {
            units_as_doubles(value, rows).unwrap_or_else(|| {
                let double =
                    |small: Small| Some(i64::try_from(small.units).ok()? as f64 / power(small.scale));
                let double = |row| numbers.small(value.index(row)).and_then(double).unwrap_or(f64::NAN);
                ((0..rows).map(double).collect(), 0)
            })
        };
        let (dividends, dividend_scale) = doubles(self.pair.left, self.dividends);
        let (divisors, divisor_scale) = doubles(self.pair.right, self.divisors);
        let factor = power(divisor_scale + u32::from(places)) / power(dividend_scale);
        map_pairs(&dividends, &divisors, move |dividend, divisor| dividend * factor / divisor)
    }

    #[inline(never)]
    fn small(&self, row: usize) -> Option<Small> {
        let (dividend, divisor) = self.operands(row)?;
        dividend.quotient(divisor)
    }

    fn number(&self, row: usize) -> Result<Number> {
        let dividend = self.dividends.get(self.pair.left.index(row));
        dividend.quotient(&self.divisors.get(self.pair.right.index(row)))?.bounded()
    }

    fn round(&self, places: u8, rounding: Rounding, result: &DataType) -> Result<ArrayRef> {
        let mut settled = self.estimates(places);
        match rounding {
            Rounding::Nearest => round_estimates(&mut settled, f64::round),
            Rounding::TowardZero => round_estimates(&mut settled, f64::trunc),
            Rounding::Down => round_estimates(&mut settled, f64::floor),
            Rounding::Up => round_estimates(&mut settled, f64::ceil),
        }
        let quick = |row: usize| match settled[row] {
            whole if whole.is_finite() => Some(Small { units: (whole as i64).into(), scale: places.into() }),
            _ => self.small(row)?.rounded(places.into(), rounding),
        };
        let general = |row| Ok(self.number(row)?.rounded(places.into(), rounding));
        map_rows(self.pair.rows(), self.pair.nulls(), result, quick, general)
    }

    fn compare(&self, operator: BinaryOperator, constant: Numbers) -> Result<ArrayRef> {
        let double = nearest_double(constant, 0);
        let nulls = self.pair.nulls();
        // Here `Equal` means that the estimate is too near the constant, or is not known.
        let mut orders = map_values(&self.estimates(0), move |estimate| {
            let margin = estimate.abs() * TOLERANCE;
            (estimate - margin > double).cmp(&(estimate + margin < double))
        });
        let mut unsettled = flags_of(&orders, Ordering::is_eq);
        if let Some(nulls) = &nulls {
            unsettled &= nulls.inner();
        }
        for row in unsettled.set_indices() {
            orders[row] = match self.small(row).and_then(|quotient| quotient.compare(constant.small(0)?)) {
                Some(order) => order,
                None => self.number(row)?.compare(&constant.get(0)),
            };
        }
        let holds = match operator {
            Equal => flags_of(&orders, Ordering::is_eq),
            NotEqual => flags_of(&orders, Ordering::is_ne),
            Less => flags_of(&orders, Ordering::is_lt),
            LessOrEqual => flags_of(&orders, Ordering::is_le),
            Greater => flags_of(&orders, Ordering::is_gt),
            _ => flags_of(&orders, Ordering::is_ge),
        };
        Ok(Arc::new(BooleanArray::new(holds, nulls)))
    }
}
