//! Lets a query adopt the finished work of one that died with its coordinator.
//!
//! - `saving` writes a `checkpoint` of each long query to the store, about twice a second.
//! - `orphans` reads them when a coordinator starts, and keeps what they refer to until `expiry` gives them up.
//! - `replay` takes a new query's planner through the steps that the dead one's took. It adopts each stage that comes
//!   out exactly the same, and whose inputs are adopted too. Everything else is computed.
//! - `cancels` sees to it that a write which was cancelled is not resumed.
//!
//! Exactness rests on that comparison and on the scheduler's recovery. Which orphan a query is offered decides only
//! how much time it saves.

mod cancels;
pub(crate) mod checkpoint;
mod expiry;
pub(crate) mod orphans;
pub(crate) mod replay;
pub(crate) mod saving;
