//! `crossdock generate`: writes the Harrowgate data set.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, value_parser};
use crossdock_harrowgate::{DataSet, MAX_ORDERS, MAX_SEED, Share};

use crate::progress;

#[derive(Args)]
pub struct Options {
    /// An empty folder, which gets a folder for each table
    dir: PathBuf,
    /// 30 million orders come with 200 million events, and take 6 GB
    #[arg(long, default_value_t = 30_000_000, value_parser = value_parser!(i64).range(1..=MAX_ORDERS))]
    orders: i64,
    #[arg(long, default_value_t = 1, value_parser = value_parser!(i64).range(0..=MAX_SEED))]
    seed: i64,
    /// Write only every Nth file, from the Ith, so that N machines can share the work
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    share: Share,
    // Gives data with no skew, and makes nothing faster in the engine. Off because the main job is defined
    // with hot keys. Turn it on to measure what they cost. See journal/skew.md.
    /// Spread the blanket orders' events evenly over the other orders
    #[arg(long)]
    without_hot_keys: bool,
}

pub fn run(options: Options) -> Result<()> {
    let Options { dir, orders, seed, share, without_hot_keys } = options;
    write(DataSet { orders, seed, without_hot_keys }, &dir, share)
}

pub fn write(data: DataSet, folder: &Path, share: Share) -> Result<()> {
    let files = data.files(share);
    let rows = files.iter().map(|file| (file.rows.end - file.rows.start) as u64).sum();
    let bar = progress::bar("Writing rows", rows);
    data.write(folder, &files, |rows| bar.inc(rows))
}
