//! The infinite dates and timestamps that other systems write, and the casts that must not take them for far years.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{Date32Type, Int32Type, Time64MicrosecondType, TimestampMicrosecondType};
use crossdock_protocol::Result;

use crate::kernels::temporal::{DAY_MICROSECONDS, infinite_moment};

/// An infinite date is stored as the largest number of days, or its negative.
pub fn is_infinite_date(days: i32) -> bool {
    days.saturating_abs() == i32::MAX
}

/// The same for microseconds.
pub fn is_infinite_timestamp(microseconds: i64) -> bool {
    microseconds.saturating_abs() == i64::MAX
}

pub(super) fn dates_of(timestamps: &ArrayRef) -> ArrayRef {
    let date = |timestamp: i64| match is_infinite_timestamp(timestamp) {
        true => timestamp.signum() as i32 * i32::MAX,
        false => timestamp.div_euclid(DAY_MICROSECONDS) as i32,
    };
    Arc::new(timestamps.as_primitive::<TimestampMicrosecondType>().unary::<_, Date32Type>(date))
}

/// Null for a date that is too far away to be a timestamp.
pub(super) fn midnights_of(dates: &ArrayRef) -> ArrayRef {
    let midnight = |days: i32| match is_infinite_date(days) {
        true => Some(i64::from(days.signum()) * i64::MAX),
        false => i64::from(days).checked_mul(DAY_MICROSECONDS),
    };
    Arc::new(dates.as_primitive::<Date32Type>().unary_opt::<_, TimestampMicrosecondType>(midnight))
}

/// As in PostgreSQL, an infinite timestamp's time of day is null.
pub(super) fn times_of(timestamps: &ArrayRef) -> ArrayRef {
    let time =
        |timestamp: i64| (!is_infinite_timestamp(timestamp)).then(|| timestamp.rem_euclid(DAY_MICROSECONDS));
    Arc::new(
        timestamps.as_primitive::<TimestampMicrosecondType>().unary_opt::<_, Time64MicrosecondType>(time),
    )
}

/// The numbers of days by which one date is subtracted from another.
pub(super) fn days_of(dates: &ArrayRef) -> Result<ArrayRef> {
    let dates = dates.as_primitive::<Date32Type>();
    // The first test is quick, but also sees the values under nulls.
    let may_be_infinite = dates.values().iter().fold(false, |any, &days| any | is_infinite_date(days));
    if may_be_infinite && dates.iter().flatten().any(is_infinite_date) {
        return Err(infinite_moment());
    }
    Ok(Arc::new(dates.reinterpret_cast::<Int32Type>()))
}
