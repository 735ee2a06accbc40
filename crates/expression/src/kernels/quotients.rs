//! Rounds a quotient of exact numbers, or compares it with a constant, mostly without computing its digits.
//!
//! The quotient that SQL defines has at least 16 significant digits, and a division of doubles is nearly as close to
//! the true ratio. So if all numbers near that double give one answer, it is the answer. Other rows are divided exactly.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::DataType;
use crossdock_batch::flags_of;
use crossdock_plan::BinaryOperator::{self, *};
use crossdock_plan::number::{Number, Numbers, Rounding, Small};
use crossdock_protocol::Result;

use super::numeric::map_rows;
use crate::cast::{cast, nearest_double};
use crate::value::{Pair, Value};

/// Over ten times the relative error of five operations on doubles and of the quotient's own rounding together.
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

    /// Two doubles between which the quotient lies, once its point is moved right by `places`.
    #[inline(always)]
    fn estimate(&self, row: usize, places: u8) -> Option<[f64; 2]> {
        let (dividend, divisor) = self.operands(row)?;
        let shifted = |units: i128, digits: u32| {
            Some(i64::try_from(units).ok()? as f64 * POWERS_OF_TEN.get(digits as usize)?)
        };
        let ratio = shifted(dividend.units, divisor.scale + u32::from(places))?
            / shifted(divisor.units, dividend.scale)?;
        ratio.is_finite().then_some([ratio * (1.0 - TOLERANCE), ratio * (1.0 + TOLERANCE)])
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
        let whole = |value: f64| match rounding {
            Rounding::Nearest => value.round(),
            Rounding::TowardZero => value.trunc(),
            Rounding::Down => value.floor(),
            Rounding::Up => value.ceil(),
        };
        let quick = |row| match self.estimate(row, places) {
            // The two agree only if they are under 10¹⁴, where every whole number is a double.
            Some([near, far]) if whole(near) == whole(far) => {
                Some(Small { units: (whole(near) as i64).into(), scale: places.into() })
            }
            _ => self.small(row)?.rounded(places.into(), rounding),
        };
        let general = |row| Ok(self.number(row)?.rounded(places.into(), rounding));
        map_rows(self.pair.rows(), self.pair.nulls(), result, quick, general)
    }

    fn compare(&self, operator: BinaryOperator, constant: Numbers) -> Result<ArrayRef> {
        let double = nearest_double(constant, 0);
        let nulls = self.pair.nulls();
        let mut orders = vec![Ordering::Equal; self.pair.rows()];
        for (row, order) in orders.iter_mut().enumerate() {
            *order = match self.estimate(row, 0) {
                // Both lie on one side of the constant. Which side cannot be predicted, so that takes no branch.
                Some([near, far]) if (near - double) * (far - double) > 0.0 => {
                    (near > double).cmp(&(near < double))
                }
                _ if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) => continue,
                _ => match self.small(row).and_then(|quotient| quotient.compare(constant.small(0)?)) {
                    Some(order) => order,
                    None => self.number(row)?.compare(&constant.get(0)),
                },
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
