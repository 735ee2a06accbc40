//! Joda's patterns for timestamps whose zone may differ from row to row.

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, TimestampMicrosecondType};
use crossdock_protocol::Result;

use super::guards::{invalid, plain, unsupported};
use super::moment_text::{SECOND, offset_name, zone_named};
use super::moments::instant_like;
use crate::cast::Zone;
use crate::functions::arguments::{Arguments, Compiled};
use crate::functions::calendar::zoned_timestamp;
use crate::functions::moment_formats::{Reading, mismatch, readable_parts, write};
use crate::functions::moment_patterns::Language::Joda;
use crate::functions::moment_patterns::{Name, Part};
use crate::functions::signature::Function;
use crate::functions::signature::Parameter::{Text, Timestamp};
use crate::kernels::temporal::DAY_MICROSECONDS;

/// The third argument of each is a zone. A text that is parsed may name another.
pub(super) fn all() -> Vec<Function> {
    vec![
        plain("trino.format_in_zone", &[Timestamp, Text, Text], DataType::Utf8View, format),
        plain("trino.parse_datetime", &[Text; 3], zoned_timestamp(), parse),
        plain("trino.parsed_zone", &[Text; 3], DataType::Utf8View, parsed_zone),
    ]
}

fn format(arguments: &Arguments) -> Result<ArrayRef> {
    let (instant, mut compiled) = (arguments.read::<TimestampMicrosecondType>(0), Compiled::new());
    let [pattern, zone] = [1, 2].map(|index| arguments.text(index));
    arguments.map_text(|row, text| {
        let (parts, zone) = compiled.get((pattern(row), zone(row)), with_zone_spelled)?;
        write(parts, instant(row), *zone, text).map(|()| true)
    })
}

fn with_zone_spelled((pattern, zone): (&str, &str)) -> Result<(Vec<Part>, Zone)> {
    let ((zone, name), mut parts) = (zone_named(zone)?, Vec::new());
    for part in Joda.parts(pattern)? {
        match (part, zone) {
            // Java has abbreviations of its own.
            (Part::Zone(Name::Short), Zone::Place(_)) => {
                return Err(unsupported("writing the abbreviation of a place's zone"));
            }
            (Part::Zone(_), _) => parts.extend(name.chars().map(Part::Letter)),
            _ => parts.push(part),
        }
    }
    Ok((parts, zone))
}

/// Gives each row's local time, and the name of its zone.
fn reader(arguments: &Arguments) -> impl FnMut(usize, &mut String) -> Result<i64> {
    let ([text, pattern, default], mut compiled) =
        ([0, 1, 2].map(|index| arguments.text(index)), Compiled::new());
    move |row, zone| {
        let parts = compiled.get(pattern(row), |pattern| readable_parts(Joda, pattern))?;
        let misfit = || mismatch(text(row), pattern(row));
        let reading = Reading::of(text(row), parts, Joda).ok_or_else(misfit)?;
        match (reading.offset_minutes, reading.zone) {
            (Some(minutes), _) => zone.push_str(&offset_name(minutes)),
            (_, Some((Name::Short, name))) if !["UTC", "GMT", "UT"].contains(&name) => {
                return Err(unsupported("reading the abbreviation of a place's zone"));
            }
            (_, written) => zone.push_str(written.map_or(default(row), |(_, name)| name)),
        }
        let local = reading.local().ok_or_else(misfit)?;
        Ok(local - local.rem_euclid(SECOND / 1000))
    }
}

fn parse(arguments: &Arguments) -> Result<ArrayRef> {
    let (mut read, mut name, mut last) = (reader(arguments), String::new(), None::<(Zone, String)>);
    arguments.map::<TimestampMicrosecondType>(|row| {
        name.clear();
        let local = read(row, &mut name)?;
        let zone = match &last {
            Some((zone, known)) if *known == name => *zone,
            _ => last.insert((zone_named(&name)?.0, name.clone())).0,
        };
        let instant = instant_like(zone, local, local.saturating_sub(DAY_MICROSECONDS));
        if zone.local(instant) == local { Ok(instant) } else { Err(invalid("the clocks skipped that time")) }
    })
}

fn parsed_zone(arguments: &Arguments) -> Result<ArrayRef> {
    let mut read = reader(arguments);
    arguments.map_text(|row, zone| read(row, zone).map(|_| true))
}
