//! Trino's typing rules, and the list of the functions and operators that are known to give its answers.
//!
//! Nothing here sees a name or a scope. `bind/trino` applies it to a statement.

pub mod casts;
pub mod declarations;
pub mod literals;
pub mod opaque;
pub mod operators;
pub mod types;
pub mod zones;
