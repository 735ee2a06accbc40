//! Bounds on what reading a table's metadata may take.

pub const CONCURRENT_READS: usize = 32;

/// Of a manifest, a list of them, or a table's metadata. Each is held whole, and a user chooses which file is taken for one.
pub const LARGEST_METADATA_BYTES: u64 = 256 << 20;
