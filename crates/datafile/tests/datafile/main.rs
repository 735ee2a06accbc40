//! Scans and writes, against files that the `parquet` crate made and rows that are filtered in memory.

mod caching;
mod damage;
mod decoding;
mod fetching;
mod fixture;
mod pruning;
mod statistics;
mod writing;
