//! When two values are the same key, and which sorts first.
//!
//! Joins, groups, sorts and the exchange must all agree on this, on every node, so it is decided
//! here and nowhere else. SQL differs from the bits in four ways: `-0.0` equals `0.0`, every NaN
//! equals every other and is greater than any number, intervals compare by their length, and what
//! lies under a null means nothing.

mod encoder;
mod floats;
mod hash;
mod prefetch;

pub use encoder::KeyEncoder;
pub use floats::normalize;
pub use hash::hash_columns;
pub use prefetch::prefetch;
