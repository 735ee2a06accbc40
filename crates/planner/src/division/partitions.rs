//! Turns hash partitions into tasks of even size: neighbours that are small are merged, and one
//! that is hot is split by its producers' segments, with the other inputs read by every part.

use std::cmp::Reverse;
use std::ops::Range;

use crossdock_protocol::describe_bytes;
use itertools::Itertools;

use super::{Portion, even_runs};
use crate::flow::{Hashed, HashedInput};
use crate::leaf::Slice;

const EVERY_SEGMENT: Range<usize> = 0..usize::MAX;

pub(super) fn divide(hashed: &Hashed, tasks: u64, notes: &mut Vec<String>) -> Vec<Portion> {
    let sizes = hashed.partition_bytes();
    let median = sizes.iter().copied().sorted_unstable().nth(sizes.len() / 2).unwrap_or(0);
    let target = (sizes.iter().sum::<u64>() / tasks).max(median).max(1);
    let is_hot = |partition: &usize| sizes[*partition] > 2 * target;

    let mut portions = Vec::new();
    let mut merged = 0;
    for (hot, partitions) in &(0..sizes.len()).chunk_by(is_hot) {
        let partitions: Vec<_> = partitions.collect();
        if hot {
            for partition in partitions {
                let parts = split(hashed, partition, target, tasks);
                notes.push(hot_note(partition, sizes[partition], parts.len()));
                let size = sizes[partition] / parts.len() as u64;
                portions.extend(parts.into_iter().map(|part| (size, part)));
            }
            continue;
        }
        let (first, sizes) = (partitions[0], &sizes[partitions[0]..][..partitions.len()]);
        for run in even_runs(sizes, ((sizes.iter().sum::<u64>() + target / 2) / target).max(1)) {
            let slice =
                Slice::Partitions { partitions: first + run.start..first + run.end, segments: EVERY_SEGMENT };
            let portion = hashed.inputs.iter().map(|input| (input.source, slice.clone())).collect();
            merged += if run.len() > 1 { run.len() } else { 0 };
            portions.push((sizes[run].iter().sum(), portion));
        }
    }
    if merged > 0 {
        notes.push(format!("merged {merged} small partitions with their neighbours"));
    }
    // The longest tasks start first, so that none of them starts last.
    portions.sort_by_key(|(size, _)| Reverse(*size));
    portions.into_iter().map(|(_, portion)| portion).collect()
}

/// If several inputs are hot, every part of one meets every part of the others.
fn split(hashed: &Hashed, partition: usize, target: u64, most_parts: u64) -> Vec<Portion> {
    let bytes = |input: &HashedInput| input.output.partition_bytes[partition];
    let mut parts_left = most_parts;
    let slices = hashed.inputs.iter().sorted_by_key(|input| Reverse(bytes(input))).map(|input| {
        let parts = if input.splittable { (bytes(input) / target).clamp(1, parts_left) } else { 1 };
        parts_left /= parts;
        let weights =
            input.output.segments().map(|segment| segment.size_of(partition..partition + 1).rows.into());
        let runs = if parts > 1 { even_runs(&weights.collect_vec(), parts) } else { vec![EVERY_SEGMENT] };
        let slice =
            |segments| (input.source, Slice::Partitions { partitions: partition..partition + 1, segments });
        runs.into_iter().map(slice).collect_vec()
    });
    slices.multi_cartesian_product().map(Portion::from_iter).collect()
}

fn hot_note(partition: usize, bytes: u64, parts: usize) -> String {
    let size = describe_bytes(bytes);
    match parts {
        1 => format!("hot partition {partition}, {size}, must stay whole"),
        _ => format!("split hot partition {partition}, {size}, into {parts} tasks"),
    }
}
