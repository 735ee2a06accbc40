//! The session's time zone, while a statement is bound.
//!
//! A timestamp's type names the zone in which it is read, shown and taken apart, so kernels on any worker need
//! nothing else. Stored columns are labelled UTC, and stay so wherever the zone does not matter, such as in a
//! join or a sort. They are given the session's label, which costs nothing, wherever it does.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use chrono::{DateTime, Utc};
use crossdock_expression::{dated_zone_label, time_tz};
use crossdock_plan::{Expression, has_part};
use crossdock_protocol::{ErrorKind, Result};

use super::list_of;
use crate::tree::scalar;

// The zone belongs to the thread, because it is needed wherever a literal is read or two types meet.
thread_local!(static ZONE: RefCell<Arc<str>> = RefCell::new("UTC".into()));

// Set while stored SQL is bound.
thread_local!(static ZONE_OF_LITERALS: RefCell<Option<String>> = const { RefCell::new(None) });

// The transaction's time, and what to set when it is read. See `Context::clock_read`.
thread_local!(static CLOCK: RefCell<Option<(DateTime<Utc>, Arc<AtomicBool>)>> = const { RefCell::new(None) });

/// Stands for the zone of an author of stored SQL, where that was not recorded. No real zone has this name.
pub const UNRECORDED_ZONE: &str = "(unrecorded)";

/// As in PostgreSQL, a literal in a view or a default is read in its author's zone, while functions and casts
/// follow the session's. `None` stands for the session's.
pub fn reading_literals_in<T>(zone: Option<&str>, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<String>);
    impl Drop for Restore {
        fn drop(&mut self) {
            ZONE_OF_LITERALS.set(self.0.take());
        }
    }
    let _restore = Restore(ZONE_OF_LITERALS.replace(zone.map(str::to_owned)));
    work()
}

/// A `timetz` takes a place's offset from `now`. `is_read` is set if `work` makes use of that.
pub fn at_time<T>(now: DateTime<Utc>, is_read: Arc<AtomicBool>, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<(DateTime<Utc>, Arc<AtomicBool>)>);
    impl Drop for Restore {
        fn drop(&mut self) {
            CLOCK.set(self.0.take());
        }
    }
    let _restore = Restore(CLOCK.replace(Some((now, is_read))));
    work()
}

/// `None` unless a statement is being bound.
pub fn now() -> Option<DateTime<Utc>> {
    CLOCK.with_borrow(|clock| {
        let (now, is_read) = clock.as_ref()?;
        is_read.store(true, Relaxed);
        Some(*now)
    })
}

/// Calls `read` with the zone of literals. If that was not recorded, what it reads must be the same in any zone.
pub fn read_literals<T: PartialEq>(read: impl Fn(Option<&str>) -> Result<T>) -> Result<T> {
    let zone = ZONE_OF_LITERALS.with_borrow(Clone::clone);
    if zone.as_deref() != Some(UNRECORDED_ZONE) {
        return read(zone.as_deref());
    }
    let value = read(Some("UTC"))?;
    if value == read(Some("Asia/Tokyo"))? {
        return Ok(value);
    }
    Err(ErrorKind::UndefinedObject
        .with("a stored definition has a time without an offset, and its author's time zone was not recorded")
        .with_hint("In the time zone that is meant, create the view again or set the default again. SHOW CREATE gives its text."))
}

/// The type in which a quoted literal is read on its way to `data_type`. `None` stands for the session's zone.
pub fn literal_type(data_type: &DataType, zone: Option<&str>) -> DataType {
    let zone = zone.map_or_else(|| ZONE.with_borrow(Arc::clone), Arc::from);
    match time_tz::is_part_of(data_type).then(now).flatten() {
        Some(now) => in_zone(data_type, Some(&dated_zone_label(Some(&zone), now))),
        None => in_zone(data_type, Some(&zone)),
    }
}

/// The type in which a value of the type `from` is read on its way to `to`. Only text and times of day can lack an offset.
pub fn reading_type(from: &DataType, to: &DataType) -> DataType {
    match has_part(from, &|part| part.is_string() || matches!(part, DataType::Time64(_))) {
        true => literal_type(to, None),
        false => local_type(to),
    }
}

/// `None` stands for UTC.
pub fn within<T>(zone: Option<&str>, work: impl FnOnce() -> T) -> T {
    struct Restore(Arc<str>);
    impl Drop for Restore {
        fn drop(&mut self) {
            ZONE.set(self.0.clone());
        }
    }
    let _restore = Restore(ZONE.replace(zone.unwrap_or("UTC").into()));
    work()
}

pub fn timestamp_with_zone() -> DataType {
    DataType::Timestamp(TimeUnit::Microsecond, Some(ZONE.with_borrow(Arc::clone)))
}

/// The same type, with every timestamp in it that has a zone given the session's.
pub fn local_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Timestamp(_, Some(_)) => timestamp_with_zone(),
        DataType::List(element) => list_of(local_type(element.data_type())),
        DataType::Map(entries, sorted) if let DataType::Struct(pair) = entries.data_type() => {
            let local = |part: &FieldRef| Field::clone(part).with_data_type(local_type(part.data_type()));
            let pair = DataType::Struct(pair.iter().map(local).collect());
            DataType::Map(Field::clone(entries).with_data_type(pair).into(), *sorted)
        }
        DataType::Struct(members) => DataType::Struct(
            members
                .iter()
                .map(|member| Field::new(member.name(), local_type(member.data_type()), true))
                .collect(),
        ),
        other => other.clone(),
    }
}

/// The same for any zone. `None` stands for UTC, in which values are stored.
pub fn in_zone(data_type: &DataType, zone: Option<&str>) -> DataType {
    within(zone, || local_type(data_type))
}

pub fn local(value: Expression) -> Expression {
    let data_type = local_type(&value.data_type);
    scalar::cast(value, &data_type)
}
