//! Deals a stage's driving leaves out to its tasks, by their real sizes.

mod partitions;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use crossdock_plan::SourceId;
use itertools::Itertools;

use crate::flow::{Flow, Spread};
use crate::leaf::{Leaf, Slice, StageOutput};
use crate::shape::ClusterShape;

/// One task's slices. It reads every other leaf whole.
pub(crate) type Portion = BTreeMap<SourceId, Slice>;

/// Never empty: even with no input, a task must run to say that a count is zero.
pub(crate) fn divide(flow: &mut Flow, shape: &ClusterShape) -> Vec<Portion> {
    let tasks = flow.tasks(shape);
    let portions = match &flow.spread {
        _ if tasks == 1 => Vec::new(),
        Spread::Single => Vec::new(),
        Spread::Scattered(leaves) => scatter(leaves, tasks, shape),
        Spread::Hashed(hashed) => partitions::divide(hashed, tasks, shape, &mut flow.notes),
        Spread::Ranged(source, output) => key_ranges(*source, output, tasks),
    };
    if portions.is_empty() { vec![Portion::new()] } else { portions }
}

/// Lays the leaves end to end, and gives each task one run of their units.
fn scatter(leaves: &[(SourceId, Leaf)], tasks: u64, shape: &ClusterShape) -> Vec<Portion> {
    let units: Vec<_> = leaves.iter().map(|(_, leaf)| leaf.units()).collect();
    let portion = |run: Range<usize>| {
        let mut first = 0;
        let slices = leaves.iter().zip(&units).map(|((source, _), units)| {
            let within = |unit: usize| unit.saturating_sub(first).min(units.len());
            let slice = Slice::Units(within(run.start)..within(run.end));
            first += units.len();
            (*source, slice)
        });
        slices.collect()
    };
    let weights = units.concat();
    // With one and a half units for each, some tasks would have twice the work of others.
    let has_few_units = tasks >= u64::from(shape.cores) && (weights.len() as u64) < 2 * tasks;
    let runs = if has_few_units {
        (0..weights.len()).map(|unit| unit..unit + 1).collect()
    } else {
        even_runs(&weights, tasks)
    };
    runs.into_iter().map(portion).collect()
}

/// Every fence is a sample of the keys, weighted by its extent. Boundaries are chosen here, once,
/// from winners' outputs, so every attempt agrees on them. The ranges cover every possible key.
fn key_ranges(source: SourceId, output: &StageOutput, tasks: u64) -> Vec<Portion> {
    let samples = output.segments().flat_map(|segment| {
        let weight = |extent| u64::from(segment.size_of(extent..extent + 1).rows);
        (0..segment.ends.len()).map(move |extent| (&segment.fences[extent], weight(extent)))
    });
    let (fences, weights): (Vec<_>, Vec<_>) = samples.sorted_unstable().unzip();
    let boundaries = even_runs(&weights, tasks).into_iter().skip(1).map(|run| fences[run.start].clone());
    let starts: Vec<Bytes> = [Bytes::new()].into_iter().chain(boundaries).dedup().collect();
    let slice = |task: usize| Slice::Keys { start: starts[task].clone(), end: starts.get(task + 1).cloned() };
    (0..starts.len()).map(|task| Portion::from([(source, slice(task))])).collect()
}

/// Cuts `weights` into at most `count` runs of about equal weight. They cover every index.
fn even_runs(weights: &[u64], count: u64) -> Vec<Range<usize>> {
    let total: f64 = weights.iter().map(|&weight| weight as f64 + 1.0).sum();
    let mut before = 0.0;
    let run_of = |&index: &usize| {
        let weight = weights[index] as f64 + 1.0;
        before += weight;
        (((before - weight / 2.0) / total * count as f64) as u64).min(count - 1)
    };
    let runs = (0..weights.len()).chunk_by(run_of);
    let bounds = runs.into_iter().filter_map(|(_, run)| run.minmax().into_option());
    bounds.map(|(first, last)| first..last + 1).collect()
}
