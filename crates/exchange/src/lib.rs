//! Moves rows between stages through the spool.
//!
//! A [`Writer`] divides one attempt's rows into extents, encodes them as [`block`]s, and stores
//! them as a few segments under the attempt's own name. Its manifest is the only index. [`read`]
//! takes pieces cut from winners' manifests and gives back exactly their rows, or an error: it
//! never lists, and it checks every block's checksum and every piece's rows and bytes.
//!
//! This crate does not know what the rows mean, or which attempt won.

pub mod block;
mod reader;
pub mod spool;
mod writer;

pub use reader::read;
pub use writer::{FENCE_BYTES, Keeper, Writer};
