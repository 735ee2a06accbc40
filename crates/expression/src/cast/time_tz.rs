//! Conversions to and from `timetz`. Its type names the session's zone, as that of a `timestamptz` does.

use std::sync::Arc;
use std::time::SystemTime;

use arrow::array::{
    Array, ArrayRef, AsArray, StringViewArray, StructArray, Time64MicrosecondArray, TimestampMicrosecondArray,
};
use arrow::datatypes::{DataType, Time64MicrosecondType, TimeUnit, TimestampMicrosecondType};
use chrono::{DateTime, TimeDelta, Utc};
use crossdock_plan::{Extension, TimeTz};
use crossdock_protocol::Result;

use super::moment::parse_offset;
use super::{OnFailure, Zone, convert, offset_text, unwrapped};
use crate::kernels::temporal::DAY_MICROSECONDS;

const TIME: DataType = DataType::Time64(TimeUnit::Microsecond);

/// Gives [packed](TimeTz::packed) values the type `target`, which is a `timetz` of some zone.
pub fn from_packed(packed: TimestampMicrosecondArray, target: &DataType) -> Result<ArrayRef> {
    let member = Extension::TimeTz.member().with_data_type(member_type(target).clone());
    let nulls = packed.nulls().cloned();
    let values = Arc::new(packed.with_data_type(member.data_type().clone()));
    Ok(Arc::new(StructArray::try_new(vec![member].into(), vec![values], nulls)?))
}

/// The inverse of [`from_packed`].
pub fn packed(values: &ArrayRef) -> Result<TimestampMicrosecondArray> {
    Ok(unwrapped(values)?.as_primitive().clone())
}

fn member_type(data_type: &DataType) -> &DataType {
    if let DataType::Struct(members) = data_type { members[0].data_type() } else { data_type }
}

pub(super) fn from_time_tz(array: &ArrayRef, target: &DataType, on_failure: OnFailure) -> Result<ArrayRef> {
    let packed = packed(array)?;
    if Extension::of(target) == Some(Extension::TimeTz) {
        return from_packed(packed, target);
    }
    if *target == Extension::TimeTz.storage() {
        return Ok(Arc::new(packed.with_data_type(target.clone())));
    }
    let times: Time64MicrosecondArray = packed.unary(|value| TimeTz::unpacked(value).microseconds);
    let times: ArrayRef = Arc::new(times);
    if *target == TIME {
        return Ok(times);
    }
    let texts = convert(&times, &DataType::Utf8View, on_failure)?;
    let with_offset = |(time, value): (Option<&str>, Option<i64>)| {
        Some(time?.to_owned() + &offset_text(TimeTz::unpacked(value?).offset_seconds))
    };
    let texts: StringViewArray = texts.as_string_view().iter().zip(&packed).map(with_offset).collect();
    convert(&(Arc::new(texts) as ArrayRef), target, on_failure)
}

#[expect(
    clippy::disallowed_methods,
    reason = "it only picks a zone's offset, and a worker has no other clock"
)]
pub(crate) fn today_microseconds() -> i64 {
    DateTime::<Utc>::from(SystemTime::now()).timestamp_micros()
}

/// As in PostgreSQL, a time that names no offset gets the one that the session's zone has at that time today.
pub(super) fn to_time_tz(array: &ArrayRef, target: &DataType, on_failure: OnFailure) -> Result<ArrayRef> {
    let zone = Zone::of(member_type(target));
    let now = zone.local(today_microseconds());
    let midnight = DateTime::UNIX_EPOCH.naive_utc() + TimeDelta::days(now.div_euclid(DAY_MICROSECONDS));
    let offset_of = |row: usize, microseconds: i64| {
        let today = midnight + TimeDelta::microseconds(microseconds);
        match array.data_type() {
            DataType::Utf8View => {
                parse_offset(array.as_string_view().value(row).trim_ascii(), today, zone).ok()
            }
            DataType::Timestamp(_, Some(_)) => {
                let instant = array.as_primitive::<TimestampMicrosecondType>().value(row);
                Some((Zone::of(array.data_type()).local(instant) - instant) / 1_000_000)
            }
            _ => Some(zone.offset_of_local_time(today)),
        }
    };
    let times = convert(array, &TIME, on_failure)?;
    let values =
        times.as_primitive::<Time64MicrosecondType>().iter().enumerate().map(|(row, time)| {
            TimeTz { microseconds: time?, offset_seconds: offset_of(row, time?)? }.packed()
        });
    from_packed(values.collect(), target)
}
