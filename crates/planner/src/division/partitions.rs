//! Turns hash partitions into tasks of even size: neighbours that are small are merged, and one
//! that is hot is split by its producers, with the other inputs read by every part. Partitions that no task could
//! hold are subdivided by a second hash. Where it can, a task gets input that lies on one worker, so that it
//! need not be moved again.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use crossdock_protocol::{WorkerId, describe_bytes};
use itertools::Itertools;

use super::{Slices, even_runs};
use crate::flow::{Hashed, HashedInput};
use crate::leaf::{Share, Slice};
use crate::output::StageOutput;
use crate::shape::{ClusterShape, work_to_pay_for_requests};

/// `EXPLAIN` names this many of a stage's hot partitions.
const NAMED_HOT_PARTITIONS: usize = 16;

/// With this many parts, each of the exchange's forwarders sends four times what one part reads.
const FORWARDED_PARTS: u64 = 96;

pub(super) fn divide(
    hashed: &Hashed,
    tasks: u64,
    shape: &ClusterShape,
    notes: &mut Vec<String>,
) -> Vec<Slices> {
    let sizes = hashed.partition_bytes();
    let target = target_bytes(hashed, &sizes, tasks, shape);
    let homes = homes_worth_following(hashed, sizes.iter().sum(), shape);
    let kind = |&partition: &usize| (sizes[partition] > 2 * target, homes.get(partition));

    let mut portions = Vec::new();
    let mut hot_notes = Vec::new();
    let mut merged = 0;
    for ((hot, _), partitions) in &(0..sizes.len()).chunk_by(kind) {
        let partitions: Vec<_> = partitions.collect();
        if hot {
            for partition in partitions {
                let parts = split(hashed, partition, target, tasks);
                hot_notes.push(hot_note(partition, sizes[partition], parts.len()));
                let size = sizes[partition] / parts.len() as u64;
                portions.extend(parts.into_iter().map(|part| (size, part)));
            }
            continue;
        }
        let first = partitions[0];
        let sizes = &sizes[first..][..partitions.len()];
        for run in even_runs(sizes, ((sizes.iter().sum::<u64>() + target / 2) / target).max(1)) {
            merged += if run.len() > 1 { run.len() } else { 0 };
            let portion = whole_partitions(hashed, first + run.start..first + run.end);
            portions.push((sizes[run].iter().sum(), portion));
        }
    }
    notes.extend(hot_notes.into_iter().take(NAMED_HOT_PARTITIONS));
    if merged > 0 {
        notes.push(format!("merged {merged} small partitions with their neighbours"));
    }
    // The longest tasks start first, so that none of them starts last.
    portions.sort_by_key(|(size, _)| Reverse(*size));
    portions.into_iter().map(|(_, portion)| portion).collect()
}

/// Makes `count` tasks of each. Equal keys have equal hashes in every input, so they still meet.
pub(super) fn subdivide(portions: Vec<Slices>, count: u32, notes: &mut Vec<String>) -> Vec<Slices> {
    if count <= 1 {
        return portions;
    }
    notes.push(format!("subdivided each partition among {count} tasks"));
    let narrowed = |(mut portion, number): (Slices, u32)| {
        for slice in portion.values_mut() {
            if let Slice::Partitions { subdivision, .. } = slice {
                *subdivision = Some((number, count));
            }
        }
        portion
    };
    portions.into_iter().cartesian_product(0..count).map(narrowed).collect()
}

/// The work that one task should have. Ordinary partitions are split only if no part has to read anything again.
fn target_bytes(hashed: &Hashed, sizes: &[u64], tasks: u64, shape: &ClusterShape) -> u64 {
    let even = (sizes.iter().sum::<u64>() / tasks).max(1);
    let median = sizes.iter().copied().sorted_unstable().nth(sizes.len() / 2).unwrap_or(0);
    let splits_freely = matches!(hashed.exchanges(), [only] if only.splittable);
    even.max(if splits_freely { median.min(shape.least_task_bytes()) } else { median })
}

fn whole_partitions(hashed: &Hashed, partitions: Range<usize>) -> Slices {
    let slice = Slice::Partitions { partitions, share: None, subdivision: None };
    hashed.exchanges().iter().map(|input| (input.source, slice.clone())).collect()
}

