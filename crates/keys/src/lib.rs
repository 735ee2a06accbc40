//! When two values are the same key, and which sorts first.
//!
//! Joins, groups, sorts and the exchange must all agree on this, on every node, so it is decided
//! here and nowhere else. SQL differs from the bits in seven ways: `-0.0` equals `0.0`, every NaN
//! equals every other and is greater than any number, intervals compare by their length, `numeric`
//! and `jsonb` by value and not by text, a `char` without its trailing spaces, arrays of several dimensions by
//! their elements before their shapes, and what lies under a null means nothing.

mod bucket;
mod dimensions;
mod encoder;
mod hash;
mod jsonb;
mod strings;
mod variants;

pub use bucket::{buckets, has_buckets, join_buckets};
pub use crossdock_batch::prefetch;
pub use encoder::KeyEncoder;
pub use hash::{hash_columns, hash_encoded};
pub use jsonb::jsonb_key;
pub use strings::same_bytes;
pub use variants::{has_variants, normalize};
