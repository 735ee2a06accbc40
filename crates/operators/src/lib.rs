//! Runs a plan on one thread within a memory share.
//!
//! [`execute`] turns a [`Relation`] into a tree of iterators, one module for each kind. The whole
//! tree is opened before any row flows, so every operator has registered for memory before the first
//! one starts to grow. An operator that holds rows reserves them, and spills when it is refused.
//!
//! This crate never knows that there is a cluster: rows come from, and files go to, its [`Leaves`].

mod aggregate;
mod batch;
mod blocks;
mod buckets;
mod cutoff;
mod expand;
mod filter;
mod first_groups;
mod gather;
mod join;
mod large_rows;
mod limit;
mod pipeline;
mod project;
mod recursion;
mod series;
mod shortlist;
mod sort;
mod spill;
mod union;
mod unnest;
mod values;
mod window;

use std::sync::Arc;

use arrow::datatypes::DataType;
use crossdock_batch::BatchStream;
use crossdock_plan::{Batches, KeyFilter, Relation, Scan, SourceId, WriteTarget};
use crossdock_protocol::Result;
use crossdock_resources::Resources;

pub use crossdock_batch::column_bytes;

pub use crate::batch::detach_column;
pub use crate::large_rows::check_for_writing;
pub use crate::spill::RowStore;

/// Filters that a scan may apply, each with the number of the output column that it tests.
pub type KeyFilters = Vec<(usize, Arc<dyn KeyFilter>)>;

/// The world outside a plan. A leaf may be opened more than once, or never.
pub trait Leaves: Send + Sync {
    fn scan(&self, scan: &Scan, key_filters: KeyFilters) -> Result<BatchStream>;

    fn exchange(&self, source: SourceId, types: &[DataType]) -> Result<BatchStream>;

    /// A number that is the same for two tasks of a stage only if `source` gives them the same rows in
    /// the same order. They then share what a join builds from those. `None` shares nothing.
    fn fingerprint(&self, _source: SourceId) -> Option<u128> {
        None
    }

    fn write(&self, rows: Batches, target: &WriteTarget) -> Result<Batches>;
}

/// The rows of `relation`, in batches that are never empty. No work is done before the first pull.
/// What each operator does is recorded in the profile of `resources`.
pub fn execute(relation: &Relation, leaves: Arc<dyn Leaves>, resources: &Resources) -> Result<BatchStream> {
    pipeline::Pipeline::new(leaves, resources.clone()).profiled().open(relation)
}