/// The homes of the largest input's partitions. Empty if each has too little to be worth a task of its own.
fn homes_worth_following(hashed: &Hashed, total_bytes: u64, shape: &ClusterShape) -> Arc<[WorkerId]> {
    let largest = hashed.exchanges().iter().max_by_key(|input| input.output.decoded_bytes);
    let homes = largest.expect("a hashed flow has an input").output.homes.clone();
    let home_count = homes.chunk_by(PartialEq::eq).count() as u64;
    if total_bytes >= home_count * shape.least_local_bytes() { homes } else { Arc::new([]) }
}

/// If several inputs are hot, every part of one meets every part of the others.
///
/// Each part fetches the other inputs. Forwarders can serve those to a few parts, and any more must be large enough to
/// pay for asking all of their producers.
fn split(hashed: &Hashed, partition: usize, target: u64, most_parts: u64) -> Vec<Slices> {
    let bytes = |input: &HashedInput| input.output.partition_bytes[partition];
    let mut parts_left = most_parts;
    let slices = hashed.exchanges().iter().sorted_by_key(|input| Reverse(bytes(input))).map(|input| {
        let others = || hashed.exchanges().iter().filter(|other| other.source != input.source);
        let least_bytes = work_to_pay_for_requests(others().map(|other| other.output.producer_count()).sum());
        let paid_for = bytes(input).checked_div(least_bytes).unwrap_or(u64::MAX).max(FORWARDED_PARTS);
        let parts = (bytes(input) / target).min(paid_for).clamp(1, parts_left);
        let parts = if input.splittable { parts } else { 1 };
        parts_left /= parts;
        let others_bytes = others().map(bytes).sum::<u64>() + least_bytes;
        let shares = share_by_producer(&input.output, partition, parts, others_bytes)
            .unwrap_or_else(|| share_in_order(&input.output, partition, parts));
        let slice =
            |share| Slice::Partitions { partitions: partition..partition + 1, share, subdivision: None };
        shares.into_iter().map(|share| (input.source, slice(share))).collect_vec()
    });
    slices.multi_cartesian_product().map(Slices::from_iter).collect()
}

/// Deals the units of an output to at most `parts` tasks, in runs that have about as many rows of `partition`.
pub(super) fn share_in_order(output: &StageOutput, partition: usize, parts: u64) -> Vec<Option<Share>> {
    if parts <= 1 || output.units.is_empty() {
        return vec![None];
    }
    even_shares(&(0..output.units.len()).collect_vec(), &output.rows_by_unit(partition), parts)
}

/// `rows` has the rows of each of the output's units.
fn even_shares(units: &[usize], rows: &[u64], count: u64) -> Vec<Option<Share>> {
    let weights = units.iter().map(|&unit| rows[unit]).collect_vec();
    let share =
        |run: Range<usize>| Some(Share { units: units[run.clone()].into(), rows: weights[run].iter().sum() });
    even_runs(&weights, count).into_iter().map(share).collect()
}

/// A hot partition was not sent home, so each producer gets tasks of its own, even if that makes more than `parts`.
///
/// Reading the other inputs costs every task `others_bytes` of work. Returns `None` if producers have less than that.
fn share_by_producer(
    output: &StageOutput,
    partition: usize,
    parts: u64,
    others_bytes: u64,
) -> Option<Vec<Option<Share>>> {
    if parts <= 1 || output.homes.is_empty() || !output.is_hot(partition) {
        return None;
    }
    let producer = |unit: &usize| output.units[*unit].producer;
    let units = (0..output.units.len()).sorted_by_key(producer).collect_vec();
    let groups = units.chunk_by(|one, other| producer(one) == producer(other)).collect_vec();
    if output.partition_bytes[partition] / groups.len().max(1) as u64 <= others_bytes {
        return None;
    }
    let rows = output.rows_by_unit(partition);
    let rows_per_part = rows.iter().sum::<u64>().div_ceil(parts).max(1);
    let mut shares = Vec::new();
    for group in groups {
        let count = (group.iter().map(|&unit| rows[unit]).sum::<u64>() + rows_per_part / 2) / rows_per_part;
        shares.extend(even_shares(group, &rows, count.max(1)));
    }
    Some(shares)
}

fn hot_note(partition: usize, bytes: u64, parts: usize) -> String {
    let size = describe_bytes(bytes);
    match parts {
        1 => format!("hot partition {partition}, {size}, must stay whole"),
        _ => format!("split hot partition {partition}, {size}, into {parts} tasks"),
    }
}
