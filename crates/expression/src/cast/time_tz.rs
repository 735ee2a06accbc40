//! Conversions to and from `timetz`. Its type names the session's zone, as that of a `timestamptz` does.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, StringViewArray, StructArray, Time64MicrosecondArray, TimestampMicrosecondArray,
};
use arrow::datatypes::{DataType, Time64MicrosecondType, TimeUnit, TimestampMicrosecondType};
use chrono::TimeDelta;
use crossdock_plan::{Extension, TimeTz, has_part};
use crossdock_protocol::{ErrorKind, Result};

use super::moment::parse_zone;
use super::zone::midnight_of;
use super::{OnFailure, Zone, convert, offset_text, unwrapped};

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

/// Whether there is a `timetz` anywhere in a type.
pub fn is_part_of(data_type: &DataType) -> bool {
    has_part(data_type, &|part| Extension::of(part) == Some(Extension::TimeTz))
}

/// As in PostgreSQL, a time that names no offset gets the one that the session's zone has at that time today. `target`
/// says [which day that is](super::dated_zone_label).
pub(super) fn to_time_tz(array: &ArrayRef, target: &DataType, on_failure: OnFailure) -> Result<ArrayRef> {
    let (usual, midnight) = (Zone::of(member_type(target)), midnight_of(member_type(target)));
    let zone_of = |row: usize| match array.data_type() {
        DataType::Utf8View => parse_zone(array.as_string_view().value(row).trim_ascii(), usual).ok(),
        DataType::Timestamp(_, Some(_)) => {
            let instant = array.as_primitive::<TimestampMicrosecondType>().value(row);
            Some(Zone::Fixed((Zone::of(array.data_type()).local(instant) - instant) / 1_000_000))
        }
        _ => Some(usual),
    };
    let packed_at = |row: usize, microseconds: i64| {
        let offset_seconds = match zone_of(row)? {
            Zone::Fixed(seconds) => seconds,
            place => place.offset_of_local_time(midnight? + TimeDelta::microseconds(microseconds)),
        };
        TimeTz { microseconds, offset_seconds }.packed()
    };
    let times = convert(array, &TIME, on_failure)?;
    let values = times.as_primitive::<Time64MicrosecondType>().iter().enumerate();
    let values = from_packed(values.map(|(row, time)| packed_at(row, time?)).collect(), target)?;
    on_failure.check(&times, values, |_| {
        ErrorKind::InvalidArgument
            .with(
                "the offset of a time with time zone is out of range, or depends on a date that is not known",
            )
            .with_hint("Write the time with its offset, as in 12:00+01.")
    })
}
