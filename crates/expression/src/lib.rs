//! Evaluates expressions and aggregate functions exactly, with PostgreSQL's semantics.
//!
//! Overflow and division by zero are errors, `-0.0` equals `0.0`, and NaN equals itself and is
//! the greatest number. A result always has exactly its expression's type. This crate works on
//! one batch at a time, and knows nothing of operators, files or memory shares.

pub mod aggregate;
mod cast;
mod evaluator;
mod frame;
mod functions;
mod kernels;
mod program;
mod value;

pub use cast::{canonical_type, cast};
pub use evaluator::{Evaluator, Projection, fold};
pub use functions::{Functions, functions};
pub use kernels::membership::pack_long_list;
