//! The Harrowgate benchmark: its rows, its queries, and the answer to its main job.
//!
//! `benchmarks/harrowgate/tables.sql` defines every row as a pure function of its number and a seed.
//! This crate computes the same rows, so the demo needs no other tool and any machine can write any
//! share of the files. It shares no code with the engine, and no part of the engine depends on it.

mod answer;
mod files;
mod mix;
mod parallel;
mod rows;
mod tables;

pub use answer::{Answer, Check};
pub use files::{DataFile, Share};
pub use mix::{Mix, Request};
use serde::{Deserialize, Serialize};
pub use tables::Table;

/// The main job.
pub const RECONCILIATION: &str = include_str!("../../../benchmarks/harrowgate/queries/reconciliation.sql");

/// Beyond this, rows would share their random bits with those of the next seed. `tables.sql` itself
/// overflows beyond 1.5 billion orders.
pub const MAX_ORDERS: i64 = 40_000_000_000;
/// Beyond this, the definition's arithmetic would overflow.
pub const MAX_SEED: i64 = 500_000;

/// Everything that decides the rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataSet {
    pub orders: i64,
    pub seed: i64,
    /// Gives the blanket orders' events to ordinary orders, to measure what the skew costs.
    #[serde(default)]
    pub without_hot_keys: bool,
}
