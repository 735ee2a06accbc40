//! SQL constructs that have no operator of their own, spelled out with those that exist.

pub mod as_of;
pub mod grouping_sets;
pub mod partial;
pub mod pending;
pub mod sets;
pub mod subqueries;
