//! Reads the clock of the machine that computes a row.

use std::sync::Arc;

use arrow::array::{ArrayRef, TimestampMicrosecondArray};
use arrow::datatypes::TimestampMicrosecondType;
use crossdock_protocol::Result;

use super::arguments::Arguments;
use super::signature::Parameter::Any;
use super::signature::{Function, Returns, builtin, overload};

/// `(start)`: the time of the call, or the statement's `start` if this machine's clock is behind that.
pub const CLOCK_SINCE: &str = "clock.since";

pub(super) fn all() -> Vec<Function> {
    vec![
        builtin(CLOCK_SINCE, [overload(&[Any], Returns::Computed(|types, _| types[0].clone()), times)])
            .volatile(),
    ]
}

fn times(arguments: &Arguments) -> Result<ArrayRef> {
    let start = arguments.read::<TimestampMicrosecondType>(0);
    let times = (0..arguments.rows).map(|row| chrono::Utc::now().timestamp_micros().max(start(row)));
    Ok(Arc::new(TimestampMicrosecondArray::from_iter_values(times).with_data_type(arguments.result.clone())))
}
