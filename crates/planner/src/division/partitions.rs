//! Turns hash partitions into tasks of even size: neighbours that are small are merged, and one
//! that is hot is split by its producers, with the other inputs read by every part. Where it can, a task
//! gets input that lies on one worker, so that it need not be moved again.

use std::cmp::Reverse;
use std::sync::Arc;

use crossdock_protocol::{WorkerId, describe_bytes};
use itertools::Itertools;

use super::{Portion, even_runs};
use crate::flow::{Hashed, HashedInput};
use crate::leaf::{Slice, StageOutput};
use crate::shape::ClusterShape;

pub(super) fn divide(
    hashed: &Hashed,
    tasks: u64,
    shape: &ClusterShape,
    notes: &mut Vec<String>,
) -> Vec<Portion> {
    let sizes = hashed.partition_bytes();
    let median = sizes.iter().copied().sorted_unstable().nth(sizes.len() / 2).unwrap_or(0);
    let target = (sizes.iter().sum::<u64>() / tasks).max(median).max(1);
    let homes = homes_worth_following(hashed, sizes.iter().sum(), shape);
    let kind = |&partition: &usize| (sizes[partition] > 2 * target, homes.get(partition));

    let mut portions = Vec::new();
    let mut merged = 0;
    for ((hot, _), partitions) in &(0..sizes.len()).chunk_by(kind) {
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
            let slice = Slice::Partitions { partitions: first + run.start..first + run.end, units: None };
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

/// The homes of the largest input's partitions. Empty if each has too little to be worth a task of its own.
fn homes_worth_following(hashed: &Hashed, total_bytes: u64, shape: &ClusterShape) -> Arc<[WorkerId]> {
    let largest = hashed.inputs.iter().max_by_key(|input| input.output.decoded_bytes);
    let homes = largest.expect("a hashed flow has an input").output.homes.clone();
    let home_count = homes.chunk_by(PartialEq::eq).count() as u64;
    if total_bytes >= home_count * shape.least_task_bytes() / 4 { homes } else { Arc::new([]) }
}

/// If several inputs are hot, every part of one meets every part of the others.
fn split(hashed: &Hashed, partition: usize, target: u64, most_parts: u64) -> Vec<Portion> {
    let bytes = |input: &HashedInput| input.output.partition_bytes[partition];
    let mut parts_left = most_parts;
    let slices = hashed.inputs.iter().sorted_by_key(|input| Reverse(bytes(input))).map(|input| {
        let parts = if input.splittable { (bytes(input) / target).clamp(1, parts_left) } else { 1 };
        parts_left /= parts;
        let others_bytes = hashed.inputs.iter().map(bytes).sum::<u64>() - bytes(input);
        let shares = if parts > 1 {
            share_out(&input.output, partition, parts, others_bytes).into_iter().map(Some).collect()
        } else {
            vec![None]
        };
        let slice = |units| (input.source, Slice::Partitions { partitions: partition..partition + 1, units });
        shares.into_iter().map(slice).collect_vec()
    });
    slices.multi_cartesian_product().map(Portion::from_iter).collect()
}

/// Deals the units of an output to about `parts` tasks, keeping those of one producer together.
///
/// Every task also reads `others_bytes` of the other inputs. If a producer has more than that, it gets
/// tasks of its own, even if that makes more than `parts`.
fn share_out(output: &StageOutput, partition: usize, parts: u64, others_bytes: u64) -> Vec<Arc<[usize]>> {
    let producer = |unit: &usize| output.units[*unit].producer;
    let rows = |unit: &usize| -> u64 {
        let segments = output.units[*unit].segments_in(&output.manifests);
        segments.map(|segment| u64::from(segment.size_of(partition..partition + 1).rows)).sum()
    };
    let units = (0..output.units.len()).sorted_by_key(producer).collect_vec();
    let by_producer = units.chunk_by(|one, other| producer(one) == producer(other)).collect_vec();
    let bytes_per_producer = output.partition_bytes[partition] / by_producer.len().max(1) as u64;
    let is_local = !output.homes.is_empty() && bytes_per_producer > others_bytes;
    let groups = if is_local { by_producer } else { vec![&units[..]] };
    let rows_per_part = units.iter().map(rows).sum::<u64>().div_ceil(parts).max(1);
    let mut shares = Vec::new();
    for group in groups {
        let weights = group.iter().map(rows).collect_vec();
        let count = (weights.iter().sum::<u64>() + rows_per_part / 2) / rows_per_part;
        shares.extend(even_runs(&weights, count.max(1)).into_iter().map(|run| Arc::from(&group[run])));
    }
    shares
}

fn hot_note(partition: usize, bytes: u64, parts: usize) -> String {
    let size = describe_bytes(bytes);
    match parts {
        1 => format!("hot partition {partition}, {size}, must stay whole"),
        _ => format!("split hot partition {partition}, {size}, into {parts} tasks"),
    }
}
