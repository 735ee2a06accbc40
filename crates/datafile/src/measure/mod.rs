//! The true bounds, nulls and rows of the column chunks that a scan has read whole.
//!
//! Other programs' statistics may be false, so no row is skipped by them. A scan measures what it decodes instead,
//! before deletes and filters, and the coordinator keeps that for later queries. A measurement states one fact: *reading
//! this column of this file gives values within these bounds*. So its [`FileKey`] and [`ColumnKey`] cover all that decides
//! those values, and it never goes out of date. `journal/measured-bounds.md` has the design.

mod collector;
mod extremes;
mod keys;
mod record;

pub(crate) use collector::ScanCollector;
pub use collector::{Collector, Report, Reported};
pub(crate) use extremes::Measurer;
pub use extremes::is_measurable;
pub use keys::{ColumnKey, FileKey, digest_of};
pub use record::{Extremes, FileMeasurement, GroupMeasurement, Value, bounds_of};
