//! What Arrow data can hold and our types cannot. A cast to the engine's own types would drop or keep it unseen.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Int64Type, IntervalMonthDayNanoType, IntervalUnit, TimeUnit};
use crossdock_protocol::{Error, ErrorKind, Result};

use super::exact::elements;

const DAY_MILLISECONDS: i64 = 86_400_000;

/// Text never holds a zero byte, which clients in C would take for its end.
pub fn refuse_zero_bytes(array: &ArrayRef) -> Result<()> {
    let has_zero = |text: Option<&str>| text.is_some_and(|text| text.as_bytes().contains(&0));
    let is_found = any_leaf(array, &|leaf| {
        Ok(match leaf.data_type() {
            DataType::Utf8 => leaf.as_string::<i32>().iter().any(has_zero),
            DataType::LargeUtf8 => leaf.as_string::<i64>().iter().any(has_zero),
            DataType::Utf8View => leaf.as_string_view().iter().any(has_zero),
            _ => false,
        })
    })?;
    if is_found { Err(ErrorKind::InvalidText.with("text cannot hold a zero byte")) } else { Ok(()) }
}

/// Our times have microseconds, and our dates have days.
pub fn refuse_finer_times(array: &ArrayRef) -> Result<()> {
    use DataType::{Date64, Duration, Int64, Interval, Time64, Timestamp};
    use TimeUnit::Nanosecond;
    let has_remainder = |leaf: &ArrayRef, unit: i64| -> Result<_> {
        let counts = arrow::compute::cast(leaf, &Int64)?;
        Ok(counts.as_primitive::<Int64Type>().iter().flatten().any(|count| count % unit != 0))
    };
    let is_found = any_leaf(array, &|leaf| match leaf.data_type() {
        Timestamp(Nanosecond, _) | Time64(Nanosecond) | Duration(Nanosecond) => has_remainder(leaf, 1000),
        Interval(IntervalUnit::MonthDayNano) => {
            let intervals = leaf.as_primitive::<IntervalMonthDayNanoType>();
            Ok(intervals.iter().flatten().any(|interval| interval.nanoseconds % 1000 != 0))
        }
        Date64 if has_remainder(leaf, DAY_MILLISECONDS)? => {
            Err(ErrorKind::DatetimeOverflow.with("a date cannot hold a time of day"))
        }
        _ => Ok(false),
    })?;
    if is_found { Err(finer_than_microseconds()) } else { Ok(()) }
}

pub fn finer_than_microseconds() -> Error {
    ErrorKind::DatetimeOverflow.with("a time is finer than a microsecond")
}

/// Whether `test` holds for the plain values at some depth. What lies under a null struct is no value.
fn any_leaf(array: &ArrayRef, test: &dyn Fn(&ArrayRef) -> Result<bool>) -> Result<bool> {
    use DataType::{Dictionary, FixedSizeList, LargeList, LargeListView, List, ListView, Map, Struct};
    let parts = match array.data_type() {
        Dictionary(_, values) => vec![arrow::compute::cast(array, values)?],
        Struct(_) => array.as_struct().flatten().1,
        Map(..) => vec![array.as_map().keys().clone(), array.as_map().values().clone()],
        List(_) => vec![elements(array)],
        LargeList(element) | ListView(element) | LargeListView(element) | FixedSizeList(element, _) => {
            vec![arrow::compute::cast(array, &List(element.clone()))?]
        }
        _ => return test(array),
    };
    parts.iter().try_fold(false, |is_found, part| Ok(is_found || any_leaf(part, test)?))
}
