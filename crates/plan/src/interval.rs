//! PostgreSQL's interval, and how Arrow's holds it.
//!
//! PostgreSQL counts the time of an interval in microseconds. Arrow counts nanoseconds, and so holds only 292 years
//! of hours, which a sum over a million rows can pass. But the last three digits of its count are free. So a longer
//! time gives whole *blocks* of 292 years to the days, and those digits say how many. What Arrow holds is then still
//! an equal interval, to the microsecond.

use arrow::datatypes::IntervalMonthDayNano;

const DAY_MICROSECONDS: i64 = 86_400_000_000;
const BLOCK_DAYS: i64 = i64::MAX / 1000 / DAY_MICROSECONDS;
const BLOCK_MICROSECONDS: i64 = BLOCK_DAYS * DAY_MICROSECONDS;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub microseconds: i64,
}

impl Interval {
    /// `None` if a part is out of range.
    #[inline]
    pub fn new(months: i128, days: i128, microseconds: i128) -> Option<Self> {
        Some(Self {
            months: months.try_into().ok()?,
            days: days.try_into().ok()?,
            microseconds: microseconds.try_into().ok()?,
        })
    }

    /// In microseconds, as comparisons see it: with months of 30 days, and days of 24 hours.
    #[inline]
    pub fn length(self) -> i128 {
        let days = i128::from(self.months) * 30 + i128::from(self.days);
        days * i128::from(DAY_MICROSECONDS) + i128::from(self.microseconds)
    }

    pub fn checked_add(self, other: Self) -> Option<Self> {
        Some(Self {
            months: self.months.checked_add(other.months)?,
            days: self.days.checked_add(other.days)?,
            microseconds: self.microseconds.checked_add(other.microseconds)?,
        })
    }

    pub fn checked_sub(self, other: Self) -> Option<Self> {
        Some(Self {
            months: self.months.checked_sub(other.months)?,
            days: self.days.checked_sub(other.days)?,
            microseconds: self.microseconds.checked_sub(other.microseconds)?,
        })
    }

    /// As an array holds it. `None` if it is out of range.
    #[inline]
    pub fn packed(self) -> Option<IntervalMonthDayNano> {
        if let Some(nanoseconds) = self.microseconds.checked_mul(1000) {
            return Some(IntervalMonthDayNano::new(self.months, self.days, nanoseconds));
        }
        let blocks = Some(self.microseconds / BLOCK_MICROSECONDS).filter(|blocks| blocks.abs() < 1000)?;
        let days = self.days.checked_add((blocks * BLOCK_DAYS) as i32)?;
        Some(IntervalMonthDayNano::new(
            self.months,
            days,
            self.microseconds % BLOCK_MICROSECONDS * 1000 + blocks,
        ))
    }

    /// A [packed](Self::packed) interval for other programs, to which the count of blocks would be nanoseconds.
    pub fn for_arrow_clients(packed: IntervalMonthDayNano) -> IntervalMonthDayNano {
        IntervalMonthDayNano { nanoseconds: packed.nanoseconds / 1000 * 1000, ..packed }
    }
}

/// The inverse of [`Interval::packed`]. It does not fail for the arbitrary bits under a null.
impl From<IntervalMonthDayNano> for Interval {
    #[inline]
    fn from(packed: IntervalMonthDayNano) -> Self {
        let blocks = packed.nanoseconds % 1000;
        Self {
            months: packed.months,
            days: packed.days.wrapping_sub((blocks * BLOCK_DAYS) as i32),
            microseconds: (packed.nanoseconds / 1000).wrapping_add(blocks * BLOCK_MICROSECONDS),
        }
    }
}
