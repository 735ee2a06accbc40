//! Reads and writes CSV and JSON, plain or compressed.
//!
//! A query's sample, its scan and `crossdock load` all read a file in the same three steps. [`Text`] makes UTF-8 of its
//! bytes. [`Rows`] finds its header and splits the rest into records or objects. Those then go either to an
//! [`Inference`], which chooses types, or to a [`BatchReader`], which converts them.
//!
//! Every value is converted exactly, so one that does not fit its column is an error and is never rounded or dropped.

mod batches;
pub mod boundaries;
mod convert;
mod faults;
mod header;
mod hive;
mod infer;
mod input;
mod json;
mod keys;
mod layout;
mod leaves;
mod lines;
mod notices;
mod plain;
mod quoting;
pub mod records;
mod rows;
mod sample;
mod scalars;
mod scan;
mod title;
mod write;

pub use batches::BatchReader;
pub use convert::Conversion;
pub use faults::{Fault, Position};
pub use header::{FirstLine, is_value_of};
pub use infer::{Inference, places_among};
pub use input::{Text, encoding_named, unreadable_kind};
pub use layout::Layout;
pub use notices::Notices;
pub use rows::{Rows, Survey};
pub use sample::Sample;
pub use scalars::type_of_all;
pub(crate) use scan::Scanner;
pub(crate) use write::{opening, write};

/// A batch ends once it has taken this much text.
const BATCH_BYTES: usize = 2 << 20;
