//! Where Trino's grammar differs from PostgreSQL's. The two share the rules for clauses and statements.
//!
//! A construct that the library's tree has no node for becomes a call, whose name begins with `$`.

mod calls;
mod expressions;
mod json_table;
mod prepared;
mod queries;
mod routines;
mod statements;
mod types;

pub use prepared::{Described, Prepared, with_arguments};
pub use statements::{Listed, Listing, zone_setting};
