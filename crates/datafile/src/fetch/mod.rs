//! Brings a scan the bytes that it will decode, from the table cache or from the store.
//!
//! The unit is a *block*: a megabyte of a column chunk, an index, or the tail of a file. Every scan cuts
//! a file into the same blocks, so they are also what the cache holds.
//!
//! - `blocks` finds blocks in the cache, and merges neighbours that are missing into few requests.
//! - `origin` checks them against the file's checksums.
//! - `downloads` lets all the scans that want a block at once share one request.
//! - `chunk` decides how far ahead of its decoder each column is fetched.

mod blocks;
mod chunk;
mod downloads;
mod origin;

pub(crate) use blocks::{Block, Blocks};
pub(crate) use chunk::{ChunkBytes, Fetcher, ReadAhead, past_the_end};
pub(crate) use downloads::Downloads;
pub(crate) use origin::{Origin, read_tail, tail_of};
