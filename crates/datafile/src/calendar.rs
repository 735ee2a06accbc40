//! Dates and timestamps that Spark wrote in its legacy calendar, which is Julian before October 1582.
//!
//! Spark 2 always wrote them so, and later versions do when asked. Parquet and SQL count by the
//! Gregorian calendar throughout, so such values are moved to the day that has the same name in it.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, make_array};
use arrow::datatypes::{DataType, Date32Type, TimeUnit, TimestampMicrosecondType};
use crossdock_protocol::{ErrorKind, Result};
use parquet::file::metadata::FileMetaData;

const MICROSECONDS_A_DAY: i64 = 86_400_000_000;
/// 1582-10-15, counted from 1970.
const FIRST_GREGORIAN_DAY: i64 = -141_427;
/// 1900-01-01. Before it, Spark's two calendars also disagree on the offsets of time zones.
const FIRST_DAY_OF_AGREED_ZONES: i64 = -25_567;

/// Which of a column's values are in the legacy calendar.
#[derive(Clone, Copy)]
pub(crate) struct LegacyCalendar {
    dates: bool,
    zoned_timestamps: bool,
    /// Those stored in 96 bits, which are read without a zone.
    plain_timestamps: bool,
    was_written_in_utc: bool,
}

impl LegacyCalendar {
    /// `None` for nearly every file. `has_int96` says how the column stores its timestamps.
    pub fn of(file: &FileMetaData, has_int96: bool) -> Option<Self> {
        let pairs = file.key_value_metadata()?;
        let find = |name: &str| {
            let pair = pairs.iter().find(|pair| pair.key.strip_prefix("org.apache.spark.") == Some(name))?;
            Some(pair.value.as_deref().unwrap_or_default())
        };
        let mut numbers = find("version")?.split('.').map(str::parse::<u32>);
        let version = (numbers.next()?.ok()?, numbers.next()?.ok()?);
        let dates = version < (3, 0) || find("legacyDateTime").is_some();
        let int96 = has_int96 && (version < (3, 1) || find("legacyINT96").is_some());
        (dates || int96).then_some(Self {
            dates,
            zoned_timestamps: if has_int96 { int96 } else { dates },
            plain_timestamps: int96,
            was_written_in_utc: matches!(find("timeZone"), Some("UTC" | "Etc/UTC" | "GMT" | "Z" | "+00:00")),
        })
    }

    /// `array` is of a type that tables have. The order of values is kept, so bounds may be rebased too.
    pub fn rebase(self, array: ArrayRef) -> Result<ArrayRef> {
        Ok(match array.data_type() {
            DataType::Date32 if self.dates => {
                let days = array.as_primitive::<Date32Type>();
                Arc::new(days.unary::<_, Date32Type>(|day| gregorian_day(day.into()) as i32))
            }
            DataType::Timestamp(TimeUnit::Microsecond, zone) if self.has_timestamps(zone.is_some()) => {
                let moments = array.as_primitive::<TimestampMicrosecondType>();
                let rebased =
                    moments.try_unary::<_, TimestampMicrosecondType, _>(|moment| self.moment(moment))?;
                Arc::new(rebased.with_timezone_opt(zone.clone()))
            }
            data_type if data_type.is_nested() => {
                let data = array.to_data();
                let children = data
                    .child_data()
                    .iter()
                    .map(|child| Ok(self.rebase(make_array(child.clone()))?.to_data()));
                let children = children.collect::<Result<_>>()?;
                make_array(data.into_builder().child_data(children).build()?)
            }
            _ => array,
        })
    }

    fn has_timestamps(self, with_zone: bool) -> bool {
        if with_zone { self.zoned_timestamps } else { self.plain_timestamps }
    }

    fn moment(self, microseconds: i64) -> Result<i64> {
        let day = microseconds.div_euclid(MICROSECONDS_A_DAY);
        if day < FIRST_DAY_OF_AGREED_ZONES && !self.was_written_in_utc {
            let message = "a timestamp before 1900 in Spark's legacy calendar can be read only if it was written in UTC";
            let hint = "Rewrite the file with Spark's rebase modes set to CORRECTED.";
            return Err(ErrorKind::Unsupported.with(message).with_hint(hint));
        }
        Ok(microseconds.saturating_add((gregorian_day(day) - day) * MICROSECONDS_A_DAY))
    }
}

/// A Julian leap day that the Gregorian calendar lacks becomes the first of March, as it does in Spark.
fn gregorian_day(day: i64) -> i64 {
    /// Julian 0000-03-01, counted from 1970. Years that begin in March end with their leap day.
    const FIRST_JULIAN_DAY: i64 = -719_470;
    if day >= FIRST_GREGORIAN_DAY {
        return day;
    }
    let year = (4 * (day - FIRST_JULIAN_DAY) + 3).div_euclid(4 * 365 + 1);
    day + 2 - year.div_euclid(100) + year.div_euclid(400)
}
