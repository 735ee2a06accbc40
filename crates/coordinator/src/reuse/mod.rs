//! Lets a query use what another has computed.
//!
//! Files never change, so nothing here is ever invalidated. Each entry's [`Key`] is a digest of all that its value
//! depends on, and a write gives later queries other keys. Rights are not checked here: a query gets this far only
//! once it has been bound for its user, as it would be without reuse.
//!
//! - `key` derives the keys, and `cache` holds the entries in the coordinator's memory.
//! - `files` remembers which row groups a plan reads.
//! - `results` keeps whole results, and `shared_runs` lets identical queries in flight share one run.
//! - `pages` serves the pages of one ranking from one result.
//! - `partials` keeps an aggregate's states for each row group. The scout `partial_aggregates` computes the missing ones.

mod cache;
pub(crate) mod files;
mod key;
mod pages;
pub(crate) mod partials;
pub(crate) mod results;
pub(crate) mod shared_runs;

pub use cache::Cache;
pub use key::{Key, KeyBuilder, is_deterministic};
