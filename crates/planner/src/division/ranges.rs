//! Picks the ranges of a distributed sort from a sample of its keys, and turns them into tasks.
//!
//! The bounds are chosen once and become part of a stage's plan, so every attempt agrees on them. They cover every
//! possible key. A sample that is poor, or out of date after a recomputation, only makes the ranges uneven.

use bytes::Bytes;
use crossdock_plan::{Partitioning, SourceId};
use itertools::Itertools;

use super::partitions::share_in_order;
use super::{Slices, even_runs};
use crate::leaf::Slice;
use crate::output::StageOutput;

/// Returns the bounds of about `count` ranges of equal size. A key that is a range's worth by itself gets its own.
pub(crate) fn choose_bounds(output: &StageOutput, count: u64) -> Vec<Bytes> {
    if output.is_estimated {
        // `EXPLAIN` has no sample, and shows only how many ranges there would be.
        return vec![Bytes::new(); count as usize - 1];
    }
    let samples = output.sample.iter().map(|(key, rows)| (key, *rows)).sorted_unstable().collect_vec();
    let total_of = |equal: &[(&Bytes, u64)]| equal.iter().map(|(_, rows)| rows).sum::<u64>();
    let (keys, weights): (Vec<_>, Vec<_>) =
        samples.chunk_by(|one, next| one.0 == next.0).map(|equal| (equal[0].0, total_of(equal))).unzip();
    let mut bounds =
        even_runs(&weights, count).iter().skip(1).map(|run| keys[run.start].clone()).collect_vec();
    // A key that was drawn only once may stand for many rows, but those have other keys.
    let heaviest_sample = samples.iter().map(|&(_, rows)| rows).max().unwrap_or(0);
    let heavy_rows = (total_of(&samples) / count).max(heaviest_sample);
    for (key, _) in keys.into_iter().zip(weights).filter(|&(_, rows)| rows > heavy_rows) {
        bounds.extend([key.clone(), successor(key)]);
    }
    bounds.into_iter().sorted_unstable().dedup().collect()
}

/// Returns the least byte string that is greater than `key`.
fn successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

/// Gives each range a task, in order. The rows of a range with only one key are sorted however they are dealt
/// out, so several tasks may share them.
pub(super) fn divide(source: SourceId, output: &StageOutput, tasks: u64) -> Vec<Slices> {
    let Partitioning::Range { bounds, .. } = &output.partitioning else { return Vec::new() };
    let target = (output.decoded_bytes / tasks).max(1);
    let mut portions = Vec::new();
    for (range, &bytes) in output.partition_bytes.iter().enumerate() {
        let has_one_key =
            (1..bounds.len()).contains(&range) && bounds[range] == successor(&bounds[range - 1]);
        let parts = if has_one_key { bytes / target } else { 1 };
        let slice = |share| Slice::Partitions { partitions: range..range + 1, share, subdivision: None };
        let shares = share_in_order(output, range, parts);
        portions.extend(shares.into_iter().map(|share| Slices::from([(source, slice(share))])));
    }
    portions
}
